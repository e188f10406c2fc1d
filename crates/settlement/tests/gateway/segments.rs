//! The receipts' bodies outside the log, and the snapshots.

use crate::fleet::{Fleet, INTERVAL_S, SITE_COUNT, get_gateway_id};
use nexbridge_log::{State, Storage};
use nexbridge_settlement::AcknowledgedReceipt;
use nexbridge_settlement::gateway::{FileKind, FileName, MemoryStore};
use nexbridge_types::NodeId;
use std::sync::Arc;

/// Returns a fleet just after the deadline of the last interval of period `period_count - 1`.
fn start_old_fleet(seed: u64, period_count: u64) -> Fleet {
    let mut fleet = Fleet::new(seed);
    fleet.run_for(period_count * 4 * INTERVAL_S + 18);
    fleet
}

fn list_segments(fleet: &mut Fleet, index: u8) -> Vec<(FileName, Arc<Vec<u8>>)> {
    let files = fleet.get_pool(index).get_store().files.clone().into_iter();
    files
        .filter(|(name, _)| name.kind != FileKind::State)
        .collect()
}

fn list_receipts(fleet: &mut Fleet, index: u8, period: u32) -> Option<Vec<AcknowledgedReceipt>> {
    let pool = fleet.get_pool(index);
    let page = pool.run_query(|queries| queries.list_period_receipts(period, NodeId(0), 99));
    page.unwrap().map(|(receipts, _)| receipts)
}

fn flip_bit(fleet: &mut Fleet, index: u8, name: FileName, offset: usize) {
    let files = &mut fleet.get_pool(index).get_store_mut().files;
    Arc::make_mut(files.get_mut(&name).unwrap())[offset] ^= 1;
}

