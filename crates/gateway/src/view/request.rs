//! Everything that decides an operator's request, from its JSON fields to the gateway's answer.
//!
//! Verification needs no state, and keeps forgeries away from the node's thread, the rate limit and the
//! command log. Only a verified request can be submitted.

use super::FleetView;
use nexbridge_api::{
    Acknowledgement, AnchorRequest, HandBackRequest, LimitReleaseRequest, LimitRequest, Refusal,
    RefusalCode, ReleaseRequest, SetpointRequest, StopRequest,
};
use nexbridge_commands::{
    AcceptedOrder, AnchorOrder, HandBack, LimitOrder, LimitRelease, MAX_LIMIT_COUNT,
    MAX_STOP_COUNT, OrderId, Release, StopOrder, StopService,
};
use nexbridge_protocol::Node;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{
    FleetParameters, FleetTime, Instant, Power, Setpoint, SetpointTimes, Signed,
};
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
}

impl VerifiedSetpoint {
    pub fn new(request: SetpointRequest, parameters: &FleetParameters) -> Result<Self, Refusal> {
        let overrides_gateways = request.overrides_gateways;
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
        })
    }

    pub fn get_setpoint(&self) -> &Setpoint {
        &self.signed.value
    }
}

enum Setting {
    Anchor(AnchorOrder),
    HandBack(HandBack),
}

/// A request that only the gateways keep, and that their announcements put into effect.
pub struct VerifiedSetting(Setting);

impl VerifiedSetting {
    pub fn from_anchor(
        request: AnchorRequest,
        parameters: &FleetParameters,
    ) -> Result<Self, Refusal> {
        let signed = Signed::<AnchorOrder>::from(request);
        verify_command(
            parameters,
            &signed,
            signed.value.fleet_id,
            signed.value.operator_key,
        )?;
        Ok(Self(Setting::Anchor(signed.value)))
    }

    pub fn from_hand_back(
        request: HandBackRequest,
        parameters: &FleetParameters,
    ) -> Result<Self, Refusal> {
        let signed = Signed::<HandBack>::from(request);
        verify_command(
            parameters,
            &signed,
            signed.value.fleet_id,
            signed.value.operator_key,
        )?;
        Ok(Self(Setting::HandBack(signed.value)))
    }

    /// Returns its kind, its rank and its key, for the command log.
    pub fn describe_request(&self) -> (&'static str, u64, SignerKey) {
        match &self.0 {
            Setting::Anchor(order) => ("set_time", order.mesh_time.to_rank(), order.operator_key),
            Setting::HandBack(order) => ("hand_back", order.sequence, order.operator_key),
        }
    }
}

enum SignedOrder {
    Stop(Signed<StopOrder>),
    Release(Signed<Release>),
    Limit(Signed<LimitOrder>),
    LimitRelease(Signed<LimitRelease>),
}

pub struct VerifiedOrder(SignedOrder);

impl VerifiedOrder {
    pub fn from_stop(request: StopRequest, parameters: &FleetParameters) -> Result<Self, Refusal> {
        if !request.is_stopped {
            let message =
                "is_stopped is false; a release names its stops, and is posted to /v1/stop/release";
            return Err(Refusal::new(RefusalCode::InvalidRequest, message));
        }
        let signed = Signed::<StopOrder>::from(request);
        verify_command(
            parameters,
            &signed,
            signed.value.fleet_id,
            signed.value.operator_key,
        )?;
        Ok(Self(SignedOrder::Stop(signed)))
    }

    pub fn from_release(
        request: ReleaseRequest,
        parameters: &FleetParameters,
    ) -> Result<Self, Refusal> {
        let stop_count = request.stop_ids.len();
        if stop_count > MAX_STOP_COUNT {
            let message =
                format!("stop_ids has {stop_count} items, expected at most {MAX_STOP_COUNT}");
            return Err(Refusal::new(RefusalCode::InvalidRequest, message));
        }
        let signed = Signed::<Release>::from(request);
        verify_command(
            parameters,
            &signed,
            signed.value.fleet_id,
            signed.value.operator_key,
        )?;
        Ok(Self(SignedOrder::Release(signed)))
    }

    pub fn from_limit(
        request: LimitRequest,
        parameters: &FleetParameters,
    ) -> Result<Self, Refusal> {
        let signed = Signed::<LimitOrder>::from(request);
        let order = &signed.value;
        order.check_ranges()?;
        verify_command(parameters, &signed, order.fleet_id, order.operator_key)?;
        Ok(Self(SignedOrder::Limit(signed)))
    }

