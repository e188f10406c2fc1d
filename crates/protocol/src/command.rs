//! Turns the newest setpoint and the leases into the power of this node's battery.

use crate::StatedTime;
use crate::flood::Flood;
use crate::wire::announcement::{EpochId, Operation, Statement};
use nexbridge_dispatch::{
    Controller, FleetTotals, HOLD_COUNT, Hold, Lease, LeaseTimes, LeaseTiming, Offer, OfferRequest,
    OwnHold, RoundedMean, Schedule, Topic,
};
use nexbridge_types::limit::LimitSet;
use nexbridge_types::zone::ZoneQuery;
use nexbridge_types::{
    BatteryReading, Energy, FleetParameters, GatewaySet, Instant, NodeId, Power, RoundReport,
    ServiceEvent, StopState,
};
use std::borrow::Cow;
use std::time::Duration;

/// One result may be renewed for much longer, and a renewal is no event.
const MAX_ROUND_AGE: Duration = Duration::from_secs(5);

/// Where a lease comes from.
#[derive(Clone, Copy)]
pub struct LeaseOrigin {
    pub result_id: EpochId,
    pub initiator: NodeId,
    pub membership_digest: i32,
    /// The start of the result's epoch, or the lease's announcement if the node has not joined that epoch.
    pub summed_at: Instant,
}

/// What rounds need to know about a lease, whether or not it counts this node.
#[derive(Clone, Copy)]
pub struct HeldLease {
    pub result_id: EpochId,
    pub initiator: NodeId,
    pub membership_digest: i32,
    pub announced_at: Instant,
    pub times: LeaseTimes,
    pub timing: LeaseTiming,
    pub totals: FleetTotals,
    pub holds: [Hold; HOLD_COUNT],
    pub gateways: GatewaySet,
    /// As of the lease's arrival.
    pub has_quorum: bool,
}

impl HeldLease {
    pub fn get_site_count(&self) -> u32 {
        self.totals.get_site_count()
    }

    pub fn counts_most_sites(&self, parameters: &FleetParameters) -> bool {
        self.get_site_count() > parameters.site_count / 2
    }

    pub fn get_end(&self) -> Instant {
        self.times.end
    }

    /// Returns the last renewal of the revert timers of a site that has answered the announcement.
    pub fn get_confirmed_renewal(&self) -> Instant {
        self.times.renewal_at - self.timing.period
    }
}

pub struct Command {
    pub flood: Flood,
    /// `None` at a gateway.
    pub controller: Option<Controller>,
    /// Keeps the site out of service.
    pub is_power_held: bool,
    /// Likewise, while the site catches up after its start.
    pub has_outdated_manifest: bool,
    /// As the newest announcement states it.
    pub is_fleet_active: bool,
    /// Whether that has [`Operation::PendingBaseline`].
    pub is_baseline_pending: bool,
    pub limits: LimitSet,
    /// As the node's manifest states it.
    pub has_zones: bool,
    newest_lease: Option<HeldLease>,
    /// The epochs' leases, at a gateway too.
    schedule: Schedule,
    /// The result of the newest [`ServiceEvent::Round`], and when leases stop counting this node.
    reported_result: Option<(EpochId, Instant)>,
    reported_at: Instant,
    /// Whether the newest lease omits this node.
    is_omitted: bool,
    /// When the power must next be computed, apart from the controller's own times.
    review_at: Option<Instant>,
    unsent_event: Option<ServiceEvent>,
}

impl Command {
    pub fn new(controller: Option<Controller>) -> Self {
        Self {
            flood: Flood::default(),
            controller,
            is_power_held: false,
            has_outdated_manifest: false,
            is_fleet_active: false,
            is_baseline_pending: false,
            limits: LimitSet::default(),
            has_zones: false,
            newest_lease: None,
            schedule: Schedule::default(),
            reported_result: None,
            reported_at: Instant::default(),
            is_omitted: false,
            review_at: None,
            unsent_event: None,
        }
    }

    /// The lease may have ended.
    pub fn get_newest_lease(&self) -> Option<HeldLease> {
        self.newest_lease
    }

