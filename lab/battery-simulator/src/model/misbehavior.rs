//! Device faults that a test switches on and off.

use serde::{Deserialize, Serialize};

/// A fault of the inverter or of its readings. Faults of different kinds combine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misbehavior {
    /// The power drops to 0 W at once, and the inverter reports a fault.
    Trip,
    /// On activation, the power drops to 0 W at once and the setpoint is lost. The next write applies.
    PowerCycle,
    /// Both power limits drop to `percent` of their ratings, and the inverter does not report it.
    Derate { percent: f64 },
    /// Writes are acknowledged and have no effect, so the revert timer expires.
    IgnoreSetpoint,
    /// Requests get no response and have no effect.
    StopAnswering,
    /// The charge reading moves in steps of `step_percent` percentage points.
    CoarseCharge { step_percent: f64 },
    /// The charge reads 0%.
    ZeroCharge,
    /// Both meter registers read 0 Wh, and keep counting internally.
    ZeroMeter,
    /// Both meter registers hold their values, and keep counting internally.
    StalledMeter,
    /// Both meter registers restart from 0 Wh on activation. Deactivation has no effect.
    MeterReset,
    /// Both meter registers count modulo 65,536 Wh. On deactivation they continue without a step.
    MeterRollover,
}

/// The active misbehaviors.
#[derive(Clone, Debug, Default)]
pub(super) struct MisbehaviorState {
    pub is_tripped: bool,
    pub derate_percent: Option<f64>,
    pub is_ignoring_setpoints: bool,
    pub is_unresponsive: bool,
    pub charge_step_percent: Option<f64>,
    pub has_zero_charge: bool,
    has_zero_meter: bool,
    stalled_counts_wh: Option<[i64; 2]>,
    has_meter_rollover: bool,
    /// The true discharged and charged energy at which the registers were zero.
    pub meter_origins_wh: [i64; 2],
}

impl MisbehaviorState {
    const METER_MODULUS_WH: i64 = 65_536;

    pub fn set(&mut self, misbehavior: Misbehavior, is_active: bool, meters_wh: [i64; 2]) {
        match misbehavior {
            Misbehavior::Trip => self.is_tripped = is_active,
            Misbehavior::Derate { percent } => {
                self.derate_percent = is_active.then_some(percent.clamp(0.0, 100.0));
            }
            Misbehavior::IgnoreSetpoint => self.is_ignoring_setpoints = is_active,
            Misbehavior::StopAnswering => self.is_unresponsive = is_active,
            Misbehavior::CoarseCharge { step_percent } => {
                self.charge_step_percent = (is_active && step_percent > 0.0).then_some(step_percent)
            }
            Misbehavior::ZeroCharge => self.has_zero_charge = is_active,
            Misbehavior::ZeroMeter => self.has_zero_meter = is_active,
            Misbehavior::StalledMeter => {
                let counts_wh = self
                    .stalled_counts_wh
                    .unwrap_or(self.get_meter_counts(meters_wh));
                self.stalled_counts_wh = is_active.then_some(counts_wh);
            }
            Misbehavior::MeterReset if is_active => self.meter_origins_wh = meters_wh,
            Misbehavior::MeterReset | Misbehavior::PowerCycle => {}
            Misbehavior::MeterRollover => {
                let counts_wh = self.get_meter_counts(meters_wh);
                self.meter_origins_wh = [0, 1].map(|index| meters_wh[index] - counts_wh[index]);
                self.has_meter_rollover = is_active;
            }
        }
    }

    fn get_meter_counts(&self, meters_wh: [i64; 2]) -> [i64; 2] {
        let modulus = if self.has_meter_rollover {
            Self::METER_MODULUS_WH
        } else {
            i64::MAX
        };
        [0, 1].map(|index| (meters_wh[index] - self.meter_origins_wh[index]) % modulus)
    }

    /// The register values for the true discharged and charged energy `meters_wh`.
    pub fn get_meter_registers(&self, meters_wh: [i64; 2]) -> [i64; 2] {
        if self.has_zero_meter {
            [0, 0]
        } else {
            self.stalled_counts_wh
                .unwrap_or(self.get_meter_counts(meters_wh))
        }
    }
}
