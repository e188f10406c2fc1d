//! The lanes of a dispatch epoch, and the clearing of a setpoint against their sums.

use nexbridge_types::{Energy, FleetParameters, Power, RoundReport};
use std::cmp::Ordering;

/// The first lanes hold the offer curve, from full charge power to full discharge power.
pub(crate) const KNOT_COUNT: usize = 7;
/// The knot that holds a site's balancing power and no share of the command.
pub(crate) const CENTER_KNOT: usize = KNOT_COUNT / 2;
pub(crate) const IN_SERVICE_CAPACITY_LANE: usize = KNOT_COUNT;
pub(crate) const STORED_ENERGY_LANE: usize = KNOT_COUNT + 1;
pub(crate) const METERED_POWER_LANE: usize = KNOT_COUNT + 2;
pub(crate) const REACHABLE_CAPACITY_LANE: usize = KNOT_COUNT + 3;
pub const SITE_COUNT_LANE: usize = KNOT_COUNT + 4;
pub const UNBALANCED_COUNT_LANE: usize = KNOT_COUNT + 5;
/// The time that the site needs at full power to reach the band with the least favorable offset.
pub(crate) const TIME_TO_BAND_LANE: usize = KNOT_COUNT + 6;
/// The square of the change that the site asks to make per epoch, as a share of the tolerance floor.
pub(crate) const SLEW_DEMAND_LANE: usize = KNOT_COUNT + 7;
/// The Wh that the two capacity lanes lose by rounding to the lane unit. They make both sums exact.
pub(crate) const IN_SERVICE_REMAINDER_LANE: usize = KNOT_COUNT + 8;
pub(crate) const REACHABLE_REMAINDER_LANE: usize = KNOT_COUNT + 9;
/// The magnitude of `METERED_POWER_LANE`.
pub(crate) const GROSS_POWER_LANE: usize = KNOT_COUNT + 10;
/// The site's mean power in the direction of the epoch's `SustainedPeriod`, with up to 40% of noise. The
/// `sustain` module describes this lane and the last four.
pub(crate) const SUSTAINABLE_POWER_LANE: usize = KNOT_COUNT + 11;
/// Counts the sites that balance toward the mean from ratio consensus.
pub(crate) const RATIO_MEAN_COUNT_LANE: usize = KNOT_COUNT + 12;
/// The site's rating, unless it reaches its owner's limit before the fleet reaches the end level.
pub(crate) const FINAL_RATING_LANE: usize = KNOT_COUNT + 13;
/// The site's rating, if it can deliver that for the whole period.
pub(crate) const CONTINUOUS_RATING_LANE: usize = KNOT_COUNT + 14;
/// `IN_SERVICE_CAPACITY_LANE` times the owner's reserve as a share, and times its square.
pub(crate) const RESERVE_MOMENT_LANES: [usize; 2] = [KNOT_COUNT + 15, KNOT_COUNT + 16];
/// Capacity in service that has no weight in the mean, and so is not in `IN_SERVICE_CAPACITY_LANE`.
pub(crate) const UNWEIGHTED_CAPACITY_LANE: usize = KNOT_COUNT + 17;
/// The site's capacity times its weight in the mean.
pub(crate) const WEIGHTED_CAPACITY_LANE: usize = KNOT_COUNT + 18;
/// Counts the unbalanced sites that a limit keeps from approaching the mean.
pub(crate) const BLOCKED_COUNT_LANE: usize = KNOT_COUNT + 19;
/// The square of the time by which the site's ramps may differ from the others', in `RAMP_DELAY_UNIT_S`.
pub(crate) const RAMP_DELAY_LANE: usize = KNOT_COUNT + 20;
/// Per site, a lane holds a power or an energy in the [`LaneUnit`], a remainder below that unit, or at most
/// `MAX_SITE_LANE_VALUE`, so that no sum overflows.
pub const LANE_COUNT: usize = KNOT_COUNT + 21;

/// The sum of this value over 500,000 sites fits a lane.
pub(crate) const MAX_SITE_LANE_VALUE: f64 = 4_096.0;

/// The unit of `TIME_TO_BAND_LANE`, whose sum is unsigned and so has room for twice `MAX_SITE_LANE_VALUE`.
pub(crate) const TIME_UNIT_S: f64 = 4.0;

pub(crate) const RAMP_DELAY_UNIT_S: f64 = 0.05;

/// The value in `SLEW_DEMAND_LANE` of the largest demand, which is one tolerance floor.
pub(crate) const SLEW_DEMAND_SCALE: f64 = MAX_SITE_LANE_VALUE;

/// Sites that have yet to apply a new manifest may exceed its totals by this factor.
const REVISION_MARGIN: f64 = 1.25;

/// Power in W at each knot, non-decreasing.
pub(crate) type Curve = [f64; KNOT_COUNT];

/// Returns the part of `curve` that has the sign of the command.
pub(crate) fn remove_counterflow(curve: Curve) -> Curve {
    std::array::from_fn(|knot| match knot.cmp(&CENTER_KNOT) {
        Ordering::Less => curve[knot].min(0.0),
        Ordering::Equal => 0.0,
        Ordering::Greater => curve[knot].max(0.0),
    })
}

