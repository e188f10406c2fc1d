//! Numbers, dates and signs an operator's commands. It has no I/O, and keeps no file.
//!
//! A sequence is the fleet time in microseconds at which the command was given, so commands have the
//! same order for all clients, whatever their clocks and however late they reach a gateway.

use super::ClientError;
use super::gateway_reports::{ClockSample, GatewayReport, GatewayReports};
use super::receipt::OperatorKeys;
use nexbridge_api::{
    Acknowledgement, Refusal, RefusalCode, ReleaseRequest, SetpointRequest, Status, StopRequest,
};
use nexbridge_commands::StopOrder;
use nexbridge_commands::{CONCURRENCY_WINDOW_MS, SEQUENCE_STRIDE, compute_max_sequence};
use nexbridge_commands::{OrderId, Release};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, Power, SecretKey, Setpoint, Signed,
};
use std::ops::Range;

/// Each correction multiplies the stride by this, which outruns clients that keep issuing commands.
const STRIDE_GROWTH: u64 = 8;
/// Keeps a step near 1 s of fleet time, which the gateways accept.
const MAX_STRIDE_EXPONENT: u32 = 3;
pub(super) const CONCURRENCY_WINDOW_US: u64 = CONCURRENCY_WINDOW_MS * 1000;

#[derive(Clone, Copy, Debug)]
pub(super) enum Command {
    Setpoint { power: Power, expires_at: Instant },
    Stop,
    Release,
}

#[derive(Clone)]
pub(super) struct SignedRequest {
    pub path: &'static str,
    pub body: Vec<u8>,
    pub sequence: u64,
    pub gateways: GatewaySet,
    /// By then, the fleet's clock has reached a setpoint's `issued_at_ms`.
    pub issued_by: Instant,
}

/// What another attempt needs in order to overcome a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Correction {
    RaiseSequence,
    /// The sequence is too far ahead of the fleet's clock.
    ResetSequence,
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
    /// Of this client's newest command.
    own_sequence: u64,
    /// The highest that gateways have reported.
    reported_sequence: u64,
    /// When the command with that sequence was given.
    reported_given_at_us: Option<u64>,
    /// The number of commands that this client has issued. Renewals do not count.
    pub command_count: u64,
    /// The holds of the commands with a lower number have ended.
    pub oldest_held_command: u64,
}

/// Returns the lowest sequence of a command that follows the one with `sequence`. It loses to every other such
/// command, so it overrides none that the client has not heard of.
pub(super) fn compute_next_sequence(sequence: u64) -> u64 {
    sequence.saturating_add(SEQUENCE_STRIDE)
}

