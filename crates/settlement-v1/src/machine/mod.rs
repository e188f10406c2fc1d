//! The settlement state machine of one site: events in; messages and store requests out.

mod bursts;
mod checkpoints;
mod copies;
mod intervals;
mod links;
mod presence;

use crate::account::Account;
use crate::book::Book;
use crate::clearing::{Clearing, Corrector, Masks};
use crate::link::{Link, Transmission};
use crate::store::{CheckpointWrite, StoreRequest, StoreResponse};
use crate::store_queue::RequestNumber;
use crate::wire::Message;
use crate::{Identity, Interval, Schedule, SiteId, SiteKeys, Summary, decode, encode};
use bursts::BurstHistory;
use intervals::Participation;
use nexbridge_types::{
    Instant, NodeId, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use presence::Presence;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::VecDeque;

/// Enough for a site with 8 links.
const USUAL_TIMEOUT_COUNT: usize = 24;

/// The caller passes events and store responses to the `handle_*` methods. After each, and at the
/// time from [`Self::poll_timeout`], it calls the other `poll_*` methods until they return `None`.
pub struct Settlement {
    manifest: NodeManifest,
    keys: SiteKeys,
    masks: Masks,
    rng: ChaCha20Rng,
    /// `None` until the first call that has a time.
    site: Option<Site>,
}

/// Everything that depends on the time.
struct Site {
    account: Account,
    presence: Presence,
    bursts: BurstHistory,
    corrector: Corrector,
    /// `None` until the store has opened the ledger.
    ledger: Option<Ledger>,
    /// The parent in the dispatch tree, if that is a site.
    dispatch_parent: Option<SiteId>,
    checkpoint_at: Instant,
    checkpoint_count: usize,
    undated_checkpoint_at: Instant,
    unstored_checkpoint: Option<CheckpointWrite>,
    messages: VecDeque<ServiceOutput>,
    request: Option<StoreRequest>,
    /// When [`Site::advance_state`] next has work.
    timeout: Option<Instant>,
}

/// Everything that depends on the stored ledger.
struct Ledger {
    book: Book,
    opened_at: Instant,
    /// Sorted by peer.
    links: Vec<Link>,
    clearing: Clearing,
    /// When the site stops waiting for further neighbors to restore its history.
    resume_at: Option<Instant>,
    is_resumed: bool,
    /// When the neighbors have had time to reveal a loss of this site's disk.
    disk_checked_at: Option<Instant>,
    participation: Option<Participation>,
    /// The interval of the newest statement that this process wrote, and the request that stores it.
    last_written_statement: Option<(Interval, RequestNumber)>,
}

/// The parts of [`Settlement`] that [`Site`] borrows.
struct Environment<'a> {
    now: Instant,
    manifest: &'a NodeManifest,
    keys: &'a SiteKeys,
    masks: Masks,
    rng: &'a mut ChaCha20Rng,
}

fn build_output(peer: SiteId, message: &Message, transmission: Transmission) -> ServiceOutput {
    let (peer, payload) = (NodeId(peer), encode(message));
    match transmission {
        Transmission::Immediate => ServiceOutput::Send { peer, payload },
        Transmission::Piggyback => ServiceOutput::Piggyback { peer, payload },
    }
}

impl Settlement {
    /// `seed` must be secret, and must differ for every start. The store's first response must be
    /// [`StoreResponse::Opened`].
    pub fn new(secret: &SecretKey, manifest: &NodeManifest, seed: [u8; 32]) -> Self {
        Self {
            manifest: manifest.clone(),
            keys: SiteKeys::new(secret),
            masks: Masks {
                has_node_masks: true,
                has_link_masks: true,
            },
            rng: ChaCha20Rng::from_seed(seed),
            site: None,
        }
    }

    pub(crate) fn set_masks(&mut self, masks: Masks) {
        self.masks = masks;
    }

