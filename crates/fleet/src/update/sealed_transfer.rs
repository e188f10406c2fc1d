//! Brings updates to a neighbor whose manifest is too old for a link, because it lacks this node or its
//! key, and from a gateway to a site that polls it. No I/O: storage is requested through `Job`s.
//!
//! The recipient cannot authenticate the sender, and need not, because the authority has signed the updates.

use super::envelope::MAX_UPDATE_LENGTH;
use super::gateway_poll::{GatewayPoller, PollingSites};
use super::replicator::{Job, JobResult, Replicator};
use crate::build::FIRST_REVISION;
use nexbridge_types::manifest::MAX_LINK_COUNT;
use nexbridge_types::service::{Contact, MAX_SEALED_MESSAGE_LENGTH};
use nexbridge_types::{Instant, Manifest, Member, ServiceOutput};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

/// Each offer also makes the recipient repeat a request that was lost.
const OFFER_PERIOD: Duration = Duration::from_secs(2);
/// After this long without a chunk, the node of another offer continues the download.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);
const CHUNK_LENGTH: usize = MAX_SEALED_MESSAGE_LENGTH - 32;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Position {
    revision: u64,
    offset: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Message<'a> {
    Offer {
        revision: u64,
    },
    /// The padding makes it as long as the reply, so that a replay amplifies no traffic.
    Request {
        position: Position,
        padding: &'a [u8],
    },
    /// The last chunk of an update is shorter than `CHUNK_LENGTH`.
    Chunk {
        position: Position,
        content: &'a [u8],
    },
    /// From a site that is cut off, with the revision of its manifest and the time until its next poll.
    Poll {
        revision: u64,
        period_s: u16,
    },
}

struct Download {
    source: Contact,
    offered_revision: u64,
    /// The update of which `content` is the start.
    revision: u64,
    content: Vec<u8>,
    deadline: Instant,
}

impl Download {
    fn get_position(&self) -> Position {
        Position {
            revision: self.revision,
            offset: self.content.len(),
        }
    }
}

#[derive(Default)]
pub(super) struct SealedTransfer {
    pub poller: GatewayPoller,
    polling_sites: PollingSites,
    next_offer_at: Instant,
    download: Option<Download>,
    /// A complete update that no job has taken yet.
    unverified_update: Option<Vec<u8>>,
    /// At most one per node.
    requests: Vec<(Contact, Position)>,
    is_job_running: bool,
    outputs: VecDeque<ServiceOutput>,
}

fn build_contact(member: &Member) -> Contact {
    Contact {
        id: member.id,
        link_key: member.keys.link,
        address: member.address,
    }
}

impl SealedTransfer {
    pub fn new(polling_sites: PollingSites) -> Self {
        Self {
            polling_sites,
            ..Self::default()
        }
    }

    fn is_downloading(&self, replicator: &Replicator) -> bool {
        (self.download.as_ref()).is_some_and(|download| {
            download.offered_revision > replicator.get_revision()
                && self.poller.has_polled_before(download.deadline)
        })
    }

    fn queue_message(&mut self, recipient: Contact, message: &Message) {
        let payload = postcard::to_stdvec(message).expect("encoding into a Vec is infallible");
        (self.outputs).push_back(ServiceOutput::SendSealed { recipient, payload });
    }

    fn request_chunk(&mut self) {
        if let Some(download) = &self.download
            && download.revision <= download.offered_revision
        {
            let (position, padding) = (download.get_position(), &[0; CHUNK_LENGTH]);
            self.queue_message(download.source, &Message::Request { position, padding });
        }
    }

