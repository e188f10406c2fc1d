//! P1's bound on a fault's cost, on traces whose every site's power is constructed.

use crate::assert_verdict;
use crate::dispatch::{build_balanced_fleet, change_power};
use crate::ideal_fleet::{IdealFleet, SITE_COUNT, build_fault};
use nexbridge_scenario::check::FAULT_COST_RULES;
use nexbridge_scenario::{Fault, FaultAction, Report, Traces, Verdict, check_promises};
use nexbridge_types::NodeId;
use std::ops::Range;

/// A quarter of the fleet's equal sites.
const LOST_COUNT: usize = 3;
const LOSS_S: f64 = 20.5;
const CONSTANT: &[(f64, i64)] = &[(0.0, 1000)];
const REVERSAL: &[(f64, i64)] = &[(0.0, 1000), (20.6, -1000)];

/// A period, and the net power in kW of the lost sites and of the survivors during it.
type Phase = (Range<f64>, f64, f64);

fn build_loss(action: FaultAction, duration_s: f64) -> Fault {
    build_fault(action, 0..LOST_COUNT as u32, LOSS_S, duration_s)
}

fn build_equal_fleet(commands: &[(f64, i64)], faults: &[Fault]) -> IdealFleet {
    let mut fleet = build_balanced_fleet(commands, faults);
    let nameplate = fleet.scenario.sites[0].nameplate;
    (fleet.scenario.sites.iter_mut()).for_each(|site| site.nameplate = nameplate);
    fleet
}

/// Outside `phases`, the fleet is centrally controlled. Later phases replace earlier ones.
fn construct_traces(fleet: &IdealFleet, phases: &[Phase]) -> Traces {
    let mut traces = fleet.simulate();
    for (period, lost_kw, survivors_kw) in phases {
        change_power(&mut traces, period.clone(), |_| {
            (lost_kw + survivors_kw) * 1e3
        });
        for row in (traces.batteries.iter_mut()).filter(|row| period.contains(&row.time_s)) {
            row.power_w = if (row.site_id.0 as usize) < LOST_COUNT {
                lost_kw * 1e3 / LOST_COUNT as f64
            } else {
                survivors_kw * 1e3 / (SITE_COUNT - LOST_COUNT) as f64
            };
        }
    }
    // Each site's power steps halfway between two snapshots.
    for index in SITE_COUNT..traces.batteries.len() {
        let previous = traces.batteries[index - SITE_COUNT];
        let row = &mut traces.batteries[index];
        row.net_energy_wh =
            previous.net_energy_wh + previous.power_w.midpoint(row.power_w) / 3600.0;
    }
    traces
}

fn list_broken_rules(report: &Report) -> Vec<&'static str> {
    let rules = report.iterate_rules().filter(|rule| rule.is_fault_cost());
    (rules.filter(|rule| rule.verdict == Verdict::Fail))
        .map(|rule| rule.name)
        .collect()
}

#[track_caller]
fn assert_broken_rules(fleet: &IdealFleet, phases: &[Phase], expected: &[&str]) {
    let report = check_promises(&fleet.scenario, &construct_traces(fleet, phases));
    assert_eq!(list_broken_rules(&report), expected, "{report}");
}

#[test]
fn centrally_controlled_fleet_passes_every_rule_through_losses_and_returns() {
    use FaultAction::{Kill, Partition, Pause};
    for (action, mut fleet) in [
        (Kill, IdealFleet::new()),
        (Pause, build_balanced_fleet(&[], &[])),
        (Partition, build_balanced_fleet(&[], &[])),
    ] {
        let commands = (0..35).map(|index| (2.0 * index as f64, [500, -500][index % 2]));
        fleet.set_commands(&commands.collect::<Vec<_>>());
        fleet.scenario.faults = vec![build_loss(action, 20.0)];
        let report = fleet.check();
        for name in FAULT_COST_RULES {
            assert_verdict(&report, name, Verdict::Pass);
        }
    }
}

#[test]
fn without_a_fault_only_the_tolerance_applies_from_the_settling_time() {
    let fleet = build_equal_fleet(REVERSAL, &[]);
    assert_broken_rules(&fleet, &[(20.6..20.895, 0.0, 0.0)], &[]);
    assert_broken_rules(&fleet, &[(20.6..20.905, 0.0, 0.0)], &["calm_tolerance"]);
    assert_broken_rules(&fleet, &[(22.1..22.4, -250.0, -741.0)], &[]);
    let traces = construct_traces(&fleet, &[(22.1..22.4, -250.0, -739.0)]);
    let report = check_promises(&fleet.scenario, &traces);
    assert_eq!(list_broken_rules(&report), ["calm_tolerance"]);
    assert_eq!(report.promises[0].verdict, Verdict::Fail);
    assert!(report.has_failure() && !report.has_failure_besides_fault_cost());
}