    /// Returns this node's terms of the power at `commands` of the sites that the epoch of `started_at` omits. A site
    /// that awaits the proof for the lease `unproven` counts as following it, because its power is not lost.
    pub fn compute_missing_powers(
        &self,
        started_at: Instant,
        commands: [Power; 2],
        unproven: Option<Lease>,
        is_initiator: bool,
    ) -> [Power; 2] {
        let mut schedule = Cow::Borrowed(&self.schedule);
        if let Some(lease) = unproven {
            schedule.to_mut().insert_lease(started_at, lease);
        }
        commands.map(|command| {
            let total = is_initiator.then(|| schedule.compute_total_share(started_at, command));
            total.unwrap_or_default() - schedule.compute_share(started_at, command)
        })
    }

    /// Returns this site's capacity if the newest lease, which may be `unproven`, has it in service, or else zero.
    pub fn get_leased_capacity(&self, now: Instant, unproven: Option<&Lease>) -> Energy {
        let lease = unproven.or(self.schedule.get_newest_lease(now));
        (self.controller.as_ref())
            .filter(|_| lease.is_some_and(|lease| lease.offer.is_in_service()))
            .map_or(Energy::ZERO, Controller::get_capacity)
    }

    /// Returns this site's part of each hold of the newest lease.
    pub fn list_held_powers(&self, now: Instant) -> [Power; HOLD_COUNT] {
        let mut powers = [Power::ZERO; HOLD_COUNT];
        if let Some(lease) = self.schedule.get_newest_lease(now)
            && let Some(own) = lease.own_hold
            && let Some(index) = (lease.holds.iter()).position(|hold| hold.id == own.hold.id)
        {
            powers[index] = own.power;
        }
        powers
    }

    /// Returns what the site goes on delivering under `lease`, which omits it. The others count on its share at `summed_at`.
    fn find_own_hold(&self, lease: &Lease, summed_at: Instant) -> Option<OwnHold> {
        let previous = self.schedule.get_newest_lease(lease.announced_at)?;
        if !previous.offer.is_counted() {
            return previous.own_hold;
        }
        // The sites of a returning island are no part of any hold.
        let running = self.schedule.find_running_lease(lease.announced_at)?;
        if running.holds_command != lease.holds_command {
            return None;
        }
        let hold = lease.holds[0];
        let power = self.schedule.compute_share(summed_at, hold.command);
        Some(OwnHold { power, hold })
    }

    /// Postpones the end of the newest lease to `end`, unless it has ended.
    pub fn extend_lease(&mut self, now: Instant, end: Instant) {
        let Some(held) =
            (self.newest_lease.as_mut()).filter(|held| (now..end).contains(&held.get_end()))
        else {
            return;
        };
        let previous_end = std::mem::replace(&mut held.times.end, end);
        if let Some((_, expires_at)) =
            (self.reported_result.as_mut()).filter(|(_, time)| *time == previous_end)
        {
            *expires_at = end;
        }
        self.schedule.extend_lease(end);
        if let Some(controller) = &mut self.controller {
            controller.extend_lease(end);
        }
        self.request_write(now);
    }

    /// Whether every lease that counts this node has ended.
    pub fn has_round_expired(&self) -> bool {
        self.reported_result.is_none()
    }

    /// Whether the newest lease counts this node, and has not ended.
    pub fn is_in_round(&self) -> bool {
        self.reported_result.is_some() && !self.is_omitted
    }

    /// Whether services have had a result so recently that they need no other fleet time.
    pub fn has_recent_round(&self, now: Instant) -> bool {
        self.is_in_round() && now - self.reported_at < MAX_ROUND_AGE
    }

