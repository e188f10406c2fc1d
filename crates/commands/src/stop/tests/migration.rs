//! The stop files of the versions up to 0.3.0.

use super::super::dated_claim::DatedClaim;
use super::super::migration::decode_dated_entries;
use super::*;
use nexbridge_types::signed::sign_bytes;
use nexbridge_types::stop::{KeyHistory, KeyRemoval};

macro_rules! include_fixture {
    ($name:literal) => {
        include_bytes!(concat!("../../../../../tests/fixtures/", $name))
    };
}

/// One gateway's file after each of four orders.
const FILES: [&[u8]; 4] = [
    include_fixture!("release-0.3.0-stops/stopped.bin"),
    include_fixture!("release-0.3.0-stops/released.bin"),
    include_fixture!("release-0.3.0-stops/stopped-by-removed-key.bin"),
    include_fixture!("release-0.3.0-stops/released-by-removed-key.bin"),
];

/// Returns hosts without a gateway's key, under the last manifest of the fleet that has written `FILES`.
fn start_upgraded_mesh(contents: [Option<&[u8]>; 4]) -> Mesh {
    let entries = FILES.map(|content| decode_dated_entries(content).unwrap().remove(0).0);
    let mut gateway_keys = Vec::from_iter(
        entries[0]
            .get_countersignatures()
            .iter()
            .map(|own| own.gateway_key),
    );
    gateway_keys.sort_by_key(|key| key.0);
    gateway_keys.dedup();
    assert_eq!(gateway_keys.len(), 3);
    let parameters = FleetParameters {
        fleet_id: entries[0].order.get_fleet_id(),
        revision: 5,
        operator_keys: vec![entries[0].order.get_operator_key()],
        gateway_keys,
        ..FleetParameters::default()
    };
    let build_removal = |(index, revision): (usize, u64)| KeyRemoval {
        key: entries[index].order.get_operator_key(),
        revision,
    };
    let history = KeyHistory {
        removals: [(2, 3), (3, 5)].map(build_removal).into(),
        ..KeyHistory::default()
    };
    let mut mesh = Mesh::start(&[]);
    for (host, content) in mesh.hosts.iter_mut().zip(contents) {
        *host = Host::start(&parameters, content.map(Vec::from), None);
        let was_stopped = host.is_stopped;
        host.handle_event(ServiceEvent::OperatorKeyHistory(history.clone()));
        assert_eq!(host.service.get_summary().state.is_stopped, was_stopped);
    }
    mesh
}

#[test]
fn fleet_of_release_0_3_0_keeps_its_state_although_a_node_returns_with_any_earlier_file() {
    for (index, content) in FILES.into_iter().enumerate() {
        let is_stopped = index % 2 == 0;
        for earlier in &FILES[..=index] {
            let mut mesh = start_upgraded_mesh([Some(content), None, None, Some(earlier)]);
            assert_eq!(mesh.hosts[0].is_stopped, is_stopped);
            mesh.connect_hosts(&ALL[..SITE]);
            mesh.connect_hosts(&ALL);
            mesh.assert_stopped(is_stopped);
        }
    }
}

#[test]
fn stop_of_release_0_2_0_opens_in_its_own_fleet_only() {
    let content = include_fixture!("release-0.2.0-stop.bin");
    let mut parameters = FleetParameters::default();
    assert!(StoredOrders::decode(content, &parameters).is_err());
    parameters.fleet_id = *content.first_chunk().unwrap();
    let secret = build_gateway_secret(0);
    parameters.gateway_keys = vec![get_key(&secret)];
    assert!(Host::start(&parameters, Some(content.into()), Some(secret)).is_stopped);
}

fn sign_dated_release(secret: &SecretKey, time_ms: u64) -> Signed<StopOrder> {
    let release = StopOrder {
        is_stopped: false,
        ..sign_stop(secret, time_ms).value
    };
    Signed::new(release, secret)
}

/// As version 0.2.0 stored it.
fn encode_order(order: &Signed<StopOrder>) -> Option<Vec<u8>> {
    Some(postcard::to_stdvec(order).unwrap())
}

/// `SECOND` was removed in the first update, so only the nodes that hold its orders know it.
#[test]
fn orders_of_release_0_2_0_outlast_their_key_and_one_gateway_releases_nothing() {
    let (stop, release) = (sign_stop(&SECOND, 1), sign_dated_release(&SECOND, 2));
    for (orders, is_stopped) in [
        ([&stop, &stop, &stop], true),
        ([&stop, &release, &release], false),
        ([&stop, &stop, &release], true),
    ] {
        let mut mesh = Mesh::start(&[FIRST]);
        for (index, order) in orders.into_iter().enumerate() {
            mesh.restart_host(index, 1, encode_order(order));
        }
        mesh.heal_partition();
        mesh.assert_stopped(is_stopped);
        mesh.submit_release(&ALL, &FIRST, 3);
        mesh.assert_stopped(false);
    }
}

