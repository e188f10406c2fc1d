//! The true fair shares, and how closely the mesh can know them.
//!
//! A variable that ends in `share` is an energy per watt-hour of a site's capacity.

use super::meters::{BOUNDARY_ERROR_S, METER_ROUNDING_WH, Meters};
use super::run::Snapshot;
use super::topology::Segment;
use super::{DISPATCH_DEADLINE_S, Run};

/// The mesh's view of the time at which a site left or joined may be off by this much.
const MEMBERSHIP_ERROR_S: f64 = 5.0;
/// Accepted error of the fair share, relative to the share of the fleet's absolute energy.
const FAIR_SHARE_ERROR: f64 = 0.01;

/// A site's cumulative fair share, and the accepted error.
#[derive(Clone, Copy, Default)]
pub(super) struct ExpectedShare {
    pub energy_wh: f64,
    pub tolerance_wh: f64,
}

/// The highest absolute fleet power in the interval, in watts.
fn find_peak_power_w(run: &Run, start_s: f64, end_s: f64) -> f64 {
    run.get_power(start_s, end_s)
        .iter()
        .map(|sample| sample.total_power_w.abs())
        .fold(0.0, f64::max)
}

fn sum_selected(values: impl Iterator<Item = f64>, selection: &[bool]) -> f64 {
    let selected = values
        .zip(selection)
        .filter(|(_, is_selected)| **is_selected);
    selected.map(|(value, _)| value).sum()
}

fn sum_capacity_wh(run: &Run, selection: &[bool]) -> f64 {
    let sites = run.scenario.sites.iter();
    sum_selected(
        sites.map(|site| site.nameplate.capacity.0 as f64),
        selection,
    )
}

fn sum_connected_wh(run: &Run, segment: &Segment) -> f64 {
    sum_capacity_wh(run, &segment.expand_connected())
}

/// What the connected sites' own meters show in a period that follows the loss of more than half of
/// the capacity. The fleet's power is then mostly that of the lost sites, and nobody's share.
struct Remainder {
    /// The part of their energy that the fleet's power shows in the same second. The rest is their
    /// flow to cut-off sites, which is no share either.
    energy_wh: f64,
    peak_w: f64,
    /// The most that a wrong time of the last change in membership can shift.
    transition_share: f64,
}

impl Remainder {
    /// `None` without such a loss, or if the trace lacks a row per second.
    fn measure(run: &Run, connected: &[bool], from_s: f64, to_s: f64) -> Option<Self> {
        let capacity_wh = sum_capacity_wh(run, connected);
        let recent = (run.topology).get_segments((from_s - DISPATCH_DEADLINE_S).max(0.0), from_s);
        let former_wh =
            (recent.iter().map(|segment| sum_connected_wh(run, segment))).fold(0.0, f64::max);
        let snapshots = run.get_snapshots(from_s - 1.001, to_s + 1.001);
        if capacity_wh == 0.0
            || 2.0 * capacity_wh >= former_wh
            || (snapshots.len() as f64) < (to_s - from_s + 2.0).floor()
        {
            return None;
        }
        let sum_power_w = |snapshot: &Snapshot| {
            sum_selected(snapshot.rows.iter().map(|row| row.power_w), connected)
        };
        let interpolate_energy_wh = |time_s: f64| {
            let index = snapshots.partition_point(|snapshot| snapshot.time_s <= time_s);
            let pair = [index.checked_sub(1)?, index].map(|index| snapshots.get(index));
            let [(before_s, before_wh), (after_s, after_wh)] =
                [pair[0]?, pair[1]?].map(|snapshot| {
                    let energies_wh = snapshot.rows.iter().map(|row| row.net_energy_wh);
                    (snapshot.time_s, sum_selected(energies_wh, connected))
                });
            Some(before_wh + (after_wh - before_wh) * (time_s - before_s) / (after_s - before_s))
        };
        let inner_times = (snapshots.iter().map(|snapshot| snapshot.time_s))
            .filter(|time_s| from_s < *time_s && *time_s < to_s);
        let times = Vec::from_iter([from_s].into_iter().chain(inner_times).chain([to_s]));
        let steps_wh = times.windows(2).map(|pair| {
            let own_wh = interpolate_energy_wh(pair[1])? - interpolate_energy_wh(pair[0])?;
            let fleet_wh = run.integrate_power_wh(pair[0], pair[1]);
            Some(fleet_wh.clamp(own_wh.min(0.0), own_wh.max(0.0)))
        });
        // The power per capacity with the former sites and with the remaining ones.
        let (start_s, end_s) = (from_s - MEMBERSHIP_ERROR_S, from_s + MEMBERSHIP_ERROR_S);
        let former_rates =
            (run.get_power(start_s, end_s).iter()).map(|sample| sample.total_power_w / former_wh);
        let remaining_rates = (run.get_snapshots(start_s, end_s).iter())
            .map(|snapshot| sum_power_w(snapshot) / capacity_wh);
        let (min_rate, max_rate) = (former_rates.chain(remaining_rates))
            .fold((0.0, 0.0), |(min, max), rate| {
                (rate.min(min), rate.max(max))
            });
        Some(Self {
            energy_wh: steps_wh.sum::<Option<f64>>()?,
            peak_w: (snapshots.iter().map(|snapshot| sum_power_w(snapshot).abs()))
                .fold(0.0, f64::max),
            transition_share: (max_rate - min_rate) * MEMBERSHIP_ERROR_S / 3600.0,
        })
    }
}

