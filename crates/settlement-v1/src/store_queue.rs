//! Batches a site's changes and reads into store requests, of which one is outstanding at a time.

use crate::store::{Commit, Entry, Read, Series, StoreRequest};
use crate::{Keyring, SiteId, Summary};
use nexbridge_types::Instant;
use std::time::Duration;

/// The minimum time between commits, during which the changes of all links accumulate.
const COMMIT_SPACING: Duration = Duration::from_millis(300);
/// Queued entries beyond which no statement is written.
const MAX_QUEUED_ENTRY_COUNT: usize = 256;

/// Numbers the store requests, from 1.
pub(crate) type RequestNumber = u64;

#[derive(Default)]
pub(crate) struct StoreQueue {
    /// Whether the next commit must store the keyring.
    pub is_keyring_changed: bool,
    is_changed: bool,
    /// When [`Self::poll_request`] first saw the pending changes.
    changed_at: Option<Instant>,
    is_urgent: bool,
    entries: Vec<(Series, Entry)>,
    /// Each read with the neighbor for which it is.
    reads: Vec<(SiteId, Read)>,
    outstanding_reads: Option<Vec<(SiteId, Read)>>,
    issued_count: RequestNumber,
    earliest_commit: Instant,
}

impl StoreQueue {
    /// Schedules a commit of the summary, and returns the request that will carry it.
    pub fn mark_changed(&mut self) -> RequestNumber {
        self.is_changed = true;
        self.issued_count + 1
    }

    /// Makes the next commit skip the spacing, for a link that has a backlog.
    pub fn expedite_commit(&mut self) {
        self.is_urgent = true;
    }

    pub fn is_completed(&self, request: RequestNumber) -> bool {
        request + u64::from(self.outstanding_reads.is_some()) <= self.issued_count
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_QUEUED_ENTRY_COUNT
    }

    pub fn push_entry(&mut self, series: Series, entry: Entry) -> RequestNumber {
        self.entries.push((series, entry));
        self.mark_changed()
    }

    pub fn push_read(&mut self, peer: SiteId, read: Read) -> RequestNumber {
        self.reads.push((peer, read));
        self.issued_count + 1
    }

    pub fn poll_timeout(&self, commit_delay: Duration) -> Option<Instant> {
        let changed_at = self
            .changed_at
            .filter(|_| self.outstanding_reads.is_none())?;
        Some(self.earliest_commit.max(changed_at + commit_delay))
    }

    /// A commit waits `commit_delay` from its first change, unless it is expedited.
    pub fn poll_request(
        &mut self,
        now: Instant,
        commit_delay: Duration,
        summary: &Summary,
        keyring: &Keyring,
    ) -> Option<StoreRequest> {
        let is_due = if self.is_changed {
            self.changed_at.get_or_insert(now);
            self.is_urgent || (self.poll_timeout(commit_delay)).is_some_and(|time| now >= time)
        } else {
            !self.reads.is_empty()
        };
        if !is_due || self.outstanding_reads.is_some() {
            return None;
        }
        let commit = std::mem::take(&mut self.is_changed).then(|| {
            (self.earliest_commit, self.is_urgent) = (now + COMMIT_SPACING, false);
            self.changed_at = None;
            Commit {
                summary: summary.clone(),
                entries: std::mem::take(&mut self.entries),
            }
        });
        let reads = self.reads.iter().map(|(_, read)| read.clone()).collect();
        self.outstanding_reads = Some(std::mem::take(&mut self.reads));
        self.issued_count += 1;
        let has_keyring = commit.is_some() && std::mem::take(&mut self.is_keyring_changed);
        Some(StoreRequest {
            keyring: has_keyring.then(|| keyring.clone()),
            commit,
            reads,
        })
    }

    /// Returns the reads of the request that the store has completed.
    pub fn complete_request(&mut self) -> Vec<(SiteId, Read)> {
        self.outstanding_reads.take().unwrap_or_default()
    }
}
