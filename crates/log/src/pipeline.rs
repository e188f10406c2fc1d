//! The leader's flow control for one follower. Several `Append`s are in flight, and each `AppendReceived` returns
//! the credit of one.
//!
//! It only chooses which entries are sent when. Raft's safety does not depend on it.

use std::collections::VecDeque;

/// In bytes. It fills a link of 200 Mbit/s whose round trip, with the follower's fsync, takes 150 ms.
const MAX_IN_FLIGHT_LENGTH: usize = 4 << 20;
/// Bounds the link's queue of short entries while the follower does not answer.
const MAX_IN_FLIGHT_COUNT: usize = 256;

#[derive(Clone, Default, Hash)]
pub(crate) struct Pipeline {
    /// Of each `Append` with entries that the follower has not yet received, oldest first.
    lengths: VecDeque<usize>,
    /// The term of those messages and their last index. `None` once the follower has rejected one.
    end: Option<(u64, u64)>,
}

impl Pipeline {
    pub fn get_in_flight_count(&self) -> usize {
        self.lengths.len()
    }

    /// Returns the index after which the next `Append` of `term` continues those in flight, if it may be sent.
    pub fn find_previous_index(&self, term: u64) -> Option<u64> {
        let (sent_term, last_index) = self.end?;
        let has_credit = self.lengths.len() < MAX_IN_FLIGHT_COUNT
            && self.lengths.iter().sum::<usize>() < MAX_IN_FLIGHT_LENGTH;
        (sent_term == term && has_credit).then_some(last_index)
    }

    pub fn record_append(&mut self, term: u64, last_index: u64, length: usize) {
        self.lengths.push_back(length);
        self.end = Some((term, last_index));
    }

    /// After a rejection the pipeline drains, and the follower's next reply tells where to continue.
    pub fn handle_received(&mut self, is_appended: bool) {
        self.lengths.pop_front();
        if !is_appended || self.lengths.is_empty() {
            self.end = None;
        }
    }
}
