//! The frames of a reliable stream.

use super::record::MAX_RECORD_OVERHEAD;
use nexbridge_types::Channel;
use serde::{Deserialize, Serialize};

/// Upper bound of the length of a segment's frame without its `bytes`.
pub const SEGMENT_OVERHEAD: usize = MAX_RECORD_OVERHEAD + 4;
pub const MAX_STREAM_ACKNOWLEDGEMENT_LENGTH: usize =
    MAX_RECORD_OVERHEAD + 6 + MAX_SEQUENCE_SPAN / 8;
/// The segments that an acknowledgement covers on a link of the mesh. A loss takes up to three round trips to repair, in
/// which the sender continues with full windows.
pub const MAX_SEQUENCE_SPAN: usize = 1024;

/// Consecutive bytes of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment<'a> {
    pub channel: Channel,
    /// Counts the stream's segments, and wraps.
    pub sequence: u16,
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamAcknowledgement {
    pub channel: Channel,
    /// The first segment that has not arrived.
    pub next_sequence: u16,
    /// Bit `i` is set if segment `next_sequence + i` has arrived. It ends with the last such byte.
    pub received_bits: Vec<u8>,
}
