//! P3 and the ledger half of P4.

use crate::ideal_fleet::{IdealFleet, SITE_COUNT, build_fault};
use crate::{assert_detected, assert_verdict};
use nexbridge_scenario::traces::RecordState;
use nexbridge_scenario::{Fault, FaultAction, Traces, Verdict, check_promises};
use nexbridge_types::NodeId;

fn erase_ledger(traces: &mut Traces, id: NodeId) {
    traces.records.retain(|row| row.holder != id);
    traces.statements.retain(|row| row.site_id != id);
}

#[test]
fn saved_copy_needs_an_equal_copy() {
    let defects: [fn(&mut Traces); 4] = [
        |traces| traces.records[0].energy_wh += 1,
        |traces| _ = traces.records.remove(0),
        |traces| traces.records.push(traces.records[0]),
        |traces| traces.records[0].holder = NodeId(5),
    ];
    for plant_defect in defects {
        assert_detected(&IdealFleet::new(), "matching_copies", plant_defect);
    }
}

#[test]
fn order_of_the_counterparties_only_changes_the_sign() {
    let fleet = IdealFleet::new();
    let mut traces = fleet.simulate();
    let row = &mut traces.records[0];
    assert_ne!(row.energy_wh, 0);
    (row.site_a, row.site_b, row.energy_wh) = (row.site_b, row.site_a, -row.energy_wh);
    assert_eq!(
        check_promises(&fleet.scenario, &traces).promises[2].verdict,
        Verdict::Pass
    );
}

#[test]
fn connected_counterparties_save_within_30_seconds() {
    let defects: [fn(&mut Traces); 3] = [
        |traces| traces.records[0].state = RecordState::Pending,
        |traces| traces.records.clear(),
        |traces| traces.saves[0].time_s = 60.5,
    ];
    for plant_defect in defects {
        assert_detected(&IdealFleet::new(), "saved_in_time", plant_defect);
    }
}

#[test]
fn deadline_restarts_when_a_counterparty_reconnects() {
    for (outage_s, expected) in [(8.0, Verdict::Fail), (10.0, Verdict::Pass)] {
        let fleet =
            IdealFleet::with_fault(build_fault(FaultAction::Partition, 0..1, 31.0, outage_s));
        let mut traces = fleet.simulate();
        traces.records[0].state = RecordState::Pending;
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "saved_in_time",
            expected,
        );
    }
}

#[test]
fn saved_record_never_changes() {
    assert_detected(&IdealFleet::new(), "saved_records_never_change", |traces| {
        traces.records[..2]
            .iter_mut()
            .for_each(|row| row.energy_wh += 1);
    });
}

#[test]
fn identity_is_exact() {
    let defects: [fn(&mut Traces); 4] = [
        |traces| traces.statements[0].carried_wh += 1,
        |traces| traces.statements[0].fair_share_wh += 1,
        |traces| traces.statements.push(traces.statements[0]),
        |traces| traces.statements.truncate(SITE_COUNT),
    ];
    for plant_defect in defects {
        assert_detected(&IdealFleet::new(), "position_identity", plant_defect);
    }
}

#[test]
fn statements_match_the_meters() {
    let fleet = IdealFleet::new();
    assert_detected(&fleet, "metered_energy", |traces| {
        traces.statements[0].metered_wh += traces.statements[0].metered_wh / 10
    });
    assert_detected(&fleet, "metered_energy", |traces| traces.statements.clear());
}

#[test]
fn meter_reset_excuses_only_the_energy_since_the_last_reading() {
    let reset = build_fault(FaultAction::MeterReset, 0..1, 15.0, 1.0);
    let mut fleet = IdealFleet::with_fault(reset);
    (fleet.scenario.sites.iter_mut()).for_each(|site| site.initial_soc_percent = 50.0);
    fleet.set_commands(&[(0.0, 2000), (20.0, 0)]);
    let mut traces = fleet.simulate();
    // The ideal fleet idles every site that a fault lists, so the site's power is planted.
    let rows = traces.batteries.iter_mut().step_by(SITE_COUNT);
    rows.take(20).for_each(|row| row.power_w = 360e3);
    for row in traces.batteries.iter_mut().step_by(SITE_COUNT).skip(25) {
        row.power_w = 0.0;
    }
    // 360 kW are 100 Wh per second.
    for (lost_wh, expected) in [(140, Verdict::Pass), (170, Verdict::Fail)] {
        let mut traces = traces.clone();
        traces.statements[0].metered_wh -= lost_wh;
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "metered_energy",
            expected,
        );
    }
}

