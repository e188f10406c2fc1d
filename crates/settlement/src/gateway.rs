//! A gateway's part in settlement: the sum over all groups, and checkpoints of sites that reach no
//! other site. It cannot open those. It holds them in memory, with a copy at every other gateway.

use crate::clearing::FleetSum;
use crate::link::MAX_CHECKPOINT_LENGTH;
use crate::wire::Message;
use crate::{decode, encode};
use nexbridge_types::manifest::MAX_LINK_COUNT;
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{Channel, Instant, NodeId, Service, ServiceEvent, ServiceOutput};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Nobody acknowledges a checkpoint, so the copies must outlast a burst of loss.
const RETURN_COUNT: u8 = 6;
const RETURN_PERIOD: Duration = Duration::from_millis(400);
const MAX_SLOT_COUNT: usize = MAX_GATEWAY_COUNT as usize * MAX_LINK_COUNT;

#[derive(Default)]
struct HeldCheckpoints {
    /// The newest from the sender's current process.
    current: Option<Vec<u8>>,
    /// The newest from an earlier one.
    earlier: Option<Vec<u8>>,
    /// The time of the next copy of `earlier` to the sender, and the number of copies left.
    next_return: Option<(Instant, u8)>,
}

pub struct GatewaySettlement {
    fleet_sum: FleetSum,
    /// By sender and owner. They differ if another gateway has sent the checkpoint.
    held: BTreeMap<(NodeId, NodeId), HeldCheckpoints>,
    other_gateways: BTreeSet<NodeId>,
    outputs: VecDeque<ServiceOutput>,
}

impl GatewaySettlement {
    /// `seed` must be secret, and must differ for every start.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            fleet_sum: FleetSum::new(seed),
            held: BTreeMap::new(),
            other_gateways: BTreeSet::new(),
            outputs: VecDeque::new(),
        }
    }

    fn handle_message(&mut self, now: Instant, peer: NodeId, message: Message) {
        match message {
            Message::Checkpoint(sealed) if sealed.len() <= MAX_CHECKPOINT_LENGTH => {
                let payload = encode(&Message::RelayedCheckpoint(peer.0, sealed.clone()));
                let copies = (self.other_gateways.iter()).map(|&peer| ServiceOutput::Send {
                    peer,
                    payload: payload.clone(),
                });
                self.outputs.extend(copies);
                self.held.entry((peer, peer)).or_default().current = Some(sealed);
            }
            Message::RelayedCheckpoint(owner, sealed) if is_valid_copy(peer, &sealed) => {
                if let Some(held) = self.find_slot(peer, NodeId(owner)) {
                    held.current = Some(sealed);
                }
            }
            Message::ReturnedCheckpoint(owner, sealed) if is_valid_copy(peer, &sealed) => {
                if let Some(held) = self.find_slot(NodeId(owner), NodeId(owner)) {
                    held.earlier.get_or_insert(sealed);
                    held.next_return.get_or_insert((now, RETURN_COUNT));
                }
            }
            _ => {}
        }
    }

    /// `None` for a new slot beyond what the gateways' links can need.
    fn find_slot(&mut self, sender: NodeId, owner: NodeId) -> Option<&mut HeldCheckpoints> {
        let key = (sender, owner);
        (self.held.len() < MAX_SLOT_COUNT || self.held.contains_key(&key))
            .then(|| self.held.entry(key).or_default())
    }

    fn queue_returns(&mut self, now: Instant) {
        for (&(peer, owner), held) in &mut self.held {
            if let Some((_, count)) = held.next_return.take_if(|(time, _)| now >= *time)
                && let Some(sealed) = held.earlier.clone()
            {
                held.next_return = (count > 1).then_some((now + RETURN_PERIOD, count - 1));
                let payload = encode(&match peer == owner {
                    true => Message::Checkpoint(sealed),
                    false => Message::ReturnedCheckpoint(owner.0, sealed),
                });
                self.outputs
                    .push_back(ServiceOutput::Send { peer, payload });
            }
        }
    }
}

fn is_valid_copy(sender: NodeId, sealed: &[u8]) -> bool {
    sender.is_gateway() && sealed.len() <= MAX_CHECKPOINT_LENGTH
}

impl Service for GatewaySettlement {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.fleet_sum.handle_event(now, event);
        match event {
            ServiceEvent::LinkUp {
                peer,
                is_new_session: true,
            } => {
                self.other_gateways
                    .extend(Some(*peer).filter(|id| id.is_gateway()));
                let slots = self.held.iter_mut();
                for (_, held) in slots.filter(|((sender, _), _)| sender == peer) {
                    held.earlier = held.current.take().or(held.earlier.take());
                    held.next_return = Some((now, RETURN_COUNT));
                }
            }
            ServiceEvent::Message { peer, payload } => {
                if let Some(message) = decode(payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.queue_returns(now);
        (self.outputs.pop_front()).or_else(|| self.fleet_sum.poll_output(now))
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let return_times = (self.held.values()).filter_map(|held| Some(held.next_return?.0));
        return_times.chain(self.fleet_sum.poll_timeout()).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SITE: NodeId = NodeId(7);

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
        let mut gateway = GatewaySettlement::new([0; 32]);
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
        let [mut entry, mut other, mut restarted] = [[0; 32]; 3].map(GatewaySettlement::new);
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
}
