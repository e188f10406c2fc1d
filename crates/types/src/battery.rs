//! What the mesh may know about a battery. The true charge level is not part of it.

use crate::inverter::Cause;
use crate::{Energy, MeterId, Power};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// Bound of the secret charge offset, in percentage points. See `journal/charge-offset.md`.
pub const MAX_CHARGE_OFFSET_PERCENT: f64 = 0.75;

/// Time after the last setpoint write at which an inverter returns to 0 W by itself. The other sites take
/// over a lost site's share no sooner. See `journal/leases.md`.
pub const REVERT_TIMEOUT: Duration = Duration::from_secs(1);

/// Public ratings of a site. Both power limits are magnitudes and may be zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nameplate {
    pub capacity: Energy,
    pub max_charge: Power,
    pub max_discharge: Power,
}

/// The magnitudes to which a site has found its battery derated. They outlast the site's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LearnedLimits {
    pub max_charge_w: Option<Power>,
    pub max_discharge_w: Option<Power>,
    /// Why the site writes only 0 W until its owner clears the latch.
    #[serde(default)]
    pub latch: Option<Cause>,
}

impl Nameplate {
    /// Returns the larger of the two power limits.
    pub fn get_rating(&self) -> Power {
        self.max_charge.max(self.max_discharge)
    }
}

/// The charge level plus the site's secret offset. It cannot be serialized or printed.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub struct OffsetCharge(f64);

impl OffsetCharge {
    pub const fn from_percent(percent: f64) -> Self {
        Self(percent)
    }

    /// From 0 to 100, plus or minus [`MAX_CHARGE_OFFSET_PERCENT`].
    pub const fn get_percent(self) -> f64 {
        self.0
    }
}

impl fmt::Debug for OffsetCharge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("OffsetCharge(..)")
    }
}

/// One poll of a battery, unfiltered: the charge may be quantized and any register may glitch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BatteryReading {
    pub charge: OffsetCharge,
    /// Metered active power.
    pub power: Power,
    /// The step of the power register or of the setpoint register, whichever is larger.
    pub power_step: Power,
    /// Cumulative meter register of discharged energy.
    pub discharged_energy: Energy,
    /// Cumulative meter register of charged energy.
    pub charged_energy: Energy,
    /// False while the inverter reports that it is tripped, off or disconnected.
    pub is_operating: bool,
    /// Whether local control is the only reason against `is_operating`, so that the inverter still runs.
    pub is_under_local_control: bool,
    /// The step of the two energy registers.
    pub energy_step: Energy,
    pub meter_id: MeterId,
    /// Whether the owner has reversed the sign of the power register.
    pub is_power_negated: bool,
    /// The magnitudes that the device reports as its current limits, if it reports any.
    pub max_charge: Option<Power>,
    pub max_discharge: Option<Power>,
    /// The capacity that the device reports, which falls as it ages.
    pub capacity: Option<Energy>,
    /// The least time between two writes: the device's minimum or its response time, whichever is longer.
    pub write_interval: Duration,
}

/// An idle, half-full battery with exact registers and no limits.
impl Default for BatteryReading {
    fn default() -> Self {
        Self {
            charge: OffsetCharge::from_percent(50.0),
            power: Power::ZERO,
            power_step: Power(1),
            discharged_energy: Energy::ZERO,
            charged_energy: Energy::ZERO,
            is_operating: true,
            is_under_local_control: false,
            energy_step: Energy(1),
            is_power_negated: false,
            meter_id: MeterId::default(),
            max_charge: None,
            max_discharge: None,
            capacity: None,
            write_interval: Duration::ZERO,
        }
    }
}
