//! The lanes of an offer that only the control room's status reads. No power depends on their totals.
//! `journal/status-lanes.md` has the alternatives.

use super::Controller;
use crate::disclosure::compute_hidden_distance;
use crate::offer::*;
use crate::sustain::{
    SustainBasis, Trajectory, compute_noise_bound, compute_noise_site_count, compute_proximity,
    convert_to_level, orient_level,
};
use crate::{SECONDS_PER_POINT_AT_1C, Topic};
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{FleetParameters, Instant, SecretKey};

/// Assumed efficiency of one direction. It is within 2.5% for round trips of 86 to 95%.
const ONE_WAY_EFFICIENCY: f64 = 0.95;
/// The share of its usable energy that a site loses or strands by following the mean level.
const ENERGY_RESERVE: f64 = 0.015;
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

/// Returns the time in which a battery without losses would move its level as far as a real one does in `period`.
fn compute_effective_duration_s(period: SustainedPeriod) -> f64 {
    let duration_s = period.get_duration().as_secs_f64() * (1.0 + ENERGY_RESERVE) + TAPER_TIME_S;
    if period.is_discharge() {
        duration_s / ONE_WAY_EFFICIENCY
    } else {
        duration_s * ONE_WAY_EFFICIENCY
    }
}

impl Controller {
    pub fn set_status_noise(&mut self, noise: StatusNoise) {
        self.status_noise = noise;
    }

    pub fn handle_status_totals(&mut self, totals: &FleetTotals) {
        self.circulation.handle_totals(totals);
        let Some(period) = totals.topic.get_sustained_period() else {
            return;
        };
        let duration_s = compute_effective_duration_s(period);
        self.sustain_bases[period as usize] =
            Some(SustainBasis::from_totals(totals, period, duration_s));
    }

    /// Completes the offer that [`Self::build_offer`] has built for an epoch with `topic`.
    pub fn write_status_lanes(
        &self,
        now: Instant,
        offer: &mut Offer,
        unit: LaneUnit,
        topic: Topic,
        parameters: &FleetParameters,
    ) {
        offer.lanes[GROSS_POWER_LANE] = offer.lanes[METERED_POWER_LANE].saturating_abs();
        if self.device.is_unmetered(now) {
            let rating = self.device.get_nameplate().get_rating();
            offer.lanes[UNMETERED_RATING_LANE] = unit.encode(rating.0 as f64);
        }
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
        let duration_s =
            compute_effective_duration_s(period) / self.device.compute_capacity_share(now);
        let sign = if period.is_discharge() { 1.0 } else { -1.0 };
        let basis = self.sustain_bases[period as usize];
        let end_step_count = basis.map_or(0, |basis| basis.get_end_step_count());
        let claimed_level = level - hidden_distance;
        let mean_level = (self.schedule.get_newest_lease(now))
            .and_then(|lease| lease.totals.get_mean_charge_percent())
            .unwrap_or(claimed_level);
        let orient_level = |percent: f64| orient_level(percent, period);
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
            end_level: convert_to_level(end_step_count),
            forward_speed: ratings.get_limit(sign) / watts_per_point,
            backward_speed: ratings.get_limit(-sign) / watts_per_point,
        };
        let noise_bound = compute_noise_bound(compute_noise_site_count(
            parameters.site_count,
            parameters.total_capacity,
            self.get_capacity(),
        ));
        let nameplate = self.device.get_nameplate();
        let relative_c_rate = nameplate.get_rating().0 as f64
            / parameters.total_rating.0.max(1) as f64
            * parameters.total_capacity.0 as f64
            / nameplate.capacity.0.max(1) as f64;
        let power = (trajectory.compute_delivery() * watts_per_point).min(range.get_limit(sign))
            * (1.0 + noise_bound * self.status_noise.0[period as usize]);
        let power = basis.map_or(power, |basis| {
            let usable_w = power.min(
                power
                    * basis.compute_usable_share(
                        relative_c_rate,
                        trajectory.compute_delivery() / trajectory.forward_speed,
                    ),
            );
            basis.discount_part(usable_w, capacity_wh, noise_bound)
        });
        offer.lanes[SUSTAINABLE_POWER_LANE] = unit.encode(power);
        offer.lanes[END_LEVEL_COUNT_LANE] = i32::from(basis.is_some());
        offer.lanes[END_LEVEL_LANE] = end_step_count;
        let rating = unit.encode(ratings.get_limit(sign));
        if range.get_limit(sign) >= ratings.get_limit(sign) {
            offer.lanes[CONTINUOUS_RATING_LANE] = rating;
            offer.lanes[FINAL_RATING_LANE] = rating;
        } else if let Some(proximity) = compute_proximity(reserve, end_step_count) {
            offer.lanes[FINAL_RATING_LANE] = rating;
            offer.lanes[RESERVE_PROXIMITY_LANE] = (f64::from(rating) * proximity).ceil() as i32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lease, LeaseTiming, OfferRequest};
    use nexbridge_types::{BatteryReading, Energy, Nameplate, OffsetCharge, Power};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use std::time::Duration;

