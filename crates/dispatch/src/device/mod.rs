//! The device side of a site: what its battery can deliver, and what to write so that it does.

mod condition;
mod direction;
mod envelope;
mod estimator;
mod freeze;
mod overdrive;
mod pulse_timer;
mod ramp;
mod shaper;
#[cfg(test)]
mod tests;
mod uncontrolled;

use crate::charge_filter::ChargeFilter;
use crate::limits::{OwnerLimits, OwnerLimitsError, PowerRange, get_rating};
use crate::meter::MeterAligner;
use direction::DirectionMonitor;
use estimator::Estimator;
use freeze::{FreezeDetector, PowerValidity};
use nexbridge_types::battery::{LearnedLimits, MAX_RENEWAL_INTERVAL, RevertWindow, TimerTolerance};
use nexbridge_types::inverter::{Cause, InverterProfile};
use nexbridge_types::{BatteryReading, Instant, Nameplate, Power};
use overdrive::{Overdrive, Step};
use ramp::RampModel;
use shaper::StepShaper;
use std::collections::VecDeque;
use std::time::Duration;
use uncontrolled::UncontrolledPower;

/// A site whose newest reading is older than this and two request cycles leaves service. One poll may fail.
pub const READING_TIMEOUT: Duration = Duration::from_millis(2400);
/// So does one whose poll fails again this long after a failure. The battery has fallen silent before the first
/// failure, so its inverter reverts about when the result of the next offer applies.
const SILENCE_CONFIRMATION_TIME: Duration = Duration::from_millis(500);
/// A write that is this close to the earliest expiry of the revert timer may reach the device after it.
const REVERT_MARGIN: Duration = Duration::from_millis(100);
/// A write never exceeds what the battery can sustain for this time and the inverter's time to stop,
/// however old the offer is.
const WRITE_SUSTAIN_TIME_S: f64 = 2.5;
/// A step within this share of the power is within the tolerance without overdrive.
const MIN_OVERDRIVE_STEP_SHARE: f64 = 0.005;
/// The device's own write interval is the shortest of this many. The others include the host's load.
const WRITE_INTERVAL_COUNT: usize = 8;

/// Returns the time for which `reading` counts as current.
fn compute_reading_timeout(reading: &BatteryReading) -> Duration {
    READING_TIMEOUT + 2 * reading.request_cycle
}

/// The latest write.
#[derive(Clone, Copy, Default)]
struct Write {
    time: Instant,
    assigned: Power,
    setpoint: Power,
    /// The part of `setpoint` that overdrive adds or that the shaper withholds.
    extra: f64,
}

pub struct Device {
    nameplate: Nameplate,
    owner_limits: OwnerLimits,
    profile: Option<InverterProfile>,
    reading: Option<(Instant, BatteryReading)>,
    /// The time of the first poll that has failed since then.
    failed_at: Option<Instant>,
    /// Whether a poll has failed again, at least `SILENCE_CONFIRMATION_TIME` later.
    is_silent: bool,
    charge_filter: Option<ChargeFilter>,
    estimator: Estimator,
    /// `None` unless commissioning found a first-order lag.
    overdrive: Option<Overdrive>,
    /// `None` unless commissioning found a second-order lag or an overshoot.
    shaper: Option<StepShaper>,
    /// `None` unless commissioning found a ramp limit.
    ramp: Option<RampModel>,
    pub(crate) meter: MeterAligner,
    /// The powers that a write may ask for under a cap or in a zone, with its overdrive or its probe.
    pub(crate) permitted_range: PowerRange,
    /// The powers that the site's zones leave to its offers.
    pub(crate) zone_range: PowerRange,
    /// The power by which an offer may be rounded.
    offer_unit: f64,
    written: Write,
    /// Those of the newest readings.
    write_intervals: VecDeque<Duration>,
    /// Whether the next write follows a new setpoint of the fleet.
    is_step_due: bool,
    /// Whether the site has restarted, and has had no assignment other than 0 W since.
    is_resuming: bool,
    /// Whether a reading has changed the estimates by so much that the write cannot wait for a renewal.
    is_correction_due: bool,
    is_stopped: bool,
    is_drained: bool,
    uncontrolled: Option<UncontrolledPower>,
    /// The magnitude of the power when the battery became available, until it falls toward the setpoint of 0 W.
    inherited_power: Option<f64>,
    /// The first of the consecutive idle readings.
    idle_since: Option<Instant>,
    freeze_detector: FreezeDetector,
    direction_monitor: DirectionMonitor,
}

