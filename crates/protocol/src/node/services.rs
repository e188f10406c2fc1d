//! Connects a node to the services that share its links.

use super::Node;
use crate::link::BacklogOverflow;
use nexbridge_types::service::MAX_MESSAGE_LENGTH;
use nexbridge_types::{Channel, Instant, NodeId, Service, ServiceEvent, ServiceOutput};
use std::ops::DerefMut;

const MAX_OUTBOX_LENGTH: usize = 64;

impl Node {
    /// Whether [`Self::drive_services`] has events to deliver.
    pub fn has_service_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Delivers the pending events and takes the services' outputs. Events are discarded if `services` is empty.
    pub fn drive_services<'a>(
        &mut self,
        now: Instant,
        services: &mut [impl DerefMut<Target = dyn Service + 'a>],
    ) {
        loop {
            while let Some((channel, event)) = self.events.pop_front() {
                let is_hidden = self.is_from_hidden_link(&event);
                for service in services
                    .iter_mut()
                    .filter(|service| channel.is_none() || service.get_channel() == channel)
                    .filter(|service| {
                        !(is_hidden
                            && service
                                .get_channel()
                                .is_some_and(Channel::needs_active_level))
                    })
                {
                    service.handle_event(now, &event);
                }
            }
            for service in services.iter_mut() {
                while let Some(output) = service.poll_output(now) {
                    let get_channel =
                        || (service.get_channel()).expect("a service that sends has a channel");
                    match output {
                        ServiceOutput::Send { peer, .. }
                        | ServiceOutput::SendReliable { peer, .. }
                            if get_channel().needs_active_level()
                                && self.lacks_active_level(peer) =>
                        {
                            self.counters.dropped_messages += 1;
                        }
                        ServiceOutput::Send { peer, payload } => {
                            self.queue_message(peer, get_channel(), payload);
                        }
                        ServiceOutput::SendReliable { peer, payload } => {
                            self.queue_reliable_message(now, peer, get_channel(), &payload);
                        }
                        ServiceOutput::SendSealed { recipient, payload } => {
                            self.queue_sealed_message(recipient, &payload);
                        }
                        ServiceOutput::ApplyManifest(manifest) => {
                            self.apply_manifest(now, manifest)
                        }
                        ServiceOutput::PublishOperatorKeyHistory(keys) => {
                            (self.events).push_back((None, ServiceEvent::OperatorKeyHistory(keys)))
                        }
                        ServiceOutput::BlockPeers(peers) => self.blocked_peers = peers,
                        ServiceOutput::CapReportedPower(is_capped) => {
                            self.rounds.power_cap =
                                is_capped.then(|| self.manifest.member.compute_peak_nameplate());
                        }
                        ServiceOutput::SetPeakRating(rating) => self.rounds.peak_rating = rating,
                        ServiceOutput::SetPublishedRevision(revision) => {
                            self.rounds.published_revision = Some(revision)
                        }
                        ServiceOutput::HoldPower(is_held) => self.command.is_power_held = is_held,
                        ServiceOutput::ApplyLimits(limits) => self.command.limits = limits,
                        ServiceOutput::ApplyZoneGrant(grant) => {
                            self.command.handle_zone_grant(now, grant)
                        }
                        ServiceOutput::ScheduleZones(schedule) => {
                            self.rounds.zones.schedule = schedule
                        }
                        ServiceOutput::ApplyBaseline(held) => self.apply_baseline(now, held),
                        ServiceOutput::ApplyStop(state) => self.command.handle_stop(now, state),
                    }
                }
            }
            if self.events.is_empty() {
                return;
            }
        }
    }

    fn find_up_link_index(&self, peer: NodeId) -> Option<usize> {
        (self.find_link_index(peer)).filter(|index| self.up_links[*index])
    }

    fn queue_reliable_message(
        &mut self,
        now: Instant,
        peer: NodeId,
        channel: Channel,
        payload: &[u8],
    ) {
        if channel == Channel::Settlement && self.is_inlet_gateway(peer) {
            return self.queue_inlet_message(now, payload);
        }
        // Until the service has learned of a new session, its messages belong to the old one.
        let link_index = self.find_link_index(peer);
        let Some(link_index) = link_index.filter(|index| !self.neighbors[*index].is_new_session)
        else {
            self.counters.dropped_messages += 1;
            return;
        };
        self.pending_links |= 1 << link_index;
        let neighbor = &mut self.neighbors[link_index];
        if let Err(BacklogOverflow) = neighbor.get_stream_mut(channel).push_message(payload) {
            log::warn!("restarting the session with node {peer}: its {channel:?} backlog is full");
            self.counters.dropped_messages += 1;
            self.replace_link(now, link_index);
        }
    }

    fn queue_message(&mut self, peer: NodeId, channel: Channel, payload: Vec<u8>) {
        assert!(
            payload.len() <= MAX_MESSAGE_LENGTH,
            "a {channel:?} message of {} bytes is too long",
            payload.len()
        );
        let link_index = self.find_up_link_index(peer);
        match link_index.filter(|index| self.neighbors[*index].outbox.len() < MAX_OUTBOX_LENGTH) {
            Some(index) => {
                self.neighbors[index].outbox.push_back((channel, payload));
                self.pending_links |= 1 << index;
            }
            None => self.counters.dropped_messages += 1,
        }
    }
}
