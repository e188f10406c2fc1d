//! Takes each closed interval through an epoch, or a timeout, to its statement.

use super::presence::Presence;
use super::{Environment, Ledger};
use crate::account::Account;
use crate::clearing::{
    AttemptId, Contribution, Corrector, Decision, GatheredEpoch, Lanes, Role, build_epoch_settings,
    compute_cut_checksum, get_clearing_timeout_ms,
};
use crate::pacing::{MAX_PIGGYBACK_TIME, PIGGYBACK_DEADLINE_MS};
use crate::wire::ClearingMessage;
use crate::{Interval, Outcome, SiteId, Statement, Totals};
use nexbridge_types::{Instant, NodeManifest};
use std::time::Duration;

/// How long a started site waits for its other neighbors once one has restored its history.
const RESUME_TIMEOUT: Duration = Duration::from_secs(2);
/// After an outage, statements are written for at most this many past intervals.
const MAX_MISSED_COUNT: Interval = 10_000;

/// Attempts per interval that one site can make this site enter. Each draws new masks for the same
/// balance, so without a limit a neighbor could average them away.
const MAX_ATTEMPT_COUNT: usize = 8;

/// This site's part in the attempts at one interval.
pub(super) struct Participation {
    interval: Interval,
    /// What the latest attempt clears. The statement must have the same totals.
    totals: Totals,
    input: Lanes,
    /// Per attempt, the neighbor whose offer started it here, or this site.
    sources: Vec<SiteId>,
}

impl Ledger {
    pub(super) fn handle_clearing_message(
        &mut self,
        environment: &mut Environment,
        account: &mut Account,
        presence: &Presence,
        peer: SiteId,
        message: &ClearingMessage,
    ) {
        let interval = message.attempt.interval;
        if self.find_link(peer).is_none() {
            return;
        }
        if self.is_resumed
            && self.clearing.is_invitation(message)
            && Some(interval) > self.book.summary.last_statement
            && self.has_attempts_left(interval, peer)
        {
            if Some(interval) > account.get_closed_interval() {
                // The peer repeats its offer until this site has read its meter.
                return;
            }
            self.enter_attempt(environment, account, presence, (message.attempt, peer));
        }
        (self.clearing).handle_message(environment.now, peer, message, environment.rng);
    }

    /// Returns the time at which it must be called again.
    pub(super) fn advance_intervals(
        &mut self,
        environment: &mut Environment,
        account: &mut Account,
        presence: &Presence,
        corrector: &mut Corrector,
        dispatch_parent: Option<SiteId>,
    ) -> Option<Instant> {
        let now = environment.now;
        if !self.is_resumed {
            if self.links.iter().any(|link| link.is_restored) && !self.may_lack_history(account) {
                self.resume_at.get_or_insert(now + RESUME_TIMEOUT);
            }
            self.is_resumed = self.links.iter().all(|link| link.is_restored)
                || self.resume_at.is_some_and(|time| now >= time);
            if !self.is_resumed {
                return self.resume_at;
            }
        }
        let (clock, schedule) = (account.clock?, account.schedule);
        let closed = account.get_closed_interval()?;
        let timeout_ms = get_clearing_timeout_ms(&environment.manifest.parameters);
        let timed_out_ms = clock.to_fleet_ms(now).saturating_sub(timeout_ms);
        let first_running = schedule.get_interval(timed_out_ms).min(closed + 1);
        self.carry_intervals_before(now, account, first_running);
        let role = match dispatch_parent
            .map(|parent| self.links.iter().find(|link| link.peer == parent))
        {
            None => Role::DispatchRoot,
            Some(Some(link))
                if link.lacks_write_quorum() || link.has_peer_finished(&self.book, closed) =>
            {
                Role::SubtreeRoot
            }
            Some(_) => Role::Fallback,
        };
        let role = if self.clearing.was_initiator {
            Role::PreviousInitiator
        } else {
            role
        };
        let start_at = clock.to_instant(schedule.get_end_ms(closed))
            + role.get_start_delay(&environment.manifest.parameters);
        let site = self.book.summary.identity.site;
        let is_idle = |ledger: &Self, account: &Account| {
            ledger.clearing.get_attempt_id().is_none()
                && ledger.has_attempts_left(closed, site)
                && ledger.get_next_statement(account) <= Some(closed)
        };
        if (is_idle(self, account) && now >= start_at) || self.clearing.needs_restart(now) {
            let id = (self.clearing).build_attempt_id(closed, role, environment.rng);
            self.enter_attempt(environment, account, presence, (id, site));
        }
        let parameters = &environment.manifest.parameters;
        let own_input = self.participation.as_ref().map(|part| part.input);
        let resolve = |interval, totals| {
            let epoch = GatheredEpoch {
                interval,
                interval_end: clock.to_instant(schedule.get_end_ms(interval)),
                own_input: own_input?,
                totals,
            };
            corrector.resolve_totals(now, &epoch, parameters)
        };
        if let Some(finished) = (self.clearing).advance_attempt(now, resolve, environment.rng) {
            self.write_statement(now, account, finished.build_decision(parameters));
        }
        let next = self.get_next_statement(account)?;
        let timeout = clock.to_instant(schedule.get_end_ms(next) + timeout_ms);
        let timeout = if is_idle(self, account) {
            timeout.min(start_at)
        } else {
            timeout
        };
        (next <= closed && !self.book.queue.is_full()).then_some(timeout)
    }

