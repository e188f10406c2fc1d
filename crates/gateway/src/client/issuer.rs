//! Numbers, dates and signs an operator's commands. It has no I/O.
//!
//! It keeps no file. A sequence is the wall clock in microseconds, so that the newest command of any
//! client wins at once, and a refusal corrects both the sequence and the clock.

use super::ClientError;
use crate::api::{Acknowledgement, RefusalCode, SetpointRequest, StopRequest};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, Power, SecretKey, Setpoint, Signed, StopOrder,
    StopState,
};
use std::time::SystemTime;

/// A command advances the sequence by at least this and a renewal by 1, so that the renewals of a
/// superseded client do not overtake a newer command.
const SEQUENCE_STRIDE: u64 = 1_000;
/// Each correction multiplies the stride by this, which outruns clients that keep issuing commands.
const STRIDE_GROWTH: u64 = 8;
/// A command is signed again if the gateways' clocks turn out to differ from it by more than this.
const MAX_CLOCK_ERROR_MS: u64 = 250;

#[derive(Clone, Copy, Debug)]
pub(super) enum Command {
    Setpoint { power: Power, expires_at: Instant },
    Stop,
    Release,
}

pub(super) struct SignedRequest {
    pub path: &'static str,
    pub body: Vec<u8>,
    pub sequence: u64,
    pub issued_at: FleetTime,
}

pub(super) struct Issuer {
    secret: SecretKey,
    operator_key: SignerKey,
    fleet_id: [u8; 16],
    pub gateways: GatewaySet,
    /// Of this client's commands and those that gateways have reported.
    highest_sequence: u64,
    /// A reading of each gateway's clock, and when it arrived.
    gateway_clocks: Vec<Option<(FleetTime, Instant)>>,
    /// The number of commands that this client has issued. Renewals do not count.
    pub command_count: u64,
    /// The holds of the commands with a lower number have ended.
    pub oldest_held_command: u64,
}

fn read_wall_time_us() -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.as_micros() as u64
}

impl Issuer {
    pub fn new(secret: SecretKey, parameters: &FleetParameters, gateway_count: usize) -> Self {
        Self {
            operator_key: secret.derive_public_keys().signing,
            secret,
            fleet_id: parameters.fleet_id,
            gateways: parameters.gateways,
            highest_sequence: 0,
            gateway_clocks: vec![None; gateway_count],
            command_count: 0,
            oldest_held_command: 0,
        }
    }

    /// The median of the gateways' clocks, or the local wall clock before the first answer.
    fn estimate_fleet_time(&self, now: Instant) -> FleetTime {
        let mut times_ms: Vec<_> = (self.gateway_clocks.iter().flatten())
            .map(|(time, read_at)| time.0.saturating_add((now - *read_at).as_millis() as u64))
            .collect();
        times_ms.sort_unstable();
        let median_ms = times_ms.get(times_ms.len() / 2).copied();
        FleetTime(median_ms.unwrap_or_else(|| read_wall_time_us() / 1000))
    }

    /// Returns a sequence above all known ones, for a command that has been refused `retry_count` times.
    pub fn allocate_sequence(&mut self, retry_count: u32) -> u64 {
        // The random part separates two clients that correct at the same time.
        let stride = SEQUENCE_STRIDE * STRIDE_GROWTH.pow(retry_count);
        let step = stride + rand::random_range(0..stride);
        self.highest_sequence =
            (self.highest_sequence.saturating_add(step)).max(read_wall_time_us());
        self.highest_sequence
    }

    pub fn sign_command(&self, now: Instant, command: Command, sequence: u64) -> SignedRequest {
        let issued_at = self.estimate_fleet_time(now);
        let (path, body) = if let Command::Setpoint { power, expires_at } = command {
            let setpoint = Setpoint {
                fleet_id: self.fleet_id,
                sequence,
                power,
                issued_at,
                lifetime_ms: (expires_at - now)
                    .as_millis()
                    .try_into()
                    .unwrap_or(u32::MAX),
                gateways: self.gateways,
                operator_key: self.operator_key,
            };
            let request = SetpointRequest::from(&Signed::new(setpoint, &self.secret));
            ("v1/setpoints", serde_json::to_vec(&request))
        } else {
            let order = StopOrder {
                fleet_id: self.fleet_id,
                state: StopState {
                    sequence,
                    is_stopped: matches!(command, Command::Stop),
                },
                issued_at,
                operator_key: self.operator_key,
            };
            let request = StopRequest::from(&Signed::new(order, &self.secret));
            ("v1/stop", serde_json::to_vec(&request))
        };
        SignedRequest {
            path,
            body: body.expect("a request has only numbers and strings"),
            sequence,
            issued_at,
        }
    }

    /// Learns the gateway's clock and sequence from `reply`. Returns the code of a refusal that signing
    /// `request` again can overcome.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        gateway_index: usize,
        reply: &Result<Acknowledgement, ClientError>,
        request: &SignedRequest,
    ) -> Option<RefusalCode> {
        let (time_ms, refusal) = match reply {
            Ok(acknowledgement) => (Some(acknowledgement.fleet_time_ms), None),
            Err(ClientError::Refused(refusal)) => (refusal.fleet_time_ms, Some(refusal)),
            Err(_) => return None,
        };
        if let Some(time_ms) = time_ms {
            self.gateway_clocks[gateway_index] = Some((FleetTime(time_ms), now));
        }
        let refusal = refusal?;
        self.highest_sequence = (self.highest_sequence).max(refusal.highest_sequence.unwrap_or(0));
        let is_correctable = match refusal.code {
            RefusalCode::StaleSequence | RefusalCode::RateLimited => true,
            RefusalCode::StaleTime => {
                self.estimate_fleet_time(now)
                    .0
                    .abs_diff(request.issued_at.0)
                    > MAX_CLOCK_ERROR_MS
            }
            _ => false,
        };
        is_correctable.then_some(refusal.code)
    }
}
