//! Cancels most of a first-order lag. The first write of a step exceeds the final value until the power
//! is due to reach that value. If that pulse ends early or late, a second one removes the error that a
//! model of the lag then shows. `journal/overdrive.md` has the measurements.

use crate::limits::PowerRange;
use nexbridge_types::Instant;
use nexbridge_types::inverter::InverterProfile;
use std::collections::VecDeque;
use std::time::Duration;

/// The first pulse exceeds the final value by this share of the step, as far as the limits allow. The
/// second one exceeds it by the remaining error, and by no more than the first.
const EXTRA_SHARE: f64 = 0.25;
/// With less than this share of the error, a pulse would last about as long as the lag needs by itself.
const MIN_EXTRA_SHARE: f64 = 0.03;
/// An error of up to this share of the step decays too soon to be worth a third write.
const MAX_ERROR_SHARE: f64 = 0.02;
/// Overdrive is off while the mean overshoot exceeds this share of the step.
const MAX_OVERSHOOT_SHARE: f64 = 0.05;
/// The weight of one step in the means, and in the trim.
const MEAN_WEIGHT: f64 = 0.25;
const TRIM_WEIGHT: f64 = 0.5;
/// A register shows the power at the end of a pulse if the delay exceeds the lag by at most this share.
const MAX_FRESH_DELAY_SHARE: f64 = 0.15;
/// Only such a register may extend the model's lag, by at most this share. A stale reading always looks
/// like an undershoot.
const MAX_EXTENSION_SHARE: f64 = 0.25;
/// One reading counts with at most this undershoot, as a share of the step.
const MAX_UNDERSHOOT_SHARE: f64 = 0.08;
/// A pulse changes the trim only if its excess is this multiple of the error of a reading.
const MIN_SIGNAL_RATIO: f64 = 50.0;
/// The device's own write interval is the shortest of this many. The others include the host's load.
const WRITE_INTERVAL_COUNT: usize = 8;

/// The response of a first-order lag to the setpoints, at the times at which they were sent.
#[derive(Default)]
struct LagModel {
    lag_s: f64,
    time: Instant,
    power: f64,
    /// The setpoint in force before `time`.
    input: f64,
    /// The setpoint that was decided at `time`.
    next_input: f64,
}

impl LagModel {
    fn advance(&mut self, now: Instant, is_next_input_sent: bool) {
        if now <= self.time {
            return;
        }
        if is_next_input_sent {
            self.input = self.next_input;
        }
        self.power = self.input + (self.power - self.input) * self.compute_decay(now - self.time);
        self.time = now;
    }

    fn compute_decay(&self, duration: Duration) -> f64 {
        (-duration.as_secs_f64() / self.lag_s).exp()
    }
}

#[derive(Clone, Copy)]
struct Pulse {
    /// Zero for a pulse that only measures the timer.
    extra: f64,
    /// When the power reaches the final value.
    end_at: Instant,
    /// Precedes `end_at` by the usual time until a write is sent.
    write_at: Instant,
}

#[derive(Clone, Copy)]
struct Step {
    size: f64,
    limits: PowerRange,
    first_pulse: Pulse,
    /// When the first pulse started or, with `correction`, ended.
    planned_at: Instant,
    correction: Option<Correction>,
}

/// The part of a step after its first pulse.
#[derive(Clone, Copy)]
struct Correction {
    pulse: Option<Pulse>,
    /// The model's power at the end of the first pulse, until the reading of that time.
    expected_reading: Option<f64>,
}

pub(super) struct Overdrive {
    /// The meter trims its lag.
    model: LagModel,
    max_lag_s: f64,
    /// The newest setpoint without its excess.
    steady: f64,
    step: Option<Step>,
    step_count: f64,
    /// From the timer of a write until it is sent.
    mean_lateness_s: f64,
    mean_overshoot: f64,
    /// Those of the newest readings.
    write_intervals: VecDeque<Duration>,
}

impl Overdrive {
    /// Returns `None` unless commissioning found a first-order lag.
    pub fn from_profile(profile: &InverterProfile) -> Option<Self> {
        let lag_s = profile.first_order_lag_s?;
        let is_register_fresh = profile.delay_s <= (1.0 + MAX_FRESH_DELAY_SHARE) * lag_s
            && profile.refresh_s <= lag_s / 2.0;
        Some(Self {
            model: LagModel {
                lag_s,
                ..LagModel::default()
            },
            max_lag_s: lag_s * (1.0 + f64::from(is_register_fresh) * MAX_EXTENSION_SHARE),
            steady: 0.0,
            step: None,
            step_count: 0.0,
            mean_lateness_s: 0.0,
            mean_overshoot: 0.0,
            write_intervals: VecDeque::new(),
        })
    }

    pub fn record_write_interval(&mut self, interval: Duration) {
        self.write_intervals.push_front(interval);
        self.write_intervals.truncate(WRITE_INTERVAL_COUNT);
    }

    /// Starts a step to the setpoint `steady`.
    pub fn start_step(&mut self, now: Instant, steady: f64, limits: PowerRange) {
        if let Some(step) = self.step.filter(|step| step.correction.is_some()) {
            self.record_lateness(step.first_pulse, step.planned_at);
        }
        self.model.advance(now, true);
        self.steady = steady;
        self.plan_first_pulse(now, limits);
    }

