//! The `nexbridge fleet` commands that sign, publish and export revisions of the manifest.

use super::link_warnings::warn_about_links;
use super::live_state::fetch_live_state;
use super::{DirectoryArgument, parse_public_key};
use anyhow::{Context, Result, ensure};
use nexbridge_api::Status;
use nexbridge_client::GatewayClient;
use nexbridge_fleet::address::Connectivity;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::build::FIRST_REVISION;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::enrollment::read_enrollment;
use nexbridge_fleet::host::remove_retired_nodes;
use nexbridge_fleet::price::parse_price;
use nexbridge_fleet::{
    FleetDirectory, FleetSettings, generate_secret_key, read_current_manifest, write_secret_key,
};
use nexbridge_migration::manifest::version_1::is_version_1;
use nexbridge_settlement::Schedule;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::DEFAULT_EPOCH_PERIOD_MS;
use nexbridge_types::{FleetTime, Member, NodeId};
use nexbridged::connection::ConnectionArguments;
use nexbridged::connectivity::IpVersionArgument;
use nexbridged::ratings::RatingArguments;
use std::collections::BTreeSet;
use std::path::PathBuf;

/// The fleet time in a status may lag a correct clock by this much.
const MAX_STATUS_AGE_MS: u64 = 2_000;
/// The gateways that answer a later command may lack that revision.
const PUBLISHED_REVISION_FILE_NAME: &str = "published-revision";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Replace a member's key and address with those of a new enrollment request
    Rekey {
        /// The file from `nexbridge site init`, with the member's id and ratings
        request: PathBuf,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Replace a member's address, and keep its key
    SetAddress {
        /// A site id, or a gateway such as g0
        id: NodeId,
        /// An IP address or a host name, with the UDP port
        #[arg(value_name = "HOST:PORT", required_unless_present = "none")]
        address: Option<String>,
        /// The site only connects outward from now on
        #[arg(long, conflicts_with = "address")]
        none: bool,
        #[command(flatten)]
        versions: IpVersionArgument,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Replace a site's capacity and power limits
    SetRatings {
        /// A site id
        id: NodeId,
        #[command(flatten)]
        ratings: RatingArguments,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Replace the time between two epochs, on which the speed of a takeover depends
    SetEpochPeriod {
        #[arg(value_name = "MILLISECONDS", long = "milliseconds", default_value_t = DEFAULT_EPOCH_PERIOD_MS)]
        period_ms: u32,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// End the settlement period with the current interval, so that changed weights apply from the next
    EndPeriod(ChangeOptions),
    /// Let the other gateways restart without waiting for a gateway that is lost
    Waive {
        /// A gateway such as g0
        gateway: NodeId,
        /// Wait for the gateway again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Rebuild the gateways' settlement log from the sites, after the loss of a majority of their disks
    RebuildLog(ChangeOptions),
    /// Convert the manifest of release 0.1.0, and rewrite every site's manifest file
    Upgrade {
        /// Price of each kWh charged or discharged, in currency units [default: 0.03]
        #[arg(long, value_name = "PRICE", value_parser = parse_price)]
        throughput_price_per_kwh: Option<i64>,
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Manage the keys that may sign setpoints and prices
    #[command(subcommand)]
    Operator(OperatorCommand),
    /// Submit the signed revisions that the gateways lack
    Publish(ConnectionArguments),
    /// Write a node's manifest file at the current revision
    Export {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// A site id, or a gateway such as g0
        #[arg(long)]
        id: NodeId,
    },
}

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Create a secret key and print its public key
    CreateKey {
        /// The key file to create
        file: PathBuf,
    },
    /// Print the public keys in the manifest
    List(DirectoryArgument),
    /// Allow a key to sign setpoints and prices
    Add(OperatorChange),
    /// Revoke a key
    Remove(OperatorChange),
}

#[derive(clap::Args)]
pub struct OperatorChange {
    /// The public key
    #[arg(value_name = "HEX", value_parser = parse_public_key)]
    key: SignerKey,
    #[command(flatten)]
    options: ChangeOptions,
}

#[derive(clap::Args)]
pub struct ChangeOptions {
    /// Only sign and save the revision, for a later `fleet publish`
    #[arg(long)]
    pub no_publish: bool,
    #[command(flatten)]
    pub connection: ConnectionArguments,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Rekey { request, options } => {
            commit_change(Change::Rekey(read_enrollment(&request)?), &options)
        }
        Command::SetAddress {
            id,
            address,
            versions,
            options,
            ..
        } => {
            let authority = Authority::open(&FleetDirectory::new(&options.connection.fleet))?;
            let member = authority.get_manifest().find_member(id);
            let ip_versions = versions
                .ip_versions
                .or(member.and_then(|member| member.ip_versions));
            let connectivity = Connectivity::resolve_address(address.as_deref(), ip_versions)?;
            if let Some((host_name, address)) =
                connectivity.host_name.as_ref().zip(connectivity.address)
            {
                println!("{host_name} has the address {}.", address.ip());
            }
            commit_locked_change(authority, Change::SetAddress(id, connectivity), &options)
        }
        Command::SetRatings {
            id,
            ratings,
            options,
        } => commit_change(
            Change::SetRatings(id, ratings.build_nameplate(id)?),
            &options,
        ),
        Command::SetEpochPeriod { period_ms, options } => {
            commit_change(Change::SetEpochPeriod { period_ms }, &options)
        }
        Command::EndPeriod(options) => commit_change(Change::EndPeriod, &options),
        Command::Waive {
            gateway,
            undo,
            options,
        } => commit_change(
            Change::SetWaiver {
                gateway,
                is_waived: !undo,
            },
            &options,
        ),
        Command::RebuildLog(options) => commit_change(Change::StartLogGeneration, &options),
        Command::Upgrade {
            throughput_price_per_kwh,
            directory,
        } => upgrade_manifest(&directory.open()?, throughput_price_per_kwh),
        Command::Operator(command) => run_operator_command(command),
        Command::Publish(connection) => {
            let mut authority = Authority::open(&FleetDirectory::new(&connection.fleet))?;
            publish_signed_revisions(&mut authority, &connection)
        }
        Command::Export { directory, id } => {
            export_node_manifest(&Authority::open(&directory.open()?)?, id)
        }
    }
}

fn run_operator_command(command: OperatorCommand) -> Result<()> {
    let keys = match command {
        OperatorCommand::Add(OperatorChange { key, options }) => {
            return commit_change(Change::AddOperator(key), &options);
        }
        OperatorCommand::Remove(OperatorChange { key, options }) => {
            return commit_change(Change::RemoveOperator(key), &options);
        }
        OperatorCommand::CreateKey { file } => {
            let secret = generate_secret_key();
            write_secret_key(&file, &secret)?;
            vec![secret.derive_public_keys().signing]
        }
        OperatorCommand::List(directory) => {
            read_current_manifest(&directory.open()?.get_manifest_path())?
                .parameters
                .operator_keys
        }
    };
    for key in keys {
        println!("{}", hex::encode(key.0));
    }
    Ok(())
}

/// Can be repeated after an interruption.
fn upgrade_manifest(
    directory: &FleetDirectory,
    throughput_price_micros_per_kwh: Option<i64>,
) -> Result<()> {
    let mut authority = Authority::open(directory)?;
    let needs_upgrade = is_version_1(&authority.get_manifest().parameters);
    if needs_upgrade {
        let defaults = FleetSettings::new(FleetTime(0));
        authority.commit_change(&Change::Upgrade {
            throughput_price_micros_per_kwh: throughput_price_micros_per_kwh
                .unwrap_or(defaults.throughput_price_micros_per_kwh),
        })?;
    }
    let signed_price = authority
        .get_manifest()
        .parameters
        .throughput_price_micros_per_kwh;
    ensure!(
        throughput_price_micros_per_kwh.is_none_or(|price| price == signed_price),
        "the manifest already has a throughput price of {} per kWh; change it with `nexbridge prices set`",
        signed_price as f64 / 1e6
    );
    authority.export_site_manifests(|_| true)?;
    let revision = authority.get_manifest().parameters.revision;
    if needs_upgrade {
        println!("Signed revision {revision}, which has the current format.");
    } else {
        println!(
            "Nothing was signed: only a manifest of release 0.1.0 needs an upgrade, and revision {revision} is newer."
        );
    }
    println!(
        "Once the gateways run, `nexbridge fleet publish` sends any unpublished revision to the nodes \
         that do not start from this directory."
    );
    Ok(())
}

pub fn commit_change(change: Change, options: &ChangeOptions) -> Result<()> {
    let directory = FleetDirectory::new(&options.connection.fleet);
    commit_locked_change(Authority::open(&directory)?, change, options)
}

/// For a caller that has checked a condition on the manifest of `authority`.
pub fn commit_locked_change(
    mut authority: Authority,
    change: Change,
    options: &ChangeOptions,
) -> Result<()> {
    if change.may_change_links() {
        load_live_state(&mut authority, options)?;
    }
    commit_live_change(&mut authority, change, options)
}

/// For a caller that has given `authority` the live state.
pub fn commit_live_change(
    authority: &mut Authority,
    change: Change,
    options: &ChangeOptions,
) -> Result<()> {
    // Invalid connection options must fail before anything is signed.
    let client = (!options.no_publish)
        .then(|| options.connection.create_client())
        .transpose()?;
    let state = match &client {
        Some(client) => check_gateway_revisions(authority, client)?,
        None => None,
    };
    let old_manifest = authority.get_manifest().clone();
    let update = match state {
        Some(state) => authority.commit_change_at(&change, state.fleet_time)?,
        None => authority.commit_change(&change)?,
    };
    println!(
        "Signed revision {}: {} sites, {} links added, {} links removed.",
        update.parameters.revision,
        update.parameters.site_count,
        update.added_links.len(),
        update.removed_links.len()
    );
    if change.may_change_links() {
        warn_about_links(
            &old_manifest,
            authority.get_manifest(),
            authority.get_live_state(),
        )?;
    }
    let changed_ids = match change {
        Change::Add(members) => members.iter().map(|member| member.id).collect(),
        Change::Rekey(Member { id, .. }) | Change::SetRatings(id, _) => [id].into(),
        _ => BTreeSet::new(),
    };
    export_node_manifests(authority, changed_ids, &options.connection)?;
    if let Some(state) = state {
        correct_revision_time(authority, state, &options.connection)?;
    }
    match client {
        Some(client) => publish_updates(authority, &client, &options.connection),
        None => Ok(()),
    }
}

/// What the gateways report before a publication.
#[derive(Clone, Copy)]
struct PublicationState {
    fleet_time: FleetTime,
    /// The newest that any of them has.
    revision: u64,
}

/// Fails if a gateway has a revision that `authority` lacks, whose number must not be signed again.
/// Returns `None` if no gateway of the fleet answers.
fn check_gateway_revisions(
    authority: &Authority,
    client: &GatewayClient,
) -> Result<Option<PublicationState>> {
    let parameters = &authority.get_manifest().parameters;
    let statuses: Vec<_> = (client.fetch_all_statuses().into_iter().flatten())
        .filter(|status| status.fleet_id == hex::encode(parameters.fleet_id))
        .collect();
    for status in &statuses {
        ensure!(
            status.manifest_revision <= parameters.revision,
            "gateway {} has revision {}, but this directory only has revision {}; copy the files from \
             `manifest-updates` in its data directory to `updates`",
            status.gateway,
            status.manifest_revision,
            parameters.revision
        );
    }
    let revision = statuses.iter().map(|status| status.manifest_revision).max();
    Ok(Status::select_best(&statuses)
        .zip(revision)
        .map(|((_, status), revision)| PublicationState {
            fleet_time: FleetTime(status.fleet_time_ms),
            revision,
        }))
}

/// Returns the newest revision that a gateway has accepted from this directory, or zero.
fn read_published_revision(connection: &ConnectionArguments) -> Result<u64> {
    let path = connection.fleet.join(PUBLISHED_REVISION_FILE_NAME);
    if !path.try_exists()? {
        return Ok(0);
    }
    let read_number = || -> Result<u64> { Ok(std::fs::read_to_string(&path)?.trim().parse()?) };
    read_number().with_context(|| format!("cannot read {}", path.display()))
}

/// Signs an empty revision at the fleet time if the newest one would apply only in a later interval, or if
/// an unpublished forced removal is dated in another interval. The close pays its member up to that time.
/// It does likewise for the removal of an operator key at another time.
fn correct_revision_time(
    authority: &mut Authority,
    state: PublicationState,
    connection: &ConnectionArguments,
) -> Result<()> {
    let published_revision = state.revision.max(read_published_revision(connection)?);
    let manifest = authority.get_manifest();
    let (schedule, revision) = (
        Schedule::new(&manifest.parameters),
        manifest.parameters.revision,
    );
    let latest_interval = schedule.get_interval(FleetTime(state.fleet_time.0 + MAX_STATUS_AGE_MS));
    let current_intervals = schedule.get_interval(state.fleet_time)..=latest_interval;
    let has_misdated_removal = manifest
        .iterate_forced_removals()
        .any(|(_, removal_revision)| {
            removal_revision > published_revision
                && (manifest.find_publication_time(removal_revision))
                    .is_none_or(|time| !current_intervals.contains(&schedule.get_interval(time)))
        });
    if has_misdated_removal
        || manifest.find_revision_before(schedule.get_end_time(latest_interval)) < revision
    {
        let first_revision = published_revision + 1;
        authority.commit_change_at(&Change::CorrectTime { first_revision }, state.fleet_time)?;
        println!(
            "Signed revision {} at the fleet time, because an earlier one has another time.",
            revision + 1
        );
    }
    Ok(())
}

/// Publishes revisions that an earlier command has signed.
pub fn publish_signed_revisions(
    authority: &mut Authority,
    connection: &ConnectionArguments,
) -> Result<()> {
    let client = connection.create_client()?;
    if let Some(state) = check_gateway_revisions(authority, &client)? {
        correct_revision_time(authority, state, connection)?;
    }
    if authority.get_manifest().parameters.revision == FIRST_REVISION {
        println!(
            "The manifest has not changed since `fleet init`, so there is nothing to publish."
        );
        return Ok(());
    }
    publish_updates(authority, &client, connection)
}

fn export_node_manifests(
    authority: &Authority,
    mut ids: BTreeSet<NodeId>,
    connection: &ConnectionArguments,
) -> Result<()> {
    let site_count = ids.iter().filter(|id| !id.is_gateway()).count();
    if site_count > super::MAX_LISTED_COUNT {
        authority.export_site_manifests(|id| ids.contains(&id))?;
        let directory = connection.fleet.join("manifests");
        println!(
            "The manifests of the {site_count} sites are {}/ID.manifest.",
            directory.display()
        );
        ids.retain(|id| id.is_gateway());
    }
    ids.into_iter()
        .try_for_each(|id| export_node_manifest(authority, id))
}

fn export_node_manifest(authority: &Authority, id: NodeId) -> Result<()> {
    println!(
        "The manifest of node {id} is {}.",
        authority.export_node_manifest(id)?.display()
    );
    Ok(())
}

/// One gateway suffices, because the others receive the updates over the mesh.
fn publish_updates(
    authority: &Authority,
    client: &GatewayClient,
    connection: &ConnectionArguments,
) -> Result<()> {
    let revision = authority.get_manifest().parameters.revision;
    let publish_to = |index| {
        let result =
            authority.publish_updates(|content| Ok(client.submit_manifest_update(index, content)?));
        let url = client.get_url(index);
        match &result {
            Ok(()) => println!("The gateway at {url} has stored revision {revision}."),
            Err(error) => eprintln!("warning: the gateway at {url}: {error:#}"),
        }
        result.is_ok()
    };
    let is_published = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..client.get_gateway_count())
            .map(|index| scope.spawn(move || publish_to(index)))
            .collect();
        threads
            .into_iter()
            .any(|thread| thread.join().is_ok_and(|is_stored| is_stored))
    });
    ensure!(
        is_published,
        "revision {revision} is saved, but no gateway has accepted it; retry with `nexbridge fleet publish`"
    );
    let path = connection.fleet.join(PUBLISHED_REVISION_FILE_NAME);
    nexbridge_fleet::replace_file(&path, format!("{revision}\n").as_bytes())?;
    for id in remove_retired_nodes(
        &FleetDirectory::new(&connection.fleet),
        authority.get_manifest(),
    )? {
        println!("Removed node {id} from this host's launch.json. Its key and data are kept.");
    }
    Ok(())
}

/// Gives `authority` the live state, if the options allow that and a gateway has it.
pub fn load_live_state(authority: &mut Authority, options: &ChangeOptions) -> Result<()> {
    if !options.no_publish {
        match fetch_live_state(
            authority.get_manifest(),
            &options.connection.create_client()?,
        ) {
            Ok(live) => authority.set_live_state(live),
            Err(error) => eprintln!("warning: {error:#}, so every site and link is taken to work"),
        }
    }
    Ok(())
}
