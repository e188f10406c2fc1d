//! Generated meshes and scenarios.

use nexbridge_fleet::topology::mesh::{MeshKind, generate_mesh};
use nexbridge_scenario::{
    Fault, FaultPreset, FaultTiming, GeneratorOptions, RevertTimer, Scenario, SetpointPattern,
    TimerPopulation, generate_scenario,
};
use nexbridge_types::NodeId;
use petgraph::graph::UnGraph;
use strum::VariantNames;

fn build_graph(kind: MeshKind, site_count: u32, seed: u64) -> UnGraph<(), ()> {
    let ids: Vec<_> = (0..site_count).map(NodeId).collect();
    UnGraph::from_edges(
        generate_mesh(kind, &ids, seed)
            .into_iter()
            .map(|(a, b)| (a.0, b.0)),
    )
}

#[test]
fn meshes_are_connected_with_4_to_8_links_per_site() {
    for kind in MeshKind::VARIANTS.iter().map(|name| name.parse().unwrap()) {
        for site_count in (2..40).chain([333, 4000]) {
            let graph = build_graph(kind, site_count, site_count.into());
            let degrees = 4.min(site_count as usize - 1)..=8;
            assert_eq!(
                (
                    graph.node_count(),
                    petgraph::algo::connected_components(&graph)
                ),
                (site_count as usize, 1)
            );
            assert!(
                graph
                    .node_indices()
                    .all(|node| degrees.contains(&graph.neighbors(node).count())),
                "{kind}, {site_count} sites"
            );
        }
    }
}

#[test]
fn meshes_have_their_stated_shape() {
    let measure_eccentricity = |kind, site_count| {
        let distances =
            petgraph::algo::dijkstra(&build_graph(kind, site_count, 1), 0.into(), None, |_| 1);
        distances.into_values().max().unwrap()
    };
    assert!((6..=8).contains(&measure_eccentricity(MeshKind::Random, 4000)));
    for site_count in [320, 4000, 20_000] {
        assert!((77..=80).contains(&measure_eccentricity(MeshKind::Ring, site_count)));
    }
    let graph = build_graph(MeshKind::TwoRegions, 4000, 1);
    let bridges = graph
        .raw_edges()
        .iter()
        .filter(|edge| edge.source().index() / 2000 != edge.target().index() / 2000);
    assert_eq!(bridges.count(), 8);
}

#[test]
fn scenario_with_every_preset_is_reproducible_and_round_trips() {
    let mut options = GeneratorOptions {
        site_count: 50,
        fault_presets: FaultPreset::VARIANTS
            .iter()
            .map(|name| name.parse().unwrap())
            .collect(),
        setpoint_spacing_s: 2.03,
        fault_period_s: 4.0,
        crash_period_s: Some(7.0),
        timers: TimerPopulation::Mixed,
        ..GeneratorOptions::default()
    };
    options.settings.duration_s = 12.0 + 4.0 * FaultPreset::VARIANTS.len() as f64;
    let scenario = generate_scenario(&options).unwrap();
    let directory = tempfile::tempdir().unwrap();
    scenario.save(directory.path()).unwrap();
    assert_eq!(Scenario::load(directory.path()).unwrap(), scenario);
    assert_eq!(generate_scenario(&options).unwrap(), scenario);
    options.seed += 1;
    assert_ne!(generate_scenario(&options).unwrap().links, scenario.links);
}

#[test]
fn reversals_reach_180_mw_at_4000_sites() {
    let options = GeneratorOptions {
        pattern: SetpointPattern::Reversal,
        ..GeneratorOptions::default()
    };
    let powers: Vec<_> = generate_scenario(&options)
        .unwrap()
        .setpoints
        .iter()
        .map(|row| row.power.0 / 1_000_000)
        .collect();
    assert_eq!(powers, [180, -180, 180, -180, 180, -180, 180]);
}

#[test]
fn signal_file_is_shifted_and_scaled() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "time_s,signal\n0,1\n2,0.5\n4,-0.25\n100,1\n").unwrap();
    let generate_from = |start_s| {
        let pattern = SetpointPattern::Signal {
            path: file.path().to_owned(),
            start_s,
        };
        generate_scenario(&GeneratorOptions {
            site_count: 5,
            pattern,
            peak_mw: Some(2.0),
            ..GeneratorOptions::default()
        })
    };
    let rows: Vec<_> = generate_from(3.0)
        .unwrap()
        .setpoints
        .iter()
        .map(|row| (row.time_s, row.power.0))
        .collect();
    assert_eq!(rows, [(0.0, 1_000_000), (1.0, -500_000)]);
    assert!(
        generate_from(101.0)
            .unwrap_err()
            .to_string()
            .contains("start offset `101`")
    );
}

