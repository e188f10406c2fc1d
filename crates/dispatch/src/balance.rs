//! The balancing power that a site would offer if it could change its power at once.
//!
//! Distances are in points of offset charge from the fleet mean, and speeds in points per second.

use crate::SECONDS_PER_POINT_AT_1C;
use crate::charge_filter::MAX_STEP_PERCENT;
use crate::limits::PowerRange;
use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;

pub(crate) const BAND_PERCENT: f64 = 2.0;
/// Up to this distance a site is within the band whatever its offset, if the offsets average to zero.
pub(crate) const INNER_BAND_PERCENT: f64 = BAND_PERCENT - MAX_CHARGE_OFFSET_PERCENT;
/// Beyond this distance a site is outside the band whatever its offset.
pub(crate) const OUTER_BAND_PERCENT: f64 = BAND_PERCENT + MAX_CHARGE_OFFSET_PERCENT;
/// Keeps the sum of the times to the band over 500,000 sites within 32 bits.
const MAX_TIME_TO_BAND_S: f64 = 30_000.0;
/// The mean time to the band less this time estimates a lower bound of what the fleet still needs. A
/// site of 0.16C takes about as long for the 1.5 points between the outer and the inner band.
const OFFSET_TRAVEL_TIME_S: f64 = 330.0;
/// The time that every site has to reach the band, less the delay of the offers.
pub(crate) const MIN_DEADLINE_S: f64 = 55.0;
/// A site takes at least this long to cover its distance, which exceeds the delay of the offers.
const MIN_TIME_CONSTANT_S: f64 = 5.0;
/// A site moves at a multiple of the constant speed that would meet the deadline: the larger one if
/// it can brake from that speed within the band, and at least the smaller one.
const MIN_URGENCY_GAIN: f64 = 1.15;
const MAX_URGENCY_GAIN: f64 = 2.0;
/// Braking before the band may cost this time, plus this share of the time spent balancing.
const BRAKING_DELAY_S: f64 = 7.0;
const BRAKING_DELAY_SHARE: f64 = 0.005;
/// Ramping up to its balancing power may cost a site this share of its time to the band.
const RAMP_DELAY_SHARE: f64 = 0.04;
/// A site exceeds its slew limit only for a distance of this many points beyond the safe one, at which
/// it is likely to be outside the band.
const FORCING_MARGIN_PERCENT: f64 = 0.5;
/// A site that moves outward stops this many points beyond the safe distance, or at the second distance
/// if that is further.
const STOP_MARGIN_PERCENT: f64 = 0.1;
const MIN_STOP_DISTANCE_PERCENT: f64 = 0.85;
/// A site that is already beyond that distance stops within this many points.
const MIN_STOPPING_DISTANCE_PERCENT: f64 = 0.15;
/// Speed and deceleration of a site that is in no danger of missing the deadline.
const APPROACH_SPEED: f64 = 0.25 / SECONDS_PER_POINT_AT_1C;
const APPROACH_DECELERATION: f64 = 3e-5;
/// Balancing must end 600 s after the fleet enters the band, which may be at the outer band.
const MAX_APPROACH_TIME_S: f64 = 400.0;

/// One site's position relative to its fleet.
pub(crate) struct BalanceInput {
    pub(crate) capacity: f64,
    pub(crate) mean_capacity: f64,
    pub(crate) distance: f64,
    /// The speed at which the fleet's current target lowers the mean.
    pub(crate) mean_speed: f64,
    /// The powers that the inner knots may have.
    pub(crate) range: PowerRange,
    /// The capacity in service. It is infinite until the site has totals.
    pub(crate) fleet_capacity: f64,
    pub(crate) effective_site_count: f64,
    /// The power toward the mean that the fleet absorbs from this site without its outer knots. `None` if every
    /// unbalanced site can approach the mean, so that both sides of it have room for the other's power.
    pub(crate) absorbable_power: Option<f64>,
    /// The mean of `compute_max_time_to_band_s` over the unbalanced sites.
    pub(crate) mean_time_to_band_s: f64,
    /// The share of the fleet's sites that are beyond their safe distance.
    pub(crate) unbalanced_share: f64,
    /// The share of them that a limit keeps from approaching the mean.
    pub(crate) blocked_share: f64,
    /// False while the level may be off by half a step of a coarse reading.
    pub(crate) is_level_precise: bool,
    /// Time since the site started to balance.
    pub(crate) elapsed_s: f64,
    /// The change of power in W/s that the site can count on.
    pub(crate) slew_rate: f64,
    /// The rate in W/s that the site can expect while it brakes from full power.
    pub(crate) braking_rate: f64,
}

