//! Everything that decides an operator's request, from its JSON fields to the gateway's answer.
//!
//! Verification needs no state, and keeps forgeries away from the node's thread, the rate limit and the
//! command log. Only a verified request can be submitted.

use super::FleetView;
use nexbridge_api::{
    Acknowledgement, ConfirmationRequest, Refusal, RefusalCode, SetpointRequest, StopRequest,
};
use nexbridge_commands::{StopOrder, StopService};
use nexbridge_protocol::Node;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, FleetTime, Instant, Setpoint, Signed};
use std::time::Duration;

/// How long the answer to a setpoint waits for a gateway majority. It leaves 1 s of the client's timeout to
/// the network.
pub const DELIVERY_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The same for a stop or a release, which leaves 0.5 s.
pub const ORDER_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

fn verify_command<T: Signable>(
    parameters: &FleetParameters,
    signed: &Signed<T>,
    fleet_id: [u8; 16],
    key: SignerKey,
) -> Result<(), Refusal> {
    let message = if parameters.fleet_id != fleet_id || !parameters.operator_keys.contains(&key) {
        "fleet_id or operator_key is not in this gateway's manifest"
    } else if !signed.is_signed_by(&key) {
        "the signature does not match operator_key"
    } else {
        return Ok(());
    };
    Err(Refusal::new(RefusalCode::Forbidden, message))
}

pub struct VerifiedSetpoint {
    signed: Signed<Setpoint>,
    overrides_gateways: bool,
    given_at: Option<FleetTime>,
}

impl VerifiedSetpoint {
    pub fn new(request: SetpointRequest, parameters: &FleetParameters) -> Result<Self, Refusal> {
        let (overrides_gateways, given_at_ms) = (request.overrides_gateways, request.given_at_ms);
        let signed = Signed::<Setpoint>::from(request);
        let setpoint = &signed.value;
        verify_command(
            parameters,
            &signed,
            setpoint.fleet_id,
            setpoint.operator_key,
        )?;
        Ok(Self {
            signed,
            overrides_gateways,
            given_at: given_at_ms.map(FleetTime),
        })
    }

    pub fn get_setpoint(&self) -> &Setpoint {
        &self.signed.value
    }
}

pub struct VerifiedOrder {
    signed: Signed<StopOrder>,
    confirmation: Option<ConfirmationRequest>,
}

impl VerifiedOrder {
    pub fn new(request: StopRequest, parameters: &FleetParameters) -> Result<Self, Refusal> {
        let confirmation = request.confirmation;
        let signed = Signed::<StopOrder>::from(request);
        let order = &signed.value;
        verify_command(parameters, &signed, order.fleet_id, order.operator_key)?;
        if let Some(confirmation) = confirmation {
            let signed = confirmation.attach_order(order.clone());
            verify_command(parameters, &signed, order.fleet_id, order.operator_key)?;
        }
        Ok(Self {
            signed,
            confirmation,
        })
    }

    pub fn get_order(&self) -> &StopOrder {
        &self.signed.value
    }
}

impl FleetView {
    /// Gives the setpoint to the node, unless a check refuses it. `SubmissionContext::check_delivery` completes
    /// the answer.
    pub fn handle_setpoint_request(
        &mut self,
        now: Instant,
        node: &mut Node,
        wall_time: FleetTime,
        request: VerifiedSetpoint,
    ) -> Result<Acknowledgement, Refusal> {
        let sequence = request.signed.value.sequence;
        self.synchronize_node(now, node, wall_time);
        let acknowledgement = (self.build_submission_context(now))
            .check_setpoint(node, &request.signed.value, request.overrides_gateways)
            .and_then(|()| self.submit_setpoint(now, node, wall_time, request.signed))
            .map_err(|refusal| self.build_submission_context(now).complete_refusal(refusal))?;
        if let Some(given_at) = request.given_at {
            self.admission.backdate_command(sequence, given_at);
        }
        Ok(acknowledgement)
    }

    /// Adds the order to `stop`, unless a check refuses it. [`StopService::check_delivery`] completes the answer.
    pub fn handle_order_request(
        &mut self,
        now: Instant,
        node: &Node,
        wall_time: FleetTime,
        stop: &mut StopService,
        VerifiedOrder {
            signed,
            confirmation,
        }: VerifiedOrder,
    ) -> Result<Acknowledgement, Refusal> {
        let confirmed_at = confirmation.map(|confirmation| FleetTime(confirmation.gateway_time_ms));
        let uses_majority_time =
            confirmation.is_some_and(|confirmation| confirmation.uses_majority_time);
        let acknowledgement = self
            .admit_stop_order(now, node, wall_time, &signed.value, confirmed_at)
            .map_err(|refusal| self.build_submission_context(now).complete_refusal(refusal))?;
        let (is_stop, has_time) = (signed.value.state.is_stopped, node.has_established_time());
        if is_stop && !has_time && !uses_majority_time {
            stop.merge_undated_stop(signed);
        } else if !is_stop && !has_time && !acknowledgement.holds_command {
            stop.merge_undated_release(signed);
        } else {
            stop.merge_order(signed);
        }
        Ok(acknowledgement)
    }
}
