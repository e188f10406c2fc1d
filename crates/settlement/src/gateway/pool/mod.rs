//! One gateway's part of settlement: its state, its inputs and its outputs.

mod apply;
mod dependencies;
mod freshness;
mod propose;
mod receive;
mod relays;
mod replicate;

pub use freshness::MAX_READ_INDEX_AGE;

use super::attendance::Attendance;
use super::book::{Book, predict_period_sum};
use super::bundler::Submission;
use super::certificates::{BatchCache, Certifier, Unsigned};
use super::delivery::Delivery;
use super::entry_sites::EntrySites;
use super::inbox::{Inbox, VERIFICATION_BATCH_LENGTH, verify_receipts};
use super::leader::Leader;
use super::links::{Links, PeerMessage};
use super::parallel::{Tasks, Workers};
use super::price_replicas::PriceReplicas;
use super::prices::{PriceError, PriceList, verify_price_list};
use super::queries::Queries;
use super::receipt_replicas::ReceiptReplicas;
use super::requests::{Context, Requests};
use super::revisions::Revisions;
use super::store::{Database, Disk, FileName, MemoryStore, Unavailable};
use super::tables::{APPLIED_POSITION, FLEET_ID};
use super::transfers::Transfers;
use crate::transport::LogReplicaKey;
use crate::transport::message::Message;
use crate::transport::routes::{UNREACHABLE, compute_standby_distance};
use crate::{Acknowledgement, Certified, GatewayKeys, Header, Interval, Period, Schedule};
use dependencies::DelayedMessage;
use ed25519_dalek::SigningKey;
use freshness::{Freshness, compute_min_read_time};
use nexbridge_log::{Membership, Position, Replica, State, is_quorum};
use nexbridge_types::{
    Channel, GatewaySet, Instant, Manifest, NodeId, SecretKey, Service, ServiceEvent,
    ServiceOutput, Signed,
};
use relays::Relays;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// A gateway that has not caught up with a leader for this long sends the sites to the others. An election is shorter.
const STANDBY_DELAY: Duration = Duration::from_secs(5);
/// A submitted price list is proposed again and again for this long.
const PRICE_LIST_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_PRICE_LIST_COUNT: usize = 16;
/// Beyond this many batches of receipts that wait for their verification, a step waits too.
const MAX_VERIFICATION_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PoolStatus {
    pub log: State,
    /// A site holds a certified header or acknowledgement that the log lacks. It stands still until `fleet rebuild-log`.
    pub has_lost_data: bool,
    pub is_restoring: bool,
    /// Whether headers wait for the sites' clocks to confirm the fleet time.
    pub awaits_time: bool,
    /// The sites for which the restoration waits, or after it a neighbor's receipt.
    pub awaited_sites: Vec<NodeId>,
    /// Whether a site or a gateway has shown that the log is not an old one.
    pub is_log_confirmed: bool,
    /// See [`Replica::list_voter_sets`].
    pub voter_sets: Vec<GatewaySet>,
    /// The gateways that have recently taken part in the log, this one included.
    pub responsive_gateways: GatewaySet,
    /// Whether they are a quorum of the voters.
    pub has_quorum: bool,
    /// Whether the gateway has a leader and has caught up. It may be applying newer entries.
    pub is_current: bool,
    /// The first interval without a header, once the log has started.
    pub next_interval: Option<Interval>,
    /// The period of `next_interval`.
    pub period: Option<Period>,
    pub applied_index: u64,
    pub inlet_count: usize,
    pub connected_inlet_count: usize,
    /// An entry that is unreadable at this gateway, and that no other has supplied yet.
    pub damaged_index: Option<u64>,
    /// The files that this gateway lacks or cannot read, and the newest of them. It fetches them in the background.
    pub missing_files: Option<(usize, FileName)>,
    /// The index of the last entry that the snapshot covers, or 0.
    pub snapshot_index: u64,
}

