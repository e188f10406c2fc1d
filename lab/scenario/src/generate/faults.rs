//! The times of the fault presets and the crashes.

use super::presets::FaultGenerator;
use super::{GenerateError, GeneratorOptions};
use crate::fault::MAX_TOTAL_NODE_COUNT;
use crate::{Fault, FaultAction, SetpointRow};
use nexbridge_types::NodeId;
use rand::Rng;
use std::ops::Range;

/// With the default period and spacing, a preset starts and ends 2 to 3 s after a setpoint, so that
/// its recovery is measured on its own.
const FIRST_FAULT_S: f64 = 12.0;
const CRASH_DURATION_S: f64 = 5.0;
/// The random delay of each preset is at most this share of the period, which leaves half of the
/// default gap between two presets.
const MAX_DELAY_FRACTION: f64 = 1.0 / 6.0;
/// From shortly before a setpoint until its flood and its response are over.
const SETPOINT_OFFSET_S: Range<f64> = -0.3..0.5;
/// From shortly before an interval's end until most sites have saved it.
const SETTLEMENT_OFFSET_S: Range<f64> = -1.0..8.0;

/// When each preset starts. Every timing samples all phases of an epoch.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum FaultTiming {
    /// In the first second of its period.
    #[default]
    Fixed,
    /// The periods have a random phase, and each preset has a random delay.
    Random,
    /// Around the next setpoint.
    Setpoint,
    /// Around the next end of a settlement interval.
    Settlement,
}

/// Returns the start of the preset whose period begins at `time_s`.
fn draw_start_s(
    options: &GeneratorOptions,
    setpoints: &[SetpointRow],
    time_s: f64,
    rng: &mut impl Rng,
) -> f64 {
    match options.fault_timing {
        FaultTiming::Fixed => time_s + rng.random::<f64>(),
        FaultTiming::Random => {
            time_s + rng.random::<f64>() * MAX_DELAY_FRACTION * options.fault_period_s
        }
        FaultTiming::Setpoint => {
            let next = setpoints.get(setpoints.partition_point(|row| row.time_s < time_s));
            next.map_or(time_s, |row| row.time_s) + rng.random_range(SETPOINT_OFFSET_S)
        }
        FaultTiming::Settlement => {
            let interval_s = f64::from(options.settings.settlement_interval_s);
            (time_s / interval_s).ceil() * interval_s + rng.random_range(SETTLEMENT_OFFSET_S)
        }
    }
}

pub(super) fn generate_faults(
    options: &GeneratorOptions,
    ids: &[NodeId],
    setpoints: &[SetpointRow],
    rng: &mut impl Rng,
) -> Result<Vec<Fault>, GenerateError> {
    let list_times = |period_s: f64| {
        let times = (0..).map(move |index| FIRST_FAULT_S + f64::from(index) * period_s);
        times.take_while(|time_s| *time_s < options.settings.duration_s)
    };
    let phase_s = match options.fault_timing {
        FaultTiming::Random => rng.random::<f64>() * options.fault_period_s,
        _ => 0.0,
    };
    let duration_s = (options.fault_duration_s).unwrap_or(options.fault_period_s * 2.0 / 3.0);
    let mut generator = FaultGenerator {
        ids,
        gateway_count: options.settings.gateway_count,
        rng,
        faults: Vec::new(),
        node_count: 0,
    };
    for (time_s, preset) in
        list_times(options.fault_period_s).zip(options.fault_presets.iter().cycle())
    {
        let start_s = draw_start_s(options, setpoints, time_s + phase_s, generator.rng);
        generator.add_preset(*preset, start_s, duration_s);
        if generator.node_count > MAX_TOTAL_NODE_COUNT {
            let message = format!(
                "the faults exceed the limit of {MAX_TOTAL_NODE_COUNT} listed nodes; increase the fault period"
            );
            return Err(GenerateError::InvalidOption(message));
        }
    }
    for time_s in options.crash_period_s.into_iter().flat_map(list_times) {
        let time_s = time_s + generator.rng.random::<f64>() * options.crash_period_s.unwrap_or(0.0);
        generator.add_fault(FaultAction::Kill, 0.0, time_s, CRASH_DURATION_S);
    }
    let mut faults = generator.faults;
    faults.retain(|fault| fault.time_s < options.settings.duration_s);
    faults.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(faults)
}
