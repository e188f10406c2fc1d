//! Fleets of settlement state machines under faults.

mod checks;
mod clearing_time;
mod corrections;
mod exposure;
mod forks;
mod harness;
mod key_changes;
mod lost_records;
mod random_faults;
mod third_copies;
mod unstored_statements;

use checks::{History, assert_settled, finish_run, list_statements, sum_positions_wh};
use harness::{Fleet, INTERVAL_MS, build_ring};
use nexbridge_settlement_v1::MemoryDisk;
use nexbridge_types::{NodeId, ServiceEvent};
use rand::Rng;

/// The largest site's share of one second: 4 MWh at 0.4C.
const SECOND_OF_SHARE_WH: f64 = 450.0;

fn build_fleet(seed: u64) -> Fleet {
    Fleet::new(8, &build_ring(8, &[1, 3]), seed)
}

fn replace_disk(fleet: &mut Fleet, index: usize, disk: MemoryDisk) {
    fleet.kill_site(index);
    fleet.sites[index].disk = disk;
}

#[test]
fn fleets_of_any_size_carry_nothing_without_faults() {
    for (site_count, strides) in [(1, &[1][..]), (2, &[1]), (3, &[1]), (30, &[1, 4, 11])] {
        let mut fleet = Fleet::new(site_count, &build_ring(site_count, strides), 1);
        fleet.run_for(35_000);
        let last = finish_run(&mut fleet, 0, 8_000);
        assert_settled(&fleet, last, 0.2 * SECOND_OF_SHARE_WH);
        for index in 0..site_count {
            assert!(
                list_statements(&fleet, index)
                    .iter()
                    .all(|row| row.carried_wh == 0)
            );
        }
    }
}

#[test]
fn mesh_of_diameter_80_settles() {
    let mut fleet = Fleet::new(160, &build_ring(160, &[1]), 2);
    fleet.run_for(25_000);
    let last = finish_run(&mut fleet, 0, 30_000);
    assert_settled(&fleet, last, 0.2 * SECOND_OF_SHARE_WH);
}

#[test]
fn partition_at_settlement_changes_no_payment() {
    let run_fleet = |partition_delay_ms: Option<u64>| {
        let mut fleet = build_fleet(3);
        fleet.run_until(18_000);
        fleet.load = 0.0;
        if let Some(delay_ms) = partition_delay_ms {
            fleet.run_until(2 * INTERVAL_MS + delay_ms);
            (0..3).for_each(|index| fleet.sites[index].partition = 1);
        }
        fleet.run_until(44_000);
        (0..3).for_each(|index| fleet.sites[index].partition = 0);
        let last = finish_run(&mut fleet, 0, 8_000);
        assert_settled(&fleet, last, 0.3 * SECOND_OF_SHARE_WH);
        Vec::from_iter((0..8).map(|index| sum_positions_wh(&fleet, index)))
    };
    let expected = run_fleet(None);
    for delay_ms in (1_000..2_600).step_by(80) {
        for (actual_wh, expected_wh) in run_fleet(Some(delay_ms)).iter().zip(&expected) {
            // The island's time in service differs, which shifts its part of the discrepancy.
            assert!(
                (actual_wh - expected_wh).abs() <= 40,
                "{actual_wh} {expected_wh} {delay_ms}"
            );
        }
    }
}

#[test]
fn site_recovers_from_any_disk_at_any_step() {
    for (delay_ms, index) in (0..6_000).step_by(130).zip((0..8).cycle()) {
        for disk_kind in ["intact", "empty", "old"] {
            let (mut fleet, mut history) = (build_fleet(delay_ms), History::default());
            fleet.run_until(18_000);
            let old_disk = fleet.sites[index].disk.copy_contents();
            fleet.run_until(3 * INTERVAL_MS - 500 + delay_ms);
            history.observe_ledgers(&fleet);
            let disk = match disk_kind {
                "intact" => fleet.sites[index].disk.clone(),
                "empty" => MemoryDisk::new(),
                _ => old_disk,
            };
            replace_disk(&mut fleet, index, disk);
            fleet.run_for(1_500);
            fleet.start_site(index);
            let last = finish_run(&mut fleet, 0, 8_000);
            println!("site {index}, {disk_kind} disk, {delay_ms} ms");
            assert_settled(&fleet, last, 1.5 * SECOND_OF_SHARE_WH);
            history.assert_nothing_lost(&fleet);
        }
    }
}

