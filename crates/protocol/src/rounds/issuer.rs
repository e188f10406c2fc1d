//! Decides which result an initiator leases, and from when. `journal/takeover.md` has the reasoning.
//!
//! A result replaces the previous one gradually, unless the previous one becomes wrong at some instant, as when lost
//! sites stop. It then replaces it by a switch at exactly that instant, and the previous one is renewed meanwhile.

use super::election::MAX_EPOCHS_PER_PERIOD;
use super::finished_epoch::{FinishedEpoch, get_capacity};
use super::history::History;
use super::latency::LatencyEstimator;
use super::loss::Evidence;
use super::losses::Losses;
use super::metering::HoldMeter;
use super::silences::Silence;
use crate::command::HeldLease;
use crate::wire::lease::AnnouncedLease;
use nexbridge_dispatch::{INSTANT_MARGIN, LeaseTimes, LeaseTiming};
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::{FleetParameters, Instant, Power};
use std::time::Duration;

/// A result is renewed for this many leases after the last total. Later, the initiator may have lost its
/// gateway majority without knowing, unless it hears that majority directly.
const RENEWED_LEASE_COUNT: u32 = 2;
/// Without a new total that the ratings allow, the last one is renewed for at most this long.
const MAX_RESULT_AGE: Duration = Duration::from_secs(60);
/// Leases follow the inverters' revert timeouts up to this length, after which P1 bounds the fleet's power.
const MAX_USUAL_LENGTH: Duration = Duration::from_secs(3);

/// The circumstances of one announcement.
#[derive(Clone, Copy)]
pub struct LeaseRequest {
    pub now: Instant,
    pub timing: LeaseTiming,
    pub command: Power,
    /// The renewal of the revert timers that follows the one which the announcement confirms.
    pub renewal_at: Instant,
    /// Whether a majority of the gateways has answered since the previous announcement was due.
    pub hears_majority: bool,
}

