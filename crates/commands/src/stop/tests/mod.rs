//! Histories of three gateways and a site, all neighbors of each other.

mod keys;
mod limits;
mod mesh;
mod migration;

pub(super) use mesh::*;

use super::exchange::encode_entries;
use super::*;

#[test]
fn release_ends_the_stops_that_it_names_and_no_other_whatever_the_dates_and_sequences() {
    for time_ms in [0, 1_000, u64::MAX] {
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.submit_stop(&ALL, &FIRST, 1_000);
        mesh.submit_release(&ALL[1..], &FIRST, 900_000);
        mesh.submit_stop(&[0], &FIRST, time_ms ^ 1);
        mesh.connect_hosts(&ALL);
        mesh.assert_stopped(true);
        mesh.submit_release(&ALL[1..], &FIRST, 5);
        mesh.connect_hosts(&ALL);
        mesh.assert_stopped(false);
        assert_eq!(mesh.hosts[0].service.get_summary().state.sequence, 900_000);
    }
}

#[test]
fn release_at_an_isolated_gateway_ends_no_later_stop_of_the_others() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.submit_stop(&ALL, &FIRST, 600_000);
    let release_id = mesh.submit_release(&[2], &FIRST, u64::MAX);
    let stop_id = mesh.submit_stop(&[0, 1, SITE], &FIRST, 20_000);
    mesh.connect_hosts(&ALL);
    mesh.assert_stopped(true);
    let service = &mesh.hosts[2].service;
    assert_eq!(
        service.check_release_delivery(release_id),
        Err(UnconfirmedOrder::OtherStop)
    );
    assert_eq!(service.check_stop_delivery(stop_id), Ok(()));
}

#[test]
fn neither_a_replay_nor_an_old_disk_revives_a_released_stop() {
    let mut mesh = Mesh::start(&[FIRST]);
    let id = mesh.submit_stop(&ALL, &FIRST, 1);
    let old_content = mesh.hosts[0].content.clone();
    mesh.submit_release(&ALL, &FIRST, 2);
    assert_eq!(mesh.submit_stop(&ALL, &FIRST, 1), id);
    assert_eq!(
        mesh.hosts[0].service.check_stop_delivery(id),
        Err(UnconfirmedOrder::Released)
    );
    mesh.assert_stopped(false);
    mesh.restart_host(0, 1, old_content);
    assert!(mesh.hosts[0].is_stopped);
    mesh.connect_hosts(&ALL);
    mesh.assert_stopped(false);
}

#[test]
fn stop_is_delivered_only_with_a_majority_a_site_and_a_successful_write() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.hosts[0].is_disk_full = true;
    let id = mesh.submit_stop(&[0], &FIRST, 1);
    let check_delivery = |mesh: &Mesh| mesh.hosts[0].service.check_stop_delivery(id);
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NoMajority));
    mesh.connect_hosts(&[0, 1]);
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NoSite));
    mesh.connect_hosts(&ALL);
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NotStored));
    mesh.hosts[0].is_disk_full = false;
    mesh.exchange_messages(&[0]);
    assert_eq!(check_delivery(&mesh), Ok(()));
    mesh.restart_host(0, 1, mesh.hosts[0].content.clone());
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NoSite));
    mesh.connect_hosts(&ALL);
    assert_eq!(check_delivery(&mesh), Ok(()));
}

#[test]
fn release_applies_at_once_and_is_delivered_only_with_most_sites() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.expire_rounds(&ALL);
    let id = mesh.submit_release(&ALL, &FIRST, 2);
    mesh.assert_stopped(false);
    let service = &mesh.hosts[0].service;
    assert_eq!(
        service.check_release_delivery(id),
        Err(UnconfirmedOrder::FewSites)
    );
    assert!(service.get_summary().stops[0].is_released);
    mesh.update_manifests(&ALL);
    let service = &mesh.hosts[0].service;
    assert_eq!(service.check_release_delivery(id), Ok(()));
    assert_eq!(service.get_summary().stops, []);
}

#[test]
fn gateway_that_has_dropped_a_released_stop_reports_that_the_release_is_not_stored() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.hosts[0].is_disk_full = true;
    mesh.submit_release(&ALL, &FIRST, 2);
    let service = &mesh.hosts[0].service;
    assert_eq!(service.get_summary().stops, []);
    assert_eq!(service.check_storage(), Err(UnconfirmedOrder::NotStored));
    assert_eq!(mesh.hosts[1].service.check_storage(), Ok(()));
}

