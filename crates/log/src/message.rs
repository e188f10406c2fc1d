//! The messages between replicas.

use crate::Membership;
use crate::outline::Position;
use crate::read_index::ReadReply;
use crate::storage::Incarnation;
use crate::suffix::{Entry, Suffix};
use crate::voters::Voters;
use nexbridge_types::GatewaySet;
use serde::{Deserialize, Serialize};

/// Messages may be lost, delayed, reordered or duplicated. Only if a gateway moves to another machine
/// must those from the old one not arrive after those from the new one, which a link's sessions ensure.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

/// What the receiver of a message may store.
#[derive(Clone, Copy, Debug)]
pub enum Payload<'a> {
    Command(&'a [u8]),
    /// The index and the content of a [`crate::Snapshot`]. The receiver needs it only if its own is older.
    Snapshot(u64, &'a [u8]),
}

impl Message {
    pub fn list_payloads(&self) -> Vec<Payload<'_>> {
        let (Body::Append { suffix, .. }
        | Body::Fetched(_, suffix)
        | Body::RepairReply(Some(suffix))) = &self.0
        else {
            return Vec::new();
        };
        let snapshot = (suffix.prefix.as_ref()).map(|prefix| {
            Payload::Snapshot(prefix.outline.get_last_position().index, &prefix.content)
        });
        let commands = suffix.entries.iter().filter_map(|entry| match entry {
            Entry::Marker(_) => None,
            Entry::Command(command) => Some(Payload::Command(command)),
        });
        snapshot.into_iter().chain(commands).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Transmit {
    /// A gateway index.
    pub peer: u8,
    pub message: Message,
    /// If set, the replica sends it again only after [`crate::Replica::handle_new_session`]. Otherwise
    /// it fits a datagram and should not queue behind the reliable messages.
    pub is_reliable: bool,
}

impl Transmit {
    pub(crate) fn new(peer: u8, body: Body) -> Self {
        let is_reliable = match &body {
            Body::Append { suffix, .. } => !suffix.is_empty(),
            Body::Status(_)
            | Body::Fetch(_)
            | Body::Fetched(..)
            | Body::RepairRequest { .. }
            | Body::RepairReply(_)
            | Body::AppendReceived { .. } => true,
            Body::Probe { .. }
            | Body::RequestVote { .. }
            | Body::Vote { .. }
            | Body::Read { .. }
            | Body::ReadReply { .. }
            | Body::AppendReply { .. } => false,
        };
        Self {
            peer,
            message: Message(body),
            is_reliable,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Asks for a `Status`. The nonce proves that the answer was given after this start.
    Probe {
        nonce: u64,
        /// `None` from a replica that resumes its stored incarnation.
        new_incarnation: Option<Incarnation>,
        /// Asks the leader for an entry after this position. See `recovery.rs`.
        fence: Option<Position>,
    },
    Status(Status),
    Fetch(Fetch),
    /// The answer to that request.
    Fetched(Fetch, Suffix),
    /// Asks for the entries after `previous_index` of the log that ends at `target`, to repair a command. It always gets a reply.
    RepairRequest {
        target: Position,
        previous_index: u64,
    },
    RepairReply(Option<Suffix>),
    RequestVote {
        term: u64,
        last_position: Position,
    },
    Vote {
        term: u64,
        is_granted: bool,
    },
    Append {
        term: u64,
        commit_index: u64,
        suffix: Suffix,
    },
    /// Returns the credit of an `Append` that has entries.
    AppendReceived {
        /// Whether the sender's log now has those entries.
        is_appended: bool,
    },
    AppendReply {
        term: u64,
        last_position: Position,
    },
    /// Asks for a `ReadReply`. The nonce differs at every start.
    Read {
        nonce: u64,
        /// The sender's, for a gateway that was waived during its recovery.
        incarnation: Option<Incarnation>,
        request_time: u64,
    },
    ReadReply {
        nonce: u64,
        reply: ReadReply,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Status {
    pub nonce: u64,
    /// From the sender's manifest, like `gateways`.
    pub generation: u32,
    pub gateways: GatewaySet,
    pub term: u64,
    pub last_position: Position,
    pub voters: Voters,
    /// Whether the sender has finished a recovery, and has no reason to distrust its disk since.
    pub is_recovered: bool,
    /// `None` unless the sender leads.
    pub leader_commit_index: Option<u64>,
    /// `None` while the sender's own is unconfirmed.
    pub sender_incarnation: Option<Incarnation>,
    pub receiver_incarnation: Option<Incarnation>,
}

/// Asks for the entries of the log that ends at `target`, after its last position within `bound`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub target: Position,
    /// A position of the sender's log, after which that has nothing in common with the target's.
    pub bound: Position,
}

impl Status {
    /// A peer with another manifest may still extend the previous generation, or know other voters.
    pub fn is_answer_to(&self, nonce: u64, membership: Membership) -> bool {
        self.nonce == nonce
            && self.generation == membership.generation
            && self.gateways == membership.gateways
    }
}