impl Device {
    pub(crate) fn new(nameplate: Nameplate) -> Self {
        Self {
            nameplate,
            owner_limits: OwnerLimits::default(),
            profile: None,
            reading: None,
            failed_at: None,
            is_silent: false,
            charge_filter: None,
            estimator: Estimator::new(&nameplate, None),
            overdrive: None,
            shaper: None,
            ramp: None,
            meter: MeterAligner::new(None),
            permitted_range: PowerRange::UNBOUNDED,
            zone_range: PowerRange::UNBOUNDED,
            offer_unit: 1.0,
            written: Write::default(),
            write_intervals: VecDeque::new(),
            is_step_due: false,
            is_resuming: false,
            is_correction_due: false,
            is_stopped: false,
            is_drained: false,
            uncontrolled: None,
            inherited_power: None,
            idle_since: None,
            freeze_detector: FreezeDetector::default(),
            direction_monitor: DirectionMonitor::default(),
        }
    }

    pub(crate) fn get_nameplate(&self) -> &Nameplate {
        &self.nameplate
    }

    /// Replaces the nameplate, and forgets what was learned about the previous battery, except a latch.
    pub(crate) fn set_nameplate(&mut self, nameplate: Nameplate) {
        let latch = self.get_learned_limits().latch;
        self.nameplate = nameplate;
        self.clear_latch();
        self.restore_limits(LearnedLimits {
            latch,
            ..LearnedLimits::default()
        });
    }

    /// Takes the result of commissioning, before [`Self::restore_limits`]. Panics unless it is valid.
    pub fn set_profile(&mut self, profile: InverterProfile) {
        assert!(profile.is_valid(), "invalid profile: {profile:?}");
        self.profile = Some(profile);
        self.estimator = Estimator::new(&self.nameplate, self.profile);
        self.overdrive = Overdrive::from_profile(&profile);
        self.shaper = StepShaper::from_profile(&profile);
        self.ramp = RampModel::from_profile(&profile);
        self.meter = MeterAligner::new(self.profile);
    }

    pub fn get_profile(&self) -> Option<InverterProfile> {
        self.profile
    }

    /// Returns what the next process is to pass to [`Self::restore_limits`].
    pub fn get_learned_limits(&self) -> LearnedLimits {
        LearnedLimits {
            confirmed_wiring: self.direction_monitor.confirmed_wiring,
            ..self.estimator.get_learned_limits()
        }
    }

    pub fn restore_limits(&mut self, limits: LearnedLimits) {
        self.estimator.restore_limits(limits);
        self.direction_monitor.confirmed_wiring = limits.confirmed_wiring;
    }

    /// Forgets the learned limits and the latch, after the owner has corrected the device.
    pub fn clear_latch(&mut self) {
        self.direction_monitor = DirectionMonitor::default();
        self.reset_estimator();
    }

    fn reset_estimator(&mut self) {
        self.estimator = Estimator::new(&self.nameplate, self.profile);
        // The next write then starts a new envelope.
        self.written.time = Instant::default();
    }

    pub(crate) fn set_owner_limits(&mut self, limits: OwnerLimits) -> Result<(), OwnerLimitsError> {
        limits.validate()?;
        self.owner_limits = limits;
        Ok(())
    }

    /// Takes the first result of a fleet that has never had a setpoint.
    pub(crate) fn handle_first_start(&mut self) {
        if let Some(filter) = &mut self.charge_filter {
            filter.trust_zero();
        }
    }

    /// Disables overdrive until the first assignment other than 0 W. That step may restore an unchanged command, whose range
    /// binds the power from 3 s after the fault, and a pulse that ends 2 ms late exceeds it by the tolerance.
    pub(crate) fn handle_restart(&mut self) {
        self.is_resuming = true;
    }

    /// Takes the arrival of a setpoint, whose step the next write may overdrive.
    pub(crate) fn handle_setpoint(&mut self, _now: Instant) {
        (self.is_step_due, self.is_stopped) = (true, false);
    }

    /// Takes the time by which the site usually hears a setpoint after its neighbors, which its pulses make up for.
    pub fn set_flood_delay(&mut self, delay_s: f64) {
        if let Some(overdrive) = &mut self.overdrive {
            overdrive.flood_delay_s = delay_s;
        }
    }

