//! Rounds the sustainable power, whose step would otherwise give the level of a site that joins or leaves.

use nexbridge_types::Power;

/// The steps of both directions together hide a site's level among `MIN_LARGE_SITE_COUNT` or more.
const MAX_STEP_SHARE: f64 = 0.04;
const MIN_LARGE_SITE_COUNT: u32 = 12;
/// A figure with larger steps would miss the true power by more than 5%.
const SMALL_FLEET_STEP_SHARE: f64 = 0.06;
/// The part of a step of at most `MAX_STEP_SHARE` by which a power may be rounded up.
const UPWARD_FRACTION: f64 = 0.25;

/// Rounds `power` to steps of one site's share of it. The highest value is `limit`, half a step above the next.
pub(super) fn coarsen_power(power: Power, limit: Power, site_count: u32) -> Power {
    let step_share = MAX_STEP_SHARE.min(1.0 / f64::from(site_count));
    let highest_w = power.0 as f64 * (1.0 + UPWARD_FRACTION * step_share);
    let step_share = match site_count {
        ..MIN_LARGE_SITE_COUNT => SMALL_FLEET_STEP_SHARE,
        _ => step_share,
    };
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
    use nexbridge_dispatch::{compute_noise_bound, round_mean_percent};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use std::collections::BTreeMap;

    const SAMPLE_COUNT: usize = 50_000;
    /// What a site of 1 MWh sustains for an hour per point, discharging and charging.
    const WATTS_PER_POINT: [f64; 2] = [9_330.0, 10_340.0];

    /// Returns the figures for 15 and 60 minutes. A site's part is its energy in that direction, with its noise.
    fn compute_figures(sites: &[(f64, [[f64; 2]; 2])], rating_w: f64) -> Vec<i64> {
        let mut figures_w = Vec::new();
        for direction in 0..2 {
            let mut limit = Power(rating_w as i64 * sites.len() as i64);
            for (period, hour_count) in [0.25, 1.0].into_iter().enumerate() {
                let parts_w = sites.iter().map(|(level, noises)| {
                    let points = [*level, 100.0 - level][direction];
                    (points * WATTS_PER_POINT[direction] / hour_count).min(rating_w)
                        * (1.0 + noises[direction][period])
                });
                let power = Power(parts_w.sum::<f64>() as i64);
                limit = coarsen_power(power, limit, sites.len() as u32);
                figures_w.push(limit.0);
            }
        }
        figures_w
    }

    /// One of `site_count` sites of 1 MWh at 20 to 80% leaves. The reader has every figure before and after, the stored energy too, and
    /// estimates the mean level of the samples with the same figures, which is the best possible estimate.
    fn assert_step_hides_level(site_count: u32, rating_w: f64) {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let bound = compute_noise_bound(site_count);
        let mut groups: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for index in 0..SAMPLE_COUNT {
            let sites = Vec::from_iter((0..site_count).map(|_| {
                let noises = [[0.0; 2]; 2].map(|row| row.map(|_| rng.random_range(-bound..bound)));
                (rng.random_range(20.0..80.0), noises)
            }));
            let figures_w = [&sites[..], &sites[1..]].map(|sites| compute_figures(sites, rating_w));
            let stored_figures = [&sites[..], &sites[1..]].map(|sites| {
                let count = sites.len() as f64;
                let mean = sites.iter().map(|site| site.0).sum::<f64>() / count;
                round_mean_percent(mean, count, [index as i32, count as i32])
                    .0
                    .to_bits()
            });
            groups
                .entry((figures_w, stored_figures))
                .or_default()
                .push(sites[0].0);
        }
        let squared_errors = groups.values().flat_map(|levels| {
            let mean = levels.iter().sum::<f64>() / levels.len() as f64;
            levels.iter().map(move |level| (level - mean).powi(2))
        });
        let error_points =
            (squared_errors.sum::<f64>() / (SAMPLE_COUNT - groups.len()) as f64).sqrt();
        assert!(
            error_points >= 5.0,
            "the step gives the level to {error_points} points among {site_count} sites of {rating_w} W"
        );
    }

    #[test]
    fn figure_is_at_most_one_percent_above_and_five_below_the_power() {
        for (site_count, min_share) in [(1, 0.95), (11, 0.95), (12, 0.97), (1_000, 0.999)] {
            for power_w in (400_000..1_000_000).step_by(100) {
                let figure = coarsen_power(Power(power_w), Power(1_000_000), site_count);
                let share = figure.0 as f64 / power_w as f64;
                assert!((min_share..=1.01).contains(&share), "{share}");
            }
        }
    }

    #[test]
    fn step_of_a_leaving_site_hides_its_level() {
        for site_count in [8, 9, 11, 12, 13, 16, 50] {
            for rating_w in [5e5, 7.5e5, 1e6, 1.5e6] {
                assert_step_hides_level(site_count, rating_w);
            }
        }
        assert_step_hides_level(16, 3e6);
        assert_step_hides_level(1_000, 1e6);
    }

    #[test]
    #[should_panic(expected = "the step gives the level")]
    fn step_of_a_leaving_site_hides_its_level_among_four_sites() {
        assert_step_hides_level(4, 1e6);
    }

    #[test]
    #[should_panic(expected = "the step gives the level")]
    fn step_of_a_leaving_site_hides_its_level_among_eight_fast_sites() {
        assert_step_hides_level(8, 3e6);
    }
}
