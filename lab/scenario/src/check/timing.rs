//! Periods out of tolerance, recovery time and dispatch accuracy, from the summed battery power.

use super::samples::slice_by_time;
use super::tolerance::Tolerance;
use super::topology::STOPPED;
use super::{DISPATCH_DEADLINE_S, Distribution, Figures, Run};
use crate::FaultAction;
use crate::traces::PowerRow;
use std::collections::BTreeMap;

/// Power that is within tolerance for less time only crosses the band.
const MIN_SETTLED_S: f64 = 0.1;
/// The effect of a fault can be delayed this long, because the battery of a dead site keeps its
/// setpoint until the revert timer expires.
const MAX_FAULT_LATENCY_S: f64 = 3.0;
/// An inverter with a lag of 50 ms is within 1 W of a limit this long after a step of 10 MW to it.
const LIMIT_SETTLING_S: f64 = 0.81;
/// The dispatch error excludes this time after a setpoint change.
pub(super) const TRANSIENT_S: f64 = 1.5;
const PRECISION_PERIOD_S: f64 = 10.0;

/// A maximal period in which the summed power is out of tolerance.
pub(super) struct Excursion {
    pub start_s: f64,
    /// The first sample that is within tolerance again, or the end of the run.
    pub end_s: f64,
    /// The latest setpoint change, fault event or derate onset at or before the start, otherwise time 0.
    pub cause_s: f64,
    pub last_sample: PowerRow,
}

/// The value in the expected range that is nearest to the sample.
pub(super) fn get_expected_w(run: &Run, sample: &PowerRow) -> f64 {
    let range = run
        .expected
        .clamp_command(sample.time_s, run.get_command_w(sample.time_s));
    range.get_nearest_w(sample.total_power_w)
}

/// A derate cannot be observed until the battery first reaches the derated limit while its site runs, so
/// it counts as a fault from then, once per site and direction. Each time is the earliest that the
/// snapshots allow, and comes with the site's index.
pub(super) fn find_derate_onsets(run: &Run) -> Vec<(f64, usize)> {
    let mut onsets = Vec::new();
    let faults = run.traces.faults.iter();
    for fault in faults.filter(|fault| fault.action == FaultAction::BatteryDerate) {
        let fraction = fault.value.unwrap_or(0.0) / 100.0;
        let snapshots = run.get_snapshots(fault.time_s, fault.get_end_s());
        for index in (fault.nodes.iter()).filter_map(|id| run.scenario.find_site_index(*id)) {
            let nameplate = run.scenario.sites[index].nameplate;
            for (sign, limit) in [(1.0, nameplate.max_discharge), (-1.0, nameplate.max_charge)] {
                let limit_w = fraction * limit.0 as f64;
                if limit_w >= limit.0 as f64 {
                    // The derate does not lower this limit, as with a rating of 0.
                    continue;
                }
                let earlier = (snapshots.iter())
                    .position(|snapshot| {
                        sign * snapshot.rows[index].power_w >= limit_w - 1.0
                            && run.topology.get_segment(snapshot.time_s).expand_labels()[index]
                                != STOPPED
                    })
                    .and_then(|position| snapshots[..position].last());
                onsets.extend(earlier.map(|snapshot| (snapshot.time_s - LIMIT_SETTLING_S, index)));
            }
        }
    }
    onsets
}

pub(super) fn find_excursions(run: &Run, tolerance: &Tolerance) -> Vec<Excursion> {
    let change_times = run.changes.iter().map(|change| change.time_s);
    let mut cause_times: Vec<_> = change_times
        .chain(run.fault_times.iter().copied())
        .chain(
            run.list_cap_reductions()
                .into_iter()
                .map(|period| period.start),
        )
        .chain((run.traces.zone_limits.iter()).filter_map(|row| row.power.map(|_| row.time_s)))
        .chain(
            find_derate_onsets(run)
                .into_iter()
                .map(|(time_s, _)| time_s),
        )
        .chain([0.0])
        .collect();
    cause_times.sort_by(f64::total_cmp);
    let mut excursions: Vec<Excursion> = Vec::new();
    for (index, sample) in run.power.iter().enumerate() {
        let expected_w = get_expected_w(run, sample);
        if (sample.total_power_w - expected_w).abs()
            <= tolerance.compute_w(sample.time_s, expected_w)
        {
            continue;
        }
        let start_s = sample.time_s;
        let end_s = run
            .power
            .get(index + 1)
            .map_or(run.duration_s, |next| next.time_s);
        let cause_s = cause_times[cause_times.partition_point(|time_s| *time_s <= start_s) - 1];
        match excursions.last_mut() {
            Some(last)
                if last.end_s == start_s
                    || start_s - last.end_s < MIN_SETTLED_S && cause_s <= last.end_s =>
            {
                (last.end_s, last.last_sample) = (end_s, *sample);
            }
            _ => excursions.push(Excursion {
                start_s,
                end_s,
                cause_s,
                last_sample: *sample,
            }),
        }
    }
    excursions
}

