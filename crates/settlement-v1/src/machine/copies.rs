//! Which neighbors receive a link's third copies, and what a restarted site concludes from them.
//!
//! The link's holder receives every record. While it is unreachable or does not confirm, the following
//! neighbors are substitutes: they receive only the records that no neighbor has confirmed.

use super::Ledger;
use super::presence::Presence;
use crate::account::Account;
use crate::link::{ChainAge, DiskState, Evidence, Gap, Link};
use crate::{Interval, SiteId};
use nexbridge_types::Instant;
use std::time::Duration;

/// Covers a piggybacked copy, its commit and its confirmation, with one retransmission.
const MIN_COPY_TIMEOUT: Duration = Duration::from_millis(2_500);
/// From the first neighbor's answer until the others that are running have answered too.
const DISK_CHECK_DELAY: Duration = Duration::from_secs(2);
/// Seven other neighbors are tried in turn within one interval.
const COPY_TIMEOUTS_PER_INTERVAL: u64 = 8;

impl Ledger {
    pub(super) fn update_evidence(&mut self, now: Instant, account: &Account, presence: &Presence) {
        if self.links.iter().any(|link| link.is_restored) {
            self.disk_checked_at.get_or_insert(now + DISK_CHECK_DELAY);
        }
        let is_disk_checked = self.disk_checked_at.is_some_and(|time| now >= time);
        if let Some(ended_count) = self.count_ended_intervals(account) {
            self.book.queue.is_keyring_changed |= self.book.keyring.expire_former_keys(ended_count);
        }
        let is_reachable = |link: &Link| link.is_restored && presence.is_reachable(link.peer);
        let reachable_count = self.links.iter().filter(|link| is_reachable(link)).count();
        for index in 0..self.links.len() {
            let link = &self.links[index];
            let mut evidence = Evidence {
                is_caught_up: link.is_caught_up(),
                witness_count: (self.links.len() - 1) as u8,
                reachable_count: (reachable_count - usize::from(is_reachable(link))) as u8,
                disk: match self.book.summary.lost_backup_owners.contains(&link.peer) {
                    true => DiskState::Lost,
                    false if is_disk_checked => DiskState::Intact,
                    false => DiskState::Unknown,
                },
                ..Evidence::default()
            };
            let mut has_checked_copies = true;
            if !evidence.is_caught_up {
                let answered = (self.links.iter())
                    .filter(|other| other.peer != link.peer && other.is_restored);
                let holder = self.book.find_holder(link.peer);
                evidence.answered_count = answered.clone().count() as u8;
                let intact = answered
                    .clone()
                    .filter(|other| other.peer_disk == DiskState::Intact);
                evidence.intact_count = intact.count() as u8;
                evidence.gap = self.find_gap(link.peer);
                let flows = &self.book.summary.flows;
                let saved = self.book.get_saved_interval(link.peer);
                let last_flow = flows.find_last_consecutive_interval(link.peer, saved);
                evidence.flow_mask = flows.build_interval_mask(link.peer);
                evidence.chain_age = self.find_chain_age(account, saved, evidence.gap);
                evidence.flow_age = self.find_chain_age(account, last_flow, evidence.gap);
                let has_holder = answered.into_iter().any(|other| Some(other.peer) == holder);
                has_checked_copies = match evidence.gap {
                    Gap::None => has_holder || evidence.intact_count > evidence.witness_count / 2,
                    Gap::Flow => has_holder,
                    Gap::Record => false,
                };
            }
            self.links[index].set_evidence(evidence, has_checked_copies);
        }
    }

    fn find_gap(&self, peer: SiteId) -> Gap {
        let saved = self.book.get_saved_interval(peer);
        if (self.links.iter())
            .any(|link| link.find_copied_interval(peer) > saved && link.peer != peer)
        {
            Gap::Record
        } else if self.book.summary.flows.has_restored_flow(peer) {
            Gap::Flow
        } else {
            Gap::None
        }
    }

    /// A lost record is for an interval that had ended when the ledger was opened.
    fn find_chain_age(&self, account: &Account, saved: Option<Interval>, gap: Gap) -> ChainAge {
        match self.count_ended_intervals(account) {
            Some(count) if count.checked_sub(1) <= saved => ChainAge::Current,
            Some(count) if count.checked_sub(2) <= saved && gap != Gap::Record => ChainAge::Recent,
            _ => ChainAge::Old,
        }
    }

    /// Offers each link's uncopied records to the first reachable neighbor after the counterparty, and
    /// to one more after every timeout.
    pub(super) fn assign_substitutes(&mut self, now: Instant, presence: &Presence) {
        let link_count = self.links.len();
        let mut assignments: Vec<(SiteId, SiteId)> = Vec::new();
        for index in 0..link_count {
            let peer = self.links[index].peer;
            if self.confirm_copies(peer) {
                self.links[index].uncopied_since = None;
                continue;
            }
            let since = *self.links[index].uncopied_since.get_or_insert(now);
            let holder = self.book.find_holder(peer);
            let substitutes = (1..link_count)
                .map(|offset| self.links[(index + offset) % link_count].peer)
                .filter(|neighbor| presence.is_reachable(*neighbor))
                .take(1 + self.count_copy_timeouts(now - since) as usize)
                .filter(|neighbor| Some(*neighbor) != holder);
            assignments.extend(substitutes.map(|substitute| (substitute, peer)));
        }
        for link in &mut self.links {
            let assigned = (assignments.iter()).filter(|(substitute, _)| *substitute == link.peer);
            link.set_substituted_peers(assigned.map(|(_, peer)| *peer).collect());
        }
    }

    /// When [`Self::assign_substitutes`] next adds a substitute.
    pub(super) fn poll_copy_timeout(&self, now: Instant) -> Option<Instant> {
        (self.links.iter().filter_map(|link| link.uncopied_since))
            .map(|since| {
                since + self.get_copy_timeout() * (self.count_copy_timeouts(now - since) + 1)
            })
            .min()
    }

    /// Updates the copied interval, and returns whether every saved record with `peer` has a copy. The
    /// value causes no commit, because an older one only repeats a copy.
    fn confirm_copies(&mut self, peer: SiteId) -> bool {
        let saved = self.book.get_saved_interval(peer);
        let copied_intervals = &mut self.book.summary.copied_intervals;
        let mut copied = copied_intervals.get(&peer).copied();
        if copied < saved {
            let announced = self
                .links
                .iter()
                .map(|link| link.find_copied_interval(peer));
            copied = copied.max(announced.max().flatten().min(saved));
            copied_intervals.extend(copied.map(|interval| (peer, interval)));
        }
        copied >= saved
    }

    fn get_copy_timeout(&self) -> Duration {
        let interval_ms = self.book.summary.identity.schedule.interval_ms;
        Duration::from_millis(interval_ms / COPY_TIMEOUTS_PER_INTERVAL).max(MIN_COPY_TIMEOUT)
    }

    fn count_copy_timeouts(&self, elapsed: Duration) -> u32 {
        (elapsed.as_micros() / self.get_copy_timeout().as_micros()) as u32
    }
}