#[test]
fn inverter_populations_survive_their_file_and_have_one_model_per_vendor() {
    let directory = tempfile::tempdir().unwrap();
    for (name, expected_class_count) in [("mixed", 4), ("ramp-limited", 1), ("ideal", 0)] {
        let scenario = generate_scenario(&GeneratorOptions {
            site_count: 200,
            inverters: name.parse().unwrap(),
            ..GeneratorOptions::default()
        })
        .unwrap();
        scenario.save(directory.path()).unwrap();
        assert_eq!(Scenario::load(directory.path()).unwrap(), scenario);
        let count_values = |get_value: fn(&nexbridge_scenario::Inverter) -> String| {
            let values = scenario.inverters.iter().map(get_value);
            values.collect::<std::collections::BTreeSet<_>>().len()
        };
        assert_eq!(
            count_values(|inverter| inverter.class.to_string()),
            expected_class_count
        );
        assert_eq!(
            count_values(|inverter| inverter.gain.to_string()) > 1,
            name == "mixed"
        );
    }
}

fn generate_preset(preset: FaultPreset, fault_timing: FaultTiming, seed: u64) -> Vec<Fault> {
    let options = GeneratorOptions {
        site_count: 200,
        seed,
        fault_presets: vec![preset],
        fault_period_s: 60.0,
        fault_duration_s: Some(20.0),
        fault_timing,
        ..GeneratorOptions::default()
    };
    generate_scenario(&options).unwrap().faults
}

#[test]
fn fault_timings_cover_their_phases() {
    for (timing, expected_s) in [
        (FaultTiming::Fixed, 12.0..13.0),
        (FaultTiming::Random, 12.0..70.0),
        (FaultTiming::Setpoint, 19.7..20.5),
        (FaultTiming::Settlement, 29.0..38.0),
    ] {
        let faults = (0..200).flat_map(|seed| generate_preset(FaultPreset::Kill, timing, seed));
        let width_s = expected_s.end - expected_s.start;
        let mut counts = [0; 8];
        for fault in faults {
            let position = (fault.time_s - expected_s.start) / width_s;
            assert!(
                (-1e-9..=1.0 + 1e-9).contains(&position),
                "{timing}: {fault:?}"
            );
            counts[((position * 8.0) as usize).min(7)] += 1;
        }
        assert!(!counts.contains(&0), "{timing}: {counts:?}");
    }
}

#[test]
fn restart_wave_restarts_each_of_its_sites_once() {
    let faults = generate_preset(FaultPreset::RestartWave, FaultTiming::Fixed, 1);
    let nodes = faults.iter().flat_map(|fault| &fault.nodes);
    let distinct: std::collections::BTreeSet<_> = nodes.clone().collect();
    assert_eq!((faults.len(), nodes.count(), distinct.len()), (10, 60, 60));
    assert!(faults[9].time_s - faults[0].time_s > 16.0);
}

#[test]
fn stalls_and_flapping_repeat_on_the_same_sites_without_overlap() {
    for (preset, site_count, max_duration_s) in [
        (FaultPreset::Stall, 5, 0.5),
        (FaultPreset::SlowHost, 5, 0.12),
        (FaultPreset::Flapping, 60, 2.0),
    ] {
        let faults = generate_preset(preset, FaultTiming::Fixed, 1);
        assert!(
            faults.len() > 5 && faults[0].nodes.len() == site_count,
            "{preset}"
        );
        for pair in faults.windows(2) {
            assert_eq!(pair[0].nodes, pair[1].nodes);
            assert!(pair[0].get_end_s() < pair[1].time_s, "{preset}");
            assert!(pair[0].duration_s <= Some(max_duration_s), "{preset}");
        }
    }
}

#[test]
fn one_percent_of_uneven_sites_has_over_a_fifth_of_the_capacity() {
    let options = GeneratorOptions {
        has_uneven_sites: true,
        ..GeneratorOptions::default()
    };
    let sites = generate_scenario(&options).unwrap().sites;
    let mut capacities_wh = Vec::from_iter(sites.iter().map(|site| site.nameplate.capacity.0));
    capacities_wh.sort_unstable();
    let largest_wh: i64 = capacities_wh.iter().rev().take(40).sum();
    assert!(5 * largest_wh > capacities_wh.iter().sum());
}

#[test]
fn timers_change_no_other_parameter_of_the_inverters() {
    let generate_with_timers = |timers| {
        let options = GeneratorOptions {
            site_count: 50,
            inverters: "mixed".parse().unwrap(),
            timers,
            ..GeneratorOptions::default()
        };
        generate_scenario(&options).unwrap()
    };
    let mut scenario = generate_with_timers(TimerPopulation::Mixed);
    let mut late_count = 0;
    for inverter in &mut scenario.inverters {
        let timer = std::mem::take(&mut inverter.revert_timer);
        assert_ne!(timer, RevertTimer::Exact);
        late_count += usize::from(timer != RevertTimer::WholeSeconds);
    }
    assert!((15..=35).contains(&late_count), "{late_count}");
    assert_eq!(scenario, generate_with_timers(TimerPopulation::Exact));
}
