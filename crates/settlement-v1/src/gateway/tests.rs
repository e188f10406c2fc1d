use super::*;

const SITE: NodeId = NodeId(7);

fn start_gateway(stored: Vec<u8>) -> GatewaySettlement {
    GatewaySettlement::new([0; 32], CheckpointSnapshot::new(stored))
}

fn build_restart(peer: NodeId) -> ServiceEvent {
    ServiceEvent::LinkUp {
        peer,
        is_new_session: true,
    }
}

fn build_checkpoint(sealed: &[u8]) -> Vec<u8> {
    encode(&Message::Checkpoint(sealed.to_vec()))
}

fn receive_payloads(gateway: &mut GatewaySettlement, peer: NodeId, payloads: Vec<Vec<u8>>) {
    for payload in payloads {
        gateway.handle_event(Instant(0), &ServiceEvent::Message { peer, payload });
    }
}

/// Everything that the gateway sends until it is idle. It must all be for `recipient`.
fn drain_payloads(gateway: &mut GatewaySettlement, recipient: NodeId) -> Vec<Vec<u8>> {
    let (mut payloads, mut time) = (Vec::new(), Some(Instant(0)));
    while let Some(now) = time {
        while let Some(ServiceOutput::Send { peer, payload }) = gateway.poll_output(now) {
            assert_eq!(peer, recipient);
            payloads.push(payload);
        }
        time = gateway.poll_timeout();
    }
    payloads
}

#[test]
fn restarted_site_gets_its_last_checkpoint_although_it_sends_new_ones() {
    let mut gateway = start_gateway(Vec::new());
    let sent: [&[u8]; 3] = [&[1], &[2], &[0; MAX_CHECKPOINT_LENGTH + 1]];
    receive_payloads(&mut gateway, SITE, sent.map(build_checkpoint).into());
    for _ in 0..2 {
        gateway.handle_event(Instant(0), &build_restart(SITE));
    }
    receive_payloads(&mut gateway, SITE, vec![build_checkpoint(&[3])]);
    let expected = vec![build_checkpoint(&[2]); RETURN_COUNT.into()];
    assert_eq!(drain_payloads(&mut gateway, SITE), expected);
}

#[test]
fn checkpoint_survives_the_restart_of_the_site_and_its_gateway() {
    let [entry_id, other_id] = [0, 1].map(NodeId::from_gateway_index);
    let [mut entry, mut other, mut restarted] = [const { Vec::new() }; 3].map(start_gateway);
    entry.handle_event(Instant(0), &build_restart(other_id));
    receive_payloads(&mut entry, SITE, vec![build_checkpoint(&[1])]);
    receive_payloads(&mut other, entry_id, drain_payloads(&mut entry, other_id));
    other.handle_event(Instant(0), &build_restart(entry_id));
    let returned = drain_payloads(&mut other, entry_id);
    // A site cannot plant a checkpoint for another.
    receive_payloads(&mut restarted, NodeId(8), returned.clone());
    assert!(drain_payloads(&mut restarted, SITE).is_empty());
    receive_payloads(&mut restarted, other_id, returned);
    let expected = vec![build_checkpoint(&[1]); RETURN_COUNT.into()];
    assert_eq!(drain_payloads(&mut restarted, SITE), expected);
}

#[test]
fn restarted_gateway_returns_the_version_of_every_other_gateway() {
    // A gateway that was partitioned holds an older version. The site merges them.
    for versions in [[1, 2, 2], [2, 1, 2]] {
        let mut gateway = start_gateway(Vec::new());
        for (index, version) in (1..).zip(versions) {
            let payload = encode(&Message::ReturnedCheckpoint(SITE.0, vec![version]));
            receive_payloads(
                &mut gateway,
                NodeId::from_gateway_index(index),
                vec![payload],
            );
        }
        let expected =
            vec![[[1], [2]].map(|sealed| build_checkpoint(&sealed)); RETURN_COUNT.into()];
        assert_eq!(drain_payloads(&mut gateway, SITE), expected.concat());
    }
}

#[test]
fn stored_checkpoint_survives_the_restart_of_every_gateway() {
    let mut gateway = start_gateway(Vec::new());
    receive_payloads(&mut gateway, SITE, vec![build_checkpoint(&[1])]);
    let stored = gateway.get_snapshot().get_bytes();
    let truncated = stored[1..].to_vec();
    for (bytes, expected_count) in [(stored, RETURN_COUNT), (truncated, 0)] {
        let mut restarted = start_gateway(bytes);
        restarted.handle_event(Instant(0), &build_restart(SITE));
        let expected = vec![build_checkpoint(&[1]); expected_count.into()];
        assert_eq!(drain_payloads(&mut restarted, SITE), expected);
    }
}

#[test]
fn stored_checkpoint_does_not_replace_a_newer_copy_from_another_gateway() {
    let mut gateway = start_gateway(Vec::new());
    receive_payloads(&mut gateway, SITE, vec![build_checkpoint(&[1])]);
    // The gateway restarts from an old disk, and the site returns after the other gateway's copies.
    let mut restarted = start_gateway(gateway.get_snapshot().get_bytes());
    let returned = encode(&Message::ReturnedCheckpoint(SITE.0, vec![2]));
    let other_id = NodeId::from_gateway_index(1);
    receive_payloads(&mut restarted, other_id, vec![returned]);
    drain_payloads(&mut restarted, SITE);
    restarted.handle_event(Instant(0), &build_restart(SITE));
    let expected = vec![[[1], [2]].map(|sealed| build_checkpoint(&sealed)); RETURN_COUNT.into()];
    assert_eq!(drain_payloads(&mut restarted, SITE), expected.concat());
}
