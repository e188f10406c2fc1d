//! A gateway's part: when to audit what, and the verdicts. Only an epoch's initiator can audit it.

use crate::detector::{Detector, find_total};
use crate::inspection::{Findings, Inspection, VerifiedReport};
use crate::judge::decide_sanctions;
use crate::message::*;
use crate::worker::ResultQueue;
use crate::{AuditHandle, Executor, Suspicion, Verdict};
use nexbridge_dispatch::OfferQuantity;
use nexbridge_protocol::wire::announcement::EpochId;
use nexbridge_protocol::{EpochSums, SumHistory};
use nexbridge_types::{
    FleetTime, Instant, Manifest, NodeId, Power, RoundReport, SecretKey, Signed,
};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const ROUTINE_INTERVAL: Duration = Duration::from_secs(300);
/// A routine audit draws one of this many epochs, which is half of those that a node keeps.
const ROUTINE_EPOCH_COUNT: usize = 16;
/// For the request and the last report to cross the mesh, and for a slow site to prove its input.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// Lets a verdict take effect before the next audit. It doubles after each audit without a verdict.
const MIN_AUDIT_GAP: Duration = Duration::from_secs(4);
/// Bounds the reports that a gateway verifies and keeps in one audit.
const MAX_REPORTS_PER_MEMBER: usize = 4;

pub type ManifestSource = Box<dyn Fn() -> Arc<Manifest> + Send>;

struct OpenAudit {
    inspection: Inspection,
    deadline: Instant,
    results: ResultQueue<Option<VerifiedReport>>,
    submitted_count: usize,
    verified_count: usize,
}

pub struct Auditor {
    id: NodeId,
    secret: SecretKey,
    history: SumHistory,
    get_manifest: ManifestSource,
    manifest: Arc<Manifest>,
    max_site_rating: Power,
    handle: AuditHandle,
    detector: Detector,
    /// The newest fleet time, and when it arrived.
    clock: Option<(FleetTime, Instant)>,
    audit: Option<OpenAudit>,
    /// What a routine audit has found a culprit in. A full audit of it follows.
    escalation: Option<Subject>,
    /// The successive audits of the current alarm that have led to no verdict.
    inconclusive_count: u32,
    unproven_nodes: BTreeSet<NodeId>,
    /// This epoch and earlier ones may count links that have been cut since.
    last_epoch_before_verdict: Option<EpochId>,
    review_at: Instant,
    routine_at: Instant,
    earliest_audit_at: Instant,
}

impl Auditor {
    pub fn new(
        now: Instant,
        (id, secret): (NodeId, SecretKey),
        history: SumHistory,
        get_manifest: ManifestSource,
        handle: AuditHandle,
    ) -> Self {
        let mut auditor = Self {
            id,
            secret,
            history,
            manifest: get_manifest(),
            get_manifest,
            max_site_rating: Power::ZERO,
            handle,
            detector: Detector::default(),
            clock: None,
            audit: None,
            escalation: None,
            inconclusive_count: 0,
            unproven_nodes: BTreeSet::new(),
            last_epoch_before_verdict: None,
            review_at: now,
            routine_at: now + ROUTINE_INTERVAL,
            earliest_audit_at: now,
        };
        auditor.reload_manifest();
        auditor
    }

    pub fn reload_manifest(&mut self) {
        self.manifest = (self.get_manifest)();
        let ratings = (self.manifest.members.iter()).map(|member| member.nameplate.get_rating());
        self.max_site_rating = ratings.max().unwrap_or_default();
    }

    /// Shows those of `verdicts` whose sites still have the same key.
    pub fn publish_verdicts(&self, verdicts: &[Signed<Verdict>]) {
        let is_in_force = |verdict: &Verdict| {
            (self.manifest.find_member(verdict.site))
                .is_some_and(|member| verdict.applies_to(member))
        };
        let verdicts = verdicts.iter().map(|signed| signed.value);
        self.handle.lock_status().verdicts = verdicts.filter(is_in_force).collect();
    }

