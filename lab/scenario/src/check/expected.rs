//! Expected power: the setpoint, clamped to what the connected sites can deliver.

use super::envelopes::Envelopes;
use super::samples::Snapshot;
use super::topology::{Segment, Topology};
use crate::{Fault, FaultAction, Scenario, Site};
use nexbridge_types::zone::Direction;

/// Privacy may reserve this much charge at each end of the range.
pub(super) const RESERVE_POINTS: f64 = 1.8;

/// Power in watts, as the range from the required to the possible value.
///
/// The two differ only while the command needs sites that are in their reserve or have a battery
/// fault, or more than the sites' static envelopes, because such sites may deliver but need not.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PowerRange {
    pub required_w: f64,
    pub possible_w: f64,
}

impl PowerRange {
    pub fn get_nearest_w(self, power_w: f64) -> f64 {
        power_w
            .max(self.required_w.min(self.possible_w))
            .min(self.required_w.max(self.possible_w))
    }
}

/// Magnitudes of the connected sites' limits, valid until the next entry.
struct Capability {
    start_s: f64,
    discharge: PowerRange,
    charge: PowerRange,
}

pub(crate) struct ExpectedPower {
    capabilities: Vec<Capability>,
    /// The whole fleet's limits, as magnitudes.
    max_charge_w: f64,
    max_discharge_w: f64,
}

impl ExpectedPower {
    pub(super) fn new(
        scenario: &Scenario,
        faults: &[Fault],
        (topology, envelopes): (&Topology, Option<&Envelopes>),
        snapshots: &[Snapshot],
    ) -> Self {
        let segment_times = topology.segments.iter().map(|segment| segment.start_s);
        let mut start_times: Vec<_> = segment_times
            .chain(snapshots.iter().map(|snapshot| snapshot.time_s))
            .collect();
        start_times.sort_by(f64::total_cmp);
        start_times.dedup();
        let capabilities = start_times.into_iter().map(|start_s| {
            let count = snapshots.partition_point(|snapshot| snapshot.time_s <= start_s);
            let bracket = &snapshots[count.saturating_sub(1)..snapshots.len().min(count + 1)];
            compute_capability(
                scenario,
                faults,
                (topology.get_segment(start_s), envelopes),
                bracket,
                start_s,
            )
        });
        let nameplates = scenario.sites.iter().map(|site| site.nameplate);
        Self {
            capabilities: capabilities.collect(),
            max_charge_w: nameplates
                .clone()
                .map(|nameplate| nameplate.max_charge.0 as f64)
                .sum(),
            max_discharge_w: nameplates
                .map(|nameplate| nameplate.max_discharge.0 as f64)
                .sum(),
        }
    }

    pub fn clamp_command(&self, time_s: f64, command_w: f64) -> PowerRange {
        let count = self
            .capabilities
            .partition_point(|capability| capability.start_s <= time_s);
        let Capability {
            discharge, charge, ..
        } = self.capabilities[count.saturating_sub(1)];
        PowerRange {
            required_w: command_w.min(discharge.required_w).max(-charge.required_w),
            possible_w: command_w.min(discharge.possible_w).max(-charge.possible_w),
        }
    }

    pub(super) fn clamp_to_ratings(&self, command_w: f64) -> f64 {
        command_w.clamp(-self.max_charge_w, self.max_discharge_w)
    }
}

/// The lowest and highest charge level that the site can have between the snapshots of `bracket`.
fn bound_charge(
    site: &Site,
    site_index: usize,
    bracket: &[Snapshot],
    duration_s: f64,
) -> (f64, f64) {
    let get_level = |snapshot: &Snapshot| snapshot.rows[site_index].soc_percent;
    let (center, travel_s) = match bracket {
        [first, last] => (
            (get_level(first) + get_level(last)) / 2.0,
            (last.time_s - first.time_s) / 2.0,
        ),
        [last] => (get_level(last), duration_s - last.time_s),
        _ => (site.initial_soc_percent, duration_s),
    };
    let rating_w = site
        .nameplate
        .max_charge
        .max(site.nameplate.max_discharge)
        .0 as f64;
    let points_per_s =
        rating_w / site.nameplate.capacity.0 as f64 / 36.0 / site.get_one_way_efficiency();
    (
        center - points_per_s * travel_s,
        center + points_per_s * travel_s,
    )
}

