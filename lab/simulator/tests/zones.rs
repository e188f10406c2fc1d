//! The zones' limits, at the battery models.

use microlp::{ComparisonOp, OptimizationDirection, Problem};
use nexbridge_api::{BalancingState, LimitState, Status};
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Inverter, InverterPopulation, LimitChange, Scenario,
    SetpointPattern, SetpointRow, Settings, Traces, Verdict, check_promises, generate_inverters,
    generate_scenario,
};
use nexbridge_simulator::campaign::{Campaign, run_campaign};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::limit::LimitKind;
use nexbridge_types::manifest::Finish;
use nexbridge_types::zone::{Direction, Zone, ZoneId};
use nexbridge_types::{Energy, Nameplate, NodeId, Power};
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::ops::Range;

const NORTH: ZoneId = ZoneId(0);
const FEEDER: ZoneId = ZoneId(1);
const NORTH_LIMIT_W: f64 = 6e6;
const FEEDER_LIMIT_W: f64 = 1e6;
const MAX_POWER_W: f64 = NORTH_LIMIT_W + 15e6;

/// 30 sites of 1 MW. The first 15 are in `north`, and the first 5 of those in its `feeder`.
fn build_scenario(duration_s: f64, command_w: f64) -> Scenario {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 30,
        settings: Settings {
            duration_s,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    })
    .unwrap();
    set_commands(&mut scenario, &[(0.0, command_w)]);
    for site in &mut scenario.sites {
        site.nameplate = Nameplate {
            capacity: Energy(4_000_000),
            max_charge: Power(1_000_000),
            max_discharge: Power(1_000_000),
        };
    }
    for (id, name, parent, limit_w) in [
        (NORTH, "north", None, NORTH_LIMIT_W),
        (FEEDER, "feeder", Some(NORTH), FEEDER_LIMIT_W),
    ] {
        let (name, limits) = (name.parse().unwrap(), [Some(Power(limit_w as i64)); 2]);
        scenario.zoning.zones.insert(
            id,
            Zone {
                name,
                parent,
                limits,
            },
        );
    }
    scenario.zoning.site_zones = (0..15)
        .map(|id| (NodeId(id), if id < 5 { FEEDER } else { NORTH }))
        .collect();
    scenario
}

fn set_commands(scenario: &mut Scenario, commands: &[(f64, f64)]) {
    let rows = commands.iter().map(|&(time_s, power_w)| SetpointRow {
        time_s,
        power: Power(power_w as i64),
    });
    scenario.setpoints = rows.collect();
}

fn limit_north(scenario: &mut Scenario, time_s: f64, limit_w: Option<f64>) {
    scenario.zone_limits.push(LimitChange {
        time_s,
        kind: LimitKind::Zone(scenario.zoning.zones[&NORTH].name, Direction::Export),
        power: limit_w.map(|limit_w| Power(limit_w as i64)),
    });
}

fn build_fault(
    action: FaultAction,
    nodes: impl IntoIterator<Item = NodeId>,
    period_s: Range<f64>,
) -> Fault {
    Fault {
        time_s: period_s.start,
        action,
        nodes: nodes.into_iter().collect(),
        duration_s: Some(period_s.end - period_s.start),
        value: None,
    }
}

/// Links each site to the next two.
fn build_chain_links() -> Vec<(NodeId, NodeId)> {
    (0..30)
        .flat_map(|id| [1, 2].map(|step| (NodeId(id), NodeId(id + step))))
        .filter(|link| link.1.0 < 30)
        .collect()
}

fn list_gateways(indexes: Range<u8>) -> impl Iterator<Item = NodeId> {
    indexes.map(NodeId::from_gateway_index)
}

fn start_simulation(scenario: &Scenario) -> Simulation<'_> {
    Simulation::new(scenario, SimulationOptions::default()).unwrap()
}

fn get_status(simulation: &mut Simulation, time_s: f64) -> Status {
    simulation.advance_to(time_s);
    Status::select_best(&simulation.fetch_statuses()).unwrap().1
}

#[track_caller]
fn finish_within_limits(simulation: Simulation, scenario: &Scenario) -> Traces {
    let traces = simulation.finish().traces;
    let report = check_promises(scenario, &traces);
    for name in ["zone_limits", "power_tolerance"] {
        let rule = report.find_rule(name).unwrap();
        assert_eq!(rule.verdict, Verdict::Pass, "{name}: {}", rule.reason);
    }
    traces
}

