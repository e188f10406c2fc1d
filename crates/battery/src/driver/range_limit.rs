//! Keeps the power within the range of a power register that would otherwise wrap.
//!
//! A device that fits its scale factor to the power needs no limit, but shows that only when the power exceeds the
//! range. A range that is a small part of the rating therefore starts with a *trial*: a limit slightly beyond it.

use crate::Ratings;
use nexbridge_types::{Instant, Nameplate, Power};
use std::time::Duration;

/// The rest of the range absorbs the inverter's gain error.
const USABLE_RANGE_PERCENT: i64 = 85;
/// A trial allows this share of the range, or of the rating if that is more, which exceeds any deadband.
const TRIAL_RANGE_PERCENT: i64 = 125;
const TRIAL_RATING_PERCENT: i64 = 5;
/// A range up to this share of the rating gets a trial, because a wrap then misstates little power.
const MAX_TRIAL_RANGE_PERCENT: i64 = 10;
/// A trial ends at a wrapped reading, or after this many readings with a setpoint beyond the range.
const MAX_TRIAL_READING_COUNT: u32 = 30;
/// The device may have ignored the trial's setpoints. Two wraps within 5 minutes could latch the battery off.
const TRIAL_RETRY_DELAY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct RangeLimit {
    /// Its ratings stand in for those that the device does not report.
    pub enrolled: Option<Nameplate>,
    /// Whether the device fits its scale factor to the power.
    is_scale_dynamic: bool,
    previous_range: Option<Power>,
    setpoint: Power,
    trial_reading_count: u32,
    next_trial_at: Instant,
}

impl RangeLimit {
    pub fn new(is_scale_dynamic: bool) -> Self {
        Self {
            is_scale_dynamic,
            ..Self::default()
        }
    }

    pub fn disable_trials(&mut self) {
        self.next_trial_at = Instant(u64::MAX);
    }

    pub fn handle_setpoint(&mut self, setpoint: Power) {
        self.setpoint = setpoint;
    }

    pub fn handle_sample(&mut self, now: Instant, power: Power, range: Option<Power>) {
        let previous_range = std::mem::replace(&mut self.previous_range, range);
        let (Some(previous_range), Some(range)) = (previous_range, range) else {
            return;
        };
        // A scale factor also changes without power, as at the end of an inverter's boot.
        self.is_scale_dynamic |= range > previous_range && power.0.abs() > previous_range.0 / 4;
        if self.setpoint.0.abs() > range.0 && now >= self.next_trial_at {
            self.trial_reading_count += 1;
            let has_wrapped = -self.setpoint.0.signum() * power.0 > range.0 / 4;
            if has_wrapped || self.trial_reading_count >= MAX_TRIAL_READING_COUNT {
                (self.trial_reading_count, self.next_trial_at) = (0, now + TRIAL_RETRY_DELAY);
            }
        }
    }

    /// Lowers each of `ratings` that exceeds the range of the latest sample. Returns that range if it has lowered one.
    pub fn limit_ratings(&self, now: Instant, ratings: &mut Ratings) -> Option<Power> {
        let range = self.previous_range.filter(|_| !self.is_scale_dynamic)?;
        let enrolled = self.enrolled.unwrap_or_default();
        let mut exceeded_range = None;
        for (limit, enrolled_rating) in [
            (&mut ratings.max_charge, enrolled.max_charge),
            (&mut ratings.max_discharge, enrolled.max_discharge),
        ] {
            let rating = limit.unwrap_or(enrolled_rating);
            if rating <= range {
                continue;
            }
            let scale_power = |power: Power, percent| Power(power.0.saturating_mul(percent) / 100);
            let is_trial =
                now >= self.next_trial_at && range <= scale_power(rating, MAX_TRIAL_RANGE_PERCENT);
            *limit = Some(if is_trial {
                scale_power(range, TRIAL_RANGE_PERCENT)
                    .max(scale_power(rating, TRIAL_RATING_PERCENT))
            } else {
                scale_power(range, USABLE_RANGE_PERCENT)
            });
            exceeded_range = Some(range);
        }
        exceeded_range
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATING: Power = Power(1_000_000);

    /// Discharges at the limit for 20 polls of a device without ratings, and returns each power. `read_register`
    /// maps the poll's index and the true power to the reading and its range.
    fn run_polls(read_register: fn(u64, i64) -> (i64, i64)) -> Vec<i64> {
        let (mut limit, mut power) = (RangeLimit::new(false), Power::ZERO);
        limit.enrolled = Some(Nameplate {
            max_discharge: RATING,
            ..Nameplate::default()
        });
        Vec::from_iter((0..20).map(|index| {
            let (now, mut ratings) = (Instant(index * 1_000_000), Ratings::default());
            let (reading_w, range_w) = read_register(index, power.0);
            limit.handle_sample(now, Power(reading_w), Some(Power(range_w)));
            limit.limit_ratings(now, &mut ratings);
            power = ratings.max_discharge.unwrap_or(RATING);
            limit.handle_setpoint(power);
            power.0
        }))
    }

    #[test]
    fn narrow_register_limits_the_enrolled_rating() {
        assert_eq!(run_polls(|_, power_w| (power_w, 300_000)), [255_000; 20]);
        assert_eq!(run_polls(|_, power_w| (power_w, RATING.0)), [RATING.0; 20]);
    }

    #[test]
    fn scale_factor_during_a_boot_does_not_lift_the_limit() {
        let powers = run_polls(|index, power_w| match index {
            5 => (0, 30_000),
            6 => (0, 300_000),
            _ => (power_w, 300_000),
        });
        assert_eq!(powers[19], 255_000);
    }

    #[test]
    fn automatic_scale_factor_lifts_the_limit() {
        let powers = run_polls(|_, power_w| {
            let mut ranges_w = (0..5).map(|exponent| 327 * 10_i64.pow(exponent));
            (
                power_w,
                ranges_w.find(|range_w| *range_w >= power_w).unwrap(),
            )
        });
        assert_eq!(powers[1..], [RATING.0; 19]);
    }

    /// Below its range, this register reads like a fixed one, which a trial would wrap by most of the rating.
    #[test]
    #[should_panic(expected = "the limit stays at")]
    fn known_issue_automatic_scale_factor_with_a_wide_first_range() {
        let powers = run_polls(|_, power_w| {
            let range_w = if power_w > 327_670 {
                3_276_700
            } else {
                327_670
            };
            (power_w, range_w)
        });
        assert_eq!(powers[19], RATING.0, "the limit stays at {} W", powers[19]);
    }

    #[test]
    fn trial_ends_at_the_first_wrapped_reading() {
        let powers = run_polls(|_, power_w| ((power_w as i16).into(), 32_767));
        assert_eq!(powers[1..], [27_851; 19]);
    }
}
