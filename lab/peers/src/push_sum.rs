//! Textbook push-sum dispatch on virtual time: one exchange per round, with each change of the
//! setpoint injected as mass. It neither masks nor balances.

use crate::mixing::{Mixer, MixingRule};
use crate::traces::{BatteryWrite, build_traces};
use nexbridge_scenario::{Scenario, Traces};
use nexbridge_types::{Instant, Power};
use std::time::Duration;

#[derive(Clone, Debug, clap::Parser)]
pub struct PushSumOptions {
    /// Time between exchanges; it must exceed the one-way delay and fit the inverter's revert timer
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(10..=1500))]
    pub round_ms: u64,
    /// Number of sites that share the injection; the default is that of 3 gateways with 16 links each
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..))]
    pub entry_site_count: u32,
    /// Determines the losses
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Every site delivers its capacity times its ratio of command to capacity, within its limits.
pub fn simulate_push_sum(scenario: &Scenario, options: &PushSumOptions) -> anyhow::Result<Traces> {
    crate::ensure_no_faults(scenario)?;
    let (sites, settings) = (&scenario.sites, &scenario.settings);
    let delay_ms = (settings.round_trip_ms + settings.jitter_ms) / 2.0;
    anyhow::ensure!(
        delay_ms <= options.round_ms as f64,
        "--round-ms {} is less than the one-way delay of {delay_ms} ms",
        options.round_ms
    );
    let capacities = sites.iter().map(|site| site.nameplate.capacity.0 as f64);
    let masses = capacities.map(|capacity| [0.0, capacity]).collect();
    let mut mixer = Mixer::new(scenario, MixingRule::Uniform, masses, options.seed);
    let entry_count = sites.len().min(options.entry_site_count as usize);
    let mut setpoints = scenario.setpoints.iter().peekable();
    let (mut command, mut writes) = (Power::ZERO, Vec::new());
    for time_ms in (0..(settings.duration_s * 1e3) as u64).step_by(options.round_ms as usize) {
        let time_s = time_ms as f64 / 1e3;
        while let Some(setpoint) = setpoints.next_if(|setpoint| setpoint.time_s <= time_s) {
            let share_w = (setpoint.power - command).0 as f64 / entry_count as f64;
            for entry_index in 0..entry_count {
                mixer.inject_value(entry_index * sites.len() / entry_count, share_w);
            }
            command = setpoint.power;
        }
        mixer.run_exchange(time_s);
        let time = Instant(time_ms * 1_000) + Duration::from_secs_f64(delay_ms / 1e3);
        writes.extend(sites.iter().enumerate().map(|(site_index, site)| {
            let nameplate = site.nameplate;
            let power = Power((nameplate.capacity.0 as f64 * mixer.get_ratio(site_index)) as i64);
            BatteryWrite {
                time,
                site_index,
                power: power.clamp(-nameplate.max_charge, nameplate.max_discharge),
            }
        }));
    }
    let setpoints = scenario.setpoints.clone();
    Ok(build_traces(scenario, Instant(0), writes, setpoints))
}
