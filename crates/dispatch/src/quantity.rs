//! The linear functions of an offer that a site's nameplate bounds. An audit examines one at a time.

use crate::offer::*;
use nexbridge_types::{Nameplate, Power};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

const KNOT_MARGIN: f64 = 1.1;
/// An inverter can overshoot, and a meter or a charge sensor can be miscalibrated.
const MEASUREMENT_MARGIN: f64 = 1.25;
/// Bounds the standby power of a site without power ratings, by the hours in which it would empty the battery.
const MIN_STANDBY_HOURS: i64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferQuantity {
    /// The index counts modulo the number of knots.
    Knot(u8),
    /// The next knot minus this one. The index counts modulo the number of steps.
    KnotStep(u8),
    MeteredPower,
    InServiceCapacity,
    StoredEnergy,
    SiteCount,
}

impl OfferQuantity {
    pub fn iterate_all() -> impl Iterator<Item = Self> {
        let knots = (0..KNOT_COUNT as u8).map(Self::Knot);
        let steps = (0..KNOT_COUNT as u8 - 1).map(Self::KnotStep);
        knots.chain(steps).chain([
            Self::MeteredPower,
            Self::InServiceCapacity,
            Self::StoredEnergy,
            Self::SiteCount,
        ])
    }

    /// Returns the two knots that decide the sites' powers for a fleet power of `target`.
    pub fn find_clearing_knots(totals: &FleetTotals, target: Power) -> [Self; 2] {
        let lower_knot = totals.find_clearing_point(target).lower_knot as u8;
        [lower_knot, lower_knot + 1].map(Self::Knot)
    }

    /// Wraps like the lanes. `lanes` starts with those of an offer, a mask or a sum.
    pub fn evaluate(self, lanes: &[i32]) -> i32 {
        match self {
            Self::Knot(index) => lanes[usize::from(index) % KNOT_COUNT],
            Self::KnotStep(index) => {
                let lower_knot = usize::from(index) % (KNOT_COUNT - 1);
                lanes[lower_knot + 1].wrapping_sub(lanes[lower_knot])
            }
            Self::MeteredPower => lanes[METERED_POWER_LANE],
            Self::InServiceCapacity => lanes[IN_SERVICE_CAPACITY_LANE],
            Self::StoredEnergy => lanes[STORED_ENERGY_LANE],
            Self::SiteCount => lanes[SITE_COUNT_LANE],
        }
    }

    /// Whether an honest site exceeds the bounds if its battery moves more power than it is enrolled with.
    pub fn is_power(self) -> bool {
        matches!(self, Self::Knot(_) | Self::MeteredPower)
    }

    /// Returns the values that `nameplate` allows.
    pub fn compute_bounds(self, nameplate: &Nameplate, unit: LaneUnit) -> RangeInclusive<i32> {
        let encode_limit =
            |limit: i64, margin: f64| unit.encode(limit as f64 * margin).saturating_add(1);
        let charge = encode_limit(nameplate.max_charge.0, KNOT_MARGIN);
        let discharge = encode_limit(nameplate.max_discharge.0, KNOT_MARGIN);
        let rating_w = (nameplate.get_rating().0).max(nameplate.capacity.0 / MIN_STANDBY_HOURS);
        let rating = encode_limit(rating_w, MEASUREMENT_MARGIN);
        let capacity = encode_limit(nameplate.capacity.0, MEASUREMENT_MARGIN);
        match self {
            // The knots of a battery under local control are its metered power.
            Self::Knot(_) | Self::MeteredPower => -rating..=rating,
            Self::KnotStep(_) => 0..=charge.saturating_add(discharge),
            Self::InServiceCapacity => 0..=capacity,
            Self::StoredEnergy => -capacity / 4..=capacity,
            Self::SiteCount => 1..=1,
        }
    }
}

impl Offer {
    /// Limits the powers to those that a site with `nameplate` can prove.
    pub fn cap_powers(mut self, nameplate: &Nameplate, unit: LaneUnit) -> Self {
        let bounds = OfferQuantity::MeteredPower.compute_bounds(nameplate, unit);
        for lane in (0..KNOT_COUNT)
            .chain(FLOW_LANES)
            .chain([METERED_POWER_LANE, GROSS_POWER_LANE])
        {
            self.lanes[lane] = self.lanes[lane].clamp(*bounds.start(), *bounds.end());
        }
        self
    }
}
