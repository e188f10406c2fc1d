//! Settlement with one neighbor: catching up after a start, and driving the signing exchange.

mod evidence;
mod replication;
mod transport;

use crate::account::Account;
use crate::book::Book;
use crate::exchange::{Flow, Party};
use crate::flows::{MAX_BACKLOG, MAX_UNSAVED_FLOW_COUNT};
use crate::pacing::Pacing;
use crate::store_queue::RequestNumber;
use crate::wire::{KeyringTransfer, LinkState, Sync};
use crate::{Checkpoint, Interval, LinkStatus, SavedRecord, SiteId, SiteKeys, encode};
use evidence::LinkEvidence;
pub(crate) use evidence::{ChainAge, DiskState, Evidence, Gap};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::service::MAX_MESSAGE_LENGTH;
use nexbridge_types::{Instant, Member, NodeManifest};
use rand_chacha::ChaCha20Rng;
use replication::{Fetch, HEADER_LENGTH};
use std::collections::BTreeMap;
use std::time::Duration;
pub(crate) use transport::Transmission;
use transport::Transport;

/// How long two restarted ends wait for their other neighbors if a chain is [`ChainAge::Recent`].
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const MAX_CHECKPOINT_LENGTH: usize = 512;

/// The state that all links of a site share.
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub manifest: &'a NodeManifest,
    pub keys: &'a SiteKeys,
    pub account: &'a mut Account,
    pub book: &'a mut Book,
    pub rng: &'a mut ChaCha20Rng,
    /// The neighbors whose chains have grown, each with the request that stores the change.
    pub grown_chains: Vec<(SiteId, RequestNumber)>,
}

impl Context<'_> {
    fn get_site(&self) -> SiteId {
        self.manifest.member.id.0
    }

    fn get_fleet_ms(&self) -> Option<u64> {
        Some(self.account.clock?.to_fleet_ms(self.now))
    }

    fn get_saved_interval(&self, peer: SiteId) -> Option<Interval> {
        self.book.get_saved_interval(peer)
    }

    fn restore_checkpoint(&mut self, checkpoint: &Checkpoint) {
        (self.book).restore_checkpoint(self.now, self.account, checkpoint);
    }

    fn save_record(&mut self, saved: &SavedRecord) {
        let peer = saved.signed.record.get_counterparty(self.get_site());
        let request = self.book.write_record(saved);
        self.grown_chains.push((peer, request));
    }
}

pub(crate) struct Link {
    pub peer: SiteId,
    pub peer_key: SignerKey,
    /// Whether the state to announce may have changed.
    pub is_stale: bool,
    /// Whether this site has everything that the peer holds for it.
    pub is_restored: bool,
    /// The peer's disk as a witness. `Lost` is final, because this site may refill that disk without
    /// having its own history back.
    pub peer_disk: DiskState,
    /// Nothing is sent until the store has completed this request.
    pub required_request: RequestNumber,
    /// When the link is behind unless it has saved the newest statement's record.
    pub piggyback_deadline: Option<Instant>,
    /// Since when a saved record of this link has had no confirmed third copy.
    pub uncopied_since: Option<Instant>,

    /// No record is proposed for an earlier interval, because the link did not exist.
    first_interval: Interval,
    status: LinkStatus,
    evidence: Evidence,
    /// Whether the holder or most witnesses have answered, and have revealed no newer record.
    has_checked_copies: bool,
    holder_timeout: Option<Instant>,
    transport: Transport,
    peer_state: Option<LinkState>,
    fetches: Vec<Fetch>,
    unusable_subjects: Vec<SiteId>,
    /// Substitute subjects whose next entry follows a gap, each with the saved interval at the time.
    blocked_subjects: BTreeMap<SiteId, Option<Interval>>,
    /// The counterparties whose uncopied records the peer receives as a substitute.
    substituted_peers: Vec<SiteId>,
}

impl Link {
    pub fn new(neighbor: &Member, session: u64, first_interval: Interval) -> Self {
        Self {
            peer: neighbor.id.0,
            peer_key: neighbor.keys.signing,
            is_stale: true,
            is_restored: false,
            peer_disk: DiskState::Unknown,
            required_request: 0,
            piggyback_deadline: None,
            uncopied_since: None,

            first_interval,
            status: LinkStatus::CatchingUp,
            evidence: Evidence::default(),
            has_checked_copies: false,
            holder_timeout: None,
            transport: Transport::new(session),
            peer_state: None,
            fetches: Vec::new(),
            unusable_subjects: Vec::new(),
            blocked_subjects: BTreeMap::new(),
            substituted_peers: Vec::new(),
        }
    }

