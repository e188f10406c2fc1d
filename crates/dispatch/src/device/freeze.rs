//! Detects a power register that repeats an old value.

use nexbridge_types::{BatteryReading, Energy, Instant};
use std::time::Duration;

use crate::charge_filter::MAX_STEP_PERCENT;

/// Exceeds the longest refresh period that commissioning accepts.
const MIN_FREEZE_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct FreezeDetector {
    /// The first of the consecutive readings that have the same unexplained power, and its time.
    first: Option<(Instant, BatteryReading)>,
    is_frozen: bool,
}

impl FreezeDetector {
    /// Whether the energy registers or the charge level contradict the newest power.
    pub fn is_frozen(&self) -> bool {
        self.is_frozen
    }

    /// `is_explained` is true if the setpoint or the meter's offset accounts for the power of `reading`.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: BatteryReading,
        is_explained: bool,
        capacity: Energy,
    ) {
        (self.first).take_if(|(_, first)| is_explained || first.power != reading.power);
        let (started_at, first) = *self.first.get_or_insert((now, reading));
        let (duration, power) = (now - started_at, reading.power.0 as f64);
        // A register confirms the power if it has moved by half of the power's integral.
        let expected_wh = power.abs() * duration.as_secs_f64() / 3_600.0 / 2.0;
        let expected_percent = 100.0 * expected_wh / capacity.0.max(1) as f64;
        let compute_net_wh = |reading: &BatteryReading| {
            reading.discharged_energy.0 as f64 - reading.charged_energy.0 as f64
        };
        let moved_wh = (compute_net_wh(&reading) - compute_net_wh(&first)).abs();
        let moved_percent = (reading.charge.get_percent() - first.charge.get_percent()).abs();
        let is_energy_short = moved_wh + (reading.energy_step.0 as f64) < expected_wh;
        // The charge level alone contradicts the power only beyond its coarsest step.
        let tolerance_percent = f64::from(!is_energy_short) * MAX_STEP_PERCENT;
        self.is_frozen =
            duration >= MIN_FREEZE_DURATION && moved_percent + tolerance_percent < expected_percent;
    }
}
