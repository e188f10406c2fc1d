//! Everything that decides an operator's request, from its JSON body to the gateway's answer.
//!
//! Verification needs no state, and keeps forgeries away from the node's thread, the rate limit and the
//! command log. Only a verified request can be submitted.

use super::FleetView;
use nexbridge_api::baseline::BaselineRequest;
use nexbridge_api::{
    Acknowledgement, AnchorRequest, HandBackRequest, LimitReleaseRequest, LimitRequest,
    OperatorRequest, Refusal, RefusalCode, ReleaseRequest, SetpointRequest, StopRequest,
};
use nexbridge_commands::{
    AcceptedOrder, AnchorOrder, BaselineService, HandBack, LimitOrder, LimitRelease,
    MAX_LIMIT_COUNT, MAX_STOP_COUNT, OrderId, Release, StopOrder, StopService, UnconfirmedOrder,
    check_baseline_ranges,
};
use nexbridge_protocol::Node;
use nexbridge_types::baseline::BaselineOrder;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    FleetParameters, FleetTime, Instant, Power, Setpoint, SetpointTimes, Signed,
};
use std::time::Duration;

/// How long the answer to a setpoint waits for a gateway majority. It leaves 1 s of the client's timeout to
/// the network.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The same for any other command, which leaves 0.5 s.
const ORDER_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

enum Command {
    Setpoint {
        signed: Signed<Setpoint>,
        overrides_gateways: bool,
    },
    Baseline(Signed<BaselineOrder>),
    Anchor(AnchorOrder),
    HandBack(HandBack),
    Stop(Signed<StopOrder>),
    Release(Signed<Release>),
    Limit(Signed<LimitOrder>),
    LimitRelease(Signed<LimitRelease>),
}

/// What the command log records of a request.
#[derive(Clone, Copy)]
pub struct RequestSummary {
    pub kind: &'static str,
    pub sequence: u64,
    pub power: Option<Power>,
    pub operator_key: SignerKey,
}

impl Command {
    fn check_ranges(&self) -> Result<(), Refusal> {
        let message = match self {
            Self::Stop(stop) if !stop.value.is_stopped => {
                "is_stopped is false; a release names its stops, and is posted to /v1/stop/release"
                    .into()
            }
            Self::Release(release) if release.value.stop_ids.len() > MAX_STOP_COUNT => {
                let stop_count = release.value.stop_ids.len();
                format!("stop_ids has {stop_count} items, expected at most {MAX_STOP_COUNT}")
            }
            Self::Baseline(order) => return check_baseline_ranges(&order.value),
            Self::Limit(order) => return order.value.check_ranges(),
            Self::LimitRelease(release)
                if !(1..=MAX_LIMIT_COUNT).contains(&release.value.limit_ids.len()) =>
            {
                let limit_count = release.value.limit_ids.len();
                format!("limit_ids has {limit_count} items, expected 1 to {MAX_LIMIT_COUNT}")
            }
            _ => return Ok(()),
        };
        Err(Refusal::new(RefusalCode::InvalidRequest, message))
    }

    fn build_summary(&self, operator_key: SignerKey) -> RequestSummary {
        let (kind, sequence, power) = match self {
            Self::Setpoint { signed, .. } => {
                let kind = if signed.value.is_offset {
                    "offset"
                } else {
                    "setpoint"
                };
                (kind, signed.value.sequence, Some(signed.value.power))
            }
            Self::Baseline(order) => ("baseline", order.value.sequence, None),
            Self::Anchor(order) => ("set_time", order.mesh_time.to_rank(), None),
            Self::HandBack(order) => ("hand_back", order.sequence, None),
            Self::Stop(stop) => ("stop", stop.value.sequence, None),
            Self::Release(release) => ("release", release.value.sequence, None),
            Self::Limit(order) => ("limit", order.value.nonce, Some(order.value.limit.power)),
            Self::LimitRelease(release) => {
                let id = OrderId::from_order(&release.value);
                ("limit_release", id.to_number(), None)
            }
        };
        RequestSummary {
            kind,
            sequence,
            power,
            operator_key,
        }
    }
}

pub struct VerifiedRequest {
    command: Command,
    pub summary: RequestSummary,
}

impl VerifiedRequest {
    pub fn get_max_body_length(path: &str) -> usize {
        match path {
            // It leaves room for the most ids, each on an indented line.
            ReleaseRequest::PATH | LimitReleaseRequest::PATH => 16_384,
            BaselineRequest::PATH => 512 << 10,
            _ => 4_096,
        }
    }

