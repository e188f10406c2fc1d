//! Replicates the log of updates between neighbors. No I/O: storage is requested through `Job`s.
//!
//! A node announces each new revision to its neighbors, and downloads one missing revision at a time
//! from one of them. A fleet at its first revision has never sent anything.

use super::envelope::MAX_UPDATE_LENGTH;
use super::message::{Message, encode_message};
use crate::build::FIRST_REVISION;
use nexbridge_types::{Instant, Member, NodeId, NodeManifest, PublicKeys, ServiceOutput};
use std::collections::BTreeMap;
use std::time::Duration;

/// After this long without the requested update, another peer is asked.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// Time before a peer is used again after it has timed out or sent an invalid update.
const SOURCE_PENALTY: Duration = Duration::from_secs(3);
/// Longest time that a link outlives its removal. It may be the peer's only path to the update.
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
    requested_revision: Option<u64>,
    usable_at: Instant,
}

enum Download {
    Idle,
    Fetching {
        source: NodeId,
        deadline: Instant,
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

    pub fn iterate_unlinked_neighbors(&self) -> impl Iterator<Item = &Member> {
        (self.applied.neighbors.iter()).filter(|neighbor| !self.peers[&neighbor.id].is_up)
    }

    pub fn handle_link_change(&mut self, id: NodeId, is_up: bool, is_new_session: bool) {
        if let Some(peer) = self.peers.get_mut(&id) {
            if is_new_session {
                // The peer may have lost its disk.
                *peer = Peer {
                    usable_at: peer.usable_at,
                    ..Peer::default()
                };
            }
            peer.is_up = is_up;
        }
    }

    pub fn handle_message(&mut self, now: Instant, id: NodeId, payload: &[u8]) {
        let (Some(peer), Ok(message)) = (self.peers.get_mut(&id), postcard::from_bytes(payload))
        else {
            return;
        };
        match message {
            Message::Announce { revision } => peer.revision = revision,
            Message::Request { revision } => {
                if (FIRST_REVISION + 1..=self.revision).contains(&revision) {
                    peer.requested_revision = Some(revision);
                }
            }
            Message::Update { revision, content } => {
                let is_source =
                    matches!(self.download, Download::Fetching { source, .. } if source == id);
                if !is_source || revision != self.revision + 1 {
                    return;
                }
                if content.len() > MAX_UPDATE_LENGTH {
                    self.abandon_download(now, id);
                } else {
                    self.download = Download::Storing {
                        source: id,
                        content: Some(content.to_vec()),
                    };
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
                    peer.requested_revision
                        .take_if(|requested| *requested == revision);
                }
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
        let job = match &mut self.download {
            Download::Storing { content, .. } => Job::Store {
                content: content.take()?,
            },
            _ => Job::Load {
                revision: self
                    .peers
                    .values()
                    .find_map(|peer| peer.requested_revision)?,
            },
        };
        self.is_job_running = true;
        Some(job)
    }

    pub fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        (self.poll_update())
            .or_else(|| self.poll_request(now))
            .or_else(|| self.poll_announcement())
            .or_else(|| self.poll_application(now))
    }

    fn poll_update(&mut self) -> Option<ServiceOutput> {
        let (revision, ref content) = *self.loaded.as_ref()?;
        let output = self.peers.iter_mut().find_map(|(&id, peer)| {
            peer.requested_revision
                .take_if(|requested| *requested == revision)?;
            Some(encode_message(id, &Message::Update { revision, content }))
        });
        if output.is_none() {
            self.loaded = None;
        }
        output
    }

    /// A peer that has failed to supply the revision that it announces does not count.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.select_source().is_some_and(|source| source.1 <= now)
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
        let revision = self.revision + 1;
        Some(encode_message(source, &Message::Request { revision }))
    }

    fn poll_announcement(&mut self) -> Option<ServiceOutput> {
        let revision = self.revision;
        let (&id, peer) = (self.peers.iter_mut()).find(|(_, peer)| {
            peer.is_up && peer.announced_revision.max(FIRST_REVISION) < revision
        })?;
        peer.announced_revision = revision;
        Some(encode_message(id, &Message::Announce { revision }))
    }

    fn poll_application(&mut self, now: Instant) -> Option<ServiceOutput> {
        let (manifest, deadline) = self.pending.as_ref()?;
        let is_kept = |id| find_keys(manifest, id) == find_keys(&self.applied, id);
        let is_handed_over = |(&id, peer): (&NodeId, &Peer)| {
            is_kept(id) || !peer.is_up || peer.revision == self.revision
        };
        // Each change of a node's links costs the fleet an epoch, so a node that catches up makes only one.
        let is_intermediate =
            self.select_source().is_some() && !manifest.has_same_links(&self.applied);
        if now < *deadline && (is_intermediate || !self.peers.iter().all(is_handed_over)) {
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
            Download::Fetching { deadline, .. } => Some(deadline),
            Download::Storing { .. } => None,
        };
        let application_timeout = self.pending.as_ref().map(|pending| pending.1);
        download_timeout
            .into_iter()
            .chain(application_timeout)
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
