//! A site's part of the constant power that the fleet can sustain for a period.
//!
//! Balancing makes every site follow the mean level, so the fleet cannot use each site's own optimum. The figure
//! assumes that the mean moves linearly to a common *end level*. It is the lesser of the mean power that the sites
//! deliver on that path, and the ratings of those that have not reached their owners' limits before the end. The
//! ratings of the sites that last the whole period at full power are sustainable on any path.
//!
//! Levels are in points above empty for a discharge, and below full for a charge.

use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;

/// The share of the energy that is lost when a site takes it from the others and returns it.
const ROUND_TRIP_LOSS: f64 = 0.1;

/// Returns the end level for the capacity-weighted moments of the owners' reserves. It is the common reserve
/// if there is one. By Cantelli's inequality, at least half of the capacity can always reach it.
pub(crate) fn compute_end_level(mean_reserve: f64, mean_squared_reserve: f64) -> f64 {
    mean_reserve
        + (mean_squared_reserve - mean_reserve.powi(2))
            .max(0.0)
            .sqrt()
}

pub(crate) struct Trajectory {
    pub level: f64,
    pub mean_level: f64,
    pub end_level: f64,
    /// The points that the site moves during the period at full power, with and against the command.
    pub forward_speed: f64,
    pub backward_speed: f64,
}

impl Trajectory {
    /// Returns the points that the site delivers during the period.
    pub fn compute_delivery(&self) -> f64 {
        let mean_speed = (self.mean_level - self.end_level - MAX_CHARGE_OFFSET_PERCENT).max(0.0);
        let deficit = self.mean_level - self.level;
        if deficit <= 0.0 {
            return self.forward_speed.min(mean_speed - deficit);
        }
        // The site moves against the command until it meets the mean.
        let meeting_time = (deficit / (mean_speed + self.backward_speed)).min(1.0);
        self.forward_speed.min(mean_speed) * (1.0 - meeting_time)
            - self.backward_speed * meeting_time * (1.0 + ROUND_TRIP_LOSS)
    }
}
