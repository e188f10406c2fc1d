//! One dishonest site in a simulated fleet.

use nexbridge_api::Status;
use nexbridge_scenario::check::{Report, Verdict, check_promises};
use nexbridge_scenario::traces::{ExclusionKind, Traces};
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, Settings, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;

const LIAR: NodeId = NodeId(17);
const LIE_START_S: f64 = 15.0;

fn build_fault(time_s: f64, action: FaultAction, nodes: &[NodeId], value: Option<f64>) -> Fault {
    Fault {
        time_s,
        action,
        nodes: nodes.to_vec(),
        duration_s: None,
        value,
    }
}

fn build_scenario(duration_s: f64, faults: Vec<Fault>) -> Scenario {
    let options = GeneratorOptions {
        site_count: 40,
        settings: Settings {
            duration_s,
            ..Settings::default()
        },
        ..GeneratorOptions::default()
    };
    Scenario {
        faults,
        ..generate_scenario(&options).unwrap()
    }
}

fn build_lie_scenario(action: FaultAction, value: Option<f64>) -> Scenario {
    build_scenario(90.0, vec![build_fault(LIE_START_S, action, &[LIAR], value)])
}

struct Run {
    traces: Traces,
    report: Report,
    /// Of every second and gateway.
    statuses: Vec<Status>,
    rejected_announcement_count: u64,
}

/// Requires P1 and the simulator's invariants.
fn simulate_scenario(scenario: &Scenario) -> Run {
    let mut simulation = Simulation::new(scenario, SimulationOptions::default()).unwrap();
    let mut statuses = Vec::new();
    for second in 1..=scenario.settings.duration_s as u32 {
        simulation.advance_to(second.into());
        statuses.extend(simulation.fetch_statuses());
    }
    let rejected_announcement_count = simulation.count_rejected_announcements();
    let outcome = simulation.finish();
    assert_eq!(outcome.violations, [""; 0]);
    let report = check_promises(scenario, &outcome.traces);
    let dispatch_rules = &report.promises[0].rules;
    assert_eq!(dispatch_rules[0].verdict, Verdict::Pass, "{report}");
    for rule in dispatch_rules.iter().filter(|rule| !rule.is_fault_cost()) {
        assert_ne!(rule.verdict, Verdict::Fail, "{}", rule.reason);
    }
    Run {
        traces: outcome.traces,
        report,
        statuses,
        rejected_announcement_count,
    }
}

fn list_sites(traces: &Traces, kind: ExclusionKind) -> Vec<NodeId> {
    let rows = traces.exclusions.iter().filter(|row| row.kind == kind);
    rows.map(|row| row.site_id).collect()
}

fn assert_liar_is_named(scenario: &Scenario, expected_alarm: &str) -> Run {
    let run = simulate_scenario(scenario);
    assert_eq!(list_sites(&run.traces, ExclusionKind::Named), [LIAR]);
    assert_eq!(list_sites(&run.traces, ExclusionKind::Suspended), []);
    assert!(
        run.statuses
            .iter()
            .any(|status| has_alarm(status, expected_alarm))
    );
    let last = run.statuses.last().unwrap();
    assert!(has_alarm(last, "Site 17 has lied") && !has_alarm(last, expected_alarm));
    assert_eq!(last.unreachable_site_count, Some(1));
    run
}

/// Without the lie in its traces, the checker allows no time for it.
fn assert_promises_hold_throughout(action: FaultAction, value: Option<f64>) -> Run {
    let scenario = build_lie_scenario(action, value);
    let mut run = simulate_scenario(&scenario);
    assert_eq!(run.traces.exclusions, []);
    run.traces.faults.clear();
    let honest_scenario = Scenario {
        faults: Vec::new(),
        ..scenario
    };
    let report = check_promises(&honest_scenario, &run.traces);
    assert!(!report.has_failure_besides_fault_cost(), "{report}");
    let elapsed_ms = run.statuses.last().unwrap().fleet_time_ms - run.statuses[0].fleet_time_ms;
    assert!(elapsed_ms.abs_diff(89_000) < 500, "{elapsed_ms} ms");
    run
}

fn assert_lie_is_ignored(action: FaultAction, value: Option<f64>) {
    let run = assert_promises_hold_throughout(action, value);
    assert!(run.rejected_announcement_count > 0);
}

