//! The path from a received datagram to the state that its frames change.

use super::{Direction, Node};
use crate::flood::PeerFloodState;
use crate::wire::datagram::{Header, Kind, LinkHeader};
use crate::wire::frame::Frame;
use crate::wire::setpoint::CompactSetpoint;
use crate::wire::{DatagramError, MAX_DATAGRAM_LENGTH};
use nexbridge_types::{Channel, Instant, ServiceEvent};
use std::net::SocketAddr;

impl Node {
    /// Processes any bytes. A dropped datagram is counted, and the error is for logging only.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        self.detect_pause(now);
        self.counters.datagrams_received += 1;
        self.process_datagram(now, source, datagram)
            .inspect_err(|error| {
                *match error {
                    DatagramError::Malformed => &mut self.counters.malformed_datagrams,
                    DatagramError::Forged => &mut self.counters.forged_datagrams,
                    DatagramError::Replayed => &mut self.counters.replayed_datagrams,
                    DatagramError::Incompatible { .. } => &mut self.counters.incompatible_datagrams,
                } += 1;
            })
    }

    fn process_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        if self.is_inlet_datagram(datagram) {
            return self.receive_inlet_datagram(now, source, datagram);
        }
        let header = Header::decode(&mut &*datagram).map_err(|error| match error {
            DatagramError::Incompatible { sender, .. } if !self.peers.contains(&sender) => {
                DatagramError::Malformed
            }
            error => error,
        })?;
        if header.kind == Kind::Sealed {
            return self.receive_sealed_message(now, header.sender, source, datagram);
        }
        let link_index = self
            .find_link_index(header.sender)
            .ok_or(DatagramError::Forged)?;
        if self.blocked_peers.contains(&header.sender) {
            return Ok(());
        }
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        let link = &mut self.neighbors[link_index].link;
        let outcome = link.handle_datagram(
            now,
            &self.identity,
            (source, header.kind, datagram),
            &mut buffer,
            &mut self.entropy,
        );
        if link.needs_replacement() {
            log::warn!(
                "restarting the session with node {}: several processes have used its key",
                header.sender
            );
            self.replace_link(now, link_index);
            return Ok(());
        }
        self.update_link_state(now, link_index);
        let Some(mut plaintext) = outcome? else {
            return Ok(());
        };
        if let Some(tap) = &mut self.tap {
            tap(now, header.sender, Direction::Received, plaintext);
        }
        let LinkHeader {
            sent_at,
            is_request,
            ..
        } = LinkHeader::decode(&mut plaintext)?;
        let mut has_setpoint_frame = false;
        while !plaintext.is_empty() {
            let mut frame = Frame::decode(&mut plaintext)?;
            // A datagram on a down link may have waited for any time, so it only advances open gathers and leases.
            if !self.up_links[link_index] && !matches!(frame, Frame::Epoch(_)) {
                continue;
            }
            if let Frame::Epoch(frame) = &mut frame
                && let Some(announcement) = &mut frame.announcement
            {
                let link = &self.neighbors[link_index].link;
                announcement.age += link.estimate_transit(now, sent_at);
                announcement.max_age += link.compute_max_transit(now, sent_at);
            }
            if let Frame::TimeHint(hint) = frame {
                let link = &self.neighbors[link_index].link;
                let built_at = now - link.estimate_transit(now, sent_at);
                (self.rounds.clock).handle_hint(link.peer.id, hint, built_at);
            }
            if let Frame::SilentLinks(report) = &frame
                && header.sender.is_gateway()
            {
                let built_at =
                    now - (self.neighbors[link_index].link).estimate_transit(now, sent_at);
                self.run_rounds(now, |rounds, context| {
                    rounds.handle_silence_report(context, header.sender, built_at, report)
                });
            }
            has_setpoint_frame |= matches!(frame, Frame::Setpoint { .. });
            self.handle_frame(now, link_index, frame, is_request)?;
        }
        self.measure_flood(now, link_index, sent_at, has_setpoint_frame);
        if self
            .rounds
            .ratio
            .poll_timeout()
            .is_some_and(|time| now >= time)
        {
            self.run_rounds(now, |rounds, context| rounds.ratio.handle_timeout(context));
        }
        Ok(())
    }

    fn receive_setpoint(
        &mut self,
        now: Instant,
        link_index: usize,
        setpoint: CompactSetpoint,
        is_request: bool,
    ) {
        let (flood, parameters) = (&mut self.command.flood, &self.manifest.parameters);
        let Some(id) = setpoint.get_id() else {
            self.counters.rejected_setpoints += 1;
            return;
        };
        let is_new = flood.is_new(id);
        let accept = |signed| flood.accept(now, signed, &setpoint, parameters).is_ok();
        if is_new && !setpoint.iterate_candidates(parameters).any(accept) {
            self.counters.rejected_setpoints += 1;
            return;
        }
        let peer_state = &mut self.neighbors[link_index].flood;
        // A peer that repeats a setpoint holds no newer one, whatever it has acknowledged before.
        if is_request {
            *peer_state = PeerFloodState::default();
        }
        flood.handle_acknowledgement(peer_state, id);
        if is_new {
            self.handle_new_setpoint(now);
        }
    }

    fn handle_frame(
        &mut self,
        now: Instant,
        link_index: usize,
        frame: Frame,
        is_request: bool,
    ) -> Result<(), DatagramError> {
        let peer = self.peers[link_index];
        match frame {
            Frame::Epoch(frame) => {
                self.neighbors[link_index].pruning.handle_frame(&frame);
                self.run_rounds(now, |rounds, context| {
                    rounds.handle_frame(context, link_index, &frame, is_request)
                });
            }
            Frame::Setpoint(setpoint) => {
                self.receive_setpoint(now, link_index, setpoint, is_request)
            }
            Frame::SetpointAcknowledgement(id) => (self.command.flood)
                .handle_acknowledgement(&mut self.neighbors[link_index].flood, id),
            Frame::SetpointRequest => self.neighbors[link_index].flood.handle_request(),
            Frame::SetpointCopyRequest => self.flood_timing.handle_copy_request(link_index),
            Frame::Mean(frame) => self.rounds.ratio.handle_mean_frame(link_index, frame),
            Frame::Diffusion(frame) => self.rounds.ratio.handle_diffusion_frame(link_index, frame),
            Frame::CommandState(state) if self.identity.id.is_gateway() => {
                let flood = &mut self.command.flood;
                let (voters, time) = (self.manifest.parameters.gateways, flood.get_time());
                if peer.is_gateway() {
                    flood.ranks.merge_state(peer, state, voters, time);
                } else {
                    flood.ranks.merge_site_state(state, time);
                }
            }
            Frame::TimeHint(_) | Frame::CommandState(_) | Frame::SilentLinks(_) => {}
            Frame::Unknown(frame) => {
                // The link is up, so the peer would wait for this node until the epoch ends.
                if let Some(id) = frame.get_epoch_id() {
                    self.rounds.epochs.decline(link_index, id);
                }
            }
            Frame::Segment(segment) if matches!(segment.channel, Channel::Unknown(_)) => {
                self.neighbors[link_index].discard_segment(segment)
            }
            Frame::Message { channel, payload } => {
                let event = ServiceEvent::Message {
                    peer,
                    payload: payload.to_vec(),
                };
                self.events.push_back((Some(channel), event));
            }
            Frame::Segment(segment) => {
                let stream = self.neighbors[link_index].get_stream_mut(segment.channel);
                for payload in stream.handle_segment(segment)? {
                    let event = ServiceEvent::Message { peer, payload };
                    self.events.push_back((Some(segment.channel), event));
                }
            }
            Frame::StreamAcknowledgement(acknowledgement) => {
                let channel = acknowledgement.channel;
                let stream = self.neighbors[link_index].find_stream_mut(channel);
                if stream.is_some_and(|stream| stream.handle_acknowledgement(now, &acknowledgement))
                {
                    self.events
                        .push_back((Some(channel), ServiceEvent::Drained { peer }));
                }
                if acknowledgement.shows_loss() {
                    self.neighbors[link_index].repeat_overdue_segments(now);
                }
            }
        }
        Ok(())
    }
}