/// It blocks on its store and verifies every receipt, so a gateway process runs it on its own thread.
///
/// After any input, and at [`Self::poll_timeout`], the caller calls [`Self::run_step`] and drains
/// [`Self::take_output`]. After an error it discards the pool and the uncommitted writes.
pub struct Pool<D> {
    own_index: u8,
    signing_key: SigningKey,
    workers: Workers,
    verifications: Tasks<Vec<Submission>>,
    manifest: Arc<Manifest>,
    revisions: Revisions,
    store: Database<D>,
    replica: Replica,
    book: Book,
    /// A copy of `APPLIED_POSITION`.
    max_applied: Position,
    transfers: Transfers,
    /// By the sender's index.
    delayed_messages: BTreeMap<u8, VecDeque<DelayedMessage>>,
    /// A deadline can decide more receipts than one step signs.
    unsigned_decisions: VecDeque<Unsigned>,
    batches: BatchCache,
    delivery: Delivery,
    inbox: Inbox,
    requests: Requests,
    links: Links,
    relays: Relays,
    leader: Option<Leader>,
    /// The gateway to which items were last forwarded, and the bytes that it may not have received yet.
    forwarding: Option<(u8, usize)>,
    /// When this gateway applied the header of each open interval, or an estimate for an earlier process.
    header_times: BTreeMap<Interval, Instant>,
    /// The start of the process, and the open intervals at that time, until it has the fleet time.
    undated_headers: Option<(Instant, RangeInclusive<Interval>)>,
    newest_header: Option<Certified<Header>>,
    /// The newest header that a site has shown and the applied state lacks, with its arrival time.
    unknown_header: Option<(Certified<Header>, Instant)>,
    /// Likewise, by site.
    unknown_acknowledgements: BTreeMap<NodeId, (Certified<Acknowledgement>, Instant)>,
    entry_sites: EntrySites,
    attendance: Attendance,
    /// Of the newest exclusion list that this gateway has sent to its neighbors.
    published_exclusion_sequence: u64,
    awaited_sites: Vec<NodeId>,
    /// Whether `awaited_sites` may be those of an old restoration, which the gateway is replaying.
    are_awaited_sites_stale: bool,
    /// Each with its submission time.
    price_lists: VecDeque<(Signed<PriceList>, Instant)>,
    price_replicas: PriceReplicas,
    receipt_replicas: ReceiptReplicas,
    /// When price lists and the request for the newest header's signatures are next repeated.
    repeat_deadline: Instant,
    /// When this gateway last caught up with a leader.
    last_leader_contact: Option<Instant>,
    freshness: Freshness,
    announced_distance: u32,
    step_deadline: Instant,
    outputs: VecDeque<ServiceOutput>,
}

impl<D: Disk> Pool<D> {
    /// `id` must be a gateway, and `seed` must differ at every start.
    pub fn new(
        now: Instant,
        manifest: Arc<Manifest>,
        id: NodeId,
        secret: &SecretKey,
        seed: [u8; 32],
        disk: D,
    ) -> io::Result<Self> {
        let own_index = id.get_gateway_index().expect("a pool runs at a gateway");
        let is_disk_current = disk.is_current();
        let mut store = Database::open(disk)?;
        let fleet_id = manifest.parameters.fleet_id;
        if (FLEET_ID.get(&store, [0; 2])?).is_some_and(|stored_id| stored_id != fleet_id) {
            return Err(io::Error::other(
                "the log belongs to another fleet; start the gateway with its own data directory",
            ));
        }
        FLEET_ID.put(&mut store, [0; 2], &fleet_id)?;
        let freshness = Freshness::open(&mut store, is_disk_current)?;
        let mut entry_sites = EntrySites::default();
        entry_sites.apply_manifest(&manifest, id);
        let mut receipt_replicas = ReceiptReplicas::default();
        receipt_replicas.apply_manifest(&manifest, id);
        let mut attendance = Attendance::default();
        attendance.apply_manifest(&manifest);
        let mut pool = Self {
            own_index,
            signing_key: secret.derive_signing_key(),
            workers: Workers::default(),
            verifications: Tasks::new(),
            replica: Replica::new(now, own_index, Membership::new(&manifest), seed, &mut store)?,
            delivery: Delivery::new(Schedule::new(&manifest.parameters)),
            revisions: Revisions::default(),
            manifest,
            book: Book::open(&store)?,
            max_applied: APPLIED_POSITION.get(&store, [0; 2])?.unwrap_or_default(),
            store,
            transfers: Transfers::default(),
            delayed_messages: BTreeMap::new(),
            unsigned_decisions: VecDeque::new(),
            batches: BatchCache::default(),
            inbox: Inbox::default(),
            requests: Requests::default(),
            links: Links::default(),
            relays: Relays::default(),
            leader: None,
            forwarding: None,
            header_times: BTreeMap::new(),
            undated_headers: None,
            newest_header: None,
            unknown_header: None,
            unknown_acknowledgements: BTreeMap::new(),
            entry_sites,
            attendance,
            published_exclusion_sequence: 0,
            awaited_sites: Vec::new(),
            are_awaited_sites_stale: true,
            price_lists: VecDeque::new(),
            price_replicas: PriceReplicas::default(),
            receipt_replicas,
            repeat_deadline: now,
            last_leader_contact: None,
            freshness,
            announced_distance: UNREACHABLE,
            step_deadline: now,
            outputs: VecDeque::new(),
        };
        pool.update_inlets();
        pool.replay_log(now)?;
        pool.apply_exclusions();
        Ok(pool)
    }