#[test]
fn reset_excuses_earlier_readings_only_if_an_isolated_site_loses_its_disk() {
    use FaultAction::{Kill, Partition, Rollback, Wipe};
    let [site, gateway] = [NodeId(0), NodeId::from_gateway_index(0)];
    // With intervals of 12 s, the rollback restores the disk of 11.5 s, which has every nonzero reading.
    for (partitioned_ids, action, interval_s, expected) in [
        (vec![site], Wipe, 12, Verdict::Pass),
        (vec![site], Rollback, 20, Verdict::Pass),
        (vec![site], Rollback, 12, Verdict::Fail),
        (vec![site], Kill, 12, Verdict::Fail),
        (vec![site, NodeId(1)], Wipe, 12, Verdict::Fail),
        (vec![site, gateway], Wipe, 12, Verdict::Fail),
    ] {
        let mut fleet = IdealFleet::with_fault(build_fault(Partition, 0..0, 4.0, 12.0));
        fleet.scenario.faults[0].nodes = partitioned_ids;
        fleet.scenario.settings.settlement_interval_s = interval_s;
        fleet.scenario.faults.extend([
            build_fault(action, 0..1, 14.0, 2.0),
            build_fault(FaultAction::MeterReset, 0..1, 15.0, 1.0),
        ]);
        let mut traces = fleet.simulate();
        traces.gateway_links.push((gateway, site));
        // 360 kW are 100 Wh per second, and the site idles from 7 s on.
        for row in traces.batteries.iter_mut().step_by(SITE_COUNT) {
            row.power_w = if row.time_s < 7.0 { 360e3 } else { 0.0 };
        }
        let reset_interval = 15 / interval_s as usize;
        traces.statements[reset_interval * SITE_COUNT].metered_wh -= 300;
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "metered_energy", expected);
    }
}

#[test]
fn fair_share_follows_capacity_and_time_in_service() {
    let mut fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..1, 2.0, 60.0));
    fleet.scenario.settings.duration_s = 120.0;
    fleet.set_commands(&[(0.0, 500)]);
    assert_detected(&fleet, "fair_share", |traces| {
        traces.statements[1].fair_share_wh += traces.statements[1].fair_share_wh / 5
    });
    assert_detected(&fleet, "fair_share", |traces| {
        // The dead site is billed as if it had been in service.
        traces.statements[SITE_COUNT].fair_share_wh =
            traces.statements[2 * SITE_COUNT].fair_share_wh;
    });
}

#[test]
fn large_loss_of_sites_excuses_only_seconds_of_the_remaining_sites_power() {
    let mut fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..10, 12.0, 200.0));
    fleet.set_commands(&[(0.0, 8_000)]);
    fleet.gain = 0.1;
    // The two remaining sites each book 3 s of the whole command.
    assert_detected(&fleet, "fair_share", |traces| {
        for row in &mut traces.statements[10..SITE_COUNT] {
            row.fair_share_wh += 3 * 8_000 * 1_000 / 3_600;
        }
    });
}

#[test]
fn energy_of_lost_sites_does_not_offset_the_remaining_sites_share() {
    // The lost sites discharge at 8 MW until their revert timers expire, and the others then charge.
    let mut fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..10, 2.0, 200.0));
    fleet.set_commands(&[(0.0, 0), (5.0, -600)]);
    fleet.gain = 0.1;
    let mut traces = fleet.simulate();
    (traces.power[200..400].iter_mut()).for_each(|row| row.total_power_w += 8e6);
    let report = check_promises(&fleet.scenario, &traces);
    assert_verdict(&report, "fair_share", Verdict::Pass);
    // The remaining sites omit their share of interval 0.
    (traces.statements[10..SITE_COUNT].iter_mut()).for_each(|row| row.fair_share_wh = 0);
    let report = check_promises(&fleet.scenario, &traces);
    assert_verdict(&report, "fair_share", Verdict::Fail);
}

#[test]
fn balancing_flow_to_sites_that_are_briefly_cut_off_is_no_share() {
    let mut fleet = IdealFleet::new();
    fleet.set_commands(&[(0.0, 0)]);
    let mut traces = fleet.simulate();
    // The partition ends before any site notices it, so it changes no power and no statement.
    (traces.faults).push(build_fault(FaultAction::Partition, 0..9, 5.0, 1.0));
    let report = check_promises(&fleet.scenario, &traces);
    assert_verdict(&report, "fair_share", Verdict::Pass);
}

