//! How long epochs wait for a dead site on a slow link.

use crate::network::Network;
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_push_sum::gather::GatherMessage;
use nexbridge_types::NodeId;
use std::sync::mpsc::channel;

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
