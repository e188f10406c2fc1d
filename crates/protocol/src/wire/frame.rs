//! The frames that follow the link header. No frame's length depends on a private value.
//!
//! A node skips a frame with an unknown tag, and any bytes after the fields that it knows.

use super::DatagramError;
use super::announcement::{Announcement, EpochId, Rank};
use super::lanes::EpochMessage;
use super::mix::{DiffusionFrame, MeanFrame};
use super::record::{
    MAX_RECORD_OVERHEAD, decode_record, decode_value, encode_record, encode_value,
};
use super::setpoint::{CompactSetpoint, SetpointId};
use super::silent_link::SilenceReport;
use super::stream::{Segment, StreamAcknowledgement};
use crate::{CommandState, TimeHint};
use bytes::{Buf, BufMut};
use nexbridge_types::Channel;
use nexbridge_types::service::MAX_MESSAGE_LENGTH;

const EPOCH_TAG: u8 = 0x00;
const ANNOUNCEMENT_FLAG: u8 = 0x01;
const COUNTED_FLAG: u8 = 0x02;
const SETPOINT_TAG: u8 = 0x04;
const SETPOINT_ACKNOWLEDGEMENT_TAG: u8 = 0x05;
const MESSAGE_TAG: u8 = 0x06;
const SEGMENT_TAG: u8 = 0x07;
const STREAM_ACKNOWLEDGEMENT_TAG: u8 = 0x08;
const SETPOINT_REQUEST_TAG: u8 = 0x09;
const SETPOINT_COPY_REQUEST_TAG: u8 = 0x0a;
const TIME_HINT_TAG: u8 = 0x10;
const COMMAND_STATE_TAG: u8 = 0x11;
const SILENT_LINKS_TAG: u8 = 0x12;
const MEAN_TAG: u8 = 0x20;
const DIFFUSION_TAG: u8 = 0x21;

/// Upper bound of the length of an epoch frame without its announcement and its lanes.
pub const EPOCH_OVERHEAD: usize = MAX_RECORD_OVERHEAD + 42;
/// Upper bound of the length of a time hint and a command state together.
pub const MAX_TIME_FRAMES_LENGTH: usize = 116;
pub const MESSAGE_OVERHEAD: usize = MAX_RECORD_OVERHEAD + 1;

#[derive(Clone)]
pub struct EpochFrame {
    pub id: EpochId,
    pub announcement: Option<Announcement>,
    /// Whether the result that this epoch announces counts the recipient. False if the sender does not know.
    pub is_recipient_counted: bool,
    pub message: EpochMessage,
}

#[allow(
    clippy::large_enum_variant,
    reason = "a box would cost an allocation in most datagrams"
)]
pub enum Frame<'a> {
    Epoch(EpochFrame),
    Setpoint(CompactSetpoint),
    /// Names the newest setpoint that the sender holds.
    SetpointAcknowledgement(SetpointId),
    /// The sender has dropped its setpoint, and holds none.
    SetpointRequest,
    /// The sender is to get the next setpoint in two datagrams.
    SetpointCopyRequest,
    Message {
        channel: Channel,
        payload: &'a [u8],
    },
    Segment(Segment<'a>),
    StreamAcknowledgement(StreamAcknowledgement),
    /// For a gateway.
    TimeHint(TimeHint),
    /// Between gateways.
    CommandState(CommandState),
    /// Between gateways.
    SilentLinks(SilenceReport),
    Mean(MeanFrame),
    Diffusion(DiffusionFrame),
    /// A frame of a later release, or of an epoch whose layout this release cannot read.
    Unknown(UnknownFrame<'a>),
}

pub struct UnknownFrame<'a> {
    pub tag: u8,
    pub body: &'a [u8],
}

impl UnknownFrame<'_> {
    /// It precedes the epoch frames of the test level. Its tag never gets a meaning.
    pub(crate) const TEST: Self = Self {
        tag: 0xff,
        body: b"test frame",
    };

    /// Returns the id of its epoch, if it is an epoch frame.
    pub fn get_epoch_id(&self) -> Option<EpochId> {
        (decode_epoch_id(&mut &*self.body).ok()).filter(|_| is_epoch_tag(self.tag))
    }
}

