//! Signs setpoints and sends each to all gateways in parallel.

use super::clock::{ClockSample, read_wall_clock};
use super::{ClientError, Endpoint, GatewayClient, send_request};
use crate::api::{Acknowledgement, RefusalCode, SetpointRequest};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nexbridge_types::{FleetParameters, FleetTime, GatewaySet, Power, SecretKey, Setpoint, Signed};
use reqwest::Method;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// A command advances the sequence by at least this and a renewal by 1, so that the renewals of a
/// superseded client never overtake a newer command.
const COMMAND_SEQUENCE_STRIDE: u64 = 1_000_000;
/// The first attempt, and one correction each for the sequence and the clock.
const MAX_ATTEMPT_COUNT: usize = 3;
/// A setpoint is signed again if the gateways' clocks turn out to differ from it by more than this.
const MAX_CLOCK_ERROR_MS: u64 = 250;
const REPLY_WINDOW: Duration = Duration::from_millis(300);

/// The gateways' answers to one setpoint.
#[derive(Clone, Debug)]
pub struct Receipt {
    pub setpoint: Setpoint,
    /// In the order of `ClientOptions::urls`. `None` while a gateway has not answered.
    pub replies: Vec<Option<Result<Acknowledgement, ClientError>>>,
    pub is_renewal: bool,
}

impl Receipt {
    pub fn iter_acknowledgements(&self) -> impl Iterator<Item = &Acknowledgement> {
        self.replies.iter().flatten().flatten()
    }

    pub fn is_acknowledged(&self) -> bool {
        self.iter_acknowledgements().next().is_some()
    }

    /// Names the gateways that have acknowledged the setpoint, and why the others have not.
    pub fn describe_replies(&self, client: &GatewayClient) -> String {
        let names: Vec<_> = self
            .iter_acknowledgements()
            .map(|reply| reply.gateway.as_str())
            .collect();
        let mut parts = vec![match (self.is_delivered(), self.is_acknowledged()) {
            (true, _) => format!("acknowledged by {}", names.join(", ")),
            (false, true) => format!(
                "acknowledged by {}, but NOT DELIVERED for lack of a gateway majority",
                names.join(", ")
            ),
            (false, false) => "NOT ACKNOWLEDGED".into(),
        }];
        for (index, reply) in self.replies.iter().enumerate() {
            match reply {
                Some(Ok(_)) => {}
                Some(Err(error)) => parts.push(format!("{} {error}", client.get_url(index))),
                None => parts.push(format!("{} no answer yet", client.get_url(index))),
            }
        }
        parts.join("; ")
    }

    /// Whether a gateway whose component holds the command has acknowledged the setpoint.
    pub fn is_delivered(&self) -> bool {
        self.iter_acknowledgements()
            .any(|acknowledgement| acknowledgement.holds_command)
    }
}

/// A setpoint in flight. Dropping it does not cancel the requests.
pub struct Submission {
    receipts: watch::Receiver<Receipt>,
    submitted_at: Instant,
    client: GatewayClient,
}

impl Submission {
    /// Blocks until the setpoint is delivered, or every gateway has answered or timed out.
    pub fn wait_for_delivery(&mut self) -> Receipt {
        // An error means that the sending task has finished, so the receipt is final.
        drop(
            self.client
                .runtime
                .block_on(self.receipts.wait_for(Receipt::is_delivered)),
        );
        self.receipts.borrow().clone()
    }

    /// Like `wait_for_delivery`, and also waits for the other gateways until 300 ms after the submission.
    pub fn wait_for_replies(&mut self) -> Receipt {
        self.wait_for_delivery();
        let deadline = (self.submitted_at + REPLY_WINDOW).into();
        let all_replies = async {
            drop(tokio::time::timeout_at(deadline, self.receipts.wait_for(|_| false)).await)
        };
        self.client.runtime.block_on(all_replies);
        self.receipts.borrow().clone()
    }
}

struct Issuer {
    secret: SecretKey,
    /// The newest setpoint that this client has signed.
    newest: Setpoint,
    /// The highest sequence that any gateway has reported.
    highest_sequence: u64,
    gateway_clocks: Vec<Option<ClockSample>>,
}

impl Issuer {
    /// The median of the gateways' clocks, or the local wall clock before the first answer.
    fn estimate_fleet_time(&self) -> FleetTime {
        let mut times: Vec<_> = self
            .gateway_clocks
            .iter()
            .flatten()
            .map(ClockSample::get_time)
            .collect();
        times.sort();
        (times.get(times.len() / 2).copied())
            .unwrap_or_else(|| ClockSample::from_wall_clock().get_time())
    }

    fn sign_next(&mut self, is_renewal: bool) -> Signed<Setpoint> {
        self.newest.sequence = if is_renewal {
            self.newest.sequence.saturating_add(1)
        } else {
            // The fraction of the second separates two clients that correct at the same time.
            let wall_time = read_wall_clock();
            (self.newest.sequence.max(self.highest_sequence))
                .saturating_add(COMMAND_SEQUENCE_STRIDE + u64::from(wall_time.subsec_micros()))
                .max(wall_time.as_micros() as u64)
        };
        self.newest.issued_at = self.estimate_fleet_time();
        Signed::new(self.newest.clone(), &self.secret)
    }