/// Returns a sequence above `sequence`, for a command that has lost against others `loss_count` times.
pub(super) fn advance_sequence(sequence: u64, loss_count: u32, random_number: u64) -> u64 {
    let stride = SEQUENCE_STRIDE * STRIDE_GROWTH.pow(loss_count.min(MAX_STRIDE_EXPONENT));
    // The random part separates two clients that correct at the same time.
    sequence.saturating_add(stride + random_number % stride)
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
            own_sequence: 0,
            reported_sequence: 0,
            reported_given_at_us: None,
            command_count: 0,
            oldest_held_command: 0,
        }
    }

    fn get_gateways(&self) -> GatewaySet {
        let members = self.reports.manifest_gateways;
        GatewaySet(members.0 & self.named_gateways.unwrap_or(members).0)
    }

    /// Returns the lowest sequence that follows this client's own commands.
    pub fn get_min_sequence(&self) -> u64 {
        compute_next_sequence(self.own_sequence)
    }

    /// Of this client's commands and those that gateways have reported.
    pub fn get_highest_sequence(&self) -> u64 {
        self.own_sequence.max(self.reported_sequence)
    }

    /// Whether the gateways have a command that is newer than one that was given at `given_at_us`.
    pub fn is_superseded(&self, given_at_us: u64) -> bool {
        self.reported_given_at_us >= Some(given_at_us.saturating_add(CONCURRENCY_WINDOW_US))
    }

    /// Returns the sequence of a command that was given at `given_at_us`, and is first signed much later. That
    /// time is too low if an older command has a sequence ahead of it.
    pub fn number_delayed_command(&self, given_at_us: u64) -> u64 {
        if self
            .reported_given_at_us
            .is_some_and(|time_us| time_us < given_at_us)
        {
            compute_next_sequence(self.reported_sequence).max(given_at_us)
        } else {
            given_at_us
        }
    }

    /// A sequence that is ahead of the fleet time does not tell when its command was given.
    fn record_sequence(&mut self, sequence: u64, given_at_ms: Option<u64>, fleet_time_ms: u64) {
        if sequence >= self.reported_sequence {
            let numbered_at_us = Some(sequence).filter(|_| sequence / 1000 <= fleet_time_ms);
            let given_at_us = given_at_ms.map(|time_ms| time_ms.saturating_mul(1000));
            self.reported_sequence = sequence;
            self.reported_given_at_us = numbered_at_us.or(given_at_us);
        }
    }

    /// `given_at_ms` orders a setpoint for which neither `sequence` nor the date can.
    pub fn sign_setpoint(
        &mut self,
        now: Instant,
        clock: ClockSample,
        (power, expires_at): (Power, Instant),
        sequence: u64,
        given_at_ms: Option<u64>,
    ) -> SignedRequest {
        self.own_sequence = self.own_sequence.max(sequence);
        let setpoint = Setpoint {
            fleet_id: self.fleet_id,
            sequence,
            power,
            issued_at: FleetTime(clock.estimate_time_us(now) / 1000),
            lifetime_ms: (expires_at - now)
                .as_millis()
                .try_into()
                .unwrap_or(u32::MAX),
            gateways: self.get_gateways(),
            operator_key: self.operator_key,
        };
        let request = SetpointRequest {
            overrides_gateways: self.named_gateways.is_some(),
            given_at_ms,
            ..SetpointRequest::from(&Signed::new(setpoint, &self.secret))
        };
        SignedRequest {
            issued_by: now + clock.get_uncertainty(),
            ..self.encode_request("v1/setpoints", sequence, &request)
        }
    }

    pub fn sign_stop(&self, nonce: u64, wall_time: FleetTime) -> SignedRequest {
        let stop = StopOrder {
            fleet_id: self.fleet_id,
            sequence: nonce,
            is_stopped: true,
            issued_at: wall_time,
            operator_key: self.operator_key,
        };
        self.encode_request(
            "v1/stop",
            nonce,
            &StopRequest::from(&Signed::new(stop, &self.secret)),
        )
    }

    pub fn sign_release(&mut self, sequence: u64, stop_ids: Vec<OrderId>) -> SignedRequest {
        self.own_sequence = self.own_sequence.max(sequence);
        let release = Release {
            fleet_id: self.fleet_id,
            sequence,
            stop_ids,
            operator_key: self.operator_key,
        };
        let request = ReleaseRequest::from(&Signed::new(release, &self.secret));
        self.encode_request("v1/stop/release", sequence, &request)
    }

    fn encode_request(
        &self,
        path: &'static str,
        sequence: u64,
        request: &impl serde::Serialize,
    ) -> SignedRequest {
        SignedRequest {
            path,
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
        let report = GatewayReport {
            clock: build_sample(status.fleet_time_ms, &exchange),
            holds_command: status.holds_command,
            manifest: (status.gateway_mask)
                .map(|mask| (status.manifest_revision, GatewaySet(mask))),
        };
        self.reports.insert_report(gateway_index, report);
        if status.holds_command {
            self.record_sequence(
                status.highest_sequence,
                status.highest_sequence_time_ms,
                status.fleet_time_ms,
            );
        }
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
                let report = GatewayReport {
                    clock: build_sample(acknowledgement.fleet_time_ms, &exchange),
                    holds_command: acknowledgement.holds_command,
                    manifest: None,
                };
                self.reports.insert_report(gateway_index, report);
                if acknowledgement.manifest_revision > self.operator_keys.revision {
                    self.operator_keys = OperatorKeys {
                        revision: acknowledgement.manifest_revision,
                        keys: acknowledgement.operator_keys.clone(),
                    };
                }
            }
            Err(ClientError::Refused(refusal)) if refusal.fleet_time_ms.is_some() => {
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
        let (time_ms, highest_sequence) = (refusal.fleet_time_ms?, refusal.highest_sequence?);
        let report = GatewayReport {
            clock: build_sample(time_ms, &exchange),
            holds_command: refusal.holds_command != Some(false),
            manifest: (refusal.manifest_revision).zip(refusal.gateway_mask.map(GatewaySet)),
        };
        self.reports.insert_report(gateway_index, report);
        // The majority could refuse what satisfies a gateway that is cut off from it.
        if !report.holds_command && self.reports.has_majority(exchange.end) {
            return None;
        }
        self.record_sequence(highest_sequence, refusal.highest_sequence_time_ms, time_ms);
        match refusal.code {
            RefusalCode::StaleSequence => Some(Correction::RaiseSequence),
            RefusalCode::RateLimited => Some(Correction::WaitForRate),
            RefusalCode::StaleGateways if self.get_gateways() != request.gateways => {
                Some(Correction::SignAgain)
            }
            RefusalCode::StaleTime => {
                self.reports.discard_other_reports(gateway_index);
                if request.sequence <= compute_max_sequence(FleetTime(time_ms), highest_sequence) {
                    return Some(Correction::SignAgain);
                }
                (self.own_sequence, self.reported_sequence) = (0, highest_sequence);
                Some(Correction::ResetSequence)
            }
            _ => None,
        }
    }
}

