//! When a site's checkpoints go to its store and to its neighbors.

use super::{Environment, Ledger, Site, build_output};
use crate::account::{Account, MAX_SENT_BOUNDARY_COUNT};
use crate::book::Book;
use crate::link::Transmission;
use crate::store::{CheckpointWrite, Checkpoints};
use crate::wire::Message;
use crate::{Checkpoint, Interval};
use nexbridge_types::{BatteryReading, Instant};
use std::time::Duration;

/// Bounds the share that a site loses if it and its neighbors lose power together.
const CHECKPOINT_SYNC_PERIOD: Duration = Duration::from_secs(5);
/// A register that has counted less than this time of its power can pass its value again between a
/// reset and the battery's stop, which takes at most a poll interval and the revert timeout.
const YOUNG_REGISTER_AGE: Duration = Duration::from_secs(4);
/// The battery's longest poll interval.
const MAX_READING_INTERVAL: Duration = Duration::from_millis(1_250);

impl Book {
    /// Stores the result, because no neighbor will send the checkpoint again after a restart.
    pub(crate) fn restore_checkpoint(
        &mut self,
        now: Instant,
        account: &mut Account,
        checkpoint: &Checkpoint,
    ) {
        account.handle_checkpoint(checkpoint);
        self.summary.checkpoint = account.build_best_checkpoint(now);
        self.queue.mark_changed();
    }
}

impl Ledger {
    /// The ended intervals whose statements some neighbor lacks. After a loss of this site's disk, that
    /// neighbor may be the only one to answer.
    fn count_sent_boundaries(&self, now: Instant, account: &Account) -> Interval {
        let site = self.book.summary.identity.site;
        let held_intervals = (self.links.iter()).map(|link| link.find_copied_interval(site));
        let held_count = (held_intervals.min().flatten()).map_or(0, |last| last.saturating_add(1));
        let now_ms = account.clock.map_or(0, |clock| clock.to_fleet_ms(now));
        let ended_count = account.schedule.get_interval(now_ms);
        (ended_count.saturating_sub(held_count)).clamp(1, MAX_SENT_BOUNDARY_COUNT)
    }
}

impl Site {
    /// A suspect value may be a reset, after which only this process knows what the register had
    /// counted since the last synchronized checkpoint. The reset of a young register shows only
    /// against its newest value. No neighbor gets these checkpoints, because their times would show
    /// the times of readings.
    pub(super) fn handle_reading(&mut self, now: Instant, reading: &BatteryReading) {
        let was_suspect = self.account.has_suspect_reading();
        self.account.handle_reading(now, reading);
        let age = self.account.compute_register_age().unwrap_or(Duration::MAX);
        let is_newly_suspect = self.account.has_suspect_reading() && !was_suspect;
        if is_newly_suspect {
            self.undated_checkpoint_at = now;
        }
        if (is_newly_suspect || age < YOUNG_REGISTER_AGE + MAX_READING_INTERVAL)
            && self.ledger.is_some()
            && let Some(checkpoint) = self.account.build_checkpoint(now)
        {
            let lifetime = match age < YOUNG_REGISTER_AGE {
                true => Duration::ZERO,
                false => self.compute_next_sync_time() - now,
            };
            self.queue_checkpoint(checkpoint, Some(lifetime));
        }
    }

    /// Needs no timeout, because only a reading changes the checkpoint.
    pub(super) fn store_undated_checkpoint(&mut self, now: Instant) {
        if now >= self.undated_checkpoint_at
            && self.ledger.is_some()
            && let Some(checkpoint) = self.account.build_undated_checkpoint(now)
        {
            self.undated_checkpoint_at = now + CHECKPOINT_SYNC_PERIOD;
            self.queue_checkpoint(checkpoint, Some(Duration::ZERO));
        }
    }

    fn count_checkpoints_per_sync(&self) -> usize {
        let period = self.account.schedule.get_checkpoint_period();
        (CHECKPOINT_SYNC_PERIOD.as_millis() / period.as_millis()).max(1) as usize
    }

    fn compute_next_sync_time(&self) -> Instant {
        let count_per_sync = self.count_checkpoints_per_sync();
        let unsynchronized_count = count_per_sync - 1 - self.checkpoint_count % count_per_sync;
        let period = self.account.schedule.get_checkpoint_period();
        self.checkpoint_at + period * unsynchronized_count as u32
    }

    /// Sends each checkpoint to the store and to one neighbor in turn, which is a gateway only if no
    /// site is available. It has a timeout of its own, because the times of readings follow the
    /// battery's power and must not show on a link.
    pub(super) fn emit_checkpoint(&mut self, environment: &mut Environment) {
        let now = environment.now;
        let Some(ledger) = self.ledger.as_mut().filter(|_| now >= self.checkpoint_at) else {
            return;
        };
        let Some(checkpoint) = self.account.build_checkpoint(now) else {
            return;
        };
        let period = self.account.schedule.get_checkpoint_period();
        self.checkpoint_at = (self.checkpoint_at + period).max(now + period / 2);
        self.checkpoint_count += 1;
        let (stored, schedule) = (&mut ledger.book.summary.checkpoint, self.account.schedule);
        if checkpoint.has_newer_baseline(stored.as_ref(), schedule.origin_ms) {
            *stored = Some(checkpoint.clone());
            ledger.book.queue.mark_changed();
        }
        let links =
            (ledger.links.iter()).filter(|link| link.is_restored && self.presence.is_up(link.peer));
        let mut holders = Vec::from_iter(links.map(|link| link.peer));
        if holders.is_empty() {
            holders.extend(self.presence.list_up_gateways());
        }
        if let Some(&holder) = holders.get(self.checkpoint_count % holders.len().max(1)) {
            let compact = checkpoint.to_compact(ledger.count_sent_boundaries(now, &self.account));
            let sealed = environment.keys.seal_value(&compact, environment.rng);
            let message = Message::Checkpoint(sealed);
            (self.messages).push_back(build_output(holder, &message, Transmission::Immediate));
        }
        let is_synchronized =
            (self.checkpoint_count).is_multiple_of(self.count_checkpoints_per_sync());
        let lifetime = is_synchronized.then(|| self.compute_next_sync_time() - now);
        self.queue_checkpoint(checkpoint, lifetime);
    }

    /// A checkpoint with a `lifetime`, which is the time until the next such one, is synchronized.
    fn queue_checkpoint(&mut self, own: Checkpoint, lifetime: Option<Duration>) {
        let period = self.account.schedule.get_checkpoint_period();
        let own = own.extend_forecast(lifetime.unwrap_or_default().saturating_sub(period));
        let held = (self
            .ledger
            .iter()
            .flat_map(|ledger| &ledger.book.summary.backups))
        .filter_map(|(owner, held)| Some((*owner, held.checkpoint.clone()?)))
        .collect();
        let replaced = self.unstored_checkpoint.take();
        self.unstored_checkpoint = Some(CheckpointWrite {
            checkpoints: Checkpoints { own, held },
            is_synchronized: lifetime.is_some()
                || replaced.is_some_and(|write| write.is_synchronized),
        });
    }
}
