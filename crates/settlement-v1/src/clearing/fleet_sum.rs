//! Sums the discrepancy over groups of sites that only gateways join.
//!
//! Gateways hold no records, so each such group clears in an epoch of its own. This second epoch runs
//! on all links and yields only totals. It starts only on demand, and a failure is not retried,
//! because the next interval's correction includes this one's.

use super::lanes::{Lanes, Resolution, build_sum_settings};
use super::{AttemptId, Clearing, Role};
use crate::wire::{ClearingMessage, Message};
use crate::{Interval, SiteId, decode, encode};
use nexbridge_types::{Channel, Instant, NodeId, Service, ServiceEvent, ServiceOutput};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// How long a node keeps an attempt and its totals.
const STATE_LIFETIME: Duration = Duration::from_secs(10);
/// How long an attempt waits for a link that it has committed to.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);

/// One node's part in the sum. As a [`Service`], which is a gateway's part, it contributes zero.
pub struct FleetSum {
    rng: ChaCha20Rng,
    up_peers: BTreeSet<SiteId>,
    epoch: Clearing,
    totals: Option<(Interval, Lanes)>,
    expires_at: Option<Instant>,
    outputs: VecDeque<ServiceOutput>,
}

impl FleetSum {
    /// `seed` must be secret, and must differ for every start.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha20Rng::from_seed(seed),
            up_peers: BTreeSet::new(),
            epoch: Clearing::default(),
            totals: None,
            expires_at: None,
            outputs: VecDeque::new(),
        }
    }

    pub(crate) fn handle_link_event(&mut self, now: Instant, event: &ServiceEvent) {
        match *event {
            ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => {
                self.up_peers.insert(peer.0);
                self.epoch.handle_link_recovery(peer.0);
                if is_new_session {
                    (self.epoch).handle_link_failure(now, peer.0, &mut self.rng);
                }
            }
            ServiceEvent::LinkDown { peer } => {
                self.up_peers.remove(&peer.0);
                (self.epoch).handle_link_failure(now + RECOVERY_TIMEOUT, peer.0, &mut self.rng);
            }
            _ => {}
        }
    }

    /// `input` is `None` while this node has nothing to contribute to the message's interval. The
    /// peer then repeats its offer.
    pub(crate) fn handle_message(
        &mut self,
        now: Instant,
        peer: SiteId,
        message: &ClearingMessage,
        input: Option<Lanes>,
    ) {
        if self.epoch.is_invitation(message) {
            let Some(input) = input else { return };
            self.enter_attempt(now, (message.attempt, false), input);
        }
        (self.epoch).handle_message(now, peer, message, &mut self.rng);
        self.advance_attempt(now);
    }

    /// Starts the sum unless this node already takes part in one for `interval`.
    pub(crate) fn start_sum(&mut self, now: Instant, interval: Interval, input: Lanes) {
        let known = self.epoch.get_attempt_id().max(self.epoch.abandoned);
        if known.is_none_or(|id| id.interval < interval) {
            let id = (self.epoch).build_attempt_id(interval, Role::Fallback, &mut self.rng);
            self.enter_attempt(now, (id, true), input);
            self.advance_attempt(now);
        }
    }

    pub(crate) fn get_totals(&self, interval: Interval) -> Option<Lanes> {
        let (index, totals) = self.totals?;
        (index == interval).then_some(totals)
    }

    fn enter_attempt(&mut self, now: Instant, attempt: (AttemptId, bool), input: Lanes) {
        let input = Lanes {
            credit_wh: 0,
            debit_wh: 0,
            correction_wh: 0,
            new_discrepancy_wh: 0,
            rating_w: 0,
            ..input
        };
        let peers = self.up_peers.iter().map(|peer| (*peer, true)).collect();
        let (settings, rng) = (build_sum_settings(), &mut self.rng);
        (self.epoch).enter_attempt(now, attempt, (input, peers), settings, rng);
        self.expires_at = Some(now + STATE_LIFETIME);
    }

    fn advance_attempt(&mut self, now: Instant) {
        if self.expires_at.take_if(|time| now >= *time).is_some() {
            (self.epoch, self.totals) = (Clearing::default(), None);
        }
        if self.epoch.needs_restart(now) {
            self.epoch.abandon_attempt();
        }
        let resolve = |_, totals| Some(Resolution::without_correction(totals));
        if let Some(finished) = self.epoch.advance_attempt(now, resolve, &mut self.rng) {
            self.totals = Some((finished.attempt.id.interval, finished.resolution.totals));
        }
        let messages = self.epoch.messages.drain(..);
        (self.outputs).extend(messages.map(|(peer, message)| ServiceOutput::Send {
            peer: NodeId(peer),
            payload: encode(&Message::FleetSum(message)),
        }));
    }
}

impl Service for FleetSum {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.handle_link_event(now, event);
        if let ServiceEvent::Message { peer, payload } = event
            && let Some(Message::FleetSum(message)) = decode(payload)
        {
            self.handle_message(now, peer.0, &message, Some(Lanes::default()));
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        if self.outputs.is_empty() && self.expires_at.is_some() {
            self.advance_attempt(now);
        }
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        (self.epoch.poll_timeout().into_iter().chain(self.expires_at)).min()
    }
}
