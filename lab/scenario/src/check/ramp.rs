//! P1's deadlines, which grow if the inverters' ramp limits alone use most of them.

use super::stopping::subtract_stopping_power_w;
use super::{DISPATCH_DEADLINE_S, Run};

/// The fleet has this much longer than its ramp limits need.
pub(super) const RAMP_MARGIN_S: f64 = 3.0;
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

pub(super) fn get_rate_w_per_s(run: &Run, site_index: usize) -> f64 {
    let rating_w = run.scenario.sites[site_index]
        .nameplate
        .get_rating()
        .0
        .max(1) as f64;
    run.scenario.inverters[site_index].ramp_limit_percent_per_s / 100.0 * rating_w
}

/// Returns the distance from `expected_w` to the nearest sum that `ramps` can reach in `duration_s`.
fn compute_least_error_w(ramps: &[Ramp], expected_w: f64, duration_s: f64) -> f64 {
    let sum_powers_w = |get_target_w: fn(&Ramp) -> f64| -> f64 {
        (ramps.iter())
            .map(|ramp| ramp.predict_power_w(get_target_w(ramp), duration_s))
            .sum()
    };
    (sum_powers_w(|ramp| ramp.lowest_w) - expected_w)
        .max(expected_w - sum_powers_w(|ramp| ramp.highest_w))
        .max(0.0)
}

fn get_required_w(run: &Run, time_s: f64) -> f64 {
    (run.expected)
        .clamp_command(time_s, run.get_command_w(time_s))
        .required_w
}

/// Empty if the inverters are ideal.
fn list_ramps(run: &Run, time_s: f64) -> Vec<Ramp> {
    let snapshot = run.get_snapshots(0.0, time_s).last();
    let Some(snapshot) = snapshot.filter(|_| !run.scenario.inverters.is_empty()) else {
        return Vec::new();
    };
    let connected = run.topology.get_segment(time_s).expand_connected();
    let ramps = connected
        .into_iter()
        .enumerate()
        .map(|(index, is_connected)| {
            let limits = run.effective_sites[index].nameplate;
            let fraction = f64::from(u8::from(is_connected));
            Ramp {
                power_w: snapshot.rows[index].power_w,
                rate_w_per_s: get_rate_w_per_s(run, index),
                lowest_w: -fraction * limits.max_charge.0 as f64,
                highest_w: fraction * limits.max_discharge.0 as f64,
                is_connected,
            }
        });
    ramps.collect()
}

/// Returns the time that the summed power has for the setpoint change or fault event at `cause_s`.
///
/// The ramp limits need the least time in which any split of the command is reachable, so a slow
/// inverter extends the deadline only if the others cannot cover for it.
pub(super) fn compute_deadline_s(run: &Run, cause_s: f64) -> f64 {
    let ramps = list_ramps(run, cause_s);
    let expected_w = get_required_w(run, cause_s);
    let full_times_s = (ramps.iter()).flat_map(|ramp| {
        [ramp.lowest_w, ramp.highest_w].map(|limit_w| ramp.compute_time_s(limit_w))
    });
    let mut low_s = DISPATCH_DEADLINE_S - RAMP_MARGIN_S;
    let mut high_s = full_times_s.fold(low_s, f64::max);
    for _ in 0..BISECTION_COUNT {
        let middle_s = f64::midpoint(low_s, high_s);
        if compute_least_error_w(&ramps, expected_w, middle_s) == 0.0 {
            high_s = middle_s;
        } else {
            low_s = middle_s;
        }
    }
    high_s + RAMP_MARGIN_S
}

/// Returns the time in which the sites that are not connected at `cause_s` must reach zero net power.
pub(super) fn compute_idle_deadline_s(run: &Run, cause_s: f64) -> f64 {
    (list_ramps(run, cause_s).iter())
        .filter(|ramp| !ramp.is_connected)
        .map(|ramp| ramp.compute_time_s(0.0) + RAMP_MARGIN_S)
        .fold(DISPATCH_DEADLINE_S, f64::max)
}

/// Returns the time by which an excursion that follows `cause_s` must end.
///
/// A changed setpoint that precedes the deadline starts its own, if ramp limits extend either of the two
/// and the fleet has kept up with its ramps until then.
pub(super) fn find_excursion_deadline_s(run: &Run, cause_s: f64) -> f64 {
    let (mut start_s, mut deadline_s) = (cause_s, compute_deadline_s(run, cause_s));
    let first_index = run
        .changes
        .partition_point(|change| change.time_s <= cause_s);
    for change in &run.changes[first_index..] {
        let next_deadline_s = compute_deadline_s(run, change.time_s);
        let is_extended = deadline_s.max(next_deadline_s) > DISPATCH_DEADLINE_S + 1e-3;
        // No progress is due within the margin, so only the first setpoint may follow that soon.
        let has_kept_up = if change.time_s - start_s <= RAMP_MARGIN_S {
            start_s == cause_s
        } else {
            has_followed_ramps(run, start_s, change.time_s)
        };
        if change.time_s > start_s + deadline_s || !is_extended || !has_kept_up {
            break;
        }
        deadline_s = next_deadline_s.max(start_s + deadline_s - change.time_s);
        start_s = change.time_s;
    }
    start_s + deadline_s
}

/// Whether the power at `end_s` is as near to the command of `start_s` as ramps get that start `RAMP_MARGIN_S` late.
fn has_followed_ramps(run: &Run, start_s: f64, end_s: f64) -> bool {
    let expected_w = get_required_w(run, start_s);
    let ramps = list_ramps(run, start_s);
    let least_error_w = compute_least_error_w(&ramps, expected_w, end_s - start_s - RAMP_MARGIN_S);
    let range = (run.expected).clamp_command(start_s, run.get_command_w(start_s));
    run.get_power(start_s, end_s.next_down())
        .last()
        .is_some_and(|sample| {
            let error_w = sample.total_power_w - range.get_nearest_w(sample.total_power_w);
            subtract_stopping_power_w(run, sample.time_s, error_w).abs()
                <= least_error_w + run.tolerance.compute_w(sample.time_s, expected_w)
        })
}
