//! How far a setpoint has spread among the gateways.

use super::Node;
use nexbridge_types::{GatewaySet, Instant};

impl Node {
    /// Whether a component with the gateways `present` may deliver this node's newest setpoint.
    pub fn has_quorum(&self, now: Instant, present: GatewaySet) -> bool {
        (self.command.flood).has_quorum(now, present, &self.manifest.parameters)
    }

    /// Returns this gateway and its neighbors that have acknowledged a setpoint with at least `sequence`.
    pub fn list_setpoint_holders(&self, sequence: u64) -> GatewaySet {
        (self.neighbors.iter())
            .filter(|neighbor| neighbor.flood.holds_sequence(sequence))
            .map(|neighbor| neighbor.link.peer.id)
            .chain([self.manifest.member.id])
            .collect()
    }
}
