//! Every node's part in an audit: it asks its children, reports, and relays their subtrees' reports.

use crate::Executor;
use crate::channel::Message;
use crate::message::*;
use crate::proof::Claim;
use crate::query::{Answer, AnswerContent, Query, Question, Testimony};
use crate::witness::DueTestimony;
use crate::worker::ResultQueue;
use nexbridge_protocol::{EpochSums, SumHistory, SumRecord};
use nexbridge_push_sum::gather::Progress;
use nexbridge_types::{Instant, NodeId, NodeManifest, SecretKey, Signed};
use std::collections::VecDeque;
use std::sync::Arc;

/// Per neighbor, so that one that replays requests evicts only its own.
const MAX_INQUIRY_COUNT: usize = 4;

/// A request from one parent.
struct Inquiry {
    claim: Claim,
    parent: NodeId,
    sum_id: SumId,
    /// Each child, and how many more reports it may send.
    children: Vec<(NodeId, u32)>,
    /// The sum that is yet to be reported, and when.
    pending: Option<(Instant, SumRecord)>,
    /// By link index of that sum.
    peers: Arc<[NodeId]>,
}

pub struct Responder {
    history: SumHistory,
    secret: SecretKey,
    /// Oldest first.
    inquiries: Vec<Inquiry>,
    reports: ResultQueue<Signed<Report>>,
    answers: ResultQueue<Signed<Answer>>,
    /// The recipient may be this node, at the root.
    outbox: VecDeque<(NodeId, Message)>,
}

impl Responder {
    pub fn new(history: SumHistory, secret: SecretKey) -> Self {
        Self {
            history,
            secret,
            inquiries: Vec::new(),
            reports: ResultQueue::new(),
            answers: ResultQueue::new(),
            outbox: VecDeque::new(),
        }
    }

    /// Drops the requests of former neighbors.
    pub fn handle_link_change(&mut self, manifest: &NodeManifest) {
        let members = || manifest.neighbors.iter().chain([&manifest.member]);
        (self.inquiries).retain(|inquiry| members().any(|member| member.id == inquiry.parent));
    }

    /// A node that has no record of the epoch, as after a restart, stays silent.
    pub fn handle_request(
        &mut self,
        now: Instant,
        manifest: &NodeManifest,
        parent: NodeId,
        signed: Signed<Request>,
        sum_id: SumId,
    ) {
        let (request, parameters) = (signed.value, &manifest.parameters);
        let is_answered =
            |inquiry: &Inquiry| (inquiry.claim.request.id, inquiry.parent) == (request.id, parent);
        if self.inquiries.iter().any(is_answered) || request.fleet_id != parameters.fleet_id {
            return;
        }
        let epochs = self.history.lock_epochs();
        let Some(epoch) = epochs.iter().find(|epoch| epoch.id == request.epoch) else {
            return;
        };
        if !is_signed_by_gateway(&signed, request.gateway, parameters) {
            return;
        }
        let node = manifest.member.id;
        let record = find_record(epoch, sum_id);
        let claim = build_claim(request, manifest, epoch);
        let mut children = Vec::new();
        for term in record.iter().flat_map(|record| &record.terms) {
            if let Some(child_sum) = &term.child_sum {
                let child = epoch.peers[term.link_index];
                let (request, sum_id) = (signed.clone(), compute_sum_id(child_sum));
                (self.outbox).push_back((child, Message::Request { request, sum_id }));
                children.push((
                    child,
                    parameters.site_count + parameters.gateways.0.count_ones(),
                ));
            }
        }
        if record.is_none() && epoch.is_complete {
            let denial = Box::new(sign_report(&claim, (parent, sum_id), None, &self.secret));
            self.outbox.push_back((parent, Message::Report(denial)));
        }
        let is_from_parent = |inquiry: &Inquiry| inquiry.parent == parent;
        if self
            .inquiries
            .iter()
            .filter(|inquiry| is_from_parent(inquiry))
            .count()
            == MAX_INQUIRY_COUNT
            && let Some(oldest_index) = self.inquiries.iter().position(is_from_parent)
        {
            self.inquiries.remove(oldest_index);
        }
        let due_at = now + request.compute_report_delay(node, parameters);
        self.inquiries.push(Inquiry {
            claim,
            parent,
            sum_id,
            children,
            peers: epoch.peers.clone(),
            pending: record.map(|record| (due_at, record.clone())),
        });
    }

    /// `query` must be for this node, and have a gateway's signature.
    pub fn handle_query(&self, manifest: &NodeManifest, query: Query, executor: &mut Executor) {
        let epochs = self.history.lock_epochs();
        let epoch = epochs.iter().find(|epoch| epoch.id == query.request.epoch);
        let (epoch, manifest, secret) = (epoch.cloned(), manifest.clone(), self.secret.clone());
        self.answers.submit_job(executor, move || {
            let content = epoch.and_then(|epoch| build_answer(&query, &epoch, &manifest, &secret));
            let answer = Answer {
                query_id: query.compute_id(),
                content: content.unwrap_or(AnswerContent::NoRecord),
            };
            Signed::new(answer, &secret)
        });
    }

