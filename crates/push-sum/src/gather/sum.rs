//! A vector of 32-bit lanes with a 64-bit check lane. All arithmetic wraps, so sums are exact.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Neg};

/// Its encoded length does not depend on its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sum<const N: usize> {
    #[serde(with = "fixed_width_lanes")]
    pub lanes: [i32; N],
    /// Zero in every input, so it is zero in a sum only if all masks in it have cancelled.
    #[serde(with = "postcard::fixint::le")]
    pub check: u64,
}

impl<const N: usize> Sum<N> {
    pub fn from_input(lanes: [i32; N]) -> Self {
        Self { lanes, check: 0 }
    }

    /// Returns the uniform mask that the end with `own_seed` adds. The other end adds its negation.
    pub fn derive_mask(own_seed: u64, peer_seed: u64) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&own_seed.min(peer_seed).to_le_bytes());
        hasher.update(&own_seed.max(peer_seed).to_le_bytes());
        let mut reader = hasher.finalize_xof();
        let mut blocks = [[0; 4]; MAX_LANE_COUNT + 2];
        reader.fill(blocks[..N + 2].as_flattened_mut());
        let get_word = |index: usize| u32::from_le_bytes(blocks[index]);
        let mask = Self {
            lanes: std::array::from_fn(|lane| get_word(lane + 2) as i32),
            check: u64::from(get_word(0)) << 32 | u64::from(get_word(1)),
        };
        if own_seed < peer_seed { mask } else { -mask }
    }
}

/// With the check lane, a mask then takes three blocks of BLAKE3 output.
const MAX_LANE_COUNT: usize = 46;

impl<const N: usize> Add for Sum<N> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            lanes: std::array::from_fn(|lane| self.lanes[lane].wrapping_add(other.lanes[lane])),
            check: self.check.wrapping_add(other.check),
        }
    }
}

impl<const N: usize> Neg for Sum<N> {
    type Output = Self;

    fn neg(self) -> Self {
        Self {
            lanes: self.lanes.map(i32::wrapping_neg),
            check: self.check.wrapping_neg(),
        }
    }
}

/// Serde's own implementations for arrays end at 32 elements.
mod fixed_width_lanes {
    use serde::de::{Error, SeqAccess, Visitor};
    use serde::ser::SerializeTuple;
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer, const N: usize>(
        lanes: &[i32; N],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(N)?;
        (lanes.iter()).try_for_each(|lane| tuple.serialize_element(&lane.to_le_bytes()))?;
        tuple.end()
    }

    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        deserializer: D,
    ) -> Result<[i32; N], D::Error> {
        deserializer.deserialize_tuple(N, LaneVisitor)
    }

    struct LaneVisitor<const N: usize>;

    impl<'de, const N: usize> Visitor<'de> for LaneVisitor<N> {
        type Value = [i32; N];

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "{N} lanes")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<[i32; N], A::Error> {
            let mut lanes = [0; N];
            for (index, lane) in lanes.iter_mut().enumerate() {
                let bytes = elements.next_element()?;
                *lane =
                    i32::from_le_bytes(bytes.ok_or_else(|| Error::invalid_length(index, &self))?);
            }
            Ok(lanes)
        }
    }
}
