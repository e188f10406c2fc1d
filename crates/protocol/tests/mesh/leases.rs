//! The fleet's power while results change, sites are lost and leases end.

use crate::network::{Network, build_ring_manifest};
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::{Manifest, NodeId, Power, ServiceOutput};

const COMMAND_W: i64 = 600_000;

/// Returns a ring of 6 sites that deliver `COMMAND_W`. With a `charge_excess`, their balancing flows exceed it.
fn start_ring(gateway_count: u8, charge_excess: f64) -> Network {
    let mut network = Network::start(build_ring_manifest(6, gateway_count));
    for index in 0..6 {
        network.machines[index].charge_excess = if index < 3 {
            charge_excess
        } else {
            -charge_excess
        };
        network.hosts[index] = network.start_host(index);
    }
    network.run_for(5.0);
    network.submit_setpoint(6, network.build_setpoint(1, COMMAND_W, 600_000));
    network.run_for(30.0);
    network
}

fn sum_power_w(network: &Network) -> i64 {
    network.hosts.iter().map(|host| host.power.0).sum()
}

#[test]
fn burst_of_loss_that_cuts_off_sites_or_the_gateway_moves_no_power() {
    for cut_indexes in [&[3][..], &[2, 3], &[6]] {
        let mut network = start_ring(1, 0.0);
        // Successive cuts begin at different phases of the epoch period.
        for step in 0..8 * 410 {
            match step % 410 {
                0 => network.partition(cut_indexes),
                100 => network.blocked.clear(),
                _ => {}
            }
            network.run_for(0.01);
            let sum_w = sum_power_w(&network);
            assert!(
                (sum_w - COMMAND_W).abs() < COMMAND_W / 200,
                "{sum_w} W at step {step} of {cut_indexes:?}"
            );
        }
    }
}

#[test]
fn island_stops_after_two_and_a_half_seconds_and_is_covered_once_its_lease_has_ended() {
    for phase in 0..5 {
        let mut network = start_ring(1, 0.0);
        network.run_for(0.1 * f64::from(phase));
        network.partition(&[2, 3]);
        network.run_for(2.5);
        network.assert_power([2, 3], 0);
        assert_eq!(network.get_site_count(6), Some(4));
        network.run_for(1.0);
        network.assert_power([0, 1, 4, 5], COMMAND_W);
    }
}

#[test]
fn survivors_take_over_only_after_the_inverter_of_a_paused_site_has_reverted() {
    for phase in 0..10 {
        let mut network = start_ring(1, 0.0);
        network.run_for(0.05 * f64::from(phase));
        network.hosts[3].is_paused = true;
        while network.now < network.hosts[3].written_at + REVERT_TIMEOUT {
            network.assert_power(0..6, COMMAND_W);
            network.run_for(0.005);
        }
        network.run_for(1.5);
        assert_eq!(network.get_site_count(6), Some(5));
        network.run_for(1.5);
        network.assert_power([0, 1, 2, 4, 5], COMMAND_W);
    }
}

#[test]
fn sites_that_lose_the_gateway_stop_together_and_keep_balancing() {
    let mut network = start_ring(1, 10.0);
    assert!(network.hosts[0].power.0 > COMMAND_W);
    network.hosts[6].is_paused = true;
    for _ in 0..3000 {
        network.run_for(0.01);
        let sum_w = sum_power_w(&network);
        assert!((-1_000..=COMMAND_W + 1_000).contains(&sum_w), "{sum_w} W");
    }
    network.assert_power(0..6, 0);
    assert!(network.hosts[0].power.0 > COMMAND_W);
}

#[test]
fn lease_ends_within_three_seconds_although_crashes_keep_an_island_from_finishing_an_epoch() {
    let mut network = start_ring(1, 0.0);
    network.partition(&[6]);
    let count_joined = |network: &Network| network.hosts[3].node.get_counters().epochs_joined;
    let mut joined_count = count_joined(&network);
    // Site 3 loses its state in the middle of every epoch.
    for _ in 0..602 {
        network.run_for(0.005);
        if count_joined(&network) > joined_count {
            network.hosts[3] = network.start_host(3);
            joined_count = 0;
        }
    }
    network.assert_power(0..6, 0);
}

