//! One site's part in one clearing: it mixes its balance, and signs each link's net transfer.
//!
//! Nothing here can make a bill wrong. Whatever the signed links leave of the balance is the residual.

use super::masks::{build_mix_settings, to_amount, to_lanes};
use super::wire::{ClearingMessage, ClearingStep};
use crate::{
    Amount, BlindingSeed, ClearingTimes, FleetId, Header, Interval, LinkCommitment, LinkRecord,
    RecordSecret,
};
use ed25519_dalek::{Signature, Signer, SigningKey};
use nexbridge_push_sum::mixing::{MixMessage, Mixer};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{Instant, NodeId, NodeManifest, ServiceOutput, Signed};
use rand::Rng;
use std::collections::VecDeque;
use std::time::Duration;

pub const EXCHANGE_COUNT: u8 = 13;
/// How long a site waits for a link's next message. It covers several retransmissions on a mobile link.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(4);
/// From the last exchange, so that no peer can delay a receipt beyond the gateways' deadline.
const SIGNATURE_TIMEOUT: Duration = Duration::from_secs(6);

/// A link whose record both ends have signed.
pub(super) struct SignedLink {
    pub link: LinkCommitment,
    pub secret: RecordSecret,
    pub peer_signature: Signature,
}

struct Link {
    peer: NodeId,
    peer_key: SignerKey,
    heard_at: Instant,
    own_seed: BlindingSeed,
    /// Arrives with the peer's final sum.
    peer_seed: Option<BlindingSeed>,
    /// Set when this site signs.
    record: Option<(LinkCommitment, RecordSecret)>,
    /// Not yet verified.
    peer_signature: Option<Signature>,
}

pub(super) struct Clearing {
    fleet_id: FleetId,
    site: NodeId,
    interval: Interval,
    mixer: Mixer<2>,
    links: Vec<Link>,
    /// The time of the next exchange, or after the last one, the timeout for signatures.
    deadline: Instant,
    times: ClearingTimes,
    /// The clearing does not end earlier, so that the fleet's receipts arrive at an even rate.
    filing_time: Instant,
    outputs: VecDeque<ServiceOutput>,
}

