//! Detects a power register that repeats an old value.
//!
//! A battery can hold a constant power too, so the evidence comes from the registers that accumulate the power: the
//! energy registers and the charge level. Each counts only beyond its own step and refresh period.

use nexbridge_types::{BatteryReading, Energy, Instant, MeterSource, Power};
use std::time::Duration;

use crate::charge_filter::{MAX_LEVEL_DELAY, MAX_STEP_PERCENT};

/// Exceeds the longest refresh period of a power register that commissioning accepts.
const MIN_FREEZE_DURATION: Duration = Duration::from_secs(5);
/// A register confirms a power if it moves by this share of the power's integral, and a setpoint explains a power
/// if it is above this share of it.
const MIN_SHARE: f64 = 0.5;

/// The shortest time between two changes of a register, and its smallest change. They are upper bounds of its refresh
/// period and its step.
#[derive(Default)]
struct Resolution {
    value: Option<f64>,
    changed_at: Option<Instant>,
    period: Option<Duration>,
    step: Option<f64>,
}

impl Resolution {
    fn add_value(&mut self, now: Instant, value: f64) {
        let change = (value - self.value.replace(value).unwrap_or(value)).abs();
        if change > 0.0 {
            self.step = Some(self.step.map_or(change, |step| step.min(change)));
            let period = self.changed_at.replace(now).map(|time| now - time);
            self.period = self.period.into_iter().chain(period).min();
        }
    }

    /// Whether the register is known to show at least `MIN_SHARE` of the last `duration`.
    fn covers_duration(&self, duration: Duration) -> bool {
        (self.period).is_some_and(|period| period <= duration.mul_f64(1.0 - MIN_SHARE))
    }
}

/// Consecutive readings with the same unexplained power.
#[derive(Clone, Copy)]
struct Run {
    started_at: Instant,
    first: BatteryReading,
    /// Whether the power is the one that the device had when it stopped operating. It then needs a confirmation.
    predates_stop: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum PowerValidity {
    #[default]
    Current,
    /// The device has stopped operating, and nothing shows that its last power still flows.
    Unconfirmed,
    /// The other registers contradict the power, or the device operates again and the power is still unconfirmed.
    Frozen,
}

#[derive(Default)]
pub(super) struct FreezeDetector {
    run: Option<Run>,
    /// The start of the readings in which a power that the setpoint explained, the energy and the level are all constant.
    stalled_since: Option<Instant>,
    is_stall_confirmed: bool,
    /// Whether the power alone has changed after a confirmed stall, so that the stall was not the power's.
    is_power_independent: bool,
    previous: Option<BatteryReading>,
    has_power_changed: bool,
    energy: Resolution,
    charge: Resolution,
    validity: PowerValidity,
}

fn compute_net_wh(reading: &BatteryReading) -> f64 {
    reading.discharged_energy.0 as f64 - reading.charged_energy.0 as f64
}

/// Returns the least energy that confirms the power of `reading` over `duration`.
fn compute_expected_wh(reading: &BatteryReading, duration: Duration) -> f64 {
    MIN_SHARE * (reading.power.0 as f64).abs() * duration.as_secs_f64() / 3_600.0
}

impl FreezeDetector {
    /// Returns that of the newest reading.
    pub fn get_validity(&self) -> PowerValidity {
        self.validity
    }

