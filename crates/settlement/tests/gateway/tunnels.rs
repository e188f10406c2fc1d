//! Gateways that reach each other only through the sites.

use crate::fleet::{Fleet, INTERVAL_S};
use crate::start_fleet;
use nexbridge_settlement::gateway::MemoryStore;
use nexbridge_types::NodeId;

fn start_linked_fleet(seed: u64) -> Fleet {
    let mut fleet = start_fleet(seed);
    fleet.uses_peer_links = true;
    for index in 0..3 {
        let store = fleet.get_pool(index).get_store().clone();
        fleet.restart_gateway(index, store);
    }
    fleet.run_for(INTERVAL_S);
    fleet
}

#[track_caller]
fn assert_current(fleet: &Fleet) {
    fleet.assert_settled();
    assert!((0..3).all(|index| fleet.get_status(index).is_current));
}

#[test]
fn sites_save_while_the_links_between_gateways_are_cut() {
    let mut fleet = start_linked_fleet(50);
    fleet.datagram_loss_rate = 0.03;
    for is_cut in [true, false, true] {
        fleet.set_gateway_links_cut(is_cut);
        fleet.run_for(INTERVAL_S);
        assert_current(&fleet);
    }
    // Some of the routes lead through these.
    for id in [0, 2, 4] {
        fleet.set_isolated(NodeId(id), true);
    }
    fleet.run_for(2 * INTERVAL_S);
    assert_current(&fleet);
}

#[test]
fn emptied_gateway_copies_the_log_through_the_sites() {
    let mut fleet = start_linked_fleet(51);
    fleet.datagram_loss_rate = 0.03;
    fleet.set_gateway_links_cut(true);
    fleet.run_for(INTERVAL_S);
    fleet.restart_gateway(1, MemoryStore::default());
    fleet.set_gateway_links_cut(true);
    fleet.run_for(2 * INTERVAL_S);
    assert_current(&fleet);
}