impl LeaseRequest {
    /// The earliest start that reaches every site in time.
    fn get_urgent_start(&self) -> Instant {
        self.now + self.timing.get_lead()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TotalKind {
    /// The manifest's ratings rule it out.
    Implausible,
    /// It omits sites that may still deliver, so its metered power is not the fleet's.
    Partial,
    Complete,
}

#[derive(Default)]
pub struct Issuer {
    pub latency: LatencyEstimator,
    pub meter: HoldMeter,
    history: History,
    losses: Losses,
    /// The result of the newest lease.
    leased: Option<FinishedEpoch>,
    /// A newer one.
    pending: Option<FinishedEpoch>,
    /// The start of the newest epoch in which the sites of the newest result were running.
    confirmed_at: Instant,
    renewable_until: Instant,
    /// The announcement of the previous term's newest lease.
    inherited_at: Instant,
    /// The command at the newest announcement.
    announced_command: Power,
}

impl Issuer {
    /// `inherited` is the newest lease of any earlier term.
    pub fn start_term(&mut self, inherited: Option<HeldLease>) {
        *self = Self {
            history: std::mem::take(&mut self.history).discard_leases(),
            meter: std::mem::take(&mut self.meter),
            ..Self::default()
        };
        if let Some(lease) = inherited {
            self.latency = LatencyEstimator::from_latency(lease.timing.latency);
            (self.inherited_at, self.confirmed_at) = (lease.announced_at, lease.announced_at);
            self.losses = Losses::from_lease(&lease);
            self.history.record_lease(lease);
        }
    }

    fn get_usual_timing(&self, parameters: &FleetParameters) -> LeaseTiming {
        let duration = self.latency.get_duration();
        (self.latency).build_timing(parameters.get_epoch_period(), duration)
    }

    /// Takes the lease that this node holds after each of its announcements.
    pub fn record_lease(&mut self, lease: HeldLease) {
        self.history.record_lease(lease);
    }

    /// Returns whether `command` differs from the previous one.
    pub fn record_command(&mut self, now: Instant, command: Power) -> bool {
        self.history.record_command(now, command)
    }

    pub fn has_result(&self) -> bool {
        self.get_newest_result().is_some()
    }

    fn get_newest_result(&self) -> Option<&FinishedEpoch> {
        self.pending.as_ref().or(self.leased.as_ref())
    }

    /// Returns two commands that span those which sites may hold if the next epoch omits them. Under a constant command
    /// the other one is its opposite, so that the total also shows the sites' share of a later one.
    pub fn list_held_commands(&self, now: Instant) -> [Power; 2] {
        let flood_time =
            (self.get_newest_result()).map_or(Duration::ZERO, FinishedEpoch::get_flood_time);
        let counted_at = (self.losses.find_unleased_start()).unwrap_or(self.confirmed_at);
        match (self.history).find_command_range(counted_at - flood_time..=now) {
            [lowest, highest] if lowest == highest => [lowest.min(-lowest), lowest.max(-lowest)],
            range => range,
        }
    }

    pub fn handle_total(
        &mut self,
        now: Instant,
        epoch: FinishedEpoch,
        (silences, reply_timeout): (&[Silence], Duration),
        parameters: &FleetParameters,
        peak_rating: Power,
    ) -> TotalKind {
        // The epochs of a much smaller component say nothing about this one.
        if (self.history.get_newest_lease()).is_some_and(|lease| is_merge(&epoch, lease)) {
            self.latency = LatencyEstimator::default();
        }
        (self.latency).add_sample(
            now - epoch.started_at,
            epoch.gathered.mean_age,
            reply_timeout,
        );
        let timing = self.get_usual_timing(parameters);
        self.renewable_until =
            now + timing.get_length().max(self.latency.get_duration()) * RENEWED_LEASE_COUNT;
        if !(epoch.gathered.result.totals).is_plausible_for_peak(parameters, peak_rating) {
            return TotalKind::Implausible;
        }
        let previous = self.pending.as_ref().or(self.leased.as_ref());
        if previous.is_some() && epoch.started_at < self.confirmed_at {
            return TotalKind::Partial;
        }
        let confirmed_at = std::mem::replace(&mut self.confirmed_at, epoch.started_at);
        if previous.is_some_and(|previous| {
            epoch.lacks_only_withdrawn_nodes(previous)
                && epoch.started_at
                    < previous.started_at + timing.get_length() * RENEWED_LEASE_COUNT
        }) {
            return TotalKind::Partial;
        }
        let evidence = Evidence {
            history: &self.history,
            previous,
            confirmed_at,
            silences,
        };
        self.losses.handle_total(&epoch, &evidence);
        if let Some(basis) =
            (epoch.basis.as_ref()).filter(|basis| basis.has_quorum && epoch.has_quorum)
        {
            let (losses, history) = (&self.losses.losses, &self.history);
            (self.meter).update_offset(epoch.started_at, losses, history, &basis.totals);
        }
        self.pending = Some(epoch);
        let needed_at = self.losses.find_unleased_end();
        if self.losses.awaits_return() && needed_at.is_some_and(|time| now < time) {
            TotalKind::Partial
        } else {
            TotalKind::Complete
        }
    }

    /// Whether a result that has lost sites waits for its lease.
    pub fn awaits_return(&self) -> bool {
        self.losses.awaits_return()
    }

    /// Returns when to start an epoch that should not wait for the next period. Whether a site withholds
    /// power depends on its charge level, so that never affects the time.
    pub fn find_urgent_time(&self, now: Instant, parameters: &FleetParameters) -> Option<Instant> {
        if let Some(pending) = &self.pending
            && (self.leased.as_ref().zip(self.history.get_newest_lease()))
                .is_none_or(|(_, lease)| supersedes_lease(pending, lease))
        {
            return Some(now);
        }
        let command = self.history.find_command(now).1;
        let needed_at = (self.losses).find_urgent_time(now, command, self.announced_command)?;
        let timing = self.get_usual_timing(parameters);
        // The announcement may have to keep the least gap to the previous one.
        let lead = timing.get_lead() + timing.period / MAX_EPOCHS_PER_PERIOD;
        let metered_at = (self
            .meter
            .find_wait_end(now, &self.losses.losses, &self.history))
        .zip(self.losses.find_unleased_end())
        .map(|(time, end)| time.min(end - lead));
        Some((needed_at - lead).max(metered_at.unwrap_or_default()))
    }

    /// Returns the end of the previous term's lease, if a term without a result may renew that. It cannot cause a
    /// double delivery, since each site keeps its share of one result.
    pub fn renew_inherited_lease(&self, request: LeaseRequest) -> Option<Instant> {
        let lease = self.history.get_newest_lease()?;
        let is_renewable = request.hears_majority
            && lease.has_quorum
            && request.get_urgent_start() <= lease.times.end
            && self.get_newest_result().is_none()
            && request.now < self.inherited_at + MAX_RESULT_AGE;
        is_renewable.then(|| self.compute_end(request))
    }

    /// A cut-off site then stops when the inverter of a site reverts that has died after the confirmed renewal.
    fn compute_end(&self, request: LeaseRequest) -> Instant {
        let timeout = (self.get_newest_result())
            .map_or(REVERT_TIMEOUT, |epoch| epoch.gathered.mean_revert_time);
        let confirmed_at = request.renewal_at - request.timing.period;
        let usual_length = timeout.clamp(REVERT_TIMEOUT, MAX_USUAL_LENGTH);
        confirmed_at + usual_length.max(request.timing.get_min_length())
    }

    /// Returns the lease for an announcement, unless the term has no result that it may lease.
    pub fn issue_lease(
        &mut self,
        request: LeaseRequest,
        parameters: &FleetParameters,
    ) -> Option<AnnouncedLease> {
        let LeaseRequest {
            now,
            timing,
            command,
            ..
        } = request;
        let is_urgent = (self.find_urgent_time(now, parameters))
            .is_some_and(|time| time <= now + timing.period / MAX_EPOCHS_PER_PERIOD);
        let pending = self
            .pending
            .take_if(|_| is_urgent || !self.losses.awaits_return());
        if let Some(lease) = self.history.get_newest_lease()
            && lease.has_quorum
            && (pending.is_some() || self.losses.find_unleased_end().is_none())
        {
            (self.meter).measure_hold(now, &mut self.losses.losses, &self.history, &lease.totals);
        }
        let is_new = pending.is_some();
        self.announced_command = command;
        if is_new {
            self.leased = pending;
            self.losses.mark_leased(now);
        }
        let epoch = self.leased.as_ref()?;
        let is_authorized =
            now < self.renewable_until || epoch.has_quorum && request.hears_majority;
        if !is_authorized || now >= epoch.started_at + MAX_RESULT_AGE {
            return None;
        }
        let mut times = LeaseTimes {
            end: self.compute_end(request),
            final_ramp_duration: timing.select_final_ramp_duration(epoch.has_quorum),
            ..timing.build_times(request.renewal_at, &epoch.gathered.result.totals)
        };
        let (start, is_switch) = self.select_start(request, (epoch, is_new), &times);
        let start = start.min(times.end);
        times.start = start;
        times.ramp_duration = timing.select_ramp_duration(is_switch);
        (self.losses).record_switch(now, command, request.get_urgent_start(), start);
        let holds = self.losses.list_holds(now);
        Some(AnnouncedLease::new(
            now,
            timing.period,
            epoch.gathered.result,
            times,
            holds,
        ))
    }

    /// Returns the start of the lease of `epoch`, and whether it is a switch.
    fn select_start(
        &self,
        request: LeaseRequest,
        (epoch, is_new): (&FinishedEpoch, bool),
        times: &LeaseTimes,
    ) -> (Instant, bool) {
        let LeaseRequest { now, command, .. } = request;
        let urgent_start = request.get_urgent_start();
        let running = self.history.find_running_lease(urgent_start);
        let is_wrong = is_new
            && (epoch.gathered.has_withholding_site
                || running.is_none_or(|lease| {
                    supersedes_lease(epoch, lease) || relieves_saturation(epoch, lease, command)
                }));
        let loss_time = self.losses.find_switch_time(now, command, urgent_start);
        let switch_time = loss_time
            .into_iter()
            .chain(is_wrong.then_some(urgent_start))
            .min();
        let start = switch_time.unwrap_or_else(|| self.select_regular_start(request, times));
        let running = self.history.find_running_lease(start - INSTANT_MARGIN);
        match running.map(|lease| lease.times.end) {
            Some(end) if start <= end + INSTANT_MARGIN => (start, switch_time.is_some()),
            Some(end) if urgent_start <= end => (end, switch_time.is_some()),
            // The sites are at 0 W by then, and resume together.
            _ => (urgent_start, true),
        }
    }

    /// Returns the step that is nearest to the regular lead. A lease starts earlier if that cancels a switch.
    fn select_regular_start(&self, request: LeaseRequest, times: &LeaseTimes) -> Instant {
        let (timing, urgent_start) = (request.timing, request.get_urgent_start());
        let step =
            times.find_last_step(request.now + timing.get_regular_lead() + times.step_interval / 2);
        let switch = (self.history.get_newest_lease())
            .filter(|lease| lease.times.ramp_duration < timing.period);
        let cancelling_start = switch.map(|lease| lease.times.start - INSTANT_MARGIN * 2);
        (cancelling_start.filter(|time| *time >= urgent_start))
            .map_or(step, |time| time.min(step))
            .max(urgent_start)
    }
}

/// Whether most sites of `epoch` have followed another lease than `lease` or none, so that their sum is unknown.
fn is_merge(epoch: &FinishedEpoch, lease: &HeldLease) -> bool {
    epoch.get_site_count() > lease.get_site_count() * 2
}

/// Whether the sites' sum under `lease` is wrong already, because `epoch` is a merge or the first to hold the command.
fn supersedes_lease(epoch: &FinishedEpoch, lease: &HeldLease) -> bool {
    is_merge(epoch, lease) || epoch.has_quorum && !lease.has_quorum
}

/// Whether `epoch` has more sites in service than `lease`, whose sites are short of `command` at their limits.
fn relieves_saturation(epoch: &FinishedEpoch, lease: &HeldLease, command: Power) -> bool {
    let totals = &epoch.gathered.result.totals;
    let gain = totals.clamp_power(command) - lease.totals.clamp_power(command);
    epoch.has_quorum
        && get_capacity(totals) > get_capacity(&lease.totals)
        && totals.is_significant_error(gain, command)
}