#[test]
fn first_setpoint_stays_within_its_range_while_it_spreads_through_an_unbalanced_fleet() {
    let mut network = Network::start(build_ring_manifest(12, 1));
    for index in 0..12 {
        network.machines[index].charge_excess = if index < 6 { 10.0 } else { -10.0 };
        network.hosts[index] = network.start_host(index);
    }
    network.run_for(8.0);
    network.submit_setpoint(12, network.build_setpoint(1, COMMAND_W, 600_000));
    for _ in 0..100 {
        network.run_for(0.005);
        let sum_w = sum_power_w(&network);
        assert!((0..=COMMAND_W + 1_000).contains(&sum_w), "{sum_w} W");
    }
    network.assert_power(0..12, COMMAND_W);
}

#[test]
fn balanced_site_writes_only_to_renew_its_inverter() {
    let mut network = start_ring(1, 0.0);
    let mut write_count = 0;
    for _ in 0..2000 {
        network.run_for(0.005);
        write_count += usize::from(network.hosts[3].written_at == network.now);
        assert!(network.now - network.hosts[3].written_at <= REVERT_TIMEOUT / 2);
    }
    assert!(write_count <= 30, "{write_count} writes in 10 s");
}

#[test]
fn gateway_with_another_signing_key_holds_no_command_and_sets_no_time() {
    let mut manifest = build_ring_manifest(6, 1);
    manifest.parameters.gateway_keys[0] = manifest.members[0].keys.signing;
    let mut network = Network::start(manifest);
    network.submit_setpoint(6, network.build_setpoint(1, COMMAND_W, 600_000));
    network.run_for(5.0);
    assert!(network.hosts[0].node.get_counters().rejected_announcements > 0);
    for host in &network.hosts[..6] {
        assert_eq!(host.power.0, 0);
        assert_eq!(host.node.get_fleet_time(network.now), None);
    }
}

#[test]
fn site_with_a_stale_gateway_key_does_not_block_the_epochs_of_the_others() {
    let mut manifest = build_ring_manifest(6, 1);
    // Every neighbor of site 3 needs two other links, or it withdraws too.
    let chords = [(0, 2), (0, 4), (1, 5)].map(|(a, b)| (NodeId(a), NodeId(b)));
    manifest.links.extend(chords);
    let mut network = Network::start(manifest);
    network.submit_setpoint(6, network.build_setpoint(1, COMMAND_W, 600_000));
    network.manifest.parameters.gateway_keys[0] = network.manifest.members[0].keys.signing;
    network.hosts[3] = network.start_host(3);
    network.run_for(5.0);
    for _ in 0..100 {
        network.run_for(0.1);
        network.assert_power(0..6, COMMAND_W);
    }
    assert_eq!(network.get_site_count(6), Some(5));
}

/// Returns a complete graph of 6 sites at `charge_excesses` that deliver `COMMAND_W`, with the default period.
fn start_complete_graph(gateway_count: u8, charge_excesses: [f64; 6]) -> Network {
    start_fleet(build_complete_manifest(gateway_count), charge_excesses)
}

fn build_complete_manifest(gateway_count: u8) -> Manifest {
    let mut manifest = build_ring_manifest(6, gateway_count);
    let ids = Vec::from_iter(manifest.members.iter().map(|member| member.id));
    manifest.links.clear();
    for (index, site_id) in ids[..6].iter().enumerate() {
        (manifest.links).extend(ids[index + 1..].iter().map(|peer_id| (*site_id, *peer_id)));
    }
    manifest.parameters.epoch_period_ms = 750;
    manifest
}

