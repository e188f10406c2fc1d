//! Measures an inverter with steps of growing size, and checks that the controller can run it.
//!
//! The procedure sees only what a site sees: the readings and their times. The caller writes what
//! [`Commissioning::poll_write`] returns and polls at [`Commissioning::get_next_poll_time`], until
//! there is an outcome. The last write is 0 W. `journal/commissioning.md` has the alternatives.

mod acceptance;
mod analysis;
mod check;
mod energy;
mod lag;
mod plan;
mod step;
mod timer;

pub use check::{Check, CheckKind};

use crate::OwnerLimits;
use energy::EnergyCheck;
use nexbridge_types::battery::MAX_RENEWAL_INTERVAL;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{BatteryReading, Instant, Nameplate, Power};
use std::collections::VecDeque;
use std::time::Duration;
use step::{MAX_REFRESH_S, POLL_INTERVAL_S, Register, Sample, Step, estimate_noise};
use timer::{Progress, TimerTest, get_timeout};

/// A metered power above this multiple of the largest setpoint so far ends the test at once.
const ABORT_FACTOR: f64 = 3.0;
const MAX_STEP_DURATION_S: f64 = 300.0;
/// The test power is held at most this long for the sake of coarse energy registers.
const MAX_ENERGY_HOLD_S: f64 = 60.0;
/// The charge level confirms the sign at a step that delivers more than this share of its setpoint.
const MIN_SIGN_TEST_SHARE: f64 = 0.25;
/// The power of the timer's test is this multiple of the offset, and of the least difference that is no noise.
const MIN_HELD_THRESHOLD_COUNT: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
pub struct CommissionOptions {
    pub nameplate: Nameplate,
    pub owner_limits: OwnerLimits,
    /// The largest magnitude to write. The default is 20% of the larger rating. A test up to the rating
    /// also finds limits that the device does not report.
    pub test_power: Option<Power>,
}

enum Phase {
    /// Until the first reading.
    Starting,
    Stepping(Step),
    Reverting(InverterProfile, TimerTest),
    /// The energy registers catch up at 0 W.
    Ending(InverterProfile),
    Finished(Result<InverterProfile, Check>),
}

pub struct Commissioning {
    options: CommissionOptions,
    phase: Phase,
    phase_started_at: Instant,
    planned_setpoints: VecDeque<f64>,
    finished_steps: Vec<Step>,
    register: Register,
    energy: EnergyCheck,
    /// The newest reading and its time, and when its power last changed.
    reading: BatteryReading,
    read_at: Instant,
    changed_at: Option<Instant>,
    setpoint: Power,
    largest_setpoint_w: f64,
    write_at: Option<Instant>,
    checks: VecDeque<Check>,
}

impl Commissioning {
    pub fn new(now: Instant, options: CommissionOptions) -> Self {
        Self {
            options,
            phase: Phase::Starting,
            phase_started_at: now,
            planned_setpoints: VecDeque::new(),
            finished_steps: Vec::new(),
            register: Register {
                noise_w: 0.0,
                step_w: 1.0,
                refresh_s: MAX_REFRESH_S,
                onset_s: None,
            },
            energy: EnergyCheck::new(BatteryReading::default()),
            reading: BatteryReading::default(),
            read_at: now,
            changed_at: None,
            setpoint: Power::ZERO,
            largest_setpoint_w: 0.0,
            write_at: None,
            checks: VecDeque::new(),
        }
    }

    pub fn get_next_poll_time(&self) -> Instant {
        self.read_at + Duration::from_secs_f64(POLL_INTERVAL_S)
    }

    /// Call it after each reading, at the time of the write.
    pub fn poll_write(&mut self, now: Instant) -> Option<Power> {
        let due_at = self.write_at.take_if(|time| *time <= now)?;
        if due_at == self.phase_started_at {
            self.phase_started_at = now;
        }
        if !matches!(self.phase, Phase::Finished(_)) {
            // A slow device has time for more polls between fewer writes.
            let interval = MAX_RENEWAL_INTERVAL.max(self.reading.request_cycle);
            self.write_at = Some(now + interval.min(get_timeout(&self.reading) / 3));
        }
        Some(self.setpoint)
    }

    /// Returns the checks in the order of their completion, including a failed one.
    pub fn poll_check(&mut self) -> Option<Check> {
        self.checks.pop_front()
    }

    /// Returns the profile, or the check that failed.
    pub fn get_outcome(&self) -> Option<Result<InverterProfile, Check>> {
        match &self.phase {
            Phase::Finished(outcome) => Some(outcome.clone()),
            _ => None,
        }
    }

