//! P3 and the ledger half of P4.

use crate::ideal_fleet::{IdealFleet, SITE_COUNT, build_fault};
use crate::{assert_detected, assert_verdict};
use nexbridge_scenario::traces::{
    AdjustmentCause, AdjustmentRow, Counterparty, Decimal, LedgerRows, RecordRow, RecordState,
};
use nexbridge_scenario::{Fault, FaultAction, PriceRow, Traces, Verdict, check_promises};
use nexbridge_types::{NodeId, Power};

type Defect = fn(&mut LedgerRows);

#[track_caller]
fn assert_all_detected(fleet: &IdealFleet, rule_name: &str, defects: &[Defect]) {
    for plant_defect in defects {
        assert_detected(fleet, rule_name, |traces| plant_defect(&mut traces.ledgers));
    }
}

/// Changes a record as if it had always been so.
fn change_record(ledgers: &mut LedgerRows, index: usize, change: impl Fn(&mut RecordRow)) {
    change(&mut ledgers.records[index]);
    change(&mut ledgers.saves[index].record);
}

fn erase_ledger(ledgers: &mut LedgerRows) {
    ledgers.records.retain(|row| row.holder != NodeId(0));
    ledgers.statements.retain(|row| row.site_id != NodeId(0));
}

fn assign_to_pool(row: &mut RecordRow) {
    (row.site_b, row.clearing) = (Counterparty::Pool, 1);
}

#[test]
fn adjustment_has_the_price_of_an_earlier_interval_and_an_approval_if_it_needs_one() {
    type Change = fn(&mut AdjustmentRow);
    let cases: [(Change, Verdict); 5] = [
        (|_| {}, Verdict::Pass),
        (|row| row.money.0 += 1, Verdict::Fail),
        (|row| row.filing_interval = 0, Verdict::Fail),
        (
            |row| (row.money.0, row.rounding.0) = (row.money.0 + 1, 1),
            Verdict::Fail,
        ),
        (|row| row.cause = AdjustmentCause::Approval, Verdict::Fail),
    ];
    let fleet = IdealFleet::new();
    for (change_row, expected) in cases {
        let mut traces = fleet.simulate();
        let header = traces.ledgers.headers[0];
        let price = header.price_per_mwh.0 + header.throughput_price_per_mwh.0;
        let mut row = AdjustmentRow {
            site_id: NodeId(0),
            interval: header.interval,
            filing_interval: header.interval + 1,
            cause: AdjustmentCause::Register,
            discharged_wh: 7,
            charged_wh: 0,
            money: Decimal(7_000 * price),
            rounding: Decimal(0),
        };
        change_row(&mut row);
        traces.ledgers.adjustments.push(row);
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "adjustments",
            expected,
        );
    }
}

#[test]
fn saved_copy_needs_an_equal_copy() {
    let defects: [Defect; 6] = [
        |ledgers| change_record(ledgers, 0, |row| row.energy_wh.0 += 1),
        |ledgers| change_record(ledgers, 0, |row| row.money.0 += 1),
        |ledgers| change_record(ledgers, 0, assign_to_pool),
        |ledgers| change_record(ledgers, 0, |row| row.state = RecordState::Pending),
        |ledgers| ledgers.records.push(ledgers.records[0]),
        |ledgers| ledgers.records[0].holder = NodeId(5),
    ];
    assert_all_detected(&IdealFleet::new(), "matching_copies", &defects);
}

#[test]
fn wiped_counterparty_must_have_stored_its_copy_before() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Wipe, 0..1, 66.0, 2.0));
    let mut traces = fleet.simulate();
    erase_ledger(&mut traces.ledgers);
    let report = check_promises(&fleet.scenario, &traces);
    assert!(!report.has_failure(), "{report}");
    (traces.ledgers.saves).retain(|save| save.record.holder != NodeId(0));
    assert_verdict(
        &check_promises(&fleet.scenario, &traces),
        "matching_copies",
        Verdict::Fail,
    );
}

#[test]
fn order_of_the_counterparties_only_changes_the_sign() {
    let fleet = IdealFleet::new();
    let mut traces = fleet.simulate();
    assert_ne!(traces.ledgers.records[0].energy_wh.0, 0);
    change_record(&mut traces.ledgers, 0, |row| {
        (row.site_a, row.site_b) = (NodeId(1), Counterparty::Site(NodeId(0)));
        (row.energy_wh, row.money) = (-row.energy_wh, -row.money);
    });
    let report = check_promises(&fleet.scenario, &traces);
    assert_eq!(report.promises[2].verdict, Verdict::Pass);
}

