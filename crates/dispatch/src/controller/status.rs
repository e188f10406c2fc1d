//! The lanes of an offer that only the control room's status reads. No power depends on their totals.
//! `journal/status-lanes.md` has the alternatives.

use super::Controller;
use crate::disclosure::compute_hidden_distance;
use crate::offer::*;
use crate::sustain::{Trajectory, compute_end_level, compute_noise_bound};
use crate::{SECONDS_PER_POINT_AT_1C, Topic};
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{Instant, SecretKey};

/// Assumed efficiency of one direction. It is within 2.5% for round trips of 86 to 95%.
const ONE_WAY_EFFICIENCY: f64 = 0.95;
/// The share of its usable energy that a site loses or strands by following the mean level.
const ENERGY_RESERVE: f64 = 0.015;
/// Covers the rounding of the lanes from which the end level follows.
const END_LEVEL_TOLERANCE_PERCENT: f64 = 0.05;
/// A site reduces its power this long before it would reach a charge limit.
const TAPER_TIME_S: f64 = 10.0;

/// A secret from -1 to 1 for each [`SustainedPeriod`]. It scales the site's sustainable power, so that
/// the step of the total when the site joins does not give its level. It is the same in every run, so
/// it cannot be averaged out.
#[derive(Default)]
pub struct StatusNoise([f64; SustainedPeriod::ALL.len()]);

impl StatusNoise {
    pub fn from_secret(secret: &SecretKey) -> Self {
        Self::from_seed(Self::derive_seed(secret))
    }

    pub fn derive_seed(secret: &SecretKey) -> [u8; 32] {
        secret.derive_secret("nexbridge v1 sustainable power noise")
    }

    pub fn from_seed(bytes: [u8; 32]) -> Self {
        let (pairs, _) = bytes.as_chunks();
        Self(std::array::from_fn(|index| {
            f64::from(i16::from_le_bytes(pairs[index])) / -f64::from(i16::MIN)
        }))
    }
}

impl Controller {
    pub fn set_status_noise(&mut self, noise: StatusNoise) {
        self.status_noise = noise;
    }

    pub fn handle_status_totals(&mut self, totals: &FleetTotals) {
        let Some(period) = totals.topic.get_sustained_period() else {
            return;
        };
        let capacity = f64::from(totals.lanes[IN_SERVICE_CAPACITY_LANE].max(1));
        let [mean, mean_square] =
            RESERVE_MOMENT_LANES.map(|lane| f64::from(totals.lanes[lane]) / capacity);
        self.end_levels[usize::from(period.is_discharge())] =
            100.0 * compute_end_level(mean, mean_square);
    }