#[track_caller]
fn assert_zone_power(
    traces: &Traces,
    zone_id: ZoneId,
    period_s: Range<f64>,
    expected_w: Range<f64>,
) {
    let rows = (traces.zone_power.iter())
        .filter(|row| row.zone_id == zone_id && period_s.contains(&row.end_s));
    assert!(rows.clone().next().is_some(), "no row is in {period_s:?}");
    for row in rows {
        assert!(
            expected_w.contains(&row.min_power_w) && expected_w.contains(&row.max_power_w),
            "{row:?}"
        );
    }
}

#[test]
fn other_sites_take_up_what_a_lowered_limit_cuts_in_both_modes() {
    for finish in [Finish::Gather, Finish::Diffuse] {
        let mut scenario = build_scenario(60.0, 15e6);
        scenario.settings.finish = finish;
        limit_north(&mut scenario, 20.0, Some(1e6));
        limit_north(&mut scenario, 40.0, None);
        let mut simulation = start_simulation(&scenario);
        assert_eq!(
            get_status(&mut simulation, 22.0).limits[0].state,
            LimitState::Pending
        );
        let status = get_status(&mut simulation, 32.0);
        assert_eq!(status.limits[0].state, LimitState::Delivered);
        assert_eq!(status.available_discharge_w, Some(16_000_000));
        assert_eq!(status.sustainable.discharge_15_min_w, Some(16_000_000));
        assert_eq!(
            (
                status.circulating_limit_w,
                status.zones.unwrap().is_command_limited
            ),
            (None, false)
        );
        let traces = finish_within_limits(simulation, &scenario);
        assert_zone_power(&traces, NORTH, 15.0..20.0, 4e6..NORTH_LIMIT_W);
        assert_zone_power(&traces, NORTH, 23.0..40.0, 0.5e6..1e6);
        for row in traces.power.iter().filter(|row| row.time_s > 1.0) {
            assert!(
                (row.total_power_w - 15e6).abs() < 0.15e6,
                "{finish:?}: {row:?}"
            );
        }
    }
}

#[test]
fn zones_bound_the_balancing_and_status_shows_only_those_that_hide_their_sites() {
    let mut scenario = build_scenario(40.0, 0.0);
    set_commands(&mut scenario, &[(0.0, 0.0), (30.0, 25e6)]);
    for site in &mut scenario.sites[..15] {
        site.initial_soc_percent = 70.0;
    }
    let mut simulation = start_simulation(&scenario);
    assert_eq!(
        get_status(&mut simulation, 29.0).balancing,
        BalancingState::LimitedByZones
    );
    for list in simulation.fetch_zone_lists() {
        let [north, feeder] = &list.zones[..] else {
            panic!("{list:?}")
        };
        assert!(
            north.power_w.unwrap().abs_diff(NORTH_LIMIT_W as i64) < 60_000,
            "{north:?}"
        );
        assert_eq!((feeder.is_reported, feeder.power_w), (false, None));
    }
    assert!(
        get_status(&mut simulation, 35.0)
            .zones
            .unwrap()
            .is_command_limited
    );
    let traces = finish_within_limits(simulation, &scenario);
    assert_zone_power(
        &traces,
        NORTH,
        25.0..40.0,
        0.99 * NORTH_LIMIT_W..NORTH_LIMIT_W,
    );
}

#[test]
fn envelopes_of_absent_sites_pass_to_the_others_and_return() {
    let mut scenario = build_scenario(100.0, 30e6);
    scenario.faults = vec![build_fault(
        FaultAction::Partition,
        [0, 5, 6].map(NodeId),
        10.0..70.0,
    )];
    let mut simulation = start_simulation(&scenario);
    simulation.advance_to(60.0);
    assert_eq!(
        simulation.fetch_zone_lists()[0].zones[0].excluded_site_count,
        3
    );
    assert_eq!(
        get_status(&mut simulation, 95.0).available_discharge_w,
        Some(MAX_POWER_W as i64)
    );
    assert_eq!(
        simulation.fetch_zone_lists()[0].zones[0].excluded_site_count,
        0
    );
    let traces = finish_within_limits(simulation, &scenario);
    assert_zone_power(
        &traces,
        NORTH,
        16.0..25.0,
        0.75 * NORTH_LIMIT_W..0.85 * NORTH_LIMIT_W,
    );
    assert_zone_power(
        &traces,
        NORTH,
        45.0..70.0,
        0.995 * NORTH_LIMIT_W..NORTH_LIMIT_W,
    );
}

