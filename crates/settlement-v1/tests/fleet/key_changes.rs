//! A disk loss after a change of key.

use crate::checks::{History, assert_settled, finish_run, list_statements};
use crate::harness::{Fleet, build_ring};
use crate::{SECOND_OF_SHARE_WH, build_fleet, replace_disk};
use nexbridge_settlement_v1::MemoryDisk;

/// Replaces the disk of site 3, and asserts that it gets every statement and record back.
fn assert_disk_loss_is_recovered(mut fleet: Fleet) {
    let mut history = History::default();
    history.observe_ledgers(&fleet);
    let expected = list_statements(&fleet, 3);
    replace_disk(&mut fleet, 3, MemoryDisk::new());
    fleet.start_site(3);
    fleet.run_for(20_000);
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_eq!(list_statements(&fleet, 3)[..expected.len()], expected);
    assert_settled(&fleet, last, 4.0 * SECOND_OF_SHARE_WH);
    history.assert_nothing_lost(&fleet);
}

#[test]
fn history_survives_a_disk_loss_right_after_a_change_of_key() {
    // Sealing 60 intervals again would take several seconds.
    let mut fleet = build_fleet(1);
    fleet.run_until(607_000);
    fleet.replace_key(3);
    fleet.run_for(1_200);
    assert_disk_loss_is_recovered(fleet);
}

#[test]
fn history_survives_any_number_of_changes_at_both_ends_of_a_link() {
    // Eight former keys fill the keyring, and the ninth change seals the history again.
    for change_count in [2, 8, 9, 10] {
        let mut fleet = build_fleet(change_count);
        for index in 1..=change_count {
            fleet.run_until(index * 20_000 - 3_000);
            fleet.replace_key(3);
            fleet.replace_key(4);
        }
        fleet.run_for(20_000);
        assert_disk_loss_is_recovered(fleet);
    }
}

#[test]
fn backup_with_an_agreement_catches_up_after_the_counterparty_changes_its_key() {
    for (index, peer) in [(0, 1), (1, 0)] {
        // Two sites have no holder, whose third copy would restore the record.
        let (mut fleet, mut history) = (Fleet::new(2, &build_ring(2, &[1]), 1), History::default());
        let has_agreement = |fleet: &Fleet| {
            let summary = fleet.sites[index].disk.read_view().unwrap().summary;
            summary.chains[&(peer as u32)].agreement.is_some()
        };
        fleet.run_until(20_000);
        while !has_agreement(&fleet) {
            fleet.run_for(10);
        }
        let backup = fleet.sites[index].disk.copy_contents();
        fleet.run_until(38_000);
        fleet.replace_key(peer);
        fleet.run_until(58_000);
        history.observe_ledgers(&fleet);
        replace_disk(&mut fleet, index, backup);
        fleet.start_site(index);
        let last = finish_run(&mut fleet, 1, 8_000);
        history.assert_nothing_lost(&fleet);
        assert_settled(&fleet, last, 4.0 * SECOND_OF_SHARE_WH);
    }
}
