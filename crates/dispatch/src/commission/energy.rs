//! Compares the energy registers with the integral of the power register.

use super::{Check, CheckKind};
use crate::charge_filter::MAX_LEVEL_DELAY;
use nexbridge_types::BatteryReading;

const RELATIVE_TOLERANCE: f64 = 0.1;
/// The test is long enough once each direction has moved this many steps of its register.
const MIN_STEP_COUNT: f64 = 4.0;
/// The default test power moves a battery of 0.2C by a whole point within this time.
const MAX_SIGN_HOLD_S: f64 = 1_000.0;

/// Returns the discharged and the charged energy between two readings.
fn compute_counts_wh(first: &BatteryReading, last: &BatteryReading) -> [f64; 2] {
    [
        last.discharged_energy.0 as f64 - first.discharged_energy.0 as f64,
        last.charged_energy.0 as f64 - first.charged_energy.0 as f64,
    ]
}

/// Each array holds the discharged and the charged energy.
pub(super) struct EnergyCheck {
    initial: BatteryReading,
    integrals_wh: [f64; 2],
    /// The sum of the changes of the power, each of which the register shows late.
    travel_w: f64,
    /// The sum of the power times the change of the registers' net energy. It is negative if they are exchanged.
    correlation: f64,
    /// The step's time at which the wait for a change of the charge level began.
    wait_start_s: Option<f64>,
    /// The last level that may predate that time.
    reference_percent: f64,
    /// Whether that change had the direction of the power.
    is_sign_confirmed: bool,
}

impl EnergyCheck {
    pub fn new(initial: BatteryReading) -> Self {
        Self {
            initial,
            integrals_wh: [0.0; 2],
            travel_w: 0.0,
            correlation: 0.0,
            wait_start_s: None,
            reference_percent: 0.0,
            is_sign_confirmed: false,
        }
    }

    pub fn add_interval(&mut self, first: &BatteryReading, last: &BatteryReading, duration_s: f64) {
        let power_w = first.power.0 as f64;
        let [discharged_wh, charged_wh] = compute_counts_wh(first, last);
        self.correlation += power_w * (discharged_wh - charged_wh);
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

    /// Returns whether the direction of the power is established, and fails if the charge level refutes it. Exchanged
    /// registers come from a reversed meter, or from a wrong sign of both the setpoint and the power. Only the next
    /// change of the level, under the settled power of `reading`, tells which.
    pub fn poll_sign(&mut self, reading: &BatteryReading, time_s: f64) -> Result<bool, Check> {
        if self.correlation >= 0.0 || self.is_sign_confirmed {
            return Ok(true);
        }
        let percent = reading.charge.get_percent();
        let wait_s = time_s - *self.wait_start_s.get_or_insert(time_s);
        // A late level still shows the earlier steps, whose directions alternate.
        if wait_s <= MAX_LEVEL_DELAY.as_secs_f64() {
            self.reference_percent = percent;
        }
        let rise_percent = percent - self.reference_percent;
        let agreement = -rise_percent * reading.power.0 as f64;
        self.is_sign_confirmed = agreement > 0.0;
        let cause = if agreement < 0.0 {
            "and so does the charge level; reverse both --battery-sign and --meter-sign"
        } else if agreement == 0.0 && wait_s > MAX_LEVEL_DELAY.as_secs_f64() + MAX_SIGN_HOLD_S {
            "and the charge level has not moved to show which is right; repeat the test with a higher --test-power-kw"
        } else {
            return Ok(self.is_sign_confirmed);
        };
        Err(CheckKind::Sign.build_failure(format!(
            "the energy registers move against the metered power of {} W, {cause}",
            reading.power.0
        )))
    }

    /// Whether [`Self::poll_sign`] is waiting for a change of the charge level.
    pub fn is_awaiting_level(&self) -> bool {
        self.wait_start_s.is_some() && self.correlation < 0.0 && !self.is_sign_confirmed
    }

    pub fn compare_registers(&self, last: &BatteryReading, refresh_s: f64) -> Result<Check, Check> {
        let counts_wh = compute_counts_wh(&self.initial, last);
        // The delays of the rising and the falling edges cancel on average.
        let sampling_error_wh = self.travel_w * refresh_s / 4.0 / 3_600.0;
        let fits_power = |counts_wh: [f64; 2]| {
            (counts_wh.iter().zip(self.integrals_wh)).all(|(count, integral)| {
                let tolerance_wh = RELATIVE_TOLERANCE * integral + last.energy_step.0 as f64;
                (count - integral).abs() <= tolerance_wh + sampling_error_wh
            })
        };
        // Settlement recognizes a reversed meter, and exchanges its registers.
        let is_passed = fits_power(counts_wh)
            || self.is_sign_confirmed && fits_power([counts_wh[1], counts_wh[0]]);
        let detail = format!(
            "the meters counted {} Wh discharged and {} Wh charged; the metered power integrates to \
             {:.0} Wh and {:.0} Wh",
            counts_wh[0], counts_wh[1], self.integrals_wh[0], self.integrals_wh[1]
        );
        CheckKind::Meter.evaluate(is_passed, detail)
    }
}
