//! Averages the network's jitter out of the times at which the initiator sent its results.

use nexbridge_types::Instant;
use std::time::Duration;

/// A time that is further than this from the initiator's schedule starts a new schedule.
const MAX_JITTER_S: f64 = 0.08;
/// The estimate averages over about this many results.
const MAX_SAMPLE_COUNT: u32 = 12;

#[derive(Default)]
pub(crate) struct PhaseFilter {
    estimate: Instant,
    sample_count: u32,
    /// The mean distance of the measurements from the schedule. It outlasts a change of the schedule.
    jitter_s: f64,
}

impl PhaseFilter {
    /// Forgets the schedule, which the initiator leaves when the membership changes.
    pub(crate) fn reset(&mut self) {
        self.sample_count = 0;
    }

    pub(crate) fn get_jitter_s(&self) -> f64 {
        self.jitter_s
    }

    /// Returns the estimate of the time that was measured as `measured`.
    pub(crate) fn filter_time(&mut self, measured: Instant, period: Duration) -> Instant {
        let (gap_s, period_s) = (
            (measured - self.estimate).as_secs_f64(),
            period.as_secs_f64(),
        );
        let residual_s = gap_s - (gap_s / period_s).round().max(1.0) * period_s;
        self.sample_count = if residual_s.abs() < MAX_JITTER_S {
            (self.sample_count + 1).min(MAX_SAMPLE_COUNT)
        } else {
            1
        };
        if self.sample_count > 1 {
            self.jitter_s += (residual_s.abs() - self.jitter_s) / f64::from(MAX_SAMPLE_COUNT);
        }
        let correction_s = residual_s * (f64::from(self.sample_count).recip() - 1.0);
        self.estimate = Instant((measured.0).saturating_add_signed((correction_s * 1e6) as i64));
        self.estimate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(750);

    #[test]
    fn jitter_is_averaged_across_missed_results_and_a_new_schedule_is_followed_at_once() {
        let mut filter = PhaseFilter::default();
        for (index, epoch) in (1..40).filter(|epoch| epoch % 5 != 0).enumerate() {
            let true_us = 750_000 * epoch + 300_000;
            let measured = Instant(true_us + 40_000 * (index as u64 % 2) - 20_000);
            let error_us = filter.filter_time(measured, PERIOD).0.abs_diff(true_us);
            assert!(index < 8 || error_us < 3_000, "{error_us} us at {epoch}");
        }
        let shifted = Instant(750_000 * 40 + 500_000);
        assert_eq!(filter.filter_time(shifted, PERIOD), shifted);
    }
}
