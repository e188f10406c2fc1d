//! Compares the energy registers with the integral of the power register.

use super::{Check, CheckKind};
use nexbridge_types::BatteryReading;

const RELATIVE_TOLERANCE: f64 = 0.1;
/// The test is long enough once each direction has moved this many steps of its register.
const MIN_STEP_COUNT: f64 = 4.0;

/// Each array holds the discharged and the charged energy.
pub(super) struct EnergyCheck {
    initial: BatteryReading,
    integrals_wh: [f64; 2],
    /// The sum of the changes of the power, each of which the register shows late.
    travel_w: f64,
}

impl EnergyCheck {
    pub fn new(initial: BatteryReading) -> Self {
        Self {
            initial,
            integrals_wh: [0.0; 2],
            travel_w: 0.0,
        }
    }

    pub fn add_interval(&mut self, power_w: f64, duration_s: f64) {
        self.integrals_wh[usize::from(power_w < 0.0)] += power_w.abs() * duration_s / 3_600.0;
    }

    pub fn add_step(&mut self, change_w: f64) {
        self.travel_w += change_w.abs();
    }

    /// Whether the register for the direction of `power_w` should have advanced visibly.
    pub fn has_enough_energy(&self, power_w: f64) -> bool {
        self.integrals_wh[usize::from(power_w < 0.0)]
            >= MIN_STEP_COUNT * self.initial.energy_step.0 as f64
    }

    pub fn compare_registers(&self, last: &BatteryReading, refresh_s: f64) -> Result<Check, Check> {
        let counts_wh = [
            last.discharged_energy.0 as f64 - self.initial.discharged_energy.0 as f64,
            last.charged_energy.0 as f64 - self.initial.charged_energy.0 as f64,
        ];
        // The delays of the rising and the falling edges cancel on average.
        let sampling_error_wh = self.travel_w * refresh_s / 4.0 / 3_600.0;
        let fits_power = |counts_wh: [f64; 2]| {
            (counts_wh.iter().zip(self.integrals_wh)).all(|(count, integral)| {
                let tolerance_wh = RELATIVE_TOLERANCE * integral + last.energy_step.0 as f64;
                (count - integral).abs() <= tolerance_wh + sampling_error_wh
            })
        };
        // Settlement recognizes a reversed meter, and exchanges its registers.
        let is_passed = fits_power(counts_wh) || fits_power([counts_wh[1], counts_wh[0]]);
        let detail = format!(
            "the meters counted {} Wh discharged and {} Wh charged; the metered power integrates to \
             {:.0} Wh and {:.0} Wh",
            counts_wh[0], counts_wh[1], self.integrals_wh[0], self.integrals_wh[1]
        );
        CheckKind::Meter.evaluate(is_passed, detail)
    }
}
