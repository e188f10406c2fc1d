//! Links whose ends hold different records for one interval.

use crate::harness::{Fleet, build_ring};
use crate::replace_disk;
use nexbridge_settlement_v1::{LinkStatus, MemoryDisk, SignedRecord};

const HOLDER: usize = 2;

fn list_link_records(fleet: &Fleet, index: usize) -> Vec<SignedRecord> {
    let view = fleet.sites[index].disk.read_view().unwrap();
    let saved = view.intervals.into_values().flat_map(|view| view.saved);
    (saved.map(|saved| saved.signed))
        .filter(|signed| (signed.record.site_a, signed.record.site_b) == (0, 1))
        .collect()
}

/// Makes sites 0 and 1 sign interval 2 twice, by rolling back every site but their holder. Returns the
/// fleet once the second record is saved, and the ends' disks with the first.
fn sign_interval_twice() -> (Fleet, [MemoryDisk; 2]) {
    let mut fleet = Fleet::new(6, &build_ring(6, &[1, 2]), 1);
    fleet.run_until(28_000);
    let old_disks = Vec::from_iter(fleet.sites.iter().map(|site| site.disk.copy_contents()));
    fleet.run_until(35_500);
    let first_record = list_link_records(&fleet, 0)[2];
    let first_disks = [0, 1].map(|index| fleet.sites[index].disk.copy_contents());
    fleet.kill_site(HOLDER);
    for (index, disk) in old_disks.into_iter().enumerate() {
        if index != HOLDER {
            replace_disk(&mut fleet, index, disk);
            fleet.start_site(index);
        }
    }
    while list_link_records(&fleet, 1).len() < 3 {
        fleet.run_for(100);
    }
    assert_ne!(list_link_records(&fleet, 1)[2], first_record);
    (fleet, first_disks)
}

fn assert_resolved(mut fleet: Fleet, expected: SignedRecord) {
    fleet.run_until(98_000);
    let records = list_link_records(&fleet, 0);
    assert_eq!((records.len(), records[2]), (9, expected));
    assert_eq!(records, list_link_records(&fleet, 1));
    for (index, peer) in [(0, 1), (1, 0)] {
        let summary = fleet.sites[index].disk.read_view().unwrap().summary;
        let amounts_wh = records
            .iter()
            .map(|signed| signed.record.get_receivable_wh(index as u32));
        assert_eq!(summary.chains[&peer].saved_wh, amounts_wh.sum::<i64>());
        assert_eq!(summary.links[&peer], LinkStatus::CaughtUp);
    }
}

#[test]
fn site_a_wins_a_fork_of_equal_length() {
    for index in 0..2 {
        let (mut fleet, first_disks) = sign_interval_twice();
        replace_disk(&mut fleet, index, first_disks[index].clone());
        let expected = list_link_records(&fleet, 0)[2];
        fleet.start_site(index);
        assert_resolved(fleet, expected);
    }
}

#[test]
fn longer_chain_wins_over_an_outdated_third_copy() {
    for (index, peer) in [(0, 1), (1, 0)] {
        let (mut fleet, _) = sign_interval_twice();
        let expected = list_link_records(&fleet, 0)[2];
        fleet.run_until(58_000);
        fleet.start_site(HOLDER);
        // A substitute has the second record, and could return it before the holder returns the first.
        let paused_sites = [peer, 3, 4, 5];
        (paused_sites.iter()).for_each(|index| fleet.sites[*index].is_paused = true);
        replace_disk(&mut fleet, index, MemoryDisk::new());
        fleet.start_site(index);
        fleet.run_until(64_000);
        assert_ne!(list_link_records(&fleet, index)[2], expected);
        (paused_sites.iter()).for_each(|index| fleet.sites[*index].is_paused = false);
        assert_resolved(fleet, expected);
    }
}
