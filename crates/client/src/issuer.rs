//! Ranks and signs an operator's commands. It has no I/O, and keeps no file.
//!
//! A rank is the mesh time in microseconds at which the command was given, so commands have the
//! same order for all clients, whatever their clocks and however late they reach a gateway.

use super::ClientError;
use super::gateway_reports::{ClockSample, GatewayReport, GatewayReports};
use super::receipt::OperatorKeys;
use nexbridge_api::baseline::BaselineRequest;
use nexbridge_api::{
    Acknowledgement, AnchorRequest, HandBackRequest, OperatorRequest, Refusal, RefusalCode,
    ReleaseRequest, SetpointRequest, Status, StopRequest, Ticket,
};
use nexbridge_commands::{
    AnchorOrder, CONCURRENCY_WINDOW_MS, HandBack, OrderId, Release, StopOrder,
};
use nexbridge_types::baseline::BaselineOrder;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, MeshTime, Power, SecretKey, Setpoint, Signed,
};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug)]
pub(super) enum Command {
    Setpoint {
        power: Power,
        expires_at: Instant,
    },
    Stop,
    Release,
    HandBack,
    /// The issuer sets its `fleet_id`, `sequence` and `operator_key`.
    Baseline(Arc<BaselineOrder>),
    /// `fleet_time` is the UTC at which the command was given.
    SetTime {
        fleet_time: FleetTime,
    },
}

#[derive(Clone)]
pub(super) struct SignedRequest {
    pub path: &'static str,
    pub body: Vec<u8>,
    pub sequence: u64,
    pub gateways: GatewaySet,
    /// By then, the mesh time has reached a setpoint's `issued_at_ms`.
    pub issued_by: Instant,
}

/// What another attempt needs in order to overcome a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Correction {
    /// A rank of the current era above this one.
    Outrank(u64),
    /// Exactly this rank, with which a plain setpoint takes over from the offsets.
    Resume(u64),
    WaitForRate,
    /// The issuer has corrected its clock or its gateways.
    SignAgain,
}

pub(super) struct Issuer {
    secret: SecretKey,
    operator_key: SignerKey,
    fleet_id: [u8; 16],
    pub reports: GatewayReports,
    pub operator_keys: OperatorKeys,
    /// The operator's choice in place of the manifest's gateways.
    pub named_gateways: Option<GatewaySet>,
    /// See [`Setpoint::is_remote`].
    pub is_remote: bool,
    /// Of this client's newest command.
    own_rank: u64,
    /// The number of commands that this client has issued. Renewals do not count.
    pub command_count: u64,
    /// The holds of the plain setpoints with a lower number have ended.
    pub oldest_plain_hold: u64,
    /// The same for the offsets.
    pub oldest_offset_hold: u64,
}

impl Issuer {
    pub fn new(secret: SecretKey, parameters: &FleetParameters, gateway_count: usize) -> Self {
        Self {
            operator_key: secret.derive_public_keys().signing,
            secret,
            fleet_id: parameters.fleet_id,
            reports: GatewayReports::new(gateway_count, parameters.gateways),
            operator_keys: OperatorKeys::default(),
            named_gateways: None,
            is_remote: false,
            own_rank: 0,
            command_count: 0,
            oldest_plain_hold: 0,
            oldest_offset_hold: 0,
        }
    }

    fn get_gateways(&self) -> GatewaySet {
        let members = self.reports.manifest_gateways;
        GatewaySet(members.0 & self.named_gateways.unwrap_or(members).0)
    }

    /// Returns the rank of this client's newest command, which no gateway has acknowledged, and whose last attempt had
    /// `previous_rank`. A ticket only bounds `given_at` from below, so the command passes those that are concurrent.
    pub fn compute_rank(
        &self,
        now: Instant,
        clock: ClockSample,
        given_at: Instant,
        previous_rank: u64,
        random_number: u64,
    ) -> u64 {
        let mut rank = clock.compute_min_rank(given_at);
        let window_end = rank.saturating_add(MeshTime(CONCURRENCY_WINDOW_MS).to_rank());
        if clock.is_in_era(self.own_rank) {
            rank = rank.max(self.own_rank + u64::from(self.own_rank != previous_rank));
        }
        // A later reply may report a newer command, whose slow connection has lowered its rank into the window.
        let deadline = given_at + Duration::from_millis(CONCURRENCY_WINDOW_MS);
        match self.reports.find_highest_rank(now, window_end, deadline) {
            // The step clears the renewals of a client that signs fleet times, and its random part separates two clients.
            Some(other) if other >= rank && other != previous_rank => {
                other + MeshTime::RANKS_PER_MS + random_number % MeshTime::RANKS_PER_MS
            }
            _ => rank,
        }
    }

