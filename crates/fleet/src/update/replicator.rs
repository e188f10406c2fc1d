//! Replicates the log of updates between neighbors. No I/O: storage is requested through `Job`s.
//!
//! A node announces its revision to each neighbor that is not known to have it, until the neighbor
//! acknowledges it. The neighbor downloads one revision at a time, in chunks. Nodes with equal
//! revisions send nothing, and a fleet at its first revision has never sent anything.

use super::delta::MAX_UPDATE_LENGTH;
use super::message::{CHUNK_LENGTH, Message, encode_message};
use crate::build::FIRST_REVISION;
use nexbridge_types::{Instant, NodeId, NodeManifest, PublicKeys, ServiceOutput};
use std::collections::BTreeMap;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// The interval between announcements doubles up to this many times, to 25.6 s.
const MAX_BACKOFF_EXPONENT: u32 = 6;
const MAX_REQUEST_COUNT: u32 = 5;
/// Time before a peer is used again after it has timed out or sent an invalid update.
const SOURCE_PENALTY: Duration = Duration::from_secs(3);
/// Longest time that a link outlives its removal. It may be the peer's only path to the update.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);

/// Storage work. At most one job is in progress.
pub(super) enum Job {
    /// Verify and store `content`.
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
    /// A lower bound of the peer's revision.
    revision: u64,
    announce_at: Instant,
    announce_count: u32,
    owes_acknowledgement: bool,
    /// The revision and chunk index that the peer waits for.
    request: Option<(u64, u8)>,
    usable_at: Instant,
}

enum Download {
    Idle,
    Fetching {
        source: NodeId,
        content: Vec<u8>,
        request_at: Instant,
        request_count: u32,
    },
    /// `content` is `None` once it has been passed to a job.
    Storing {
        source: NodeId,
        content: Option<Vec<u8>>,
    },
}

