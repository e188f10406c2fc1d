//! A smooth charge estimate from quantized, glitching readings and the energy meter.

use crate::limits::{OwnerLimits, get_rating};
use crate::tolerance::MAX_STANDBY_SHARE;
use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate};
use std::time::Duration;

/// Assumed efficiency of one direction. The readings correct the error that it leaves.
const ONE_WAY_EFFICIENCY: f64 = 0.95;
/// A reading is stuck only if no round-trip efficiency from this one to 1 explains it.
const MIN_ROUND_TRIP_EFFICIENCY: f64 = 0.6;
/// The coarsest resolution of a charge reading, assumed until the readings show a finer one.
pub(crate) const MAX_STEP_PERCENT: f64 = 1.0;
/// A charge reading may be this old, so it can still show the power before a reversal.
pub(crate) const MAX_LEVEL_DELAY: Duration = Duration::from_secs(90);
/// A reading further than this from the estimate is a glitch or a recalibration.
const MAX_INNOVATION_PERCENT: f64 = 1.25;
/// A jump that lasts this long is a recalibration.
const JUMP_TIMEOUT: Duration = Duration::from_secs(30);
/// The same if every reading so far was 0%, which a faulty sensor explains better than a faulty jump.
const ZERO_START_JUMP_TIMEOUT: Duration = Duration::from_secs(2);
/// A jump to this level or below is a sensor that reads 0%, however long it lasts.
const MAX_ZERO_READING_PERCENT: f64 = MAX_CHARGE_OFFSET_PERCENT;
/// The estimate is unreliable once the battery has moved this far without a usable reading, or the
/// level has changed by the second distance without a change of the reading.
const MAX_UNCONFIRMED_TRAVEL_PERCENT: f64 = 20.0;
const MAX_UNCONFIRMED_CHANGE_PERCENT: f64 = 1.5;
/// An energy register whose step is more than this share of the capacity would make the estimate jump.
const MAX_ENERGY_STEP_SHARE: f64 = 5e-5;
/// Energy registers that keep their values for longer, and for more than two steps of energy, have stalled.
const MAX_REFRESH_PERIOD: Duration = Duration::from_secs(4);
/// Twice the disagreement with the power that commissioning accepts of the registers.
const MAX_REGISTER_ERROR: f64 = 0.2;
const MIN_ERROR_PERCENT: f64 = 0.015;
const ERROR_PER_STEP: f64 = 0.1;
/// After a longer gap between readings, the estimate restarts from the reading.
const MAX_READING_GAP: Duration = Duration::from_secs(10);

/// The movement of the level since the accepted reading last changed.
#[derive(Default)]
struct UnconfirmedChange {
    /// The least rise from an earlier level and the least fall from one, at any efficiency.
    rise_percent: f64,
    fall_percent: f64,
    /// The level by the meter alone, at the assumed efficiency, minus the estimate.
    drift_percent: f64,
}

impl UnconfirmedChange {
    /// Energy in the opposite direction counts at the efficiency at which it cancels the most. The error of the
    /// assumed efficiency would otherwise accumulate in a battery that cycles within one step of its reading.
    fn add_change(&mut self, change_percent: f64) {
        let (rise, fall) = (change_percent.max(0.0), (-change_percent).max(0.0));
        let assumed_efficiency = ONE_WAY_EFFICIENCY.powi(2);
        let max_fall = fall * assumed_efficiency / MIN_ROUND_TRIP_EFFICIENCY;
        self.rise_percent = (self.rise_percent + rise - max_fall).max(0.0);
        self.fall_percent = (self.fall_percent + fall - rise / assumed_efficiency).max(0.0);
    }
}

/// The time for which both energy registers have kept their values.
#[derive(Default)]
struct RegisterStall {
    duration: Duration,
    /// The integral of the power's magnitude.
    throughput_wh: f64,
    /// The part of the power's integral that the estimate does not include yet.
    pending_wh: f64,
}

/// Compares the discharged and the charged energy of the registers with the integrals of the power, since the
/// accepted charge reading last changed.
#[derive(Default)]
struct RegisterCheck {
    counts_wh: [f64; 2],
    integrals_wh: [f64; 2],
    /// Whether the registers have disagreed, as exchanged or misscaled ones do. The power then replaces them.
    has_failed: bool,
}

impl RegisterCheck {
    fn start_window(&mut self) {
        (self.counts_wh, self.integrals_wh) = Default::default();
    }

