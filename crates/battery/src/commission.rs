//! Checks a device's setpoint sign, scaling, energy meters and revert timer with a small power.

use crate::{BlockingDriver, REVERT_TIMEOUT, Ratings};
use nexbridge_types::{BatteryReading, Power};
use std::fmt;
use std::io::Error as DeviceError;
use std::thread;
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// Allowance for the inverter's ramp and for registers that update once a second.
const SETTLING_TIME: Duration = Duration::from_millis(1_500);
const MAX_HOLD_TIME: Duration = Duration::from_secs(60);
/// The setpoint is held until the energy meter should have advanced by this many steps.
const MIN_METER_STEP_COUNT: f64 = 10.0;
const POWER_TOLERANCE: f64 = 0.05;
const ENERGY_TOLERANCE: f64 = 0.1;
/// A metered power above this multiple of the test power ends the test at once.
const ABORT_FACTOR: f64 = 3.0;
/// Distance from full or empty, in percentage points, within which a direction is not tested.
const CHARGE_MARGIN_PERCENT: f64 = 2.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct CommissionOptions {
    /// A positive magnitude. The default is 2% of the larger rating.
    pub test_power: Option<Power>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckKind {
    Precondition,
    Sign,
    Scaling,
    RevertTimer,
    Meter,
}

/// The result of one check, with the values that decided it.
#[derive(Clone, Debug)]
pub struct Check {
    pub kind: CheckKind,
    pub is_passed: bool,
    pub detail: String,
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self.kind {
            CheckKind::Precondition => "precondition",
            CheckKind::Sign => "sign",
            CheckKind::Scaling => "scaling",
            CheckKind::RevertTimer => "revert timer",
            CheckKind::Meter => "meter",
        };
        write!(
            formatter,
            "{} {name}: {}",
            if self.is_passed { "PASS" } else { "FAIL" },
            self.detail
        )
    }
}

/// Tests each direction that the device allows, and stops at the first failed check.
///
/// Returns true if all checks passed. A test that has written a setpoint ends by writing 0 W.
pub fn commission_device(
    client: &mut BlockingDriver,
    options: CommissionOptions,
    mut on_check: impl FnMut(Check),
) -> Result<bool, DeviceError> {
    let mut test = Test {
        measurement: client.wait_for_reading()?,
        info: client.get_status().ratings,
        measurement_time: Instant::now(),
        integrated_wh: 0.0,
        write_time: None,
        client,
        on_check: &mut on_check,
    };
    let outcome = test.run(options.test_power);
    let stop_result = if test.write_time.is_some() {
        test.client.idle_battery()
    } else {
        Ok(())
    };
    match outcome {
        Ok(()) => stop_result.map(|()| true),
        Err(Abort::FailedCheck) => stop_result.map(|()| false),
        Err(Abort::Device(error)) => Err(error),
    }
}

enum Abort {
    FailedCheck,
    Device(DeviceError),
}

impl From<DeviceError> for Abort {
    fn from(error: DeviceError) -> Self {
        Self::Device(error)
    }
}

struct Test<'a> {
    client: &'a mut BlockingDriver,
    on_check: &'a mut dyn FnMut(Check),
    info: Ratings,
    measurement: BatteryReading,
    measurement_time: Instant,
    /// Integral of the metered power, the reference for the energy meters.
    integrated_wh: f64,
    write_time: Option<Instant>,
}

