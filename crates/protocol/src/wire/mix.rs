//! The frame of ratio consensus.

use super::DatagramError;
use bytes::{Buf, BufMut};
use nexbridge_dispatch::ratio_lanes::{DIFFUSED_LANE_COUNT, MEAN_LANE_COUNT};
use nexbridge_push_sum::mixing::MixMessage;

/// The offer's lanes, a weight and a check lane.
pub const DIFFUSION_LANE_COUNT: usize = DIFFUSED_LANE_COUNT + 2;

pub type MeanFrame = MixFrame<MEAN_LANE_COUNT>;
pub type DiffusionFrame = MixFrame<DIFFUSION_LANE_COUNT>;

const RESET_CODE: u8 = 0;
const VETO_CODE: u8 = u8::MAX;
/// Added to an exchange count, which is always lower.
const PEER_CHANGE_FLAG: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MixFrame<const N: usize> {
    pub instance_id: u32,
    pub body: MixBody<N>,
    /// Whether the sender knows of a node whose peers differ from those of the previous instance. Only
    /// running sums of `diffuse` carry it.
    pub has_peer_change: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MixBody<const N: usize> {
    /// Its lanes must fit 32 bits.
    Message(MixMessage<N>),
    /// The instance has not converged at some node.
    Veto,
}

impl<const N: usize> MixFrame<N> {
    /// Includes the frame's tag.
    pub const MAX_LENGTH: usize = 6 + 4 * N;

    pub(super) fn encode(&self, tag: u8, output: &mut impl BufMut) {
        output.put_u8(tag);
        output.put_u32_le(self.instance_id);
        match self.body {
            MixBody::Message(MixMessage::Reset) => output.put_u8(RESET_CODE),
            MixBody::Veto => output.put_u8(VETO_CODE),
            MixBody::Message(MixMessage::RunningSum {
                exchange_count,
                lanes,
            }) => {
                output.put_u8(exchange_count | (u8::from(self.has_peer_change) * PEER_CHANGE_FLAG));
                for lane in lanes {
                    output.put_i32_le(lane.try_into().expect("the mixer clamps running sums"));
                }
            }
        }
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let instance_id = input.try_get_u32_le()?;
        let code = input.try_get_u8()?;
        let body = match code {
            RESET_CODE => MixBody::Message(MixMessage::Reset),
            VETO_CODE => MixBody::Veto,
            _ => {
                let mut lanes = [0; N];
                for lane in &mut lanes {
                    *lane = input.try_get_i32_le()?.into();
                }
                MixBody::Message(MixMessage::RunningSum {
                    exchange_count: code & !PEER_CHANGE_FLAG,
                    lanes,
                })
            }
        };
        Ok(Self {
            instance_id,
            body,
            has_peer_change: code != VETO_CODE && code & PEER_CHANGE_FLAG != 0,
        })
    }
}
