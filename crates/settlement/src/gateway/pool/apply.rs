//! Applies the committed commands, and signs and publishes their decisions.

use super::Pool;
use crate::gateway::book::{Book, Decision};
use crate::gateway::certificates::{
    Certifier, Subject, Unsigned, build_signature, store_batches, store_signature,
};
use crate::gateway::command::{Command, Item};
use crate::gateway::store::Disk;
use crate::gateway::tables::{APPLIED_POSITION, StoredSignature};
use crate::transport::message::Message;
use crate::{ClearingTimes, Schedule};
use nexbridge_log::{Position, State};
use nexbridge_types::{FleetTime, Instant, NodeId};
use std::io;
use std::time::Duration;

/// About 40 ms of work, so that heartbeats continue while a gateway catches up.
const MAX_STEP_ITEM_COUNT: usize = 3_000;
/// A gateway that replays entries further behind than this signs them only on request.
const MAX_SIGNING_LAG: u64 = 1_000;
/// The least time from a restart to a deadline. It lets the sites repeat the receipts that the restart has lost.
const MIN_REPETITION_TIME: Duration = Duration::from_secs(5);

impl<D: Disk> Pool<D> {
    pub(super) fn can_apply_entry(&self) -> bool {
        let next_index = self.book.progress.applied.index + 1;
        next_index <= self.replica.get_commit_index().max(self.max_applied.index)
            && (self.replica.iterate_damaged_indexes()).all(|index| index != next_index)
            && self.book.has_weights(&self.manifest)
    }

    fn check_applied_entries(&self) -> io::Result<()> {
        let applied = self.max_applied.max(self.book.progress.applied);
        // The error discards the writes, so nothing truncates a committed entry on the disk.
        if !self.replica.get_outline().contains(applied) {
            // A rebuild without this gateway has replaced its log, which is then of no more use than a corrupt one.
            let is_replaced =
                self.book.progress.generation < self.manifest.parameters.log_generation;
            let kind = if is_replaced {
                io::ErrorKind::InvalidData
            } else {
                io::ErrorKind::Other
            };
            return Err(io::Error::new(
                kind,
                format!(
                    "the other gateways' log lacks entry {} of term {}, which this gateway has applied",
                    applied.index, applied.term
                ),
            ));
        }
        Ok(())
    }

    /// Fails with a [`nexbridge_log::DamagedCommand`] if it is unreadable. Applying it needs none of its bundles.
    fn read_next_entry(&self) -> io::Result<(Position, Option<Command>)> {
        let (outline, index) = (
            self.replica.get_outline(),
            self.book.progress.applied.index + 1,
        );
        let command = outline
            .is_command(index)
            .then(|| Command::read(&self.store.disk, index));
        Ok((outline.get_position(index), command.transpose()?))
    }

    /// Brings the state from the snapshot to where it has been before, so that the gateway can answer without a leader.
    pub(super) fn replay_log(&mut self, now: Instant) -> io::Result<()> {
        while self.book.progress.applied.index < self.max_applied.index
            && self.check_applied_entries().is_ok()
            && self.can_apply_entry()
        {
            let entry = self.read_next_entry();
            let Some((position, command)) = self.replica.repair_damage(entry)? else {
                break;
            };
            (self.book).apply_entry(&mut self.store, &self.manifest, position, command)?;
            self.book.decisions.clear();
            // A migrated log can have any number of them.
            while self.store.count_pending_checkpoints() > 1 && self.store.continue_checkpoints()? {
                self.store.commit()?;
            }
        }
        if let Some(header) = self.book.read_newest_header(&self.store)? {
            self.header_times = [(header.interval, now)].into();
            self.undated_headers = Some((
                now,
                self.book.progress.first_open_interval..=header.interval,
            ));
        }
        Ok(())
    }

    /// Continues from another gateway's snapshot, which the replica has just stored.
    pub(super) fn adopt_snapshot(&mut self, now: Instant) -> io::Result<()> {
        self.check_applied_entries()?;
        self.store.load_snapshot()?;
        self.book = Book::open(&self.store)?;
        let own_id = NodeId::from_gateway_index(self.own_index);
        self.receipt_replicas.apply_manifest(&self.manifest, own_id);
        self.replay_log(now)?;
        self.apply_exclusions();
        Ok(())
    }

    pub(super) fn apply_committed_entries(&mut self, now: Instant) -> io::Result<()> {
        self.check_applied_entries()?;
        let mut item_count = 0;
        while item_count < MAX_STEP_ITEM_COUNT && self.can_apply_entry() {
            let entry = self.read_next_entry();
            let Some((position, command)) = self.replica.repair_damage(entry)? else {
                break;
            };
            let index = position.index;
            item_count += 1;
            match &command {
                Some(Command::Items(items)) => {
                    item_count += items.len();
                    for item in items {
                        match item {
                            Item::Report(site, _) => _ = self.requests.changed_sites.insert(*site),
                            Item::Receipt(claim, _) => self.inbox.handle_logged(claim),
                            _ => {}
                        }
                    }
                }
                Some(Command::Headers(headers)) => item_count += headers.len(),
                Some(Command::BeginReportedRestoration { .. }) => {
                    self.awaited_sites = self.entry_sites.ids.iter().copied().collect();
                    self.links.send_to_sites(&Message::EvidenceRequest)
                }
                _ => {}
            }
            self.book
                .apply_entry(&mut self.store, &self.manifest, position, command)?;
            let decisions = std::mem::take(&mut self.book.decisions);
            if index > self.max_applied.index
                && self.replica.get_commit_index() - index < MAX_SIGNING_LAG
            {
                (self.unsigned_decisions).extend(store_batches(
                    &mut self.store,
                    index,
                    &decisions,
                )?);
            }
            for decision in decisions {
                self.handle_decision(now, decision);
            }
        }
        if self.book.progress.applied.index > self.max_applied.index {
            self.max_applied = self.book.progress.applied;
            APPLIED_POSITION.put(&mut self.store, [0; 2], &self.max_applied)?;
        }
        self.header_times = self
            .header_times
            .split_off(&self.book.progress.first_open_interval);
        if let Some(cursor) = self.book.progress.cursor {
            self.delivery.discard_before(cursor.interval);
        }
        Ok(())
    }

