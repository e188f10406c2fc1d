//! The cleartext header of a datagram, and the link header at the start of its plaintext.

use super::{DatagramError, MAX_DATAGRAM_LENGTH, WIRE_VERSION};
use bytes::{Buf, BufMut};
use nexbridge_types::{Instant, NodeId};
use std::time::Duration;

pub const HEADER_LENGTH: usize = 5;
/// Lasts 34 years at 1,000 datagrams a second on one link.
pub const COUNTER_LENGTH: usize = 5;
pub const TAG_LENGTH: usize = 16;
pub const MAX_PLAINTEXT_LENGTH: usize =
    MAX_DATAGRAM_LENGTH - HEADER_LENGTH - COUNTER_LENGTH - TAG_LENGTH;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Initiation = 1,
    Response = 2,
    Data = 3,
    Challenge = 4,
    Sealed = 5,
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
            (WIRE_VERSION, 4) => Kind::Challenge,
            (WIRE_VERSION, 5) => Kind::Sealed,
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

/// The low bits of the sender's monotonic clock, in ticks. It wraps after 8 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp(pub u16);

impl Timestamp {
    pub const BITS: u32 = 14;
    pub const TICK_US: u64 = 500;
}

impl From<Instant> for Timestamp {
    fn from(instant: Instant) -> Self {
        Self((instant.0 / Self::TICK_US % (1 << Self::BITS)) as u16)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkHeader {
    pub sent_at: Timestamp,
    /// Asks for an immediate reply that answers every frame of this datagram.
    pub is_request: bool,
    pub acknowledgement: Option<Acknowledgement>,
}

impl LinkHeader {
    pub const LENGTH: usize = 5;

    pub fn encode(self, output: &mut impl BufMut) {
        let acknowledgement = self.acknowledgement.unwrap_or(Acknowledgement {
            counter: 0,
            delay_ms: 0,
        });
        let flags = u16::from(self.is_request) | u16::from(self.acknowledgement.is_some()) << 1;
        output.put_u16_le(self.sent_at.0 << 2 | flags);
        output.put_u16_le(acknowledgement.counter);
        output.put_u8(acknowledgement.delay_ms);
    }

    pub fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let flags = input.try_get_u16_le()?;
        let acknowledgement = Acknowledgement {
            counter: input.try_get_u16_le()?,
            delay_ms: input.try_get_u8()?,
        };
        Ok(Self {
            sent_at: Timestamp(flags >> 2),
            is_request: flags & 1 != 0,
            acknowledgement: (flags & 2 != 0).then_some(acknowledgement),
        })
    }
}
