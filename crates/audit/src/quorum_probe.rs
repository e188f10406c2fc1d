//! Tells a partition from a total that omits reachable gateways.
//!
//! Both give totals without a majority, for any length of time. In a partition no site is the cause, so the
//! gaps that crashes leave in its audits must not count.

use crate::message::Request;
use crate::query::{Answer, Query, Question};
use nexbridge_types::{FleetTime, GatewaySet, Manifest, NodeId};

pub struct QuorumProbe {
    gateway: NodeId,
    voters: GatewaySet,
    /// One per other gateway. They are flooded, so no site can suppress them.
    pub queries: Vec<Query>,
    responders: Vec<NodeId>,
}

impl QuorumProbe {
    pub fn new(request: Request, manifest: &Manifest, time: FleetTime) -> Self {
        let peers = (manifest.members.iter())
            .filter(|member| member.id.is_gateway() && member.id != request.gateway);
        let queries = peers.map(|peer| Query {
            request,
            issued_at: time,
            node: peer.id,
            node_key: peer.keys.signing,
            referrer: request.gateway,
            question: Question::Progress,
        });
        Self {
            gateway: request.gateway,
            voters: manifest.parameters.gateways,
            queries: queries.collect(),
            responders: Vec::new(),
        }
    }

    /// `answer` must have a valid signature. Its content is irrelevant.
    pub fn handle_answer(&mut self, answer: &Answer) {
        let query = (self.queries.iter()).find(|query| query.compute_id() == answer.query_id);
        self.responders.extend(query.map(|query| query.node));
    }

    pub fn has_majority(&self) -> bool {
        let reachable = self.responders.iter().copied().chain([self.gateway]);
        GatewaySet::from_iter(reachable).is_majority_of(self.voters)
    }
}
