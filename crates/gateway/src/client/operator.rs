//! The command path: signs a command and sends it to all gateways in parallel. `nexbridge setpoint`,
//! `nexbridge stop` and the IEC 104 station all use it. See `journal/command-path.md`.
//!
//! Each command is a task of its own, so none waits for an earlier one.

use super::issuer::{Command, Issuer, SignedRequest};
use super::{ClientError, Endpoint, GatewayClient, Receipt, send_request};
use crate::api::{Acknowledgement, RefusalCode};
use crate::view::MAX_COMMAND_AGE;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nexbridge_types::{FleetParameters, GatewaySet, Instant, Power, SecretKey};
use reqwest::{Method, header};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::watch;

/// After this time no gateway accepts the request, even with a clock that is slightly behind.
const COMMAND_TIMEOUT: Duration = MAX_COMMAND_AGE.saturating_add(Duration::from_millis(500));
const MAX_RETRY_COUNT: u32 = 6;
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(10);
const REPLY_WINDOW: Duration = Duration::from_millis(300);

/// A command in flight. Dropping it does not cancel the requests.
#[derive(Clone)]
pub struct Submission {
    pub(super) operator: OperatorClient,
    pub(super) command: Command,
    /// A renewal has the number of its command.
    pub(super) command_number: u64,
    pub(super) submitted_at: Instant,
    receipts: watch::Receiver<Receipt>,
}

impl Submission {
    /// Resolves once the command is delivered, or every gateway has answered or timed out.
    pub async fn receive_receipt(&mut self) -> Receipt {
        // An error means that the sending task has finished, so the receipt is final.
        drop(self.receipts.wait_for(Receipt::is_delivered).await);
        self.receipts.borrow().clone()
    }

    /// Blocks like `receive_receipt`, and also waits for the other gateways until 300 ms after the submission.
    pub fn wait_for_replies(&mut self) -> Receipt {
        let runtime = self.operator.client.runtime.clone();
        runtime.block_on(async {
            self.receive_receipt().await;
            let window = self.submitted_at + REPLY_WINDOW - self.operator.read_clock();
            drop(tokio::time::timeout(window, self.receipts.wait_for(|_| false)).await);
        });
        self.receipts.borrow().clone()
    }

    /// Whether its client has issued no command since.
    pub fn is_newest(&self) -> bool {
        self.operator.lock_issuer().command_count == self.command_number
    }

    /// Makes the setpoint valid for `lifetime` from now. The gateways refuse that once any client has
    /// issued a newer command.
    ///
    /// # Panics
    /// If the command is not a setpoint.
    pub fn renew_setpoint(&self, lifetime: Duration) -> Self {
        self.renew_until(self.operator.read_clock() + lifetime)
    }

    pub(super) fn renew_until(&self, expires_at: Instant) -> Self {
        let Command::Setpoint { power, .. } = self.command else {
            panic!("{:?} does not expire", self.command);
        };
        let command = Command::Setpoint { power, expires_at };
        self.operator.start_submission(command, Some(self))
    }
}

/// Issues commands. Clones share the sequence.
#[derive(Clone)]
pub struct OperatorClient {
    pub(super) client: GatewayClient,
    issuer: Arc<Mutex<Issuer>>,
    source: Arc<str>,
    /// It must count a suspend.
    pub(super) clock: fn() -> Instant,
}

impl OperatorClient {
    pub fn new(client: GatewayClient, secret: SecretKey, parameters: &FleetParameters) -> Self {
        let issuer = Issuer::new(secret, parameters, client.endpoints.len());
        Self {
            client,
            issuer: Arc::new(Mutex::new(issuer)),
            source: "nexbridge".into(),
            clock: nexbridge_node::read_clock,
        }
    }

    /// Returns a clone whose commands name `source` in the gateways' command logs.
    pub fn with_source(&self, source: &str) -> Self {
        Self {
            source: source.escape_default().to_string().into(),
            ..self.clone()
        }
    }

    pub fn get_client(&self) -> &GatewayClient {
        &self.client
    }

    /// Names the gateways whose majority delivers later setpoints. The default is all of them.
    pub fn set_gateways(&self, gateways: GatewaySet) {
        self.lock_issuer().gateways = gateways;
    }

    /// Issues a setpoint, which supersedes every earlier one. It does not block.
    pub fn submit_setpoint(&self, power: Power, lifetime: Duration) -> Submission {
        let expires_at = self.read_clock() + lifetime;
        self.start_submission(Command::Setpoint { power, expires_at }, None)
    }

    /// Idles every battery, and makes the gateways refuse setpoints until the release.
    pub fn submit_stop(&self) -> Submission {
        self.start_submission(Command::Stop, None)
    }

    pub fn submit_release(&self) -> Submission {
        self.start_submission(Command::Release, None)
    }

    pub(super) fn read_clock(&self) -> Instant {
        (self.clock)()
    }

