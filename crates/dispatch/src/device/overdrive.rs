//! Cancels most of a first-order lag: the first write of a step exceeds the final value until the
//! power is due to reach that value. `journal/overdrive.md` has the measurements.

use super::counter_pulse::CounterPulse;
use crate::limits::PowerRange;
use nexbridge_types::Instant;
use nexbridge_types::inverter::InverterProfile;
use std::time::Duration;

/// The first write exceeds the final one by this share of the step, as far as the limits allow.
pub(super) const EXTRA_SHARE: f64 = 0.25;
/// With less than this share, the pulse would last about as long as the lag needs by itself.
const MIN_EXTRA_SHARE: f64 = 0.03;
/// Overdrive is off while the timer that ends it is later than this share of the lag, on average. The
/// second share applies if the meter can trim that lateness away.
pub(super) const MAX_LATENESS_SHARE: f64 = 0.1;
const MAX_TRIMMED_LATENESS_SHARE: f64 = 0.4;
/// It is also off while the meter shows a mean overshoot of more than this share of the step.
const MAX_OVERSHOOT_SHARE: f64 = 0.05;
/// The weight of one pulse in those means, and in the trim.
pub(super) const MEAN_WEIGHT: f64 = 0.25;
const TRIM_WEIGHT: f64 = 0.5;
/// A register shows the power at the end of a pulse if the delay exceeds the lag by at most this share.
const MAX_FRESH_DELAY_SHARE: f64 = 0.15;
/// Only such a register may extend the pulses, by at most this share. A stale reading always looks like
/// an undershoot.
const MAX_EXTENSION_SHARE: f64 = 0.25;
/// One reading counts with at most this undershoot, as a share of the step.
const MAX_UNDERSHOOT_SHARE: f64 = 0.08;
/// A pulse changes the trim only if its excess is this multiple of the error of a reading.
const MIN_SIGNAL_RATIO: f64 = 50.0;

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
    /// When the first write was given to the driver, until the driver has sent it.
    unsent_since: Option<Instant>,
    end_at: Instant,
    /// The device's usual time for a write, which the trim covers.
    write_interval: Duration,
}

pub(super) struct Overdrive {
    lag_s: f64,
    pulse: Option<Pulse>,
    /// The previous pulse, until the reading at its end.
    ended_pulse: Option<Pulse>,
    /// The part of its overshoot that the counter pulse cancels, and that the trim therefore ignores.
    late_overshoot: f64,
    counter_pulse: Option<CounterPulse>,
    /// The newest setpoint without its excess, its time, and the part of the changes without a pulse that
    /// the lag then still withheld. Balancing makes such changes during a pulse too.
    steady: f64,
    steady_at: Instant,
    withheld: f64,
    is_register_fresh: bool,
    /// Of the timer at the two newest pulses. The trim covers the smaller one, and a counter pulse the rest.
    recent_latenesses: [Option<Duration>; 2],
    mean_lateness_s: f64,
    mean_overshoot: f64,
    /// The share by which pulses are shortened, so that the meter shows the final value at their end.
    trim: f64,
    /// That of the newest measured pulse, as a share of its step.
    previous_overshoot: f64,
}

impl Overdrive {
    /// Returns `None` unless commissioning found a first-order lag.
    pub fn from_profile(profile: &InverterProfile) -> Option<Self> {
        let lag_s = profile.first_order_lag_s?;
        Some(Self {
            lag_s,
            pulse: None,
            ended_pulse: None,
            late_overshoot: 0.0,
            counter_pulse: None,
            is_register_fresh: profile.delay_s <= (1.0 + MAX_FRESH_DELAY_SHARE) * lag_s
                && profile.refresh_s <= lag_s / 2.0,
            steady: 0.0,
            steady_at: Instant::default(),
            withheld: 0.0,
            recent_latenesses: [None; 2],
            mean_lateness_s: 0.0,
            mean_overshoot: 0.0,
            trim: 0.0,
            previous_overshoot: 0.0,
        })
    }

    fn is_enabled(&self) -> bool {
        let max_share = if self.is_register_fresh {
            MAX_TRIMMED_LATENESS_SHARE
        } else {
            MAX_LATENESS_SHARE
        };
        self.mean_lateness_s <= max_share * self.lag_s && self.mean_overshoot <= MAX_OVERSHOOT_SHARE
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
        self.counter_pulse = None;
        if self.pulse.take().is_some() || extra / size < MIN_EXTRA_SHARE {
            return;
        }
        let duration_s = (1.0 - self.trim) * self.lag_s * (size / extra).ln_1p();
        let duration = Duration::from_secs_f64(duration_s);
        self.pulse = (duration > 2 * write_interval).then_some(Pulse {
            step,
            extra: if self.is_enabled() { extra } else { 0.0 },
            unsent_since: Some(now),
            end_at: now + duration,
            write_interval,
        });
        if self.pulse.is_some_and(|pulse| pulse.extra != 0.0) {
            self.steady += size;
        }
    }