#[test]
fn curve_beyond_the_fleet_rating_is_named() {
    let scenario = build_lie_scenario(FaultAction::LieCurve, Some(400.0));
    assert_liar_is_named(&scenario, "totals are impossible");
}

#[test]
fn plausible_curve_that_is_not_delivered_is_named() {
    let scenario = build_lie_scenario(FaultAction::LieCurve, Some(8.0));
    assert_liar_is_named(&scenario, "do not deliver");
}

#[test]
fn offer_that_only_the_grid_meter_reveals_is_named() {
    let scenario = build_lie_scenario(FaultAction::LieOffer, Some(8.0));
    assert_liar_is_named(&scenario, "grid meter contradicts");
}

#[test]
fn nonzero_check_lane_is_named() {
    let scenario = build_lie_scenario(FaultAction::LieCheck, None);
    assert_liar_is_named(&scenario, "Epochs do not finish");
}

#[test]
fn removal_of_the_gateways_from_the_total_is_named() {
    let scenario = build_lie_scenario(FaultAction::LieQuorum, None);
    assert_liar_is_named(&scenario, "miscount the gateways");
}

fn assert_liar_is_suspended(actions: &[FaultAction]) {
    let faults = (actions.iter()).map(|action| build_fault(LIE_START_S, *action, &[LIAR], None));
    let run = simulate_scenario(&build_scenario(90.0, faults.collect()));
    assert_eq!(list_sites(&run.traces, ExclusionKind::Suspended), [LIAR]);
    assert_eq!(run.statuses.last().unwrap().unreachable_site_count, Some(1));
}

#[test]
fn site_that_withholds_its_sum_is_suspended() {
    assert_liar_is_suspended(&[FaultAction::LieStall]);
}

#[test]
fn site_that_selects_no_parent_is_suspended() {
    assert_liar_is_suspended(&[FaultAction::LieSink]);
}

#[test]
fn liar_that_drops_audit_messages_is_suspended_alone() {
    assert_liar_is_suspended(&[FaultAction::LieCheck, FaultAction::LieMute]);
}

#[test]
fn false_ages_leave_power_and_status_in_tolerance() {
    for shift_s in [-1.0, 0.7] {
        assert_promises_hold_throughout(FaultAction::LieAge, Some(shift_s));
    }
}

fn has_alarm(status: &Status, text: &str) -> bool {
    (status.alarms.iter()).any(|alarm| alarm.message.contains(text))
}

#[test]
fn grid_meter_offset_below_the_setpoint_steps_raises_an_alarm_and_accuses_nobody() {
    let mut scenario = build_scenario(60.0, Vec::new());
    scenario.settings.grid_meter_offset_mw = 0.3;
    let run = simulate_scenario(&scenario);
    let statuses = run.statuses.iter().step_by(3);
    let alarm_states =
        Vec::from_iter(statuses.map(|status| has_alarm(status, "grid meter contradicts")));
    assert!(
        alarm_states[20] && alarm_states.is_sorted(),
        "{alarm_states:?}"
    );
    assert_eq!(run.traces.exclusions, []);
}

#[test]
fn inconclusive_audits_of_a_false_grid_meter_delay_no_verdict() {
    // The seventh audit has then found nobody.
    const START_S: f64 = 290.0;
    for (action, value) in [
        (FaultAction::LieCheck, None),
        (FaultAction::LieStall, None),
        (FaultAction::LieOffer, Some(8.0)),
        (FaultAction::LieCurve, Some(8.0)),
    ] {
        let lie = build_fault(START_S, action, &[LIAR], value);
        let mut scenario = build_scenario(START_S + 60.0, vec![lie]);
        scenario.settings.grid_meter_offset_mw = 1.0;
        scenario.setpoints.truncate(1);
        let run = simulate_scenario(&scenario);
        let status = run.statuses.last().unwrap();
        assert_eq!(status.unreachable_site_count, Some(1), "{action:?}");
    }
}

#[test]
fn loss_of_the_gateway_majority_is_audited_without_an_alarm_of_a_lie() {
    let gateways = [0, 1].map(NodeId::from_gateway_index);
    let kill = build_fault(5.0, FaultAction::Kill, &gateways, None);
    let run = simulate_scenario(&build_scenario(30.0, vec![kill]));
    assert!(run.statuses.last().unwrap().audit_count > 0);
    assert!(!(run.statuses.iter()).any(|status| has_alarm(status, "miscount the gateways")));
    assert_eq!(run.traces.exclusions, []);
}

