//! `nexbridge fleet up`, `down` and `exec`.

use super::DirectoryArgument;
use nexbridge_client::{ClientOptions, GatewayClient};
use nexbridge_fleet::host::{
    HostPlan, READY_MESSAGE, detach_from_terminal, find_supervisor, remove_retired_nodes,
    run_supervisor, start_supervisor, stop_supervisor, wait_until,
};
use nexbridge_fleet::{FleetDirectory, read_current_manifest};
use nexbridge_migration::manifest::version_1::is_version_1;
use nexbridge_types::GatewaySet;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start this host's batteries, gateways and sites under a supervisor that restarts them
    Up {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Stay attached until Ctrl-C instead of detaching
        #[arg(long)]
        foreground: bool,
        /// If this host runs most gateways, how long to wait until they reach its sites
        #[arg(
            long,
            value_name = "SECONDS",
            default_value = "30",
            conflicts_with = "foreground"
        )]
        wait: u16,
    },
    /// Stop everything that `fleet up` started
    Down {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Run one process of launch.json in the foreground
    Exec {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// A node id, or `battery`
        #[arg(long = "process", value_name = "NAME")]
        name: String,
    },
    /// The detached process of `fleet up`
    #[command(hide = true)]
    Supervise {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let program = std::env::current_exe()?;
    match command {
        Command::Up {
            directory,
            foreground,
            wait,
        } => {
            let directory = directory.open()?;
            let manifest_path = directory.get_manifest_path();
            let manifest = manifest_path
                .exists()
                .then(|| read_current_manifest(&manifest_path))
                .transpose()?;
            anyhow::ensure!(
                !manifest
                    .as_ref()
                    .is_some_and(|manifest| is_version_1(&manifest.parameters)),
                "{} is from release 0.1.0, and its sites would deliver no power; follow the changelog's steps, with `nexbridge fleet upgrade`",
                manifest_path.display()
            );
            // A node may have been retired by a revision that has not been published.
            if let (Some(manifest), None) = (&manifest, find_supervisor(&directory)?) {
                remove_retired_nodes(&directory, manifest)?;
            }
            let plan = HostPlan::load(&directory)?;
            if foreground {
                return run_supervisor(&program, &directory, || {
                    print_summary(&directory, &plan);
                    Ok(())
                });
            }
            let mut command = std::process::Command::new(program);
            command.args(["fleet", "supervise"]).arg(&directory.root);
            start_supervisor(&directory, command)?;
            print_summary(&directory, &plan);
            let gateways = manifest.map(|manifest| manifest.parameters.gateways);
            wait_for_sites(
                &plan,
                gateways.unwrap_or_default(),
                Duration::from_secs(wait.into()),
            )
        }
        Command::Supervise { directory } => {
            detach_from_terminal()?;
            // The write fails if `fleet up` was interrupted, which stops all processes.
            let print_line = |line: &str| Ok(writeln!(std::io::stdout(), "{line}")?);
            run_supervisor(&program, &directory.open()?, || print_line(READY_MESSAGE))
                .inspect_err(|error| drop(print_line(&format!("{error:#}"))))
        }
        Command::Down { directory } => {
            let was_running = stop_supervisor(&directory.open()?)?;
            println!(
                "{}",
                if was_running {
                    "Stopped all processes."
                } else {
                    "The fleet is not up."
                }
            );
            Ok(())
        }
        Command::Exec { directory, name } => {
            Err(HostPlan::load_command(&program, &directory.open()?, &name)?
                .exec()
                .into())
        }
    }
}

fn print_summary(directory: &FleetDirectory, plan: &HostPlan) {
    let (root, process_count) = (directory.root.display(), plan.processes.len());
    println!("Started {process_count} processes. Logs are in {root}/logs.");
    for endpoint in plan.list_gateway_endpoints() {
        println!("Gateway: {}", endpoint.url);
    }
    println!("Stop them with: nexbridge fleet down {root}");
}

/// Returns at once unless `plan` has a majority of `gateways`, since other hosts may still be down.
fn wait_for_sites(plan: &HostPlan, gateways: GatewaySet, timeout: Duration) -> anyhow::Result<()> {
    let ids: Vec<_> = plan.list_nodes().iter().map(|node| node.0).collect();
    if timeout.is_zero() || !GatewaySet::from_iter(ids.iter().copied()).is_majority_of(gateways) {
        return Ok(());
    }
    let site_count = ids.iter().filter(|id| !id.is_gateway()).count() as u32;
    let urls: Vec<_> = (plan.list_gateway_endpoints().into_iter())
        .filter(|endpoint| !endpoint.needs_credentials)
        .map(|endpoint| endpoint.url)
        .collect();
    if urls.is_empty() {
        println!("Not waiting for the sites, because every gateway requires TLS or a token.");
        return Ok(());
    }
    let client = GatewayClient::new(&ClientOptions {
        urls,
        ..ClientOptions::default()
    })?;
    // A gateway refuses setpoints until a round of its own has given it the fleet time.
    let is_ready = || {
        Ok(client.fetch_all_statuses().into_iter().all(|status| {
            status.is_ok_and(|status| {
                status.holds_command && status.reachable_site_count >= Some(site_count)
            })
        }))
    };
    println!("Waiting up to {timeout:?} until {site_count} sites are reachable.");
    if !wait_until(timeout, is_ready)? {
        eprintln!(
            "warning: after {timeout:?}, not every gateway reports {site_count} reachable sites; see `nexbridge status`"
        );
    }
    Ok(())
}