/// The position at which the summed curve equals a fleet power.
#[derive(Clone, Copy)]
pub(crate) struct ClearingPoint {
    pub(crate) lower_knot: usize,
    fraction: f64,
}

impl ClearingPoint {
    pub(crate) fn interpolate(self, curve: &Curve) -> f64 {
        let (lower, upper) = (curve[self.lower_knot], curve[self.lower_knot + 1]);
        lower + self.fraction * (upper - lower)
    }
}

/// Power and energy lanes count in units of 2^`exponent` W or Wh, so that fleet totals fit 32 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneUnit {
    pub exponent: u8,
}

impl LaneUnit {
    pub const MAX_EXPONENT: u8 = 24;

    pub fn from_parameters(parameters: &FleetParameters) -> Self {
        let largest_total = parameters
            .total_capacity
            .0
            .max(parameters.total_rating.0)
            .max(1);
        Self {
            exponent: ((largest_total.ilog2() + 1).saturating_sub(30) as u8)
                .min(Self::MAX_EXPONENT),
        }
    }

    pub fn encode(self, value: f64) -> i32 {
        (value / self.get_size() as f64) as i32
    }

    pub fn decode(self, lane: i32) -> i64 {
        i64::from(lane) * self.get_size()
    }

    /// Returns the values of a capacity lane, which is at least 1, and of its remainder lane.
    pub(crate) fn encode_capacity(self, capacity_wh: f64) -> (i32, i32) {
        let lane = self.encode(capacity_wh).max(1);
        (lane, (capacity_wh as i64 - self.decode(lane)) as i32)
    }

    fn decode_curve(self, lanes: &[i32; LANE_COUNT]) -> Curve {
        std::array::from_fn(|knot| self.decode(lanes[knot]) as f64)
    }

    fn get_size(self) -> i64 {
        1 << self.exponent.min(Self::MAX_EXPONENT)
    }
}

/// One site's input to an epoch. It depends on the charge level, so it has no `Debug`.
#[derive(Clone, Copy)]
pub struct Offer {
    pub lanes: [i32; LANE_COUNT],
}

impl Offer {
    /// A gateway's input.
    pub const EMPTY: Self = Self {
        lanes: [0; LANE_COUNT],
    };

    /// False for [`Self::EMPTY`].
    pub fn is_counted(&self) -> bool {
        self.lanes[SITE_COUNT_LANE] > 0
    }

    pub fn is_in_service(&self) -> bool {
        self.lanes[IN_SERVICE_CAPACITY_LANE] > 0
    }
}

/// The lane-wise sum of the offers of one epoch. The lanes come from the network and may hold any value.
#[derive(Clone, Copy)]
pub struct FleetTotals {
    pub lanes: [i32; LANE_COUNT],
    pub unit: LaneUnit,
}

impl FleetTotals {
    /// Whether honest sites with the ratings of `parameters` can have made offers that sum to these totals.
    pub fn is_plausible(&self, parameters: &FleetParameters) -> bool {
        self.is_plausible_for_peak(parameters, parameters.total_rating)
    }

    /// A battery under local control keeps its power when its ratings are lowered, so a node that has the full
    /// manifest passes the sum of the sites' highest ratings as `peak_rating`.
    pub fn is_plausible_for_peak(&self, parameters: &FleetParameters, peak_rating: Power) -> bool {
        let decode_lane = |lane: usize| self.unit.decode(self.lanes[lane]) as f64;
        // Each site rounds its capacity by up to one unit.
        let rounding = self.unit.decode(self.lanes[SITE_COUNT_LANE]) as f64;
        let max_power = REVISION_MARGIN * parameters.total_rating.max(peak_rating).0 as f64;
        let max_capacity = REVISION_MARGIN * parameters.total_capacity.0 as f64 + rounding;
        let max_site_count = (REVISION_MARGIN * f64::from(parameters.site_count)).ceil();
        let curve = self.get_curve();
        curve.is_sorted()
            && curve.iter().all(|power| power.abs() <= max_power)
            && (0.0..=max_capacity).contains(&decode_lane(IN_SERVICE_CAPACITY_LANE))
            && decode_lane(STORED_ENERGY_LANE).abs() <= max_capacity
            && (0.0..=max_site_count).contains(&f64::from(self.lanes[SITE_COUNT_LANE]))
    }

    /// Returns the power of the site that made `offer`, for a fleet power of `target`.
    pub fn compute_site_power(&self, offer: &Offer, target: Power) -> Power {
        let curve = self.unit.decode_curve(&offer.lanes);
        Power(self.find_clearing_point(target).interpolate(&curve).round() as i64)
    }

    /// Limits `target` to what the counted sites offer.
    pub(crate) fn clamp_power(&self, target: Power) -> Power {
        let get_knot = |knot: usize| Power(self.unit.decode(self.lanes[knot]));
        target.max(get_knot(0)).min(get_knot(KNOT_COUNT - 1))
    }

