//! Named workloads, by which the response under faults is measured.

use super::{FaultPreset, FaultTiming, GeneratorOptions, SetpointPattern};
use crate::Settings;

/// 100 reversals. Their spacing shares no period with the epochs.
const DURATION_S: f64 = 203.0;
const REVERSAL_SPACING_S: f64 = 2.03;
const SETTLEMENT_INTERVAL_S: u32 = 65;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Workload {
    /// Reversals every 2 s, and a crash a minute.
    Calm,
    /// Reversals, a crash every 5 s, and every 40 s 10% killed or paused or a gateway lost.
    Churn,
    /// The same, with a partition, a restart wave or flapping links between those faults.
    Harsh,
    /// `Harsh` on mobile links.
    Mobile,
    /// A constant command, and every 24 s 10% killed or paused or a 50/50 partition.
    Constant,
    /// A constant command, and every 24 s 10% killed with their batteries.
    BatteryLoss,
    /// A constant command, and a crash a second.
    Crashes,
    /// Reversals, and a crash a second.
    CrashesReversals,
    /// Reversals, and every 20 s a host that stalls or is slow, or one-way links.
    Stalls,
    /// `Churn` with very uneven sites.
    Uneven,
}

impl Workload {
    pub fn build_options(self, site_count: usize, seed: u64) -> GeneratorOptions {
        use FaultPreset::*;
        let (presets, fault_period_s, crash_period_s): (&[_], _, _) = match self {
            Self::Calm => (&[], DURATION_S, Some(60.0)),
            Self::Churn | Self::Uneven => (&[Kill, GatewayKill, Pause], 40.0, Some(5.0)),
            Self::Harsh | Self::Mobile => (
                &[Kill, Partition, GatewayKill, RestartWave, Pause, Flapping],
                20.0,
                Some(5.0),
            ),
            Self::Constant => (&[Kill, Pause, Partition], 24.0, None),
            Self::BatteryLoss => (&[KillWithBattery], 24.0, None),
            Self::Crashes | Self::CrashesReversals => (&[], DURATION_S, Some(1.0)),
            Self::Stalls => (&[Stall, SlowHost, OneWay], 20.0, None),
        };
        let mut fault_presets = presets.to_vec();
        // So that every preset meets the heavy balancing at the start of a run.
        fault_presets.rotate_left((seed % presets.len().max(1) as u64) as usize);
        let is_constant = matches!(self, Self::Constant | Self::BatteryLoss | Self::Crashes);
        let mut settings = Settings {
            duration_s: DURATION_S,
            settlement_interval_s: SETTLEMENT_INTERVAL_S,
            // The reference conditions have none.
            has_grid_meter: false,
            ..Settings::default()
        };
        if self == Self::Mobile {
            settings = settings.with_mobile_links();
        }
        GeneratorOptions {
            site_count,
            seed,
            settings,
            pattern: if is_constant {
                SetpointPattern::Constant
            } else {
                SetpointPattern::Reversal
            },
            setpoint_spacing_s: REVERSAL_SPACING_S,
            has_uneven_sites: self == Self::Uneven,
            fault_presets,
            fault_period_s,
            // Under a constant command, the start and the end of a fault are each measured alone.
            fault_duration_s: is_constant.then_some(fault_period_s / 2.0),
            fault_timing: FaultTiming::Random,
            crash_period_s,
            ..GeneratorOptions::default()
        }
    }
}