    /// # Panics
    /// If `path` is no [`OperatorRequest::PATH`].
    pub fn parse(path: &str, body: &[u8], parameters: &FleetParameters) -> Result<Self, Refusal> {
        let body = Body(body, parameters);
        match path {
            SetpointRequest::PATH => {
                body.verify_request(|request: &SetpointRequest, signed| Command::Setpoint {
                    signed,
                    overrides_gateways: request.overrides_gateways,
                })
            }
            BaselineRequest::PATH => {
                body.verify_request(|_: &BaselineRequest, order| Command::Baseline(order))
            }
            AnchorRequest::PATH => {
                body.verify_request(|_: &AnchorRequest, order| Command::Anchor(order.value))
            }
            HandBackRequest::PATH => {
                body.verify_request(|_: &HandBackRequest, order| Command::HandBack(order.value))
            }
            StopRequest::PATH => body.verify_request(|_: &StopRequest, stop| Command::Stop(stop)),
            ReleaseRequest::PATH => {
                body.verify_request(|_: &ReleaseRequest, order| Command::Release(order))
            }
            LimitRequest::PATH => {
                body.verify_request(|_: &LimitRequest, order| Command::Limit(order))
            }
            LimitReleaseRequest::PATH => {
                body.verify_request(|_: &LimitReleaseRequest, order| Command::LimitRelease(order))
            }
            _ => panic!("{path} is the path of no command"),
        }
    }
}

/// A request's JSON, and the parameters against which it is verified.
struct Body<'a>(&'a [u8], &'a FleetParameters);

impl Body<'_> {
    fn verify_request<R: OperatorRequest + Clone>(
        self,
        build_command: impl FnOnce(&R, Signed<R::Order>) -> Command,
    ) -> Result<VerifiedRequest, Refusal> {
        let Self(json, parameters) = self;
        let request: R = serde_json::from_slice(json).map_err(|error| {
            let message = format!("invalid JSON body: {error}");
            Refusal::new(RefusalCode::InvalidRequest, message)
        })?;
        let (fleet_id, key) = request.get_signer();
        let signed: Signed<R::Order> = request.clone().into();
        let is_known = parameters.fleet_id == fleet_id && parameters.operator_keys.contains(&key);
        let is_signed = is_known && signed.is_signed_by(&key);
        let command = build_command(&request, signed);
        command.check_ranges()?;
        let message = if !is_known {
            "fleet_id or operator_key is not in this gateway's manifest"
        } else if !is_signed {
            "the signature does not match operator_key"
        } else {
            let summary = command.build_summary(key);
            return Ok(VerifiedRequest { command, summary });
        };
        Err(Refusal::new(RefusalCode::Forbidden, message))
    }
}

/// What the mesh has yet to confirm.
#[derive(Clone, Copy)]
enum Delivery {
    Setpoint(SetpointTimes),
    Order(AcceptedOrder),
    /// With its sequence.
    Baseline(OrderId),
}

/// The services of the gateway's node that replicate orders.
pub struct OrderServices<'a> {
    pub stops: &'a mut StopService,
    pub baseline: &'a mut BaselineService,
}

#[derive(Clone)]
pub struct Answer {
    /// It claims no delivery unless `is_final`.
    pub acknowledgement: Acknowledgement,
    pub is_final: bool,
}

/// An accepted request, whose answer [`FleetView::poll_answer`] completes.
pub struct PendingAnswer {
    /// `None` if the answer is final.
    delivery: Option<Delivery>,
    accepted_at: Instant,
    /// As of `accepted_at`.
    pub answer: Answer,
}

impl PendingAnswer {
    pub fn get_timeout(&self) -> Duration {
        match self.delivery {
            Some(Delivery::Setpoint(_)) => DELIVERY_TIMEOUT,
            _ => ORDER_CONFIRMATION_TIMEOUT,
        }
    }

    /// Up to 150 setpoints wait at once, and each poll runs on the node's thread.
    pub fn get_max_poll_period(&self) -> Duration {
        match self.delivery {
            Some(Delivery::Setpoint(_)) => Duration::from_millis(100),
            _ => Duration::from_millis(5),
        }
    }
}

