//! The power that ramp-limited inverters still deliver after their sites have stopped or been cut off.

use super::Run;
use super::ramp::{RAMP_MARGIN_S, get_rate_w_per_s};

/// Returns the charge and the discharge power of such sites at `time_s`, with their signs. Each counts with
/// its recorded power, up to what remains of a ramp to 0 W that starts `RAMP_MARGIN_S` after the fault.
pub(super) fn compute_stopping_powers_w(run: &Run, time_s: f64) -> (f64, f64) {
    let site_indexes = 0..run.scenario.inverters.len();
    site_indexes
        .filter_map(|site_index| compute_site_power_w(run, site_index, time_s))
        .fold((0.0, 0.0), |(charge_w, discharge_w), power_w| {
            (charge_w + power_w.min(0.0), discharge_w + power_w.max(0.0))
        })
}

/// Returns the part of `error_w` that the stopping inverters do not explain.
pub(super) fn subtract_stopping_power_w(run: &Run, time_s: f64, error_w: f64) -> f64 {
    let (charge_w, discharge_w) = compute_stopping_powers_w(run, time_s);
    error_w - error_w.clamp(charge_w, discharge_w)
}

fn compute_site_power_w(run: &Run, site_index: usize, time_s: f64) -> Option<f64> {
    let rate_w_per_s = Some(get_rate_w_per_s(run, site_index)).filter(|rate| rate.is_finite())?;
    let outage =
        (run.topology.outages[site_index].iter()).find(|outage| outage.contains(&time_s))?;
    let ramp_start_s = time_s.min(outage.start + RAMP_MARGIN_S);
    let initial_w = interpolate_power_w(run, site_index, ramp_start_s)?;
    let change_w = rate_w_per_s * (time_s - ramp_start_s);
    let remaining_w = initial_w - initial_w.clamp(-change_w, change_w);
    let power_w = interpolate_power_w(run, site_index, time_s)?;
    Some(power_w.clamp(remaining_w.min(0.0), remaining_w.max(0.0)))
}

fn interpolate_power_w(run: &Run, site_index: usize, time_s: f64) -> Option<f64> {
    let earlier = run.get_snapshots(0.0, time_s).last()?;
    let earlier_w = earlier.rows[site_index].power_w;
    let later = run.get_snapshots(time_s.next_up(), f64::INFINITY).first();
    Some(later.map_or(earlier_w, |later| {
        let fraction = (time_s - earlier.time_s) / (later.time_s - earlier.time_s);
        earlier_w + fraction * (later.rows[site_index].power_w - earlier_w)
    }))
}
