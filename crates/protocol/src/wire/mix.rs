//! The frame of ratio consensus.

use super::DatagramError;
use bytes::{Buf, BufMut};
use nexbridge_dispatch::ratio_lanes::{
    DIFFUSED_LANE_COUNT, MEAN_LANE_COUNT, UNMASKED_DIFFUSED_LANES,
};
use nexbridge_push_sum::mixing::{Lanes, MixMessage};
use std::array::from_fn;
use std::cmp::Reverse;

/// The offer's lanes, a weight and a check lane.
pub const DIFFUSION_LANE_COUNT: usize = DIFFUSED_LANE_COUNT + 2;
pub(crate) const WEIGHT_LANE: usize = DIFFUSED_LANE_COUNT;
/// Carries masks only, so its ratio is a sample of the other lanes' error.
pub(crate) const CHECK_LANE: usize = DIFFUSED_LANE_COUNT + 1;

pub type MeanFrame = MixFrame<MEAN_LANE_COUNT>;
pub type DiffusionFrame = MixFrame<DIFFUSION_LANE_COUNT>;

/// The low bits of a byte hold an exchange count or one of these codes, and the others the [`Continuity`].
const CODE_BIT_COUNT: u8 = 6;
const CODE_MASK: u8 = (1 << CODE_BIT_COUNT) - 1;
const RESET_CODE: u8 = 0;
const VETO_CODE: u8 = CODE_MASK;
/// The resolution of the first running sums of `diffuse` is a quarter of the first masks' deviation.
const MAX_OMITTED_BIT_COUNT: u32 = 24;

/// What a node of `diffuse` knows about the leases in use during an instance. A greater value overrides a lesser one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Continuity {
    /// If that lasts to the instance's end, the fleet is short, and switches to the new totals quickly.
    #[default]
    Unknown,
    /// Another node follows a lease with balancing flows.
    FleetBalances,
    SenderBalances,
    /// A counted site is lost, so all sites stop balancing at the exchange with this index. The earliest one wins.
    Stop(Reverse<u8>),
}

impl Continuity {
    pub fn stop_at(exchange_index: u8) -> Self {
        Self::Stop(Reverse(exchange_index))
    }