/// A known issue: the release looks like one of a key that version 0.2.0 has removed.
#[test]
#[should_panic(expected = "the release has ended the stop")]
fn gateway_majority_with_an_unlisted_key_releases_no_stop_of_an_earlier_version() {
    let unlisted_secret = SecretKey::from_bytes([12; 32]);
    let mut mesh = Mesh::start(&[FIRST]);
    for index in [0, 1] {
        let release = sign_dated_release(&unlisted_secret, 2);
        mesh.restart_host(index, 1, encode_order(&release));
    }
    for index in [2, SITE] {
        mesh.restart_host(index, 1, encode_order(&sign_stop(&FIRST, 1)));
    }
    assert!(mesh.hosts[SITE].is_stopped);
    mesh.heal_partition();
    assert!(
        mesh.hosts[SITE].is_stopped,
        "the release has ended the stop"
    );
}

#[test]
fn dated_release_ends_no_stop_that_is_accepted_after_the_upgrade() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.restart_host(0, 1, encode_order(&sign_dated_release(&FIRST, 900_000)));
    mesh.heal_partition();
    mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.assert_stopped(true);
}

/// A gateway of version 0.3.0 has accepted the stop at 60 s, while its clock read 10 s.
#[test]
fn stop_of_release_0_3_0_keeps_its_corrected_date() {
    let (stop, secret) = (sign_stop(&FIRST, 10_000), build_gateway_secret(0));
    let claim = DatedClaim::AcceptedAt(FleetTime(60_000));
    let signature = sign_bytes(
        &claim.to_signed_bytes(&Order::Stop(Encoded::new(stop.value.clone()))),
        &secret,
    );
    let entries = vec![(stop, vec![(claim, get_key(&secret), signature)], true)];
    let content = postcard::to_extend(&entries, b"nexbridge stop orders v2\n".to_vec()).unwrap();
    for (released_at_ms, is_stopped) in [(50_000, true), (70_000, false)] {
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.restart_host(SITE, 1, Some(content.clone()));
        mesh.restart_host(
            1,
            1,
            encode_order(&sign_dated_release(&FIRST, released_at_ms)),
        );
        mesh.heal_partition();
        mesh.assert_stopped(is_stopped);
    }
}

/// The earlier version has kept only the second stop, and has dropped the release between the two.
#[test]
fn stop_from_before_the_last_one_of_an_earlier_version_stays_released() {
    let mut mesh = Mesh::start(&[FIRST]);
    for index in [0, 1, 2] {
        mesh.restart_host(index, 1, encode_order(&sign_stop(&FIRST, 3)));
    }
    mesh.update_manifests(&ALL[..SITE]);
    mesh.connect_hosts(&ALL[..SITE]);
    mesh.submit_release(&ALL[..SITE], &FIRST, 4);
    mesh.restart_host(SITE, 1, encode_order(&sign_stop(&FIRST, 1)));
    mesh.heal_partition();
    mesh.assert_stopped(false);
    assert_eq!(mesh.hosts[0].service.get_summary().stops, []);
}

/// A cut-off gateway of version 0.3.0 has rebooted with a slow clock, and has not had the fleet time since.
#[test]
fn stop_whose_date_release_0_3_0_has_yet_to_correct_outlasts_an_older_release() {
    let stop = sign_stop(&FIRST, 10_000);
    for undated_stop in [Some((&stop, None::<u8>)), None] {
        let register = (
            vec![(&stop, Vec::<u8>::new(), true)],
            undated_stop,
            None::<u8>,
        );
        let content = postcard::to_extend(&register, b"nexbridge stop orders v2\n".to_vec());
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.restart_host(2, 1, content.ok());
        mesh.restart_host(1, 1, encode_order(&sign_dated_release(&FIRST, 50_000)));
        mesh.heal_partition();
        mesh.assert_stopped(undated_stop.is_some());
    }
}

#[test]
fn dated_release_in_nanoseconds_hides_the_rank_of_no_later_one() {
    let entry = decode_dated_entries(FILES[1]).unwrap().remove(0).0;
    let release = StopOrder {
        sequence: 1_800_000_000_000_000_000,
        ..entry.order.get_dated_release().unwrap().clone()
    };
    let rank = super::super::order::Order::Stop(nexbridge_types::Encoded::new(release)).get_rank();
    assert!(!nexbridge_types::MeshTime::from_rank(rank.unwrap()).is_established());
}
