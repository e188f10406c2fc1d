//! How far a node of this host takes part in the fleet, and why no further.

use anyhow::{Context, Result, bail};
use nexbridge_api::settlement::SettlementState;
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::host::HostPlan;
use nexbridge_site::control::fetch_status_fields;
use nexbridge_types::NodeId;
use nexbridged::connection::ConnectionArguments;
use serde::Deserialize;
use std::time::{Duration, Instant};

const POLL_PERIOD: Duration = Duration::from_millis(200);

/// Each includes the lesser ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Participation {
    Absent,
    /// A site has a working link, or a gateway answers.
    Linked,
    HoldsCommand,
    /// A site offers its power or is drained by its owner, or a gateway takes part in the settlement log.
    InService,
}

/// The part of a site's status that every release has.
#[derive(Deserialize)]
struct SiteStatus {
    outdated_reason: Option<String>,
    settings: OwnerSettings,
    is_in_service: bool,
    holds_command: bool,
    battery_power_w: Option<i64>,
    links: Vec<Link>,
    counters: Counters,
}

#[derive(Deserialize)]
struct OwnerSettings {
    is_drained: bool,
}

#[derive(Deserialize)]
struct Link {
    is_up: bool,
}

#[derive(Deserialize)]
struct Counters {
    incompatible_datagrams: u64,
}

/// A participation, and what keeps the node from the next one.
type Observation = (Participation, String);

const NO_MAJORITY: &str = "its part of the mesh has no result with a gateway majority";

pub struct NodeMonitor {
    directory: FleetDirectory,
    connection: ConnectionArguments,
    timeout: Duration,
}

impl NodeMonitor {
    pub fn new(
        directory: &FleetDirectory,
        mut connection: ConnectionArguments,
        timeout: Duration,
    ) -> Self {
        connection.fleet = directory.root.clone();
        Self {
            directory: directory.clone(),
            connection,
            timeout,
        }
    }

    /// Fails if a gateway among `ids` requires TLS or a token, and does not answer.
    pub fn check_credentials(&self, ids: &[NodeId]) -> Result<()> {
        for endpoint in HostPlan::load(&self.directory)?.list_gateway_endpoints() {
            if endpoint.needs_credentials && ids.contains(&endpoint.id) {
                self.observe_gateway(endpoint.id, Duration::MAX).with_context(|| {
                    format!("gateway {} requires TLS or a token; pass --token-file, --ca-file and --url as needed", endpoint.id)
                })?;
            }
        }
        Ok(())
    }

    /// Returns what a node must reach again after a restart. A fault from before does not block its repair.
    pub fn derive_expectation(&self, id: NodeId) -> Participation {
        let (participation, _) = self.observe_node(id, Duration::MAX);
        participation.max(Participation::Linked)
    }

    /// Skips a node that a retirement removes from the plan meanwhile.
    pub fn wait_for_participation(
        &self,
        mut expectations: Vec<(NodeId, Participation)>,
    ) -> Result<()> {
        let start = Instant::now();
        let deadline = start + self.timeout;
        while let Some(&(id, expected)) = expectations.last() {
            let (participation, cause) = self.observe_node(id, start.elapsed());
            if participation >= expected
                || !HostPlan::load(&self.directory)?
                    .processes
                    .contains_key(&id.to_string())
            {
                expectations.pop();
            } else if Instant::now() >= deadline {
                bail!(
                    "node {id} has not joined the fleet within {:?}: {cause}",
                    self.timeout
                );
            } else {
                std::thread::sleep(POLL_PERIOD);
            }
        }
        Ok(())
    }

    fn observe_node(&self, id: NodeId, max_result_age: Duration) -> Observation {
        let observation = if id.is_gateway() {
            self.observe_gateway(id, max_result_age)
        } else {
            self.observe_site(id)
        };
        observation.unwrap_or_else(|error| (Participation::Absent, format!("{error:#}")))
    }

    fn observe_site(&self, id: NodeId) -> Result<Observation> {
        let status: SiteStatus = fetch_status_fields(&self.directory.get_data_path(id))?;
        let (participation, cause) = if !status.links.iter().any(|link| link.is_up) {
            let cause = match status.counters.incompatible_datagrams {
                0 => "none of its neighbors answers",
                _ => "its neighbors have another wire version; follow the changelog's steps",
            };
            (Participation::Absent, cause)
        } else if !status.holds_command {
            (Participation::Linked, NO_MAJORITY)
        } else if status.is_in_service || status.settings.is_drained {
            (Participation::InService, "")
        } else if status.battery_power_w.is_none() {
            (Participation::HoldsCommand, "its battery does not answer")
        } else {
            (
                Participation::HoldsCommand,
                "it is out of service; see `nexbridge site status`",
            )
        };
        let outdated_cause =
            (status.outdated_reason).map(|reason| format!("it is outdated: {reason}"));
        Ok((
            participation,
            outdated_cause.unwrap_or_else(|| cause.to_owned()),
        ))
    }

    /// A result that is older than `max_result_age` does not count, because it does not show that the fleet has
    /// completed an epoch since the restart. See `journal/bugs/quick-gateway-restarts-lower-power.md`.
    fn observe_gateway(&self, id: NodeId, max_result_age: Duration) -> Result<Observation> {
        let client = self.connection.create_client()?;
        let mut failures = Vec::new();
        for (index, status) in client.fetch_all_statuses().into_iter().enumerate() {
            match status {
                Ok(status) if status.gateway != id.to_string() => {}
                Ok(status) if !status.holds_command => {
                    return Ok((Participation::Linked, NO_MAJORITY.into()));
                }
                Ok(status) if status.age_s > Some(max_result_age.as_secs_f64()) => {
                    let cause = "it has no result that was measured after its start";
                    return Ok((Participation::Linked, cause.into()));
                }
                Ok(_) => {
                    let settlement = client.fetch_settlement_status(index)?;
                    let participation = match settlement.state {
                        SettlementState::Running => Participation::InService,
                        _ => Participation::HoldsCommand,
                    };
                    return Ok((
                        participation,
                        format!("settlement: {}", settlement.description),
                    ));
                }
                Err(error) => failures.push(format!("; {} ({error})", client.get_url(index))),
            }
        }
        bail!("it answers at none of the URLs{}", failures.concat())
    }
}
