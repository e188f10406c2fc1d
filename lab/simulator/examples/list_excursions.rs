//! Simulates one run, and lists its faults, its slow setpoints and each period in which power is outside the tolerance.
//!
//! Usage: `list_excursions SOURCE SEED [NAME=VALUE]...`.
//! `SOURCE` is a workload, the campaign `general` or `inverters`, or a scenario directory. `sites`, `peak_mw`,
//! `duration` and `fault_period` change a workload. `grid_meter` is `true` or `false`, `end` stops the run early,
//! `save` names a directory for its scenario,
//! and `log=START-END` prints the initiators' log and the power between two times.

use anyhow::{Context, Result, bail};
use nexbridge_scenario::traces::PowerRow;
use nexbridge_scenario::{Scenario, Verdict, Workload, check_promises, generate_scenario};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};
use std::collections::HashMap;

const TOLERANCE: f64 = 0.01;
const SETTLING_TIME_S: f64 = 0.3;
const MAX_LISTED_NODE_COUNT: usize = 8;

struct Logger;

impl log::Log for Logger {
    fn enabled(&self, metadata: &log::Metadata) -> bool {
        metadata.target().starts_with("nexbridge_protocol::rounds")
    }

    fn log(&self, record: &log::Record) {
        if self.enabled(record.metadata()) {
            println!("    {}", record.args());
        }
    }

    fn flush(&self) {}
}

fn load_scenario(source: &str, seed: u64, options: &HashMap<&str, &str>) -> Result<Scenario> {
    let Ok(workload) = source.parse::<Workload>() else {
        return match source {
            "general" => generate_random_scenario(Campaign::General, seed),
            "inverters" => generate_random_scenario(Campaign::Inverters, seed),
            directory => Ok(Scenario::load(directory.as_ref())?),
        };
    };
    let site_count = options.get("sites").unwrap_or(&"1000").parse()?;
    let mut generator_options = workload.build_options(site_count, seed);
    if let Some(duration_s) = options.get("duration") {
        generator_options.settings.duration_s = duration_s.parse()?;
    }
    if let Some(period_s) = options.get("fault_period") {
        generator_options.fault_period_s = period_s.parse()?;
    }
    if let Some(peak_mw) = options.get("peak_mw") {
        generator_options.peak_mw = Some(peak_mw.parse()?);
    }
    Ok(generate_scenario(&generator_options)?)
}

/// Returns the power as a percentage beyond the command, or `None` within the tolerance or the settling time.
fn compute_excess_percent(scenario: &Scenario, row: &PowerRow) -> Option<f64> {
    let setpoint = (scenario.setpoints.iter()).rfind(|setpoint| setpoint.time_s <= row.time_s)?;
    let excess = row.total_power_w / setpoint.power.0 as f64 - 1.0;
    (excess.abs() > TOLERANCE && row.time_s >= setpoint.time_s + SETTLING_TIME_S)
        .then_some(100.0 * excess)
}

fn list_excursions(scenario: &Scenario, power: &[PowerRow]) -> Vec<(f64, String)> {
    let samples = (power.iter()).map(|row| (row.time_s, compute_excess_percent(scenario, row)));
    let samples = Vec::from_iter(samples);
    let chunks =
        samples.chunk_by(|left, right| left.1.map(f64::signum) == right.1.map(f64::signum));
    let lines = chunks.filter_map(|chunk| {
        let excesses = chunk.iter().filter_map(|(_, excess)| *excess);
        let peak = excesses.max_by(|left, right| left.abs().total_cmp(&right.abs()))?;
        let (start_s, end_s) = (chunk[0].0, chunk[chunk.len() - 1].0);
        Some((start_s, format!("    {peak:+.1}% until {end_s:.2}")))
    });
    lines.collect()
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [source, seed, options @ ..] = &arguments[..] else {
        bail!("usage: list_excursions SOURCE SEED [NAME=VALUE]...");
    };
    let options: Option<HashMap<_, _>> = options.iter().map(|text| text.split_once('=')).collect();
    let (options, seed) = (options.context("an option lacks `=`")?, seed.parse()?);
    let mut scenario = load_scenario(source, seed, &options)?;
    if let Some(has_grid_meter) = options.get("grid_meter") {
        scenario.settings.has_grid_meter = has_grid_meter.parse()?;
    }
    if let Some(end_s) = options.get("end") {
        let end_s = end_s.parse()?;
        scenario.settings.duration_s = end_s;
        scenario.faults.retain(|fault| fault.time_s < end_s);
        scenario.setpoints.retain(|row| row.time_s < end_s);
    }
    if let Some(directory) = options.get("save") {
        scenario.save(directory.as_ref())?;
    }
    let simulation_options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(&scenario, simulation_options)?;
    let mut log_period_s = 0.0..0.0;
    if let Some((start_s, end_s)) = options.get("log").and_then(|text| text.split_once('-')) {
        log_period_s = start_s.parse()?..end_s.parse()?;
        simulation.advance_to(log_period_s.start);
        log::set_logger(&Logger).expect("no other logger is set");
        log::set_max_level(log::LevelFilter::Debug);
        simulation.advance_to(log_period_s.end);
        log::set_max_level(log::LevelFilter::Off);
    }
    let traces = simulation.finish().traces;
    let report = check_promises(&scenario, &traces);
    let mut lines = list_excursions(&scenario, &traces.power);
    for fault in &scenario.faults {
        let nodes = Vec::from_iter(fault.nodes.iter().rev().take(MAX_LISTED_NODE_COUNT));
        let nodes = Vec::from_iter(nodes.iter().map(ToString::to_string)).join(" ");
        let value = fault.value.map(|value| format!(" {value}"));
        let (action, count) = (fault.action, fault.nodes.len());
        let name = format!("{action}{} of {count}", value.unwrap_or_default());
        lines.push((fault.time_s, format!("{name}: {nodes}")));
        lines.push((fault.get_end_s(), format!("end of {name}")));
    }
    for row in &report.figures.tracking.setpoints {
        let (response_s, outside_s) = (row.response_time_s, row.outside_time_s);
        let command_mw = row.command_w / 1e6;
        let line =
            format!("setpoint {command_mw:.2} MW: {response_s:.2} s, {outside_s:.2} s outside");
        lines.push((row.time_s, line));
    }
    for row in traces.power.iter().step_by(5) {
        if log_period_s.contains(&row.time_s) {
            lines.push((
                row.time_s,
                format!("        {:.3} MW", row.total_power_w / 1e6),
            ));
        }
    }
    lines.sort_by(|left, right| left.0.total_cmp(&right.0));
    for (time_s, line) in lines {
        println!("{time_s:7.2} {line}");
    }
    for rule in (report.iterate_rules()).filter(|rule| rule.verdict == Verdict::Fail) {
        println!("broken {}: {}", rule.name, rule.reason);
    }
    for (label, value) in report.figures.tracking.format_rows() {
        println!("{label:<40} {value}");
    }
    Ok(())
}