    pub fn get_stop_exchange(self) -> Option<u8> {
        match self {
            Self::Stop(Reverse(exchange_index)) => Some(exchange_index),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MixFrame<const N: usize> {
    pub instance_id: u32,
    pub body: MixBody<N>,
    /// Only `diffuse` uses it.
    pub continuity: Continuity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MixBody<const N: usize> {
    /// Its lanes must fit 32 bits, of which the lowest [`MixFrame::count_omitted_bits`] must be zero.
    Message(MixMessage<N>),
    /// The instance has not converged at some node.
    Veto,
}

impl<const N: usize> MixFrame<N> {
    /// Includes the frame's tag.
    pub const MAX_LENGTH: usize = 7 + 4 * N;

    /// Returns, per lane, the number of low bits that a frame omits from the running sum. It shrinks by 4/3 per
    /// exchange as the masks do, so the rounding error's deviation stays below a tenth of theirs, and the
    /// frame's length depends only on `exchange_count`. Lanes without a mask are exact. So are the mean's,
    /// whose frame is too short to gain from it.
    pub fn count_omitted_bits(exchange_count: u8) -> [u32; N] {
        let exchange_index = u32::from(exchange_count.saturating_sub(1));
        let bit_count = MAX_OMITTED_BIT_COUNT.saturating_sub((4 * exchange_index).div_ceil(3));
        from_fn(|lane| {
            let is_exact = N == MEAN_LANE_COUNT
                || lane == WEIGHT_LANE
                || UNMASKED_DIFFUSED_LANES.contains(&lane);
            if is_exact { 0 } else { bit_count }
        })
    }

    pub(super) fn encode(&self, tag: u8, output: &mut impl BufMut) {
        output.put_u8(tag);
        output.put_u32_le(self.instance_id);
        let code = match self.body {
            MixBody::Message(MixMessage::Reset) => RESET_CODE,
            MixBody::Message(MixMessage::RunningSum { exchange_count, .. }) => exchange_count,
            MixBody::Veto => VETO_CODE,
        };
        let continuity_code = match self.continuity {
            Continuity::Unknown => 0,
            Continuity::FleetBalances => 1,
            Continuity::SenderBalances => 2,
            Continuity::Stop(_) => 3,
        };
        output.put_u8(code & CODE_MASK | continuity_code << CODE_BIT_COUNT);
        if let Some(exchange_index) = self.continuity.get_stop_exchange() {
            output.put_u8(exchange_index);
        }
        if let MixBody::Message(MixMessage::RunningSum { lanes, .. }) = self.body {
            encode_lanes(lanes, Self::count_omitted_bits(code), output);
        }
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let instance_id = input.try_get_u32_le()?;
        let codes = input.try_get_u8()?;
        let continuity = match codes >> CODE_BIT_COUNT {
            0 => Continuity::Unknown,
            1 => Continuity::FleetBalances,
            2 => Continuity::SenderBalances,
            _ => Continuity::stop_at(input.try_get_u8()?),
        };
        let code = codes & CODE_MASK;
        let body = match code {
            RESET_CODE => MixBody::Message(MixMessage::Reset),
            VETO_CODE => MixBody::Veto,
            _ => MixBody::Message(MixMessage::RunningSum {
                exchange_count: code,
                lanes: decode_lanes(input, Self::count_omitted_bits(code))?,
            }),
        };
        Ok(Self {
            instance_id,
            body,
            continuity,
        })
    }
}

/// Packs the high bits of each 32-bit lane, least significant first, and pads the last byte with zeros.
fn encode_lanes<const N: usize>(
    lanes: Lanes<N>,
    omitted_bit_counts: [u32; N],
    output: &mut impl BufMut,
) {
    let mut buffer = 0u64;
    let mut buffered_bit_count = 0;
    for (lane, omitted_bit_count) in lanes.into_iter().zip(omitted_bit_counts) {
        let lane = i32::try_from(lane).expect("the mixer clamps running sums");
        assert!(lane.trailing_zeros() >= omitted_bit_count);
        buffer |= u64::from(lane as u32 >> omitted_bit_count) << buffered_bit_count;
        buffered_bit_count += u32::BITS - omitted_bit_count;
        while buffered_bit_count >= u8::BITS {
            output.put_u8(buffer as u8);
            buffer >>= u8::BITS;
            buffered_bit_count -= u8::BITS;
        }
    }
    if buffered_bit_count > 0 {
        output.put_u8(buffer as u8);
    }
}

fn decode_lanes<const N: usize>(
    input: &mut &[u8],
    omitted_bit_counts: [u32; N],
) -> Result<Lanes<N>, DatagramError> {
    let mut buffer = 0u64;
    let mut buffered_bit_count = 0;
    let mut lanes = [0; N];
    for (lane, omitted_bit_count) in lanes.iter_mut().zip(omitted_bit_counts) {
        let lane_bit_count = u32::BITS - omitted_bit_count;
        while buffered_bit_count < lane_bit_count {
            buffer |= u64::from(input.try_get_u8()?) << buffered_bit_count;
            buffered_bit_count += u8::BITS;
        }
        *lane = ((buffer << omitted_bit_count) as i32).into();
        buffer >>= lane_bit_count;
        buffered_bit_count -= lane_bit_count;
    }
    if buffer != 0 {
        return Err(DatagramError::Malformed);
    }
    Ok(lanes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn diffusion_frames_round_trip_with_a_length_that_depends_only_on_the_exchange() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (exchange_count, expected_length) in [(1, 29), (2, 32), (10, 46), (18, 61), (19, 62)] {
            let bit_counts = DiffusionFrame::count_omitted_bits(exchange_count);
            let extremes = [0, -1, i32::MIN, i32::MAX].map(|lane| [lane; DIFFUSION_LANE_COUNT]);
            for lanes in extremes.into_iter().chain([rng.random()]) {
                let frame = DiffusionFrame {
                    instance_id: rng.random(),
                    body: MixBody::Message(MixMessage::RunningSum {
                        exchange_count,
                        lanes: from_fn(|index| (lanes[index] & -1 << bit_counts[index]).into()),
                    }),
                    continuity: Continuity::SenderBalances,
                };
                let mut bytes = Vec::new();
                frame.encode(0, &mut bytes);
                assert_eq!(bytes.len(), expected_length);
                assert_eq!(DiffusionFrame::decode(&mut &bytes[1..]).unwrap(), frame);
            }
        }
    }

    #[test]
    fn only_masked_lanes_omit_bits() {
        let lanes = nexbridge_dispatch::ratio_lanes::list_diffused_lanes(&Default::default());
        for (lane, bit_count) in lanes.iter().zip(DiffusionFrame::count_omitted_bits(1)) {
            assert_eq!(lane.is_masked, bit_count > 0);
        }
    }

    #[test]
    fn nonzero_padding_is_malformed() {
        assert_eq!(decode_lanes(&mut &[1, 0][..], [20]).unwrap(), [1 << 20]);
        assert!(decode_lanes(&mut &[1, 16][..], [20]).is_err());
    }
}
