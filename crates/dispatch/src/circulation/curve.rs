//! The form of a capped curve, and what a lease makes of it.

use crate::flows::Flows;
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