    /// Returns `counts_wh`, or at a disagreement the energies that correct the window to the integrals.
    fn correct_counts(
        &mut self,
        counts_wh: [f64; 2],
        integrals_wh: [f64; 2],
        nameplate: &Nameplate,
    ) -> [f64; 2] {
        let lag_wh = get_rating(nameplate) * MAX_REFRESH_PERIOD.as_secs_f64() / 3600.0;
        let mut corrected_wh = counts_wh;
        for index in 0..2 {
            self.counts_wh[index] += counts_wh[index];
            self.integrals_wh[index] += integrals_wh[index];
            let (count_wh, integral_wh) = (self.counts_wh[index], self.integrals_wh[index]);
            corrected_wh[index] += integral_wh - count_wh;
            self.has_failed |=
                (integral_wh - count_wh).abs() > lag_wh + MAX_REGISTER_ERROR * integral_wh;
        }
        if self.has_failed {
            self.start_window();
            corrected_wh
        } else {
            counts_wh
        }
    }
}

pub(crate) struct ChargeFilter {
    level_percent: f64,
    step_percent: f64,
    /// The newest charge reading that was not rejected as a jump, and its time.
    accepted_percent: f64,
    accepted_at: Instant,
    started_at: Instant,
    /// Distance moved since the last accepted reading.
    unconfirmed_travel_percent: f64,
    unconfirmed_change: UnconfirmedChange,
    stall: RegisterStall,
    register_check: RegisterCheck,
    has_seen_step: bool,
    is_zero_trusted: bool,
    previous: BatteryReading,
    previous_at: Instant,
}

impl ChargeFilter {
    pub(crate) fn new(now: Instant, reading: BatteryReading) -> Self {
        Self {
            level_percent: reading.charge.get_percent(),
            step_percent: MAX_STEP_PERCENT,
            accepted_percent: reading.charge.get_percent(),
            accepted_at: now,
            started_at: now,
            unconfirmed_travel_percent: 0.0,
            unconfirmed_change: UnconfirmedChange::default(),
            stall: RegisterStall::default(),
            register_check: RegisterCheck::default(),
            has_seen_step: false,
            is_zero_trusted: false,
            previous: reading,
            previous_at: now,
        }
    }

    pub(crate) fn get_level_percent(&self) -> f64 {
        self.level_percent
    }

    /// Narrows the charge range of `limits` by the error that the estimate may have toward each end.
    pub(crate) fn narrow_limits(&self, limits: &mut OwnerLimits) {
        let step = f64::from(self.has_seen_step) * self.step_percent;
        // Within one step, the error is from the time between polls and the assumed efficiency.
        let error = MIN_ERROR_PERCENT + ERROR_PER_STEP * step;
        let drift = self.unconfirmed_change.drift_percent;
        // A device may round down or up instead of to the nearest step. It enforces 0% and 100% itself.
        let compute_rounding = |is_owner_limit: bool| f64::from(is_owner_limit) * step / 2.0;
        limits.min_charge_percent +=
            error.max(-drift) + compute_rounding(limits.min_charge_percent > 0.0);
        limits.max_charge_percent -=
            error.max(drift) + compute_rounding(limits.max_charge_percent < 100.0);
    }

    pub(crate) fn is_reliable(&self) -> bool {
        let change = &self.unconfirmed_change;
        self.unconfirmed_travel_percent < MAX_UNCONFIRMED_TRAVEL_PERCENT
            && change.rise_percent.max(change.fall_percent) < MAX_UNCONFIRMED_CHANGE_PERCENT
    }

    /// False until the reading has changed once. Until then the estimate may be off by half a point.
    pub(crate) fn is_precise(&self) -> bool {
        self.has_seen_step
    }

    /// Whether the level rests only on readings of 0%, which a faulty sensor gives too.
    pub(crate) fn is_suspect(&self) -> bool {
        self.has_only_read_zero() && !self.is_zero_trusted
    }

    /// Accepts a reading of 0%, so that a new fleet balances at full power from its first setpoint.
    pub(crate) fn trust_zero(&mut self) {
        self.is_zero_trusted = true;
    }

    fn has_only_read_zero(&self) -> bool {
        !self.has_seen_step && self.accepted_percent <= MAX_ZERO_READING_PERCENT
    }

    pub(crate) fn handle_reading(
        &mut self,
        now: Instant,
        reading: BatteryReading,
        nameplate: &Nameplate,
    ) {
        let elapsed = now - self.previous_at;
        let change_percent = self.measure_change_percent(elapsed, &reading, nameplate);
        self.level_percent += change_percent;
        let previous_power = self.previous.power;
        (self.previous, self.previous_at) = (reading, now);

        let percent = reading.charge.get_percent();
        let is_jump = (percent - self.level_percent).abs() > MAX_INNOVATION_PERCENT;
        // The first reading may itself be the glitch, so a young estimate is trusted only briefly.
        let jump_timeout = if self.has_only_read_zero() {
            ZERO_START_JUMP_TIMEOUT
        } else {
            JUMP_TIMEOUT
        }
        .min(self.accepted_at - self.started_at);
        let is_recalibrated =
            is_jump && percent > MAX_ZERO_READING_PERCENT && now - self.accepted_at > jump_timeout;
        if elapsed > MAX_READING_GAP || is_recalibrated {
            *self = Self::new(now, reading);
        } else if is_jump {
            self.unconfirmed_travel_percent += change_percent.abs();
        } else {
            self.unconfirmed_travel_percent = 0.0;
            // Standby consumption passes the meter, but not the cells.
            let is_standby = [previous_power, reading.power]
                .iter()
                .all(|power| (power.0 as f64).abs() <= MAX_STANDBY_SHARE * get_rating(nameplate));
            if !is_standby {
                self.unconfirmed_change.add_change(change_percent);
            }
            self.correct_level(percent, change_percent, is_standby);
            self.accepted_at = now;
        }
    }

