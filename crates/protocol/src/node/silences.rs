//! The exchange of silent links between gateways.

use super::Node;
use super::neighbor::has_loss_bursts;
use crate::context::LinkActivity;
use crate::wire::frame::Frame;
use crate::wire::silent_link::MAX_SILENT_LINKS_LENGTH;
use nexbridge_types::Instant;

impl Node {
    /// Takes a link whose peer has missed several requests. A gateway tells the others at once.
    pub(super) fn handle_silent_link(&mut self, now: Instant, link_index: usize) {
        let heard_until = self.get_link_activity(now, link_index).heard_until;
        let mut is_suspect = false;
        self.run_rounds(now, |rounds, context| {
            is_suspect = rounds.suspect_loss(context, heard_until);
        });
        if !is_suspect {
            return;
        }
        self.rounds.silences.suspect_heard_until = Some(heard_until);
        for (link_index, neighbor) in self.neighbors.iter_mut().enumerate() {
            if neighbor.link.peer.id.is_gateway() {
                neighbor.link.liveness.request_reply();
                self.pending_links |= 1 << link_index;
            }
        }
    }

    /// Appends the frame to a datagram from one gateway to another, if it has room.
    pub(super) fn write_silent_links(
        &self,
        now: Instant,
        link_index: usize,
        output: &mut &mut [u8],
    ) {
        if !(self.identity.id.is_gateway() && self.peers[link_index].is_gateway())
            || output.len() < MAX_SILENT_LINKS_LENGTH
        {
            return;
        }
        let indexes = 0..self.neighbors.len();
        let links = Vec::from_iter(indexes.map(|index| self.get_link_activity(now, index)));
        let has_loss_bursts = has_loss_bursts(now, &self.neighbors);
        let report = (self.rounds.silences).build_report(now, &links, has_loss_bursts);
        Frame::SilentLinks(report).encode(output);
    }

    /// Must follow each change of whether a link is up, before its `is_new_session` is cleared.
    pub(super) fn record_silence(&mut self, now: Instant, link_index: usize) {
        if !self.identity.id.is_gateway() {
            return;
        }
        let link = self.get_link_activity(now, link_index);
        if self.up_links[link_index] {
            let has_restarted = self.neighbors[link_index].is_new_session;
            (self.rounds.silences).handle_link_up(link.peer, has_restarted);
        } else {
            self.rounds.silences.handle_link_down(&link);
        }
    }

    fn get_link_activity(&self, now: Instant, link_index: usize) -> LinkActivity {
        (self.neighbors[link_index].link.liveness).get_activity(now, self.peers[link_index])
    }
}
