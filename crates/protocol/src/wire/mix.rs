//! The frame of ratio consensus.

use super::DatagramError;
use super::record::MAX_RECORD_OVERHEAD;
use bytes::{Buf, BufMut};
use nexbridge_dispatch::ratio_lanes::{DIFFUSED_LANE_COUNT, MEAN_LANE_COUNT};
use nexbridge_push_sum::mixing::MixMessage;

pub type MeanFrame = MixFrame<MEAN_LANE_COUNT>;
pub type DiffusionFrame = MixFrame<DIFFUSED_LANE_COUNT>;

/// Room for a mask, and below it for a resolution of far less than the least tolerance of the fleet's power.
const LANE_LENGTH: usize = 5;
pub const MAX_RUNNING_SUM: i64 = (1 << (8 * LANE_LENGTH - 1)) - 1;
/// Replaces the exchange count.
const RESET_CODE: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MixFrame<const N: usize> {
    pub instance_id: u32,
    /// No lane's magnitude may exceed [`MAX_RUNNING_SUM`].
    pub message: MixMessage<N>,
}

impl<const N: usize> MixFrame<N> {
    /// Includes the frame's tag and length.
    pub const MAX_LENGTH: usize = MAX_RECORD_OVERHEAD + 5 + LANE_LENGTH * N;

    pub(super) fn encode(&self, output: &mut impl BufMut) {
        output.put_u32_le(self.instance_id);
        match self.message {
            MixMessage::Reset => output.put_u8(RESET_CODE),
            MixMessage::RunningSum {
                exchange_count,
                lanes,
            } => {
                output.put_u8(exchange_count);
                for lane in lanes {
                    let lane = lane.try_into().expect("the mixer clamps running sums");
                    output.put_int_le(lane, LANE_LENGTH);
                }
            }
        }
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let instance_id = input.try_get_u32_le()?;
        let message = match input.try_get_u8()? {
            RESET_CODE => MixMessage::Reset,
            exchange_count => {
                let mut lanes = [0; N];
                for lane in &mut lanes {
                    *lane = input.try_get_int_le(LANE_LENGTH)?.into();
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
