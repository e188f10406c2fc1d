//! A scenario and its traces, indexed for the checkers.

use super::Rule;
use super::conditions::is_degraded;
use super::envelopes::Envelopes;
use super::expected::ExpectedPower;
use super::lies::list_isolations;
use super::log_outages::list_log_outages;
use super::samples::{Snapshot, slice_by_time};
use super::tolerance::Tolerance;
use super::topology::Topology;
use crate::traces::PowerRow;
use crate::{Fault, Scenario, SetpointRow, Site, Traces};
use nexbridge_types::Power;
use nexbridge_types::zone::Direction;
use std::borrow::Cow;
use std::ops::Range;

/// Sites may start an announced step this long before its time.
pub(super) const EARLY_START_S: f64 = 0.25;
/// The longest accepted gap in `power.csv`.
const MAX_POWER_GAP_S: f64 = 0.101;

pub(crate) struct Run<'a> {
    pub scenario: &'a Scenario,
    pub traces: &'a Traces,
    pub duration_s: f64,
    /// The samples from time 0 to the end of the run.
    pub power: &'a [PowerRow],
    /// The commands without repetitions of an unchanged value.
    pub changes: Vec<SetpointRow>,
    /// Sorted times of the starts and ends of faults.
    pub(super) fault_times: Vec<f64>,
    /// Sorted times of the starts of lies.
    pub(super) lie_times: Vec<f64>,
    pub snapshots: Vec<Snapshot<'a>>,
    incomplete_snapshot_times: Vec<f64>,
    pub(super) topology: Topology,
    /// The sorted periods in which too few gateways have recovered for their log to commit.
    pub(super) log_outages: Vec<Range<f64>>,
    pub expected: ExpectedPower,
    pub(super) envelopes: Option<Envelopes<'a>>,
    /// The scenario's sites, with the power limits that their inverters really reach.
    pub(super) effective_sites: Vec<Site>,
    pub tolerance: Tolerance,
    /// Whether the links or the mesh are so slow that the fleet may be late or short.
    pub(super) is_degraded: bool,
    pub(super) has_field_inverters: bool,
    capacity_wh: f64,
}

fn list_effective_sites(scenario: &Scenario) -> Vec<Site> {
    let mut sites = scenario.sites.clone();
    for (site, inverter) in sites.iter_mut().zip(&scenario.inverters) {
        let (lowest_w, highest_w) = inverter.compute_power_range(&site.nameplate);
        site.nameplate.max_charge = Power(-lowest_w as i64);
        site.nameplate.max_discharge = Power(highest_w as i64);
    }
    sites
}

fn remove_repetitions(setpoints: &[SetpointRow], duration_s: f64) -> Vec<SetpointRow> {
    let mut changes = setpoints.to_vec();
    changes.retain(|setpoint| setpoint.time_s < duration_s);
    changes.dedup_by_key(|setpoint| setpoint.power);
    changes
}

impl<'a> Run<'a> {
    pub fn new(scenario: &'a Scenario, traces: &'a Traces) -> Self {
        let duration_s = scenario.settings.duration_s;
        let faults = [traces.faults.clone(), list_isolations(traces)].concat();
        let lies = faults.iter().filter(|fault| fault.action.is_lie());
        let mut lie_times: Vec<_> = lies.map(|fault| fault.time_s).collect();
        lie_times.sort_by(f64::total_cmp);
        let fault_times = faults
            .iter()
            .flat_map(|fault| [fault.time_s, fault.get_end_s()]);
        let mut fault_times: Vec<_> = fault_times.filter(|time_s| *time_s < duration_s).collect();
        fault_times.sort_by(f64::total_cmp);
        let (mut snapshots, mut incomplete_snapshot_times) = (Vec::new(), Vec::new());
        let batteries = slice_by_time(&traces.batteries, 0.0, duration_s, |row| row.time_s);
        for rows in batteries.chunk_by(|left, right| right.time_s - left.time_s < 1e-3) {
            let time_s = rows[0].time_s;
            let mut rows = Cow::from(rows);
            if !rows.is_sorted_by_key(|row| row.site_id) {
                rows.to_mut().sort_by_key(|row| row.site_id);
            }
            if rows
                .iter()
                .map(|row| row.site_id)
                .eq(scenario.sites.iter().map(|site| site.id))
            {
                snapshots.push(Snapshot { time_s, rows });
            } else {
                incomplete_snapshot_times.push(time_s);
            }
        }
        let topology = Topology::new(scenario, traces, &faults, &fault_times);
        let envelopes = Envelopes::new(scenario, traces, &topology);
        Self {
            scenario,
            traces,
            duration_s,
            power: slice_by_time(&traces.power, 0.0, duration_s, |row| row.time_s),
            changes: remove_repetitions(&list_commands(scenario, traces), duration_s),
            fault_times,
            lie_times,
            expected: ExpectedPower::new(
                scenario,
                &traces.faults,
                (&topology, envelopes.as_ref()),
                &snapshots,
            ),
            envelopes,
            tolerance: Tolerance::new(scenario, &snapshots),
            effective_sites: list_effective_sites(scenario),
            is_degraded: is_degraded(scenario),
            has_field_inverters: scenario.has_field_inverters(),
            capacity_wh: (scenario.sites.iter())
                .map(|site| site.nameplate.capacity.0 as f64)
                .sum(),
            log_outages: list_log_outages(&traces.faults, &topology),
            snapshots,
            incomplete_snapshot_times,
            topology,
        }
    }

