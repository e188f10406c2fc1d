//! A gateway's part in settlement: the sum over all groups, and checkpoints of sites that reach no
//! other site. It holds them in memory only, and cannot open them.

use crate::clearing::FleetSum;
use crate::link::MAX_CHECKPOINT_LENGTH;
use crate::wire::Message;
use crate::{decode, encode};
use nexbridge_types::{Channel, Instant, NodeId, Service, ServiceEvent, ServiceOutput};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A site does not acknowledge its checkpoint, so the copies must outlast a burst of loss.
const RETURN_COUNT: u8 = 6;
const RETURN_PERIOD: Duration = Duration::from_millis(400);

#[derive(Default)]
struct HeldCheckpoints {
    /// The newest from the site's current process.
    current: Option<Vec<u8>>,
    /// The newest from an earlier one.
    earlier: Option<Vec<u8>>,
    /// The time of the next copy of `earlier` to the site, and the number of copies left.
    next_return: Option<(Instant, u8)>,
}

pub struct GatewaySettlement {
    fleet_sum: FleetSum,
    held: BTreeMap<NodeId, HeldCheckpoints>,
    outputs: VecDeque<ServiceOutput>,
}

impl GatewaySettlement {
    /// `seed` must be secret, and must differ for every start.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            fleet_sum: FleetSum::new(seed),
            held: BTreeMap::new(),
            outputs: VecDeque::new(),
        }
    }

    fn queue_returns(&mut self, now: Instant) {
        for (peer, held) in &mut self.held {
            if let Some((_, count)) = held.next_return.take_if(|(time, _)| now >= *time)
                && let Some(sealed) = held.earlier.clone()
            {
                held.next_return = (count > 1).then_some((now + RETURN_PERIOD, count - 1));
                let (peer, payload) = (*peer, encode(&Message::Checkpoint(sealed)));
                self.outputs
                    .push_back(ServiceOutput::Send { peer, payload });
            }
        }
    }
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
                if let Some(held) = self.held.get_mut(peer) {
                    held.earlier = held.current.take().or(held.earlier.take());
                    held.next_return = Some((now, RETURN_COUNT));
                }
            }
            ServiceEvent::Message { peer, payload } => {
                if let Some(Message::Checkpoint(sealed)) = decode(payload)
                    && sealed.len() <= MAX_CHECKPOINT_LENGTH
                {
                    self.held.entry(*peer).or_default().current = Some(sealed);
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

    #[test]
    fn restarted_site_gets_its_last_checkpoint_although_it_sends_new_ones() {
        let (mut gateway, peer) = (GatewaySettlement::new([0; 32]), NodeId(7));
        let build_payload = |sealed: &[u8]| encode(&Message::Checkpoint(sealed.to_vec()));
        let build_message = |sealed: &[u8]| ServiceEvent::Message {
            peer,
            payload: build_payload(sealed),
        };
        let restart = ServiceEvent::LinkUp {
            peer,
            is_new_session: true,
        };
        let too_long = build_message(&[0; MAX_CHECKPOINT_LENGTH + 1]);
        let [first, last, new] = [[1], [2], [3]].map(|sealed| build_message(&sealed));
        for event in [&restart, &first, &last, &too_long, &restart, &restart, &new] {
            gateway.handle_event(Instant(0), event);
        }
        let mut payloads = Vec::new();
        while let Some(now) = gateway.poll_timeout() {
            while let Some(ServiceOutput::Send { payload, .. }) = gateway.poll_output(now) {
                payloads.push(payload);
            }
        }
        assert_eq!(payloads, vec![build_payload(&[2]); RETURN_COUNT.into()]);
    }
}
