//! The form of a capped curve, and what a lease makes of it.

use super::Flows;
use crate::lease::Lease;
use crate::limits::PowerRange;
use crate::offer::*;
use nexbridge_types::Power;

/// Makes `flow` the center of `curve`. Only the center and the first knot on the other side of zero then oppose a
/// command, and the curve stays sorted under every [`FlowScale`].
pub(super) fn set_flow(curve: &mut Curve, flow: f64) {
    let Flows { discharge, charge } = Flows::from_power(flow);
    let [lowest, low, below, center, above, high, highest] = curve;
    (*low, *high) = (low.min(-charge), high.max(discharge));
    (*lowest, *highest) = (lowest.min(*low), highest.max(*high));
    *below = below.max(*low + discharge).min(flow);
    *above = above.min(*high - charge).max(flow);
    *center = flow;
}

/// The shares of the offered flows that a result keeps, so that both directions have the same total. It is linear, so
/// the scaled offers still sum to the scaled totals.
#[derive(Clone, Copy)]
pub(crate) struct FlowScale(Flows);

impl FlowScale {
    pub(crate) fn from_totals(totals: &FleetTotals) -> Self {
        let offered = Flows::decode(&totals.lanes, FLOW_LANES, totals.unit);
        let kept = offered.discharge.min(offered.charge);
        Self(offered.map(|total| if total > 0.0 { kept / total } else { 1.0 }))
    }

    /// Returns the curve of the `lanes` of an offer or of the totals.
    pub(crate) fn decode_curve(self, lanes: &[i32; LANE_COUNT], unit: LaneUnit) -> Curve {
        let (mut curve, flows) = (
            unit.decode_curve(lanes),
            Flows::decode(lanes, FLOW_LANES, unit),
        );
        let discharge = (1.0 - self.0.discharge) * flows.discharge;
        let charge = (1.0 - self.0.charge) * flows.charge;
        curve[CENTER_KNOT - 1] -= discharge;
        curve[CENTER_KNOT] += charge - discharge;
        curve[CENTER_KNOT + 1] += charge;
        curve
    }
}

impl Lease {
    /// Returns the powers that the site may deliver for `command`. Under a cap it has no flow without the gateway
    /// majority, because it could miss a lower cap.
    pub(crate) fn compute_permitted_range(&self, command: Power) -> PowerRange {
        let flows = match (self.own_hold, self.offer.envelope) {
            (Some(own), _) if own.hold.command.0.signum() == command.0.signum() => {
                Flows::from_power(own.power.0 as f64)
            }
            (_, None) if self.offer.is_counted() => return PowerRange::UNBOUNDED,
            (_, Some(envelope)) if self.holds_command => envelope.flows,
            _ => Flows::default(),
        };
        flows.compute_permitted_range(self.get_target(command))
    }
}
