//! Generated meshes and scenarios.

use nexbridge_fleet::topology::mesh::{MeshKind, generate_mesh};
use nexbridge_scenario::{
    FaultPreset, GeneratorOptions, Scenario, SetpointPattern, generate_scenario,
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
        fault_period_s: 4.0,
        crash_period_s: Some(7.0),
        ..GeneratorOptions::default()
    };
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
