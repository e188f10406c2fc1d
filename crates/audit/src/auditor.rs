//! A gateway's part: when to audit what, and the verdicts. Only an epoch's initiator can audit it.

use crate::backoff::Backoff;
use crate::channel::Message;
use crate::detector::{Detector, Signs, find_total};
use crate::gaps::Gap;
use crate::incident::Incident;
use crate::inspection::Findings;
use crate::investigation::{Investigation, Step};
use crate::judge::{ExcessHistory, GapHistory, decide_sanctions};
use crate::message::*;
use crate::query::Answer;
use crate::{AuditHandle, Executor, Suspicion, Verdict};
use nexbridge_dispatch::OfferQuantity;
use nexbridge_protocol::{EpochSums, SumHistory};
use nexbridge_types::{
    FleetTime, Instant, Manifest, NodeId, Power, RoundReport, SecretKey, Signed,
};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const ROUTINE_INTERVAL: Duration = Duration::from_secs(300);
/// An audit examines one of this many epochs, which is half of those that a node keeps.
const CANDIDATE_EPOCH_COUNT: usize = 24;
/// By this age, honest nodes have done all that they can in an unfinished epoch.
const SETTLED_AGE: Duration = Duration::from_secs(4);

pub type ManifestSource = Box<dyn Fn() -> Arc<Manifest> + Send>;
/// Takes every new list of the verdicts in force. It must not block.
pub type VerdictStore = Box<dyn FnMut(&[Verdict]) + Send>;

