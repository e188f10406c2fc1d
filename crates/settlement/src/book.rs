//! The site's ledger state in memory, and its queue of changes for the store.

use crate::exchange::Chain;
use crate::flows::{UnsavedFlow, UnsavedFlows};
use crate::keyring::{Keyring, SealedKeyring};
use crate::store::{Commit, Entry, Read, Series, StoreRequest};
use crate::{
    Checkpoint, Interval, SavedRecord, Schedule, SiteId, SiteKeys, Statement, Totals, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{Instant, NodeManifest};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The minimum time between commits, during which the changes of all links accumulate.
const COMMIT_SPACING: Duration = Duration::from_millis(300);
/// Queued entries beyond which no statement is written.
const MAX_QUEUED_ENTRY_COUNT: usize = 256;
/// A sealed statement keeps only this many flows and pending intervals, so that it fits in a message.
pub(crate) const MAX_BACKUP_FLOW_COUNT: usize = 16;

/// What a ledger belongs to. A site refuses a ledger with a different identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub fleet_id: [u8; 16],
    pub site: SiteId,
    pub schedule: Schedule,
}

impl Identity {
    pub fn new(manifest: &NodeManifest) -> Self {
        Self {
            fleet_id: manifest.parameters.fleet_id,
            site: manifest.member.id.0,
            schedule: Schedule::new(&manifest.parameters),
        }
    }
}

/// The state of a link that is in the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkStatus {
    /// The site has not compared the link's chain with the counterparty since it started.
    CatchingUp,
    /// Both ends have restarted and hold the same records, but too few of their other neighbors have
    /// answered to rule out that both have lost newer ones.
    AwaitingWitnesses,
    CaughtUp,
    /// The two ends hold different records for one interval. Neither signs until one has replaced its own.
    Forked,
}

/// The sealed entries that a site holds for one neighbor.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldBackups {
    /// The owner's signing key. After a change, the owner sends its keyring or seals everything again.
    pub owner_key: [u8; 32],
    /// The newest interval per subject.
    pub heads: BTreeMap<SiteId, Interval>,
    pub checkpoint: Option<Vec<u8>>,
    pub keyring: Option<SealedKeyring>,
}

/// Everything that a site reads at its start. Its size does not depend on the ledger's age.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub identity: Identity,
    pub first_statement: Option<Interval>,
    pub last_statement: Option<Interval>,
    /// The sums over all statements.
    pub totals: Totals,
    pub correction_wh: i64,
    /// The site's own discrepancy as of the newest statement that has a correction.
    pub corrected_discrepancy_wh: i64,
    /// From the newest statement or recovery, or the meter's baseline before either.
    pub checkpoint: Option<Checkpoint>,
    /// Includes former neighbors.
    pub chains: BTreeMap<SiteId, Chain>,
    /// Current neighbors only. A pending record with any other site is released.
    pub links: BTreeMap<SiteId, LinkStatus>,
    pub backups: BTreeMap<SiteId, HeldBackups>,
    /// Per counterparty, the interval through which other neighbors have confirmed a third copy.
    pub copied_intervals: BTreeMap<SiteId, Interval>,
    pub flows: UnsavedFlows,
    /// The neighbors whose backups this site has lost, until they send a new statement.
    pub lost_backup_owners: BTreeSet<SiteId>,
}

impl Summary {
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            first_statement: None,
            last_statement: None,
            totals: Totals::default(),
            correction_wh: 0,
            corrected_discrepancy_wh: 0,
            checkpoint: None,
            chains: BTreeMap::new(),
            links: BTreeMap::new(),
            backups: BTreeMap::new(),
            copied_intervals: BTreeMap::new(),
            flows: UnsavedFlows::default(),
            lost_backup_owners: BTreeSet::new(),
        }
    }

    /// The sum of the positions in all statements.
    pub fn get_position_wh(&self) -> i64 {
        self.totals.metered_wh - self.totals.accrued_share_wh - self.correction_wh
    }

    pub fn get_saved_wh(&self) -> i64 {
        self.chains.values().map(|chain| chain.saved_wh).sum()
    }

    /// The energy in the pending record and the unrecorded flows with `peer`, positive if this site is
    /// paid.
    pub fn get_unsaved_wh(&self, peer: SiteId) -> i64 {
        let chain = self.chains.get(&peer);
        let recorded = chain.and_then(Chain::get_recorded_interval);
        let pending = chain.and_then(Chain::get_pending_record);
        self.flows.sum_valid_wh(peer, recorded)
            + pending.map_or(0, |record| record.get_receivable_wh(self.identity.site))
    }

    /// Per current neighbor, the interval of its pending record. A zero record has `Interval::MAX`,
    /// so that the size of a sealed statement does not depend on an amount.
    pub(crate) fn list_pending_intervals(&self) -> Vec<(SiteId, Interval)> {
        let find_interval = |peer: &SiteId| {
            let record = self.chains.get(peer)?.get_pending_record()?;
            let interval = (record.energy_wh != 0).then_some(record.interval);
            Some((*peer, interval.unwrap_or(Interval::MAX)))
        };
        self.links.keys().filter_map(find_interval).collect()
    }

    /// The newest interval that is saved on every current link.
    pub fn get_saved_interval(&self) -> Option<Interval> {
        let get_interval = |peer| self.chains.get(peer)?.get_saved_interval();
        (self.links.keys().map(get_interval).min()).unwrap_or(self.last_statement)
    }

    /// Whether every link has caught up, so that the ledger lacks no record.
    pub fn is_complete(&self) -> bool {
        (self.links.values()).all(|status| *status == LinkStatus::CaughtUp)
    }

    fn is_empty(&self) -> bool {
        self.last_statement.is_none() && self.chains.values().all(|c| *c == Chain::default())
    }
}

