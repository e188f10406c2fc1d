//! Replicates the log of updates between neighbors. No I/O: storage is requested through `Job`s.
//!
//! A node announces each new revision to its neighbors, and downloads one missing revision at a time
//! from one of them. It waits as long as chunks arrive. Nothing proves an update's length before its end, so the node
//! meanwhile asks the others for an update of at most half that length: a neighbor cannot stall a short one with a long lie.
//! A fleet at its first revision has never sent anything.

use super::envelope::MAX_UPDATE_LENGTH;
use super::handover::Handover;
use super::message::{CHUNK_LENGTH, Message, encode_message};
use crate::build::FIRST_REVISION;
use nexbridge_types::{
    Instant, Member, NodeId, NodeManifest, PublicKeys, RoundReport, ServiceOutput,
};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// After this long without the requested update, another peer is asked. After this long without a chunk, a transfer has stalled.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// Time before a peer is used again after it has timed out or sent an invalid update.
const SOURCE_PENALTY: Duration = Duration::from_secs(3);
/// Longest time that a node defers a revision for a peer that it removes. Their link may be the peer's only path to the update.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);

/// Storage work. At most one job is in progress.
pub(super) enum Job {
    /// Verify `content` and add it to the log, without waiting for the disk.
    Store {
        content: Vec<u8>,
    },
    Load {
        revision: u64,
    },
}

pub(super) enum JobResult {
    Stored {
        is_accepted: bool,
    },
    Loaded {
        revision: u64,
        content: Option<Vec<u8>>,
    },
}

#[derive(Default)]
struct Peer {
    is_up: bool,
    /// The revision that the peer has announced in this session.
    revision: u64,
    /// The revision that it has been told in this session.
    announced_revision: u64,
    /// The revision and the `max_length` of its request.
    request: Option<(u64, usize)>,
    /// The revision whose chunks it may not have received yet.
    undelivered_revision: Option<u64>,
    /// The `max_length` with which it has been asked for the next revision.
    asked_length: Option<usize>,
    transfer: Option<Transfer>,
    usable_at: Instant,
}

/// What a peer has sent of the next revision.
struct Transfer {
    total_length: usize,
    content: Vec<u8>,
    stalls_at: Instant,
}

impl Transfer {
    fn is_complete(&self) -> bool {
        self.content.len() == self.total_length
    }
}

impl Peer {
    /// It is not asked again while its chunks arrive.
    fn get_usable_time(&self) -> Instant {
        let stall_times = self.transfer.iter().map(|transfer| transfer.stalls_at);
        stall_times.fold(self.usable_at, Instant::max)
    }

    fn append_chunk(&mut self, now: Instant, total_length: usize, offset: usize, chunk: &[u8]) {
        if self.asked_length < Some(total_length)
            || Some(chunk.len())
                != total_length
                    .checked_sub(offset)
                    .map(|rest| rest.min(CHUNK_LENGTH))
        {
            return;
        }
        if offset == 0 && self.transfer.is_none() {
            self.transfer = Some(Transfer {
                total_length,
                content: Vec::new(),
                stalls_at: now,
            });
        }
        if let Some(transfer) = &mut self.transfer
            && (transfer.total_length, transfer.content.len()) == (total_length, offset)
        {
            transfer.content.extend_from_slice(chunk);
            transfer.stalls_at = now + DOWNLOAD_TIMEOUT;
        }
    }
}

enum Download {
    Idle,
    Fetching { source: NodeId, deadline: Instant },
    Storing { source: NodeId },
}

pub(super) struct Replicator {
    /// The newest stored revision.
    revision: u64,
    /// It also lists the peers of `handover`, and has the newest addresses of the host names.
    applied: NodeManifest,
    /// Whether the node has yet to be given `applied`.
    has_changed: bool,
    handover: Handover,
    /// A stored manifest and the deadline for applying it.
    pending: Option<(NodeManifest, Instant)>,
    peers: BTreeMap<NodeId, Peer>,
    download: Download,
    chunks: VecDeque<ServiceOutput>,
    is_job_running: bool,
}

