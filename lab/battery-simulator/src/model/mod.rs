//! A battery and its inverter on caller-supplied time, advanced lazily and in closed form.

mod dynamics;
mod misbehavior;
mod power_meter;
mod response;
mod revert_timer;
mod saved_state;

pub use misbehavior::Misbehavior;
pub(crate) use response::Response;
pub(crate) use saved_state::SavedState;

use derive_more::{Add, Sum};
use dynamics::{Dynamics, NEVER};
use misbehavior::MisbehaviorState;
use nexbridge_battery::sunspec::{Measurement, ScaleFactor};
use nexbridge_battery::{ChargeOffset, REVERT_TIMEOUT, TrueCharge};
use nexbridge_scenario::Inverter;
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, Power};
use power_meter::PowerMeter;
use revert_timer::TimerTick;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

/// Resolution of the charge register: 0.01 percentage points.
pub(crate) const CHARGE_SCALE: ScaleFactor = ScaleFactor(-2);

#[derive(Clone, Copy, Debug)]
pub struct BatteryParameters {
    /// The capacity must be positive and the power limits must not be negative.
    pub nameplate: Nameplate,
    /// From 0 to 100%.
    pub initial_charge: TrueCharge,
    /// Above 0 and at most 100. Charging and discharging each apply its square root.
    pub round_trip_efficiency_percent: f64,
    pub inverter: Inverter,
    /// Determines the phase and the noise of the power register, and the phase of the revert timer.
    pub meter_seed: u64,
}

/// Counts of setpoints that the battery could not legally follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Add, Sum, Serialize, Deserialize)]
pub struct LimitViolations {
    /// Setpoints beyond the nameplate power limits.
    pub power_count: u64,
    /// Setpoints that were in force while they discharged an empty battery or charged a full one.
    pub charge_count: u64,
}

/// A setpoint and what replaces it when its revert timer expires.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Command {
    pub power: Power,
    pub revert_timeout: Option<Duration>,
    pub revert_power: Power,
}

/// One simulated battery. It is idle until its first setpoint.
///
/// Methods with a `now` parameter advance the model first; the others report the state at the
/// latest such time. An earlier `now` is treated as that time.
#[derive(Clone)]
pub struct BatteryModel {
    nameplate: Nameplate,
    power_scale: ScaleFactor,
    dynamics: Dynamics,
    inverter: Inverter,
    meter: PowerMeter,
    /// `None` before the first write and after a revert to 0 W. The inverter then has no offset.
    setpoint: Option<Power>,
    /// Setpoints within the dead time, each with the time at which it applies.
    delayed_setpoints: VecDeque<(Instant, Option<Power>)>,
    is_charge_violation_counted: bool,
    /// What [`Self::set_power`] writes.
    revert_timeout: Duration,
    timer_tick: TimerTick,
    revert_time: Instant,
    revert_power: Power,
    next_event_time: Instant,
    misbehaviors: MisbehaviorState,
    violations: LimitViolations,
}

impl BatteryModel {
    /// Panics if `parameters` is outside its documented ranges.
    pub fn new(parameters: BatteryParameters) -> Self {
        let BatteryParameters {
            nameplate,
            initial_charge,
            round_trip_efficiency_percent,
            inverter,
            meter_seed,
        } = parameters;
        let efficiency = (round_trip_efficiency_percent / 100.0).sqrt();
        assert!(
            nameplate.capacity > Energy::ZERO
                && nameplate.max_charge.min(nameplate.max_discharge) >= Power::ZERO
                && (0.0..=100.0).contains(&initial_charge.expose_percent())
                && efficiency > 0.0
                && efficiency <= 1.0,
            "battery parameters are out of range: {parameters:?}"
        );
        let capacity_wh = nameplate.capacity.0 as f64;
        let max_power = nameplate.get_rating();
        let watts_per_percent = max_power.0.max(1) as f64 / 100.0;
        Self {
            nameplate,
            power_scale: ScaleFactor::fit(max_power.0, i16::MAX.into()),
            dynamics: Dynamics {
                time: Instant(0),
                response: Response::new(inverter.lag_s, inverter.damping_ratio),
                target_w: 0.0,
                power_range_w: -nameplate.max_charge.0 as f64..=nameplate.max_discharge.0 as f64,
                ramp_w_per_s: inverter.ramp_limit_percent_per_s * watts_per_percent,
                capacity_wh,
                stored_wh: capacity_wh * (initial_charge.expose_percent() / 100.0),
                efficiency,
                discharged_wh: 0.0,
                charged_wh: 0.0,
            },
            inverter,
            meter: PowerMeter::new(
                inverter.reading_refresh_s,
                inverter.reading_noise_percent * watts_per_percent,
                meter_seed,
            ),
            setpoint: None,
            delayed_setpoints: VecDeque::new(),
            is_charge_violation_counted: false,
            revert_timeout: REVERT_TIMEOUT,
            timer_tick: TimerTick::new(inverter.revert_timer, meter_seed),
            revert_time: NEVER,
            revert_power: Power::ZERO,
            next_event_time: NEVER,
            misbehaviors: MisbehaviorState::default(),
            violations: LimitViolations::default(),
        }
    }

