//! What an operator's request must satisfy beyond its signed fields' validity, and what the answer may claim.

use crate::{
    Acknowledgement, Admission, LimitOrder, MAX_LIMIT_COUNT, MAX_STOP_COUNT, OrderId, Refusal,
    RefusalCode, Release, SEQUENCE_STRIDE, StopOrder, StopService, StopSummary, UnconfirmedOrder,
    compute_max_sequence,
};
use nexbridge_protocol::Node;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, NodeId, RoundReport, Setpoint,
};
use std::time::Duration;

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
    pub id: NodeId,
    pub parameters: &'a FleetParameters,
    pub admission: &'a Admission,
    pub stops: &'a StopSummary,
    /// Whether `time` can number a release: most sites have used it, or the gateway holds the command.
    pub has_fleet_time: bool,
    /// The newest round, while its figures are fresh.
    pub fresh_report: Option<&'a RoundReport>,
    /// The time since the newest round started.
    pub round_age: Option<Duration>,
}

impl SubmissionContext<'_> {
    /// The checks on a setpoint that precede [`Admission::admit_setpoint`]. `is_override` is the request's
    /// `overrides_gateways`.
    pub fn check_setpoint(
        &self,
        node: &Node,
        setpoint: &Setpoint,
        is_override: bool,
    ) -> Result<(), Refusal> {
        self.check_gateways(setpoint.gateways, is_override)?;
        self.check_sequence_lead(setpoint.sequence)?;
        self.check_setpoint_clock(node, setpoint.gateways)?;
        self.check_setpoint_order(setpoint.sequence, setpoint.gateways)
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

    /// Only a sequence from the fleet time voids the earlier setpoints that no gateway has seen yet, and no later ones.
    pub fn check_release(&self, release: &Release) -> Result<(), Refusal> {
        if !self.has_fleet_time {
            let message = "a release needs the fleet time, and this gateway reaches neither a gateway majority nor most sites since its machine started";
            return Err(Refusal::new(RefusalCode::Unavailable, message));
        }
        self.check_sequence_lead(release.sequence)?;
        self.admission.admit_release(release.sequence)
    }

    /// A limit that has ended is a mistake of its sender, who would otherwise rely on it.
    pub fn check_limit(&self, order: &LimitOrder) -> Result<(), Refusal> {
        if order
            .limit
            .has_ended(self.has_fleet_time.then_some(self.time))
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

    pub fn check_sequence_lead(&self, sequence: u64) -> Result<(), Refusal> {
        let highest_sequence = self.admission.get_highest_sequence();
        let max_sequence = compute_max_sequence(self.time, highest_sequence);
        if sequence <= max_sequence {
            return Ok(());
        }
        let message = format!(
            "sequence is {sequence}, expected the fleet time in microseconds and at most {max_sequence}"
        );
        Err(Refusal::new(RefusalCode::StaleTime, message))
    }

    /// A setpoint that is numbered by a wrong clock would outrank later ones once the links return.
    pub fn check_setpoint_clock(&self, node: &Node, voters: GatewaySet) -> Result<(), Refusal> {
        if node.has_established_time() || self.has_quorum(voters) {
            return Ok(());
        }
        let message = "a setpoint needs the fleet time, and this gateway reaches neither a gateway majority nor most sites since its machine started";
        Err(Refusal::new(RefusalCode::Unavailable, message))
    }

    /// While sequences are ahead, they count commands instead of time. Those that a gateway accepts without its
    /// quorum would outrank later ones once the links return. A renewal adds too little for that.
    pub fn check_setpoint_order(&self, sequence: u64, voters: GatewaySet) -> Result<(), Refusal> {
        let highest_sequence = self.admission.get_highest_sequence();
        if highest_sequence <= compute_max_sequence(self.time, 0)
            || sequence.saturating_sub(highest_sequence) < SEQUENCE_STRIDE / 2
            || self.admission.stop.is_stopped
            || self.has_quorum(voters)
        {
            return Ok(());
        }
        let message = "a new setpoint needs a gateway majority while sequences are ahead of the fleet time, and this gateway reaches none";
        Err(Refusal::new(RefusalCode::Unavailable, message))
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
            highest_sequence: Some(self.admission.get_highest_sequence()),
            highest_sequence_time_ms: (self.admission.get_highest_sequence_time())
                .map(|time| time.0),
            fleet_time_ms: refusal.fleet_time_ms.or(Some(self.time.0)),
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
            None if self.stops.state.sequence == self.admission.get_highest_sequence() => {
                self.stops.release_key
            }
            None => self.admission.watermark?.get_operator_key(),
        }
    }

    /// Returns whether the setpoint with `sequence`, which the node took at `submitted_at`, has reached a
    /// component that may deliver it, or `None` while that is open. An earlier round proves nothing, because
    /// the links may have failed since.
    pub fn check_delivery(
        &self,
        node: &Node,
        sequence: u64,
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
        (is_round_later || node.has_quorum(self.now, node.list_setpoint_holders(sequence)))
            .then_some(true)
    }

    pub fn build_acknowledgement(&self, sequence: u64, voters: GatewaySet) -> Acknowledgement {
        Acknowledgement {
            gateway: self.id.to_string(),
            sequence,
            fleet_time_ms: self.time.0,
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