fn start_fleet(manifest: Manifest, charge_excesses: [f64; 6]) -> Network {
    let mut network = Network::start(manifest);
    for (index, charge_excess) in charge_excesses.into_iter().enumerate() {
        network.machines[index].charge_excess = charge_excess;
        network.hosts[index] = network.start_host(index);
    }
    network.run_for(5.0);
    network.submit_setpoint(6, network.build_setpoint(1, COMMAND_W, 600_000));
    network.run_for(30.0);
    network
}

/// Delays the datagrams to a site that charges to balance, and checks the fleet's power from 3 s later.
fn assert_range_holds_behind_slow_downlink(delay_ms: u64) {
    let mut network = start_complete_graph(1, [-10.0, 0.0, 0.0, 0.0, 0.0, 0.0]);
    network.machines[0].downlink_delay = std::time::Duration::from_millis(delay_ms);
    assert_range_holds_after_transient(&mut network, delay_ms);
}

fn assert_range_holds_after_transient(network: &mut Network, delay_ms: u64) {
    network.run_for(3.0);
    for _ in 0..2_000 {
        network.run_for(0.02);
        let sum_w = sum_power_w(network);
        assert!(
            (-COMMAND_W / 100..=COMMAND_W + COMMAND_W / 100).contains(&sum_w),
            "outside the range: {sum_w} W at a delay of {delay_ms} ms"
        );
    }
}

#[test]
fn site_whose_leases_arrive_too_late_leaves_the_power_between_zero_and_the_command() {
    for delay_ms in [600, 1_500, 1_800, 2_000, 2_200, 2_500, 3_000, 5_000] {
        assert_range_holds_behind_slow_downlink(delay_ms);
    }
}

#[test]
fn site_whose_leases_arrive_a_second_late_leaves_the_power_between_zero_and_the_command() {
    for delay_ms in (700..=1_400).step_by(50) {
        assert_range_holds_behind_slow_downlink(delay_ms);
    }
}

#[test]
fn site_that_restarts_behind_a_slow_downlink_leaves_the_power_in_the_range() {
    for delay_ms in [900, 500, 300, 1_500, 2_000] {
        assert_range_holds_after_restart(delay_ms);
    }
}

#[test]
#[should_panic(expected = "outside the range")]
fn known_issue_site_that_restarts_behind_a_slightly_slow_downlink() {
    assert_range_holds_after_restart(200);
}

fn assert_range_holds_after_restart(delay_ms: u64) {
    let mut network = start_complete_graph(1, [-10.0, 0.0, 0.0, 0.0, 0.0, 0.0]);
    network.machines[0].downlink_delay = std::time::Duration::from_millis(delay_ms);
    network.run_for(10.0);
    network.hosts[0] = network.start_host(0);
    assert_range_holds_after_transient(&mut network, delay_ms);
}

#[test]
#[should_panic(expected = "outside the range")]
fn known_issue_crash_while_another_site_is_slow() {
    let mut network = start_complete_graph(3, [-10.0, 10.0, -10.0, 10.0, -10.0, 10.0]);
    network.machines[1].uplink_delay = std::time::Duration::from_millis(1_200);
    network.run_for(16.0);
    network.hosts[2].is_paused = true;
    network.hosts[2].power.0 = 0;
    assert_range_holds_after_transient(&mut network, 1_200);
}

/// Acknowledgements are shorter, and sums and announcements longer.
const BLACK_HOLE_LENGTH: usize = 200;

fn list_gateway_links() -> [(NodeId, NodeId); 3] {
    [[0, 1], [0, 2], [1, 2]].map(|indexes| indexes.map(NodeId::from_gateway_index).into())
}

fn get_initiator_index(network: &Network) -> usize {
    let initiator = network.hosts[0].observer.round.unwrap().initiator.unwrap();
    6 + usize::from(initiator.get_gateway_index().unwrap())
}

