//! Decides whether the applied state is the fleet's current one.
//!
//! A read index shows that this gateway has applied all of the gateways' log. The sites show that this
//! log is the newest, which no gateway knows after all of them have started on disks that may be old.

use super::Pool;
use crate::gateway::links::PeerMessage;
use crate::gateway::store::{Disk, Store};
use crate::gateway::tables::{HEADERS, IS_LOG_CONFIRMED};
use crate::{Acknowledgement, Certified, GatewayKeys};
use nexbridge_log::ReadIndex;
use nexbridge_types::{Instant, NodeId};
use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

const READ_INDEX_PERIOD: Duration = Duration::from_millis(400);
/// A gateway whose newest applied read index is older no longer reports that it is current.
pub const MAX_READ_INDEX_AGE: Duration = Duration::from_secs(5);
/// A site shows any further one again.
const MAX_UNKNOWN_ACKNOWLEDGEMENT_COUNT: usize = 64;

pub(super) fn compute_min_read_time(now: Instant) -> Instant {
    Instant(now.0.saturating_sub(MAX_READ_INDEX_AGE.as_micros() as u64))
}

#[derive(Default)]
pub(super) struct Freshness {
    pub is_log_confirmed: bool,
    /// The generation of the log that another gateway has confirmed.
    pub confirmed_generation: Option<u32>,
    pub next_request_time: Instant,
    unapplied_read_index: Option<ReadIndex>,
    /// The time of the newest applied read index.
    current_time: Option<Instant>,
}

impl Freshness {
    pub fn open(store: &mut impl Store, is_disk_current: bool) -> io::Result<Self> {
        let is_log_confirmed =
            is_disk_current && IS_LOG_CONFIRMED.get(store, [0; 2])? == Some(true);
        IS_LOG_CONFIRMED.put(store, [0; 2], &is_log_confirmed)?;
        Ok(Self {
            is_log_confirmed,
            ..Self::default()
        })
    }
}

impl<D: Disk> Pool<D> {
    /// Whether a query sees everything that any gateway had confirmed before `time`, which must not be in
    /// the future. If not, the next step asks the other gateways.
    pub fn poll_read(&mut self, time: Instant) -> bool {
        if self.freshness.next_request_time < time + READ_INDEX_PERIOD {
            self.freshness.next_request_time = time;
            self.step_deadline = time;
        }
        self.has_applied_log_since(time) && !self.has_unknown_decision()
    }

    /// Returns the sites of the manifest from which the log has no receipt, or `None` unless it is current.
    pub fn list_unfiled_sites(&self, now: Instant) -> Option<BTreeSet<NodeId>> {
        let ids = self.manifest.members.iter().map(|member| member.id);
        let state = self.store.get_state();
        (self.is_recently_current(now)).then(|| {
            ids.filter(|id| !id.is_gateway() && state.find_chain(*id).is_none())
                .collect()
        })
    }

    pub(super) fn is_recently_current(&self, now: Instant) -> bool {
        self.get_leader_index(now).is_some()
            && self.has_applied_log_since(compute_min_read_time(now))
    }

    /// Unlike [`Self::is_recently_current`], it also holds during a restoration.
    pub(super) fn has_recently_applied_commits(&self, now: Instant) -> bool {
        self.freshness.current_time >= Some(compute_min_read_time(now))
    }

    fn has_applied_log_since(&self, time: Instant) -> bool {
        self.freshness.current_time >= Some(time)
            && self.freshness.is_log_confirmed
            && self.book.progress.cursor.is_some()
            && !self.is_rebuilding()
    }

    pub(super) fn is_rebuilding(&self) -> bool {
        let progress = &self.book.progress;
        progress.is_restoring || progress.generation < self.manifest.parameters.log_generation
    }

    /// Whether a site has shown a header or an acknowledgement that the applied state lacks.
    pub(super) fn has_unknown_decision(&self) -> bool {
        self.unknown_header.is_some() || !self.unknown_acknowledgements.is_empty()
    }

    /// A decision is certified after its commit, so a later read index covers it.
    pub(super) fn has_lost_data(&self) -> bool {
        let header_time = self.unknown_header.iter().map(|(_, time)| *time);
        let mut times = header_time.chain(
            self.unknown_acknowledgements
                .values()
                .map(|(_, time)| *time),
        );
        !self.is_rebuilding() && times.any(|time| self.freshness.current_time > Some(time))
    }

