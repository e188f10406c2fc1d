//! A vector of 32-bit lanes with a 64-bit check lane. All arithmetic wraps, so sums are exact.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::{Add, Neg};

/// It has up to `N` lanes. Its encoded length depends only on their count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sum<const N: usize> {
    /// Zero from `lane_count` on.
    pub lanes: [i32; N],
    pub lane_count: u8,
    /// Zero in every input, so it is zero in a sum only if all masks in it have cancelled.
    pub check: u64,
}

impl<const N: usize> Sum<N> {
    /// # Panics
    /// If `input` has more than `N` lanes.
    pub fn from_input(input: &[i32]) -> Self {
        let mut lanes = [0; N];
        lanes[..input.len()].copy_from_slice(input);
        Self {
            lanes,
            lane_count: input.len().try_into().expect("N is below 256"),
            check: 0,
        }
    }

    /// Returns the uniform mask that the end with `own_seed` adds. The other end adds its negation. It depends
    /// on `lane_count`, so an epoch has no total if the two ends of a counted link disagree about that.
    pub fn derive_mask(own_seed: u64, peer_seed: u64, lane_count: u8) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&own_seed.min(peer_seed).to_le_bytes());
        hasher.update(&own_seed.max(peer_seed).to_le_bytes());
        hasher.update(&[lane_count]);
        let mut words = [[0; 4]; CHECK_WORD_COUNT + u8::MAX as usize];
        let words = &mut words[..CHECK_WORD_COUNT + usize::from(lane_count)];
        hasher.finalize_xof().fill(words.as_flattened_mut());
        let mask = Self::from_bytes(words.as_flattened()).expect("lane_count is at most N");
        if own_seed < peer_seed { mask } else { -mask }
    }

    /// `bytes` has the check lane, and then the others.
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (check, lane_bytes) = bytes.split_first_chunk()?;
        let (words, []) = lane_bytes.as_chunks() else {
            return None;
        };
        let mut lanes = [0; N];
        for (lane, word) in lanes.get_mut(..words.len())?.iter_mut().zip(words) {
            *lane = i32::from_le_bytes(*word);
        }
        Some(Self {
            lanes,
            lane_count: words.len().try_into().ok()?,
            check: u64::from_le_bytes(*check),
        })
    }
}

const CHECK_WORD_COUNT: usize = 2;

/// The result has the lanes of the left operand.
impl<const N: usize> Add for Sum<N> {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        let lanes = &mut self.lanes[..self.lane_count.into()];
        for (lane, term) in lanes.iter_mut().zip(other.lanes) {
            *lane = lane.wrapping_add(term);
        }
        self.check = self.check.wrapping_add(other.check);
        self
    }
}

impl<const N: usize> Neg for Sum<N> {
    type Output = Self;

    fn neg(self) -> Self {
        Self {
            lanes: self.lanes.map(i32::wrapping_neg),
            check: self.check.wrapping_neg(),
            ..self
        }
    }
}

impl<const N: usize> Serialize for Sum<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let lanes = &self.lanes[..self.lane_count.into()];
        let mut bytes = Vec::with_capacity(size_of::<Self>());
        bytes.extend(self.check.to_le_bytes());
        bytes.extend(lanes.iter().flat_map(|lane| lane.to_le_bytes()));
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Sum<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        Self::from_bytes(bytes).ok_or_else(|| D::Error::invalid_length(bytes.len(), &"whole lanes"))
    }
}
