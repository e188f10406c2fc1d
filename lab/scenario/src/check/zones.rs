//! No zone's net power exceeds its limits.
//!
//! The manifest's limits always bind. One of the operator binds from its deadline, and from the first status that calls
//! it delivered, until the operator raises it.

use super::circulation::{ROUNDING_W_PER_SITE, compute_ringing_power_w};
use super::conditions::compute_stop_time_s;
use super::expected::RESERVE_POINTS;
use super::samples::slice_by_time;
use super::{DISPATCH_DEADLINE_S, Figures, Rule, Run};
use crate::FaultAction;
use crate::traces::ZonePowerRow;
use nexbridge_types::limit::LimitKind;
use nexbridge_types::zone::{Direction, ZoneId};
use std::collections::BTreeMap;
use std::ops::Range;

/// An inverter that no site drives has at most this multiple of its offset.
const IDLE_OFFSET_MULTIPLE: f64 = 1.01;
/// No site knows the offset of a field inverter to less than this share of its rating, so no lower limit can hold.
const OFFSET_ERROR_SHARE: f64 = 0.001;

struct Bound {
    period: Range<f64>,
    limit_w: f64,
    reason: &'static str,
}

/// By zone, the indexes of its sites, with those of the zones within it.
fn list_zone_sites(run: &Run) -> BTreeMap<ZoneId, Vec<usize>> {
    let (zoning, mut sites) = (&run.scenario.zoning, BTreeMap::<_, Vec<_>>::new());
    for (index, site) in run.scenario.sites.iter().enumerate() {
        for (id, _) in (zoning.zones).iterate_path(zoning.site_zones.get(&site.id).copied()) {
            sites.entry(id).or_default().push(index);
        }
    }
    sites
}

/// Returns the rows of `zone_power.csv` or, without that file, the sums of `batteries.csv`.
fn list_samples(
    run: &Run,
    zone_sites: &BTreeMap<ZoneId, Vec<usize>>,
) -> BTreeMap<ZoneId, Vec<ZonePowerRow>> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for row in &run.traces.zone_power {
        samples.entry(row.zone_id).or_default().push(*row);
    }
    for (&zone_id, site_indexes) in zone_sites {
        let rows = run.snapshots.iter().map(|snapshot| {
            let (time_s, power_w) = (snapshot.time_s, snapshot.sum_power_w(site_indexes));
            ZonePowerRow {
                time_s,
                end_s: time_s,
                zone_id,
                min_power_w: power_w,
                max_power_w: power_w,
            }
        });
        samples.entry(zone_id).or_insert_with(|| rows.collect());
    }
    samples
}

fn list_bounds(run: &Run, zone_id: ZoneId, direction: Direction) -> Vec<Bound> {
    let zone = run.scenario.zoning.zones[&zone_id];
    let mut bounds = Vec::from_iter(zone.limits[direction as usize].map(|limit| Bound {
        period: 0.0..f64::INFINITY,
        limit_w: limit.0 as f64,
        reason: "is in the manifest",
    }));
    let kind = LimitKind::Zone(zone.name, direction);
    let rows = Vec::from_iter(run.traces.zone_limits.iter().filter(|row| row.kind == kind));
    for (index, row) in rows.iter().enumerate() {
        let Some(limit) = row.power else { continue };
        let raise =
            (rows[index..].iter()).find(|later| later.power.is_none_or(|later| later > limit));
        let end_s = raise.map_or(f64::INFINITY, |row| row.time_s);
        let deliveries = slice_by_time(
            &run.traces.zone_deliveries,
            row.time_s.next_up(),
            end_s,
            |row| row.time_s,
        );
        let delivery = (deliveries.iter())
            .find(|row| (row.zone_id, row.direction, row.limit_w) == (zone_id, direction, limit.0));
        let starts_s = [
            (run.find_limit_deadline_s(row.time_s), "had its deadline"),
            (delivery.map(|row| row.time_s), "was delivered"),
        ];
        bounds.extend(starts_s.into_iter().filter_map(|(start_s, reason)| {
            Some(Bound {
                period: start_s?..end_s,
                limit_w: limit.0 as f64,
                reason,
            })
        }));
    }
    bounds
}