    /// `fleet` is the full manifest, which only a gateway has.
    pub fn handle_message(
        &mut self,
        now: Instant,
        sender: Contact,
        payload: &[u8],
        replicator: &Replicator,
        fleet: Option<&Manifest>,
    ) {
        let own_revision = replicator.get_revision();
        let is_member = (fleet.and_then(|fleet| fleet.find_member(sender.id)))
            .is_some_and(|member| member.keys.link == sender.link_key);
        match postcard::from_bytes(payload) {
            Ok(Message::Poll { revision, period_s }) if is_member => {
                let period = Duration::from_secs(period_s.into());
                self.polling_sites.record_poll(now, sender.id, period);
                if revision < own_revision {
                    let revision = own_revision;
                    self.queue_message(sender, &Message::Offer { revision });
                }
            }
            Ok(Message::Offer { revision }) if revision > own_revision => {
                (self.download).take_if(|old| {
                    old.revision != own_revision + 1
                        && (now >= old.deadline || old.revision <= own_revision)
                });
                let download = self.download.get_or_insert(Download {
                    source: sender,
                    offered_revision: revision,
                    revision: own_revision + 1,
                    content: Vec::new(),
                    deadline: now + DOWNLOAD_TIMEOUT,
                });
                if now >= download.deadline {
                    (download.source, download.deadline) = (sender, now + DOWNLOAD_TIMEOUT);
                }
                if download.source == sender {
                    download.offered_revision = revision;
                    self.request_chunk();
                }
            }
            Ok(Message::Request { position, padding })
                if padding.len() == CHUNK_LENGTH
                    && (FIRST_REVISION + 1..=own_revision).contains(&position.revision)
                    && (is_member
                        || (replicator.iterate_unlinked_neighbors())
                            .any(|neighbor| neighbor.keys.link == sender.link_key)) =>
            {
                (self.requests).retain(|(other, _)| other.link_key != sender.link_key);
                if self.requests.len() < MAX_LINK_COUNT {
                    self.requests.push((sender, position));
                }
            }
            Ok(Message::Chunk { position, content }) => {
                let Some(download) = (self.download.as_mut()).filter(|download| {
                    (download.source, download.get_position()) == (sender, position)
                }) else {
                    return;
                };
                download.content.extend(content);
                download.deadline = now + DOWNLOAD_TIMEOUT;
                if download.content.len() > MAX_UPDATE_LENGTH {
                    self.download = None;
                } else if content.len() < CHUNK_LENGTH {
                    self.unverified_update = Some(std::mem::take(&mut download.content));
                    download.revision += 1;
                } else {
                    self.request_chunk();
                }
            }
            _ => {}
        }
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        if self.is_job_running {
            return None;
        }
        let job = match self.unverified_update.take() {
            Some(content) => Job::Store { content },
            None => Job::Load {
                revision: self.requests.first()?.1.revision,
            },
        };
        self.is_job_running = true;
        Some(job)
    }

    pub fn handle_job_result(&mut self, result: JobResult) {
        self.is_job_running = false;
        match result {
            JobResult::Stored { is_accepted: true } => self.request_chunk(),
            JobResult::Stored { is_accepted: false } => self.download = None,
            JobResult::Loaded { revision, content } => {
                let answered =
                    (self.requests).extract_if(.., |request| request.1.revision == revision);
                for (recipient, position) in Vec::from_iter(answered) {
                    if let Some(rest) = content.as_ref().and_then(|all| all.get(position.offset..))
                    {
                        let content = &rest[..rest.len().min(CHUNK_LENGTH)];
                        self.queue_message(recipient, &Message::Chunk { position, content });
                    }
                }
            }
        }
    }

    pub fn poll_output(&mut self, now: Instant, replicator: &Replicator) -> Option<ServiceOutput> {
        if (self.find_offer_time(replicator)).is_some_and(|time| time <= now) {
            self.next_offer_at = now + OFFER_PERIOD;
            let revision = replicator.get_revision();
            for neighbor in replicator.iterate_unlinked_neighbors() {
                self.queue_message(build_contact(neighbor), &Message::Offer { revision });
            }
        }
        let is_downloading = self.is_downloading(replicator);
        if let Some(period) = self.poller.poll_period(now, replicator, is_downloading) {
            let parameters = &replicator.get_manifest().parameters;
            let message = Message::Poll {
                revision: parameters.revision,
                period_s: period.as_secs().try_into().unwrap_or(u16::MAX),
            };
            for gateway in &parameters.gateway_members {
                self.queue_message(build_contact(gateway), &message);
            }
        }
        self.outputs.pop_front()
    }

    fn find_offer_time(&self, replicator: &Replicator) -> Option<Instant> {
        let has_recipient = replicator.get_revision() > FIRST_REVISION
            && replicator.iterate_unlinked_neighbors().next().is_some();
        has_recipient.then_some(self.next_offer_at)
    }

    pub fn poll_timeout(&self, replicator: &Replicator) -> Option<Instant> {
        let poll_time = (self.poller).poll_timeout(replicator, self.is_downloading(replicator));
        (self
            .find_offer_time(replicator)
            .into_iter()
            .chain(poll_time))
        .min()
    }
}