    /// Moves the estimate to the nearest level that is consistent with the reading `percent`.
    fn correct_level(&mut self, percent: f64, change_percent: f64, is_standby: bool) {
        let difference = percent - self.accepted_percent;
        self.accepted_percent = percent;
        let has_changed = difference.abs() > 1e-6;
        if has_changed {
            self.register_check.start_window();
            (self.unconfirmed_change, self.has_seen_step) = (UnconfirmedChange::default(), true);
            // A difference that the movement since the previous poll does not explain is one step.
            let is_single_step = difference.abs() > 1.5 * change_percent.abs();
            self.step_percent = difference.abs().min(if is_single_step {
                MAX_STEP_PERCENT
            } else {
                self.step_percent
            });
            // The level crossed the near edge of the reading's interval since the previous poll.
            let edge = percent - (self.step_percent / 2.0).copysign(difference);
            let far_end = edge + change_percent.abs().copysign(difference);
            self.level_percent = self
                .level_percent
                .max(edge.min(far_end))
                .min(edge.max(far_end));
        }
        let half_step = self.step_percent / 2.0;
        let level_percent = (self.level_percent.max(percent - half_step)).min(percent + half_step);
        if !has_changed && !is_standby {
            self.unconfirmed_change.drift_percent += self.level_percent - level_percent;
        }
        self.level_percent = level_percent;
    }

    /// Returns the change of the level since the previous reading. It comes from the meter registers,
    /// or from the metered power if a register is coarse, has stalled, reset, rolled over or glitched, or has
    /// disagreed with the power.
    fn measure_change_percent(
        &mut self,
        elapsed: Duration,
        reading: &BatteryReading,
        nameplate: &Nameplate,
    ) -> f64 {
        let hours = elapsed.as_secs_f64() / 3600.0;
        let rating = nameplate.get_rating().0 as f64;
        let step = reading.energy_step.0 as f64;
        let is_fine = !self.register_check.has_failed
            && step <= (MAX_ENERGY_STEP_SHARE * nameplate.capacity.0 as f64).max(1.0);
        let max_energy = rating * (hours + 1.0 / 3600.0) + step;
        let mut power = (reading.power.0 as f64).clamp(-rating, rating);
        let integrals_wh = [power, -power].map(|power| power.max(0.0) * hours);
        let has_stalled =
            self.stall.duration > MAX_REFRESH_PERIOD && self.stall.throughput_wh > 2.0 * step;
        if !is_fine
            || reading.discharged_energy != self.previous.discharged_energy
            || reading.charged_energy != self.previous.charged_energy
        {
            self.stall = RegisterStall::default();
        } else if !has_stalled && power != 0.0 {
            self.stall.duration += elapsed;
            self.stall.throughput_wh += power.abs() * hours;
            self.stall.pending_wh += power * hours;
        } else if hours > 0.0 {
            // The energy from the start of the stall is added gradually, so that it causes no jump.
            let extra_power = (self.stall.pending_wh / hours).clamp(-power.abs(), power.abs());
            self.stall.pending_wh -= extra_power * hours;
            power += extra_power;
        }
        let measure_energy = |register: Energy, previous: Energy, power: f64| {
            let energy = register.0 as f64 - previous.0 as f64;
            if is_fine && !has_stalled && (0.0..=max_energy).contains(&energy) {
                energy
            } else {
                power.max(0.0) * hours
            }
        };
        let discharged = measure_energy(
            reading.discharged_energy,
            self.previous.discharged_energy,
            power,
        );
        let charged = measure_energy(reading.charged_energy, self.previous.charged_energy, -power);
        let mut counts_wh = [discharged, charged];
        // A meter may not count its noise or its offset.
        if integrals_wh[0] + integrals_wh[1] > MAX_STANDBY_SHARE * rating * hours {
            counts_wh = (self.register_check).correct_counts(counts_wh, integrals_wh, nameplate);
        }
        let [discharged, charged] = counts_wh;
        100.0 * (charged * ONE_WAY_EFFICIENCY - discharged / ONE_WAY_EFFICIENCY)
            / nameplate.capacity.0.max(1) as f64
    }
}

#[cfg(test)]
mod tests;