    const UNIT: LaneUnit = LaneUnit { exponent: 0 };
    const PERIOD: SustainedPeriod = SustainedPeriod::Discharge60Minutes;

    fn build_parameters() -> FleetParameters {
        FleetParameters {
            site_count: 1_000,
            total_capacity: Energy(2_000_000_000),
            total_rating: Power(2_000_000_000),
            ..FleetParameters::default()
        }
    }

    fn get_timing() -> LeaseTiming {
        LeaseTiming::new(Duration::from_secs(1), Duration::ZERO)
    }

    /// Returns the totals of 1,000 sites at 50% that add nothing to the sustainable power.
    fn build_totals() -> FleetTotals {
        let mut lanes = [0; LANE_COUNT];
        lanes[IN_SERVICE_CAPACITY_LANE] = 2_000_000_000;
        lanes[STORED_ENERGY_LANE] = 1_000_000_000;
        FleetTotals {
            topic: PERIOD.into(),
            lanes,
            unit: UNIT,
        }
    }

    /// Returns a site that joins those of `build_totals`.
    fn start_site(level_percent: f64, capacity: Option<Energy>) -> Controller {
        let now = Instant(0);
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
        let lease = Lease::new(now, get_timing(), build_totals(), Offer::EMPTY);
        controller.handle_lease(now, lease);
        controller
    }

    fn build_lanes(controller: &mut Controller) -> [i32; LANE_COUNT] {
        let now = Instant(0);
        let request = OfferRequest {
            unit: UNIT,
            timing: get_timing(),
            started_at: now,
            continuity_until: now,
            is_permitted: true,
        };
        let mut offer = controller.build_offer(now, request, Power::ZERO);
        controller.write_status_lanes(now, &mut offer, UNIT, PERIOD.into(), &build_parameters());
        offer.lanes
    }

    fn compute_sustainable_lane(level_percent: f64, capacity: Option<Energy>) -> i32 {
        build_lanes(&mut start_site(level_percent, capacity))[SUSTAINABLE_POWER_LANE]
    }

    #[test]
    fn only_a_silent_battery_that_is_not_drained_and_idle_is_unmetered() {
        for (is_drained, is_silent, expected_w) in [
            (false, false, 0),
            (true, false, 0),
            (true, true, 0),
            (false, true, 2_000_000),
        ] {
            let mut site = start_site(50.0, None);
            site.device.set_drained(is_drained);
            let (now, mut offer) = (Instant(u64::from(is_silent) * 5_000_000), Offer::EMPTY);
            site.write_status_lanes(now, &mut offer, UNIT, Topic::NONE, &build_parameters());
            assert_eq!(offer.lanes[UNMETERED_RATING_LANE], expected_w);
        }
    }

    #[test]
    fn status_lanes_of_an_owner_with_a_reserve_show_at_most_five_points_of_distance() {
        let mut totals = build_totals();
        totals.lanes[END_LEVEL_COUNT_LANE] = 1;
        totals.lanes[END_LEVEL_LANE] = 150;
        for lane in [
            SUSTAINABLE_POWER_LANE,
            FINAL_RATING_LANE,
            RESERVE_PROXIMITY_LANE,
        ] {
            totals.lanes[lane] = 10_000_000;
        }
        let [far, nearer, balanced] = [25.0, 40.0, 50.0].map(|percent| {
            let mut site = start_site(percent, None);
            let limits = crate::OwnerLimits {
                min_charge_percent: 10.0,
                ..Default::default()
            };
            site.set_owner_limits(limits).unwrap();
            site.handle_status_totals(&totals);
            let lanes = build_lanes(&mut site);
            assert!(lanes[RESERVE_PROXIMITY_LANE] > 0);
            TOPIC_LANES.map(|lane| lanes[lane])
        });
        assert_eq!(far, nearer);
        assert_ne!(nearer, balanced);
    }

    #[test]
    fn noise_of_the_few_sites_with_energy_does_not_overstate_the_power() {
        let part_w = f64::from(compute_sustainable_lane(50.0, None));
        for (site_count, seed) in [1, 3, 10, 100]
            .into_iter()
            .flat_map(|count| (0..50).map(move |seed| (count, seed)))
        {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut sites = Vec::from_iter((0..site_count).map(|_| start_site(50.0, None)));
            for site in &mut sites {
                site.set_status_noise(StatusNoise::from_seed(rng.random()));
            }
            for cycle in 0..4 {
                let mut totals = build_totals();
                for lanes in sites.iter_mut().map(build_lanes) {
                    for lane in TOPIC_LANES {
                        totals.lanes[lane] += lanes[lane];
                    }
                }
                sites
                    .iter_mut()
                    .for_each(|site| site.handle_status_totals(&totals));
                let figure_w = totals.build_report(Power::ZERO).sustainable_power.0 as f64;
                let share = figure_w / (part_w * f64::from(site_count));
                assert!(
                    cycle == 0 || (0.4..=1.0 / 0.95).contains(&share),
                    "the figure is {share} times the power of {site_count} sites with seed {seed}"
                );
            }
        }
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