    /// Makes every write 0 W, without a probe, until the next setpoint. Only an offset beyond `permitted_range` is corrected.
    pub(crate) fn handle_stop(&mut self) {
        self.is_stopped = true;
    }

    /// Takes the power by which an offer may be rounded, in W.
    pub(crate) fn set_offer_unit(&mut self, offer_unit: f64) {
        self.offer_unit = offer_unit;
    }

    /// Takes one poll of the battery. `None` means that it does not answer.
    pub(crate) fn handle_reading(&mut self, now: Instant, reading: Option<BatteryReading>) {
        let reading = reading.filter(|reading| reading.charge.get_percent().is_finite());
        let reading = reading.and_then(|reading| self.remove_stale_power(now, reading));
        let metered = reading.map(|reading| reading.power.0 as f64);
        if let Some(reading) = reading {
            self.write_intervals.push_front(reading.write_interval);
            self.write_intervals.truncate(WRITE_INTERVAL_COUNT);
        }
        if let Some(overdrive) = &mut self.overdrive {
            let setpoint = metered.map(|power| self.estimator.invert_power(power));
            let sampled_at = now - reading.map_or(Duration::ZERO, |reading| reading.latency);
            overdrive.handle_reading(sampled_at, setpoint, self.estimator.get_margin() / 3.0);
        }
        // A write that was unusually late leaves a gap at the device, although the site made none. The driver
        // gives a slow device a watchdog that covers twice its usual interval.
        let lateness = reading.map_or(Duration::ZERO, |reading| {
            reading
                .write_interval
                .saturating_sub(2 * self.get_write_interval())
        });
        let is_continuous = self.get_level_percent(now).is_some()
            && now - self.written.time <= self.get_max_write_gap()
            && MAX_RENEWAL_INTERVAL + lateness <= self.get_max_write_gap();
        // The power of a drained battery says nothing about its response to a setpoint.
        let is_observed = is_continuous && (!self.is_drained || self.is_stuck());
        match reading.filter(|reading| reading.is_operating && is_observed) {
            Some(reading) => {
                let limits = self.compute_write_limits(now);
                self.is_correction_due |= self.estimator.handle_reading(now, &reading, limits);
            }
            None => self.interrupt_estimator(now, metered.unwrap_or(0.0)),
        }
        if let Some(overdrive) = &mut self.overdrive
            && (self.is_correction_due || !is_continuous)
        {
            overdrive.discard_extension();
        }
        let Some((reading, metered)) = reading.zip(metered) else {
            self.is_silent = now >= *self.failed_at.get_or_insert(now) + SILENCE_CONFIRMATION_TIME;
            return self.meter.cancel_poll();
        };
        if reading.is_operating
            && self
                .reading
                .is_some_and(|(_, previous)| !previous.is_operating)
        {
            self.estimator.handle_return(now);
        }
        self.update_inherited_power(now, &reading);
        (self.failed_at, self.is_silent) = (None, false);
        match &mut self.charge_filter {
            Some(filter) => filter.handle_reading(now, reading, &self.nameplate),
            None => self.charge_filter = Some(ChargeFilter::new(now, reading)),
        }
        self.reading = Some((now, reading));
        self.idle_since = self.is_idle(now).then(|| self.idle_since.unwrap_or(now));
        self.check_direction(now, &reading);
        self.update_uncontrolled_power(now, &reading);
        if let Some(ramp) = &mut self.ramp {
            ramp.handle_reading(now, metered);
        }
        (self.meter).handle_reading(
            now,
            metered,
            self.estimator.get_range(),
            self.estimator.get_noise(),
        );
    }

    /// Latches the battery off if its level moves against its power, until unmetered charging explains that.
    fn check_direction(&mut self, now: Instant, reading: &BatteryReading) {
        let latch = Some(Cause::LevelMovesAgainstPower);
        if (self.direction_monitor).detect_unmetered_charging(now, reading, &self.nameplate)
            && self.get_learned_limits().latch == latch
        {
            self.reset_estimator();
        }
        // The power of a battery that ignores its setpoint may be a frozen value.
        if reading.is_operating
            && !self.is_drained
            && !self.is_stuck()
            && (self.direction_monitor).handle_reading(now, reading, &self.nameplate)
        {
            self.restore_limits(LearnedLimits {
                latch,
                ..LearnedLimits::default()
            });
        }
    }