    pub fn advance(&mut self, now: Instant) {
        self.advance_with(now, |_, _, _| {});
    }

    /// Advances to `now`, and calls `on_segment` with the start, the end and the initial response of
    /// each stretch between two events.
    pub(crate) fn advance_with(
        &mut self,
        now: Instant,
        mut on_segment: impl FnMut(Instant, Instant, &Response),
    ) {
        let refresh_time = self.meter.find_last_refresh(now);
        while self.dynamics.time < now {
            let start = self.dynamics.time;
            let mut end = self.next_event_time.min(now);
            if start < refresh_time {
                end = end.min(refresh_time);
            }
            on_segment(start, end, &self.dynamics.response);
            self.dynamics.integrate(end);
            if self.revert_time <= end {
                self.revert_time = NEVER;
                self.delay_setpoint(Some(self.revert_power).filter(|power| *power != Power::ZERO));
            }
            if self.next_event_time <= end {
                self.update_target();
            }
            if end == refresh_time {
                self.meter
                    .record_sample(end, self.dynamics.response.power_w);
            }
        }
    }

    fn delay_setpoint(&mut self, setpoint: Option<Power>) {
        let time = self.dynamics.time + Duration::from_secs_f64(self.inverter.dead_time_s);
        self.delayed_setpoints.push_back((time, setpoint));
    }

    pub fn with_revert_timeout(mut self, revert_timeout: Duration) -> Self {
        self.revert_timeout = revert_timeout;
        self
    }

    /// The effect of one write of the driver: a setpoint that reverts to 0 W after the revert timeout.
    pub fn set_power(&mut self, now: Instant, power: Power) {
        let revert_timeout = Some(self.revert_timeout);
        self.apply_command(
            now,
            Command {
                power,
                revert_timeout,
                revert_power: Power::ZERO,
            },
        );
    }

    pub(crate) fn apply_command(&mut self, now: Instant, command: Command) {
        self.advance(now);
        if self.misbehaviors.is_unresponsive {
            return;
        }
        if !(-self.nameplate.max_charge..=self.nameplate.max_discharge).contains(&command.power) {
            self.violations.power_count += 1;
        }
        if self.misbehaviors.is_ignoring_setpoints {
            return;
        }
        self.delay_setpoint(Some(command.power));
        self.revert_time = command.revert_timeout.map_or(NEVER, |timeout| {
            self.timer_tick.compute_expiry(self.dynamics.time, timeout)
        });
        self.revert_power = command.revert_power;
        self.update_target();
    }

    pub fn set_misbehavior(&mut self, now: Instant, misbehavior: Misbehavior, is_active: bool) {
        self.advance(now);
        self.misbehaviors
            .set(misbehavior, is_active, self.get_meters_wh());
        if misbehavior == Misbehavior::PowerCycle && is_active {
            self.delayed_setpoints.clear();
            self.setpoint = None;
            self.revert_time = NEVER;
            self.dynamics.open_circuit();
        }
        self.update_target();
    }

    /// Returns the steady power for the setpoint, within every power limit.
    fn compute_target_w(&self) -> f64 {
        let Some(setpoint) = self.setpoint else {
            return 0.0;
        };
        let share = self.misbehaviors.derate_percent.unwrap_or(100.0) / 100.0;
        let scale_limit = |limit: Power| (limit.0 as f64 * share).trunc();
        (self.inverter)
            .compute_steady_power(&self.nameplate, setpoint.0 as f64)
            .clamp(
                -scale_limit(self.nameplate.max_charge),
                scale_limit(self.nameplate.max_discharge),
            )
    }

