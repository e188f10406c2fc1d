//! Kills and restarts sites and brokers. A gateway of the scenario stands for the broker with its index.

use super::broker::Broker;
use super::messages::Clock;
use super::site::SiteState;
use anyhow::{Result, bail};
use nexbridge_scenario::{FaultAction, Scenario};
use nexbridge_types::{Instant, NodeId};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub fn ensure_only_kills(scenario: &Scenario) -> Result<()> {
    match scenario
        .faults
        .iter()
        .find(|fault| fault.action != FaultAction::Kill)
    {
        Some(fault) => bail!(
            "faults.csv has `{}`, but this peer supports only `kill`",
            fault.action
        ),
        None => Ok(()),
    }
}

pub struct FaultTargets<'a> {
    pub sites: &'a [Arc<Mutex<SiteState>>],
    /// `None` while a broker is dead.
    pub brokers: &'a mut [Option<Broker>],
}

impl FaultTargets<'_> {
    /// Must run in the brokers' network namespace.
    pub async fn inject_faults(
        &mut self,
        scenario: &Scenario,
        clock: Clock,
        origin: Instant,
    ) -> Result<()> {
        let mut events: Vec<_> = (scenario.faults.iter())
            .flat_map(|fault| [(fault.time_s, fault), (fault.get_end_s(), fault)])
            .filter(|(time_s, _)| *time_s < scenario.settings.duration_s)
            .collect();
        events.sort_by(|left, right| left.0.total_cmp(&right.0));
        for (time_s, fault) in events {
            clock
                .sleep_until(origin + Duration::from_secs_f64(time_s))
                .await;
            for id in &fault.nodes {
                let is_dead = (scenario.faults.iter())
                    .any(|fault| fault.is_active(time_s) && fault.nodes.contains(id));
                match scenario.find_site_index(*id) {
                    Some(index) => {
                        self.sites[index].lock().expect("a site panicked").is_dead = is_dead
                    }
                    None => self.update_broker(*id, is_dead).await?,
                }
            }
        }
        Ok(())
    }

    async fn update_broker(&mut self, gateway_id: NodeId, is_dead: bool) -> Result<()> {
        let index = u16::from(gateway_id.get_gateway_index().expect("the node is no site"));
        match self.brokers.get_mut(usize::from(index)) {
            Some(broker) if is_dead => *broker = None,
            Some(broker @ None) => {
                *broker = Some(tokio::task::spawn_blocking(move || Broker::start(index)).await??);
            }
            _ => {}
        }
        Ok(())
    }
}