fn delay_saves(ledgers: &mut LedgerRows, time_s: f64) {
    for save in ledgers
        .saves
        .iter_mut()
        .filter(|save| save.record.holder == NodeId(0))
    {
        save.time_s = Some(time_s);
    }
}

#[test]
fn connected_site_saves_within_30_seconds() {
    let defects: [Defect; 2] = [
        |ledgers| ledgers.saves.clear(),
        |ledgers| delay_saves(ledgers, 60.5),
    ];
    assert_all_detected(&IdealFleet::new(), "saved_in_time", &defects);
}

#[test]
fn only_a_sites_own_outage_extends_its_deadline() {
    for (site_ids, expected) in [(0..1, Verdict::Pass), (1..2, Verdict::Fail)] {
        let fleet =
            IdealFleet::with_fault(build_fault(FaultAction::Partition, site_ids, 31.0, 8.0));
        let mut traces = fleet.simulate();
        delay_saves(&mut traces.ledgers, 68.0);
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "saved_in_time",
            expected,
        );
    }
}

#[test]
fn log_is_excused_only_while_a_restarted_gateway_cannot_hear_from_all_others() {
    for (action, expected) in [
        (FaultAction::Kill, Verdict::Pass),
        (FaultAction::Pause, Verdict::Fail),
    ] {
        let mut fleet = IdealFleet::new();
        for (index, action, time_s, duration_s) in
            [(0, FaultAction::Kill, 10.0, 26.0), (1, action, 20.0, 1.0)]
        {
            fleet.scenario.faults.push(Fault {
                nodes: vec![NodeId::from_gateway_index(index)],
                ..build_fault(action, 0..0, time_s, duration_s)
            });
        }
        let mut traces = fleet.simulate();
        delay_saves(&mut traces.ledgers, 68.0);
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "saved_in_time",
            expected,
        );
    }
}

#[test]
fn saved_record_never_changes_even_if_both_ends_agree() {
    let defects: [Defect; 3] = [
        |ledgers| (ledgers.records[..2].iter_mut()).for_each(|row| row.energy_wh = Decimal(0)),
        |ledgers| assign_to_pool(&mut ledgers.records[0]),
        |ledgers| ledgers.records[0].state = RecordState::Pending,
    ];
    assert_all_detected(&IdealFleet::new(), "saved_records_never_change", &defects);
}

#[test]
fn wiped_site_restores_its_records() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Wipe, 0..2, 36.0, 2.0));
    let defects: [Defect; 2] = [erase_ledger, |ledgers| {
        (ledgers.records[..2].iter_mut()).for_each(|row| row.energy_wh = Decimal(0))
    }];
    assert_all_detected(&fleet, "records_survive_disk_loss", &defects);
}

#[test]
fn records_sum_to_exactly_the_position() {
    let defects: [Defect; 6] = [
        |ledgers| ledgers.statements[0].carried_wh.0 += 1,
        |ledgers| ledgers.statements[0].fair_share_wh.0 += 1,
        |ledgers| ledgers.statements[0].money.0 += 1,
        |ledgers| ledgers.statements.push(ledgers.statements[0]),
        |ledgers| ledgers.statements.truncate(SITE_COUNT),
        // The first release's error: a mask is saved as a debt, and the site carries its opposite.
        |ledgers| {
            change_record(ledgers, 0, |row| row.energy_wh.0 += 3_390_000_000);
            for row in ledgers.statements.iter_mut().step_by(SITE_COUNT) {
                row.carried_wh.0 -= 3_390_000_000;
            }
        },
    ];
    assert_all_detected(&IdealFleet::new(), "position_identity", &defects);
}

#[test]
fn position_follows_from_the_header_also_at_a_dead_site() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..1, 2.0, 60.0));
    let defects: [Defect; 4] = [
        |ledgers| ledgers.statements[0].fair_share_wh = Decimal(0),
        |ledgers| ledgers.statements[0].fair_throughput_wh.0 += 1,
        |ledgers| ledgers.statements[0].money.0 += 1,
        |ledgers| ledgers.headers.clear(),
    ];
    assert_all_detected(&fleet, "position_formula", &defects);
}