    /// Lets a step verify and sign on these threads, instead of the caller's.
    pub fn set_workers(&mut self, workers: Workers) {
        self.workers = workers;
    }

    /// Reports how long a step has recently taken, which extends the log's timeouts on a slow disk.
    pub fn set_storage_latency(&mut self, latency: Duration) {
        self.replica.set_storage_latency(latency);
    }

    /// Reports the newest revision that the other gateways can fetch. An installed manifest may be newer.
    pub fn set_published_revision(&mut self, revision: u64) {
        self.revisions.published = Some(revision);
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    pub fn get_store(&self) -> &D {
        &self.store.disk
    }

    pub fn get_store_mut(&mut self) -> &mut D {
        &mut self.store.disk
    }

    pub fn get_status(&self, now: Instant) -> PoolStatus {
        let voter_sets = self.replica.list_voter_sets();
        let responsive_gateways = self
            .replica
            .get_responsive_gateways(compute_min_read_time(now));
        let retired = self.replica.get_membership().retired;
        PoolStatus {
            has_quorum: voter_sets
                .iter()
                .all(|voters| is_quorum(responsive_gateways, *voters, retired)),
            log: self.replica.get_state(now),
            has_lost_data: self.has_lost_data(),
            awaits_time: self.delivery.is_time_provisional,
            is_restoring: self.book.progress.is_restoring,
            next_interval: self.book.progress.cursor.map(|cursor| cursor.interval),
            is_current: self.is_recently_current(now),
            awaited_sites: if self.are_awaited_sites_stale {
                Vec::new()
            } else {
                self.awaited_sites.clone()
            },
            is_log_confirmed: self.freshness.is_log_confirmed,
            voter_sets,
            responsive_gateways,
            period: self.book.progress.cursor.map(|cursor| cursor.period),
            inlet_count: self.links.inlet_ids.len(),
            connected_inlet_count: self
                .links
                .up_peers
                .intersection(&self.links.inlet_ids)
                .count(),
            applied_index: self.book.progress.applied.index,
            damaged_index: self.replica.iterate_damaged_indexes().next(),
            missing_files: (self.store.find_damaged_file(|_| true))
                .map(|name| (self.store.count_damaged_files(), name)),
            snapshot_index: self.store.get_snapshot_index(),
        }
    }

    /// Whether the log waits for the answer of a gateway, so that even a majority of links may not be enough.
    pub fn awaits_gateways(&self, now: Instant) -> bool {
        matches!(self.replica.get_state(now), State::Probing { .. })
    }

    /// Takes each new revision. [`ServiceEvent::ManifestChanged`] has only an excerpt.
    pub fn set_manifest(&mut self, now: Instant, manifest: Arc<Manifest>) -> io::Result<()> {
        if GatewayKeys::new(&manifest.parameters) != GatewayKeys::new(&self.manifest.parameters) {
            self.newest_header = None;
            self.batches = BatchCache::default();
        }
        self.replica
            .set_membership(now, Membership::new(&manifest), &mut self.store)?;
        let own_id = NodeId::from_gateway_index(self.own_index);
        self.entry_sites.apply_manifest(&manifest, own_id);
        self.receipt_replicas.apply_manifest(&manifest, own_id);
        self.attendance.apply_manifest(&manifest);
        self.manifest = manifest;
        self.update_inlets();
        self.step_deadline = now;
        Ok(())
    }

    /// [`Queries::find_price_outcome`] tells whether the log has accepted the list.
    pub fn submit_prices(
        &mut self,
        now: Instant,
        list: Signed<PriceList>,
    ) -> Result<(), PriceError> {
        verify_price_list(&list, &self.manifest.parameters)?;
        if self.price_lists.len() == MAX_PRICE_LIST_COUNT {
            self.price_lists.pop_front();
        }
        self.price_lists.push_back((list, now));
        self.repeat_deadline = now;
        self.step_deadline = now;
        Ok(())
    }

    /// Returns `None` if a certificate in the result lacks signatures, or a receipt is unreadable. The next
    /// step requests them.
    pub fn run_query<T>(
        &mut self,
        query: impl FnOnce(&mut Queries<D>) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let mut queries = Queries {
            certifier: Certifier::new(&self.store, &self.manifest.parameters),
            book: &self.book,
            replicated_price_sequence: self.entry_sites.find_stored_sequence(LogReplicaKey::Prices),
        };
        let result = Unavailable::catch(query(&mut queries))?;
        let is_certified = queries.certifier.incomplete_subjects.is_empty();
        self.links
            .requested_subjects
            .extend(queries.certifier.incomplete_subjects);
        Ok(result.filter(|_| is_certified))
    }

    /// Reads the entry at `index` and its bundles, and fetches them if they are damaged. Returns the length read.
    pub fn verify_log_entry(&mut self, index: u64) -> io::Result<usize> {
        if index <= self.store.get_snapshot_index() {
            return Ok(0);
        }
        let length = self.replica.verify_entry(index, &self.store.disk)?;
        Ok(length + self.store.verify_bundles(index))
    }

    /// Returns the files of the snapshot: its segments from the oldest to the newest, and then its state.
    pub fn list_files(&self) -> Vec<FileName> {
        self.store.list_files()
    }

    /// Reads a chunk of `name`, and fetches the file if that is damaged or missing. Returns the length read, or `None`
    /// after a failure and at the end of the file.
    pub fn verify_chunk(&self, name: FileName, chunk_index: u64) -> Option<usize> {
        let pages = (chunk_index < name.count_chunks())
            .then(|| self.store.verify_chunk(name, chunk_index))?;
        pages.map(|pages| pages.len())
    }

    /// Starts the verification of the new receipts, and queues those that have passed theirs.
    fn verify_new_receipts(&mut self, now: Instant) -> io::Result<()> {
        let receipts = self.inbox.take_unverified_receipts();
        let chunk_length =
            (self.workers.compute_chunk_length(receipts.len())).min(VERIFICATION_BATCH_LENGTH);
        let mut receipts = receipts.into_iter();
        while receipts.len() > 0 {
            let mut chunk = Vec::new();
            for receipt in receipts.by_ref().take(chunk_length) {
                let previous_sum = predict_period_sum(&self.store, &receipt.value)?;
                chunk.push((receipt, previous_sum));
            }
            let manifest = self.manifest.clone();
            (self.verifications)
                .spawn_task(&self.workers, move || verify_receipts(&manifest, &chunk));
        }
        let results = self.verifications.take_results(MAX_VERIFICATION_COUNT);
        for submission in results.into_iter().flatten() {
            let claim = submission.item.get_claim().expect("it is a receipt");
            self.relays.load.record_progress(claim.site);
            (self.inbox).push_verified_receipt(now, &self.manifest, submission);
        }
        Ok(())
    }

    /// Does a bounded amount of work, commits the store, and releases the outputs that depend on it.
    pub fn run_step(&mut self, now: Instant) -> io::Result<()> {
        self.replica.handle_timeout(now, &mut self.store)?;
        let is_repeat_due = now >= self.repeat_deadline;
        if is_repeat_due {
            self.repeat_deadline = now + Duration::from_secs(1);
        }
        let has_transfer_work = self.continue_transfers(now)?;
        self.apply_committed_entries(now)?;
        self.apply_exclusions();
        self.sign_new_decisions()?;
        self.verify_new_receipts(now)?;
        let has_checkpoint_work = self.store.continue_checkpoints()?;
        self.check_unknown_header()?;
        self.check_unknown_acknowledgements()?;
        self.advance_read_index(now);
        self.confirm_log(now, is_repeat_due)?;
        if is_repeat_due {
            self.links
                .send_to_gateways(&PeerMessage::Revision(self.manifest.parameters.revision));
            self.report_attendance(now);
            self.update_awaited_sites(now)?;
        }
        self.replicate_receipts(is_repeat_due)?;
        self.pass_to_leader(now, is_repeat_due)?;
        self.propose_commands(now)?;
        self.publish_newest_header(is_repeat_due)?;
        self.replicate_prices()?;
        self.sign_requested_subjects(now)?;
        let (requests, mut context) = self.split_requests(now);
        requests.answer_waiters(&mut context)?;
        self.announce_distance(now);
        self.announce_backlog(now);

        while let Some(transmit) = self.replica.poll_transmit() {
            self.links.send_transmit(transmit);
        }
        self.links.flush_batches();
        self.store.commit()?;
        self.outputs.extend(self.links.outputs.drain(..));
        self.step_deadline = if has_transfer_work || has_checkpoint_work {
            now
        } else {
            self.compute_step_deadline(now)
        };
        Ok(())
    }

    pub fn take_output(&mut self) -> Option<ServiceOutput> {
        self.outputs.pop_front()
    }

    pub fn poll_timeout(&self) -> Instant {
        self.step_deadline
    }

    fn compute_step_deadline(&self, now: Instant) -> Instant {
        if self.can_apply_entry()
            || !self.unsigned_decisions.is_empty()
            || !self.verifications.is_empty()
        {
            return now;
        }
        let cursor = self.book.progress.cursor.filter(|_| self.leader.is_some());
        let end_time = cursor
            .map(|cursor| Schedule::new(&self.manifest.parameters).get_end_time(cursor.interval));
        let interval_end = end_time
            .and_then(|time| self.delivery.convert_to_instant(time))
            .filter(|end| *end > now);
        interval_end.into_iter().fold(
            self.replica.poll_timeout().min(self.repeat_deadline),
            Instant::min,
        )
    }

    fn get_leader_index(&self, now: Instant) -> Option<u8> {
        match self.replica.get_state(now) {
            State::Running { leader } => leader,
            _ => None,
        }
    }

    fn is_caught_up(&self) -> bool {
        let commit_index = self.replica.get_commit_index();
        commit_index > 0 && self.book.progress.applied.index >= commit_index
    }

    fn split_requests(&mut self, now: Instant) -> (&mut Requests, Context<'_, Database<D>>) {
        let is_current = self.is_recently_current(now) && self.is_caught_up();
        let context = Context {
            now,
            store: &self.store,
            book: &self.book,
            manifest: &self.manifest,
            newest_header: self.newest_header.as_ref(),
            is_current,

            batches: &mut self.batches,
            inbox: &mut self.inbox,
            links: &mut self.links,
        };
        (&mut self.requests, context)
    }

    fn announce_distance(&mut self, now: Instant) {
        let is_standby = self
            .last_leader_contact
            .is_none_or(|time| now - time >= STANDBY_DELAY);
        let standby_distance = compute_standby_distance(&self.manifest.parameters);
        let distance = if !is_standby {
            0
        } else if self.book.progress.cursor.is_some() {
            standby_distance
        } else if self.links.has_gateway_link() {
            // It can only forward requests, so any path to a gateway with a log is shorter.
            standby_distance + self.manifest.parameters.site_diameter + 1
        } else {
            // A site with an empty ledger stays idle until it reaches a gateway that has its receipt.
            UNREACHABLE
        };
        if std::mem::replace(&mut self.announced_distance, distance) != distance {
            self.links.send_to_relays(&Message::Distance(distance));
        }
    }
}

/// Tells a site to route around this gateway, whose pool has failed.
pub fn build_withdrawal(peer: NodeId) -> ServiceOutput {
    Message::Distance(UNREACHABLE).build_output(peer)
}

/// Runs the pool inside a simulated node's event loop.
impl Service for Pool<MemoryStore> {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.process_event(now, event)
            .expect("a memory store is consistent");
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        while now >= self.step_deadline {
            self.run_step(now).expect("a memory store is consistent");
        }
        self.take_output()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.step_deadline)
    }
}
