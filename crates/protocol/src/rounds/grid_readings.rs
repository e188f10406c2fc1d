//! A gateway's recent readings of the grid meter, which show what lost sites still deliver. See `journal/metered-holds.md`.

use super::history::History;
use nexbridge_dispatch::FleetTotals;
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Readings count only if they agree for this long under one command, so that none is of a step in progress.
const STEADY_DURATION: Duration = Duration::from_millis(100);
/// Ideal inverters and a prompt meter give such readings within these times after a fault and after a setpoint.
const FAULT_WAIT: Duration = Duration::from_millis(200);
const SETPOINT_WAIT: Duration = Duration::from_millis(350);
/// They reach back to before a fault whose epoch has taken 5 s.
const MAX_READING_COUNT: usize = 128;

/// Oldest first. Clones share them.
#[derive(Clone, Default)]
pub struct GridReadings(Arc<Mutex<VecDeque<(Instant, Power)>>>);

/// By how much the grid meter has exceeded a command.
#[derive(Clone, Copy)]
pub(super) struct SteadyError {
    pub time: Instant,
    pub command: Power,
    pub error: Power,
}

impl GridReadings {
    pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

    pub fn record_reading(&self, now: Instant, power: Power) {
        let mut readings = self.lock_readings();
        if readings.len() == MAX_READING_COUNT {
            readings.pop_front();
        }
        readings.push_back((now, power));
    }

    fn lock_readings(&self) -> MutexGuard<'_, VecDeque<(Instant, Power)>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Returns until when a takeover waits for steady readings of a fault at `fault_time`, if the meter answers. It
    /// depends on no reading's value.
    pub(super) fn find_steady_time(
        &self,
        now: Instant,
        fault_time: Instant,
        history: &History,
    ) -> Option<Instant> {
        let is_answering =
            (self.lock_readings().back()).is_some_and(|(time, _)| now - *time < SETPOINT_WAIT);
        let commanded_at = history.find_command(fault_time + FAULT_WAIT).0;
        is_answering.then(|| (fault_time + FAULT_WAIT).max(commanded_at + SETPOINT_WAIT))
    }

    /// Returns the newest steady error of a fleet with `totals`, among the readings whose times are usable.
    pub(super) fn find_steady_error(
        &self,
        is_usable: impl Fn(Instant) -> bool,
        history: &History,
        totals: &FleetTotals,
    ) -> Option<SteadyError> {
        let readings = self.lock_readings();
        (0..readings.len()).rev().find_map(|last_index| {
            let (end, power) = Some(readings[last_index]).filter(|(time, _)| is_usable(*time))?;
            let first_index =
                (readings.iter()).rposition(|(time, _)| *time + STEADY_DURATION <= end)?;
            let (commanded_at, command) = history.find_command(end);
            let is_steady = commanded_at < readings[first_index].0
                && (readings.range(first_index..last_index)).all(|(time, other)| {
                    is_usable(*time) && !totals.is_significant_error(*other - power, command)
                });
            is_steady.then(|| SteadyError {
                time: end,
                command,
                error: power - totals.clamp_power(command),
            })
        })
    }
}