impl Replicator {
    pub fn new(manifest: NodeManifest, revision: u64) -> Self {
        let peers = manifest
            .neighbors
            .iter()
            .map(|neighbor| (neighbor.id, Peer::default()));
        Self {
            revision,
            peers: peers.collect(),
            applied: manifest,
            has_changed: false,
            handover: Handover::default(),
            pending: None,
            download: Download::Idle,
            chunks: VecDeque::new(),
            is_job_running: false,
        }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_manifest(&self) -> &NodeManifest {
        &self.applied
    }

    /// It holds until the next revision.
    pub fn set_address(&mut self, id: NodeId, address: SocketAddr) {
        let members =
            (self.applied.neighbors.iter_mut()).chain(&mut self.applied.parameters.gateway_members);
        for member in members.filter(|member| member.id == id) {
            member.address = Some(address);
        }
        self.has_changed = true;
    }

    pub fn iterate_unlinked_neighbors(&self) -> impl Iterator<Item = &Member> {
        (self.applied.neighbors.iter()).filter(|neighbor| !self.peers[&neighbor.id].is_up)
    }

    pub fn handle_link_change(
        &mut self,
        now: Instant,
        id: NodeId,
        is_up: bool,
        is_new_session: bool,
    ) {
        if let Some(peer) = self.peers.get_mut(&id) {
            if is_new_session {
                // The peer may have lost its disk.
                *peer = Peer {
                    usable_at: peer.usable_at,
                    ..Peer::default()
                };
            }
            peer.is_up = is_up;
            if is_up {
                self.handover.handle_link_up(now, id);
            }
        }
    }

    pub fn handle_round(&mut self, now: Instant, report: &RoundReport) {
        self.handover.handle_round(now, report);
    }

    /// The peer has received all messages.
    pub fn handle_drained(&mut self, id: NodeId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.undelivered_revision = None;
            self.handover.handle_drained(id);
        }
    }

    pub fn handle_message(&mut self, now: Instant, id: NodeId, payload: &[u8]) {
        let (Some(peer), Ok(message)) = (self.peers.get_mut(&id), postcard::from_bytes(payload))
        else {
            return;
        };
        match message {
            Message::Announce { revision } => peer.revision = revision,
            Message::Release => self.handover.handle_release(id),
            Message::Request {
                revision,
                max_length,
            } => {
                if (FIRST_REVISION + 1..=self.revision).contains(&revision)
                    && peer.undelivered_revision != Some(revision)
                {
                    peer.request = Some((revision, max_length));
                }
            }
            Message::Chunk {
                revision,
                total_length,
                offset,
                content,
            } => {
                if revision == self.revision + 1 {
                    peer.append_chunk(now, total_length, offset, content);
                }
            }
        }
    }

    /// The log has grown to `revision`, through a `Job::Store` or a submission.
    pub fn handle_stored_revision(&mut self, now: Instant, revision: u64, manifest: NodeManifest) {
        self.revision = revision;
        for peer in self.peers.values_mut() {
            (peer.asked_length, peer.transfer) = (None, None);
        }
        if matches!(self.download, Download::Fetching { .. }) {
            self.download = Download::Idle;
        }
        if manifest.parameters.revision > self.applied.parameters.revision {
            let deadline = self
                .pending
                .take()
                .map_or(now + HANDOVER_TIMEOUT, |pending| pending.1);
            self.pending = Some((self.isolate_if_rekeyed(manifest), deadline));
        }
    }

    /// A process whose key has been replaced cannot authenticate any link.
    fn isolate_if_rekeyed(&self, mut manifest: NodeManifest) -> NodeManifest {
        if manifest.member.keys != self.applied.member.keys {
            manifest.member = self.applied.member.clone();
            manifest.neighbors.clear();
        }
        manifest
    }

