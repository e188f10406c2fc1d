//! Shapes the steps of an inverter whose lag is not of first order, by two writes before the final value.
//!
//! With a fitted lag of second order, the first exceeds that value and the second brakes, so that the power arrives early
//! and at rest. Otherwise, or if no such writes fit the limits, they only cancel a measured overshoot: the first withholds as much
//! as the power will overshoot, and the final one adds it at the peak. This is posicast control.

use super::overdrive::{MEAN_EXTRA_SHARE, Step};
use super::pulse_timer::{MAX_HOLD_LAG_COUNT, PulseTimer};
use crate::limits::PowerRange;
use nexbridge_types::Instant;
use nexbridge_types::inverter::{InverterProfile, Overshoot, SecondOrderLag};
use std::time::Duration;

/// The shortest hold that keeps both writes within their bounds is searched in steps of this share of the lag.
const HOLD_STEP_SHARE: f64 = 0.02;

#[derive(Clone, Copy)]
struct Stage {
    extra: f64,
    end_at: Instant,
    /// When its write was given to the driver, until the driver has sent it.
    unsent_since: Option<Instant>,
    /// The excess and the duration of the stage that follows.
    next: Option<(f64, Duration)>,
}

pub(super) struct StepShaper {
    lag: Option<SecondOrderLag>,
    overshoot: Option<Overshoot>,
    stage: Option<Stage>,
    timer: PulseTimer,
}

impl StepShaper {
    /// Returns `None` unless commissioning found a lag of second order or an overshoot.
    pub fn from_profile(profile: &InverterProfile) -> Option<Self> {
        (profile.second_order_lag.is_some() || profile.overshoot.is_some()).then_some(Self {
            lag: profile.second_order_lag,
            overshoot: profile.overshoot,
            stage: None,
            timer: PulseTimer::default(),
        })
    }

    pub fn start_step(
        &mut self,
        now: Instant,
        step: Step,
        limits: PowerRange,
        write_interval: Duration,
    ) {
        let size = step.to - step.from;
        // A step that interrupts another one does not start at rest.
        let pulse = (self.lag.filter(|_| self.stage.is_none()))
            .and_then(|lag| self.plan_pulse(lag, step, limits, write_interval));
        let (extra, duration, next) = match (pulse, self.overshoot) {
            (Some(([first, second], hold)), _) => (first, hold, Some((second, hold))),
            (None, Some(Overshoot { share, peak_time_s })) => (
                -size * share / (1.0 + share),
                Duration::from_secs_f64(peak_time_s),
                None,
            ),
            // An empty stage measures the timer, so that the pulses can resume.
            (None, None) => (
                0.0,
                Duration::from_secs_f64(self.lag.map_or(0.0, |lag| lag.lag_s)),
                None,
            ),
        };
        self.stage = Some(Stage {
            extra,
            end_at: now + duration,
            unsent_since: Some(now),
            next,
        });
    }

    /// Returns the two excesses and the time for which each is held.
    fn plan_pulse(
        &self,
        lag: SecondOrderLag,
        step: Step,
        limits: PowerRange,
        write_interval: Duration,
    ) -> Option<([f64; 2], Duration)> {
        let min_hold = self.timer.compute_min_hold(write_interval);
        let size = step.to - step.from;
        let mut hold_counts = 1..=(MAX_HOLD_LAG_COUNT / HOLD_STEP_SHARE) as u32;
        hold_counts.find_map(|count| {
            let hold = Duration::from_secs_f64(f64::from(count) * HOLD_STEP_SHARE * lag.lag_s);
            let shares = lag.compute_deadbeat_shares(hold.as_secs_f64());
            let is_allowed = |share: f64| {
                let setpoint = step.to + share * size;
                share.abs() <= MEAN_EXTRA_SHARE && limits.clamp(setpoint) == setpoint
            };
            (hold >= min_hold && shares.into_iter().all(is_allowed))
                .then_some((shares.map(|share| share * size), hold))
        })
    }

    /// Extends a stage by the time for which its write has waited.
    pub fn handle_write_sent(&mut self, now: Instant) {
        if let Some(stage) = &mut self.stage
            && let Some(unsent_since) = stage.unsent_since.take()
        {
            stage.end_at += now - unsent_since;
        }
    }

    /// Returns the power to add to a write at `now`.
    pub fn poll_extra(&mut self, now: Instant) -> f64 {
        if let Some(stage) = self.stage.take_if(|stage| stage.end_at <= now) {
            let lag_s = self.lag.map_or(0.0, |lag| lag.lag_s);
            self.timer.record_lateness(now - stage.end_at, lag_s);
            self.stage = stage.next.map(|(extra, duration)| Stage {
                extra,
                end_at: now + duration,
                unsent_since: None,
                next: None,
            });
        }
        self.stage.map_or(0.0, |stage| stage.extra)
    }

    pub fn get_end_time(&self) -> Option<Instant> {
        self.stage.map(|stage| stage.end_at)
    }
}
