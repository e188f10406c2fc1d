//! A part of the frames of a datagram that is too long for its path.
//!
//! Each fragment is the only record of an ordinary datagram, and those of one datagram have consecutive counters.

use super::DatagramError;
use super::record::{MAX_RECORD_OVERHEAD, decode_record, encode_record};
use bytes::{Buf, BufMut};

/// No frame has this tag.
const FRAGMENT_TAG: u8 = 0x0f;
pub const FRAGMENT_OVERHEAD: usize = MAX_RECORD_OVERHEAD + 1;

pub struct Fragment<'a> {
    pub index: u8,
    /// Above `index`, and at most 15.
    pub count: u8,
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    pub fn encode(&self, output: &mut impl BufMut) {
        encode_record(FRAGMENT_TAG, output, |body| {
            body.put_u8(self.count << 4 | self.index);
            body.put_slice(self.bytes);
        });
    }

    /// Takes what follows a link header. Returns `None` if that is a sequence of frames.
    pub fn decode(mut input: &'a [u8]) -> Result<Option<Self>, DatagramError> {
        if input.first() != Some(&FRAGMENT_TAG) {
            return Ok(None);
        }
        let (_, mut bytes) = decode_record(&mut input)?;
        let first_byte = bytes.try_get_u8()?;
        let (index, count) = (first_byte & 15, first_byte >> 4);
        if index >= count {
            return Err(DatagramError::Malformed);
        }
        Ok(Some(Self {
            index,
            count,
            bytes,
        }))
    }
}
