//! Dispatches the node's events and the neighbors' messages.

use super::Pool;
use crate::gateway::inbox::is_genuine_header;
use crate::gateway::links::{PEER_TAG, PeerMessage};
use crate::gateway::requests::find_reply;
use crate::gateway::store::{Disk, Unavailable};
use crate::gateway::tables::HEADERS;
use crate::gateway::transfers::answer_request;
use crate::transport::LogReplicaKey;
use crate::transport::message::{Message, Reply, Request, TRANSPORT_TAG, decode_tagged};
use crate::{Acknowledgement, Certified, Header, decode};
use nexbridge_types::{Instant, NodeId, ServiceEvent};
use std::io;

impl<D: Disk> Pool<D> {
    /// Takes the events of the sites from the node, and those of the other gateways from [`crate::gateway::PeerLinks`].
    pub fn process_event(&mut self, now: Instant, event: &ServiceEvent) -> io::Result<()> {
        match *event {
            ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => self.handle_link_up(now, peer, is_new_session),
            ServiceEvent::LinkDown { peer } => {
                self.links.set_link_state(peer, false);
                self.entry_sites.inventories.remove(&peer);
            }
            ServiceEvent::Round(ref report) => {
                self.delivery.handle_round(now, report);
                if let Some(time) = report.fleet_time {
                    self.date_earlier_headers(now, time);
                }
            }
            ServiceEvent::Message { peer, ref payload } => {
                if let Some(index) = peer.get_gateway_index() {
                    if let Some(message) = decode_tagged(PEER_TAG, payload) {
                        self.receive_gateway_message(now, index, message, payload.len())?;
                    }
                } else if let Some(message) = decode_tagged(TRANSPORT_TAG, payload)
                    && (!self.links.inlet_ids.contains(&peer) || self.admit_inlet_message(&message))
                {
                    self.handle_site_message(now, peer, message)?;
                }
            }
            _ => return Ok(()),
        }
        self.step_deadline = self.step_deadline.min(now);
        Ok(())
    }

    fn handle_link_up(&mut self, now: Instant, peer: NodeId, is_new_session: bool) {
        self.links.set_link_state(peer, true);
        match peer.get_gateway_index() {
            Some(index) if is_new_session => self.restart_session(now, index),
            Some(_) => {}
            None if self.links.inlet_ids.contains(&peer) => {
                (self.links).send_to_site(peer, &Message::Distance(self.announced_distance))
            }
            None => self.greet_site(peer),
        }
    }

    /// Reliable messages to or from the gateway `index` may be lost.
    fn restart_session(&mut self, now: Instant, index: u8) {
        self.replica.handle_new_session(now, index);
        self.transfers.restart_session(now, index);
        self.delayed_messages.remove(&index);
        self.forwarding
            .take_if(|(leader_index, _)| *leader_index == index);
    }

    fn handle_site_message(
        &mut self,
        now: Instant,
        peer: NodeId,
        message: Message,
    ) -> io::Result<()> {
        match message {
            Message::Header(header) => {
                if self.note_header(now, &header)? {
                    self.links
                        .send_to_gateways(&PeerMessage::UnknownHeader(header));
                }
            }
            Message::Evidence {
                revision,
                header,
                acknowledgement,
                inventory,
            } => {
                self.receipt_replicas.restart_comparison(peer);
                if let Some(acknowledgement) = &acknowledgement {
                    self.handle_site_acknowledgement(now, acknowledgement)?;
                }
                self.entry_sites
                    .handle_evidence(now, peer, revision, inventory);
                if let Some(header) = header {
                    self.handle_site_message(now, peer, Message::Header(header))?;
                }
            }
            Message::Request { id, body, .. } => {
                if let Some(request) = decode(&body) {
                    match &request {
                        Request::Report {
                            prices: Some(replica),
                            ..
                        } => self.handle_returned_replica(now, replica)?,
                        Request::Restore(saved) => {
                            self.handle_site_acknowledgement(now, &saved.acknowledgement)?
                        }
                        _ => {}
                    }
                    let (requests, mut context) = self.split_requests(now);
                    requests.handle_request(&mut context, peer, id, request)?;
                }
            }
            Message::Replica(replica) => self.handle_returned_replica(now, &replica)?,
            Message::ReplicasStored(stored) => {
                if let Some(inventory) = self.entry_sites.inventories.get_mut(&peer) {
                    let keys = [LogReplicaKey::Prices, LogReplicaKey::Exclusions];
                    inventory.extend(keys.iter().filter_map(|key| stored.get_key_value(key)));
                }
            }
            Message::Witness { site, sequence } => {
                (self.attendance).insert_witness(&self.book.exclusions, peer, site, sequence)
            }
            Message::Distance(_)
            | Message::PathFailed(_)
            | Message::Backlog(_)
            | Message::Beacon(_)
            | Message::Tunnel { .. }
            | Message::WitnessRequest(_)
            | Message::Reply { .. }
            | Message::ReplicaRequest(_)
            | Message::EvidenceRequest => {}
        }
        Ok(())
    }