    pub fn handle_job_result(&mut self, now: Instant, result: JobResult) {
        self.is_job_running = false;
        match (result, &self.download) {
            (JobResult::Stored { is_accepted: false }, &Download::Storing { source }) => {
                self.abandon_download(now, source);
            }
            (JobResult::Stored { .. }, _) => self.download = Download::Idle,
            (JobResult::Loaded { revision, content }, _) => {
                self.answer_requests(revision, &content.unwrap_or_default());
            }
        }
    }

    /// `update` is empty if it is unreadable.
    fn answer_requests(&mut self, revision: u64, update: &[u8]) {
        for (&id, peer) in &mut self.peers {
            let request = peer
                .request
                .take_if(|(requested, _)| *requested == revision);
            if request.is_none_or(|(_, max_length)| update.len() > max_length) {
                continue;
            }
            for (index, content) in update.chunks(CHUNK_LENGTH).enumerate() {
                let message = Message::Chunk {
                    revision,
                    total_length: update.len(),
                    offset: index * CHUNK_LENGTH,
                    content,
                };
                self.chunks.push_back(encode_message(id, &message));
                peer.undelivered_revision = Some(revision);
            }
        }
    }

    fn abandon_download(&mut self, now: Instant, source: NodeId) {
        self.download = Download::Idle;
        if let Some(peer) = self.peers.get_mut(&source) {
            peer.usable_at = now + SOURCE_PENALTY;
        }
    }

    /// Call after `poll_output` has returned `None`.
    pub fn poll_job(&mut self) -> Option<Job> {
        if self.is_job_running {
            return None;
        }
        let job = self.take_complete_update().or_else(|| {
            let (revision, _) = self.peers.values().find_map(|peer| peer.request)?;
            Some(Job::Load { revision })
        })?;
        self.is_job_running = true;
        Some(job)
    }

    fn take_complete_update(&mut self) -> Option<Job> {
        let (&source, peer) = (self.peers.iter_mut())
            .find(|(_, peer)| peer.transfer.as_ref().is_some_and(Transfer::is_complete))?;
        let content = peer.transfer.take()?.content;
        (peer.asked_length, peer.usable_at) = (None, Instant::default());
        self.download = Download::Storing { source };
        Some(Job::Store { content })
    }