    pub fn sign_testimony(
        &self,
        (query, link_uptime): DueTestimony,
        may_have_answered: bool,
    ) -> Signed<Answer> {
        let epochs = self.history.lock_epochs();
        let epoch = epochs.iter().find(|epoch| epoch.id == query.request.epoch);
        let testimony = epoch.map(|epoch| Testimony {
            link_uptime,
            may_have_answered,
            is_link_active: (epoch.peers.iter().position(|peer| *peer == query.referrer))
                .is_some_and(|index| epoch.active_links >> index & 1 != 0),
            progress: convert_progress(epoch),
            newest_sum_id: compute_newest_sum_id(epoch),
        });
        let answer = Answer {
            query_id: query.compute_id(),
            content: testimony.map_or(AnswerContent::NoRecord, AnswerContent::Testimony),
        };
        Signed::new(answer, &self.secret)
    }

    pub fn poll_answer(&self) -> Option<Signed<Answer>> {
        self.answers.poll_result()
    }

    /// Relays a report along the first request that this node has passed to `child`.
    pub fn handle_report(&mut self, now: Instant, child: NodeId, report: Box<Signed<Report>>) {
        let is_same_audit =
            |inquiry: &&mut Inquiry| inquiry.claim.request.id == report.value.audit_id;
        for inquiry in self.inquiries.iter_mut().filter(is_same_audit) {
            let mut children = inquiry.children.iter_mut();
            let Some((_, budget)) = children.find(|(id, budget)| *id == child && *budget > 0)
            else {
                continue;
            };
            *budget -= 1;
            // A denial counts once the gateway has the report of every node on its path.
            if let Some((due_at, _)) = &mut inquiry.pending
                && report.value.evidence.is_none()
            {
                *due_at = now;
            }
            return self
                .outbox
                .push_back((inquiry.parent, Message::Report(report)));
        }
    }

    pub fn submit_due_reports(&mut self, now: Instant, executor: &mut Executor) {
        for inquiry in &mut self.inquiries {
            let Some((_, record)) = inquiry.pending.take_if(|(due_at, _)| *due_at <= now) else {
                continue;
            };
            let (claim, parent, sum_id) = (inquiry.claim, inquiry.parent, inquiry.sum_id);
            let (peers, secret) = (inquiry.peers.clone(), self.secret.clone());
            self.reports.submit_job(executor, move || {
                let evidence = claim.build_evidence(&record, &peers, &secret);
                sign_report(&claim, (parent, sum_id), Some(evidence), &secret)
            });
        }
    }

    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        self.outbox.pop_front().or_else(|| {
            let report = self.reports.poll_result()?;
            Some((report.value.parent, Message::Report(Box::new(report))))
        })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let pending = (self.inquiries.iter()).filter_map(|inquiry| inquiry.pending.as_ref());
        pending.map(|(due_at, _)| *due_at).min()
    }
}

fn find_record(epoch: &EpochSums, sum_id: SumId) -> Option<&SumRecord> {
    (epoch.records.iter()).find(|record| compute_sum_id(&record.sum) == sum_id)
}

fn build_claim(request: Request, manifest: &NodeManifest, epoch: &EpochSums) -> Claim {
    Claim {
        request,
        node: manifest.member.id,
        nameplate: manifest.member.compute_peak_nameplate(),
        unit: epoch.unit,
    }
}

fn sign_report(
    claim: &Claim,
    (parent, sum_id): (NodeId, SumId),
    evidence: Option<Evidence>,
    secret: &SecretKey,
) -> Signed<Report> {
    let report = Report {
        audit_id: claim.request.id,
        node: claim.node,
        parent,
        sum_id,
        evidence,
    };
    Signed::new(report, secret)
}

fn convert_progress(epoch: &EpochSums) -> Progress<NodeId> {
    let get_peer = |link_index: usize| epoch.peers.get(link_index).copied();
    epoch.progress.map_links(get_peer)
}

fn build_answer(
    query: &Query,
    epoch: &EpochSums,
    manifest: &NodeManifest,
    secret: &SecretKey,
) -> Option<AnswerContent> {
    let Question::Report(sum_id) = query.question else {
        return Some(AnswerContent::Progress(convert_progress(epoch)));
    };
    let claim = build_claim(query.request, manifest, epoch);
    let evidence = match find_record(epoch, sum_id) {
        Some(record) => Some(claim.build_evidence(record, &epoch.peers, secret)),
        None if epoch.is_complete => None,
        None => return Some(AnswerContent::EvictedRecord),
    };
    let report = sign_report(&claim, (query.referrer, sum_id), evidence, secret);
    Some(AnswerContent::Report(Box::new(report)))
}
