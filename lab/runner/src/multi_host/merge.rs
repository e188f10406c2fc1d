//! Combines the parts of all hosts into the traces of one run.

use super::OPERATOR_TRACES;
use super::layout::OPERATOR_HOST_INDEX;
use super::part::{PART_SUFFIX, POWER_SAMPLES_PER_S, Part, count_power_samples};
use super::phases::{HostTrace, describe_phases};
use crate::stalls::build_stall_rows;
use anyhow::{Context, Result, bail, ensure};
use nexbridge_scenario::traces::{BatteryRow, PowerRow};
use nexbridge_scenario::{Fault, FaultAction, Scenario, Traces};
use std::collections::BTreeMap;
use std::path::PathBuf;

pub struct MergedRun {
    pub traces: Traces,
    /// Markdown tables of when the hosts responded, and of their load meanwhile.
    pub phases: String,
}

/// Merges the parts found anywhere below `directories`. Every host's part must be present, and the
/// operator's part must be next to its `operator` directory.
pub fn merge_parts(scenario: &Scenario, directories: &[PathBuf]) -> Result<MergedRun> {
    let parts = load_parts(directories)?;
    let (operator_path, operator_part) = (parts.get(&OPERATOR_HOST_INDEX))
        .with_context(|| format!("found no host-0{PART_SUFFIX} in {directories:?}"))?;
    let missing_indexes: Vec<_> = (0..operator_part.host_count)
        .filter(|index| !parts.contains_key(index))
        .collect();
    ensure!(
        missing_indexes.is_empty(),
        "the parts of the hosts {missing_indexes:?} are missing"
    );
    let operator_directory = operator_path.parent().expect("a file has a parent");
    let mut traces = Traces::load(&operator_directory.join(OPERATOR_TRACES), scenario)?;
    let mut power_sums_w = vec![0.0; count_power_samples(scenario)];
    let (mut violation_count, mut max_offset_s, mut max_round_trip_s) = (0, 0.0_f64, 0.0_f64);
    let mut host_traces = Vec::new();
    for (path, part) in parts.values() {
        ensure!(
            part.run_id == operator_part.run_id
                && part.power.decode().count() == power_sums_w.len(),
            "{} belongs to another run or scenario",
            path.display()
        );
        for (sum_w, power_w) in power_sums_w.iter_mut().zip(part.power.decode()) {
            *sum_w += power_w;
        }
        if part.node_ids.iter().any(|id| !id.is_gateway()) {
            host_traces.push(HostTrace {
                host_index: part.host_index,
                power_w: part.power.decode().collect(),
                load: part.load.decode(),
            });
        }
        traces.batteries.extend(part.batteries.decode());
        traces.ledgers.add_ledger(part.ledgers.clone());
        traces.resources.extend(&part.resources);
        (traces.stalls).extend(build_stall_rows(&part.stalls, &part.node_ids));
        let outages = part.outages.iter().filter(|_| !part.node_ids.is_empty());
        traces.faults.extend(outages.map(|&(start_s, end_s)| Fault {
            time_s: start_s,
            action: FaultAction::Kill,
            nodes: part.node_ids.clone(),
            duration_s: Some(end_s - start_s),
            value: None,
        }));
        violation_count += part.limit_violation_count;
        max_offset_s = max_offset_s.max(part.clock_estimate.offset_s.abs());
        max_round_trip_s = max_round_trip_s.max(part.clock_estimate.round_trip_s);
    }
    let samples = power_sums_w.into_iter().enumerate();
    traces.power = (samples.map(|(index, total_power_w)| PowerRow {
        time_s: index as f64 / POWER_SAMPLES_PER_S,
        total_power_w,
        gross_power_w: None,
    }))
    .collect();
    traces.batteries = fill_battery_rows(scenario, traces.batteries)?;
    (traces.faults).sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    traces.figures.limit_violation_count = Some(violation_count);
    let figures = [
        ("host_count", parts.len() as f64),
        ("max_clock_offset_ms", max_offset_s * 1e3),
        ("max_clock_round_trip_ms", max_round_trip_s * 1e3),
    ];
    (traces.figures.other).extend(figures.map(|(name, value)| (name.to_owned(), value)));
    let phases = describe_phases(&traces.setpoints, &host_traces);
    Ok(MergedRun { traces, phases })
}

/// Returns the path and content of each part by host index.
fn load_parts(directories: &[PathBuf]) -> Result<BTreeMap<usize, (PathBuf, Part)>> {
    let mut parts = BTreeMap::new();
    for entry in directories.iter().flat_map(walkdir::WalkDir::new) {
        let path = entry?.into_path();
        if path.to_string_lossy().ends_with(PART_SUFFIX) {
            let part = Part::load(&path)?;
            if let Some((other, _)) = parts.insert(part.host_index, (path.clone(), part)) {
                bail!(
                    "{} and {} are from the same host",
                    other.display(),
                    path.display()
                );
            }
        }
    }
    Ok(parts)
}

/// Returns a row for every site at every time. While a host is down, its batteries are idle.
fn fill_battery_rows(scenario: &Scenario, mut rows: Vec<BatteryRow>) -> Result<Vec<BatteryRow>> {
    rows.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    let initial_rows = scenario.sites.iter().map(|site| BatteryRow {
        time_s: 0.0,
        site_id: site.id,
        power_w: 0.0,
        soc_percent: site.initial_soc_percent,
        net_energy_wh: 0.0,
    });
    let mut current_rows: Vec<_> = initial_rows.collect();
    let mut filled_rows = Vec::with_capacity(rows.len());
    for group in rows.chunk_by(|left, right| left.time_s == right.time_s) {
        for row in &mut current_rows {
            (row.time_s, row.power_w) = (group[0].time_s, 0.0);
        }
        for row in group {
            let index = (scenario.find_site_index(row.site_id))
                .with_context(|| format!("site {} is not in the scenario", row.site_id))?;
            current_rows[index] = *row;
        }
        filled_rows.extend(&current_rows);
    }
    Ok(filled_rows)
}
