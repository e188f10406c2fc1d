//! Hides the links that lack the fleet's protocol level from the services that need it.
//!
//! To such a service an outdated neighbor is an absent one, and an outdated node has no neighbors.

use super::Node;
use nexbridge_types::{Channel, Instant, Level, NodeId, SUPPORTED_LEVELS, ServiceEvent};

impl Node {
    fn supports_level(&self, link_index: usize, level: Level) -> bool {
        let peer_levels = self.neighbors[link_index].link.get_peer_levels();
        SUPPORTED_LEVELS.contains(level) && peer_levels.is_none_or(|levels| levels.contains(level))
    }

    /// Whether an end of the link to `peer` lacks the fleet's level.
    pub(super) fn lacks_active_level(&self, peer: NodeId) -> bool {
        let level = self.manifest.parameters.protocol_level;
        (self.find_link_index(peer)).is_some_and(|index| !self.supports_level(index, level))
    }

    /// Whether `event` shows a link that [`Self::lacks_active_level`] as working.
    pub(super) fn is_from_hidden_link(&self, event: &ServiceEvent) -> bool {
        match event {
            ServiceEvent::LinkUp { peer, .. }
            | ServiceEvent::Message { peer, .. }
            | ServiceEvent::Drained { peer } => self.lacks_active_level(*peer),
            _ => false,
        }
    }

    /// Call it once the manifest has the new level.
    pub(super) fn handle_level_change(&mut self, now: Instant, old_level: Level) {
        let new_level = self.manifest.parameters.protocol_level;
        for index in 0..self.neighbors.len() {
            let was_supported = self.supports_level(index, old_level);
            let is_supported = self.supports_level(index, new_level);
            if was_supported && !is_supported && self.up_links[index] {
                let peer = self.peers[index];
                let channels = Channel::ALL
                    .iter()
                    .filter(|channel| channel.needs_active_level());
                (self.events).extend(
                    channels.map(|channel| (Some(*channel), ServiceEvent::LinkDown { peer })),
                );
            } else if is_supported && !was_supported && !self.neighbors[index].is_removed {
                // The services have missed the start of this session, and its messages.
                self.replace_link(now, index);
            }
        }
    }
}
