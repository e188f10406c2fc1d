//! The task that sends one command or renewal to all gateways, and signs a setpoint again after a refusal.

use super::environment::{COMMAND_TIMEOUT, Environment};
use super::issuer::{
    CONCURRENCY_WINDOW_US, Command, Correction, Issuer, SignedRequest, advance_sequence,
    compute_next_sequence,
};
use super::{ClientError, Outcome, Receipt};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nexbridge_api::{Acknowledgement, Status};
use nexbridge_commands::{MAX_COMMAND_AGE, MAX_LIFETIME};
use nexbridge_types::Instant;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{mpsc, watch};

/// How long a setpoint waits for the majority's clock if it has another one.
const MAJORITY_CLOCK_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_RETRY_COUNT: u32 = 6;
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(10);

/// What the tasks of one operator share.
#[derive(Clone)]
pub(super) struct Transmitter {
    pub environment: Arc<dyn Environment>,
    pub issuer: Arc<Mutex<Issuer>>,
    pub source: Arc<str>,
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
    /// Exceeds the sequences of the client's earlier commands.
    pub min_sequence: u64,
}

pub(super) struct Transmission {
    pub transmitter: Transmitter,
    pub command: Command,
    pub origin: CommandOrigin,
    pub is_renewal: bool,
    /// Its `sequence` is 0 until the command has one.
    pub receipts: watch::Sender<Receipt>,
}

impl Transmission {
    /// Signs at once if the fleet time is known, so that the commands of a burst keep their order.
    pub fn spawn_task(self) {
        let environment = self.transmitter.environment.clone();
        if matches!(self.command, Command::Setpoint { .. }) {
            let request = self.sign_attempt(None).ok();
            environment.spawn_task(Box::pin(self.send_setpoint(request)));
        } else {
            environment.spawn_task(Box::pin(self.send_order()));
        }
    }

