//! The fleet time, which a gateway signs in its announcements and every node extrapolates.
//!
//! A step of fleet time books energy to other intervals, so a starting gateway prefers, in this order,
//! the time that it saved during the same boot, another gateway's, and the median of its neighbors'
//! clocks. That median is *provisional*, and follows the clocks of nodes that start later, until a lease
//! under it has counted most sites. It is then *established*. A provisional time yields to an established
//! one. See `journal/fleet-time.md`.

mod dispute;
mod hints;
mod saved;
mod site_clocks;

pub use hints::{TimeHint, TimeSource};
pub use saved::{ClockReading, SavedClock};

use dispute::Dispute;
use hints::{Hints, VOTE_DURATION};
use nexbridge_dispatch::LeaseTiming;
use nexbridge_types::{FleetTime, Instant, NodeId};
use site_clocks::SiteClocks;
use std::time::Duration;

/// A gateway that is the initiator corrects fleet time toward its wall clock by at most 1 part in this.
const SLEW_DIVISOR: i64 = 5_000;
/// A wall clock that is further from fleet time is taken to be wrong, and corrects nothing.
const MAX_SLEWED_ERROR_US: u64 = 300_000_000;
/// A smaller difference is noise in the delay estimate. The clock follows it gradually, and its reported
/// time waits it out.
const MIN_STEP_MS: u64 = 1_000;
/// A follower corrects 1 part in this of such a difference per announcement.
const SMOOTHING_DIVISOR: i64 = 4;

/// A provisional time is usually established within this time, which saves a write.
const PROVISIONAL_SAVE_DELAY: Duration = Duration::from_secs(5);
/// 2025-01-01. A wall clock before it has never been set.
const MIN_WALL_TIME: FleetTime = FleetTime(1_735_689_600_000);

/// How the time of a gateway's announcement relates to what a node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// A gateway has signed a much later time, so the announcement is a replay.
    Outdated,
    Current,
    /// The time differs and prevails: an established one over a provisional one, or else the later one.
    Ahead,
    /// The time is provisional, and differs from the node's established one.
    Disputed,
}

#[derive(Default)]
pub struct FleetClock {
    is_site: bool,
    /// Fleet time minus monotonic time, in microseconds.
    offset_us: Option<i64>,
    /// The latest time that a gateway has signed, or that the clock was restored to.
    latest_signed: FleetTime,
    latest_reported: FleetTime,
    is_provisional: bool,
    /// The first clock reading under a provisional time.
    provisional_since: Option<Instant>,
    /// Since when the neighbors' clocks have contradicted the provisional time that this gateway signs.
    outvoted_since: Option<Instant>,
    /// Since when the leases of this gateway have counted most sites under a provisional time.
    most_sites_since: Option<Instant>,
    /// Whether the newest signed time that the node has taken was provisional, even if its own is not.
    is_signer_provisional: bool,
    dispute: Dispute,
    reading: Option<(Instant, ClockReading)>,
    saved: Option<SavedClock>,
    hints: Hints,
    site_clocks: SiteClocks,
}

impl FleetClock {
    pub fn new(id: NodeId) -> Self {
        Self {
            is_site: !id.is_gateway(),
            ..Self::default()
        }
    }

    pub fn get_time(&self, instant: Instant) -> Option<FleetTime> {
        self.offset_us
            .map(|offset_us| apply_offset(instant, offset_us))
    }

    pub fn is_established(&self) -> bool {
        self.offset_us.is_some() && !self.is_provisional
    }

    /// Whether the initiator still needs its neighbors' hints.
    pub fn is_vote_open(&self) -> bool {
        !self.is_established() || self.is_signer_provisional
    }

    /// For the initiator, with each lease. It establishes no time that the hints outvote, and one that any
    /// site's clock contradicts only after the hints of the sites that have just arrived could settle.
    pub fn handle_own_lease(&mut self, now: Instant, counts_most_sites: bool) {
        let since = self.most_sites_since.unwrap_or(now);
        self.most_sites_since = (counts_most_sites && self.is_provisional).then_some(since);
        let is_settled = now - since >= VOTE_DURATION
            || (self.get_time(now))
                .is_some_and(|time| !self.site_clocks.contradicts_time(now, time));
        self.is_provisional &= !(counts_most_sites && is_settled && self.outvoted_since.is_none());
    }