#[test]
fn interval_has_one_header_with_the_published_price() {
    let mut fleet = IdealFleet::new();
    fleet.scenario.prices = vec![PriceRow {
        time_s: 10.0,
        price_micros_per_kwh: -40_000,
    }];
    let defects: [Defect; 2] = [
        |ledgers| ledgers.headers[1].price_per_mwh = ledgers.headers[0].price_per_mwh,
        |ledgers| ledgers.headers.insert(0, ledgers.headers[0]),
    ];
    assert_all_detected(&fleet, "headers", &defects);
}

#[test]
fn share_index_follows_the_fleets_energy() {
    let mut fleet = IdealFleet::new();
    fleet.set_commands(&[(0.0, 2_000)]);
    let defect: Defect = |ledgers| {
        ledgers.headers[1].share_wh_per_kwh.0 -= ledgers.headers[1].share_wh_per_kwh.0 / 7
    };
    assert_all_detected(&fleet, "fair_share", &[defect]);
}

#[test]
fn neighbors_carry_the_payments() {
    let defects: [Defect; 2] = [
        |ledgers| (0..4).for_each(|index| change_record(ledgers, index, assign_to_pool)),
        |ledgers| {
            change_record(ledgers, ledgers.records.len() - 1, |row| {
                row.energy_wh.0 = 5_000_001
            })
        },
    ];
    assert_all_detected(&IdealFleet::new(), "neighbor_counterparties", &defects);
}

#[test]
fn statements_match_the_meters() {
    let defects: [Defect; 2] = [
        |ledgers| ledgers.statements[0].metered_wh.0 += ledgers.statements[0].metered_wh.0 / 10,
        |ledgers| ledgers.statements.clear(),
    ];
    assert_all_detected(&IdealFleet::new(), "metered_energy", &defects);
}

#[test]
fn restarted_site_counts_energy_once() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..1, 12.0, 3.0));
    assert_detected(&fleet, "restart_counts_energy_once", |traces| {
        let energy_wh = traces.batteries[12 * SITE_COUNT].net_energy_wh;
        traces.ledgers.statements[0].metered_wh.0 += (energy_wh * 1e3) as i128;
    });
}

/// Makes site 0 discharge 100 Wh per second until 20 s, and state that.
fn plant_power(traces: &mut Traces) {
    for row in traces.batteries.iter_mut().step_by(SITE_COUNT) {
        row.power_w = if row.time_s < 20.0 { 360e3 } else { 0.0 };
        row.net_energy_wh = 100.0 * row.time_s.min(20.0);
    }
    for row in traces.ledgers.statements.iter_mut().step_by(SITE_COUNT) {
        row.metered_wh = Decimal(if row.interval == 0 { 2_000_000 } else { 0 });
    }
}

#[test]
fn meter_reset_excuses_only_energy_that_no_surviving_disk_held() {
    use FaultAction::{Kill, MeterReset, Partition, Wipe};
    for (action, lost_wh, expected) in [
        (Partition, 140, Verdict::Pass),
        (Partition, 170, Verdict::Fail),
        (Kill, 1_200, Verdict::Pass),
        (Kill, 1_300, Verdict::Fail),
        (Wipe, 1_500, Verdict::Pass),
        (Wipe, 1_600, Verdict::Fail),
    ] {
        let mut fleet = IdealFleet::with_fault(build_fault(action, 0..1, 14.0, 2.0));
        (fleet.scenario.faults).push(build_fault(MeterReset, 0..1, 15.0, 1.0));
        // Near time 0, the checker takes the rating as the peak power.
        let nameplate = &mut fleet.scenario.sites[0].nameplate;
        (nameplate.max_charge, nameplate.max_discharge) = (Power(360_000), Power(360_000));
        let mut traces = fleet.simulate();
        plant_power(&mut traces);
        traces.ledgers.statements[0].metered_wh.0 -= lost_wh * 1_000;
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "metered_energy",
            expected,
        );
    }
}

