//! The cap on circulating power, at the battery models.

use nexbridge_api::{BalancingState, LimitState};
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, LimitRow, Report, Scenario, SetpointPattern, SetpointRow,
    Settings, Traces, Verdict, check_promises, generate_scenario,
};
use nexbridge_simulator::campaign::{Campaign, run_campaign};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::manifest::Finish;
use nexbridge_types::{NodeId, Power};
use std::ops::Range;

const SITE_COUNT: u32 = 20;
const CAP_W: f64 = 2e6;

/// Without a cap, about 10 MW circulate for many minutes. Odd sites are full, and even ones empty.
fn build_scenario(duration_s: f64, limits: &[(f64, Option<f64>)]) -> Scenario {
    let options = GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings: Settings {
            duration_s,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(0.0),
        ..GeneratorOptions::default()
    };
    let mut scenario = generate_scenario(&options).unwrap();
    for site in &mut scenario.sites {
        site.initial_soc_percent = if site.id.0 % 2 == 1 { 70.0 } else { 30.0 };
    }
    scenario.limits = Vec::from_iter(limits.iter().map(|&(time_s, cap_w)| LimitRow {
        time_s,
        circulating: cap_w.map(|cap_w| Power(cap_w as i64)),
    }));
    scenario
}

fn build_fault(action: FaultAction, sites: Range<u32>, period_s: Range<f64>) -> Fault {
    Fault {
        time_s: period_s.start,
        action,
        nodes: sites.map(NodeId).collect(),
        duration_s: Some(period_s.end - period_s.start),
        value: None,
    }
}

fn start_simulation(scenario: &Scenario) -> Simulation<'_> {
    Simulation::new(scenario, SimulationOptions::default()).unwrap()
}

#[track_caller]
fn assert_passes(report: &Report, name: &str) {
    let rule = report.find_rule(name).unwrap();
    assert_eq!(rule.verdict, Verdict::Pass, "{name}: {}", rule.reason);
}

#[track_caller]
fn finish_within_cap(simulation: Simulation, scenario: &Scenario) -> Traces {
    let traces = simulation.finish().traces;
    assert_passes(&check_promises(scenario, &traces), "circulation_cap");
    traces
}

/// Asserts the range of the circulating power in every sample of `period_s`.
#[track_caller]
fn assert_circulates(traces: &Traces, period_s: Range<f64>, expected_w: Range<f64>) {
    for row in traces
        .power
        .iter()
        .filter(|row| period_s.contains(&row.time_s))
    {
        let power_w = (row.gross_power_w.unwrap() - row.total_power_w.abs()) / 2.0;
        assert!(
            expected_w.contains(&power_w),
            "{power_w} W at {} s",
            row.time_s
        );
    }
}

fn get_limit_state(simulation: &mut Simulation, time_s: f64) -> LimitState {
    simulation.advance_to(time_s);
    let statuses = simulation.fetch_statuses();
    let status = statuses.iter().find(|status| status.holds_command).unwrap();
    status.limits[0].state
}

#[test]
fn fleet_uses_a_cap_that_is_set_lowered_raised_and_cleared() {
    let caps_w = [Some(CAP_W), Some(CAP_W / 4.0), Some(CAP_W * 2.0), None];
    let limits = Vec::from_iter([15.0, 55.0, 70.0, 110.0].into_iter().zip(caps_w));
    let scenario = build_scenario(140.0, &limits);
    let mut simulation = start_simulation(&scenario);
    assert_eq!(get_limit_state(&mut simulation, 16.0), LimitState::Pending);
    assert_eq!(
        get_limit_state(&mut simulation, 21.0),
        LimitState::Delivered
    );
    simulation.advance_to(50.0);
    let status = &simulation.fetch_statuses()[0];
    assert_eq!(status.balancing, BalancingState::LimitedByCap);
    assert_eq!(status.circulating_limit_w, Some(CAP_W as i64));
    let traces = finish_within_cap(simulation, &scenario);
    assert_circulates(&traces, 12.0..15.0, 2.0 * CAP_W..f64::INFINITY);
    assert_circulates(&traces, 50.0..55.0, 0.95 * CAP_W..CAP_W);
    assert_circulates(&traces, 58.0..70.0, 0.2 * CAP_W..CAP_W / 4.0);
    assert_circulates(&traces, 105.0..110.0, 1.9 * CAP_W..2.0 * CAP_W);
    assert_circulates(&traces, 135.0..140.0, 3.0 * CAP_W..f64::INFINITY);
}