    /// Takes a valid announcement from `peer` whose time is outdated or disputed. Returns whether the node
    /// gives up its own time. An outdated one may be a replay, so most of the links that are up must offer it.
    pub fn resolve_dispute(
        &mut self,
        now: Instant,
        recency: Recency,
        peer: NodeId,
        up_link_count: usize,
    ) -> bool {
        let min_peer_count = match recency {
            Recency::Outdated => (up_link_count / 2 + 1).max(2),
            _ => 1,
        };
        let is_lost = self.dispute.record_offer(now, peer, min_peer_count);
        if is_lost {
            self.latest_signed = FleetTime::default();
        }
        is_lost
    }

    /// Like `get_time`, but successive values do not decrease, short of a step.
    pub fn report_time(&mut self, now: Instant) -> Option<FleetTime> {
        let time = self.get_time(now)?;
        if time > self.latest_reported || self.latest_reported.0 - time.0 > MIN_STEP_MS {
            self.latest_reported = time;
        }
        if self.is_site && self.is_provisional {
            return self.check_provisional_time(now, self.latest_reported);
        }
        Some(self.latest_reported)
    }

    /// Returns the time by which a site books its energy. What it has booked to a future interval stays
    /// there, so its own clocks overrule the provisional `time`.
    fn check_provisional_time(&self, now: Instant, time: FleetTime) -> Option<FleetTime> {
        if let Some(carried) = self.continue_established_time(now) {
            return Some(carried);
        }
        let own = self.estimate_time(now)?;
        if own.source == TimeSource::Saved {
            return None;
        }
        if self.is_wall_clock_ahead(now, time) {
            return None;
        }
        if time.0 <= own.time.0 + MIN_STEP_MS {
            return Some(time);
        }
        // The wall clock may be the wrong one, which an established time soon shows.
        let since = self.provisional_since.unwrap_or(now);
        (now - since >= PROVISIONAL_SAVE_DELAY).then_some(own.time)
    }

    /// Whether only the wall clock shows that `time` is slow. Either may be wrong, so the site books by neither.
    /// That takes a saved established time, which cancels a constant error of the wall clock.
    fn is_wall_clock_ahead(&self, now: Instant, time: FleetTime) -> bool {
        self.saved
            .is_some_and(|saved| saved.get_established().is_some())
            && self.continue_established_time(now).is_none()
            && (self.estimate_time(now)).is_some_and(|own| own.time.0 > time.0 + MIN_STEP_MS)
    }

    /// See [`nexbridge_types::RoundReport::unverified_time`].
    pub fn find_unverified_time(&self, now: Instant) -> Option<FleetTime> {
        let time = self
            .get_time(now)
            .filter(|_| self.is_site && self.is_provisional)?;
        (self.build_site_clock_time(now).is_none() || self.is_wall_clock_ahead(now, time))
            .then_some(time)
    }

    /// Returns the last established time that this node has saved, if its boot clock carries it.
    fn continue_established_time(&self, now: Instant) -> Option<FleetTime> {
        let (read_at, reading) = self.reading?;
        let carried = self.saved?.get_established()?.continue_time(&reading)?;
        Some(apply_offset(now, compute_offset_us(read_at, carried)))
    }

    /// Returns what this node tells a gateway while the vote is open: a time on which no provisional one
    /// has had any effect. A gateway passes on that of its sites.
    pub fn build_site_clock_time(&self, now: Instant) -> Option<FleetTime> {
        if !self.is_site {
            return self.site_clocks.find_majority_time(now, false);
        }
        let wall_estimate = (self.estimate_time(now)).filter(|own| own.source != TimeSource::Saved);
        (self.get_time(now).filter(|_| !self.is_provisional))
            .or(self.continue_established_time(now))
            .or(wall_estimate.map(|own| own.time))
    }

    pub fn handle_site_clock_time(&mut self, now: Instant, peer: NodeId, time: FleetTime) {
        if !self.is_site {
            self.site_clocks.insert_time(now, peer, time);
        }
    }

    /// See [`nexbridge_types::RoundReport::site_clock_time`].
    pub fn find_site_clock_time(&self, now: Instant) -> Option<FleetTime> {
        (self.site_clocks.find_majority_time(now, true)).filter(|_| self.is_provisional)
    }

