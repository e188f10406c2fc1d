//! Uses the production client as `nexbridge setpoint` and `nexbridge stop` do, and records its answers.

use super::history::{Command, CommandRecord};
use super::plan::ClientPlan;
use crate::clock::TimeBase;
use nexbridge_client::{Environment, OperatorClient, Outcome, Receipt, Submission};
use nexbridge_types::baseline::BaselineOrder;
use nexbridge_types::{FleetParameters, SecretKey};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

#[derive(Clone)]
pub struct Client {
    environment: Arc<dyn Environment>,
    time_base: TimeBase,
    plan: ClientPlan,
    record: Arc<Mutex<CommandRecord>>,
}

impl Client {
    /// `baseline` is the order of a schedule's client, unless it has failed to read the previous one.
    pub fn start(
        environment: Arc<dyn Environment>,
        time_base: TimeBase,
        plan: ClientPlan,
        secret: SecretKey,
        parameters: &FleetParameters,
        baseline: Option<BaselineOrder>,
    ) -> Self {
        let record = CommandRecord {
            command: plan.command,
            key_index: plan.key_index,
            is_remote: plan.is_remote,
            is_offset: plan.is_offset,
            given_s: time_base.to_seconds(environment.read_clock()),
            is_connected: plan.outage.is_zero(),
            outcome: Outcome::Unknown,
            answered_s: f64::INFINITY,
            delivered_s: f64::INFINITY,
            acknowledging_gateways: Vec::new(),
            delivering_gateways: Vec::new(),
        };
        log::debug!("{:.3} s: starting {plan:?}", record.given_s);
        let operator = OperatorClient::with_environment(environment.clone(), secret, parameters)
            .with_offsets(plan.is_offset);
        if plan.is_remote {
            operator.mark_as_remote();
        }
        let client = Self {
            environment,
            time_base,
            plan,
            record: Arc::new(Mutex::new(record)),
        };
        (client.environment).spawn_task(Box::pin(client.clone().give_command(operator, baseline)));
        client
    }

    pub fn lock_record(&self) -> MutexGuard<'_, CommandRecord> {
        self.record.lock().expect("no holder of the lock panics")
    }

    fn read_time_s(&self) -> f64 {
        self.time_base.to_seconds(self.environment.read_clock())
    }

    async fn give_command(self, operator: OperatorClient<()>, baseline: Option<BaselineOrder>) {
        let (power, duration) = match self.plan.command {
            Command::Setpoint { power, hold_s } => (power, Duration::from_secs_f64(hold_s)),
            Command::Schedule { .. } => {
                return match baseline {
                    Some(order) => self.await_order(operator.submit_baseline(order)).await,
                    None => self.record_answer(&Receipt::default()),
                };
            }
            Command::Stop => return self.await_order(operator.submit_stop()).await,
            Command::HandBack => return self.await_order(operator.submit_hand_back()).await,
            Command::Release => return self.await_order(operator.submit_release()).await,
        };
        let hold = if self.plan.is_persistent {
            operator.start_persistent_hold(power, duration, self.environment.read_clock())
        } else {
            operator.start_hold(power, duration)
        };
        let receipt = hold.submission.clone().receive_receipt().await;
        self.record_answer(&receipt);
        if receipt.is_acknowledged() || receipt.is_repeated {
            let record_renewal =
                |renewal: Submission<()>| self.record_delivery(&renewal.get_receipt());
            let end = hold.renew_until_end(record_renewal).await;
            log::debug!(
                "{:.3} s: the hold of {power:?} ends as {end:?}",
                self.read_time_s()
            );
        }
    }

    async fn await_order(&self, mut submission: Submission<()>) {
        self.record_answer(&submission.receive_all_replies().await);
    }

    fn record_answer(&self, receipt: &Receipt) {
        self.record_delivery(receipt);
        let mut record = self.lock_record();
        (record.outcome, record.answered_s) = (receipt.get_outcome(), self.read_time_s());
        for (reply, &id) in receipt.replies.iter().zip(&self.plan.gateways) {
            if let Some(Ok(acknowledgement)) = reply {
                record.acknowledging_gateways.push(id);
                (record.delivering_gateways).extend(acknowledgement.holds_command.then_some(id));
            }
        }
    }

    fn record_delivery(&self, receipt: &Receipt) {
        let time_s = self.read_time_s();
        let mut record = self.lock_record();
        if record.delivered_s.is_infinite() {
            let replies =
                Vec::from_iter(receipt.replies.iter().flatten().map(|reply| match reply {
                    Ok(reply) => format!("{} {:?}", reply.gateway, reply.unconfirmed_reason),
                    Err(error) => error.to_string(),
                }));
            let (given_s, outcome, sequence) =
                (record.given_s, receipt.get_outcome(), receipt.sequence);
            log::debug!(
                "{time_s:.3} s: the command of {given_s:.3} s is {outcome:?} with sequence {sequence}: {replies:?}"
            );
        }
        if receipt.is_delivered() {
            record.delivered_s = record.delivered_s.min(time_s);
        }
    }
}
