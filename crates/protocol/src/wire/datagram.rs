//! The cleartext header of a datagram, and the link header at the start of its plaintext.

use super::{DatagramError, MAX_DATAGRAM_LENGTH, WIRE_VERSION};
use bytes::{Buf, BufMut};
use nexbridge_types::NodeId;
use std::time::Duration;

pub const HEADER_LENGTH: usize = 5;
pub const COUNTER_LENGTH: usize = 6;
pub const TAG_LENGTH: usize = 16;
pub const MAX_PLAINTEXT_LENGTH: usize =
    MAX_DATAGRAM_LENGTH - HEADER_LENGTH - COUNTER_LENGTH - TAG_LENGTH;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Initiation = 1,
    Response = 2,
    Data = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub sender: NodeId,
}

impl Header {
    pub fn encode(self, output: &mut impl BufMut) {
        output.put_u8(WIRE_VERSION << 4 | self.kind as u8);
        output.put_u32_le(self.sender.0);
    }

    pub fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        if input.len() > MAX_DATAGRAM_LENGTH {
            return Err(DatagramError::Malformed);
        }
        let (first_byte, sender) = (input.try_get_u8()?, NodeId(input.try_get_u32_le()?));
        let kind = match (first_byte >> 4, first_byte & 15) {
            (WIRE_VERSION, 1) => Kind::Initiation,
            (WIRE_VERSION, 2) => Kind::Response,
            (WIRE_VERSION, 3) => Kind::Data,
            (WIRE_VERSION, _) => return Err(DatagramError::Malformed),
            (version, _) => return Err(DatagramError::Incompatible { sender, version }),
        };
        Ok(Self { kind, sender })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acknowledgement {
    /// The low bits of the highest counter received on the link.
    pub counter: u16,
    /// Milliseconds since that datagram arrived. `u8::MAX` means at least that long.
    pub delay_ms: u8,
}

impl Acknowledgement {
    pub fn get_exact_delay(self) -> Option<Duration> {
        (self.delay_ms < u8::MAX).then(|| Duration::from_millis(self.delay_ms.into()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkHeader {
    /// Asks for an immediate reply that answers every frame of this datagram.
    pub is_request: bool,
    pub acknowledgement: Option<Acknowledgement>,
}

impl LinkHeader {
    pub const LENGTH: usize = 4;

    pub fn encode(self, output: &mut impl BufMut) {
        let acknowledgement = self.acknowledgement.unwrap_or(Acknowledgement {
            counter: 0,
            delay_ms: 0,
        });
        output.put_u8(u8::from(self.is_request) | u8::from(self.acknowledgement.is_some()) << 1);
        output.put_u16_le(acknowledgement.counter);
        output.put_u8(acknowledgement.delay_ms);
    }

    pub fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let flags = input.try_get_u8()?;
        let acknowledgement = Acknowledgement {
            counter: input.try_get_u16_le()?,
            delay_ms: input.try_get_u8()?,
        };
        if flags > 3 {
            return Err(DatagramError::Malformed);
        }
        Ok(Self {
            is_request: flags & 1 != 0,
            acknowledgement: (flags & 2 != 0).then_some(acknowledgement),
        })
    }
}