impl Clearing {
    /// `balance` is the site's position in the intervals of `headers`.
    pub fn new(
        now: Instant,
        manifest: &NodeManifest,
        headers: &[Header],
        balance: Amount,
        rng: &mut impl Rng,
    ) -> Self {
        let links: Vec<_> = (manifest.neighbors.iter())
            .filter(|neighbor| !neighbor.id.is_gateway())
            .map(|neighbor| Link {
                peer: neighbor.id,
                peer_key: neighbor.keys.signing,
                heard_at: now,
                own_seed: rng.random(),
                peer_seed: None,
                record: None,
                peer_signature: None,
            })
            .collect();
        let settings = build_mix_settings(manifest, headers);
        let times = ClearingTimes::new(&manifest.parameters);
        Self {
            fleet_id: manifest.parameters.fleet_id,
            site: manifest.member.id,
            interval: headers.last().expect("a clearing has a header").interval,
            mixer: Mixer::new(to_lanes(balance), links.len(), settings),
            links,
            // With random phases, mass waits half a period per hop instead of a whole one, and sites that
            // share a host do not send and sign at the same time.
            deadline: now + rng.random_range(Duration::ZERO..times.exchange_period),
            times,
            filing_time: now + rng.random_range(times.get_filing_window()),
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_message(&mut self, now: Instant, peer: NodeId, message: ClearingMessage) {
        let Some(index) = self.links.iter().position(|link| link.peer == peer) else {
            return;
        };
        let link = &mut self.links[index];
        if message.interval != self.interval {
            return;
        }
        link.heard_at = now;
        let (exchange_count, sum) = match message.step {
            ClearingStep::Signature(signature) => return link.peer_signature = Some(signature),
            // The final sum fixes the link's transfer.
            _ if link.peer_seed.is_some() => return,
            ClearingStep::Reset => return self.mixer.reset_link(index),
            ClearingStep::RunningSum {
                exchange_count,
                sum,
            } => (exchange_count.min(EXCHANGE_COUNT - 1), sum),
            ClearingStep::FinalSum { sum, seed } => {
                link.peer_seed = Some(seed);
                (EXCHANGE_COUNT, sum)
            }
        };
        let message = MixMessage::RunningSum {
            exchange_count,
            lanes: to_lanes(sum),
        };
        self.mixer.handle_message(index, message);
    }

    /// Does all work that is due. Returns whether the clearing has ended.
    pub fn advance(&mut self, now: Instant, key: &SigningKey, rng: &mut impl Rng) -> bool {
        if self.is_mixing() && now >= self.deadline {
            self.run_exchange(now, rng);
        }
        if self.is_mixing() {
            return false;
        }
        for index in 0..self.links.len() {
            self.sign_link(index, key);
        }
        now >= self.get_deadline()
    }

    pub fn poll_output(&mut self) -> Option<ServiceOutput> {
        self.outputs.pop_front()
    }

    pub fn get_deadline(&self) -> Instant {
        if self.is_mixing() {
            return self.deadline;
        }
        let open_links = self.links.iter().enumerate().filter(|(index, link)| {
            !self.mixer.is_link_reset(*index)
                && (link.record.is_none() || link.peer_signature.is_none())
        });
        let timeouts = open_links.map(|(_, link)| link.heard_at + MESSAGE_TIMEOUT);
        (timeouts.max().unwrap_or_default().min(self.deadline)).max(self.filing_time)
    }

    /// Omits each link without the peer's signature of the same record.
    pub fn list_signed_links(&self) -> Vec<SignedLink> {
        let verify_link = |link: &Link| {
            let (commitment, secret) = link.record?;
            let signed = Signed {
                value: self.build_record(commitment),
                signature: link.peer_signature?,
            };
            signed.is_signed_by(&link.peer_key).then_some(SignedLink {
                link: commitment,
                secret,
                peer_signature: signed.signature,
            })
        };
        self.links.iter().filter_map(verify_link).collect()
    }

    fn is_mixing(&self) -> bool {
        self.mixer.get_exchange_count() < EXCHANGE_COUNT
    }

    fn run_exchange(&mut self, now: Instant, rng: &mut impl Rng) {
        self.mixer.run_exchange(rng);
        let is_mixing = self.is_mixing();
        self.deadline = now
            + if is_mixing {
                self.times.exchange_period
            } else {
                SIGNATURE_TIMEOUT
            };
        if self.mixer.get_exchange_count() == EXCHANGE_COUNT - 1 {
            self.deadline += rng.random_range(Duration::ZERO..self.times.max_last_exchange_delay);
        }
        for index in 0..self.links.len() {
            let step = match self.mixer.get_message(index) {
                MixMessage::Reset => ClearingStep::Reset,
                MixMessage::RunningSum {
                    exchange_count,
                    lanes,
                } if is_mixing => ClearingStep::RunningSum {
                    exchange_count,
                    sum: to_amount(lanes),
                },
                MixMessage::RunningSum { lanes, .. } => ClearingStep::FinalSum {
                    sum: to_amount(lanes),
                    seed: self.links[index].own_seed,
                },
            };
            self.send_step(index, step);
        }
    }

    fn sign_link(&mut self, index: usize, key: &SigningKey) {
        let link = &mut self.links[index];
        let (None, Some(peer_seed)) = (link.record, link.peer_seed) else {
            return;
        };
        if self.mixer.is_link_reset(index) {
            return;
        }
        let secret = RecordSecret {
            amount: to_amount(self.mixer.get_net_transfer(index)),
            blinding_seed: std::array::from_fn(|byte| link.own_seed[byte] ^ peer_seed[byte]),
        };
        let commitment = LinkCommitment {
            peer: link.peer,
            commitment: (secret.to_link_opening(self.site, link.peer)).compute_commitment(),
        };
        link.record = Some((commitment, secret));
        let signature = key.sign(&self.build_record(commitment).to_signed_bytes());
        self.send_step(index, ClearingStep::Signature(signature));
    }

    fn build_record(&self, link: LinkCommitment) -> LinkRecord {
        LinkRecord::new(self.fleet_id, self.site, self.interval, link)
    }

    fn send_step(&mut self, index: usize, step: ClearingStep) {
        let (peer, interval) = (self.links[index].peer, self.interval);
        let payload = ClearingMessage { interval, step }.to_payload();
        self.outputs.push_back(match step {
            ClearingStep::RunningSum { .. } | ClearingStep::Reset => {
                ServiceOutput::Send { peer, payload }
            }
            ClearingStep::FinalSum { .. } | ClearingStep::Signature(_) => {
                ServiceOutput::SendReliable { peer, payload }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Member, SecretKey};
    use rand::SeedableRng;

    /// Returns the number of exchanges in which a site sends a share to its first neighbor, if only
    /// `active_peer_count` of its three neighbors take part.
    fn count_shares(active_peer_count: usize) -> usize {
        let keys = SecretKey::from_bytes([1; 32]).derive_public_keys();
        let build_member = |id| Member::new(NodeId(id), keys, None, Default::default());
        let manifest = NodeManifest {
            parameters: Default::default(),
            member: build_member(0),
            neighbors: [1, 2, 3].map(build_member).into(),
        };
        let (now, mut rng) = (Instant(0), rand_chacha::ChaCha12Rng::seed_from_u64(1));
        let headers = [Header::default()];
        let mut clearing = Clearing::new(now, &manifest, &headers, Amount::default(), &mut rng);
        let exchanges = (1..=EXCHANGE_COUNT).filter(|&exchange_count| {
            for peer in &manifest.neighbors[..active_peer_count] {
                let step = ClearingStep::RunningSum {
                    exchange_count,
                    sum: Amount::default(),
                };
                clearing.handle_message(now, peer.id, ClearingMessage { interval: 0, step });
            }
            clearing.run_exchange(now, &mut rng);
            clearing.mixer.get_message(0) != MixMessage::Reset
        });
        exchanges.count()
    }

    #[test]
    fn site_sends_no_share_once_all_other_links_are_reset() {
        assert_eq!(count_shares(1), 5);
        assert_eq!(count_shares(2), usize::from(EXCHANGE_COUNT));
    }
}