#[test]
fn settling_time_grows_from_the_reference_links_to_mobile_ones() {
    let mut fleet = build_equal_fleet(REVERSAL, &[]);
    for (loss_percent, settled_s) in [(2.1, 20.913), (3.5, 21.1), (5.0, 21.3)] {
        fleet.scenario.settings.loss_percent = loss_percent;
        assert_broken_rules(&fleet, &[(20.6..settled_s - 0.005, 0.0, 0.0)], &[]);
        assert_broken_rules(
            &fleet,
            &[(20.6..settled_s + 0.015, 0.0, 0.0)],
            &["calm_tolerance"],
        );
    }
}

#[test]
fn command_that_has_settled_before_a_loss_adds_nothing() {
    let commands = [(0.0, 1000), (20.05, -1000)];
    let fleet = build_equal_fleet(&commands, &[build_loss(FaultAction::Kill, 100.0)]);
    let held = [(0.0..20.05, 250.0, 750.0), (20.05..21.2, -250.0, -750.0)];
    for (survivors_kw, expected) in [(-741.0, &[][..]), (-739.0, &["lost_share"])] {
        let phases = [&held[..], &[(21.2..23.0, 0.0, survivors_kw)]].concat();
        assert_broken_rules(&fleet, &phases, expected);
    }
}

#[test]
fn groups_with_opposite_powers_do_not_add_their_costs() {
    let kills = [(0..1, LOSS_S), (1..2, LOSS_S + 0.1)]
        .map(|(sites, time_s)| build_fault(FaultAction::Kill, sites, time_s, 100.0));
    let fleet = build_equal_fleet(CONSTANT, &kills);
    for (power_w, expected) in [(791e3, &[][..]), (789e3, &["lost_share"])] {
        let mut traces = construct_traces(&fleet, &[(0.0..71.0, 0.0, 1000.0)]);
        change_power(&mut traces, 21.2..21.5, |_| power_w);
        for row in traces.batteries.iter_mut().filter(|row| row.site_id.0 < 2) {
            row.power_w = [200e3, -200e3][row.site_id.0 as usize];
            row.net_energy_wh = row.power_w * row.time_s / 3600.0;
        }
        let report = check_promises(&fleet.scenario, &traces);
        assert_eq!(list_broken_rules(&report), expected, "{report}");
    }
}

#[test]
fn offset_of_a_power_that_lost_sites_no_longer_deliver_is_an_early_takeover() {
    let fleet = build_equal_fleet(REVERSAL, &[build_loss(FaultAction::Partition, 100.0)]);
    let prior = (0.0..20.6, 250.0, 750.0);
    for (lost_kw, expected) in [(250.0, &[][..]), (-250.0, &["no_early_takeover"])] {
        let phases = [prior.clone(), (20.6..22.5, lost_kw, -1250.0)];
        assert_broken_rules(&fleet, &phases, expected);
    }
}

#[test]
fn loss_costs_at_most_the_lost_net_power_until_the_deadline() {
    let fleet = build_equal_fleet(CONSTANT, &[build_loss(FaultAction::Kill, 100.0)]);
    assert_broken_rules(&fleet, &[(21.2..30.5, 0.0, 741.0)], &[]);
    assert_broken_rules(&fleet, &[(21.2..21.3, 0.0, 739.0)], &["lost_share"]);
    assert_broken_rules(&fleet, &[(30.505..30.6, 0.0, 741.0)], &["calm_tolerance"]);
    let balancing = (0.0..21.2, 600.0, 400.0);
    assert_broken_rules(&fleet, &[balancing.clone(), (21.2..23.0, 0.0, 391.0)], &[]);
    assert_broken_rules(
        &fleet,
        &[balancing, (21.2..23.0, 0.0, 389.0)],
        &["lost_share"],
    );
}

#[test]
fn new_command_adds_twice_the_lost_share() {
    let fleet = build_equal_fleet(REVERSAL, &[build_loss(FaultAction::Kill, 100.0)]);
    assert_broken_rules(&fleet, &[(21.2..21.8, 250.0, -491.0)], &[]);
    assert_broken_rules(&fleet, &[(21.2..21.8, 250.0, -489.0)], &["lost_share"]);
}

#[test]
fn fleet_that_drops_to_zero_after_a_reversal_fails() {
    let fleet = build_equal_fleet(REVERSAL, &[build_loss(FaultAction::Kill, 100.0)]);
    let expected = ["lost_share", "survivors_follow"];
    assert_broken_rules(&fleet, &[(21.2..23.0, 0.0, 0.0)], &expected);
}