pub(super) struct Replicator {
    /// The newest stored revision.
    revision: u64,
    applied: NodeManifest,
    /// A stored manifest and the deadline for applying it.
    pending: Option<(NodeManifest, Instant)>,
    peers: BTreeMap<NodeId, Peer>,
    download: Download,
    /// The last loaded update, kept until its requests are answered.
    loaded: Option<(u64, Vec<u8>)>,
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
            pending: None,
            download: Download::Idle,
            loaded: None,
            is_job_running: false,
        }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn handle_link_change(&mut self, id: NodeId, is_up: bool, is_new_session: bool) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.is_up = is_up;
            peer.restart_announcements();
            if is_new_session {
                // The peer may have lost its disk.
                peer.revision = 0;
            }
        }
    }

    pub fn handle_message(&mut self, now: Instant, id: NodeId, payload: &[u8]) {
        let (Some(peer), Ok(message)) = (self.peers.get_mut(&id), postcard::from_bytes(payload))
        else {
            return;
        };
        match message {
            Message::Announce { revision } => {
                peer.revision = peer.revision.max(revision);
                peer.owes_acknowledgement = revision <= self.revision;
            }
            Message::Acknowledge { revision } => peer.revision = peer.revision.max(revision),
            Message::Request { revision, index } => {
                if (FIRST_REVISION + 1..=self.revision).contains(&revision) {
                    peer.request = Some((revision, index));
                }
            }
            Message::Chunk {
                revision,
                index,
                data,
            } => {
                if let Download::Fetching {
                    source,
                    content,
                    request_at,
                    request_count,
                } = &mut self.download
                    && (*source, revision) == (id, self.revision + 1)
                    && usize::from(index) * CHUNK_LENGTH == content.len()
                {
                    content.extend_from_slice(data);
                    (*request_at, *request_count) = (now, 0);
                    if content.len() > MAX_UPDATE_LENGTH {
                        self.abandon_download(now, id);
                    } else if data.len() != CHUNK_LENGTH {
                        let content = Some(std::mem::take(content));
                        self.download = Download::Storing {
                            source: id,
                            content,
                        };
                    }
                }
            }
        }
    }

    /// The log has grown to `revision`, through a `Job::Store` or a submission.
    pub fn handle_stored_revision(&mut self, now: Instant, revision: u64, manifest: NodeManifest) {
        self.revision = revision;
        if matches!(self.download, Download::Fetching { .. }) {
            self.download = Download::Idle;
        }
        for peer in self.peers.values_mut() {
            peer.restart_announcements();
            peer.owes_acknowledgement = peer.is_up && peer.revision == revision;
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
            (JobResult::Stored { is_accepted: false }, &Download::Storing { source, .. }) => {
                self.abandon_download(now, source);
            }
            (JobResult::Stored { .. }, _) => self.download = Download::Idle,
            (
                JobResult::Loaded {
                    revision,
                    content: Some(content),
                },
                _,
            ) => {
                self.loaded = Some((revision, content));
            }
            (
                JobResult::Loaded {
                    revision,
                    content: None,
                },
                _,
            ) => {
                for peer in self.peers.values_mut() {
                    peer.request.take_if(|request| request.0 == revision);
                }
            }
        }
    }

    fn abandon_download(&mut self, now: Instant, source: NodeId) {
        self.download = Download::Idle;
        if let Some(peer) = self.peers.get_mut(&source) {
            peer.revision = 0;
            peer.usable_at = now + SOURCE_PENALTY;
        }
    }

    /// Call after `poll_output` has returned `None`.
    pub fn poll_job(&mut self) -> Option<Job> {
        if self.is_job_running {
            return None;
        }
        let job = match &mut self.download {
            Download::Storing { content, .. } => Job::Store {
                content: content.take()?,
            },
            _ => Job::Load {
                revision: self.peers.values().find_map(|peer| peer.request)?.0,
            },
        };
        self.is_job_running = true;
        Some(job)
    }

    pub fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        (self.poll_chunk())
            .or_else(|| self.poll_request(now))
            .or_else(|| self.poll_announcement(now))
            .or_else(|| self.poll_application(now))
    }

    fn poll_chunk(&mut self) -> Option<ServiceOutput> {
        let (loaded_revision, content) = self.loaded.as_ref()?;
        let output = self.peers.iter_mut().find_map(|(&id, peer)| {
            let (revision, index) = peer
                .request
                .take_if(|request| request.0 == *loaded_revision)?;
            let data = content
                .chunks(CHUNK_LENGTH)
                .nth(index.into())
                .unwrap_or_default();
            Some(encode_message(
                id,
                &Message::Chunk {
                    revision,
                    index,
                    data,
                },
            ))
        });
        if output.is_none() {
            self.loaded = None;
        }
        output
    }

    /// Returns the peer that is ahead and has gone longest without a penalty.
    fn select_source(&self) -> Option<(NodeId, Instant)> {
        (self
            .peers
            .iter()
            .filter(|(_, peer)| peer.is_up && peer.revision > self.revision))
        .map(|(&id, peer)| (id, peer.usable_at))
        .min_by_key(|source| source.1)
    }

    fn poll_request(&mut self, now: Instant) -> Option<ServiceOutput> {
        if let Download::Fetching {
            source,
            request_at,
            request_count: MAX_REQUEST_COUNT,
            ..
        } = self.download
            && request_at <= now
        {
            self.abandon_download(now, source);
        }
        if matches!(self.download, Download::Idle) {
            let (source, _) = self.select_source().filter(|source| source.1 <= now)?;
            self.download = Download::Fetching {
                source,
                content: Vec::new(),
                request_at: now,
                request_count: 0,
            };
        }
        match &mut self.download {
            Download::Fetching {
                source,
                content,
                request_at,
                request_count,
            } if *request_at <= now => {
                *request_at = now + RETRY_INTERVAL;
                *request_count += 1;
                let index = (content.len() / CHUNK_LENGTH) as u8;
                Some(encode_message(
                    *source,
                    &Message::Request {
                        revision: self.revision + 1,
                        index,
                    },
                ))
            }
            _ => None,
        }
    }

    fn poll_announcement(&mut self, now: Instant) -> Option<ServiceOutput> {
        let revision = self.revision;
        self.peers.iter_mut().find_map(|(&id, peer)| {
            let message = if peer.is_behind(revision) && peer.announce_at <= now {
                peer.announce_at = now + RETRY_INTERVAL * (1 << peer.announce_count);
                peer.announce_count = MAX_BACKOFF_EXPONENT.min(peer.announce_count + 1);
                Message::Announce { revision }
            } else if peer.owes_acknowledgement {
                Message::Acknowledge { revision }
            } else {
                return None;
            };
            peer.owes_acknowledgement = false;
            Some(encode_message(id, &message))
        })
    }

    fn poll_application(&mut self, now: Instant) -> Option<ServiceOutput> {
        let (manifest, deadline) = self.pending.as_ref()?;
        let is_kept = |id| find_keys(manifest, id) == find_keys(&self.applied, id);
        let is_handed_over = |(&id, peer): (&NodeId, &Peer)| {
            is_kept(id) || !peer.is_up || peer.revision == self.revision
        };
        if now < *deadline && !self.peers.iter().all(is_handed_over) {
            return None;
        }
        self.peers.retain(|&id, _| is_kept(id));
        self.applied = self.pending.take()?.0;
        for neighbor in &self.applied.neighbors {
            self.peers.entry(neighbor.id).or_default();
        }
        Some(ServiceOutput::ApplyManifest(Box::new(self.applied.clone())))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let download_timeout = match self.download {
            Download::Idle => self.select_source().map(|source| source.1),
            Download::Fetching { request_at, .. } => Some(request_at),
            Download::Storing { .. } => None,
        };
        (self
            .peers
            .values()
            .filter(|peer| peer.is_behind(self.revision)))
        .map(|peer| peer.announce_at)
        .chain(download_timeout)
        .chain(self.pending.as_ref().map(|pending| pending.1))
        .min()
    }
}

impl Peer {
    fn is_behind(&self, own_revision: u64) -> bool {
        self.is_up && self.revision.max(FIRST_REVISION) < own_revision
    }

    fn restart_announcements(&mut self) {
        (self.announce_at, self.announce_count) = (Instant::default(), 0);
    }
}

fn find_keys(manifest: &NodeManifest, id: NodeId) -> Option<PublicKeys> {
    let neighbor = manifest
        .neighbors
        .iter()
        .find(|neighbor| neighbor.id == id)?;
    Some(neighbor.keys)
}
