//! Ordering, expiry and hand-over of the command.

use crate::network::{Network, OPERATOR, SITE_RATING, build_ring_manifest};
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_protocol::{CommandState, Direction, SetpointError};
use nexbridge_types::{GatewaySet, Power, SecretKey, ServiceOutput, Setpoint, Signed, StopState};
use std::sync::{Arc, Mutex};

#[test]
fn setpoint_is_clamped_to_the_fleet_and_expires_despite_restarts() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.submit_setpoint(6, network.build_setpoint(1, -5_000_000_000, 10_000));
    network.run_for(0.2);
    network.assert_power(0..6, -6 * SITE_RATING.0);
    network.run_for(3.0);
    network.hosts[3] = network.start_host(3);
    network.run_for(6.5);
    assert!(network.hosts[3].power < Power::ZERO);
    network.run_for(0.5);
    network.assert_power(0..6, 0);
}

#[test]
fn gateway_counts_only_the_gateways_that_have_acknowledged_a_setpoint() {
    let mut manifest = build_ring_manifest(6, 3);
    let get_id = nexbridge_types::NodeId::from_gateway_index;
    manifest
        .links
        .extend([1, 2].map(|index| (get_id(0), get_id(index))));
    let mut network = Network::start(manifest);
    for (sequence, expected_mask) in [(1, 0b111), (2, 0b001)] {
        network.submit_setpoint(6, network.build_setpoint(sequence, 100_000, 10_000));
        network.run_for(0.05);
        let node = &network.hosts[6].node;
        let holders = node.list_setpoint_holders(node.get_setpoint(network.now).unwrap().times);
        assert_eq!(holders, GatewaySet(expected_mask));
        network.partition(&[6]);
    }
}

#[test]
fn invalid_setpoints_are_rejected_and_counted() {
    let mut network = Network::start(build_ring_manifest(2, 1));
    network.submit_setpoint(2, network.build_setpoint(5, 100_000, 10_000));
    let (valid, stranger) = (
        network.build_setpoint(6, 1, 10_000),
        SecretKey::from_bytes([9; 32]),
    );
    let stranger_key = stranger.derive_public_keys().signing;
    let cases = [
        (
            Setpoint {
                sequence: 4,
                ..valid
            },
            &OPERATOR,
            SetpointError::Stale,
        ),
        (
            Setpoint {
                sequence: u64::MAX,
                ..valid
            },
            &OPERATOR,
            SetpointError::InvalidTimes,
        ),
        (
            Setpoint {
                fleet_id: [0; 16],
                ..valid
            },
            &OPERATOR,
            SetpointError::WrongFleet,
        ),
        (
            Setpoint {
                power: Power(i64::MIN),
                ..valid
            },
            &OPERATOR,
            SetpointError::OutOfRange,
        ),
        (
            Setpoint {
                operator_key: stranger_key,
                ..valid
            },
            &stranger,
            SetpointError::UnknownOperator,
        ),
        (valid, &stranger, SetpointError::InvalidSignature),
    ];
    for (setpoint, secret, expected_error) in cases {
        assert_eq!(
            network.hosts[2]
                .node
                .submit_setpoint(network.now, Signed::new(setpoint, secret)),
            Err(expected_error)
        );
    }
    network.run_for(1.0);
    network.assert_power(0..2, 100_000);
    assert_eq!(network.hosts[2].node.get_counters().rejected_setpoints, 6);
}

#[test]
fn island_stands_down_and_the_majority_takes_over() {
    let mut network = Network::start(build_ring_manifest(8, 3));
    network.submit_setpoint(8, network.build_setpoint(1, 800_000, 60_000));
    network.run_for(1.0);
    network.partition(&[2, 3, 4, 5, 10]);
    network.run_for(3.0);
    network.assert_power(2..6, 0);
    network.assert_power([0, 1, 6, 7], 800_000);
}

#[test]
fn fewer_gateways_take_effect_only_after_earlier_setpoints_expire() {
    let mut network = Network::start(build_ring_manifest(8, 3));
    network.submit_setpoint(8, network.build_setpoint(1, 800_000, 10_000));
    network.run_for(1.0);
    network.partition(&[2, 3, 4, 5, 10]);
    network.run_for(3.0);
    network.submit_setpoint(
        10,
        Setpoint {
            gateways: GatewaySet(0b100),
            ..network.build_setpoint(2, 400_000, 60_000)
        },
    );
    network.run_for(5.5);
    network.assert_power(2..6, 0);
    network.run_for(1.0);
    network.assert_power(2..6, 400_000);
    network.assert_power([0, 1, 6, 7], 0);
}

