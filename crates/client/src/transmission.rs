//! The task that sends one command or renewal to all gateways, and signs a setpoint again after a refusal.

use super::environment::{COMMAND_TIMEOUT, Environment};
use super::gateway_reports::ClockSample;
use super::issuer::{Command, Correction, Issuer, SignedRequest};
use super::{ClientError, Outcome, Receipt};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nexbridge_api::{Acknowledgement, Status};
use nexbridge_commands::MAX_COMMAND_AGE;
use nexbridge_types::Instant;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{mpsc, watch};

/// How long a setpoint waits for the majority's clock if it has another one.
const MAJORITY_CLOCK_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_RETRY_COUNT: u32 = 6;
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(10);
pub(super) const NO_TIME_REASON: &str = "no gateway has the mesh time; since their machines started, they have reached no node that kept it, nor a gateway majority and a site";

/// What the tasks of one operator share.
#[derive(Clone)]
pub(super) struct Transmitter {
    pub environment: Arc<dyn Environment>,
    pub issuer: Arc<Mutex<Issuer>>,
    pub source: Arc<str>,
    /// Whether its setpoints are offsets.
    pub is_offset: bool,
}

impl Transmitter {
    pub fn read_clock(&self) -> Instant {
        self.environment.read_clock()
    }

    pub async fn sleep_until(&self, time: Instant) {
        (self.environment.start_timer(time - self.read_clock())).await;
    }

    async fn limit_duration<T>(
        &self,
        reply: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        tokio::select! {
            biased;
            reply = reply => reply,
            () = self.environment.start_timer(COMMAND_TIMEOUT) => {
                Err(ClientError::Transport("operation timed out".into()))
            }
        }
    }

    /// Each reply comes with its gateway's index. The requests outlive the receiver, which keeps their
    /// connections in the pool.
    pub fn request_all_statuses(&self) -> mpsc::Receiver<(usize, Result<Status, ClientError>)> {
        let gateway_count = self.environment.get_gateway_count();
        let (sender, receiver) = mpsc::channel(gateway_count);
        for index in 0..gateway_count {
            let (transmitter, sender) = (self.clone(), sender.clone());
            self.environment.spawn_task(Box::pin(async move {
                drop(sender.try_send((index, transmitter.request_status(index).await)));
            }));
        }
        receiver
    }

    pub fn lock_issuer(&self) -> MutexGuard<'_, Issuer> {
        (self.issuer.lock()).expect("no holder of the issuer lock panics")
    }

    /// The issuer learns from the reply.
    pub async fn request_status(self, gateway_index: usize) -> Result<Status, ClientError> {
        let sent_at = self.read_clock();
        let reply = (self.limit_duration(self.environment.fetch_status(gateway_index))).await;
        (self.lock_issuer()).handle_status(gateway_index, sent_at..self.read_clock(), reply)
    }

    /// A gateway may close an idle connection while a request is on its way, so a broken request is
    /// repeated once. Repeating is harmless.
    pub async fn post_request(
        &self,
        gateway_index: usize,
        request: &SignedRequest,
    ) -> (Result<Acknowledgement, ClientError>, Option<Correction>) {
        let send = || {
            let body = request.body.clone();
            (self.environment).post_command(gateway_index, request.path, body, &self.source)
        };
        let send_twice = async {
            match send().await {
                // The first request may have been accepted, so only an acknowledgement resolves it.
                Err(error @ ClientError::Transport(_)) => send().await.or(Err(error)),
                reply => reply,
            }
        };
        let sent_at = self.read_clock();
        let reply = self.limit_duration(send_twice).await;
        let exchange = sent_at..self.read_clock();
        let correction =
            (self.lock_issuer()).handle_reply(gateway_index, exchange, request, &reply);
        (reply, correction)
    }
}

/// The position of a command among all others. Its renewals share it.
#[derive(Clone, Copy)]
pub(super) struct CommandOrigin {
    /// Among the commands of its client.
    pub number: u64,
    pub given_at: Instant,
}

pub(super) struct Transmission {
    pub transmitter: Transmitter,
    pub command: Command,
    pub origin: CommandOrigin,
    pub is_renewal: bool,
    /// Its `sequence` is the rank, and 0 until the command has one.
    pub receipts: watch::Sender<Receipt>,
}