#[test]
fn initiator_that_is_heard_but_gets_no_sums_is_replaced() {
    // Only a gateway that hears the others directly renews a result until its successor has one.
    for (has_gateway_links, recovery_time_s) in [(true, 0.0), (false, 10.0)] {
        let mut manifest = build_complete_manifest(3);
        (manifest.links).extend(
            list_gateway_links()
                .into_iter()
                .filter(|_| has_gateway_links),
        );
        let mut network = start_fleet(manifest, [0.0; 6]);
        let index = get_initiator_index(&network);
        network.machines[index].max_datagram_lengths[1] = Some(BLACK_HOLE_LENGTH);
        network.run_for(recovery_time_s);
        for _ in 0..900 {
            network.run_for(0.1);
            network.assert_power(0..6, COMMAND_W);
        }
        assert_ne!(get_initiator_index(&network), index);
    }
}

/// The initiator hears the other gateways' acknowledgements, but not its successor's announcements.
#[test]
fn replaced_initiator_stops_renewing_for_the_sites_that_only_it_reaches() {
    for phase_s in [0.0, 0.15, 0.3, 0.45, 0.6] {
        let mut manifest = build_complete_manifest(3);
        manifest.links.extend(list_gateway_links());
        let mut network = start_fleet(manifest, [0.0; 6]);
        network.run_for(phase_s);
        let index = get_initiator_index(&network);
        network.machines[index].max_datagram_lengths[1] = Some(BLACK_HOLE_LENGTH);
        network.run_for(3.0);
        for site_index in 0..3 {
            for peer_index in (3..9).filter(|peer_index| *peer_index != index) {
                (network.blocked).extend([(site_index, peer_index), (peer_index, site_index)]);
            }
        }
        assert_range_holds_after_transient(&mut network, 0);
        network.assert_power(3..6, COMMAND_W);
    }
}

#[test]
fn epochs_finish_without_a_node_that_receives_only_short_datagrams() {
    for is_gateway in [true, false] {
        let mut network = start_complete_graph(3, [0.0; 6]);
        let follower_index = 6 + (get_initiator_index(&network) + 1) % 3;
        let index = if is_gateway { follower_index } else { 5 };
        network.machines[index].max_datagram_lengths[1] = Some(BLACK_HOLE_LENGTH);
        network.run_for(10.0);
        for _ in 0..800 {
            network.run_for(0.1);
            network.assert_power(0..6, COMMAND_W);
        }
    }
}

#[test]
fn mesh_whose_epochs_outlast_the_least_timeout_for_a_sum_keeps_an_initiator() {
    let mut network = Network::start(build_ring_manifest(60, 3));
    network.submit_setpoint(60, network.build_setpoint(1, COMMAND_W, 600_000));
    network.link_delay = std::time::Duration::from_millis(250);
    network.run_for(60.0);
    let find_initiator = |network: &Network| network.hosts[0].observer.round?.initiator;
    let lost_initiator = find_initiator(&network).unwrap();
    let index = 60 + usize::from(lost_initiator.get_gateway_index().unwrap());
    let usual_age = network.hosts[index].observer.round.unwrap().usual_age;
    assert!(usual_age.as_secs() >= 15, "an epoch takes {usual_age:?}");
    network.hosts[index].is_paused = true;
    network.run_for(60.0);
    let successor = find_initiator(&network);
    assert!(successor.is_some_and(|id| id.is_gateway() && id != lost_initiator));
    for _ in 0..60 {
        network.run_for(1.0);
        assert_eq!(find_initiator(&network), successor);
        network.assert_power(0..60, COMMAND_W);
    }
}

#[test]
fn slow_downlink_after_a_slow_uplink_leaves_the_power_in_the_range() {
    let delay = std::time::Duration::from_millis(1_200);
    for phase in 0..5 {
        let mut network = start_complete_graph(3, [-10.0, 10.0, -10.0, 10.0, -10.0, 10.0]);
        network.machines[0].uplink_delay = delay;
        network.run_for(16.0);
        network.machines[0].uplink_delay = std::time::Duration::ZERO;
        network.run_for(11.0 + 0.15 * f64::from(phase));
        network.machines[0].downlink_delay = delay;
        network.machines[2].downlink_delay = delay;
        assert_range_holds_after_transient(&mut network, 1_200);
    }
}