    pub fn handle_reading(&mut self, now: Instant, reading: BatteryReading) {
        if let Err(check) = self.advance_phase(now, reading) {
            self.checks.push_back(check.clone());
            let has_written = !matches!(self.phase, Phase::Starting);
            self.start_phase(now, Phase::Finished(Err(check)), 0.0);
            self.write_at.take_if(|_| !has_written);
        }
    }

    fn get_rating_w(&self) -> f64 {
        self.options.nameplate.get_rating().0 as f64
    }

    fn start_phase(&mut self, now: Instant, phase: Phase, setpoint_w: f64) {
        self.energy.add_step(setpoint_w - self.setpoint.0 as f64);
        self.largest_setpoint_w = self.largest_setpoint_w.max(setpoint_w.abs());
        (self.phase, self.phase_started_at) = (phase, now);
        (self.setpoint, self.write_at) = (Power(setpoint_w as i64), Some(now));
    }

    fn start_step(&mut self, now: Instant, setpoint_w: f64) {
        let step = Step::new(setpoint_w, self.reading.power.0 as f64);
        self.start_phase(now, Phase::Stepping(step), setpoint_w);
    }

    fn advance_phase(&mut self, now: Instant, reading: BatteryReading) -> Result<(), Check> {
        let previous = std::mem::replace(&mut self.reading, reading);
        let previous_at = std::mem::replace(&mut self.read_at, now);
        let poll_interval_s = (now - previous_at).as_secs_f64();
        let time_s = (now - self.phase_started_at).as_secs_f64();
        self.energy
            .add_interval(&previous, &reading, poll_interval_s);
        match self.phase {
            Phase::Finished(_) => {}
            _ if !reading.is_operating => {
                let detail = "the inverter is off, disconnected or faulted, or rejects setpoints";
                return Err(CheckKind::Precondition.build_failure(detail));
            }
            Phase::Starting => {
                self.register.step_w = reading.power_step.0.max(1) as f64;
                self.planned_setpoints = self.plan_setpoints()?;
                self.energy = EnergyCheck::new(reading);
                self.start_step(now, 0.0);
            }
            Phase::Stepping(ref mut step) => {
                if reading.power != previous.power {
                    if let Some(time) = self.changed_at.replace(now) {
                        let bound_s = (now - time).as_secs_f64() + poll_interval_s;
                        self.register.refresh_s = self.register.refresh_s.min(bound_s);
                    }
                    let power_w = reading.power.0 as f64;
                    step.add_sample(Sample { time_s, power_w }, &self.register);
                }
                self.check_charge_limits()?;
                self.advance_step(now, time_s)?;
            }
            Phase::Reverting(..) => {
                self.check_charge_limits()?;
                self.advance_timer_test(now, (previous_at, &previous))?;
            }
            Phase::Ending(profile) if time_s > self.compute_stop_time_s(&profile) => {
                let check = self.energy.compare_registers(&reading, profile.refresh_s)?;
                self.checks.push_back(check);
                self.start_phase(now, Phase::Finished(Ok(profile)), 0.0);
            }
            Phase::Ending(_) => {}
        }
        Ok(())
    }