/// Returns faults of the site `LIAR` that last `duration_s` in every `period_s`, until 88 s.
fn build_periodic_faults(
    (action, value): (FaultAction, Option<f64>),
    duration_s: f64,
    period_s: f64,
) -> Vec<Fault> {
    let times_s = (0..).map(|index| LIE_START_S + f64::from(index) * period_s);
    let faults = times_s
        .take_while(|time_s| *time_s < 88.0)
        .map(|time_s| Fault {
            duration_s: Some(duration_s),
            ..build_fault(time_s, action, &[LIAR], value)
        });
    faults.collect()
}

fn assert_outages_exclude_nobody(add_audit_cause: fn(&mut Scenario)) {
    let crash_loop = build_periodic_faults((FaultAction::Wipe, None), 0.1, 1.3);
    // Longer outages seldom coincide with an audit of 40 sites, so `LieMute` makes the site miss each one.
    let outages = [
        (FaultAction::Kill, None),
        (FaultAction::Pause, None),
        (FaultAction::LossOutbound, Some(100.0)),
    ]
    .map(|outage| {
        let mut faults = build_periodic_faults(outage, 2.0, 6.0);
        faults.push(build_fault(
            LIE_START_S,
            FaultAction::LieMute,
            &[LIAR],
            None,
        ));
        faults
    });
    for faults in [crash_loop].into_iter().chain(outages) {
        let action = faults[0].action;
        let misses_every_audit = faults.iter().any(|fault| fault.action.is_lie());
        let mut scenario = build_scenario(90.0, faults);
        add_audit_cause(&mut scenario);
        let statuses = simulate_scenario(&scenario).statuses;
        assert!(
            !misses_every_audit || has_alarm(statuses.last().unwrap(), "repeatedly end at site 17"),
            "{action:?}"
        );
        assert!(
            statuses.iter().all(|status| status.exclusions.is_empty()),
            "{action:?}"
        );
    }
}

#[test]
fn repeated_outages_under_a_false_grid_meter_exclude_nobody() {
    assert_outages_exclude_nobody(|scenario| scenario.settings.grid_meter_offset_mw = 10.0);
}

fn kill_gateway_majority(scenario: &mut Scenario) {
    let gateways = [0, 1].map(NodeId::from_gateway_index);
    (scenario.faults).push(build_fault(5.0, FaultAction::Kill, &gateways, None));
}

#[test]
fn repeated_outages_without_a_gateway_majority_exclude_nobody() {
    assert_outages_exclude_nobody(kill_gateway_majority);
}

#[test]
fn mute_liar_that_removes_the_gateways_is_suspended() {
    assert_liar_is_suspended(&[FaultAction::LieQuorum, FaultAction::LieMute]);
}

#[test]
fn mute_liar_that_interrupts_its_lie_is_suspended() {
    let mut faults = build_periodic_faults((FaultAction::LieOffer, Some(8.0)), 7.0, 12.0);
    faults.push(build_fault(
        LIE_START_S,
        FaultAction::LieMute,
        &[LIAR],
        None,
    ));
    let run = simulate_scenario(&build_scenario(90.0, faults));
    assert_eq!(list_sites(&run.traces, ExclusionKind::Suspended), [LIAR]);
}

/// `deadline_s` counts from the start of the scenario, and the liar must stay excluded for a minute from then.
fn assert_liar_stays_excluded(mut scenario: Scenario, deadline_s: u32) {
    scenario.settings.duration_s = f64::from(deadline_s + 60);
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    for second in deadline_s..deadline_s + 60 {
        simulation.advance_to(second.into());
        let exclusions = &simulation.fetch_statuses()[0].exclusions;
        assert!(
            exclusions
                .iter()
                .any(|exclusion| (exclusion.site_id, exclusion.peer_site_id) == (LIAR.0, None)),
            "the liar is a member"
        );
    }
}

#[test]
fn named_liar_stays_excluded() {
    assert_liar_stays_excluded(build_lie_scenario(FaultAction::LieOffer, Some(8.0)), 75);
}

#[test]
#[should_panic(expected = "the liar is a member")]
fn site_that_withholds_its_sum_stays_excluded_beyond_ten_minutes() {
    assert_liar_stays_excluded(build_lie_scenario(FaultAction::LieStall, None), 620);
}

