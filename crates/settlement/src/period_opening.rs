//! A member's net amount for a period, which only the treasurer can read.

use crate::{ApprovalChain, ChainStart, FleetId, Interval, Opening, Period, decode, encode};
use crypto_box::aead::Aead;
use crypto_box::{ChaChaBox, PublicKey};
use ed25519_dalek::VerifyingKey;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{NodeId, SecretKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodOpening {
    pub fleet_id: FleetId,
    pub site: NodeId,
    pub period: Period,
    /// The first interval that `opening` does not cover.
    pub next_interval: Interval,
    /// Opens the sum of `Receipt::sum_commitments` over the site's receipts of `period`.
    pub opening: Opening,
    /// Both as in the last of those statements. Release 0.2.0 encoded no bytes for them.
    pub weights_kwh: Option<[u32; 2]>,
    pub chain_start: Option<ChainStart>,
    /// The same, and release 0.3.0 encoded none either.
    pub approvals: ApprovalChain,
}

impl Signable for PeriodOpening {
    const DOMAIN: &'static str = "nexbridge period opening v2\0";
}

/// It travels in the period's last receipt, whose signature covers it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedPeriodOpening {
    pub ephemeral_key: [u8; 32],
    #[serde(with = "serde_bytes")]
    pub ciphertext: Vec<u8>,
}

impl PeriodOpening {
    /// `ephemeral_secret` must be fresh. Returns `None` if `treasurer_key` is no curve point.
    pub fn seal(
        &self,
        treasurer_key: &SignerKey,
        ephemeral_secret: [u8; 32],
    ) -> Option<SealedPeriodOpening> {
        let recipient = VerifyingKey::from_bytes(&treasurer_key.0).ok()?;
        let secret = crypto_box::SecretKey::from(ephemeral_secret);
        let ciphertext = ChaChaBox::new(&PublicKey::from(recipient.to_montgomery()), &secret)
            .encrypt(&Default::default(), &*encode(self))
            .expect("encrypting into a Vec is infallible");
        Some(SealedPeriodOpening {
            ephemeral_key: secret.public_key().to_bytes(),
            ciphertext,
        })
    }
}

impl SealedPeriodOpening {
    pub const MAX_LENGTH: usize = 144;

    pub fn open(&self, treasurer_secret: &SecretKey) -> Option<PeriodOpening> {
        let secret = treasurer_secret.derive_signing_key().to_scalar_bytes();
        let cipher = ChaChaBox::new(&self.ephemeral_key.into(), &secret.into());
        let bytes = (cipher.decrypt(&Default::default(), &*self.ciphertext)).ok()?;
        let approvals = encode(&ApprovalChain::default());
        let version_2_suffix = [encode(&[None::<()>; 2]), approvals.clone()].concat();
        [Vec::new(), approvals, version_2_suffix]
            .into_iter()
            .find_map(|suffix| decode(&[&bytes[..], &suffix].concat()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_treasurer_opens_it() {
        let [treasurer, other] = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let opening = PeriodOpening {
            fleet_id: [3; 16],
            site: NodeId(u32::MAX),
            period: Period::MAX,
            next_interval: Interval::MAX,
            opening: Opening::new(Default::default(), &[4; 16]),
            weights_kwh: Some([u32::MAX; 2]),
            chain_start: Some(ChainStart {
                sample_interval: Interval::MAX,
                filing_interval: Interval::MAX,
                first_interval: Interval::MAX,
                follows_rebuild: true,
            }),
            approvals: ApprovalChain::default(),
        };
        let treasurer_key = treasurer.derive_public_keys().signing;
        let sealed = opening.seal(&treasurer_key, [5; 32]).unwrap();
        assert!(sealed.ciphertext.len() <= SealedPeriodOpening::MAX_LENGTH);
        assert_eq!(sealed.open(&treasurer), Some(opening));
        assert_eq!(sealed.open(&other), None);
    }
}