    async fn send_setpoint(mut self, request: Option<SignedRequest>) {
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
                self.receipts.send_modify(|receipt| {
                    for reply in &mut receipt.replies {
                        reply.get_or_insert(Err(ClientError::NotSent(reason)));
                    }
                });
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
    async fn request_clock(&self) {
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
                Some((_, Ok(_))) => has_clock = true,
                Some((index, Err(error))) => errors[index] = Some(Err(error)),
                _ if has_clock => return,
                _ => return (self.receipts).send_modify(|receipt| receipt.replies = errors),
            }
        }
    }

    /// A command that has just been given may take a sequence above those of concurrent commands. Later it
    /// could overtake a newer one.
    fn may_overtake(&self, now: Instant, issuer: &Issuer) -> bool {
        !self.is_renewal
            && now - self.origin.given_at < MAX_COMMAND_AGE
            && self.check_current(now, issuer).is_ok()
            && !self.is_superseded(now, issuer)
    }

    fn is_superseded(&self, now: Instant, issuer: &Issuer) -> bool {
        (issuer.reports.find_clock(now)).is_none_or(|clock| {
            issuer.is_superseded(clock.compute_min_time_us(self.origin.given_at))
        })
    }

    /// Returns a higher sequence for a setpoint that has lost only to an older command, because that one's
    /// sequence is ahead of the fleet time.
    fn renumber_delayed_setpoint(&self, now: Instant, issuer: &Issuer) -> Option<u64> {
        let given_at_us =
            (issuer.reports.find_clock(now)?).compute_min_time_us(self.origin.given_at);
        let receipt = self.receipts.borrow();
        let sequence = issuer.number_delayed_command(given_at_us);
        (self.origin.number == issuer.command_count
            && !receipt.was_acknowledged
            && sequence > receipt.sequence.max(given_at_us + CONCURRENCY_WINDOW_US))
        .then_some(sequence)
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

    /// With `loss_count`, the number of refusals of its sequence, the command gets a new sequence.
    fn sign_attempt(&self, loss_count: Option<u32>) -> Result<SignedRequest, &'static str> {
        let mut issuer = self.transmitter.lock_issuer();
        let now = self.transmitter.read_clock();
        self.check_current(now, &issuer)?;
        let clock = (issuer.reports.find_clock(now)).ok_or("the fleet time is unknown")?;
        let Command::Setpoint {
            power,
            mut expires_at,
        } = self.command
        else {
            panic!("{:?} is signed only once", self.command);
        };
        let given_at_us = clock.compute_min_time_us(self.origin.given_at);
        let previous_sequence = self.receipts.borrow().sequence;
        let (may_overtake, now_us) = (self.may_overtake(now, &issuer), clock.estimate_time_us(now));
        let has_sequence_lead = issuer.get_highest_sequence() > now_us + CONCURRENCY_WINDOW_US;
        // While sequences are ahead, gateways order setpoints by their dates. A setpoint with a new sequence
        // therefore has the date of its command, unless it would arrive older than `MAX_COMMAND_AGE`.
        let is_backdated =
            has_sequence_lead && may_overtake && (previous_sequence == 0 || loss_count.is_some());
        let window = Duration::from_micros(CONCURRENCY_WINDOW_US);
        let issued_at = if is_backdated {
            let margin = clock.get_uncertainty() + window;
            (self.origin.given_at).max(now - MAX_COMMAND_AGE.saturating_sub(margin))
        } else {
            now
        };
        let is_dated_late = issued_at > self.origin.given_at;
        let overtake = |loss_count| match issuer.get_highest_sequence() {
            highest if has_sequence_lead && is_dated_late => compute_next_sequence(highest),
            highest => self.advance_sequence(highest, loss_count),
        };
        let sequence = match (previous_sequence, loss_count, may_overtake) {
            (0, _, true) => overtake(0).max(given_at_us),
            (0, _, false) => self
                .origin
                .min_sequence
                .max(issuer.number_delayed_command(given_at_us)),
            (_, Some(loss_count), true) => {
                let sequence = overtake(loss_count).max(now_us);
                // It must not outrank a later command that no reply has reported yet.
                if has_sequence_lead {
                    sequence
                } else {
                    (sequence.min(given_at_us + CONCURRENCY_WINDOW_US)).max(overtake(0))
                }
            }
            _ => (loss_count.and(self.renumber_delayed_setpoint(now, &issuer)))
                .unwrap_or(previous_sequence.saturating_add(1)),
        };
        (self.receipts).send_modify(|receipt| receipt.sequence = sequence);
        if is_backdated {
            expires_at = expires_at.min(issued_at + MAX_LIFETIME);
        }
        let is_delayed = has_sequence_lead
            && issued_at > self.origin.given_at + window
            && !self.receipts.borrow().was_acknowledged;
        let given_at_ms = is_delayed.then_some(given_at_us / 1000);
        Ok(issuer.sign_setpoint(issued_at, clock, (power, expires_at), sequence, given_at_ms))
    }

    fn advance_sequence(&self, sequence: u64, loss_count: u32) -> u64 {
        let random_number = self.transmitter.environment.draw_random_number();
        advance_sequence(sequence, loss_count, random_number)
    }

    /// Returns the `issued_by` of the last attempt.
    async fn send_with_retries(&mut self, mut request: SignedRequest) -> Instant {
        let deadline = self.transmitter.read_clock() + MAX_COMMAND_AGE;
        let mut loss_count = 0;
        for retry_count in 0.. {
            let retry_deadline = (retry_count < MAX_RETRY_COUNT).then_some(deadline);
            let Some(correction) = self.send_attempt(&request, retry_deadline).await else {
                break;
            };
            match correction {
                Correction::RaiseSequence => loss_count += 1,
                Correction::ResetSequence => {
                    self.origin.min_sequence = 0;
                    self.receipts.send_modify(|receipt| receipt.sequence = 0);
                }
                Correction::WaitForRate => {
                    self.transmitter
                        .environment
                        .start_timer(RATE_LIMIT_DELAY)
                        .await
                }
                Correction::SignAgain => {}
            }
            let loss_count = (correction != Correction::SignAgain).then_some(loss_count);
            let Ok(corrected) = self.sign_attempt(loss_count) else {
                break;
            };
            self.receipts.send_modify(|receipt| {
                receipt.has_unresolved_attempt = receipt.may_be_accepted();
                receipt.replies.fill(None);
            });
            request = SignedRequest {
                issued_by: corrected.issued_by.max(request.issued_by),
                ..corrected
            };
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
                && (correction != Correction::RaiseSequence
                    || self.may_overtake(now, &issuer)
                    || self.renumber_delayed_setpoint(now, &issuer).is_some())
            {
                return Some(correction);
            }
        }
        None
    }

    pub fn record_reply(&self, gateway_index: usize, reply: Result<Acknowledgement, ClientError>) {
        // The gateways refuse the renewals that a release has voided.
        if reply.is_ok() && !matches!(self.command, Command::Release) {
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
        issuer.oldest_held_command = issuer.oldest_held_command.max(self.origin.number);
    }
}