pub(super) fn build_sample(fleet_time_ms: u64, exchange: &Range<Instant>) -> ClockSample {
    ClockSample {
        fleet_time_ms,
        sent_at: exchange.start,
        received_at: exchange.end,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest};

    /// A setpoint was given at 10 s. At 11 s, a gateway reports another one with `sequence`.
    fn is_superseded(sequence: u64, given_at_ms: Option<u64>) -> bool {
        let mut issuer = Issuer::new(OPERATOR_SECRET, &build_manifest(1).parameters, 1);
        issuer.record_sequence(sequence, given_at_ms, 11_000);
        issuer.is_superseded(10_000_000)
    }

    #[test]
    fn delayed_command_outranks_only_an_older_one_whose_sequence_is_ahead() {
        for (given_at_ms, is_outranked) in
            [(Some(9_000), true), (Some(10_500), false), (None, false)]
        {
            let mut issuer = Issuer::new(OPERATOR_SECRET, &build_manifest(1).parameters, 1);
            issuer.record_sequence(70_000_000, given_at_ms, 15_000);
            assert_eq!(
                issuer.number_delayed_command(10_000_000) > 70_000_000,
                is_outranked
            );
        }
    }

    /// A known issue: the reply looks the same if all of its round trip was the request's, and the other command is newer.
    #[test]
    #[should_panic(expected = "the older command has superseded it")]
    fn setpoint_over_a_slow_connection_outranks_an_older_one() {
        let (given_at, received_at) = (Instant(5_000_000), Instant(6_200_000));
        let clock = build_sample(10_850, &(given_at..received_at));
        let mut issuer = Issuer::new(OPERATOR_SECRET, &build_manifest(1).parameters, 1);
        issuer.record_sequence(10_000_000, None, clock.fleet_time_ms);
        let given_at_us = clock.compute_min_time_us(given_at);
        assert!(
            !issuer.is_superseded(given_at_us),
            "the older command has superseded it"
        );
    }

    /// A known issue: the two clients reach different gateways.
    #[test]
    #[should_panic(expected = "the older setpoint stays")]
    fn newer_of_two_delayed_setpoints_wins_while_sequences_are_ahead() {
        let mut issuer = Issuer::new(OPERATOR_SECRET, &build_manifest(1).parameters, 1);
        issuer.record_sequence(70_000_000, Some(1_000), 14_000);
        let older_sequence = issuer.number_delayed_command(9_000_000);
        // This gateway has the older setpoint only from the mesh, without its `given_at_ms`.
        issuer.record_sequence(older_sequence, Some(14_000), 15_000);
        let newer_sequence = issuer.number_delayed_command(10_000_000);
        assert!(newer_sequence > older_sequence, "the older setpoint stays");
    }

    #[test]
    fn later_sequence_supersedes_a_setpoint() {
        assert!(is_superseded(10_500_000, None));
        assert!(!is_superseded(10_100_000, None));
    }

    #[test]
    fn setpoint_loses_to_one_given_just_before_it_arrives() {
        assert!(is_superseded(10_900_000, None));
    }

    #[test]
    fn setpoint_loses_to_a_newer_one_while_sequences_are_ahead_of_the_fleet_time() {
        assert!(is_superseded(70_000_000, Some(10_500)));
        assert!(!is_superseded(70_000_000, Some(9_000)));
    }
}