#[test]
fn paused_site_does_not_apply_queued_setpoints() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.hosts[3].is_paused = true;
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 5_000));
    network.run_for(6.0);
    network.hosts[3].is_paused = false;
    for _ in 0..600 {
        network.run_for(0.005);
        network.assert_power([3], 0);
    }
    assert_eq!(network.get_site_count(3), Some(6));
}

#[test]
fn stop_idles_every_battery_until_a_setpoint_follows_the_release() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.machines[0].charge_excess = 10.0;
    network.hosts[0] = network.start_host(0);
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(15.0);
    assert!(network.hosts[3].power < Power(90_000), "site 0 balances");
    for (sequence, is_stopped) in [(0, true), (3, false)] {
        for host in &mut network.hosts {
            let state = StopState {
                sequence,
                is_stopped,
            };
            host.observer.output = Some(ServiceOutput::ApplyStop(state));
        }
        for _ in 0..4 {
            network.run_for(0.8);
            assert!(network.hosts.iter().all(|host| host.power == Power::ZERO));
        }
    }
    network.submit_setpoint(6, network.build_setpoint(4, 600_000, 10_000));
    network.run_for(0.2);
    network.assert_power(0..6, 600_000);
}

#[test]
fn setpoint_floods_although_another_operator_key_has_the_same_prefix() {
    let mut manifest = build_ring_manifest(2, 1);
    let mut other_key = manifest.parameters.operator_keys[0];
    other_key.0[20] ^= 1;
    manifest.parameters.operator_keys.insert(0, other_key);
    let mut network = Network::start(manifest);
    network.submit_setpoint(2, network.build_setpoint(1, 100_000, 60_000));
    network.run_for(1.0);
    network.assert_power(0..2, 100_000);
}

#[test]
fn stopped_sites_stay_in_service_so_that_a_setpoint_can_follow_the_release_at_once() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(5.0);
    for (sequence, is_stopped, duration_s) in [(0, true, 5.0), (3, false, 0.05)] {
        for host in &mut network.hosts {
            host.observer.output = Some(ServiceOutput::ApplyStop(StopState {
                sequence,
                is_stopped,
            }));
        }
        network.run_for(duration_s);
    }
    network.submit_setpoint(6, network.build_setpoint(4, 300_000, 10_000));
    network.run_for(0.2);
    network.assert_power(0..6, 300_000);
}

#[test]
fn site_that_is_stopped_alone_offers_no_power() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.hosts[3].observer.output = Some(ServiceOutput::ApplyStop(StopState {
        sequence: 1,
        is_stopped: true,
    }));
    network.submit_setpoint(6, network.build_setpoint(3, 600_000, 30_000));
    network.run_for(10.0);
    network.assert_power([3], 0);
    network.assert_power(0..6, 600_000);
}

#[test]
fn sites_that_have_missed_a_release_with_the_initiator_offer_no_power() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    for (index, host) in network.hosts.iter_mut().enumerate() {
        let is_stopped = index >= 4;
        host.observer.output = Some(ServiceOutput::ApplyStop(StopState {
            sequence: if is_stopped { 1 } else { 2 },
            is_stopped,
        }));
    }
    network.submit_setpoint(0, network.build_setpoint(3, 600_000, 30_000));
    network.run_for(10.0);
    network.assert_power(4..6, 0);
    network.assert_power(0..6, 600_000);
}

#[test]
fn emptied_site_offers_no_power_until_it_has_the_gateways_revision() {
    let mut manifest = build_ring_manifest(6, 1);
    manifest.parameters.revision = 2;
    let mut network = Network::start(manifest);
    network.manifest.parameters.revision = 1;
    network.hosts[3] = network.start_host(3);
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(10.0);
    network.assert_power([3], 0);
    network.manifest.parameters.revision = 2;
    apply_manifest(&mut network, [3]);
    network.run_for(10.0);
    assert!(network.hosts[3].power > Power::ZERO);
}