impl<'a> Frame<'a> {
    pub fn encode(&self, output: &mut impl BufMut) {
        match self {
            Self::Epoch(frame) => {
                let flags = (u8::from(frame.announcement.is_some()) * ANNOUNCEMENT_FLAG)
                    | (u8::from(frame.is_recipient_counted) * COUNTED_FLAG);
                encode_record(EPOCH_TAG | flags, output, |body| {
                    body.put_u32_le(frame.id.rank.0);
                    body.put_u32_le(frame.id.sequence);
                    if let Some(announcement) = &frame.announcement {
                        announcement.encode(body);
                    }
                    encode_value(&frame.message, body);
                });
            }
            Self::Setpoint(setpoint) => {
                encode_record(SETPOINT_TAG, output, |body| encode_value(setpoint, body))
            }
            Self::SetpointAcknowledgement(id) => {
                encode_record(SETPOINT_ACKNOWLEDGEMENT_TAG, output, |body| {
                    encode_value(id, body)
                })
            }
            Self::SetpointRequest => encode_record(SETPOINT_REQUEST_TAG, output, |_| {}),
            Self::SetpointCopyRequest => encode_record(SETPOINT_COPY_REQUEST_TAG, output, |_| {}),
            Self::Message { channel, payload } => encode_record(MESSAGE_TAG, output, |body| {
                encode_value(channel, body);
                body.put_slice(payload);
            }),
            Self::Segment(segment) => encode_record(SEGMENT_TAG, output, |body| {
                encode_value(&(segment.channel, segment.sequence), body);
                body.put_slice(segment.bytes);
            }),
            Self::StreamAcknowledgement(acknowledgement) => {
                encode_record(STREAM_ACKNOWLEDGEMENT_TAG, output, |body| {
                    encode_value(acknowledgement, body)
                });
            }
            Self::TimeHint(hint) => {
                encode_record(TIME_HINT_TAG, output, |body| encode_value(hint, body))
            }
            Self::CommandState(state) => {
                encode_record(COMMAND_STATE_TAG, output, |body| encode_value(state, body))
            }
            Self::SilentLinks(report) => {
                encode_record(SILENT_LINKS_TAG, output, |body| encode_value(report, body))
            }
            Self::Mean(frame) => encode_record(MEAN_TAG, output, |body| frame.encode(body)),
            Self::Diffusion(frame) => {
                encode_record(DIFFUSION_TAG, output, |body| frame.encode(body))
            }
            Self::Unknown(frame) => {
                encode_record(frame.tag, output, |body| body.put_slice(frame.body))
            }
        }
    }

    /// Consumes one frame.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, DatagramError> {
        let (tag, mut body) = decode_record(input)?;
        let unknown = Self::Unknown(UnknownFrame { tag, body });
        let body = &mut body;
        Ok(match tag {
            _ if is_epoch_tag(tag) => decode_epoch_frame(tag, body)?.map_or(unknown, Self::Epoch),
            SETPOINT_TAG => Self::Setpoint(CompactSetpoint::decode(body)?),
            SETPOINT_ACKNOWLEDGEMENT_TAG => Self::SetpointAcknowledgement(decode_value(body)?),
            SETPOINT_REQUEST_TAG => Self::SetpointRequest,
            SETPOINT_COPY_REQUEST_TAG => Self::SetpointCopyRequest,
            MESSAGE_TAG => Self::Message {
                channel: decode_value(body)?,
                payload: check_payload_length(body)?,
            },
            SEGMENT_TAG => Self::Segment(Segment {
                channel: decode_value(body)?,
                sequence: decode_value(body)?,
                bytes: check_payload_length(body)?,
            }),
            STREAM_ACKNOWLEDGEMENT_TAG => Self::StreamAcknowledgement(decode_value(body)?),
            TIME_HINT_TAG => Self::TimeHint(decode_value(body)?),
            COMMAND_STATE_TAG => Self::CommandState(decode_value(body)?),
            SILENT_LINKS_TAG => Self::SilentLinks(decode_value(body)?),
            MEAN_TAG => Self::Mean(MeanFrame::decode(body)?),
            DIFFUSION_TAG => Self::Diffusion(DiffusionFrame::decode(body)?),
            _ => unknown,
        })
    }
}

fn is_epoch_tag(tag: u8) -> bool {
    tag & !(ANNOUNCEMENT_FLAG | COUNTED_FLAG) == EPOCH_TAG
}

fn decode_epoch_id(body: &mut &[u8]) -> Result<EpochId, DatagramError> {
    Ok(EpochId {
        rank: Rank(body.try_get_u32_le()?),
        sequence: body.try_get_u32_le()?,
    })
}

/// Returns `None` if this release cannot read the layout of its announcement.
fn decode_epoch_frame(tag: u8, body: &mut &[u8]) -> Result<Option<EpochFrame>, DatagramError> {
    let id = decode_epoch_id(body)?;
    let mut announcement = None;
    if tag & ANNOUNCEMENT_FLAG != 0 {
        announcement = Announcement::decode(body)?;
        if announcement.is_none() {
            return Ok(None);
        }
    }
    Ok(Some(EpochFrame {
        id,
        announcement,
        is_recipient_counted: tag & COUNTED_FLAG != 0,
        message: decode_value(body)?,
    }))
}

fn check_payload_length(payload: &[u8]) -> Result<&[u8], DatagramError> {
    if payload.len() > MAX_MESSAGE_LENGTH {
        return Err(DatagramError::Malformed);
    }
    Ok(payload)
}