#[test]
fn fleet_recovers_when_the_uplinks_of_all_gateways_become_slow() {
    let mut network = start_complete_graph(3, [0.0; 6]);
    for machine in &mut network.machines[6..] {
        machine.uplink_delay = std::time::Duration::from_secs(1);
    }
    network.run_for(10.0);
    for _ in 0..110 {
        network.run_for(0.2);
        let sum_w = sum_power_w(&network);
        assert!(
            (sum_w - COMMAND_W).abs() <= COMMAND_W / 100,
            "not recovered: {sum_w} W"
        );
    }
}

#[test]
fn sides_of_a_split_never_deliver_more_than_the_command_together() {
    for gateway_index in 6..9 {
        for phase in 0..5 {
            let mut network = start_complete_graph(3, [0.0; 6]);
            network.run_for(0.15 * f64::from(phase));
            network.partition(&[0, 1, 2, gateway_index]);
            for _ in 0..800 {
                network.run_for(0.005);
                let sum_w = sum_power_w(&network);
                assert!(sum_w <= COMMAND_W + COMMAND_W / 100, "{sum_w} W");
            }
            network.assert_power(0..3, 0);
            network.assert_power(3..6, COMMAND_W);
        }
    }
}

/// Cuts off sites 0 to 2, whose charge excess is `island_excess`, with one gateway, at the first `phase_count` epoch
/// phases. Submits `command_w` to all gateways `delay_s` later.
fn assert_split_stays_below_command(
    island_excess: f64,
    phase_count: u32,
    earlier_command_w: i64,
    command_w: i64,
    delay_s: f64,
) {
    let excesses = [1.0, 1.0, 1.0, -1.0, -1.0, -1.0].map(|sign| sign * island_excess);
    for (gateway_index, phase) in
        (6..9).flat_map(|index| (0..phase_count).map(move |phase| (index, phase)))
    {
        let mut network = start_complete_graph(3, excesses);
        network.submit_setpoint(6, network.build_setpoint(2, earlier_command_w, 600_000));
        network.run_for(3.0 + 0.25 * f64::from(phase));
        network.partition(&[0, 1, 2, gateway_index]);
        network.run_for(delay_s);
        for index in 6..9 {
            network.submit_setpoint(index, network.build_setpoint(3, command_w, 600_000));
        }
        for _ in 0..800 {
            network.run_for(0.005);
            let sum_w = sum_power_w(&network);
            assert!(
                sum_w <= command_w + command_w / 100,
                "above the command: {sum_w} W at delay_s {delay_s}, phase {phase}"
            );
        }
        network.assert_power(3..6, command_w);
    }
}

#[test]
fn setpoint_that_reaches_both_sides_of_a_split_is_delivered_only_once() {
    // The island has half of the earlier command, and all of the later.
    for delay_s in [1.6, 2.0] {
        assert_split_stays_below_command(10.0, 3, -6_000_000, 3_000_000, delay_s);
    }
}

#[test]
fn reversal_that_reaches_both_sides_of_a_split_is_delivered_only_once() {
    // The island has a small share of the earlier command, and a large one of the later.
    for delay_s in [0.5, 1.0, 1.5, 2.0] {
        assert_split_stays_below_command(0.3, 1, -COMMAND_W, COMMAND_W, delay_s);
    }
}

#[test]
fn setpoint_that_closely_follows_a_split_is_delivered_only_once() {
    for delay_s in [0.5, 1.0, 1.5] {
        assert_split_stays_below_command(10.0, 3, -6_000_000, 3_000_000, delay_s);
    }
}

#[test]
fn small_island_whose_balancing_exceeds_the_command_stops_before_its_takeover() {
    assert_split_stays_below_command(10.0, 1, COMMAND_W, COMMAND_W, 0.0);
}

