//! Where the time of a response goes: when the hosts pass each phase, and what their cores do.

use super::load::{CORE_STATES, CoreLoad, CoreTicks};
use super::part::POWER_SAMPLES_PER_S;
use nexbridge_scenario::SetpointRow;
use nexbridge_scenario::check::Distribution;

/// A host passes a phase when its power has first made this fraction of its step. Balancing moves a
/// host by a few percent of a step between setpoints, which would hide a phase that ends later.
const PHASES: [(&str, f64); 3] = [
    ("Power starts to move", 0.05),
    ("Half of the step", 0.5),
    ("90% of the step", 0.9),
];
const LAST_PHASE: usize = PHASES.len() - 1;
/// A host whose step is below this fraction of the mean step is down or saturated, and is not timed.
const MIN_STEP_FRACTION: f64 = 0.2;
const SLOWEST_SETPOINT_COUNT: usize = 5;

/// The traces of a host with sites.
pub struct HostTrace {
    pub host_index: usize,
    /// The sum over its batteries, at [`POWER_SAMPLES_PER_S`] from time 0.
    pub power_w: Vec<f64>,
    pub load: CoreLoad,
}

struct SetpointPhases {
    time_s: f64,
    /// Seconds after the setpoint, over the hosts.
    delays_s: [Distribution; PHASES.len()],
    /// Of all hosts, until 90% of them have passed the last phase.
    ticks: CoreTicks,
    last_host_index: usize,
    /// Of the last host, until it has passed the last phase.
    last_host_ticks: CoreTicks,
}

impl SetpointPhases {
    fn get_last_delay_s(&self) -> f64 {
        self.delays_s[LAST_PHASE].max
    }
}

/// Returns Markdown tables of the phases of all changes of the setpoint.
pub fn describe_phases(setpoints: &[SetpointRow], hosts: &[HostTrace]) -> String {
    let mut rows = measure_setpoints(setpoints, hosts);
    let mut text = format!(
        "Hosts' phases over {} setpoints, in seconds until half, 90% and all of the {} hosts have passed.\n",
        rows.len(),
        hosts.len()
    );
    if rows.is_empty() {
        return text;
    }
    text += "\n| Phase | p50 of the setpoints | p99 |\n|---|---|---|\n";
    for (phase_index, (name, _)) in PHASES.iter().enumerate() {
        let selectors: [fn(Distribution) -> f64; 3] =
            [|hosts| hosts.p50, |hosts| hosts.p90, |hosts| hosts.max];
        let columns = selectors.map(|select| {
            build_distribution(rows.iter().map(|row| select(row.delays_s[phase_index])))
        });
        let typical = columns.map(|column| format!("{:.2}", column.p50));
        let slow = columns.map(|column| format!("{:.2}", column.p99));
        text += &format!(
            "| {name} | {} | {} |\n",
            typical.join(", "),
            slow.join(", ")
        );
    }
    rows.sort_by(|left, right| right.get_last_delay_s().total_cmp(&left.get_last_delay_s()));
    let ticks = sum_ticks(rows.iter().map(|row| row.ticks));
    text += &format!(
        "\n| Cores | {} (%) |\n|---|---|\n| All hosts, until 90% of them have made 90% of the step | {} |\n",
        CORE_STATES.join(", "),
        describe_shares(ticks)
    );
    for row in rows.iter().take(SLOWEST_SETPOINT_COUNT) {
        text += &format!(
            "| Host {}, last after {:.2} s for the setpoint at {:.2} s | {} |\n",
            row.last_host_index,
            row.get_last_delay_s(),
            row.time_s,
            describe_shares(row.last_host_ticks)
        );
    }
    text
}

fn measure_setpoints(setpoints: &[SetpointRow], hosts: &[HostTrace]) -> Vec<SetpointPhases> {
    let mut changes = setpoints.to_vec();
    changes.dedup_by_key(|setpoint| setpoint.power);
    let end_times_s = changes.iter().skip(1).map(|setpoint| setpoint.time_s);
    let periods = changes.iter().zip(end_times_s.chain([f64::INFINITY]));
    periods
        .filter_map(|(setpoint, end_s)| measure_setpoint(setpoint.time_s, end_s, hosts))
        .collect()
}

