//! Every node's part in an audit: it asks its children, reports, and relays their subtrees' reports.

use crate::Executor;
use crate::message::*;
use crate::proof::Claim;
use crate::worker::ResultQueue;
use nexbridge_protocol::{SumHistory, SumRecord};
use nexbridge_types::{Instant, NodeId, NodeManifest, SecretKey, Signed};
use std::collections::VecDeque;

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
}

pub struct Responder {
    history: SumHistory,
    secret: SecretKey,
    /// Oldest first.
    inquiries: Vec<Inquiry>,
    reports: ResultQueue<Signed<Report>>,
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
            outbox: VecDeque::new(),
        }
    }

    /// Drops the sums that are yet to be reported, because their link indexes are void.
    pub fn handle_link_change(&mut self) {
        self.inquiries.clear();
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
        let record = (epoch.records.iter()).find(|record| compute_sum_id(&record.sum) == sum_id);
        let mut children = Vec::new();
        for term in record.iter().flat_map(|record| &record.terms) {
            if let Some(child_sum) = &term.child_sum
                && let Some(child) = manifest.neighbors.get(term.link_index)
            {
                let (request, sum_id) = (signed.clone(), compute_sum_id(child_sum));
                (self.outbox).push_back((child.id, Message::Request { request, sum_id }));
                children.push((
                    child.id,
                    parameters.site_count + parameters.gateways.0.count_ones(),
                ));
            }
        }
        if record.is_none() && epoch.is_complete {
            let denial = Report {
                audit_id: request.id,
                node,
                parent,
                sum_id,
                evidence: None,
            };
            let denial = Box::new(Signed::new(denial, &self.secret));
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
            claim: Claim {
                request,
                node,
                nameplate: manifest.member.nameplate,
                unit: epoch.unit,
            },
            parent,
            sum_id,
            children,
            pending: record.map(|record| (due_at, record.clone())),
        });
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

    pub fn submit_due_reports(
        &mut self,
        now: Instant,
        manifest: &NodeManifest,
        executor: &mut Executor,
    ) {
        for inquiry in &mut self.inquiries {
            let Some((_, record)) = inquiry.pending.take_if(|(due_at, _)| *due_at <= now) else {
                continue;
            };
            let peers = Vec::from_iter(manifest.neighbors.iter().map(|member| member.id));
            let (claim, parent, sum_id) = (inquiry.claim, inquiry.parent, inquiry.sum_id);
            let secret = self.secret.clone();
            if record
                .terms
                .iter()
                .any(|term| term.link_index >= peers.len())
            {
                continue;
            }
            self.reports.submit_job(executor, move || {
                let report = Report {
                    audit_id: claim.request.id,
                    node: claim.node,
                    parent,
                    sum_id,
                    evidence: Some(claim.build_evidence(&record, &peers, &secret)),
                };
                Signed::new(report, &secret)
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
