//! What a site regains from its neighbors and the gateways when its store is empty, old or unavailable.

use crate::fleet::{Fleet, SITE_COUNT};
use crate::{change_key, list_period_amounts};

/// Site 1 moves 1,000 Wh per interval and can file nothing from 19 s on. `inject_faults` runs from
/// then to at most 58 s, and the battery stops at 60 s.
#[track_caller]
fn assert_intervals_are_exact(inject_faults: impl FnOnce(&mut Fleet)) {
    let mut fleet = Fleet::start();
    fleet.run_until(19.0);
    let pool = fleet.pool.take();
    inject_faults(&mut fleet);
    fleet.resume_gateway(pool);
    fleet.run_until(60.0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(fleet.sites[1].list_billed_wh()[1..5], [1_000; 4]);
}

#[test]
fn replicas_survive_the_restart_of_every_neighbor() {
    assert_intervals_are_exact(|fleet| {
        fleet.run_until(51.5);
        (0..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
        fleet.wipe_site(1);
        for index in [0, 2, 3] {
            fleet.start_site(index);
        }
    });
}

#[test]
fn replicas_are_complete_after_a_link_outage() {
    assert_intervals_are_exact(|fleet| {
        fleet.set_link_state([0, 1], false);
        fleet.run_until(51.0);
        fleet.set_link_state([0, 1], true);
        fleet.run_until(51.5);
        (2..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
        fleet.wipe_site(1);
    });
}

#[test]
fn late_replicas_divide_the_energy_that_an_old_disk_has_missed() {
    assert_intervals_are_exact(|fleet| {
        let old_store = fleet.sites[1].store.clone();
        fleet.run_until(51.5);
        (0..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
        fleet.sites[1].store = old_store;
        fleet.start_site(1);
        fleet.run_until(57.0);
        fleet.start_site(0);
        fleet.run_until(58.0);
    });
}

#[test]
fn site_whose_store_does_not_open_records_every_interval() {
    for is_restarted in [false, true] {
        let mut fleet = Fleet::start();
        fleet.run_until(15.0);
        fleet.sites[1].is_store_stuck = true;
        fleet.start_site(1);
        fleet.run_until(53.0);
        if is_restarted {
            fleet.start_site(1);
        }
        fleet.open_store(1);
        fleet.settle_all_energy();
        fleet.assert_billed_once(1);
        assert_eq!(fleet.sites[1].list_billed_wh()[2..5], [1_000; 3]);
    }
}

#[test]
fn history_survives_the_loss_of_key_and_disk_together() {
    for is_neighbor_late in [false, true] {
        let mut fleet = Fleet::start();
        fleet.run_until(27.0);
        change_key(&mut fleet, 1);
        fleet.sites[2].machine.take_if(|_| is_neighbor_late);
        fleet.wipe_site(1);
        fleet.run_until(55.0);
        fleet.start_site(2);
        fleet.settle_all_energy();
        fleet.assert_billed_once(1);
        assert_eq!(fleet.sites[1].list_billed_wh()[3..5], [1_000; 2]);
        assert_eq!(list_period_amounts(&fleet, 1).len(), 2);
    }
}

#[test]
fn one_neighbor_opens_the_history_of_a_site_that_has_run_with_its_new_key() {
    let mut fleet = Fleet::start();
    fleet.run_until(27.0);
    change_key(&mut fleet, 1);
    fleet.wipe_site(2);
    fleet.start_site(1);
    fleet.run_until(29.0);
    fleet.wipe_site(1);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

#[test]
fn history_returns_in_batches() {
    let mut fleet = Fleet::start();
    fleet.run_until(1_006.0);
    let expected = fleet.sites[1].list_statements();
    fleet.wipe_site(1);
    // That is 30 round trips, for 100 receipts.
    fleet.run_until(1_009.0);
    assert_eq!(fleet.sites[1].list_statements(), expected);
}

#[test]
fn retiring_site_is_final_only_when_it_holds_its_history() {
    let mut fleet = Fleet::start();
    fleet.run_until(35.0);
    fleet.sites[0].rate_wh = 0;
    fleet.revise_manifest(|manifest| manifest.members[0].is_retiring = true);
    // A transport message (1) is a request (2) that ends with one gap from 0, and a count of 1.
    fleet.rewrite_payload =
        |payload| (!matches!(payload[..], [1, 2, .., 1, 0, _, 1])).then_some(payload);
    fleet.wipe_site(0);
    fleet.run_until(69.0);
    let site = &fleet.sites[0];
    assert!(!site.store.entries.contains_key(&0));
    assert_eq!(site.get_last_entry().receipt.value.intervals.end, 6);
    assert!(!site.get_last_entry().receipt.value.is_final);
    fleet.rewrite_payload = Some;
    fleet.settle_all_energy();
    fleet.assert_billed_once(0);
    assert!(fleet.sites[0].get_last_entry().receipt.value.is_final);
}

#[test]
fn restored_store_stays_marked_until_a_gateway_answers() {
    let mut fleet = Fleet::start();
    fleet.run_until(15.0);
    let pool = fleet.pool.take();
    fleet.sites[1].store.is_restored = true;
    fleet.start_site(1);
    fleet.run_until(17.0);
    assert!(fleet.sites[1].store.is_restored);
    fleet.resume_gateway(pool);
    fleet.run_until(19.0);
    assert!(!fleet.sites[1].store.is_restored);
}

#[test]
fn retiring_site_is_final_only_after_a_meter_reading() {
    let mut fleet = Fleet::start();
    fleet.run_until(15.0);
    fleet.sites[1].is_battery_silent = true;
    fleet.run_until(18.0);
    fleet.revise_manifest(|manifest| manifest.members[1].is_retiring = true);
    fleet.settle_all_energy();
    assert!(!fleet.sites[1].get_last_entry().receipt.value.is_final);
    fleet.sites[1].is_battery_silent = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert!(fleet.sites[1].get_last_entry().receipt.value.is_final);
}

#[test]
fn stale_gateway_leaves_the_history_of_a_rekeyed_site_readable() {
    let mut fleet = Fleet::start();
    fleet.run_until(27.0);
    let old_store = fleet.pool.as_ref().unwrap().get_store().clone();
    change_key(&mut fleet, 1);
    fleet.wipe_site(2);
    fleet.start_site(1);
    fleet.run_until(57.0);
    let pool = fleet.pool.take();
    // The sites' headers show this gateway that its log is old.
    fleet.start_gateway(old_store);
    fleet.run_until(58.0);
    fleet.wipe_site(1);
    fleet.run_until(63.0);
    fleet.resume_gateway(pool);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

#[test]
fn energy_before_a_crash_keeps_its_interval_although_the_battery_answers_late() {
    let mut fleet = Fleet::start();
    fleet.run_until(28.5);
    (fleet.sites[1].rate_wh, fleet.sites[1].is_battery_silent) = (0, true);
    fleet.start_site(1);
    fleet.run_until(200.0);
    fleet.sites[1].is_battery_silent = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(fleet.sites[1].list_billed_wh()[2], 900);
}

#[test]
fn site_whose_battery_has_never_answered_files_its_share() {
    let mut fleet = Fleet::start();
    (fleet.sites[1].rate_wh, fleet.sites[1].is_battery_silent) = (0, true);
    fleet.run_until(59.0);
    assert!(list_period_amounts(&fleet, 1)[0].1.energy_mwh < 0);
    fleet.sites[1].is_battery_silent = false;
    fleet.run_until(62.0);
    fleet.sites[1].rate_wh = 100;
    fleet.run_until(80.0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
}

#[test]
fn statement_marks_only_the_intervals_with_an_estimate_and_the_owner_is_warned() {
    let mut fleet = Fleet::start();
    let mut warnings = Vec::new();
    for (end_s, has_zero_registers) in [(23.0, false), (27.0, true), (59.0, false)] {
        fleet.sites[1].has_zero_registers = has_zero_registers;
        fleet.run_until(end_s);
        warnings.push(
            fleet.sites[1]
                .machine
                .as_ref()
                .unwrap()
                .describe_meter_fault()
                .is_some(),
        );
    }
    assert_eq!(warnings, [false, true, false]);
    let statements = fleet.sites[1].list_statements();
    let marks = statements[1..]
        .iter()
        .map(|statement| statement.is_estimated(0));
    assert_eq!(Vec::from_iter(marks), [false, false, true, false, false]);
}