#[test]
fn cut_off_sites_keep_a_lower_cap_and_their_shares_pass_to_the_others() {
    let mut scenario = build_scenario(80.0, &[(0.0, Some(CAP_W)), (26.0, Some(CAP_W / 2.0))]);
    let mut partition = build_fault(FaultAction::Partition, 0..8, 25.0..70.0);
    partition.nodes.push(NodeId::from_gateway_index(2));
    // They restart in their island, and so know of the first cap only from their disks.
    scenario.faults = vec![partition, build_fault(FaultAction::Kill, 0..8, 30.0..31.0)];
    let mut simulation = start_simulation(&scenario);
    assert_eq!(get_limit_state(&mut simulation, 33.0), LimitState::Pending);
    assert_eq!(
        get_limit_state(&mut simulation, 48.0),
        LimitState::Delivered
    );
    let traces = finish_within_cap(simulation, &scenario);
    assert_circulates(&traces, 60.0..70.0, 0.45 * CAP_W..CAP_W / 2.0);
}

#[test]
fn first_cap_is_not_delivered_while_an_island_that_has_never_heard_of_one_balances() {
    let mut scenario = build_scenario(60.0, &[(10.0, Some(CAP_W / 10.0))]);
    scenario.faults = vec![build_fault(FaultAction::Partition, 0..12, 2.0..45.0)];
    let mut simulation = start_simulation(&scenario);
    assert_eq!(get_limit_state(&mut simulation, 44.0), LimitState::Partial);
    assert_eq!(
        get_limit_state(&mut simulation, 55.0),
        LimitState::Delivered
    );
    let traces = finish_within_cap(simulation, &scenario);
    assert_circulates(&traces, 40.0..45.0, CAP_W / 10.0..f64::INFINITY);
}

#[test]
fn survivors_do_not_charge_from_dead_sites_to_meet_a_command_of_zero() {
    let mut scenario = build_scenario(30.0, &[(0.0, Some(CAP_W / 10.0))]);
    scenario.setpoints =
        Vec::from(
            [(0.0, 15_000_000), (21.0, 0)].map(|(time_s, power_w)| SetpointRow {
                time_s,
                power: Power(power_w),
            }),
        );
    // Some die before the setpoint, and others during the overdrive that follows it.
    scenario.faults = vec![
        build_fault(FaultAction::Kill, 0..6, 20.6..30.0),
        build_fault(FaultAction::Kill, 6..10, 21.08..30.0),
    ];
    finish_within_cap(start_simulation(&scenario), &scenario);
}

#[test]
fn capped_fleet_balances_nearly_as_fast_as_a_central_dispatcher() {
    let mut scenario = build_scenario(400.0, &[(0.0, Some(CAP_W))]);
    // The few low sites need more than the others, which are in the band.
    for site in &mut scenario.sites {
        site.initial_soc_percent = if site.id.0 < 4 { 46.5 } else { 50.0 };
    }
    let report = check_promises(&scenario, &start_simulation(&scenario).finish().traces);
    for name in ["circulation_cap", "balance_time", "stay_in_band"] {
        assert_passes(&report, name);
    }
}

#[test]
fn cap_holds_with_diffused_totals() {
    let mut scenario = build_scenario(70.0, &[(25.0, Some(CAP_W))]);
    scenario.settings.finish = Finish::Diffuse;
    let traces = finish_within_cap(start_simulation(&scenario), &scenario);
    assert_circulates(&traces, 20.0..25.0, CAP_W..f64::INFINITY);
    assert_circulates(&traces, 65.0..70.0, 0.9 * CAP_W..CAP_W);
}

#[test]
fn cap_holds_through_random_faults() {
    let summary = run_campaign(Campaign::Limits, 0..=15, |seed, failures| {
        let excess = (failures.iter()).find(|failure| failure.starts_with("circulation_cap"));
        assert_eq!(excess, None, "seed {seed}");
        Ok(())
    });
    assert_eq!(summary.unwrap().seed_count, 16);
}

/// The overdrive of such a step would oppose the command, and so must stay within the site's share.
#[test]
#[should_panic(expected = "calm_tolerance")]
fn known_issue_cap_slows_a_step_toward_zero() {
    let mut scenario = build_scenario(30.0, &[(0.0, Some(0.0))]);
    for site in &mut scenario.sites {
        site.initial_soc_percent = 50.0;
    }
    scenario.setpoints = Vec::from([(0.0, -9_000_000), (20.0, -100_000)].map(
        |(time_s, power_w)| SetpointRow {
            time_s,
            power: Power(power_w),
        },
    ));
    let traces = start_simulation(&scenario).finish().traces;
    assert_passes(&check_promises(&scenario, &traces), "calm_tolerance");
}

/// The capacities are those of 100,000 sites, whose lanes count in units of 256 W.
#[test]
fn cap_holds_in_the_largest_lane_unit_and_is_used_less_near_a_unit_per_site() {
    for (cap_w, expected_w) in [
        (200.0, 0.0..50.0),
        (2_000.0, 1_000.0..2_000.0),
        (100_000.0, 95_000.0..100_000.0),
    ] {
        let mut scenario = build_scenario(40.0, &[(0.0, Some(cap_w))]);
        for site in &mut scenario.sites {
            site.nameplate.capacity = nexbridge_types::Energy(10_000_000_000);
        }
        let traces = finish_within_cap(start_simulation(&scenario), &scenario);
        assert_circulates(&traces, 35.0..40.0, expected_w);
    }
}
