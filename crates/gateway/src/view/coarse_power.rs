//! Rounds the sustainable power, whose step would otherwise give the level of a site that joins or leaves.

use nexbridge_types::Power;

/// A figure with larger steps would miss the true power by more than 5%.
const MAX_STEP_SHARE: f64 = 0.04;
/// The part of a step by which a power may be rounded up.
const UPWARD_FRACTION: f64 = 0.25;

/// Rounds `power` to steps of one site's share of it. The highest value is `limit`, half a step above the next.
pub(super) fn coarsen_power(power: Power, limit: Power, site_count: u32) -> Power {
    let step_share = MAX_STEP_SHARE.min(1.0 / f64::from(site_count));
    let highest_w = power.0 as f64 * (1.0 + UPWARD_FRACTION * step_share);
    if highest_w >= limit.0 as f64 {
        return limit;
    }
    if highest_w <= 0.0 {
        return Power::ZERO;
    }
    let step_count = (highest_w / limit.0 as f64).log(1.0 + step_share).round() - 0.5;
    Power((limit.0 as f64 * (1.0 + step_share).powf(step_count)) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One site leaves `site_count - 1` others at 40 to 60%. Each has 1 MW, and sustains 10 kW per point.
    fn assert_step_hides_level(site_count: u32) {
        let other_count = i64::from(site_count) - 1;
        let mut squared_errors = Vec::new();
        for others_w in (400_000..600_000)
            .step_by(1_000)
            .map(|power_w| power_w * other_count)
        {
            for site_w in (200_000..800_000).step_by(10_000) {
                let [before, after] = [
                    (others_w + site_w, other_count + 1),
                    (others_w, other_count),
                ]
                .map(|(power_w, count)| {
                    coarsen_power(Power(power_w), Power(count * 1_000_000), site_count)
                });
                assert!((0.97..=1.01).contains(&(after.0 as f64 / others_w as f64)));
                squared_errors.push((((before - after).0 - site_w) as f64 / 1e4).powi(2));
            }
        }
        let error_points =
            (squared_errors.iter().sum::<f64>() / squared_errors.len() as f64).sqrt();
        assert!(
            error_points >= 5.0,
            "the step gives the level to {error_points} points"
        );
    }

    #[test]
    fn step_of_a_leaving_site_hides_its_level() {
        for site_count in [8, 16, 1_000] {
            assert_step_hides_level(site_count);
        }
    }

    #[test]
    #[should_panic(expected = "the step gives the level")]
    fn step_of_a_leaving_site_hides_its_level_among_four_sites() {
        assert_step_hides_level(4);
    }
}
