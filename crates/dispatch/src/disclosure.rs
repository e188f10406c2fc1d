//! How much of its distance from the mean a site withholds from the totals.
//!
//! The totals step by a site's lanes when it joins or leaves, and a lone unbalanced site's time to the band
//! is the fleet's. `journal/totals-disclosure.md` has the measurements and the alternatives.

use crate::offer::{FleetTotals, UNBALANCED_COUNT_LANE};

/// A site claims at most this distance if the budget allows. It balances at full power from there on, so
/// its curve shows no more.
const MAX_CLAIMED_DISTANCE_PERCENT: f64 = 5.0;
/// The unbalanced sites together move the mean by at most this. It hides 28 points of one of the largest
/// among 1,000 sites, and next to nothing in a small fleet or among many unbalanced sites.
const MAX_MEAN_SHIFT_PERCENT: f64 = 0.05;
/// The least fleet for which P5 has a goal. A larger one hides the same energy, which moves its mean less.
pub(crate) const MIN_PROTECTED_SITE_COUNT: f64 = 1000.0;

/// Returns the points by which all sites together may move the mean of `totals`.
pub(crate) fn compute_max_mean_shift(totals: &FleetTotals) -> f64 {
    MAX_MEAN_SHIFT_PERCENT
        / (f64::from(totals.get_site_count()) / MIN_PROTECTED_SITE_COUNT).max(1.0)
}

/// Returns the points by which the level in a site's offer is below `level_percent`. `totals` need not count
/// the site, because its first offer makes the largest step.
pub(crate) fn compute_hidden_distance(
    level_percent: f64,
    capacity_wh: f64,
    totals: &FleetTotals,
) -> f64 {
    let distance = (totals.get_mean_charge_percent()).map_or(0.0, |mean| level_percent - mean);
    let unbalanced_count = f64::from(totals.lanes[UNBALANCED_COUNT_LANE].max(1));
    let budget = compute_max_mean_shift(totals) * totals.get_in_service_capacity()
        / (capacity_wh * unbalanced_count);
    let excess = (distance.abs() - MAX_CLAIMED_DISTANCE_PERCENT).max(0.0);
    excess.min(budget).copysign(distance)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;

    #[test]
    fn sites_hide_their_distance_only_within_the_budget_of_the_mean() {
        for (site_count, unbalanced_count, level_percent, expected) in [
            (1000, 0, 20.0, -25.0),
            (1000, 1, 62.0, 7.0),
            (1000, 1, 54.0, 0.0),
            (1000, 500, 80.0, 0.05),
            (10, 1, 20.0, -0.25),
            (4000, 1, 20.0, -25.0),
            (4000, 2, 20.0, -12.5),
        ] {
            let mut lanes = [0; LANE_COUNT];
            lanes[IN_SERVICE_CAPACITY_LANE] = site_count * 125_000;
            lanes[STORED_ENERGY_LANE] = site_count * 62_500;
            lanes[SITE_COUNT_LANE] = site_count;
            lanes[UNBALANCED_COUNT_LANE] = unbalanced_count;
            let unit = LaneUnit { exponent: 4 };
            let hidden = compute_hidden_distance(
                level_percent,
                4e6,
                &FleetTotals {
                    topic: crate::Topic::NONE,
                    lanes,
                    unit,
                },
            );
            assert!(
                (hidden - expected).abs() < 1e-9,
                "{hidden} points, expected {expected}"
            );
        }
    }
}
