//! The groups of sites that count as lost, and what `batteries.csv` shows of their power.

use super::Run;
use super::ramp::compute_deadline_s;
use super::samples::Snapshot;
use super::timing::find_derate_onsets;
use crate::{Fault, FaultAction, Settings};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Snapshots that are further apart do not show what a site delivered when it was lost.
const MAX_SNAPSHOT_GAP_S: f64 = 1.5;

/// The lowest and the highest net power of a group. The range includes 0 W.
#[derive(Clone, Copy, Default)]
pub(super) struct PowerBounds {
    lowest_w: f64,
    highest_w: f64,
}

impl PowerBounds {
    /// The largest power in the direction of `sign`, as a magnitude.
    pub fn get_extreme_w(self, sign: f64) -> f64 {
        (sign * self.lowest_w).max(sign * self.highest_w)
    }

    fn include_power(&mut self, power_w: f64) {
        self.lowest_w = self.lowest_w.min(power_w);
        self.highest_w = self.highest_w.max(power_w);
    }

    /// Includes the sites' net power from one snapshot to the next.
    ///
    /// Sites with opposite powers revert at different times, so their sum has peaks that no snapshot
    /// shows. Each site is taken to step once, at the time that explains its energy. If no such time
    /// exists, it has its mean power in between.
    fn include_interval(&mut self, site_indexes: &[usize], first: &Snapshot, last: &Snapshot) {
        let duration_s = last.time_s - first.time_s;
        let mut power_w = 0.0;
        // Pairs of the elapsed share of the interval and a change of power.
        let mut steps = Vec::new();
        for &index in site_indexes {
            let (before, after) = (first.rows[index], last.rows[index]);
            let mean_w = (after.net_energy_wh - before.net_energy_wh) * 3600.0 / duration_s;
            let step_w = after.power_w - before.power_w;
            let elapsed_share = (after.power_w - mean_w) / step_w;
            if (0.0..=1.0).contains(&elapsed_share) {
                power_w += before.power_w;
                steps.push((elapsed_share, step_w));
            } else {
                power_w += mean_w;
            }
        }
        steps.sort_by(|left, right| left.0.total_cmp(&right.0));
        self.include_power(power_w);
        for (_, step_w) in steps {
            power_w += step_w;
            self.include_power(power_w);
        }
        self.include_power(last.sum_power_w(site_indexes));
    }
}

/// A group's state in the last snapshot before its loss.
#[derive(Clone, Copy)]
pub(super) struct PriorState {
    pub time_s: f64,
    /// The group's net power minus its capacity share of the fleet's.
    pub balancing_flow_w: f64,
    pub flow_change_w_per_s: f64,
    pub power_w: f64,
}

/// Sites that were lost, and have returned, at the same times.
pub(super) struct Loss {
    pub site_indexes: Vec<usize>,
    pub capacity_share: f64,
    pub start_s: f64,
    pub first_return_s: f64,
    /// The sorted periods in which the loss may cause an error.
    pub periods: Vec<Range<f64>>,
    /// `None` if the traces do not show what the group was asked to deliver.
    pub prior_state: Option<PriorState>,
    /// Pairs of a snapshot's time and the bounds from the prior state until then. Without a prior
    /// state, the only entry has the group's ratings.
    bounds: Vec<(f64, PowerBounds)>,
}

impl Loss {
    /// `edges_s` are the sorted times at which the sites are lost or return.
    fn new(run: &Run, site_indexes: Vec<usize>, edges_s: &[f64], periods: Vec<Range<f64>>) -> Self {
        let sites = &run.scenario.sites;
        let nameplates = site_indexes.iter().map(|index| sites[*index].nameplate);
        let ratings = PowerBounds {
            lowest_w: -(nameplates.clone().map(|plate| plate.max_charge.0 as f64)).sum::<f64>(),
            highest_w: nameplates.map(|plate| plate.max_discharge.0 as f64).sum(),
        };
        Self {
            capacity_share: run.compute_capacity_share(&site_indexes),
            site_indexes,
            start_s: edges_s[0],
            first_return_s: edges_s.get(1).copied().unwrap_or(f64::INFINITY),
            periods,
            prior_state: None,
            bounds: vec![(f64::INFINITY, ratings)],
        }
    }

