//! The lanes of an offer that ratio consensus mixes, and the sizes of their masks.
//!
//! Each lane is expressed in standard deviations of the mask of a site of mean size. A neighbor
//! averages over every instance of a day, so the masks far exceed what they hide. See
//! `journal/ratio-consensus.md`.

use crate::offer::*;
use crate::plan::BlockPosition;
use nexbridge_types::{Energy, FleetParameters, Power};
use std::array::from_fn;

/// The mask of stored energy, in capacities. It hides a level from 34,560 instances a day.
const ENERGY_MASK_CAPACITIES: f64 = 52.0;
/// The same for a knot, in W per Wh.
const POWER_MASK_C_RATE: f64 = 135.0;
/// The share of the tolerance of the fleet's power that the error of a leased curve may use.
const MAX_CURVE_ERROR_SHARE: f64 = 0.1;

/// Every instance starts with these two lanes. Those of `diffuse` append the inner knots.
pub const STORED_ENERGY_INDEX: usize = 0;
pub const CAPACITY_INDEX: usize = 1;
pub const MEAN_LANE_COUNT: usize = 2;
pub const DIFFUSED_LANE_COUNT: usize = MEAN_LANE_COUNT + INNER_KNOT_COUNT;
/// The first and the last knot are a site's limits, which no plan can fix in advance.
const INNER_KNOT_COUNT: usize = KNOT_COUNT - 2;

/// One mixed lane.
#[derive(Clone, Copy)]
pub struct RatioLane {
    offer_lane: usize,
    /// The value in the offer's lane that counts as one.
    scale: f64,
    /// False for what the manifest publishes anyway.
    pub is_masked: bool,
}

impl RatioLane {
    fn new(offer_lane: usize, scale: f64) -> Self {
        Self {
            offer_lane,
            scale,
            is_masked: offer_lane != IN_SERVICE_CAPACITY_LANE,
        }
    }

    pub fn encode(self, offer: &Offer) -> f64 {
        f64::from(offer.lanes[self.offer_lane]) / self.scale
    }
}

/// The summed inner knots over the summed capacity in service, in W per Wh.
#[derive(Clone, Copy)]
pub struct CurveRatios([f64; INNER_KNOT_COUNT]);

impl CurveRatios {
    /// Returns the sums of an instance whose sites have `capacity` in service.
    pub fn multiply_by_capacity(&self, capacity: Energy) -> InnerKnots {
        InnerKnots(self.0.map(|ratio| ratio * capacity.0 as f64))
    }
}

/// The summed inner knots, in W.
#[derive(Clone, Copy)]
pub struct InnerKnots([f64; INNER_KNOT_COUNT]);

impl InnerKnots {
    /// Returns those of the offers at `position`, if `self` and `target` are those of the plans around it.
    pub fn interpolate(&self, target: &Self, position: BlockPosition) -> Self {
        Self(position.interpolate_knots(&self.0, &target.0))
    }
}

/// Returns the enrolled mean capacity in lane units.
fn compute_mean_capacity(parameters: &FleetParameters) -> f64 {
    let unit_wh = LaneUnit::from_parameters(parameters).decode(1) as f64;
    parameters.total_capacity.0.max(1) as f64 / f64::from(parameters.site_count.max(1)) / unit_wh
}

/// Returns stored energy and capacity on one scale, so that their ratio is the charge level.
pub fn list_mean_lanes(parameters: &FleetParameters) -> [RatioLane; MEAN_LANE_COUNT] {
    let scale = ENERGY_MASK_CAPACITIES * compute_mean_capacity(parameters);
    [STORED_ENERGY_LANE, IN_SERVICE_CAPACITY_LANE].map(|lane| RatioLane::new(lane, scale))
}

/// Returns the lanes of the mean, and then the inner knots.
pub fn list_diffused_lanes(parameters: &FleetParameters) -> [RatioLane; DIFFUSED_LANE_COUNT] {
    let scale = POWER_MASK_C_RATE * compute_mean_capacity(parameters);
    from_fn(|index| match index.checked_sub(MEAN_LANE_COUNT) {
        Some(inner_index) => RatioLane::new(inner_index + 1, scale),
        None => list_mean_lanes(parameters)[index],
    })
}

