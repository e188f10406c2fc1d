//! What the zones' limits leave to the sites, for the expected power and for the central dispatcher.
//!
//! A site is guaranteed its *static envelope*: its part of each limit above it, when all enrolled sites share them. The
//! connected sites can deliver at most the maximum flow of the tree.

use super::conditions::{compute_overshoot_share, compute_stop_time_s};
use super::topology::Topology;
use crate::{LimitChange, Scenario, Traces};
use nexbridge_types::limit::LimitKind;
use nexbridge_types::zone::{Direction, MAX_STOP_TIME, ZoneId};
use std::collections::BTreeMap;
use std::ops::Range;

/// A site keeps its envelope while it is cut off from the gateway majority for less.
const MIN_ABSENCE_S: f64 = 15.0;
/// An envelope has grown once the gateway majority has had no fault for this time, and twice the time that the slowest
/// inverter needs to stop: an earlier transition must end first. Each round trip of a slow link adds this many.
const GROWTH_TIME_S: f64 = 30.0;
const GROWTH_ROUND_TRIP_COUNT: f64 = 60.0;
/// The lowered envelopes are in use no later than this.
const REDUCTION_TIME_S: f64 = 25.0;
/// The envelopes are rounded down by less than this share.
const ROUNDING_SHARE: f64 = 0.001;
/// The share that a site with a field inverter leaves to the error of its gain.
const GAIN_RESERVE: f64 = 0.02;
/// The share of its rating that it leaves to the error of its offset.
const OFFSET_RESERVE: f64 = 0.0015;

pub(super) struct Envelopes<'a> {
    scenario: &'a Scenario,
    has_field_inverters: bool,
    changes: &'a [LimitChange],
    /// Children precede their parents.
    ordered_ids: Vec<ZoneId>,
    /// By site index, the periods in which the others may have its envelope.
    vacancies: Vec<Vec<Range<f64>>>,
    /// The periods in which a new gateway majority with at most half of the sites waits for the others' inverters.
    suspensions: Vec<Range<f64>>,
    /// By the index of `changes`, when every envelope that the change raises has grown.
    growth_ends_s: Vec<f64>,
}

impl<'a> Envelopes<'a> {
    /// `None` without zones.
    pub fn new(scenario: &'a Scenario, traces: &'a Traces, topology: &Topology) -> Option<Self> {
        let mut ordered_ids = scenario.zoning.zones.list_depth_first();
        ordered_ids.last()?;
        ordered_ids.reverse();
        let settings = &scenario.settings;
        let growth_time_s = GROWTH_TIME_S
            + GROWTH_ROUND_TRIP_COUNT * (settings.round_trip_ms + settings.jitter_ms) / 1e3
            + 2.0 * compute_stop_time_s(scenario);
        // A change of the gateways may start a term, in which no envelope grows at first.
        let find_growth_end_s = |start_s: f64| {
            let mut end_s = start_s + growth_time_s;
            for pair in topology
                .get_segments(start_s.min(settings.duration_s), settings.duration_s)
                .windows(2)
            {
                let has_new_gateways =
                    pair[0].list_holding_gateways() != pair[1].list_holding_gateways();
                if has_new_gateways && (pair[1].start_s < end_s || pair[0].holder.is_none()) {
                    end_s = pair[1].start_s + growth_time_s;
                }
            }
            end_s
        };
        let list_vacancies = |outages: &Vec<Range<f64>>| {
            let long_outages = outages.iter().filter(|outage| {
                let due_s = outage.start + MIN_ABSENCE_S;
                (topology.segments.iter()).any(|segment| {
                    segment.holder.is_some()
                        && segment.start_s.max(due_s) < segment.end_s.min(outage.end)
                })
            });
            long_outages
                .map(|outage| outage.end..find_growth_end_s(outage.end))
                .collect()
        };
        let suspensions = topology
            .segments
            .iter()
            .enumerate()
            .filter_map(|(index, segment)| {
                let previous = (index.checked_sub(1))
                    .map(|index| topology.segments[index].list_holding_gateways());
                let mut gateways = segment
                    .list_holding_gateways()
                    .into_iter()
                    .zip(previous.unwrap_or_default());
                let connected_count = segment
                    .expand_connected()
                    .into_iter()
                    .filter(|is_connected| *is_connected)
                    .count();
                let is_new = segment.holder.is_some()
                    && !gateways.any(|(holds, has_held)| holds && has_held);
                (is_new && 2 * connected_count <= scenario.sites.len()).then(|| {
                    segment.start_s
                        ..find_growth_end_s(segment.start_s) + MAX_STOP_TIME.as_secs_f64()
                })
            });
        Some(Self {
            suspensions: suspensions.collect(),
            scenario,
            has_field_inverters: scenario.has_field_inverters(),
            changes: &traces.zone_limits,
            ordered_ids,
            vacancies: topology.outages.iter().map(list_vacancies).collect(),
            growth_ends_s: (traces
                .zone_limits
                .iter()
                .map(|row| find_growth_end_s(row.time_s)))
            .collect(),
        })
    }

