//! Revisions that change the links or add sites while the fleet follows a setpoint.

use nexbridge_fleet::address::Connectivity;
use nexbridge_fleet::change::{Change, LinkChanges};
use nexbridge_fleet::topology::mesh::{MeshKind, generate_mesh};
use nexbridge_fleet::{FleetSettings, build_manifest};
use nexbridge_scenario::{
    GeneratorOptions, RelinkRow, Scenario, SetpointPattern, Settings, Traces, Verdict,
    check_promises, generate_scenario,
};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario, run_campaign};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeSet;
use std::time::Duration;

const COMMAND_W_PER_SITE: f64 = 100e3;

fn build_scenario(site_count: usize, duration_s: f64) -> Scenario {
    let options = GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s,
            settlement_interval_s: 20,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(COMMAND_W_PER_SITE * site_count as f64 / 1e6),
        ..GeneratorOptions::default()
    };
    generate_scenario(&options).unwrap()
}

fn start_simulation(scenario: &Scenario) -> Simulation<'_> {
    Simulation::new(scenario, SimulationOptions::default()).unwrap()
}

#[track_caller]
fn assert_in_tolerance(scenario: &Scenario, traces: &Traces, start_s: f64) {
    let command_w = scenario.setpoints[0].power.0 as f64;
    let rows = traces.power.iter().filter(|row| row.time_s >= start_s);
    let errors = rows.map(|row| ((row.total_power_w / command_w - 1.0).abs(), row.time_s));
    let (error, time_s) = errors
        .max_by(|left, right| left.0.total_cmp(&right.0))
        .unwrap();
    assert!(error <= 0.01, "the relative error is {error} at {time_s} s");
}

fn count_reachable_sites(simulation: &Simulation) -> usize {
    simulation.fetch_statuses()[0].reachable_site_count.unwrap() as usize
}

fn list_ids(scenario: &Scenario) -> Vec<NodeId> {
    scenario.sites.iter().map(|site| site.id).collect()
}

#[test]
fn replacing_every_link_costs_no_power_and_moves_the_records_to_the_new_links() {
    // The second revision meets a clearing, and the third has mobile links.
    for (time_s, is_mobile) in [(12.0, false), (19.0, false), (12.0, true)] {
        let mut scenario = build_scenario(40, 95.0);
        if is_mobile {
            let settings = &mut scenario.settings;
            (
                settings.round_trip_ms,
                settings.jitter_ms,
                settings.loss_percent,
            ) = (200.0, 100.0, 5.0);
        }
        let old = BTreeSet::from_iter(scenario.links.iter().copied());
        let new = BTreeSet::from_iter(generate_mesh(MeshKind::Random, &list_ids(&scenario), 77));
        let mut simulation = start_simulation(&scenario);
        (simulation.start_authority(simulation.get_manifest().clone())).unwrap();
        simulation.advance_to(time_s);
        let changes = LinkChanges {
            added: &new - &old,
            removed: &old - &new,
        };
        simulation.commit_change(&Change::Relink(changes)).unwrap();
        let outcome = simulation.finish();
        assert_eq!(outcome.violations, [""; 0]);
        assert_in_tolerance(&scenario, &outcome.traces, 5.0);
        let statuses = outcome.traces.status.iter();
        assert!(
            statuses
                .filter_map(|row| row.unreachable_site_count)
                .all(|count| count == 0)
        );

        let records = outcome.traces.ledgers.saves.iter().map(|save| &save.record);
        let counterparties = records
            .filter(|record| record.interval == 2)
            .filter_map(|record| {
                let peer: NodeId = record.site_b.to_string().parse().ok()?;
                Some((record.site_a.min(peer), record.site_a.max(peer)))
            });
        let counterparties = BTreeSet::from_iter(counterparties);
        assert!(counterparties.is_subset(&new) && counterparties.len() * 10 > new.len() * 9);
        let report = check_promises(&scenario, &outcome.traces);
        // That rule expects the scenario's links.
        for rule in report.promises.iter().flat_map(|promise| &promise.rules) {
            let is_exempt = rule.name == "neighbor_counterparties";
            assert!(
                is_exempt || rule.verdict != Verdict::Fail,
                "{}: {}",
                rule.name,
                rule.reason
            );
        }
    }
}

