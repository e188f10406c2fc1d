//! Records the periods in which the host or one of its cores ran no program, such as when a hypervisor took them.

use crate::Interrupt;
use crate::clock::{RunClock, truncate_time};
use nexbridge_scenario::{Fault, FaultAction};
use nexbridge_types::NodeId;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const PROBE_PERIOD_S: f64 = 0.01;
/// A thread at the default priority that only sleeps wakes far sooner, also on busy cores. So the
/// sites' own load is not recorded as a stall.
const MIN_STALL_S: f64 = 0.05;

/// Sleeps in short steps until `stop` is set, and returns the start and end of each late wake-up.
pub fn record_stalls(clock: &RunClock, stop: &Interrupt) -> Vec<(f64, f64)> {
    let wake_times_s = std::iter::successors(Some(clock.get_time_s()), |time_s| {
        clock.sleep_until(time_s + PROBE_PERIOD_S, stop).ok()?;
        Some(clock.get_time_s())
    });
    find_stalls(wake_times_s)
}

/// Runs [`record_stalls`] on each core that this thread may use, and returns the periods in the order of their starts.
/// A container may refuse the affinity calls, which only leaves stalls unrecorded.
pub fn record_core_stalls(clock: &RunClock, stop: &Interrupt) -> Vec<(f64, f64)> {
    let allowed_cores = sched_getaffinity(None).unwrap_or_default();
    let record_on_core = |core_index| {
        let mut cores = CpuSet::new();
        cores.set(core_index);
        sched_setaffinity(None, &cores).map_or(Vec::new(), |()| record_stalls(clock, stop))
    };
    let mut stalls = std::thread::scope(|scope| {
        let core_indexes = (0..CpuSet::MAX_CPU).filter(|index| allowed_cores.is_set(*index));
        let probes = core_indexes.map(|index| scope.spawn(move || record_on_core(index)));
        let probes = Vec::from_iter(probes).into_iter();
        Vec::from_iter(probes.flat_map(|probe| probe.join().expect("no probe panics")))
    });
    stalls.sort_by(|left, right| left.0.total_cmp(&right.0));
    stalls
}

fn find_stalls(wake_times_s: impl Iterator<Item = f64>) -> Vec<(f64, f64)> {
    let mut stalls = Vec::new();
    let mut previous_s = f64::INFINITY;
    for time_s in wake_times_s {
        if time_s > 0.0 && time_s - previous_s >= PROBE_PERIOD_S + MIN_STALL_S {
            stalls.push((previous_s.max(0.0), time_s));
        }
        previous_s = time_s;
    }
    stalls
}

/// Returns a row of `stalls.csv` per period, or none for a host without nodes.
pub fn build_stall_rows(periods: &[(f64, f64)], node_ids: &[NodeId]) -> Vec<Fault> {
    let periods = periods.iter().filter(|_| !node_ids.is_empty());
    let rows = periods.map(|&(start_s, end_s)| Fault {
        time_s: truncate_time(start_s),
        action: FaultAction::Pause,
        nodes: node_ids.to_vec(),
        duration_s: Some(truncate_time(end_s - start_s)),
        value: None,
    });
    rows.collect()
}

#[cfg(test)]
mod tests {
    use super::find_stalls;

    #[test]
    fn only_a_wake_up_that_is_50_ms_late_after_time_0_is_a_stall() {
        let wake_times_s = [-1.0, -0.5, -0.49, 0.1, 0.11, 0.165, 0.23, 0.24];
        let stalls = find_stalls(wake_times_s.into_iter());
        assert_eq!(stalls, [(0.0, 0.1), (0.165, 0.23)]);
    }
}
