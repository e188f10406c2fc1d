//! Applies a new manifest to a running node.

use super::{Neighbor, Node};
use crate::link::Link;
use nexbridge_types::{Instant, Member, NodeManifest, ServiceEvent};

impl Node {
    pub(super) fn apply_manifest(&mut self, now: Instant, manifest: Box<NodeManifest>) {
        let old = std::mem::replace(&mut self.manifest, (*manifest).clone());
        self.review_setpoint(now);
        self.command.apply_zone_membership(&manifest, true);
        if let Some(controller) = &mut self.command.controller
            && old.member.nameplate != manifest.member.nameplate
        {
            if manifest.member.is_retiring {
                controller.begin_retirement(now, manifest.member.nameplate);
            } else {
                controller.set_nameplate(manifest.member.nameplate);
            }
        }
        self.update_links(now);
        self.update_inlet_link(now);
        self.handle_level_change(now, old.parameters.protocol_level);
        self.events
            .push_back((None, ServiceEvent::ManifestChanged(manifest)));
    }

    /// Matches the links to the manifest. A link keeps its session and its index unless the peer's keys have changed, so
    /// the open epochs continue: to them a removed link has been reset, and an added one was down at their start.
    pub(super) fn update_links(&mut self, now: Instant) {
        for link_index in 0..self.neighbors.len() {
            let Neighbor {
                link, is_removed, ..
            } = &mut self.neighbors[link_index];
            let mut members = self.manifest.neighbors.iter();
            match members.find(|member| (member.id, member.keys) == (link.peer.id, link.peer.keys))
            {
                _ if *is_removed => {}
                Some(member) => link.peer.clone_from(member),
                None => self.remove_link(now, link_index),
            }
        }
        for member in self.manifest.neighbors.clone() {
            if self.find_link_index(member.id).is_none() {
                self.add_link(now, member);
            }
        }
        self.rounds.epochs.set_peers(&self.peers);
    }

    /// Leaves a link that has neither an address nor a session, and so sends nothing.
    fn remove_link(&mut self, now: Instant, link_index: usize) {
        self.neighbors[link_index].link.peer.address = None;
        self.replace_link(now, link_index);
        self.neighbors[link_index].is_removed = true;
        self.run_rounds(now, |rounds, context| {
            rounds.ratio.remove_link(link_index);
            rounds.epochs.reset_link(link_index);
            rounds.handle_link_failure(context, link_index);
        });
    }

    /// Takes the index of a removed link if there is one, preferably with the same peer, so that no id has two.
    fn add_link(&mut self, now: Instant, member: Member) {
        let id = member.id;
        let neighbor = Neighbor::new(Link::new(now, &self.identity, member, &mut self.entropy));
        let free_index = (0..self.neighbors.len())
            .filter(|&index| self.neighbors[index].is_removed)
            .min_by_key(|&index| self.peers[index] != id);
        match free_index {
            Some(index) => (self.neighbors[index], self.peers[index]) = (neighbor, id),
            None => {
                self.neighbors.push(neighbor);
                self.peers.push(id);
                self.up_links.push(false);
                self.link_timeouts.push(now);
            }
        }
        self.mark_all_links_pending();
    }
}
