//! Commits to the terms of a sum, and proves that their remainder is within bounds.
//!
//! Lanes wrap, whereas commitments add in a prime field, so a report states the carry. Each term is lifted
//! by a random multiple of the lane's modulus, which makes that carry independent of the input. The range
//! proof is that of Bünz et al., "Bulletproofs" (IACR ePrint 2017/1066), for the distance to the lower bound,
//! scaled so that the upper bound is the end of the proof's range. No fraction passes as that distance, because
//! the terms, which the neighbors confirm, and the carry are small integers.

use crate::message::*;
use bulletproofs::{BulletproofGens, PedersenGens, RangeProof};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use nexbridge_dispatch::LaneUnit;
use nexbridge_protocol::SumRecord;
use nexbridge_protocol::lanes::{EpochSum, GATEWAY_LANE};
use nexbridge_types::{Nameplate, NodeId, SecretKey};
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::Serialize;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

const RANGE_BIT_COUNT: usize = 32;
/// The carry's distribution then differs between two inputs by about 2^-40, and 129 terms fit an `i128`.
const LIFT_BYTE_COUNT: usize = 5;

static PEDERSEN: LazyLock<PedersenGens> = LazyLock::new(PedersenGens::default);
static GENERATORS: LazyLock<BulletproofGens> =
    LazyLock::new(|| BulletproofGens::new(RANGE_BIT_COUNT, 1));

impl Subject {
    fn get_bit_count(self) -> u32 {
        match self {
            Self::CheckLane => u64::BITS,
            Self::Gateways | Self::Offer(_) => u32::BITS,
        }
    }

    fn evaluate(self, sum: &EpochSum) -> i128 {
        match self {
            Self::CheckLane => sum.check.into(),
            Self::Gateways => (sum.lanes[GATEWAY_LANE] << u16::BITS).into(),
            Self::Offer(quantity) => quantity.evaluate(&sum.lanes).into(),
        }
    }

    fn compute_bounds(self, nameplate: &Nameplate, unit: LaneUnit) -> RangeInclusive<i128> {
        match self {
            Self::CheckLane | Self::Gateways => 0..=0,
            Self::Offer(quantity) => {
                let (lowest, highest) = quantity.compute_bounds(nameplate, unit).into_inner();
                lowest.into()..=highest.into()
            }
        }
    }
}

fn convert_to_scalar(value: i128) -> Scalar {
    let magnitude = Scalar::from(value.unsigned_abs());
    if value < 0 { -magnitude } else { magnitude }
}

/// Rounding down widens the proven range by less than `width / scale`.
fn compute_scale(width: i128) -> i128 {
    ((1 << RANGE_BIT_COUNT) - 1) / width
}

/// The sign with which the mask of the end with the lower id occurs in the sum of `node`.
fn get_mask_sign(node: NodeId, peer: NodeId) -> i128 {
    if node < peer { 1 } else { -1 }
}

#[derive(Clone, Copy)]
struct Opening {
    value: i128,
    blinding: Scalar,
}

impl Opening {
    /// Only the two ends of a link know a mask or a masked sum, whose lanes together are their shared secret.
    fn derive(request: &Request, term: &EpochSum) -> Self {
        let mut lift = [0; 16];
        let input = (request.id, term);
        let lift_bytes: [u8; LIFT_BYTE_COUNT] = derive_bytes("nexbridge audit lift", &input);
        lift[..LIFT_BYTE_COUNT].copy_from_slice(&lift_bytes);
        let multiple = i128::from_le_bytes(lift) << request.subject.get_bit_count();
        let blinding = derive_bytes("nexbridge audit blinding", &input);
        Self {
            value: request.subject.evaluate(term) + multiple,
            blinding: Scalar::from_bytes_mod_order_wide(&blinding),
        }
    }

    fn commit(self) -> CompressedRistretto {
        (PEDERSEN.commit(convert_to_scalar(self.value), self.blinding)).compress()
    }

    fn subtract(&mut self, sign: i128, other: Self) {
        self.value -= sign * other.value;
        self.blinding -= convert_to_scalar(sign) * other.blinding;
    }
}

/// What a site proves, and a gateway verifies.
#[derive(Clone, Copy)]
pub struct Claim {
    pub request: Request,
    pub node: NodeId,
    pub nameplate: Nameplate,
    pub unit: LaneUnit,
}

impl Claim {
    fn build_transcript(&self) -> Transcript {
        let mut transcript = Transcript::new(b"nexbridge audit range proof v1");
        transcript.append_message(b"claim", &encode_value(&(self.request, self.node)));
        transcript
    }

    fn compute_bounds(&self) -> (i128, i128) {
        let subject = self.request.subject;
        (subject.compute_bounds(&self.nameplate, self.unit)).into_inner()
    }

