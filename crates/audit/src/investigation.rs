//! The course of one audit at its gateway. It collects the reports, queries the nodes whose reports are
//! missing, traces a sum that has not reached the gateway, and asks the witnesses of a gap.

use crate::Executor;
use crate::gaps::{Confirmation, Gap};
use crate::inspection::{Findings, Inspection, VerifiedReport};
use crate::message::{Report, Request, SumId, compute_newest_sum_id, compute_sum_id};
use crate::query::{ANSWER_TIMEOUT, Answer, AnswerContent, Query, QueryId, Question};
use crate::reference::Reference;
use crate::trace::Trace;
use crate::worker::ResultQueue;
use nexbridge_protocol::EpochSums;
use nexbridge_types::{FleetTime, Instant, Manifest, SecretKey, Signed};
use std::sync::Arc;
use std::time::Duration;

/// For the request and the last report to cross the mesh, and for a slow site to prove its input.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Adds the time for a query and its answer to cross the mesh. A node that misses it is silent.
const QUERY_TIMEOUT: Duration = ANSWER_TIMEOUT.saturating_add(Duration::from_secs(1));
/// Bounds the floods of one audit, and so the depth of a trace.
const MAX_QUERY_COUNT: usize = 64;
/// Bounds the reports that a gateway verifies and keeps in one audit.
const MAX_REPORTS_PER_MEMBER: usize = 4;

pub enum Step {
    SendQueries(Vec<Query>),
    Conclude(Findings),
}

enum Phase {
    CollectingEvidence,
    /// Lets the messages in flight arrive, which may close the gap of `findings`.
    DelayingTestimony {
        findings: Findings,
        deadline: Instant,
    },
    CollectingTestimony {
        findings: Findings,
        deadline: Instant,
        confirmation: Confirmation,
    },
}