impl BalanceInput {
    /// Returns the distance within which the site is in the band. The margin covers the error of the
    /// charge estimate and the mean of the offsets, which is not zero if a few sites have most of the capacity.
    pub(crate) fn compute_safe_distance(&self) -> f64 {
        let margin = 0.03 + 1.8 / self.effective_site_count.sqrt();
        (INNER_BAND_PERCENT - margin).max(0.18)
    }

    /// Returns the distance from which a site with a precise level balances.
    pub(crate) fn compute_start_distance(&self) -> f64 {
        (self.compute_safe_distance() + 0.25).min(INNER_BAND_PERCENT - 0.03)
    }

    /// Returns the distance within which the site stops even at a risk to the tolerance. A tiny fleet has
    /// a short safe distance and little tolerance, so its sites stop further out.
    pub(crate) fn compute_max_stop_distance(&self) -> f64 {
        (self.compute_safe_distance() + STOP_MARGIN_PERCENT).max(MIN_STOP_DISTANCE_PERCENT)
    }

    /// Returns a lower bound of the time that the site needs to reach the band.
    fn compute_min_time_to_band_s(&self) -> f64 {
        self.compute_travel_time_s(OUTER_BAND_PERCENT)
    }

    pub(crate) fn compute_max_time_to_band_s(&self) -> f64 {
        self.compute_travel_time_s(self.compute_safe_distance())
    }

    fn compute_travel_time_s(&self, end_distance: f64) -> f64 {
        if self.can_approach_mean() {
            ((self.distance.abs() - end_distance).max(0.0) / self.get_max_speed())
                .min(MAX_TIME_TO_BAND_S)
        } else {
            0.0
        }
    }

    pub(crate) fn can_approach_mean(&self) -> bool {
        self.get_max_speed() > 0.0
    }

    /// Returns twice the change of power in W/s that stops a site at `power` within the safe distance.
    pub(crate) fn compute_needed_rate(&self, power: f64) -> f64 {
        let room = (self.compute_safe_distance() + self.distance * power.signum()).clamp(0.05, 2.0);
        power * self.convert_to_speed(power) / room
    }

    /// Returns the rate in W/s at which a site must move from `power` to `desired_power` in order to
    /// stop within `end_distance` on the far side of the mean, or zero if it is not braking.
    pub(crate) fn compute_stopping_rate(
        &self,
        power: f64,
        desired_power: f64,
        end_distance: f64,
    ) -> f64 {
        if (power - desired_power) * power <= 0.0 {
            return 0.0;
        }
        let room = end_distance + self.distance * power.signum();
        power * self.convert_to_speed(power) / (2.0 * room.max(MIN_STOPPING_DISTANCE_PERCENT))
    }

    /// Returns the rate in W/s at which a site must move from `power` to `desired_power` in order to
    /// reach the band in time, or zero if its slew limit is enough.
    pub(crate) fn compute_catch_up_rate(&self, power: f64, desired_power: f64) -> f64 {
        let excess = self.distance.abs() - self.compute_safe_distance();
        let lag = (desired_power - power) * self.distance.signum();
        if excess <= FORCING_MARGIN_PERCENT || lag <= 0.0 || desired_power == 0.0 {
            return 0.0;
        }
        let deadline_s = self.get_deadline_s();
        let desired_speed = self.convert_to_speed(desired_power.abs());
        let slack_s = (deadline_s - excess / desired_speed).max(0.0)
            + BRAKING_DELAY_S
            + RAMP_DELAY_SHARE * deadline_s.max(self.compute_min_time_to_band_s());
        let delay_s = lag * lag / (2.0 * self.braking_rate * desired_power.abs());
        if delay_s > slack_s {
            lag / slack_s
        } else {
            0.0
        }
    }