#[test]
fn neighbors_with_equal_orders_exchange_only_digests_and_those_without_any_nothing() {
    let mut mesh = Mesh::start(&[FIRST]);
    assert_eq!((mesh.sent_byte_count, &mesh.hosts[0].content), (0, &None));
    mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.submit_release(&ALL, &FIRST, 2);
    mesh.sent_byte_count = 0;
    mesh.connect_hosts(&[0, SITE]);
    assert_eq!(mesh.sent_byte_count, 2 * 33);
}

#[test]
fn emptied_site_gets_the_stop_in_force_first_and_then_more_releases_than_one_window() {
    let mut mesh = Mesh::start_with_gateways(&[FIRST], &[0]);
    let component = [0, SITE];
    for index in 1..=300 {
        mesh.submit_stop(&[0], &FIRST, index);
        mesh.submit_release(&[0], &FIRST, index);
    }
    mesh.submit_stop(&[0], &FIRST, 0);
    mesh.start_sessions(&component);
    assert!(
        mesh.deliver_message(0, &component)
            && mesh.hosts[SITE].service.get_summary().state.is_stopped
    );
    mesh.exchange_messages(&component);
    assert_eq!(mesh.hosts[SITE].service.register.entries.len(), 301);
    assert!(
        mesh.max_backlog_byte_count < 64_000,
        "{}",
        mesh.max_backlog_byte_count
    );
}

#[test]
fn forged_and_undecodable_entries_have_no_effect() {
    let mut mesh = Mesh::start(&[FIRST]);
    let id = mesh.submit_stop(&ALL, &FIRST, 1);
    let digest = mesh.hosts[SITE].service.register.compute_digest();
    let release = sign_release(&FIRST, 2, vec![id]).value;
    let other_fleet = Release {
        fleet_id: [9; 16],
        ..release.clone()
    };
    let entries = [(release, SECOND), (other_fleet, FIRST)].map(|(release, secret)| {
        let signature = Signed::new(release.clone(), &secret).signature;
        Entry::new(Order::Release(Encoded::new(release)), signature, Vec::new())
    });
    for payload in [
        encode_entries(&entries),
        vec![],
        vec![1, 1, 1, 9],
        vec![7; 40],
    ] {
        let peer = get_id(0);
        mesh.hosts[SITE].handle_event(ServiceEvent::Message { peer, payload });
    }
    mesh.exchange_messages(&ALL);
    mesh.assert_stopped(true);
    assert_eq!(mesh.hosts[SITE].service.register.compute_digest(), digest);
}

#[test]
fn stop_with_fields_of_a_later_protocol_level_is_obeyed_and_forwarded() {
    let mut mesh = Mesh::start(&[FIRST]);
    let order = Order::Stop(Encoded::with_extension(
        sign_stop(&FIRST, 1).value,
        &[1, 2, 3],
    ));
    let signature = nexbridge_types::signed::sign_bytes(&order.to_signed_bytes(), &FIRST);
    let (peer, payload) = (
        get_id(0),
        encode_entries(&[Entry::new(order, signature, Vec::new())]),
    );
    mesh.hosts[SITE].handle_event(ServiceEvent::Message { peer, payload });
    mesh.exchange_messages(&ALL);
    mesh.assert_stopped(true);
}

#[test]
fn file_that_is_damaged_or_of_another_fleet_is_refused() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.submit_stop(&ALL, &FIRST, 1);
    let (content, mut parameters) = (
        mesh.hosts[0].content.clone().unwrap(),
        mesh.revisions[0].clone(),
    );
    assert!(StoredOrders::decode(&content, &parameters).is_ok());
    for index in 0..content.len() {
        let mut damaged = content.clone();
        damaged[index] ^= 1;
        assert!(
            StoredOrders::decode(&damaged, &parameters).is_err(),
            "byte {index}"
        );
        assert!(
            StoredOrders::decode(&content[..index], &parameters).is_err(),
            "{index} bytes"
        );
    }
    parameters.fleet_id = [9; 16];
    assert!(StoredOrders::decode(&content, &parameters).is_err());
}
