//! How long epochs wait for sites that stall or have died.

use crate::network::Network;
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_push_sum::gather::GatherMessage;
use nexbridge_types::NodeId;
use std::sync::mpsc::channel;

const SITE_COUNT: u32 = 12;
const GATEWAY: usize = SITE_COUNT as usize;
const STALLING_SITE: usize = 6;

/// Runs one stall of `duration_s` and the 20 ms after it, and returns the number of sites in the gateway's lease.
fn run_stall(network: &mut Network, duration_s: f64) -> u32 {
    network.hosts[STALLING_SITE].is_paused = true;
    network.run_for(duration_s);
    network.hosts[STALLING_SITE].is_paused = false;
    network.run_for(0.02);
    network.get_site_count(GATEWAY).unwrap()
}

#[test]
fn starved_site_stays_counted_and_soon_reports_without_a_dead_neighbor() {
    let mut network = Network::start_dense(SITE_COUNT, 20);
    let durations_s = [0.65, 0.3, 0.55, 0.15, 0.7, 0.45];
    for duration_s in durations_s.repeat(3) {
        run_stall(&mut network, duration_s);
    }
    for duration_s in durations_s.repeat(10) {
        assert_eq!(run_stall(&mut network, duration_s), SITE_COUNT);
    }
    network.hosts[STALLING_SITE + 1].is_paused = true;
    let site_counts = durations_s.map(|duration_s| run_stall(&mut network, duration_s));
    assert_eq!(site_counts.last(), Some(&(SITE_COUNT - 1)));
}

/// Stops `site`, and returns whether site 6 resets that link in an epoch while it is still up.
fn is_reset_before_verdict(network: &mut Network, site: usize) -> bool {
    let (site_id, (sender, receiver)) = (NodeId(site as u32), channel());
    (network.hosts[6].node).set_plaintext_tap(Box::new(move |_, peer, direction, plaintext| {
        let mut frames = &plaintext[LinkHeader::LENGTH..];
        while peer == site_id && direction == Direction::Sent && !frames.is_empty() {
            if let Ok(Frame::Epoch(frame)) = Frame::decode(&mut frames)
                && matches!(frame.message, GatherMessage::Reset(_))
            {
                sender.send(()).ok();
            }
        }
    }));
    network.hosts[site].is_paused = true;
    let has_reset = (0..1_000).any(|_| {
        network.run_for(0.005);
        receiver.try_recv().is_ok()
    });
    assert!(has_reset, "the link to site {site} is not reset");
    let links = network.hosts[6].node.get_link_statuses();
    (links.iter()).any(|link| link.peer == site_id && link.is_up)
}

#[test]
fn slow_link_is_reset_before_its_verdict_only_during_a_series_of_losses() {
    let mut network = Network::start_dense(30, 125);
    network.run_for(60.0);
    assert!(!is_reset_before_verdict(&mut network, 5));
    network.run_for(5.0);
    for site in [10, 12, 14, 16, 18, 20, 22, 24] {
        network.hosts[site].is_paused = true;
    }
    while network.get_site_count(6) != Some(21) {
        network.run_for(0.1);
        assert!(network.now.0 < 300_000_000, "no lease omits the 8 sites");
    }
    assert!(is_reset_before_verdict(&mut network, 7));
    network.run_for(20.0);
    assert!(!is_reset_before_verdict(&mut network, 8));
}
