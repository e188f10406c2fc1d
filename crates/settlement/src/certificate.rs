//! Values that a majority of the gateways has signed after their commit to the log.

use crate::merkle::{Sibling, compute_signed_root, hash_leaf};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::{Signable, Signature, is_valid_signature};
use nexbridge_types::{FleetParameters, GatewaySet, Manifest};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::marker::PhantomData;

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

/// Each with its gateway's index.
type Signatures = Vec<(u8, Signature)>;

/// The derived encoding is that of JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Certified<T> {
    pub value: T,
    /// From `value` to the Merkle root that the gateways have signed. If it is empty, they have signed `value` itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub path: Vec<Sibling>,
    pub signatures: Signatures,
}

impl<T> Certified<T> {
    /// `signatures` are those of `value` itself.
    pub fn new(value: T, signatures: Signatures) -> Self {
        Self {
            value,
            path: Vec::new(),
            signatures,
        }
    }
}

impl<T: Signable> Certified<T> {
    /// Returns the message of `signatures`.
    pub fn to_signed_bytes(&self) -> Vec<u8> {
        let bytes = self.value.to_signed_bytes();
        if self.path.is_empty() {
            return bytes;
        }
        compute_signed_root(hash_leaf(&bytes), &self.path)
    }

    /// For stored values, whose signers may have been replaced since. See [`GatewayKeys::list_history`].
    pub fn was_certified_by(&self, history: &[GatewayKeys]) -> bool {
        history.iter().any(|keys| self.is_certified_by(keys))
    }

    pub fn is_certified_by(&self, keys: &GatewayKeys) -> bool {
        let bytes = self.to_signed_bytes();
        let voters = GatewaySet((keys.0.iter()).fold(0, |bits, (index, _)| bits | 1 << index));
        let mut signers = GatewaySet::default();
        for (index, key) in &keys.0 {
            let signature = self.signatures.iter().find(|(signer, _)| signer == index);
            let is_valid = signature
                .is_some_and(|(_, signature)| is_valid_signature(bytes.clone(), *signature, key));
            signers.0 |= u16::from(is_valid) << index;
            if signers.is_majority_of(voters) {
                return true;
            }
        }
        false
    }
}

/// In postcard, a certificate without a path is encoded as releases 0.2.0 and 0.3.0 stored it: the value and the signatures.
/// Any other has an empty list in that position, followed by the path and the signatures.
impl<T: Serialize> Serialize for Certified<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        if self.path.is_empty() && !self.signatures.is_empty() {
            return (&self.value, &self.signatures).serialize(serializer);
        }
        (&self.value, Signatures::new(), &self.path, &self.signatures).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Certified<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(4, CertifiedVisitor(PhantomData))
    }
}

struct CertifiedVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for CertifiedVisitor<T> {
    type Value = Certified<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a value with its gateways' signatures")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let mut certified = Certified::new(read_field(&mut fields)?, read_field(&mut fields)?);
        if certified.signatures.is_empty() {
            certified.path = read_field(&mut fields)?;
            certified.signatures = read_field(&mut fields)?;
            if certified.path.is_empty() && !certified.signatures.is_empty() {
                return Err(Error::custom("the long form of a certificate has no path"));
            }
        }
        Ok(certified)
    }
}

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    (fields.next_element()?).ok_or_else(|| Error::custom("the certificate is truncated"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::build_path;
    use crate::{decode, encode};
    use nexbridge_types::SecretKey;
    use nexbridge_types::signed::sign_bytes;

    #[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
    struct Number(u8);

    impl Signable for Number {
        const DOMAIN: &'static str = "number\0";
    }

    fn get_secret(index: u8) -> SecretKey {
        SecretKey::from_bytes([index; 32])
    }

    fn sign_as_majority(mut certified: Certified<Number>) -> Certified<Number> {
        let bytes = certified.to_signed_bytes();
        certified.signatures = [0, 2]
            .map(|index| (index, sign_bytes(&bytes, &get_secret(index))))
            .into();
        certified
    }

    fn build_batch_certificate() -> Certified<Number> {
        let leaves = [0, 1, 2].map(|value| hash_leaf(&Number(value).to_signed_bytes()));
        sign_as_majority(Certified {
            value: Number(1),
            path: build_path(&leaves, 1),
            signatures: Vec::new(),
        })
    }

    #[test]
    fn batch_certificate_needs_its_value_its_path_and_a_majority() {
        let keys = [0, 1, 2].map(|index| (index, get_secret(index).derive_public_keys().signing));
        let keys = GatewayKeys(keys.into());
        assert!(build_batch_certificate().is_certified_by(&keys));
        let alterations: [fn(&mut Certified<Number>); 5] = [
            |certified| certified.value = Number(2),
            |certified| certified.path.clear(),
            |certified| certified.path.truncate(1),
            |certified| certified.path.reverse(),
            |certified| certified.signatures[1] = certified.signatures[0],
        ];
        for alter in alterations {
            let mut certified = build_batch_certificate();
            alter(&mut certified);
            assert!(!certified.is_certified_by(&keys), "{certified:?}");
        }
    }

    #[test]
    fn each_certificate_has_one_encoding_and_that_of_release_0_3_0_is_unchanged() {
        let unsigned = Certified::new(Number(1), Vec::new());
        let single = sign_as_majority(unsigned.clone());
        assert_eq!(encode(&single), encode(&(Number(1), &single.signatures)));
        let long_form = encode(&(Number(1), 0u8, 0u8, &single.signatures));
        assert_eq!(decode::<Certified<Number>>(&long_form), None);
        let certificates = [single, build_batch_certificate(), unsigned];
        let json = serde_json::to_string(&certificates).unwrap();
        assert_eq!(
            serde_json::from_str(&json).ok().as_ref(),
            Some(&certificates)
        );
        assert_eq!(decode(&encode(&certificates)), Some(certificates));
    }
}
