//! A battery and its inverter on caller-supplied time, advanced lazily and in closed form.

mod dynamics;
mod misbehavior;
mod saved_state;

pub(crate) use dynamics::{Response, compute_decay};
pub use misbehavior::Misbehavior;
pub(crate) use saved_state::SavedState;

use derive_more::{Add, Sum};
use dynamics::{Dynamics, NEVER};
use misbehavior::MisbehaviorState;
use nexbridge_battery::sunspec::{Measurement, ScaleFactor};
use nexbridge_battery::{ChargeOffset, REVERT_TIMEOUT, TrueCharge};
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, Power};
use serde::{Deserialize, Serialize};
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
    setpoint: Power,
    is_charge_violation_counted: bool,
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
        Self {
            nameplate,
            power_scale: ScaleFactor::fit(max_power.0, i16::MAX.into()),
            dynamics: Dynamics {
                time: Instant(0),
                response: Response::default(),
                capacity_wh,
                stored_wh: capacity_wh * (initial_charge.expose_percent() / 100.0),
                efficiency,
                discharged_wh: 0.0,
                charged_wh: 0.0,
            },
            setpoint: Power::ZERO,
            is_charge_violation_counted: false,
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

    /// Advances to `now`, and calls `on_event` with the time of each internal event and the
    /// responses before and after it.
    pub(crate) fn advance_with(
        &mut self,
        now: Instant,
        mut on_event: impl FnMut(Instant, Response, Response),
    ) {
        while self.next_event_time <= now {
            let time = self.next_event_time;
            self.dynamics.integrate(time);
            let previous_response = self.dynamics.response;
            if self.revert_time <= time {
                self.setpoint = self.revert_power;
                self.revert_time = NEVER;
            }
            self.update_target();
            on_event(time, previous_response, self.dynamics.response);
        }
        if now > self.dynamics.time {
            self.dynamics.integrate(now);
        }
    }

    /// The effect of one write of the driver: a setpoint that reverts to 0 W after 2 s.
    pub fn set_power(&mut self, now: Instant, power: Power) {
        let revert_timeout = Some(REVERT_TIMEOUT);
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
        if self.clamp_power(command.power, 100.0) != command.power {
            self.violations.power_count += 1;
        }
        if self.misbehaviors.is_ignoring_setpoints {
            return;
        }
        self.setpoint = command.power;
        self.is_charge_violation_counted = false;
        self.revert_time = command
            .revert_timeout
            .map_or(NEVER, |timeout| self.dynamics.time + timeout);
        self.revert_power = command.revert_power;
        self.update_target();
    }

    pub fn set_misbehavior(&mut self, now: Instant, misbehavior: Misbehavior, is_active: bool) {
        self.advance(now);
        self.misbehaviors
            .set(misbehavior, is_active, self.get_meters_wh());
        self.update_target();
    }

    fn clamp_power(&self, power: Power, rating_percent: f64) -> Power {
        let scale_limit = |limit: Power| Power((limit.0 as f64 * rating_percent / 100.0) as i64);
        power.clamp(
            -scale_limit(self.nameplate.max_charge),
            scale_limit(self.nameplate.max_discharge),
        )
    }

    /// Applies the limits to the setpoint and schedules the next event.
    fn update_target(&mut self) {
        let mut target = self.clamp_power(
            self.setpoint,
            self.misbehaviors.derate_percent.unwrap_or(100.0),
        );
        if self.dynamics.is_blocked(target.0 as f64) {
            target = Power::ZERO;
            self.violations.charge_count += u64::from(!self.is_charge_violation_counted);
            self.is_charge_violation_counted = true;
        }
        // Protection opens the circuit, so a trip and a full or empty stop have no lag.
        if self.misbehaviors.is_tripped {
            target = Power::ZERO;
        }
        if self.misbehaviors.is_tripped
            || self
                .dynamics
                .is_blocked(self.dynamics.response.get_power_w())
        {
            self.dynamics.response = Response::default();
        }
        self.dynamics.set_target(target);
        self.next_event_time = self.revert_time.min(self.dynamics.compute_segment_end());
    }

    pub fn get_nameplate(&self) -> Nameplate {
        self.nameplate
    }

    /// True power at the terminals, rounded to 1 W.
    pub fn get_power(&self) -> Power {
        Power(self.dynamics.response.get_power_w().round() as i64)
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
        self.get_measurement()
            .map(|measurement| measurement.to_reading(offset))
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
            power: Power(
                self.power_scale
                    .quantize(self.dynamics.response.get_power_w()) as i64,
            ),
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

    pub(crate) fn get_time(&self) -> Instant {
        self.dynamics.time
    }

    pub(crate) fn get_response(&self) -> Response {
        self.dynamics.response
    }

    pub(crate) fn get_power_scale(&self) -> ScaleFactor {
        self.power_scale
    }

    /// `None` unless the revert timer is running.
    pub(crate) fn get_remaining_revert_time(&self) -> Option<Duration> {
        (self.revert_time != NEVER).then(|| self.revert_time - self.dynamics.time)
    }
}
