//! Applies statements, records and backups to the site's summary, and queues them for the store.

use crate::exchange::Chain;
use crate::flows::UnsavedFlow;
use crate::keyring::{Keyring, SealedKeyring};
use crate::store::{Entry, Series, StoreRequest};
use crate::store_queue::{RequestNumber, StoreQueue};
use crate::summary::HeldBackups;
use crate::{Interval, LinkStatus, SavedRecord, SiteId, SiteKeys, Statement, Summary, encode};
use nexbridge_types::Instant;
use nexbridge_types::keys::SignerKey;
use std::time::Duration;

/// A sealed statement keeps only this many flows, so that it fits in a message.
pub(crate) const MAX_BACKUP_FLOW_COUNT: usize = 16;

pub(crate) struct Book {
    pub summary: Summary,
    pub keyring: Keyring,
    pub queue: StoreQueue,
    /// Statements up to this interval need not be restored from a neighbor.
    pub restored_statement: Option<Interval>,
    /// The first statement that this process wrote.
    first_own_statement: Option<Interval>,
    /// The own discrepancy in the statements that this process wrote, until one has a correction.
    uncorrected_own_wh: Option<i64>,
}

impl Book {
    pub fn new(summary: Summary, keys: &SiteKeys, stored_keyring: Option<Keyring>) -> Self {
        let keyring = Keyring::new(keys, stored_keyring.as_ref());
        let mut queue = StoreQueue::default();
        queue.is_keyring_changed = stored_keyring.as_ref() != Some(&keyring);
        Self {
            queue,
            keyring,
            restored_statement: summary.last_statement,
            summary,
            first_own_statement: None,
            uncorrected_own_wh: Some(0),
        }
    }

    pub fn get_saved_interval(&self, peer: SiteId) -> Option<Interval> {
        self.summary.chains.get(&peer)?.get_saved_interval()
    }

    pub fn get_chain(&mut self, peer: SiteId) -> &mut Chain {
        self.summary.chains.entry(peer).or_default()
    }

    /// What `owner` can use under `key`.
    pub fn find_backups(&self, owner: SiteId, key: SignerKey) -> Option<&HeldBackups> {
        (self.summary.backups.get(&owner)).filter(|held| held.owner_key == key.0)
    }

    /// Statements arrive in order, so a current one shows that `owner` has replaced the lost ones.
    pub fn handle_held_statement(&mut self, owner: SiteId, interval: Interval) {
        if self.first_own_statement.is_some() && Some(interval) >= self.summary.last_statement {
            self.summary.lost_backup_owners.remove(&owner);
        }
    }

    /// Keeps what `owner` has sealed under its previous key, which `keyring` opens.
    pub fn hold_keyring(&mut self, owner: SiteId, key: SignerKey, keyring: SealedKeyring) {
        if let Some(held) = self.summary.backups.get_mut(&owner)
            && held.owner_key == keyring.previous_signer
        {
            (held.owner_key, held.checkpoint) = (key.0, None);
        }
        self.get_backups(owner, key).keyring = Some(keyring);
    }

    /// Forgets what `owner` has sealed under any other key.
    pub fn get_backups(&mut self, owner: SiteId, key: SignerKey) -> &mut HeldBackups {
        let held = self.summary.backups.entry(owner).or_default();
        if held.owner_key != key.0 {
            *held = HeldBackups {
                owner_key: key.0,
                ..HeldBackups::default()
            };
        }
        held
    }

    /// The neighbor that holds a copy of every record with `peer`: the next by id, cyclically.
    pub fn find_holder(&self, peer: SiteId) -> Option<SiteId> {
        let others = (self.summary.links.keys().copied()).filter(|id| *id != peer);
        others.min_by_key(|id| id.wrapping_sub(peer))
    }

    /// `None` removes the link. A change to an empty ledger causes no commit by itself.
    pub fn set_link_status(&mut self, peer: SiteId, status: Option<LinkStatus>) {
        let previous = match status {
            Some(status) => self.summary.links.insert(peer, status),
            None => {
                self.summary.flows.remove_flows(peer, Interval::MAX);
                self.summary.links.remove(&peer)
            }
        };
        if previous != status && !self.summary.is_empty() {
            self.queue.mark_changed();
        }
    }

    pub fn write_record(&mut self, saved: &SavedRecord) -> RequestNumber {
        let record = &saved.signed.record;
        let peer = record.get_counterparty(self.summary.identity.site);
        let (interval, bytes) = (record.interval, encode(saved));
        self.summary.flows.remove_flows(peer, interval);
        self.queue
            .push_entry(Series::Records { peer }, Entry { interval, bytes })
    }

    /// A statement is dropped if its interval was restored meanwhile. It would replace the restored
    /// entry, which the summary's sums already include.
    pub fn write_own_statement(&mut self, statement: &Statement) {
        self.add_flows(statement, false);
        if Some(statement.interval) <= self.summary.last_statement {
            return;
        }
        self.first_own_statement.get_or_insert(statement.interval);
        self.summary.checkpoint = Some(statement.checkpoint.clone());
        self.write_statement(statement);
        if statement.outcome.is_corrected {
            self.summary.corrected_discrepancy_wh = self.summary.totals.get_own_discrepancy_wh();
            self.uncorrected_own_wh = None;
        } else if let Some(sum_wh) = &mut self.uncorrected_own_wh {
            *sum_wh += statement.totals.get_own_discrepancy_wh();
        }
    }

    /// Statements must arrive in order. One for an interval that is already stored is dropped.
    pub fn restore_statement(&mut self, statement: &Statement) {
        let interval = statement.interval;
        if Some(interval) > self.restored_statement {
            self.restored_statement = Some(interval);
            self.summary.lost_backup_owners = self.summary.links.keys().copied().collect();
            self.add_flows(statement, true);
            if (self.first_own_statement).is_none_or(|first| interval < first) {
                self.write_statement(statement);
                // The summary already includes this process's statements, which are newer.
                if statement.outcome.is_corrected
                    && let Some(newer_wh) = self.uncorrected_own_wh
                {
                    self.summary.corrected_discrepancy_wh =
                        self.summary.totals.get_own_discrepancy_wh() - newer_wh;
                }
            }
        }
    }

    pub fn poll_request(&mut self, now: Instant, commit_delay: Duration) -> Option<StoreRequest> {
        (self.queue).poll_request(now, commit_delay, &self.summary, &self.keyring)
    }

    fn add_flows(&mut self, statement: &Statement, is_restored: bool) {
        let interval = statement.interval;
        let is_truncated = is_restored && statement.flows_wh.len() >= MAX_BACKUP_FLOW_COUNT;
        for &peer in self.summary.links.keys() {
            let flow = statement.flows_wh.iter().find(|(id, _)| *id == peer);
            if (flow.is_some() || is_truncated) && Some(interval) > self.get_saved_interval(peer) {
                let flow = UnsavedFlow {
                    receivable_wh: flow.map(|(_, flow_wh)| *flow_wh),
                    is_restored,
                };
                self.summary.flows.insert_flow(peer, interval, flow);
                self.queue.mark_changed();
            }
        }
    }

    fn write_statement(&mut self, statement: &Statement) {
        let (summary, interval) = (&mut self.summary, statement.interval);
        summary.totals += statement.totals;
        summary.correction_wh += statement.correction_wh;
        summary.first_statement = Some(summary.first_statement.unwrap_or(interval).min(interval));
        summary.last_statement = summary.last_statement.max(Some(interval));
        let bytes = encode(statement);
        self.queue
            .push_entry(Series::Statements, Entry { interval, bytes });
    }
}

#[cfg(test)]
mod tests;
