//! The mesh time, which a gateway signs in its announcements and every node extrapolates, and its anchor in UTC.
//!
//! No wall clock sets the mesh time. A gateway that lacks it continues that of its neighbors, or else counts in the
//! provisional era until a gateway majority starts the next one. Of two times, the later one prevails.
//! See `journal/mesh-time.md`.

mod dispute;
mod hints;
mod saved;
mod utc;

pub use hints::TimeHint;
pub use saved::{ClockReading, SavedClock};
pub use utc::{ClockVote, UtcOffset};

use dispute::Dispute;
use hints::Hints;
use nexbridge_dispatch::LeaseTiming;
use nexbridge_types::{FleetTime, Instant, MeshTime, NodeId};
use rand::Rng;
use saved::MachineClock;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The initiator changes the rate of the mesh time by at most 1 part in this, which cancels its oscillator's drift.
const SLEW_DIVISOR: i64 = 5_000;
/// A larger error of the fleet time is no drift, and takes a new anchor.
const MAX_SLEWED_ERROR_MS: u64 = 300_000;
/// A smaller difference is noise in the delay estimate. The clock follows it gradually, and its reported
/// time waits it out.
const MIN_STEP_MS: u64 = 1_000;
/// A follower corrects 1 part in this of such a difference per announcement.
const SMOOTHING_DIVISOR: i64 = 4;
/// A random step separates two majorities that start an era without knowing of each other.
const MAX_ERA_STEP: u64 = 4;
/// No command precedes a fleet's first era, so that one can also rank those that have waited for its start.
const FIRST_ERA_AGE_MS: u64 = 86_400_000;

/// The clocks in a gateway's announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatedTime {
    pub time: MeshTime,
    pub utc: UtcOffset,
}

impl StatedTime {
    pub fn to_fleet_time(self) -> FleetTime {
        FleetTime(self.time.0.saturating_sub(self.utc.lag_ms))
    }

    pub fn to_anchored_time(self) -> Option<FleetTime> {
        self.utc.is_anchored().then(|| self.to_fleet_time())
    }

    /// Returns the offset that gives the same fleet time at `time`, a reading of another mesh clock.
    fn rebase_offset(self, time: MeshTime) -> UtcOffset {
        if self.time.0.abs_diff(time.0) <= MIN_STEP_MS {
            return self.utc;
        }
        UtcOffset {
            lag_ms: time.0.saturating_sub(self.to_fleet_time().0),
            ..self.utc
        }
    }
}

/// How the time of a gateway's announcement relates to what a node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// A gateway has signed a much later time, so the announcement is a replay or of an earlier era.
    Outdated,
    Current,
    /// The time is much later, and prevails whatever its initiator's priority.
    Ahead,
}

/// What the newest lease of a gateway that is the initiator counts.
#[derive(Clone, Copy, Default)]
pub struct Attendance {
    pub has_gateway_majority: bool,
    pub has_most_sites: bool,
}

#[derive(Default)]
pub struct FleetClock {
    is_site: bool,
    /// Mesh time minus monotonic time, in microseconds.
    offset_us: Option<i64>,
    utc: UtcOffset,
    /// An anchor from the operator. It takes effect when an initiator announces it, so that all nodes agree.
    proposed_utc: UtcOffset,
    /// The latest time that a gateway has signed, or that the clock was restored to.
    latest_signed: MeshTime,
    latest_reported: FleetTime,
    dispute: Dispute,
    machine: MachineClock,
    hints: Hints,
}

impl FleetClock {
    pub fn new(id: NodeId) -> Self {
        Self {
            is_site: !id.is_gateway(),
            ..Self::default()
        }
    }

    pub fn get_time(&self, instant: Instant) -> Option<MeshTime> {
        let offset_us = self.offset_us?;
        Some(MeshTime(
            (instant.0 as i64 + offset_us).max(0) as u64 / 1_000,
        ))
    }

    pub fn get_stated_time(&self, now: Instant) -> Option<StatedTime> {
        let utc = self.utc;
        self.get_time(now).map(|time| StatedTime { time, utc })
    }

    /// Whether the node has a mesh time, but no anchor for it.
    pub fn lacks_anchor(&self) -> bool {
        self.offset_us.is_some() && !self.utc.is_anchored()
    }

