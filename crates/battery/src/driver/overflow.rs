//! Corrects a power register that overflows by its noise, at a rating just within its range.

use crate::measurement::MeterSample;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// The rest of the range is five times the largest noise that commissioning accepts.
const MIN_RANGE_PERCENT: i64 = 95;
/// The longest refresh period that commissioning accepts.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct OverflowCorrector {
    setpoint: Power,
    /// The newest valid sample after its correction, and its time.
    previous: Option<(Instant, MeterSample)>,
}

impl OverflowCorrector {
    pub fn handle_setpoint(&mut self, setpoint: Power) {
        self.setpoint = setpoint;
    }

    /// Unwraps `sample` if it has jumped from the setpoint's end of the range to the other end.
    pub fn correct_sample(&mut self, now: Instant, mut sample: MeterSample) -> MeterSample {
        let sign = self.setpoint.0.signum();
        if let Some((_, previous)) = self.find_sample_near_overflow()
            && let Some(range) = sample.power_range
            && previous.power_range == Some(range)
            && is_near_overflow(-sign * sample.power.0, range)
        {
            sample.power.0 += sign * 2 * (range + sample.power_step).0;
        }
        self.previous = Some((now, sample));
        sample
    }

    /// Returns the sample to use for a register that reads "not implemented", because that code is also the
    /// first value beyond each end of the range.
    pub fn find_substitute(&self, now: Instant) -> Option<MeterSample> {
        let (time, sample) = self.find_sample_near_overflow()?;
        (now - time <= MAX_SAMPLE_DURATION).then_some(sample)
    }

    fn find_sample_near_overflow(&self) -> Option<(Instant, MeterSample)> {
        let (_, sample) = self.previous?;
        let (range, sign) = (sample.power_range?, self.setpoint.0.signum());
        self.previous
            .filter(|_| is_near_overflow(sign * sample.power.0, range))
    }
}

fn is_near_overflow(magnitude_w: i64, range: Power) -> bool {
    magnitude_w > range.0 / 100 * MIN_RANGE_PERCENT
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sample(power_w: i64) -> MeterSample {
        MeterSample {
            power: Power(power_w),
            power_step: Power(10),
            power_range: Some(Power(327_670)),
            energy: None,
        }
    }

    #[test]
    fn only_a_jump_between_the_ends_and_away_from_the_setpoint_is_unwrapped() {
        for (setpoint_w, previous_w, power_w, expected_w) in [
            (327_000, 326_900, -327_360, 328_000),
            // A reversal, a reversed sign, and an override.
            (-327_000, 326_900, -327_360, -327_360),
            (327_000, -326_900, -327_360, -327_360),
            (327_000, 326_900, -300_000, -300_000),
        ] {
            for sign in [-1, 1] {
                let mut corrector = OverflowCorrector::default();
                corrector.handle_setpoint(Power(sign * setpoint_w));
                corrector.correct_sample(Instant(0), build_sample(sign * previous_w));
                let sample = corrector.correct_sample(Instant(1), build_sample(sign * power_w));
                assert_eq!(sample.power, Power(sign * expected_w));
            }
        }
    }

    #[test]
    fn invalid_register_has_a_substitute_only_near_an_overflow_and_for_one_refresh() {
        for (power_w, time_s, expected) in
            [(327_000, 3, true), (327_000, 5, false), (300_000, 3, false)]
        {
            let mut corrector = OverflowCorrector::default();
            corrector.handle_setpoint(Power(power_w));
            corrector.correct_sample(Instant(0), build_sample(power_w));
            let substitute = corrector.find_substitute(Instant(time_s * 1_000_000));
            assert_eq!(substitute.is_some(), expected, "{power_w} W, {time_s} s");
        }
    }
}