#[test]
fn third_copy_restores_records_after_both_disks_are_lost() {
    let (mut fleet, mut history) = (build_fleet(4), History::default());
    fleet.run_until(39_000);
    history.observe_ledgers(&fleet);
    // Cut off from the holders, the two must not start a new chain.
    for index in [3, 4] {
        replace_disk(&mut fleet, index, MemoryDisk::new());
        fleet.sites[index].partition = 1;
        fleet.start_site(index);
    }
    fleet.run_until(75_000);
    history.observe_ledgers(&fleet);
    assert!(
        !fleet.sites[3]
            .disk
            .read_view()
            .unwrap()
            .summary
            .is_complete()
    );
    (3..5).for_each(|index| fleet.sites[index].partition = 0);
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_settled(&fleet, last, 1.5 * SECOND_OF_SHARE_WH);
    history.assert_nothing_lost(&fleet);
    assert!(
        fleet.sites[3]
            .disk
            .read_view()
            .unwrap()
            .summary
            .is_complete()
    );
}

#[test]
fn ends_that_restart_within_an_interval_need_no_holder() {
    // Site 2 holds both third copies of the link between sites 0 and 1.
    let mut fleet = Fleet::new(6, &build_ring(6, &[1, 2]), 11);
    fleet.run_until(27_000);
    (0..3).for_each(|index| fleet.kill_site(index));
    fleet.run_for(1_000);
    (0..2).for_each(|index| fleet.start_site(index));
    fleet.run_until(39_000);
    let summary = fleet.sites[0].disk.read_view().unwrap().summary;
    assert_eq!(summary.chains[&1].get_saved_interval(), Some(2));
    fleet.start_site(2);
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_settled(&fleet, last, 1.5 * SECOND_OF_SHARE_WH);
}

#[test]
fn whole_fleet_resumes_after_power_loss() {
    let mut fleet = build_fleet(5);
    fleet.run_until(21_700);
    for index in 0..8 {
        fleet.kill_site(index);
        fleet.sites[index].disk.cut_power();
    }
    fleet.run_for(25_000);
    (0..8).for_each(|index| fleet.start_site(index));
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_settled(&fleet, last, 2.0 * SECOND_OF_SHARE_WH);
}

#[test]
fn power_loss_of_half_the_fleet_costs_it_at_most_5_s_of_share() {
    // The other half crashes at the same time, but keeps its unsynchronized writes.
    let mut fleet = build_fleet(13);
    fleet.run_until(9_900);
    for index in 0..8 {
        fleet.kill_site(index);
        if index % 2 == 0 {
            fleet.sites[index].disk.cut_power();
        }
    }
    fleet.load = 0.0;
    fleet.run_for(1_000);
    (0..8).for_each(|index| fleet.start_site(index));
    let last = finish_run(&mut fleet, 1, 8_000);
    // The corrections return half of a site's loss to it.
    assert_settled(&fleet, last, 2.5 * SECOND_OF_SHARE_WH);
}

#[test]
fn site_that_loses_its_disk_in_a_fleet_outage_keeps_its_share() {
    let mut fleet = build_fleet(15);
    fleet.run_until(9_900);
    (0..8).for_each(|index| fleet.kill_site(index));
    let largest = (0..8).max_by_key(|index| fleet.sites[*index].capacity_wh);
    fleet.sites[largest.unwrap()].disk = MemoryDisk::new();
    fleet.load = 0.0;
    fleet.run_for(1_000);
    (0..8).for_each(|index| fleet.start_site(index));
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_settled(&fleet, last, 2.0 * SECOND_OF_SHARE_WH);
}

