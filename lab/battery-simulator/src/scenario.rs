//! Conversions between battery models and the scenario and trace formats.

use crate::{BatteryModel, BatteryParameters, Misbehavior};
use nexbridge_battery::TrueCharge;
use nexbridge_scenario::traces::BatteryRow;
use nexbridge_scenario::{FaultAction, Inverter, Site};
use nexbridge_types::NodeId;

impl BatteryParameters {
    pub fn from_site(site: &Site, inverter: Inverter) -> Self {
        Self {
            nameplate: site.nameplate,
            initial_charge: TrueCharge::from_percent(site.initial_soc_percent),
            round_trip_efficiency_percent: site.round_trip_efficiency_percent,
            inverter,
            meter_seed: site.id.0.into(),
        }
    }
}

/// The battery of a site with an ideal inverter.
impl From<&Site> for BatteryParameters {
    fn from(site: &Site) -> Self {
        Self::from_site(site, Inverter::IDEAL)
    }
}

impl Misbehavior {
    /// `None` if `action` is not a battery fault. Deactivation ignores `value`.
    pub fn from_fault(action: FaultAction, value: Option<f64>) -> Option<Self> {
        Some(match action {
            FaultAction::KillWithBattery => Self::PowerCycle,
            FaultAction::BatteryTrip => Self::Trip,
            FaultAction::BatteryDerate => Self::Derate {
                percent: value.unwrap_or(50.0),
            },
            FaultAction::BatteryIgnore => Self::IgnoreSetpoint,
            FaultAction::BatterySilent => Self::StopAnswering,
            FaultAction::ChargeSteps => Self::CoarseCharge {
                step_percent: value.unwrap_or(1.0),
            },
            FaultAction::ChargeZero => Self::ZeroCharge,
            FaultAction::MeterZero => Self::ZeroMeter,
            FaultAction::MeterStall => Self::StalledMeter,
            FaultAction::MeterReset => Self::MeterReset,
            FaultAction::MeterRollover => Self::MeterRollover,
            _ => return None,
        })
    }
}

impl BatteryModel {
    /// The true state as a row of `batteries.csv`, rounded to 1 W, 10^-6 points and 1 mWh.
    pub fn to_trace_row(&self, site_id: NodeId, time_s: f64) -> BatteryRow {
        BatteryRow {
            time_s,
            site_id,
            power_w: self.get_power().0 as f64,
            soc_percent: (self.get_charge().expose_percent() * 1e6).round() / 1e6,
            net_energy_wh: (self.get_net_energy_wh() * 1e3).round() / 1e3,
        }
    }
}
