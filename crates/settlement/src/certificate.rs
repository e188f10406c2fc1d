//! Values that a majority of the gateways has signed after their commit to the log.

use ed25519_dalek::{Signature, VerifyingKey};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, GatewaySet, Manifest};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The gateways whose majority certifies, each with its index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayKeys(pub Vec<(u8, SignerKey)>);

impl GatewayKeys {
    pub fn new(parameters: &FleetParameters) -> Self {
        Self(
            parameters
                .gateways
                .iterate_indexes()
                .zip(parameters.gateway_keys.iter().copied())
                .collect(),
        )
    }

    /// Returns the keys of every revision in which they differ from the next one's, newest first.
    pub fn list_history(manifest: &Manifest) -> Vec<Self> {
        let current = manifest
            .members
            .iter()
            .rev()
            .take_while(|member| member.id.is_gateway());
        let former = manifest
            .former_members
            .iter()
            .filter(|former| former.member.id.is_gateway());
        // Each with the last revision that lists it. The earliest entry of a gateway comes first.
        let entries = Vec::from_iter(
            (former.map(|former| (&former.member, former.last_revision)))
                .chain(current.map(|member| (member, manifest.parameters.revision))),
        );
        let revisions =
            BTreeSet::from_iter(entries.iter().flat_map(|(member, last_revision)| {
                [*last_revision, member.get_first_revision() - 1]
            }));
        let build_keys = |revision| {
            let mut keys = BTreeMap::new();
            for (member, last_revision) in &entries {
                if let Some(index) = member.id.get_gateway_index()
                    && (member.get_first_revision()..=*last_revision).contains(&revision)
                {
                    keys.entry(index).or_insert(member.keys.signing);
                }
            }
            Self(keys.into_iter().collect())
        };
        revisions
            .into_iter()
            .rev()
            .map(build_keys)
            .filter(|keys| !keys.0.is_empty())
            .collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified<T> {
    pub value: T,
    /// Each with its gateway's index.
    pub signatures: Vec<(u8, Signature)>,
}

impl<T: Signable> Certified<T> {
    /// For stored values, whose signers may have been replaced since. See [`GatewayKeys::list_history`].
    pub fn was_certified_by(&self, history: &[GatewayKeys]) -> bool {
        history.iter().any(|keys| self.is_certified_by(keys))
    }

    pub fn is_certified_by(&self, keys: &GatewayKeys) -> bool {
        let bytes = self.value.to_signed_bytes();
        let voters = GatewaySet((keys.0.iter()).fold(0, |bits, (index, _)| bits | 1 << index));
        let mut signers = GatewaySet::default();
        for (index, key) in &keys.0 {
            let signature = self.signatures.iter().find(|(signer, _)| signer == index);
            let is_valid = signature.is_some_and(|(_, signature)| {
                VerifyingKey::from_bytes(&key.0)
                    .is_ok_and(|key| key.verify_strict(&bytes, signature).is_ok())
            });
            signers.0 |= u16::from(is_valid) << index;
            if signers.is_majority_of(voters) {
                return true;
            }
        }
        false
    }
}
