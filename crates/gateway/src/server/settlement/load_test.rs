//! Measures the work of three pools on real disks for the receipts of a large fleet.

use super::disk::DiskStore;
use nexbridge_settlement::gateway::Pool;
use nexbridge_settlement::transport::{Event, Uplink};
use nexbridge_settlement::{Amount, LinkCommitment, Opening, Receipt, SealedStatement};
use nexbridge_types::*;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(20);

/// Each site talks to one gateway directly, and has records with six others. The gateways' clock
/// advances by one tick per step, and each step takes 256 messages from sites, as in the real process.
#[test]
#[ignore = "a measurement: NEXBRIDGE_SITE_COUNT=100000 cargo test --release -p nexbridge-gateway load_test -- --ignored --nocapture"]
fn measure_work_per_interval() {
    let site_count: u32 =
        std::env::var("NEXBRIDGE_SITE_COUNT").map_or(4_000, |text| text.parse().unwrap());
    let secret = nexbridge_fixtures::OPERATOR_SECRET;
    let mut manifest = nexbridge_fixtures::build_manifest(site_count);
    manifest.parameters.gateway_keys = vec![secret.derive_public_keys().signing; 3];
    let manifest = Arc::new(manifest);
    let gateways = [0, 1, 2].map(NodeId::from_gateway_index);
    let directory = tempfile::tempdir().unwrap();
    let mut now = Instant(0);
    let mut pools = gateways.map(|id| {
        let store = DiskStore::open(&directory.path().join(id.to_string())).unwrap();
        let mut pool =
            Pool::new(now, manifest.clone(), id, &secret, [id.0 as u8; 32], store).unwrap();
        pool.set_thread_count(super::worker::choose_thread_count());
        for peer in gateways.into_iter().filter(|peer| *peer != id) {
            pool.process_event(
                now,
                &ServiceEvent::LinkUp {
                    peer,
                    is_new_session: true,
                },
            )
            .unwrap();
        }
        pool
    });
    let mut site_queues: [VecDeque<ServiceEvent>; 3] = Default::default();
    let mut gateway_queues: [Vec<ServiceEvent>; 3] = Default::default();
    let mut uplinks = Vec::from_iter((0..site_count).map(|site| {
        let peer = gateways[site as usize % 3];
        let excerpt = NodeManifest {
            parameters: manifest.parameters.clone(),
            member: manifest.members[site as usize].clone(),
            neighbors: vec![manifest.find_member(peer).unwrap().clone()],
        };
        let mut uplink = Uplink::new(&excerpt, *blake3::hash(&site.to_le_bytes()).as_bytes());
        uplink.handle_event(
            now,
            &ServiceEvent::LinkUp {
                peer,
                is_new_session: true,
            },
        );
        // The gateway's distance of 0.
        uplink.handle_event(
            now,
            &ServiceEvent::Message {
                peer,
                payload: vec![1, 0, 0],
            },
        );
        uplink
    }));
    // A log starts only after a site has shown that there was none.
    for (index, (pool, uplink)) in pools.iter_mut().zip(&mut uplinks).enumerate() {
        uplink.set_history(now, None, &[]);
        let event = ServiceEvent::LinkUp {
            peer: NodeId(index as u32),
            is_new_session: true,
        };
        pool.process_event(now, &event).unwrap();
    }
    let commitment = Opening::new(Amount::ZERO, &[1; 16]).compute_commitment();

    for sequence in 0..4u32 {
        let (mut busy_times, mut max_step_time) = ([Duration::ZERO; 3], Duration::ZERO);
        let (mut acknowledged_count, mut matched_count, mut step_count) = (0, 0, 0);
        let mut is_submitted = false;
        while acknowledged_count < site_count {
            now += TICK;
            step_count += u32::from(is_submitted);
            if !is_submitted
                && pools
                    .iter()
                    .all(|pool| pool.get_status(now).next_interval == Some(sequence))
            {
                is_submitted = true;
                for (site, uplink) in (0..site_count).zip(&mut uplinks) {
                    let offsets = [1, 97, site_count / 3]
                        .into_iter()
                        .flat_map(|offset| [offset, site_count - offset]);
                    let mut peers = Vec::from_iter(
                        offsets
                            .map(|offset| NodeId((site + offset) % site_count))
                            .filter(|_| sequence > 0),
                    );
                    peers.sort_unstable();
                    let receipt = Receipt {
                        fleet_id: manifest.parameters.fleet_id,
                        site: NodeId(site),
                        sequence,
                        intervals: sequence.saturating_sub(1)..sequence,
                        links: peers
                            .into_iter()
                            .map(|peer| LinkCommitment { peer, commitment })
                            .collect(),
                        residual: commitment,
                        statement: SealedStatement {
                            salt: [0; 16],
                            ciphertext: vec![0; 380],
                        },
                        is_final: false,
                        period_opening: None,
                    };
                    uplink.submit_receipt(now, Signed::new(receipt, &secret));
                    while let Some(ServiceOutput::SendReliable { payload, .. }) =
                        uplink.poll_output(now)
                    {
                        site_queues[site as usize % 3].push_back(ServiceEvent::Message {
                            peer: NodeId(site),
                            payload,
                        });
                    }
                }
            }
            let inputs = std::mem::take(&mut gateway_queues);
            for (index, (pool, mut events)) in pools.iter_mut().zip(inputs).enumerate() {
                let fleet_time = Some(FleetTime(u64::from(sequence) * 60_000));
                events.push(ServiceEvent::Round(RoundReport {
                    fleet_time,
                    site_count,
                    ..RoundReport::default()
                }));
                events.extend(std::iter::from_fn(|| site_queues[index].pop_front()).take(256));
                let started_at = std::time::Instant::now();
                events
                    .iter()
                    .for_each(|event| pool.process_event(now, event).unwrap());
                pool.run_step(now).unwrap();
                busy_times[index] += started_at.elapsed();
                max_step_time = max_step_time.max(started_at.elapsed());
                while let Some(
                    ServiceOutput::Send { peer, payload }
                    | ServiceOutput::SendReliable { peer, payload },
                ) = pool.take_output()
                {
                    let event = ServiceEvent::Message {
                        peer: gateways[index],
                        payload,
                    };
                    if let Some(receiver) = peer.get_gateway_index() {
                        gateway_queues[usize::from(receiver)].push(event);
                        gateway_queues[index].push(ServiceEvent::Drained { peer });
                        continue;
                    }
                    let uplink = &mut uplinks[peer.0 as usize];
                    uplink.handle_event(now, &event);
                    if sequence == 0 && !is_submitted {
                        while let Some(ServiceOutput::SendReliable { payload, .. }) =
                            uplink.poll_output(now)
                        {
                            site_queues[index].push_back(ServiceEvent::Message { peer, payload });
                        }
                    }
                    let mut events = std::iter::from_fn(|| uplink.poll_event());
                    if let Some(Event::Acknowledged { receipt, .. }) =
                        events.find(|event| matches!(event, Event::Acknowledged { .. }))
                    {
                        acknowledged_count += 1;
                        matched_count += receipt.acknowledgement.value.matched_links.count_ones();
                    }
                }
            }
        }
        assert_eq!(matched_count, if sequence > 0 { 6 * site_count } else { 0 });
        let file_length = directory
            .path()
            .join("g0/pool.sqlite")
            .metadata()
            .unwrap()
            .len();
        println!(
            "sequence {sequence}: busy {busy_times:.2?}, longest step {max_step_time:.0?}, {step_count} steps, {file_length} bytes"
        );
    }
}
