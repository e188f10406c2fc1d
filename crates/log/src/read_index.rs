//! Finds out how much of the log a read must see (Ongaro's dissertation, section 6.4).
//!
//! The reader asks all gateways itself. It needs the leader's commit index, and a quorum that was still
//! in that leader's term after the request. The times only order one replica's requests.

use crate::voters::Voters;
use nexbridge_types::{GatewaySet, Instant};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// No entry after `index` was committed before `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadIndex {
    pub time: Instant,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ReadReply {
    /// The reader's [`Instant`].
    pub request_time: u64,
    pub term: u64,
    /// The commit index and the voters, from a leader that has committed an entry of `term`.
    pub leader_state: Option<(u64, Voters)>,
}

/// The newest reply by gateway index, the reader's included.
#[derive(Clone, Default, Hash)]
pub(crate) struct ReadReplies(BTreeMap<u8, ReadReply>);

impl ReadReplies {
    pub fn insert_reply(&mut self, sender: u8, reply: ReadReply) {
        let newest = self.0.entry(sender).or_insert(reply);
        if reply.request_time >= newest.request_time {
            *newest = reply;
        }
    }

    pub fn get_senders_since(&self, time: Instant) -> GatewaySet {
        let replies = self
            .0
            .iter()
            .filter(|(_, reply)| reply.request_time >= time.0);
        GatewaySet(replies.fold(0, |bits, (index, _)| bits | 1 << index))
    }

    pub fn find_read_index(&self, retired: GatewaySet) -> Option<ReadIndex> {
        let leader_replies = self.0.values().filter(|reply| reply.leader_state.is_some());
        let leader_reply = leader_replies.max_by_key(|reply| reply.term)?;
        let (index, voters) = leader_reply.leader_state?;
        let quorum_time = voters.find_quorum_value(retired, |voter| {
            let reply = self.0.get(&voter)?;
            (reply.term == leader_reply.term).then_some(reply.request_time)
        })?;
        Some(ReadIndex {
            time: Instant(quorum_time.min(leader_reply.request_time)),
            index,
        })
    }
}
