//! The payload of a handshake message: tagged parameters, of which a node skips unknown ones.

use super::DatagramError;
use super::record::{decode_record, decode_value, encode_record, encode_value};
use bytes::{Buf, BufMut};
use nexbridge_types::LevelRange;

const INCARNATION_TAG: u8 = 0;
const LEVELS_TAG: u8 = 1;
/// It never gets a meaning. Every node sends it, so a release that cannot skip a parameter gets no link at all.
const RESERVED_TAG: u8 = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkParameters {
    /// Random per link state, so that the peer notices its loss, even after a wipe or rollback.
    pub incarnation: u64,
    pub levels: LevelRange,
}

impl LinkParameters {
    pub fn encode(self) -> Vec<u8> {
        let mut output = Vec::new();
        encode_record(RESERVED_TAG, &mut output, |body| body.put_u8(RESERVED_TAG));
        encode_record(INCARNATION_TAG, &mut output, |body| {
            body.put_u64_le(self.incarnation)
        });
        encode_record(LEVELS_TAG, &mut output, |body| {
            encode_value(&self.levels, body)
        });
        output
    }

    pub fn decode(mut input: &[u8]) -> Result<Self, DatagramError> {
        let (mut incarnation, mut levels) = (None, None);
        while !input.is_empty() {
            match decode_record(&mut input)? {
                (INCARNATION_TAG, mut body) => incarnation = Some(body.try_get_u64_le()?),
                (LEVELS_TAG, mut body) => levels = Some(decode_value(&mut body)?),
                _ => {}
            }
        }
        Ok(Self {
            incarnation: incarnation.ok_or(DatagramError::Malformed)?,
            levels: levels.ok_or(DatagramError::Malformed)?,
        })
    }
}
