//! The wire format, which `docs/wire-format.md` specifies. All integers are little-endian.

pub mod announcement;
pub mod datagram;
pub mod fragment;
pub mod frame;
pub(crate) mod gathered;
pub mod lanes;
pub mod lease;
pub mod mix;
pub mod parameters;
mod record;
pub mod result;
pub mod setpoint;
pub mod silent_link;
pub mod stream;
#[cfg(test)]
mod tests;
pub mod timer_classes;

pub(crate) use record::MAX_RECORD_OVERHEAD;

/// Fits the minimum IPv6 MTU of 1,280 bytes.
pub const MAX_DATAGRAM_LENGTH: usize = 1232;
/// Frozen. Releases differ by their protocol levels instead.
pub const WIRE_VERSION: u8 = 4;

/// Why a datagram was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DatagramError {
    #[error("the datagram is malformed")]
    Malformed,
    #[error("the datagram failed authentication")]
    Forged,
    #[error("the datagram is a replay")]
    Replayed,
    #[error(
        "node {sender} uses wire format version {version}, but this build supports version {WIRE_VERSION}"
    )]
    Incompatible {
        sender: nexbridge_types::NodeId,
        version: u8,
    },
}

impl From<bytes::TryGetError> for DatagramError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Malformed
    }
}

#[cfg(test)]
mod golden_bytes;