#[test]
fn delay_at_a_gateway_or_a_site_does_not_extend_a_setpoint() {
    for is_gateway_late in [false, true] {
        let mut network = Network::start(build_ring_manifest(6, 1));
        let setpoint = network.build_setpoint(1, 600_000, 5_000);
        if !is_gateway_late {
            network.hosts[3].is_paused = true;
            network.submit_setpoint(6, setpoint.clone());
        }
        network.run_for(0.9);
        network.hosts[3].is_paused = false;
        network.submit_setpoint(6, setpoint);
        network.run_for(4.0);
        network.assert_power(0..6, 600_000);
        network.run_for(0.2);
        let now = network.now;
        assert!(
            network
                .hosts
                .iter()
                .all(|host| host.node.get_commanded_power(now).is_none())
        );
    }
}

#[test]
fn superseded_setpoint_does_not_return_when_a_cut_off_gateway_restarts() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(1.0);
    network.partition(&[6]);
    network.run_for(4.0);
    network.hosts[6] = network.start_host(6);
    (network.hosts[6].node).restore_command_state(CommandState {
        confirmed_rank: 2,
        ..Default::default()
    });
    network.blocked.clear();
    for _ in 0..200 {
        network.run_for(0.05);
        assert!(network.hosts.iter().all(|host| host.power <= Power(1_000)));
    }
    network.submit_setpoint(6, network.build_setpoint(2, -60_000, 30_000));
    network.run_for(1.0);
    network.assert_power(0..6, -60_000);
}

const REVOKED: SecretKey = SecretKey::from_bytes([201; 32]);

fn start_with_two_operator_keys() -> Network {
    let mut manifest = build_ring_manifest(6, 1);
    (manifest.parameters.operator_keys).push(REVOKED.derive_public_keys().signing);
    Network::start(manifest)
}

/// Submits a setpoint of the key `REVOKED`, and removes that key from the manifest of later starts.
fn submit_and_revoke(network: &mut Network, index: usize) {
    let setpoint = Setpoint {
        operator_key: network.manifest.parameters.operator_keys.pop().unwrap(),
        ..network.build_setpoint(1_000, 100_000, 1_000)
    };
    let signed = Signed::new(setpoint, &REVOKED);
    (network.hosts[index]
        .node
        .submit_setpoint(network.now, signed))
    .unwrap();
}

fn apply_manifest(network: &mut Network, indexes: impl IntoIterator<Item = usize>) {
    let manifests = network.manifest.build_node_manifests();
    for index in indexes {
        let manifest = Box::new(manifests[index].clone());
        network.hosts[index].observer.output = Some(ServiceOutput::ApplyManifest(manifest));
    }
}

#[test]
fn removal_of_the_last_setpoints_key_idles_running_and_restarted_sites_alike() {
    let mut network = start_with_two_operator_keys();
    submit_and_revoke(&mut network, 6);
    network.run_for(2.0);
    apply_manifest(&mut network, 0..7);
    network.machines[3].charge_excess = -10.0;
    network.hosts[3] = network.start_host(3);
    network.run_for(20.0);
    network.assert_power(0..6, 0);
}

#[test]
fn acknowledgement_of_a_revoked_setpoint_blocks_no_later_one() {
    let mut network = start_with_two_operator_keys();
    submit_and_revoke(&mut network, 3);
    network.run_for(0.03);
    apply_manifest(&mut network, 0..7);
    network.run_for(1.0);
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(5.0);
    network.assert_power(0..6, 600_000);
}

#[test]
fn site_that_drops_a_revoked_setpoint_gets_the_valid_one_again() {
    let mut network = start_with_two_operator_keys();
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(1.0);
    submit_and_revoke(&mut network, 3);
    apply_manifest(&mut network, 0..7);
    network.run_for(2.0);
    let power = network.hosts[3].node.get_commanded_power(network.now);
    assert_eq!(power, Some(Power(600_000)));
}

#[test]
fn removal_of_a_key_revives_no_setpoint_that_it_has_superseded() {
    let mut network = start_with_two_operator_keys();
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(1.0);
    network.partition(&[3]);
    submit_and_revoke(&mut network, 6);
    network.run_for(4.0);
    network.manifest.parameters.revision += 1;
    apply_manifest(&mut network, 0..7);
    network.blocked.clear();
    for _ in 0..100 {
        network.run_for(0.1);
        network.assert_power(0..6, 0);
    }
    network.submit_setpoint(6, network.build_setpoint(1_001, 60_000, 30_000));
    network.run_for(1.0);
    network.assert_power(0..6, 60_000);
}

