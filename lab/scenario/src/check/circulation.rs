//! The sites move no more power into each other than the operator's cap allows.
//!
//! The circulating power is the lesser of the summed discharge and the summed charge power of all batteries. A cap
//! binds from its deadline, and from the first status that calls it delivered, until the operator raises it.

use super::conditions::{compute_overshoot_share, compute_stop_time_s};
use super::samples::slice_by_time;
use super::{DISPATCH_DEADLINE_S, Figures, Rule, Run};
use crate::{FaultAction, LimitRow};
use std::ops::Range;

/// A cap binds this soon in a fleet with ideal inverters and reference links that has no fault.
const CALM_DEADLINE_S: f64 = 3.0;
/// Otherwise it binds, at the sites that know of any cap, once a gateway majority has lasted this long.
const DEADLINE_S: f64 = 25.0;
/// A lower cap cuts no flow while less than this share of it circulates.
const KEPT_CAP_SHARE: f64 = 0.5;
/// A site has stored a cap once it has been connected for this long.
const INFORMED_TIME_S: f64 = DISPATCH_DEADLINE_S;
/// A setpoint has reached every connected site after this time, this many round trips and this many bursts of loss.
const FLOOD_TIME_S: f64 = 0.3;
const FLOOD_ROUND_TRIP_COUNT: f64 = 6.0;
const FLOOD_BURST_COUNT: f64 = 3.0;
/// An overshoot has ended this long after the last snapshot before its step.
const RINGING_TIME_S: f64 = 3.0;
/// Sites round their powers to whole watts, and each lane to its unit.
pub(super) const ROUNDING_W_PER_SITE: f64 = 2.0;

/// The time and the circulating power of each sample of `gross_power.csv` or, if that is incomplete, of `batteries.csv`.
fn list_samples(run: &Run) -> Vec<(f64, f64)> {
    let samples = run.power.iter().map(|row| {
        Some((
            row.time_s,
            (row.gross_power_w? - row.total_power_w.abs()) / 2.0,
        ))
    });
    samples.collect::<Option<_>>().unwrap_or_else(|| {
        let snapshots = run.snapshots.iter();
        (snapshots.map(|snapshot| (snapshot.time_s, snapshot.compute_circulating_w() / 2.0)))
            .collect()
    })
}

/// Returns the periods in which some batteries may still follow a command whose sign has been reversed. The others do
/// not wait for them, so no cap bounds the power between the two groups.
fn list_reversals(run: &Run) -> Vec<Range<f64>> {
    let settings = &run.scenario.settings;
    let calm_duration_s = FLOOD_TIME_S
        + FLOOD_ROUND_TRIP_COUNT * (settings.round_trip_ms + settings.jitter_ms) / 1e3
        + FLOOD_BURST_COUNT * settings.loss_burst_s
        + compute_stop_time_s(run.scenario);
    let reversals = run.changes.iter().filter_map(|change| {
        let time_s = change.time_s;
        // A lost site holds its power, and a lost gateway delays the setpoint.
        let has_fault = run.has_fault_event(time_s - DISPATCH_DEADLINE_S, time_s + calm_duration_s);
        let duration_s = calm_duration_s + f64::from(has_fault) * DISPATCH_DEADLINE_S;
        let mut earlier = run.list_commands(time_s - duration_s, time_s).into_iter();
        (earlier.any(|(_, command_w)| command_w * (change.power.0 as f64) < 0.0))
            .then_some(time_s..time_s + duration_s)
    });
    reversals.collect()
}

/// Returns what the inverters' offsets make circulate while nothing corrects them.
fn compute_offset_power_w(run: &Run) -> f64 {
    let sites = run.scenario.sites.iter().enumerate();
    let offsets_w = sites.map(|(index, site)| {
        (run.scenario.get_inverter(index)).compute_steady_power(&site.nameplate, 0.0)
    });
    let [discharge_w, charge_w] =
        [1.0, -1.0].map(|sign| (offsets_w.clone().map(|power_w| (sign * power_w).max(0.0))).sum());
    f64::max(discharge_w, charge_w)
}

/// Returns the power by which the underdamped inverters may overshoot their steps around `time_s`. They do so after
/// a revert too, which no site can prevent. With `sign`, only the part of a step counts that starts on the other side of 0 W.
pub(super) fn compute_ringing_power_w(
    run: &Run,
    site_indexes: impl Iterator<Item = usize>,
    time_s: f64,
    sign: Option<f64>,
) -> f64 {
    let snapshots = run.get_snapshots(time_s - RINGING_TIME_S, time_s + 1.0);
    let compute_overshoot_w = |index: usize| {
        let powers_w =
            (snapshots.iter()).map(|snapshot| snapshot.rows[index].power_w * sign.unwrap_or(1.0));
        let end_w = if sign.is_some() {
            0.0
        } else {
            powers_w.clone().reduce(f64::max)?
        };
        let step_w = (end_w - powers_w.reduce(f64::min)?).max(0.0);
        Some(step_w * compute_overshoot_share(&run.scenario.get_inverter(index)))
    };
    site_indexes.filter_map(compute_overshoot_w).sum()
}

