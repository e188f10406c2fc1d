//! The device side of a site: what its battery can deliver, and what to write so that it does.

use crate::charge_filter::ChargeFilter;
use crate::health::HealthMonitor;
use crate::limits::{OwnerLimits, OwnerLimitsError, PowerRange};
use crate::meter::MeterAligner;
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::inverter::{BatteryCondition, Cause, Derate, InverterProfile};
use nexbridge_types::{BatteryReading, Instant, Nameplate, Power};
use std::time::Duration;

/// A site whose newest reading is older than this leaves service. One poll may fail.
const READING_TIMEOUT: Duration = Duration::from_millis(2400);
/// A write never exceeds what the battery can sustain for this time, however old the offer is.
const WRITE_SUSTAIN_TIME_S: f64 = 2.5;

pub struct Device {
    nameplate: Nameplate,
    owner_limits: OwnerLimits,
    profile: Option<InverterProfile>,
    reading: Option<(Instant, BatteryReading)>,
    charge_filter: Option<ChargeFilter>,
    health: HealthMonitor,
    pub(crate) meter: MeterAligner,
    has_setpoint: bool,
    written: Power,
}

impl Device {
    pub(crate) fn new(nameplate: Nameplate) -> Self {
        Self {
            nameplate,
            owner_limits: OwnerLimits::default(),
            profile: None,
            reading: None,
            charge_filter: None,
            health: HealthMonitor::new(&nameplate),
            meter: MeterAligner::new(),
            has_setpoint: false,
            written: Power::ZERO,
        }
    }

    pub(crate) fn get_nameplate(&self) -> &Nameplate {
        &self.nameplate
    }

    /// Replaces the nameplate, and forgets what was learned about the previous battery.
    pub(crate) fn set_nameplate(&mut self, nameplate: Nameplate) {
        self.nameplate = nameplate;
        self.health = HealthMonitor::new(&nameplate);
    }

    /// Takes the result of commissioning, before [`Self::restore_limits`].
    pub fn set_profile(&mut self, profile: InverterProfile) {
        self.profile = Some(profile);
    }

    pub fn get_profile(&self) -> Option<InverterProfile> {
        self.profile
    }

    /// Returns what the next process is to pass to [`Self::restore_limits`].
    pub fn get_learned_limits(&self) -> LearnedLimits {
        self.health.get_learned_limits()
    }

    pub fn restore_limits(&mut self, limits: LearnedLimits) {
        self.health.restore_limits(limits);
    }

    /// Forgets the learned limits and the latch, after the owner has corrected the device.
    pub fn clear_latch(&mut self) {
        self.restore_limits(LearnedLimits::default());
    }

    pub(crate) fn set_owner_limits(&mut self, limits: OwnerLimits) -> Result<(), OwnerLimitsError> {
        limits.validate()?;
        self.owner_limits = limits;
        Ok(())
    }

    /// Takes the first result of a fleet that has never had a setpoint.
    pub(crate) fn handle_first_start(&mut self) {
        self.health.handle_first_start();
        if let Some(filter) = &mut self.charge_filter {
            filter.trust_zero();
        }
    }

    /// Takes the arrival of a setpoint, whose step the next write may overdrive.
    pub(crate) fn handle_setpoint(&mut self, _now: Instant) {
        self.has_setpoint = true;
    }

    /// Takes the fleet's tolerance and the power by which an offer may be rounded, both in W.
    pub(crate) fn set_fleet_scale(&mut self, tolerance: f64, offer_unit: f64) {
        self.health.set_fleet_scale(tolerance, offer_unit);
    }

    /// Takes one poll of the battery. `None` means that it does not answer.
    pub(crate) fn handle_reading(&mut self, now: Instant, reading: Option<BatteryReading>) {
        let Some(reading) = reading.filter(|reading| reading.charge.get_percent().is_finite())
        else {
            self.meter.cancel_poll();
            return self.health.clear_writes();
        };
        if !reading.is_operating || self.get_level_percent(now).is_none() {
            self.health.clear_writes();
        }
        let metered = reading.power.0 as f64;
        if reading.is_operating {
            (self.health).handle_metered_power(now, metered, reading.power_step.0 as f64);
        }
        match &mut self.charge_filter {
            Some(filter) => filter.handle_reading(now, reading, &self.nameplate),
            None => self.charge_filter = Some(ChargeFilter::new(now, reading)),
        }
        self.reading = Some((now, reading));
        (self.meter).handle_reading(now, metered, self.health.get_range());
    }

