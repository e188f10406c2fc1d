//! Packs each link's pending frames into datagrams.

use super::neighbor::{Neighbor, has_loss_bursts};
use super::{Direction, Node};
use crate::link::Wait;
use crate::wire::datagram::{LinkHeader, MAX_PLAINTEXT_LENGTH};
use crate::wire::frame::{Frame, MAX_TIME_FRAMES_LENGTH, UnknownFrame};
use crate::wire::{MAX_DATAGRAM_LENGTH, MAX_RECORD_OVERHEAD};
use nexbridge_push_sum::gather::Expectation;
use nexbridge_types::{Instant, NodeId};
use std::net::SocketAddr;

/// A datagram that [`Node::poll_transmit`] has written to the start of its buffer.
#[derive(Clone, Copy, Debug)]
pub struct Transmit {
    pub peer: NodeId,
    pub destination: SocketAddr,
    pub length: usize,
}

impl Node {
    /// Must be called until it returns `None`, since it also arms the retransmission timers.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        datagram: &mut [u8; MAX_DATAGRAM_LENGTH],
    ) -> Option<Transmit> {
        while self.pending_links != 0 {
            let link_index = self.pending_links.trailing_zeros() as usize;
            let written = self.neighbors[link_index]
                .link
                .poll_queued_datagram(datagram);
            if let Some((destination, length)) =
                written.or_else(|| self.write_data(now, link_index, datagram))
            {
                self.counters.datagrams_sent += 1;
                self.counters.bytes_sent += length as u64;
                return Some(Transmit {
                    peer: self.peers[link_index],
                    destination,
                    length,
                });
            }
            self.link_timeouts[link_index] = self.neighbors[link_index].link.poll_timeout();
            self.pending_links &= !(1 << link_index);
        }
        let transmit = (self.sealed_messages.poll_transmit(datagram))
            .or_else(|| self.poll_inlet_transmit(now, datagram))?;
        self.counters.datagrams_sent += 1;
        self.counters.bytes_sent += transmit.length as u64;
        Some(transmit)
    }

    fn write_data(
        &mut self,
        now: Instant,
        link_index: usize,
        datagram: &mut [u8],
    ) -> Option<(SocketAddr, usize)> {
        let mut plaintext = [0; MAX_PLAINTEXT_LENGTH];
        let mut output = &mut plaintext[LinkHeader::LENGTH..];
        if self.up_links[link_index] {
            self.write_frames(now, link_index, &mut output);
        } else {
            // One direction may still work, and the peer needs this node's resets.
            self.write_epoch_frames(now, link_index, &mut output);
        }
        let is_exchange_due = self.up_links[link_index]
            && self.rounds.ratio.get_urgent_links() >> link_index & 1 != 0;
        let neighbor = &mut self.neighbors[link_index];
        if output.len() == MAX_PLAINTEXT_LENGTH - LinkHeader::LENGTH
            && !neighbor.link.is_datagram_due()
            && !is_exchange_due
        {
            return None;
        }
        if output.len() >= MAX_TIME_FRAMES_LENGTH && neighbor.link.peer.id.is_gateway() {
            Frame::TimeHint(self.rounds.clock.build_hint(now)).encode(&mut output);
            Frame::CommandState(self.command.flood.ranks.state).encode(&mut output);
        }
        if output.len() >= MAX_RECORD_OVERHEAD && self.command.flood.needs_setpoint() {
            Frame::SetpointRequest.encode(&mut output);
        }
        while let Some(frame) = self.rounds.ratio.poll_frame(link_index, output.len()) {
            frame.encode(&mut output);
        }
        self.write_silent_links(now, link_index, &mut output);
        let link = &mut self.neighbors[link_index].link;
        let length = MAX_PLAINTEXT_LENGTH - output.len();
        let written =
            link.seal_datagram(now, &self.identity, &mut plaintext[..length], datagram)?;
        if let Some(tap) = &mut self.tap {
            tap(now, link.peer.id, Direction::Sent, &plaintext[..length]);
        }
        Some(written)
    }

    /// Writes the setpoint first, then epochs, then as many service messages as fit.
    fn write_frames(&mut self, now: Instant, link_index: usize, output: &mut &mut [u8]) {
        let neighbor = &mut self.neighbors[link_index];
        let capacity = output.len();
        if let Some(frame) = self.command.flood.poll_frame(&mut neighbor.flood) {
            frame.encode(output);
            self.extend_flood_frame(link_index, &frame, output);
        }
        self.write_epoch_frames(now, link_index, output);
        let neighbor = &mut self.neighbors[link_index];
        neighbor.write_segments(now, output);
        let expectation = self.rounds.epochs.get_expectation(link_index);
        let wait = if expectation == Some(Expectation::Reply)
            || neighbor.has_unacknowledged_segments()
            || self.command.flood.is_awaiting_reply(&neighbor.flood)
        {
            Some(Wait::Reply)
        } else {
            // Polling a child that has crashed would not save the epoch: its other neighbors notice
            // the crash only in the next one.
            expectation
                .filter(|_| has_loss_bursts(now, &self.neighbors))
                .map(|_| Wait::Poll)
        };
        let neighbor = &mut self.neighbors[link_index];
        (neighbor.link.liveness).set_wait(now, wait, output.len() < capacity);
        if let Some(time) = self.rounds.epochs.find_oldest_awaited_time(link_index) {
            neighbor.link.liveness.limit_wait(time);
        }
        neighbor.write_unacknowledged_frames(output);
    }

    fn write_epoch_frames(&mut self, now: Instant, link_index: usize, output: &mut &mut [u8]) {
        let max_length = self.rounds.epochs.get_max_frame_length();
        let liveness = &self.neighbors[link_index].link.liveness;
        let is_link_slow = liveness.needs_copies();
        let is_usual_child = self.neighbors[link_index].pruning.is_usual_child()
            && !liveness.congestion.is_standing();
        while output.len() >= max_length
            && let Some(mut frame) =
                self.rounds
                    .epochs
                    .poll_frame(now, link_index, is_link_slow, is_usual_child)
        {
            let is_flooded = has_loss_bursts(now, &self.neighbors)
                || is_link_slow && self.rounds.loss_series.find_start(now).is_some();
            let Neighbor { pruning, link, .. } = &mut self.neighbors[link_index];
            let is_between_sites = !self.identity.id.is_gateway() && !link.peer.id.is_gateway();
            pruning.prune_frame(&mut frame, &link.liveness, is_flooded, is_between_sites);
            #[cfg(feature = "frame-filter")]
            let frame = self.filter_frame(frame, output);
            if output.len() >= 2 * max_length && self.manifest.parameters.protocol_level.is_test() {
                Frame::Unknown(UnknownFrame::TEST).encode(output);
            }
            Frame::Epoch(frame).encode(output);
        }
    }
}
