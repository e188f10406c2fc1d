//! One site or gateway: its state, its timers and its local inputs.

mod clock;
mod flood_timing;
mod inlet;
mod integrity;
mod levels;
mod manifest;
mod neighbor;
mod pruning;
mod receive;
mod sealed;
mod services;
mod setpoints;
mod silences;
mod transmit;

#[cfg(feature = "frame-filter")]
pub use integrity::FrameFilter;
pub use transmit::Transmit;

use crate::bulk::BulkLink;
use crate::command::Command;
use crate::context::Context;
use crate::link::{Identity, Link, Liveness, MIN_LINK_TIMEOUT};
use crate::rounds::Rounds;
use crate::{Counters, EpochTap};
use neighbor::{Neighbor, build_link_sets, has_loss_bursts, has_slow_links};
use nexbridge_dispatch::{Controller, StatusNoise};
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::{
    BatteryReading, Channel, Instant, LevelRange, NodeId, NodeManifest, Power, SecretKey,
    ServiceEvent,
};
use rand::{CryptoRng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use std::collections::VecDeque;
use std::time::Duration;

/// A node that runs this long after its timer was due has been paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("the secret key does not match the public keys that the manifest lists for node {0}")]
pub struct KeyMismatchError(pub NodeId);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Sent,
    Received,
}

/// Observes the plaintext of every data datagram on this node's own links, with the peer's id.
pub type PlaintextTap = Box<dyn FnMut(Instant, NodeId, Direction, &[u8]) + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    pub peer: NodeId,
    pub is_up: bool,
    pub round_trip: Duration,
    /// In bytes, while the path drops longer datagrams.
    pub max_datagram_length: Option<usize>,
    /// From the newest handshake.
    pub peer_levels: Option<LevelRange>,
}

/// After any `handle_*` call, the caller runs [`Node::drive_services`], drains [`Node::poll_transmit`],
/// calls [`Node::poll_power`], and sets its timer to [`Node::poll_timeout`].
pub struct Node {
    manifest: NodeManifest,
    identity: Identity,
    /// `neighbors`, `peers` and `up_links` share one index, the link index.
    neighbors: Vec<Neighbor>,
    peers: Vec<NodeId>,
    up_links: Vec<bool>,
    inlet_link: Option<Box<BulkLink>>,
    sealed_messages: sealed::SealedMessages,
    rounds: Rounds,
    command: Command,
    flood_timing: flood_timing::FloodTiming,
    /// A message has a channel; every other event goes to all services.
    events: VecDeque<(Option<Channel>, ServiceEvent)>,
    /// Bit `i` is set if link `i` may have something to send or a changed timer. A process wakes with
    /// cold caches, so visiting only these links is much cheaper than scanning all.
    pending_links: u64,
    /// Each link's timeout as of its last visit by `poll_transmit`.
    link_timeouts: Vec<Instant>,
    last_active_at: Instant,
    counters: Counters,
    /// For session keys.
    entropy: Box<dyn CryptoRng + Send>,
    /// For masks and lotteries.
    rng: ChaCha12Rng,
    tap: Option<PlaintextTap>,
    /// Their datagrams are dropped.
    blocked_peers: Vec<NodeId>,
    #[cfg(feature = "frame-filter")]
    frame_filter: Option<FrameFilter>,
}

impl Node {
    /// Every handshake draws its ephemeral key from `entropy`. Outside a simulation that must be the
    /// operating system's generator, so that no state of this process reveals an earlier session.
    pub fn new(
        now: Instant,
        manifest: NodeManifest,
        secret: &SecretKey,
        mut entropy: impl CryptoRng + Send + 'static,
    ) -> Result<Self, KeyMismatchError> {
        let id = manifest.member.id;
        if secret.derive_public_keys() != manifest.member.keys {
            return Err(KeyMismatchError(id));
        }
        let rng = ChaCha12Rng::from_rng(&mut entropy);
        let mut node = Self {
            identity: Identity {
                id,
                fleet_id: manifest.parameters.fleet_id,
                link_secret: secret.derive_link_secret(),
            },
            neighbors: Vec::new(),
            peers: Vec::new(),
            up_links: Vec::new(),
            inlet_link: None,
            sealed_messages: Default::default(),
            rounds: Rounds::new(now, id, secret, &manifest.parameters),
            command: Command::new(
                (!id.is_gateway()).then(|| Controller::new(manifest.member.nameplate)),
            ),
            flood_timing: Default::default(),
            events: VecDeque::new(),
            pending_links: 0,
            link_timeouts: Vec::new(),
            last_active_at: now,
            counters: Counters::default(),
            entropy: Box::new(entropy),
            rng,
            tap: None,
            blocked_peers: Vec::new(),
            #[cfg(feature = "frame-filter")]
            frame_filter: None,
            manifest,
        };
        if let Some(controller) = &mut node.command.controller {
            controller.set_status_noise(StatusNoise::from_secret(secret));
        }
        node.command.apply_zone_membership(&node.manifest, false);
        node.update_links(now);
        node.update_inlet_link(now);
        Ok(node)
    }