/// Splits the fleet's energy in the interval among the connected sites in proportion to capacity.
pub(super) fn accrue_fair_shares(
    run: &Run,
    start_s: f64,
    end_s: f64,
    shares: &mut [ExpectedShare],
) {
    for share in shares.iter_mut() {
        share.tolerance_wh += METER_ROUNDING_WH;
    }
    for segment in run.topology.get_segments(start_s, end_s.next_down()) {
        let (from_s, to_s) = (segment.start_s.max(start_s), segment.end_s.min(end_s));
        let previous = if segment.start_s < start_s {
            segment
        } else {
            run.topology.get_segment(from_s.next_down())
        };
        accrue_segment(run, [previous, segment], (from_s, to_s), shares);
    }
}

fn accrue_segment(
    run: &Run,
    [previous, segment]: [&Segment; 2],
    (from_s, to_s): (f64, f64),
    shares: &mut [ExpectedShare],
) {
    let (connected, was_connected) = (segment.expand_connected(), previous.expand_connected());
    let mut has_changed: Vec<_> = (connected.iter().zip(&was_connected))
        .map(|(now, before)| now != before)
        .collect();
    // A site whose battery has a fault may count as out of service.
    let mut is_faulty = vec![false; connected.len()];
    for (index, _) in &segment.battery_faults {
        (is_faulty[*index], has_changed[*index]) = (true, true);
    }
    let [capacity_wh, former_wh, changed_wh, faulty_wh] =
        [&connected, &was_connected, &has_changed, &is_faulty]
            .map(|selection| sum_capacity_wh(run, selection));
    let divisor_wh = if capacity_wh > 0.0 {
        capacity_wh
    } else {
        former_wh.max(1.0)
    };
    let transition_wh = find_peak_power_w(
        run,
        from_s - MEMBERSHIP_ERROR_S,
        from_s + MEMBERSHIP_ERROR_S,
    ) * MEMBERSHIP_ERROR_S
        / 3600.0;
    let mut energy_wh = run.integrate_power_wh(from_s, to_s);
    let mut peak_w = find_peak_power_w(run, from_s, to_s);
    let mut transition_share = transition_wh / divisor_wh * changed_wh / divisor_wh;
    if let Some(remainder) = Remainder::measure(run, &connected, from_s, to_s) {
        energy_wh = remainder.energy_wh;
        peak_w = peak_w.min(remainder.peak_w);
        transition_share = transition_share.min(remainder.transition_share);
    }
    let gross_share = peak_w * (to_s - from_s) / 3600.0 / divisor_wh;
    for (index, (share, site)) in shares.iter_mut().zip(&run.scenario.sites).enumerate() {
        let site_wh = site.nameplate.capacity.0 as f64;
        if connected[index] {
            let faulty_fraction = if is_faulty[index] {
                1.0
            } else {
                faulty_wh / (divisor_wh - faulty_wh).max(1.0)
            };
            share.energy_wh += site_wh * energy_wh / divisor_wh;
            share.tolerance_wh +=
                site_wh * (gross_share * (FAIR_SHARE_ERROR + faulty_fraction) + transition_share);
        }
        if has_changed[index] {
            // A site that leaves has a share only among the former sites.
            let members_wh = match was_connected[index] && !connected[index] {
                true => divisor_wh.max(former_wh),
                false => divisor_wh,
            };
            share.tolerance_wh += site_wh * transition_wh / members_wh;
        }
    }
}

/// The error of the fleet's metered energy at an interval boundary.
pub(super) fn bound_boundary_share(run: &Run, meters: &Meters, time_s: f64) -> f64 {
    let capacity_wh = sum_connected_wh(run, run.topology.get_segment(time_s));
    let peak_w = find_peak_power_w(run, time_s - BOUNDARY_ERROR_S, time_s + BOUNDARY_ERROR_S);
    (peak_w * BOUNDARY_ERROR_S / 3600.0 + meters.bound_unmetered_wh(time_s)) / capacity_wh.max(1.0)
}

/// The energy that sites which leave in the interval move without the mesh knowing of it. It is
/// divided among the sites before the departure or at the interval's end, whichever are more.
pub(super) fn bound_unreported_share(run: &Run, meters: &Meters, start_s: f64, end_s: f64) -> f64 {
    let sum_at = |time_s: f64| sum_connected_wh(run, run.topology.get_segment(time_s));
    let final_wh = sum_at(end_s - BOUNDARY_ERROR_S);
    let segments = run
        .topology
        .get_segments(start_s.next_down(), end_s.next_down());
    let shares = segments.windows(2).map(|pair| {
        let [before, after] = [&pair[0], &pair[1]].map(Segment::expand_connected);
        let departed = (0..before.len()).filter(|index| before[*index] && !after[*index]);
        let energy_wh: f64 = departed
            .map(|index| meters.bound_unreported_wh(index, pair[1].start_s))
            .sum();
        energy_wh / sum_capacity_wh(run, &before).max(final_wh).max(1.0)
    });
    shares.sum()
}