#[test]
fn survivors_follow_with_their_share_apart_from_their_balancing_flow() {
    let fleet = build_equal_fleet(REVERSAL, &[build_loss(FaultAction::Kill, 100.0)]);
    assert_broken_rules(&fleet, &[(21.2..23.0, 0.0, -741.0)], &[]);
    assert_broken_rules(&fleet, &[(21.2..23.0, 0.0, -739.0)], &["survivors_follow"]);
    // The survivors delivered 200 kW above their share.
    let balancing = [(0.0..20.6, 50.0, 950.0), (20.6..21.2, 50.0, -550.0)];
    for (survivors_kw, expected) in [(-541.0, &[][..]), (-539.0, &["survivors_follow"])] {
        let phases = [&balancing[..], &[(21.2..23.0, 0.0, survivors_kw)]].concat();
        assert_broken_rules(&fleet, &phases, expected);
    }
}

#[test]
fn survivors_follow_a_falling_command_down_to_all_of_it() {
    let commands = [(0.0, 1000), (20.6, 400)];
    let fleet = build_equal_fleet(&commands, &[build_loss(FaultAction::Kill, 100.0)]);
    let prior = (0.0..20.6, 250.0, 750.0);
    assert_broken_rules(&fleet, &[prior.clone(), (21.2..23.0, 0.0, 403.0)], &[]);
    assert_broken_rules(
        &fleet,
        &[prior, (21.2..23.0, 0.0, 405.0)],
        &["survivors_follow"],
    );
}

#[test]
fn takeover_while_an_island_still_delivers_fails_although_it_costs_only_its_share() {
    let fleet = build_equal_fleet(CONSTANT, &[build_loss(FaultAction::Partition, 100.0)]);
    assert_broken_rules(&fleet, &[(21.2..22.5, 0.0, 750.0)], &[]);
    assert_broken_rules(
        &fleet,
        &[(21.2..22.5, 250.0, 1000.0)],
        &["no_early_takeover"],
    );
    assert_broken_rules(
        &fleet,
        &[(21.2..22.5, 250.0, 761.0)],
        &["no_early_takeover"],
    );
}

#[test]
fn end_of_lost_charging_power_is_no_early_takeover() {
    let fleet = build_equal_fleet(CONSTANT, &[build_loss(FaultAction::KillWithBattery, 100.0)]);
    let phases = [(0.0..LOSS_S, -300.0, 1300.0), (LOSS_S..23.0, 0.0, 1300.0)];
    assert_broken_rules(&fleet, &phases, &[]);
}

#[test]
fn lost_sites_that_revert_at_different_times_explain_a_peak_between_snapshots() {
    let fleet = build_equal_fleet(CONSTANT, &[build_loss(FaultAction::Kill, 100.0)]);
    for (charging_time_s, expected) in [(0.2, &[][..]), (0.8, &["no_early_takeover"])] {
        let mut traces = construct_traces(&fleet, &[(0.0..71.0, 0.0, 1000.0)]);
        change_power(&mut traces, 21.2..21.5, |_| 1200e3);
        for row in traces.batteries.iter_mut().filter(|row| row.site_id.0 < 2) {
            let (power_w, end_s) =
                [(200e3, 21.5), (-200e3, 21.0 + charging_time_s)][row.site_id.0 as usize];
            row.power_w = if row.time_s < end_s { power_w } else { 0.0 };
            row.net_energy_wh = power_w * row.time_s.min(end_s) / 3600.0;
        }
        let report = check_promises(&fleet.scenario, &traces);
        // If the charging site reverts last, the lost sites' net power is never positive.
        assert_eq!(list_broken_rules(&report), expected, "{report}");
    }
}

#[test]
fn sites_that_return_count_as_lost_but_only_once() {
    let fleet = build_equal_fleet(CONSTANT, &[build_loss(FaultAction::Kill, 20.0)]);
    assert_broken_rules(&fleet, &[(41.2..42.0, 0.0, 750.0)], &[]);
    assert_broken_rules(&fleet, &[(41.2..42.0, 0.0, 739.0)], &["lost_share"]);
    assert_broken_rules(&fleet, &[(35.2..36.0, 0.0, 750.0)], &["calm_tolerance"]);
    let mut pauses = [0.0, 0.3, 0.6].map(|delay_s| build_loss(FaultAction::Pause, delay_s));
    for (index, pause) in pauses.iter_mut().enumerate() {
        pause.time_s += index as f64;
    }
    let fleet = build_equal_fleet(CONSTANT, &pauses);
    let steady = (0.0..71.0, 250.0, 750.0);
    assert_broken_rules(&fleet, &[steady.clone(), (24.2..25.0, 0.0, 750.0)], &[]);
    assert_broken_rules(&fleet, &[steady, (24.2..25.0, 0.0, 739.0)], &["lost_share"]);
}

