//! Measures the control law on the fleet model of the tests, and prints one table row per seed.

#[path = "../tests/fleet/model/mod.rs"]
mod model;

use anyhow::Context;
use clap::Parser;
use model::{Fleet, InitialCharge, MeshTiming, SETPOINT_PERIOD_S, generate_sites};
use nexbridge_types::{Energy, Nameplate, Power};
use rand::{Rng, SeedableRng};
use std::path::{Path, PathBuf};

#[derive(Parser)]
#[command(allow_negative_numbers = true)]
struct Options {
    #[arg(long, default_value_t = 4000)]
    sites: usize,
    /// Initial levels are uniform within this many points of 50%. Without it, every site starts at most
    /// 36 s from the band.
    #[arg(long)]
    spread: Option<f64>,
    /// Amplitude of the commands, in W per Wh of fleet capacity. 0.02 is 180 MW at 4,000 sites.
    #[arg(long, default_value_t = 0.02)]
    amplitude: f64,
    /// CSV of `time_s,signal` at 2 s, from -1 to 1. Without it the signal is uniformly random.
    #[arg(long)]
    signal: Option<PathBuf>,
    /// CSV of `capacity_kwh,max_charge_kw,max_discharge_kw` to draw the sites from.
    #[arg(long)]
    batteries: Option<PathBuf>,
    #[arg(long, default_value_t = 40_000)]
    max_duration_s: usize,
    #[arg(long, default_value_t = MeshTiming::default().delay_epoch_count)]
    delay_epochs: usize,
    #[arg(long, default_value_t = MeshTiming::default().switch_deviation_s)]
    switch_deviation_s: f64,
    #[arg(long, default_value_t = MeshTiming::default().straggler_probability)]
    straggler_probability: f64,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
}

fn read_table(path: Option<&Path>) -> anyhow::Result<Vec<Vec<f64>>> {
    let Some(path) = path else {
        return Ok(Vec::new());
    };
    csv::Reader::from_path(path)
        .and_then(|mut reader| reader.deserialize().collect())
        .with_context(|| format!("cannot read {}", path.display()))
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let signal = read_table(options.signal.as_deref())?;
    let nameplates: Vec<_> = (read_table(options.batteries.as_deref())?.iter())
        .map(|row| Nameplate {
            capacity: Energy((row[0] * 1e3) as i64),
            max_charge: Power((row[1] * 1e3) as i64),
            max_discharge: Power((row[2] * 1e3) as i64),
        })
        .collect();
    let initial_charge = options
        .spread
        .map_or(InitialCharge::SecondsFromBand(36.0), |spread| {
            InitialCharge::Percent(50.0 - spread..=50.0 + spread)
        });
    let timing = MeshTiming {
        delay_epoch_count: options.delay_epochs,
        switch_deviation_s: options.switch_deviation_s,
        straggler_probability: options.straggler_probability,
    };
    println!(
        "seed central_s allowed_s entry_s balance_s throughput_ratio peak_error late_setpoints setpoints p99_response_s max_response_s violations"
    );
    for seed in 0..options.seeds {
        let sites = generate_sites(options.sites, &nameplates, &initial_charge, seed);
        let capacity: Energy = sites
            .iter()
            .map(|site| site.battery.nameplate.capacity)
            .sum();
        let mut fleet = Fleet::new(&sites, timing, seed);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        for time_s in (0..options.max_duration_s).step_by(SETPOINT_PERIOD_S) {
            let value = signal
                .get(time_s / 2)
                .map_or_else(|| rng.random_range(-1.0..1.0), |row| row[1]);
            fleet.run_setpoint(Power(
                (value * options.amplitude * capacity.0 as f64) as i64,
            ));
            if time_s > fleet.measurement.balance_time_s + 1200 {
                break;
            }
        }
        let figures = &fleet.measurement;
        let (central_s, allowed_s) = figures
            .compute_balance_deadline()
            .unwrap_or((f64::NAN, f64::NAN));
        println!(
            "{seed} {:.0} {:.0} {} {} {:.3} {:.2} {} {} {:.2} {:.2} {}",
            central_s,
            allowed_s,
            figures
                .entry_time_s
                .map_or(f64::NAN, |time_s| time_s as f64),
            figures.balance_time_s + 1,
            figures.get_throughput_ratio().unwrap_or(f64::NAN),
            figures.get_peak_error(),
            figures
                .setpoints
                .iter()
                .filter(|record| record.peak_error > 1.0)
                .count(),
            figures.setpoints.len(),
            figures.get_response_time_s(0.99),
            figures.get_response_time_s(1.0),
            figures.violation_count,
        );
    }
    Ok(())
}