    /// Takes the clock that an earlier process saved, before the first reading.
    pub fn restore(&mut self, saved: SavedClock) {
        self.saved = Some(saved);
    }

    /// Slews toward the wall clock if `is_reference`. Returns a clock to save, if one is due.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: ClockReading,
        is_reference: bool,
    ) -> Option<SavedClock> {
        let previous = self.reading.replace((now, reading));
        let Some(offset_us) = &mut self.offset_us else {
            self.latest_signed = self.saved?.continue_time(&reading)?;
            self.offset_us = Some(compute_offset_us(now, self.latest_signed));
            self.is_provisional = self.saved?.is_provisional;
            return None;
        };
        let error_us = compute_offset_us(now, reading.wall_time) - *offset_us;
        if let Some((read_at, _)) = previous
            && is_reference
            && error_us.unsigned_abs() <= MAX_SLEWED_ERROR_US
        {
            let limit_us = (now - read_at).as_micros().min(10_000_000) as i64 / SLEW_DIVISOR;
            *offset_us += error_us.clamp(-limit_us, limit_us);
        }
        if self.is_provisional
            && now - *self.provisional_since.get_or_insert(now) < PROVISIONAL_SAVE_DELAY
        {
            return None;
        }
        let current = SavedClock {
            fleet_time: self.get_time(now)?,
            reading,
            is_provisional: self.is_provisional,
            established: (self.saved.and_then(|saved| saved.get_established()))
                .filter(|_| self.is_provisional)
                .map(|saved| (saved.fleet_time, saved.reading)),
        };
        let is_due = self.saved.is_none_or(|saved| saved.is_outdated(&current));
        is_due.then(|| *self.saved.insert(current))
    }

    /// Judges the time that an announcement states. Announcements overtake each other by less than a lease.
    pub fn classify_time(&self, now: Instant, stated: TimeHint, timing: LeaseTiming) -> Recency {
        let (time, window_ms) = (stated.time, timing.get_length().as_millis() as u64);
        let own = self.get_time(now).unwrap_or(time);
        let (lead_ms, lag_ms) = (time.0.saturating_sub(own.0), own.0.saturating_sub(time.0));
        let is_established = stated.source == TimeSource::Fleet;
        // The provisional side yields at a smaller difference than the one at which the other refuses.
        if is_established && self.is_provisional && lead_ms.max(lag_ms) > MIN_STEP_MS / 2 {
            Recency::Ahead
        } else if time.0.saturating_add(window_ms) < self.latest_signed.0 {
            Recency::Outdated
        } else if !is_established
            && self.is_established()
            && (lead_ms > MIN_STEP_MS || lag_ms > window_ms)
        {
            Recency::Disputed
        } else if lead_ms > window_ms {
            Recency::Ahead
        } else {
            Recency::Current
        }
    }

    /// Takes the signed time of an epoch that the node joins, and returns the start of that epoch. Peers
    /// state `age` without a signature, so it counts only as far as this clock or the signed `duration` of
    /// an epoch explains it. That duration includes the path to every site and back.
    pub fn handle_signed_time(
        &mut self,
        now: Instant,
        stated: TimeHint,
        age: Duration,
        duration: Duration,
        timing: LeaseTiming,
    ) -> Instant {
        let (time, is_provisional) = (stated.time, stated.source != TimeSource::Fleet);
        let explained_age = match self.get_time(now) {
            Some(own) => Duration::from_millis(own.0.saturating_sub(time.0)).max(duration / 2),
            None => timing.latency.max(timing.period),
        };
        let started_at = now - age.min(explained_age);
        let sample_us = compute_offset_us(started_at, time);
        let is_step = (self.offset_us)
            .is_none_or(|offset_us| offset_us.abs_diff(sample_us) > MIN_STEP_MS * 1_000);
        if self.is_provisional && (!is_provisional || is_step) {
            self.latest_signed = time;
        }
        self.is_signer_provisional = is_provisional;
        self.is_provisional = is_provisional && (self.is_provisional || is_step);
        self.dispute = Dispute::default();
        (self.outvoted_since, self.most_sites_since) = (None, None);
        self.offset_us = match self.offset_us {
            None => (age <= explained_age).then_some(sample_us),
            Some(_) if is_step => Some(sample_us),
            Some(offset_us) => Some(offset_us + (sample_us - offset_us) / SMOOTHING_DIVISOR),
        };
        self.latest_signed = self.latest_signed.max(time);
        started_at
    }

    /// Returns what this node tells its neighbors while no gateway announces an established time.
    pub fn build_hint(&self, now: Instant) -> Option<TimeHint> {
        if let Some(time) = self.get_time(now).filter(|_| !self.is_provisional) {
            let source = TimeSource::Fleet;
            return Some(TimeHint { time, source });
        }
        let own = self.estimate_time(now)?;
        Some(if self.is_site {
            self.hints.combine_site_hints(now, own)
        } else {
            self.hints.combine_hints(now, own)
        })
    }

    /// Returns the fleet time that this node's wall clock suggests.
    fn estimate_time(&self, now: Instant) -> Option<TimeHint> {
        let (read_at, reading) = self.reading?;
        let estimate = match self.saved.and_then(|saved| saved.get_established()) {
            Some(saved) => saved.estimate_time(&reading),
            None => Some(reading.wall_time).filter(|time| *time >= MIN_WALL_TIME),
        };
        let lower_bound = (self.get_time(read_at))
            .or(self.saved.map(|saved| saved.fleet_time))
            .unwrap_or(reading.wall_time);
        let (time, source) = match estimate {
            Some(time) => (time, TimeSource::WallClock),
            None => (lower_bound, TimeSource::Saved),
        };
        let time = apply_offset(now, compute_offset_us(read_at, time));
        Some(TimeHint { time, source })
    }

    /// Returns the time that replaces the provisional time `own`, once the medians have settled.
    fn repeat_vote(&mut self, now: Instant, own: FleetTime) -> Option<FleetTime> {
        let outvoted_since = self.outvoted_since.take().unwrap_or(now);
        let time = (self.hints).find_correction(now, self.estimate_time(now)?, own)?;
        self.outvoted_since = Some(outvoted_since).filter(|since| now - *since < VOTE_DURATION);
        self.outvoted_since.is_none().then_some(time)
    }

    pub fn handle_hint(&mut self, now: Instant, peer: NodeId, hint: TimeHint) {
        self.hints.insert_hint(now, peer, hint);
    }

    /// Returns the time for a gateway to sign, if it has one. Sites ignore a gateway whose time is behind
    /// theirs, so it catches up with a majority of its neighbors.
    pub fn decide_time(&mut self, now: Instant, neighbor_count: usize) -> Option<FleetTime> {
        let new_time = match self.get_time(now) {
            None => {
                self.is_provisional = true;
                (self.hints).decide_time(now, self.estimate_time(now)?, neighbor_count)
            }
            Some(own) if self.is_provisional => self.repeat_vote(now, own),
            Some(own) => (self.hints.find_majority_time(now, neighbor_count))
                .filter(|time| time.0 > own.0 + MIN_STEP_MS),
        };
        if let Some(time) = new_time {
            self.offset_us = Some(compute_offset_us(now, time));
        }
        let own = self.get_time(now)?;
        if self.is_provisional
            && let Some(time) = self.hints.find_established_time(now, own)
        {
            (self.is_provisional, self.outvoted_since) = (false, None);
            if time.0.abs_diff(own.0) > MIN_STEP_MS / 2 {
                self.offset_us = Some(compute_offset_us(now, time));
            }
        }
        (self.dispute, self.is_signer_provisional) = (Dispute::default(), false);
        self.latest_signed = self.get_time(now)?;
        Some(self.latest_signed)
    }
}

/// Uses the middle of the millisecond, so that handing the clock on does not bias it.
fn compute_offset_us(instant: Instant, time: FleetTime) -> i64 {
    // The year 10889. The bound keeps arithmetic on any hint from overflowing.
    const MAX_TIME_MS: u64 = 1 << 48;
    time.0.min(MAX_TIME_MS) as i64 * 1_000 + 500 - instant.0 as i64
}

fn apply_offset(instant: Instant, offset_us: i64) -> FleetTime {
    FleetTime((instant.0 as i64 + offset_us).max(0) as u64 / 1_000)
}
