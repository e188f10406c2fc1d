//! A gateway's evidence of when one of its neighbors has failed.

use super::lease::Milliseconds;
use super::record::MAX_RECORD_OVERHEAD;
use serde::{Deserialize, Serialize};

/// The most links in one frame.
pub const MAX_SILENT_LINK_COUNT: usize = 8;
/// Upper bound of the length of that frame.
pub const MAX_SILENT_LINKS_LENGTH: usize =
    MAX_RECORD_OVERHEAD + 5 + MAX_SILENT_LINK_COUNT * size_of::<SilentLink>();

/// Its ages count back from the time at which the datagram is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SilenceReport {
    pub links: Vec<SilentLink>,
    /// The `heard_age` of the neighbor that has last missed several requests while no host stalled. It is known before
    /// the timeout.
    pub suspect_heard_age: Option<Milliseconds>,
    /// Whether the host of a neighbor has stalled recently.
    pub has_stalling_peer: bool,
}

/// A link to a site that has timed out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SilentLink {
    /// That of the newest datagram that the site has acknowledged.
    pub heard_age: Milliseconds,
    /// That of the first request without a reply.
    pub unanswered_age: Milliseconds,
    pub round_trip: Milliseconds,
}
