//! What a node lends to its rounds and to ratio consensus for one step.

use crate::Counters;
use crate::command::Command;
use nexbridge_push_sum::gather::LinkSets;
use nexbridge_types::{FleetParameters, Instant, NodeId};
use rand_chacha::ChaCha12Rng;
use std::time::Duration;

/// What a link's acknowledgements show about when its peer was running and connected.
#[derive(Clone, Copy, Debug)]
pub struct LinkActivity {
    pub peer: NodeId,
    /// The send time of the newest datagram that the peer has acknowledged.
    pub heard_until: Instant,
    /// That of the first request without a reply, if the link has timed out.
    pub unanswered_since: Option<Instant>,
    pub round_trip: Duration,
    /// The part of it that no queue causes.
    pub least_round_trip: Duration,
    /// The longest recent stall of the peer's host, or zero.
    pub recent_stall: Duration,
}

pub struct Context<'a> {
    pub now: Instant,
    pub parameters: &'a FleetParameters,
    /// By link index.
    pub peers: &'a [NodeId],
    pub up_links: &'a [bool],
    pub get_link_sets: &'a dyn Fn() -> LinkSets,
    pub list_link_activities: &'a dyn Fn() -> Vec<LinkActivity>,
    /// Returns the median reply timeout of the links that are up.
    pub get_reply_timeout: &'a dyn Fn() -> Duration,
    /// Returns whether most links are too slow for counterflows.
    pub has_slow_links: &'a dyn Fn() -> bool,
    pub command: &'a mut Command,
    pub counters: &'a mut Counters,
    pub rng: &'a mut ChaCha12Rng,
}