    /// Dates the open headers of an earlier process by their intervals' ends, so that a restart does not repeat
    /// the wait for their deadlines. `time` is the fleet time at `now`.
    pub(super) fn date_earlier_headers(&mut self, now: Instant, time: FleetTime) {
        let Some((started_at, intervals)) = self.undated_headers.take() else {
            return;
        };
        let schedule = Schedule::new(&self.manifest.parameters);
        let max_age =
            ClearingTimes::new(&self.manifest.parameters).match_timeout - MIN_REPETITION_TIME;
        for interval in
            intervals.filter(|interval| *interval >= self.book.progress.first_open_interval)
        {
            let age =
                Duration::from_millis(time.0.saturating_sub(schedule.get_end_time(interval).0));
            let header_time = (now - age.min(max_age)).min(started_at);
            self.header_times.insert(interval, header_time);
        }
    }

    fn handle_decision(&mut self, now: Instant, decision: Decision) {
        match decision {
            Decision::Header(header) => {
                self.header_times.insert(header.interval, now);
            }
            Decision::Acknowledgement(acknowledgement) => {
                self.relays.load.record_progress(acknowledgement.site);
                self.inbox.handle_decided(acknowledgement.site);
                self.receipt_replicas.handle_decided(
                    acknowledgement.site,
                    acknowledgement.period,
                    Some(acknowledgement.period)
                        < self.book.progress.cursor.map(|cursor| cursor.period),
                );
            }
        }
    }

    pub(super) fn sign_new_decisions(&mut self) -> io::Result<()> {
        let decision_count = self.unsigned_decisions.len().min(MAX_STEP_ITEM_COUNT);
        let decisions = Vec::from_iter(self.unsigned_decisions.drain(..decision_count));
        let signatures = self.sign_decisions(&decisions)?;
        self.links.signatures.extend(signatures);
        Ok(())
    }

    /// Stores the signatures too.
    fn sign_decisions(
        &mut self,
        decisions: &[Unsigned],
    ) -> io::Result<Vec<(Subject, StoredSignature)>> {
        let (own_index, key) = (self.own_index, &self.signing_key);
        let signatures = self.workers.map_inputs(decisions, |(subject, bytes)| {
            (*subject, build_signature(own_index, key, bytes))
        });
        for &(subject, signature) in &signatures {
            self.add_signature(subject, signature)?;
        }
        Ok(signatures)
    }

    pub(super) fn add_signature(
        &mut self,
        subject: Subject,
        signature: StoredSignature,
    ) -> io::Result<()> {
        let signers = store_signature(&mut self.store, subject, signature)?;
        if signers.is_majority_of(self.manifest.parameters.gateways) {
            (self.requests.changed_sites).extend(subject.list_sites(&self.store)?);
        }
        Ok(())
    }

    pub(super) fn is_log_running(&self, now: Instant) -> bool {
        matches!(self.replica.get_state(now), State::Running { .. })
    }

    /// Signs those of `subjects` that this gateway has applied, unless it is still recovering.
    pub(super) fn sign_subjects(
        &mut self,
        now: Instant,
        subjects: &[Subject],
    ) -> io::Result<Vec<(Subject, StoredSignature)>> {
        let mut decisions = Vec::new();
        if self.is_log_running(now) {
            for subject in subjects {
                decisions.extend(subject.read_unsigned(&self.store)?);
            }
        }
        self.sign_decisions(&decisions)
    }

    /// This gateway's own signature may be among those that it is about to request.
    pub(super) fn sign_requested_subjects(&mut self, now: Instant) -> io::Result<()> {
        let subjects = Vec::from_iter(self.links.requested_subjects.iter().copied());
        self.sign_subjects(now, &subjects).map(drop)
    }

    pub(super) fn publish_newest_header(&mut self, is_repeat_due: bool) -> io::Result<()> {
        let published_interval = self
            .newest_header
            .as_ref()
            .map(|header| header.value.interval);
        let header = self.book.read_newest_header(&self.store)?;
        let Some(header) = header
            .filter(|header| Some(header.interval) > published_interval && !self.can_apply_entry())
        else {
            return Ok(());
        };
        let mut certifier = Certifier::new(&self.store, &self.manifest.parameters);
        let certified = certifier.certify_header(header)?;
        if certifier.incomplete_subjects.is_empty() {
            self.links
                .send_to_sites(&Message::Header(certified.clone()));
            self.newest_header = Some(certified);
        } else if is_repeat_due {
            self.links
                .requested_subjects
                .extend(certifier.incomplete_subjects);
        }
        Ok(())
    }
}
