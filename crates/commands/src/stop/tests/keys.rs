//! Orders while operator keys and gateways change.

use super::*;
use nexbridge_types::RoundReport;
use nexbridge_types::stop::KeyHistory;

/// The fleet is stopped with `FIRST`, and a revision that nobody has yet removes `SECOND`.
fn start_stopped_mesh() -> Mesh {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.set_operators(&[FIRST]);
    mesh
}

#[test]
fn stop_that_arrives_before_its_key_applies_with_the_manifest() {
    for final_operators in [&[FIRST, SECOND][..], &[FIRST]] {
        let (mut mesh, component) = (Mesh::start(&[FIRST]), [0, SITE]);
        mesh.set_operators(&[FIRST, SECOND]);
        mesh.update_manifests(&[0]);
        mesh.submit_stop(&component, &SECOND, 1);
        assert!(!mesh.hosts[SITE].is_stopped);
        mesh.set_operators(final_operators);
        mesh.update_manifests(&component);
        assert!(mesh.hosts[SITE].is_stopped);
    }
}

#[test]
fn release_reaches_a_returning_node_whether_its_key_is_new_or_removed() {
    for final_operators in [&[FIRST, SECOND][..], &[FIRST]] {
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.submit_stop(&ALL, &FIRST, 1);
        mesh.set_operators(&[FIRST, SECOND]);
        mesh.update_manifests(&ALL[1..]);
        mesh.submit_release(&ALL[1..], &SECOND, 2);
        mesh.set_operators(final_operators);
        mesh.update_manifests(&ALL[1..]);
        mesh.heal_partition();
        mesh.assert_stopped(false);
    }
}

#[test]
fn stop_at_an_isolated_gateway_holds_whether_its_key_is_removed_before_or_after_it() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.set_operators(&[FIRST]);
    mesh.update_manifests(&ALL[1..]);
    mesh.submit_stop(&[0], &SECOND, 1);
    mesh.heal_partition();
    mesh.assert_stopped(true);
    let summary = mesh.hosts[1].service.get_summary();
    assert_eq!(
        summary.find_newest_stop().unwrap().operator_key,
        get_key(&SECOND)
    );
    mesh.submit_release(&ALL, &FIRST, 2);
    mesh.assert_stopped(false);
}

#[test]
fn removed_key_stops_nothing_through_a_site() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.set_operators(&[FIRST]);
    mesh.update_manifests(&[0, 1, 2]);
    mesh.submit_stop(&[SITE], &SECOND, 1);
    assert!(mesh.hosts[SITE].is_stopped);
    mesh.heal_partition();
    mesh.assert_stopped(false);
}

#[test]
fn removed_key_releases_nothing_through_a_gateway_that_has_not_noticed_its_partition() {
    let mut mesh = start_stopped_mesh();
    mesh.update_manifests(&ALL[1..]);
    mesh.submit_release(&[0], &SECOND, 2);
    mesh.heal_partition();
    mesh.assert_stopped(true);
    mesh.set_operators(&[FIRST, SECOND]);
    mesh.heal_partition();
    mesh.assert_stopped(true);
}

#[test]
fn removed_key_releases_nothing_through_a_gateway_majority_without_most_sites() {
    for is_emptied in [false, true] {
        let mut mesh = start_stopped_mesh();
        mesh.update_manifests(&[2, SITE]);
        for index in [0, 1] {
            if is_emptied {
                mesh.restart_host(index, 1, None);
            }
            mesh.hosts[index].handle_event(build_round(0));
        }
        mesh.connect_hosts(&[0, 1]);
        let release = sign_release(
            &SECOND,
            2,
            vec![mesh.hosts[2].service.get_summary().stops[0].id],
        );
        mesh.hosts[0].service.submit_release(Instant(0), release);
        mesh.exchange_messages(&[0, 1]);
        mesh.heal_partition();
        mesh.assert_stopped(true);
    }
}

#[test]
fn release_outlasts_its_key_only_after_a_round_with_over_half_of_the_sites_under_the_same_revision()
{
    for (site_count, is_manifest_current, is_stopped) in [
        (1, true, true),
        (3, true, true),
        (4, true, false),
        (6, false, true),
    ] {
        let mut mesh = Mesh::start(&[FIRST, SECOND]);
        mesh.revisions[0].site_count = 6;
        mesh.update_manifests(&ALL);
        mesh.submit_stop(&ALL, &FIRST, 1);
        for host in &mut mesh.hosts {
            host.handle_event(ServiceEvent::Round(RoundReport {
                is_manifest_current,
                site_count,
                ..RoundReport::default()
            }));
        }
        mesh.submit_release(&ALL, &SECOND, 2);
        mesh.assert_stopped(false);
        mesh.set_operators(&[FIRST]);
        mesh.update_manifests(&ALL);
        mesh.assert_stopped(is_stopped);
    }
}

