//! P2: the sites of a balanced fleet do not charge each other.
//!
//! Throughput is the absolute net power plus the circulating power. The net power steps with the
//! setpoints, so it is integrated from `power.csv`. Only the circulating power comes from the
//! snapshots, which are too sparse to place a step.

use super::Rule;
use super::group::Group;
use super::samples::{Snapshot, slice_by_time};
use super::timing::TRANSIENT_S;

const DELAY_S: f64 = 600.0;
const WINDOW_S: f64 = 300.0;
const MIN_SAMPLE_COUNT: usize = 30;
const MAX_RATIO: f64 = 1.02;

/// `snapshots` start with the entry into the band.
pub(super) fn check_throughput(group: &Group, snapshots: &[Snapshot], rule: &mut Rule) {
    let from_s = snapshots[0].time_s + DELAY_S;
    let snapshots = slice_by_time(snapshots, from_s, f64::INFINITY, |snapshot| snapshot.time_s);
    // The throughput from the first snapshot to each snapshot.
    let mut sums_ws = vec![0.0];
    for pair in snapshots.windows(2) {
        let moved_w = measure_throughput_w(group, &pair[0], pair[1].time_s);
        sums_ws.push(sums_ws[sums_ws.len() - 1] + moved_w * (pair[1].time_s - pair[0].time_s));
    }
    for (start_index, snapshot) in snapshots.iter().enumerate() {
        let start_s = snapshot.time_s;
        let end_index = snapshots
            .partition_point(|other| other.time_s < start_s + WINDOW_S)
            .max(start_index + MIN_SAMPLE_COUNT);
        let Some(&Snapshot { time_s: end_s, .. }) = snapshots.get(end_index) else {
            break;
        };
        let moved_w = (sums_ws[end_index] - sums_ws[start_index]) / (end_s - start_s);
        // The power in the window follows the commands of a window that is up to `TRANSIENT_S` earlier.
        let command_w = compute_mean_command_w(group, start_s, end_s).max(compute_mean_command_w(
            group,
            start_s - TRANSIENT_S,
            end_s - TRANSIENT_S,
        ));
        let max_moved_w = MAX_RATIO * command_w + group.run.tolerance.floor_w;
        rule.expect(moved_w <= max_moved_w, || {
            format!("{} moved a mean of {moved_w:.0} W for a command of {command_w:.0} W in the 5 minutes from {start_s} s", group.format_name())
        });
    }
}

/// The mean sum of the sites' absolute power from `snapshot` until `end_s`.
fn measure_throughput_w(group: &Group, snapshot: &Snapshot, end_s: f64) -> f64 {
    let powers_w = (group.site_indexes.iter()).map(|index| snapshot.rows[*index].power_w);
    let sampled_w: f64 = powers_w.clone().map(f64::abs).sum();
    let samples = group.run.get_power(snapshot.time_s, end_s.next_down());
    if !group.holds_command || samples.is_empty() {
        return sampled_w;
    }
    let circulating_w = sampled_w - powers_w.sum::<f64>().abs();
    let net_powers_w = samples.iter().map(|sample| sample.total_power_w.abs());
    circulating_w + net_powers_w.sum::<f64>() / samples.len() as f64
}

/// The mean absolute command in the interval.
fn compute_mean_command_w(group: &Group, start_s: f64, end_s: f64) -> f64 {
    let commands = group.list_commands(start_s, end_s).into_iter();
    let energies_ws = commands.map(|(duration_s, command_w)| duration_s * command_w.abs());
    energies_ws.sum::<f64>() / (end_s - start_s)
}
