//! The course of one audit at its gateway. It collects the reports, queries the nodes whose reports are
//! missing, and traces a sum that has not reached the gateway.

use crate::Executor;
use crate::gaps::Gaps;
use crate::inspection::{Findings, Inspection, Reference, VerifiedReport};
use crate::message::{Report, Request, Subject, SumId, compute_sum_id};
use crate::query::{Answer, AnswerContent, Query, Question};
use crate::quorum_probe::QuorumProbe;
use crate::trace::Trace;
use crate::worker::ResultQueue;
use nexbridge_protocol::EpochSums;
use nexbridge_types::{FleetTime, Instant, Manifest, SecretKey, Signed};
use std::sync::Arc;
use std::time::Duration;

/// For the request and the last report to cross the mesh, and for a slow site to prove its input.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a query and its answer. A node that misses it is silent.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the floods of one audit, and so the depth of a trace.
const MAX_QUERY_COUNT: usize = 64;
/// Bounds the reports that a gateway verifies and keeps in one audit.
const MAX_REPORTS_PER_MEMBER: usize = 4;

pub enum Step {
    SendQueries(Vec<Query>),
    Conclude(Findings),
}

pub struct Investigation {
    pub request: Request,
    manifest: Arc<Manifest>,
    secret: SecretKey,
    /// `None` if the gateway has no sum.
    inspection: Option<Inspection>,
    reports_due_at: Instant,
    results: ResultQueue<Option<VerifiedReport>>,
    submitted_count: usize,
    verified_count: usize,
    trace: Option<Trace>,
    /// The one query that is in flight, and its deadline.
    query: Option<(Query, Instant)>,
    query_count: usize,
    /// Where an answer has ended the evidence.
    gaps: Gaps,
    /// Follows a search for missing gateways that has ended with gaps. With its findings and its deadline.
    probe: Option<(QuorumProbe, Findings, Instant)>,
}

impl Investigation {
    /// `secret` is the gateway's.
    pub fn new(
        now: Instant,
        request: Request,
        epoch: &EpochSums,
        manifest: Arc<Manifest>,
        secret: SecretKey,
    ) -> Self {
        let record = (epoch.records.last())
            .filter(|record| record.sum.check == 0 || epoch.progress.awaited.is_none());
        Self {
            request,
            inspection: record
                .map(|record| Inspection::new(request, epoch.unit, compute_sum_id(&record.sum))),
            reports_due_at: now
                + request.compute_max_report_delay(&manifest.parameters)
                + REPORT_TIMEOUT,
            manifest,
            secret,
            results: ResultQueue::new(),
            submitted_count: 0,
            verified_count: 0,
            trace: (record.is_none()).then(|| Trace::from_initiator(request.gateway)),
            query: None,
            query_count: 0,
            gaps: Gaps::default(),
            probe: None,
        }
    }

    pub fn get_root_sum_id(&self) -> Option<SumId> {
        Some(self.inspection.as_ref()?.root_sum_id)
    }

    pub fn handle_report(&mut self, report: Signed<Report>, executor: &mut Executor) {
        let max_count = MAX_REPORTS_PER_MEMBER * self.manifest.members.len() + self.query_count;
        if let Some(inspection) = &self.inspection
            && let Some(member) = self.manifest.find_member(report.value.node).cloned()
            && report.value.audit_id == self.request.id
            && self.submitted_count < max_count
        {
            self.submitted_count += 1;
            let (request, unit, secret) = (self.request, inspection.unit, self.secret.clone());
            let verify = move || VerifiedReport::verify(report, (request, unit), &member, &secret);
            self.results.submit_job(executor, verify);
        }
    }