impl Test<'_> {
    fn run(&mut self, test_power: Option<Power>) -> Result<(), Abort> {
        let setpoints = match self.select_setpoints(test_power) {
            Ok(setpoints) => setpoints,
            Err(detail) => return self.report_check(CheckKind::Precondition, false, detail),
        };
        self.hold_setpoint(Power::ZERO, SETTLING_TIME)?;
        let power = self.measurement.power;
        let is_idle = setpoints
            .iter()
            .all(|&setpoint| self.is_power_near(Power::ZERO, setpoint));
        self.report_check(
            CheckKind::Precondition,
            is_idle,
            format!("commanded 0 W, metered {} W", power.0),
        )?;
        setpoints
            .into_iter()
            .try_for_each(|setpoint| self.test_setpoint(setpoint))
    }

    /// One setpoint per usable direction, or the reason why no valid test is possible.
    fn select_setpoints(&self, test_power: Option<Power>) -> Result<Vec<Power>, String> {
        if !self.measurement.is_operating {
            return Err("the inverter reports that it is off, disconnected or faulted".into());
        }
        let max_discharge = self.info.max_discharge.unwrap_or_default();
        let max_charge = self.info.max_charge.unwrap_or(max_discharge);
        let power = test_power.unwrap_or(Power(max_charge.max(max_discharge).0 / 50));
        let min_power_w = (self.get_power_step_w() / POWER_TOLERANCE)
            .max(self.get_min_energy_wh() * 3_600.0 / MAX_HOLD_TIME.as_secs_f64());
        if (power.0 as f64) < min_power_w {
            return Err(format!(
                "the test power is {} W, but the resolution of the meters requires at least {min_power_w:.0} W",
                power.0
            ));
        }
        let charge_percent = self.measurement.charge.get_percent();
        let directions = [
            (power, max_discharge, charge_percent),
            (-power, max_charge, 100.0 - charge_percent),
        ];
        let setpoints: Vec<_> = (directions.into_iter())
            .filter(|&(_, rating, headroom_percent)| {
                power <= rating && headroom_percent >= CHARGE_MARGIN_PERCENT
            })
            .map(|(setpoint, ..)| setpoint)
            .collect();
        if setpoints.is_empty() {
            return Err(format!(
                "the ratings and the charge level allow {} W in neither direction",
                power.0
            ));
        }
        Ok(setpoints)
    }

    /// Starts and ends at 0 W, so that a delay between the power and energy registers cancels.
    fn test_setpoint(&mut self, setpoint: Power) -> Result<(), Abort> {
        let initial = self.measurement;
        self.integrated_wh = 0.0;
        let meter_time =
            Duration::from_secs_f64(self.get_min_energy_wh() * 3_600.0 / setpoint.0.abs() as f64);
        self.hold_setpoint(setpoint, SETTLING_TIME)?;
        let power = self.measurement.power;
        let mut detail = format!("commanded {} W, metered {} W", setpoint.0, power.0);
        let is_inverted =
            power.0.signum() == -setpoint.0.signum() && !self.is_power_near(Power::ZERO, setpoint);
        if is_inverted {
            detail += "; the device uses the other --battery-sign";
        }
        let has_same_sign = power.0.signum() == setpoint.0.signum();
        self.report_check(CheckKind::Sign, has_same_sign, detail.clone())?;
        self.report_check(
            CheckKind::Scaling,
            self.is_power_near(setpoint, setpoint),
            detail,
        )?;
        self.hold_setpoint(
            setpoint,
            meter_time.saturating_sub(SETTLING_TIME + REVERT_TIMEOUT),
        )?;
        self.check_revert_timer(setpoint)?;
        self.hold_setpoint(Power::ZERO, SETTLING_TIME)?;
        self.check_meters(initial)
    }

    fn check_revert_timer(&mut self, setpoint: Power) -> Result<(), Abort> {
        self.write_power(setpoint)?;
        let start = Instant::now();
        loop {
            let is_overdue = start.elapsed() >= REVERT_TIMEOUT + SETTLING_TIME;
            self.sample_device()?;
            let is_stopped = self.is_power_near(Power::ZERO, setpoint);
            if is_stopped || is_overdue {
                let elapsed = start.elapsed();
                let detail = format!(
                    "metered {} W at {:.1} s after the last write, with a timeout of {} s",
                    self.measurement.power.0,
                    elapsed.as_secs_f64(),
                    REVERT_TIMEOUT.as_secs()
                );
                // A device that counts whole seconds may revert up to 1 s early.
                return self.report_check(
                    CheckKind::RevertTimer,
                    is_stopped && elapsed >= REVERT_TIMEOUT / 2,
                    detail,
                );
            }
        }
    }

    fn check_meters(&mut self, initial: BatteryReading) -> Result<(), Abort> {
        let discharged_wh = (self.measurement.discharged_energy - initial.discharged_energy).0;
        let charged_wh = (self.measurement.charged_energy - initial.charged_energy).0;
        let expected_wh = self.integrated_wh;
        let tolerance_wh = ENERGY_TOLERANCE * expected_wh.abs() + self.get_meter_step_wh();
        let is_passed = (discharged_wh as f64 - expected_wh.max(0.0)).abs() <= tolerance_wh
            && (charged_wh as f64 + expected_wh.min(0.0)).abs() <= tolerance_wh;
        let detail = format!(
            "the meters counted {discharged_wh} Wh discharged and {charged_wh} Wh charged; \
             the metered power integrates to {expected_wh:.1} Wh"
        );
        self.report_check(CheckKind::Meter, is_passed, detail)
    }

    /// Renews `setpoint` for `duration`, or until the metered power is far above it.
    fn hold_setpoint(&mut self, setpoint: Power, duration: Duration) -> Result<(), DeviceError> {
        let start = Instant::now();
        self.write_power(setpoint)?;
        while start.elapsed() < duration {
            if self
                .write_time
                .is_some_and(|time| time.elapsed() >= RENEWAL_INTERVAL)
            {
                self.write_power(setpoint)?;
            }
            self.sample_device()?;
            if setpoint != Power::ZERO
                && self.measurement.power.0.abs() as f64 > ABORT_FACTOR * setpoint.0.abs() as f64
            {
                break;
            }
        }
        Ok(())
    }

    fn write_power(&mut self, power: Power) -> Result<(), DeviceError> {
        self.write_time = Some(Instant::now());
        self.client
            .run_pass(Some(power), None, Default::default())?;
        self.client.wait_for_reading().map(drop)
    }

    fn sample_device(&mut self) -> Result<(), DeviceError> {
        thread::sleep(SAMPLE_INTERVAL);
        let measurement = self.client.wait_for_reading()?;
        let mean_power_w = (measurement.power + self.measurement.power).0 as f64 / 2.0;
        self.integrated_wh +=
            mean_power_w * self.measurement_time.elapsed().as_secs_f64() / 3_600.0;
        (self.measurement, self.measurement_time) = (measurement, Instant::now());
        Ok(())
    }

    /// Whether the metered power equals `expected` within the tolerance of a test at `setpoint`.
    fn is_power_near(&self, expected: Power, setpoint: Power) -> bool {
        let error_w = (self.measurement.power - expected).0.abs() as f64;
        error_w <= POWER_TOLERANCE * setpoint.0.abs() as f64 + self.get_power_step_w()
    }

    // Measurements are whole watts and watt-hours, whatever the device's resolution.
    fn get_power_step_w(&self) -> f64 {
        self.measurement.power_step.0 as f64
    }

    fn get_meter_step_wh(&self) -> f64 {
        self.measurement.energy_step.0 as f64
    }

    fn get_min_energy_wh(&self) -> f64 {
        MIN_METER_STEP_COUNT * self.get_meter_step_wh()
    }

    fn report_check(
        &mut self,
        kind: CheckKind,
        is_passed: bool,
        detail: String,
    ) -> Result<(), Abort> {
        (self.on_check)(Check {
            kind,
            is_passed,
            detail,
        });
        if is_passed {
            Ok(())
        } else {
            Err(Abort::FailedCheck)
        }
    }
}