    /// Learns the gateway's clock and sequence from `reply`, and returns whether `sent` must be
    /// signed again.
    fn handle_reply(
        &mut self,
        gateway_index: usize,
        reply: &Result<Acknowledgement, ClientError>,
        sent: &Setpoint,
        is_renewal: bool,
    ) -> bool {
        let (time_ms, sequence, code) = match reply {
            Ok(acknowledgement) => (Some(acknowledgement.fleet_time_ms), None, None),
            Err(ClientError::Refused(refusal)) => (
                refusal.fleet_time_ms,
                refusal.highest_sequence,
                Some(refusal.code),
            ),
            Err(_) => return false,
        };
        if let Some(time_ms) = time_ms {
            self.gateway_clocks[gateway_index] = Some(ClockSample::new(FleetTime(time_ms)));
        }
        self.highest_sequence = self.highest_sequence.max(sequence.unwrap_or(0));
        let is_correctable = match code {
            Some(RefusalCode::StaleSequence) => !is_renewal,
            Some(RefusalCode::StaleTime) => {
                self.estimate_fleet_time().0.abs_diff(sent.issued_at.0) > MAX_CLOCK_ERROR_MS
            }
            _ => false,
        };
        is_correctable && sent.sequence == self.newest.sequence
    }
}

/// Issues setpoints. It keeps no file: the sequence starts from the wall clock, and a refusal
/// corrects both the sequence and the clock. Clones share the sequence.
#[derive(Clone)]
pub struct OperatorClient {
    client: GatewayClient,
    issuer: Arc<Mutex<Issuer>>,
}

fn lock_issuer(issuer: &Mutex<Issuer>) -> MutexGuard<'_, Issuer> {
    issuer.lock().expect("no holder of the issuer lock panics")
}

impl OperatorClient {
    pub fn new(client: GatewayClient, secret: SecretKey, parameters: &FleetParameters) -> Self {
        let issuer = Issuer {
            newest: Setpoint {
                fleet_id: parameters.fleet_id,
                sequence: 0,
                power: Power::ZERO,
                issued_at: FleetTime(0),
                lifetime_ms: 0,
                gateways: parameters.gateways,
                operator_key: secret.derive_public_keys().signing,
            },
            secret,
            highest_sequence: 0,
            gateway_clocks: vec![None; client.endpoints.len()],
        };
        Self {
            client,
            issuer: Arc::new(Mutex::new(issuer)),
        }
    }

    /// Names the gateways whose majority delivers later setpoints. The default is all of them.
    pub fn set_gateways(&self, gateways: GatewaySet) {
        lock_issuer(&self.issuer).newest.gateways = gateways;
    }

    /// Issues a new command, which supersedes every earlier one. It does not block.
    pub fn submit_setpoint(&self, power: Power, lifetime: Duration) -> Submission {
        self.start_submission(Some(power), lifetime)
    }

    /// Extends this client's newest command, unless another client has superseded it.
    pub fn renew_setpoint(&self, lifetime: Duration) -> Submission {
        self.start_submission(None, lifetime)
    }

    /// Whether a gateway has reported a newer setpoint of another client.
    pub fn is_superseded(&self) -> bool {
        let issuer = lock_issuer(&self.issuer);
        issuer.highest_sequence > issuer.newest.sequence
    }

    fn start_submission(&self, new_power: Option<Power>, lifetime: Duration) -> Submission {
        let is_renewal = new_power.is_none();
        let signed = {
            let mut issuer = lock_issuer(&self.issuer);
            issuer.newest.power = new_power.unwrap_or(issuer.newest.power);
            issuer.newest.lifetime_ms = lifetime.as_millis().try_into().unwrap_or(u32::MAX);
            issuer.sign_next(is_renewal)
        };
        let endpoints = self.client.endpoints.clone();
        let (sender, receipts) = watch::channel(build_receipt(&signed, &endpoints, is_renewal));
        let task =
            send_with_corrections(endpoints, self.issuer.clone(), signed, is_renewal, sender);
        self.client.runtime.spawn(task);
        Submission {
            receipts,
            submitted_at: Instant::now(),
            client: self.client.clone(),
        }
    }
}

fn build_receipt(signed: &Signed<Setpoint>, endpoints: &[Endpoint], is_renewal: bool) -> Receipt {
    Receipt {
        setpoint: signed.value.clone(),
        replies: vec![None; endpoints.len()],
        is_renewal,
    }
}

async fn send_with_corrections(
    endpoints: Arc<[Endpoint]>,
    issuer: Arc<Mutex<Issuer>>,
    mut signed: Signed<Setpoint>,
    is_renewal: bool,
    receipts: watch::Sender<Receipt>,
) {
    'attempts: for attempt in 1..=MAX_ATTEMPT_COUNT {
        let body = SetpointRequest::from(&signed);
        let mut replies: FuturesUnordered<_> = (endpoints.iter().enumerate())
            .map(|(index, endpoint)| {
                let request = endpoint
                    .build_request(Method::POST, "v1/setpoints")
                    .json(&body);
                async move { (index, send_request(request).await) }
            })
            .collect();
        while let Some((index, reply)) = replies.next().await {
            let mut issuer = lock_issuer(&issuer);
            if issuer.handle_reply(index, &reply, &signed.value, is_renewal)
                && attempt < MAX_ATTEMPT_COUNT
            {
                signed = issuer.sign_next(is_renewal);
                receipts.send_replace(build_receipt(&signed, &endpoints, is_renewal));
                continue 'attempts;
            }
            receipts.send_modify(|receipt| receipt.replies[index] = Some(reply));
        }
        return;
    }
}
