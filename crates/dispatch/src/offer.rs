//! The lanes of a dispatch epoch, and the clearing of a setpoint against their sums.

use nexbridge_types::{Energy, FleetParameters, Power, RoundReport};

pub(crate) const KNOT_COUNT: usize = 9;
pub(crate) const IN_SERVICE_CAPACITY_LANE: usize = KNOT_COUNT;
pub(crate) const STORED_ENERGY_LANE: usize = KNOT_COUNT + 1;
pub(crate) const METERED_POWER_LANE: usize = KNOT_COUNT + 2;
pub(crate) const REACHABLE_CAPACITY_LANE: usize = KNOT_COUNT + 3;
pub(crate) const SITE_COUNT_LANE: usize = KNOT_COUNT + 4;
pub(crate) const UNBALANCED_COUNT_LANE: usize = KNOT_COUNT + 5;
pub const LANE_COUNT: usize = KNOT_COUNT + 6;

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

    pub(crate) fn encode(self, value: f64) -> i32 {
        (value / f64::from(1u32 << self.exponent)) as i32
    }

    pub(crate) fn decode(self, lane: i32) -> i64 {
        i64::from(lane) << self.exponent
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
    /// Returns the power of the site that made `offer`, for a fleet power of `target`.
    pub fn compute_site_power(&self, offer: &Offer, target: Power) -> Power {
        let get_total = |knot: usize| self.unit.decode(self.lanes[knot]);
        let get_own = |knot: usize| self.unit.decode(offer.lanes[knot]);
        let Some(upper) = (0..KNOT_COUNT).find(|knot| get_total(*knot) >= target.0) else {
            return Power(get_own(KNOT_COUNT - 1));
        };
        let Some(lower) = upper.checked_sub(1) else {
            return Power(get_own(0));
        };
        let fraction =
            (target.0 - get_total(lower)) as f64 / (get_total(upper) - get_total(lower)) as f64;
        Power(get_own(lower) + (fraction * (get_own(upper) - get_own(lower)) as f64).round() as i64)
    }

    /// Returns the fields of a report that derive from the totals, for a fleet power of `target`.
    pub fn build_report(&self, target: Power) -> RoundReport {
        let decode_lane = |lane: usize| self.unit.decode(self.lanes[lane]);
        let (lowest, highest) = (Power(decode_lane(0)), Power(decode_lane(KNOT_COUNT - 1)));
        RoundReport {
            expected_power: target.max(lowest).min(highest),
            metered_power: Power(decode_lane(METERED_POWER_LANE)),
            available_charge: -lowest,
            available_discharge: highest,
            site_count: self.get_site_count(),
            reachable_capacity: Energy(decode_lane(REACHABLE_CAPACITY_LANE)),
            in_service_capacity: Energy(decode_lane(IN_SERVICE_CAPACITY_LANE)),
            unbalanced_site_count: self.lanes[UNBALANCED_COUNT_LANE].max(0) as u32,
            ..RoundReport::default()
        }
    }

    pub fn get_site_count(&self) -> u32 {
        self.lanes[SITE_COUNT_LANE].max(0) as u32
    }

    pub(crate) fn get_mean_charge_percent(&self) -> Option<f64> {
        let capacity = self.lanes[IN_SERVICE_CAPACITY_LANE];
        (capacity > 0)
            .then(|| 100.0 * f64::from(self.lanes[STORED_ENERGY_LANE]) / f64::from(capacity))
    }
}
