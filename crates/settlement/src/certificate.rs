//! Values that a majority of the gateways has signed after their commit to the log.

use ed25519_dalek::{Signature, VerifyingKey};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, GatewaySet};
use serde::{Deserialize, Serialize};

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified<T> {
    pub value: T,
    /// Each with its gateway's index.
    pub signatures: Vec<(u8, Signature)>,
}

impl<T: Signable> Certified<T> {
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
