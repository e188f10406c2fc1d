//! Gateways whose disk or applied state is not the fleet's newest.

use crate::fleet::{Fleet, INTERVAL_S, OPERATOR, SITE_COUNT, get_gateway_id};
use crate::{
    assert_rebuild_is_needed_and_suffices, build_price_list, list_headers, publish_prices,
    start_fleet,
};
use nexbridge_log::{State, Storage};
use nexbridge_settlement::gateway::{MemoryStore, Pool};
use nexbridge_types::{NodeId, Service, ServiceEvent, Signed};
use std::sync::Arc;

/// Never returns gateway 0, through which the tests publish prices.
fn find_follower(fleet: &Fleet) -> u8 {
    1 + u8::from(fleet.get_status(0).log == State::Running { leader: Some(1) })
}

fn isolate_sites(fleet: &mut Fleet, is_isolated: bool) {
    (0..SITE_COUNT).for_each(|id| fleet.set_isolated(NodeId(id), is_isolated));
}

#[test]
fn gateway_that_has_missed_a_commit_answers_no_read() {
    let mut fleet = start_fleet(20);
    let index = find_follower(&fleet);
    fleet.set_isolated(get_gateway_id(index), true);
    publish_prices(&mut fleet, build_price_list(5, &[(3, Some(7), None)]));
    let request_time = fleet.now;
    for _ in 0..10 {
        assert!(!fleet.get_pool(index).poll_read(request_time));
        fleet.run_tick();
    }
    fleet.set_isolated(get_gateway_id(index), false);
    assert!((0..200).any(|_| {
        fleet.run_tick();
        fleet.get_pool(index).poll_read(request_time)
    }));
    let sequence = fleet
        .get_pool(index)
        .run_query(|queries| Ok(queries.get_price_sequence()));
    assert_eq!(sequence.unwrap(), Some(5));
}

#[test]
fn restored_gateways_sign_nothing_before_they_reach_a_site() {
    let mut fleet = start_fleet(21);
    let backups = [0, 1, 2].map(|index| fleet.get_pool(index).get_store().clone());
    let next_interval = fleet.get_status(0).next_interval;
    fleet.run_for(2 * INTERVAL_S);
    isolate_sites(&mut fleet, true);
    (0..3)
        .zip(backups)
        .for_each(|(index, backup)| fleet.restart_gateway(index, backup));
    for _ in 0..2 {
        fleet.run_for(INTERVAL_S);
        for index in 0..3 {
            let status = fleet.get_status(index);
            assert_eq!(
                (status.next_interval, status.is_current),
                (next_interval, false)
            );
        }
        // A restart without a reboot does not make the backup trustworthy.
        for index in 0..3 {
            let mut store = fleet.get_pool(index).get_store().clone();
            store.set_current(true);
            fleet.restart_gateway(index, store);
        }
    }
    isolate_sites(&mut fleet, false);
    fleet.run_for(10);
    assert!((0..3).all(|index| fleet.get_status(index).has_lost_data));
}

#[test]
fn pools_that_restart_empty_within_their_sessions_start_no_second_history() {
    let mut fleet = start_fleet(22);
    for index in 0..3 {
        let (id, now) = (get_gateway_id(index), fleet.now);
        let manifest = Arc::new(fleet.manifest.clone());
        let mut pool = Pool::new(
            now,
            manifest,
            id,
            &fleet.secrets[&id],
            [index; 32],
            MemoryStore::default(),
        )
        .unwrap();
        for neighbor in fleet.manifest.build_node_manifest(id).unwrap().neighbors {
            pool.handle_event(
                now,
                &ServiceEvent::LinkUp {
                    peer: neighbor.id,
                    is_new_session: true,
                },
            );
        }
        *fleet.get_pool(index) = pool;
    }
    fleet.run_for(INTERVAL_S);
    for index in 0..3 {
        let status = fleet.get_status(index);
        assert_eq!((status.next_interval, status.has_lost_data), (None, true));
    }
}

#[test]
fn store_of_another_fleet_is_refused() {
    let mut fleet = start_fleet(23);
    let (id, store) = (get_gateway_id(0), fleet.get_pool(0).get_store().clone());
    fleet.manifest.parameters.fleet_id = [1; 16];
    let pool = Pool::new(
        fleet.now,
        Arc::new(fleet.manifest),
        id,
        &fleet.secrets[&id],
        [0; 32],
        store,
    );
    assert!(pool.is_err_and(|error| error.to_string().contains("another fleet")));
}

#[test]
fn gateway_that_cannot_apply_the_log_sends_its_sites_to_the_others() {
    let mut fleet = start_fleet(24);
    let index = find_follower(&fleet);
    let (now, old_manifest) = (fleet.now, Arc::new(fleet.manifest.clone()));
    fleet.revise_manifest(|_| {});
    // The next period has the weights of a revision that this gateway lacks.
    fleet
        .get_pool(index)
        .set_manifest(now, old_manifest)
        .unwrap();
    fleet.run_for(4 * INTERVAL_S);
    assert!(!fleet.get_status(index).is_current);
    fleet.assert_settled();
}

#[test]
fn log_that_a_rebuild_has_replaced_counts_as_corrupt() {
    let mut fleet = start_fleet(25);
    let mut store = fleet.get_pool(2).get_store().clone();
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation = 1);
    fleet.run_for(INTERVAL_S);
    store
        .write_state(&fleet.get_pool(2).get_store().read_state().unwrap())
        .unwrap();
    fleet.restart_gateway(2, store);
    let now = fleet.now;
    assert_eq!(
        fleet.get_pool(2).run_step(now).unwrap_err().kind(),
        std::io::ErrorKind::InvalidData
    );
}

