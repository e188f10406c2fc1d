//! When a site's checkpoints go to its store and to its neighbors.

use super::{Environment, Site, build_output};
use crate::Checkpoint;
use crate::link::Transmission;
use crate::store::{CheckpointWrite, Checkpoints};
use crate::wire::Message;
use nexbridge_types::{BatteryReading, Instant};
use std::time::Duration;

/// Bounds the share that a site loses if it and its neighbors lose power together.
const CHECKPOINT_SYNC_PERIOD: Duration = Duration::from_secs(5);

impl Site {
    /// A suspect value may be a reset, after which only this process knows what the register had
    /// counted since the last synchronized checkpoint. No neighbor gets this checkpoint, because its
    /// time would show the time of a reading.
    pub(super) fn handle_reading(&mut self, now: Instant, reading: &BatteryReading) {
        let was_suspect = self.account.has_suspect_reading();
        self.account.handle_reading(now, reading);
        if self.account.has_suspect_reading()
            && !was_suspect
            && self.ledger.is_some()
            && let Some(checkpoint) = self.account.build_checkpoint(now)
        {
            self.queue_checkpoint(checkpoint, true);
        }
    }

    /// Sends each checkpoint to the store and to one neighbor in turn. It has a timeout of its
    /// own, because the times of readings follow the battery's power and must not show on a link.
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
            *stored = Some(checkpoint);
            ledger.book.mark_changed();
        }
        let count_per_sync = (CHECKPOINT_SYNC_PERIOD.as_millis() / period.as_millis()) as usize;
        let holders =
            (ledger.links.iter()).filter(|link| link.is_restored && self.presence.is_up(link.peer));
        let index = self.checkpoint_count % holders.clone().count().max(1);
        if let Some(link) = holders.into_iter().nth(index) {
            let sealed = environment.keys.seal_value(&checkpoint, environment.rng);
            let message = Message::Checkpoint(sealed);
            (self.messages).push_back(build_output(link.peer, &message, Transmission::Immediate));
        }
        let is_synchronized = self.checkpoint_count.is_multiple_of(count_per_sync.max(1));
        self.queue_checkpoint(checkpoint, is_synchronized);
    }

    fn queue_checkpoint(&mut self, mut own: Checkpoint, is_synchronized: bool) {
        if is_synchronized {
            let period = self.account.schedule.get_checkpoint_period();
            own = own.extend_forecast(CHECKPOINT_SYNC_PERIOD.saturating_sub(period));
        }
        let held = (self
            .ledger
            .iter()
            .flat_map(|ledger| &ledger.book.summary.backups))
        .filter_map(|(owner, held)| Some((*owner, held.checkpoint.clone()?)))
        .collect();
        let replaced = self.unstored_checkpoint.take();
        self.unstored_checkpoint = Some(CheckpointWrite {
            checkpoints: Checkpoints { own, held },
            is_synchronized: is_synchronized || replaced.is_some_and(|write| write.is_synchronized),
        });
    }
}