impl FleetView {
    /// Gives the command to `node` or `services`, unless a check refuses it.
    pub fn handle_request(
        &mut self,
        now: Instant,
        node: &mut Node,
        wall_time: FleetTime,
        mut services: OrderServices,
        request: VerifiedRequest,
    ) -> Result<PendingAnswer, Refusal> {
        let outcome = match request.command {
            Command::Setpoint {
                signed,
                overrides_gateways,
            } => (self.submit_setpoint(now, node, wall_time, signed, overrides_gateways))
                .map(|(times, acknowledgement)| (Some(Delivery::Setpoint(times)), acknowledgement)),
            command => {
                self.synchronize_node(now, node, wall_time);
                let acknowledgement = (self.build_submission_context(now))
                    .build_acknowledgement(request.summary.sequence, self.parameters.gateways);
                (self.submit_order(now, node, &mut services, command))
                    .map(|delivery| (delivery, acknowledgement))
            }
        };
        let (delivery, mut acknowledgement) = outcome
            .map_err(|refusal| self.build_submission_context(now).complete_refusal(refusal))?;
        if let Some(Delivery::Order(_)) = delivery {
            self.set_stops(now, services.stops.get_summary());
        }
        let is_final = match delivery {
            Some(Delivery::Setpoint(_)) => !acknowledgement.holds_command,
            other => other.is_none(),
        };
        acknowledgement.holds_command &= is_final;
        Ok(PendingAnswer {
            delivery: delivery.filter(|_| !is_final),
            accepted_at: now,
            answer: Answer {
                acknowledgement,
                is_final,
            },
        })
    }

    /// Returns `None` for a setting, which only the gateways keep, and their announcements put into effect.
    fn submit_order(
        &self,
        now: Instant,
        node: &mut Node,
        OrderServices { stops, baseline }: &mut OrderServices,
        command: Command,
    ) -> Result<Option<Delivery>, Refusal> {
        let context = self.build_submission_context(now);
        let order = match command {
            Command::Setpoint { .. } => unreachable!("a setpoint is no order"),
            Command::Baseline(order) => {
                context.check_baseline(&order.value, &baseline.get_held())?;
                return Ok(Some(Delivery::Baseline(baseline.submit_order(now, order))));
            }
            Command::Anchor(order) => {
                context.check_anchor(&order)?;
                node.set_anchor(order.mesh_time, order.fleet_time);
                return Ok(None);
            }
            Command::HandBack(order) => {
                context.check_hand_back(&order)?;
                if !node.hand_back_control(order.sequence) {
                    let message = "a later manual setpoint has taken control";
                    return Err(Refusal::new(RefusalCode::StaleSequence, message));
                }
                return Ok(None);
            }
            Command::Stop(stop) => {
                context.check_stop(&stop.value)?;
                AcceptedOrder::Stop(stops.submit_stop(now, context.time, stop))
            }
            Command::Release(release) if release.value.stop_ids.is_empty() => {
                AcceptedOrder::EmptyRelease
            }
            Command::Release(release) => {
                context.check_release(&release.value)?;
                AcceptedOrder::Release(stops.submit_release(now, release))
            }
            Command::Limit(order) => {
                context.check_limit(&order.value)?;
                self.check_limited_zone(&order.value.limit)?;
                AcceptedOrder::Limit(stops.submit_limit(now, context.time, order))
            }
            Command::LimitRelease(release) => {
                AcceptedOrder::LimitRelease(stops.submit_limit_release(now, release))
            }
        };
        Ok(Some(Delivery::Order(order)))
    }

    /// The answer is final once its delivery is decided, or its timeout has passed.
    pub fn poll_answer(
        &self,
        now: Instant,
        node: &Node,
        services: OrderServices,
        pending: &PendingAnswer,
    ) -> Answer {
        let context = self.build_submission_context(now);
        let is_late = now - pending.accepted_at >= pending.get_timeout();
        let mut acknowledgement = pending.answer.acknowledgement.clone();
        let mut confirm_order = |outcome: Result<(), UnconfirmedOrder>| {
            acknowledgement.holds_command = outcome.is_ok();
            acknowledgement.unconfirmed_reason = outcome.as_ref().err().map(ToString::to_string);
            outcome.err().is_none_or(|error| error.is_final())
        };
        let is_decided = match pending.delivery {
            None => true,
            Some(Delivery::Order(order)) => {
                confirm_order(context.check_order_delivery(services.stops, order))
            }
            Some(Delivery::Baseline(id)) => confirm_order(services.baseline.check_delivery(id)),
            Some(Delivery::Setpoint(times)) => {
                let is_delivered = context.check_delivery(node, times, pending.accepted_at);
                acknowledgement.holds_command = !is_late && is_delivered == Some(true);
                is_delivered.is_some()
            }
        };
        Answer {
            acknowledgement,
            is_final: is_decided || is_late,
        }
    }
}
