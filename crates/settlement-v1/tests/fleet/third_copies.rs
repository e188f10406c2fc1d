//! Records after both ends of a link have lost their disks. In these fleets, site 2 is the holder of
//! both ends of the link between sites 0 and 1, and sites 4, 3 and 5 are their substitutes.

use crate::checks::{History, assert_settled, finish_run, list_statements};
use crate::harness::{Fleet, build_ring};
use crate::{SECOND_OF_SHARE_WH, replace_disk};
use nexbridge_settlement_v1::{Interval, LinkStatus, MemoryDisk};
use rand::Rng;

const SITE_COUNT: usize = 6;
pub const HOLDER: usize = 2;

pub fn build_fleet(seed: u64) -> Fleet {
    Fleet::new(SITE_COUNT, &build_ring(SITE_COUNT, &[1, 2]), seed)
}

pub fn restart_ends(fleet: &mut Fleet, history: &mut History, disks: [MemoryDisk; 2]) {
    history.observe_ledgers(fleet);
    for (index, disk) in disks.into_iter().enumerate() {
        replace_disk(fleet, index, disk);
    }
    (0..2).for_each(|index| fleet.start_site(index));
}

pub fn get_saved_interval(fleet: &Fleet) -> Option<Interval> {
    let summary = fleet.sites[0].disk.read_view()?.summary;
    summary.chains.get(&1)?.get_saved_interval()
}

pub fn assert_recovered(mut fleet: Fleet, mut history: History) {
    history.observe_ledgers(&fleet);
    for index in 0..SITE_COUNT {
        if fleet.is_member(index) {
            fleet.start_site(index);
        }
        fleet.sites[index].partition = 0;
        fleet.sites[index].disk.set_full(false);
    }
    let last = finish_run(&mut fleet, 2, 8_000);
    history.assert_nothing_lost(&fleet);
    assert_settled(&fleet, last, 3.0 * SECOND_OF_SHARE_WH);
}

#[test]
fn substitute_keeps_records_while_the_holder_stores_nothing() {
    // From 18 s on, the holder has interval 0, which must be restored before the substitutes' records.
    for fault_ms in [5_000, 18_000] {
        for is_disk_full in [false, true] {
            let (mut fleet, mut history) = (build_fleet(fault_ms), History::default());
            fleet.run_until(fault_ms);
            match is_disk_full {
                true => fleet.sites[HOLDER].disk.set_full(true),
                false => fleet.kill_site(HOLDER),
            }
            fleet.run_until(50_500);
            assert!(get_saved_interval(&fleet) >= Some(1));
            restart_ends(&mut fleet, &mut history, Default::default());
            fleet.run_until(68_000);
            assert_recovered(fleet, history);
        }
    }
}

#[test]
fn restarted_ends_wait_for_an_absent_substitute() {
    for has_old_disks in [false, true] {
        let (mut fleet, mut history) = (build_fleet(1), History::default());
        fleet.run_until(18_000);
        fleet.kill_site(HOLDER);
        let old_disks = [0, 1].map(|index| fleet.sites[index].disk.copy_contents());
        fleet.run_until(49_000);
        assert_eq!(get_saved_interval(&fleet), Some(3));
        // The holder returns with nothing that is newer than the old disks.
        (3..SITE_COUNT).for_each(|index| fleet.kill_site(index));
        let disks = if has_old_disks {
            old_disks
        } else {
            Default::default()
        };
        restart_ends(&mut fleet, &mut history, disks);
        fleet.start_site(HOLDER);
        fleet.run_until(88_000);
        assert_eq!(get_saved_interval(&fleet), Some(0));
        assert_recovered(fleet, history);
    }
}

/// Kills or starts each site but the two ends, and keeps at least one of their neighbors running.
fn draw_running_neighbors(fleet: &mut Fleet) {
    let survivor = fleet.rng.random_range(2..SITE_COUNT);
    for index in 2..SITE_COUNT {
        match index == survivor || fleet.rng.random_bool(0.3) {
            true => fleet.start_site(index),
            false => fleet.kill_site(index),
        }
    }
}

#[test]
fn records_survive_any_sequence_of_neighbors() {
    for seed in 0..24 {
        println!("seed {seed}");
        let (mut fleet, mut history) = (build_fleet(seed), History::default());
        let mut disks = <[MemoryDisk; 2]>::default();
        for time_ms in (9_000..60_000).step_by(10_000) {
            fleet.run_until(time_ms);
            draw_running_neighbors(&mut fleet);
            let index = fleet.rng.random_range(0..6);
            if index < 2 && time_ms < 40_000 {
                disks[index] = fleet.sites[index].disk.copy_contents();
            }
        }
        fleet.run_until(70_500);
        restart_ends(&mut fleet, &mut history, disks);
        for _ in 0..3 {
            draw_running_neighbors(&mut fleet);
            fleet.run_for(9_000);
            history.observe_ledgers(&fleet);
        }
        (2..SITE_COUNT).for_each(|index| fleet.start_site(index));
        fleet.run_until(129_000);
        history.assert_nothing_lost(&fleet);
        assert_eq!(get_saved_interval(&fleet), Some(11));
    }
}