impl Run<'_> {
    /// Returns the cap in watts that the operator has last given by `time_s`.
    pub(super) fn get_cap_w(&self, time_s: f64) -> Option<f64> {
        let given = slice_by_time(&self.traces.limits, 0.0, time_s, |row| row.time_s);
        Some(given.last()?.circulating?.0 as f64)
    }

    /// Whether `row` cuts a power that circulates. A first cap pauses all balancing, so it cuts any.
    fn cuts_flows(&self, row: &LimitRow) -> bool {
        let Some(cap_w) = row
            .circulating
            .map(|cap| cap.0 as f64)
            .filter(|_| row.time_s > 0.0)
        else {
            return false;
        };
        let previous_w = self.get_cap_w(row.time_s.next_down());
        let kept_w = previous_w.map_or(0.0, |_| cap_w * KEPT_CAP_SHARE);
        let mut snapshots = (self.get_snapshots(
            row.time_s - DISPATCH_DEADLINE_S,
            row.time_s + CALM_DEADLINE_S,
        ))
        .iter();
        previous_w.is_none_or(|previous_w| cap_w < previous_w)
            && snapshots.any(|snapshot| snapshot.compute_circulating_w() / 2.0 > kept_w)
    }

    /// Returns the periods in which the sites cut their flows for a lower cap, which comes before the command.
    pub(super) fn list_cap_reductions(&self) -> Vec<Range<f64>> {
        let rows = self.traces.limits.iter().filter(|row| self.cuts_flows(row));
        let periods = rows.map(|row| {
            let deadline_s = self
                .find_limit_deadline_s(row.time_s)
                .unwrap_or(f64::INFINITY);
            row.time_s..deadline_s.min(row.time_s + DISPATCH_DEADLINE_S)
        });
        periods.collect()
    }

    /// Whether the island of `site_indexes` may hold a cap at `time_s`, because one has applied since any of its sites
    /// was last connected, or before a rollback of a disk.
    pub(super) fn may_island_hold_cap(&self, site_indexes: &[usize], time_s: f64) -> bool {
        let mut since_s = time_s;
        for outages in site_indexes
            .iter()
            .map(|index| &self.topology.outages[*index])
        {
            for outage in outages.iter().rev().filter(|outage| outage.start <= time_s) {
                if since_s < outage.end + INFORMED_TIME_S {
                    since_s = since_s.min(outage.start);
                }
            }
        }
        let has_rollback = (self.traces.faults.iter())
            .any(|fault| fault.action == FaultAction::Rollback && fault.time_s <= time_s);
        let since_s = if has_rollback {
            0.0
        } else {
            since_s - INFORMED_TIME_S
        };
        let rows = slice_by_time(&self.traces.limits, since_s, time_s, |row| row.time_s);
        self.get_cap_w(since_s).is_some() || rows.iter().any(|row| row.circulating.is_some())
    }

    /// Returns when a limit that is given at `start_s` must bind, whatever the status says.
    pub(super) fn find_limit_deadline_s(&self, start_s: f64) -> Option<f64> {
        let settings = &self.scenario.settings;
        let is_whole = |end_s| {
            let mut segments = self.topology.get_segments(start_s, end_s).iter();
            segments.all(|segment| {
                segment
                    .expand_connected()
                    .iter()
                    .all(|is_connected| *is_connected)
            })
        };
        if start_s == 0.0 && is_whole(0.0) {
            return Some(0.0);
        }
        if self.is_degraded {
            return None;
        }
        let calm_end_s = start_s + CALM_DEADLINE_S;
        if !self.has_field_inverters
            && settings.compute_link_slowness() <= 0.0
            && !self.has_fault_event(start_s - DISPATCH_DEADLINE_S, calm_end_s)
            && is_whole(calm_end_s)
        {
            return Some(calm_end_s);
        }
        let duration_s = DEADLINE_S + compute_stop_time_s(self.scenario);
        let segments = self.topology.get_segments(start_s, self.duration_s);
        let mut periods =
            segments.chunk_by(|left, right| left.holder.is_some() == right.holder.is_some());
        periods.find_map(|period| {
            let end_s = period[0].start_s.max(start_s) + duration_s;
            (period[0].holder.is_some() && end_s <= period[period.len() - 1].end_s).then_some(end_s)
        })
    }

    /// Returns the power of the disconnected sites that may know of no cap at `time_s`: they have not been connected
    /// since `capped_s`, or only with a disk that they have lost. A cap that `is_delivered` excuses only the latter.
    fn sum_uninformed_power_w(&self, capped_s: f64, is_delivered: bool, time_s: f64) -> f64 {
        let snapshots = self.get_snapshots(time_s - 1.0, time_s + 1.0);
        let is_uninformed = |index: &usize| {
            let id = self.scenario.sites[*index].id;
            let losses = self.traces.faults.iter().filter(|fault| {
                matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback)
                    && fault.time_s <= time_s
                    && fault.nodes.contains(&id)
            });
            let needed_s = (!is_delivered && capped_s > 0.0).then_some(capped_s);
            let Some(mut since_s) = losses
                .map(|fault| fault.time_s)
                .chain(needed_s)
                .reduce(f64::max)
            else {
                return false;
            };
            let outages = &self.topology.outages[*index];
            if !(outages.iter())
                .any(|outage| outage.start <= time_s && time_s < outage.end + INFORMED_TIME_S)
            {
                return false;
            }
            for outage in outages {
                if outage.start.min(time_s) >= since_s + INFORMED_TIME_S {
                    break;
                }
                since_s = since_s.max(outage.end);
            }
            time_s < since_s + INFORMED_TIME_S
        };
        let get_power_w = |index: usize| {
            (snapshots
                .iter()
                .map(|snapshot| snapshot.rows[index].power_w.abs()))
            .fold(0.0, f64::max)
        };
        ((0..self.scenario.sites.len())
            .filter(is_uninformed)
            .map(get_power_w))
        .sum()
    }
}