/// Returns the power in the direction of `sign` that no site can prevent at `time_s`: that of a battery which ignores
/// its setpoint, the offset of an inverter that no site drives or can cancel, and the overshoot of a step toward 0 W.
fn compute_uncontrolled_power_w(run: &Run, site_indexes: &[usize], sign: f64, time_s: f64) -> f64 {
    let snapshots = run.get_snapshots(time_s - 1.0, time_s + 1.0);
    let stop_time_s = compute_stop_time_s(run.scenario);
    let compute_site_power_w = |&index: &usize| {
        let site = &run.scenario.sites[index];
        let mut faults = (run.traces.faults.iter()).filter(|fault| {
            (fault.time_s..fault.get_end_s() + DISPATCH_DEADLINE_S + stop_time_s).contains(&time_s)
                && fault.nodes.contains(&site.id)
        });
        let is_stuck = faults.clone().any(|fault| {
            fault.action == FaultAction::BatteryIgnore
                && time_s < fault.get_end_s() + 1.0 + stop_time_s
        });
        if is_stuck {
            return (snapshots
                .iter()
                .map(|snapshot| sign * snapshot.rows[index].power_w))
            .fold(0.0, f64::max);
        }
        let is_idle = faults.next().is_some()
            || run
                .changes
                .first()
                .is_none_or(|first| time_s < first.time_s + DISPATCH_DEADLINE_S);
        let offset_w =
            (run.scenario.get_inverter(index)).compute_steady_power(&site.nameplate, 0.0);
        // Only a setpoint in the opposite direction cancels an offset.
        let opposite_rating = if sign > 0.0 {
            site.nameplate.max_charge
        } else {
            site.nameplate.max_discharge
        };
        let end_percent = if sign > 0.0 { 100.0 } else { 0.0 };
        let is_blocked = opposite_rating.0 == 0
            || (snapshots.iter()).any(|snapshot| {
                (snapshot.rows[index].soc_percent - end_percent).abs() <= RESERVE_POINTS
            });
        f64::from(is_idle || is_blocked) * IDLE_OFFSET_MULTIPLE * (sign * offset_w).max(0.0)
    };
    site_indexes.iter().map(compute_site_power_w).sum::<f64>()
        + compute_ringing_power_w(run, site_indexes.iter().copied(), time_s, Some(sign))
}

pub(super) fn check_zones(run: &Run, figures: &mut Figures) -> Rule {
    let mut rule = Rule::new("zone_limits", "no zone had a limit");
    let zone_sites = list_zone_sites(run);
    let mut peak_percent = None;
    for (zone_id, samples) in list_samples(run, &zone_sites) {
        let Some(site_indexes) = zone_sites.get(&zone_id) else {
            rule.expect(false, || {
                format!(
                    "zone_power.csv has the zone {}, which has no site",
                    zone_id.0
                )
            });
            continue;
        };
        let name = run.scenario.zoning.zones[&zone_id].name;
        let rounding_w = ROUNDING_W_PER_SITE * site_indexes.len() as f64;
        let ratings_w = (site_indexes.iter())
            .map(|index| run.scenario.sites[*index].nameplate.get_rating().0 as f64);
        let min_limit_w =
            f64::from(run.has_field_inverters) * OFFSET_ERROR_SHARE * ratings_w.sum::<f64>();
        for (direction, sign) in Direction::ALL.into_iter().zip([1.0, -1.0]) {
            let bounds = list_bounds(run, zone_id, direction);
            for sample in &samples {
                let (time_s, power_w) = (
                    sample.time_s,
                    (sign * sample.min_power_w).max(sign * sample.max_power_w),
                );
                let binding = (bounds.iter()).filter(|bound| {
                    bound.period.start <= time_s && sample.end_s < bound.period.end
                });
                let Some(bound) =
                    binding.min_by(|left, right| left.limit_w.total_cmp(&right.limit_w))
                else {
                    continue;
                };
                if bound.limit_w > 0.0 {
                    peak_percent = Some(f64::max(
                        peak_percent.unwrap_or(0.0),
                        100.0 * power_w / bound.limit_w,
                    ));
                }
                let excess_w = power_w - bound.limit_w.max(min_limit_w) - rounding_w;
                let is_kept = excess_w <= 0.0
                    || excess_w <= compute_uncontrolled_power_w(run, site_indexes, sign, time_s);
                rule.expect_during((time_s, sample.end_s), is_kept, || {
                    format!(
                        "the {direction} of the zone {name} is {power_w:.0} W at {time_s:.2} s, but the limit of {:.0} W {} from {:.2} s",
                        bound.limit_w, bound.reason, bound.period.start
                    )
                });
            }
        }
    }
    let name = "Peak power of a zone, % of its limit";
    (figures.other)
        .extend(peak_percent.map(|percent| (name.to_owned(), (percent * 10.0).round() / 10.0)));
    rule
}
