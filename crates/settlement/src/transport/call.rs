//! One of a site's own requests, which it repeats until a valid reply arrives.

use super::message::{Request, RequestId, Route};
use nexbridge_types::{Instant, NodeId};
use rand::Rng;
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

/// A request is repeated at this period at first, and at four times that later.
const MIN_RETRY_PERIOD: Duration = Duration::from_secs(2);
const FAST_PERIOD_COUNT: u32 = 10;
/// The period is longer in a fleet that would otherwise exceed this many repetitions a second.
const MAX_FLEET_RETRY_RATE: u32 = 20_000;
/// After its path has failed, a request waits this long for the distances to settle. The range spreads the
/// repetitions of all the sites behind a lost gateway.
const REROUTE_DELAY: Range<Duration> = Duration::from_millis(500)..MIN_RETRY_PERIOD;
const MAX_DETOUR_HOP_COUNT: u32 = 4;
/// Replies to this many of the latest transmissions are recognized.
const MAX_ID_COUNT: usize = 16;

pub(crate) fn compute_retry_period(site_count: u32) -> Duration {
    MIN_RETRY_PERIOD.max(Duration::from_secs(1) * site_count / MAX_FLEET_RETRY_RATE)
}

#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub id: RequestId,
    pub first_hop: NodeId,
    pub route: Route,
    pub is_poll: bool,
}

pub(super) struct Call {
    pub request: Request,
    pub deadline: Instant,
    /// No reply is expected earlier, so the first timeout does not start before.
    pub earliest_reply_time: Instant,
    attempt_count: u32,
    last_attempt_time: Option<Instant>,
    /// The time in which attempts have been frequent. A wait for a route does not count.
    fast_duration: Duration,
    /// Whether `deadline` is that of the longer period.
    is_slow: bool,
    /// Whether the path of the newest transmission has failed.
    has_path_failed: bool,
    seed: u32,
    starts_on_tree: bool,
    /// Each transmission that may still be answered.
    transmissions: VecDeque<Transmission>,
}

impl Call {
    pub fn new(now: Instant, request: Request, seed: u32, starts_on_tree: bool) -> Self {
        Self {
            request,
            deadline: now,
            earliest_reply_time: now,
            attempt_count: 0,
            last_attempt_time: None,
            fast_duration: Duration::ZERO,
            is_slow: false,
            has_path_failed: false,
            seed,
            starts_on_tree,
            transmissions: VecDeque::new(),
        }
    }

    /// Returns the next attempt. Only the first carries a receipt. The second takes the same path, so
    /// it cannot overtake that receipt or reach a gateway that still lacks it. Later ones alternate
    /// between a detour and a shortest path, and the detours start at each neighbor in turn. Every
    /// other shortest path is that of the epochs' tree, because distances that count up lead in circles.
    pub fn start_attempt(&mut self, now: Instant, site_count: u32) -> (Request, Route) {
        let attempt_index = self.attempt_count;
        self.attempt_count = attempt_index.saturating_add(1);
        let period = compute_retry_period(site_count);
        if let Some(time) = self.last_attempt_time.replace(now) {
            self.fast_duration += period.min(now - time);
        }
        self.is_slow = self.fast_duration >= period * FAST_PERIOD_COUNT;
        self.deadline = now + period * if self.is_slow { 4 } else { 1 };
        if attempt_index == 0 {
            self.deadline = self
                .deadline
                .max(self.earliest_reply_time + MIN_RETRY_PERIOD);
        }
        let route_index = attempt_index.saturating_sub(1);
        let route = Route {
            seed: self.seed.wrapping_add(route_index / 2),
            detour_hop_count: (route_index % 2 * (1 + route_index / 2 % MAX_DETOUR_HOP_COUNT))
                as u8,
            follows_tree: route_index % 4 == if self.starts_on_tree { 0 } else { 2 },
        };
        let request = match &self.request {
            Request::Submit(receipt) if attempt_index > 0 => Request::Poll {
                site: receipt.value.site,
                sequence: receipt.value.sequence,
                receipt_hash: receipt.value.compute_hash(),
            },
            // The path may be congested by the first reply.
            Request::History { site, gaps, .. } if attempt_index > 0 => Request::History {
                site: *site,
                gaps: gaps.clone(),
                max_count: 1,
            },
            request => request.clone(),
        };
        (request, route)
    }

    /// Ends the slow repetitions, because a gateway is known to make progress.
    pub fn resume_fast_attempts(&mut self) {
        if std::mem::take(&mut self.is_slow) {
            (self.last_attempt_time, self.fast_duration) = (None, Duration::ZERO);
            self.deadline = Instant::default();
        }
    }

    /// Repeats the request soon if its newest transmission is among `ids`, and went to `first_hop`.
    pub fn handle_path_failure(
        &mut self,
        now: Instant,
        first_hop: NodeId,
        ids: &RangeInclusive<RequestId>,
        rng: &mut impl Rng,
    ) {
        let is_affected = (self.transmissions.front())
            .is_some_and(|newest| newest.first_hop == first_hop && ids.contains(&newest.id));
        self.has_path_failed |= is_affected;
        if is_affected && !self.is_slow {
            self.deadline = self.deadline.min(now + rng.random_range(REROUTE_DELAY));
        }
    }

    /// Repeats nothing before `time` if the newest transmission has gone to `first_hop`, and its path still works.
    pub fn postpone_attempt(&mut self, first_hop: NodeId, time: Instant) {
        let newest = self.transmissions.front();
        if !self.has_path_failed && newest.is_some_and(|newest| newest.first_hop == first_hop) {
            self.deadline = self.deadline.max(time);
        }
    }

    pub fn record_transmission(&mut self, transmission: Transmission) {
        self.has_path_failed = false;
        self.transmissions.truncate(MAX_ID_COUNT - 1);
        self.transmissions.push_front(transmission);
    }

    /// Returns the transmission that a reply with `id` answers.
    pub fn take_transmission(&mut self, id: RequestId) -> Option<Transmission> {
        let index = self
            .transmissions
            .iter()
            .position(|transmission| transmission.id == id)?;
        self.transmissions.remove(index)
    }
}
