//! Bills in situations in which the first release paid wrong amounts.

use nexbridge_scenario::traces::{Counterparty, LedgerRows, RecordState};
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Report, Scenario, SetpointRow, Settings, Verdict,
    check_promises, generate_scenario,
};
use nexbridge_settlement::ClearingTimes;
use nexbridge_simulator::campaign::{Campaign, run_campaign};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::{FleetParameters, NodeId, Power};
use std::ops::Range;

fn build_scenario(site_count: usize, duration_s: f64) -> Scenario {
    let options = GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s,
            settlement_interval_s: 20,
            ..Settings::default()
        },
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    };
    generate_scenario(&options).unwrap()
}

fn build_fault(
    time_s: f64,
    action: FaultAction,
    ids: Range<u32>,
    duration_s: Option<f64>,
) -> Fault {
    Fault {
        time_s,
        action,
        nodes: ids.map(NodeId).collect(),
        duration_s,
        value: None,
    }
}

/// Asserts P3 and that P4 does not fail.
fn simulate_ledgers(scenario: &Scenario) -> LedgerRows {
    let outcome = Simulation::new(scenario, SimulationOptions::default())
        .unwrap()
        .finish();
    let report = check_promises(scenario, &outcome.traces);
    assert_eq!(report.promises[2].verdict, Verdict::Pass, "{report}");
    assert_ne!(report.promises[3].verdict, Verdict::Fail, "{report}");
    outcome.traces.ledgers
}

/// Returns the energy in Wh and the money of the site's saved records.
fn sum_saved(ledgers: &LedgerRows, id: u32) -> (f64, f64) {
    let rows = (ledgers.records.iter())
        .filter(|row| row.holder.0 == id && row.state == RecordState::Saved);
    rows.fold((0.0, 0.0), |(energy_wh, money), row| {
        let sign = if row.site_a == row.holder { 1.0 } else { -1.0 };
        (
            energy_wh + sign * row.energy_wh.to_f64(),
            money + sign * row.money.to_f64(),
        )
    })
}

#[test]
fn sites_that_never_return_leave_no_mask_in_a_live_sites_bill() {
    let mut scenario = build_scenario(30, 100.0);
    // They die while mixing, between their final sums and their receipts, and after those.
    let kills = [20.5, 22.0, 24.15, 24.3, 26.0].into_iter().zip(0..);
    scenario.faults = Vec::from_iter(
        kills.map(|(time_s, id)| build_fault(time_s, FaultAction::Kill, id..id + 1, None)),
    );
    let ledgers = simulate_ledgers(&scenario);
    assert!(
        (ledgers.records.iter())
            .any(|row| row.site_b == Counterparty::Pool && row.energy_wh.to_f64().abs() > 10_000.0)
    );
    for id in 5..30 {
        let statements = ledgers.statements.iter().filter(|row| row.site_id.0 == id);
        let position_wh: f64 = statements
            .map(|row| (row.metered_wh - row.fair_share_wh).to_f64())
            .sum();
        let (energy_wh, _) = sum_saved(&ledgers, id);
        assert!(
            (energy_wh - position_wh).abs() < 1e-3,
            "site {id} has saved {energy_wh} Wh of {position_wh} Wh"
        );
    }
}

#[test]
fn third_of_the_disks_emptied_during_a_partition_changes_no_record() {
    for time_s in [42.9, 44.3, 44.9] {
        let mut scenario = build_scenario(30, 100.0);
        scenario.faults = vec![
            build_fault(time_s, FaultAction::Partition, 0..10, Some(12.0)),
            build_fault(time_s + 3.0, FaultAction::Wipe, 0..10, Some(2.0)),
        ];
        let ledgers = simulate_ledgers(&scenario);
        let restored =
            (ledgers.records.iter()).filter(|row| row.holder == NodeId(0) && row.interval == 0);
        assert!(restored.count() > 4, "{time_s}");
    }
}