impl Transmission {
    /// Signs at once if the mesh time is known, so that the commands of a burst keep their order.
    pub fn spawn_task(self) {
        let environment = self.transmitter.environment.clone();
        if matches!(self.command, Command::Setpoint { .. }) {
            let request = self.sign_attempt(None).ok();
            environment.spawn_task(Box::pin(self.send_setpoint(request)));
        } else {
            environment.spawn_task(Box::pin(self.send_order()));
        }
    }

    async fn send_setpoint(self, request: Option<SignedRequest>) {
        let request = match request {
            Some(request) => Ok(request),
            None => {
                self.request_clock().await;
                self.sign_attempt(None)
            }
        };
        let issued_by = match request {
            Ok(request) => Some(self.send_with_retries(request).await),
            Err(reason) => {
                self.record_unsent(reason);
                None
            }
        };
        let receipt = self.receipts.borrow().clone();
        // A command that cannot take effect leaves the previous one in force.
        if receipt.get_outcome() != Outcome::Refused && (issued_by.is_some() || receipt.is_repeated)
        {
            self.end_earlier_holds();
        }
        // A request that was abandoned, or whose connection broke, may still be on its way.
        if let Some(issued_by) = issued_by
            && receipt.may_be_accepted()
            && !receipt.is_acknowledged()
        {
            (self.transmitter.sleep_until(issued_by + COMMAND_TIMEOUT)).await;
        }
    }

    /// Asks all gateways for their status. If none has answered, the receipt has their errors.
    pub(super) async fn request_clock(&self) {
        let environment = &self.transmitter.environment;
        let mut replies = self.transmitter.request_all_statuses();
        let mut errors = vec![None; environment.get_gateway_count()];
        let mut timer = environment.start_timer(MAJORITY_CLOCK_TIMEOUT);
        let mut has_clock = false;
        loop {
            let reply = tokio::select! {
                biased;
                reply = replies.recv() => reply,
                () = &mut timer, if has_clock => return,
            };
            match reply {
                Some((_, Ok(status))) if status.holds_command => return,
                Some((_, Ok(status))) => has_clock |= status.ticket.is_some(),
                Some((index, Err(error))) => errors[index] = Some(Err(error)),
                _ if has_clock => return,
                _ => return (self.receipts).send_modify(|receipt| receipt.replies = errors),
            }
        }
    }

