//! The command path: signs a command and sends it to all gateways in parallel. `nexbridge setpoint`,
//! `nexbridge stop` and the IEC 104 station all use it. See `journal/command-path.md`.
//!
//! Each command is a task of its own, so none waits for an earlier one.

use super::environment::{Environment, HttpEnvironment};
use super::issuer::{Command, Issuer};
use super::transmission::{CommandOrigin, Transmission, Transmitter};
use super::{ClientError, GatewayClient, Receipt};
use nexbridge_api::Status;
use nexbridge_types::baseline::BaselineOrder;
use nexbridge_types::{FleetParameters, FleetTime, GatewaySet, Instant, Power, SecretKey};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::watch;

const REPLY_WINDOW: Duration = Duration::from_millis(300);

/// A command in flight. Dropping it does not cancel the requests.
#[derive(Clone)]
pub struct Submission<C = GatewayClient> {
    pub(super) operator: OperatorClient<C>,
    pub(super) command: Command,
    pub(super) origin: CommandOrigin,
    pub(super) submitted_at: Instant,
    receipts: watch::Receiver<Receipt>,
}

impl Submission {
    /// Blocks like `receive_receipt`, and also waits for the other gateways until 300 ms after the submission.
    pub fn wait_for_replies(&mut self) -> Receipt {
        let runtime = self.operator.client.runtime.clone();
        runtime.block_on(async {
            self.receive_receipt().await;
            let window = self.submitted_at + REPLY_WINDOW - self.operator.read_clock();
            drop(tokio::time::timeout(window, self.receipts.wait_for(|_| false)).await);
        });
        self.get_receipt()
    }

    /// Blocks until every gateway has answered or timed out.
    pub fn wait_for_all_replies(&mut self) -> Receipt {
        let runtime = self.operator.client.runtime.clone();
        runtime.block_on(self.receive_all_replies())
    }
}

impl<C: Clone> Submission<C> {
    /// Returns the replies so far.
    pub fn get_receipt(&self) -> Receipt {
        self.receipts.borrow().clone()
    }

    /// Resolves once the command is delivered, or every gateway has answered or timed out.
    pub async fn receive_receipt(&mut self) -> Receipt {
        // An error means that the sending task has finished, so the receipt is final.
        drop(self.receipts.wait_for(Receipt::is_delivered).await);
        self.get_receipt()
    }

    /// Resolves once every gateway has answered or timed out.
    pub async fn receive_all_replies(&mut self) -> Receipt {
        drop(self.receipts.wait_for(|_| false).await);
        self.get_receipt()
    }

    /// Whether its client has issued no command since.
    pub fn is_newest(&self) -> bool {
        self.operator.lock_issuer().command_count == self.origin.number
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
        let previous = self.get_receipt();
        let receipt = Receipt {
            sequence: previous.sequence,
            is_repeated: true,
            was_acknowledged: previous.was_acknowledged || previous.is_acknowledged(),
            first_sequences: previous.first_sequences,
            ..Receipt::default()
        };
        (self.operator).start_submission(command, self.origin, true, receipt)
    }
}

/// Issues commands. Clones share their order.
#[derive(Clone)]
pub struct OperatorClient<C = GatewayClient> {
    /// Owns the runtime of the environment.
    pub(super) client: C,
    pub(super) transmitter: Transmitter,
}

impl OperatorClient {
    pub fn new(client: GatewayClient, secret: SecretKey, parameters: &FleetParameters) -> Self {
        let environment = Arc::new(HttpEnvironment {
            endpoints: client.endpoints.clone(),
            runtime: client.get_runtime().clone(),
            clock: nexbridge_node::read_clock,
        });
        let transmitter =
            OperatorClient::with_environment(environment, secret, parameters).transmitter;
        Self {
            client,
            transmitter,
        }
    }

    /// Like [`GatewayClient::fetch_best_status`], among the gateways of the operator's fleet. It also reads
    /// the mesh time, which saves the commands of the next 10 s a round trip.
    pub async fn request_best_status(&self) -> Result<(usize, Status), ClientError> {
        let request_status = |index| self.transmitter.clone().request_status(index);
        self.client.select_best_status(request_status).await
    }

    pub fn get_client(&self) -> &GatewayClient {
        &self.client
    }
}

impl OperatorClient<()> {
    /// Creates a client without blocking methods, which performs no I/O of its own.
    pub fn with_environment(
        environment: Arc<dyn Environment>,
        secret: SecretKey,
        parameters: &FleetParameters,
    ) -> Self {
        let issuer = Issuer::new(secret, parameters, environment.get_gateway_count());
        let transmitter = Transmitter {
            environment,
            issuer: Arc::new(Mutex::new(issuer)),
            source: "nexbridge".into(),
            is_offset: false,
        };
        Self {
            client: (),
            transmitter,
        }
    }
}

