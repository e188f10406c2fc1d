//! Which neighbors receive a link's third copies, and what a restarted site concludes from them.
//!
//! The link's holder receives every record. While it is unreachable or does not confirm, the following
//! neighbors are substitutes: they receive only the records that no neighbor has confirmed.

use super::Ledger;
use super::presence::Presence;
use crate::SiteId;
use crate::account::Account;
use crate::wire::{ChainAge, Evidence};
use nexbridge_types::Instant;
use std::time::Duration;

/// Covers a piggybacked copy, its commit and its confirmation, with one retransmission.
const MIN_COPY_TIMEOUT: Duration = Duration::from_millis(2_500);
/// Seven other neighbors are tried in turn within one interval.
const COPY_TIMEOUTS_PER_INTERVAL: u64 = 8;

impl Ledger {
    pub(super) fn update_evidence(&mut self, account: &Account) {
        // A lost record is for an interval that had ended when the ledger was opened.
        let ended_count = self.count_ended_intervals(account);
        for index in 0..self.links.len() {
            if self.links[index].is_caught_up() {
                continue;
            }
            let peer = self.links[index].peer;
            let (saved, holder) = (
                self.book.get_saved_interval(peer),
                self.book.find_holder(peer),
            );
            let others = self.links.iter().filter(|link| link.peer != peer);
            let has_newer_copy =
                (others.clone()).any(|link| link.find_copied_interval(peer) > saved);
            let mut unrestored = others.filter(|link| !link.is_restored);
            let chain_age = match ended_count {
                Some(count) if count.checked_sub(1) <= saved => ChainAge::Current,
                Some(count) if count.checked_sub(2) <= saved && !has_newer_copy => ChainAge::Recent,
                _ => ChainAge::Old,
            };
            let evidence = Evidence {
                is_caught_up: false,
                has_checked_neighbors: !has_newer_copy && unrestored.clone().next().is_none(),
                chain_age,
            };
            let has_checked_holder = holder.is_some()
                && !has_newer_copy
                && unrestored.all(|link| Some(link.peer) != holder);
            self.links[index].set_evidence(evidence, has_checked_holder);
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