    pub fn handle_sync(&mut self, context: &mut Context, message: Sync) {
        let delivery = self.transport.handle_message(context.now, message);
        self.is_stale |= self.is_keyring_needed(context);
        let Some(delivery) = delivery else {
            return;
        };
        self.is_stale = true;
        if delivery.is_new_session {
            (self.peer_state, self.holder_timeout) = (None, Some(context.now + HOLDER_TIMEOUT));
        }
        let Some(mut state) = delivery.state else {
            return;
        };
        if let Some(transfer) = state.keyring.take() {
            self.handle_keyring(context, transfer);
        }
        let sealed = state.checkpoint.take();
        if let Some(checkpoint) = sealed.and_then(|sealed| context.keys.open_value(&sealed)) {
            context.restore_checkpoint(&checkpoint);
        }
        if self.peer_disk != DiskState::Lost {
            self.peer_disk = state.evidence.disk;
        }
        let batches = std::mem::take(&mut state.batches);
        self.peer_state = Some(state);
        for batch in batches {
            self.handle_batch(context, batch);
        }
        self.is_restored |= self.list_restore_requests(context).is_empty();
    }

    /// Only the first checkpoint, which has the peer's meter baseline, causes a commit. Later ones
    /// are stored along with this site's own checkpoints.
    pub fn handle_checkpoint(&self, book: &mut Book, sealed: Vec<u8>) {
        // After a change of key, the older backups stay until the peer's keyring may have arrived.
        if (book.summary.backups.get(&self.peer))
            .is_some_and(|held| held.owner_key != self.peer_key.0)
        {
            return;
        }
        let held = book.get_backups(self.peer, self.peer_key);
        if sealed.len() <= MAX_CHECKPOINT_LENGTH && held.checkpoint.replace(sealed).is_none() {
            book.queue.mark_changed();
        }
    }

    pub fn handle_link_recovery(&mut self, now: Instant) {
        self.transport.handle_link_recovery(now);
    }

    pub fn is_caught_up(&self) -> bool {
        self.evidence.is_caught_up
    }

    pub fn set_evidence(&mut self, evidence: Evidence, has_checked_copies: bool) {
        self.is_stale |= std::mem::replace(&mut self.evidence, evidence) != evidence;
        self.has_checked_copies = has_checked_copies;
    }

    /// Whether the sum of the link's records can enter a clearing. This needs less evidence than a
    /// signature, because the next clearing corrects a wrong balance.
    pub fn is_balance_known(&self) -> bool {
        self.is_caught_up()
            || self.evidence.chain_age == ChainAge::Current
            || self.has_checked_copies
    }

    /// Whether a flow for `interval` would soon be recorded.
    pub fn can_record(&self, book: &Book, interval: Interval) -> bool {
        let summary = &book.summary;
        let saved = (summary.chains.get(&self.peer)).and_then(|chain| chain.get_saved_interval());
        let first = (self.first_interval).max(summary.first_statement.unwrap_or(interval));
        let next = saved.map_or(first, |saved| saved.saturating_add(1));
        self.status == LinkStatus::CaughtUp
            && interval.checked_sub(next) < Some(MAX_UNSAVED_FLOW_COUNT)
            && Some(interval) > saved
            && !self.lacks_write_quorum()
            && !self.has_peer_finished(book, interval)
    }

    /// Whether the link has caught up, but too few of its witnesses are reachable for a flow.
    pub fn lacks_write_quorum(&self) -> bool {
        let has_quorum =
            |state: &LinkState| LinkEvidence([self.evidence, state.evidence]).has_write_quorum();
        self.is_caught_up() && !self.peer_state.as_ref().is_some_and(has_quorum)
    }

    /// Takes the steps of the exchange that the peer's latest state allows.
    pub fn advance_exchange(&mut self, context: &mut Context) {
        self.is_stale |= (self.holder_timeout.take_if(|time| context.now >= *time)).is_some();
        let Some(peer_state) = self.peer_state.as_ref().filter(|_| self.is_stale) else {
            return;
        };
        let (peer_head, peer_evidence, proposal) =
            (peer_state.head, peer_state.evidence, peer_state.proposal);
        self.is_restored |= self.list_restore_requests(context).is_empty();
        let party = self.build_party(context);
        if let Some(signed) =
            (context.book.get_chain(self.peer)).handle_peer_head(&party, peer_head)
        {
            context.save_record(&SavedRecord {
                signed,
                saved_at_ms: context.get_fleet_ms(),
            });
        }
        let chain = context.book.get_chain(self.peer);
        let head = chain.get_head();
        if !self.is_caught_up() && chain.renew_signature(&party) {
            self.required_request = context.book.queue.mark_changed();
        }
        let is_timed_out = self.holder_timeout.is_none();
        if head == peer_head {
            if LinkEvidence([self.evidence, peer_evidence]).can_trust_head(is_timed_out) {
                (self.status, self.evidence.is_caught_up) = (LinkStatus::CaughtUp, true);
                self.holder_timeout = None;
            } else if is_timed_out {
                self.status = LinkStatus::AwaitingWitnesses;
            }
        } else if let (Some(own), Some(other)) = (head, peer_head)
            && own.interval == other.interval
            && own.hash != other.hash
        {
            self.mark_forked(own.interval);
        }
        context.book.set_link_status(self.peer, Some(self.status));
        if let Some(proposal) = proposal.filter(|_| self.status == LinkStatus::CaughtUp) {
            let mut chain = context.book.get_chain(self.peer).clone();
            if chain.handle_proposal(&party, &proposal, |index| self.find_flow(context, index)) {
                if chain.get_recorded_interval() < context.book.summary.last_statement {
                    context.book.queue.expedite_commit();
                }
                *context.book.get_chain(self.peer) = chain;
                self.required_request = context.book.queue.mark_changed();
            }
        }
    }

