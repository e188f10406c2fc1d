//! The *baseline*: the part of the command that runs without a client. It is the schedule plus the charge recovery.

use crate::keys::SignerKey;
use crate::setpoint::MAX_SETPOINT_POWER;
use crate::signed::Signable;
use crate::{FleetTime, Power, Signed, StopState};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// 31 days of quarter hours. Every node holds them.
pub const MAX_STEP_COUNT: usize = 3_000;
/// All sites start a change of the baseline this long before its time. An inverter with a lag of 50 ms needs that to
/// get within 1% without overdrive. One value for all keeps their writes together, on which the holds rely.
pub const STEP_LEAD: Duration = Duration::from_millis(250);
pub const RECOVERY_LEAD_RANGE_S: RangeInclusive<u32> = 10..=3_600;
/// The period of a ramp's increments, and the least distance between two steps.
const RAMP_PERIOD_MS: u64 = 1_000;
const MS_PER_MINUTE: i128 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleStep {
    pub starts_at: FleetTime,
    /// It holds until the next step.
    pub power: Power,
    /// The change per minute from the previous step's power, from `starts_at` on. Zero changes it at once.
    pub ramp: Power,
}

/// Steps by ascending time. The power is 0 W before the first, and the last returns it there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule(pub Vec<ScheduleStep>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StepError {
    #[error("its time must be from 2025 to 2499, and at least 1 s after the previous step's")]
    Time,
    #[error("its power must be within ±10 TW, and its ramp from 0 to 10 TW a minute")]
    Power,
    #[error("its ramp does not reach its power before the next step")]
    SlowRamp,
    #[error("the last step must have a power of 0 W")]
    NoEnd,
    #[error("a schedule has at most {MAX_STEP_COUNT} steps")]
    Count,
}

impl Schedule {
    fn count_started_steps(&self, time: FleetTime) -> usize {
        self.0.partition_point(|step| step.starts_at <= time)
    }

    fn get_previous_power(&self, index: usize) -> Power {
        (index.checked_sub(1)).map_or(Power::ZERO, |previous| self.0[previous].power)
    }

    /// Returns the power of the step `index` at `time`. Each increment is at the start of its period.
    fn compute_step_power(&self, index: usize, time: FleetTime) -> Power {
        let (step, previous) = (self.0[index], self.get_previous_power(index));
        if step.ramp == Power::ZERO {
            return step.power;
        }
        let ramp_ms = ((time.0 - step.starts_at.0) / RAMP_PERIOD_MS + 1) * RAMP_PERIOD_MS;
        let reach_w = i128::from(step.ramp.0) * i128::from(ramp_ms) / MS_PER_MINUTE;
        let change_w = i128::from((step.power - previous).0).clamp(-reach_w, reach_w);
        previous + Power(change_w as i64)
    }

    pub fn compute_power(&self, time: FleetTime) -> Power {
        let index = self.count_started_steps(time).checked_sub(1);
        index.map_or(Power::ZERO, |index| self.compute_step_power(index, time))
    }

    pub fn find_next_step(&self, time: FleetTime) -> Option<ScheduleStep> {
        self.0.get(self.count_started_steps(time)).copied()
    }

    /// Returns the first time after `time` at which the power may change. `None` once the schedule has ended.
    pub fn find_next_change(&self, time: FleetTime) -> Option<FleetTime> {
        let count = self.count_started_steps(time);
        match self.0[..count].last() {
            Some(step) if self.compute_step_power(count - 1, time) != step.power => {
                let phase_ms = (time.0 - step.starts_at.0) % RAMP_PERIOD_MS;
                Some(FleetTime(time.0 - phase_ms + RAMP_PERIOD_MS))
            }
            _ => self.0.get(count).map(|step| step.starts_at),
        }
    }