    pub fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        if let ServiceEvent::ManifestChanged(manifest) = event {
            self.manifest.clone_from(manifest);
        }
        let (site, mut environment) = self.split_state(now);
        site.timeout = Some(now);
        site.corrector.fleet_sum.handle_link_event(now, event);
        match *event {
            ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => {
                site.presence.handle_link_up(peer.0);
                site.bursts.handle_link_up(now, peer.0, is_new_session);
                if let Some(ledger) = &mut site.ledger {
                    ledger.clearing.handle_link_recovery(peer.0);
                    if let Some(link) = ledger.find_link(peer.0) {
                        link.handle_link_recovery(now);
                    }
                    if is_new_session {
                        (ledger.clearing).handle_link_failure(now, peer.0, environment.rng);
                    }
                }
            }
            ServiceEvent::LinkDown { peer } => {
                site.presence.handle_link_down(now, peer.0);
                site.bursts.handle_link_down(now, peer.0);
            }
            ServiceEvent::Message { peer, ref payload } => {
                if let Some(message) = decode(payload) {
                    site.handle_message(&mut environment, peer.0, message);
                }
            }
            ServiceEvent::Round(ref report) => {
                site.dispatch_parent = report.parent.filter(|id| !id.is_gateway()).map(|id| id.0);
                site.account.handle_report(now, report);
                site.corrector.handle_report(now, report);
            }
            ServiceEvent::RoundExpired => {
                site.account.handle_expiry(now);
                site.corrector.handle_expiry();
            }
            ServiceEvent::Target(target) => site.account.handle_target(now, target),
            ServiceEvent::Battery(Some(ref reading)) => site.handle_reading(now, reading),
            ServiceEvent::Battery(None) | ServiceEvent::Drained { .. } => {}
            ServiceEvent::TimeEstimate(time) => site.account.handle_time_estimate(now, time),
            ServiceEvent::ManifestChanged(ref manifest) => {
                site.account.nameplate = manifest.member.nameplate;
                let interval = (site.account.get_closed_interval()).map_or(0, |index| index + 1);
                if let Some(ledger) = &mut site.ledger {
                    ledger.update_links(&mut environment, interval);
                }
            }
        }
    }

    pub fn handle_store_response(&mut self, now: Instant, response: StoreResponse) {
        let (site, mut environment) = self.split_state(now);
        site.timeout = Some(now);
        match response {
            StoreResponse::Opened {
                summary,
                checkpoints,
                keyring,
            } => {
                let (identity, is_stored) =
                    (Identity::new(environment.manifest), summary.is_some());
                let mut summary =
                    summary.map_or_else(|| Summary::new(identity), |summary| *summary);
                let (own, held) = checkpoints.map(|stored| (stored.own, stored.held)).unzip();
                for checkpoint in summary.checkpoint.iter().chain(&own) {
                    site.account.handle_checkpoint(checkpoint);
                }
                for (owner, sealed) in held.unwrap_or_default() {
                    if let Some(backups) = summary.backups.get_mut(&owner) {
                        backups.checkpoint = Some(sealed);
                    }
                }
                let mut ledger = Ledger {
                    book: Book::new(summary, environment.keys, keyring),
                    opened_at: now,
                    links: Vec::new(),
                    clearing: Clearing::default(),
                    resume_at: None,
                    is_resumed: false,
                    disk_checked_at: None,
                    participation: None,
                    last_written_statement: None,
                };
                ledger.update_links(&mut environment, 0);
                if is_stored {
                    // A killed process may have left a commit that is visible but not yet durable.
                    // Another commit synchronizes it before anything from it is announced.
                    let request = ledger.book.queue.mark_changed();
                    (ledger.links.iter_mut()).for_each(|link| link.required_request = request);
                }
                (site.ledger, site.request) = (Some(ledger), None);
            }
            StoreResponse::Completed(results) => {
                let Some(ledger) = &mut site.ledger else {
                    return;
                };
                for ((peer, read), entries) in
                    ledger.book.queue.complete_request().iter().zip(results)
                {
                    ledger.run_on_link(
                        &mut environment,
                        &mut site.account,
                        *peer,
                        |link, context| {
                            link.handle_read(context, read, entries);
                        },
                    );
                }
            }
        }
    }

    pub fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.advance_site(now).messages.pop_front()
    }

    pub fn poll_store_request(&mut self, now: Instant) -> Option<StoreRequest> {
        self.advance_site(now).request.take()
    }

    /// The newest checkpoint to write. A busy store may call this later.
    pub fn poll_checkpoint(&mut self) -> Option<CheckpointWrite> {
        self.site.as_mut()?.unstored_checkpoint.take()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.site.as_ref()?.timeout
    }

    /// The newest interval that is saved on all of this site's links.
    pub fn get_saved_interval(&self) -> Option<Interval> {
        (self.site.as_ref()?.ledger.as_ref()?.book.summary).get_saved_interval()
    }

    fn advance_site(&mut self, now: Instant) -> &mut Site {
        let (site, mut environment) = self.split_state(now);
        if site.timeout.is_some_and(|timeout| now >= timeout) {
            site.advance_state(&mut environment);
        }
        site
    }

    fn split_state(&mut self, now: Instant) -> (&mut Site, Environment<'_>) {
        let site = self.site.get_or_insert_with(|| {
            let schedule = Schedule::new(&self.manifest.parameters);
            let nameplate = self.manifest.member.nameplate;
            Site {
                account: Account::new(now, schedule, nameplate, self.rng.random()),
                presence: Presence::default(),
                bursts: BurstHistory::default(),
                corrector: Corrector::new(self.rng.random()),
                ledger: None,
                dispatch_parent: None,
                checkpoint_at: now,
                checkpoint_count: 0,
                undated_checkpoint_at: now,
                unstored_checkpoint: None,
                messages: VecDeque::new(),
                request: None,
                timeout: None,
            }
        });
        let environment = Environment {
            now,
            manifest: &self.manifest,
            keys: &self.keys,
            masks: self.masks,
            rng: &mut self.rng,
        };
        (site, environment)
    }
}

