//! The lanes of a dispatch epoch, and the clearing of a setpoint against their sums.

use crate::Topic;
use crate::flows::{Envelope, Flows};
use nexbridge_types::{Energy, FleetParameters, Power, RoundReport};
use std::cmp::Ordering;

/// Defines the indexes of consecutive lanes from `first` on, and then their end. `NAME[count]` is an array of indexes.
#[macro_export]
macro_rules! define_lanes {
    (first = $index:expr; $(#[$doc:meta])* end = $visibility:vis $name:ident) => {
        $(#[$doc])* $visibility const $name: usize = $index;
    };
    (first = $index:expr; $(#[$doc:meta])* $visibility:vis $name:ident; $($rest:tt)*) => {
        $(#[$doc])* $visibility const $name: usize = $index;
        $crate::define_lanes!(first = $name + 1; $($rest)*);
    };
    (first = $index:expr; $(#[$doc:meta])* $visibility:vis $name:ident[$count:expr]; $($rest:tt)*) => {
        $(#[$doc])* $visibility const $name: [usize; $count] = $crate::list_lane_indexes($index);
        $crate::define_lanes!(first = $name[0] + $count; $($rest)*);
    };
}

#[doc(hidden)]
pub const fn list_lane_indexes<const N: usize>(first: usize) -> [usize; N] {
    let (mut indexes, mut offset) = ([0; N], 0);
    while offset < N {
        indexes[offset] = first + offset;
        offset += 1;
    }
    indexes
}

/// The first lanes hold the offer curve, from full charge power to full discharge power.
pub const KNOT_COUNT: usize = 7;
/// The knot that holds a site's balancing power and no share of the command.
pub(crate) const CENTER_KNOT: usize = KNOT_COUNT / 2;

define_lanes! {
    first = KNOT_COUNT;
    pub(crate) IN_SERVICE_CAPACITY_LANE;
    pub(crate) STORED_ENERGY_LANE;
    pub(crate) METERED_POWER_LANE;
    pub(crate) REACHABLE_CAPACITY_LANE;
    pub SITE_COUNT_LANE;
    pub UNBALANCED_COUNT_LANE;
    /// The time that the site needs at full power to reach the band with the least favorable offset.
    pub(crate) TIME_TO_BAND_LANE;
    /// The square of the change that the site asks to make per epoch, as a share of the tolerance floor.
    pub(crate) SLEW_DEMAND_LANE;
    /// The Wh that the two capacity lanes lose by rounding to the lane unit. They make both sums exact.
    pub(crate) IN_SERVICE_REMAINDER_LANE;
    pub(crate) REACHABLE_REMAINDER_LANE;
    /// The magnitude of `METERED_POWER_LANE`.
    pub(crate) GROSS_POWER_LANE;
    /// Counts the sites that balance toward the mean from ratio consensus.
    pub(crate) RATIO_MEAN_COUNT_LANE;
    /// Capacity in service that has no weight in the mean, and so is not in `IN_SERVICE_CAPACITY_LANE`.
    pub(crate) UNWEIGHTED_CAPACITY_LANE;
    /// The site's capacity times its weight in the mean.
    pub(crate) WEIGHTED_CAPACITY_LANE;
    /// Counts the unbalanced sites that a limit keeps from approaching the mean.
    pub(crate) BLOCKED_COUNT_LANE;
    /// The square of the time by which the site's ramps may differ from the others', in `RAMP_DELAY_UNIT_S`.
    pub(crate) RAMP_DELAY_LANE;
    /// The site's rating while its battery may deliver a power that no reading shows.
    pub(crate) UNMETERED_RATING_LANE;
    /// Under a cap on circulating power, the discharge and the charge power of the center knot.
    pub(crate) FLOW_LANES[2];
    /// The epoch's [`Topic`] gives their meaning.
    pub(crate) TOPIC_LANES[6];
    /// Per site, a lane holds a power or an energy in the [`LaneUnit`], a remainder below that unit, or at most
    /// `MAX_SITE_LANE_VALUE`, so that no sum overflows.
    end = pub LANE_COUNT
}

// The `TOPIC_LANES` of a `SustainedPeriod`, which the `sustain` module describes.
define_lanes! {
    first = TOPIC_LANES[0];
    /// The site's mean power in the period's direction, with up to 40% of noise.
    pub(crate) SUSTAINABLE_POWER_LANE;
    /// The site's rating, unless it reaches its owner's limit before the fleet reaches the end level.
    pub(crate) FINAL_RATING_LANE;
    /// The site's rating, if it can deliver that for the whole period.
    pub(crate) CONTINUOUS_RATING_LANE;
    /// The rating in `FINAL_RATING_LANE` over the squared distance from the owner's limit to the end level.
    pub(crate) RESERVE_PROXIMITY_LANE;
    /// The end level that the site assumes, and the count of the sites that have it from a result.
    pub(crate) END_LEVEL_LANE;
    pub(crate) END_LEVEL_COUNT_LANE;
    end = SUSTAINED_LANES_END
}
// The `TOPIC_LANES` of `Topic::CIRCULATION`, which the `circulation` module describes. Pairs start with discharge.
define_lanes! {
    first = TOPIC_LANES[0];
    pub(crate) DEMAND_LANES[2];
    pub(crate) ROOM_LANES[2];
    pub(crate) EXCESS_ENERGY_LANE;
    pub(crate) BOUND_COUNT_LANE;
    end = CIRCULATION_LANES_END
}
// The `TOPIC_LANES` of `Topic::ZONES`.
define_lanes! {
    first = TOPIC_LANES[0];
    /// `METERED_POWER_LANE` again, for each queried zone that contains the site.
    pub ZONE_POWER_LANES[nexbridge_types::zone::QUERIED_ZONE_COUNT];
    /// Counts the unbalanced sites whose envelope toward the mean is below their rating.
    pub(crate) RESTRICTED_COUNT_LANE;
    end = ZONE_LANES_END
}
// The same while the announcement suspends the envelopes, and so queries no zone.
define_lanes! {
    first = ZONE_POWER_LANES[0];
    /// Counts the sites whose processes have known the plan in force at some time.
    pub(crate) SYNCED_COUNT_LANE;
    /// The bits of such gateways.
    pub(crate) SYNCED_GATEWAY_LANE;
    /// Counts the sites that have known it recently.
    pub(crate) RECENT_COUNT_LANE;
    /// Counts the sites whose batteries are idle, or that have no zone.
    pub(crate) IDLE_COUNT_LANE;
    end = SUSPENDED_LANES_END
}
const _: () = assert!(SUSPENDED_LANES_END <= RESTRICTED_COUNT_LANE);
const _: () = assert!(ZONE_LANES_END <= TOPIC_LANES[0] + TOPIC_LANES.len());
/// For the privacy audit: the lanes that only a cap fills. The last one is an energy.
pub const CIRCULATION_LANES: [usize; 7] = [
    FLOW_LANES[0],
    FLOW_LANES[1],
    DEMAND_LANES[0],
    DEMAND_LANES[1],
    ROOM_LANES[0],
    ROOM_LANES[1],
    EXCESS_ENERGY_LANE,
];
const _: () = assert!(CIRCULATION_LANES_END <= TOPIC_LANES[0] + TOPIC_LANES.len());

/// For the privacy audit: the lanes of a `SustainedPeriod` in their order, and the unmetered rating.
pub const STATUS_LANES: [usize; 7] = [
    SUSTAINABLE_POWER_LANE,
    FINAL_RATING_LANE,
    CONTINUOUS_RATING_LANE,
    RESERVE_PROXIMITY_LANE,
    END_LEVEL_LANE,
    END_LEVEL_COUNT_LANE,
    UNMETERED_RATING_LANE,
];
const _: () = assert!(SUSTAINED_LANES_END <= TOPIC_LANES[0] + TOPIC_LANES.len());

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
    pub(crate) fn decode_flows(self, lanes: &[i32; LANE_COUNT], indexes: [usize; 2]) -> Flows {
        let [discharge, charge] = indexes.map(|index| self.decode(lanes[index].max(0)) as f64);
        Flows { discharge, charge }
    }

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

    /// Encodes `value` without the bias that truncation gives a sum.
    pub(crate) fn round(self, value: f64) -> i32 {
        (value / self.get_size() as f64).round() as i32
    }

    pub fn decode(self, lane: i32) -> i64 {
        i64::from(lane) * self.get_size()
    }

    /// Returns the values of a capacity lane, which is at least 1, and of its remainder lane.
    pub(crate) fn encode_capacity(self, capacity_wh: f64) -> (i32, i32) {
        let lane = self.encode(capacity_wh).max(1);
        (lane, (capacity_wh as i64 - self.decode(lane)) as i32)
    }

    pub(crate) fn decode_curve(self, lanes: &[i32; LANE_COUNT]) -> Curve {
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
    /// `None` without a cap on circulating power. It is not summed.
    pub envelope: Option<Envelope>,
}

impl Offer {
    /// A gateway's input.
    pub const EMPTY: Self = Self {
        lanes: [0; LANE_COUNT],
        envelope: None,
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
    pub topic: Topic,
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
        let curve = self.unit.decode_curve(&self.lanes);
        curve.is_sorted()
            && (FLOW_LANES.iter()).all(|lane| (0.0..=max_power).contains(&decode_lane(*lane)))
            && curve.iter().all(|power| power.abs() <= max_power)
            && (0.0..=max_capacity).contains(&decode_lane(IN_SERVICE_CAPACITY_LANE))
            && decode_lane(STORED_ENERGY_LANE).abs() <= max_capacity
            && (0.0..=max_site_count).contains(&f64::from(self.lanes[SITE_COUNT_LANE]))
    }

    /// Returns the power of the site that made `offer`, for a fleet power of `target`.
    pub fn compute_site_power(&self, offer: &Offer, target: Power) -> Power {
        let curve = FlowScale::from_totals(self).decode_curve(&offer.lanes, self.unit);
        Power(self.find_clearing_point(target).interpolate(&curve).round() as i64)
    }

    /// Limits `target` to what the counted sites offer.
    pub fn clamp_power(&self, target: Power) -> Power {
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
        let sustained_period = self.topic.get_sustained_period();
        let decode_sustained =
            |lane: usize| Power(sustained_period.map_or(0, |_| decode_lane(lane)));
        RoundReport {
            expected_power: self.clamp_power(target),
            metered_power: Power(decode_lane(METERED_POWER_LANE)),
            gross_power: Power(decode_lane(GROSS_POWER_LANE)),
            unmetered_rating: Power(decode_lane(UNMETERED_RATING_LANE)),
            sustainable_power: decode_sustained(SUSTAINABLE_POWER_LANE)
                .min(decode_sustained(FINAL_RATING_LANE))
                .max(decode_sustained(CONTINUOUS_RATING_LANE)),
            continuous_power: decode_sustained(CONTINUOUS_RATING_LANE),
            sustained_period,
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
            circulation: self.build_circulation_report(),
            zone_sums: self.build_zone_sums(),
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

    pub(crate) fn get_blocked_share(&self) -> f64 {
        f64::from(self.lanes[BLOCKED_COUNT_LANE].max(0)) / f64::from(self.get_site_count().max(1))
    }

    pub(crate) fn get_curve(&self) -> Curve {
        FlowScale::from_totals(self).decode_curve(&self.lanes, self.unit)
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

/// The shares of the offered flows that a result keeps, so that both directions have the same total. It is linear, so
/// the scaled offers still sum to the scaled totals.
#[derive(Clone, Copy)]
pub(crate) struct FlowScale(Flows);

impl FlowScale {
    pub(crate) fn from_totals(totals: &FleetTotals) -> Self {
        let offered = totals.unit.decode_flows(&totals.lanes, FLOW_LANES);
        let kept = offered.discharge.min(offered.charge);
        Self(offered.map(|total| if total > 0.0 { kept / total } else { 1.0 }))
    }

    /// Returns the curve of the `lanes` of an offer or of the totals.
    pub(crate) fn decode_curve(self, lanes: &[i32; LANE_COUNT], unit: LaneUnit) -> Curve {
        let (mut curve, flows) = (
            unit.decode_curve(lanes),
            unit.decode_flows(lanes, FLOW_LANES),
        );
        let discharge = (1.0 - self.0.discharge) * flows.discharge;
        let charge = (1.0 - self.0.charge) * flows.charge;
        curve[CENTER_KNOT - 1] -= discharge;
        curve[CENTER_KNOT] += charge - discharge;
        curve[CENTER_KNOT + 1] += charge;
        curve
    }
}