    pub(super) fn lock_issuer(&self) -> MutexGuard<'_, Issuer> {
        (self.issuer.lock()).expect("no holder of the issuer lock panics")
    }

    fn start_submission(&self, command: Command, renewed: Option<&Submission>) -> Submission {
        let now = self.read_clock();
        let mut issuer = self.lock_issuer();
        let (command_number, sequence) = match renewed {
            Some(renewed) => (
                renewed.command_number,
                renewed.receipts.borrow().sequence.saturating_add(1),
            ),
            None => {
                issuer.command_count += 1;
                (issuer.command_count, issuer.allocate_sequence(0))
            }
        };
        let request = issuer.sign_command(now, command, sequence);
        drop(issuer);
        let (sender, receipts) = watch::channel(Receipt {
            sequence,
            replies: vec![None; self.client.endpoints.len()],
            has_unresolved_attempt: false,
        });
        let submission = Submission {
            operator: self.clone(),
            command,
            command_number,
            submitted_at: now,
            receipts,
        };
        let transmission = Transmission {
            endpoints: self.client.endpoints.clone(),
            issuer: self.issuer.clone(),
            source: self.source.clone(),
            clock: self.clock,
            command,
            command_number,
            is_renewal: renewed.is_some(),
            retry_deadline: now + MAX_COMMAND_AGE,
            receipts: sender,
        };
        self.client.runtime.spawn(transmission.run(request));
        submission
    }
}

/// The task that sends one command. It holds no reference to the runtime that runs it.
struct Transmission {
    endpoints: Arc<[Endpoint]>,
    issuer: Arc<Mutex<Issuer>>,
    source: Arc<str>,
    clock: fn() -> Instant,
    command: Command,
    command_number: u64,
    is_renewal: bool,
    retry_deadline: Instant,
    receipts: watch::Sender<Receipt>,
}

impl Transmission {
    fn lock_issuer(&self) -> MutexGuard<'_, Issuer> {
        (self.issuer.lock()).expect("no holder of the issuer lock panics")
    }

    async fn run(self, mut request: SignedRequest) {
        let mut retry_count = 0;
        while let Some(code) = self.send_attempt(&request, retry_count).await {
            if code == RefusalCode::RateLimited {
                tokio::time::sleep(RATE_LIMIT_DELAY).await;
            }
            retry_count += 1;
            let Some(corrected) = self.sign_again(&request, retry_count) else {
                break;
            };
            request = corrected;
        }
        // A mistyped power leaves the previous command in force.
        if !self
            .receipts
            .borrow()
            .has_refusal(RefusalCode::ExceedsRating)
        {
            self.end_earlier_holds();
        }
    }

    /// Collects the replies. Returns early with the code of a refusal that calls for another attempt.
    async fn send_attempt(&self, request: &SignedRequest, retry_count: u32) -> Option<RefusalCode> {
        let mut replies: FuturesUnordered<_> = (self.endpoints.iter().enumerate())
            .map(async |(index, endpoint)| (index, self.post_request(endpoint, request).await))
            .collect();
        while let Some((index, reply)) = replies.next().await {
            let now = (self.clock)();
            let code = self.lock_issuer().handle_reply(now, index, &reply, request);
            if reply.is_ok() {
                self.end_earlier_holds();
            }
            let code = code.filter(|code| {
                retry_count < MAX_RETRY_COUNT
                    && !(self.is_renewal && *code == RefusalCode::StaleSequence)
                    && self.may_retry(now, &self.lock_issuer())
            });
            (self.receipts).send_modify(|receipt| receipt.replies[index] = Some(reply));
            if code.is_some() {
                return code;
            }
        }
        None
    }

    /// Another attempt has a higher sequence, with which it could overtake a newer command. A stop
    /// cannot, because only a release supersedes it.
    fn may_retry(&self, now: Instant, issuer: &Issuer) -> bool {
        let is_newest =
            self.command_number == issuer.command_count || matches!(self.command, Command::Stop);
        now < self.retry_deadline
            && (is_newest || self.is_renewal)
            && !self.receipts.borrow().is_delivered()
    }

    fn sign_again(&self, previous: &SignedRequest, retry_count: u32) -> Option<SignedRequest> {
        let (now, mut issuer) = ((self.clock)(), self.lock_issuer());
        if !self.may_retry(now, &issuer) {
            return None;
        }
        let sequence = if self.is_renewal {
            previous.sequence.saturating_add(1)
        } else {
            issuer.allocate_sequence(retry_count)
        };
        self.receipts.send_modify(|receipt| {
            receipt.has_unresolved_attempt = receipt.get_outcome() != super::Outcome::Refused;
            receipt.sequence = sequence;
            receipt.replies.fill(None);
        });
        Some(issuer.sign_command(now, self.command, sequence))
    }

    fn end_earlier_holds(&self) {
        let mut issuer = self.lock_issuer();
        issuer.oldest_held_command = issuer.oldest_held_command.max(self.command_number);
    }

    /// A gateway may close an idle connection while a request is on its way, so a broken request is
    /// repeated once. Repeating is harmless.
    async fn post_request(
        &self,
        endpoint: &Endpoint,
        request: &SignedRequest,
    ) -> Result<Acknowledgement, ClientError> {
        let send = || {
            let builder = (endpoint.build_request(Method::POST, request.path))
                .header(header::CONTENT_TYPE, "application/json")
                .header(header::USER_AGENT, &*self.source)
                .timeout(COMMAND_TIMEOUT);
            send_request(builder.body(request.body.clone()))
        };
        let send_twice = async {
            match send().await {
                // The first request may have been accepted, so only an acknowledgement resolves it.
                Err(error @ ClientError::Transport(_)) => send().await.or(Err(error)),
                reply => reply,
            }
        };
        let reply = tokio::time::timeout(COMMAND_TIMEOUT, send_twice).await;
        reply.unwrap_or_else(|_| Err(ClientError::Transport("operation timed out".into())))
    }
}
