//! What the mesh may know about a battery. The true charge level is not part of it.

use crate::cause::Cause;
use crate::{Energy, MeterId, Power};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// Bound of the secret charge offset, in percentage points. See `journal/charge-offset.md`.
pub const MAX_CHARGE_OFFSET_PERCENT: f64 = 0.75;

/// The shortest time after the last setpoint write at which an inverter returns to 0 W by itself. The other sites take
/// over a lost site's share no sooner. See `journal/takeover.md`.
pub const REVERT_TIMEOUT: Duration = Duration::from_secs(2);
/// A site renews its setpoint within this time.
pub const MAX_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// The times after a write between which the inverter starts to return to 0 W, unless another write follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RevertWindow {
    pub earliest: Duration,
    pub latest: Duration,
}

impl RevertWindow {
    /// That of an exact timer with the shortest timeout.
    pub const USUAL: Self = Self {
        earliest: REVERT_TIMEOUT,
        latest: REVERT_TIMEOUT,
    };
}

/// The bounds of the time by which a revert timer expires after its timeout. An early expiry is negative.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimerTolerance {
    pub min_error_s: f64,
    pub max_error_s: f64,
}

impl TimerTolerance {
    pub const EXACT: Self = Self {
        min_error_s: 0.0,
        max_error_s: 0.0,
    };
    /// What SunSpec's conformance tests allow.
    pub const SUNSPEC: Self = Self {
        min_error_s: -2.0,
        max_error_s: 2.0,
    };

    pub fn is_valid(self) -> bool {
        (Self::SUNSPEC.min_error_s..=self.max_error_s).contains(&self.min_error_s)
            && self.max_error_s <= Self::SUNSPEC.max_error_s
    }

    /// Returns the shortest timeout, in whole seconds, that cannot expire within `write_gap` after a write, nor
    /// within two renewals.
    pub fn select_timeout(self, write_gap: Duration) -> Duration {
        let write_gap_s = write_gap.max(2 * MAX_RENEWAL_INTERVAL).as_secs_f64();
        let timeout_s = (write_gap_s - self.min_error_s.min(0.0)).ceil();
        Duration::from_secs(timeout_s as u64).max(REVERT_TIMEOUT)
    }

    pub fn compute_window(self, timeout: Duration) -> RevertWindow {
        let add_error = |error_s: f64| {
            Duration::try_from_secs_f64((timeout.as_secs_f64() + error_s).max(0.0))
                .unwrap_or(Duration::MAX)
        };
        RevertWindow {
            earliest: add_error(self.min_error_s),
            latest: add_error(self.max_error_s),
        }
    }
}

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
    /// The wiring with which the charge level has followed the power. A rise during a discharge then has another cause.
    #[serde(default)]
    pub confirmed_wiring: Option<Wiring>,
}

/// What decides the direction in which a setpoint moves the battery, and in which the site sees it move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wiring {
    pub meter_id: MeterId,
    pub is_setpoint_negated: bool,
    pub is_power_negated: bool,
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
    /// Whether a source on the DC side, such as solar power, can raise the charge level without passing the meter.
    pub has_dc_source: bool,
    /// The step of the two energy registers.
    pub energy_step: Energy,
    /// Whether the device file gives both 16 bits of watt-hours, so that they roll over at 65,536 Wh.
    pub has_narrow_energy_registers: bool,
    pub meter_id: MeterId,
    /// Whether the owner has reversed the sign of the power register.
    pub is_power_negated: bool,
    /// Whether a positive setpoint is written as a negative value.
    pub is_setpoint_negated: bool,
    /// The magnitudes that the device reports as its current limits, if it reports any.
    pub max_charge: Option<Power>,
    pub max_discharge: Option<Power>,
    /// The capacity that the device reports, which falls as it ages.
    pub capacity: Option<Energy>,
    /// The least time between two writes: the device's minimum or its response time, whichever is longer.
    pub write_interval: Duration,
    /// The time in which the device takes one setpoint and answers one poll, with its pauses between requests.
    pub request_cycle: Duration,
    /// The time since the request for the power and the energy. The device has sampled them within it.
    pub latency: Duration,
    /// The timeout of the device's revert timer. `None` if it keeps none.
    pub revert_timeout: Option<Duration>,
}

impl BatteryReading {
    pub fn get_wiring(&self) -> Wiring {
        Wiring {
            meter_id: self.meter_id,
            is_setpoint_negated: self.is_setpoint_negated,
            is_power_negated: self.is_power_negated,
        }
    }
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
            has_dc_source: false,
            energy_step: Energy(1),
            has_narrow_energy_registers: false,
            is_power_negated: false,
            is_setpoint_negated: false,
            meter_id: MeterId::default(),
            max_charge: None,
            max_discharge: None,
            capacity: None,
            write_interval: Duration::ZERO,
            request_cycle: Duration::ZERO,
            latency: Duration::ZERO,
            revert_timeout: Some(REVERT_TIMEOUT),
        }
    }
}
