//! Launch settings of a node, and the command line that they produce.

use crate::FleetDirectory;
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Site {
        battery: SocketAddr,
        battery_unit: u8,
    },
    Gateway {
        http: SocketAddr,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLaunch {
    /// The local UDP address. It may differ from the manifest's address, as behind NAT.
    pub listen: SocketAddr,
    #[serde(flatten)]
    pub role: Role,
}

impl NodeLaunch {
    /// `None` for a site.
    pub fn get_http_address(&self) -> Option<SocketAddr> {
        match self.role {
            Role::Gateway { http } => Some(http),
            Role::Site { .. } => None,
        }
    }
}

/// Returns the command that runs node `id`. `program` is the path of the `nexbridge` binary.
pub fn build_node_command(
    program: &Path,
    directory: &FleetDirectory,
    id: NodeId,
    launch: &NodeLaunch,
) -> Command {
    let mut command = Command::new(program);
    match launch.role {
        Role::Site {
            battery,
            battery_unit,
        } => {
            command.args(["site", "--battery", &battery.to_string()]);
            command.args(["--battery-unit", &battery_unit.to_string()]);
        }
        Role::Gateway { http } => {
            command.args(["gateway", "--http", &http.to_string()]);
        }
    }
    command.args(["--listen", &launch.listen.to_string()]);
    command.arg("--key").arg(directory.get_key_path(id));
    command
        .arg("--manifest")
        .arg(directory.get_installed_manifest_path(id));
    command.arg("--data").arg(directory.get_data_path(id));
    command
}
