//! Batches of acknowledgements under one root, and of receipts under one verification.

use crate::fleet::{Fleet, INTERVAL_S, SITE_COUNT, get_gateway_id};
use crate::start_fleet;
use nexbridge_types::{NodeId, SecretKey};
use std::collections::BTreeSet;

#[test]
fn acknowledgements_of_one_clearing_share_signatures() {
    let fleet = start_fleet(21);
    let receipts = (fleet.sites.values()).map(|site| &site.saved[&2].acknowledgement);
    let messages = BTreeSet::from_iter(receipts.map(|certified| certified.to_signed_bytes()));
    assert!(messages.len() <= SITE_COUNT as usize / 3, "{messages:?}");
}

#[test]
fn single_gateway_returns_the_history_with_its_batches() {
    let mut fleet = start_fleet(22);
    (0..2).for_each(|index| fleet.set_isolated(get_gateway_id(index), true));
    let get_paths = |fleet: &Fleet| {
        let receipts = fleet.sites[&NodeId(5)].saved.values();
        Vec::from_iter(receipts.map(|saved| saved.acknowledgement.path.clone()))
    };
    let expected = get_paths(&fleet);
    assert!(expected.iter().any(|path| !path.is_empty()));
    fleet.wipe_site(NodeId(5));
    fleet.run_for(10);
    assert_eq!(get_paths(&fleet), expected);
}

#[test]
fn invalid_signature_delays_no_other_receipt_of_its_batch() {
    let mut fleet = start_fleet(23);
    fleet.sites.get_mut(&NodeId(3)).unwrap().secret = SecretKey::from_bytes([1; 32]);
    fleet.run_for(INTERVAL_S);
    for (id, site) in &fleet.sites {
        let expected = if *id == NodeId(3) { 2 } else { 3 };
        assert_eq!(site.get_last().unwrap().sequence, expected, "site {id}");
    }
}