fn assert_site_recovers_its_history(fleet: &mut Fleet, site: NodeId) {
    fleet.wipe_site(site);
    fleet.run_for(INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn gateways_write_the_same_segments_and_drop_the_older_commands_and_bundles() {
    let mut fleet = start_old_fleet(40, 2);
    let old_store = fleet.get_pool(0).get_store().clone();
    fleet.run_for(3 * 4 * INTERVAL_S);
    let segments = list_segments(&mut fleet, 0);
    assert_eq!(segments.len(), 5);
    for index in 0..3 {
        assert!(list_segments(&mut fleet, index) == segments);
        let store = fleet.get_pool(index).get_store();
        assert_eq!(store.files.len(), segments.len() + 2);
        assert!(
            old_store
                .bundles
                .keys()
                .all(|id| !store.bundles.contains_key(id))
        );
        let old_index = old_store.get_snapshot().unwrap().position.index;
        assert!((1..=old_index).all(|index| store.read_command(index).is_err()));
    }
    assert_site_recovers_its_history(&mut fleet, NodeId(3));
}

#[test]
fn emptied_gateway_votes_with_the_newest_segment_and_fetches_the_others_later() {
    let mut fleet = start_old_fleet(41, 8);
    let segments = list_segments(&mut fleet, 0);
    fleet.restart_gateway(2, MemoryStore::default());
    while !matches!(fleet.get_status(2).log, State::Running { .. }) {
        fleet.run_tick();
    }
    assert!(list_segments(&mut fleet, 2).last() == segments.last());
    assert!(fleet.get_status(2).missing_files.unwrap().0 >= 3);
    fleet.set_isolated(get_gateway_id(0), true);
    fleet.run_for(INTERVAL_S);
    fleet.assert_settled();
    assert_eq!(fleet.get_status(2).missing_files, None);
    assert!(list_segments(&mut fleet, 2) == segments);
}

#[test]
fn history_survives_the_loss_of_each_gateways_disk_in_turn() {
    let mut fleet = start_old_fleet(42, 3);
    for index in 0..3 {
        fleet.restart_gateway(index, MemoryStore::default());
        fleet.run_for(INTERVAL_S);
    }
    assert_site_recovers_its_history(&mut fleet, NodeId(3));
}

#[test]
fn gateway_that_was_cut_off_for_several_checkpoints_continues_from_a_snapshot() {
    let mut fleet = start_old_fleet(43, 1);
    fleet.set_isolated(get_gateway_id(2), true);
    fleet.run_for(3 * 4 * INTERVAL_S);
    let mut store = fleet.get_pool(2).get_store().clone();
    store.set_current(true);
    fleet.set_isolated(get_gateway_id(2), false);
    fleet.restart_gateway(2, store);
    fleet.run_for(INTERVAL_S);
    assert!(fleet.get_status(2).is_current);
    assert!(list_segments(&mut fleet, 2) == list_segments(&mut fleet, 0));
    fleet.set_isolated(get_gateway_id(1), true);
    assert_site_recovers_its_history(&mut fleet, NodeId(5));
}

#[test]
fn no_receipt_is_saved_while_only_one_gateway_has_its_body() {
    let mut fleet = start_old_fleet(44, 0);
    let saved_count = fleet.saved.len();
    fleet.loses_bodies = true;
    fleet.run_for(INTERVAL_S);
    assert!(fleet.sites.values().all(|site| site.pending.is_some()));
    assert_eq!(fleet.saved.len(), saved_count);
    fleet.loses_bodies = false;
    fleet.set_gateway_links_cut(false);
    fleet.run_for(2 * INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn gateway_repairs_the_bundles_that_a_close_asks_for_from_two_damaged_others() {
    let mut fleet = start_old_fleet(45, 0);
    fleet.run_for(INTERVAL_S + 10);
    let expected = list_receipts(&mut fleet, 0, 0).unwrap();
    fleet.get_pool(0).get_store_mut().bundles.clear();
    for index in 1..3 {
        let bundles = &mut fleet.get_pool(index).get_store_mut().bundles;
        for (id, content) in bundles {
            Arc::make_mut(content)[0] ^= (id.0[0] ^ index) & 1;
        }
    }
    assert_eq!(list_receipts(&mut fleet, 0, 0), None);
    for _ in 0..SITE_COUNT * 5 {
        fleet.run_tick();
        list_receipts(&mut fleet, 0, 0);
    }
    assert!(list_receipts(&mut fleet, 0, 0) == Some(expected));
    // The next checkpoint needs every bundle at every gateway.
    fleet.run_for(2 * INTERVAL_S + 10);
    let segments = list_segments(&mut fleet, 0);
    assert_eq!(segments.len(), 1);
    assert!((1..3).all(|index| list_segments(&mut fleet, index) == segments));
}

#[test]
fn gateway_repairs_the_segment_that_a_close_asks_for() {
    let mut fleet = start_old_fleet(46, 3);
    let (expected, segments) = (
        list_receipts(&mut fleet, 0, 0).unwrap(),
        list_segments(&mut fleet, 0),
    );
    let name = segments[0].0;
    flip_bit(&mut fleet, 0, name, 0);
    flip_bit(&mut fleet, 1, name, 5);
    assert_eq!(list_receipts(&mut fleet, 0, 0), None);
    assert_eq!(fleet.get_status(0).missing_files, Some((1, name)));
    fleet.run_for(1);
    assert!(list_receipts(&mut fleet, 0, 0) == Some(expected));
    assert_eq!(fleet.get_status(0).missing_files, None);
    assert!(list_segments(&mut fleet, 0) == segments);
}

#[test]
fn emptied_gateway_recovers_while_either_peer_has_undetected_truncated_segments() {
    for damaged_index in 0..2 {
        let mut fleet = start_old_fleet(51, 3);
        let segments = list_segments(&mut fleet, damaged_index);
        let files = &mut fleet.get_pool(damaged_index).get_store_mut().files;
        for (name, content) in &segments {
            Arc::make_mut(files.get_mut(name).unwrap()).truncate(content.len() / 2);
        }
        fleet.restart_gateway(2, MemoryStore::default());
        fleet.run_for(INTERVAL_S);
        fleet.assert_settled();
        assert!((0..3).all(|index| fleet.get_status(index).is_current));
        assert!(list_segments(&mut fleet, 2) == segments);
    }
}

#[test]
fn segment_that_is_damaged_at_every_gateway_is_reported_and_stops_nothing() {
    let mut fleet = start_old_fleet(47, 3);
    let name = list_segments(&mut fleet, 0)[0].0;
    (0..3).for_each(|index| flip_bit(&mut fleet, index, name, 0));
    assert_eq!(list_receipts(&mut fleet, 0, 0), None);
    fleet.restart_gateway(2, MemoryStore::default());
    fleet.run_for(4 * INTERVAL_S);
    fleet.assert_settled();
    for index in [0, 2] {
        assert_eq!(fleet.get_status(index).missing_files, Some((1, name)));
        assert!(fleet.get_status(index).is_current);
    }
}

#[test]
fn start_repairs_the_commands_after_the_snapshot() {
    let mut fleet = start_old_fleet(48, 1);
    fleet.run_for(2 * INTERVAL_S);
    let status = fleet.get_status(0);
    let mut store = fleet.get_pool(0).get_store().clone();
    store.remove_commands(status.snapshot_index + 2..status.applied_index);
    store.set_current(true);
    fleet.restart_gateway(0, store);
    assert!(fleet.get_status(0).damaged_index.is_some());
    fleet.run_for(INTERVAL_S);
    assert!(fleet.get_status(0).is_current);
    assert_eq!(fleet.get_status(0).damaged_index, None);
    assert_site_recovers_its_history(&mut fleet, NodeId(0));
}

#[test]
fn emptied_site_regains_the_receipts_before_a_segment_that_no_gateway_can_read() {
    let mut fleet = start_old_fleet(49, 4);
    let (site, name) = (NodeId(3), list_segments(&mut fleet, 0)[2].0);
    let mut expected = fleet.sites[&site].saved.clone();
    expected.retain(|_, saved| saved.acknowledgement.value.period != 2);
    (0..3).for_each(|index| flip_bit(&mut fleet, index, name, 0));
    fleet.wipe_site(site);
    fleet.run_for(INTERVAL_S);
    let saved = &fleet.sites[&site].saved;
    let missing = expected.keys().filter(|key| !saved.contains_key(key));
    assert_eq!(Vec::from_iter(missing), [&0; 0]);
}

#[test]
fn rebuilt_log_serves_a_period_without_the_segments_of_the_earlier_ones() {
    let mut fleet = start_old_fleet(50, 4);
    let list_sequences = |fleet: &mut Fleet| {
        let receipts = list_receipts(fleet, 0, 2)?.into_iter();
        Some(Vec::from_iter(
            receipts.map(|saved| saved.receipt.value.sequence),
        ))
    };
    let expected = list_sequences(&mut fleet).unwrap();
    assert_eq!(expected.len(), SITE_COUNT as usize);
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
    fleet.run_for(3 * 4 * INTERVAL_S);
    let files = &mut fleet.get_pool(0).get_store_mut().files;
    files.retain(|name, _| !matches!(name.kind, FileKind::Segment { period: 0..2, .. }));
    assert_eq!(list_sequences(&mut fleet), Some(expected));
}
