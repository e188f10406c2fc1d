//! The frame of ratio consensus.

use super::DatagramError;
use super::record::MAX_RECORD_OVERHEAD;
use bytes::{Buf, BufMut};
use nexbridge_dispatch::ratio_lanes::{DIFFUSED_LANE_COUNT, MEAN_LANE_COUNT};
use nexbridge_push_sum::mixing::MixMessage;

pub type MeanFrame = MixFrame<MEAN_LANE_COUNT>;
pub type DiffusionFrame = MixFrame<DIFFUSED_LANE_COUNT>;

/// Replaces the exchange count.
const RESET_CODE: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MixFrame<const N: usize> {
    pub instance_id: u16,
    /// No lane's magnitude may exceed [`Self::MAX_RUNNING_SUM`].
    pub message: MixMessage<N>,
}

impl<const N: usize> MixFrame<N> {
    /// A curve needs a finer resolution than the mean.
    const LANE_LENGTH: usize = if N == MEAN_LANE_COUNT { 4 } else { 5 };
    pub const MAX_RUNNING_SUM: i64 = (1 << (8 * Self::LANE_LENGTH - 1)) - 1;
    /// The standard deviation of a mean-sized site's first masks, in the units of a lane.
    pub const MASK_DEVIATION: f64 = ((Self::MAX_RUNNING_SUM + 1) / 64) as f64;
    /// Includes the frame's tag and length.
    pub const MAX_LENGTH: usize = MAX_RECORD_OVERHEAD + 3 + Self::LANE_LENGTH * N;

    pub(super) fn encode(&self, output: &mut impl BufMut) {
        output.put_u16_le(self.instance_id);
        match self.message {
            MixMessage::Reset => output.put_u8(RESET_CODE),
            MixMessage::RunningSum {
                exchange_count,
                lanes,
            } => {
                output.put_u8(exchange_count);
                for lane in lanes {
                    let lane = lane.try_into().expect("the mixer clamps running sums");
                    output.put_int_le(lane, Self::LANE_LENGTH);
                }
            }
        }
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let instance_id = input.try_get_u16_le()?;
        let message = match input.try_get_u8()? {
            RESET_CODE => MixMessage::Reset,
            exchange_count => {
                let mut lanes = [0; N];
                for lane in &mut lanes {
                    *lane = input.try_get_int_le(Self::LANE_LENGTH)?.into();
                }
                MixMessage::RunningSum {
                    exchange_count,
                    lanes,
                }
            }
        };
        Ok(Self {
            instance_id,
            message,
        })
    }
}
