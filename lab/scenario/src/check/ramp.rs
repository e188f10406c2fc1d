//! P1's deadline, which grows if the inverters' ramp limits alone use most of it.

use super::{DISPATCH_DEADLINE_S, Run};

/// The fleet has this much longer than its ramp limits need.
const RAMP_MARGIN_S: f64 = 3.0;
const BISECTION_COUNT: usize = 40;

/// Returns the time that the fleet has for the setpoint change or fault event at `cause_s`. Each inverter
/// ramps from its last recorded power to its capacity share.
pub(super) fn compute_deadline_s(run: &Run, cause_s: f64) -> f64 {
    if run.scenario.inverters.is_empty() {
        return DISPATCH_DEADLINE_S;
    }
    let Some(snapshot) = run.get_snapshots(0.0, cause_s).last() else {
        return DISPATCH_DEADLINE_S;
    };
    let powers_w = snapshot.rows.iter().map(|row| row.power_w);
    let shares_w = powers_w.zip(compute_shares_w(run, cause_s));
    let devices = run.scenario.sites.iter().zip(&run.scenario.inverters);
    let ramp_times_s = shares_w
        .zip(devices)
        .map(|((before_w, after_w), (site, inverter))| {
            let rating_w = site.nameplate.get_rating().0 as f64;
            (after_w - before_w).abs() / (inverter.ramp_limit_percent_per_s / 100.0 * rating_w)
        });
    (ramp_times_s.fold(0.0, f64::max) + RAMP_MARGIN_S).max(DISPATCH_DEADLINE_S)
}

/// Splits the command at `time_s` by capacity among the connected sites, within their limits.
fn compute_shares_w(run: &Run, time_s: f64) -> Vec<f64> {
    let connected = run.topology.get_segment(time_s).expand_connected();
    let list_shares_w = |c_rate: f64| {
        let sites = run.effective_sites.iter().zip(&connected);
        sites.map(move |(site, is_connected)| {
            let nameplate = site.nameplate;
            let share_w = (c_rate * nameplate.capacity.0 as f64)
                .max(-nameplate.max_charge.0 as f64)
                .min(nameplate.max_discharge.0 as f64);
            f64::from(u8::from(*is_connected)) * share_w
        })
    };
    let (command_w, mut low, mut high) = (run.get_command_w(time_s), -100.0, 100.0);
    for _ in 0..BISECTION_COUNT {
        let middle = f64::midpoint(low, high);
        if list_shares_w(middle).sum::<f64>() < command_w {
            low = middle;
        } else {
            high = middle;
        }
    }
    list_shares_w(high).collect()
}