#[test]
fn meter_rollback_during_an_outage_books_nothing_twice() {
    // A new meter could have counted its whole value during the outage, as after a reset.
    for (initial_wh, keeps_running) in [(0.0, false), (0.0, true), (7e6, false), (7e6, true)] {
        let mut fleet = Fleet::with_registers(8, &build_ring(8, &[1, 3]), 9, initial_wh);
        fleet.run_until(18_500);
        let stored_wh = Vec::from_iter(fleet.sites.iter().map(|site| site.registers_wh));
        fleet.run_until(21_700);
        for index in [1, 4, 6] {
            match keeps_running {
                true => fleet.sites[index].is_paused = true,
                false => fleet.kill_site(index),
            }
            fleet.sites[index].registers_wh = stored_wh[index];
        }
        fleet.run_for(25_000);
        for index in [1, 4, 6] {
            fleet.start_site(index);
            fleet.sites[index].is_paused = false;
        }
        // A running site books a rollback once the register counts again, so both must.
        fleet.run_for(110_000);
        let last = finish_run(&mut fleet, 1, 8_000);
        // The energy that the meters lost becomes discrepancy, which changes every share.
        assert_settled(&fleet, last, 3.0 * SECOND_OF_SHARE_WH);
    }
}

#[test]
fn meter_reset_before_a_power_loss_loses_no_earlier_energy() {
    // No neighbor holds a checkpoint. The reset follows a reading, so it destroys nothing.
    let early_power_losses = (23_000..28_000)
        .step_by(1_000)
        .map(|time_ms| (time_ms, 1_100));
    for (reset_ms, delay_ms) in early_power_losses.chain([(23_000, 7_500)]) {
        let mut fleet = Fleet::new(1, &[], 12);
        fleet.run_until(reset_ms);
        let earlier_wh = std::mem::take(&mut fleet.sites[0].registers_wh);
        fleet.run_for(delay_ms);
        fleet.kill_site(0);
        fleet.sites[0].disk.cut_power();
        fleet.start_site(0);
        let last = finish_run(&mut fleet, 1, 8_000);
        for (register_wh, earlier_wh) in fleet.sites[0].registers_wh.iter_mut().zip(earlier_wh) {
            *register_wh += earlier_wh.floor();
        }
        assert_settled(&fleet, last, 2.0 * SECOND_OF_SHARE_WH);
    }
}

#[test]
fn dead_site_blocks_nobody_and_retirement_releases_its_balance() {
    for delay_ms in (1_200..2_800).step_by(200) {
        let mut fleet = build_fleet(delay_ms);
        fleet.run_until(2 * INTERVAL_MS + delay_ms);
        fleet.kill_site(3);
        // A neighbor that loses its disk meanwhile gets the dead link's records from the third copy.
        fleet.run_until(37_000);
        replace_disk(&mut fleet, 4, MemoryDisk::new());
        fleet.start_site(4);
        fleet.run_until(68_000);
        for index in [0, 1, 2, 4, 5, 6, 7] {
            let view = fleet.sites[index].disk.read_view().unwrap();
            let is_neighbor = view.summary.links.contains_key(&3);
            let saved = &view.intervals[&5].saved;
            assert_eq!(saved.len() + usize::from(is_neighbor), 4);
            assert!(saved.iter().any(|saved| saved.signed.record.energy_wh != 0));
        }
        fleet.retire_site(3);
        let last = finish_run(&mut fleet, 0, 8_000);
        // The others share what the retired site was paid beyond its position, masks included.
        let summaries =
            [0, 2, 4, 6].map(|index| fleet.sites[index].disk.read_view().unwrap().summary);
        let paid_wh: i64 = summaries
            .iter()
            .map(|summary| -summary.chains[&3].saved_wh)
            .sum();
        let retired = &fleet.sites[3];
        let excess_wh = (paid_wh - retired.get_metered_wh()) as f64 + retired.ideal_share_wh;
        let capacity_wh =
            fleet.sites.iter().map(|site| site.capacity_wh).sum::<i64>() - retired.capacity_wh;
        for site in &mut fleet.sites {
            site.ideal_share_wh += excess_wh * site.capacity_wh as f64 / capacity_wh as f64;
        }
        assert_settled(&fleet, last, 2.0 * SECOND_OF_SHARE_WH);
    }
}

#[test]
fn full_disk_suspends_one_site_and_loses_nothing() {
    let (mut fleet, mut history) = (build_fleet(6), History::default());
    fleet.run_until(18_000);
    fleet.sites[2].disk.set_full(true);
    fleet.run_until(88_000);
    history.observe_ledgers(&fleet);
    assert_eq!(fleet.sites[2].disk.get_saved_interval(), Some(0));
    assert_eq!(fleet.sites[4].disk.get_saved_interval(), Some(7));
    fleet.sites[2].disk.set_full(false);
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_settled(&fleet, last, 0.2 * SECOND_OF_SHARE_WH);
    history.assert_nothing_lost(&fleet);
}

