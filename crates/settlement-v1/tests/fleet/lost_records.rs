//! Records of the link between sites 0 and 1 that survive only as flows in the ends' statements.

use crate::checks::{History, list_statements};
use crate::harness::Fleet;
use crate::replace_disk;
use crate::third_copies::{
    HOLDER, assert_recovered, build_fleet, find_record_wh, get_saved_interval, restart_ends,
};
use nexbridge_settlement_v1::MemoryDisk;

#[test]
fn records_are_signed_again_unchanged_after_the_loss_of_every_copy() {
    let (mut fleet, mut history) = (build_fleet(1), History::default());
    fleet.loss_probability = 0.0;
    fleet.run_until(69_000);
    assert_eq!(get_saved_interval(&fleet), Some(5));
    history.observe_ledgers(&fleet);
    replace_disk(&mut fleet, HOLDER, MemoryDisk::new());
    restart_ends(&mut fleet, &mut history, Default::default());
    fleet.start_site(HOLDER);
    fleet.run_until(88_000);
    assert_recovered(fleet, history);
}

#[test]
fn record_of_an_interrupted_exchange_is_signed_again_unchanged() {
    // The delays cover every step of interval 1's exchange, which then ends after the next clearing.
    for (delay_ms, index) in (0..2_400).step_by(300).zip([0, 1].into_iter().cycle()) {
        println!("site {index} is killed {delay_ms} ms after its statement");
        let (mut fleet, mut history) = (build_fleet(delay_ms), History::default());
        fleet.run_until(20_000);
        while list_statements(&fleet, index).len() < 2 {
            fleet.run_for(10);
        }
        fleet.run_for(delay_ms);
        fleet.kill_site(index);
        fleet.run_until(35_000);
        fleet.start_site(index);
        fleet.run_until(49_000);
        history.observe_ledgers(&fleet);
        replace_disk(&mut fleet, HOLDER, MemoryDisk::new());
        restart_ends(&mut fleet, &mut history, Default::default());
        fleet.start_site(HOLDER);
        fleet.run_until(68_000);
        history.assert_nothing_lost(&fleet);
    }
}

/// Runs until interval 2 is saved, and returns its record's energy, which a lost record would not have.
fn save_third_record(fleet: &mut Fleet) -> Option<i64> {
    fleet.run_until(39_000);
    let record_wh = find_record_wh(fleet, (0, 1), 2);
    assert!(record_wh.is_some_and(|energy_wh| energy_wh != 0));
    record_wh
}

#[test]
fn ends_that_restore_the_same_flows_need_only_a_read_quorum() {
    let (mut fleet, mut history) = (build_fleet(2), History::default());
    let expected = save_third_record(&mut fleet);
    fleet.kill_site(HOLDER);
    restart_ends(&mut fleet, &mut history, Default::default());
    fleet.run_until(58_000);
    assert_eq!(find_record_wh(&fleet, (0, 1), 2), expected);
    assert_eq!(get_saved_interval(&fleet), Some(4));
    assert_recovered(fleet, history);
}

#[test]
fn ends_that_restore_a_flow_for_every_interval_need_no_quorum() {
    let (mut fleet, mut history) = (build_fleet(3), History::default());
    let expected = save_third_record(&mut fleet);
    // Site 5 is a neighbor of both ends, and the only one that remains.
    (2..5).for_each(|index| fleet.kill_site(index));
    restart_ends(&mut fleet, &mut history, Default::default());
    fleet.run_until(49_000);
    assert_eq!(find_record_wh(&fleet, (0, 1), 2), expected);
    history.observe_ledgers(&fleet);
}