    pub(super) fn advance_read_index(&mut self, now: Instant) {
        let freshness = &mut self.freshness;
        if now >= freshness.next_request_time {
            freshness.next_request_time = now + READ_INDEX_PERIOD;
            self.replica.request_read_index(now);
        }
        // The older one is kept, so that a gateway that is always a little behind reaches one.
        for read_index in [
            freshness.unapplied_read_index.take(),
            self.replica.get_read_index(),
        ]
        .into_iter()
        .flatten()
        {
            if read_index.index > self.book.progress.applied.index {
                freshness.unapplied_read_index.get_or_insert(read_index);
            } else if freshness.current_time < Some(read_index.time) {
                freshness.current_time = Some(read_index.time);
                self.last_leader_contact = Some(now);
            }
        }
    }

    /// Forgets the unknown header once it is no evidence of a loss.
    pub(super) fn check_unknown_header(&mut self) -> io::Result<()> {
        let Some(header) = self.unknown_header.as_ref().map(|(header, _)| header.value) else {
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

    /// Returns whether `certified` is new evidence that the applied state is not the newest.
    pub(super) fn note_acknowledgement(
        &mut self,
        now: Instant,
        certified: &Certified<Acknowledgement>,
    ) -> io::Result<bool> {
        let (acknowledgement, unknown) = (&certified.value, &mut self.unknown_acknowledgements);
        let is_unknown = unknown.len() < MAX_UNKNOWN_ACKNOWLEDGEMENT_COUNT
            && !unknown.contains_key(&acknowledgement.site)
            && acknowledgement.fleet_id == self.manifest.parameters.fleet_id
            && (self.book).lacks_own_acknowledgement(&self.store, acknowledgement)?
            && certified.was_certified_by(&GatewayKeys::list_history(&self.manifest));
        if is_unknown {
            unknown.insert(acknowledgement.site, (certified.clone(), now));
        }
        Ok(is_unknown)
    }

    /// Forgets those that are no evidence of a loss any more.
    pub(super) fn check_unknown_acknowledgements(&mut self) -> io::Result<()> {
        for (site, entry) in std::mem::take(&mut self.unknown_acknowledgements) {
            if (self.book).lacks_own_acknowledgement(&self.store, &entry.0.value)? {
                self.unknown_acknowledgements.insert(site, entry);
            }
        }
        Ok(())
    }

    pub(super) fn confirm_log(&mut self, now: Instant, is_repeat_due: bool) -> io::Result<()> {
        let parameters = &self.manifest.parameters;
        let have_sites_answered = self.entry_sites.have_answered(now, parameters.revision);
        if have_sites_answered {
            self.replica.confirm_membership();
        }
        let has_evidence = have_sites_answered
            || self.freshness.confirmed_generation == Some(parameters.log_generation);
        let is_complete = self.freshness.current_time.is_some()
            && self.get_leader_index(now).is_some()
            && !self.has_unknown_decision()
            && (self.book.progress.cursor.is_none()
                || !self.price_replicas.has_newer_prices(&self.book));
        let was_confirmed = self.freshness.is_log_confirmed;
        let is_confirmed = !self.has_lost_data() && (was_confirmed || has_evidence && is_complete);
        if is_confirmed != was_confirmed {
            self.freshness.is_log_confirmed = is_confirmed;
            IS_LOG_CONFIRMED.put(&mut self.store, [0; 2], &is_confirmed)?;
        }
        if is_repeat_due || is_confirmed != was_confirmed {
            if self.has_lost_data() {
                let header = (self.unknown_header.clone())
                    .map(|(header, _)| PeerMessage::UnknownHeader(header));
                let acknowledgement = (self.unknown_acknowledgements.values().next().cloned()).map(
                    |(acknowledgement, _)| PeerMessage::UnknownAcknowledgement(acknowledgement),
                );
                for message in header.iter().chain(&acknowledgement) {
                    self.links.send_to_gateways(message);
                }
            } else if is_confirmed && is_complete {
                self.links
                    .send_to_gateways(&PeerMessage::ConfirmedGeneration(parameters.log_generation));
            }
        }
        Ok(())
    }
}
