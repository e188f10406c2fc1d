//! The checks on a setpoint that only a gateway makes: its lifetime, its size and the rate.

use crate::{MAX_LIFETIME, Refusal, RefusalCode};
use nexbridge_types::units::format_quantity;
use nexbridge_types::{Instant, Power, Setpoint};
use std::time::Duration;

/// A smaller excess is a command for everything that the fleet has. A larger one is a wrong unit.
const MAX_RATING_MULTIPLE: i64 = 10;
/// Every accepted setpoint floods the mesh, so the rate is limited to 100 a second.
const RATE_INTERVAL: Duration = Duration::from_millis(10);
const BURST_COUNT: u32 = 100;

pub(crate) fn check_magnitudes(setpoint: &Setpoint, total_rating: Power) -> Result<(), Refusal> {
    let (lifetime_ms, max_lifetime_ms) = (setpoint.lifetime_ms, MAX_LIFETIME.as_millis() as u32);
    if lifetime_ms > max_lifetime_ms {
        let message = format!("lifetime_ms is {lifetime_ms}, expected at most {max_lifetime_ms}");
        return Err(Refusal::new(RefusalCode::InvalidRequest, message));
    }
    check_power(setpoint.power, total_rating)
}

pub(crate) fn check_power(power: Power, total_rating: Power) -> Result<(), Refusal> {
    if power.0.saturating_abs() > total_rating.0.saturating_mul(MAX_RATING_MULTIPLE) {
        let message = format!(
            "{} is more than {MAX_RATING_MULTIPLE} times the fleet's rating of {}",
            format_quantity(power.0, "W"),
            format_quantity(total_rating.0, "W")
        );
        return Err(Refusal::new(RefusalCode::ExceedsRating, message));
    }
    Ok(())
}

#[derive(Default)]
pub struct RateLimit {
    /// The theoretical arrival time of the generic cell rate algorithm.
    next_arrival: Instant,
}

impl RateLimit {
    /// Counts a setpoint that has passed every other check.
    pub fn admit_setpoint(&mut self, now: Instant) -> Result<(), Refusal> {
        if self.next_arrival - now >= RATE_INTERVAL * BURST_COUNT {
            let message = format!(
                "the limit is one setpoint per {RATE_INTERVAL:?}, in bursts of {BURST_COUNT}"
            );
            return Err(Refusal::new(RefusalCode::RateLimited, message));
        }
        self.next_arrival = self.next_arrival.max(now) + RATE_INTERVAL;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fixtures::build_setpoint;

    #[test]
    fn lifetime_and_power_are_limited() {
        for (lifetime_ms, power_w, expected_code) in [
            (30_000, -10_000, None),
            (30_001, 0, Some(RefusalCode::InvalidRequest)),
            (30_000, 10_001, Some(RefusalCode::ExceedsRating)),
            (30_000, i64::MIN, Some(RefusalCode::ExceedsRating)),
        ] {
            let setpoint = Setpoint {
                lifetime_ms,
                power: Power(power_w),
                ..build_setpoint(1, 0)
            };
            let outcome = check_magnitudes(&setpoint, Power(1_000));
            assert_eq!(outcome.err().map(|refusal| refusal.code), expected_code);
        }
    }

    #[test]
    fn rate_allows_a_burst_and_then_one_setpoint_per_interval() {
        let mut limit = RateLimit::default();
        let counts = [1_000_000, 1_050_000].map(|time_us| {
            (0..200)
                .filter(|_| limit.admit_setpoint(Instant(time_us)).is_ok())
                .count()
        });
        assert_eq!(counts, [100, 5]);
    }
}