#[test]
fn site_that_never_moves_pays_those_who_cycled() {
    let mut scenario = build_scenario(6, 80.0);
    let nameplate = &mut scenario.sites[0].nameplate;
    (nameplate.max_charge, nameplate.max_discharge) = (Power::ZERO, Power::ZERO);
    let setpoints = [(0.0, 2_000_000), (20.0, -2_000_000), (40.0, 0)];
    scenario.setpoints = Vec::from_iter(setpoints.map(|(time_s, power_w)| SetpointRow {
        time_s,
        power: Power(power_w),
    }));
    let ledgers = simulate_ledgers(&scenario);
    let capacities_wh = Vec::from_iter(
        scenario
            .sites
            .iter()
            .map(|site| site.nameplate.capacity.0 as f64),
    );
    // The fleet cycles 22.2 kWh, at 0.03 per kWh.
    let expected = -0.03 * 22.2 * capacities_wh[0] / capacities_wh.iter().sum::<f64>();
    let (_, money) = sum_saved(&ledgers, 0);
    assert!(
        (money / expected - 1.0).abs() < 0.25,
        "{money}, expected {expected}"
    );
    assert!((1..6).map(|id| sum_saved(&ledgers, id).1).sum::<f64>() > 0.0);
}

#[test]
fn groups_that_only_gateways_join_settle_through_the_pool() {
    let mut scenario = build_scenario(7, 60.0);
    let links = [(0, 1), (0, 2), (1, 2), (3, 4), (3, 5), (4, 5)];
    scenario.links = links.map(|(a, b)| (NodeId(a), NodeId(b))).into();
    scenario.faults = vec![build_fault(14.0, FaultAction::Wipe, 6..7, Some(4.0))];
    let ledgers = simulate_ledgers(&scenario);
    assert_ne!(sum_saved(&ledgers, 6).0, 0.0);
}

#[test]
fn long_interval_is_saved_within_20_s_and_within_30_s_despite_crashes() {
    let mut scenario = build_scenario(60, 215.0);
    scenario.settings.settlement_interval_s = 60;
    let outcome = Simulation::new(&scenario, SimulationOptions::default())
        .unwrap()
        .finish();
    let figures = check_promises(&scenario, &outcome.traces).figures;
    assert!(figures.clearings.unwrap().matched_percent >= 99.0);
    let save_time_s = figures.save_time_s.unwrap().max;
    assert!((13.0..16.0).contains(&save_time_s), "{save_time_s}");

    // Sites die between their signatures and their receipts, and each gateway dies once while receipts arrive.
    for (index, end_s) in (0..).zip([60.0, 120.0, 180.0]) {
        let sites = 5 * index..5 * index + 5;
        (scenario.faults).push(build_fault(
            end_s + 9.0,
            FaultAction::Kill,
            sites,
            Some(40.0),
        ));
        scenario.faults.push(Fault {
            nodes: vec![NodeId::from_gateway_index(index as u8)],
            ..build_fault(end_s + 12.0, FaultAction::Kill, 0..0, Some(30.0))
        });
    }
    simulate_ledgers(&scenario);
}

#[test]
fn sites_without_faults_save_before_the_census_counts_them() {
    for settlement_interval_s in [20, 30, 45, 60] {
        let interval_s = f64::from(settlement_interval_s);
        let mut scenario = build_scenario(30, interval_s + 35.0);
        scenario.settings.settlement_interval_s = settlement_interval_s;
        let saves = simulate_ledgers(&scenario).saves;
        let last_save_s = (saves.iter())
            .filter(|save| save.record.interval == 0)
            .filter_map(|save| save.time_s)
            .reduce(f64::max)
            .unwrap();
        let times = ClearingTimes::new(&FleetParameters {
            settlement_interval_s,
            ..FleetParameters::default()
        });
        assert!(
            last_save_s < interval_s + times.census_delay.as_secs_f64(),
            "saved at {last_save_s} s with intervals of {interval_s} s"
        );
    }
}

