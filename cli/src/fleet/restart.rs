//! `nexbridge fleet restart` and `wait`.

use super::DirectoryArgument;
use super::rejoin::{NodeMonitor, Participation};
use anyhow::{Context, Result, ensure};
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::host::{HostPlan, restart_processes};
use nexbridge_types::NodeId;
use nexbridged::connection::ConnectionArguments;
use std::time::Duration;

/// A batch of a rolling restart holds one site in this many. The others take over its power.
const SITES_PER_RESTARTED_SITE: usize = 50;

#[derive(clap::Args)]
// The directory is a positional argument here.
#[command(mut_arg("fleet", |argument| argument.hide(true)))]
pub struct WaitArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The nodes; the default is all of this host
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    nodes: Vec<NodeId>,
    /// How long a node may take to join the fleet
    #[arg(long, value_name = "SECONDS", default_value = "60")]
    timeout: u16,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct RestartArguments {
    /// How long each batch must stay up before the next one restarts
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = clap::value_parser!(u64).range(1..))]
    pause: u64,
    #[command(flatten)]
    selection: WaitArguments,
}

struct Selection {
    directory: FleetDirectory,
    ids: Vec<NodeId>,
    local_node_count: usize,
    monitor: NodeMonitor,
}

fn select_nodes(arguments: WaitArguments) -> Result<Selection> {
    let directory = arguments.directory.open()?;
    let local_ids = Vec::from_iter(
        HostPlan::load(&directory)?
            .list_nodes()
            .iter()
            .map(|node| node.0),
    );
    for id in &arguments.nodes {
        ensure!(
            local_ids.contains(id),
            "node {id} does not run on this host"
        );
    }
    let timeout = Duration::from_secs(arguments.timeout.into());
    Ok(Selection {
        monitor: NodeMonitor::new(&directory, arguments.connection, timeout),
        directory,
        local_node_count: local_ids.len(),
        ids: if arguments.nodes.is_empty() {
            local_ids
        } else {
            arguments.nodes
        },
    })
}

pub fn restart_nodes(arguments: RestartArguments) -> Result<()> {
    let Selection {
        directory,
        ids,
        local_node_count,
        monitor,
    } = select_nodes(arguments.selection)?;
    let (gateways, sites): (Vec<_>, Vec<_>) = ids.iter().partition(|id| id.is_gateway());
    monitor.check_credentials(&gateways)?;
    let batch_size = (local_node_count / SITES_PER_RESTARTED_SITE).max(1);
    let mut restarted_count = 0;
    for batch in sites.chunks(batch_size).chain(gateways.chunks(1)) {
        let expectations = Vec::from_iter(
            batch
                .iter()
                .map(|id| (*id, monitor.derive_expectation(*id))),
        );
        restart_processes(&directory, batch, Duration::from_secs(arguments.pause))?;
        (monitor.wait_for_participation(expectations)).with_context(|| {
            format!(
                "the restart has stopped after {restarted_count} of {} nodes",
                ids.len()
            )
        })?;
        restarted_count += batch.len();
        println!("Restarted {restarted_count} of {} nodes.", ids.len());
    }
    Ok(())
}

pub fn wait_for_nodes(arguments: WaitArguments) -> Result<()> {
    let Selection { ids, monitor, .. } = select_nodes(arguments)?;
    monitor.check_credentials(&ids)?;
    monitor.wait_for_participation(Vec::from_iter(
        ids.iter().map(|id| (*id, Participation::InService)),
    ))?;
    println!("{} of {0} nodes are in service.", ids.len());
    Ok(())
}