    /// Fails with the index of the first invalid step. The other methods require a valid schedule.
    pub fn check_steps(&self) -> Result<(), (usize, StepError)> {
        let max = MAX_SETPOINT_POWER;
        for (index, step) in self.0.iter().enumerate() {
            let previous = index.checked_sub(1).map(|previous| self.0[previous]);
            if index == MAX_STEP_COUNT {
                return Err((index, StepError::Count));
            } else if !FleetTime::PLAUSIBLE_RANGE.contains(&step.starts_at)
                || previous.is_some_and(|previous| {
                    step.starts_at.0 < previous.starts_at.0 + RAMP_PERIOD_MS
                })
            {
                return Err((index, StepError::Time));
            } else if !(-max..=max).contains(&step.power)
                || !(Power::ZERO..=max).contains(&step.ramp)
            {
                return Err((index, StepError::Power));
            } else if let Some(previous) = previous
                && self.compute_step_power(index - 1, FleetTime(step.starts_at.0 - 1))
                    != previous.power
            {
                return Err((index - 1, StepError::SlowRamp));
            }
        }
        match self.0.last() {
            Some(last) if last.power != Power::ZERO => Err((self.0.len() - 1, StepError::NoEnd)),
            _ => Ok(()),
        }
    }

    /// Replaces the time from the first to the last of `steps`, after which the present schedule continues. It drops the
    /// steps that have no effect from `time` on.
    pub fn insert_steps(&mut self, steps: &[ScheduleStep], time: FleetTime) {
        if let Some((end, first)) = steps.last().zip(steps.first()) {
            let start_index = (self.0).partition_point(|step| step.starts_at < first.starts_at);
            let end_index = self.count_started_steps(end.starts_at);
            let continued = match self.0[..end_index].last() {
                Some(step) if step.starts_at == end.starts_at && step.power != Power::ZERO => *step,
                _ => ScheduleStep {
                    power: self.get_previous_power(end_index),
                    ..*end
                },
            };
            let inserted = steps[..steps.len() - 1].iter().copied().chain([continued]);
            self.0.splice(start_index..end_index, inserted);
        }
        // The running step's ramp starts from the one before it, which so needs no ramp of its own.
        let past_count = self.count_started_steps(time).checked_sub(2);
        if let Some(past_count) = past_count {
            self.0.drain(..past_count);
            self.0[0].ramp = Power::ZERO;
        }
    }
}

/// The mean charge level that the recovery holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChargeTarget {
    /// In thousandths of the capacity in service.
    pub stored_permille: u16,
    /// The recovery's largest magnitude.
    pub max_power: Power,
    /// The recovery changes at the multiples of this time, and each value is announced that long before.
    pub lead_s: u32,
}

impl ChargeTarget {
    pub fn is_valid(&self) -> bool {
        self.stored_permille <= 1_000
            && (Power(1)..=MAX_SETPOINT_POWER).contains(&self.max_power)
            && RECOVERY_LEAD_RANGE_S.contains(&self.lead_s)
    }
}

/// What an operator signs in order to replace the schedule and the charge target.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaselineOrder {
    pub fleet_id: [u8; 16],
    /// A rank. The highest one wins.
    pub sequence: u64,
    /// That of the order which the signer has edited. A gateway with a later one refuses this one.
    pub replaced_sequence: u64,
    /// The rank of the newest release that the signer has seen. A later one shows that a stop has suspended the order.
    pub release_rank: u64,
    pub schedule: Schedule,
    pub charge_target: Option<ChargeTarget>,
    pub operator_key: SignerKey,
}

impl Signable for BaselineOrder {
    const DOMAIN: &'static str = "nexbridge baseline v1\0";
}

impl BaselineOrder {
    pub fn is_suspended(&self, stop: StopState) -> bool {
        stop.is_stopped || self.release_rank < stop.sequence
    }

    pub fn is_empty(&self) -> bool {
        self.charge_target.is_none() && self.schedule.0.is_empty()
    }

    /// Whether the batteries balance, as they do under a setpoint that has expired. No time decides that, so the sites
    /// of an island agree.
    pub fn activates_fleet(&self, stop: StopState) -> bool {
        !self.is_empty() && !self.is_suspended(stop)
    }