    pub fn handle_time(&mut self, now: Instant, time: FleetTime) {
        self.clock = Some((time, now));
    }

    pub fn handle_round(&mut self, now: Instant, report: &RoundReport) {
        let grid_power = self.handle.lock_status().grid_power;
        let ratings = (self.manifest.parameters.total_rating, self.max_site_rating);
        self.detector.handle_round(now, report, grid_power, ratings);
    }

    pub fn handle_report(&mut self, report: Signed<Report>, executor: &mut Executor) {
        let Some(audit) = &mut self.audit else { return };
        let (request, unit) = (audit.inspection.request, audit.inspection.unit);
        let Some(member) = self.manifest.find_member(report.value.node).cloned() else {
            return;
        };
        let max_count = MAX_REPORTS_PER_MEMBER * self.manifest.members.len();
        if report.value.audit_id == request.id && audit.submitted_count < max_count {
            audit.submitted_count += 1;
            let secret = self.secret.clone();
            let verify = move || VerifiedReport::verify(report, (request, unit), &member, &secret);
            audit.results.submit_job(executor, verify);
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.review_at
    }

    /// Returns messages for this node: verdicts, or the request for the root of a new audit.
    pub fn review_fleet(&mut self, now: Instant) -> Vec<Message> {
        if now < self.review_at {
            return Vec::new();
        }
        self.review_at = now + REVIEW_INTERVAL;
        let Some((time, read_at)) = self.clock else {
            return Vec::new();
        };
        let time = FleetTime(time.0 + (now - read_at).as_millis() as u64);
        if let Some((request, findings)) = self.poll_findings(now) {
            return self.conclude_audit((now, time), &request, findings);
        }
        let history = self.history.clone();
        let epochs = history.lock_epochs();
        let own_epochs = (epochs.iter().rev()).take_while(|epoch| epoch.initiator == self.id);
        let own_epochs = Vec::from_iter(own_epochs.filter(|epoch| !epoch.records.is_empty()));
        let suspicion = (self.detector).find_suspicion(&own_epochs, &self.manifest.parameters);
        let previous = std::mem::replace(&mut self.handle.lock_status().suspicion, suspicion);
        if let Some(suspicion) = suspicion.filter(|_| previous != suspicion) {
            log::warn!("gateway {} suspects a lie: {suspicion}", self.id);
        }
        if suspicion.is_none() && self.audit.is_none() && now >= self.earliest_audit_at {
            self.inconclusive_count = 0;
            self.unproven_nodes.clear();
        }
        Vec::from_iter(self.start_audit((now, time), suspicion, &own_epochs))
    }

    /// `epochs` are this gateway's ones that have a sum, newest first.
    fn start_audit(
        &mut self,
        (now, time): (Instant, FleetTime),
        suspicion: Option<Suspicion>,
        epochs: &[&EpochSums],
    ) -> Option<Message> {
        let is_routine = suspicion.is_none() && self.escalation.is_none();
        let is_due = match &self.audit {
            Some(audit) => audit.inspection.request.is_routine && !is_routine,
            None if is_routine => now >= self.routine_at,
            None => now >= self.earliest_audit_at,
        };
        if !is_due {
            return None;
        }
        let key = self.secret.derive_secret("nexbridge v1 audit ids");
        let id: AuditId = derive_bytes("nexbridge audit id", &(key, time, now.0));
        let finished = epochs.iter().filter(|epoch| find_total(epoch).is_some());
        let parameters = &self.manifest.parameters;
        let (epoch, subject) = match (suspicion, self.escalation) {
            (Some(Suspicion::UnfinishedEpochs), _) => (epochs.first()?, Subject::CheckLane),
            (_, Some(subject)) => (finished.clone().next()?, subject),
            (Some(suspicion), None) => {
                let epoch = finished.clone().next()?;
                let subjects =
                    (self.detector).list_subjects(suspicion, &find_total(epoch)?.0, parameters);
                (
                    epoch,
                    subjects[self.inconclusive_count as usize % subjects.len()],
                )
            }
            (None, None) => {
                let epoch = finished
                    .take(usize::from(id[0]) % ROUTINE_EPOCH_COUNT + 1)
                    .last()?;
                let quantities = Vec::from_iter(OfferQuantity::iterate_all());
                (
                    epoch,
                    Subject::Offer(quantities[usize::from(id[1]) % quantities.len()]),
                )
            }
        };
        let is_outdated =
            |last: EpochId| last.rank == epoch.id.rank && last.sequence >= epoch.id.sequence;
        if self.last_epoch_before_verdict.is_some_and(is_outdated) {
            return None;
        }
        let request = Request {
            fleet_id: parameters.fleet_id,
            id,
            gateway: self.id,
            epoch: epoch.id,
            subject,
            is_routine,
        };
        log::debug!(
            "{time:?} {} audits {subject:?} of epoch {}",
            self.id,
            epoch.id
        );
        let sum_id = compute_sum_id(&epoch.records.last()?.sum);
        self.audit = Some(OpenAudit {
            inspection: Inspection::new(request, epoch.unit, sum_id),
            deadline: now + request.compute_max_report_delay(parameters) + REPORT_TIMEOUT,
            results: ResultQueue::new(),
            submitted_count: 0,
            verified_count: 0,
        });
        self.escalation = None;
        self.routine_at = now + ROUTINE_INTERVAL;
        let request = Signed::new(request, &self.secret);
        Some(Message::Request { request, sum_id })
    }

    /// Ends the audit once it has a culprit, all reports, or all that have arrived in time.
    fn poll_findings(&mut self, now: Instant) -> Option<(Request, Findings)> {
        let audit = self.audit.as_mut()?;
        while let Some(result) = audit.results.poll_result() {
            audit.verified_count += 1;
            (result.into_iter()).for_each(|report| audit.inspection.add_report(report));
        }
        let (request, findings) = (
            audit.inspection.request,
            audit.inspection.compute_findings(),
        );
        let has_timed_out = now >= audit.deadline && audit.verified_count == audit.submitted_count;
        (self.audit)
            .take_if(|_| findings.has_culprit() || findings.is_complete || has_timed_out)?;
        Some((request, findings))
    }

    fn conclude_audit(
        &mut self,
        (now, time): (Instant, FleetTime),
        request: &Request,
        mut findings: Findings,
    ) -> Vec<Message> {
        self.handle.lock_status().audit_count += 1;
        if request.is_routine {
            // Suspensions take a full audit. Contradictions are evidence in any audit, and may not recur.
            self.escalation = findings.has_culprit().then_some(request.subject);
            findings.out_of_bounds_sites.clear();
            findings.unproven_nodes.clear();
        }
        let sanctions = decide_sanctions(
            &findings,
            &self.unproven_nodes,
            &self.handle.get_status().verdicts,
        );
        log::debug!(
            "{time:?} {} ends its audit with {sanctions:?}; {} nodes are unproven",
            self.id,
            findings.unproven_nodes.len()
        );
        if findings.has_culprit() || !sanctions.is_empty() {
            self.last_epoch_before_verdict =
                self.history.lock_epochs().back().map(|epoch| epoch.id);
            self.inconclusive_count = 0;
            self.unproven_nodes.clear();
        } else if !request.is_routine {
            self.inconclusive_count += 1;
            self.unproven_nodes = findings.unproven_nodes;
        }
        let gap = MIN_AUDIT_GAP
            .saturating_mul(2u32.saturating_pow(self.inconclusive_count.saturating_sub(1)));
        self.earliest_audit_at = now + gap.min(ROUTINE_INTERVAL);
        let verdicts = sanctions.into_iter().filter_map(|(site, sanction)| {
            let verdict = Verdict {
                fleet_id: request.fleet_id,
                gateway: self.id,
                issued_at: time,
                site,
                site_key: self.manifest.find_member(site)?.keys.signing,
                sanction,
            };
            log::warn!("{verdict}");
            Some(Message::Verdict(Signed::new(verdict, &self.secret)))
        });
        verdicts.collect()
    }
}
