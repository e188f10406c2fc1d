//! The fleet time, which a gateway signs in its announcements and every node extrapolates.
//!
//! A step of fleet time books energy to other intervals, so a starting gateway prefers, in this order,
//! the time that it saved during the same boot, another gateway's, and the median of its neighbors'
//! clocks. See `journal/fleet-time.md`.

mod hints;
mod saved;

pub use hints::{TimeHint, TimeSource};
pub use saved::{ClockReading, SavedClock};

use hints::Hints;
use nexbridge_dispatch::LeaseTiming;
use nexbridge_types::{FleetTime, Instant, NodeId};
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

/// How the time of a gateway's announcement relates to what a node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// A gateway has signed a much later time, so the announcement is a replay.
    Outdated,
    Current,
    /// The node's clock is behind. The later of two fleet times prevails.
    Ahead,
}

#[derive(Default)]
pub struct FleetClock {
    /// Fleet time minus monotonic time, in microseconds.
    offset_us: Option<i64>,
    /// The latest time that a gateway has signed, or that the clock was restored to.
    latest_signed: FleetTime,
    latest_reported: FleetTime,
    reading: Option<(Instant, ClockReading)>,
    saved: Option<SavedClock>,
    hints: Hints,
}

impl FleetClock {
    pub fn get_time(&self, instant: Instant) -> Option<FleetTime> {
        self.offset_us
            .map(|offset_us| apply_offset(instant, offset_us))
    }

    /// Like `get_time`, but successive values do not decrease, short of a step.
    pub fn report_time(&mut self, now: Instant) -> Option<FleetTime> {
        let time = self.get_time(now)?;
        if time > self.latest_reported || self.latest_reported.0 - time.0 > MIN_STEP_MS {
            self.latest_reported = time;
        }
        Some(self.latest_reported)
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
        let current = SavedClock {
            fleet_time: self.get_time(now)?,
            reading,
        };
        let is_due = self.saved.is_none_or(|saved| saved.is_outdated(&current));
        is_due.then(|| *self.saved.insert(current))
    }

    /// Judges the `time` that an announcement states. Announcements overtake each other by less than a lease.
    pub fn classify_time(&self, now: Instant, time: FleetTime, timing: LeaseTiming) -> Recency {
        let window_ms = timing.get_length().as_millis() as u64;
        if time.0.saturating_add(window_ms) < self.latest_signed.0 {
            Recency::Outdated
        } else if (self.get_time(now)).is_some_and(|own| own.0 + window_ms < time.0) {
            Recency::Ahead
        } else {
            Recency::Current
        }
    }

    /// Takes the signed `time` of an epoch that the node joins, and returns the start of that epoch. Peers
    /// state `age` without a signature, so it counts only as far as this clock or the signed `duration` of
    /// an epoch explains it. That duration includes the path to every site and back.
    pub fn handle_signed_time(
        &mut self,
        now: Instant,
        time: FleetTime,
        age: Duration,
        duration: Duration,
        timing: LeaseTiming,
    ) -> Instant {
        let explained_age = match self.get_time(now) {
            Some(own) => Duration::from_millis(own.0.saturating_sub(time.0)).max(duration / 2),
            None => timing.latency.max(timing.period),
        };
        let started_at = now - age.min(explained_age);
        let sample_us = compute_offset_us(started_at, time);
        self.offset_us = match self.offset_us {
            None => (age <= explained_age).then_some(sample_us),
            Some(offset_us) if offset_us.abs_diff(sample_us) > MIN_STEP_MS * 1_000 => {
                Some(sample_us)
            }
            Some(offset_us) => Some(offset_us + (sample_us - offset_us) / SMOOTHING_DIVISOR),
        };
        self.latest_signed = self.latest_signed.max(time);
        started_at
    }

    /// Returns what this node tells its neighbors while no gateway starts epochs.
    pub fn build_hint(&self, now: Instant) -> Option<TimeHint> {
        if let Some(time) = self.get_time(now) {
            let source = TimeSource::Fleet;
            return Some(TimeHint { time, source });
        }
        Some(self.hints.combine_hints(now, self.estimate_time(now)?))
    }

    /// Returns the fleet time that this node's wall clock suggests.
    fn estimate_time(&self, now: Instant) -> Option<TimeHint> {
        let (read_at, reading) = self.reading?;
        let (time, source) = match self.saved {
            None => (reading.wall_time, TimeSource::WallClock),
            Some(saved) => match saved.estimate_time(&reading) {
                Some(time) => (time, TimeSource::WallClock),
                None => (saved.fleet_time, TimeSource::Saved),
            },
        };
        let time = apply_offset(now, compute_offset_us(read_at, time));
        Some(TimeHint { time, source })
    }

    pub fn handle_hint(&mut self, now: Instant, peer: NodeId, hint: TimeHint) {
        self.hints.insert_hint(now, peer, hint);
    }

    /// Returns the time for a gateway to sign, if it has one. Sites ignore a gateway whose time is behind
    /// theirs, so it catches up with a majority of its neighbors.
    pub fn decide_time(&mut self, now: Instant, neighbor_count: usize) -> Option<FleetTime> {
        let new_time = match self.get_time(now) {
            None => (self.hints).decide_time(now, self.estimate_time(now)?, neighbor_count),
            Some(own) => (self.hints.find_majority_time(now, neighbor_count))
                .filter(|time| time.0 > own.0 + MIN_STEP_MS),
        };
        if let Some(time) = new_time {
            self.offset_us = Some(compute_offset_us(now, time));
        }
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