    pub(crate) fn get_deadline_s(&self) -> f64 {
        (self.mean_time_to_band_s - OFFSET_TRAVEL_TIME_S)
            .max(MIN_DEADLINE_S - self.elapsed_s)
            .max(1.0)
    }

    /// Returns the speed at which a site outside the safe distance meets the deadline.
    fn compute_urgent_speed(&self) -> f64 {
        let (distance, max_speed) = (self.distance.abs(), self.get_max_speed());
        let excess = (distance - self.compute_safe_distance()).max(0.0);
        let deceleration = self.convert_to_speed(self.slew_rate);
        let constant_speed = excess / self.get_deadline_s();
        let speed = (2.0 * deceleration * distance).sqrt().clamp(
            MIN_URGENCY_GAIN * constant_speed,
            MAX_URGENCY_GAIN * constant_speed,
        );
        // A site at full power starts to brake early enough to use up the delay that it is allowed.
        let deceleration = self.convert_to_speed(self.braking_rate);
        let delay_s = BRAKING_DELAY_S + BRAKING_DELAY_SHARE * self.elapsed_s;
        let entry_speed = (max_speed - (2.0 * deceleration * delay_s * max_speed).sqrt()).max(0.0);
        let braking_speed = (entry_speed.powi(2) + 2.0 * deceleration * excess)
            .sqrt()
            .min(distance / MIN_TIME_CONSTANT_S);
        speed.min(braking_speed).min(max_speed)
    }

    fn get_max_speed(&self) -> f64 {
        self.convert_to_speed(self.range.get_limit(self.distance))
    }

    pub(crate) fn convert_to_speed(&self, power: f64) -> f64 {
        power / (self.capacity * SECONDS_PER_POINT_AT_1C)
    }
}

/// Decides whether a site balances, with hysteresis, so that balanced sites do not charge each other.
#[derive(Default)]
pub(crate) struct Balancer {
    is_active: bool,
    /// The site has crossed the mean and returns without urgency, which could make it oscillate.
    has_overshot: bool,
}

impl Balancer {
    pub(crate) fn is_active(&self) -> bool {
        self.is_active
    }

    /// Takes the balancing power of the site's latest offer.
    pub(crate) fn handle_power(&mut self, input: &BalanceInput, power: f64) {
        if power * input.distance.signum() < -input.slew_rate {
            self.has_overshot = true;
        }
        if !self.is_active || input.distance.abs() > BAND_PERCENT {
            self.has_overshot = false;
        }
    }

    pub(crate) fn has_overshot(&self) -> bool {
        self.has_overshot
    }

    /// Returns the desired balancing power.
    pub(crate) fn compute_bias(&mut self, input: &BalanceInput) -> f64 {
        self.compute_speed(input).copysign(input.distance)
            * input.capacity
            * SECONDS_PER_POINT_AT_1C
    }

    fn compute_speed(&mut self, input: &BalanceInput) -> f64 {
        let (distance, safe_distance) = (input.distance.abs(), input.compute_safe_distance());
        let max_speed = input.get_max_speed();
        let stop_distance = (OUTER_BAND_PERCENT - max_speed * MAX_APPROACH_TIME_S)
            .max(0.25)
            .min(safe_distance - 0.04);
        let start_distance = if input.is_level_precise {
            input.compute_start_distance()
        } else {
            (stop_distance + 0.3).clamp(safe_distance - MAX_STEP_PERCENT / 2.0, safe_distance)
        };
        self.is_active = distance
            > if self.is_active {
                stop_distance
            } else {
                start_distance
            };
        if !self.is_active {
            return 0.0;
        }
        let approach_speed = (2.0 * APPROACH_DECELERATION * (distance - stop_distance))
            .sqrt()
            .min(APPROACH_SPEED)
            .min(max_speed);
        if self.has_overshot {
            approach_speed.min((input.convert_to_speed(input.slew_rate) * distance).sqrt())
        } else {
            approach_speed.max(input.compute_urgent_speed())
        }
    }
}
