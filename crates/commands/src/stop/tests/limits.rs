//! Limits in the register of the stops.

use super::*;
use nexbridge_types::Power;
use nexbridge_types::limit::{Limit, LimitKind};

impl Mesh {
    fn submit_limit(&mut self, indexes: &[usize], secret: &SecretKey, power_w: i64) -> OrderId {
        let order = LimitOrder {
            fleet_id: [0; 16],
            nonce: 1,
            limit: Limit {
                kind: LimitKind::Circulating,
                power: Power(power_w),
                starts_at: None,
                ends_at: None,
            },
            operator_key: get_key(secret),
        };
        let service = &mut self.hosts[indexes[0]].service;
        let id = service.submit_limit(Instant(0), FleetTime(1), Signed::new(order, secret));
        self.exchange_messages(indexes);
        id
    }

    fn release_limit(&mut self, indexes: &[usize], secret: &SecretKey, id: OrderId) {
        let release = LimitRelease {
            fleet_id: [0; 16],
            limit_ids: vec![id],
            operator_key: get_key(secret),
        };
        let service = &mut self.hosts[indexes[0]].service;
        service.submit_limit_release(Instant(0), Signed::new(release, secret));
        self.exchange_messages(indexes);
    }

    #[track_caller]
    fn assert_cap(&self, expected_w: Option<i64>) {
        for host in &self.hosts {
            let cap = host.limits.find_lowest(LimitKind::Circulating, None);
            assert_eq!(cap, expected_w.map(Power));
        }
    }
}

#[test]
fn raise_ends_no_lower_limit_that_it_has_not_seen_and_a_replay_revives_none() {
    let mut mesh = Mesh::start(&[FIRST]);
    let first_id = mesh.submit_limit(&ALL, &FIRST, 5);
    let unseen_id = mesh.submit_limit(&[0], &FIRST, 2);
    mesh.submit_limit(&ALL[1..], &FIRST, 9);
    mesh.release_limit(&ALL[1..], &FIRST, first_id);
    mesh.connect_hosts(&ALL);
    mesh.assert_cap(Some(2));
    mesh.release_limit(&ALL, &FIRST, unseen_id);
    mesh.submit_limit(&ALL, &FIRST, 2);
    mesh.assert_cap(Some(9));
    let service = &mesh.hosts[0].service;
    assert_eq!(
        service.check_limit_copies(unseen_id),
        Err(UnconfirmedOrder::Released)
    );
    assert_eq!(service.get_summary().state, Default::default());
}

#[test]
fn limit_outlasts_the_removal_of_its_key_and_the_loss_of_all_gateways_disks() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    let id = mesh.submit_limit(&ALL, &SECOND, 5);
    mesh.set_operators(&[FIRST]);
    mesh.update_manifests(&ALL);
    mesh.release_limit(&ALL, &SECOND, id);
    for index in ALL {
        let content = mesh.hosts[index].content.clone().filter(|_| index == SITE);
        mesh.restart_host(index, 2, content);
    }
    mesh.heal_partition();
    mesh.assert_cap(Some(5));
}

#[test]
fn release_of_limits_ends_no_stop_and_release_of_stops_no_limit() {
    let mut mesh = Mesh::start(&[FIRST]);
    let limit_id = mesh.submit_limit(&ALL, &FIRST, 5);
    let stop_id = mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.release_limit(&ALL, &FIRST, stop_id);
    (mesh.hosts[0].service).submit_release(Instant(0), sign_release(&FIRST, 2, vec![limit_id]));
    mesh.exchange_messages(&ALL);
    mesh.assert_stopped(true);
    mesh.assert_cap(Some(5));
}

#[test]
fn site_applies_a_limit_at_once_and_reports_it_as_stored_only_after_the_write() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.hosts[SITE].is_disk_full = true;
    mesh.submit_limit(&ALL, &FIRST, 5);
    mesh.assert_cap(Some(5));
    assert!(!mesh.hosts[SITE].limits.is_stored);
    mesh.hosts[SITE].is_disk_full = false;
    mesh.exchange_messages(&ALL);
    assert!(mesh.hosts[SITE].limits.is_stored);
}