#[test]
fn hold_does_not_resume_through_a_gateway_that_has_missed_the_setpoint_of_a_removed_key() {
    let mut manifest = build_ring_manifest(6, 3);
    (manifest.parameters.operator_keys).push(REVOKED.derive_public_keys().signing);
    let mut network = Network::start(manifest);
    network.submit_setpoint(8, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(1.0);
    network.partition(&[8]);
    network.run_for(4.0);
    submit_and_revoke(&mut network, 6);
    network.run_for(2.0);
    apply_manifest(&mut network, 0..9);
    network.run_for(60.0);
    network.submit_setpoint(8, network.build_setpoint(1, 600_000, 30_000));
    network.blocked.clear();
    for _ in 0..100 {
        network.run_for(0.1);
        network.assert_power(0..6, 0);
    }
    assert_eq!(network.hosts[8].node.get_highest_rank(), 1_000);
}

#[test]
fn sites_that_lack_the_order_idle_while_the_gateway_announces_a_stop() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(1.0);
    network.hosts[6].observer.output = Some(ServiceOutput::ApplyStop(StopState {
        sequence: 0,
        is_stopped: true,
    }));
    network.run_for(1.0);
    assert!(network.hosts.iter().all(|host| host.power == Power::ZERO));
}

#[test]
fn starting_sites_wait_only_for_a_published_revision() {
    for (published_revision, expected_w) in [(1, 600_000), (2, 0)] {
        let mut network = Network::start(build_ring_manifest(6, 1));
        network.hosts[6].observer.output =
            Some(ServiceOutput::SetPublishedRevision(published_revision));
        network.run_for(1.0);
        network.manifest.parameters.revision = 2;
        apply_manifest(&mut network, 6..7);
        network.run_for(2.0);
        network.manifest.parameters.revision = 1;
        for index in 0..6 {
            network.hosts[index] = network.start_host(index);
        }
        network.run_for(10.0);
        network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
        network.run_for(3.0);
        network.assert_power(0..6, expected_w);
    }
}

/// On a ring of six with one gateway, only the opposite site has two neighbors that bring it a setpoint together.
#[test]
fn only_a_site_that_depends_on_one_neighbor_gets_each_setpoint_twice() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    let counts = [1, 2, 3, 4].map(|sequence| {
        let setpoint = network.build_setpoint(sequence, 100_000, 10_000);
        let counts = Arc::new(Mutex::new([0; 6]));
        for (index, host) in network.hosts[..6].iter_mut().enumerate() {
            let counts = counts.clone();
            (host.node).set_plaintext_tap(Box::new(move |_, _, direction, plaintext| {
                let frame = Frame::decode(&mut &plaintext[LinkHeader::LENGTH..]);
                if direction == Direction::Received && matches!(frame, Ok(Frame::Setpoint { .. })) {
                    counts.lock().unwrap()[index] += 1;
                }
            }));
        }
        network.submit_setpoint(6, setpoint);
        network.run_for(1.0);
        *counts.lock().unwrap()
    });
    assert_eq!(counts[..2], [[1, 1, 1, 2, 1, 1]; 2]);
    assert_eq!(counts[2..], [[2; 6]; 2]);
}

#[test]
fn remote_setpoint_from_a_gateway_that_has_missed_a_manual_one_waits_for_the_hand_back() {
    let mut network = Network::start(build_ring_manifest(6, 3));
    let submit_remote = |network: &mut Network, sequence| {
        let setpoint = Setpoint {
            is_remote: true,
            ..network.build_setpoint(sequence, -300_000, 30_000)
        };
        network.submit_setpoint(8, setpoint);
    };
    network.partition(&[2, 3, 8]);
    network.run_for(4.0);
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    network.run_for(1.0);
    submit_remote(&mut network, 2);
    network.run_for(1.0);
    network.blocked.clear();
    for _ in 0..80 {
        network.run_for(0.1);
        assert!(network.hosts.iter().all(|host| host.power >= Power(-1_000)));
    }
    network.assert_power(0..6, 600_000);
    for host in &mut network.hosts[6..] {
        assert!(host.node.is_control_manual() && !host.node.hand_back_control(0));
        assert!(host.node.hand_back_control(3));
    }
    network.run_for(1.0);
    network.assert_power(0..6, 600_000);
    submit_remote(&mut network, 4);
    network.run_for(1.0);
    network.assert_power(0..6, -300_000);
}
