//! Tests whether the power readings and the counts of the registers are only delayed copies of each other.

/// A site reads its battery far more often during a ramp, and only one reading per period is compared.
const READING_PERIOD_MS: i64 = 1_000;
const MAX_JITTER_MS: i64 = 250;
const POWER_DELAY_COUNT: usize = 16;
const REGISTER_DELAY_COUNT: usize = 64;

/// Compares a leading energy with a lagging one. The index of each array is a delay, as a number of readings.
#[derive(Clone)]
struct Comparison<const DELAY_COUNT: usize> {
    leading_wh: [Option<i64>; DELAY_COUNT],
    /// The first difference between the delayed leading energy and the lagging one.
    offsets_wh: [Option<i64>; DELAY_COUNT],
    is_refuted: [bool; DELAY_COUNT],
}

impl<const DELAY_COUNT: usize> Default for Comparison<DELAY_COUNT> {
    fn default() -> Self {
        Self {
            leading_wh: [None; DELAY_COUNT],
            offsets_wh: [None; DELAY_COUNT],
            is_refuted: [false; DELAY_COUNT],
        }
    }
}

impl<const DELAY_COUNT: usize> Comparison<DELAY_COUNT> {
    fn add_reading(&mut self, leading_wh: i64, lagging_wh: i64, tolerance_wh: i64) {
        self.leading_wh.rotate_right(1);
        self.leading_wh[0] = Some(leading_wh);
        for (index, leading_wh) in self.leading_wh.iter().map_while(|wh| *wh).enumerate() {
            let offset_wh = self.offsets_wh[index].get_or_insert(leading_wh - lagging_wh);
            self.is_refuted[index] |= (leading_wh - lagging_wh - *offset_wh).abs() > tolerance_wh;
        }
    }

    fn restart_comparison(&mut self, lagging_wh: i64) {
        self.offsets_wh = self.leading_wh.map(|wh| Some(wh? - lagging_wh));
        self.is_refuted.fill(false);
    }
}

/// All energy is discharge minus charge, which a filter conserves.
#[derive(Clone, Default)]
pub(super) struct DelayCheck {
    late_power: Comparison<POWER_DELAY_COUNT>,
    late_counts: Comparison<REGISTER_DELAY_COUNT>,
    /// The integrated power at the start of the comparison.
    start_integral_wh: i64,
    /// The same at the newest reading, which may not have been compared.
    integral_wh: i64,
    /// The newest compared count without the estimate of a stall, which late registers resemble.
    count_wh: i64,
    /// The time until the next reading is due.
    remaining_ms: i64,
}

impl DelayCheck {
    /// Starts the comparison again, with an integrated power of zero.
    pub fn restart_comparison(&mut self) {
        self.start_integral_wh = self.integral_wh;
        (self.late_power).restart_comparison(self.late_counts.leading_wh[0].unwrap_or(0));
        self.late_counts.restart_comparison(self.count_wh);
    }

    /// `total_wh` is `count_wh` plus the estimate of a stall.
    pub fn add_reading(
        &mut self,
        elapsed_ms: u64,
        total_wh: i64,
        count_wh: i64,
        integral_wh: i64,
        tolerance_wh: i64,
    ) {
        let integral_wh = self.start_integral_wh + integral_wh;
        self.integral_wh = integral_wh;
        self.remaining_ms = self.remaining_ms.saturating_sub_unsigned(elapsed_ms);
        if self.remaining_ms > MAX_JITTER_MS {
            return;
        }
        self.remaining_ms = self.remaining_ms.max(0) + READING_PERIOD_MS;
        self.count_wh = count_wh;
        self.late_power
            .add_reading(total_wh, integral_wh, tolerance_wh);
        self.late_counts
            .add_reading(integral_wh, count_wh, tolerance_wh);
    }

    /// Whether one delay of the power explains every reading since the start of the comparison.
    pub fn is_power_late(&self) -> bool {
        self.late_power.is_refuted.contains(&false)
    }

    /// Whether one delay of the power or of the registers does.
    pub fn explains_counts(&self) -> bool {
        self.is_power_late() || self.late_counts.is_refuted.contains(&false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_explains_late_counts_at_every_rate_of_readings() {
        // The power rises by 20 kW/s from 30 s on.
        let compute_energy_wh = |time_ms: i64| (time_ms - 30_000).max(0).pow(2) / 360_000;
        for period_ms in [1_000, 250, 60] {
            for (gain, is_expected) in [(1, true), (3, false)] {
                let mut check = DelayCheck::default();
                for time_ms in (0..200_000).step_by(period_ms) {
                    let count_wh = gain * compute_energy_wh(time_ms - 20_000);
                    let integral_wh = compute_energy_wh(time_ms);
                    check.add_reading(period_ms as u64, count_wh, count_wh, integral_wh, 500);
                }
                assert_eq!(
                    check.explains_counts(),
                    is_expected,
                    "{period_ms} ms, gain {gain}"
                );
            }
        }
    }
}
