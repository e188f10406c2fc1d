//! The mean charge level toward which a site balances.
//!
//! Ratio consensus yields the mean as it was at the start of an instance, 30 to 60 s ago. The site
//! moves it on by the energy that the fleet has been commanded and has lost since.
//! The gathered mean stands in
//! whenever the two disagree, so neither slow mixing nor a dishonest neighbor can mislead the site.

use crate::SECONDS_PER_POINT_AT_1C;
use crate::disclosure::compute_max_mean_shift;
use crate::offer::FleetTotals;
use nexbridge_types::{Instant, Power};

/// Bounds the ratio's difference from the gathered mean, plus the shift by hidden distances that both
/// have. The rest of the promised 0.02 points covers the age of the gathered mean.
const MAX_ERROR_PERCENT: f64 = 0.018;
/// Applies in a fleet of under 4,000 sites, where the shift alone can use up `MAX_ERROR_PERCENT`.
const MIN_DISAGREEMENT_LIMIT_PERCENT: f64 = 0.0055;

/// The share of the batteries' throughput that is lost at a typical round-trip efficiency of 90%. A fleet
/// that is far from it uses the gathered mean while it moves much power.
const LOSS_FRACTION: f64 = 0.05;

#[derive(Default)]
pub(crate) struct MeanEstimate {
    /// The previous instance's ratio, moved on to `updated_at`.
    ratio_percent: Option<f64>,
    /// The change of the mean since the start of the running instance.
    drift_percent: f64,
    updated_at: Option<Instant>,
}

impl MeanEstimate {
    /// Takes the start of an instance, with the ratio of the previous one if the site took part in it.
    pub(crate) fn start_instance(&mut self, ratio_percent: Option<f64>) {
        self.ratio_percent = ratio_percent.map(|percent| percent + self.drift_percent);
        self.drift_percent = 0.0;
    }

    /// Moves the estimate on as if the fleet had followed `target` since the last call.
    pub(crate) fn extrapolate(&mut self, now: Instant, totals: &FleetTotals, target: Power) {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        let report = totals.build_report(target);
        let drain_w = report.expected_power.0 as f64 + LOSS_FRACTION * report.gross_power.0 as f64;
        let c_rate = drain_w / totals.get_in_service_capacity();
        let change_percent = -c_rate * elapsed.as_secs_f64() / SECONDS_PER_POINT_AT_1C;
        self.drift_percent += change_percent;
        self.ratio_percent = self.ratio_percent.map(|percent| percent + change_percent);
    }

    /// Returns the mean in use.
    pub(crate) fn get_percent(&self, totals: &FleetTotals) -> Option<f64> {
        (self.get_ratio_percent(totals)).or(totals.get_mean_charge_percent())
    }

    /// Returns the mean from ratio consensus, unless the gathered one in `totals` must stand in.
    pub(crate) fn get_ratio_percent(&self, totals: &FleetTotals) -> Option<f64> {
        let gathered_percent = totals.get_mean_charge_percent()?;
        let limit_percent = if totals.get_unbalanced_share() > 0.0 {
            (MAX_ERROR_PERCENT - compute_max_mean_shift(totals)).max(MIN_DISAGREEMENT_LIMIT_PERCENT)
        } else {
            MAX_ERROR_PERCENT
        };
        (self.ratio_percent).filter(|percent| (percent - gathered_percent).abs() <= limit_percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;

    /// 1 MWh and 1 MW at `percent`.
    fn build_totals(percent: f64) -> FleetTotals {
        let mut lanes = [0; LANE_COUNT];
        lanes[KNOT_COUNT - 1] = 1_000_000;
        lanes[IN_SERVICE_CAPACITY_LANE] = 1_000_000;
        lanes[STORED_ENERGY_LANE] = (percent * 1e4) as i32;
        FleetTotals {
            topic: crate::Topic::NONE,
            lanes,
            unit: LaneUnit { exponent: 0 },
        }
    }

    #[test]
    fn ratio_follows_the_command_and_yields_to_a_gathered_mean_that_disagrees() {
        let mut mean = MeanEstimate::default();
        // The command is clamped to 1C, which takes one point in 36 s.
        let extrapolate = |mean: &mut MeanEstimate, time_s: u64| {
            mean.extrapolate(
                Instant(time_s * 1_000_000),
                &build_totals(50.0),
                Power(5_000_000),
            );
        };
        extrapolate(&mut mean, 0);
        mean.start_instance(None);
        extrapolate(&mut mean, 36);
        assert_eq!(mean.get_ratio_percent(&build_totals(49.0)), None);
        mean.start_instance(Some(50.0));
        extrapolate(&mut mean, 54);
        assert_eq!(mean.get_ratio_percent(&build_totals(48.51)), Some(48.5));
        assert_eq!(mean.get_ratio_percent(&build_totals(48.52)), None);
    }

    #[test]
    fn accepted_ratio_and_hidden_distances_stay_within_the_promised_error_at_4000_sites() {
        let mut totals = build_totals(50.0);
        totals.lanes[SITE_COUNT_LANE] = 4000;
        totals.lanes[UNBALANCED_COUNT_LANE] = 1;
        for (error_percent, is_accepted) in [(0.017, true), (0.019, false)] {
            let mut mean = MeanEstimate::default();
            mean.start_instance(Some(50.0 + error_percent - compute_max_mean_shift(&totals)));
            assert_eq!(mean.get_ratio_percent(&totals).is_some(), is_accepted);
        }
    }
}
