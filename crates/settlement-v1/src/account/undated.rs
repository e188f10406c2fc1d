//! A process's totals at the readings before it knows the fleet time, as after a blackout.

use super::schedule::Clock;
use super::{Schedule, Totals};
use crate::Interval;
use nexbridge_types::Instant;
use std::collections::VecDeque;
use std::time::Duration;

/// Covers the 4 minutes that a vote on the time can take. Older energy is booked to a later interval.
const MAX_READING_COUNT: usize = 400;
const MIN_READING_INTERVAL: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct UndatedTotals {
    /// From this node's own clocks, so it may be wrong.
    pub estimated_clock: Option<Clock>,
    /// Until its first round, a process commands zero power.
    pub has_dispatched: bool,
    readings: VecDeque<(Instant, Totals)>,
}

impl UndatedTotals {
    pub fn push_totals(&mut self, now: Instant, totals: Totals) {
        if (self.readings.back()).is_some_and(|(time, _)| now - *time < MIN_READING_INTERVAL) {
            return;
        }
        if self.readings.len() == MAX_READING_COUNT {
            self.readings.pop_front();
        }
        self.readings.push_back((now, totals));
    }

    /// The interpolated totals of the intervals that have ended between the readings. Of several
    /// between two readings, it returns the first.
    pub fn list_boundaries(&self, clock: Clock, schedule: Schedule) -> Vec<(Interval, Totals)> {
        let readings = Vec::from_iter(self.readings.iter().copied());
        let find_boundary = |pair: &[(Instant, Totals)]| {
            let [from_ms, to_ms] = [0, 1].map(|index| clock.to_fleet_ms(pair[index].0));
            let interval = schedule.get_interval(from_ms);
            let end_ms = Some(schedule.get_end_ms(interval))
                .filter(|end_ms| from_ms < *end_ms && *end_ms <= to_ms)?;
            let part = (end_ms - from_ms) as f64 / (to_ms - from_ms) as f64;
            Some((interval, pair[0].1 + (pair[1].1 - pair[0].1).scale(part)))
        };
        readings.windows(2).filter_map(find_boundary).collect()
    }
}
