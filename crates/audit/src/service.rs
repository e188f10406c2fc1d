//! Connects the parts of an audit to a node's links.

use crate::auditor::{Auditor, ManifestSource, VerdictStore};
use crate::channel::{MAX_MESSAGE_LENGTH, Message};
use crate::message::encode_value;
use crate::query::{Query, QuerySet, Question};
use crate::responder::Responder;
use crate::verdict::VerdictSet;
use crate::witness::{DueTestimony, Witness};
use crate::{AuditHandle, Executor, Verdict};
use nexbridge_protocol::SumHistory;
use nexbridge_types::{
    Channel, FleetTime, Instant, NodeId, NodeManifest, SecretKey, Service, ServiceEvent,
    ServiceOutput, Signed,
};
use std::collections::VecDeque;

pub struct AuditService {
    manifest: NodeManifest,
    executor: Executor,
    responder: Responder,
    witness: Witness,
    /// `None` at a site.
    auditor: Option<Box<Auditor>>,
    verdicts: VerdictSet,
    queries: QuerySet,
    outputs: VecDeque<ServiceOutput>,
}

impl AuditService {
    /// `history` is that of the node with `manifest`.
    pub fn for_site(
        (manifest, secret): (&NodeManifest, &SecretKey),
        history: SumHistory,
        executor: Executor,
    ) -> Self {
        Self {
            manifest: manifest.clone(),
            executor,
            responder: Responder::new(history, secret.clone()),
            witness: Witness::default(),
            auditor: None,
            verdicts: VerdictSet::default(),
            queries: QuerySet::default(),
            outputs: VecDeque::new(),
        }
    }

    /// `get_manifest` returns the gateway's newest full manifest.
    pub fn for_gateway(
        now: Instant,
        (manifest, secret): (&NodeManifest, &SecretKey),
        history: SumHistory,
        executor: Executor,
        get_manifest: ManifestSource,
        handle: AuditHandle,
    ) -> Self {
        let identity = (manifest.member.id, secret.clone());
        let auditor = Auditor::new(now, identity, history.clone(), get_manifest, handle);
        Self {
            outputs: [ServiceOutput::SetPeakRating(auditor.get_peak_rating())].into(),
            auditor: Some(Box::new(auditor)),
            ..Self::for_site((manifest, secret), history, executor)
        }
    }

    /// Gives a gateway the verdicts that its previous process has passed to `store`.
    pub fn restore_verdicts(&mut self, now: Instant, verdicts: Vec<Verdict>, store: VerdictStore) {
        self.reissue_verdicts(now, verdicts);
        if let Some(auditor) = &mut self.auditor {
            auditor.store_verdicts = store;
        }
    }

    fn reissue_verdicts(&mut self, now: Instant, verdicts: Vec<Verdict>) {
        for verdict in verdicts {
            if let Some(auditor) = &self.auditor
                && let Some(message) = auditor.sign_verdict(verdict)
            {
                self.handle_message(now, self.manifest.member.id, message);
            }
        }
    }

    fn send_verdicts(&mut self, peer: NodeId) {
        for verdict in self.verdicts.get_verdicts() {
            let payload = encode_value(&Message::Verdict(verdict.clone()));
            (self.outputs).push_back(ServiceOutput::SendReliable { peer, payload });
        }
    }

    /// `peer` may be this node.
    fn handle_message(&mut self, now: Instant, peer: NodeId, message: Message) {
        match (message, &mut self.auditor) {
            (Message::Request { request, sum_id }, _) => {
                (self.responder).handle_request(now, &self.manifest, peer, request, sum_id);
            }
            (Message::Report(report), Some(auditor)) if peer == self.manifest.member.id => {
                auditor.handle_report(*report, &mut self.executor);
            }
            (Message::Report(report), _) => self.responder.handle_report(now, peer, report),
            (Message::Verdict(verdict), _) => {
                if (self.verdicts).insert_verdict(&verdict, &self.manifest.parameters) {
                    self.flood_message(peer, &Message::Verdict(verdict));
                    self.enforce_verdicts();
                }
            }
            (Message::VerdictRequest, _) => self.send_verdicts(peer),
            (Message::Query(query), _) => self.handle_query(now, peer, query),
            (Message::Answer(answer), auditor) => {
                if self.queries.insert_answer(&answer) {
                    if let Some(auditor) = auditor {
                        auditor.handle_answer(now, answer.value.clone(), &mut self.executor);
                    }
                    self.flood_message(peer, &Message::Answer(answer));
                }
            }
        }
    }

