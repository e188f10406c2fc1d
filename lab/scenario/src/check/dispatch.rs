//! P1: summed power, islands and limits.

use super::ramp::{compute_deadline_s, compute_idle_deadline_s};
use super::stalls::Stalls;
use super::timing::{Excursion, find_derate_onsets, get_expected_w};
use super::topology::STOPPED;
use super::{DISPATCH_DEADLINE_S, Rule, Run};
use crate::FaultAction;
use crate::traces::BatteryRow;
use std::collections::{BTreeMap, BTreeSet};

/// Every excursion ends within 10 s of the setpoint change, fault event or recorded stall that precedes it.
///
/// Neither a later event nor the repetition of a setpoint extends that deadline.
pub(super) fn check_tolerance(run: &Run, excursions: &[Excursion], stalls: &Stalls) -> Rule {
    let mut rule = Rule::new(
        "power_tolerance",
        "the run ended before a response or its deadline",
    );
    for Excursion {
        start_s,
        end_s,
        cause_s,
        last_sample,
    } in excursions
    {
        let cause_s =
            (stalls.find_recent_event_s(*start_s)).map_or(*cause_s, |time_s| time_s.max(*cause_s));
        let is_open = *end_s >= run.duration_s;
        // The margin covers a setpoint that was submitted slightly later than 10 s before the end.
        let elapsed_s = end_s - cause_s + if is_open { 0.1 } else { -1e-6 };
        let is_late = elapsed_s > DISPATCH_DEADLINE_S
            && elapsed_s > compute_deadline_s(run, cause_s)
            && (run.find_lie_deadline_s(*start_s)).is_none_or(|deadline_s| *end_s > deadline_s);
        if is_late || !is_open {
            rule.expect_during((*start_s, *end_s), !is_late, || {
                let expected_w = get_expected_w(run, last_sample);
                format!(
                    "power is out of tolerance from {start_s:.2} s to {end_s:.2} s, after the setpoint or fault at \
                     {cause_s:.2} s: last {:.0} W, expected {expected_w:.0} W within {:.0} W",
                    last_sample.total_power_w,
                    run.tolerance.compute_w(last_sample.time_s, expected_w)
                )
            });
        }
    }
    if excursions.is_empty() && !run.power.is_empty() {
        rule.expect(true, String::new);
    }
    rule
}

/// From 10 s after a fault event, each island and the set of stopped sites have zero net power. The
/// onset of a derate is such an event for the island of its site.
pub(super) fn check_islands(run: &Run) -> Rule {
    let mut rule = Rule::new(
        "islands_idle",
        "no site was disconnected for 10 s without another fault event",
    );
    let onsets = find_derate_onsets(run);
    for segment in &run.topology.segments {
        let labels = segment.expand_labels();
        // A stuck inverter delivers power that its site did not command.
        let stuck = segment
            .battery_faults
            .iter()
            .filter(|(_, index)| run.traces.faults[*index].action == FaultAction::BatteryIgnore);
        let exempt_labels: BTreeSet<_> = stuck
            .map(|(site_index, _)| labels[*site_index])
            .chain(segment.holder)
            .collect();
        for snapshot in run.get_snapshots(
            segment.start_s + compute_idle_deadline_s(run, segment.start_s),
            segment.end_s,
        ) {
            let mut sums_w = BTreeMap::<_, f64>::new();
            for (row, label) in snapshot.rows.iter().zip(&labels) {
                if !exempt_labels.contains(label) {
                    *sums_w.entry(*label).or_default() += row.power_w;
                }
            }
            let time_s = snapshot.time_s;
            for (onset_s, site_index) in &onsets {
                let is_recent = (0.0..DISPATCH_DEADLINE_S).contains(&(time_s - onset_s));
                if is_recent && labels[*site_index] != STOPPED {
                    sums_w.remove(&labels[*site_index]);
                }
            }
            let expected_w = run
                .expected
                .clamp_command(time_s, run.get_command_w(time_s))
                .required_w;
            for (label, sum_w) in sums_w {
                rule.expect_during(
                    (time_s, time_s),
                    sum_w.abs() <= run.tolerance.compute_w(time_s, expected_w),
                    || match label {
                        STOPPED => {
                            format!("the dead or paused sites deliver {sum_w:.0} W at {time_s} s")
                        }
                        _ => format!(
                            "the island of site {} delivers {sum_w:.0} W at {time_s} s",
                            snapshot.rows[label as usize].site_id
                        ),
                    },
                );
            }
        }
    }
    rule
}

pub(super) fn check_limits(run: &Run) -> Rule {
    let mut rule = Rule::new("battery_limits", "batteries.csv has no rows");
    for snapshot in &run.snapshots {
        for (row, site) in snapshot.rows.iter().zip(&run.scenario.sites) {
            let BatteryRow {
                time_s,
                site_id,
                power_w,
                soc_percent,
                ..
            } = *row;
            let (charge_w, discharge_w) = (
                site.nameplate.max_charge.0 as f64,
                site.nameplate.max_discharge.0 as f64,
            );
            let is_valid = (-charge_w - 1.0..=discharge_w + 1.0).contains(&power_w)
                && (0.0..=100.0).contains(&soc_percent);
            rule.expect_during((time_s, time_s), is_valid, || {
                format!("site {site_id} is at {power_w:.0} W and {soc_percent:.2}% at {time_s} s; its limits are -{charge_w} W and {discharge_w} W")
            });
        }
    }
    if let Some(count) = run.traces.figures.limit_violation_count {
        rule.expect(count == 0, || {
            format!("the batteries received {count} setpoints beyond a power or charge limit")
        });
    }
    rule
}