    fn handle_site_acknowledgement(
        &mut self,
        now: Instant,
        acknowledgement: &Certified<Acknowledgement>,
    ) -> io::Result<()> {
        if self.note_acknowledgement(now, acknowledgement)? {
            let message = PeerMessage::UnknownAcknowledgement(acknowledgement.clone());
            self.links.send_to_gateways(&message);
        }
        Ok(())
    }

    /// Returns whether `header` is the newest that the applied state lacks.
    fn note_header(&mut self, now: Instant, header: &Certified<Header>) -> io::Result<bool> {
        let interval = header.value.interval;
        let is_unknown = self
            .unknown_header
            .as_ref()
            .is_none_or(|(unknown, _)| unknown.value.interval < interval)
            && HEADERS.get(&self.store, [interval, 0])? != Some(header.value)
            && is_genuine_header(&self.manifest, header);
        if is_unknown {
            self.unknown_header = Some((header.clone(), now));
        }
        Ok(is_unknown)
    }

    pub(super) fn handle_gateway_message(
        &mut self,
        now: Instant,
        index: u8,
        message: PeerMessage,
        length: usize,
    ) -> io::Result<()> {
        match message {
            PeerMessage::Log(message) => {
                self.replica
                    .handle_message(now, index, message, &mut self.store)?;
                if self.store.is_state_stale {
                    self.adopt_snapshot(now)?;
                }
            }
            PeerMessage::Items(items) => {
                self.inbox.push_forwarded(&self.manifest, items);
                (self.links).send_to_gateway(index, &PeerMessage::ItemsReceived(length));
            }
            PeerMessage::ItemsReceived(length) => {
                if let Some((leader_index, forwarded_length)) = &mut self.forwarding
                    && *leader_index == index
                {
                    *forwarded_length = forwarded_length.saturating_sub(length);
                }
            }
            PeerMessage::Bundle(content) => {
                self.transfers.handle_bundle(&mut self.store, &content)?;
                (self.links).send_to_gateway(index, &PeerMessage::BundleReceived(content.len()));
            }
            PeerMessage::BundleReceived(length) => self.transfers.return_push_credit(index, length),
            PeerMessage::PartRequest(parts) => {
                answer_request(&self.store, &mut self.links, index, &parts)
            }
            PeerMessage::PartReply(part, content) => {
                let content = content.as_ref().map(|content| content.as_slice());
                (self.transfers).handle_reply(now, &mut self.store, (index, part), content)?
            }
            PeerMessage::Prices(list) => {
                if let Some(leader) = &mut self.leader {
                    leader.push_price_list(list);
                }
            }
            PeerMessage::Signatures(signatures) => {
                for (subject, signature) in signatures
                    .into_iter()
                    .filter(|(_, signature)| signature.signer == index)
                {
                    self.add_signature(subject, signature)?;
                }
            }
            PeerMessage::SignatureRequest(subjects) => {
                let signatures = self.sign_subjects(now, &subjects)?;
                self.links
                    .send_to_gateway(index, &PeerMessage::Signatures(signatures));
            }
            PeerMessage::SiteQuery(peer, id, query) => {
                let reply = find_reply(&mut self.split_requests(now).1, &query, true);
                if let Some(reply) = Unavailable::catch(reply)?.flatten()
                    && reply != Reply::Missing
                {
                    (self.links).send_to_gateway(index, &PeerMessage::SiteReply(peer, id, reply));
                }
            }
            PeerMessage::SiteReply(peer, id, reply) => self.links.send_reply(peer, id, &reply),
            PeerMessage::ConfirmedGeneration(generation) => {
                self.freshness.confirmed_generation = Some(generation)
            }
            PeerMessage::Revision(revision) => {
                self.revisions.announced.insert(index, revision);
            }
            PeerMessage::Attendance(report) => {
                (self.attendance).insert_report(now, NodeId::from_gateway_index(index), report)
            }
            PeerMessage::UnknownAcknowledgement(acknowledgement) => {
                self.note_acknowledgement(now, &acknowledgement)?;
            }
            PeerMessage::UnknownHeader(header) => {
                self.note_header(now, &header)?;
            }
        }
        Ok(())
    }
}
