//! Applies a new manifest to a running node.

use super::{Neighbor, Node};
use crate::link::Link;
use nexbridge_types::{Instant, Member, NodeManifest, ServiceEvent};

impl Node {
    pub(super) fn apply_manifest(&mut self, now: Instant, manifest: Box<NodeManifest>) {
        let old = std::mem::replace(&mut self.manifest, (*manifest).clone());
        self.review_setpoint(now);
        if let Some(controller) = &mut self.command.controller
            && old.member.nameplate != manifest.member.nameplate
        {
            if manifest.member.is_retiring {
                controller.begin_retirement(now, manifest.member.nameplate);
            } else {
                controller.set_nameplate(manifest.member.nameplate);
            }
        }
        if old.has_same_links(&manifest) {
            for (neighbor, member) in self.neighbors.iter_mut().zip(&manifest.neighbors) {
                neighbor.link.peer = member.clone();
            }
        } else {
            self.rebuild_links(now);
        }
        self.update_inlet_link(now);
        self.handle_level_change(now, old.parameters.protocol_level);
        self.events
            .push_back((None, ServiceEvent::ManifestChanged(manifest)));
    }

    /// Matches the links to the manifest, and keeps the sessions of neighbors whose keys are unchanged.
    pub(super) fn rebuild_links(&mut self, now: Instant) {
        let mut old_neighbors = std::mem::take(&mut self.neighbors);
        let build_neighbor = |member: &Member| {
            let is_same_peer =
                |old: &Neighbor| (old.link.peer.id, old.link.peer.keys) == (member.id, member.keys);
            let mut neighbor = match old_neighbors.iter().position(is_same_peer) {
                Some(index) => old_neighbors.swap_remove(index),
                None => Neighbor::new(Link::new(
                    now,
                    &self.identity,
                    member.clone(),
                    &mut self.entropy,
                )),
            };
            neighbor.link.peer = member.clone();
            neighbor
        };
        self.neighbors = self.manifest.neighbors.iter().map(build_neighbor).collect();
        for removed in old_neighbors.iter().filter(|old| old.link.liveness.is_up()) {
            self.events.push_back((
                None,
                ServiceEvent::LinkDown {
                    peer: removed.link.peer.id,
                },
            ));
        }
        (self.peers, self.up_links) = self
            .neighbors
            .iter()
            .map(|Neighbor { link, .. }| (link.peer.id, link.liveness.is_up()))
            .unzip();
        self.link_timeouts = vec![now; self.neighbors.len()];
        self.pending_links = 0;
        self.mark_all_links_pending();
        self.rounds.epochs.detach_all(&self.peers);
        self.rounds.ratio.discard_instances();
    }
}
