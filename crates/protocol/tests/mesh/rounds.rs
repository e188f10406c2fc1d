//! Elections and membership.

use crate::network::{Network, build_ring_manifest};
use nexbridge_protocol::{EpochTap, EpochTapEvent};
use nexbridge_types::{NodeId, ServiceOutput};

fn get_initiator(network: &Network, index: usize) -> NodeId {
    network.hosts[index]
        .observer
        .round
        .unwrap()
        .initiator
        .unwrap()
}

fn get_clock_offset(network: &Network) -> i64 {
    network.hosts[4].node.get_fleet_time(network.now).unwrap().0 as i64
        - network.now.0 as i64 / 1000
}

#[test]
fn one_way_links_exclude_only_the_site_behind_them() {
    for blocked in [vec![(2, 3), (4, 3)], vec![(3, 2), (3, 4)]] {
        let mut network = Network::start(build_ring_manifest(6, 1));
        network.blocked = blocked;
        network.run_for(4.0);
        assert_eq!(
            [0, 3, 4].map(|index| network.get_site_count(index)),
            [Some(5), Some(1), Some(5)]
        );
        network.blocked.clear();
        network.run_for(3.0);
        assert_eq!(
            [0, 3, 4].map(|index| network.get_site_count(index)),
            [Some(6); 3]
        );
    }
}

#[test]
fn restarted_site_does_not_rejoin_an_epoch_whose_announcement_was_queued() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    let (sender, counted_ids) = std::sync::mpsc::channel();
    let build_tap = || -> EpochTap {
        let sender = sender.clone();
        Box::new(move |event| {
            if let EpochTapEvent::Joined { id, .. } = event {
                sender.send(id).unwrap();
            }
        })
    };
    let count_started = |network: &Network| network.hosts[6].node.get_counters().epochs_initiated;
    let started_count = count_started(&network);
    while count_started(&network) == started_count {
        network.run_for(0.005);
    }
    // The epoch reaches site 3 through sites 5 and 4, and again through sites 1 and 2 after its restart.
    network.hosts[1].is_paused = true;
    network.blocked = vec![(3, 2)];
    network.hosts[3].node.set_epoch_tap(build_tap());
    let first_id = loop {
        network.run_for(0.005);
        if let Ok(id) = counted_ids.try_recv() {
            break id;
        }
    };
    network.blocked.clear();
    network.hosts[3] = network.start_host(3);
    network.hosts[3].node.set_epoch_tap(build_tap());
    network.run_for(0.2);
    network.hosts[1].is_paused = false;
    network.run_for(1.0);
    let mut same_term_ids = counted_ids.try_iter().filter(|id| id.rank == first_id.rank);
    assert_eq!(
        same_term_ids.next().unwrap().sequence,
        first_id.sequence + 1
    );
}

#[test]
fn site_joins_an_epoch_that_a_later_one_has_overtaken() {
    let mut manifest = build_ring_manifest(4, 1);
    manifest.parameters.epoch_period_ms = 130;
    let mut network = Network::start(manifest);
    let (sender, sequences) = std::sync::mpsc::channel();
    network.hosts[2].node.set_epoch_tap(Box::new(move |event| {
        if let EpochTapEvent::Joined { id, .. } = event {
            sender.send((id.rank, id.sequence)).unwrap();
        }
    }));
    // The offers of one epoch are lost, and those of the next arrive before their retransmission.
    // Each loss begins 5 ms later in the period than the previous one.
    for _ in 0..52 {
        network.blocked = vec![(1, 2), (3, 2)];
        network.run_for(0.13);
        network.blocked.clear();
        network.run_for(1.175);
    }
    let sequences = Vec::from_iter(sequences.try_iter());
    let is_late = |pair: &[(_, u32)]| pair[0].0 == pair[1].0 && pair[0].1 > pair[1].1;
    assert!(
        sequences.windows(2).any(is_late),
        "no epoch was joined late"
    );
    let distinct = std::collections::BTreeSet::from_iter(&sequences);
    assert_eq!(distinct.len(), sequences.len());
}