    /// Returns `reading`, the same with 0 W if its power is unconfirmed, or `None` if it is frozen.
    fn remove_stale_power(
        &mut self,
        now: Instant,
        reading: BatteryReading,
    ) -> Option<BatteryReading> {
        let max_offset = InverterProfile::MAX_OFFSET_SHARE * get_rating(&self.nameplate);
        let is_idle =
            self.is_idle_reading(&reading) || (reading.power.0 as f64).abs() <= max_offset;
        let expectation = (self.written.setpoint, is_idle);
        (self.freeze_detector).handle_reading(now, reading, expectation, self.nameplate.capacity);
        let power = match self.freeze_detector.get_validity() {
            PowerValidity::Current => reading.power,
            PowerValidity::Unconfirmed => Power::ZERO,
            PowerValidity::Frozen => return None,
        };
        Some(BatteryReading { power, ..reading })
    }

    /// Whether the power of the newest reading is taken for an old value.
    pub fn is_power_stale(&self) -> bool {
        self.freeze_detector.get_validity() != PowerValidity::Current
    }

    fn interrupt_estimator(&mut self, now: Instant, metered: f64) {
        (self.estimator).handle_interruption(now, self.written.setpoint.0 as f64, metered);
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
        let (previous, limits) = (self.written, self.compute_write_limits(now));
        let is_step = std::mem::take(&mut self.is_step_due);
        // The estimates change slightly with every reading, which alone is not worth a write.
        let is_review_due = std::mem::take(&mut self.is_correction_due)
            || assigned != previous.assigned
            || self.is_write_provisional()
            || limits.clamp(previous.setpoint.0 as f64) != previous.setpoint.0 as f64
            || self.get_next_write_time().is_some_and(|time| time <= now);
        if !is_review_due && !is_renewal_due {
            return None;
        }
        if now - previous.time > self.get_max_write_gap() {
            self.interrupt_estimator(
                now,
                self.reading
                    .map_or(0.0, |(_, reading)| reading.power.0 as f64),
            );
        }
        let limits = limits.clamp_range(self.compute_permitted_setpoints());
        let steady = limits.clamp(if self.is_drained {
            self.estimator.invert_power(0.0)
        } else {
            (self.estimator).compute_setpoint(now, assigned.0 as f64, self.offer_unit)
        });
        let pulse_limits = limits.clamp_range(self.estimator.get_range());
        let write_interval = self.get_write_interval();
        if is_step {
            self.start_step(now, steady, pulse_limits);
        }
        self.is_resuming &= assigned == Power::ZERO;
        let extra = (self.overdrive.as_mut()).map_or(0.0, |overdrive| {
            overdrive.poll_extra(now, steady, pulse_limits, write_interval)
        }) + (self.shaper.as_mut()).map_or(0.0, |shaper| shaper.poll_extra(now));
        // Truncation keeps the setpoint within the limits.
        let setpoint = Power(limits.clamp((steady + extra).round()) as i64);
        let power = self.predict_power(now, assigned.0 as f64);
        self.meter.handle_write(now, power);
        if let Some(ramp) = &mut self.ramp {
            ramp.handle_write(now, power);
        }
        self.written.assigned = assigned;
        if setpoint == previous.setpoint && !is_renewal_due {
            return None;
        }
        (self.estimator).handle_write(now, previous.setpoint.0 as f64, setpoint.0 as f64);
        self.written = Write {
            time: now,
            assigned,
            setpoint,
            extra: setpoint.0 as f64 - steady,
        };
        Some(setpoint)
    }

    /// A battery that has briefly ignored its setpoints can leave a wrong gain, so the commissioned one binds too.
    fn compute_permitted_setpoints(&self) -> PowerRange {
        let range = self.permitted_range;
        let learned = range.map(|power| self.estimator.invert_power(power));
        self.profile.map_or(learned, |profile| {
            (range.map(|power| (power - profile.offset_w) / profile.gain)).clamp_range(learned)
        })
    }