#[test]
fn site_without_an_address_or_a_working_link_gets_new_links_from_a_gateway() {
    let scenario = build_scenario(60, 70.0);
    let mut simulation = start_simulation(&scenario);
    let manifest = simulation.get_manifest().clone();
    simulation.start_authority(manifest.clone()).unwrap();
    let list_neighbors = |id| {
        let neighbors = manifest.build_node_manifest(id).unwrap().neighbors;
        Vec::from_iter(neighbors.iter().map(|member| member.id))
    };
    let ids = list_ids(&scenario);
    let is_inner_site = |id: &NodeId| list_neighbors(*id).iter().all(|peer| !peer.is_gateway());
    let site = ids.iter().copied().find(is_inner_site).unwrap();
    simulation.advance_to(0.0);
    (simulation.commit_change(&Change::SetAddress(site, Connectivity::default()))).unwrap();
    simulation.advance_to(5.0);
    for peer in list_neighbors(site) {
        simulation.cut_link(site, peer, Duration::from_secs(100));
    }
    simulation.advance_to(25.0);
    assert_eq!(count_reachable_sites(&simulation), 59);

    let build_link = |peer: NodeId| (site.min(peer), site.max(peer));
    let strangers =
        (ids.iter().copied()).filter(|id| *id != site && !list_neighbors(site).contains(id));
    let changes = LinkChanges {
        added: strangers.take(4).map(build_link).collect(),
        removed: list_neighbors(site).into_iter().map(build_link).collect(),
    };
    simulation.commit_change(&Change::Relink(changes)).unwrap();
    simulation.advance_to(40.0);
    assert_eq!(count_reachable_sites(&simulation), 60);
    assert_eq!(
        simulation.fetch_statuses()[0].out_of_service_capacity_wh,
        Some(0)
    );
}

/// Returns the first revision of a fleet that has only `ids` of the sites of `whole`.
fn build_partial_manifest(whole: &Manifest, ids: &[NodeId]) -> Manifest {
    let mut members = whole.members.clone();
    members.retain(|member| member.id.is_gateway() || ids.binary_search(&member.id).is_ok());
    let parameters = &whole.parameters;
    let settings = FleetSettings {
        settlement_interval_s: parameters.settlement_interval_s,
        period_interval_count: parameters.period_interval_count,
        ..FleetSettings::new(parameters.settlement_origin)
    };
    let (links, operator_keys) = (
        generate_mesh(MeshKind::Random, ids, 1),
        parameters.operator_keys.clone(),
    );
    build_manifest(
        members,
        &links,
        parameters.authority_key,
        operator_keys,
        settings,
    )
    .unwrap()
}

#[test]
fn fleet_doubles_in_one_revision_within_the_tolerance() {
    let scenario = build_scenario(80, 50.0);
    let ids = list_ids(&scenario);
    let (old_ids, new_ids) = ids.split_at(ids.len() / 2);
    let mut simulation = start_simulation(&scenario);
    let whole = simulation.get_manifest().clone();
    (simulation.start_authority(build_partial_manifest(&whole, old_ids))).unwrap();
    simulation.advance_to(10.0);
    let members = whole.members[old_ids.len()..ids.len()].to_vec();
    let manifest = simulation.commit_change(&Change::Add(members)).unwrap();
    for (index, &id) in new_ids.iter().enumerate() {
        simulation.advance_to(11.0 + 20.0 * index as f64 / new_ids.len() as f64);
        simulation.start_site(id, manifest.clone());
    }
    simulation.advance_to(45.0);
    assert_eq!(count_reachable_sites(&simulation), ids.len());
    assert_eq!(
        simulation.fetch_statuses()[0].out_of_service_capacity_wh,
        Some(0)
    );
    let outcome = simulation.finish();
    assert_eq!(outcome.violations, [""; 0]);
    assert_in_tolerance(&scenario, &outcome.traces, 5.0);
}

#[test]
fn relink_that_the_checkers_cannot_follow_is_refused() {
    let mut scenario = build_scenario(60, 10.0);
    let link = scenario.links[0];
    scenario.relinks = vec![RelinkRow {
        time_s: 1.0,
        is_added: true,
        link,
    }];
    let error = Simulation::new(&scenario, SimulationOptions::default())
        .err()
        .unwrap();
    assert!(format!("{error:#}").contains("already exists"), "{error:#}");

    scenario.relinks[0].is_added = false;
    scenario.faults = vec![nexbridge_scenario::Fault {
        time_s: 2.0,
        action: nexbridge_scenario::FaultAction::Partition,
        nodes: vec![link.0, link.1],
        duration_s: None,
        value: None,
    }];
    let directory = tempfile::tempdir().unwrap();
    scenario.save(directory.path()).unwrap();
    let scenario = Scenario::load(directory.path()).unwrap();
    let error = Simulation::new(&scenario, SimulationOptions::default())
        .err()
        .unwrap();
    assert!(
        error.to_string().contains("which nodes are connected"),
        "{error}"
    );
}

#[test]
fn random_faults_with_relinks_break_no_promise() {
    for campaign in [Campaign::Relinks, Campaign::SettlementRelinks] {
        let count_rows = |seed| {
            generate_random_scenario(campaign, seed)
                .unwrap()
                .relinks
                .len()
        };
        assert!((0..=5).map(count_rows).sum::<usize>() > 20);
        run_campaign(campaign, 0..=5, |seed, failures| {
            panic!("{campaign:?}, seed {seed}: {failures:#?}")
        })
        .unwrap();
    }
}