    /// Returns each zone's lowest limit after the first `change_count` changes.
    fn list_limits_w(&self, direction: Direction, change_count: usize) -> BTreeMap<ZoneId, f64> {
        let changes = self.changes[..change_count].iter();
        let operator_limits = BTreeMap::from_iter(changes.map(|row| (row.kind, row.power)));
        let limits_w = self.scenario.zoning.zones.iter().map(|(id, zone)| {
            let operator_limit = operator_limits
                .get(&LimitKind::Zone(zone.name, direction))
                .copied();
            let limits = [zone.limits[direction as usize], operator_limit.flatten()];
            (
                *id,
                limits
                    .into_iter()
                    .flatten()
                    .min()
                    .map_or(f64::INFINITY, |limit| limit.0 as f64),
            )
        });
        limits_w.collect()
    }

    fn get_zone_id(&self, site_index: usize) -> Option<ZoneId> {
        (self.scenario.zoning.site_zones)
            .get(&self.scenario.sites[site_index].id)
            .copied()
    }

    /// Returns the maximum flow of sites with `powers_w`, and each zone's supply.
    fn compute_flows_w(
        &self,
        limits_w: &BTreeMap<ZoneId, f64>,
        powers_w: &[f64],
    ) -> (f64, BTreeMap<Option<ZoneId>, f64>) {
        let mut supplies_w = BTreeMap::from([(None, 0.0)]);
        for (index, power_w) in powers_w.iter().enumerate() {
            *supplies_w.entry(self.get_zone_id(index)).or_default() += power_w;
        }
        for id in &self.ordered_ids {
            let flow_w = limits_w[id].min(*supplies_w.entry(Some(*id)).or_default());
            *supplies_w
                .entry(self.scenario.zoning.zones[id].parent)
                .or_default() += flow_w;
        }
        (supplies_w[&None], supplies_w)
    }

    fn count_changes(&self, time_s: f64) -> usize {
        self.changes.partition_point(|row| row.time_s <= time_s)
    }

    /// Returns the most that sites with `powers_w`, by site index, can deliver in the second from `time_s`.
    pub fn compute_max_power_w(&self, direction: Direction, time_s: f64, powers_w: &[f64]) -> f64 {
        let counts =
            self.count_changes(time_s - REDUCTION_TIME_S)..=self.count_changes(time_s + 1.0);
        let limits_w = counts.map(|count| self.list_limits_w(direction, count));
        let highest_w = limits_w.reduce(|mut highest_w, limits_w| {
            (highest_w.values_mut().zip(limits_w.values()))
                .for_each(|(highest, limit)| *highest = highest.max(*limit));
            highest_w
        });
        self.compute_flows_w(&highest_w.expect("the range is not empty"), powers_w)
            .0
    }

    /// Returns the envelope that each site is guaranteed in the second from `time_s`.
    pub fn list_guaranteed_powers_w(&self, direction: Direction, time_s: f64) -> Vec<f64> {
        let sites = &self.scenario.sites;
        let ratings_w = Vec::from_iter(sites.iter().map(|site| {
            [site.nameplate.max_discharge, site.nameplate.max_charge][direction as usize].0 as f64
        }));
        if self
            .suspensions
            .iter()
            .any(|period| period.contains(&time_s))
        {
            return vec![0.0; sites.len()];
        }
        let mut envelopes_w = vec![f64::INFINITY; sites.len()];
        let first_count = (self
            .growth_ends_s
            .iter()
            .take_while(|end_s| **end_s <= time_s))
        .count();
        for count in first_count..=self.count_changes(time_s + 1.0) {
            let limits_w = self.list_limits_w(direction, count);
            let (_, supplies_w) = self.compute_flows_w(&limits_w, &ratings_w);
            for (index, envelope_w) in envelopes_w.iter_mut().enumerate() {
                let path = self
                    .scenario
                    .zoning
                    .zones
                    .iterate_path(self.get_zone_id(index));
                let shares = path.map(|(id, _)| (limits_w[&id] / supplies_w[&Some(id)]).min(1.0));
                if let Some(share) = shares.reduce(|inner, outer| inner * outer) {
                    *envelope_w = envelope_w
                        .min(self.compute_usable_power_w(index, share * ratings_w[index]));
                }
            }
        }
        for (index, envelope_w) in envelopes_w.iter_mut().enumerate() {
            if envelope_w.is_finite()
                && self.vacancies[index]
                    .iter()
                    .any(|period| period.contains(&time_s))
            {
                *envelope_w = 0.0;
            }
        }
        envelopes_w
    }

    fn compute_usable_power_w(&self, site_index: usize, envelope_w: f64) -> f64 {
        let overshoot_share = compute_overshoot_share(&self.scenario.get_inverter(site_index));
        let rating_w = self.scenario.sites[site_index].nameplate.get_rating().0 as f64;
        let reserve_w = f64::from(self.has_field_inverters)
            * (GAIN_RESERVE * envelope_w + OFFSET_RESERVE * rating_w);
        ((envelope_w * (1.0 - ROUNDING_SHARE) - reserve_w) / (1.0 + 2.0 * overshoot_share)).max(0.0)
    }
}
