//! What an operator's request must satisfy beyond its signed fields' validity, and what the answer may claim.

use crate::admission::{check_magnitudes, check_power};
use crate::{
    Acknowledgement, AnchorOrder, CONCURRENCY_WINDOW_MS, HandBack, LimitOrder, MAX_COMMAND_AGE,
    MAX_LIMIT_COUNT, MAX_STOP_COUNT, OrderId, Refusal, RefusalCode, Release, StopOrder,
    StopService, StopSummary, Ticket, UnconfirmedOrder,
};
use nexbridge_protocol::{Node, SetpointError, SetpointStatus, StatedTime, is_rank_ahead};
use nexbridge_types::baseline::{BaselineOrder, HeldBaseline};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, MeshTime, NodeId, RoundReport, Setpoint,
    SetpointTimes,
};
use std::time::Duration;

/// A rank may pass a concurrent one, and its ticket may be that of another gateway.
const MAX_LEAD_MS: u64 = CONCURRENCY_WINDOW_MS + 100;
/// It covers a gateway's start and two of a hold's renewals.
const RENEWAL_GRACE_PERIOD: Duration = Duration::from_secs(8);
/// Offsets wait this long for an interrupted setpoint to resume. It covers the next renewal of a hold.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(4);

/// A request that a gateway has taken, and whose delivery is open.
#[derive(Clone, Copy)]
pub enum AcceptedOrder {
    Stop(OrderId),
    Release(OrderId),
    /// It names no stop, so it is neither stored nor forwarded, and ends no setpoint.
    EmptyRelease,
    Limit(OrderId),
    LimitRelease(OrderId),
}

/// What a gateway knows at `now`, against which it judges a request.
pub struct SubmissionContext<'a> {
    /// On the node's clock.
    pub now: Instant,
    /// The gateway's fleet time at `now`.
    pub time: FleetTime,
    /// Its mesh time at `now`.
    pub stated: Option<StatedTime>,
    pub started_at: Instant,
    pub id: NodeId,
    pub parameters: &'a FleetParameters,
    /// The node's newest setpoint, in force or not.
    pub newest: Option<&'a SetpointStatus>,
    /// The highest rank of a setpoint, which the node may know without that setpoint.
    pub setpoint_rank: u64,
    /// When the gateway last refused a plain setpoint as interrupted.
    pub interrupted_at: Option<Instant>,
    pub stops: &'a StopSummary,
    /// The newest round, while its figures are fresh.
    pub fresh_report: Option<&'a RoundReport>,
    /// The time since the newest round started.
    pub round_age: Option<Duration>,
}

