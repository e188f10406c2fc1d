//! A gateway's questions to single nodes. Both directions are flooded, so no site can suppress them.

use crate::message::{Report, Request, SumId, derive_bytes, is_signed_by_gateway};
use nexbridge_push_sum::gather::Progress;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, FleetTime, Instant, NodeId, Signed};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A running node answers within this time after a neighbor has relayed the query to it.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
/// A node remembers a query for this long, and ignores an older one as a replay.
const QUERY_LIFETIME_MS: u64 = 30_000;
const MAX_QUERY_COUNT: usize = 1_024;

pub type QueryId = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    Progress,
    /// For a report that has not arrived along the tree.
    Report(SumId),
    /// About the link to the query's `referrer`, who has a gap.
    Testimony {
        unanswered_query_id: Option<QueryId>,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Query {
    pub request: Request,
    pub issued_at: FleetTime,
    pub node: NodeId,
    /// Lets every relay verify the answer.
    pub node_key: SignerKey,
    /// The node whose statement or gap has led to this query.
    pub referrer: NodeId,
    pub question: Question,
}

impl Signable for Query {
    const DOMAIN: &'static str = "nexbridge audit query v1\0";
}

impl Query {
    pub fn compute_id(&self) -> QueryId {
        derive_bytes("nexbridge audit query id", self)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Testimony {
    /// From the link's last interruption until the peer acknowledged this query. Zero if the link is down.
    pub link_uptime: Duration,
    /// False if the witness has relayed `unanswered_query_id` and seen no answer for [`ANSWER_TIMEOUT`], or
    /// if the question has no such id.
    pub may_have_answered: bool,
    /// Whether the witness counts the link in the audited epoch, and has not abandoned that epoch.
    pub is_link_active: bool,
    /// The witness's own.
    pub progress: Progress<NodeId>,
    pub newest_sum_id: Option<SumId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum AnswerContent {
    Progress(Progress<NodeId>),
    Report(Box<Signed<Report>>),
    /// The node has no record of the epoch, as after a restart.
    NoRecord,
    Testimony(Testimony),
    /// Newer sums of the epoch have evicted the record. A descendant can cause that on working links.
    EvictedRecord,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Answer {
    pub query_id: QueryId,
    pub content: AnswerContent,
}

impl Signable for Answer {
    const DOMAIN: &'static str = "nexbridge audit answer v1\0";
}

struct KnownQuery {
    id: QueryId,
    issued_at: FleetTime,
    relayed_at: Instant,
    /// `None` once the query has an answer.
    node_key: Option<SignerKey>,
}

/// Decides what a node relays: each recent query of a gateway, and one authentic answer to it.
#[derive(Default)]
pub struct QuerySet {
    queries: Vec<KnownQuery>,
    time: FleetTime,
}

fn is_recent(issued_at: FleetTime, time: FleetTime) -> bool {
    issued_at.0.abs_diff(time.0) <= QUERY_LIFETIME_MS
}

impl QuerySet {
    pub fn handle_time(&mut self, time: FleetTime) {
        self.time = time;
        self.queries
            .retain(|known| is_recent(known.issued_at, time));
    }

    /// Returns whether the query is valid and new.
    pub fn insert_query(
        &mut self,
        now: Instant,
        signed: &Signed<Query>,
        parameters: &FleetParameters,
    ) -> bool {
        let query = &signed.value;
        let id = query.compute_id();
        let is_accepted = self.queries.len() < MAX_QUERY_COUNT
            && self.queries.iter().all(|known| known.id != id)
            && is_recent(query.issued_at, self.time)
            && query.request.fleet_id == parameters.fleet_id
            && is_signed_by_gateway(signed, query.request.gateway, parameters);
        if is_accepted {
            self.queries.push(KnownQuery {
                id,
                issued_at: query.issued_at,
                relayed_at: now,
                node_key: Some(query.node_key),
            });
        }
        is_accepted
    }

    /// Returns whether the answer is the first valid one to a known query.
    pub fn insert_answer(&mut self, answer: &Signed<Answer>) -> bool {
        let known = (self.queries.iter_mut()).find(|known| known.id == answer.value.query_id);
        let key = known.and_then(|known| known.node_key.take_if(|key| answer.is_signed_by(key)));
        key.is_some()
    }

    /// Whether this node has relayed the query, and has seen no answer for [`ANSWER_TIMEOUT`].
    pub fn is_overdue(&self, now: Instant, id: QueryId) -> bool {
        self.queries.iter().any(|known| {
            known.id == id && known.node_key.is_some() && now - known.relayed_at >= ANSWER_TIMEOUT
        })
    }
}
