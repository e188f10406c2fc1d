//! Sums the sites' reports, and publishes each setpoint with that sum.

use super::Context;
use super::broker::{receive_messages, subscribe_client};
use super::messages::{FleetCommand, REPORT_TOPIC, ReportHistory, SiteReport};
use anyhow::Result;
use nexbridge_scenario::{Scenario, SetpointRow};
use nexbridge_types::{Instant, Power};
use rumqttc::{AsyncClient, QoS};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinSet;

/// A periodic command is omitted this close to a setpoint, so that it cannot delay the setpoint.
const SETPOINT_MARGIN_S: f64 = 0.3;
/// Rounds before time 0, in which the sites learn the totals and build their curves, and TCP's
/// retransmission timeouts converge after losses in the handshake.
pub const WARM_UP_ROUND_COUNT: u32 = 25;

pub struct Dispatcher {
    context: Arc<Context>,
    /// One per broker.
    clients: Vec<AsyncClient>,
    histories: Arc<Mutex<Vec<ReportHistory>>>,
}

impl Dispatcher {
    /// Adds one task per connection to `tasks`.
    pub async fn connect(context: Arc<Context>, tasks: &mut JoinSet<Result<()>>) -> Result<Self> {
        let histories = vec![ReportHistory::default(); context.site_count];
        let histories = Arc::new(Mutex::new(histories));
        let mut clients = Vec::new();
        for broker_index in 0..context.options.broker_count {
            let (id, topic) = ("dispatcher".to_owned(), REPORT_TOPIC.to_owned());
            let (client, subscription) =
                subscribe_client(broker_index, id, topic, QoS::AtMostOnce).await?;
            clients.push(client);
            let histories = histories.clone();
            tasks.spawn(receive_messages(subscription, move |report: SiteReport| {
                let mut histories = histories.lock().expect("the dispatcher panicked");
                histories[report.site_index].push_report(report);
            }));
        }
        Ok(Self {
            context,
            clients,
            histories,
        })
    }

    /// Runs the warm-up and the scenario. Returns the setpoints with their real submission times.
    pub async fn follow_scenario(
        &self,
        scenario: &Scenario,
        origin: Instant,
    ) -> Result<Vec<SetpointRow>> {
        let clock = self.context.clock;
        let (mut submissions, mut setpoint) = (Vec::new(), None);
        for (time_s, new_setpoint) in build_command_schedule(scenario) {
            let time = Instant(origin.0.saturating_add_signed((time_s * 1e6) as i64));
            clock.sleep_until(time).await;
            if let Some(power) = new_setpoint {
                let time_s = (clock.get_time() - origin).as_secs_f64();
                submissions.push(SetpointRow { time_s, power });
                setpoint = Some(power);
            }
            let command = {
                let histories = self.histories.lock().expect("the dispatcher panicked");
                FleetCommand::new(setpoint, clock.get_round(), &histories)
            };
            let copy_count = new_setpoint.map_or(1, |_| self.context.options.copy_count);
            for _ in 0..copy_count {
                self.publish_command(&command).await?;
            }
        }
        let duration = Duration::from_secs_f64(scenario.settings.duration_s);
        clock.sleep_until(origin + duration).await;
        Ok(submissions)
    }

    async fn publish_command(&self, command: &FleetCommand) -> Result<()> {
        let options = &self.context.options;
        let payload = postcard::to_stdvec(command)?;
        // With a broadcast, the first site of each broker stands for all of its sites.
        let message_count = match options.has_per_site_topics {
            true => self.context.site_count,
            false => self.clients.len(),
        };
        for site_index in 0..message_count {
            let client = &self.clients[usize::from(options.get_broker_index(site_index))];
            let topic = options.format_command_topic(site_index);
            (client.publish(topic, options.get_qos(), false, payload.clone())).await?;
        }
        Ok(())
    }
}

/// Returns the times of all commands, each with its setpoint if that is new.
fn build_command_schedule(scenario: &Scenario) -> Vec<(f64, Option<Power>)> {
    let (setpoints, duration_s) = (&scenario.setpoints, scenario.settings.duration_s);
    let is_near_setpoint = |time_s: f64| {
        let index = setpoints.partition_point(|row| row.time_s <= time_s - SETPOINT_MARGIN_S);
        (setpoints.get(index)).is_some_and(|row| row.time_s < time_s + SETPOINT_MARGIN_S)
    };
    let mut schedule: Vec<_> = (-i64::from(WARM_UP_ROUND_COUNT)..=duration_s as i64)
        .map(|second| (second as f64, None))
        .filter(|(time_s, _)| !is_near_setpoint(*time_s))
        .chain(setpoints.iter().map(|row| (row.time_s, Some(row.power))))
        .filter(|(time_s, _)| *time_s < duration_s)
        .collect();
    schedule.sort_by(|left, right| left.0.total_cmp(&right.0));
    schedule
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_scenario::{GeneratorOptions, generate_scenario};

    #[test]
    fn schedule_omits_periodic_commands_near_setpoints() {
        let mut options = GeneratorOptions {
            site_count: 5,
            setpoint_spacing_s: 2.25,
            ..GeneratorOptions::default()
        };
        options.settings.duration_s = 6.0;
        let schedule = build_command_schedule(&generate_scenario(&options).unwrap());
        let entries: Vec<_> = (schedule.iter().skip(WARM_UP_ROUND_COUNT as usize))
            .map(|(time_s, setpoint)| (*time_s, setpoint.is_some()))
            .collect();
        let expected = [
            (0.0, true),
            (1.0, false),
            (2.25, true),
            (3.0, false),
            (4.0, false),
            (4.5, true),
            (5.0, false),
        ];
        assert_eq!(entries, expected);
    }
}