#[test]
#[should_panic(expected = "the liar is a member")]
fn mute_liar_that_keeps_restarting_is_excluded() {
    let mut scenario = build_lie_scenario(FaultAction::LieOffer, Some(8.0));
    (scenario.faults).push(build_fault(
        LIE_START_S,
        FaultAction::LieMute,
        &[LIAR],
        None,
    ));
    (scenario.faults).extend(build_periodic_faults((FaultAction::Kill, None), 0.1, 6.0));
    assert_liar_stays_excluded(scenario, 75);
}

#[test]
#[should_panic(expected = "the liar is a member")]
fn lie_that_a_false_grid_meter_masks_is_named_in_time() {
    let lie = build_fault(290.0, FaultAction::LieOffer, &[LIAR], Some(2.0));
    let mut scenario = build_scenario(410.0, vec![lie]);
    scenario.settings.grid_meter_offset_mw = -100.0;
    scenario.setpoints.truncate(1);
    assert_liar_stays_excluded(scenario, 350);
}

#[test]
fn forged_results_are_ignored() {
    assert_lie_is_ignored(FaultAction::LieResult, None);
}

#[test]
fn forged_times_are_ignored() {
    assert_lie_is_ignored(FaultAction::LieTime, Some(3_600.0));
}

#[test]
fn named_site_stays_cut_off_after_its_neighbors_and_the_gateways_lose_their_disks() {
    let mut scenario = build_lie_scenario(FaultAction::LieOffer, Some(8.0));
    let links = scenario
        .links
        .iter()
        .filter(|(a, b)| [*a, *b].contains(&LIAR));
    let mut nodes = Vec::from_iter(links.flat_map(|(a, b)| [*a, *b]));
    nodes.extend((0..3).map(NodeId::from_gateway_index));
    nodes.sort();
    nodes.dedup();
    scenario.faults.push(Fault {
        duration_s: Some(2.0),
        ..build_fault(55.0, FaultAction::Wipe, &nodes, None)
    });
    let run = assert_liar_is_named(&scenario, "grid meter contradicts");
    assert_eq!(run.statuses.last().unwrap().audit_count, 0);
}

#[test]
fn routine_audit_finds_a_lie_below_the_alarms() {
    let lie = build_fault(LIE_START_S, FaultAction::LieOffer, &[LIAR], Some(0.001));
    let run = simulate_scenario(&build_scenario(310.0, vec![lie]));
    assert_eq!(list_sites(&run.traces, ExclusionKind::Named), [LIAR]);
    assert!(run.traces.exclusions[0].time_s > 280.0);
}

#[test]
fn routine_audit_of_an_honest_fleet_accuses_nobody() {
    let run = simulate_scenario(&build_scenario(310.0, Vec::new()));
    assert_eq!(
        run.statuses.iter().map(|status| status.audit_count).max(),
        Some(1)
    );
    assert_eq!(run.traces.exclusions, []);
    assert!(
        run.statuses
            .iter()
            .all(|status| status.grid_meter_w.is_some())
    );
}

#[test]
fn checker_rejects_an_honest_site_that_is_named_and_a_late_recovery() {
    let scenario = build_lie_scenario(FaultAction::LieOffer, Some(8.0));
    let run = simulate_scenario(&scenario);
    let get_verdict = |report: &Report, name: &str| {
        let rules = &report.promises[0].rules;
        rules.iter().find(|rule| rule.name == name).unwrap().verdict
    };
    assert_eq!(get_verdict(&run.report, "only_liars_named"), Verdict::Pass);

    let mut traces = run.traces.clone();
    traces.exclusions.last_mut().unwrap().site_id = NodeId(18);
    assert_eq!(
        get_verdict(&check_promises(&scenario, &traces), "only_liars_named"),
        Verdict::Fail
    );

    for (delay_s, expected) in [(59.0, Verdict::Pass), (61.0, Verdict::Fail)] {
        let mut traces = run.traces.clone();
        let period_s = LIE_START_S..LIE_START_S + delay_s;
        for row in traces
            .power
            .iter_mut()
            .filter(|row| period_s.contains(&row.time_s))
        {
            row.total_power_w = 20e6;
        }
        assert_eq!(
            get_verdict(&check_promises(&scenario, &traces), "power_tolerance"),
            expected
        );
    }
}