    /// `answer` must have a valid signature.
    pub fn handle_answer(&mut self, answer: Answer, executor: &mut Executor) {
        if let Some((probe, ..)) = &mut self.probe {
            return probe.handle_answer(&answer);
        }
        let Some((query, _)) =
            (self.query).filter(|(query, _)| query.compute_id() == answer.query_id)
        else {
            return;
        };
        match (answer.content, &mut self.trace) {
            (AnswerContent::Report(report), None) => self.handle_report(*report, executor),
            (AnswerContent::Progress(progress), Some(trace)) => {
                let gap = (!trace.handle_progress(progress)).then_some(trace.reference);
                self.gaps.links.extend(gap);
            }
            _ => drop((self.gaps.nodes).insert(Reference::new(query.referrer, query.node))),
        }
    }

    pub fn poll_step(&mut self, now: Instant, time: FleetTime) -> Option<Step> {
        if self.probe.is_some() {
            let (probe, mut findings, _) = (self.probe)
                .take_if(|(probe, _, deadline)| probe.has_majority() || now >= *deadline)?;
            if !probe.has_majority() {
                findings.gaps = Gaps::default();
            }
            return Some(Step::Conclude(findings));
        }
        match self.poll_evidence(now, time)? {
            Step::Conclude(findings)
                if self.request.subject == Subject::Gateways
                    && !findings.gaps.is_empty()
                    && !findings.has_culprit() =>
            {
                let probe = QuorumProbe::new(self.request, &self.manifest, time);
                let queries = probe.queries.clone();
                self.probe = Some((probe, findings, now + QUERY_TIMEOUT));
                Some(Step::SendQueries(queries))
            }
            step => Some(step),
        }
    }

    fn poll_evidence(&mut self, now: Instant, time: FleetTime) -> Option<Step> {
        let mut findings = self.compute_findings();
        findings.gaps.links.extend(&self.gaps.links);
        findings.gaps.nodes.extend(&self.gaps.nodes);
        if findings.has_culprit() || !self.gaps.is_empty() {
            return Some(Step::Conclude(findings));
        }
        let Some((reference, question)) = self.find_open_question(&findings) else {
            return Some(Step::Conclude(findings));
        };
        let may_arrive = now < self.reports_due_at || self.verified_count < self.submitted_count;
        if question != Question::Progress && may_arrive {
            return None;
        }
        if let Some((query, deadline)) = self.query
            && (Reference::new(query.referrer, query.node), query.question) == (reference, question)
        {
            findings.gaps.nodes.insert(reference);
            return (now >= deadline).then_some(Step::Conclude(findings));
        }
        if self.request.is_routine || self.query_count == MAX_QUERY_COUNT {
            return Some(Step::Conclude(findings));
        }
        // Otherwise a liar could refer to another absent member in each audit.
        let is_neighbor = reference.referrer == reference.node
            || (self.manifest.links.iter())
                .any(|&(a, b)| Reference::new(a, b).to_link() == reference.to_link());
        let Some(member) = (self.manifest.find_member(reference.node)).filter(|_| is_neighbor)
        else {
            findings.gaps.links.insert(reference);
            return Some(Step::Conclude(findings));
        };
        let query = Query {
            request: self.request,
            issued_at: time,
            node: reference.node,
            node_key: member.keys.signing,
            referrer: reference.referrer,
            question,
        };
        self.query = Some((query, now + QUERY_TIMEOUT));
        self.query_count += 1;
        Some(Step::SendQueries(vec![query]))
    }

    fn compute_findings(&mut self) -> Findings {
        let Some(inspection) = &mut self.inspection else {
            return Findings::default();
        };
        while let Some(result) = self.results.poll_result() {
            self.verified_count += 1;
            (result.into_iter()).for_each(|report| inspection.add_report(report));
        }
        inspection.compute_findings()
    }

    fn find_open_question(&mut self, findings: &Findings) -> Option<(Reference, Question)> {
        if let Some((reference, sum_id)) = findings.missing_report {
            return Some((reference, Question::Report(sum_id)));
        }
        if let (None, Some(reference)) = (&self.trace, findings.uncounted_peer) {
            let counted_nodes = findings.counted_nodes.clone();
            self.trace = Some(Trace::from_uncounted_peer(reference, counted_nodes));
        }
        Some((self.trace.as_ref()?.reference, Question::Progress))
    }
}
