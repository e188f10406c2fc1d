//! The events in a site's life that the simulator's scenarios cannot express.

mod adjusted_month;
mod adjustments;
mod faulty_battery;
mod fleet;
mod late_readings;
mod recovery;

use fleet::{Fleet, INITIAL_WH, Rewrite, SITE_COUNT, TREASURER};
use nexbridge_settlement::site::{ClearingMessage, ClearingStep};
use nexbridge_settlement::store::{MemoryStore, Migration};
use nexbridge_settlement::*;
use nexbridge_types::{FleetTime, NodeId, SecretKey};

/// Gives site 1 a new key, with which its next process starts.
fn change_key(fleet: &mut Fleet, key_byte: u8) {
    let secret = SecretKey::from_bytes([key_byte; 32]);
    fleet.sites[1].machine = None;
    fleet.revise_manifest(|manifest| manifest.members[1].keys = secret.derive_public_keys());
    fleet.sites[1].secret = secret;
}

/// Returns the amounts that the site has opened to the treasurer, each checked against the gateway's sum.
fn list_period_amounts(fleet: &Fleet, index: usize) -> Vec<(Period, Amount)> {
    let entries = fleet.sites[index].store.list_saved_entries();
    let amounts = entries.filter_map(|entry| {
        let opened = entry
            .receipt
            .value
            .period_opening
            .as_ref()?
            .open(&TREASURER)
            .unwrap();
        let acknowledgement = entry.acknowledgement.as_ref().unwrap().value;
        assert_eq!(
            opened.opening.compute_commitment(),
            acknowledgement.period_sum
        );
        assert_eq!(opened.next_interval, acknowledgement.next_interval);
        Some((opened.period, opened.opening.amount))
    });
    amounts.collect()
}

#[test]
fn site_moves_no_power_before_its_opening_receipt_is_acknowledged() {
    let mut fleet = Fleet::new();
    fleet.start_site(0);
    fleet.run_until(5.0);
    assert!(fleet.sites[0].is_power_held);
    fleet.start_empty_gateway();
    fleet.run_until(9.0);
    assert!(!fleet.sites[0].is_power_held);
    fleet.pool = None;
    fleet.start_site(0);
    fleet.run_until(11.0);
    assert!(!fleet.sites[0].is_power_held);
    fleet.wipe_site(0);
    fleet.run_until(20.0);
    assert!(fleet.sites[0].is_power_held);
}

