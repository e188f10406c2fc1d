//! Cancels most of a first-order lag: the first write of a step exceeds the final value until the
//! power is due to reach that value. `journal/overdrive.md` has the measurements.

use crate::limits::PowerRange;
use nexbridge_types::Instant;
use std::time::Duration;

/// The first write exceeds the final one by this share of the step, as far as the limits allow.
const EXTRA_SHARE: f64 = 0.25;
/// With less than this share, the pulse would last about as long as the lag needs by itself.
const MIN_EXTRA_SHARE: f64 = 0.03;
/// Overdrive is off while the timer that ends it is later than this share of the lag, on average.
const MAX_LATENESS_SHARE: f64 = 0.1;
/// The weight of one pulse in the mean lateness and in the trim.
const LATENESS_WEIGHT: f64 = 0.25;
const TRIM_WEIGHT: f64 = 0.5;
/// A reading that is further short of the final value, as a share of the step, predates the pulse's end.
const MAX_UNDERSHOOT_SHARE: f64 = 0.02;

/// A change of the setpoint, in W.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub from: f64,
    pub to: f64,
}

#[derive(Clone, Copy)]
struct Pulse {
    step: Step,
    /// Zero for a pulse that only measures the timer.
    extra: f64,
    end_at: Instant,
}

pub(super) struct Overdrive {
    lag_s: f64,
    pulse: Option<Pulse>,
    /// The previous pulse, until the reading at its end.
    ended_pulse: Option<Pulse>,
    mean_lateness_s: f64,
    /// The share by which pulses are shortened, because the meter showed an overshoot. No reading
    /// extends them beyond the commissioned lag, since a stale one always looks like an undershoot.
    trim: f64,
}

impl Overdrive {
    pub fn new(lag_s: f64) -> Self {
        Self {
            lag_s,
            pulse: None,
            ended_pulse: None,
            mean_lateness_s: 0.0,
            trim: 0.0,
        }
    }

    /// Starts a pulse, unless the previous one is incomplete or the device cannot take two writes in time.
    pub fn start_pulse(
        &mut self,
        now: Instant,
        step: Step,
        limits: PowerRange,
        write_interval: Duration,
    ) {
        let size = step.to - step.from;
        let extra = limits.clamp(step.to + EXTRA_SHARE * size) - step.to;
        self.ended_pulse = None;
        if self.pulse.take().is_some() || extra / size < MIN_EXTRA_SHARE {
            return;
        }
        let duration_s = (1.0 - self.trim) * self.lag_s * (size / extra).ln_1p();
        let duration = Duration::from_secs_f64(duration_s);
        let is_punctual = self.mean_lateness_s <= MAX_LATENESS_SHARE * self.lag_s;
        self.pulse = (duration > 2 * write_interval).then_some(Pulse {
            step,
            extra: if is_punctual { extra } else { 0.0 },
            end_at: now + duration,
        });
    }

    /// Returns the power to add to a write at `now`, and ends the pulse if that is due.
    pub fn poll_extra(&mut self, now: Instant) -> f64 {
        if let Some(pulse) = self.pulse.take_if(|pulse| pulse.end_at <= now) {
            // One pause of the process does not outweigh many pulses.
            let lateness_s = (now - pulse.end_at).as_secs_f64().min(self.lag_s);
            self.mean_lateness_s += LATENESS_WEIGHT * (lateness_s - self.mean_lateness_s);
            self.ended_pulse = Some(pulse).filter(|pulse| pulse.extra != 0.0);
        }
        self.pulse.map_or(0.0, |pulse| pulse.extra)
    }

    pub fn get_end_time(&self) -> Option<Instant> {
        self.pulse.map(|pulse| pulse.end_at)
    }

    /// The poll accompanies the write that ends the pulse.
    pub fn get_poll_time(&self) -> Option<Instant> {
        self.ended_pulse.map(|pulse| pulse.end_at)
    }

    /// Takes the setpoint that explains a reading, and the error of that value.
    pub fn handle_reading(&mut self, setpoint: Option<f64>, error: f64) {
        let Some((Pulse { step, extra, .. }, setpoint)) = self.ended_pulse.take().zip(setpoint)
        else {
            return;
        };
        let size = step.to - step.from;
        if error < MAX_UNDERSHOOT_SHARE * size.abs() {
            let overshoot = ((setpoint - step.to) / size).max(-MAX_UNDERSHOOT_SHARE);
            let excess = overshoot * (size / extra) / (size / extra).ln_1p();
            self.trim = (self.trim + TRIM_WEIGHT * excess).clamp(0.0, 1.0);
        }
    }
}