#[test]
fn sites_of_a_recorded_stall_count_as_lost() {
    let fleet = build_equal_fleet(CONSTANT, &[]);
    for (survivors_kw, expected) in [(750.0, &[][..]), (739.0, &["lost_share"])] {
        let mut traces = construct_traces(&fleet, &[(21.2..22.0, 0.0, survivors_kw)]);
        traces.stalls.push(build_loss(FaultAction::Pause, 0.2));
        let report = check_promises(&fleet.scenario, &traces);
        assert_eq!(list_broken_rules(&report), expected, "{report}");
    }
}

#[test]
fn fault_that_loses_no_site_costs_nothing() {
    let gateway_kill = Fault {
        nodes: vec![NodeId::from_gateway_index(0)],
        ..build_loss(FaultAction::Kill, 100.0)
    };
    let fleet = build_equal_fleet(CONSTANT, &[gateway_kill]);
    assert_broken_rules(&fleet, &[], &[]);
    assert_broken_rules(&fleet, &[(21.2..22.0, 250.0, 739.0)], &["lost_share"]);
}

#[test]
fn battery_fault_costs_at_most_its_rating_until_the_deadline() {
    let trip = build_fault(FaultAction::BatteryTrip, 0..1, LOSS_S, 100.0);
    let fleet = build_equal_fleet(CONSTANT, &[trip]);
    let rating_kw = fleet.scenario.sites[0].nameplate.get_rating().0 as f64 / 1e3;
    assert_broken_rules(&fleet, &[(21.2..22.0, 0.0, 991.0 - rating_kw)], &[]);
    assert_broken_rules(&fleet, &[(31.2..32.0, 0.0, 989.0)], &["calm_tolerance"]);
    let report = check_promises(
        &fleet.scenario,
        &construct_traces(&fleet, &[(21.2..22.0, 0.0, 989.0 - rating_kw)]),
    );
    assert_verdict(&report, "lost_share", Verdict::Fail);
}

#[test]
fn links_that_are_lossier_than_mobile_ones_may_be_short() {
    // The error is beyond one site's rating.
    let half_count = SITE_COUNT as u32 / 2;
    for (site_count, percent, expected) in [
        (half_count, 5.0, &["lost_share"][..]),
        (half_count, 6.0, &[]),
        (1, 6.0, &["lost_share"]),
    ] {
        let loss = Fault {
            value: Some(percent),
            ..build_fault(FaultAction::Loss, 0..site_count, LOSS_S, 5.0)
        };
        let mut fleet = build_equal_fleet(CONSTANT, &[]);
        let rating_kw = fleet.scenario.sites[0].nameplate.get_rating().0 as f64 / 1e3;
        let mut traces = construct_traces(&fleet, &[(21.2..22.0, 0.0, 989.0 - rating_kw)]);
        fleet.scenario.faults.push(loss);
        traces.faults.clone_from(&fleet.scenario.faults);
        let report = check_promises(&fleet.scenario, &traces);
        assert_eq!(list_broken_rules(&report), expected, "{report}");
    }
}

#[test]
fn thinned_battery_rows_give_no_pass_for_a_loss() {
    let fleet = build_equal_fleet(CONSTANT, &[build_loss(FaultAction::Kill, 100.0)]);
    for (survivors_kw, expected) in [(750.0, Verdict::NotApplicable), (-1e5, Verdict::Fail)] {
        let mut traces = construct_traces(&fleet, &[(21.2..22.0, 0.0, survivors_kw)]);
        traces.batteries.retain(|row| row.time_s % 10.0 == 0.0);
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "lost_share", expected);
    }
}

#[test]
fn crash_within_an_island_costs_only_the_flow_of_its_sites() {
    let faults = [
        build_fault(FaultAction::Partition, 0..6, 5.0, 100.0),
        build_loss(FaultAction::Kill, 100.0),
    ];
    let fleet = build_equal_fleet(CONSTANT, &faults);
    for (survivors_kw, expected) in [(700.0, &[][..]), (680.0, &["lost_share"])] {
        let phases = [(16.0..22.5, 300.0, 700.0), (22.5..23.0, 0.0, survivors_kw)];
        assert_broken_rules(&fleet, &phases, expected);
    }
}