#[test]
fn substitute_that_becomes_the_holder_receives_every_record() {
    let (mut fleet, mut history) = (build_fleet(2), History::default());
    fleet.run_until(18_000);
    fleet.kill_site(HOLDER);
    fleet.run_until(39_000);
    fleet.retire_site(HOLDER);
    fleet.run_until(59_000);
    restart_ends(&mut fleet, &mut history, Default::default());
    fleet.run_until(78_000);
    history.assert_nothing_lost(&fleet);
    assert_eq!(get_saved_interval(&fleet), Some(6));
}

#[test]
fn ends_that_restart_across_one_interval_end_need_no_holder() {
    let mut fleet = build_fleet(3);
    fleet.run_until(28_000);
    (0..3).for_each(|index| fleet.kill_site(index));
    fleet.run_until(32_000);
    (0..2).for_each(|index| fleet.start_site(index));
    fleet.run_until(59_000);
    assert_eq!(get_saved_interval(&fleet), Some(4));
    assert_recovered(fleet, History::default());
}

/// Kills every site for over two intervals, and starts all but `absent_sites` again.
fn interrupt_fleet(fleet: &mut Fleet, kill_ms: u64, absent_sites: &[usize]) {
    fleet.run_until(kill_ms);
    let sites = 0..fleet.sites.len();
    sites.clone().for_each(|index| fleet.kill_site(index));
    fleet.run_until(45_000);
    for index in sites.filter(|index| !absent_sites.contains(index)) {
        fleet.start_site(index);
    }
}

pub fn find_record_wh(fleet: &Fleet, (a, b): (usize, usize), interval: Interval) -> Option<i64> {
    let view = fleet.sites[a].disk.read_view()?;
    let mut records = view.intervals.get(&interval)?.saved.iter();
    let saved = records.find(|saved| saved.signed.record.site_b as usize == b)?;
    Some(saved.signed.record.energy_wh)
}

#[test]
fn sites_that_stay_down_after_a_fleet_outage_block_nobody() {
    // At 0 ms no site has a ledger. The other times cover every step of interval 1's exchange.
    let kill_times_ms = (21_000..24_500).step_by(400).chain([0, 18_000]);
    let cases = [(2, &[2][..]), (3, &[2, 5])].into_iter().cycle();
    for (kill_ms, (stride, absent_sites)) in kill_times_ms.zip(cases) {
        let mut fleet = Fleet::new(8, &build_ring(8, &[1, stride]), kill_ms);
        interrupt_fleet(&mut fleet, kill_ms, absent_sites);
        fleet.run_until(68_000);
        for (a, b) in fleet.list_links() {
            if !absent_sites.contains(&a) && !absent_sites.contains(&b) {
                let record_wh = find_record_wh(&fleet, (a, b), 5);
                assert!(
                    record_wh.is_some_and(|energy_wh| energy_wh != 0),
                    "link {a}-{b} has {record_wh:?} after a kill at {kill_ms} ms"
                );
            }
        }
    }
}

#[test]
fn link_without_a_read_quorum_waits_and_reports_it() {
    let mut fleet = build_fleet(6);
    interrupt_fleet(&mut fleet, 18_000, &[HOLDER, 5]);
    fleet.run_until(68_000);
    let summary = fleet.sites[0].disk.read_view().unwrap().summary;
    assert_eq!(summary.links[&1], LinkStatus::AwaitingWitnesses);
    assert_eq!(get_saved_interval(&fleet), Some(0));
    assert_recovered(fleet, History::default());
}

#[test]
fn records_that_only_a_minority_witnessed_are_signed_again_unchanged() {
    // To the restarted sites, this is a fleet outage from 18 s on after which site 3 stays down.
    let (mut fleet, mut history) = (build_fleet(7), History::default());
    fleet.run_until(18_000);
    // The share of that time would be lost with site 3. The masks alone make a flow differ from zero.
    fleet.load = 0.0;
    [2, 4, 5]
        .into_iter()
        .for_each(|index| fleet.kill_site(index));
    let old_disks = [0, 1].map(|index| fleet.sites[index].disk.copy_contents());
    fleet.run_until(59_000);
    // No offer reaches site 1, which must not wait for one until the fallback at 58 s.
    assert_eq!(find_record_wh(&fleet, (0, 1), 4), Some(0));
    fleet.kill_site(3);
    restart_ends(&mut fleet, &mut history, old_disks);
    [2, 4, 5]
        .into_iter()
        .for_each(|index| fleet.start_site(index));
    fleet.run_until(78_000);
    assert_eq!(get_saved_interval(&fleet), Some(6));
    assert_recovered(fleet, history);
}