#[test]
fn site_with_new_key_continues_and_can_lose_its_disk_later() {
    for delay_ms in (1_200..2_800).step_by(200) {
        let (mut fleet, mut history) = (build_fleet(delay_ms), History::default());
        fleet.run_until(2 * INTERVAL_MS + delay_ms);
        fleet.replace_key(3);
        fleet.run_until(47_000);
        history.observe_ledgers(&fleet);
        replace_disk(&mut fleet, 3, MemoryDisk::new());
        fleet.start_site(3);
        let last = finish_run(&mut fleet, 1, 8_000);
        assert_settled(&fleet, last, 2.0 * SECOND_OF_SHARE_WH);
        history.assert_nothing_lost(&fleet);
    }
}

#[test]
fn traffic_does_not_depend_on_energy() {
    let record_lengths = |load| {
        let mut fleet = build_fleet(7);
        fleet.load = load;
        fleet.run_for(38_000);
        fleet.message_lengths
    };
    assert_eq!(record_lengths(0.0), record_lengths(1.0));
}

#[test]
fn signing_causes_no_datagram_without_loss() {
    let mut fleet = build_fleet(10);
    fleet.loss_probability = 0.0;
    fleet.run_until(2 * INTERVAL_MS);
    fleet.datagram_count = 0;
    fleet.run_until(3 * INTERVAL_MS);
    assert!((fleet.sites.iter()).all(|site| site.disk.get_saved_interval() == Some(1)));
    // An offer, a commit and the totals per link end; a gather and its acknowledgement per site but
    // the initiator; a checkpoint per site and second.
    assert_eq!(fleet.datagram_count, 3 * 32 + 2 * 7 + 8 * 10);
}

#[test]
fn malformed_messages_are_ignored() {
    let mut fleet = build_fleet(8);
    for _ in 0..3_000 {
        let length = fleet.rng.random_range(0..40);
        let payload = (0..length).map(|_| fleet.rng.random_range(0..3)).collect();
        let peer = NodeId(fleet.rng.random_range(1..4));
        fleet.handle_event(0, &ServiceEvent::Message { peer, payload });
        fleet.run_for(10);
    }
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_settled(&fleet, last, 0.2 * SECOND_OF_SHARE_WH);
}

#[test]
fn statement_that_is_restored_during_its_clearing_is_booked_once() {
    for delay_ms in (0..1_600).step_by(200) {
        let mut fleet = Fleet::new(4, &build_ring(4, &[1]), 14);
        // Only site 3 receives site 0's statement for interval 1.
        fleet.run_until(19_000);
        fleet.sites[1].is_paused = true;
        fleet.run_until(27_000);
        assert_eq!(list_statements(&fleet, 0).len(), 2);
        replace_disk(&mut fleet, 0, MemoryDisk::new());
        (fleet.sites[1].is_paused, fleet.sites[3].is_paused) = (false, true);
        fleet.start_site(0);
        // Site 0 starts an attempt after 2 s, which then waits for site 1.
        fleet.run_for(1_900);
        fleet.sites[1].is_paused = true;
        fleet.run_for(delay_ms);
        fleet.sites[3].is_paused = false;
        fleet.run_for(3_000);
        fleet.sites[1].is_paused = false;
        let last = finish_run(&mut fleet, 2, 8_000);
        println!("{delay_ms} ms");
        assert_settled(&fleet, last, 3.0 * SECOND_OF_SHARE_WH);
    }
}

#[test]
fn traffic_with_a_pending_record_does_not_depend_on_energy() {
    let record_lengths = |load| {
        // The only link of a site carries its exact position, which is zero without load.
        let mut fleet = Fleet::new(3, &[(0, 1), (1, 2)], 7);
        fleet.load = load;
        fleet.run_until(20_000);
        while fleet.sites[0].disk.get_saved_interval() < Some(1) {
            fleet.run_for(10);
        }
        fleet.kill_site(0);
        fleet.run_until(48_000);
        fleet.message_lengths
    };
    assert!(record_lengths(0.0) == record_lengths(1.0));
}
