//! The command of a scenario with a baseline, the timing of its announced steps, and its charge target.

use super::response::Deviation;
use super::run::EARLY_START_S;
use super::samples::slice_by_time;
use super::{DISPATCH_DEADLINE_S, Figures, Rule, Run};
use std::collections::BTreeSet;

/// Under the reference conditions, it is within tolerance this long after its time.
const MAX_STEP_DELAY_S: f64 = 0.05;
/// An earlier change of the command may still be under way for this long.
const RESPONSE_TIME_S: f64 = 0.3;
/// The recovery is decided by the first epoch of its lead, and the trace has one status a second.
const MIN_NOTICE_SHARE: f64 = 0.75;
const TARGET_BAND_POINTS: f64 = 5.0;

/// Whether `power_w` is a sum of values that the layers have had until `time_s`. A gateway that has just started, or is
/// cut off, may lack any layer or have an old value of it.
pub(super) fn is_sum_of_past_layers(run: &Run, power_w: i64, time_s: f64) -> bool {
    let list_powers = |rows: &mut dyn Iterator<Item = (f64, i64)>| {
        let past = rows.filter(|(start_s, _)| *start_s <= time_s + EARLY_START_S);
        BTreeSet::from_iter(past.map(|(_, power_w)| power_w).chain([0]))
    };
    let [schedule, offsets] = [&run.scenario.schedule, &run.traces.setpoints]
        .map(|rows| list_powers(&mut rows.iter().map(|row| (row.time_s, row.power.0))));
    let recovery = list_powers(
        &mut run
            .traces
            .recovery
            .iter()
            .map(|row| (row.time_s, row.power_w)),
    );
    run.scenario.has_baseline()
        && schedule.iter().any(|schedule_w| {
            (recovery.iter())
                .any(|recovery_w| offsets.contains(&(power_w - schedule_w - recovery_w)))
        })
}

/// Returns no rule for a scenario without a baseline.
pub(super) fn check_baseline(
    run: &Run,
    deviations: &[Deviation],
    figures: &mut Figures,
) -> Vec<Rule> {
    measure_target_distance(run, figures);
    let steps =
        (!run.scenario.schedule.is_empty()).then(|| check_step_times(run, deviations, figures));
    steps.into_iter().chain(check_recovery(run)).collect()
}

fn check_step_times(run: &Run, deviations: &[Deviation], figures: &mut Figures) -> Rule {
    let mut rule = Rule::new(
        "announced_steps",
        "no step of the schedule met the reference conditions, without a fault or another change near it",
    );
    if run.has_field_inverters
        || run.is_degraded
        || run.scenario.settings.compute_link_slowness() > 0.0
    {
        return rule;
    }
    let mut max_delay_s = None::<f64>;
    for step in &run.scenario.schedule {
        let start_s = step.time_s - EARLY_START_S;
        let next_index = (run.changes).partition_point(|change| change.time_s <= start_s);
        let next_s = (run.changes.get(next_index)).map_or(run.duration_s, |next| next.time_s);
        let end_s = next_s.min(step.time_s + 1.0);
        let recent = slice_by_time(&run.changes, start_s - RESPONSE_TIME_S, start_s, |row| {
            row.time_s
        });
        if recent.len() != 1
            || end_s <= step.time_s + MAX_STEP_DELAY_S
            || run.has_fault_event(start_s - DISPATCH_DEADLINE_S, end_s)
        {
            continue;
        }
        let samples = slice_by_time(deviations, start_s, end_s.next_down(), |row| row.time_s);
        let unsettled = samples
            .iter()
            .rfind(|sample| !sample.is_within_response_tolerance());
        let delay_s = unsettled.map_or(start_s, Deviation::get_end_s) - step.time_s;
        max_delay_s = Some(max_delay_s.map_or(delay_s, |max_s| max_s.max(delay_s)));
        rule.expect_during(
            (step.time_s, end_s),
            delay_s <= MAX_STEP_DELAY_S + 1e-6,
            || {
                format!(
                    "the step of {} s is within tolerance only {delay_s:.2} s later",
                    step.time_s
                )
            },
        );
    }
    let name = "Latest announced step, after its time (s)";
    (figures.other).extend(max_delay_s.map(|delay_s| (name.into(), (delay_s * 1e3).round() / 1e3)));
    rule
}

/// The rule on the tolerance takes the recovery from the trace, so this one bounds that.
fn check_recovery(run: &Run) -> Option<Rule> {
    let target = run.scenario.settings.charge_target?;
    let mut rule = Rule::new("announced_recovery", "recovery.csv has no rows");
    for row in &run.traces.recovery {
        let notice_s = row.time_s - row.announced_s;
        let is_valid = row.power_w.abs() as f64 <= target.max_mw * 1e6 + 1.0
            && (notice_s >= MIN_NOTICE_SHARE * f64::from(target.lead_s) - 1.0
                || run.has_fault_event(row.announced_s - DISPATCH_DEADLINE_S, row.time_s));
        rule.expect_during((row.time_s, row.time_s), is_valid, || {
            format!(
                "the recovery of {} W at {:.2} s has a notice of {notice_s:.0} s",
                row.power_w, row.time_s
            )
        });
    }
    Some(rule)
}

/// From when the mean level is first within the band. How close it stays depends on the scenario's powers, so it is no rule.
fn measure_target_distance(run: &Run, figures: &mut Figures) {
    let Some(target) = run.scenario.settings.charge_target else {
        return;
    };
    let capacities_wh = (run.scenario.sites.iter()).map(|site| site.nameplate.capacity.0 as f64);
    let distances = run.snapshots.iter().map(|snapshot| {
        let stored = (snapshot.rows.iter().zip(capacities_wh.clone()))
            .map(|(row, capacity_wh)| row.soc_percent * capacity_wh);
        (stored.sum::<f64>() / capacities_wh.clone().sum::<f64>() - target.percent).abs()
    });
    let largest =
        (distances.skip_while(|distance| *distance > TARGET_BAND_POINTS)).reduce(f64::max);
    let name = "Largest distance from the charge target (points)";
    (figures.other)
        .extend(largest.map(|distance| (name.into(), (distance * 100.0).round() / 100.0)));
}