#[test]
fn witnesses_that_have_lost_their_disks_do_not_vouch() {
    for has_old_disks in [false, true] {
        // Only the holder, which is absent, keeps a disk among the ends and their witnesses.
        let mut fleet = Fleet::new(10, &build_ring(10, &[1, 2]), 8);
        let (mut history, lost_sites) = (History::default(), [0, 1, 3, 8, 9]);
        fleet.run_until(18_000);
        let old_disks = lost_sites.map(|index| fleet.sites[index].disk.copy_contents());
        fleet.run_until(49_000);
        history.observe_ledgers(&fleet);
        let expected = find_record_wh(&fleet, (0, 1), 3);
        fleet.kill_site(HOLDER);
        for (index, old_disk) in lost_sites.into_iter().zip(old_disks) {
            let disk = if has_old_disks {
                old_disk
            } else {
                MemoryDisk::new()
            };
            replace_disk(&mut fleet, index, disk);
        }
        fleet.run_until(61_000);
        lost_sites
            .into_iter()
            .for_each(|index| fleet.start_site(index));
        fleet.run_until(95_000);
        assert_eq!(find_record_wh(&fleet, (0, 1), 3), None);
        fleet.start_site(HOLDER);
        fleet.run_until(108_000);
        assert_eq!(find_record_wh(&fleet, (0, 1), 3), expected);
    }
}

#[test]
fn record_that_is_lost_before_its_third_copy_is_signed_again_unchanged() {
    for seed in 0..6 {
        let (mut fleet, mut history) = (build_fleet(seed), History::default());
        fleet.run_until(30_000);
        while get_saved_interval(&fleet) < Some(2) {
            fleet.run_for(10);
        }
        assert_ne!(find_record_wh(&fleet, (0, 1), 2), Some(0));
        restart_ends(&mut fleet, &mut history, Default::default());
        // Site 0 may take part in the next clearing before the ends meet.
        fleet.sites[1].is_paused = seed % 2 == 1;
        fleet.run_until(46_000);
        fleet.sites[1].is_paused = false;
        fleet.run_until(58_000);
        assert_recovered(fleet, history);
    }
}

#[test]
fn substitute_receives_records_only_during_the_outage() {
    // A substitute's subject is the complement of the counterparty's id.
    let find_head = |fleet: &Fleet| {
        let summary = fleet.sites[4].disk.read_view().unwrap().summary;
        summary.backups[&0].heads.get(&!1).copied()
    };
    let mut fleet = build_fleet(4);
    fleet.loss_probability = 0.0;
    fleet.run_until(38_000);
    assert_eq!(find_head(&fleet), None);
    fleet.kill_site(HOLDER);
    fleet.run_until(58_000);
    fleet.start_site(HOLDER);
    fleet.run_until(88_000);
    assert_eq!(find_head(&fleet), Some(4));
}

#[test]
fn ends_without_history_wait_for_their_statements() {
    let (mut fleet, mut history) = (build_fleet(5), History::default());
    fleet.run_until(39_000);
    let expected = list_statements(&fleet, 0);
    (0..2).for_each(|index| fleet.sites[index].partition = 1);
    restart_ends(&mut fleet, &mut history, Default::default());
    fleet.run_until(75_000);
    (0..2).for_each(|index| fleet.sites[index].partition = 0);
    fleet.run_until(99_000);
    assert_eq!(list_statements(&fleet, 0)[..3], expected);
    assert!(list_statements(&fleet, 0)[3].metered_wh != 0);
    assert_recovered(fleet, history);
}

#[test]
fn record_survives_a_second_disk_loss_while_it_is_pending_there() {
    let (mut fleet, mut history) = (build_fleet(4), History::default());
    fleet.run_until(20_000);
    while get_saved_interval(&fleet) < Some(1) {
        fleet.run_for(10);
    }
    // Site 0 loses its disk before site 1 learns of the save, so neither end makes a third copy.
    history.observe_ledgers(&fleet);
    replace_disk(&mut fleet, 0, MemoryDisk::default());
    fleet.run_until(48_000);
    let summary = fleet.sites[1].disk.read_view().unwrap().summary;
    let pending = summary.chains[&0].get_pending_record().unwrap();
    assert!(pending.interval == 1 && pending.energy_wh != 0);
    restart_ends(&mut fleet, &mut history, Default::default());
    assert_recovered(fleet, history);
}
