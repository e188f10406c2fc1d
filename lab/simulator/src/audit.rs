//! Invariants that only full knowledge reveals: exact sums, and the age and order of setpoints.

use crate::sum_audit::EpochRecord;
use crate::world::World;
use nexbridge_protocol::wire::announcement::EpochId;
use nexbridge_protocol::{EpochTap, EpochTapEvent, SetpointStatus};
use nexbridge_types::{Instant, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// An epoch is judged once it has had no event for this long. A node keeps 32 epochs open, which is 96 s
/// at the longest period.
const EPOCH_RETENTION: Duration = Duration::from_secs(120);
/// Twice the number of epochs that a node keeps open.
const JOINED_HISTORY_LENGTH: usize = 64;
/// Delay that a node cannot measure: jitter, and a pause that is too short to be detected.
const MAX_LIFETIME_ERROR_MS: u64 = 2_000;
const MAX_VIOLATION_COUNT: usize = 20;

type EpochKey = (u32, u32);

fn build_key(id: EpochId) -> EpochKey {
    (id.rank.0, id.sequence)
}

/// What some hosts have observed. Each shard fills one, and the simulation merges them.
#[derive(Default)]
pub struct Audit {
    /// With the initiator, because two of the thousands of terms in a large run may draw the same rank.
    epochs: BTreeMap<(EpochKey, NodeId), EpochRecord>,
    falsified_epochs: BTreeSet<EpochKey>,
    /// The first broken invariants.
    pub violations: Vec<String>,
    pub audited_result_count: u64,
    pub wrong_result_count: u64,
}

impl Audit {
    pub fn record_violation(&mut self, message: String) {
        if self.violations.len() < MAX_VIOLATION_COUNT {
            self.violations.push(message);
        }
    }

    /// Takes the epochs in which a liar has sent a false sum, so that their results cannot be exact.
    pub fn exempt_epochs(&mut self, keys: impl IntoIterator<Item = EpochKey>) {
        self.falsified_epochs.extend(keys);
    }

    /// Moves the observations of `other` into `self`.
    pub fn merge(&mut self, now: Instant, other: &mut Self) {
        for (key, partial) in std::mem::take(&mut other.epochs) {
            self.epochs.entry(key).or_default().merge(now, partial);
        }
        self.falsified_epochs.append(&mut other.falsified_epochs);
        other
            .violations
            .drain(..)
            .for_each(|message| self.record_violation(message));
    }

    /// Compares the adopted results of the epochs that ended long before `now` with their inputs.
    pub fn judge_epochs(&mut self, now: Instant) {
        let is_old = |_: &_, record: &mut EpochRecord| now - record.updated_at > EPOCH_RETENTION;
        let records: Vec<_> = self.epochs.extract_if(.., is_old).collect();
        for ((key, initiator), record) in records {
            if self.falsified_epochs.contains(&key) {
                continue;
            }
            self.audited_result_count += record.get_result_count();
            if let Err(message) = record.verify_results() {
                self.wrong_result_count += 1;
                self.record_violation(format!("{message} in epoch {key:?} of {initiator}"));
            }
        }
    }
}

/// One host's part of the audit. It outlives the host's processes.
#[derive(Default)]
pub struct HostAudit {
    events: Arc<Mutex<Vec<EpochTapEvent>>>,
    /// The newest epochs that any process of this host has joined.
    joined_epochs: VecDeque<EpochKey>,
    /// How many of them the running process has joined.
    process_epoch_count: usize,
    applied_sequence: u64,
}

impl HostAudit {
    pub fn start_process(&mut self) -> EpochTap {
        self.applied_sequence = 0;
        self.process_epoch_count = 0;
        let events = self.events.clone();
        Box::new(move |event| lock_events(&events).push(event))
    }

    pub fn collect_events(&mut self, id: NodeId, time_s: f64, audit: &mut Audit) {
        for event in lock_events(&self.events).drain(..) {
            let (EpochTapEvent::Joined {
                id: epoch_id,
                initiator,
                ..
            }
            | EpochTapEvent::Summed {
                id: epoch_id,
                initiator,
                ..
            }
            | EpochTapEvent::Adopted {
                id: epoch_id,
                initiator,
                ..
            }) = event;
            let key = build_key(epoch_id);
            if matches!(event, EpochTapEvent::Joined { .. }) {
                if self.joined_epochs.contains(&key) {
                    audit.record_violation(format!(
                        "counted_once: node {id} joins epoch {key:?} again at {time_s} s"
                    ));
                }
                self.joined_epochs.truncate(JOINED_HISTORY_LENGTH - 1);
                self.joined_epochs.push_front(key);
                self.process_epoch_count += 1;
            }
            // A total that counts an earlier process holds an offer that this one does not know.
            let mut process_epochs = self.joined_epochs.iter().take(self.process_epoch_count);
            if matches!(event, EpochTapEvent::Adopted { .. })
                && !process_epochs.any(|joined| *joined == key)
            {
                audit.record_violation(format!(
                    "adopter_counted: node {id} adopts epoch {key:?} at {time_s} s, which its process has not joined"
                ));
            }
            audit
                .epochs
                .entry((key, initiator))
                .or_default()
                .add_event(id, event);
        }
    }

    /// Checks the setpoint that a site holds when it writes a power.
    pub fn check_setpoint(
        &mut self,
        id: NodeId,
        now: Instant,
        status: &SetpointStatus,
        world: &World,
        audit: &mut Audit,
    ) {
        let (setpoint, time_s) = (&status.setpoint.value, world.time_base.to_seconds(now));
        let previous_sequence = std::mem::replace(&mut self.applied_sequence, status.times.rank);
        if status.times.rank < previous_sequence {
            audit.record_violation(format!(
                "setpoint_order: site {id} applies sequence {} after {previous_sequence} at {time_s} s",
                setpoint.sequence
            ));
        }
        let Some(&submitted_at) = world.submission_times.get(&setpoint.sequence) else {
            return;
        };
        let held_ms = (now + status.remaining_lifetime - submitted_at).as_millis() as u64;
        let excess_ms = held_ms.saturating_sub(setpoint.lifetime_ms.into());
        if !status.remaining_lifetime.is_zero() && excess_ms > MAX_LIFETIME_ERROR_MS {
            audit.record_violation(format!(
                "setpoint_expiry: at {time_s} s, site {id} holds sequence {} for {excess_ms} ms beyond its lifetime",
                setpoint.sequence
            ));
        }
    }
}

fn lock_events(events: &Mutex<Vec<EpochTapEvent>>) -> MutexGuard<'_, Vec<EpochTapEvent>> {
    events.lock().expect("no holder of the lock panics")
}
