//! The frame of ratio consensus.

use super::DatagramError;
use super::record::MAX_RECORD_OVERHEAD;
use bytes::{Buf, BufMut};
use nexbridge_dispatch::ratio_lanes::{DIFFUSED_LANE_COUNT, MEAN_LANE_COUNT};
use nexbridge_push_sum::mixing::MixMessage;
use std::cmp::Reverse;

/// The offer's lanes, a weight and a check lane.
pub const DIFFUSION_LANE_COUNT: usize = DIFFUSED_LANE_COUNT + 2;

pub type MeanFrame = MixFrame<MEAN_LANE_COUNT>;
pub type DiffusionFrame = MixFrame<DIFFUSION_LANE_COUNT>;

/// The low bits of a byte hold an exchange count or one of these codes, and the others the [`Continuity`].
const CODE_BIT_COUNT: u8 = 6;
const CODE_MASK: u8 = (1 << CODE_BIT_COUNT) - 1;
const RESET_CODE: u8 = 0;
const VETO_CODE: u8 = CODE_MASK;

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
    /// Its lanes must fit 32 bits.
    Message(MixMessage<N>),
    /// The instance has not converged at some node.
    Veto,
}

impl<const N: usize> MixFrame<N> {
    /// Includes the frame's tag and length.
    pub const MAX_LENGTH: usize = MAX_RECORD_OVERHEAD + 6 + 4 * N;

    pub(super) fn encode(&self, output: &mut impl BufMut) {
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
            for lane in lanes {
                output.put_i32_le(lane.try_into().expect("the mixer clamps running sums"));
            }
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
            _ => {
                let mut lanes = [0; N];
                for lane in &mut lanes {
                    *lane = input.try_get_i32_le()?.into();
                }
                MixBody::Message(MixMessage::RunningSum {
                    exchange_count: code,
                    lanes,
                })
            }
        };
        Ok(Self {
            instance_id,
            body,
            continuity,
        })
    }
}
