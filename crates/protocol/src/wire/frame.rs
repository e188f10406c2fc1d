//! The frames that follow the link header. No frame's length depends on a private value.

use super::DatagramError;
use crate::fleet_clock::{AnnouncedTime, Ballot, Ballots, TimeRank};
use crate::lanes::{self, EpochMessage};
use bytes::{Buf, BufMut};
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, LaneUnit};
use nexbridge_types::manifest::Finish;
use nexbridge_types::service::MAX_MESSAGE_LENGTH;
use nexbridge_types::{Channel, FleetTime, GatewaySet, Instant, NodeId, Setpoint, Signed};
use std::time::Duration;

const EPOCH_TAG: u8 = 0x00;
const ANNOUNCEMENT_FLAG: u8 = 0x01;
const DIFFUSE_FLAG: u8 = 0x02;
const SETPOINT_TAG: u8 = 0x04;
const SETPOINT_ACKNOWLEDGEMENT_TAG: u8 = 0x05;
const MESSAGE_TAG: u8 = 0x06;
const RESULT_FLAG: u8 = 0x01;
const UNSTABLE_FLAG: u8 = 0x40;
const INTERRUPTED_FLAG: u8 = 0x80;
const TIME_LENGTH: usize = 6;

/// Upper bound of the length of any frame other than a service message.
pub const MAX_CONTROL_FRAME_LENGTH: usize = 380;
pub const MESSAGE_OVERHEAD: usize = 4;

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

/// Orders setpoints. The signature's prefix breaks a tie between two operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SetpointId {
    pub sequence: u64,
    pub signature_prefix: u32,
}

impl From<&Signed<Setpoint>> for SetpointId {
    fn from(signed: &Signed<Setpoint>) -> Self {
        Self {
            sequence: signed.value.sequence,
            signature_prefix: signed.signature.r_bytes().as_slice().get_u32_le(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct EpochFrame {
    pub id: EpochId,
    pub finish: Finish,
    pub announcement: Option<Announcement>,
    pub message: EpochMessage,
}

#[expect(
    clippy::large_enum_variant,
    reason = "a box would allocate for every datagram"
)]
pub enum Frame<'a> {
    Epoch(EpochFrame),
    Setpoint {
        setpoint: Signed<Setpoint>,
        remaining_lifetime_ms: u32,
    },
    /// Names the newest setpoint that the sender holds.
    SetpointAcknowledgement(SetpointId),
    Message {
        channel: Channel,
        payload: &'a [u8],
    },
}

impl<'a> Frame<'a> {
    pub fn encode(&self, output: &mut impl BufMut) {
        match self {
            Self::Epoch(frame) => {
                let announcement_flag = if frame.announcement.is_some() {
                    ANNOUNCEMENT_FLAG
                } else {
                    0
                };
                let finish_flag = if frame.finish == Finish::Diffuse {
                    DIFFUSE_FLAG
                } else {
                    0
                };
                output.put_u8(EPOCH_TAG | announcement_flag | finish_flag);
                output.put_u32_le(frame.id.rank.0);
                output.put_u32_le(frame.id.sequence);
                if let Some(announcement) = &frame.announcement {
                    announcement.encode(output);
                }
                let (width, lane_count) = lanes::get_wire_layout(frame.finish);
                frame.message.encode(width, lane_count, output);
            }
            Self::Setpoint {
                setpoint,
                remaining_lifetime_ms,
            } => {
                output.put_u8(SETPOINT_TAG);
                output.put_u32_le(*remaining_lifetime_ms);
                let mut buffer = [0; MAX_CONTROL_FRAME_LENGTH];
                output.put_slice(
                    postcard::to_slice(setpoint, &mut buffer)
                        .expect("a setpoint takes at most 151 bytes"),
                );
            }
            Self::SetpointAcknowledgement(id) => {
                output.put_u8(SETPOINT_ACKNOWLEDGEMENT_TAG);
                output.put_u64_le(id.sequence);
                output.put_u32_le(id.signature_prefix);
            }
            Self::Message { channel, payload } => {
                output.put_u8(MESSAGE_TAG);
                output.put_u8(*channel as u8);
                output.put_u16_le(payload.len() as u16);
                output.put_slice(payload);
            }
        }
    }

    /// Consumes one frame.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, DatagramError> {
        match input.try_get_u8()? {
            tag if tag & !(ANNOUNCEMENT_FLAG | DIFFUSE_FLAG) == EPOCH_TAG => {
                let id = EpochId {
                    rank: Rank(input.try_get_u32_le()?),
                    sequence: input.try_get_u32_le()?,
                };
                let finish = if tag & DIFFUSE_FLAG != 0 {
                    Finish::Diffuse
                } else {
                    Finish::Gather
                };
                let announcement = (tag & ANNOUNCEMENT_FLAG != 0)
                    .then(|| Announcement::decode(input))
                    .transpose()?;
                let (width, lane_count) = lanes::get_wire_layout(finish);
                let message = EpochMessage::decode(width, lane_count, input)
                    .ok_or(DatagramError::Malformed)?;
                Ok(Self::Epoch(EpochFrame {
                    id,
                    finish,
                    announcement,
                    message,
                }))
            }
            SETPOINT_TAG => {
                let remaining_lifetime_ms = input.try_get_u32_le()?;
                let setpoint;
                (setpoint, *input) =
                    postcard::take_from_bytes(input).map_err(|_| DatagramError::Malformed)?;
                Ok(Self::Setpoint {
                    setpoint,
                    remaining_lifetime_ms,
                })
            }
            SETPOINT_ACKNOWLEDGEMENT_TAG => Ok(Self::SetpointAcknowledgement(SetpointId {
                sequence: input.try_get_u64_le()?,
                signature_prefix: input.try_get_u32_le()?,
            })),
            MESSAGE_TAG => {
                let channel_number = input.try_get_u8()?;
                let channel = [
                    Channel::Settlement,
                    Channel::Manifest,
                    Channel::Membership,
                    Channel::Stop,
                ]
                .into_iter()
                .find(|channel| *channel as u8 == channel_number);
                let length = usize::from(input.try_get_u16_le()?);
                match (channel, input.split_off(..length)) {
                    (Some(channel), Some(payload)) if length <= MAX_MESSAGE_LENGTH => {
                        Ok(Self::Message { channel, payload })
                    }
                    _ => Err(DatagramError::Malformed),
                }
            }
            _ => Err(DatagramError::Malformed),
        }
    }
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

    fn encode(&self, output: &mut impl BufMut) {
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

    fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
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