    /// Replaces the ratings with the power in the snapshots.
    fn add_measured_power(&mut self, run: &Run) {
        let prior_count = run.get_snapshots(0.0, self.start_s.next_down()).len();
        let prior_index = prior_count.saturating_sub(1);
        let prior = &run.snapshots[prior_index];
        let earlier = &run.snapshots[prior_index.saturating_sub(1)];
        let compute_flow_w = |snapshot: &Snapshot| {
            let total_w: f64 = snapshot.rows.iter().map(|row| row.power_w).sum();
            snapshot.sum_power_w(&self.site_indexes) - self.capacity_share * total_w
        };
        let balancing_flow_w = compute_flow_w(prior);
        self.prior_state = Some(PriorState {
            time_s: prior.time_s,
            balancing_flow_w,
            flow_change_w_per_s: (balancing_flow_w - compute_flow_w(earlier))
                / (prior.time_s - earlier.time_s).max(1.0),
            power_w: prior.sum_power_w(&self.site_indexes),
        });
        let mut bounds = PowerBounds::default();
        bounds.include_power(prior.sum_power_w(&self.site_indexes));
        self.bounds = vec![(prior.time_s, bounds)];
        let snapshots = run.get_snapshots(prior.time_s, self.get_end_s() + MAX_SNAPSHOT_GAP_S);
        for pair in snapshots.windows(2) {
            bounds.include_interval(&self.site_indexes, &pair[0], &pair[1]);
            self.bounds.push((pair[1].time_s, bounds));
        }
    }

    pub fn get_end_s(&self) -> f64 {
        self.periods.last().expect("a loss has a period").end
    }

    pub fn is_active(&self, time_s: f64) -> bool {
        let index = self.periods.partition_point(|period| period.end <= time_s);
        (self.periods.get(index)).is_some_and(|period| period.contains(&time_s))
    }

    /// The bounds from the last snapshot before the loss to the first at or after `time_s`.
    pub fn get_bounds(&self, time_s: f64) -> PowerBounds {
        let index = self.bounds.partition_point(|(end_s, _)| *end_s < time_s);
        self.bounds[index.min(self.bounds.len() - 1)].1
    }
}

/// Whether `batteries.csv` has a row per site and second.
pub(super) fn has_dense_snapshots(run: &Run) -> bool {
    let mut pairs = run.snapshots.windows(2);
    run.snapshots.len() > 1
        && pairs.all(|pair| pair[1].time_s - pair[0].time_s < MAX_SNAPSHOT_GAP_S)
}

/// Returns the losses by ascending start.
pub(super) fn list_losses(run: &Run) -> Vec<Loss> {
    let mut losses = list_outage_losses(run);
    losses.extend(iterate_island_losses(run));
    if has_dense_snapshots(run) {
        (losses.iter_mut()).for_each(|loss| loss.add_measured_power(run));
    }
    // The traces lack the power that a faulty battery was told to deliver, and when a site behind lossy links was
    // omitted, so their ratings bound the cost.
    let segments = run.topology.segments.iter();
    let battery_fault_indexes: BTreeSet<_> = (segments.flat_map(|segment| &segment.battery_faults))
        .map(|(_, fault_index)| *fault_index)
        .collect();
    for (index, fault) in run.traces.faults.iter().enumerate() {
        let end_s = fault.get_end_s().min(run.duration_s);
        let periods = if battery_fault_indexes.contains(&index) {
            list_deadline_periods(run, fault.time_s..end_s)
        } else if is_heavy_loss(fault) {
            vec![fault.time_s..end_s + compute_deadline_s(run, end_s)]
        } else {
            continue;
        };
        let site_indexes = (fault.nodes.iter()).filter_map(|id| run.scenario.find_site_index(*id));
        losses.push(Loss::new(
            run,
            site_indexes.collect(),
            &[fault.time_s],
            periods,
        ));
    }
    losses.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    losses
}