    /// Returns the fleet time for services. Successive values do not decrease, short of a new anchor. What a site
    /// books to a future interval stays there, so a site gets no time without an anchor.
    pub fn report_time(&mut self, now: Instant) -> Option<FleetTime> {
        let time = self.get_stated_time(now)?.to_fleet_time();
        if time > self.latest_reported || self.latest_reported.0 - time.0 > MIN_STEP_MS {
            self.latest_reported = time;
        }
        Some(self.latest_reported).filter(|_| !self.is_site || self.utc.is_anchored())
    }

    /// Sets the mesh time, and keeps the fleet time.
    fn set_time(&mut self, instant: Instant, time: MeshTime) {
        if let Some(own) = self.get_stated_time(instant) {
            self.utc = own.rebase_offset(time);
        }
        self.offset_us = Some(compute_offset_us(instant, time));
        (self.latest_signed, self.proposed_utc) = (time, UtcOffset::default());
    }

    /// Takes the clock that an earlier process saved, before the first reading.
    pub fn restore(&mut self, saved: SavedClock) {
        self.machine.saved = Some(saved);
    }

    /// Slews toward the agreed clocks if `is_reference`. Returns a clock to save, if one is due.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: ClockReading,
        is_reference: bool,
    ) -> Option<SavedClock> {
        let elapsed = self.machine.insert_reading(now, reading);
        let Some(own) = self.get_stated_time(now) else {
            let carried = self.machine.saved?.continue_time(&reading)?;
            self.set_time(now, carried.time);
            self.utc = carried.utc;
            return None;
        };
        if is_reference && let Some(agreed) = self.count_votes(now).agreed_time {
            let error_ms = agreed.0 as i64 - own.to_fleet_time().0 as i64;
            if error_ms.unsigned_abs() <= MAX_SLEWED_ERROR_MS {
                let limit_us = elapsed.as_micros().min(10_000_000) as i64 / SLEW_DIVISOR;
                *self.offset_us.as_mut()? += (error_ms * 1_000).clamp(-limit_us, limit_us);
            }
        }
        self.machine.take_due_save(own, reading)
    }

    /// Judges the time that an announcement states. Announcements overtake each other by less than a lease.
    pub fn classify_time(&self, now: Instant, time: MeshTime, timing: LeaseTiming) -> Recency {
        let window_ms = timing.get_length().as_millis() as u64;
        let own = self.get_time(now).unwrap_or(time);
        if !own.is_established() && !time.is_established() {
            // Provisional times have random origins, so neither is the later one.
            Recency::Current
        } else if time.0.saturating_add(window_ms) < self.latest_signed.0 {
            Recency::Outdated
        } else if time.0.saturating_sub(own.0) > window_ms {
            Recency::Ahead
        } else {
            Recency::Current
        }
    }

    /// Takes a valid but outdated announcement from `peer`. Returns whether the node gives up its own time. It may be a
    /// replay, so most of the links that are up must offer it.
    pub fn resolve_dispute(&mut self, now: Instant, peer: NodeId, up_link_count: usize) -> bool {
        (self.dispute).record_offer(now, peer, (up_link_count / 2 + 1).max(2))
    }

    /// Takes the signed time of an epoch that the node joins, and returns the start of that epoch. Peers
    /// state `age` without a signature, so it counts only as far as this clock or the signed `duration` of
    /// an epoch explains it. That duration includes the path to every site and back.
    pub fn handle_signed_time(
        &mut self,
        now: Instant,
        stated: StatedTime,
        age: Duration,
        duration: Duration,
        timing: LeaseTiming,
    ) -> Instant {
        let own = (self.get_time(now)).filter(|own| own.get_era() == stated.time.get_era());
        let explained_age = match own {
            Some(own) => {
                Duration::from_millis(own.0.saturating_sub(stated.time.0)).max(duration / 2)
            }
            None => timing.latency.max(timing.period),
        };
        let started_at = now - age.min(explained_age);
        let sample_us = compute_offset_us(started_at, stated.time);
        match &mut self.offset_us {
            None if age > explained_age => return started_at,
            Some(offset_us) if offset_us.abs_diff(sample_us) <= MIN_STEP_MS * 1_000 => {
                *offset_us += (sample_us - *offset_us) / SMOOTHING_DIVISOR;
                self.latest_signed = self.latest_signed.max(stated.time);
            }
            _ => self.set_time(started_at, stated.time),
        }
        if stated.utc.anchor_version >= self.utc.anchor_version {
            self.utc = stated.utc;
        }
        self.dispute = Dispute::default();
        started_at
    }

    /// Returns what this node tells a neighbor that is a gateway.
    pub fn build_hint(&self, now: Instant) -> TimeHint {
        TimeHint {
            carried: self.get_time(now).map(|time| StatedTime {
                time,
                utc: self.get_newest_offset(),
            }),
            saved_era: self.machine.get_saved_time().get_era(),
            wall_clock: self.machine.read_wall_clock(now, self.utc.is_anchored()),
        }
    }

    /// Only a gateway takes hints. `hint` was built at `sent_at`.
    pub fn handle_hint(&mut self, peer: NodeId, hint: TimeHint, sent_at: Instant) {
        if !self.is_site {
            self.hints.insert_hint(sent_at, peer, hint);
        }
    }

    /// Returns the time for a gateway to sign. `peers` are its neighbors, and `confirmed_rank` is the stored one.
    pub fn decide_time(
        &mut self,
        now: Instant,
        peers: &[NodeId],
        confirmed_rank: u64,
        attendance: Attendance,
        rng: &mut impl Rng,
    ) -> StatedTime {
        let own = self.get_time(now);
        // A hint below it could make an expired setpoint valid again.
        let min_time = (self.machine.get_saved_time()).max(MeshTime::from_rank(confirmed_rank));
        let site_count = peers.iter().filter(|peer| !peer.is_gateway()).count();
        let new_time = match own {
            // Nodes ignore a gateway whose time is behind theirs.
            Some(own) if own.is_established() => (self.hints.find_majority_time(now, site_count))
                .filter(|time| time.0 > own.0 + MIN_STEP_MS),
            _ => (self.hints.find_continued_time(
                now,
                MeshTime(min_time.0.saturating_sub(MIN_STEP_MS)),
                site_count,
            ))
            .or_else(|| self.start_era(now, min_time, site_count, attendance, rng)),
        };
        let time = new_time.or(own).unwrap_or_else(|| {
            let origin = MeshTime::from_era(MeshTime::PROVISIONAL_ERA).0 + FIRST_ERA_AGE_MS;
            MeshTime(origin + rng.random_range(0..MeshTime::ERA_LENGTH_MS / 2))
        });
        if Some(time) != own {
            self.set_time(now, time);
        }
        (self.latest_signed, self.dispute) = (time, Dispute::default());
        self.decide_anchor(now, time, site_count, attendance);
        let utc = self.utc;
        StatedTime { time, utc }
    }

    /// Returns the start of the next era, if this gateway may begin it. Sites may still carry the last one, so it
    /// hears them first.
    fn start_era(
        &self,
        now: Instant,
        min_time: MeshTime,
        site_count: usize,
        attendance: Attendance,
        rng: &mut impl Rng,
    ) -> Option<MeshTime> {
        let last_era = (self.hints.find_saved_era(now)).max(min_time.get_era());
        let is_first = last_era <= MeshTime::PROVISIONAL_ERA;
        if !attendance.has_gateway_majority
            || !self.hints.is_poll_complete(now, site_count)
            || !(self.hints.count_sites(now) > 0 || is_first)
        {
            return None;
        }
        let era = last_era.max(MeshTime::PROVISIONAL_ERA) + rng.random_range(1..=MAX_ERA_STEP);
        // After a wrap, every node gives up its time in a dispute.
        let era = Some(era).filter(|era| *era < MeshTime::ERA_LIMIT);
        let start = MeshTime::from_era(era.unwrap_or(MeshTime::PROVISIONAL_ERA + 1));
        Some(MeshTime(start.0 + FIRST_ERA_AGE_MS * u64::from(is_first)))
    }
}

/// Uses the middle of the millisecond, so that handing the clock on does not bias it.
fn compute_offset_us(instant: Instant, time: MeshTime) -> i64 {
    let time = time.min(MeshTime::from_era(MeshTime::ERA_LIMIT));
    time.0 as i64 * 1_000 + 500 - instant.0 as i64
}
