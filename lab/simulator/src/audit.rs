//! Invariants that only full knowledge reveals: exact sums, and the age and order of setpoints.

use crate::operator::get_submission_time;
use crate::world::World;
use nexbridge_dispatch::LANE_COUNT;
use nexbridge_protocol::wire::announcement::{EpochId, EpochResult};
use nexbridge_protocol::{EpochTap, EpochTapEvent, SetpointStatus};
use nexbridge_types::{GatewaySet, Instant, NodeId};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// An epoch is judged once it has had no event for this long. Nodes close theirs much sooner.
const EPOCH_RETENTION: Duration = Duration::from_secs(120);
/// Twice the number of epochs that a node keeps open.
const COUNTED_HISTORY_LENGTH: usize = 64;
/// Delay that a node cannot measure: jitter, and a pause that is too short to be detected.
const MAX_LIFETIME_ERROR_MS: u64 = 2_000;
const MAX_VIOLATION_COUNT: usize = 20;

type EpochKey = (u32, u32);

fn build_key(id: EpochId) -> EpochKey {
    (id.rank.0, id.sequence)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Sum {
    /// Wider than the protocol's lanes, so that an overflow there is a difference here.
    lanes: [i64; LANE_COUNT],
    gateways: GatewaySet,
}

impl Sum {
    fn from_result(result: &EpochResult) -> Self {
        Self {
            lanes: result.totals.lanes.map(i64::from),
            gateways: result.gateways,
        }
    }

    fn add(&mut self, other: Self) {
        self.lanes = std::array::from_fn(|lane| self.lanes[lane] + other.lanes[lane]);
        self.gateways.0 |= other.gateways.0;
    }
}

#[derive(Default)]
struct EpochRecord {
    inputs: Sum,
    /// The distinct results that nodes have adopted.
    results: Vec<Sum>,
    updated_at: Instant,
}

impl EpochRecord {
    fn add_result(&mut self, result: Sum) {
        if !self.results.contains(&result) {
            self.results.push(result);
        }
    }
}

/// What some hosts have observed. Each shard fills one, and the simulation merges them.
#[derive(Default)]
pub struct Audit {
    epochs: BTreeMap<EpochKey, EpochRecord>,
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

    /// Moves the observations of `other` into `self`.
    pub fn merge(&mut self, now: Instant, other: &mut Self) {
        for (key, partial) in std::mem::take(&mut other.epochs) {
            let record = self.epochs.entry(key).or_default();
            record.inputs.add(partial.inputs);
            record.updated_at = now;
            partial
                .results
                .into_iter()
                .for_each(|result| record.add_result(result));
        }
        other
            .violations
            .drain(..)
            .for_each(|message| self.record_violation(message));
    }

    /// Compares the adopted results of the epochs that ended long before `now` with their inputs.
    pub fn judge_epochs(&mut self, now: Instant) {
        let is_old =
            |_: &EpochKey, record: &mut EpochRecord| now - record.updated_at > EPOCH_RETENTION;
        let records: Vec<_> = self.epochs.extract_if(.., is_old).collect();
        for (
            key,
            EpochRecord {
                inputs, results, ..
            },
        ) in records
        {
            self.audited_result_count += results.len() as u64;
            for result in results.into_iter().filter(|result| *result != inputs) {
                self.wrong_result_count += 1;
                let wrong_count = (0..LANE_COUNT)
                    .filter(|lane| result.lanes[*lane] != inputs.lanes[*lane])
                    .count();
                self.record_violation(format!(
                    "exact_sum: the result of epoch {key:?} differs from the counted inputs in {wrong_count} lanes; \
                     it has {:?}, expected {:?}",
                    result.gateways, inputs.gateways
                ));
            }
        }
    }
}

/// One host's part of the audit. It outlives the host's processes.
#[derive(Default)]
pub struct HostAudit {
    events: Arc<Mutex<Vec<EpochTapEvent>>>,
    /// The newest epochs in which a process of this host was counted, with that process's number.
    counted_epochs: VecDeque<(EpochKey, u32)>,
    process_number: u32,
    applied_sequence: u64,
    check_lane_failure_count: u64,
}

impl HostAudit {
    pub fn start_process(&mut self) -> EpochTap {
        (self.process_number, self.applied_sequence) = (self.process_number + 1, 0);
        self.check_lane_failure_count = 0;
        let events = self.events.clone();
        Box::new(move |event| lock_events(&events).push(event))
    }

    pub fn has_new_check_lane_failure(&mut self, failure_count: u64) -> bool {
        std::mem::replace(&mut self.check_lane_failure_count, failure_count) < failure_count
    }

    /// Sums are audited only if `is_exact`, which `Finish::Diffuse` is not.
    pub fn collect_events(&mut self, id: NodeId, time_s: f64, is_exact: bool, audit: &mut Audit) {
        for event in lock_events(&self.events).drain(..) {
            match event {
                EpochTapEvent::Counted {
                    id: epoch_id,
                    offer,
                } => {
                    let key = build_key(epoch_id);
                    if self
                        .counted_epochs
                        .iter()
                        .any(|(counted, _)| *counted == key)
                    {
                        audit.record_violation(format!("counted_once: node {id} is counted again in epoch {key:?} at {time_s} s"));
                    }
                    self.counted_epochs.truncate(COUNTED_HISTORY_LENGTH - 1);
                    self.counted_epochs.push_front((key, self.process_number));
                    let input = Sum {
                        lanes: offer.lanes.map(i64::from),
                        gateways: GatewaySet::from_iter([id]),
                    };
                    audit.epochs.entry(key).or_default().inputs.add(input);
                }
                EpochTapEvent::Adopted {
                    id: epoch_id,
                    result,
                } => {
                    let key = build_key(epoch_id);
                    if !self.counted_epochs.contains(&(key, self.process_number)) {
                        audit.record_violation(format!("adopter_counted: node {id} adopts epoch {key:?} at {time_s} s without being counted"));
                    }
                    if is_exact {
                        audit
                            .epochs
                            .entry(key)
                            .or_default()
                            .add_result(Sum::from_result(&result));
                    }
                }
            }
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
        let previous_sequence = std::mem::replace(&mut self.applied_sequence, setpoint.sequence);
        if setpoint.sequence < previous_sequence {
            audit.record_violation(format!(
                "setpoint_order: site {id} applies sequence {} after {previous_sequence} at {time_s} s",
                setpoint.sequence
            ));
        }
        // A gateway without a watermark can tell a replay from a new setpoint only by its wall clock.
        let clock_lag_ms = world.replay_clock_lags_ms.get(&setpoint.sequence);
        let max_excess_ms = MAX_LIFETIME_ERROR_MS + clock_lag_ms.unwrap_or(&0);
        let wall_time = world.time_base.read_wall_clock(now, 0.0);
        let local_expiry_ms = wall_time.0 + status.remaining_lifetime.as_millis() as u64;
        let excess_ms = local_expiry_ms
            .saturating_sub(get_submission_time(setpoint).0 + u64::from(setpoint.lifetime_ms));
        if !status.remaining_lifetime.is_zero() && excess_ms > max_excess_ms {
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
