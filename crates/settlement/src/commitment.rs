//! Pedersen commitments to amounts, in the Ristretto group (Pedersen, CRYPTO 1991).
//!
//! They hide an amount from the gateways, and the sum of several commits to the sum of the amounts.

use crate::Amount;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::MultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use derive_more::{Add, AddAssign, Neg, Sum};
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;

/// For energy, money and the blinding factor. They are hashes, so nobody knows a relation between them.
static GENERATORS: LazyLock<[RistrettoPoint; 3]> = LazyLock::new(|| {
    [0, 1, 2].map(|index| {
        let bytes = derive_wide_bytes("nexbridge v2 commitment generator", &[index]);
        RistrettoPoint::from_uniform_bytes(&bytes)
    })
});

fn derive_wide_bytes(context: &'static str, input: &[u8]) -> [u8; 64] {
    let mut bytes = [0; 64];
    let mut hasher = blake3::Hasher::new_derive_key(context);
    hasher.update(input).finalize_xof().fill(&mut bytes);
    bytes
}

fn to_scalar(value: i128) -> Scalar {
    let magnitude = Scalar::from(value.unsigned_abs());
    if value < 0 { -magnitude } else { magnitude }
}

/// A compressed group element. One from a peer may be invalid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commitment(pub [u8; 32]);

impl Commitment {
    /// Returns `None` if the bytes are no group element.
    pub fn decompress(self) -> Option<CommitmentSum> {
        CompressedRistretto(self.0).decompress().map(CommitmentSum)
    }
}

/// A commitment in the form that can be added. The default is the empty sum.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Add, AddAssign, Neg, Sum, Serialize, Deserialize,
)]
pub struct CommitmentSum(RistrettoPoint);

impl CommitmentSum {
    pub fn compress(self) -> Commitment {
        Commitment(self.0.compress().0)
    }
}

/// Random bytes that expand to a blinding factor of twice their length.
pub type BlindingSeed = [u8; 16];

/// An amount with the blinding factor of its commitment. Openings add like their commitments.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Add, AddAssign, Neg, Sum, Serialize, Deserialize,
)]
pub struct Opening {
    pub amount: Amount,
    blinding: Scalar,
}

impl Opening {
    pub fn new(amount: Amount, seed: &BlindingSeed) -> Self {
        let bytes = derive_wide_bytes("nexbridge v2 blinding factor", seed);
        Self {
            amount,
            blinding: Scalar::from_bytes_mod_order_wide(&bytes),
        }
    }

    pub fn compute_commitment(&self) -> Commitment {
        let scalars = [
            to_scalar(self.amount.energy_mwh.into()),
            to_scalar(self.amount.money_picos),
            self.blinding,
        ];
        CommitmentSum(RistrettoPoint::multiscalar_mul(scalars, *GENERATORS)).compress()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_opening(energy_mwh: i64, money_picos: i128, seed_byte: u8) -> Opening {
        let amount = Amount {
            energy_mwh,
            money_picos,
        };
        Opening::new(amount, &[seed_byte; 16])
    }

    #[test]
    fn commitments_add_like_their_openings() {
        let openings = [build_opening(5, -7 << 80, 1), -build_opening(9, 3, 2)];
        let sum: CommitmentSum = (openings.iter())
            .map(|opening| opening.compute_commitment().decompress().unwrap())
            .sum();
        let total: Opening = openings.into_iter().sum();
        assert_eq!(total.compute_commitment(), sum.compress());
    }

    #[test]
    fn commitment_depends_on_every_field() {
        let commitment = build_opening(1, 2, 0).compute_commitment();
        for other in [(2, 1, 0), (-1, 2, 0), (1, 3, 0), (1, 2, 1)] {
            let opening = build_opening(other.0, other.1, other.2);
            assert_ne!(opening.compute_commitment(), commitment, "{other:?}");
        }
    }
}
