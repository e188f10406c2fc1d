//! A gateway's neighbors, and the messages between gateways.

use super::attendance::AttendanceReport;
use super::bundle::BundleId;
use super::certificates::Subject;
use super::command::Item;
use super::prices::PriceList;
use super::replies::Query;
use super::store::FileName;
use super::tables::StoredSignature;
use crate::transport::message::{Message, Reply, RequestId, encode_tagged};
use crate::transport::routes::UNREACHABLE;
use crate::{Acknowledgement, Certified, Header, encode};
use nexbridge_log::Transmit;
use nexbridge_types::{GatewaySet, NodeId, ServiceOutput, Signed};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeSet;

/// The first byte of a [`PeerMessage`].
pub(super) const PEER_TAG: u8 = 2;
/// Keeps a message of signatures or subjects far below the link's limit.
const MAX_BATCH_COUNT: usize = 2_000;

#[derive(Serialize, Deserialize)]
pub(super) enum PeerMessage {
    Log(nexbridge_log::Message),
    /// To the leader, like `Prices`.
    Items(Vec<Item>),
    Prices(Signed<PriceList>),
    Signatures(Vec<(Subject, StoredSignature)>),
    SignatureRequest(Vec<Subject>),
    /// A site has a header that the sender lacks.
    UnknownHeader(Certified<Header>),
    /// A request for saved receipts from the sender's neighbor, which the sender's log cannot answer.
    SiteQuery(NodeId, RequestId, Query),
    /// The answer, for that neighbor.
    SiteReply(NodeId, RequestId, Reply),
    /// The sender knows that the log of this generation is the fleet's newest.
    ConfirmedGeneration(u32),
    /// Of the sender's manifest.
    Revision(u64),
    Attendance(AttendanceReport),
    /// Returns the credit of `Items` with this many bytes.
    ItemsReceived(usize),
    /// A site has an acknowledgement that the sender lacks.
    UnknownAcknowledgement(Certified<Acknowledgement>),
    /// A new one of the sender's, whose claims follow in `Items`.
    Bundle(ByteBuf),
    /// Returns the credit of a `Bundle` with this many bytes.
    BundleReceived(usize),
    PartRequest(Vec<Part>),
    /// `None` if the sender has no intact copy.
    PartReply(Part, Option<ByteBuf>),
}

#[derive(Default)]
pub(super) struct Links {
    pub up_peers: BTreeSet<NodeId>,
    /// They are no witnesses of a rebuild, so they get only distances, notices and replies.
    pub inlet_ids: BTreeSet<NodeId>,
    /// They get no content of the log.
    pub blocked_sites: BTreeSet<NodeId>,
    /// They wait for the store's commit.
    pub outputs: Vec<ServiceOutput>,
    /// For all gateways, with the next `flush_batches`.
    pub signatures: Vec<(Subject, StoredSignature)>,
    pub requested_subjects: BTreeSet<Subject>,
}

impl Links {
    pub fn set_link_state(&mut self, peer: NodeId, is_up: bool) {
        if is_up {
            self.up_peers.insert(peer);
        } else {
            self.up_peers.remove(&peer);
        }
    }

    pub fn send_to_site(&mut self, peer: NodeId, message: &Message) {
        if !self.blocked_sites.contains(&peer)
            || matches!(
                message,
                Message::EvidenceRequest
                    | Message::WitnessRequest(_)
                    | Message::Distance(UNREACHABLE)
            )
        {
            self.outputs.push(message.build_output(peer));
        }
    }

    /// Yields the connected entry sites.
    pub fn iterate_sites(&self) -> impl Iterator<Item = NodeId> {
        (self.iterate_relays()).filter(|peer| !self.inlet_ids.contains(peer))
    }

    /// Yields the connected entry sites and inlets.
    fn iterate_relays(&self) -> impl Iterator<Item = NodeId> {
        (self.up_peers.iter().copied()).filter(|peer| !peer.is_gateway())
    }

    pub fn get_connected_gateways(&self) -> GatewaySet {
        // Gateways have the highest ids, and a thousand inlets may precede them.
        let gateways = self.up_peers.range(NodeId::from_gateway_index(0)..);
        gateways.copied().collect()
    }

    pub fn has_gateway_link(&self) -> bool {
        self.get_connected_gateways() != GatewaySet::default()
    }

    pub fn send_reply(&mut self, peer: NodeId, id: RequestId, reply: &Reply) {
        let body = encode(reply);
        self.send_to_site(peer, &Message::Reply { id, body });
    }

    pub fn send_to_sites(&mut self, message: &Message) {
        for peer in Vec::from_iter(self.iterate_sites()) {
            self.send_to_site(peer, message);
        }
    }

    pub fn send_to_relays(&mut self, message: &Message) {
        for peer in Vec::from_iter(self.iterate_relays()) {
            self.send_to_site(peer, message);
        }
    }

    pub fn send_to_gateway(&mut self, index: u8, message: &PeerMessage) {
        let peer = NodeId::from_gateway_index(index);
        self.outputs.push(ServiceOutput::SendReliable {
            peer,
            payload: encode_tagged(PEER_TAG, message),
        });
    }

    /// Skips the gateways whose links are down. They ask for what they need.
    pub fn send_to_gateways(&mut self, message: &PeerMessage) {
        for index in self.get_connected_gateways().iterate_indexes() {
            self.send_to_gateway(index, message);
        }
    }

    pub fn send_transmit(&mut self, transmit: Transmit) {
        let peer = NodeId::from_gateway_index(transmit.peer);
        let payload = encode_tagged(PEER_TAG, &PeerMessage::Log(transmit.message));
        self.outputs.push(if transmit.is_reliable {
            ServiceOutput::SendReliable { peer, payload }
        } else {
            ServiceOutput::Send { peer, payload }
        });
    }

    pub fn flush_batches(&mut self) {
        for batch in std::mem::take(&mut self.signatures).chunks(MAX_BATCH_COUNT) {
            self.send_to_gateways(&PeerMessage::Signatures(batch.to_vec()));
        }
        for batch in
            Vec::from_iter(std::mem::take(&mut self.requested_subjects)).chunks(MAX_BATCH_COUNT)
        {
            self.send_to_gateways(&PeerMessage::SignatureRequest(batch.to_vec()));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Part {
    Bundle(BundleId),
    Chunk(FileName, u64),
}