#[test]
fn island_whose_balancing_flow_exceeds_the_command_is_absorbed() {
    assert_split_stays_below_command(10.0, 3, COMMAND_W, COMMAND_W, 0.0);
}

fn retire_site(network: &mut Network, index: usize) {
    let mut manifest = network.hosts[index].node.get_manifest().clone();
    let member = &mut manifest.member;
    member.earlier_nameplate = Some(member.nameplate);
    (member.nameplate.max_charge, member.nameplate.max_discharge) = (Power::ZERO, Power::ZERO);
    member.is_retiring = true;
    network.hosts[index].observer.output = Some(ServiceOutput::ApplyManifest(Box::new(manifest)));
}

#[test]
fn retiring_site_hands_over_its_balancing_flow_in_a_ramp() {
    for (index, phase) in [(1, 0), (4, 0), (4, 1), (4, 2)] {
        let mut network = start_ring(1, 10.0);
        network.run_for(0.25 * f64::from(phase));
        assert!(network.hosts[index].power.0.abs() > COMMAND_W / 2);
        retire_site(&mut network, index);
        for _ in 0..100 {
            network.run_for(0.05);
            let sum_w = sum_power_w(&network);
            // A sample may fall between two sites' writes of one step of the ramp, which is about 30 kW.
            assert!(
                (sum_w - COMMAND_W).abs() < COMMAND_W / 20,
                "{sum_w} W, expected {COMMAND_W} W"
            );
        }
        assert_eq!(network.hosts[index].power, Power::ZERO);
    }
}

#[test]
fn power_of_a_retiring_site_never_rises_or_resumes() {
    for commands_w in [[3_000_000, 6_000_000], [-COMMAND_W, COMMAND_W]] {
        let mut network = start_ring(1, 0.0);
        retire_site(&mut network, 3);
        let mut previous_w = network.hosts[3].power.0;
        for (sequence, command_w) in (2..).zip(commands_w) {
            network.submit_setpoint(6, network.build_setpoint(sequence, command_w, 60_000));
            for _ in 0..30 {
                network.run_for(0.01);
                let power_w = network.hosts[3].power.0;
                assert!(
                    (0..=previous_w).contains(&power_w),
                    "{power_w} W after {previous_w} W"
                );
                previous_w = power_w;
            }
        }
    }
}

#[test]
fn exit_of_a_drained_site_moves_no_power() {
    let mut network = start_complete_graph(1, [0.0; 6]);
    network.hosts[3]
        .node
        .get_controller_mut()
        .unwrap()
        .set_drained(true);
    network.run_for(20.0);
    assert!(
        network.hosts[3]
            .node
            .get_controller_mut()
            .unwrap()
            .is_drained()
    );
    network.hosts[3].is_paused = true;
    for _ in 0..1_000 {
        network.run_for(0.005);
        network.assert_power(0..6, COMMAND_W);
    }
    assert_eq!(network.get_site_count(6), Some(5));
}

#[test]
fn sites_with_different_periods_in_their_manifests_keep_the_power_while_they_balance() {
    for period_ms in [300, 2_000] {
        let mut network = start_ring(1, 10.0);
        network.manifest.parameters.epoch_period_ms = period_ms;
        let manifests = Vec::from_iter(network.manifest.build_node_manifests());
        for (index, manifest) in manifests.into_iter().enumerate().rev() {
            network.hosts[index].observer.output =
                Some(ServiceOutput::ApplyManifest(Box::new(manifest)));
            for _ in 0..100 {
                network.run_for(0.02);
                assert!((sum_power_w(&network) - COMMAND_W).abs() <= COMMAND_W / 100);
            }
        }
        for host in &network.hosts[..6] {
            let initiated_count = host.node.get_counters().epochs_initiated;
            assert!(
                initiated_count <= 2,
                "a site has started {initiated_count} epochs"
            );
        }
    }
}