/// Numbers the store requests, from 1.
pub(crate) type RequestNumber = u64;

pub(crate) struct Book {
    pub summary: Summary,
    pub keyring: Keyring,
    /// Whether the next commit must store `keyring`.
    pub is_keyring_changed: bool,
    /// Statements up to this interval need not be restored from a neighbor.
    pub restored_statement: Option<Interval>,
    /// The first statement that this process wrote.
    first_own_statement: Option<Interval>,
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

impl Book {
    pub fn new(summary: Summary, keys: &SiteKeys, stored_keyring: Option<Keyring>) -> Self {
        let keyring = Keyring::new(keys, stored_keyring.as_ref());
        Self {
            is_keyring_changed: stored_keyring.as_ref() != Some(&keyring),
            keyring,
            restored_statement: summary.last_statement,
            summary,
            first_own_statement: None,
            is_changed: false,
            changed_at: None,
            is_urgent: false,
            entries: Vec::new(),
            reads: Vec::new(),
            outstanding_reads: None,
            issued_count: 0,
            earliest_commit: Instant::default(),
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

    pub fn is_queue_full(&self) -> bool {
        self.entries.len() >= MAX_QUEUED_ENTRY_COUNT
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
        self.is_changed |= previous != status && !self.summary.is_empty();
    }

    pub fn write_entry(&mut self, series: Series, entry: Entry) -> RequestNumber {
        self.entries.push((series, entry));
        self.mark_changed()
    }

    pub fn write_record(&mut self, saved: &SavedRecord) -> RequestNumber {
        let record = &saved.signed.record;
        let peer = record.get_counterparty(self.summary.identity.site);
        let (interval, bytes) = (record.interval, encode(saved));
        self.summary.flows.remove_flows(peer, interval);
        self.write_entry(Series::Records { peer }, Entry { interval, bytes })
    }

    /// A statement is dropped if its interval was restored meanwhile. It would replace the restored
    /// entry, which the summary's sums already include.
    pub fn write_own_statement(&mut self, statement: &Statement) {
        self.add_flows(statement, false);
        if Some(statement.interval) <= self.summary.last_statement {
            return;
        }
        self.first_own_statement.get_or_insert(statement.interval);
        self.summary.checkpoint = Some(statement.checkpoint);
        self.write_statement(statement);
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
            }
        }
    }

    pub fn queue_read(&mut self, peer: SiteId, read: Read) -> RequestNumber {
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
    pub fn poll_request(&mut self, now: Instant, commit_delay: Duration) -> Option<StoreRequest> {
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
                summary: self.summary.clone(),
                entries: std::mem::take(&mut self.entries),
            }
        });
        let reads = self.reads.iter().map(|(_, read)| read.clone()).collect();
        self.outstanding_reads = Some(std::mem::take(&mut self.reads));
        self.issued_count += 1;
        let has_keyring = commit.is_some() && std::mem::take(&mut self.is_keyring_changed);
        Some(StoreRequest {
            keyring: has_keyring.then(|| self.keyring.clone()),
            commit,
            reads,
        })
    }

    /// Returns the reads of the request that the store has completed.
    pub fn complete_request(&mut self) -> Vec<(SiteId, Read)> {
        self.outstanding_reads.take().unwrap_or_default()
    }

    /// A restored flow is valid only in the newest statement, because a later clearing may have
    /// discarded it, unless that statement lists it as pending.
    fn add_flows(&mut self, statement: &Statement, is_restored: bool) {
        let interval = statement.interval;
        let is_valid = !is_restored || Some(interval) > self.summary.last_statement;
        let is_truncated = is_restored && statement.flows_wh.len() >= MAX_BACKUP_FLOW_COUNT;
        for peer in Vec::from_iter(self.summary.links.keys().copied()) {
            if is_restored && is_valid {
                self.summary.flows.discard_flows(peer);
            }
            let flow = statement.flows_wh.iter().find(|(id, _)| *id == peer);
            let receivable_wh = flow
                .map(|(_, flow_wh)| *flow_wh)
                .or(is_truncated.then_some(0));
            if let Some(receivable_wh) = receivable_wh
                && Some(interval) > self.get_saved_interval(peer)
            {
                let flow = UnsavedFlow {
                    receivable_wh,
                    is_valid,
                    is_restored,
                };
                self.summary.flows.insert_flow(peer, interval, flow);
                self.mark_changed();
            }
        }
        if is_restored && is_valid {
            for &(peer, interval) in &statement.pending_intervals {
                self.summary.flows.validate_flow(peer, interval);
            }
        }
    }

    fn write_statement(&mut self, statement: &Statement) {
        let (summary, interval) = (&mut self.summary, statement.interval);
        summary.totals += statement.totals;
        summary.correction_wh += statement.correction_wh;
        if statement.outcome.is_corrected && Some(interval) > summary.last_statement {
            summary.corrected_discrepancy_wh = summary.totals.get_own_discrepancy_wh();
        }
        summary.first_statement = Some(summary.first_statement.unwrap_or(interval).min(interval));
        summary.last_statement = summary.last_statement.max(Some(interval));
        let bytes = encode(statement);
        self.write_entry(Series::Statements, Entry { interval, bytes });
    }
}