    /// Takes a lease. If its result counts this node, `report` has the fields that
    /// derive from its epoch. Returns whether the result is a new one that counts the node.
    pub fn handle_lease(
        &mut self,
        now: Instant,
        origin: LeaseOrigin,
        mut lease: Lease,
        report: Option<RoundReport>,
    ) -> bool {
        let result_id = origin.result_id;
        let held = self.newest_lease.filter(|held| now < held.get_end());
        let is_newest = held.is_none_or(|held| held.announced_at <= lease.announced_at);
        // A result that omits the node stops it only if the result's sites have taken over its share.
        let takes_over =
            held.is_none_or(|held| held.result_id.rank == result_id.rank || lease.holds_command);
        if report.is_none() && !(is_newest && takes_over) {
            return false;
        }
        if report.is_none() {
            lease.own_hold = self.find_own_hold(&lease, origin.summed_at);
        }
        // A gateway's schedule stands for the sites'. A regular lease continues theirs, also if the gateway has missed it.
        let has_missed_predecessor = self.controller.is_none()
            && !lease.is_switch()
            && held.is_none_or(|held| held.has_quorum != lease.holds_command);
        let completed = has_missed_predecessor.then(|| lease.with_start(lease.announced_at, true));
        self.schedule.insert_lease(now, completed.unwrap_or(lease));
        if let Some(controller) = &mut self.controller {
            controller.handle_status_totals(&lease.totals);
            controller.handle_lease(now, lease);
        }
        self.request_write(now);
        if !is_newest {
            return false;
        }
        let commanded_power = self.flood.get_commanded_power(now);
        let mean = (self.controller.is_none())
            .then(|| RoundedMean::new(&lease.totals, origin.membership_digest))
            .flatten();
        self.flood.baseline.handle_mean(now, mean);
        self.newest_lease = Some(HeldLease {
            result_id,
            initiator: origin.initiator,
            membership_digest: origin.membership_digest,
            announced_at: lease.announced_at,
            times: lease.times,
            timing: lease.timing,
            totals: lease.totals,
            holds: lease.holds,
            gateways: lease.gateways,
            has_quorum: lease.holds_command,
        });
        // The node stays in its round until its last lease ends, because this one's start depends on charge levels.
        self.is_omitted = report.is_none();
        let Some(report) = report else { return false };
        let previous = self.reported_result.replace((result_id, lease.times.end));
        let is_new = previous.is_none_or(|(id, _)| id != result_id);
        if is_new {
            self.reported_at = now;
            let target = lease.get_target(commanded_power.unwrap_or_default());
            self.unsent_event = Some(ServiceEvent::Round(RoundReport {
                fleet_time: report.fleet_time,
                is_time_provisional: report.is_time_provisional,
                age: report.age,
                initiator: report.initiator,
                parent: report.parent,
                is_manifest_current: report.is_manifest_current,
                usual_age: report.usual_age,
                curve_source: report.curve_source,
                circulation_cap: report.circulation_cap,
                zones: report.zones,
                gateways: lease.gateways,
                holds_command: lease.holds_command,
                is_in_service: lease.offer.is_in_service(),
                commanded_power,
                stored_energy: mean.map(RoundedMean::to_stored_energy),
                ..lease.totals.build_report(target)
            }));
        }
        is_new
    }

    fn end_round(&mut self, now: Instant) {
        if self.reported_result.take().is_some() {
            self.unsent_event = Some(ServiceEvent::RoundExpired);
        }
        self.request_write(now);
    }

    /// An idle site delivers nothing, so an active fleet must not count on its power.
    fn may_offer_power(&self) -> bool {
        !self.is_power_held
            && !self.has_outdated_manifest
            && (self.flood.has_setpoint() || !self.is_fleet_active)
            && (self.flood.is_active() || !self.is_baseline_pending)
            && !self.flood.baseline.is_missing(self.flood.stop)
    }

    pub fn build_offer(
        &mut self,
        now: Instant,
        (topic, zone_query): (Topic, Option<&ZoneQuery>),
        mut request: OfferRequest,
        parameters: &FleetParameters,
    ) -> Offer {
        request.is_permitted &= self.may_offer_power();
        let Some(controller) = &mut self.controller else {
            return Offer::EMPTY;
        };
        let command = self.flood.get_commanded_power(now).unwrap_or_default();
        let mut offer = controller.build_offer(now, request, command);
        controller.write_status_lanes(now, &mut offer, request.unit, topic, parameters);
        if topic == Topic::CIRCULATION {
            controller.write_circulation_lanes(now, &mut offer, request.unit);
        }
        if let Some(query) = zone_query.filter(|_| topic == Topic::ZONES) {
            controller.write_zone_lanes(now, &mut offer, query);
        }
        offer
    }