impl SubmissionContext<'_> {
    fn get_highest_rank(&self) -> u64 {
        let (release_rank, time) = (
            self.stops.state.sequence,
            self.stated.map(|stated| stated.time),
        );
        if is_rank_ahead(release_rank, time) {
            return self.setpoint_rank;
        }
        self.setpoint_rank.max(release_rank)
    }

    pub fn build_ticket(&self) -> Option<Ticket> {
        self.stated.map(|stated| Ticket {
            mesh_time_ms: stated.time.0,
            highest_rank: self.get_highest_rank(),
        })
    }

    /// Returns the fleet time in microseconds that a new command must exceed.
    pub fn compute_highest_sequence(&self) -> u64 {
        self.stated.map_or(0, |stated| {
            let era_start = MeshTime::from_era(stated.time.get_era());
            let rank = self.get_highest_rank().max(era_start.to_rank());
            rank.saturating_sub(MeshTime(stated.utc.lag_ms).to_rank())
        })
    }

    /// Returns the mesh time for a command that needs a majority of `voters`. A provisional one ends when the
    /// manifest's majority meets, and every rank with it.
    fn get_usable_time(&self, voters: GatewaySet) -> Result<MeshTime, Refusal> {
        let is_overridden = voters != self.parameters.gateways && self.has_quorum(voters);
        let message = "this gateway has no mesh time: since its machine started, it has reached no node that kept it, nor a gateway majority and a site";
        (self.stated.map(|stated| stated.time))
            .filter(|time| time.is_established() || is_overridden)
            .ok_or_else(|| Refusal::new(RefusalCode::Unavailable, message))
    }

    /// Checks a setpoint whose signature is valid, and returns its times. `is_override` is the request's
    /// `overrides_gateways`.
    pub fn check_setpoint(
        &self,
        node: &Node,
        setpoint: &Setpoint,
        is_override: bool,
    ) -> Result<SetpointTimes, Refusal> {
        self.check_gateways(setpoint.gateways, is_override)?;
        check_magnitudes(setpoint, self.parameters.total_rating)?;
        if self.stops.state.is_stopped {
            let message = "the fleet is stopped; `nexbridge stop --release` releases it";
            return Err(Refusal::new(RefusalCode::Stopped, message));
        }
        if setpoint.is_remote && node.is_control_manual() {
            let message = "a manual setpoint has taken control; `nexbridge hand-back` returns it";
            return Err(Refusal::new(RefusalCode::ManualControl, message));
        }
        let time = self.get_usable_time(setpoint.gateways)?;
        let times = (node.find_setpoint_times(self.now, setpoint)).expect("the node has a time");
        // The mesh often delivers another gateway's copy before the operator's own request arrives.
        if !self.newest.is_some_and(|newest| {
            newest.setpoint.value == *setpoint
                && !newest.is_void
                && !newest.remaining_lifetime.is_zero()
        }) {
            self.check_age(times.issued_at, time)?;
            check_lead(times.rank, time)?;
            self.check_interruption(node, setpoint, times.rank, time)?;
            self.check_rank(setpoint, times.rank, time)?;
            if setpoint.is_offset {
                self.check_offset(node, time)?;
            }
        }
        Ok(times)
    }

    /// No offset supersedes a plain setpoint. One that has lapsed or is late takes over from the offsets with a new rank.
    fn check_interruption(
        &self,
        node: &Node,
        setpoint: &Setpoint,
        rank: u64,
        time: MeshTime,
    ) -> Result<(), Refusal> {
        let plain_rank = node.get_plain_rank();
        let is_of_this_era = MeshTime::from_rank(rank).get_era() == time.get_era();
        let is_newest = rank == plain_rank || (rank > plain_rank && is_of_this_era);
        // With a new rank, it would take back the control.
        let is_handed_back = !setpoint.is_remote && node.get_hand_back_rank() >= Some(rank);
        if setpoint.is_offset
            || !is_newest
            || is_handed_back
            || !(self.stops.state.sequence..self.setpoint_rank).contains(&rank)
        {
            return Ok(());
        }
        let message = "later offsets are in force, and wait for it to be signed again";
        Err(Refusal {
            may_resume: node.is_plain_rank_complete(self.now, rank),
            ..Refusal::new(RefusalCode::Interrupted, message)
        })
    }

    fn check_offset(&self, node: &Node, time: MeshTime) -> Result<(), Refusal> {
        let is_resuming =
            (self.interrupted_at).is_some_and(|at| self.now - at < RESUMPTION_TIMEOUT);
        if is_resuming || node.is_overridden(self.now) {
            let message = SetpointError::Overridden.to_string();
            return Err(Refusal::new(RefusalCode::Overridden, message));
        }
        // No node stores a setpoint, so after a restart or a blackout only its next renewal shows that it holds.
        let era_age = Duration::from_millis(time.0 - MeshTime::from_era(time.get_era()).0);
        if era_age.min(self.now - self.started_at) < RENEWAL_GRACE_PERIOD
            && (1..=node.get_plain_rank()).contains(&self.setpoint_rank)
        {
            let message = "this gateway has just started, and a plain setpoint may still be held";
            return Err(Refusal::new(RefusalCode::Unavailable, message));
        }
        Ok(())
    }

    /// The gateway stores a rank after forwarding it. It covers a crash in between by taking nothing from before its start.
    fn check_age(&self, issued_at: MeshTime, time: MeshTime) -> Result<(), Refusal> {
        let max_age_ms = MAX_COMMAND_AGE.min(self.now - self.started_at).as_millis() as u64;
        if (time.0 - max_age_ms..=time.0 + MAX_LEAD_MS).contains(&issued_at.0) {
            return Ok(());
        }
        let age_ms = i128::from(time.0) - i128::from(issued_at.0);
        let message =
            format!("it was issued {age_ms} ms ago, expected -{MAX_LEAD_MS} to {max_age_ms}");
        Err(Refusal::new(RefusalCode::StaleTime, message))
    }

    /// Nothing orders a command from before this era against those of the last one, so only the newest of those goes on.
    fn check_rank(&self, setpoint: &Setpoint, rank: u64, time: MeshTime) -> Result<(), Refusal> {
        let highest_rank = self.get_highest_rank();
        let is_other_command = self.newest.is_some_and(|newest| {
            newest.times.rank == rank && !newest.setpoint.value.has_same_command(setpoint)
        });
        let message = if rank < highest_rank || is_other_command {
            "a later command has superseded it"
        } else if rank > highest_rank && MeshTime::from_rank(rank).get_era() < time.get_era() {
            "it was given before the fleet started again after a blackout"
        } else {
            return Ok(());
        };
        Err(Refusal::new(RefusalCode::StaleSequence, message))
    }

    /// A hand-back that has stalled does no harm, because it loses to every later manual setpoint.
    pub fn check_hand_back(&self, order: &HandBack) -> Result<(), Refusal> {
        check_lead(
            order.sequence,
            self.get_usable_time(self.parameters.gateways)?,
        )
    }

    pub fn check_anchor(&self, order: &AnchorOrder) -> Result<(), Refusal> {
        let time = self.get_usable_time(self.parameters.gateways)?;
        if !self.has_quorum(self.parameters.gateways) {
            let message = "a new anchor needs a gateway majority, and this gateway reaches none";
            return Err(Refusal::new(RefusalCode::Unavailable, message));
        }
        if !FleetTime::PLAUSIBLE_RANGE.contains(&order.fleet_time) {
            let message = format!(
                "fleet_time_ms is {}, expected a time from 2025 to 2499",
                order.fleet_time.0
            );
            return Err(Refusal::new(RefusalCode::InvalidRequest, message));
        }
        self.check_age(order.mesh_time, time)
    }

    /// The order never expires, so a gateway that is cut off takes none: it could take effect hours later.
    pub fn check_baseline(
        &self,
        order: &BaselineOrder,
        held: &HeldBaseline,
    ) -> Result<(), Refusal> {
        // The mesh often delivers another gateway's copy first.
        if (held.order.as_ref()).is_some_and(|held| held.value == *order) {
            return Ok(());
        }
        let powers = order.schedule.0.iter().map(|step| step.power);
        for power in powers.chain(order.charge_target.map(|target| target.max_power)) {
            check_power(power, self.parameters.total_rating)?;
        }
        let time = self.get_usable_time(self.parameters.gateways)?;
        if !self.has_quorum(self.parameters.gateways) {
            let message = "a schedule needs a gateway majority, and this gateway reaches none";
            return Err(Refusal::new(RefusalCode::Unavailable, message));
        }
        self.check_age(MeshTime::from_rank(order.sequence), time)?;
        let message = if held.highest_sequence > order.replaced_sequence {
            "another client has changed the schedule or the charge target meanwhile"
        } else if order.sequence <= order.replaced_sequence {
            "sequence must exceed replaced_sequence"
        } else if order.release_rank > self.stops.state.sequence {
            "release_rank exceeds that of this gateway's newest release"
        } else {
            return Ok(());
        };
        Err(Refusal::new(RefusalCode::StaleSequence, message))
    }

    /// Neither a clock, nor the setpoints' sequence, nor their rate can keep a stop out.
    pub fn check_stop(&self, stop: &StopOrder) -> Result<(), Refusal> {
        let (stops, id) = (&self.stops.stops, OrderId::from_order(stop));
        if self.stops.state.is_stopped
            && stops.len() >= MAX_STOP_COUNT
            && stops.iter().all(|held| held.id != id)
        {
            let message = format!(
                "the fleet is stopped, and this gateway holds the limit of {MAX_STOP_COUNT} stops"
            );
            return Err(Refusal::new(RefusalCode::Stopped, message));
        }
        Ok(())
    }

    /// Its rank must void the earlier setpoints, also those that no gateway has seen yet, and no later one.
    pub fn check_release(&self, release: &Release) -> Result<(), Refusal> {
        let voters = self.newest.map(|newest| newest.setpoint.value.gateways);
        let time = self.get_usable_time(voters.unwrap_or(self.parameters.gateways))?;
        check_lead(release.sequence, time)?;
        let (state, setpoint_rank) = (self.stops.state, self.setpoint_rank);
        if !state.is_stopped || release.sequence.max(state.sequence) > setpoint_rank {
            return Ok(());
        }
        let message = format!(
            "sequence {} does not exceed the rank of a setpoint, {setpoint_rank}",
            release.sequence
        );
        Err(Refusal::new(RefusalCode::StaleSequence, message))
    }

    /// A limit that has ended is a mistake of its sender, who would otherwise rely on it.
    pub fn check_limit(&self, order: &LimitOrder) -> Result<(), Refusal> {
        if order
            .limit
            .has_ended(self.stated.and_then(StatedTime::to_anchored_time))
        {
            let message = format!(
                "ends_at_ms has passed; the fleet time is {} ms",
                self.time.0
            );
            return Err(Refusal::new(RefusalCode::StaleTime, message));
        }
        let (limits, id) = (&self.stops.limits, OrderId::from_order(order));
        if limits.len() >= MAX_LIMIT_COUNT && limits.iter().all(|held| held.id != id) {
            let message = format!(
                "this gateway holds the maximum of {MAX_LIMIT_COUNT} limits; release some first"
            );
            return Err(Refusal::new(RefusalCode::TooManyLimits, message));
        }
        Ok(())
    }

    pub fn check_order_delivery(
        &self,
        service: &StopService,
        order: AcceptedOrder,
    ) -> Result<(), UnconfirmedOrder> {
        match order {
            AcceptedOrder::Stop(id) => service.check_stop_delivery(id),
            AcceptedOrder::Release(id) => service.check_release_delivery(id),
            AcceptedOrder::Limit(id) => service.check_limit_copies(id),
            AcceptedOrder::LimitRelease(id) => service.check_release_copies(id),
            AcceptedOrder::EmptyRelease if !service.get_summary().stops.is_empty() => {
                Err(UnconfirmedOrder::OtherStop)
            }
            AcceptedOrder::EmptyRelease if self.has_quorum(self.parameters.gateways) => {
                service.check_storage()
            }
            AcceptedOrder::EmptyRelease => Err(UnconfirmedOrder::NoMajority),
        }
    }

    fn has_quorum(&self, voters: GatewaySet) -> bool {
        self.fresh_report
            .is_some_and(|report| report.gateways.is_majority_of(voters))
    }

    /// Two components can each have a majority of different sets, so a client that has missed a revision
    /// must not choose the set by accident.
    pub fn check_gateways(&self, gateways: GatewaySet, is_override: bool) -> Result<(), Refusal> {
        let (mask, members) = (gateways.0, self.parameters.gateways.0);
        if mask == members || (is_override && mask & !members == 0) {
            return Ok(());
        }
        let message = format!(
            "gateway_mask is {mask}, expected the manifest's {members}, or a subset of it with overrides_gateways"
        );
        Err(Refusal::new(RefusalCode::StaleGateways, message))
    }

    /// Adds what the client needs to judge `refusal` and to sign again.
    pub fn complete_refusal(&self, refusal: Refusal) -> Refusal {
        let report = self.fresh_report;
        Refusal {
            highest_sequence: Some(self.compute_highest_sequence()),
            ticket: self.build_ticket().map(Box::new),
            fleet_time_ms: Some(self.time.0),
            holds_command: Some(report.is_some_and(|report| report.holds_command)),
            manifest_revision: Some(self.parameters.revision),
            gateway_mask: Some(self.parameters.gateways.0),
            superseding_key: (self.find_superseding_key()).map(|key| hex::encode(key.0).into()),
            ..refusal
        }
    }

    fn find_superseding_key(&self) -> Option<SignerKey> {
        match self.stops.find_newest_stop() {
            Some(stop) => Some(stop.operator_key),
            None if self.stops.state.sequence == self.get_highest_rank() => self.stops.release_key,
            None => (self
                .newest
                .filter(|newest| newest.times.rank == self.setpoint_rank))
            .map(|newest| newest.setpoint.value.operator_key),
        }
    }

    /// Returns whether the setpoint with `times`, which the node took at `submitted_at`, has reached a
    /// component that may deliver it, or `None` while that is open. An earlier round proves nothing, because
    /// the links may have failed since.
    pub fn check_delivery(
        &self,
        node: &Node,
        times: SetpointTimes,
        submitted_at: Instant,
    ) -> Option<bool> {
        let report = self.fresh_report;
        if !report.is_some_and(|report| node.has_quorum(self.now, report.gateways)) {
            return Some(false);
        }
        // Gateways whose direct links have failed are still connected through the sites.
        let is_round_later = self
            .round_age
            .is_some_and(|age| age < self.now - submitted_at);
        (is_round_later || node.has_quorum(self.now, node.list_setpoint_holders(times)))
            .then_some(true)
    }

    pub fn build_acknowledgement(&self, sequence: u64, voters: GatewaySet) -> Acknowledgement {
        Acknowledgement {
            gateway: self.id.to_string(),
            sequence,
            fleet_time_ms: self.time.0,
            ticket: self.build_ticket(),
            expires_in_ms: 0,
            unconfirmed_reason: None,
            manifest_revision: self.parameters.revision,
            operator_keys: (self.parameters.operator_keys.iter())
                .map(|key| hex::encode(key.0))
                .collect(),
            holds_command: self
                .fresh_report
                .is_some_and(|report| report.gateways.is_majority_of(voters)),
        }
    }
}

/// A rank that is ahead would outrank the commands that other clients give after it.
fn check_lead(rank: u64, time: MeshTime) -> Result<(), Refusal> {
    let lead_ms = MeshTime::from_rank(rank).0.saturating_sub(time.0);
    if lead_ms <= MAX_LEAD_MS {
        return Ok(());
    }
    let message =
        format!("sequence is {lead_ms} ms ahead of the time, expected at most {MAX_LEAD_MS}");
    Err(Refusal::new(RefusalCode::StaleTime, message))
}
