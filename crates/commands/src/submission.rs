//! What an operator's request must satisfy beyond its signed fields' validity, and what the answer may claim.

use crate::{
    Acknowledgement, Admission, MAX_COMMAND_AGE, Refusal, RefusalCode, SEQUENCE_STRIDE, StopOrder,
    compute_max_sequence,
};
use nexbridge_protocol::Node;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, NodeId, RoundReport, Setpoint,
};
use std::time::Duration;

/// The start of the year 2200. It bounds the date, and so the sequence, of a stop that no clock can check.
const MAX_STOP_TIME: FleetTime = FleetTime(7_258_118_400_000);

/// What a gateway knows at `now`, against which it judges a request.
pub struct SubmissionContext<'a> {
    /// On the node's clock.
    pub now: Instant,
    /// The gateway's fleet time at `now`.
    pub time: FleetTime,
    pub id: NodeId,
    pub parameters: &'a FleetParameters,
    pub admission: &'a Admission,
    pub stop_order: Option<&'a StopOrder>,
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

    /// For a setpoint or a release. A stop is accepted from any clock.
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

    /// Returns the time against which the `issued_at` of `order` is checked.
    pub fn select_reference_time(
        &self,
        node: &Node,
        order: &StopOrder,
        confirmed_at: Option<FleetTime>,
    ) -> Result<FleetTime, Refusal> {
        let (time, report) = (self.time, self.fresh_report);
        if node.has_established_time() || report.is_some_and(|report| report.holds_command) {
            return Ok(time);
        }
        if order.state.is_stopped {
            let max_age_ms = MAX_COMMAND_AGE.as_millis() as u64;
            let is_confirmed = confirmed_at.is_some_and(|at| at.0.abs_diff(time.0) <= max_age_ms);
            return Ok(if is_confirmed {
                order.issued_at.min(MAX_STOP_TIME)
            } else {
                time
            });
        }
        // With the date of its stop, a release ends no later stop, however wrong the clock is.
        let has_sites = report.is_some_and(|report| report.site_count > 0);
        self.admission.stopped_at.filter(|_| has_sites).ok_or_else(|| {
            let message = "this gateway has no fleet time since its machine started, and is not stopped or reaches no site";
            Refusal::new(RefusalCode::Unavailable, message)
        })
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
        let highest_sequence = self.admission.get_highest_sequence();
        match self.stop_order {
            Some(order) if order.state.is_stopped || order.state.sequence == highest_sequence => {
                Some(order.operator_key)
            }
            _ => self.admission.watermark?.get_operator_key(),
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