    /// Must follow every setpoint that `flood` accepts or drops.
    pub fn handle_setpoint(&mut self, now: Instant) {
        match &mut self.controller {
            Some(controller) if self.flood.is_active() => controller.handle_setpoint(now),
            Some(controller) => controller.handle_stop(),
            None => {}
        }
        self.request_write(now);
    }

    /// For the initiator, whose clocks are `time` if it is a gateway.
    pub fn decide_operation(&self, now: Instant, time: Option<StatedTime>) -> Operation {
        let stop = self.flood.stop;
        if stop.is_stopped {
            return Operation::Stopped(stop.sequence);
        }
        let holds_command = (self.newest_lease.as_ref())
            .is_some_and(|held| held.has_quorum && now < held.get_end());
        let baseline = &self.flood.baseline;
        match time.and_then(|time| baseline.build_announcement(now, time, stop, holds_command)) {
            Some(announced) => Operation::Baseline(announced),
            None if baseline.activates_fleet(stop) => Operation::PendingBaseline,
            None => Operation::SetpointsOnly,
        }
    }

    /// Takes what a gateway's announcement states about the commands. `time` is this node's.
    pub fn handle_gateway_statement(
        &mut self,
        now: Instant,
        statement: &Statement,
        time: Option<StatedTime>,
    ) {
        let (stop_sequence, baseline) = match statement.operation {
            Operation::SetpointsOnly | Operation::PendingBaseline => (None, None),
            Operation::Stopped(sequence) => (Some(sequence), None),
            Operation::Baseline(baseline) => (None, Some(baseline)),
        };
        let flood = &mut self.flood;
        flood.ranks.announced_lockout = statement.lockout;
        flood.ranks.raise_floor(statement.floor, flood.get_time());
        flood.ranks.confirm_rank(statement.floor, flood.get_time());
        flood.baseline.handle_announcement(baseline, statement.time);
        flood.baseline.update_power(now, time);
        if std::mem::replace(&mut flood.announced_stop_sequence, stop_sequence) != stop_sequence {
            self.handle_setpoint(now);
        }
    }

    /// A stop returns the site to its state before the first setpoint, in which it writes 0 W. It stays
    /// there until a setpoint follows the release.
    pub fn handle_stop(&mut self, now: Instant, state: StopState) {
        self.flood.apply_stop(state);
        if state.is_stopped {
            (self.controller.iter_mut()).for_each(Controller::handle_stop_order);
        }
        self.handle_setpoint(now);
    }

    pub fn handle_reading(&mut self, now: Instant, reading: Option<BatteryReading>) {
        if let Some(controller) = &mut self.controller {
            controller.handle_reading(now, reading);
        }
        self.request_write(now);
    }

    /// Makes the next [`Self::poll_power`] compute the power.
    pub fn request_write(&mut self, now: Instant) {
        self.review_at = Some(now);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if (self.reported_result).is_some_and(|(_, expires_at)| now >= expires_at) {
            self.end_round(now);
        }
    }

    fn get_write_time(&self) -> Option<Instant> {
        let write_at = self.controller.as_ref()?.get_next_write_time();
        Some(self.review_at.map_or(write_at, |time| time.min(write_at)))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let expires_at = self.reported_result.map(|(_, expires_at)| expires_at);
        let times = [
            expires_at,
            self.get_write_time(),
            self.flood.baseline.next_change_at,
        ];
        times.into_iter().flatten().min()
    }

    pub fn poll_event(&mut self) -> Option<ServiceEvent> {
        self.unsent_event.take()
    }

    pub fn poll_power(&mut self, now: Instant, parameters: &FleetParameters) -> Option<Power> {
        if now < self.get_write_time()? && !self.controller.as_ref()?.is_write_provisional() {
            return None;
        }
        self.review_at = self.flood.get_next_expiry(now);
        let command = self.flood.get_commanded_power(now).unwrap_or_default();
        let is_quorum = |gateways| self.flood.has_quorum(now, gateways, parameters);
        let controller = self.controller.as_mut()?;
        controller.update_quorums(is_quorum);
        controller.poll_write(now, command)
    }
}