#[test]
fn another_gateway_takes_over_without_a_dip_or_a_clock_step() {
    let mut network = Network::start(build_ring_manifest(6, 3));
    // Each wall clock is off by a different number of minutes.
    for (index, machine) in network.machines.iter_mut().enumerate() {
        machine.wall_offset_ms = 60_000 * (index as i64 + 1);
    }
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 60_000));
    network.run_for(1.0);
    let (initiator, clock_offset) = (get_initiator(&network, 0), get_clock_offset(&network));
    let index = network.manifest.find_member_index(initiator).unwrap();
    for step in 0..1000 {
        match step {
            0 => network.hosts[index].is_paused = true,
            500 => network.hosts[index] = network.start_host(index),
            _ => {}
        }
        network.run_for(0.01);
        network.assert_power(0..6, 600_000);
    }
    let successor = get_initiator(&network, 0);
    assert!(successor.is_gateway() && successor != initiator);
    assert!((get_clock_offset(&network) - clock_offset).abs() < 50);
}

#[test]
fn site_initiates_only_while_no_gateway_is_reachable() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.partition(&[6]);
    network.run_for(4.0);
    assert!(!get_initiator(&network, 3).is_gateway());
    assert_eq!(network.get_site_count(3), Some(6));
    network.blocked.clear();
    network.run_for(4.0);
    assert!(get_initiator(&network, 3).is_gateway());
}

#[test]
fn manifest_change_removes_a_link_without_a_dip() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 60_000));
    network.run_for(1.0);
    network
        .manifest
        .links
        .retain(|link| *link != (NodeId(2), NodeId(3)));
    for (host, manifest) in network
        .hosts
        .iter_mut()
        .zip(network.manifest.build_node_manifests())
    {
        host.observer.output = Some(ServiceOutput::ApplyManifest(Box::new(manifest)));
    }
    for _ in 0..800 {
        network.run_for(0.01);
        network.assert_power(0..6, 600_000);
    }
    assert_eq!(network.hosts[2].node.get_link_statuses().len(), 1);
}

#[test]
fn dead_peer_is_detected_although_its_timeout_exceeds_the_epoch_period() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    for step in 0..40 {
        network.hosts[2].is_paused = step % 2 == 0;
        network.run_for(if step % 2 == 0 { 0.8 } else { 0.005 });
    }
    network.hosts[2].is_paused = true;
    network.run_for(12.0);
    assert_eq!(network.get_site_count(0), Some(3));
}

#[test]
fn dispatch_continues_while_a_site_crashes_in_every_epoch() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 60_000));
    network.run_for(1.0);
    let get_count = |network: &Network, index: usize| network.hosts[index].node.get_counters();
    // Site 3 loses its state in the middle of every epoch.
    let end = network.now + std::time::Duration::from_secs(15);
    let mut joined_count = get_count(&network, 3).epochs_joined;
    while network.now < end {
        network.run_for(0.005);
        if get_count(&network, 3).epochs_joined > joined_count {
            network.hosts[3] = network.start_host(3);
            joined_count = 0;
        }
    }
    network.assert_power([0, 1, 2, 4, 5], 600_000);
}

#[test]
fn services_learn_whether_the_fleet_time_is_provisional() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    let get_flag = |network: &Network| Some(network.hosts[6].observer.round?.is_time_provisional);
    network.machines[6].wall_offset_ms = 60_000;
    for index in 0..7 {
        network.machines[index].boot_id += 1;
        network.hosts[index] = network.start_host(index);
    }
    network.run_for(40.0);
    assert_eq!(get_flag(&network), Some(true));
    network.machines[6].wall_offset_ms = 0;
    network.run_for(10.0);
    assert_eq!(get_flag(&network), Some(false));
}