impl<C: Clone> OperatorClient<C> {
    /// Returns a clone whose commands name `source` in the gateways' command logs.
    pub fn with_source(&self, source: &str) -> Self {
        let mut operator = self.clone();
        operator.transmitter.source = source.escape_default().to_string().into();
        operator
    }

    /// Returns a clone whose setpoints add to the baseline if `is_offset`, and otherwise override it.
    pub fn with_offsets(&self, is_offset: bool) -> Self {
        let mut operator = self.clone();
        operator.transmitter.is_offset = is_offset;
        operator
    }

    /// Names the gateways whose majority delivers later setpoints. The default is all of the current manifest.
    pub fn set_gateways(&self, gateways: GatewaySet) {
        self.lock_issuer().named_gateways = Some(gateways);
    }

    /// Makes the later setpoints those of a remote client: they take no control, and a manual one locks them out.
    pub fn mark_as_remote(&self) {
        self.lock_issuer().is_remote = true;
    }

    /// Issues a setpoint, which supersedes every earlier one. It does not block.
    pub fn submit_setpoint(&self, power: Power, lifetime: Duration) -> Submission<C> {
        self.submit_delayed_setpoint(power, lifetime, self.read_clock())
    }

    /// Like `submit_setpoint`, but its order among all commands counts from `given_at`.
    pub fn submit_delayed_setpoint(
        &self,
        power: Power,
        lifetime: Duration,
        given_at: Instant,
    ) -> Submission<C> {
        let expires_at = self.read_clock() + lifetime;
        self.start_command(Command::Setpoint { power, expires_at }, given_at, false)
    }

    /// Idles every battery, and makes the gateways refuse setpoints until the release.
    pub fn submit_stop(&self) -> Submission<C> {
        self.start_command(Command::Stop, self.read_clock(), false)
    }

    /// Ends the stops that the answering gateways hold now, and no later one.
    pub fn submit_release(&self) -> Submission<C> {
        self.start_command(Command::Release, self.read_clock(), false)
    }

    /// Makes `fleet_time` the fleet time of this instant. The intervals that have ended keep their headers.
    pub fn submit_fleet_time(&self, fleet_time: FleetTime) -> Submission<C> {
        self.start_setting(Command::SetTime { fleet_time })
    }

    /// Lets the remote clients command the power again. The setpoint in force stays until they do.
    pub fn submit_hand_back(&self) -> Submission<C> {
        self.start_setting(Command::HandBack)
    }

    /// Replaces the schedule and the charge target with those of `order`, which [`crate::edit_baseline`] returns.
    pub fn submit_baseline(&self, order: BaselineOrder) -> Submission<C> {
        self.start_setting(Command::Baseline(Arc::new(order)))
    }

    /// It replaces no earlier command of this client.
    fn start_setting(&self, command: Command) -> Submission<C> {
        let origin = CommandOrigin {
            number: 0,
            given_at: self.read_clock(),
        };
        self.start_submission(command, origin, false, Receipt::default())
    }

    pub(super) fn read_clock(&self) -> Instant {
        self.transmitter.read_clock()
    }

    pub(super) fn lock_issuer(&self) -> MutexGuard<'_, Issuer> {
        self.transmitter.lock_issuer()
    }

    pub(super) fn start_command(
        &self,
        command: Command,
        given_at: Instant,
        is_repeated: bool,
    ) -> Submission<C> {
        let mut issuer = self.lock_issuer();
        issuer.command_count += 1;
        let origin = CommandOrigin {
            number: issuer.command_count,
            given_at,
        };
        drop(issuer);
        let receipt = Receipt {
            is_repeated,
            ..Receipt::default()
        };
        self.start_submission(command, origin, false, receipt)
    }

    fn start_submission(
        &self,
        command: Command,
        origin: CommandOrigin,
        is_renewal: bool,
        receipt: Receipt,
    ) -> Submission<C> {
        let submitted_at = self.read_clock();
        let (sender, receipts) = watch::channel(Receipt {
            replies: vec![None; self.transmitter.environment.get_gateway_count()],
            ..receipt
        });
        let transmission = Transmission {
            transmitter: self.transmitter.clone(),
            command: command.clone(),
            origin,
            is_renewal,
            receipts: sender,
        };
        transmission.spawn_task();
        Submission {
            operator: self.clone(),
            command,
            origin,
            submitted_at,
            receipts,
        }
    }
}