/// Returns the ratios of a node's `mass` in the lanes of [`list_diffused_lanes`], unless it holds no capacity.
pub fn decode_diffused_curve(mass: [f64; DIFFUSED_LANE_COUNT]) -> Option<CurveRatios> {
    let capacity = mass[CAPACITY_INDEX] * ENERGY_MASK_CAPACITIES;
    let ratios = from_fn(|knot| mass[MEAN_LANE_COUNT + knot] * POWER_MASK_C_RATE / capacity);
    (capacity > 0.0).then_some(CurveRatios(ratios))
}

impl FleetTotals {
    /// Returns the sum of the denominators of [`CurveRatios`].
    pub fn get_mixed_capacity(&self) -> Energy {
        Energy(self.unit.decode(self.lanes[IN_SERVICE_CAPACITY_LANE]))
    }

    /// Returns these gathered totals with `inner_knots`, unless the fleet would then miss some command by more
    /// than `MAX_CURVE_ERROR_SHARE` of its tolerance.
    ///
    /// The gathered curve gives that error exactly, whether slow mixing, a lost site or a dishonest one has caused it.
    pub fn substitute_knots(&self, inner_knots: &InnerKnots) -> Option<Self> {
        let mut totals = *self;
        for (knot, power) in (1..).zip(inner_knots.0) {
            totals.lanes[knot] = (self.unit.round(power))
                .max(totals.lanes[knot - 1])
                .min(self.lanes[KNOT_COUNT - 1]);
        }
        let (true_curve, leased_curve) = (self.get_curve(), totals.get_curve());
        let is_accurate = |power: f64, true_power: f64| {
            (power - true_power).abs() <= MAX_CURVE_ERROR_SHARE * self.compute_tolerance(true_power)
        };
        // The error and the tolerance are both linear between these powers.
        let floor_end = self.compute_tolerance_floor_end();
        let is_accurate_between_knots = [-floor_end, floor_end].into_iter().all(|target| {
            let point = totals.find_clearing_point(Power(target as i64));
            is_accurate(
                point.interpolate(&leased_curve),
                point.interpolate(&true_curve),
            )
        });
        let is_accurate_at_knots =
            (0..KNOT_COUNT).all(|knot| is_accurate(leased_curve[knot], true_curve[knot]));
        (is_accurate_at_knots && is_accurate_between_knots).then_some(totals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 1 GWh and 1 GW, so that the tolerance's floor is 100 kW.
    fn build_totals(curve_mw: [i32; KNOT_COUNT]) -> FleetTotals {
        let mut lanes = [0; LANE_COUNT];
        lanes[..KNOT_COUNT].copy_from_slice(&curve_mw.map(|power_mw| power_mw * 1_000_000));
        lanes[IN_SERVICE_CAPACITY_LANE] = 1_000_000_000;
        FleetTotals {
            topic: crate::Topic::NONE,
            lanes,
            unit: LaneUnit { exponent: 0 },
        }
    }

    #[test]
    fn ratios_replace_the_gathered_curve_only_within_a_tenth_of_the_tolerance_at_every_command() {
        let balanced = [-1000, -250, -60, 0, 60, 250, 1000];
        // A command of zero clears halfway between the knots 3 and 4.
        let shifted = [-1000, -500, -300, -200, 200, 500, 1000];
        for (curve_mw, knot, error_w, is_accepted) in [
            (balanced, 3, 9e3, true),
            (balanced, 3, 11e3, false),
            (balanced, 5, -240e3, true),
            (balanced, 5, -260e3, false),
            (shifted, 3, 18e3, true),
            (shifted, 3, 22e3, false),
        ] {
            let totals = build_totals(curve_mw);
            let mut curve = totals.get_curve();
            curve[knot] += error_w;
            let leased = totals.substitute_knots(&InnerKnots(from_fn(|index| curve[index + 1])));
            let expected = is_accepted.then_some(curve);
            assert_eq!(leased.map(|totals| totals.get_curve()), expected);
        }
    }
}