/// A host's step is the change of its power from `time_s` to `end_s`. Returns `None` if no host moves.
fn measure_setpoint(time_s: f64, end_s: f64, hosts: &[HostTrace]) -> Option<SetpointPhases> {
    let first_index = (time_s * POWER_SAMPLES_PER_S) as usize;
    let last_index = (end_s * POWER_SAMPLES_PER_S) as usize;
    let mut steps = Vec::new();
    for host in hosts {
        let last_index = last_index.min(host.power_w.len().checked_sub(1)?);
        let samples_w = host.power_w.get(first_index..=last_index)?;
        steps.push((host, samples_w, samples_w.last()? - samples_w[0]));
    }
    let mean_step_w = steps.iter().map(|step| step.2.abs()).sum::<f64>() / steps.len() as f64;
    let mut passes = Vec::new();
    for (host, samples_w, step_w) in steps {
        if step_w.abs() > MIN_STEP_FRACTION * mean_step_w {
            let delays_s = PHASES.map(|(_, fraction)| {
                let has_passed = |power_w: &f64| (power_w - samples_w[0]) / step_w >= fraction;
                let index = samples_w.iter().position(has_passed);
                let index = first_index + index.expect("the last sample has made the whole step");
                index as f64 / POWER_SAMPLES_PER_S - time_s
            });
            passes.push((host, delays_s));
        }
    }
    let (last_host, last_delays_s) =
        (passes.iter()).max_by(|left, right| left.1[LAST_PHASE].total_cmp(&right.1[LAST_PHASE]))?;
    let delays_s: [_; PHASES.len()] =
        std::array::from_fn(|phase| build_distribution(passes.iter().map(|pass| pass.1[phase])));
    let bulk_end_s = time_s + delays_s[LAST_PHASE].p90;
    let host_ticks = (hosts.iter()).filter_map(|host| host.load.count_ticks(time_s, bulk_end_s));
    let last_end_s = time_s + last_delays_s[LAST_PHASE];
    Some(SetpointPhases {
        time_s,
        delays_s,
        ticks: sum_ticks(host_ticks),
        last_host_index: last_host.host_index,
        last_host_ticks: (last_host.load.count_ticks(time_s, last_end_s)).unwrap_or_default(),
    })
}

fn build_distribution(values: impl Iterator<Item = f64>) -> Distribution {
    Distribution::new(values.collect()).expect("there is at least one value")
}

fn sum_ticks(ticks: impl Iterator<Item = CoreTicks>) -> CoreTicks {
    ticks.fold(CoreTicks::default(), |sum, ticks| {
        std::array::from_fn(|state| sum[state] + ticks[state])
    })
}

fn describe_shares(ticks: CoreTicks) -> String {
    let total: f64 = ticks.iter().sum();
    if total == 0.0 {
        return "not sampled".to_owned();
    }
    ticks
        .map(|tick_count| format!("{:.0}", 100.0 * tick_count / total))
        .join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::Power;

    /// The power ramps from 0 to `step_w` in 0.2 s, from `delay_sample_count` samples after 1 s.
    fn build_host(host_index: usize, delay_sample_count: usize, step_w: f64) -> HostTrace {
        let compute_power_w = |index: usize| {
            step_w * index.saturating_sub(100 + delay_sample_count).min(20) as f64 / 20.0
        };
        let ticks = match host_index {
            7 => [10.0, 0.0, 0.0, 0.0, 90.0, 0.0],
            _ => [10.0, 20.0, 0.0, 0.0, 0.0, 70.0],
        };
        HostTrace {
            host_index,
            power_w: (0..300).map(compute_power_w).collect(),
            load: CoreLoad(vec![(0.0, CoreTicks::default()), (3.0, ticks)]),
        }
    }

    fn build_setpoints() -> [SetpointRow; 2] {
        [1.0, 1.1].map(|time_s| SetpointRow {
            time_s,
            power: Power(1_000_000),
        })
    }

    #[test]
    fn tables_separate_the_tail_and_name_its_host() {
        let delay_sample_counts = [5, 5, 5, 5, 5, 10, 10, 60, 10, 10];
        let hosts = delay_sample_counts.into_iter().enumerate();
        let hosts: Vec<_> = (hosts.map(|(index, delay)| build_host(index, delay, -1e5))).collect();
        let text = describe_phases(&build_setpoints(), &hosts);
        for expected in [
            "over 1 setpoints",
            "| Power starts to move | 0.06, 0.11, 0.61 |",
            "| Half of the step | 0.15, 0.20, 0.70 |",
            "| 90% of the step | 0.23, 0.28, 0.78 |",
            "90% of the step | 10, 18, 0, 0, 9, 63 |",
            "| Host 7, last after 0.78 s for the setpoint at 1.00 s | 10, 0, 0, 0, 90, 0 |",
        ] {
            assert!(text.contains(expected), "{expected} is not in\n{text}");
        }
    }

    #[test]
    fn idle_hosts_are_not_timed() {
        let hosts = [build_host(1, 5, 1e5), build_host(2, 150, 10.0)];
        let text = describe_phases(&build_setpoints(), &hosts);
        assert!(text.contains("| 90% of the step | 0.23, 0.23, 0.23 |"));
        let text = describe_phases(&build_setpoints(), &[build_host(1, 5, 0.0)]);
        assert!(text.contains("over 0 setpoints"), "{text}");
    }
}