    fn start_step(&mut self, now: Instant, setpoint: f64, limits: PowerRange) {
        let step = Step {
            from: self.written.setpoint.0 as f64 - self.written.extra,
            to: setpoint,
        };
        let min_size = (MIN_OVERDRIVE_STEP_SHARE * setpoint.abs()).max(self.estimator.get_margin());
        if (step.to - step.from).abs() <= min_size || self.estimator.is_stuck() {
            return;
        }
        let write_interval = self.get_write_interval();
        if let Some(overdrive) = self.overdrive.as_mut().filter(|_| !self.is_resuming) {
            overdrive.start_step(step);
        }
        if let Some(shaper) = &mut self.shaper {
            shaper.start_step(now, step, limits, write_interval);
        }
    }

    /// Takes a time at which the newest setpoint is no longer waiting in the driver.
    pub fn handle_write_sent(&mut self, now: Instant) {
        if let Some(overdrive) = &mut self.overdrive {
            overdrive.handle_write_sent(now);
        }
        if let Some(shaper) = &mut self.shaper {
            shaper.handle_write_sent(now);
        }
    }

    /// Whether the newest setpoint depends on the time at which the driver sends it.
    pub(crate) fn is_write_provisional(&self) -> bool {
        (self.overdrive.as_ref()).is_some_and(Overdrive::is_write_unsent)
    }

    /// Returns when the device needs a write although its assignment is constant.
    pub(crate) fn get_next_write_time(&self) -> Option<Instant> {
        (self.overdrive.as_ref().and_then(Overdrive::get_end_time))
            .or(self.shaper.as_ref().and_then(StepShaper::get_end_time))
    }

    /// Returns when the battery is to be polled, if that is sooner than usual.
    pub(crate) fn get_next_poll_time(&self) -> Option<Instant> {
        let times = [
            self.estimator.get_next_poll_time(),
            self.overdrive.as_ref().and_then(Overdrive::get_poll_time),
            self.meter.get_next_poll_time(),
            (self.failed_at.filter(|_| !self.is_silent))
                .map(|time| time + SILENCE_CONFIRMATION_TIME),
        ];
        times.into_iter().flatten().min()
    }

    pub(crate) fn get_owner_limits(&self) -> OwnerLimits {
        self.owner_limits
    }

    /// Returns the powers that the battery can deliver for `duration_s` from the charge `level`.
    pub(crate) fn compute_offer_range(&self, level: f64, duration_s: f64) -> PowerRange {
        (self.estimator)
            .compute_power_range(self.compute_limits(level, duration_s))
            .clamp_range(self.zone_range)
    }

    /// Returns the power that the battery is known to deliver for the assignment `assigned`.
    pub(crate) fn predict_power(&self, now: Instant, assigned: f64) -> f64 {
        if let Some(power) = self.get_uncontrolled_power(now) {
            return power;
        }
        // A battery that does not answer counts as 0 W, even if it was stuck at another power.
        if self.get_level_percent(now).is_none() {
            return 0.0;
        }
        (self
            .estimator
            .compute_power_range(self.compute_write_limits(now)))
        .clamp(assigned)
    }

    fn compute_write_limits(&self, now: Instant) -> PowerRange {
        let is_latched = self.get_learned_limits().latch.is_some();
        let Some(level) = self.get_level_percent(now).filter(|_| !is_latched) else {
            return PowerRange::from_point(0.0);
        };
        let limits = self.compute_limits(level, 0.0);
        if !self.is_stopped {
            return limits;
        }
        // A cable's limit may have no room for the commissioned offset.
        let setpoint = self.profile.map_or(0.0, |profile| {
            (self.permitted_range.clamp(profile.offset_w) - profile.offset_w) / profile.gain
        });
        PowerRange::from_point(limits.clamp(setpoint))
    }

    /// Returns the setpoints within the ratings, the device's reported limits and the owner's, that the
    /// battery can sustain for `duration_s` and until it has stopped.
    fn compute_limits(&self, level: f64, duration_s: f64) -> PowerRange {
        let stop_time_s = self.profile.map_or(0.0, |profile| {
            let ramp_time_s =
                (profile.ramp_w_per_s).map_or(0.0, |rate| get_rating(&self.nameplate) / rate);
            profile.delay_s + ramp_time_s / 2.0
        });
        let mut nameplate = self.nameplate;
        if let Some((_, reading)) = self.reading {
            let lower_rating = |rating: Power, limit: Option<Power>| {
                limit.map_or(rating, |limit| limit.min(rating))
            };
            nameplate.max_charge = lower_rating(nameplate.max_charge, reading.max_charge);
            nameplate.max_discharge = lower_rating(nameplate.max_discharge, reading.max_discharge);
        }
        let duration_s = duration_s.max(WRITE_SUSTAIN_TIME_S + stop_time_s);
        (self.narrow_owner_limits()).compute_power_range(&nameplate, level, duration_s)
    }