    /// Whether it commands nothing from `time` on.
    pub fn has_ended(&self, time: FleetTime) -> bool {
        self.charge_target.is_none() && self.schedule.find_next_change(time).is_none()
    }

    pub fn clamp_recovery(&self, power: Power) -> Power {
        let max = (self.charge_target).map_or(Power::ZERO, |target| target.max_power);
        power.clamp(-max, max)
    }
}

/// The newest verified order that a node has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeldBaseline {
    pub order: Option<Arc<Signed<BaselineOrder>>>,
    /// At a gateway it exceeds the sequence of `order` if the newest order is lost, or its key is removed.
    pub highest_sequence: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGIN_MS: u64 = 1_800_000_000_000;

    fn get_time(time_s: f64) -> FleetTime {
        FleetTime((ORIGIN_MS as f64 + time_s * 1e3) as u64)
    }

    fn build_schedule(steps: &[(u32, i64)], ramp_w: i64) -> Schedule {
        Schedule(Vec::from_iter(steps.iter().map(|&(time_s, power_w)| {
            ScheduleStep {
                starts_at: get_time(time_s.into()),
                power: Power(power_w),
                ramp: Power(ramp_w),
            }
        })))
    }

    #[test]
    fn ramp_moves_once_a_second_and_ends_at_the_power() {
        let schedule = build_schedule(&[(10, 25), (20, -5), (30, 0)], 600);
        let times =
            std::iter::successors(Some(get_time(0.0)), |time| schedule.find_next_change(*time));
        let changes =
            times.map(|time| ((time.0 - ORIGIN_MS) / 1_000, schedule.compute_power(time).0));
        let expected = [
            (0, 0),
            (10, 10),
            (11, 20),
            (12, 25),
            (20, 15),
            (21, 5),
            (22, -5),
            (30, 0),
        ];
        assert_eq!(Vec::from_iter(changes), expected);
        assert_eq!(schedule.compute_power(get_time(10.999)), Power(10));
    }

    #[test]
    fn check_names_the_invalid_step() {
        use StepError::*;
        for (steps, ramp_w, expected) in [
            (&[(0, 30), (3, 0)][..], 600, Ok(())),
            (&[(0, 31), (3, 0)], 600, Err((0, SlowRamp))),
            (&[(0, 1), (0, 0)], 0, Err((1, Time))),
            (&[(0, i64::MIN), (5, 0)], 0, Err((0, Power))),
            (&[(0, 1), (5, 0)], -1, Err((0, Power))),
            (&[(0, 0), (5, 1)], 0, Err((1, NoEnd))),
        ] {
            assert_eq!(build_schedule(steps, ramp_w).check_steps(), expected);
        }
        let steps = Vec::from_iter((0..=MAX_STEP_COUNT as u32).map(|time_s| (time_s, 0)));
        assert_eq!(
            build_schedule(&steps, 0).check_steps(),
            Err((MAX_STEP_COUNT, Count))
        );
    }

    #[test]
    fn inserted_steps_replace_only_their_own_time() {
        let today = [(0, 1), (10, 2), (20, 3), (30, 0)];
        for (steps, time_s, expected) in [
            (
                &[(30, 7), (40, 0)][..],
                0.0,
                &[(0, 1), (10, 2), (20, 3), (30, 7), (40, 0)][..],
            ),
            (
                &[(50, 7), (60, 0)],
                25.0,
                &[(10, 2), (20, 3), (30, 0), (50, 7), (60, 0)],
            ),
            (
                &[(5, 7), (15, 0)],
                0.0,
                &[(0, 1), (5, 7), (15, 2), (20, 3), (30, 0)],
            ),
            (
                &[(10, 7), (20, 0)],
                0.0,
                &[(0, 1), (10, 7), (20, 3), (30, 0)],
            ),
            (&[(0, 7), (90, 0)], 0.0, &[(0, 7), (90, 0)]),
        ] {
            let mut schedule = build_schedule(&today, 0);
            schedule.insert_steps(&build_schedule(steps, 0).0, get_time(time_s));
            assert_eq!(schedule, build_schedule(expected, 0));
        }
    }
}