    /// Completes the offer that [`Self::build_offer`] has built for an epoch with `topic`.
    pub fn write_status_lanes(
        &self,
        now: Instant,
        offer: &mut Offer,
        unit: LaneUnit,
        topic: Topic,
        site_count: u32,
    ) {
        offer.lanes[GROSS_POWER_LANE] = offer.lanes[METERED_POWER_LANE].saturating_abs();
        let level = self.device.get_level_percent(now);
        let level = level.filter(|_| offer.is_in_service());
        let Some((level, period)) = level.zip(topic.get_sustained_period()) else {
            return;
        };
        let capacity_wh = unit.decode(offer.lanes[IN_SERVICE_CAPACITY_LANE]) as f64;
        let hidden_distance = self.schedule.get_newest_lease(now).map_or(0.0, |lease| {
            compute_hidden_distance(level, capacity_wh, &lease.totals)
        });
        // An aged battery moves its level as far as the enrolled one would in this longer time.
        let duration_s = (period.get_duration().as_secs_f64() * (1.0 + ENERGY_RESERVE)
            + TAPER_TIME_S)
            / self.device.compute_capacity_share(now);
        let (sign, duration_s) = if period.is_discharge() {
            (1.0, duration_s / ONE_WAY_EFFICIENCY)
        } else {
            (-1.0, duration_s * ONE_WAY_EFFICIENCY)
        };
        let claimed_level = level - hidden_distance;
        let mean_level = (self.schedule.get_newest_lease(now))
            .and_then(|lease| lease.totals.get_mean_charge_percent())
            .unwrap_or(claimed_level);
        let orient_level = |percent: f64| 50.0 + sign * (percent - 50.0);
        let limits = self.device.get_owner_limits();
        let reserve = orient_level(if period.is_discharge() {
            limits.min_charge_percent
        } else {
            limits.max_charge_percent
        });
        let [ratings, range] = [TAPER_TIME_S, duration_s]
            .map(|time_s| self.device.compute_offer_range(claimed_level, time_s));
        let watts_per_point =
            self.get_capacity().0.max(1) as f64 * SECONDS_PER_POINT_AT_1C / duration_s;
        let trajectory = Trajectory {
            level: orient_level(claimed_level),
            mean_level: orient_level(mean_level),
            end_level: self.end_levels[usize::from(period.is_discharge())],
            forward_speed: ratings.get_limit(sign) / watts_per_point,
            backward_speed: ratings.get_limit(-sign) / watts_per_point,
        };
        let noise = compute_noise_bound(site_count) * self.status_noise.0[period as usize];
        let power = (trajectory.compute_delivery() * watts_per_point).min(range.get_limit(sign));
        offer.lanes[SUSTAINABLE_POWER_LANE] = unit.encode(power * (1.0 + noise));
        let rating = unit.encode(ratings.get_limit(sign));
        let is_continuous = range.get_limit(sign) >= ratings.get_limit(sign);
        let reaches_end_level = reserve <= trajectory.end_level + END_LEVEL_TOLERANCE_PERCENT;
        offer.lanes[CONTINUOUS_RATING_LANE] = rating * i32::from(is_continuous);
        offer.lanes[FINAL_RATING_LANE] = rating * i32::from(is_continuous || reaches_end_level);
        let weight = f64::from(offer.lanes[IN_SERVICE_CAPACITY_LANE]);
        for (lane, exponent) in RESERVE_MOMENT_LANES.into_iter().zip(1..) {
            offer.lanes[lane] = (weight * (reserve / 100.0).powi(exponent)).round() as i32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lease, LeaseTiming, OfferRequest};
    use nexbridge_types::{BatteryReading, Energy, GatewaySet, Nameplate, OffsetCharge, Power};
    use std::time::Duration;

    /// Returns the lane of a site that joins 1,000 others at 50%.
    fn compute_sustainable_lane(level_percent: f64, capacity: Option<Energy>) -> i32 {
        let (now, unit) = (Instant(0), LaneUnit { exponent: 0 });
        let timing = LeaseTiming::new(Duration::from_secs(1), Duration::ZERO);
        let mut controller = Controller::new(Nameplate {
            capacity: Energy(2_000_000),
            max_charge: Power(2_000_000),
            max_discharge: Power(2_000_000),
        });
        let reading = BatteryReading {
            charge: OffsetCharge::from_percent(level_percent),
            capacity,
            ..BatteryReading::default()
        };
        controller.handle_reading(now, Some(reading));
        let mut lanes = [0; LANE_COUNT];
        lanes[IN_SERVICE_CAPACITY_LANE] = 2_000_000_000;
        lanes[STORED_ENERGY_LANE] = 1_000_000_000;
        let lease = Lease {
            announced_at: now,
            start: now,
            timing,
            is_interrupted: false,
            totals: FleetTotals {
                topic: crate::Topic::NONE,
                lanes,
                unit,
            },
            offer: Offer::EMPTY,
            gateways: GatewaySet(1),
            holds_command: true,
            reservation: Default::default(),
        };
        controller.handle_lease(now, lease);
        let request = OfferRequest {
            unit,
            timing,
            started_at: now,
            continuity_until: now,
            is_permitted: true,
        };
        let mut offer = controller.build_offer(now, request, Power::ZERO);
        let topic = SustainedPeriod::Discharge60Minutes.into();
        controller.write_status_lanes(now, &mut offer, unit, topic, 1_000);
        offer.lanes[SUSTAINABLE_POWER_LANE]
    }

    #[test]
    fn sustainable_power_shows_at_most_five_points_of_distance() {
        let [far, nearer, balanced] =
            [20.0, 40.0, 50.0].map(|percent| compute_sustainable_lane(percent, None));
        assert_eq!(far, nearer);
        assert!(nearer < balanced);
    }

    #[test]
    fn sustainable_power_follows_only_a_lower_reported_capacity() {
        let enrolled = f64::from(compute_sustainable_lane(50.0, None));
        for (capacity_wh, expected) in [(1_600_000, 0.8), (3_000_000, 1.0), (0, 1.0)] {
            let lane = compute_sustainable_lane(50.0, Some(Energy(capacity_wh)));
            let share = f64::from(lane) / enrolled;
            assert!(
                (share - expected).abs() < 0.001,
                "{share} at {capacity_wh} Wh"
            );
        }
    }
}
