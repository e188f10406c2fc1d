//! An entry site that holds as many replicas as it may.

use crate::fleet::{INTERVAL_S, SITE_COUNT};
use crate::start_fleet;
use nexbridge_settlement::transport::{LogReplica, LogReplicaKey};
use nexbridge_types::NodeId;

#[test]
fn full_entry_site_replaces_the_oldest_period_with_the_newest() {
    const HELD_COUNT: usize = 30_000;
    let (mut fleet, id) = (start_fleet(41), NodeId(0));
    let replicas = &mut fleet.sites.get_mut(&id).unwrap().log_replicas;
    let keys = (100..).map(|site| LogReplicaKey::Receipt(NodeId(site), 0));
    for key in keys.take(HELD_COUNT - replicas.len()) {
        let (sequence, body) = (4, vec![0]);
        replicas.insert(
            key,
            LogReplica {
                key,
                sequence,
                body,
            },
        );
    }
    fleet.restart_site(id);
    // Periods have 4 intervals, so period 1 ends.
    fleet.run_for(6 * INTERVAL_S);
    let replicas = &fleet.sites[&id].log_replicas;
    assert_eq!(replicas.len(), HELD_COUNT);
    for site in (1..SITE_COUNT).filter(|site| *site != 6).map(NodeId) {
        assert!(
            replicas.contains_key(&LogReplicaKey::Receipt(site, 1)),
            "site {site}"
        );
    }
}