    /// Whether a later command of this client has ended the hold of the setpoint with `number`.
    pub fn has_ended_hold(&self, number: u64, is_offset: bool) -> bool {
        number < self.oldest_plain_hold || (is_offset && number < self.oldest_offset_hold)
    }

    pub fn record_own_rank(&mut self, rank: u64) {
        self.own_rank = rank;
    }

    /// Its times are lower bounds, so it ends no later than `expires_at`.
    pub fn sign_setpoint(
        &self,
        now: Instant,
        clock: ClockSample,
        (power, expires_at): (Power, Instant),
        is_offset: bool,
        rank: u64,
    ) -> SignedRequest {
        let setpoint = Setpoint {
            fleet_id: self.fleet_id,
            sequence: rank,
            power,
            issued_at_ms: MeshTime::from_rank(clock.compute_min_rank(now)).0,
            lifetime_ms: (expires_at - now)
                .as_millis()
                .try_into()
                .unwrap_or(u32::MAX),
            gateways: self.get_gateways(),
            operator_key: self.operator_key,
            is_remote: self.is_remote,
            is_offset,
        };
        let request = SetpointRequest {
            overrides_gateways: self.named_gateways.is_some(),
            ..SetpointRequest::from(&Signed::new(setpoint, &self.secret))
        };
        SignedRequest {
            issued_by: now,
            ..self.encode_request(rank, &request)
        }
    }

    pub fn sign_hand_back(&self, rank: u64) -> SignedRequest {
        let order = HandBack {
            fleet_id: self.fleet_id,
            sequence: rank,
            operator_key: self.operator_key,
        };
        self.sign_request::<HandBackRequest>(rank, order)
    }

    pub fn sign_baseline(&self, order: &BaselineOrder, rank: u64) -> SignedRequest {
        let order = BaselineOrder {
            fleet_id: self.fleet_id,
            sequence: rank.max(order.replaced_sequence.saturating_add(1)),
            operator_key: self.operator_key,
            ..order.clone()
        };
        self.sign_request::<BaselineRequest>(order.sequence, order)
    }

    pub fn sign_anchor(&self, mesh_time: MeshTime, fleet_time: FleetTime) -> SignedRequest {
        let order = AnchorOrder {
            fleet_id: self.fleet_id,
            mesh_time,
            fleet_time,
            operator_key: self.operator_key,
        };
        self.sign_request::<AnchorRequest>(mesh_time.to_rank(), order)
    }

    pub fn sign_stop(&self, nonce: u64, wall_time: FleetTime) -> SignedRequest {
        let stop = StopOrder {
            fleet_id: self.fleet_id,
            sequence: nonce,
            is_stopped: true,
            issued_at: wall_time,
            operator_key: self.operator_key,
        };
        self.sign_request::<StopRequest>(nonce, stop)
    }

    pub fn sign_release(&mut self, sequence: u64, stop_ids: Vec<OrderId>) -> SignedRequest {
        self.own_rank = self.own_rank.max(sequence);
        let release = Release {
            fleet_id: self.fleet_id,
            sequence,
            stop_ids,
            operator_key: self.operator_key,
        };
        self.sign_request::<ReleaseRequest>(sequence, release)
    }

    fn sign_request<R: OperatorRequest>(&self, sequence: u64, order: R::Order) -> SignedRequest {
        self.encode_request(sequence, &R::from(&Signed::new(order, &self.secret)))
    }

    fn encode_request<R: OperatorRequest>(&self, sequence: u64, request: &R) -> SignedRequest {
        SignedRequest {
            path: R::PATH,
            body: serde_json::to_vec(request).expect("a request has only numbers and strings"),
            sequence,
            gateways: self.get_gateways(),
            issued_by: Instant::default(),
        }
    }

    /// Learns from the reply to a status request that was in flight during `exchange`. Fails for the
    /// status of another fleet.
    pub fn handle_status(
        &mut self,
        gateway_index: usize,
        exchange: Range<Instant>,
        reply: Result<Status, ClientError>,
    ) -> Result<Status, ClientError> {
        let fleet_id = hex::encode(self.fleet_id);
        let check_fleet = |status: Status| {
            if status.fleet_id == fleet_id {
                return Ok(status);
            }
            let message = format!(
                "the gateway belongs to another fleet: its fleet_id is {}, expected {fleet_id}",
                status.fleet_id
            );
            Err(ClientError::Refused(Refusal::new(
                RefusalCode::Forbidden,
                message,
            )))
        };
        let status = (reply.and_then(check_fleet))
            .inspect_err(|_| self.reports.handle_failure(gateway_index))?;
        let manifest =
            (status.gateway_mask).map(|mask| (status.manifest_revision, GatewaySet(mask)));
        self.record_ticket(
            gateway_index,
            &exchange,
            status.ticket,
            status.holds_command,
            manifest,
        );
        Ok(status)
    }

