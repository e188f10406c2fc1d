//! The frames that follow the link header. No frame's length depends on a private value.

use super::DatagramError;
use super::announcement::{Announcement, EpochId, MAX_ANNOUNCEMENT_LENGTH, Rank};
use super::lanes::{self, EpochMessage};
use super::mix::{DiffusionFrame, MeanFrame};
use super::setpoint::CompactSetpoint;
use super::stream::{Segment, StreamAcknowledgement};
use crate::TimeHint;
use bytes::{Buf, BufMut};
use nexbridge_types::service::MAX_MESSAGE_LENGTH;
use nexbridge_types::signed::Signature;
use nexbridge_types::{Channel, FleetTime, Setpoint, Signed};
use serde::{Deserialize, Serialize};

const EPOCH_TAG: u8 = 0x00;
const ANNOUNCEMENT_FLAG: u8 = 0x01;
const COUNTED_FLAG: u8 = 0x02;
const SETPOINT_TAG: u8 = 0x04;
const SETPOINT_ACKNOWLEDGEMENT_TAG: u8 = 0x05;
const MESSAGE_TAG: u8 = 0x06;
const SEGMENT_TAG: u8 = 0x07;
const STREAM_ACKNOWLEDGEMENT_TAG: u8 = 0x08;
const SETPOINT_REQUEST_TAG: u8 = 0x09;
const TIME_HINT_TAG: u8 = 0x10;
const SITE_CLOCK_TAG: u8 = 0x11;
const MEAN_TAG: u8 = 0x20;
const DIFFUSION_TAG: u8 = 0x21;

/// Upper bound of the length of any frame other than a service message.
pub const MAX_CONTROL_FRAME_LENGTH: usize =
    MAX_ANNOUNCEMENT_LENGTH + 40 + 4 * lanes::EPOCH_LANE_COUNT;
pub const MESSAGE_OVERHEAD: usize = 4;

/// Orders setpoints. The signature's prefix breaks a tie between two operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SetpointId {
    pub sequence: u64,
    pub signature_prefix: u32,
}

impl SetpointId {
    pub(super) fn new(sequence: u64, signature: &Signature) -> Self {
        Self {
            sequence,
            signature_prefix: signature.r_bytes().as_slice().get_u32_le(),
        }
    }
}

impl From<&Signed<Setpoint>> for SetpointId {
    fn from(signed: &Signed<Setpoint>) -> Self {
        Self::new(signed.value.sequence, &signed.signature)
    }
}

#[derive(Clone, Copy)]
pub struct EpochFrame {
    pub id: EpochId,
    pub announcement: Option<Announcement>,
    /// Whether the result that this epoch announces counts the recipient. False if the sender does not know.
    pub is_recipient_counted: bool,
    pub message: EpochMessage,
}

#[expect(
    clippy::large_enum_variant,
    reason = "most frames are of epochs, and none is stored"
)]
pub enum Frame<'a> {
    Epoch(EpochFrame),
    Setpoint {
        setpoint: CompactSetpoint,
        remaining_lifetime_ms: u32,
    },
    /// Names the newest setpoint that the sender holds.
    SetpointAcknowledgement(SetpointId),
    /// The sender has dropped its setpoint, and holds none.
    SetpointRequest,
    Message {
        channel: Channel,
        payload: &'a [u8],
    },
    Segment(Segment<'a>),
    StreamAcknowledgement(StreamAcknowledgement),
    /// Only a gateway sets its clock by it.
    TimeHint(TimeHint),
    /// For a gateway: the time by the sending site's own clocks, or by those of the sending gateway's sites.
    SiteClock(FleetTime),
    Mean(MeanFrame),
    Diffusion(DiffusionFrame),
}