    /// As in deterministic signatures, the randomness derives from the key and all that it is used for.
    fn derive_rng(&self, secret: &SecretKey, input: &impl Serialize) -> ChaCha12Rng {
        let key = secret.derive_secret("nexbridge v1 audit randomness");
        let input = (key, self.request, self.compute_bounds(), input);
        ChaCha12Rng::from_seed(derive_bytes("nexbridge audit generator", &input))
    }

    /// `peers` is by link index.
    pub fn build_evidence(
        &self,
        record: &SumRecord,
        peers: &[NodeId],
        secret: &SecretKey,
    ) -> Evidence {
        let mut remainder = Opening::derive(&self.request, &record.sum);
        let sum = remainder.commit();
        let (mut children, mut masks) = (Vec::new(), Vec::new());
        for term in &record.terms {
            let peer = peers[term.link_index];
            let own_mask =
                EpochSum::derive_mask(term.own_seed, term.peer_seed, record.sum.lane_count);
            let mask = if self.node < peer {
                own_mask
            } else {
                -own_mask
            };
            let opening = Opening::derive(&self.request, &mask);
            remainder.subtract(get_mask_sign(self.node, peer), opening);
            masks.push((peer, opening.commit()));
            if let Some(child_sum) = &term.child_sum {
                let opening = Opening::derive(&self.request, child_sum);
                remainder.subtract(1, opening);
                children.push(ChildCommitment {
                    peer,
                    sum_id: compute_sum_id(child_sum),
                    commitment: opening.commit(),
                });
            }
        }
        // After a change of the links, their indexes do not ascend with the peers' ids.
        masks.sort_by_key(|(peer, _)| *peer);
        children.sort_by_key(|child| child.peer);
        let bit_count = self.request.subject.get_bit_count();
        let carry = (remainder.value + (1 << (bit_count - 1))) >> bit_count;
        remainder.value -= carry << bit_count;
        Evidence {
            sum,
            children,
            masks,
            carry: (carry as i64).to_le_bytes(),
            nameplate: self.nameplate,
            proof: self.build_proof(remainder, secret),
        }
    }

    /// A faulty meter can put an honest input out of bounds, so such an input never yields an invalid proof.
    fn build_proof(&self, input: Opening, secret: &SecretKey) -> Proof {
        let (lowest, highest) = self.compute_bounds();
        if !self.request.requires_proof(self.node) || !(lowest..=highest).contains(&input.value) {
            return Proof::None;
        }
        if lowest == highest {
            return Proof::Opening(input.blinding);
        }
        let scale = compute_scale(highest - lowest);
        let (proof, _) = RangeProof::prove_single_with_rng(
            &GENERATORS,
            &PEDERSEN,
            &mut self.build_transcript(),
            ((input.value - lowest) * scale) as u64,
            &(input.blinding * convert_to_scalar(scale)),
            RANGE_BIT_COUNT,
            &mut self.derive_rng(secret, &(input.value, input.blinding)),
        )
        .expect("the generators cover RANGE_BIT_COUNT bits");
        Proof::Range(Box::new(proof))
    }

    /// `secret` is the verifier's.
    pub fn verify_proof(&self, evidence: &Evidence, secret: &SecretKey) -> bool {
        let Some(input) = self.compute_input_commitment(evidence) else {
            return false;
        };
        let (lowest, highest) = self.compute_bounds();
        let above_lowest = input - RistrettoPoint::mul_base(&convert_to_scalar(lowest));
        match &evidence.proof {
            Proof::None => false,
            Proof::Opening(blinding) => above_lowest == PEDERSEN.B_blinding * blinding,
            Proof::Range(_) if lowest >= highest => false,
            Proof::Range(proof) => (proof.verify_single_with_rng(
                &GENERATORS,
                &PEDERSEN,
                &mut self.build_transcript(),
                &(above_lowest * convert_to_scalar(compute_scale(highest - lowest))).compress(),
                RANGE_BIT_COUNT,
                &mut self.derive_rng(secret, evidence),
            ))
            .is_ok(),
        }
    }

    fn compute_input_commitment(&self, evidence: &Evidence) -> Option<RistrettoPoint> {
        let carry = convert_to_scalar(i64::from_le_bytes(evidence.carry).into());
        let modulus = convert_to_scalar(1 << self.request.subject.get_bit_count());
        let mut input = evidence.sum.decompress()? - RistrettoPoint::mul_base(&(carry * modulus));
        for child in &evidence.children {
            input -= child.commitment.decompress()?;
        }
        for (peer, mask) in &evidence.masks {
            if get_mask_sign(self.node, *peer) > 0 {
                input -= mask.decompress()?;
            } else {
                input += mask.decompress()?;
            }
        }
        Some(input)
    }
}