#[test]
fn revision_that_only_the_leader_has_installed_stalls_no_period() {
    let mut fleet = start_fleet(26);
    let State::Running {
        leader: Some(index),
    } = fleet.get_status(0).log
    else {
        panic!("g0 has no leader");
    };
    let (now, mut manifest) = (fleet.now, fleet.manifest.clone());
    manifest.parameters.revision = 2;
    fleet
        .get_pool(index)
        .set_manifest(now, Arc::new(manifest))
        .unwrap();
    fleet.get_pool(index).set_published_revision(1);
    fleet.run_for(4 * INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn site_that_gets_a_header_before_its_signers_keys_fetches_it_again() {
    let mut fleet = start_fleet(27);
    let site = fleet.sites.remove(&NodeId(1)).unwrap();
    for index in 0..2 {
        fleet.replace_gateway_key(index);
        let store = fleet.get_pool(index).get_store().clone();
        fleet.restart_gateway(index, store);
    }
    fleet.sites.insert(NodeId(1), site);
    fleet.run_for(12);
    let get_newest_interval =
        |fleet: &Fleet, id| fleet.sites[&NodeId(id)].uplink.get_newest_interval();
    assert!(get_newest_interval(&fleet, 1) < get_newest_interval(&fleet, 0));
    fleet.revise_manifest(|_| {});
    fleet.run_for(1);
    assert_eq!(
        get_newest_interval(&fleet, 1),
        get_newest_interval(&fleet, 0)
    );
}

#[test]
fn deposed_leader_that_sees_a_newer_header_reports_no_loss() {
    let mut fleet = start_fleet(28);
    let State::Running {
        leader: Some(index),
    } = fleet.get_status(0).log
    else {
        panic!("g0 has no leader");
    };
    fleet.unlinked_gateways.insert(get_gateway_id(index));
    for _ in 0..2 * INTERVAL_S {
        fleet.run_for(1);
        assert!(!fleet.get_status(index).has_lost_data);
    }
    fleet.assert_settled();
}

#[test]
fn backups_that_lack_only_receipts_are_detected_before_they_decide_anything() {
    let mut fleet = start_fleet(30);
    for _ in 0..2 {
        let next_interval = fleet.get_status(0).next_interval;
        while (0..3).any(|index| fleet.get_status(index).next_interval == next_interval) {
            fleet.run_tick();
        }
        let backups = [0, 1, 2].map(|index| fleet.get_pool(index).get_store().clone());
        fleet.run_for(2);
        (0..SITE_COUNT).for_each(|id| fleet.restart_site(NodeId(id)));
        (0..3)
            .zip(backups)
            .for_each(|(index, backup)| fleet.restart_gateway(index, backup));
        fleet.run_for(6);
        assert!((0..3).all(|index| fleet.get_status(index).has_lost_data));
        assert_rebuild_is_needed_and_suffices(&mut fleet);
    }
}

#[test]
fn backups_that_lack_one_late_receipt_are_detected_at_its_successor() {
    let mut fleet = start_fleet(31);
    fleet.set_isolated(NodeId(3), true);
    fleet.run_for(INTERVAL_S);
    let backups = [0, 1, 2].map(|index| fleet.get_pool(index).get_store().clone());
    fleet.set_isolated(NodeId(3), false);
    fleet.run_for(1);
    fleet.assert_settled();
    (0..3)
        .zip(backups)
        .for_each(|(index, backup)| fleet.restart_gateway(index, backup));
    fleet.run_for(INTERVAL_S - 1);
    assert_rebuild_is_needed_and_suffices(&mut fleet);
}

#[test]
fn gateway_with_an_old_manifest_publishes_no_prices_of_a_removed_key() {
    let mut fleet = start_fleet(32);
    let index = find_follower(&fleet);
    let (now, old_manifest) = (fleet.now, Arc::new(fleet.manifest.clone()));
    fleet.revise_manifest(|manifest| manifest.parameters.operator_keys.clear());
    let pool = fleet.get_pool(index);
    pool.set_manifest(now, old_manifest).unwrap();
    let list = build_price_list(5, &[(3, Some(7), None)]);
    pool.submit_prices(now, Signed::new(list, &OPERATOR))
        .unwrap();
    fleet.run_for(3);
    let sequence = (fleet.get_pool(0)).run_query(|queries| Ok(queries.get_price_sequence()));
    assert_eq!(sequence.unwrap(), Some(0));
}

#[test]
fn rebooted_gateways_end_no_interval_under_a_provisional_time() {
    let mut fleet = start_fleet(33);
    let next_interval = fleet.get_status(0).next_interval;
    fleet.provisional_lead_s = Some(600);
    for index in 0..3 {
        let store = fleet.get_pool(index).get_store().clone();
        fleet.restart_gateway(index, store);
    }
    fleet.run_for(INTERVAL_S);
    let status = fleet.get_status(0);
    assert_eq!(
        (status.next_interval, status.awaits_time),
        (next_interval, true)
    );
    fleet.provisional_lead_s = None;
    fleet.run_for(2 * INTERVAL_S);
    fleet.assert_settled();
    assert_eq!(list_headers(&fleet).last().unwrap().share_index, -1_000);
}

#[test]
fn fleet_that_has_never_had_most_of_its_sites_saves() {
    let mut fleet = Fleet::new(34);
    (6..SITE_COUNT).for_each(|id| fleet.set_isolated(NodeId(id), true));
    fleet.run_for(2 * INTERVAL_S + 18);
    fleet.assert_settled();
}