/// Site 0 discharges `rate_wh` per second until 20 s after `startup_wh`, and states `error_wh` too much.
#[track_caller]
fn assert_meter_verdict(
    faults: &[(FaultAction, f64, f64)],
    [startup_wh, rate_wh, error_wh]: [i32; 3],
    expected: Verdict,
) {
    let build = |&(action, time_s, duration_s)| build_fault(action, 0..1, time_s, duration_s);
    let mut fleet = IdealFleet::with_fault(build(&faults[0]));
    fleet.scenario.faults.extend(faults[1..].iter().map(build));
    let mut traces = fleet.simulate();
    let nameplate = &mut fleet.scenario.sites[0].nameplate;
    nameplate.max_charge = Power(i64::from(rate_wh) * 3_600);
    nameplate.max_discharge = nameplate.max_charge;
    let inverter = nexbridge_scenario::Inverter {
        offset_percent: -1.0,
        ..nexbridge_scenario::Inverter::IDEAL
    };
    fleet.scenario.inverters = vec![inverter; SITE_COUNT];
    plant_power(&mut traces);
    for row in traces.batteries.iter_mut().step_by(SITE_COUNT) {
        row.net_energy_wh = f64::from(startup_wh) + row.net_energy_wh * f64::from(rate_wh) / 100.0;
    }
    traces.ledgers.statements[0].metered_wh.0 = i128::from(20 * rate_wh + error_wh) * 1_000;
    assert_verdict(
        &check_promises(&fleet.scenario, &traces),
        "metered_energy",
        expected,
    );
}

#[test]
fn known_opening_fixes_the_standby_energy_before_time_0() {
    // The net energy is -10 Wh at time 0.
    for (opening_wh, stated_wh, expected) in [
        (-40.0, 30, Verdict::Pass),
        (-40.0, 0, Verdict::Fail),
        (-40.0, -10, Verdict::Fail),
        (-40.0, 35, Verdict::Fail),
        (-500.0, 490, Verdict::Fail),
    ] {
        let mut fleet = IdealFleet::new();
        let mut traces = fleet.simulate();
        let site = &mut fleet.scenario.sites[0];
        (site.nameplate.max_charge, site.nameplate.max_discharge) =
            (Power(360_000), Power(360_000));
        traces.openings = vec![nexbridge_scenario::traces::OpeningRow {
            site_id: site.id,
            min_energy_wh: opening_wh,
            max_energy_wh: opening_wh,
        }];
        let inverter = nexbridge_scenario::Inverter {
            offset_percent: -1.0,
            ..nexbridge_scenario::Inverter::IDEAL
        };
        fleet.scenario.inverters = vec![inverter; SITE_COUNT];
        plant_power(&mut traces);
        for row in traces.batteries.iter_mut().step_by(SITE_COUNT) {
            row.net_energy_wh -= 10.0;
        }
        traces.ledgers.statements[0].metered_wh.0 += stated_wh * 1_000;
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "metered_energy", expected);
    }
}

#[test]
fn statement_may_include_only_the_standby_energy_before_time_0() {
    for (startup_wh, error_wh, expected) in [
        (-50, 5, Verdict::Fail),
        (-50, 0, Verdict::Pass),
        (-50, -50, Verdict::Pass),
        (-50, -55, Verdict::Fail),
        (-500, -500, Verdict::Fail),
    ] {
        let faults = [(FaultAction::Kill, 14.0, 2.0)];
        assert_meter_verdict(&faults, [startup_wh, 100, error_wh], expected);
    }
}

#[test]
fn reset_is_hidden_only_if_the_register_regains_its_value_before_a_disk_is_lost() {
    use FaultAction::{MeterReset, Partition, Wipe};
    for (action, error_wh, expected) in [
        (Wipe, -600, Verdict::Pass),
        (Wipe, -700, Verdict::Fail),
        (Partition, -600, Verdict::Fail),
    ] {
        let faults = [(action, 14.0, 2.0), (MeterReset, 6.0, 1.0)];
        assert_meter_verdict(&faults, [0, 100, error_wh], expected);
    }
}

#[test]
fn site_that_is_killed_in_a_pause_loses_the_readings_since_its_last_store_before_the_pause() {
    use FaultAction::{Kill, MeterReset, Pause};
    for (kill_s, error_wh, expected) in [
        (16.0, -1_200, Verdict::Pass),
        (16.0, -1_300, Verdict::Fail),
        (18.0, -700, Verdict::Pass),
        (18.0, -800, Verdict::Fail),
    ] {
        let faults = [
            (Pause, 13.0, 4.0),
            (MeterReset, 14.0, 1.0),
            (Kill, kill_s, 1.0),
        ];
        assert_meter_verdict(&faults, [0, 100, error_wh], expected);
    }
}