pub struct Investigation {
    pub request: Request,
    manifest: Arc<Manifest>,
    secret: SecretKey,
    phase: Phase,
    epoch_started_at: Instant,
    /// The gateway's newest sum at the start of the audit.
    initial_sum_id: Option<SumId>,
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
    gap: Option<Gap>,
    is_record_evicted: bool,
    has_outdated_members: bool,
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
            phase: Phase::CollectingEvidence,
            epoch_started_at: epoch.started_at,
            initial_sum_id: compute_newest_sum_id(epoch),
            results: ResultQueue::new(),
            submitted_count: 0,
            verified_count: 0,
            trace: (record.is_none()).then(|| Trace::from_initiator(request.gateway)),
            query: None,
            query_count: 0,
            gap: None,
            is_record_evicted: false,
            has_outdated_members: false,
        }
    }

    /// A site with a new key or nameplate leaves a gap in an audit that has the old one.
    pub fn handle_manifest(&mut self, manifest: &Manifest) {
        self.has_outdated_members |= manifest.members != self.manifest.members;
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
    pub fn handle_answer(&mut self, now: Instant, answer: Answer, executor: &mut Executor) {
        if let Phase::CollectingTestimony {
            confirmation,
            findings,
            ..
        } = &mut self.phase
        {
            return confirmation.handle_answer(
                &answer,
                now - self.epoch_started_at,
                &findings.counted_sums,
            );
        }
        let Some((query, _)) =
            (self.query).filter(|(query, _)| query.compute_id() == answer.query_id)
        else {
            return;
        };
        self.is_record_evicted = matches!(answer.content, AnswerContent::EvictedRecord);
        match (answer.content, &mut self.trace) {
            (AnswerContent::Report(report), None) => self.handle_report(*report, executor),
            (AnswerContent::Progress(progress), Some(trace)) => {
                self.gap = (!trace.handle_progress(progress)).then_some(Gap::Link(trace.reference));
            }
            _ => self.gap = Some(Gap::Node(Reference::new(query.referrer, query.node))),
        }
    }

    /// `epoch` is the gateway's current record of the audited epoch.
    pub fn poll_step(
        &mut self,
        (now, time): (Instant, FleetTime),
        epoch: Option<&EpochSums>,
    ) -> Option<Step> {
        match &mut self.phase {
            Phase::CollectingEvidence => self.poll_evidence(now, time),
            Phase::DelayingTestimony { findings, deadline } if now >= *deadline => {
                let findings = std::mem::take(findings);
                self.query_witnesses((now, time), findings, None)
            }
            Phase::CollectingTestimony {
                findings,
                deadline,
                confirmation,
            } if confirmation.is_decided() || now >= *deadline => {
                // A new sum shows that the reports describe an epoch that had not settled.
                if epoch.map(compute_newest_sum_id) == Some(self.initial_sum_id)
                    && !self.has_outdated_members
                {
                    findings.confirmed_gap = confirmation.get_confirmed_gap();
                }
                Some(Step::Conclude(std::mem::take(findings)))
            }
            _ => None,
        }
    }

    fn poll_evidence(&mut self, now: Instant, time: FleetTime) -> Option<Step> {
        let mut findings = self.compute_findings();
        findings.gap = self.gap.or(findings.gap);
        if findings.has_culprit() {
            return Some(Step::Conclude(findings));
        }
        let (None, Some((reference, question))) = (self.gap, self.find_open_question(&findings))
        else {
            if findings.gap.is_none() || self.request.is_routine || self.is_record_evicted {
                return Some(Step::Conclude(findings));
            }
            let deadline = now + REPORT_TIMEOUT;
            self.phase = Phase::DelayingTestimony { findings, deadline };
            return None;
        };
        let may_arrive = now < self.reports_due_at || self.verified_count < self.submitted_count;
        if question != Question::Progress && may_arrive {
            return None;
        }
        if let Some((query, deadline)) = self.query
            && (Reference::new(query.referrer, query.node), query.question) == (reference, question)
        {
            if now < deadline {
                return None;
            }
            findings.gap = Some(Gap::Node(reference));
            return self.query_witnesses((now, time), findings, Some(query.compute_id()));
        }
        if self.request.is_routine || self.query_count == MAX_QUERY_COUNT {
            return Some(Step::Conclude(findings));
        }
        let Some(query) = self.build_query(time, reference, question) else {
            findings.gap = Some(Gap::Link(reference));
            return Some(Step::Conclude(findings));
        };
        self.query = Some((query, now + QUERY_TIMEOUT));
        self.query_count += 1;
        Some(Step::SendQueries(vec![query]))
    }

    fn query_witnesses(
        &mut self,
        (now, time): (Instant, FleetTime),
        findings: Findings,
        unanswered_query_id: Option<QueryId>,
    ) -> Option<Step> {
        let gap = findings.gap?;
        let question = Question::Testimony {
            unanswered_query_id,
        };
        let witnesses = gap.list_witnesses(&self.manifest).into_iter();
        let queries = Vec::from_iter(
            witnesses.filter_map(|witness| self.build_query(time, witness, question)),
        );
        let traced_progress = self.trace.take().map(|trace| trace.answers);
        self.phase = Phase::CollectingTestimony {
            findings,
            deadline: now + QUERY_TIMEOUT,
            confirmation: Confirmation::new(
                gap,
                queries.clone(),
                traced_progress.unwrap_or_default(),
            ),
        };
        Some(Step::SendQueries(queries))
    }

    /// Returns `None` if `reference.node` is not a member.
    fn build_query(
        &self,
        time: FleetTime,
        reference: Reference,
        question: Question,
    ) -> Option<Query> {
        Some(Query {
            request: self.request,
            issued_at: time,
            node: reference.node,
            node_key: self.manifest.find_member(reference.node)?.keys.signing,
            referrer: reference.referrer,
            question,
        })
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
            let counted_nodes = findings.counted_sums.keys().copied().collect();
            self.trace = Some(Trace::from_uncounted_peer(reference, counted_nodes));
        }
        Some((self.trace.as_ref()?.reference, Question::Progress))
    }
}
