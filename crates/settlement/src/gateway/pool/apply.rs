//! Applies the committed commands, and signs and publishes their decisions.

use super::Pool;
use crate::gateway::book::Decision;
use crate::gateway::certificates::{Certifier, Subject, sign_decision, store_signature};
use crate::gateway::command::Command;
use crate::gateway::parallel::map_in_parallel;
use crate::gateway::store::Store;
use crate::gateway::tables::{HEADERS, StoredSignature};
use crate::transport::message::Message;
use nexbridge_log::State;
use nexbridge_types::Instant;
use std::io;

/// About 0.1 s of work, so that heartbeats continue while a gateway catches up.
const MAX_STEP_ITEM_COUNT: usize = 1_000;
/// A gateway that replays entries further behind than this signs them only on request.
const MAX_SIGNING_LAG: u64 = 1_000;

impl<S: Store> Pool<S> {
    pub(super) fn can_apply_entry(&self) -> bool {
        self.book.progress.applied.index < self.replica.get_commit_index()
            && self.book.has_weights(&self.manifest)
    }

    pub(super) fn apply_committed_entries(&mut self, now: Instant) -> io::Result<()> {
        let applied = self.book.progress.applied;
        if self.is_log_running(now) && !self.replica.get_outline().contains(applied) {
            return Err(io::Error::other(format!(
                "the other gateways' log lacks entry {} of term {}, which this gateway has applied",
                applied.index, applied.term
            )));
        }
        let mut item_count = 0;
        while item_count < MAX_STEP_ITEM_COUNT && self.can_apply_entry() {
            let outline = self.replica.get_outline();
            let index = self.book.progress.applied.index + 1;
            let command = outline
                .is_command(index)
                .then(|| Command::read(&self.store, index))
                .transpose()?;
            item_count += match &command {
                Some(Command::Items(items)) => items.len(),
                _ => 1,
            };
            self.book.apply_entry(
                &mut self.store,
                &self.manifest,
                outline.get_position(index),
                command,
            )?;
            let is_recent = self.replica.get_commit_index() - index < MAX_SIGNING_LAG;
            for decision in std::mem::take(&mut self.book.decisions) {
                self.handle_decision(now, decision, is_recent);
            }
        }
        self.header_times = self
            .header_times
            .split_off(&self.book.progress.first_open_interval);
        if let Some(cursor) = self.book.progress.cursor {
            self.delivery.discard_before(cursor.interval);
        }
        Ok(())
    }

    fn handle_decision(&mut self, now: Instant, decision: Decision, is_recent: bool) {
        match decision {
            Decision::Header(header) => {
                self.header_times.insert(header.interval, now);
            }
            Decision::Acknowledgement(acknowledgement) => {
                self.inbox.handle_decided(acknowledgement.site);
            }
        }
        if is_recent {
            self.unsigned_decisions.push_back(decision);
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
        decisions: &[Decision],
    ) -> io::Result<Vec<(Subject, StoredSignature)>> {
        let signatures = map_in_parallel(decisions, self.thread_count, |decision| {
            sign_decision(self.own_index, &self.signing_key, decision)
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
        if let Subject::Acknowledgement(site, _) = subject {
            self.requests.changed_sites.insert(site);
        }
        store_signature(&mut self.store, subject, signature)
    }

    fn is_log_running(&self, now: Instant) -> bool {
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
                decisions.extend(subject.read_decision(&self.store)?);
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
        let certified = certifier.certify(header)?;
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

    pub(super) fn replicate_prices(&mut self) -> io::Result<()> {
        if self.can_apply_entry() {
            return Ok(());
        }
        let fleet_id = self.manifest.parameters.fleet_id;
        let replicas = &mut self.price_replicas;
        let renewed =
            replicas.renew_replica(&self.book, &self.store, fleet_id, &self.signing_key)?;
        if let Some(message) = renewed {
            self.links.send_to_sites(&message);
        }
        Ok(())
    }

    /// Forgets the unknown header once it is no evidence of a loss.
    pub(super) fn check_unknown_header(&mut self) -> io::Result<()> {
        let Some(header) = self.unknown_header else {
            return Ok(());
        };
        let progress = &self.book.progress;
        // A rebuilt log may have gaps that absent sites fill later.
        let is_old = progress.generation > 0
            && progress
                .cursor
                .is_some_and(|cursor| header.interval < cursor.interval);
        if is_old || HEADERS.get(&self.store, [header.interval, 0])? == Some(header) {
            self.unknown_header = None;
        }
        Ok(())
    }

    /// Only a leader knows that it has every committed entry.
    pub(super) fn has_lost_data(&self) -> bool {
        let progress = &self.book.progress;
        let is_rebuilding =
            progress.is_restoring || progress.generation < self.manifest.parameters.log_generation;
        self.unknown_header.is_some()
            && self.leader.is_some()
            && self.is_caught_up()
            && !is_rebuilding
    }
}