    fn advance_step(&mut self, now: Instant, time_s: f64) -> Result<(), Check> {
        let max_power_w = ABORT_FACTOR * self.largest_setpoint_w
            + InverterProfile::MAX_OFFSET_SHARE * self.get_rating_w();
        let Phase::Stepping(step) = &mut self.phase else {
            unreachable!("the caller has matched the phase");
        };
        let (setpoint_w, metered_w) = (step.setpoint_w, self.reading.power.0 as f64);
        let describe = |power_w: f64| format!("commanded {setpoint_w} W, metered {power_w:.0} W");
        let was_settled = self.energy.is_awaiting_level();
        if time_s > MAX_STEP_DURATION_S && !was_settled {
            let detail = format!(
                "{}, and still unsettled after {time_s:.0} s",
                describe(metered_w)
            );
            return Err(CheckKind::Response.build_failure(detail));
        }
        let is_idle_step = self.finished_steps.is_empty();
        if is_idle_step {
            if !step.poll_idle(time_s) {
                return Ok(());
            }
        } else if metered_w.abs() > max_power_w + self.register.get_threshold_w() {
            return Err(CheckKind::Scaling.build_failure(describe(metered_w)));
        } else {
            let is_last_of_sign =
                (self.planned_setpoints.iter()).all(|next_w| next_w * setpoint_w < 0.0);
            let needs_energy = is_last_of_sign
                && time_s < MAX_ENERGY_HOLD_S
                && !self.energy.has_enough_energy(setpoint_w);
            let is_settled = was_settled
                || !needs_energy
                    && step.poll_settled(time_s, &self.register, self.finished_steps.len());
            // A blocked direction would never move the charge level.
            let shows_sign =
                was_settled || is_last_of_sign && metered_w / setpoint_w > MIN_SIGN_TEST_SHARE;
            if !is_settled || shows_sign && !self.energy.poll_sign(&self.reading, time_s)? {
                return Ok(());
            }
            self.register.onset_s =
                (step.onset_s.into_iter().chain(self.register.onset_s)).reduce(f64::max);
        }
        let settled_w = step.compute_settled_power();
        self.finished_steps
            .push(std::mem::replace(step, Step::new(0.0, 0.0)));
        self.register.noise_w = estimate_noise(&self.finished_steps);
        let idle_w = self.finished_steps[0].compute_settled_power();
        if is_idle_step {
            let (rating_w, noise_w) = (self.get_rating_w(), self.register.noise_w);
            let is_idle = idle_w.abs() <= InverterProfile::MAX_OFFSET_SHARE * rating_w
                && noise_w <= InverterProfile::MAX_NOISE_SHARE * rating_w;
            let detail = format!("{} with {noise_w:.0} W of noise", describe(idle_w));
            self.checks
                .push_back(CheckKind::Precondition.evaluate(is_idle, detail)?);
        } else if (idle_w - settled_w) * setpoint_w.signum() > self.register.get_threshold_w() {
            let cause = match self.finished_steps.len() {
                ..=3 => "the device uses the other --battery-sign, or its meter is reversed",
                _ => "the power register wraps",
            };
            return Err(CheckKind::Sign.build_failure(format!("{}; {cause}", describe(settled_w))));
        }
        if self.planned_setpoints.is_empty() {
            let profile = self.build_profile()?;
            self.planned_setpoints = self.plan_repeated_steps(&profile);
            if self.planned_setpoints.is_empty() {
                self.check_profile(profile)?;
                self.start_timer_test(now, profile);
            }
        }
        if let Some(next_w) = self.planned_setpoints.pop_front() {
            self.start_step(now, next_w);
        }
        Ok(())
    }

    /// Returns the time in which the readings follow a step from the largest setpoint to 0 W.
    fn compute_stop_time_s(&self, profile: &InverterProfile) -> f64 {
        profile.settling_time_s
            + (profile.ramp_w_per_s).map_or(0.0, |rate| self.largest_setpoint_w / rate)
    }

    /// The test needs the smallest power that is clear of the noise, since a ramp limit blurs the end of a large one.
    fn start_timer_test(&mut self, now: Instant, profile: InverterProfile) {
        let min_power_w =
            MIN_HELD_THRESHOLD_COUNT * self.register.get_threshold_w().max(profile.offset_w.abs());
        let get_magnitude = |step: &&Step| step.compute_settled_power().abs() as i64;
        let steps = self.finished_steps.iter();
        let step = (steps
            .clone()
            .find(|step| get_magnitude(step) as f64 >= min_power_w))
        .or_else(|| steps.max_by_key(get_magnitude))
        .expect("the profile comes from steps");
        let test = TimerTest::new(&profile, step.compute_settled_power(), &self.reading);
        self.start_phase(now, Phase::Reverting(profile, test), step.setpoint_w);
    }

    fn advance_timer_test(
        &mut self,
        now: Instant,
        previous: (Instant, &BatteryReading),
    ) -> Result<(), Check> {
        let Phase::Reverting(profile, test) = &mut self.phase else {
            unreachable!("the caller has matched the phase");
        };
        if !test.is_rising() {
            self.phase_started_at = now;
        } else if (now - self.phase_started_at).as_secs_f64() > MAX_STEP_DURATION_S {
            return Err(CheckKind::RevertTimer.build_failure(format!(
                "commanded {} W for the test, metered {} W",
                self.setpoint.0, self.reading.power.0
            )));
        }
        match test.handle_reading(now, &self.reading, previous)? {
            Progress::Renew => self.write_at = self.write_at.or(Some(now)),
            Progress::WriteLast => self.write_at = Some(now),
            Progress::Wait => self.write_at = None,
            Progress::Finished(check, revert_timer) => {
                let profile = InverterProfile {
                    revert_timer,
                    ..*profile
                };
                self.checks.push_back(check);
                self.start_phase(now, Phase::Ending(profile), 0.0);
            }
        }
        Ok(())
    }
}