    pub fn get_manifest(&self) -> &NodeManifest {
        &self.manifest
    }

    pub fn get_counters(&self) -> Counters {
        self.counters
    }

    pub fn get_link_statuses(&self) -> Vec<LinkStatus> {
        let build_status = |Neighbor { link, .. }: &Neighbor| LinkStatus {
            peer: link.peer.id,
            is_up: link.liveness.is_up(),
            round_trip: link.liveness.get_round_trip(),
            max_datagram_length: link.get_max_datagram_length(),
            peer_levels: link.get_peer_levels(),
        };
        let neighbors = self
            .neighbors
            .iter()
            .filter(|neighbor| !neighbor.is_removed);
        let mut statuses = Vec::from_iter(neighbors.map(build_status));
        statuses.sort_by_key(|status| status.peer);
        statuses
    }

    /// The owner's controls. `None` at a gateway.
    pub fn get_controller_mut(&mut self) -> Option<&mut Controller> {
        self.command.controller.as_mut()
    }

    pub fn set_plaintext_tap(&mut self, tap: PlaintextTap) {
        self.tap = Some(tap);
    }

    pub fn set_epoch_tap(&mut self, tap: EpochTap) {
        self.rounds.epochs.tap = Some(tap);
    }

    /// Takes one poll of the battery. `None` means that it does not answer.
    pub fn handle_battery_reading(&mut self, now: Instant, reading: Option<BatteryReading>) {
        self.detect_pause(now);
        self.command.handle_reading(now, reading);
        self.events
            .push_back((None, ServiceEvent::Battery(reading)));
    }

    /// Returns what is to be stored for [`Self::restore_limits`]. A battery reading may change it.
    pub fn get_learned_limits(&self) -> LearnedLimits {
        (self.command.controller.as_ref())
            .map_or_else(Default::default, Controller::get_learned_limits)
    }

    /// Takes what an earlier process stored, before the first battery reading.
    pub fn restore_limits(&mut self, limits: LearnedLimits) {
        if let Some(controller) = &mut self.command.controller {
            controller.restore_limits(limits);
        }
    }

    /// Returns when the battery is to be polled, if that is sooner than usual.
    pub fn get_battery_poll_time(&self) -> Option<Instant> {
        self.command.controller.as_ref()?.get_next_poll_time()
    }