    /// Applies the setpoints that are due and the limits, and schedules the next event.
    fn update_target(&mut self) {
        let now = self.dynamics.time;
        while let Some((_, setpoint)) =
            (self.delayed_setpoints).pop_front_if(|(time, _)| *time <= now)
        {
            (self.setpoint, self.is_charge_violation_counted) = (setpoint, false);
        }
        let mut target_w = self.compute_target_w();
        if self.dynamics.is_blocked(target_w) {
            target_w = 0.0;
            // The inverter's offset is not the site's violation.
            if self
                .dynamics
                .is_blocked(self.setpoint.unwrap_or_default().0 as f64)
            {
                self.violations.charge_count += u64::from(!self.is_charge_violation_counted);
                self.is_charge_violation_counted = true;
            }
        }
        // Protection opens the circuit, so a trip and a full or empty stop have no lag.
        if self.misbehaviors.is_tripped {
            target_w = 0.0;
        }
        if self.misbehaviors.is_tripped || self.dynamics.is_blocked(self.dynamics.response.power_w)
        {
            self.dynamics.open_circuit();
        }
        self.dynamics.set_target(target_w);
        let setpoint_time = self
            .delayed_setpoints
            .front()
            .map_or(NEVER, |(time, _)| *time);
        self.next_event_time =
            (self.revert_time.min(setpoint_time)).min(self.dynamics.compute_segment_end());
    }

    pub fn get_nameplate(&self) -> Nameplate {
        self.nameplate
    }

    /// True power at the terminals, rounded to 1 W.
    pub fn get_power(&self) -> Power {
        Power(self.dynamics.response.power_w.round() as i64)
    }

    pub fn get_charge(&self) -> TrueCharge {
        TrueCharge::from_percent(100.0 * (self.dynamics.stored_wh / self.dynamics.capacity_wh))
    }

    /// True discharged minus charged energy at the terminals. Meter misbehaviors do not affect it.
    pub fn get_net_energy_wh(&self) -> f64 {
        self.dynamics.discharged_wh - self.dynamics.charged_wh
    }

    pub fn get_violations(&self) -> LimitViolations {
        self.violations
    }

    /// What [`crate::BatteryDriver`] would report for this battery, with the same quantization.
    pub fn get_reading(&self, offset: ChargeOffset) -> Option<BatteryReading> {
        Some(BatteryReading {
            revert_timeout: Some(self.revert_timeout),
            ..self.get_measurement()?.to_reading(offset)
        })
    }

    /// The values of the SunSpec registers, or `None` while the device does not answer.
    pub(crate) fn get_measurement(&self) -> Option<Measurement> {
        let misbehaviors = &self.misbehaviors;
        let true_percent = self.get_charge().expose_percent();
        let charge_percent = match misbehaviors.charge_step_percent {
            _ if misbehaviors.has_zero_charge => 0.0,
            Some(step) => ((true_percent / step).round() * step).min(100.0),
            None => true_percent,
        };
        let [discharged_wh, charged_wh] = misbehaviors.get_meter_registers(self.get_meters_wh());
        (!misbehaviors.is_unresponsive).then(|| Measurement {
            charge: TrueCharge::from_percent(CHARGE_SCALE.quantize(charge_percent)),
            power: Power(self.power_scale.quantize(self.meter.read_power_w()) as i64),
            power_step: self.power_scale.get_power_step(),
            discharged_energy: Energy(discharged_wh),
            charged_energy: Energy(charged_wh),
            is_operating: !misbehaviors.is_tripped,
        })
    }

    fn get_meters_wh(&self) -> [i64; 2] {
        [
            self.dynamics.discharged_wh as i64,
            self.dynamics.charged_wh as i64,
        ]
    }

    pub(crate) fn get_power_scale(&self) -> ScaleFactor {
        self.power_scale
    }

    /// `None` unless the revert timer is running.
    pub(crate) fn get_remaining_revert_time(&self) -> Option<Duration> {
        (self.revert_time != NEVER).then(|| self.revert_time - self.dynamics.time)
    }
}
