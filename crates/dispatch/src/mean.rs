//! The mean charge level toward which a site balances.
//!
//! Ratio consensus yields the mean as it was at the start of an instance, up to 15 s ago. The site moves it on by
//! the energy that the fleet has been commanded and has lost since. The gathered mean stands in whenever the two
//! disagree, so neither slow mixing nor a dishonest neighbor can mislead the site.

use crate::SECONDS_PER_POINT_AT_1C;
use crate::offer::FleetTotals;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// Bounds the ratio's difference from the gathered mean. The rest of the promised 0.05 points covers the error of
/// `GATHERED_AGE`, and the shift by hidden distances that both have.
const MAX_DISAGREEMENT_PERCENT: f64 = 0.03;
/// The gathered mean of a lease is one or two periods old.
const GATHERED_AGE: Duration = Duration::from_millis(750);

/// The share of the batteries' throughput that is lost at a typical round-trip efficiency of 90%.
const LOSS_FRACTION: f64 = 0.05;

/// A site's state at the start of an instance.
#[derive(Clone, Copy)]
pub struct MeanOrigin {
    started_at: Instant,
    expires_at: Instant,
    drift_percent: f64,
}

/// In a small fleet it shows the site's level, so it has no `Debug`.
#[derive(Clone, Copy)]
pub struct RatioMean {
    pub percent: f64,
    /// From the start of its instance to the newest offer, which has used it.
    pub age: Duration,
}

#[derive(Default)]
pub(crate) struct MeanEstimate {
    /// The site's ratio in the newest finished instance.
    ratio_percent: Option<(MeanOrigin, f64)>,
    /// The change of the mean from the site's start to `updated_at`.
    drift_percent: f64,
    updated_at: Option<Instant>,
    /// The mean's change per second at `updated_at`.
    rate_percent: f64,
}

impl MeanEstimate {
    pub(crate) fn build_origin(&self, started_at: Instant, max_age: Duration) -> MeanOrigin {
        MeanOrigin {
            started_at,
            expires_at: started_at + max_age,
            drift_percent: self.drift_percent,
        }
    }

    /// A fast instance finishes before earlier ones, which must not replace it.
    pub(crate) fn handle_ratio(&mut self, origin: MeanOrigin, ratio_percent: f64) {
        if (self.ratio_percent).is_none_or(|(newest, _)| newest.started_at < origin.started_at) {
            self.ratio_percent = Some((origin, ratio_percent));
        }
    }

    /// Moves the estimate on as if the fleet had followed `target` since the last call.
    pub(crate) fn extrapolate(&mut self, now: Instant, totals: &FleetTotals, target: Power) {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        let report = totals.build_report(target);
        let drain_w = report.expected_power.0 as f64 + LOSS_FRACTION * report.gross_power.0 as f64;
        let c_rate = drain_w / totals.get_in_service_capacity();
        self.rate_percent = -c_rate / SECONDS_PER_POINT_AT_1C;
        self.drift_percent += self.rate_percent * elapsed.as_secs_f64();
        self.ratio_percent
            .take_if(|(origin, _)| now > origin.expires_at);
    }

    /// Returns the mean in use.
    pub(crate) fn get_percent(&self, totals: &FleetTotals) -> Option<f64> {
        (self.get_ratio_percent(totals)).or(totals.get_mean_charge_percent())
    }

    pub(crate) fn describe_ratio(&self, totals: &FleetTotals) -> Option<RatioMean> {
        Some(RatioMean {
            percent: self.get_ratio_percent(totals)?,
            age: self.updated_at? - self.ratio_percent?.0.started_at,
        })
    }

    /// Returns the mean from ratio consensus, unless the gathered one in `totals` must stand in.
    pub(crate) fn get_ratio_percent(&self, totals: &FleetTotals) -> Option<f64> {
        let gathered_percent =
            totals.get_mean_charge_percent()? + self.rate_percent * GATHERED_AGE.as_secs_f64();
        let (origin, ratio_percent) = self.ratio_percent?;
        let percent = ratio_percent + self.drift_percent - origin.drift_percent;
        ((percent - gathered_percent).abs() <= MAX_DISAGREEMENT_PERCENT).then_some(percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;

    const MAX_AGE: Duration = Duration::from_secs(15);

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

    /// The command is clamped to 1C, which takes one point in 36 s. Returns the origin of an instance at `time_s`.
    fn extrapolate(mean: &mut MeanEstimate, time_s: u64) -> MeanOrigin {
        let now = Instant(time_s * 1_000_000);
        mean.extrapolate(now, &build_totals(50.0), Power(5_000_000));
        mean.build_origin(now, MAX_AGE)
    }

    #[test]
    fn ratio_follows_the_command_and_yields_to_a_gathered_mean_that_disagrees() {
        let mut mean = MeanEstimate::default();
        extrapolate(&mut mean, 0);
        let origin = extrapolate(&mut mean, 36);
        extrapolate(&mut mean, 45);
        assert_eq!(mean.get_ratio_percent(&build_totals(49.75)), None);
        mean.handle_ratio(origin, 50.0);
        assert_eq!(mean.get_ratio_percent(&build_totals(49.80)), Some(49.75));
        assert_eq!(mean.get_ratio_percent(&build_totals(49.81)), None);
    }

    #[test]
    fn ratio_expires_and_no_earlier_instance_replaces_it() {
        let mut mean = MeanEstimate::default();
        let [earlier, later] = [0, 9].map(|time_s| extrapolate(&mut mean, time_s));
        mean.handle_ratio(later, 50.0);
        mean.handle_ratio(earlier, 60.0);
        extrapolate(&mut mean, 24);
        assert!(mean.get_ratio_percent(&build_totals(49.60)).is_some());
        extrapolate(&mut mean, 25);
        assert_eq!(mean.get_ratio_percent(&build_totals(49.58)), None);
    }
}