    /// May be called early.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.detect_pause(now);
        for link_index in 0..self.neighbors.len() {
            if now < self.link_timeouts[link_index] {
                continue;
            }
            self.pending_links |= 1 << link_index;
            (self.neighbors[link_index].link.liveness)
                .set_tolerated_stall(self.rounds.stalls.tolerated_stall);
            if self.neighbors[link_index].link.handle_timeout(
                now,
                &self.identity,
                &mut self.entropy,
            ) {
                if self.up_links[link_index]
                    && self.neighbors[link_index].link.liveness.has_become_silent()
                {
                    self.handle_silent_link(now, link_index);
                }
                self.reset_overdue_link(now, link_index);
                self.update_link_state(now, link_index);
                // While the link is down, a gather may have come to need it, or the failure may have lasted.
                if !self.up_links[link_index] {
                    self.report_link_failure(now, link_index);
                }
                self.counters.retransmissions += u64::from(self.up_links[link_index]);
                self.repeat_awaited_frames(now, link_index);
            }
        }
        self.handle_inlet_timeout(now);
        if self.rounds.poll_probe(now) {
            for neighbor in &mut self.neighbors {
                neighbor.link.liveness.request_reply();
                // Each reply clears the retransmission timer, which on a slow link does not expire between two probes.
                neighbor.repeat_awaited_frames(now, &self.command.flood);
            }
            self.mark_all_links_pending();
        }
        self.run_rounds(now, |rounds, context| {
            rounds.epochs.handle_timeout(now);
            rounds.handle_timeout(context);
            rounds.ratio.handle_timeout(context);
        });
        self.command.handle_timeout(now);
        self.collect_round_event();
    }

    pub fn poll_timeout(&self) -> Instant {
        let link_timeouts = self.link_timeouts.iter().copied();
        link_timeouts
            .chain(self.command.poll_timeout())
            .chain(self.inlet_link.as_ref().map(|link| link.poll_timeout()))
            .fold(self.rounds.poll_timeout(), Instant::min)
    }

    /// Returns a power to write to the battery: on every change, and often enough for its revert timer.
    pub fn poll_power(&mut self, now: Instant) -> Option<Power> {
        self.detect_pause(now);
        let power = self.command.poll_power(now, &self.manifest.parameters);
        self.collect_round_event();
        power
    }

    /// After a pause, every link must prove itself again. Queued datagrams cannot, so their frames are discarded.
    fn detect_pause(&mut self, now: Instant) {
        let last_active_at = std::mem::replace(&mut self.last_active_at, now);
        if now - last_active_at <= MIN_LINK_TIMEOUT {
            return;
        }
        let delay = now - last_active_at.max(self.poll_timeout());
        self.rounds.stalls.handle_delay(now, delay);
        if delay > PAUSE_THRESHOLD {
            self.counters.pauses += 1;
            self.rounds.handle_pause(now, &self.manifest.parameters);
            self.command.handle_timeout(now);
            self.collect_round_event();
            for link_index in 0..self.neighbors.len() {
                self.neighbors[link_index].link.liveness.reset(now);
                self.update_link_state(now, link_index);
            }
        }
    }

    /// Tells rounds and services if the link has gone up or down.
    fn update_link_state(&mut self, now: Instant, link_index: usize) {
        self.pending_links |= 1 << link_index;
        let neighbor = &mut self.neighbors[link_index];
        let (peer, is_up) = (neighbor.link.peer.id, neighbor.link.liveness.is_up());
        if neighbor.link.take_peer_restart() {
            neighbor.start_session();
            if !self.up_links[link_index] {
                self.report_link_failure(now, link_index);
            }
        }
        if std::mem::replace(&mut self.up_links[link_index], is_up) == is_up {
            self.report_path_limit(link_index);
            return;
        }
        self.record_silence(now, link_index);
        let neighbor = &mut self.neighbors[link_index];
        if is_up {
            let is_new_session = std::mem::take(&mut neighbor.is_new_session);
            self.events.push_back((
                None,
                ServiceEvent::LinkUp {
                    peer,
                    is_new_session,
                },
            ));
            self.repeat_awaited_frames(now, link_index);
            self.rounds.handle_restored_link(now);
        } else {
            self.counters.link_failures += 1;
            neighbor.outbox = VecDeque::new();
            neighbor.pruning.handle_link_failure();
            self.events
                .push_back((None, ServiceEvent::LinkDown { peer }));
            self.report_link_failure(now, link_index);
        }
    }

    fn report_path_limit(&mut self, link_index: usize) {
        let neighbor = &mut self.neighbors[link_index];
        let max_datagram_length =
            (neighbor.link.get_max_datagram_length()).map(|length| length as u16);
        if !neighbor.is_new_session && neighbor.reported_path_limit != max_datagram_length {
            neighbor.reported_path_limit = max_datagram_length;
            let peer = neighbor.link.peer.id;
            let event = ServiceEvent::PathLimit {
                peer,
                max_datagram_length,
            };
            self.events.push_back((Some(Channel::Membership), event));
        }
    }

    /// Starts a new session at both ends.
    fn replace_link(&mut self, now: Instant, link_index: usize) {
        let member = self.neighbors[link_index].link.peer.clone();
        let link = Link::new(now, &self.identity, member, &mut self.entropy);
        self.neighbors[link_index] = Neighbor::new(link);
        self.update_link_state(now, link_index);
    }

    fn report_link_failure(&mut self, now: Instant, link_index: usize) {
        self.run_rounds(now, |rounds, context| {
            rounds.handle_link_failure(context, link_index)
        });
    }

    /// The epochs do not wait for the verdict on a link that carries only short datagrams, since it stays up. During a
    /// series of losses, they do not wait for that on a slow link either.
    fn reset_overdue_link(&mut self, now: Instant, link_index: usize) {
        let liveness = &self.neighbors[link_index].link.liveness;
        let series_period = (self.rounds.loss_series.find_start(now))
            .filter(|_| !has_loss_bursts(now, &self.neighbors))
            .and_then(|start| {
                let period = liveness.find_overdue_period(now)?;
                Some(start.max(*period.start())..=*period.end())
            });
        let dropped_period = (liveness.find_dropped_period())
            .filter(|period| self.rounds.awaits_offer(link_index, period));
        for period in [series_period, dropped_period].into_iter().flatten() {
            self.run_rounds(now, |rounds, context| {
                rounds.handle_overdue_offers(context, link_index, period)
            });
        }
    }

    fn handle_new_setpoint(&mut self, now: Instant) {
        let delay_s = self.flood_timing.start_flood(now);
        if let Some(controller) = &mut self.command.controller {
            controller.get_device_mut().set_flood_delay(delay_s);
        }
        self.confirm_rank(now);
        self.command.handle_setpoint(now);
        (self.rounds).handle_command(now, &self.command, &self.manifest.parameters);
        self.mark_all_links_pending();
    }

    fn mark_all_links_pending(&mut self) {
        self.pending_links = (0..self.neighbors.len()).fold(0, |links, index| links | 1 << index);
    }

    fn repeat_awaited_frames(&mut self, now: Instant, link_index: usize) {
        self.neighbors[link_index].repeat_awaited_frames(now, &self.command.flood);
        if let Some(age) = (self.neighbors[link_index].link.liveness).find_repetition_age() {
            (self.rounds.epochs).repeat_awaited_messages(now, link_index, age);
        }
    }

    fn run_rounds(&mut self, now: Instant, step: impl FnOnce(&mut Rounds, &mut Context)) {
        let get_reply_timeout = || {
            let livenesses = self
                .neighbors
                .iter()
                .map(|neighbor| &neighbor.link.liveness);
            let up_links = livenesses.filter(|liveness| liveness.is_up());
            let mut timeouts = Vec::from_iter(up_links.map(Liveness::get_reply_timeout));
            timeouts.sort_unstable();
            timeouts
                .get(timeouts.len() / 2)
                .copied()
                .unwrap_or_default()
        };
        let mut context = Context {
            get_link_sets: &|| build_link_sets(now, &self.neighbors),
            list_link_activities: &|| {
                let links = self.neighbors.iter().map(|neighbor| &neighbor.link);
                Vec::from_iter(links.map(|link| link.liveness.get_activity(now, link.peer.id)))
            },
            get_reply_timeout: &get_reply_timeout,
            has_slow_links: &|| has_slow_links(&self.neighbors),
            now,
            parameters: &self.manifest.parameters,
            peers: &self.peers,
            up_links: &self.up_links,
            command: &mut self.command,
            counters: &mut self.counters,
            rng: &mut self.rng,
        };
        step(&mut self.rounds, &mut context);
        self.review_setpoint(now);
        // Replacing the generator's key after each use erases the seeds of earlier masks.
        if self.rng.get_word_pos() > 0 {
            self.rng = ChaCha12Rng::from_rng(&mut self.rng);
        }
        if self.rounds.poll_suspicion() {
            for neighbor in &mut self.neighbors {
                neighbor.link.liveness.suspect_peer();
            }
            self.mark_all_links_pending();
        }
        self.pending_links |=
            self.rounds.epochs.get_unsent_links() | self.rounds.ratio.get_urgent_links();
        self.collect_round_event();
    }

    fn collect_round_event(&mut self) {
        if let Some(report) = self.rounds.poll_total() {
            self.events.push_back((None, ServiceEvent::Total(report)));
        }
        self.events
            .extend(self.command.poll_event().map(|event| (None, event)));
    }

    fn find_link_index(&self, peer: NodeId) -> Option<usize> {
        let index = self.peers.iter().position(|id| *id == peer)?;
        (!self.neighbors[index].is_removed).then_some(index)
    }
}