    fn record_lateness(&mut self, pulse: Pulse, ended_at: Instant) {
        // One pause of the process does not outweigh many pulses.
        let lateness_s = (ended_at - pulse.write_at)
            .as_secs_f64()
            .min(self.model.lag_s);
        self.step_count += 1.0;
        let weight = self.step_count.recip().max(MEAN_WEIGHT);
        self.mean_lateness_s += weight * (lateness_s - self.mean_lateness_s);
        let overshoot = EXTRA_SHARE * (1.0 - self.model.compute_decay(ended_at - pulse.end_at));
        self.mean_overshoot += MEAN_WEIGHT * (overshoot - self.mean_overshoot);
    }

    fn plan_first_pulse(&mut self, now: Instant, limits: PowerRange) {
        let size = self.steady - self.model.power;
        let pulse = self.plan_pulse(now, EXTRA_SHARE * size, limits);
        self.step = pulse.map(|mut first_pulse| {
            if self.mean_overshoot > MAX_OVERSHOOT_SHARE {
                first_pulse.extra = 0.0;
            }
            Step {
                size,
                limits,
                first_pulse,
                planned_at: now,
                correction: None,
            }
        });
    }

    fn plan_correction(&mut self, now: Instant, step: Step) {
        let error = self.steady - self.model.power;
        let max_extra = step.first_pulse.extra.abs();
        let pulse = self.plan_pulse(now, error.clamp(-max_extra, max_extra), step.limits);
        self.step = Some(Step {
            planned_at: now,
            correction: Some(Correction {
                pulse: pulse.filter(|_| error.abs() > MAX_ERROR_SHARE * step.size.abs()),
                expected_reading: (max_extra > 0.0).then_some(self.model.power),
            }),
            ..step
        });
    }

    /// Returns `None` if `limits` leave too little of `extra`, or the device cannot take two writes in time.
    fn plan_pulse(&self, now: Instant, extra: f64, limits: PowerRange) -> Option<Pulse> {
        let extra = limits.clamp(self.steady + extra) - self.steady;
        let share = Some(extra / (self.steady - self.model.power))
            .filter(|share| *share >= MIN_EXTRA_SHARE)?;
        let duration = Duration::from_secs_f64(self.model.lag_s * share.recip().ln_1p());
        let lead = Duration::from_secs_f64(self.mean_lateness_s).min(duration / 2);
        let write_interval = self.write_intervals.iter().min().copied();
        (duration > 2 * write_interval.unwrap_or_default()).then_some(Pulse {
            extra,
            end_at: now + duration,
            write_at: now + (duration - lead),
        })
    }

    /// Returns the power to add to a write of `steady` at `now`, and ends the pulse if that is due.
    pub fn poll_extra(&mut self, now: Instant, steady: f64) -> f64 {
        self.model.advance(now, true);
        self.steady = steady;
        if self.get_write_time().is_some_and(|time| time <= now)
            && let Some(step) = &mut self.step
        {
            if let Some(correction) = &mut step.correction {
                correction.pulse = None;
            } else {
                let step = *step;
                self.plan_correction(now, step);
            }
        }
        let extra = self.get_pulse().map_or(0.0, |pulse| pulse.extra);
        self.model.next_input = steady + extra;
        extra
    }

    /// Takes a time until which the newest write has not been sent. If that write starts or ends the first
    /// pulse, plans it again and returns true.
    pub fn handle_unsent_write(&mut self, now: Instant) -> bool {
        let step = self.step.filter(|step| step.planned_at == self.model.time);
        self.model.advance(now, false);
        match step {
            Some(step) if step.correction.is_some() => self.plan_correction(now, step),
            Some(step) => self.plan_first_pulse(now, step.limits),
            None => {}
        }
        step.is_some()
    }

    fn get_pulse(&self) -> Option<Pulse> {
        let step = self.step.as_ref()?;
        (step.correction).map_or(Some(step.first_pulse), |correction| correction.pulse)
    }

    pub fn get_write_time(&self) -> Option<Instant> {
        Some(self.get_pulse()?.write_at)
    }

    /// The poll accompanies the write that ends the first pulse.
    pub fn get_poll_time(&self) -> Option<Instant> {
        let step = self.step.as_ref()?;
        (step.correction?.expected_reading).map(|_| step.first_pulse.write_at)
    }

    /// Takes the setpoint that explains a reading, and the error of that value.
    pub fn handle_reading(&mut self, setpoint: Option<f64>, error: f64) {
        if let Some(step) = &mut self.step
            && let Some(correction) = &mut step.correction
            && let Some((expected, setpoint)) = correction.expected_reading.take().zip(setpoint)
            && MIN_SIGNAL_RATIO * error < step.first_pulse.extra.abs()
        {
            let ratio = step.size / step.first_pulse.extra;
            let overshoot =
                ((setpoint - expected) / step.size).clamp(-MAX_UNDERSHOOT_SHARE, ratio.recip());
            let trim = TRIM_WEIGHT * overshoot * ratio / ratio.ln_1p();
            self.model.lag_s = (self.model.lag_s * (1.0 - trim)).min(self.max_lag_s);
            self.mean_overshoot += MEAN_WEIGHT * overshoot.max(0.0);
        }
    }
}