    /// Returns the fields of a report that derive from the totals, for a fleet power of `target`.
    pub fn build_report(&self, target: Power) -> RoundReport {
        let decode_lane = |lane: usize| self.unit.decode(self.lanes[lane]);
        let decode_capacity = |lane: usize, remainder_lane: usize| {
            Energy(decode_lane(lane) + i64::from(self.lanes[remainder_lane]))
        };
        let (lowest, highest) = (Power(decode_lane(0)), Power(decode_lane(KNOT_COUNT - 1)));
        RoundReport {
            expected_power: self.clamp_power(target),
            metered_power: Power(decode_lane(METERED_POWER_LANE)),
            gross_power: Power(decode_lane(GROSS_POWER_LANE)),
            sustainable_power: Power(
                decode_lane(SUSTAINABLE_POWER_LANE)
                    .min(decode_lane(FINAL_RATING_LANE))
                    .max(decode_lane(CONTINUOUS_RATING_LANE)),
            ),
            continuous_power: Power(decode_lane(CONTINUOUS_RATING_LANE)),
            available_charge: -lowest,
            available_discharge: highest,
            site_count: self.get_site_count(),
            reachable_capacity: decode_capacity(REACHABLE_CAPACITY_LANE, REACHABLE_REMAINDER_LANE),
            in_service_capacity: (decode_capacity(
                IN_SERVICE_CAPACITY_LANE,
                IN_SERVICE_REMAINDER_LANE,
            ) + Energy(decode_lane(UNWEIGHTED_CAPACITY_LANE)))
            .max(Energy::ZERO),
            ratio_mean_site_count: self.lanes[RATIO_MEAN_COUNT_LANE].max(0) as u32,
            unbalanced_site_count: self.get_unbalanced_count(),
            ..RoundReport::default()
        }
    }

    pub fn get_site_count(&self) -> u32 {
        self.lanes[SITE_COUNT_LANE].max(0) as u32
    }

    fn get_unbalanced_count(&self) -> u32 {
        self.lanes[UNBALANCED_COUNT_LANE].max(0) as u32
    }

    pub(crate) fn get_unbalanced_share(&self) -> f64 {
        f64::from(self.get_unbalanced_count()) / f64::from(self.get_site_count().max(1))
    }

    pub(crate) fn get_curve(&self) -> Curve {
        self.unit.decode_curve(&self.lanes)
    }

    pub(crate) fn find_clearing_point(&self, target: Power) -> ClearingPoint {
        let (curve, target) = (self.get_curve(), target.0 as f64);
        let (lower_knot, fraction) = match curve.iter().position(|total| *total >= target) {
            None => (KNOT_COUNT - 2, 1.0),
            Some(0) => (0, 0.0),
            Some(upper) => {
                let lower = upper - 1;
                (
                    lower,
                    (target - curve[lower]) / (curve[upper] - curve[lower]),
                )
            }
        };
        ClearingPoint {
            lower_knot,
            fraction,
        }
    }

    /// Returns the mean over the unbalanced sites of the time to the band.
    pub(crate) fn get_mean_time_to_band_s(&self) -> f64 {
        TIME_UNIT_S * f64::from(self.lanes[TIME_TO_BAND_LANE] as u32)
            / f64::from(self.get_unbalanced_count().max(1))
    }

    /// Returns the root of the summed squares of the sites' slew demands, in tolerance floors.
    pub(crate) fn get_slew_demand(&self) -> f64 {
        (f64::from(self.lanes[SLEW_DEMAND_LANE].max(0)) / SLEW_DEMAND_SCALE).sqrt()
    }

    /// Returns the root mean square of the sites' ramp delays.
    pub(crate) fn get_ramp_delay_s(&self) -> f64 {
        let sum = f64::from(self.lanes[RAMP_DELAY_LANE].max(0));
        RAMP_DELAY_UNIT_S * (sum / f64::from(self.get_site_count().max(1))).sqrt()
    }

    /// Returns at least 1 Wh.
    pub(crate) fn get_in_service_capacity(&self) -> f64 {
        (self.unit.decode(self.lanes[IN_SERVICE_CAPACITY_LANE])).max(1) as f64
    }

    pub(crate) fn get_mean_capacity(&self) -> f64 {
        self.get_in_service_capacity() / f64::from(self.get_site_count().max(1))
    }

    /// Returns the number of equal sites whose offsets would average out as well as these sites' do (Kish's
    /// effective sample size).
    pub(crate) fn get_effective_site_count(&self) -> f64 {
        let weighted_capacity = self.unit.decode(self.lanes[WEIGHTED_CAPACITY_LANE]).max(1);
        (self.get_in_service_capacity() / weighted_capacity as f64)
            .min(self.get_site_count().into())
            .max(1.0)
    }

    pub(crate) fn get_mean_charge_percent(&self) -> Option<f64> {
        let capacity = self.lanes[IN_SERVICE_CAPACITY_LANE];
        (capacity > 0)
            .then(|| 100.0 * f64::from(self.lanes[STORED_ENERGY_LANE]) / f64::from(capacity))
    }
}