    /// Whether the ledger has no statement although the site may have written several. A neighbor that
    /// has also lost its disk restores nothing, and resuming then would state zero for those intervals.
    fn may_lack_history(&self, account: &Account) -> bool {
        let summary = &self.book.summary;
        let is_new_site = self.links.iter().any(|link| link.is_caught_up())
            && (summary.chains.values()).all(|chain| chain.saved_head.is_none());
        summary.last_statement.is_none()
            && !is_new_site
            && self
                .count_ended_intervals(account)
                .is_none_or(|count| count >= 2)
    }

    /// The intervals that had ended when the ledger was opened.
    pub(super) fn count_ended_intervals(&self, account: &Account) -> Option<Interval> {
        Some((account.schedule).get_interval(account.clock?.to_fleet_ms(self.opened_at)))
    }

    fn get_next_statement(&self, account: &Account) -> Option<Interval> {
        let next = match self.book.summary.last_statement {
            Some(last) => last.checked_add(1)?,
            None => account.get_first_interval()?,
        };
        Some(
            next.max(
                account
                    .get_closed_interval()?
                    .saturating_sub(MAX_MISSED_COUNT),
            ),
        )
    }

    /// Writes statements that clear nothing, as far as the store's queue allows.
    fn carry_intervals_before(&mut self, now: Instant, account: &mut Account, end: Interval) {
        if (self.clearing.get_attempt_id()).is_some_and(|id| id.interval < end) {
            self.clearing.abandon_attempt();
        }
        while let Some(interval) = self.get_next_statement(account).filter(|next| *next < end)
            && !self.book.queue.is_full()
        {
            let decision = Decision {
                interval,
                outcome: Outcome::default(),
                correction_wh: 0,
                flows_wh: Vec::new(),
            };
            self.write_statement(now, account, decision);
        }
    }

    fn enter_attempt(
        &mut self,
        environment: &mut Environment,
        account: &mut Account,
        presence: &Presence,
        (id, source): (AttemptId, SiteId),
    ) {
        let now = environment.now;
        self.carry_intervals_before(now, account, id.interval);
        if self.book.queue.is_full()
            || !self.has_attempts_left(id.interval, source)
            || self.get_next_statement(account) != Some(id.interval)
        {
            return self.clearing.abandon_attempt();
        }
        let parameters = &environment.manifest.parameters;
        let previous = self
            .participation
            .take()
            .filter(|part| part.interval == id.interval);
        let totals = self.get_totals(now, account, id.interval);
        let mut sources = previous.map_or_else(Vec::new, |part| part.sources);
        sources.push(source);
        let settings = build_epoch_settings(parameters, environment.masks, sources.len());
        let is_initiator = source == self.book.summary.identity.site;
        let contribution =
            self.build_contribution(presence, id.interval, totals, environment.manifest);
        self.participation = Some(Participation {
            interval: id.interval,
            totals,
            input: contribution.0,
            sources,
        });
        let rng = &mut *environment.rng;
        (self.clearing).enter_attempt(now, (id, is_initiator), contribution, settings, rng);
    }

