//! What a host has sent, over all of its processes.

/// IPv4 and UDP.
const HEADER_LENGTH: u64 = 28;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Add, derive_more::Sub, derive_more::Sum,
)]
pub struct Traffic {
    pub datagram_count: u64,
    /// IP and UDP headers included.
    pub byte_count: u64,
}

impl Traffic {
    pub(crate) fn add_datagram(&mut self, payload_length: usize) {
        self.datagram_count += 1;
        self.byte_count += HEADER_LENGTH + payload_length as u64;
    }
}
