//! The announcement of an epoch, and the result that it carries.

use super::DatagramError;
use crate::fleet_clock::{AnnouncedTime, Ballot, Ballots, TimeRank};
use bytes::{Buf, BufMut};
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, LaneUnit};
use nexbridge_types::{FleetTime, GatewaySet, Instant, NodeId};
use std::time::Duration;

const RESULT_FLAG: u8 = 0x01;
const UNSTABLE_FLAG: u8 = 0x40;
const INTERRUPTED_FLAG: u8 = 0x80;
const TIME_LENGTH: usize = 6;

/// Upper bound of the encoded length.
pub const MAX_ANNOUNCEMENT_LENGTH: usize = 220;

/// Identifies one node's term as initiator. The lower rank wins when two terms meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochId {
    pub rank: Rank,
    pub sequence: u32,
}

/// The totals of a finished epoch of the same term as the announcement that carries them.
#[derive(Clone, Copy)]
pub struct EpochResult {
    pub sequence: u32,
    pub gateways: GatewaySet,
    pub totals: FleetTotals,
    /// Whether the sites' powers no longer summed to the previous result, so that this one applies at once.
    pub is_interrupted: bool,
    /// Whether the initiator has seen the membership change repeatedly in the last seconds.
    pub is_unstable: bool,
}

/// What a node needs in order to join an epoch.
#[derive(Clone, Copy)]
pub struct Announcement {
    pub initiator: NodeId,
    /// The initiator and its neighbors over working links, as far as they are gateways.
    pub linked_gateways: GatewaySet,
    pub unit: LaneUnit,
    /// Time since the start of the epoch. The sender rounds it to 1 ms, and the receiver adds the transit time.
    pub age: Duration,
    /// An upper bound of the true age, whatever the delays of each hop and direction.
    pub max_age: Duration,
    /// The longest time until the initiator's next epoch.
    pub period_ms: u16,
    pub time: AnnouncedTime,
    pub result: Option<EpochResult>,
}

impl Announcement {
    /// Returns the start of the epoch, for an announcement that arrives `now`.
    pub(crate) fn estimate_start(&self, now: Instant) -> Instant {
        Instant(now.0.saturating_sub(self.age.as_micros() as u64))
    }

    /// Returns a lower bound of that start.
    pub(crate) fn compute_earliest_start(&self, now: Instant) -> Instant {
        Instant(now.0.saturating_sub(self.max_age.as_micros() as u64))
    }

    pub(crate) fn get_period(&self) -> Duration {
        Duration::from_millis(self.period_ms.into())
    }

    /// Returns the id of the epoch that produced `result`, for an announcement of the epoch `id`.
    pub(crate) fn get_result_id(&self, id: EpochId) -> Option<EpochId> {
        let sequence = self.result?.sequence;
        Some(EpochId { sequence, ..id })
    }

    pub(super) fn encode(&self, output: &mut impl BufMut) {
        output.put_u32_le(self.initiator.0);
        output.put_u8(self.unit.exponent);
        output.put_u16_le(self.linked_gateways.0);
        output.put_u16_le(u16::try_from((self.age.as_micros() + 500) / 1000).unwrap_or(u16::MAX));
        output
            .put_u16_le(u16::try_from(self.max_age.as_micros().div_ceil(1000)).unwrap_or(u16::MAX));
        output.put_u16_le(self.period_ms);
        let result_flags = self.result.map_or(0, |result| {
            RESULT_FLAG
                | (u8::from(result.is_interrupted) * INTERRUPTED_FLAG)
                | (u8::from(result.is_unstable) * UNSTABLE_FLAG)
        });
        match &self.time {
            AnnouncedTime::Known(time, rank) => {
                output.put_u8((*rank as u8) << 1 | result_flags);
                output.put_uint_le(time.0, TIME_LENGTH);
            }
            AnnouncedTime::Unknown(ballots) => {
                output.put_u8(result_flags);
                output.put_u8(ballots.as_slice().len() as u8);
                for ballot in ballots.as_slice() {
                    output.put_u64_le(ballot.0);
                }
            }
        }
        if let Some(result) = &self.result {
            output.put_u32_le(result.sequence);
            output.put_u16_le(result.gateways.0);
            output.put_u8(result.totals.unit.exponent);
            for lane in result.totals.lanes {
                output.put_i32_le(lane);
            }
        }
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let (initiator, unit) = (NodeId(input.try_get_u32_le()?), decode_unit(input)?);
        let linked_gateways = GatewaySet(input.try_get_u16_le()?);
        let (age_ms, max_age_ms) = (input.try_get_u16_le()?, input.try_get_u16_le()?);
        let period_ms = input.try_get_u16_le()?;
        let flags = input.try_get_u8()?;
        let time = decode_time((flags & !(INTERRUPTED_FLAG | UNSTABLE_FLAG)) >> 1, input)?;
        let result = match flags & RESULT_FLAG {
            0 => None,
            _ => {
                let (sequence, gateways) =
                    (input.try_get_u32_le()?, GatewaySet(input.try_get_u16_le()?));
                let mut totals = FleetTotals {
                    unit: decode_unit(input)?,
                    lanes: [0; LANE_COUNT],
                };
                for lane in &mut totals.lanes {
                    *lane = input.try_get_i32_le()?;
                }
                Some(EpochResult {
                    sequence,
                    gateways,
                    totals,
                    is_interrupted: flags & INTERRUPTED_FLAG != 0,
                    is_unstable: flags & UNSTABLE_FLAG != 0,
                })
            }
        };
        Ok(Self {
            initiator,
            linked_gateways,
            unit,
            age: Duration::from_millis(age_ms.into()),
            max_age: Duration::from_millis(max_age_ms.into()),
            period_ms,
            time,
            result,
        })
    }
}

fn decode_time(rank_number: u8, input: &mut &[u8]) -> Result<AnnouncedTime, DatagramError> {
    if rank_number != 0 {
        let rank = (TimeRank::ALL.into_iter())
            .find(|rank| *rank as u8 == rank_number)
            .ok_or(DatagramError::Malformed)?;
        return Ok(AnnouncedTime::Known(
            FleetTime(input.try_get_uint_le(TIME_LENGTH)?),
            rank,
        ));
    }
    let (count, mut ballots) = (input.try_get_u8()?, Ballots::default());
    for _ in 0..count {
        ballots.insert(Ballot(input.try_get_u64_le()?));
    }
    (ballots.as_slice().len() == usize::from(count))
        .then_some(AnnouncedTime::Unknown(ballots))
        .ok_or(DatagramError::Malformed)
}

fn decode_unit(input: &mut &[u8]) -> Result<LaneUnit, DatagramError> {
    let exponent = input.try_get_u8()?;
    (exponent <= LaneUnit::MAX_EXPONENT)
        .then_some(LaneUnit { exponent })
        .ok_or(DatagramError::Malformed)
}
