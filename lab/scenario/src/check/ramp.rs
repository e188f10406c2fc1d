//! P1's deadlines, which grow if the inverters' ramp limits alone use most of them.

use super::{DISPATCH_DEADLINE_S, Run};

/// The fleet has this much longer than its ramp limits need.
const RAMP_MARGIN_S: f64 = 3.0;
const BISECTION_COUNT: usize = 30;

/// One inverter, from its last recorded power.
struct Ramp {
    power_w: f64,
    rate_w_per_s: f64,
    /// The powers that it may move to. Both are 0 W unless its site is connected.
    lowest_w: f64,
    highest_w: f64,
    is_connected: bool,
}

impl Ramp {
    /// The power after `duration_s` on the way to `target_w`.
    fn predict_power_w(&self, target_w: f64, duration_s: f64) -> f64 {
        let max_change_w = self.rate_w_per_s * duration_s;
        self.power_w + (target_w - self.power_w).clamp(-max_change_w, max_change_w)
    }

    fn compute_time_s(&self, target_w: f64) -> f64 {
        (target_w - self.power_w).abs() / self.rate_w_per_s
    }
}

/// Empty if the inverters are ideal.
fn list_ramps(run: &Run, time_s: f64) -> Vec<Ramp> {
    let snapshot = run.get_snapshots(0.0, time_s).last();
    let Some(snapshot) = snapshot.filter(|_| run.has_field_inverters) else {
        return Vec::new();
    };
    let connected = run.topology.get_segment(time_s).expand_connected();
    let sites = run.list_limited_sites(time_s);
    let ramps = connected
        .into_iter()
        .enumerate()
        .map(|(index, is_connected)| {
            let rating_w = run.scenario.sites[index].nameplate.get_rating().0.max(1) as f64;
            let limits = sites[index].nameplate;
            let fraction = f64::from(u8::from(is_connected));
            Ramp {
                power_w: snapshot.rows[index].power_w,
                rate_w_per_s: run.scenario.inverters[index].ramp_limit_percent_per_s / 100.0
                    * rating_w,
                lowest_w: -fraction * limits.max_charge.0 as f64,
                highest_w: fraction * limits.max_discharge.0 as f64,
                is_connected,
            }
        });
    ramps.collect()
}

/// Returns the time that the summed power has for the setpoint change or fault event at `cause_s`.
pub(super) fn compute_deadline_s(run: &Run, cause_s: f64) -> f64 {
    compute_ramp_time_s(run, cause_s, DISPATCH_DEADLINE_S - RAMP_MARGIN_S) + RAMP_MARGIN_S
}

/// Returns the time that the ramp limits need from `cause_s`, and at least `min_time_s`.
///
/// They need the least time in which any split of the command is reachable, so a slow inverter
/// extends it only if the others cannot cover for it.
pub(super) fn compute_ramp_time_s(run: &Run, cause_s: f64, min_time_s: f64) -> f64 {
    let ramps = list_ramps(run, cause_s);
    let expected_w = (run.expected)
        .clamp_command(cause_s, run.get_command_w(cause_s))
        .required_w;
    let is_reachable = |duration_s: f64| {
        let sum_powers_w = |get_target_w: fn(&Ramp) -> f64| -> f64 {
            (ramps.iter())
                .map(|ramp| ramp.predict_power_w(get_target_w(ramp), duration_s))
                .sum()
        };
        let mut lowest_w = sum_powers_w(|ramp| ramp.lowest_w);
        let mut highest_w = sum_powers_w(|ramp| ramp.highest_w);
        // Under a cap, no inverter has a share with which it could oppose the command for a slower one.
        if run.get_cap_w(cause_s).is_some() {
            let idle_w = sum_powers_w(|_| 0.0);
            lowest_w = if expected_w >= 0.0 { idle_w } else { lowest_w };
            highest_w = if expected_w <= 0.0 { idle_w } else { highest_w };
        }
        (lowest_w..=highest_w).contains(&expected_w)
    };
    let full_times_s = (ramps.iter()).flat_map(|ramp| {
        [ramp.lowest_w, ramp.highest_w].map(|limit_w| ramp.compute_time_s(limit_w))
    });
    let mut low_s = min_time_s;
    let mut high_s = full_times_s.fold(low_s, f64::max);
    for _ in 0..BISECTION_COUNT {
        let middle_s = f64::midpoint(low_s, high_s);
        if is_reachable(middle_s) {
            high_s = middle_s;
        } else {
            low_s = middle_s;
        }
    }
    high_s
}

/// Returns the time in which the sites that are not connected at `cause_s` must reach zero net power.
pub(super) fn compute_idle_deadline_s(run: &Run, cause_s: f64) -> f64 {
    (list_ramps(run, cause_s).iter())
        .filter(|ramp| !ramp.is_connected)
        .map(|ramp| ramp.compute_time_s(0.0) + RAMP_MARGIN_S)
        .fold(DISPATCH_DEADLINE_S, f64::max)
}
