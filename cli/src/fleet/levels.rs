//! `nexbridge fleet versions` and `activate`.

use super::change::{ChangeOptions, commit_locked_change};
use anyhow::{Result, ensure};
use nexbridge_api::quantity::format_quantity;
use nexbridge_api::releases::Release;
use nexbridge_fleet::activation::{check_next_level, list_objections};
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::{FleetDirectory, read_current_manifest};
use nexbridge_types::{Level, Manifest, Member, NodeId};
use nexbridged::connection::ConnectionArguments;
use std::collections::BTreeMap;
use std::io::{BufWriter, Write};

#[derive(clap::Args)]
pub struct ActivateArguments {
    /// The new level, which `fleet versions` shows for each release
    level: u8,
    /// Activate it even if a gateway, over 1% of the capacity or the health of the mesh is lost
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    options: ChangeOptions,
}

/// Returns the release of each gateway that answers, and of each site that one of them knows.
fn fetch_releases(
    connection: &ConnectionArguments,
    manifest: &Manifest,
) -> Result<BTreeMap<NodeId, Release>> {
    let client = connection.create_client()?;
    let mut statuses = Vec::from_iter(
        (client.fetch_all_statuses().into_iter().enumerate())
            .filter_map(|(index, status)| Some((index, status.ok()?)))
            .filter(|(_, status)| status.fleet_id == hex::encode(manifest.parameters.fleet_id)),
    );
    ensure!(
        !statuses.is_empty(),
        "no gateway of this fleet answers; see `nexbridge status`"
    );
    // The list of a cut-off gateway may be old, so the others replace its entries.
    statuses.sort_by_key(|(_, status)| status.holds_command);
    let mut releases = BTreeMap::new();
    for (index, status) in statuses {
        let list = client.fetch_releases(index)?;
        releases.insert(status.gateway.parse()?, list.gateway_release);
        for group in list.groups {
            releases.extend((group.site_ids.iter()).map(|id| (NodeId(*id), group.release.clone())));
        }
    }
    Ok(releases)
}

/// The highest level and the numbers of the version, by which releases are ordered. An unknown one is the oldest.
fn build_release_key(release: Option<&Release>) -> Option<(u8, Vec<u64>)> {
    let numbers = release?
        .version
        .split('.')
        .map_while(|number| number.parse().ok());
    Some((release?.highest_protocol_level, numbers.collect()))
}

pub fn print_versions(connection: &ConnectionArguments) -> Result<()> {
    let manifest =
        read_current_manifest(&FleetDirectory::new(&connection.fleet).get_manifest_path())?;
    let releases = fetch_releases(connection, &manifest)?;
    let mut groups = BTreeMap::<_, Vec<&Member>>::new();
    for member in &manifest.members {
        (groups
            .entry(build_release_key(releases.get(&member.id)))
            .or_default())
        .push(member);
    }
    let format_release = |id| match releases.get(&id) {
        Some(release) => format!(
            "{:<9} {:<7}",
            release.version,
            release.get_levels().to_string()
        ),
        None => format!("{:<17}", "unknown"),
    };
    let (level, total_wh) = (
        manifest.parameters.protocol_level,
        manifest.parameters.total_capacity.0,
    );
    let mut output = BufWriter::new(std::io::stdout().lock());
    writeln!(output, "The fleet has protocol level {level}.\n")?;
    writeln!(output, "RELEASE   LEVELS  GATEWAYS    SITES  CAPACITY")?;
    for members in groups.values().rev() {
        let gateway_count = members
            .iter()
            .filter(|member| member.id.is_gateway())
            .count();
        let capacity_wh: i64 = members
            .iter()
            .map(|member| member.nameplate.capacity.0)
            .sum();
        writeln!(
            output,
            "{} {gateway_count:>8} {:>8}  {} ({:.1}%)",
            format_release(members[0].id),
            members.len() - gateway_count,
            format_quantity(capacity_wh, "Wh"),
            100.0 * capacity_wh as f64 / total_wh as f64
        )?;
    }
    groups.pop_last();
    if !groups.is_empty() {
        writeln!(output, "\nBEHIND    RELEASE   LEVELS  CAPACITY")?;
    }
    for Member { id, nameplate, .. } in groups.into_values().flatten() {
        let is_outdated =
            (releases.get(id)).is_some_and(|release| release.get_levels().highest < level);
        writeln!(
            output,
            "{:<9} {} {}{}",
            id.to_string(),
            format_release(*id),
            format_quantity(nameplate.capacity.0, "Wh"),
            if is_outdated { ", outdated" } else { "" }
        )?;
    }
    Ok(output.flush()?)
}

pub fn activate_level(arguments: &ActivateArguments) -> Result<()> {
    let (level, connection) = (Level(arguments.level), &arguments.options.connection);
    let authority = Authority::open(&FleetDirectory::new(&connection.fleet))?;
    let manifest = authority.get_manifest();
    check_next_level(&manifest.parameters, level)?;
    if !arguments.force {
        let releases = fetch_releases(connection, manifest)?;
        let is_ready =
            |id| (releases.get(&id)).is_some_and(|release| release.get_levels().contains(level));
        let objections = list_objections(manifest, is_ready)?;
        ensure!(
            objections.is_empty(),
            "the fleet is not ready for level {level}: {}. See `nexbridge fleet versions`, or pass --force",
            objections.join("; ")
        );
    }
    commit_locked_change(authority, Change::Activate(level), &arguments.options)
}