    /// The sites' share of the enrolled capacity, from 0 to 1.
    pub(super) fn compute_capacity_share(&self, site_indexes: &[usize]) -> f64 {
        let sites = site_indexes
            .iter()
            .map(|index| &self.scenario.sites[*index]);
        sites
            .map(|site| site.nameplate.capacity.0 as f64)
            .sum::<f64>()
            / self.capacity_wh
    }

    /// Returns `effective_sites` with the power limits that their zones guarantee them at `time_s`.
    pub(super) fn list_limited_sites(&self, time_s: f64) -> Cow<'_, [Site]> {
        let mut sites = Cow::from(&self.effective_sites);
        if let Some(envelopes) = &self.envelopes {
            let [export_w, import_w] = Direction::ALL
                .map(|direction| envelopes.list_guaranteed_powers_w(direction, time_s));
            for (index, Site { nameplate, .. }) in sites.to_mut().iter_mut().enumerate() {
                nameplate.max_discharge = nameplate
                    .max_discharge
                    .min(Power(export_w[index] as i64))
                    .max(Power::ZERO);
                nameplate.max_charge = nameplate
                    .max_charge
                    .min(Power(import_w[index] as i64))
                    .max(Power::ZERO);
            }
        }
        sites
    }

    /// The unclamped command in watts, which is 0 before the first setpoint.
    pub fn get_command_w(&self, time_s: f64) -> f64 {
        let count = self
            .changes
            .partition_point(|change| change.time_s <= time_s);
        self.changes[..count]
            .last()
            .map_or(0.0, |change| change.power.0 as f64)
    }

    /// Every command that is in force in the interval, as its duration and its power in watts.
    pub(super) fn list_commands(&self, start_s: f64, end_s: f64) -> Vec<(f64, f64)> {
        let changes = slice_by_time(&self.changes, start_s.next_up(), end_s, |change| {
            change.time_s
        });
        let times = changes.iter().map(|change| change.time_s);
        let periods = [start_s]
            .into_iter()
            .chain(times.clone())
            .zip(times.chain([end_s]));
        periods
            .map(|(from_s, to_s)| (to_s - from_s, self.get_command_w(from_s)))
            .collect()
    }

    pub(super) fn get_power(&self, start_s: f64, end_s: f64) -> &[PowerRow] {
        slice_by_time(self.power, start_s, end_s, |row| row.time_s)
    }

    /// The integral of the summed power over the interval.
    pub(super) fn integrate_power_wh(&self, start_s: f64, end_s: f64) -> f64 {
        let trapezoids = self.get_power(start_s, end_s).windows(2);
        trapezoids
            .map(|pair| {
                (pair[0].total_power_w + pair[1].total_power_w) * (pair[1].time_s - pair[0].time_s)
            })
            .sum::<f64>()
            / 7200.0
    }

    pub(super) fn get_snapshots(&self, start_s: f64, end_s: f64) -> &[Snapshot<'a>] {
        slice_by_time(&self.snapshots, start_s, end_s, |snapshot| snapshot.time_s)
    }

    /// The time, `start` or `end`, and the fault of each fault event within the run.
    pub(super) fn list_fault_events(&self) -> impl Iterator<Item = (f64, &'static str, &Fault)> {
        let events = self.traces.faults.iter().flat_map(|fault| {
            [
                (fault.time_s, "start", fault),
                (fault.get_end_s(), "end", fault),
            ]
        });
        events.filter(|(time_s, ..)| *time_s < self.duration_s)
    }

    /// Whether a fault starts or ends in the interval.
    pub(super) fn has_fault_event(&self, start_s: f64, end_s: f64) -> bool {
        !slice_by_time(&self.fault_times, start_s, end_s, |time_s| *time_s).is_empty()
    }

    /// Fails if the traces do not cover the scenario.
    pub(super) fn check_evidence(&self) -> Rule {
        let mut rule = Rule::new("complete_traces", "");
        let Self {
            scenario,
            traces,
            duration_s,
            ..
        } = *self;
        let mut previous_s = 0.0;
        for time_s in self.power.iter().map(|row| row.time_s).chain([duration_s]) {
            if time_s - previous_s > MAX_POWER_GAP_S {
                rule.expect(false, || {
                    format!("power.csv has no sample from {previous_s:.2} s to {time_s:.2} s")
                });
            }
            previous_s = time_s;
        }
        for time_s in &self.incomplete_snapshot_times {
            rule.expect(false, || {
                format!("batteries.csv does not list every site exactly once at {time_s} s")
            });
        }
        // A thinned trace may end up to one of its own periods early.
        let period_s = self
            .snapshots
            .windows(2)
            .map(|pair| pair[1].time_s - pair[0].time_s)
            .fold(1.0, f64::max);
        let is_covered = self
            .snapshots
            .first()
            .is_some_and(|first| first.time_s < 1e-3)
            && self
                .snapshots
                .last()
                .is_some_and(|last| last.time_s + period_s + 1e-3 >= duration_s);
        rule.expect(is_covered, || {
            format!("batteries.csv does not cover the run from 0 s to {duration_s} s")
        });
        rule.expect(!traces.gateway_links.is_empty(), || {
            "gateway_links.csv has no rows".to_owned()
        });
        // An action that is due in the last second may really happen after the end.
        let due_s = duration_s - 1.0;
        let planned_changes = remove_repetitions(&scenario.setpoints, due_s);
        let submitted = remove_repetitions(&traces.setpoints, duration_s);
        for (index, SetpointRow { time_s, power }) in planned_changes.into_iter().enumerate() {
            rule.expect(
                submitted
                    .get(index)
                    .is_some_and(|change| change.power == power),
                || {
                    format!(
                        "setpoints.csv lacks the scenario's setpoint of {} W at {time_s} s",
                        power.0
                    )
                },
            );
        }
        let limit_count = scenario.limits.partition_point(|row| row.time_s < due_s);
        rule.expect(traces.limits.len() >= limit_count, || {
            format!(
                "limits.csv has {} of the scenario's {limit_count} rows",
                traces.limits.len()
            )
        });
        let change_count = scenario
            .zone_limits
            .partition_point(|row| row.time_s < due_s);
        rule.expect(traces.zone_limits.len() >= change_count, || {
            format!(
                "zone_limits.csv has {} of the scenario's {change_count} rows",
                traces.zone_limits.len()
            )
        });
        let planned_count = scenario
            .faults
            .iter()
            .filter(|fault| fault.time_s < due_s)
            .count();
        rule.expect(traces.faults.len() >= planned_count, || {
            format!(
                "faults.csv has {} of the scenario's {planned_count} faults",
                traces.faults.len()
            )
        });
        rule
    }
}

/// Returns the sum of the layers at each change of one. An announced change counts from its early start.
pub(super) fn list_commands(scenario: &Scenario, traces: &Traces) -> Vec<SetpointRow> {
    let schedule = (scenario.schedule.iter()).map(|row| (row.time_s - EARLY_START_S, 0, row.power));
    let recovery =
        (traces.recovery.iter()).map(|row| (row.time_s - EARLY_START_S, 1, Power(row.power_w)));
    let setpoints = (traces.setpoints.iter()).map(|row| (row.time_s, 2, row.power));
    let mut changes = Vec::from_iter(schedule.chain(recovery).chain(setpoints));
    changes.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut layers = [Power::ZERO; 3];
    let commands = changes
        .chunk_by(|left, right| left.0 == right.0)
        .map(|group| {
            for &(_, index, power) in group {
                layers[index] = power;
            }
            SetpointRow {
                time_s: group[0].0,
                power: layers.into_iter().sum(),
            }
        });
    commands.collect()
}