pub(super) fn measure_timing(run: &Run, excursions: &[Excursion], figures: &mut Figures) {
    measure_recoveries(run, excursions, figures);
    let steady_samples = run.power.iter().filter(|sample| {
        let time_s = sample.time_s;
        slice_by_time(&run.changes, time_s - TRANSIENT_S, time_s, |change| {
            change.time_s
        })
        .is_empty()
            && !run.has_fault_event(time_s - DISPATCH_DEADLINE_S, time_s)
    });
    let errors_kw = steady_samples
        .map(|sample| (sample.total_power_w - get_expected_w(run, sample)).abs() / 1e3);
    figures.dispatch_error_kw = Distribution::new(errors_kw.collect());
    figures.precision_score = compute_precision_score(run);
}

/// The time from which a new excursion no longer belongs to the fault event at `event_s`.
///
/// The first 3 s always belong to it. After them, the next fault event or setpoint change ends the
/// attribution, at the latest 10 s after the event: power that is within tolerance by then has
/// recovered.
fn find_horizon_s(run: &Run, event_s: f64) -> f64 {
    let (earliest_s, latest_s) = (event_s + MAX_FAULT_LATENCY_S, event_s + DISPATCH_DEADLINE_S);
    let faults = slice_by_time(&run.fault_times, event_s.next_up(), latest_s, |time_s| {
        *time_s
    });
    let changes = slice_by_time(&run.changes, earliest_s, latest_s, |change| change.time_s);
    let change_s = changes.first().map_or(latest_s, |change| change.time_s);
    faults
        .first()
        .map_or(change_s, |fault_s| fault_s.clamp(earliest_s, change_s))
}

/// A recovery lasts until the end of the last excursion that begins before its horizon, which
/// [`find_horizon_s`] defines. An excursion that begins with a setpoint change counts only if it is
/// longer than such excursions are without a fault.
fn measure_recoveries(run: &Run, excursions: &[Excursion], figures: &mut Figures) {
    let is_response = |excursion: &Excursion| {
        let Excursion {
            cause_s, start_s, ..
        } = *excursion;
        start_s - cause_s < MIN_SETTLED_S
            && !slice_by_time(&run.changes, cause_s, cause_s, |change| change.time_s).is_empty()
    };
    let fault_free_responses = excursions.iter().filter(|excursion| {
        is_response(excursion)
            && !run.has_fault_event(excursion.start_s - DISPATCH_DEADLINE_S, excursion.end_s)
    });
    let longest_s = fault_free_responses
        .map(|excursion| excursion.end_s - excursion.start_s)
        .reduce(f64::max);
    let max_response_s = longest_s.map_or(1.0, |longest_s| 1.25 * longest_s);

    let mut times_by_event = BTreeMap::<_, Vec<_>>::new();
    for (time_s, edge, fault) in run.list_fault_events() {
        let horizon_s = find_horizon_s(run, time_s);
        let later =
            &excursions[excursions.partition_point(|excursion| excursion.end_s <= time_s)..];
        let attributed = later
            .iter()
            .take_while(|excursion| excursion.start_s < horizon_s)
            .filter(|excursion| {
                !is_response(excursion) || excursion.end_s - excursion.start_s > max_response_s
            });
        let end_s = attributed
            .last()
            .map_or(time_s, |excursion| excursion.end_s);
        times_by_event
            .entry(format!("{} {edge}", fault.action))
            .or_default()
            .push(end_s - time_s);
    }
    figures.recovery_time_s =
        Distribution::new(times_by_event.values().flatten().copied().collect());
    let distributions = times_by_event
        .into_iter()
        .filter_map(|(event, times)| Some((event, Distribution::new(times)?)));
    figures.recovery_time_s_by_event = distributions.collect();
}

/// PJM's precision score, on 10 s means and with no allowance for latency: 1 minus the mean absolute
/// error divided by the mean absolute command.
fn compute_precision_score(run: &Run) -> Option<f64> {
    let (mut error_sum_w, mut command_sum_w) = (0.0, 0.0);
    let get_period = |sample: &PowerRow| (sample.time_s / PRECISION_PERIOD_S).floor();
    for samples in run
        .power
        .chunk_by(|left, right| get_period(left) == get_period(right))
    {
        let command_w: f64 = samples
            .iter()
            .map(|sample| run.get_command_w(sample.time_s))
            .sum();
        error_sum_w += (samples
            .iter()
            .map(|sample| sample.total_power_w)
            .sum::<f64>()
            - command_w)
            .abs();
        command_sum_w += command_w.abs();
    }
    (command_sum_w > 0.0).then(|| (1.0 - error_sum_w / command_sum_w).max(0.0))
}