impl Site {
    fn handle_message(&mut self, environment: &mut Environment, peer: SiteId, message: Message) {
        let Some(ledger) = &mut self.ledger else {
            return;
        };
        match message {
            // The peer retransmits, so dropping its message bounds the queue and loses nothing.
            Message::Sync(_) if ledger.book.queue.is_full() => {}
            Message::Sync(sync) => {
                ledger.run_on_link(environment, &mut self.account, peer, |link, context| {
                    link.handle_sync(context, *sync);
                });
            }
            Message::Checkpoint(sealed) if NodeId(peer).is_gateway() => {
                // The gateway sends several copies, and only one that adds something needs a commit.
                if let Some(checkpoint) = environment.keys.open_value(&sealed)
                    && self.account.is_improved_by(&checkpoint)
                {
                    (ledger.book).restore_checkpoint(
                        environment.now,
                        &mut self.account,
                        &checkpoint,
                    );
                }
            }
            Message::Checkpoint(sealed) => {
                if let Some(link) = ledger.links.iter().find(|link| link.peer == peer) {
                    link.handle_checkpoint(&mut ledger.book, sealed);
                }
            }
            Message::RelayedCheckpoint(..) | Message::ReturnedCheckpoint(..) => {}
            Message::Clearing(message) => {
                let (account, presence) = (&mut self.account, &self.presence);
                ledger.handle_clearing_message(environment, account, presence, peer, &message);
            }
            Message::FleetSum(message) => {
                let input = ledger.find_input(message.attempt.interval);
                (self.corrector.fleet_sum).handle_message(environment.now, peer, &message, input);
            }
        }
    }

    fn advance_state(&mut self, environment: &mut Environment) {
        let now = environment.now;
        self.account.advance_time(now);
        while let Some(peer) = self.presence.poll_failure(now) {
            if let Some(ledger) = &mut self.ledger {
                (ledger.clearing).handle_link_failure(
                    now + self.bursts.get_recovery_timeout(now),
                    peer,
                    environment.rng,
                );
            }
        }
        self.store_undated_checkpoint(now);
        self.emit_checkpoint(environment);
        self.timeout = None;
        let mut timeouts = Vec::with_capacity(USUAL_TIMEOUT_COUNT);
        timeouts.extend([self.account.poll_timeout(), self.presence.poll_timeout()]);
        timeouts.push(Some(self.checkpoint_at).filter(|time| *time > now));
        if let Some(ledger) = &mut self.ledger {
            let (account, presence) = (&mut self.account, &self.presence);
            ledger.update_evidence(now, account, presence);
            timeouts.push(ledger.advance_intervals(
                environment,
                account,
                presence,
                &mut self.corrector,
                self.dispatch_parent,
            ));
            let fleet_sum = &mut self.corrector.fleet_sum;
            (self.messages).extend(std::iter::from_fn(|| fleet_sum.poll_output(now)));
            timeouts.extend([fleet_sum.poll_timeout(), self.corrector.poll_timeout(now)]);
            for (peer, message) in ledger.clearing.messages.drain(..) {
                let message = Message::Clearing(message);
                (self.messages).push_back(build_output(peer, &message, Transmission::Immediate));
            }
            let commit_delay =
                ledger.advance_links(environment, account, presence, &mut self.messages);
            self.request = self
                .request
                .take()
                .or_else(|| ledger.book.poll_request(now, commit_delay));
            timeouts.extend([
                ledger.book.queue.poll_timeout(commit_delay),
                ledger.clearing.poll_timeout(),
                ledger.poll_copy_timeout(now),
            ]);
            let up_links = ledger.links.iter().filter(|link| presence.is_up(link.peer));
            timeouts.extend(up_links.map(|link| link.poll_timeout(&ledger.book)));
        }
        // The floor keeps a timeout that is due but blocked from making the caller spin.
        let floor = Instant(now.0 + 1_000);
        self.timeout = timeouts.into_iter().flatten().min().map(|t| t.max(floor));
    }
}