    /// Learns from the reply to `request`, which was in flight during `exchange`.
    pub fn handle_reply(
        &mut self,
        gateway_index: usize,
        exchange: Range<Instant>,
        request: &SignedRequest,
        reply: &Result<Acknowledgement, ClientError>,
    ) -> Option<Correction> {
        match reply {
            Ok(acknowledgement) => {
                let (ticket, holds_command) =
                    (acknowledgement.ticket, acknowledgement.holds_command);
                self.record_ticket(gateway_index, &exchange, ticket, holds_command, None);
                if acknowledgement.manifest_revision > self.operator_keys.revision {
                    self.operator_keys = OperatorKeys {
                        revision: acknowledgement.manifest_revision,
                        keys: acknowledgement.operator_keys.clone(),
                    };
                }
            }
            Err(ClientError::Refused(refusal)) if refusal.ticket.is_some() => {
                return self.handle_refusal(gateway_index, exchange, request, refusal);
            }
            Err(_) => self.reports.handle_failure(gateway_index),
        }
        None
    }

    fn handle_refusal(
        &mut self,
        gateway_index: usize,
        exchange: Range<Instant>,
        request: &SignedRequest,
        refusal: &Refusal,
    ) -> Option<Correction> {
        let (ticket, holds_command) = (
            **refusal.ticket.as_ref()?,
            refusal.holds_command != Some(false),
        );
        let manifest = (refusal.manifest_revision).zip(refusal.gateway_mask.map(GatewaySet));
        self.record_ticket(
            gateway_index,
            &exchange,
            Some(ticket),
            holds_command,
            manifest,
        );
        // The majority could refuse what satisfies a gateway that is cut off from it.
        if !holds_command && self.reports.has_majority(exchange.end) {
            return None;
        }
        match refusal.code {
            RefusalCode::Interrupted if refusal.may_resume => {
                Some(Correction::Resume(ticket.highest_rank.saturating_add(1)))
            }
            RefusalCode::StaleSequence | RefusalCode::Interrupted => {
                Some(Correction::Outrank(ticket.highest_rank))
            }
            RefusalCode::RateLimited => Some(Correction::WaitForRate),
            RefusalCode::StaleGateways if self.get_gateways() != request.gateways => {
                Some(Correction::SignAgain)
            }
            RefusalCode::StaleTime => {
                self.reports.discard_other_reports(gateway_index);
                Some(Correction::SignAgain)
            }
            _ => None,
        }
    }

    fn record_ticket(
        &mut self,
        gateway_index: usize,
        exchange: &Range<Instant>,
        ticket: Option<Ticket>,
        holds_command: bool,
        manifest: Option<(u64, GatewaySet)>,
    ) {
        let Some(ticket) = ticket else {
            return self.reports.handle_failure(gateway_index);
        };
        let report = GatewayReport {
            clock: ClockSample::new(ticket, exchange),
            holds_command,
            manifest,
        };
        self.reports.insert_report(gateway_index, report);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest};

    /// A setpoint is given at 10 s of mesh time. Returns whether it outranks the command of `other_ms`, which a status
    /// reports whose request and reply each take `delay_ms`.
    fn is_outranked(other_ms: u64, delay_ms: u64) -> bool {
        let mut issuer = Issuer::new(OPERATOR_SECRET, &build_manifest(1).parameters, 1);
        let exchange = Instant(5_000_000)..Instant(5_000_000 + 2_000 * delay_ms);
        let ticket = Ticket {
            mesh_time_ms: 10_000 + delay_ms,
            highest_rank: other_ms * 1_000,
        };
        issuer.record_ticket(0, &exchange, Some(ticket), true, None);
        let clock = ClockSample::new(ticket, &exchange);
        issuer.compute_rank(exchange.end, clock, exchange.start, 0, 0) > ticket.highest_rank
    }

    #[test]
    fn setpoint_outranks_a_concurrent_command_but_no_later_one() {
        assert!(is_outranked(9_990, 50));
        assert!(is_outranked(10_100, 0));
        assert!(!is_outranked(10_200, 0));
        assert!(!is_outranked(10_500, 600));
    }

    /// A known issue: the reply looks the same if all of its round trip was the request's, and the other command is newer.
    #[test]
    #[should_panic(expected = "the older command has superseded it")]
    fn setpoint_over_a_slow_connection_outranks_an_older_one() {
        assert!(
            is_outranked(9_750, 600),
            "the older command has superseded it"
        );
    }
}