#[test]
fn carried_balances_are_small_when_every_site_is_connected() {
    assert_detected(&IdealFleet::new(), "carried_balance", |traces| {
        let moved_wh: i64 = traces.statements[..SITE_COUNT]
            .iter()
            .map(|row| row.metered_wh.abs())
            .sum();
        traces.statements[0].carried_wh = moved_wh / 500;
    });
}

#[test]
fn restarted_site_counts_energy_once() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..1, 12.0, 3.0));
    assert_detected(&fleet, "restart_counts_energy_once", |traces| {
        traces.statements[0].metered_wh += traces.batteries[12 * SITE_COUNT].net_energy_wh as i64;
    });
}

#[test]
fn wiped_site_has_30_seconds_to_recover_its_records() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Wipe, 0..1, 36.0, 2.0));
    assert_detected(&fleet, "records_survive_disk_loss", |traces| {
        erase_ledger(traces, NodeId(0))
    });

    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Wipe, 0..1, 66.0, 2.0));
    let mut traces = fleet.simulate();
    erase_ledger(&mut traces, NodeId(0));
    let report = check_promises(&fleet.scenario, &traces);
    assert!(!report.has_failure(), "{report}");
}

#[test]
fn only_sites_without_a_path_may_carry_balances_against_each_other() {
    let fleet = IdealFleet::new();
    let mut split_scenario = fleet.scenario.clone();
    (split_scenario.links).retain(|(a, b)| (a.0 < 2) == (b.0 < 2));
    for (scenario, other_index, other_wh, expected) in [
        (&split_scenario, 2, -1_000, Verdict::Pass),
        (&split_scenario, 2, 1_000, Verdict::Fail),
        (&split_scenario, 1, -1_000, Verdict::Fail),
        (&fleet.scenario, 2, -1_000, Verdict::Fail),
    ] {
        let mut traces = fleet.simulate();
        let gateway = NodeId::from_gateway_index(0);
        traces
            .gateway_links
            .extend([0, 2].map(|id| (gateway, NodeId(id))));
        traces.statements[0].carried_wh = 1_000;
        traces.statements[other_index].carried_wh = other_wh;
        let report = check_promises(scenario, &traces);
        assert_verdict(&report, "carried_balance", expected);
    }
}

#[test]
fn share_may_lack_a_dead_sites_last_energy_only_until_it_returns() {
    for (outage_s, expected) in [(50.0, Verdict::Pass), (3.0, Verdict::Fail)] {
        let mut fleet =
            IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..1, 12.0, outage_s));
        fleet.set_commands(&[(0.0, 0)]);
        // No site delivers, so the tolerance has no term for the fleet's power.
        fleet.gain = 0.0;
        let mut traces = fleet.simulate();
        // 3 s of this are 1,000 Wh.
        traces.batteries[12 * SITE_COUNT].power_w = 1.2e6;
        traces.statements[1].fair_share_wh += 10;
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "fair_share", expected);
    }
}

#[test]
fn energy_without_a_connected_site_is_shared_by_capacity_and_time_in_service() {
    let mut fleet = IdealFleet::with_fault(Fault {
        nodes: [0, 1].map(NodeId::from_gateway_index).into(),
        ..build_fault(FaultAction::Kill, 0..0, 2.0, 17.0)
    });
    fleet.set_commands(&[(0.0, 0)]);
    fleet.gain = 0.0;
    let capacities_wh =
        Vec::from_iter((fleet.scenario.sites.iter()).map(|site| site.nameplate.capacity.0 as f64));
    let total_capacity_wh: f64 = capacities_wh.iter().sum();
    for (shared_wh, expected) in [
        (2_000.0, Verdict::Pass),
        (1_900.0, Verdict::Fail),
        (2_100.0, Verdict::Fail),
        (0.0, Verdict::Fail),
    ] {
        let mut traces = fleet.simulate();
        // 2,000 Wh from 10 to 12 s.
        (traces.power[1_000..1_200].iter_mut()).for_each(|row| row.total_power_w = 3.6e6);
        for (row, capacity_wh) in traces.statements.iter_mut().zip(&capacities_wh) {
            row.fair_share_wh += (shared_wh * capacity_wh / total_capacity_wh).round() as i64;
        }
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "fair_share", expected);
    }
}
