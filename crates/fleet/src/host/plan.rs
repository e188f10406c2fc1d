//! `launch.json`: the processes of one host.

use crate::files::replace_file;
use crate::{FleetDirectory, NodeLaunch, build_node_command};
use anyhow::{Context, Result, ensure};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

const FORMAT_VERSION: u64 = 1;
pub const BATTERY_PROCESS_NAME: &str = "battery";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    /// Serves the directory's `simulated-sites.csv` on consecutive ports from `listen`.
    BatterySimulator {
        listen: SocketAddr,
    },
    Node(NodeLaunch),
}

/// The supervisor restarts a process whenever its entry changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessEntry {
    #[serde(flatten)]
    pub program: Program,
    /// Appended to the command line.
    #[serde(default)]
    pub extra_arguments: Vec<String>,
    /// Incremented by `fleet restart`.
    #[serde(default)]
    pub generation: u64,
}

impl From<Program> for ProcessEntry {
    fn from(program: Program) -> Self {
        Self {
            program,
            extra_arguments: Vec::new(),
            generation: 0,
        }
    }
}

impl ProcessEntry {
    fn has_option(&self, option: &str) -> bool {
        (self.extra_arguments.iter()).any(|argument| argument.split('=').next() == Some(option))
    }

    pub fn build_command(
        &self,
        program: &Path,
        directory: &FleetDirectory,
        name: &str,
    ) -> Result<Command> {
        let mut command = match &self.program {
            Program::Node(launch) => build_node_command(program, directory, name.parse()?, launch),
            Program::BatterySimulator { listen } => {
                let mut command = Command::new(program);
                command.args(["battery", "--listen", &listen.to_string(), "--sites"]);
                command.arg(directory.get_sites_path());
                command
            }
        };
        command.args(&self.extra_arguments);
        Ok(command)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostPlan {
    format_version: u64,
    /// By name: a node id, or `BATTERY_PROCESS_NAME`.
    pub processes: BTreeMap<String, ProcessEntry>,
}

impl Default for HostPlan {
    fn default() -> Self {
        Self {
            format_version: FORMAT_VERSION,
            processes: BTreeMap::new(),
        }
    }
}

impl HostPlan {
    pub fn load(directory: &FleetDirectory) -> Result<Self> {
        #[derive(Deserialize)]
        struct Version {
            format_version: u64,
        }
        let path = directory.get_plan_path();
        ensure!(
            path.exists(),
            "{} does not exist; expected a directory or host bundle from `fleet init --sites`",
            path.display()
        );
        let parse = || -> Result<Self> {
            let content = std::fs::read(&path)?;
            let Version { format_version } = serde_json::from_slice(&content)?;
            ensure!(
                format_version == FORMAT_VERSION,
                "format_version is {format_version}, but this program reads version {FORMAT_VERSION}"
            );
            let plan: Self = serde_json::from_slice(&content)?;
            for (name, entry) in &plan.processes {
                let is_valid = match &entry.program {
                    Program::BatterySimulator { .. } => name == BATTERY_PROCESS_NAME,
                    Program::Node(launch) => {
                        name.parse::<NodeId>()?.is_gateway() == launch.get_http_address().is_some()
                    }
                };
                ensure!(
                    is_valid,
                    "the name `{name}` does not match the kind of its process"
                );
            }
            Ok(plan)
        };
        parse().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Returns the command line of the process `name` in the plan of `directory`.
    pub fn load_command(program: &Path, directory: &FleetDirectory, name: &str) -> Result<Command> {
        let entry = Self::load(directory)?
            .processes
            .remove(name)
            .with_context(|| {
                format!(
                    "{} has no process `{name}`",
                    directory.get_plan_path().display()
                )
            })?;
        entry.build_command(program, directory, name)
    }

    pub fn save(&self, directory: &FleetDirectory) -> Result<()> {
        replace_file(
            &directory.get_plan_path(),
            &serde_json::to_vec_pretty(self)?,
        )
    }

    /// Returns the sites, then the gateways, each sorted by id.
    pub fn list_nodes(&self) -> Vec<(NodeId, NodeLaunch)> {
        let mut nodes: Vec<_> = (self.processes.iter())
            .filter_map(|(name, entry)| match entry.program {
                Program::Node(launch) => Some((name.parse().ok()?, launch)),
                Program::BatterySimulator { .. } => None,
            })
            .collect();
        nodes.sort_unstable_by_key(|node| node.0);
        nodes
    }

    /// Sorted by gateway id.
    pub fn list_gateway_endpoints(&self) -> Vec<GatewayEndpoint> {
        let endpoints = self.list_nodes().into_iter().filter_map(|(id, launch)| {
            let address = launch.get_http_address()?;
            let entry = self.processes.get(&id.to_string())?;
            let has_tls = entry.has_option("--tls-certificate");
            Some(GatewayEndpoint {
                id,
                url: format!("{}://{address}", if has_tls { "https" } else { "http" }),
                needs_credentials: has_tls || entry.has_option("--token-file"),
            })
        });
        endpoints.collect()
    }
}

/// The API of one of the host's gateways.
pub struct GatewayEndpoint {
    pub id: NodeId,
    pub url: String,
    /// Whether a client needs an access token or the certificate's authority.
    pub needs_credentials: bool,
}
