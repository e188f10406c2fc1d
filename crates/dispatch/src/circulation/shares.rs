//! How one result splits a cap among the sites that it counts.

use crate::flows::Flows;
use crate::offer::*;
use nexbridge_types::Power;
use nexbridge_types::limit::CirculationReport;

#[derive(Clone, Copy)]
pub struct CapShare {
    pub cap: Power,
    /// Those of all sites that may still deliver sum to at most 1 in either direction.
    pub fractions: Flows,
    /// Whether the site would know of this cap after a restart.
    pub is_stored: bool,
}

/// The lanes of [`crate::Topic::CIRCULATION`], of one site or of all.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    /// What the sites that are outside the band need.
    pub flows: Flows,
    /// The capacity that has room in the band to give, or to take, the difference between the two.
    pub rooms_wh: Flows,
    /// The energy that is yet to be moved.
    pub energy_wh: f64,
}

impl Demand {
    pub fn decode(lanes: &[i32; LANE_COUNT], unit: LaneUnit) -> Self {
        Self {
            flows: unit.decode_flows(lanes, DEMAND_LANES),
            rooms_wh: unit.decode_flows(lanes, ROOM_LANES),
            energy_wh: unit.decode(lanes[EXCESS_ENERGY_LANE].max(0)) as f64,
        }
    }

    pub fn encode(&self, lanes: &mut [i32; LANE_COUNT], unit: LaneUnit) {
        for (indexes, flows) in [(DEMAND_LANES, self.flows), (ROOM_LANES, self.rooms_wh)] {
            lanes[indexes[0]] = unit.encode(flows.discharge);
            lanes[indexes[1]] = unit.encode(flows.charge);
        }
        lanes[EXCESS_ENERGY_LANE] = unit.encode(self.energy_wh);
    }

    /// Returns the part of the site with the demand `own` in raising both directions of the fleet's demand to `total`.
    fn split_remainder(&self, own: &Self, total: f64) -> Flows {
        let weights =
            (own.rooms_wh).combine(self.rooms_wh, |own, all| (own / all.max(1.0)).min(1.0));
        self.flows
            .combine(weights, |flow, weight| (total - flow) * weight)
    }

    /// Returns the power with which the site with the demand `own` makes up for the weaker direction.
    pub fn compute_fill(&self, own: &Self) -> f64 {
        let fill = self.split_remainder(own, self.flows.get_larger());
        fill.discharge - fill.charge
    }
}

impl FleetTotals {
    /// Returns the share of `cap` of the site that has made `offer`. The shares of all offers sum to at most 1.
    /// The totals must have [`crate::Topic::CIRCULATION`].
    pub fn compute_cap_share(&self, offer: &Offer, cap: Power) -> Flows {
        let [fleet, own] =
            [&self.lanes, &offer.lanes].map(|lanes| Demand::decode(lanes, self.unit));
        let total = fleet.flows.get_larger().max(cap.0.max(1) as f64);
        (own.flows.min(fleet.flows)).combine(fleet.split_remainder(&own, total), |flow, part| {
            (flow + part) / total
        })
    }

    pub(crate) fn build_circulation_report(&self) -> Option<CirculationReport> {
        (self.topic == crate::Topic::CIRCULATION).then(|| CirculationReport {
            // Each site rounds its demand down.
            demand: Power(
                Demand::decode(&self.lanes, self.unit).flows.get_larger() as i64
                    + self.unit.decode(self.lanes[UNBALANCED_COUNT_LANE]) / 2,
            ),
            bound_site_count: self.lanes[BOUND_COUNT_LANE].max(0) as u32,
        })
    }
}