#[test]
fn quick_seeds_keep_every_guarantee() {
    let summary = run_campaign(Campaign::Settlement, 0..=19, |seed, failures| {
        println!("seed {seed}: {failures:#?}");
        Ok(())
    });
    assert_eq!(summary.unwrap().failed_seed_count, 0);
}

#[test]
fn quick_seeds_with_long_intervals_keep_every_guarantee() {
    let summary = run_campaign(Campaign::LongSettlement, 0..=9, |seed, failures| {
        println!("seed {seed}: {failures:#?}");
        Ok(())
    });
    assert_eq!(summary.unwrap().failed_seed_count, 0);
}

#[test]
fn quick_seeds_with_inlets_keep_every_guarantee() {
    let summary = run_campaign(Campaign::Inlets, 0..=9, |seed, failures| {
        println!("seed {seed}: {failures:#?}");
        Ok(())
    });
    assert_eq!(summary.unwrap().failed_seed_count, 0);
}

/// Two disks are lost 11.7 s after an interval's end.
#[test]
fn disk_loss_late_in_the_filing_window_keeps_every_guarantee() {
    let seed = 7_720_258;
    let summary = run_campaign(Campaign::LongSettlement, seed..=seed, |_, failures| {
        assert!(failures.is_empty(), "{failures:?}");
        Ok(())
    });
    assert_eq!(summary.unwrap().seed_count, 1);
}

/// Yields the reports of several seeds, because a change of the protocol redraws every run.
fn simulate_seeds(scenario: &Scenario) -> impl Iterator<Item = Report> {
    (0..40).map(|seed| {
        let options = SimulationOptions {
            seed,
            ..SimulationOptions::default()
        };
        let outcome = Simulation::new(scenario, options).unwrap().finish();
        check_promises(scenario, &outcome.traces)
    })
}

/// After a blackout of all nodes, at most half of the sites restart.
#[test]
fn half_of_the_sites_save_in_time_after_a_blackout() {
    for seed in [1_263, 5_200_049, 5_201_717] {
        let summary = run_campaign(Campaign::Settlement, seed..=seed, |_, failures| {
            assert!(failures.is_empty(), "seed {seed}: {failures:?}");
            Ok(())
        });
        assert_eq!(summary.unwrap().seed_count, 1);
    }
}

/// A known issue: the exchanges of a clearing mix large positions too unevenly.
#[test]
#[should_panic(expected = "max_pool_record_wh is")]
fn pool_records_stay_small_among_a_few_very_large_sites() {
    let mut scenario = build_scenario(6, 330.0);
    scenario.settings.settlement_interval_s = 300;
    for site in &mut scenario.sites[..3] {
        site.nameplate.capacity.0 *= 500;
        site.nameplate.max_charge.0 *= 500;
        site.nameplate.max_discharge.0 *= 500;
    }
    for report in simulate_seeds(&scenario) {
        let record_wh = report.figures.clearings.unwrap().max_pool_record_wh;
        assert!(record_wh <= 5_000.0, "max_pool_record_wh is {record_wh}");
    }
}

/// A known issue: retransmissions make a signature or a receipt miss its deadline.
#[test]
#[should_panic(expected = "matched_percent is")]
fn neighbors_match_their_records_on_slow_and_lossy_links() {
    let mut scenario = build_scenario(40, 50.0);
    scenario.settings.settlement_interval_s = 30;
    scenario.settings.loss_percent = 20.0;
    scenario.settings.round_trip_ms = 300.0;
    scenario.settings.jitter_ms = 200.0;
    for report in simulate_seeds(&scenario) {
        let matched_percent = report.figures.clearings.unwrap().matched_percent;
        assert!(
            matched_percent >= 99.0,
            "matched_percent is {matched_percent}"
        );
    }
}
