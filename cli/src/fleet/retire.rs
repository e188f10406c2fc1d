//! `nexbridge fleet retire`. A site loses its links only after it has settled all of its energy.

use super::change::{ChangeOptions, commit_change};
use super::live_state::fetch_live_state;
use anyhow::{Result, bail, ensure};
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_settlement::GatewayKeys;
use nexbridge_types::{FleetParameters, NodeId};
use std::time::{Duration, Instant};

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// For the site to ramp down, and for the last clearing with its deadline.
const SETTLING_MARGIN: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// A site id, or a gateway such as g0
    id: NodeId,
    /// Remove a site that will not return, without waiting for its last receipt, or a gateway that the settlement log still needs
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    options: ChangeOptions,
}

/// Can be interrupted and repeated at any point.
pub fn run(Arguments { id, force, options }: Arguments) -> Result<()> {
    let mut authority = Authority::open(&FleetDirectory::new(&options.connection.fleet))?;
    let manifest = authority.get_manifest();
    let member = manifest.find_member(id);
    let is_retiring = member.is_some_and(|member| member.is_retiring);
    let is_removed = member.is_none() && manifest.list_signing_keys(id).next().is_some();
    let parameters = manifest.parameters.clone();
    if (is_removed || is_retiring && !force) && !options.no_publish {
        super::change::publish_signed_revisions(&mut authority, &options.connection)?;
    }
    if !is_removed && !id.is_gateway() && !force && !options.no_publish {
        // Without an answer, the wait for the last receipt reports the cause.
        let live = fetch_live_state(
            authority.get_manifest(),
            &options.connection.create_client()?,
        );
        ensure!(
            !live.is_ok_and(|live| live.pending_sites.contains(&id) && !live.is_running(id)),
            "site {id} is pending: it has never connected, so it files no last receipt; pass --force to remove it"
        );
    }
    // Other changes must not wait for this one.
    drop(authority);
    if is_removed {
        println!("Node {id} is already retired.");
        return Ok(());
    }
    if id.is_gateway() && !force {
        return super::retire_gateway::retire_gateway(id, &options);
    }
    if !force {
        if !is_retiring {
            commit_change(Change::BeginRetirement(id), &options)?;
        }
        if options.no_publish {
            println!(
                "Site {id} stops once the revision is published. Repeat this command then, to remove it."
            );
            return Ok(());
        }
        wait_for_final_receipt(id, &parameters, &options)?;
    }
    let change = if force {
        Change::Retire(id)
    } else {
        Change::CompleteRetirement(id)
    };
    commit_change(change, &options)?;
    if !id.is_gateway() {
        println!(
            "Site {id} owes its share until the period ends. `nexbridge fleet end-period` ends it now."
        );
    }
    Ok(())
}

fn wait_for_final_receipt(
    id: NodeId,
    parameters: &FleetParameters,
    options: &ChangeOptions,
) -> Result<()> {
    let client = options.connection.create_client()?;
    let timeout = Duration::from_secs(parameters.settlement_interval_s.into()) + SETTLING_MARGIN;
    println!(
        "Site {id} stops moving power. Waiting up to {} s for its last receipt.",
        timeout.as_secs()
    );
    let deadline = Instant::now() + timeout;
    loop {
        let cause = match client.fetch_last_receipt(id) {
            Ok(Some(last))
                if last.receipt.value.is_final
                    && last
                        .acknowledgement
                        .is_certified_by(&GatewayKeys::new(parameters)) =>
            {
                return Ok(());
            }
            Ok(_) => "it has not filed its last receipt".to_owned(),
            Err(error) => error.to_string(),
        };
        if Instant::now() >= deadline {
            bail!(
                "site {id} is still a member, with ratings of 0 W: {cause}; repeat the command, or pass --force if the site will not return"
            );
        }
        std::thread::sleep(POLL_PERIOD);
    }
}
