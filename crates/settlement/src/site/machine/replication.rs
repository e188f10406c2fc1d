//! Gives the neighbors the unacknowledged readings, and merges those of earlier processes.

use super::{Restoration, SiteSettlement};
use crate::site::recorder::Recorder;
use crate::site::timer::Task;
use nexbridge_types::Instant;
use std::time::Duration;

/// How long a site that has the time waits for its store, the gateways and absent neighbors to return its readings.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a site that has lost its readings files nothing while only absent neighbors may have their replicas.
/// It must save within 30 s of its connection.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(15);

impl SiteSettlement {
    pub(super) fn store_and_replicate_readings(&mut self, now: Instant) {
        let Some(clock) = self.clock else {
            return;
        };
        let header_interval = self.uplink.get_newest_interval();
        let task = self.timer.take_due_task(clock.read(now), header_interval);
        if !matches!(self.restoration, Restoration::Complete) {
            return;
        }
        if task.is_some() {
            self.store_open_reading();
        }
        if task == Some(Task::StoreIntervalEnd) {
            self.replicas.schedule_new_readings();
        }
        let Some(readings) = self.account.get_unacknowledged_readings() else {
            return;
        };
        // After a restart, these readings would pass for the lost ones.
        if (self.account.has_lost_readings
            || self.replica_deadline.is_some() && self.account.may_lack_readings())
            && !self
                .replicas
                .has_returned_reading_from(readings[0].interval)
            && self.replicas.has_awaited_peer()
        {
            return;
        }
        let list_keys = || self.account.list_statement_keys();
        (self.replicas).send_due_readings(readings, list_keys, &mut self.rng);
        if task == Some(Task::StorePeriodically) {
            (self.replicas).send_to_next_peer(&readings[readings.len() - 1], &mut self.rng);
        }
    }

    /// Returns whether the restoration is complete.
    pub(super) fn advance_restoration(&mut self, now: Instant) -> bool {
        let (account, Some(clock)) = (&mut self.account, self.clock) else {
            return false;
        };
        if matches!(self.restoration, Restoration::NotStarted) {
            self.replica_deadline = Some(now + REPLICA_TIMEOUT);
            self.restoration = Restoration::Waiting {
                deadline: now + RESTORE_TIMEOUT,
                battery_readings: self.undated_readings.take_readings(),
            };
        }
        let Restoration::Waiting {
            deadline,
            battery_readings,
        } = &mut self.restoration
        else {
            let late_readings = self.replicas.take_restored_readings();
            if !late_readings.is_empty() {
                account.restore_readings(late_readings);
                self.replicas.schedule_all_readings();
            }
            return true;
        };
        // A meter that starts from a new reading does not know the value to which a faulty register may return.
        let lacks_sample = account.recorder.is_none() && !self.has_gateway_answer;
        if now < *deadline
            && (!self.is_store_open || self.replicas.has_awaited_peer() || lacks_sample)
        {
            return false;
        }
        let mut readings = self.replicas.take_restored_readings();
        let undated = &self.undated_readings;
        readings.extend(undated.date_earlier_sample(now, clock.read(now), self.schedule));
        let open_interval = account.recorder.as_ref().map(Recorder::get_open_interval);
        account.restore_readings(readings);
        if let (Some(recorder), Some(interval)) = (&mut account.recorder, open_interval)
            && undated.is_earlier_time_unknown()
        {
            recorder.mark_as_estimated(interval);
        }
        for (read_at, reading) in std::mem::take(battery_readings) {
            self.record_reading(clock.read(read_at), &reading);
        }
        self.restoration = Restoration::Complete;
        true
    }

    /// Returns whether the next receipt must wait for absent neighbors, which may hold what the store has lost.
    pub(super) fn restore_from_replicas(&mut self, now: Instant) -> bool {
        if let Some(entry) = self.account.get_entry_without_checkpoint() {
            if let Some(checkpoint) = self.replicas.restore_checkpoint(entry) {
                self.account.adopt_entry(entry.clone(), Some(checkpoint));
                return true;
            }
            if self.replicas.has_awaited_peer() {
                return true;
            }
        }
        let unread_interval =
            (self.clock).and_then(|clock| self.account.find_unread_interval(clock.read(now)));
        let Some(interval) = self.account.find_undivided_interval().or(unread_interval) else {
            return false;
        };
        let has_replicas = self.replicas.has_returned_reading_from(interval);
        let is_awaited =
            !has_replicas && self.replicas.has_awaited_peer() && self.replica_deadline.is_some();
        if !is_awaited
            && (!has_replicas || self.replicas.has_awaited_peer())
            && let Some(recorder) = &mut self.account.recorder
        {
            recorder.mark_as_estimated(interval);
        }
        is_awaited
    }
}