impl<'a> Frame<'a> {
    pub fn encode(&self, output: &mut impl BufMut) {
        match self {
            Self::Epoch(frame) => {
                let flags = (u8::from(frame.announcement.is_some()) * ANNOUNCEMENT_FLAG)
                    | (u8::from(frame.is_recipient_counted) * COUNTED_FLAG);
                output.put_u8(EPOCH_TAG | flags);
                output.put_u32_le(frame.id.rank.0);
                output.put_u32_le(frame.id.sequence);
                if let Some(announcement) = &frame.announcement {
                    announcement.encode(output);
                }
                encode_value(&frame.message, output);
            }
            Self::Setpoint {
                setpoint,
                remaining_lifetime_ms,
            } => {
                output.put_u8(SETPOINT_TAG);
                output.put_u32_le(*remaining_lifetime_ms);
                encode_value(setpoint, output);
            }
            Self::SetpointAcknowledgement(id) => {
                output.put_u8(SETPOINT_ACKNOWLEDGEMENT_TAG);
                output.put_u64_le(id.sequence);
                output.put_u32_le(id.signature_prefix);
            }
            Self::SetpointRequest => output.put_u8(SETPOINT_REQUEST_TAG),
            Self::Message { channel, payload } => {
                output.put_u8(MESSAGE_TAG);
                output.put_u8(*channel as u8);
                output.put_u16_le(payload.len() as u16);
                output.put_slice(payload);
            }
            Self::Mean(frame) => frame.encode(MEAN_TAG, output),
            Self::Diffusion(frame) => frame.encode(DIFFUSION_TAG, output),
            Self::TimeHint(hint) => encode_tagged(TIME_HINT_TAG, hint, output),
            Self::SiteClock(time) => encode_tagged(SITE_CLOCK_TAG, time, output),
            Self::Segment(segment) => encode_tagged(SEGMENT_TAG, segment, output),
            Self::StreamAcknowledgement(acknowledgement) => {
                encode_tagged(STREAM_ACKNOWLEDGEMENT_TAG, acknowledgement, output)
            }
        }
    }

    /// Consumes one frame.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, DatagramError> {
        match input.try_get_u8()? {
            tag if tag & !(ANNOUNCEMENT_FLAG | COUNTED_FLAG) == EPOCH_TAG => {
                let id = EpochId {
                    rank: Rank(input.try_get_u32_le()?),
                    sequence: input.try_get_u32_le()?,
                };
                let announcement = (tag & ANNOUNCEMENT_FLAG != 0)
                    .then(|| Announcement::decode(input))
                    .transpose()?;
                Ok(Self::Epoch(EpochFrame {
                    id,
                    announcement,
                    is_recipient_counted: tag & COUNTED_FLAG != 0,
                    message: decode_value(input)?,
                }))
            }
            SETPOINT_TAG => {
                let remaining_lifetime_ms = input.try_get_u32_le()?;
                let setpoint = decode_value(input)?;
                Ok(Self::Setpoint {
                    setpoint,
                    remaining_lifetime_ms,
                })
            }
            SETPOINT_ACKNOWLEDGEMENT_TAG => Ok(Self::SetpointAcknowledgement(SetpointId {
                sequence: input.try_get_u64_le()?,
                signature_prefix: input.try_get_u32_le()?,
            })),
            SETPOINT_REQUEST_TAG => Ok(Self::SetpointRequest),
            MESSAGE_TAG => {
                let channel = decode_value(input)?;
                let length = usize::from(input.try_get_u16_le()?);
                match input.split_off(..length) {
                    Some(payload) if length <= MAX_MESSAGE_LENGTH => {
                        Ok(Self::Message { channel, payload })
                    }
                    _ => Err(DatagramError::Malformed),
                }
            }
            MEAN_TAG => MeanFrame::decode(input).map(Self::Mean),
            DIFFUSION_TAG => DiffusionFrame::decode(input).map(Self::Diffusion),
            SEGMENT_TAG => decode_value(input).map(Self::Segment),
            SITE_CLOCK_TAG => Ok(Self::SiteClock(decode_value(input)?)),
            TIME_HINT_TAG => decode_value(input).map(Self::TimeHint),
            STREAM_ACKNOWLEDGEMENT_TAG => decode_value(input).map(Self::StreamAcknowledgement),
            _ => Err(DatagramError::Malformed),
        }
    }
}

fn encode_tagged(tag: u8, value: &impl Serialize, output: &mut impl BufMut) {
    output.put_u8(tag);
    encode_value(value, output);
}

fn encode_value(value: &impl Serialize, output: &mut impl BufMut) {
    postcard::to_io(value, output.writer()).expect("the frame fits the output");
}

fn decode_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DatagramError> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).map_err(|_| DatagramError::Malformed)?;
    Ok(value)
}