    /// Reserves the error of the charge estimate. The largest offset alone would let the true level pass a limit.
    fn narrow_owner_limits(&self) -> OwnerLimits {
        let mut limits = self.owner_limits;
        if let Some(filter) = &self.charge_filter {
            filter.narrow_limits(&mut limits);
        }
        limits
    }

    pub(crate) fn get_fresh_reading(&self, now: Instant) -> Option<BatteryReading> {
        let (time, reading) = self.reading?;
        (now - time <= compute_reading_timeout(&reading) && !self.is_silent).then_some(reading)
    }

    /// Returns the share of the enrolled capacity that the device reports, which is at most 1.
    pub(crate) fn compute_capacity_share(&self, now: Instant) -> f64 {
        (self
            .get_fresh_reading(now)
            .and_then(|reading| reading.capacity))
        .filter(|capacity| (1..self.nameplate.capacity.0).contains(&capacity.0))
        .map_or(1.0, |capacity| {
            capacity.0 as f64 / self.nameplate.capacity.0 as f64
        })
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

    /// Returns the standard deviation of a reading in W.
    pub(crate) fn get_noise(&self) -> f64 {
        self.estimator.get_noise()
    }

    /// Returns the mean delay from a write to the power, or zero without a profile.
    pub(crate) fn get_delay(&self) -> Duration {
        Duration::from_secs_f64(self.profile.map_or(0.0, |profile| profile.delay_s))
    }

    /// Returns the time for which the device holds one setpoint before it can take the next.
    pub(crate) fn get_write_interval(&self) -> Duration {
        (self.write_intervals.iter().min().copied()).unwrap_or_default()
    }

    /// Returns the inverter's ramp limit in W/s, which is infinite unless commissioning found one.
    pub(crate) fn get_ramp_rate(&self) -> f64 {
        (self.profile.and_then(|profile| profile.ramp_w_per_s)).unwrap_or(f64::INFINITY)
    }

    /// Returns when the inverter starts to return to 0 W after a write that no other one follows. `None` before the
    /// first reading, and if the device keeps no timeout. A timer that was not measured is taken to be exact.
    pub fn get_revert_window(&self) -> Option<RevertWindow> {
        let timeout = self.reading?.1.revert_timeout?;
        let tolerance = self.profile.and_then(|profile| profile.revert_timer);
        Some(
            tolerance
                .unwrap_or(TimerTolerance::EXACT)
                .compute_window(timeout),
        )
    }

    /// After a longer time between two writes, the inverter may have reverted to 0 W. A timeout that the site
    /// cannot set is taken to outlast two renewals too.
    fn get_max_write_gap(&self) -> Duration {
        let timeout = self.reading.and_then(|(_, reading)| reading.revert_timeout);
        let tolerance = InverterProfile::get_timer_tolerance(self.profile);
        let earliest = tolerance
            .compute_window(timeout.unwrap_or_default())
            .earliest;
        earliest.max(2 * MAX_RENEWAL_INTERVAL) - REVERT_MARGIN
    }

    /// Returns the time in which the inverter goes from its rating to 0 W, or zero without a profile.
    pub fn get_stop_time(&self) -> Duration {
        let ramp_time_s = get_rating(&self.nameplate) / self.get_ramp_rate();
        (Duration::try_from_secs_f64(ramp_time_s).unwrap_or(Duration::MAX))
            .saturating_add(self.get_delay())
    }

    /// Returns the powers that the inverter's ramp can reach within `duration` from `now`, if it has a limit.
    pub(crate) fn compute_reach(&self, now: Instant, duration: Duration) -> Option<PowerRange> {
        let power = self.ramp.as_ref()?.predict_power(now);
        Some(PowerRange::from_point(power).widen(self.get_ramp_rate() * duration.as_secs_f64()))
    }

    /// Whether the battery follows its setpoint in neither direction.
    pub(crate) fn is_stuck(&self) -> bool {
        self.estimator.is_stuck()
    }
}