#[test]
fn raised_envelopes_outlast_the_initiator_and_limits_outlast_all_gateways_disks() {
    let mut scenario = build_scenario(110.0, 30e6);
    limit_north(&mut scenario, 5.0, Some(4e6));
    scenario.faults = vec![build_fault(
        FaultAction::Kill,
        (5..8).map(NodeId),
        10.0..200.0,
    )];
    for (index, time_s) in [(0, 50.0), (1, 56.0), (2, 62.0)] {
        (scenario.faults).push(build_fault(
            FaultAction::Pause,
            list_gateways(index..index + 1),
            time_s..time_s + 3.0,
        ));
    }
    (scenario.faults).push(build_fault(
        FaultAction::Wipe,
        list_gateways(0..3),
        75.0..78.0,
    ));
    let traces = finish_within_limits(start_simulation(&scenario), &scenario);
    assert_zone_power(&traces, NORTH, 70.0..75.0, 3.98e6..4e6);
    assert_zone_power(&traces, NORTH, 88.0..110.0, 2.8e6..4e6);
}

/// The second majority has a gateway that has restarted, and knows nothing of the envelopes that the first has raised.
#[test]
fn majority_that_moves_to_the_excluded_sites_waits_for_the_slow_inverters_of_the_others() {
    let mut scenario = build_scenario(110.0, 30e6);
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    scenario.inverters = generate_inverters(InverterPopulation::RampLimited, 30, rng);
    scenario.links = build_chain_links();
    let minority = || (0..11).map(NodeId);
    scenario.faults = vec![
        build_fault(
            FaultAction::Partition,
            minority().chain(list_gateways(0..1)),
            5.0..70.5,
        ),
        build_fault(FaultAction::Kill, list_gateways(1..2), 70.0..70.5),
        build_fault(
            FaultAction::Partition,
            minority().chain(list_gateways(0..2)),
            70.5..200.0,
        ),
    ];
    let traces = start_simulation(&scenario).finish().traces;
    assert_zone_power(&traces, NORTH, 65.0..70.0, 3e6..NORTH_LIMIT_W);
    assert_zone_power(&traces, NORTH, 0.0..110.0, -1e5..NORTH_LIMIT_W);
}

/// The envelopes of sites 5 to 8, which `absence` takes out, pass to the others. At 50 s they return, while
/// `gateway_action` restarts all gateways. The other sites restart too, but the six whose inverters need 20 s to stop
/// only at `slow_return_s`.
fn build_blackout_scenario(
    absence: FaultAction,
    gateway_action: FaultAction,
    slow_return_s: f64,
) -> Scenario {
    let mut scenario = build_scenario(110.0, 30e6);
    scenario.inverters = vec![Inverter::IDEAL; 30];
    for inverter in &mut scenario.inverters[9..15] {
        inverter.ramp_limit_percent_per_s = 4.0;
    }
    scenario.faults = vec![
        build_fault(absence, (5..9).map(NodeId), 2.0..50.5),
        build_fault(gateway_action, list_gateways(0..3), 50.0..50.5),
        build_fault(FaultAction::Kill, (9..15).map(NodeId), 50.0..slow_return_s),
        build_fault(
            FaultAction::Kill,
            (0..5).chain(15..30).map(NodeId),
            50.0..50.5,
        ),
    ];
    scenario
}

#[track_caller]
fn assert_limit_through_blackout(scenario: Scenario) {
    let traces = start_simulation(&scenario).finish().traces;
    assert_zone_power(&traces, NORTH, 48.0..50.0, 5.5e6..NORTH_LIMIT_W);
    assert_zone_power(&traces, NORTH, 50.0..110.0, -1e5..NORTH_LIMIT_W);
    assert_zone_power(&traces, NORTH, 106.0..110.0, 2.5e6..NORTH_LIMIT_W);
}

#[test]
fn limit_holds_through_a_blackout_in_which_the_gateways_lose_their_disks() {
    let scenario = build_blackout_scenario(FaultAction::Kill, FaultAction::Wipe, 200.0);
    assert_limit_through_blackout(scenario);
}

#[test]
fn limit_holds_through_a_blackout_after_which_only_cut_off_sites_have_a_plan() {
    let scenario = build_blackout_scenario(FaultAction::Partition, FaultAction::Kill, 200.0);
    assert_limit_through_blackout(scenario);
}

