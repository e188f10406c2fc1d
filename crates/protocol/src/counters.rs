//! Event counts since the node started.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub datagrams_sent: u64,
    /// UDP payload bytes.
    pub bytes_sent: u64,
    pub datagrams_received: u64,
    pub malformed_datagrams: u64,
    /// From an unknown sender, or with a wrong authentication tag.
    pub forged_datagrams: u64,
    pub replayed_datagrams: u64,
    /// With another wire format version.
    pub incompatible_datagrams: u64,
    pub rejected_setpoints: u64,
    /// With a wrong signature, or with a claim that the manifest rules out.
    pub rejected_announcements: u64,
    pub retransmissions: u64,
    pub link_failures: u64,
    pub epochs_initiated: u64,
    pub epochs_joined: u64,
    pub results_adopted: u64,
    /// Totals of this node's epochs that the manifest's ratings rule out.
    pub implausible_results: u64,
    /// Service messages that were discarded because their link was down or its queue was full.
    pub dropped_messages: u64,
    pub pauses: u64,
}