    fn find_participation(&self, interval: Interval) -> Option<&Participation> {
        self.participation
            .as_ref()
            .filter(|part| part.interval == interval)
    }

    /// What this site has contributed to its latest attempt at `interval`.
    pub(super) fn find_input(&self, interval: Interval) -> Option<Lanes> {
        self.find_participation(interval).map(|part| part.input)
    }

    fn has_attempts_left(&self, interval: Interval, source: SiteId) -> bool {
        let sources = self
            .find_participation(interval)
            .into_iter()
            .flat_map(|part| &part.sources);
        sources.filter(|id| **id == source).count() < MAX_ATTEMPT_COUNT
    }

    fn get_totals(&self, now: Instant, account: &Account, interval: Interval) -> Totals {
        (self.find_participation(interval).map(|part| part.totals))
            .or_else(|| account.get_totals(now, interval))
            .unwrap_or(self.book.summary.totals)
    }

    fn build_contribution(
        &self,
        presence: &Presence,
        interval: Interval,
        totals: Totals,
        manifest: &NodeManifest,
    ) -> Contribution {
        let (book, summary) = (&self.book, &self.book.summary);
        let peers = self.links.iter().map(|link| {
            let is_usable = presence.is_reachable(link.peer) && link.can_record(book, interval);
            (link.peer, is_usable)
        });
        let nameplate = manifest.member.nameplate;
        let mut input = Lanes {
            site_count: 1,
            rating_w: nameplate.get_rating().0,
            cut_checksum: compute_cut_checksum(
                summary.identity.site,
                self.links.iter().map(|link| link.peer),
            ),
            ..Lanes::default()
        };
        if self.links.iter().all(|link| link.is_balance_known()) {
            let uncorrected_wh = totals.metered_wh - totals.accrued_share_wh;
            let unsaved_wh: i64 = self
                .links
                .iter()
                .map(|link| summary.get_unsaved_wh(link.peer, presence.is_reachable(link.peer)))
                .sum();
            let balance_wh =
                uncorrected_wh - summary.correction_wh - summary.get_saved_wh() - unsaved_wh;
            let former_chains =
                (summary.chains.iter()).filter(|(peer, _)| !summary.links.contains_key(peer));
            let former_wh: i64 = former_chains.map(|(_, chain)| chain.saved_wh).sum();
            input = Lanes {
                credit_wh: balance_wh.max(0),
                debit_wh: -balance_wh.min(0),
                correction_wh: summary.correction_wh,
                service_kwh_s: totals.service_kwh_s,
                discrepancy_wh: uncorrected_wh - former_wh,
                new_discrepancy_wh: totals.get_own_discrepancy_wh()
                    - summary.corrected_discrepancy_wh,
                readiness: manifest.parameters.revision as i64 + 1,
                ..input
            };
        }
        (input, peers.collect())
    }

    fn write_statement(&mut self, now: Instant, account: &mut Account, decision: Decision) {
        let interval = decision.interval;
        let statement = Statement {
            interval,
            totals: self.get_totals(now, account, interval) - self.book.summary.totals,
            correction_wh: decision.correction_wh,
            outcome: decision.outcome,
            flows_wh: decision.flows_wh,
            checkpoint: (account.build_checkpoint(now))
                .expect("a closed interval implies a clock")
                .to_compact(1),
        };
        self.book.write_own_statement(&statement);
        if let Some((stored_interval, request)) = self.last_written_statement
            && self.book.queue.is_completed(request)
        {
            account.discard_stored_totals(stored_interval);
        }
        self.last_written_statement = Some((interval, self.book.queue.mark_changed()));
        let deadline_ms = account.schedule.get_end_ms(interval) + PIGGYBACK_DEADLINE_MS;
        let deadline = (account.clock).map_or(now, |clock| clock.to_instant(deadline_ms));
        for link in &mut self.links {
            link.is_stale = true;
            link.piggyback_deadline = Some(deadline.min(now + MAX_PIGGYBACK_TIME));
        }
    }
}