#[test]
fn limit_holds_through_a_blackout_after_which_all_sites_return() {
    let scenario = build_blackout_scenario(FaultAction::Kill, FaultAction::Kill, 50.5);
    assert_limit_through_blackout(scenario);
}

#[test]
fn no_result_has_the_power_of_the_site_that_outlasts_the_rest_of_its_zone() {
    for kill_time_s in [10.0, 10.25, 10.5, 10.75] {
        let mut scenario = build_scenario(15.0, 30e6);
        scenario.links = (0..15)
            .flat_map(|id| [(id, id + 15), (id + 15, (id + 1) % 15 + 15)])
            .chain((0..15).map(|id| (id, (id + 1) % 15)))
            .chain((0..15).map(|id| (id + 15, (id + 4) % 15 + 15)))
            .map(|(first, second)| (NodeId(first), NodeId(second)))
            .collect();
        scenario.faults = vec![build_fault(
            FaultAction::Kill,
            (0..14).map(NodeId),
            kill_time_s..100.0,
        )];
        let mut simulation = start_simulation(&scenario);
        let mut powers_w = Vec::new();
        for step in 190..300 {
            simulation.advance_to(0.05 * f64::from(step));
            // A gateway shows each zone's power as the result has it, which every site gets too.
            let lists = simulation.fetch_zone_lists();
            powers_w.extend(lists.iter().filter_map(|list| list.zones[0].power_w));
        }
        let lowest_w = powers_w.into_iter().min();
        assert!(
            lowest_w > Some(3_000_000),
            "a kill at {kill_time_s} s gives {lowest_w:?} W"
        );
    }
}

/// No node can rule out that the absent sites' inverters hold raised envelopes, so the gateway waits out their stop times.
#[test]
#[should_panic(expected = "power_tolerance")]
fn known_issue_zones_meet_the_deadline_after_a_blackout() {
    let scenario = build_blackout_scenario(FaultAction::Kill, FaultAction::Kill, 200.0);
    finish_within_limits(start_simulation(&scenario), &scenario);
}

/// Site 29 outlasts the restart with the plan that has raised the envelopes.
#[test]
fn one_site_with_a_recent_plan_resumes_the_fleet_within_the_limit() {
    let mut scenario = build_blackout_scenario(FaultAction::Kill, FaultAction::Wipe, 200.0);
    scenario.faults[3].nodes.retain(|id| *id != NodeId(29));
    let traces = start_simulation(&scenario).finish().traces;
    assert_zone_power(&traces, NORTH, 50.0..110.0, -1e5..NORTH_LIMIT_W);
    for row in (traces.power.iter()).filter(|row| row.time_s >= 58.0) {
        assert!(row.total_power_w > 15e6, "{row:?}");
    }
}

#[test]
fn majority_with_few_sites_resumes_at_once_if_its_gateways_have_not_restarted() {
    let mut scenario = build_scenario(40.0, 2e6);
    scenario.links = build_chain_links();
    let minority = || (0..11).map(NodeId);
    scenario.faults = vec![
        build_fault(FaultAction::Pause, list_gateways(0..3), 10.0..20.0),
        build_fault(
            FaultAction::Partition,
            minority().chain(list_gateways(0..2)),
            12.0..200.0,
        ),
    ];
    let traces = start_simulation(&scenario).finish().traces;
    assert_zone_power(&traces, NORTH, 26.0..40.0, 1.98e6..2.02e6);
}

#[test]
fn overdrive_and_reversals_of_field_inverters_stay_within_the_limits() {
    let mut scenario = build_scenario(50.0, 0.0);
    let commands = Vec::from_iter((0..10).map(|index| {
        (
            5.0 * f64::from(index),
            [20e6, -25e6, 25e6, -18e6][index as usize % 4],
        )
    }));
    set_commands(&mut scenario, &commands);
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(2);
    scenario.inverters = generate_inverters(InverterPopulation::Mixed, 30, rng);
    let traces = start_simulation(&scenario).finish().traces;
    for (zone_id, limit_w) in [(NORTH, NORTH_LIMIT_W), (FEEDER, FEEDER_LIMIT_W)] {
        assert_zone_power(&traces, zone_id, 0.0..50.0, -limit_w..limit_w);
    }
    assert_zone_power(
        &traces,
        NORTH,
        14.5..15.0,
        0.7 * NORTH_LIMIT_W..NORTH_LIMIT_W,
    );
}