/// An island balances at zero net power, so it lacks the flows of those of its sites that are killed or paused. They have no
/// share of the command.
fn iterate_island_losses<'a>(run: &'a Run) -> impl Iterator<Item = Loss> + 'a {
    let faults = run.traces.faults.iter();
    let stops = faults.filter(|fault| fault.action.is_kill() || fault.action == FaultAction::Pause);
    stops.filter_map(|fault| {
        let time_s = fault.time_s;
        let indexes = (fault.nodes.iter()).filter_map(|id| run.scenario.find_site_index(*id));
        // The start of an outage within its deadline is a loss of the same sites already.
        let site_indexes = Vec::from_iter(indexes.filter(|index| {
            (run.topology.outages[*index].iter()).any(|outage| {
                outage.start + compute_deadline_s(run, outage.start) <= time_s
                    && time_s < outage.end
            })
        }));
        let period = time_s..time_s + compute_deadline_s(run, time_s);
        (!site_indexes.is_empty()).then(|| Loss {
            capacity_share: 0.0,
            ..Loss::new(run, site_indexes, &[time_s], vec![period])
        })
    })
}

/// Whether `fault` makes working links lossier than mobile ones.
pub(super) fn is_heavy_loss(fault: &Fault) -> bool {
    let mobile_percent = Settings::default().with_mobile_links().loss_percent;
    fault.action.is_network()
        && (fault.value).is_some_and(|percent| mobile_percent < percent && percent < 100.0)
}

/// Returns the periods from each event that can reveal a battery's fault of `period` until its deadline.
fn list_deadline_periods(run: &Run, period: Range<f64>) -> Vec<Range<f64>> {
    let change_times_s = run.changes.iter().map(|change| change.time_s);
    let mut times_s = Vec::from_iter(
        (change_times_s.chain(run.fault_times.iter().copied()).chain(
            find_derate_onsets(run)
                .into_iter()
                .map(|(time_s, _)| time_s),
        ))
        .filter(|time_s| period.contains(time_s))
        .chain([period.start, period.end]),
    );
    times_s.sort_by(f64::total_cmp);
    merge_periods(
        times_s
            .into_iter()
            .map(|time_s| time_s..time_s + compute_deadline_s(run, time_s)),
    )
}

/// `periods` are sorted by their starts.
fn merge_periods(periods: impl Iterator<Item = Range<f64>>) -> Vec<Range<f64>> {
    let mut merged: Vec<Range<f64>> = Vec::new();
    for period in periods {
        match merged.last_mut() {
            Some(last) if period.start <= last.end => last.end = last.end.max(period.end),
            _ => merged.push(period),
        }
    }
    merged
}

/// A site counts as lost from each start and end of an outage or a recorded stall until that event's
/// deadline. Outages that follow each other within it form one loss, so that no site counts twice.
fn list_outage_losses(run: &Run) -> Vec<Loss> {
    let mut outages = run.topology.outages.clone();
    for stall in &run.traces.stalls {
        for index in (stall.nodes.iter()).filter_map(|id| run.scenario.find_site_index(*id)) {
            outages[index].push(stall.time_s..stall.get_end_s());
        }
    }
    // Times are keys by their bits, which keep the order of numbers that are not negative.
    let mut deadlines_s = BTreeMap::new();
    let mut find_deadline_s = |edge_s: f64| {
        *(deadlines_s.entry(edge_s.to_bits()))
            .or_insert_with(|| edge_s + compute_deadline_s(run, edge_s))
    };
    let mut sites_by_edges = BTreeMap::<Vec<u64>, Vec<usize>>::new();
    for (site_index, mut periods) in outages.into_iter().enumerate() {
        periods.sort_by(|left, right| left.start.total_cmp(&right.start));
        let is_successive = |left: &Range<f64>, right: &Range<f64>| {
            right.start < find_deadline_s(left.end.min(run.duration_s))
        };
        for episode in periods.chunk_by(is_successive) {
            let edges_s = episode.iter().flat_map(|period| [period.start, period.end]);
            let edges_s = edges_s.filter(|edge_s| *edge_s < run.duration_s);
            let mut key: Vec<_> = edges_s.map(f64::to_bits).collect();
            key.sort_unstable();
            sites_by_edges.entry(key).or_default().push(site_index);
        }
    }
    sites_by_edges.remove(&Vec::new());
    let losses = sites_by_edges.into_iter().map(|(key, site_indexes)| {
        let edges_s: Vec<_> = key.into_iter().map(f64::from_bits).collect();
        let periods = merge_periods(
            edges_s
                .iter()
                .map(|&edge_s| edge_s..find_deadline_s(edge_s)),
        );
        Loss::new(run, site_indexes, &edges_s, periods)
    });
    losses.collect()
}