pub struct Auditor {
    pub store_verdicts: VerdictStore,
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
    audit: Option<Investigation>,
    /// What a routine audit has found a culprit in. A full audit of it follows.
    escalation: Option<Subject>,
    /// The successive audits of the current alarm that have led to no verdict.
    inconclusive_count: u32,
    incident: Option<Incident>,
    /// Kept until the next routine audit, so a liar gains nothing by pausing.
    gap_history: GapHistory,
    excess_history: ExcessHistory,
    /// The end of the last audit. Earlier epochs may count links that have been cut since.
    concluded_at: Instant,
    review_at: Instant,
    routine_at: Instant,
    signs: Signs,
    backoff: Backoff,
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
            store_verdicts: Box::new(|_| {}),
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
            incident: None,
            gap_history: GapHistory::default(),
            excess_history: ExcessHistory::default(),
            concluded_at: now,
            review_at: now,
            routine_at: now + ROUTINE_INTERVAL,
            signs: Signs::default(),
            backoff: Backoff::default(),
        };
        auditor.reload_manifest();
        auditor
    }

    pub fn reload_manifest(&mut self) {
        self.manifest = (self.get_manifest)();
        if let Some(audit) = &mut self.audit {
            audit.handle_manifest(&self.manifest);
        }
        let ratings = (self.manifest.members.iter()).map(|member| member.nameplate.get_rating());
        self.max_site_rating = ratings.max().unwrap_or_default();
        let peaks = (self.manifest.members.iter())
            .map(|member| member.compute_peak_nameplate().get_rating().0);
        self.detector.peak_rating = Power(peaks.fold(0, i64::saturating_add));
    }

    pub fn get_peak_rating(&self) -> Power {
        self.detector.peak_rating
    }

    /// Shows and stores those of `verdicts` whose sites still have the same key.
    pub fn publish_verdicts(&mut self, verdicts: &[Signed<Verdict>]) {
        let mut in_force: Vec<Verdict> = Vec::new();
        for Signed { value: verdict, .. } in verdicts {
            if self.is_in_force(verdict) && !in_force.iter().any(|known| known.is_copy_of(verdict))
            {
                in_force.push(*verdict);
            }
        }
        if self.handle.lock_status().verdicts != in_force {
            (self.store_verdicts)(&in_force);
            self.handle.lock_status().verdicts = in_force;
        }
    }

    fn is_in_force(&self, verdict: &Verdict) -> bool {
        (self.manifest.find_member(verdict.site)).is_some_and(|member| verdict.applies_to(member))
    }

    /// Signs a copy of `verdict`, unless its site has another key.
    pub fn sign_verdict(&self, verdict: Verdict) -> Option<Message> {
        let copy = Verdict {
            gateway: self.id,
            ..verdict
        };
        (self.is_in_force(&copy)).then(|| Message::Verdict(Signed::new(copy, &self.secret)))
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
        if let Some(audit) = &mut self.audit {
            audit.handle_report(report, executor);
        }
    }

    pub fn handle_answer(&mut self, now: Instant, answer: Answer, executor: &mut Executor) {
        if let Some(audit) = &mut self.audit {
            audit.handle_answer(now, answer, executor);
            self.review_at = now;
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.review_at
    }

    /// Returns messages for this node: verdicts, a query, or the request for the root of a new audit.
    pub fn review_fleet(&mut self, now: Instant) -> Vec<Message> {
        if now < self.review_at {
            return Vec::new();
        }
        self.review_at = now + REVIEW_INTERVAL;
        let Some((time, read_at)) = self.clock else {
            return Vec::new();
        };
        let time = FleetTime(time.0 + (now - read_at).as_millis() as u64);
        let history = self.history.clone();
        let epochs = history.lock_epochs();
        let own_epochs = self.list_own_epochs(now, &epochs);
        self.update_suspicion(now, &own_epochs);
        let step = self.audit.as_mut().and_then(|audit| {
            let epoch = epochs.iter().find(|epoch| epoch.id == audit.request.epoch);
            Some((audit.request, audit.poll_step((now, time), epoch)?))
        });
        match step {
            Some((_, Step::SendQueries(queries))) => {
                let sign_query = |query| Message::Query(Signed::new(query, &self.secret));
                queries.into_iter().map(sign_query).collect()
            }
            Some((request, Step::Conclude(findings))) => {
                self.conclude_audit((now, time), &request, findings)
            }
            None => Vec::from_iter(self.start_audit((now, time), &own_epochs)),
        }
    }

    /// Returns the epochs that this gateway has started without an interruption, newest first.
    fn list_own_epochs<'a>(
        &self,
        now: Instant,
        epochs: &'a VecDeque<EpochSums>,
    ) -> Vec<&'a EpochSums> {
        let mut next_started_at = now;
        let own_epochs = epochs.iter().rev().take_while(|epoch| {
            let interval =
                std::mem::replace(&mut next_started_at, epoch.started_at) - epoch.started_at;
            epoch.initiator == self.id && interval < epoch.period * 2
        });
        own_epochs.collect()
    }

    fn update_suspicion(&mut self, now: Instant, epochs: &[&EpochSums]) {
        let suspicions = (self.detector).list_suspicions(now, epochs, &self.manifest.parameters);
        self.signs = self.detector.measure_signs(&suspicions);
        self.backoff.handle_signs(self.signs);
        let suspicion = suspicions.first().copied();
        self.incident = match suspicion {
            Some(suspicion) => Some(Incident::new(now, suspicion, self.incident)),
            None => (self.incident).filter(|incident| incident.is_continuing(now, &self.detector)),
        };
        let alarm = (self.incident.filter(Incident::is_alarm)).map(|incident| incident.suspicion);
        let previous = std::mem::replace(&mut self.handle.lock_status().alarm, alarm);
        if let Some(alarm) = alarm.filter(|_| previous != alarm) {
            log::warn!("gateway {} suspects a lie: {alarm}", self.id);
        }
        if suspicion.is_none() && self.audit.is_none() && self.has_backoff_ended(now) {
            self.inconclusive_count = 0;
            self.backoff = Backoff::default();
        }
    }

    fn has_backoff_ended(&self, now: Instant) -> bool {
        now >= self.concluded_at + self.backoff.compute_gap().min(ROUTINE_INTERVAL)
    }

    /// `epochs` are this gateway's, newest first.
    fn start_audit(
        &mut self,
        (now, time): (Instant, FleetTime),
        epochs: &[&EpochSums],
    ) -> Option<Message> {
        let is_routine = self.incident.is_none() && self.escalation.is_none();
        let is_due = match &self.audit {
            Some(audit) => audit.request.is_routine && !is_routine,
            None if is_routine => now >= self.routine_at,
            None => self.has_backoff_ended(now),
        };
        if !is_due
            || self
                .incident
                .is_some_and(|incident| !incident.requires_audit())
        {
            return None;
        }
        let key = self.secret.derive_secret("nexbridge v1 audit ids");
        let id: AuditId = derive_bytes("nexbridge audit id", &(key, time, now.0));
        let (epoch, subject) = self.select_subject(now, id, epochs)?;
        let request = Request {
            fleet_id: self.manifest.parameters.fleet_id,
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
        let audit = Investigation::new(
            now,
            request,
            epoch,
            self.manifest.clone(),
            self.secret.clone(),
        );
        self.escalation = None;
        self.backoff.handle_audit_start(self.signs);
        self.routine_at = now + ROUTINE_INTERVAL;
        let sum_id = self.audit.insert(audit).get_root_sum_id()?;
        let request = Signed::new(request, &self.secret);
        Some(Message::Request { request, sum_id })
    }

    /// `id` supplies the randomness of a routine audit.
    fn select_subject<'a>(
        &self,
        now: Instant,
        id: AuditId,
        epochs: &[&'a EpochSums],
    ) -> Option<(&'a EpochSums, Subject)> {
        let candidates = (epochs.iter().copied().take(CANDIDATE_EPOCH_COUNT))
            .filter(|epoch| epoch.started_at > self.concluded_at);
        let mut finished = (candidates.clone()).filter(|epoch| find_total(epoch).is_some());
        let suspicion = self.incident.map(|incident| incident.suspicion);
        match (suspicion, self.escalation) {
            (Some(Suspicion::UnfinishedEpochs), _) => {
                let oldest = (candidates.take_while(|epoch| find_total(epoch).is_none())).last()?;
                (now - oldest.started_at >= SETTLED_AGE).then_some((oldest, Subject::CheckLane))
            }
            (_, Some(subject)) => Some((finished.next()?, subject)),
            (Some(suspicion), None) => {
                let epoch = finished.next()?;
                let (totals, _) = find_total(epoch)?;
                let subjects =
                    (self.detector).list_subjects(suspicion, &totals, &self.manifest.parameters);
                Some((
                    epoch,
                    subjects[self.inconclusive_count as usize % subjects.len()],
                ))
            }
            (None, None) => {
                let epoch =
                    (finished.take(usize::from(id[0]) % CANDIDATE_EPOCH_COUNT + 1)).last()?;
                let quantities = Vec::from_iter(OfferQuantity::iterate_all());
                let quantity = quantities[usize::from(id[1]) % quantities.len()];
                Some((epoch, Subject::Offer(quantity)))
            }
        }
    }

    fn conclude_audit(
        &mut self,
        (now, time): (Instant, FleetTime),
        request: &Request,
        mut findings: Findings,
    ) -> Vec<Message> {
        log::debug!(
            "{time:?} {} ends its audit with {:?}, confirmed as {:?}",
            self.id,
            findings.gap,
            findings.confirmed_gap
        );
        self.audit = None;
        self.concluded_at = now;
        self.handle.lock_status().audit_count += 1;
        let status = self.handle.get_status();
        if request.is_routine {
            // Suspensions take a full audit. Contradictions are evidence in any audit, and may not recur.
            self.escalation = findings.has_culprit().then_some(request.subject);
            self.gap_history = GapHistory::default();
            findings.out_of_bounds_sites.clear();
        }
        if !self.incident.is_some_and(|incident| incident.is_persistent) {
            // An unfinished epoch stops in any state once a later one has finished.
            (findings.confirmed_gap).take_if(|gap| matches!(gap, Gap::Link(_)));
        }
        let excess_sites = match request.subject {
            Subject::Offer(quantity) if quantity.is_power() => {
                std::mem::take(&mut findings.out_of_bounds_sites)
            }
            _ => BTreeSet::new(),
        };
        let mut sanctions = decide_sanctions(&findings, &self.gap_history, &status.verdicts);
        let has_lasting_sign = self
            .incident
            .as_ref()
            .is_some_and(Incident::has_lasting_sign);
        for &site in &excess_sites {
            let sanction =
                (self.excess_history).decide_sanction(site, has_lasting_sign, &status.verdicts);
            sanctions.extend(sanction.map(|sanction| (site, sanction)));
        }
        if let Some(incident) = &mut self.incident {
            incident.has_culprit |= findings.has_culprit();
        }
        // After an excess of power, the next audit has the same subject.
        if findings.has_culprit() || !sanctions.is_empty() && excess_sites.is_empty() {
            self.inconclusive_count = 0;
        } else if !request.is_routine && excess_sites.is_empty() {
            self.inconclusive_count += 1;
        }
        self.gap_history.record_findings(&findings);
        (self.backoff).handle_audit_end(
            self.inconclusive_count > 0
                && findings.confirmed_gap.is_none()
                && excess_sites.is_empty(),
        );
        let verdicts = sanctions.into_iter().filter_map(|(site, sanction)| {
            let member = self.manifest.find_member(site)?;
            let verdict = Verdict {
                fleet_id: request.fleet_id,
                gateway: self.id,
                issued_at: time,
                site,
                site_key: member.keys.signing,
                site_rating: member.compute_peak_nameplate().get_rating(),
                sanction,
            };
            log::warn!("{verdict}");
            self.sign_verdict(verdict)
        });
        verdicts.collect()
    }
}