/// The only gateway crashes while a ramp-limited inverter discharges into the other sites, which stop at once. Without
/// zones they go on balancing as an island.
#[test]
#[should_panic(expected = "no_swing")]
fn known_issue_zones_stop_balancing_together_when_the_majority_is_lost() {
    let seed = 45_003_495;
    run_campaign(Campaign::Zones, seed..=seed, |_, failures| {
        panic!("{failures:?}")
    })
    .unwrap();
}

#[test]
fn no_zone_exceeds_its_limit_under_random_faults() {
    let handle_failure = |seed, failures: &[String]| {
        let failure = failures.iter().find(|line| line.starts_with("zone_limits"));
        assert_eq!(failure, None, "seed {seed}");
        Ok(())
    };
    assert_eq!(
        run_campaign(Campaign::Zones, 0..=11, handle_failure)
            .unwrap()
            .seed_count,
        12
    );
}

/// Returns the most that the sites which satisfy `is_present` can export, by the simplex method.
fn solve_max_export_w(scenario: &Scenario, is_present: impl Fn(NodeId) -> bool) -> f64 {
    let (mut problem, zoning) = (
        Problem::new(OptimizationDirection::Maximize),
        &scenario.zoning,
    );
    let mut terms = BTreeMap::<ZoneId, Vec<_>>::new();
    for site in scenario.sites.iter().filter(|site| is_present(site.id)) {
        let nameplate = site.nameplate;
        let power_mw = problem.add_var(
            1.0,
            (
                -nameplate.max_charge.0 as f64 / 1e6,
                nameplate.max_discharge.0 as f64 / 1e6,
            ),
        );
        for (id, _) in (zoning.zones).iterate_path(zoning.site_zones.get(&site.id).copied()) {
            terms.entry(id).or_default().push((power_mw, 1.0));
        }
    }
    for (id, terms) in terms {
        if let Some(limit) = zoning.zones[&id].limits[Direction::Export as usize] {
            problem.add_constraint(terms, ComparisonOp::Le, limit.0 as f64 / 1e6);
        }
    }
    problem.solve().unwrap().objective() * 1e6
}

/// Nine zones in three levels. Returns the share of the optimum a minute after a fifth of each zone's sites has failed.
fn measure_optimum_share(seed: u64, has_field_inverters: bool) -> f64 {
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let mut scenario = build_scenario(66.0, 50e6);
    let options = GeneratorOptions {
        site_count: 45,
        seed,
        ..GeneratorOptions::default()
    };
    Scenario {
        sites: scenario.sites,
        links: scenario.links,
        ..
    } = generate_scenario(&options).unwrap();
    scenario.zoning.site_zones = (0..45).map(|id| (NodeId(id), ZoneId(id / 5))).collect();
    for id in (0..9).rev() {
        let (name, parent) = (
            format!("z{id}").parse().unwrap(),
            (id > 0).then(|| ZoneId((id - 1) / 3)),
        );
        let site_count = [45.0, 20.0, 15.0].get(id as usize).unwrap_or(&5.0);
        let limits = [Some(Power((site_count * rng.random_range(0.2e6..1e6)) as i64)); 2];
        scenario.zoning.zones.insert(
            ZoneId(id),
            Zone {
                name,
                parent,
                limits,
            },
        );
    }
    if has_field_inverters {
        scenario.inverters = generate_inverters(InverterPopulation::Mixed, 45, rng);
    }
    scenario.faults = vec![build_fault(
        FaultAction::Kill,
        (0..45).step_by(5).map(NodeId),
        5.0..100.0,
    )];
    let traces = start_simulation(&scenario).finish().traces;
    let sample = traces.power.iter().find(|row| row.time_s >= 65.0).unwrap();
    sample.total_power_w / solve_max_export_w(&scenario, |id| id.0 % 5 != 0)
}

#[test]
fn fleet_delivers_most_of_the_linear_programs_optimum_a_minute_after_a_fifth_has_failed() {
    for seed in 0..6 {
        let has_field_inverters = seed % 2 == 1;
        let share = measure_optimum_share(seed, has_field_inverters);
        println!("seed {seed}: {share:.4} of the optimum");
        let min_share = if has_field_inverters { 0.9 } else { 0.995 };
        assert!((min_share..=1.0).contains(&share), "seed {seed}: {share}");
    }
}