#[test]
fn failed_disk_suspends_settlement_but_not_power() {
    let mut fleet = Fleet::start();
    fleet.run_until(17.0);
    fleet.sites[1].is_store_stuck = true;
    fleet.start_site(1);
    fleet.run_until(45.0);
    assert!(!fleet.sites[1].is_power_held);
    fleet.sites[1].is_store_stuck = false;
    fleet.start_site(1);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

#[test]
fn meter_reset_before_a_wiped_site_has_the_time_loses_no_energy() {
    let mut fleet = Fleet::start();
    fleet.run_until(29.5);
    fleet.sites[1].has_fleet_time = false;
    fleet.wipe_site(1);
    fleet.run_until(33.0);
    fleet.sites[1].reset_wh = fleet.sites[1].discharged_wh;
    fleet.run_until(36.0);
    fleet.sites[1].has_fleet_time = true;
    fleet.run_until(50.0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

/// Every site loses its disk and its replicas. Site 1 then runs without the fleet time, and crashes
/// just after a reset of its meter.
fn crash_after_undated_reset() -> Fleet {
    let mut fleet = Fleet::start();
    fleet.run_until(19.5);
    // A small value after this reset lets a stale sample pass for a later one.
    fleet.sites[1].reset_wh = fleet.sites[1].discharged_wh;
    fleet.run_until(39.5);
    (0..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
    fleet.sites[1].has_fleet_time = false;
    (0..SITE_COUNT).for_each(|index| fleet.wipe_site(index));
    fleet.run_until(52.0);
    fleet.sites[1].reset_wh = fleet.sites[1].discharged_wh;
    fleet.start_site(1);
    fleet
}

#[test]
fn meter_reset_and_crashes_before_a_wiped_site_has_the_time_lose_no_energy() {
    let mut fleet = crash_after_undated_reset();
    fleet.run_until(65.0);
    fleet.sites[1].has_fleet_time = true;
    fleet.start_site(1);
    fleet.run_until(80.0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

/// Site 1 reboots with a reset clock, and runs until 68 s with a provisional time.
fn run_with_provisional_time() -> Fleet {
    let mut fleet = Fleet::start();
    fleet.run_until(25.5);
    fleet.sites[1].is_time_provisional = true;
    fleet.start_site(1);
    fleet.run_until(68.0);
    fleet
}

#[test]
fn site_divides_the_energy_of_a_provisional_time_by_the_true_intervals() {
    let mut fleet = run_with_provisional_time();
    let machine = fleet.sites[1].machine.as_ref().unwrap();
    assert_eq!(machine.get_saved_interval(), Some(1));
    fleet.sites[1].is_time_provisional = false;
    fleet.run_until(80.0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(fleet.sites[1].list_billed_wh()[3..8], [1_000; 5]);
}

#[test]
fn site_books_nothing_by_a_time_that_continues_from_before_a_blackout() {
    let mut fleet = Fleet::start();
    fleet.run_until(25.5);
    let pool = fleet.pool.take();
    fleet.sites[1].machine = None;
    fleet.run_until(59.5);
    fleet.sites[1].is_time_provisional = true;
    fleet.start_site(1);
    fleet.run_until(85.0);
    fleet.sites[1].is_time_provisional = false;
    fleet.resume_gateway(pool);
    fleet.run_until(100.0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(fleet.sites[1].list_billed_wh()[3..5], [0; 2]);
    assert_eq!(fleet.sites[1].list_billed_wh()[7..9], [1_000; 2]);
}

#[test]
fn new_site_opens_no_interval_by_a_provisional_time() {
    let mut fleet = Fleet::new();
    fleet.sites[1].is_time_provisional = true;
    (0..SITE_COUNT).for_each(|index| fleet.start_site(index));
    fleet.run_until(8.0);
    fleet.sites[1].is_time_provisional = false;
    fleet.start_empty_gateway();
    fleet.run_until(50.0);
    assert_eq!(fleet.sites[1].list_billed_wh().last(), Some(&1_000));
}

#[test]
fn second_reboot_with_a_provisional_time_keeps_the_energy_as_an_estimate() {
    let mut fleet = run_with_provisional_time();
    fleet.sites[1].rate_wh = 0;
    fleet.run_until(80.0);
    fleet.sites[1].reset_wh = fleet.sites[1].discharged_wh;
    fleet.start_site(1);
    fleet.sites[1].is_time_provisional = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    let statements = fleet.sites[1].list_statements();
    assert!(
        statements
            .iter()
            .any(|statement| statement.estimated_intervals != 0)
    );
}

#[test]
fn undated_sample_of_an_old_disk_is_not_billed_again() {
    let mut fleet = crash_after_undated_reset();
    let old_store = fleet.sites[1].store.clone();
    assert!(old_store.undated_sample.is_some());
    fleet.sites[1].has_fleet_time = true;
    fleet.run_until(60.0);
    fleet.settle_all_energy();
    fleet.sites[1].store = old_store;
    fleet.start_site(1);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

#[test]
fn wipe_while_the_registers_read_zero_loses_no_energy() {
    let mut fleet = Fleet::start();
    fleet.run_until(15.0);
    fleet.sites[1].has_zero_registers = true;
    fleet.run_until(32.0);
    fleet.wipe_site(1);
    fleet.run_until(48.0);
    fleet.sites[1].has_zero_registers = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

/// Returns the energy per interval that site 1 bills if it files nothing from 19 to 55 s, its meter is
/// reset at `reset_s`, and it restarts at 52.5 s with the disk that `replace_store` returns.
fn list_billed_wh(
    reset_s: Option<f64>,
    replace_store: fn(MemoryStore, MemoryStore) -> MemoryStore,
) -> Vec<i64> {
    let mut fleet = Fleet::start();
    fleet.run_until(12.0);
    let old_store = fleet.sites[1].store.clone();
    fleet.run_until(19.0);
    let pool = fleet.pool.take();
    if let Some(reset_s) = reset_s {
        fleet.run_until(reset_s);
        fleet.sites[1].reset_wh = fleet.sites[1].discharged_wh;
    }
    fleet.run_until(52.5);
    fleet.sites[1].rate_wh = 0;
    fleet.sites[1].store = replace_store(old_store, fleet.sites[1].store.clone());
    fleet.start_site(1);
    fleet.run_until(55.0);
    fleet.resume_gateway(pool);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    fleet.sites[1].list_billed_wh()
}

#[test]
fn empty_or_old_disk_changes_no_interval_of_a_site_that_could_not_file() {
    for reset_s in [None, Some(33.0)] {
        let expected = list_billed_wh(reset_s, |_, current| current);
        assert_eq!(expected[1..7], [1_000, 1_000, 1_000, 1_000, 300, 0]);
        assert_eq!(list_billed_wh(reset_s, |old, _| old), expected);
        assert_eq!(
            list_billed_wh(reset_s, |_, _| MemoryStore::default()),
            expected
        );
    }
}

#[test]
fn corrupt_replicas_of_the_only_running_neighbor_lose_no_energy() {
    let mut fleet = Fleet::start();
    fleet.rewrite_payload = |mut payload| {
        // Tag 2 marks replicas, and such a message ends with a ciphertext.
        if payload[0] == 2 && payload.len() > 100 {
            let index = payload.len() - 30;
            payload[index] ^= 1;
        }
        Some(payload)
    };
    fleet.run_until(21.5);
    fleet.sites[2].machine = None;
    fleet.sites[3].machine = None;
    fleet.wipe_site(1);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

#[test]
fn energy_of_a_pause_is_billed_in_the_interval_in_which_the_pause_began() {
    let mut fleet = Fleet::start();
    fleet.run_until(17.5);
    let machine = fleet.sites[1].machine.take();
    fleet.sites[1].discharged_wh += 150;
    fleet.sites[1].rate_wh = 0;
    fleet.run_until(31.5);
    fleet.sites[1].machine = machine;
    fleet.start_sessions(NodeId(1));
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    let billed_wh = fleet.sites[1].list_billed_wh();
    assert_eq!(billed_wh[1..4], [950, 0, 0]);
}

#[test]
fn receipt_that_is_not_durable_matches_no_record() {
    let mut fleet = Fleet::start();
    fleet.run_until(11.0);
    fleet.sites[1].is_store_stuck = true;
    fleet.run_until(29.0);
    let entry = &fleet.sites[0].store.entries[&1];
    let records = entry.list_records(&entry.open_statement().unwrap());
    let counterparties = Vec::from_iter(records.iter().map(|record| record.counterparty));
    let [pool, second, third] = [
        Counterparty::Pool,
        Counterparty::Site(NodeId(2)),
        Counterparty::Site(NodeId(3)),
    ];
    assert_eq!(counterparties, [pool, second, third, pool]);
}

#[test]
fn history_survives_key_changes_and_a_later_wipe() {
    // The first change meets a clearing, a pending receipt or neither.
    for time_s in [22.0, 24.1, 24.2, 24.3, 27.0] {
        let mut fleet = Fleet::start();
        for (time_s, key_byte) in [(time_s, 1), (58.0, 2)] {
            fleet.run_until(time_s);
            change_key(&mut fleet, key_byte);
            fleet.start_site(1);
        }
        fleet.run_until(68.0);
        fleet.wipe_site(1);
        fleet.settle_all_energy();
        fleet.assert_billed_once(1);
        assert_eq!(list_period_amounts(&fleet, 1).len(), 2, "{time_s}");
    }
}

#[test]
fn site_that_loses_key_disk_and_a_key_share_bills_nothing_twice_and_opens_the_next_period() {
    let mut fleet = Fleet::start();
    fleet.run_until(27.0);
    change_key(&mut fleet, 1);
    let unbilled_start_wh = fleet.sites[1].discharged_wh;
    fleet.wipe_site(2);
    fleet.wipe_site(1);
    fleet.run_until(60.0);
    fleet.settle_all_energy();
    let site = &fleet.sites[1];
    let statements = site
        .store
        .list_saved_entries()
        .filter_map(Entry::open_statement);
    let billed: Registers = statements.flat_map(|statement| statement.metered).sum();
    // The first reading follows up to one second of power.
    let expected_wh = site.discharged_wh - unbilled_start_wh;
    assert!(
        (expected_wh - 100..=expected_wh).contains(&billed.discharged_wh),
        "{billed:?}"
    );
    let periods = Vec::from_iter(
        list_period_amounts(&fleet, 1)
            .into_iter()
            .map(|(period, _)| period),
    );
    assert_eq!(periods, [1]);
}

#[test]
fn migration_bills_the_old_balance_and_the_energy_since_the_last_statement_once() {
    let mut fleet = Fleet::new();
    let balance = Amount {
        energy_mwh: -7_000,
        money_picos: -700_000_000,
    };
    let migration = Migration {
        last_sample: Sample::new(FleetTime(0), [INITIAL_WH; 2].into(), MaskedCharge(0)),
        balance,
    };
    fleet.sites[0].discharged_wh += 2_500;
    fleet.sites[0].store.migration = Some(migration);
    fleet.run_until(42.0);
    fleet.start_empty_gateway();
    fleet.start_site(0);
    fleet.run_until(57.0);
    // The owner restores a backup of the first-version ledger.
    fleet.sites[0].store = Default::default();
    fleet.sites[0].store.migration = Some(migration);
    fleet.start_site(0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(0);
    let statements = fleet.sites[0].list_statements();
    assert_eq!(statements[0].position, balance);
    assert_eq!(
        list_period_amounts(&fleet, 0),
        [(0, statements.last().unwrap().position)]
    );
}

#[test]
fn retiring_site_is_final_only_after_its_last_energy() {
    for time_s in [19.0, 21.0, 22.5, 24.1, 28.0] {
        let mut fleet = Fleet::start();
        fleet.run_until(time_s);
        fleet.revise_manifest(|manifest| manifest.members[1].is_retiring = true);
        // Its inverter ramps down slowly.
        fleet.run_until(time_s + 6.0);
        fleet.settle_all_energy();
        let site = &fleet.sites[1];
        let mut entries = site.store.list_saved_entries();
        let last = entries.find(|entry| entry.receipt.value.is_final).unwrap();
        let registers = last.open_statement().unwrap().last_sample.get_values();
        assert_eq!(registers.discharged_wh, site.discharged_wh, "{time_s}");
        assert!(last.receipt.value.period_opening.is_some());
        assert!(!fleet.sites[0].get_last_entry().receipt.value.is_final);
    }
}

#[test]
fn long_absence_owes_every_share_and_opens_every_period() {
    let mut fleet = Fleet::start();
    fleet
        .revise_manifest(|manifest| manifest.parameters.period_interval_count = 40.try_into().ok());
    fleet.run_until(15.0);
    (1..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
    fleet.run_until(825.0);
    (1..SITE_COUNT).for_each(|index| fleet.start_site(index));
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    let [present, absent] = [0, 1].map(|index| {
        let site = &fleet.sites[index];
        let position = site.list_statements().last().unwrap().position;
        site.sum_billed_wh() * 1_000 - position.energy_mwh
    });
    assert!(present > 0);
    assert_eq!(absent, present);
    assert_eq!(list_period_amounts(&fleet, 1).len(), 2);
}

#[test]
fn saved_records_survive_the_loss_of_every_gateways_disk() {
    let mut fleet = Fleet::start();
    fleet.run_until(54.2);
    let saved = Vec::from_iter(fleet.sites[1].store.list_saved_entries().cloned());
    fleet.pool = None;
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
    fleet.start_empty_gateway();
    fleet.run_until(400.0);
    fleet.wipe_site(1);
    fleet.settle_all_energy();
    (0..SITE_COUNT).for_each(|index| fleet.assert_billed_once(index));
    for (restored, expected) in fleet.sites[1].store.list_saved_entries().zip(&saved) {
        let [restored, expected] =
            [restored, expected].map(|entry| entry.acknowledgement.as_ref().unwrap().value);
        assert_eq!(restored, expected);
    }
}

#[test]
fn record_whose_only_acknowledgement_is_at_an_absent_site_gets_the_same_counterparties() {
    let mut fleet = Fleet::start();
    let mut time_s = 20.0;
    let mut kill_after_store = |fleet: &mut Fleet, index: usize, is_saved: bool| {
        while (fleet.sites[index].store.entries.get(&2))
            .is_none_or(|entry| entry.acknowledgement.is_some() != is_saved)
        {
            time_s += 0.05;
            assert!(time_s < 30.0, "site {index} has not stored receipt 2");
            fleet.run_until(time_s);
        }
        // The site submits a stored receipt in the next tick.
        fleet.run_until(time_s + 0.1);
        fleet.sites[index].machine = None;
    };
    kill_after_store(&mut fleet, 1, false);
    kill_after_store(&mut fleet, 0, true);
    fleet.pool = None;
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
    fleet.start_empty_gateway();
    fleet.start_site(1);
    fleet.run_until(69.0);
    assert_eq!(fleet.sites[1].store.entries[&2].acknowledgement, None);
    fleet.start_site(0);
    fleet.run_until(99.0);
    fleet.settle_all_energy();
    (0..SITE_COUNT).for_each(|index| fleet.assert_billed_once(index));
    let [absent, present] = [0, 1].map(|index| {
        let entry = &fleet.sites[index].store.entries[&2];
        entry.list_records(&entry.open_statement().unwrap())[0]
    });
    assert_eq!(absent.counterparty, Counterparty::Site(NodeId(1)));
    assert_eq!(present.counterparty, Counterparty::Site(NodeId(0)));
    assert_eq!(
        (present.peer, present.amount),
        (Some(NodeId(0)), -absent.amount)
    );
}

fn rewrite_step(
    payload: Vec<u8>,
    rewrite: fn(ClearingStep) -> Option<ClearingStep>,
) -> Option<Vec<u8>> {
    let Some(mut message) = ClearingMessage::from_payload(&payload) else {
        return Some(payload);
    };
    message.step = rewrite(message.step)?;
    Some(message.to_payload())
}

fn replace_sum(mut step: ClearingStep, energy_mwh: i64, money_picos: i128) -> Option<ClearingStep> {
    if let ClearingStep::RunningSum { sum, .. } | ClearingStep::FinalSum { sum, .. } = &mut step {
        *sum = Amount {
            energy_mwh,
            money_picos,
        };
    }
    Some(step)
}

#[test]
fn dishonest_neighbor_changes_no_position() {
    let rewrites: [Rewrite; 5] = [
        Some,
        |payload| rewrite_step(payload, |step| replace_sum(step, i64::MIN, i128::MIN)),
        |payload| rewrite_step(payload, |step| replace_sum(step, 200_000_000, -1)),
        |payload| {
            rewrite_step(payload, |step| {
                (!matches!(step, ClearingStep::Signature(_))).then_some(step)
            })
        },
        // It signs its links, and files no receipt.
        |payload| ClearingMessage::from_payload(&payload).map(|_| payload),
    ];
    let outcomes = rewrites.map(|rewrite_payload| {
        let mut fleet = Fleet::start();
        fleet.run_until(9.0);
        fleet.rewrite_payload = rewrite_payload;
        fleet.run_until(45.0);
        fleet.settle_all_energy();
        fleet.assert_billed_once(1);
        let entry = &fleet.sites[1].store.entries[&1];
        let records = entry.list_records(&entry.open_statement().unwrap());
        let is_matched =
            (records.iter()).any(|record| record.counterparty == Counterparty::Site(NodeId(0)));
        (list_period_amounts(&fleet, 1)[0], is_matched)
    });
    let (expected, is_matched) = outcomes[0];
    assert!(is_matched);
    assert_eq!(outcomes[1..], [(expected, false); 4]);
}