    /// `is_idle` is true if the meter's offset accounts for the power of `reading`.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: BatteryReading,
        (setpoint, is_idle): (Power, bool),
        capacity: Energy,
    ) {
        self.energy.add_value(now, compute_net_wh(&reading));
        self.charge.add_value(now, reading.charge.get_percent());
        let previous = self.previous.replace(reading);
        let has_changed = previous.is_some_and(|previous| previous.power != reading.power);
        self.has_power_changed |= has_changed;
        let is_explained = setpoint.0 as f64 / reading.power.0 as f64 > MIN_SHARE;
        let predates_stop = !reading.is_operating
            && !reading.is_under_local_control
            && !is_idle
            && previous.is_none_or(|previous| {
                previous.is_operating && is_explained || previous.is_under_local_control
            });
        if has_changed || predates_stop || is_idle || is_explained && reading.is_operating {
            self.run = None;
        }
        let run = *self.run.get_or_insert(Run {
            started_at: now,
            first: reading,
            predates_stop,
        });
        let has_accumulated = previous.is_some_and(|previous| {
            compute_net_wh(&previous) != compute_net_wh(&reading)
                || previous.charge.get_percent() != reading.charge.get_percent()
        });
        self.is_power_independent |= self.is_stall_confirmed && has_changed && !has_accumulated;
        // A site that leaves service writes 0 W, which does not explain the frozen power.
        let is_following = is_explained && reading.is_operating && !is_idle;
        if has_changed || has_accumulated || !is_following && !self.is_stall_confirmed {
            self.stalled_since = None;
        }
        let stall_duration = now - *self.stalled_since.get_or_insert(now);
        self.is_stall_confirmed = self.is_stall_too_long(stall_duration, &reading, capacity);
        self.validity = if self.is_stall_confirmed {
            PowerValidity::Frozen
        } else {
            self.assess_run(run, now - run.started_at, &reading, capacity)
        };
    }

    /// Whether both the energy and the level should have moved. One alone leaves a battery that follows its setpoint in service.
    fn is_stall_too_long(
        &self,
        duration: Duration,
        reading: &BatteryReading,
        capacity: Energy,
    ) -> bool {
        let expected_wh = compute_expected_wh(reading, duration);
        let expected_percent = 100.0 * expected_wh / capacity.0.max(1) as f64;
        duration >= MIN_FREEZE_DURATION
            && !self.is_power_independent
            && reading.meter_id.source != MeterSource::Integrator
            && self.energy.covers_duration(duration)
            && (reading.energy_step.0 as f64) < expected_wh
            && self.charge.covers_duration(duration)
            && (self.charge.step).is_some_and(|step| step < expected_percent)
    }

    fn assess_run(
        &self,
        run: Run,
        duration: Duration,
        reading: &BatteryReading,
        capacity: Energy,
    ) -> PowerValidity {
        let expected_wh = compute_expected_wh(reading, duration);
        let expected_percent = 100.0 * expected_wh / capacity.0.max(1) as f64;
        let net_wh = compute_net_wh(reading) - compute_net_wh(&run.first);
        let moved_wh = net_wh.abs();
        let decrease_percent = run.first.charge.get_percent() - reading.charge.get_percent();
        let moved_percent = decrease_percent.abs();
        // A level that moves against the power confirms nothing. It may be late, so alone it refutes nothing either.
        let followed_percent = decrease_percent * reading.power.0.signum() as f64;
        let has_registers = reading.meter_id.source != MeterSource::Integrator;
        let is_confirmed =
            followed_percent > expected_percent || has_registers && moved_wh > expected_wh;
        // A meter that froze before this process started shows no refresh period.
        let is_energy_short = has_registers
            && (self.energy.covers_duration(duration) || !self.has_power_changed)
            && moved_wh + (reading.energy_step.0 as f64) < expected_wh;
        let is_charge_short = self.charge.covers_duration(duration)
            && (self.charge.step).is_some_and(|step| moved_percent + step < expected_percent);
        // Exchanged registers or unmetered charging reverse only one of the two. A delay reverses both, but only
        // after a change of the power.
        let is_reversed = has_registers
            && !reading.is_operating
            && (run.first.is_operating || duration > MAX_LEVEL_DELAY)
            && net_wh * (reading.power.0.signum() as f64) < -expected_wh
            && followed_percent < -MIN_SHARE * expected_percent;
        let is_contradicted = is_reversed
            || moved_percent + MAX_STEP_PERCENT < expected_percent
            || !is_confirmed && (is_energy_short || is_charge_short);
        let is_unconfirmed = run.predates_stop && !is_confirmed;
        if is_contradicted && duration >= MIN_FREEZE_DURATION
            || is_unconfirmed && reading.is_operating
        {
            PowerValidity::Frozen
        } else if is_unconfirmed {
            PowerValidity::Unconfirmed
        } else {
            PowerValidity::Current
        }
    }
}