    fn handle_query(&mut self, now: Instant, peer: NodeId, signed: Signed<Query>) {
        let (query, id) = (signed.value, self.manifest.member.id);
        if !(self.queries).insert_query(now, &signed, &self.manifest.parameters) {
            return;
        }
        if query.node != id {
            return self.flood_message(peer, &Message::Query(signed));
        }
        // `peer` gets it too, because a testimony about `peer` waits for its acknowledgement.
        self.flood_message(id, &Message::Query(signed));
        if let Question::Testimony { .. } = query.question {
            let testimony = self.witness.handle_query(query);
            self.send_testimony(now, testimony);
        } else {
            (self.responder).handle_query(&self.manifest, query, &mut self.executor);
        }
    }

    fn send_testimony(&mut self, now: Instant, testimony: Option<DueTestimony>) {
        if let Some(testimony @ (query, _)) = testimony
            && let Question::Testimony {
                unanswered_query_id,
            } = query.question
        {
            let may_have_answered =
                unanswered_query_id.is_some_and(|id| !self.queries.is_overdue(now, id));
            let answer = (self.responder).sign_testimony(testimony, may_have_answered);
            self.handle_message(now, query.node, Message::Answer(answer));
        }
    }

    fn flood_message(&mut self, sender: NodeId, message: &Message) {
        let payload = encode_value(message);
        let peers = self.manifest.neighbors.iter().map(|member| member.id);
        for peer in peers.filter(|peer| *peer != sender) {
            let payload = payload.clone();
            (self.outputs).push_back(ServiceOutput::SendReliable { peer, payload });
        }
    }

    fn handle_time(&mut self, now: Instant, time: FleetTime) {
        if let Some(auditor) = &mut self.auditor {
            auditor.handle_time(now, time);
        }
        self.queries.handle_time(time);
        if self.verdicts.handle_time(time) {
            self.enforce_verdicts();
        }
    }

    fn enforce_verdicts(&mut self) {
        let peers = self.verdicts.list_blocked_peers(&self.manifest);
        self.outputs.push_back(ServiceOutput::BlockPeers(peers));
        let is_capped = self.verdicts.is_power_capped(&self.manifest.member);
        (self.outputs).push_back(ServiceOutput::CapReportedPower(is_capped));
        if let Some(auditor) = &mut self.auditor {
            auditor.publish_verdicts(self.verdicts.get_verdicts());
        }
    }
}

impl Service for AuditService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Audit)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => {
                self.witness.handle_link_up(now, peer);
                if is_new_session {
                    self.send_verdicts(peer);
                }
            }
            &ServiceEvent::LinkDown { peer } => {
                let testimony = self.witness.handle_link_down(peer);
                self.send_testimony(now, testimony);
            }
            &ServiceEvent::Drained { peer } => {
                let testimony = self.witness.handle_drained_link(now, peer);
                self.send_testimony(now, testimony);
            }
            ServiceEvent::Message { peer, payload } if payload.len() <= MAX_MESSAGE_LENGTH => {
                if let Ok(message) = postcard::from_bytes(payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            ServiceEvent::Round(report) => {
                if let Some(auditor) = &mut self.auditor {
                    auditor.handle_round(now, report);
                }
                if let Some(time) = report.fleet_time {
                    self.handle_time(now, time);
                }
            }
            &ServiceEvent::TimeEstimate(time) => self.handle_time(now, time),
            ServiceEvent::ManifestChanged(manifest) => {
                self.responder.handle_link_change(manifest);
                let has_new_keys =
                    manifest.parameters.gateway_keys != self.manifest.parameters.gateway_keys;
                self.manifest = (**manifest).clone();
                if let Some(auditor) = &mut self.auditor {
                    auditor.reload_manifest();
                    (self.outputs)
                        .push_back(ServiceOutput::SetPeakRating(auditor.get_peak_rating()));
                }
                if has_new_keys {
                    self.reissue_verdicts(
                        now,
                        self.verdicts
                            .list_unverifiable_verdicts(&manifest.parameters),
                    );
                    self.flood_message(manifest.member.id, &Message::VerdictRequest);
                }
                self.enforce_verdicts();
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        let id = self.manifest.member.id;
        let messages = self
            .auditor
            .as_mut()
            .map(|auditor| auditor.review_fleet(now));
        for message in messages.into_iter().flatten() {
            self.handle_message(now, id, message);
        }
        (self.responder).submit_due_reports(now, &mut self.executor);
        while let Some(answer) = self.responder.poll_answer() {
            self.handle_message(now, id, Message::Answer(answer));
        }
        while let Some((peer, message)) = self.responder.poll_message() {
            if peer != id {
                let payload = encode_value(&message);
                return Some(ServiceOutput::SendReliable { peer, payload });
            }
            self.handle_message(now, id, message);
        }
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let review_at = self.auditor.as_ref().map(|auditor| auditor.poll_timeout());
        review_at
            .into_iter()
            .chain(self.responder.poll_timeout())
            .min()
    }
}

#[cfg(test)]
mod tests;