fn compute_capability(
    scenario: &Scenario,
    faults: &[Fault],
    (segment, envelopes): (&Segment, Option<&Envelopes>),
    bracket: &[Snapshot],
    start_s: f64,
) -> Capability {
    let mut capability = Capability {
        start_s,
        discharge: PowerRange::default(),
        charge: PowerRange::default(),
    };
    // By site index, the required and the possible fraction of the limits.
    let mut fractions = vec![(1.0_f64, 1.0_f64); scenario.sites.len()];
    for &(site_index, fault_index) in &segment.battery_faults {
        let (required, possible) = &mut fractions[site_index];
        match faults[fault_index].action {
            FaultAction::BatteryTrip => *possible = 0.0,
            FaultAction::BatteryDerate => {
                *possible = possible.min(faults[fault_index].value.unwrap_or(0.0) / 100.0)
            }
            _ => *required = 0.0,
        }
        if faults[fault_index].action == FaultAction::BatteryIgnore {
            // The other sites also have to compensate an inverter that is stuck in the wrong direction.
            let powers = bracket
                .iter()
                .map(|snapshot| snapshot.rows[site_index].power_w);
            capability.discharge.required_w += powers.clone().fold(0.0, f64::min);
            capability.charge.required_w -= powers.fold(0.0, f64::max);
        }
    }
    let guaranteed_w = envelopes.map(|envelopes| {
        Direction::ALL.map(|direction| envelopes.list_guaranteed_powers_w(direction, start_s))
    });
    let mut possible_w = [(); 2].map(|()| vec![0.0; scenario.sites.len()]);
    for (site_index, is_connected) in segment.expand_connected().into_iter().enumerate() {
        let site = &scenario.sites[site_index];
        let (lowest, highest) =
            bound_charge(site, site_index, bracket, scenario.settings.duration_s);
        let (required, possible) = fractions[site_index];
        let levels = bracket
            .iter()
            .map(|snapshot| snapshot.rows[site_index].soc_percent);
        let is_dense = matches!(bracket, [first, last] if last.time_s - first.time_s < 1.5);
        let is_pinned_at = |limit: f64| is_dense && levels.clone().all(|level| level == limit);
        let (lowest_w, highest_w) =
            (scenario.get_inverter(site_index)).compute_power_range(&site.nameplate);
        for (direction, (range, limit_w, margin_points, is_exhausted)) in [
            (
                &mut capability.discharge,
                highest_w,
                lowest,
                is_pinned_at(0.0),
            ),
            (
                &mut capability.charge,
                -lowest_w,
                100.0 - highest,
                is_pinned_at(100.0),
            ),
        ]
        .into_iter()
        .enumerate()
        {
            if is_connected && !is_exhausted {
                possible_w[direction][site_index] = possible * limit_w;
                if margin_points > RESERVE_POINTS {
                    let envelope_w = (guaranteed_w.as_ref())
                        .map_or(f64::INFINITY, |powers_w| powers_w[direction][site_index]);
                    range.required_w += envelope_w.min(required.min(possible) * limit_w);
                }
            }
        }
    }
    [
        capability.discharge.possible_w,
        capability.charge.possible_w,
    ] = Direction::ALL.map(|direction| {
        let powers_w = &possible_w[direction as usize];
        envelopes.map_or_else(
            || powers_w.iter().sum(),
            |envelopes| envelopes.compute_max_power_w(direction, start_s, powers_w),
        )
    });
    capability
}