    /// Fails with the reason if the command must not be signed any more.
    fn check_current(&self, now: Instant, issuer: &Issuer) -> Result<(), &'static str> {
        match self.command {
            Command::Setpoint { expires_at, .. } if now >= expires_at => {
                Err("the setpoint has expired")
            }
            _ if self.is_renewal || self.origin.number == issuer.command_count => Ok(()),
            _ => Err("a later command has replaced it"),
        }
    }

    /// A command keeps the rank that a gateway has acknowledged, in later eras too.
    fn choose_rank(&self, now: Instant, issuer: &Issuer, clock: ClockSample) -> u64 {
        let (receipt, given_at) = (self.receipts.borrow(), self.origin.given_at);
        if receipt.was_acknowledged {
            receipt.sequence
        } else if self.origin.number == issuer.command_count {
            let random_number = self.transmitter.environment.draw_random_number();
            issuer.compute_rank(now, clock, given_at, receipt.sequence, random_number)
        } else if clock.is_in_era(receipt.sequence) {
            receipt.sequence
        } else {
            clock.compute_min_rank(given_at)
        }
    }

    fn can_outrank(&self, now: Instant, issuer: &Issuer, other_rank: u64) -> bool {
        issuer.reports.find_clock(now).is_some_and(|clock| {
            let rank = self.choose_rank(now, issuer, clock);
            rank > other_rank && clock.is_in_era(rank)
        })
    }

    fn sign_attempt(&self, resumed_rank: Option<u64>) -> Result<SignedRequest, &'static str> {
        let mut issuer = self.transmitter.lock_issuer();
        let now = self.transmitter.read_clock();
        self.check_current(now, &issuer)?;
        let clock = (issuer.reports.find_clock(now)).ok_or(NO_TIME_REASON)?;
        let Command::Setpoint { power, expires_at } = self.command else {
            panic!("{:?} is signed only once", self.command);
        };
        let rank = resumed_rank.unwrap_or_else(|| self.choose_rank(now, &issuer, clock));
        if self.origin.number == issuer.command_count {
            issuer.record_own_rank(rank);
        }
        (self.receipts).send_modify(|receipt| receipt.sequence = rank);
        Ok(issuer.sign_setpoint(
            now,
            clock,
            (power, expires_at),
            self.transmitter.is_offset,
            rank,
        ))
    }

    /// Returns the `issued_by` of the last attempt.
    async fn send_with_retries(&self, mut request: SignedRequest) -> Instant {
        let deadline = self.transmitter.read_clock() + MAX_COMMAND_AGE;
        let mut resumed_rank = None;
        for retry_count in 0.. {
            let retry_deadline = (retry_count < MAX_RETRY_COUNT).then_some(deadline);
            let Some(correction) = self.send_attempt(&request, retry_deadline).await else {
                break;
            };
            match correction {
                Correction::WaitForRate => {
                    (self.transmitter.environment.start_timer(RATE_LIMIT_DELAY)).await;
                }
                Correction::Resume(rank) => resumed_rank = Some(rank),
                Correction::Outrank(_) => resumed_rank = None,
                Correction::SignAgain => {}
            }
            let Ok(corrected) = self.sign_attempt(resumed_rank) else {
                break;
            };
            self.receipts.send_modify(|receipt| {
                receipt.has_unresolved_attempt = receipt.may_be_accepted();
                receipt.replies.fill(None);
            });
            request = corrected;
        }
        request.issued_by
    }

    /// Collects the replies. Before `retry_deadline`, it returns early at a refusal that calls for another attempt.
    async fn send_attempt(
        &self,
        request: &SignedRequest,
        retry_deadline: Option<Instant>,
    ) -> Option<Correction> {
        let transmitter = &self.transmitter;
        let mut replies: FuturesUnordered<_> = (0..transmitter.environment.get_gateway_count())
            .map(async |index| (index, transmitter.post_request(index, request).await))
            .collect();
        while let Some((index, (reply, correction))) = replies.next().await {
            self.record_reply(index, reply);
            let (now, issuer) = (transmitter.read_clock(), transmitter.lock_issuer());
            if let Some(correction) = correction
                && retry_deadline.is_some_and(|deadline| now < deadline)
                && !self.receipts.borrow().is_delivered()
                && self.check_current(now, &issuer).is_ok()
                && !matches!(correction, Correction::Outrank(rank) if !self.can_outrank(now, &issuer, rank))
            {
                return Some(correction);
            }
        }
        None
    }

    pub fn record_unsent(&self, reason: &'static str) {
        self.receipts.send_modify(|receipt| {
            for reply in &mut receipt.replies {
                reply.get_or_insert(Err(ClientError::NotSent(reason)));
            }
        });
    }

    pub fn record_reply(&self, gateway_index: usize, reply: Result<Acknowledgement, ClientError>) {
        // The gateways refuse the renewals that a release has voided.
        if reply.is_ok() && matches!(self.command, Command::Setpoint { .. } | Command::Stop) {
            self.end_earlier_holds();
        }
        let operator_keys = self.transmitter.lock_issuer().operator_keys.clone();
        self.receipts.send_modify(|receipt| {
            if let Ok(acknowledgement) = &reply {
                (receipt.first_sequences.entry(gateway_index)).or_insert(acknowledgement.sequence);
            }
            receipt.replies[gateway_index] = Some(reply);
            receipt.operator_keys = operator_keys;
        });
    }

    pub fn end_earlier_holds(&self) {
        let mut issuer = self.transmitter.lock_issuer();
        let oldest = match self.command {
            Command::Setpoint { .. } if self.transmitter.is_offset => {
                &mut issuer.oldest_offset_hold
            }
            _ => &mut issuer.oldest_plain_hold,
        };
        *oldest = self.origin.number.max(*oldest);
    }
}