    fn iterate_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.peers
            .values()
            .filter_map(|peer| peer.transfer.as_ref())
    }

    /// Whether an update awaits its verification.
    fn is_storing(&self) -> bool {
        matches!(self.download, Download::Storing { .. })
            || self.iterate_transfers().any(Transfer::is_complete)
    }

    pub fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        (self.chunks.pop_front())
            .or_else(|| self.poll_request(now))
            .or_else(|| self.poll_announcement())
            .or_else(|| self.poll_manifest(now))
            .or_else(|| {
                Some(encode_message(
                    self.handover.poll_release()?,
                    &Message::Release,
                ))
            })
    }

    /// A peer that has failed to supply the revision that it announces does not count.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.select_source().is_some_and(|source| source.1 <= now)
            || self
                .iterate_transfers()
                .any(|transfer| now < transfer.stalls_at)
    }

    /// Returns the peer that is ahead and has gone longest without a penalty.
    fn select_source(&self) -> Option<(NodeId, Instant)> {
        (self
            .peers
            .iter()
            .filter(|(_, peer)| peer.is_up && peer.revision > self.revision))
        .map(|(&id, peer)| (id, peer.get_usable_time()))
        .min_by_key(|source| source.1)
    }

    fn poll_request(&mut self, now: Instant) -> Option<ServiceOutput> {
        if self.is_storing() {
            return None;
        }
        match self.download {
            Download::Idle => {}
            Download::Fetching { source, deadline } if deadline <= now => {
                self.abandon_download(now, source)
            }
            Download::Fetching { .. } | Download::Storing { .. } => return None,
        }
        let (source, _) = self.select_source().filter(|source| source.1 <= now)?;
        self.download = Download::Fetching {
            source,
            deadline: now + DOWNLOAD_TIMEOUT,
        };
        let live_transfers = (self.iterate_transfers()).filter(|transfer| now < transfer.stalls_at);
        let max_length = (live_transfers.map(|transfer| transfer.total_length / 2))
            .fold(MAX_UPDATE_LENGTH, usize::min);
        let peer = self.peers.get_mut(&source)?;
        // The answer to an earlier request may still arrive.
        peer.asked_length = peer.asked_length.max(Some(max_length));
        let revision = self.revision + 1;
        Some(encode_message(
            source,
            &Message::Request {
                revision,
                max_length,
            },
        ))
    }

    fn poll_announcement(&mut self) -> Option<ServiceOutput> {
        let revision = self.revision;
        let (&id, peer) = (self.peers.iter_mut()).find(|(_, peer)| {
            peer.is_up && peer.announced_revision.max(FIRST_REVISION) < revision
        })?;
        peer.announced_revision = revision;
        Some(encode_message(id, &Message::Announce { revision }))
    }

    fn poll_manifest(&mut self, now: Instant) -> Option<ServiceOutput> {
        if let Some(manifest) = self.take_due_manifest(now) {
            self.apply_manifest(now, manifest);
        }
        for id in self.handover.close_links(now, |id| self.peers[&id].is_up) {
            self.applied.neighbors.retain(|neighbor| neighbor.id != id);
            self.peers.remove(&id);
            self.has_changed = true;
        }
        std::mem::take(&mut self.has_changed)
            .then(|| ServiceOutput::ApplyManifest(Box::new(self.applied.clone())))
    }

    fn take_due_manifest(&mut self, now: Instant) -> Option<NodeManifest> {
        let (manifest, deadline) = self.pending.as_ref()?;
        let is_kept = |id| find_keys(manifest, id) == find_keys(&self.applied, id);
        let is_handed_over = |(&id, peer): (&NodeId, &Peer)| {
            is_kept(id) || !peer.is_up || peer.revision == self.revision
        };
        // A node that catches up opens no link that a later revision has removed.
        let is_intermediate =
            self.select_source().is_some() && !manifest.has_same_links(&self.applied);
        if now < *deadline && (is_intermediate || !self.peers.iter().all(is_handed_over)) {
            return None;
        }
        Some(self.pending.take()?.0)
    }

    fn apply_manifest(&mut self, now: Instant, mut manifest: NodeManifest) {
        let is_up = |id| self.peers[&id].is_up;
        (self.handover).handle_revision(now, &self.applied.neighbors, &manifest, is_up);
        (manifest.neighbors).extend(self.handover.iterate_peers().cloned());
        manifest.neighbors.sort_by_key(|neighbor| neighbor.id);
        (self.peers).retain(|&id, _| find_keys(&manifest, id) == find_keys(&self.applied, id));
        (self.applied, self.has_changed) = (manifest, true);
        for neighbor in &self.applied.neighbors {
            self.peers.entry(neighbor.id).or_default();
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let download_timeout = match self.download {
            _ if self.is_storing() => None,
            Download::Idle => self.select_source().map(|source| source.1),
            Download::Fetching { deadline, .. } => Some(deadline),
            Download::Storing { .. } => None,
        };
        let application_timeout = self.pending.as_ref().map(|pending| pending.1);
        download_timeout
            .into_iter()
            .chain(application_timeout)
            .chain(self.handover.poll_timeout())
            .min()
    }
}

fn find_keys(manifest: &NodeManifest, id: NodeId) -> Option<PublicKeys> {
    let neighbor = manifest
        .neighbors
        .iter()
        .find(|neighbor| neighbor.id == id)?;
    Some(neighbor.keys)
}
