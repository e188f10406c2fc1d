//! Fleets in which the even sites are entry sites, and the odd ones inlets.

use crate::fleet::{Fleet, INTERVAL_S, SITE_COUNT, get_gateway_id};
use nexbridge_types::NodeId;
use nexbridge_types::inlets::Inlets;

/// Returns a fleet 18 s into its third interval.
fn start_fleet(seed: u64) -> Fleet {
    let mut fleet = Fleet::new(seed);
    fleet.revise_manifest(|manifest| {
        manifest.parameters.inlets = Inlets { site_spacing: 1 };
        manifest.parameters.gateway_members = manifest.members[SITE_COUNT as usize..].to_vec();
    });
    (0..SITE_COUNT).for_each(|id| fleet.wipe_site(NodeId(id)));
    fleet.run_for(2 * INTERVAL_S + 18);
    fleet
}

#[test]
fn entry_sites_send_the_gateways_no_receipts() {
    let mut fleet = start_fleet(31);
    fleet.gateway_bytes.clear();
    fleet.run_for(INTERVAL_S);
    assert_eq!(fleet.assert_settled().1, 0);
    for (id, length) in &fleet.gateway_bytes {
        // A receipt has over 500 bytes.
        assert_eq!(
            *length > 500,
            id.0 % 2 == 1,
            "site {id} has sent {length} bytes"
        );
    }
}

#[test]
fn sites_settle_without_a_gateway_and_without_any_inlet() {
    let mut fleet = start_fleet(32);
    let count_inlets = |fleet: &Fleet| {
        let statuses = [0, 1, 2].map(|index| fleet.get_status(index));
        let connected_counts = statuses.iter().map(|status| status.connected_inlet_count);
        (
            statuses
                .iter()
                .map(|status| status.inlet_count)
                .sum::<usize>(),
            connected_counts.sum::<usize>(),
        )
    };
    assert_eq!(count_inlets(&fleet), (6, 6));
    fleet.set_isolated(get_gateway_id(1), true);
    fleet.run_for(INTERVAL_S);
    assert_eq!(fleet.assert_settled().1, 0);
    (1..SITE_COUNT)
        .step_by(2)
        .for_each(|id| fleet.set_isolated(NodeId(id), true));
    fleet.run_for(INTERVAL_S);
    fleet.assert_settled();
    assert_eq!(count_inlets(&fleet), (6, 0));
}

/// A rebuild awaits only the entry sites, and would sign another header for the same interval.
#[test]
fn inlets_return_receipts_but_no_header_that_the_entry_sites_lack() {
    let mut fleet = start_fleet(33);
    let flooded_interval = fleet.sites[&NodeId(1)].uplink.get_newest_interval();
    (0..SITE_COUNT)
        .step_by(2)
        .for_each(|id| fleet.set_isolated(NodeId(id), true));
    fleet.run_for(INTERVAL_S);
    assert_eq!(
        fleet.get_status(0).next_interval,
        flooded_interval.map(|interval| interval + 2)
    );
    fleet.wipe_site(NodeId(3));
    let now = fleet.now;
    for site in fleet.sites.values_mut() {
        site.uplink
            .request_headers(now, flooded_interval.unwrap() + 1);
    }
    fleet.run_for(10);
    assert_eq!(fleet.sites[&NodeId(3)].saved.len(), 3);
    for (id, site) in &fleet.sites {
        assert_eq!(
            site.uplink.get_newest_interval(),
            flooded_interval,
            "site {id}"
        );
    }
}