    /// Returns the setpoint that makes the battery deliver `assigned`, if one is to be written now.
    /// One always is if `is_renewal_due`. Call it after each reading and each change of the assignment,
    /// and at [`Self::get_next_write_time`].
    pub(crate) fn poll_write(
        &mut self,
        now: Instant,
        assigned: Power,
        is_renewal_due: bool,
    ) -> Option<Power> {
        let limits = self.compute_write_limits(now);
        if self.has_setpoint {
            self.health.detect_return(now);
        }
        let assigned = assigned.0 as f64;
        let requested = self.health.prepare_write(now, assigned, limits);
        self.meter.handle_write(now, limits.clamp(assigned));
        let power = Power(limits.clamp(requested * self.health.get_gain()) as i64);
        (std::mem::replace(&mut self.written, power) != power || is_renewal_due).then_some(power)
    }

    /// Returns when the device needs a write although its assignment is constant.
    pub(crate) fn get_next_write_time(&self) -> Option<Instant> {
        None
    }

    /// Returns when the battery is to be polled, if that is sooner than usual.
    pub(crate) fn get_next_poll_time(&self) -> Option<Instant> {
        let times = [
            self.health.get_next_poll_time(),
            self.meter.get_next_poll_time(),
        ];
        times.into_iter().flatten().min()
    }

    /// Returns the powers that the battery can deliver for `duration_s` from the charge `level`.
    pub(crate) fn compute_offer_range(&self, level: f64, duration_s: f64) -> PowerRange {
        let limits = (self.owner_limits).compute_power_range(&self.nameplate, level, duration_s);
        self.health.get_range().clamp_range(limits)
    }

    /// Returns the power that the battery is known to deliver for the assignment `assigned`.
    pub(crate) fn predict_power(&self, now: Instant, assigned: f64) -> f64 {
        // A battery that does not operate or answer delivers 0 W, even if it was stuck at another power.
        if self.get_level_percent(now).is_none() {
            return 0.0;
        }
        (self.health.get_range()).clamp(self.compute_write_limits(now).clamp(assigned))
    }

    fn compute_write_limits(&self, now: Instant) -> PowerRange {
        self.get_level_percent(now)
            .map_or(PowerRange::from_point(0.0), |level| {
                self.owner_limits
                    .compute_power_range(&self.nameplate, level, WRITE_SUSTAIN_TIME_S)
            })
    }

    pub(crate) fn get_fresh_reading(&self, now: Instant) -> Option<BatteryReading> {
        let (time, reading) = self.reading?;
        (now - time <= READING_TIMEOUT).then_some(reading)
    }

    /// Returns the estimate of the offset level while the battery answers and operates.
    pub(crate) fn get_level_percent(&self, now: Instant) -> Option<f64> {
        let filter = self.charge_filter.as_ref()?;
        self.get_fresh_reading(now)?
            .is_operating
            .then(|| filter.get_level_percent())
    }

    /// Whether the level rests only on readings of 0%, which a faulty sensor gives too.
    pub(crate) fn is_level_suspect(&self) -> bool {
        (self.charge_filter.as_ref()).is_some_and(ChargeFilter::is_suspect)
    }

    /// False while the level may be off by half a step of a coarse reading.
    pub(crate) fn is_level_precise(&self) -> bool {
        (self.charge_filter.as_ref()).is_some_and(ChargeFilter::is_precise)
    }

    /// False once the site has lost track of its charge.
    pub(crate) fn is_level_reliable(&self) -> bool {
        (self.charge_filter.as_ref()).is_none_or(ChargeFilter::is_reliable)
    }

    /// Whether the battery follows its setpoint in neither direction.
    pub(crate) fn is_stuck(&self) -> bool {
        self.health.is_stuck()
    }

    /// Returns what keeps the site from offering its enrolled ratings, for its owner.
    pub fn get_condition(&self, now: Instant) -> BatteryCondition {
        let cause = match self.get_fresh_reading(now) {
            None => Cause::NoReading,
            Some(reading) if !reading.is_operating => Cause::NotOperating,
            Some(_) if self.is_stuck() => Cause::IgnoresSetpoint,
            Some(_) if !self.is_level_reliable() => Cause::UnreliableCharge,
            Some(_) => {
                let build_derate = |limit_w: Option<Power>| {
                    let cause = Cause::HiddenLimit;
                    limit_w.map(|_| Derate { limit_w, cause })
                };
                let limits = self.get_learned_limits();
                return BatteryCondition::InService {
                    charge_derate: build_derate(limits.max_charge_w),
                    discharge_derate: build_derate(limits.max_discharge_w),
                };
            }
        };
        BatteryCondition::OutOfService { cause }
    }
}