    pub fn from_limit_release(
        request: LimitReleaseRequest,
        parameters: &FleetParameters,
    ) -> Result<Self, Refusal> {
        let limit_count = request.limit_ids.len();
        if !(1..=MAX_LIMIT_COUNT).contains(&limit_count) {
            let message =
                format!("limit_ids has {limit_count} items, expected 1 to {MAX_LIMIT_COUNT}");
            return Err(Refusal::new(RefusalCode::InvalidRequest, message));
        }
        let signed = Signed::<LimitRelease>::from(request);
        let release = &signed.value;
        verify_command(parameters, &signed, release.fleet_id, release.operator_key)?;
        Ok(Self(SignedOrder::LimitRelease(signed)))
    }

    /// Returns its kind in the command log, and the power of a limit.
    pub fn describe_order(&self) -> (&'static str, Option<Power>) {
        match &self.0 {
            SignedOrder::Stop(_) => ("stop", None),
            SignedOrder::Release(_) => ("release", None),
            SignedOrder::Limit(order) => ("limit", Some(order.value.limit.power)),
            SignedOrder::LimitRelease(_) => ("limit_release", None),
        }
    }

    pub fn get_sequence(&self) -> u64 {
        match &self.0 {
            SignedOrder::Stop(stop) => stop.value.sequence,
            SignedOrder::Release(release) => release.value.sequence,
            SignedOrder::Limit(order) => order.value.nonce,
            SignedOrder::LimitRelease(release) => OrderId::from_order(&release.value).to_number(),
        }
    }

    pub fn get_operator_key(&self) -> SignerKey {
        match &self.0 {
            SignedOrder::Stop(stop) => stop.value.operator_key,
            SignedOrder::Release(release) => release.value.operator_key,
            SignedOrder::Limit(order) => order.value.operator_key,
            SignedOrder::LimitRelease(release) => release.value.operator_key,
        }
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
    ) -> Result<(SetpointTimes, Acknowledgement), Refusal> {
        self.submit_setpoint(
            now,
            node,
            wall_time,
            request.signed,
            request.overrides_gateways,
        )
        .map_err(|refusal| self.build_submission_context(now).complete_refusal(refusal))
    }

    /// The node passes the setting on to the other gateways.
    pub fn handle_setting_request(
        &mut self,
        now: Instant,
        node: &mut Node,
        wall_time: FleetTime,
        request: VerifiedSetting,
    ) -> Result<Acknowledgement, Refusal> {
        self.synchronize_node(now, node, wall_time);
        let (context, (_, rank, _)) = (
            self.build_submission_context(now),
            request.describe_request(),
        );
        let outcome = match request.0 {
            Setting::Anchor(order) => (context.check_anchor(&order))
                .map(|()| node.set_anchor(order.mesh_time, order.fleet_time)),
            Setting::HandBack(order) => context.check_hand_back(&order).and_then(|()| {
                let message = "a later manual setpoint has taken control";
                (node.hand_back_control(rank).then_some(()))
                    .ok_or_else(|| Refusal::new(RefusalCode::StaleSequence, message))
            }),
        };
        outcome.map_err(|refusal| context.complete_refusal(refusal))?;
        Ok(context.build_acknowledgement(rank, self.parameters.gateways))
    }

    /// Adds the order to `service`, unless a check refuses it. `SubmissionContext::check_order_delivery` completes
    /// the answer.
    pub fn handle_order_request(
        &mut self,
        now: Instant,
        node: &Node,
        wall_time: FleetTime,
        service: &mut StopService,
        request: VerifiedOrder,
    ) -> Result<(AcceptedOrder, Acknowledgement), Refusal> {
        self.synchronize_node(now, node, wall_time);
        let (context, sequence) = (self.build_submission_context(now), request.get_sequence());
        let outcome = match request.0 {
            SignedOrder::Stop(stop) => (context.check_stop(&stop.value))
                .map(|()| AcceptedOrder::Stop(service.submit_stop(now, context.time, stop))),
            SignedOrder::Release(release) if release.value.stop_ids.is_empty() => {
                Ok(AcceptedOrder::EmptyRelease)
            }
            SignedOrder::Release(release) => (context.check_release(&release.value))
                .map(|()| AcceptedOrder::Release(service.submit_release(now, release))),
            SignedOrder::Limit(order) => (context.check_limit(&order.value))
                .map(|()| AcceptedOrder::Limit(service.submit_limit(now, context.time, order))),
            SignedOrder::LimitRelease(release) => Ok(AcceptedOrder::LimitRelease(
                service.submit_limit_release(now, release),
            )),
        };
        let order = outcome.map_err(|refusal| context.complete_refusal(refusal))?;
        let acknowledgement = context.build_acknowledgement(sequence, self.parameters.gateways);
        self.set_stops(now, service.get_summary());
        Ok((order, acknowledgement))
    }
}
