//! Distance-vector routing to the nearest gateway.
//!
//! One distance serves all gateways, so the loss of one changes the routes only around it.

use super::message::{Message, Route};
use nexbridge_types::{FleetParameters, Instant, NodeId, NodeManifest, ServiceOutput};
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) const UNREACHABLE: u32 = u32::MAX;
/// Sites that have lost every gateway count their distances up to the limit. The delay before an
/// increase is announced doubles with each step, which bounds that traffic.
const MIN_INCREASE_DELAY: Duration = Duration::from_millis(250);
const MAX_INCREASE_DELAY: Duration = Duration::from_secs(8);

/// In a fleet with inlets, an entry site's link counts as this many more hops. It then carries setpoints, and
/// requests only where no inlet is near.
const ENTRY_LINK_PENALTY: u32 = 5;

/// What a gateway announces while its log cannot commit. Any path to one that can is shorter.
pub(crate) fn compute_standby_distance(parameters: &FleetParameters) -> u32 {
    2 * parameters.site_diameter + 16
}

/// Tells `peer` the sender's hop count to a gateway.
pub fn build_distance_announcement(peer: NodeId, distance: u32) -> ServiceOutput {
    Message::Distance(distance).build_output(peer)
}

#[derive(Clone, Copy)]
struct Neighbor {
    is_up: bool,
    distance: u32,
    /// The last distance sent to it in this session.
    announced_distance: u32,
}

const NEW_NEIGHBOR: Neighbor = Neighbor {
    is_up: false,
    distance: UNREACHABLE,
    announced_distance: UNREACHABLE,
};

pub(super) struct Routes {
    neighbors: BTreeMap<NodeId, Neighbor>,
    /// It is among `neighbors`, but takes only requests and headers.
    inlet_gateway: Option<NodeId>,
    has_inlets: bool,
    max_distance: u32,
    /// The distance that the neighbors should know.
    distance: u32,
    increase_deadline: Option<Instant>,
    increase_delay: Duration,
    is_changed: bool,
    /// The next hop toward the gateway that starts the epochs.
    pub tree_parent: Option<NodeId>,
}

impl Routes {
    pub fn new(manifest: &NodeManifest) -> Self {
        let mut routes = Self {
            neighbors: BTreeMap::new(),
            inlet_gateway: None,
            has_inlets: false,
            max_distance: 0,
            distance: UNREACHABLE,
            increase_deadline: None,
            increase_delay: MIN_INCREASE_DELAY,
            is_changed: false,
            tree_parent: None,
        };
        routes.apply_manifest(manifest);
        routes
    }

    pub fn apply_manifest(&mut self, manifest: &NodeManifest) {
        let build_entry = |id| (id, self.neighbors.get(&id).copied().unwrap_or(NEW_NEIGHBOR));
        self.neighbors = manifest
            .neighbors
            .iter()
            .chain(manifest.find_inlet_gateway())
            .map(|member| build_entry(member.id))
            .collect();
        self.inlet_gateway = manifest.find_inlet_gateway().map(|gateway| gateway.id);
        self.has_inlets = manifest.parameters.inlets.site_spacing > 0;
        self.max_distance = 2 * compute_standby_distance(&manifest.parameters);
        self.is_changed = true;
    }

    pub fn handle_link_change(&mut self, peer: NodeId, is_up: bool, is_new_session: bool) {
        if let Some(neighbor) = self.neighbors.get_mut(&peer) {
            if is_new_session {
                *neighbor = NEW_NEIGHBOR;
            }
            neighbor.is_up = is_up;
            self.is_changed = true;
        }
    }

    pub fn handle_distance(&mut self, peer: NodeId, distance: u32) {
        if let Some(neighbor) = self.neighbors.get_mut(&peer) {
            // A site cannot pose as a gateway.
            neighbor.distance = distance.max(u32::from(!peer.is_gateway()));
            self.is_changed = true;
        }
    }

    /// Omits the gateway of an inlet.
    pub fn iterate_up_peers(&self) -> impl Iterator<Item = NodeId> {
        (self.iterate_up_links()).filter(|id| Some(*id) != self.inlet_gateway)
    }

    pub fn iterate_up_links(&self) -> impl Iterator<Item = NodeId> {
        self.neighbors
            .iter()
            .filter(|(_, neighbor)| neighbor.is_up)
            .map(|(id, _)| *id)
    }

    /// Yields the neighbors that lead to a gateway, each with its distance.
    fn iterate_candidates(&self) -> impl Iterator<Item = (NodeId, u32)> + Clone {
        let usable = self
            .neighbors
            .iter()
            .filter(|(_, neighbor)| neighbor.is_up && neighbor.distance < self.max_distance);
        usable.map(|(&id, neighbor)| {
            let is_penalized = self.has_inlets && id.is_gateway() && self.inlet_gateway.is_none();
            (
                id,
                neighbor.distance + u32::from(is_penalized) * ENTRY_LINK_PENALTY,
            )
        })
    }

    pub fn has_gateway_neighbor(&self) -> bool {
        self.inlet_gateway.is_none() && self.neighbors.keys().any(|id| id.is_gateway())
    }

    pub fn has_route(&self) -> bool {
        self.iterate_candidates().next().is_some()
    }

    /// Returns the next hop of a request that came from `source`, and the route to pass on.
    pub fn select_next_hop(&self, route: Route, source: Option<NodeId>) -> Option<(NodeId, Route)> {
        let candidates = self
            .iterate_candidates()
            .filter(|(id, _)| Some(*id) != source);
        if route.follows_tree
            && let Some((parent, _)) =
                (candidates.clone()).find(|(id, _)| Some(*id) == self.tree_parent)
        {
            return Some((parent, route));
        }
        let min_distance = candidates.clone().map(|(_, distance)| distance).min()?;
        let is_detour = route.detour_hop_count > 0 && min_distance > 0;
        let mut choices = candidates.filter(|(_, distance)| is_detour || *distance == min_distance);
        let (peer, _) = choices.nth(route.seed as usize % choices.clone().count())?;
        let hash = blake3::hash(&route.seed.to_le_bytes());
        let next_route = Route {
            seed: u32::from_le_bytes(*hash.as_bytes().first_chunk()?),
            detour_hop_count: route.detour_hop_count.saturating_sub(1),
            ..route
        };
        Some((peer, next_route))
    }

    pub fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        let is_increase_due = self
            .increase_deadline
            .is_some_and(|deadline| now >= deadline);
        if !self.is_changed && !is_increase_due {
            return None;
        }
        let distance = self
            .iterate_candidates()
            .map(|(_, distance)| distance + 1)
            .min()
            .unwrap_or(UNREACHABLE);
        if distance <= self.distance {
            self.distance = distance;
            self.increase_deadline = None;
        } else if is_increase_due {
            self.distance = distance;
            self.increase_deadline = None;
            self.increase_delay = (2 * self.increase_delay).min(MAX_INCREASE_DELAY);
        } else {
            self.increase_deadline
                .get_or_insert(now + self.increase_delay);
        }
        let outdated = (self.neighbors.iter_mut()).find(|(id, neighbor)| {
            !id.is_gateway() && neighbor.is_up && neighbor.announced_distance != self.distance
        });
        self.is_changed = outdated.is_some();
        let (peer, neighbor) = outdated?;
        neighbor.announced_distance = self.distance;
        Some(build_distance_announcement(*peer, self.distance))
    }

    /// A new header proves that a gateway is reachable, so no count is in progress.
    pub fn reset_increase_delay(&mut self) {
        self.increase_delay = MIN_INCREASE_DELAY;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.increase_deadline
    }
}
