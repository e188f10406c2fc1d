//! Schedules the writes and the replication of the readings.
//!
//! A write can delay a receipt, and the times of battery readings depend on the charge level. So only
//! the clock and the headers start these tasks.

use crate::{Interval, Schedule};
use nexbridge_types::{FleetTime, NodeId};

/// A meter that is reset while the site is down loses the energy of at most this time.
pub(super) const STORE_PERIOD_MS: u64 = 10_000;
/// How long `Task::StoreIntervalEnd` waits for the interval's header. The replicas then share the
/// datagrams of its flood, and on a shared disk the sites' writes do not delay its commit.
const HEADER_TIMEOUT_MS: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Task {
    /// Write, and replicate to one neighbor.
    StorePeriodically,
    /// Write, and replicate to all neighbors.
    StoreIntervalEnd,
}

pub(super) struct Timer {
    schedule: Schedule,
    /// Sites that share a host or a disk would saturate it if they acted together.
    phase_ms: u64,
    /// `None` before the first `take_due_task`.
    progress: Option<Progress>,
}

#[derive(Clone, Copy)]
struct Progress {
    periodic_deadline: FleetTime,
    /// The interval whose end is stored next.
    next_interval: Interval,
}

impl Timer {
    pub fn new(schedule: Schedule, site: NodeId) -> Self {
        Self {
            schedule,
            // The factor spreads successive ids evenly.
            phase_ms: u64::from(site.0) * 6_181,
            progress: None,
        }
    }

    pub fn get_deadline(&self) -> Option<FleetTime> {
        let progress = self.progress?;
        let end_time = self.schedule.get_end_time(progress.next_interval);
        Some(FleetTime(end_time.0 + HEADER_TIMEOUT_MS).min(progress.periodic_deadline))
    }

    /// Returns the task that has become due since the last call. `header_interval` is the newest header's.
    pub fn take_due_task(
        &mut self,
        time: FleetTime,
        header_interval: Option<Interval>,
    ) -> Option<Task> {
        let current_interval = self.schedule.get_interval(time);
        let next_interval = if header_interval >= current_interval.checked_sub(1) {
            current_interval
        } else {
            let delayed_time = FleetTime(time.0.saturating_sub(HEADER_TIMEOUT_MS));
            self.schedule.get_interval(delayed_time)
        };
        let elapsed_ms = (time.0 + self.phase_ms) % STORE_PERIOD_MS;
        let previous = self.progress.replace(Progress {
            periodic_deadline: FleetTime(time.0 + STORE_PERIOD_MS - elapsed_ms),
            next_interval,
        })?;
        if next_interval > previous.next_interval {
            return Some(Task::StoreIntervalEnd);
        }
        (time >= previous.periodic_deadline).then_some(Task::StorePeriodically)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_end_is_stored_once_at_its_header_or_timeout() {
        let schedule = Schedule {
            origin: FleetTime(0),
            interval_ms: 4_000,
        };
        let mut timer = Timer::new(schedule, NodeId(0));
        for (time_ms, header_interval, expected_task, expected_deadline_ms) in [
            (3_000, None, None, 4_500),
            (4_050, None, None, 4_500),
            (4_100, Some(0), Some(Task::StoreIntervalEnd), 8_500),
            (4_500, Some(0), None, 8_500),
            (8_500, Some(0), Some(Task::StoreIntervalEnd), 10_000),
            (9_000, Some(1), None, 10_000),
            (10_000, Some(1), Some(Task::StorePeriodically), 12_500),
        ] {
            let task = timer.take_due_task(FleetTime(time_ms), header_interval);
            assert_eq!(task, expected_task, "time_ms = {time_ms}");
            assert_eq!(timer.get_deadline(), Some(FleetTime(expected_deadline_ms)));
        }
    }
}