#[test]
fn gateway_that_is_catching_up_certifies_no_release() {
    let mut mesh = Mesh::start_with_gateways(&[FIRST, SECOND], &[0]);
    mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.hosts[0].handle_event(ServiceEvent::OperatorKeyHistory(KeyHistory {
        is_incomplete: true,
        ..KeyHistory::default()
    }));
    mesh.submit_release(&ALL, &SECOND, 2);
    mesh.sign_revision(&[FIRST], &[0]);
    mesh.update_manifests(&ALL);
    mesh.assert_stopped(true);
}

#[test]
fn no_gateway_majority_forges_a_release_and_no_single_gateway_a_stop() {
    let stranger = SecretKey::from_bytes([12; 32]);
    let trust_stranger = |mesh: &mut Mesh, indexes: &[usize]| {
        mesh.set_operators(&[FIRST, stranger.clone()]);
        mesh.update_manifests(indexes);
    };
    let mut mesh = Mesh::start(&[FIRST]);
    trust_stranger(&mut mesh, &[0]);
    mesh.submit_stop(&ALL, &stranger, 1);
    assert!(mesh.hosts[1..].iter().all(|host| !host.is_stopped));
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.submit_stop(&ALL, &FIRST, 1);
    trust_stranger(&mut mesh, &[0, 1]);
    mesh.submit_release(&ALL, &stranger, 2);
    assert!(mesh.hosts[2..].iter().all(|host| host.is_stopped));
}

/// Gateway 0 is the only one when the orders are given. It is then replaced by two others.
#[test]
fn orders_outlast_their_key_and_all_gateways_of_their_time() {
    for is_released in [false, true] {
        let mut mesh = Mesh::start_with_gateways(&[FIRST, SECOND], &[0]);
        mesh.submit_stop(&[0, 1], &SECOND, 1);
        mesh.connect_hosts(&[0, SITE]);
        if is_released {
            mesh.submit_release(&[0, SITE], &SECOND, 2);
        }
        mesh.sign_revision(&[FIRST], &[0]);
        mesh.sign_revision(&[FIRST], &[1, 2]);
        for index in [1, 2, SITE] {
            mesh.update_manifests(&[index]);
        }
        mesh.connect_hosts(&ALL[1..]);
        // A node that is installed now has never seen the first gateway's key.
        mesh.restart_host(SITE, 3, None);
        mesh.hosts[SITE].handle_event(ServiceEvent::OperatorKeyHistory(KeyHistory {
            removals: vec![nexbridge_types::stop::KeyRemoval {
                key: get_key(&SECOND),
                revision: 2,
            }],
            ..KeyHistory::default()
        }));
        mesh.connect_hosts(&ALL[1..]);
        mesh.assert_stopped(!is_released);
        assert_eq!(
            mesh.hosts[SITE].service.get_summary().state.sequence == 2,
            is_released
        );
    }
}

/// Gateway 0 was the only one, and its thief also has the removed operator key.
#[test]
fn former_gateways_and_a_removed_key_release_no_stop_that_follows_the_removal() {
    let mut mesh = Mesh::start_with_gateways(&[FIRST, SECOND], &[0]);
    mesh.sign_revision(&[FIRST], &[1, 2]);
    mesh.update_manifests(&ALL[1..]);
    let id = mesh.submit_stop(&ALL[1..], &FIRST, 1);
    (mesh.hosts[0].service).submit_release(Instant(0), sign_release(&SECOND, 2, vec![id]));
    mesh.connect_hosts(&ALL);
    assert!(mesh.hosts[1..].iter().all(|host| host.is_stopped));
}

#[test]
fn node_whose_manifest_updates_are_lost_judges_its_orders_as_before() {
    for is_released in [false, true] {
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.set_operators(&[FIRST, SECOND]);
        mesh.update_manifests(&ALL);
        mesh.submit_stop(&ALL, &SECOND, 1);
        if is_released {
            mesh.submit_release(&ALL, &SECOND, 2);
        }
        let summary = mesh.hosts[SITE].service.get_summary();
        mesh.set_operators(&[FIRST]);
        for revision in [1, 3] {
            mesh.restart_host(SITE, revision, mesh.hosts[SITE].content.clone());
            assert_eq!(mesh.hosts[SITE].service.get_summary(), summary);
        }
    }
}

/// A known issue: the release looks like one that the former gateways certified while a new gateway was down.
#[test]
#[should_panic(expected = "the release has ended the stop")]
fn former_gateways_and_a_removed_key_release_no_stop_that_precedes_the_removal() {
    let mut mesh = Mesh::start_with_gateways(&[FIRST, SECOND], &[0]);
    mesh.submit_stop(&ALL, &FIRST, 1);
    mesh.sign_revision(&[FIRST], &[1, 2]);
    mesh.update_manifests(&ALL[1..]);
    mesh.submit_release(&ALL, &SECOND, 2);
    assert!(
        mesh.hosts[SITE].is_stopped,
        "the release has ended the stop"
    );
}
