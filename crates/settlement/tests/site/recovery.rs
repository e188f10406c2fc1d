//! What a site regains from its neighbors and the gateways when its store is empty, old or unavailable.

use crate::fleet::{Fleet, SITE_COUNT};
use crate::{change_key, list_period_amounts};
use nexbridge_settlement::StatementRoot;
use nexbridge_settlement::store::ReplicaSlot;
use nexbridge_types::{Member, NodeId};
use std::collections::BTreeSet;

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
fn history_survives_a_new_key_and_an_empty_disk_with_the_former_root() {
    for is_neighbor_late in [false, true] {
        let mut fleet = Fleet::start();
        fleet.run_until(27.0);
        fleet.sites[1].statement_roots = vec![StatementRoot::from_secret(&fleet.sites[1].secret)];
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

/// An owner who has lost every secret is in the position of an authority that enrolls a key of its own.
#[test]
fn new_key_alone_continues_the_bill_and_opens_no_earlier_receipt() {
    // The loss meets a clearing, a pending receipt, an acknowledged one or none.
    for time_s in [22.0, 24.1, 24.2, 24.3, 27.0] {
        for is_restarted in [false, true] {
            let mut fleet = Fleet::start();
            fleet.run_until(time_s);
            let old_secret = fleet.sites[1].secret.clone();
            change_key(&mut fleet, 1);
            fleet.sites[2].machine = None;
            fleet.wipe_site(1);
            fleet.run_until(28.0);
            fleet.start_site(2);
            fleet.run_until(29.0);
            if is_restarted {
                fleet.start_site(1);
            }
            fleet.settle_all_energy();
            fleet.run_until(89.0);
            let site = &fleet.sites[1];
            let mut old_count = 0;
            for entry in site.store.list_saved_entries() {
                let sealed = &entry.receipt.value.statement;
                let is_old = sealed.open(&sealed.derive_key(&old_secret)).is_some();
                assert_eq!(entry.open_statement().is_none(), is_old);
                old_count += usize::from(is_old);
            }
            assert!(old_count > 0);
            assert_eq!(
                list_period_amounts(&fleet, 1).len(),
                2,
                "{time_s} {is_restarted}"
            );
            fleet.sites[1].statement_roots = vec![StatementRoot::from_secret(&old_secret)];
            fleet.wipe_site(1);
            fleet.settle_all_energy();
            fleet.assert_billed_once(1);
        }
    }
}

/// Site 1 and a neighbor start with empty disks at 51.5 s. One with replicas follows at `return_s`.
fn run_with_late_replicas(return_s: f64, is_restarted: bool) -> Fleet {
    let mut fleet = Fleet::start();
    fleet.run_until(19.0);
    let pool = fleet.pool.take();
    fleet.run_until(51.5);
    (0..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
    fleet.wipe_site(2);
    fleet.wipe_site(1);
    fleet.resume_gateway(pool);
    fleet.run_until(60.0);
    if is_restarted {
        fleet.start_site(1);
    }
    fleet.run_until(return_s);
    fleet.start_site(0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    fleet
}

#[test]
fn emptied_site_waits_for_a_neighbor_with_its_replicas() {
    for is_restarted in [false, true] {
        let fleet = run_with_late_replicas(66.0, is_restarted);
        assert_eq!(fleet.sites[1].list_billed_wh()[1..5], [1_000; 4]);
    }
}

#[test]
fn energy_whose_replicas_are_too_late_is_marked() {
    assert_eq!(
        list_estimated_intervals(&run_with_late_replicas(90.0, false)),
        [1, 2, 3, 4]
    );
}

/// No absent site may block another for longer than the deadline for saving.
#[test]
#[should_panic(expected = "0, 0, 0]")]
fn energy_whose_replicas_are_too_late_keeps_its_intervals() {
    let fleet = run_with_late_replicas(90.0, false);
    assert_eq!(fleet.sites[1].list_billed_wh()[1..5], [1_000; 4]);
}

fn list_estimated_intervals(fleet: &Fleet) -> Vec<usize> {
    fleet.sites[1].list_estimated_intervals()
}

#[test]
fn energy_whose_replicas_are_lost_too_is_marked() {
    let mut fleet = Fleet::start();
    fleet.run_until(19.0);
    let pool = fleet.pool.take();
    fleet.run_until(51.5);
    (0..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
    (0..SITE_COUNT).for_each(|index| fleet.wipe_site(index));
    fleet.resume_gateway(pool);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(list_estimated_intervals(&fleet), [1, 2, 3, 4]);
}

/// The battery of site 1 does not answer from 22 s to `end_s`, and moves 300 Wh in the first 3 s of that.
fn run_battery_outage(end_s: f64) -> Fleet {
    let mut fleet = Fleet::start();
    fleet.run_until(22.0);
    fleet.sites[1].is_battery_silent = true;
    fleet.run_until(25.0);
    fleet.sites[1].rate_wh = 0;
    fleet.run_until(end_s);
    fleet.sites[1].is_battery_silent = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    fleet
}

#[test]
fn energy_of_a_short_or_long_battery_outage_keeps_its_interval() {
    for end_s in [32.0, 52.0, 75.0] {
        let fleet = run_battery_outage(end_s);
        assert_eq!(fleet.sites[1].list_billed_wh()[2], 500);
        assert_eq!(list_estimated_intervals(&fleet), [0_usize; 0]);
    }
}

#[test]
fn restart_in_a_long_battery_outage_does_not_stop_saving() {
    let mut fleet = Fleet::start();
    fleet.run_until(22.0);
    fleet.sites[1].is_battery_silent = true;
    fleet.run_until(75.0);
    fleet.start_site(1);
    fleet.run_until(125.0);
    let interval_count = fleet.sites[1].list_billed_wh().len();
    assert!(interval_count >= 11, "interval_count = {interval_count}");
    fleet.sites[1].is_battery_silent = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    // The battery has kept its power, so no register holds the energy of any one of them.
    assert_eq!(list_estimated_intervals(&fleet), Vec::from_iter(2..=12));
}

#[test]
fn replicas_survive_a_new_key_and_an_empty_disk() {
    for has_root in [false, true] {
        let mut fleet = Fleet::start();
        fleet.run_until(19.0);
        let pool = fleet.pool.take();
        fleet.run_until(51.5);
        let root = StatementRoot::from_secret(&fleet.sites[1].secret);
        change_key(&mut fleet, 1);
        fleet.sites[1]
            .statement_roots
            .extend(has_root.then_some(root));
        fleet.sites[2].machine.take_if(|_| has_root);
        fleet.wipe_site(1);
        fleet.start_gateway(pool.unwrap().get_store().clone());
        fleet.run_until(60.0);
        fleet.settle_all_energy();
        let statements = fleet.sites[1]
            .store
            .list_saved_entries()
            .filter(|entry| entry.get_sequence() > 1);
        let metered = statements.flat_map(|entry| entry.open_statement().unwrap().metered);
        let billed_wh = Vec::from_iter(metered.map(|registers| registers.discharged_wh));
        assert_eq!(billed_wh[..4], [1_000; 4], "has_root = {has_root}");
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
fn intervals_around_a_crash_are_saved_without_the_battery() {
    let mut fleet = Fleet::start();
    fleet.run_until(32.5);
    (fleet.sites[1].rate_wh, fleet.sites[1].is_battery_silent) = (0, true);
    fleet.start_site(1);
    fleet.run_until(59.0);
    let machine = fleet.sites[1].machine.as_ref().unwrap();
    assert_eq!(machine.get_saved_interval(), Some(4));
    fleet.sites[1].is_battery_silent = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(fleet.sites[1].list_billed_wh()[2..4], [1000, 300]);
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
    for (end_s, has_zero_registers) in [(23.0, false), (37.0, true), (69.0, false)] {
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
    assert_eq!(list_estimated_intervals(&fleet), [2, 3]);
}

#[test]
fn retiring_site_stays_final_after_a_restart() {
    let mut fleet = Fleet::start();
    fleet.run_until(15.0);
    fleet.revise_manifest(|manifest| manifest.members[1].is_retiring = true);
    fleet.settle_all_energy();
    let first_sequence = fleet.sites[1].get_last_entry().get_sequence();
    fleet.sites[1].machine = None;
    fleet.run_until(65.0);
    fleet.start_site(1);
    fleet.settle_all_energy();
    for (sequence, entry) in fleet.sites[1].store.entries.range(first_sequence..) {
        assert!(entry.receipt.value.is_final, "sequence = {sequence}");
    }
}

#[test]
fn neighbors_that_never_start_evict_no_key_shares() {
    let mut fleet = Fleet::start();
    for number in 0..5 {
        fleet.run_until(15.0 + f64::from(number));
        fleet.revise_manifest(|manifest| {
            let id = NodeId(SITE_COUNT as u32 + number);
            let member = Member {
                id,
                ..manifest.members[0].clone()
            };
            manifest.members.insert(id.0 as usize, member);
            manifest.links.push((NodeId(1), id));
        });
    }
    fleet.run_until(27.0);
    fleet.revise_manifest(|manifest| {
        manifest
            .links
            .retain(|link| link.1.is_gateway() || (link.1.0 as usize) < SITE_COUNT)
    });
    change_key(&mut fleet, 1);
    fleet.wipe_site(1);
    fleet.run_until(60.0);
    assert_eq!(list_period_amounts(&fleet, 1).len(), 1);
}

/// `fleet relink` keeps such a link unless it is forced or no gateway answers. The neighbor's retirement removes it too.
#[test]
#[should_panic(expected = "the period has no amount")]
fn known_issue_absent_site_that_loses_a_neighbor_keeps_its_key_shares() {
    for is_link_removed in [false, true] {
        let mut fleet = Fleet::start();
        fleet.run_until(27.0);
        fleet.sites[1].machine = None;
        if is_link_removed {
            let removed = (NodeId(1), NodeId(2));
            fleet.revise_manifest(|manifest| manifest.links.retain(|link| *link != removed));
        }
        change_key(&mut fleet, 1);
        fleet.wipe_site(1);
        fleet.run_until(60.0);
        let amount_count = list_period_amounts(&fleet, 1).len();
        assert!(is_link_removed || amount_count == 1, "the control fails");
        assert_eq!(amount_count, 1, "the period has no amount");
    }
}

#[test]
fn emptied_site_states_from_which_interval_it_has_continued_its_receipts() {
    let mut fleet = Fleet::start();
    fleet.run_until(27.0);
    fleet.sites[1].machine = None;
    fleet.run_until(57.0);
    fleet.wipe_site(1);
    fleet.run_until(77.0);
    let start = fleet.sites[1].list_statements().pop().unwrap().chain_start;
    let intervals = start.map(|start| start.first_interval..start.filing_interval);
    assert_eq!(intervals, Some(2..5));
    // Without a rebuild, a later loss need not cover that range.
    fleet.wipe_site(1);
    fleet.run_until(87.0);
    let start = fleet.sites[1].list_statements().pop().unwrap().chain_start;
    assert_eq!(start.map(|start| start.first_interval), Some(7));
}

#[test]
fn emptied_neighbor_regains_its_key_share_while_another_is_absent() {
    let mut fleet = Fleet::start();
    fleet.run_until(17.0);
    fleet.sites[0].machine = None;
    fleet.start_site(1);
    fleet.wipe_site(2);
    fleet.run_until(27.0);
    change_key(&mut fleet, 1);
    fleet.wipe_site(1);
    fleet.start_site(0);
    fleet.run_until(60.0);
    assert_eq!(list_period_amounts(&fleet, 1).len(), 1);
}

#[test]
fn old_disk_states_from_which_interval_it_has_continued_after_a_rebuild() {
    for (is_pending, is_restarted) in [(true, false), (false, false), (false, true)] {
        let mut fleet = Fleet::start();
        let mut time_s = 20.0;
        while (fleet.sites[1].store.entries.get(&2))
            .is_none_or(|entry| entry.acknowledgement.is_none() != is_pending)
        {
            time_s += 0.05;
            assert!(time_s < 30.0, "site 1 has not stored receipt 2");
            fleet.run_until(time_s);
        }
        let old_store = fleet.sites[1].store.clone();
        // No period ends, so no entry site holds a later receipt.
        fleet.run_until(37.0);
        fleet.pool = None;
        fleet.sites[1].store = old_store;
        fleet.start_site(1);
        fleet.run_until(52.0);
        if is_restarted {
            fleet.start_site(1);
        }
        fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
        fleet.start_empty_gateway();
        fleet.run_until(99.0);
        let start = fleet.sites[1]
            .list_statements()
            .pop()
            .unwrap()
            .chain_start
            .unwrap();
        assert!(
            start.first_interval == 2 && start.filing_interval >= 5,
            "is_pending = {is_pending}, is_restarted = {is_restarted}: {start:?}"
        );
    }
}

#[test]
fn other_continuation_does_not_hide_one_that_spans_a_rebuild() {
    for (is_rebuild_first, outage_s) in [(true, 150.0), (false, 150.0), (true, 0.0)] {
        let mut fleet = Fleet::start_with_periods(100);
        let mut time_s = 20.0;
        let mut rebuild_interval = 0;
        for has_rebuild in [is_rebuild_first, !is_rebuild_first] {
            fleet.run_until(time_s);
            let old_store = fleet.sites[1].store.clone();
            time_s += 12.0;
            fleet.run_until(time_s);
            (fleet.sites[1].machine, fleet.sites[1].store) = (None, old_store);
            if has_rebuild {
                rebuild_interval = (time_s / 10.0) as u32;
                fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
                fleet.start_empty_gateway();
            } else {
                time_s += outage_s;
                fleet.run_until(time_s);
            }
            fleet.start_site(1);
            time_s += 48.0;
        }
        fleet.run_until(time_s);
        let statement = fleet.sites[1].list_statements().pop().unwrap();
        let start = statement.chain_start.unwrap();
        assert!(
            (start.first_interval + 1..=start.filing_interval).contains(&rebuild_interval),
            "is_rebuild_first = {is_rebuild_first}, rebuild_interval = {rebuild_interval}: {start:?}"
        );
    }
}

#[test]
fn energy_that_no_failing_disk_has_recorded_is_marked() {
    for has_undated_sample in [false, true] {
        let mut fleet = Fleet::start();
        fleet.run_until(19.0);
        (fleet.sites.iter_mut()).for_each(|site| site.is_store_stuck = true);
        fleet.run_until(51.5);
        for site in &mut fleet.sites {
            (site.machine, site.is_store_stuck) = (None, false);
        }
        fleet.sites[1].has_fleet_time = !has_undated_sample;
        (0..SITE_COUNT).for_each(|index| fleet.start_site(index));
        if has_undated_sample {
            fleet.run_until(63.0);
            fleet.sites[1].has_fleet_time = true;
            fleet.start_site(1);
        }
        fleet.settle_all_energy();
        fleet.assert_billed_once(1);
        assert!(fleet.sites[1].list_billed_wh()[1] > 4_000);
        let actual = list_estimated_intervals(&fleet);
        assert_eq!(
            actual[..4],
            [1, 2, 3, 4],
            "has_undated_sample = {has_undated_sample}"
        );
    }
}

#[test]
fn restart_across_an_interval_end_marks_no_estimate() {
    let mut fleet = Fleet::start();
    fleet.run_until(24.5);
    fleet.sites[1].machine = None;
    fleet.run_until(51.5);
    fleet.start_site(1);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(list_estimated_intervals(&fleet), [0_usize; 0]);
}

/// At 51.5 s, site 1 starts with a copy of its disk from 19 s. A neighbor follows at `return_s`.
fn run_with_copied_disk(return_s: f64) -> Fleet {
    let mut fleet = Fleet::start();
    fleet.run_until(19.0);
    let (pool, old_store) = (fleet.pool.take(), fleet.sites[1].store.clone());
    fleet.run_until(51.5);
    (0..SITE_COUNT).for_each(|index| fleet.sites[index].machine = None);
    fleet.sites[1].store = old_store;
    fleet.start_site(1);
    fleet.resume_gateway(pool);
    fleet.run_until(return_s);
    fleet.start_site(0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    fleet
}

#[test]
fn site_with_a_copied_disk_waits_for_a_neighbor_with_its_replicas() {
    let fleet = run_with_copied_disk(66.0);
    assert_eq!(fleet.sites[1].list_billed_wh()[1..5], [1_000; 4]);
    assert_eq!(list_estimated_intervals(&fleet), [0_usize; 0]);
}

#[test]
fn energy_that_a_copied_disk_lacks_is_marked() {
    assert_eq!(
        list_estimated_intervals(&run_with_copied_disk(90.0)),
        [1, 2, 3, 4]
    );
}

#[test]
fn emptied_site_states_its_continuation_after_a_restart() {
    for has_links in [true, false] {
        let mut fleet = Fleet::start_with_periods(100);
        fleet.run_until(19.0);
        for peer in [0, 2, 3] {
            fleet.set_link_state([1, peer], has_links);
        }
        fleet.run_until(39.0);
        fleet.wipe_site(1);
        fleet.run_until(39.9);
        let receipt = &fleet.sites[1].get_last_entry().receipt.value;
        assert_eq!(receipt.links.is_empty(), !has_links);
        let first_interval = receipt.intervals.end;
        fleet.start_site(1);
        fleet.run_until(77.0);
        let start = fleet.sites[1].list_statements().pop().unwrap().chain_start;
        let actual = start.map(|start| start.first_interval);
        assert_eq!(actual, Some(first_interval), "has_links = {has_links}");
    }
}

/// Returns how many seconds the retirement has taken.
fn assert_retirement_bills_all_energy(register_delay_s: usize, register_period_s: usize) -> f64 {
    let mut fleet = Fleet::start();
    fleet.sites[1].register_delay_s = register_delay_s;
    fleet.sites[1].register_period_s = register_period_s;
    // The site has seen two refreshes by then.
    let mut time_s = 55.0 + 2.0 * (register_period_s - 1) as f64;
    let start_s = time_s;
    let deadline_s = time_s + 44.0 + register_period_s as f64;
    fleet.run_until(time_s);
    fleet.revise_manifest(|manifest| manifest.members[1].is_retiring = true);
    fleet.sites[1].rate_wh = 0;
    while !fleet.sites[1].get_last_entry().receipt.value.is_final {
        time_s += 1.0;
        assert!(time_s < deadline_s, "site 1 has no final receipt");
        fleet.run_until(time_s);
    }
    fleet.assert_billed_once(1);
    time_s - start_s
}

/// A known issue: the bill needs the registers' next refresh.
#[test]
#[should_panic(expected = "duration_s = ")]
fn site_with_slow_registers_retires_within_an_interval_and_a_minute() {
    let duration_s = assert_retirement_bills_all_energy(0, 120);
    assert!(duration_s <= 70.0, "duration_s = {duration_s}");
}

#[test]
fn retiring_site_is_final_only_after_its_late_registers_have_counted() {
    for register_delay_s in [12, 20] {
        assert_retirement_bills_all_energy(register_delay_s, 1);
    }
}

#[test]
fn retiring_site_is_final_only_after_its_slow_registers_have_refreshed() {
    for register_period_s in [7, 15, 22, 30, 37, 45, 60] {
        assert_retirement_bills_all_energy(0, register_period_s);
    }
}

#[test]
fn site_saves_after_its_provisional_time_has_got_an_anchor() {
    let mut fleet = Fleet::start();
    fleet.run_until(25.5);
    fleet.sites[1].is_time_provisional = true;
    fleet.start_site(1);
    fleet.run_until(45.0);
    fleet.sites[1].is_time_provisional = false;
    fleet.run_until(69.0);
    let machine = fleet.sites[1].machine.as_ref().unwrap();
    assert_eq!(machine.get_saved_interval(), Some(5));
}

#[test]
fn crash_soon_after_a_pause_moves_no_energy_to_the_start_of_the_pause() {
    let mut fleet = Fleet::start();
    fleet.run_until(17.5);
    let (pool, machine) = (fleet.pool.take(), fleet.sites[1].machine.take());
    fleet.run_until(34.5);
    (fleet.sites[1].machine, fleet.sites[1].rate_wh) = (machine, 0);
    fleet.start_sessions(NodeId(1));
    fleet.run_until(35.5);
    fleet.sites[1].rate_wh = 100;
    fleet.run_until(38.5);
    fleet.sites[1].rate_wh = 0;
    fleet.start_site(1);
    fleet.resume_gateway(pool);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(fleet.sites[1].list_billed_wh()[1..4], [800, 0, 300]);
}

#[test]
fn paused_site_replicates_its_readings_while_a_neighbor_is_absent() {
    let mut fleet = Fleet::new();
    fleet.start_empty_gateway();
    (0..3).for_each(|index| fleet.start_site(index));
    fleet.run_until(27.5);
    let (pool, machine) = (fleet.pool.take(), fleet.sites[1].machine.take());
    fleet.sites[1].discharged_wh += 1_200;
    fleet.run_until(36.5);
    fleet.sites[1].machine = machine;
    fleet.start_sessions(NodeId(1));
    fleet.run_until(71.5);
    fleet.wipe_site(1);
    fleet.resume_gateway(pool);
    fleet.run_until(80.0);
    fleet.settle_all_energy();
    fleet.assert_billed_once(1);
    assert_eq!(fleet.sites[1].list_billed_wh()[4..7], [1_000; 3]);
}

/// Returns the distinct warnings of site 1 in the 30 s after `start_s`.
fn collect_meter_warnings(fleet: &mut Fleet, start_s: u32) -> BTreeSet<&'static str> {
    BTreeSet::from_iter((start_s + 1..start_s + 30).filter_map(|time_s| {
        fleet.run_until(time_s.into());
        fleet.sites[1].machine.as_ref()?.describe_meter_fault()
    }))
}

#[test]
fn warning_names_a_reset_only_if_the_registers_had_one() {
    for (is_disk_lost, is_meter_reset) in [(true, false), (false, true)] {
        let mut fleet = Fleet::start();
        fleet.sites[1].rate_wh = 270;
        fleet.run_until(25.0);
        fleet.sites[1].machine = None;
        // The battery moves until its revert timer expires.
        fleet.sites[1].discharged_wh += 540;
        fleet.run_until(37.0);
        if is_meter_reset {
            fleet.sites[1].reset_wh = fleet.sites[1].discharged_wh - 100;
        }
        if is_disk_lost {
            fleet.sites[1].store = Default::default();
        }
        fleet.start_site(1);
        let warnings = collect_meter_warnings(&mut fleet, 37);
        let contains_text = |text| warnings.iter().any(|warning| warning.contains(text));
        assert_eq!(contains_text("were reset"), is_meter_reset, "{warnings:?}");
        assert_eq!(
            contains_text("missing readings"),
            !is_meter_reset,
            "{warnings:?}"
        );
    }
}

/// The other replica tests have intervals of 10 s, and the clearing's times depend on that length.
#[test]
fn every_neighbor_has_written_the_replicas_1_s_after_a_long_interval() {
    let mut fleet = Fleet::new();
    fleet.manifest.parameters.settlement_interval_s = 60;
    fleet.start_empty_gateway();
    (0..SITE_COUNT).for_each(|index| fleet.start_site(index));
    fleet.run_until(121.0);
    for (index, site) in fleet.sites.iter().enumerate() {
        let keys = site.store.read_state().replicas.into_keys();
        let owner_count = keys.filter(|key| key.1 == ReplicaSlot::Reading(2)).count();
        assert_eq!(owner_count, SITE_COUNT - 1, "site {index}");
    }
}