    /// Returns a message only if everything that it reveals is durable.
    pub fn poll_message(&mut self, context: &mut Context) -> Option<(Sync, Transmission)> {
        let is_saved = context.get_saved_interval(self.peer) >= context.book.summary.last_statement;
        (self.piggyback_deadline).take_if(|time| is_saved || context.now >= *time);
        if self.is_stale {
            self.fetch_entries(context);
        }
        if !context.book.queue.is_completed(self.required_request) {
            return None;
        }
        if std::mem::take(&mut self.is_stale) {
            let state = self.build_state(context);
            self.transport.set_state(context.now, state);
        }
        let pacing = self.find_pacing(context);
        self.transport.poll_message(context.now, pacing)
    }

    /// `None` if either end is catching up, or a record is overdue.
    pub fn find_pacing(&self, context: &Context) -> Option<Pacing> {
        let peer_state = self.peer_state.as_ref()?;
        let is_on_schedule = self.status == LinkStatus::CaughtUp
            && self.is_restored
            && peer_state.evidence.is_caught_up
            && peer_state.restore_requests.is_empty()
            && self.fetches.iter().all(Fetch::is_routine)
            && self.find_next_flow(context).is_none_or(|flow| {
                Some(flow.interval) == context.book.summary.last_statement
                    && self.piggyback_deadline.is_some()
            });
        Pacing::new(&context.manifest.parameters).filter(|_| is_on_schedule)
    }

    pub fn poll_timeout(&self, book: &Book) -> Option<Instant> {
        let transport_timeout = (self.transport.poll_timeout())
            .filter(|_| book.queue.is_completed(self.required_request));
        transport_timeout
            .into_iter()
            .chain(self.holder_timeout)
            .chain(self.piggyback_deadline)
            .min()
    }

    fn mark_forked(&mut self, interval: Interval) {
        if std::mem::replace(&mut self.status, LinkStatus::Forked) != LinkStatus::Forked {
            let peer = self.peer;
            log::error!("site {peer} holds a different record for interval {interval}");
        }
    }

    fn build_party<'a>(&self, context: &Context<'a>) -> Party<'a> {
        Party {
            keys: context.keys,
            former_signers: context.book.keyring.list_former_signers(),
            fleet_id: context.manifest.parameters.fleet_id,
            site: context.get_site(),
            peer: self.peer,
            peer_key: self.peer_key,
        }
    }

    fn find_flow(&self, context: &Context, interval: Interval) -> Option<Flow> {
        let summary = &context.book.summary;
        (Some(interval) <= summary.last_statement).then(|| Flow {
            interval,
            receivable_wh: summary.flows.get_receivable_wh(self.peer, interval),
            tariff_micros_per_kwh: context.manifest.parameters.tariff_micros_per_kwh,
        })
    }

    fn find_next_flow(&self, context: &Context) -> Option<Flow> {
        let summary = &context.book.summary;
        let next = match context.get_saved_interval(self.peer) {
            Some(saved) => saved.checked_add(1)?,
            None => summary.first_statement?,
        };
        let oldest = summary.last_statement?.saturating_sub(MAX_BACKLOG - 1);
        self.find_flow(context, next.max(oldest).max(self.first_interval))
    }

    fn build_state(&self, context: &mut Context) -> LinkState {
        let (party, next_flow) = (self.build_party(context), self.find_next_flow(context));
        let chain = context.book.get_chain(self.peer).clone();
        let held = context.book.find_backups(self.peer, self.peer_key);
        let held_keyring = held.and_then(|held| held.keyring.as_ref());
        let mut state = LinkState {
            head: chain.get_head(),
            is_forked: self.status == LinkStatus::Forked,
            evidence: self.evidence,
            proposal: (self.status == LinkStatus::CaughtUp)
                .then(|| chain.build_proposal(&party, next_flow))
                .flatten(),
            held_heads: self.list_held_heads(context),
            restore_requests: self.list_restore_requests(context),
            checkpoint: (held.and_then(|held| held.checkpoint.clone()))
                .filter(|_| !self.transport.is_acknowledged),
            held_key_count: held_keyring.map_or(0, |keyring| keyring.key_count),
            keyring: (held_keyring.filter(|_| !self.transport.is_acknowledged))
                .map(|keyring| KeyringTransfer::Restore(keyring.clone())),
            batches: Vec::new(),
        };
        if self.is_keyring_needed(context) {
            // A backup that arrived before the keyring would make the peer drop the older ones.
            let keyring = (context.book.keyring).seal_former_keys(context.keys, context.rng);
            state.keyring = state.keyring.or(keyring.map(KeyringTransfer::Backup));
        } else {
            self.add_batches(context, &mut state);
        }
        // Only a long keyring leaves no room for the checkpoint, which the statements also contain.
        if state.checkpoint.is_some() && HEADER_LENGTH + encode(&state).len() > MAX_MESSAGE_LENGTH {
            state.checkpoint = None;
        }
        state
    }
}
