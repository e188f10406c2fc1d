//! Runs each peer on a small generated scenario.

use clap::Parser;
use nexbridge_fleet::topology::mesh::MeshKind;
use nexbridge_peers::central::{CentralOptions, run_central_dispatcher};
use nexbridge_peers::convergence::{count_exchanges, extract_remaining_mesh};
use nexbridge_peers::mixing::MixingRule;
use nexbridge_peers::push_sum::{PushSumOptions, simulate_push_sum};
use nexbridge_scenario::{
    FaultPreset, GeneratorOptions, Scenario, SetpointPattern, Verdict, check_promises,
    generate_scenario,
};

fn build_scenario(modify_options: impl FnOnce(&mut GeneratorOptions)) -> Scenario {
    let mut options = GeneratorOptions {
        site_count: 200,
        pattern: SetpointPattern::Reversal,
        ..GeneratorOptions::default()
    };
    modify_options(&mut options);
    generate_scenario(&options).unwrap()
}

#[test]
fn push_sum_reaches_every_setpoint_despite_loss() {
    let scenario = build_scenario(|options| {
        options.setpoint_spacing_s = 60.0;
        options.settings.duration_s = 240.0;
        options.settings.loss_percent = 20.0;
    });
    let options = PushSumOptions::parse_from(["push_sum", "--entry-site-count", "1"]);
    let traces = simulate_push_sum(&scenario, &options).unwrap();
    let figures = check_promises(&scenario, &traces).figures;
    assert_eq!(figures.tracking.unfinished_response_count, 0);
    let times = figures.tracking.response_time_s.unwrap();
    assert_eq!(times.count, 4);
    // Mass moves one hop per round, and the power limits near the entry site clip it.
    assert!(times.p50 > 2.0, "{times:?}");
}

#[test]
fn peers_reject_faults_that_they_cannot_inject() {
    let scenario = build_scenario(|options| options.fault_presets = vec![FaultPreset::Pause]);
    for (result, expected) in [
        (
            simulate_push_sum(&scenario, &PushSumOptions::parse_from(["push_sum"])),
            "faults.csv has 2 rows",
        ),
        (
            run_central_dispatcher(&scenario, &CentralOptions::parse_from(["central"])),
            "supports only `kill`",
        ),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn non_backtracking_needs_fewer_exchanges_and_a_bottleneck_needs_more() {
    let [random, regions] = [MeshKind::Random, MeshKind::TwoRegions].map(|kind| {
        let mesh = build_scenario(|options| options.mesh = kind);
        [MixingRule::Uniform, MixingRule::NonBacktracking]
            .map(|rule| count_exchanges(&mesh, rule, 0.01, 0).unwrap())
    });
    assert!(random[1] < random[0], "{random:?}");
    assert!(regions[1] < regions[0], "{regions:?}");
    assert!(regions[1] > 2 * random[1], "{regions:?}, {random:?}");
}

#[test]
fn remaining_mesh_is_connected_and_excludes_the_partitioned_sites() {
    let scenario = build_scenario(|options| options.fault_presets = vec![FaultPreset::TwoThirds]);
    let mesh = extract_remaining_mesh(&scenario);
    let removed_ids = &scenario.faults[0].nodes;
    assert!((10..=67).contains(&mesh.sites.len()));
    assert!(
        mesh.sites
            .iter()
            .all(|site| !removed_ids.contains(&site.id))
    );
    assert!(count_exchanges(&mesh, MixingRule::Uniform, 0.01, 0).is_some());
}

#[test]
#[ignore = "needs root, iproute2 and Mosquitto"]
fn central_dispatcher_follows_setpoints_over_lossy_tcp() {
    let scenario = build_scenario(|options| options.settings.duration_s = 15.0);
    let options = CentralOptions::parse_from(["central", "--broker-count=2", "--copy-count=2"]);
    let traces = run_central_dispatcher(&scenario, &options).unwrap();
    let report = check_promises(&scenario, &traces);
    let rule = report.find_rule("power_tolerance").unwrap();
    assert_eq!(rule.verdict, Verdict::Pass, "{report}");
    let dropped_percent = report.figures.other["Downlink packets dropped, %"];
    assert!((1.0..3.0).contains(&dropped_percent), "{report}");
}
