//! The frozen container of frames and handshake parameters: a tag, a length and a body.

use super::{DatagramError, MAX_DATAGRAM_LENGTH};
use bytes::BufMut;
use serde::{Deserialize, Serialize};

/// The tag, and the longest varint length of a body that fits a datagram.
pub const MAX_RECORD_OVERHEAD: usize = 3;

pub(super) fn encode_record(
    tag: u8,
    output: &mut impl BufMut,
    write_body: impl FnOnce(&mut &mut [u8]),
) {
    let mut buffer = [0; MAX_DATAGRAM_LENGTH];
    let mut free_space = &mut buffer[..];
    write_body(&mut free_space);
    let length = MAX_DATAGRAM_LENGTH - free_space.len();
    encode_value(&(tag, length), output);
    output.put_slice(&buffer[..length]);
}

/// Consumes one record, and returns its tag and body.
pub(super) fn decode_record<'a>(input: &mut &'a [u8]) -> Result<(u8, &'a [u8]), DatagramError> {
    decode_value(input)
}

pub(super) fn encode_value(value: &impl Serialize, output: &mut impl BufMut) {
    postcard::to_io(value, output.writer()).expect("the value fits the output");
}

pub(super) fn decode_value<'a, T: Deserialize<'a>>(
    input: &mut &'a [u8],
) -> Result<T, DatagramError> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).map_err(|_| DatagramError::Malformed)?;
    Ok(value)
}
