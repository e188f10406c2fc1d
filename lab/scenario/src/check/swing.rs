//! P1: power never swings outside the range that zero and the last two commands span.

use super::ramp::compute_deadline_s;
use super::samples::slice_by_time;
use super::stalls::Stalls;
use super::timing::get_expected_w;
use super::{DISPATCH_DEADLINE_S, Distribution, Figures, Rule, Run};
use crate::{RevertTimer, Scenario};
use nexbridge_types::battery::REVERT_TIMEOUT;

/// The range binds from this long after a fault event.
const SWING_DEADLINE_S: f64 = 3.0;
/// With an inexact reversion timer, it binds from this long after the timer can last expire.
const TIMER_MARGIN_S: f64 = 0.5;

/// Returns the time after a fault event from which the range binds.
fn compute_swing_deadline_s(scenario: &Scenario) -> f64 {
    let timers = (scenario.inverters.iter()).map(|inverter| inverter.revert_timer);
    let timeout_s = REVERT_TIMEOUT.as_secs_f64();
    (timers.filter(|timer| *timer != RevertTimer::Exact))
        .map(|timer| timeout_s + timer.get_max_delay_s() + TIMER_MARGIN_S)
        .fold(SWING_DEADLINE_S, f64::max)
}

/// A degraded fleet is always judged. Any other is judged under a constant command with working
/// ideal batteries, because its deadline covers the rest.
pub(super) fn check_swings(run: &Run, stalls: &Stalls) -> Rule {
    let mut rule = Rule::new("no_swing", "no period had a constant command and no fault");
    let deadlines_s: Vec<_> = (run.changes.iter())
        .map(|change| change.time_s + compute_deadline_s(run, change.time_s))
        .collect();
    let swing_deadline_s = compute_swing_deadline_s(run.scenario);
    let cap_reductions = run.list_cap_reductions();
    for sample in run.power {
        let (time_s, power_w) = (sample.time_s, sample.total_power_w);
        if run.has_fault_event(time_s - swing_deadline_s, time_s)
            || stalls.find_recent_event_s(time_s).is_some()
            || cap_reductions.iter().any(|period| period.contains(&time_s))
            || run.find_lie_deadline_s(time_s).is_some()
            || !run.is_degraded && has_other_transient(run, time_s)
        {
            continue;
        }
        // Commands that follow each other faster than they can spread are all still in flight.
        let count_changes = |end_s| run.changes.partition_point(|change| change.time_s <= end_s);
        let end_index = count_changes(time_s);
        let mut start_index = count_changes(time_s - SWING_DEADLINE_S).saturating_sub(1);
        // A setpoint is repeated within its deadline, and is then both of the last two commands.
        if end_index > 0 && time_s <= deadlines_s[end_index - 1] {
            start_index = start_index.min(end_index.saturating_sub(2));
        }
        let commands_w = (run.changes[start_index..end_index].iter())
            .map(|change| (run.expected).clamp_to_ratings(change.power.0 as f64));
        let lowest_w = commands_w.clone().fold(0.0, f64::min);
        let highest_w = commands_w.fold(0.0, f64::max);
        let tolerance_w = run.tolerance.compute_w(time_s, highest_w.max(-lowest_w));
        rule.expect_during((time_s, time_s),
            (lowest_w - tolerance_w..=highest_w + tolerance_w).contains(&power_w),
            || {
                format!(
                    "power is {power_w:.0} W at {time_s:.2} s, more than {tolerance_w:.0} W outside the \
                     range from {lowest_w:.0} to {highest_w:.0} W that zero and the last two commands span"
                )
            },
        );
    }
    rule
}

fn has_other_transient(run: &Run, time_s: f64) -> bool {
    let start_s = time_s - DISPATCH_DEADLINE_S;
    let segments = run.topology.get_segments(start_s, time_s);
    run.has_field_inverters
        || !slice_by_time(&run.changes, start_s, time_s, |change| change.time_s).is_empty()
        || (segments.iter()).any(|segment| !segment.battery_faults.is_empty())
}

/// Measures how far power passes the expected value after each setpoint change and fault event.
pub(super) fn measure_overshoots(run: &Run, figures: &mut Figures) {
    let compute_excess_w = |start_s: f64, end_s: f64, sign: f64| {
        let samples = run.get_power(start_s, end_s.next_down()).iter();
        samples
            .map(|sample| sign * (sample.total_power_w - get_expected_w(run, sample)))
            .fold(0.0, f64::max)
    };
    let find_end_s = |start_s: f64| {
        let index = run
            .changes
            .partition_point(|change| change.time_s <= start_s);
        let next_s = (run.changes.get(index)).map_or(run.duration_s, |change| change.time_s);
        next_s.min(start_s + DISPATCH_DEADLINE_S)
    };
    let overshoots = run.changes.iter().filter_map(|change| {
        let (start_s, command_w) = (change.time_s, change.power.0 as f64);
        let (end_s, previous_w) = (find_end_s(start_s), run.get_command_w(start_s.next_down()));
        let excess_w = compute_excess_w(start_s, end_s, (command_w - previous_w).signum());
        (command_w != previous_w && !run.has_fault_event(start_s - DISPATCH_DEADLINE_S, end_s))
            .then(|| 100.0 * excess_w / command_w.abs().max(previous_w.abs()))
    });
    figures.overshoot_percent = Distribution::new(overshoots.collect());
    let over_deliveries = run.fault_times.iter().filter_map(|&start_s| {
        let command_w = run.get_command_w(start_s);
        let excess_w = compute_excess_w(start_s, find_end_s(start_s), command_w.signum());
        let is_constant = run.list_commands(start_s - SWING_DEADLINE_S, start_s).len() == 1;
        (is_constant && command_w != 0.0).then(|| 100.0 * excess_w / command_w.abs())
    });
    figures.over_delivery_percent = Distribution::new(over_deliveries.collect());
}
