//! Schedules the writes and the replication of the open reading.
//!
//! A write can delay a receipt, and the times of battery readings depend on the charge level. So only
//! the clock starts these tasks.

use crate::Schedule;
use nexbridge_types::{FleetTime, NodeId};

/// A meter that is reset while the site is down loses the energy of at most this time.
const STORE_PERIOD_MS: u64 = 10_000;
/// The sites replicate within this time of an interval's end, at which a setpoint may be flooding too.
const REPLICATION_WINDOW_MS: u64 = 1_000;

#[derive(Clone, Copy)]
pub(super) enum Task {
    /// Write, and replicate to one neighbor.
    StorePeriodically,
    StoreIntervalEnd,
    /// Replicate to all neighbors.
    ReplicateIntervalEnd,
}

const TASKS: [Task; 3] = [
    Task::StorePeriodically,
    Task::StoreIntervalEnd,
    Task::ReplicateIntervalEnd,
];

pub(super) struct Timer {
    schedule: Schedule,
    /// Sites that share a host or a disk would saturate it if they acted together.
    phase_ms: u64,
    /// The argument of the last `take_due_tasks`.
    last_time: Option<FleetTime>,
}

impl Timer {
    pub fn new(schedule: Schedule, site: NodeId) -> Self {
        Self {
            schedule,
            // The factor spreads successive ids evenly.
            phase_ms: u64::from(site.0) * 6_181,
            last_time: None,
        }
    }

    /// Returns the first time after `time` at which `task` is due.
    fn find_due_time(&self, task: Task, time: FleetTime) -> FleetTime {
        let offset_ms = match task {
            Task::StorePeriodically => {
                let elapsed_ms = (time.0 + self.phase_ms) % STORE_PERIOD_MS;
                return FleetTime(time.0 + STORE_PERIOD_MS - elapsed_ms);
            }
            Task::StoreIntervalEnd => 0,
            Task::ReplicateIntervalEnd => self.phase_ms % REPLICATION_WINDOW_MS,
        };
        let interval = (self.schedule).get_interval(FleetTime(time.0.saturating_sub(offset_ms)));
        FleetTime(self.schedule.get_end_time(interval).0 + offset_ms)
    }

    pub fn get_deadline(&self) -> Option<FleetTime> {
        let last_time = self.last_time?;
        (TASKS
            .iter()
            .map(|task| self.find_due_time(*task, last_time)))
        .min()
    }

    /// Returns the tasks that have become due between the last call and `time`.
    pub fn take_due_tasks(&mut self, time: FleetTime) -> Vec<Task> {
        let last_time = self.last_time.replace(time).unwrap_or(time);
        (TASKS.into_iter())
            .filter(|task| self.find_due_time(*task, last_time) <= time)
            .collect()
    }
}