    /// Extends a pulse by the time for which its first write has waited.
    pub fn handle_write_sent(&mut self, now: Instant) {
        if let Some(pulse) = &mut self.pulse
            && let Some(unsent_since) = pulse.unsent_since.take()
        {
            pulse.end_at += now - unsent_since;
        }
        self.counter_pulse
            .take_if(|pulse| pulse.compute_overshoot() == 0.0);
        if let Some(pulse) = &mut self.counter_pulse {
            pulse.is_sent = true;
        }
    }

    fn compute_withheld(&self, now: Instant) -> f64 {
        self.withheld * (-(now - self.steady_at).as_secs_f64() / self.lag_s).exp()
    }

    /// Returns the power to add to a write of `steady` at `now`, and ends the pulse if that is due.
    pub fn poll_extra(&mut self, now: Instant, steady: f64) -> f64 {
        self.withheld = self.compute_withheld(now) + steady - self.steady;
        (self.steady, self.steady_at) = (steady, now);
        if let Some(pulse) = self.pulse.take_if(|pulse| pulse.end_at <= now) {
            // One pause of the process does not outweigh many pulses.
            let lateness_s = (now - pulse.end_at).as_secs_f64().min(self.lag_s);
            self.mean_lateness_s += MEAN_WEIGHT * (lateness_s - self.mean_lateness_s);
            self.mean_overshoot *= 1.0 - MEAN_WEIGHT;
            self.ended_pulse = Some(pulse).filter(|pulse| pulse.extra != 0.0);
            let usual_lateness = self.recent_latenesses.into_iter().flatten().min();
            self.recent_latenesses = [Some(now - pulse.end_at), self.recent_latenesses[0]];
            self.counter_pulse = self.ended_pulse.map(|Pulse { step, extra, .. }| {
                let due_at =
                    pulse.end_at + pulse.write_interval + usual_lateness.unwrap_or_default();
                CounterPulse::new(self.lag_s, step.to - step.from, extra, due_at)
            });
        }
        if let Some(counter_pulse) = &mut self.counter_pulse
            && let Some(extra) = counter_pulse.poll_extra(now)
        {
            self.late_overshoot = counter_pulse.compute_overshoot();
            return extra;
        }
        self.counter_pulse = None;
        self.pulse.map_or(0.0, |pulse| pulse.extra)
    }

    /// Whether the write that ends a pulse is waiting in the driver, so that its overshoot still grows.
    pub fn is_end_unsent(&self) -> bool {
        self.counter_pulse.is_some_and(|pulse| !pulse.is_sent)
    }

    /// Takes a sign that the battery has not followed its setpoint, which explains any undershoot.
    pub fn discard_extension(&mut self) {
        self.trim = self.trim.max(0.0);
        self.previous_overshoot = 0.0;
    }

    pub fn get_end_time(&self) -> Option<Instant> {
        (self.pulse.map(|pulse| pulse.end_at)).or_else(|| self.counter_pulse?.get_end_time())
    }

    /// The poll accompanies the write that ends the pulse.
    pub fn get_poll_time(&self) -> Option<Instant> {
        self.ended_pulse.map(|pulse| pulse.end_at)
    }

    /// Takes the setpoint that explains a reading, and the error of that value.
    pub fn handle_reading(&mut self, now: Instant, setpoint: Option<f64>, error: f64) {
        let Some((Pulse { step, extra, .. }, setpoint)) = self.ended_pulse.take().zip(setpoint)
        else {
            return;
        };
        let size = step.to - step.from;
        if MIN_SIGNAL_RATIO * error < extra.abs() {
            let expected = self.steady - self.compute_withheld(now) + self.late_overshoot;
            let measured = ((setpoint - expected) / size).max(-MAX_UNDERSHOOT_SHARE);
            // A lost write, a pause or a new limit also looks like an undershoot, but of one pulse only.
            let previous = std::mem::replace(&mut self.previous_overshoot, measured);
            let overshoot = measured.max(previous.min(0.0));
            let excess = overshoot * (size / extra) / (size / extra).ln_1p();
            let min_trim = -f64::from(self.is_register_fresh) * MAX_EXTENSION_SHARE;
            self.trim = (self.trim + TRIM_WEIGHT * excess).clamp(min_trim, 1.0);
            self.mean_overshoot +=
                MEAN_WEIGHT * (overshoot + self.late_overshoot / size).clamp(0.0, EXTRA_SHARE);
        }
    }
}