/// A cap, from when it binds until the operator raises it.
struct Bound {
    period: Range<f64>,
    cap_w: f64,
    /// Since when the operator has kept up any cap.
    capped_s: f64,
    is_delivered: bool,
}

fn list_bounds(run: &Run) -> Vec<Bound> {
    let (rows, mut bounds) = (&run.traces.limits, Vec::new());
    for (index, row) in rows.iter().enumerate() {
        let Some(cap) = row.circulating else { continue };
        let raise =
            (rows[index..].iter()).find(|later| later.circulating.is_none_or(|later| later > cap));
        let end_s = raise.map_or(f64::INFINITY, |row| row.time_s);
        let capped_rows = rows[..=index]
            .iter()
            .rev()
            .take_while(|row| row.circulating.is_some());
        let capped_s = capped_rows.last().map_or(0.0, |row| row.time_s);
        let statuses = slice_by_time(&run.traces.status, row.time_s.next_up(), end_s, |row| {
            row.time_s
        });
        let delivery = (statuses.iter()).find(|status| status.delivered_limit_w == Some(cap.0));
        let starts_s = [
            (run.find_limit_deadline_s(row.time_s), false),
            (delivery.map(|status| status.time_s), true),
        ];
        bounds.extend(starts_s.into_iter().filter_map(|(start_s, is_delivered)| {
            Some(Bound {
                period: start_s?..end_s,
                cap_w: cap.0 as f64,
                capped_s,
                is_delivered,
            })
        }));
    }
    bounds
}

pub(super) fn check_circulation(run: &Run, figures: &mut Figures) -> Rule {
    let mut rule = Rule::new("circulation_cap", "no cap on circulating power was binding");
    let bounds = list_bounds(run);
    if bounds.is_empty() {
        return rule;
    }
    let reversals = list_reversals(run);
    let margin_w =
        compute_offset_power_w(run) + ROUNDING_W_PER_SITE * run.scenario.sites.len() as f64;
    let (mut peak_percent, mut reversal_excess_j, mut previous_s) = (0.0_f64, 0.0, 0.0);
    for (time_s, power_w) in list_samples(run) {
        let interval_s = time_s - std::mem::replace(&mut previous_s, time_s);
        let binding = bounds.iter().filter(|bound| bound.period.contains(&time_s));
        let Some(cap_w) = binding.clone().map(|bound| bound.cap_w).reduce(f64::min) else {
            continue;
        };
        if reversals.iter().any(|period| period.contains(&time_s)) {
            reversal_excess_j += (power_w - cap_w).max(0.0) * interval_s;
            continue;
        }
        peak_percent = peak_percent.max(100.0 * (power_w - margin_w) / cap_w.max(1.0));
        let broken = binding.into_iter().find(|bound| {
            let excess_w = power_w - bound.cap_w - margin_w;
            excess_w > 0.0
                && excess_w
                    > compute_ringing_power_w(run, 0..run.scenario.sites.len(), time_s, None)
                        + run.sum_uninformed_power_w(bound.capped_s, bound.is_delivered, time_s)
        });
        rule.expect_during((time_s, time_s), broken.is_none(), || {
            let Bound { period, cap_w, is_delivered, .. } = broken.expect("the check has failed");
            let reason = if *is_delivered { "was delivered" } else { "had its deadline" };
            format!(
                "{power_w:.0} W circulate at {time_s:.2} s, but the cap of {cap_w:.0} W {reason} at {:.2} s",
                period.start
            )
        });
    }
    let values = [
        ("Peak circulating power, % of the cap", peak_percent),
        (
            "Excess of the cap in reversals, Wh",
            reversal_excess_j / 3600.0,
        ),
    ];
    (figures.other)
        .extend(values.map(|(name, value)| (name.to_owned(), (value * 10.0).round() / 10.0)));
    rule
}
