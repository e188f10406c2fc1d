//! `nexbridge fleet zone`.

use super::DirectoryArgument;
use super::change::{ChangeOptions, commit_change, commit_locked_change};
use crate::limit::parse_magnitude;
use anyhow::{Context, Result, ensure};
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::zoning::ZoneChange;
use nexbridge_fleet::{FleetDirectory, read_current_manifest};
use nexbridge_tables::table::write_table;
use nexbridge_tables::zones::{read_site_zones, read_zones, write_zones};
use nexbridge_types::zone::{Zone, ZoneId, ZoneName};
use nexbridge_types::{Manifest, NodeId, Power};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a zone, or change its parent, its limits or its sites
    Set(SetArguments),
    /// Remove a zone. Its sites and the zones within it pass to its parent
    Remove {
        zone: ZoneName,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Take sites out of all zones
    Unassign {
        /// Ids and ranges, such as 3,10-19
        #[arg(required = true, value_name = "SITES", value_delimiter = ',', value_parser = parse_site_range)]
        sites: Vec<SiteRange>,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Replace all zones with those of a zones.csv
    Import {
        /// With the columns zone, parent, max_export_kw and max_import_kw
        zones: PathBuf,
        /// With the columns site_id and zone. A site that it omits keeps its zone
        #[arg(long, value_name = "FILE")]
        sites: Option<PathBuf>,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Write the manifest's zones as zones.csv and site-zones.csv, which `import` reads
    Export {
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
        #[command(flatten)]
        directory: DirectoryArgument,
    },
}

#[derive(clap::Args)]
pub struct SetArguments {
    zone: ZoneName,
    /// The zone that contains it, or `fleet` for none [default: unchanged]
    #[arg(long, value_name = "ZONE")]
    parent: Option<String>,
    /// The most net discharge power, such as 3MW, or `none` [default: unchanged]
    #[arg(long, value_name = "POWER", allow_hyphen_values = true, value_parser = parse_limit)]
    export: Option<OptionalLimit>,
    /// The same for the charge power
    #[arg(long, value_name = "POWER", allow_hyphen_values = true, value_parser = parse_limit)]
    import: Option<OptionalLimit>,
    /// Move these sites into it, such as 3,10-19
    #[arg(long, value_name = "SITES", value_delimiter = ',', value_parser = parse_site_range)]
    sites: Vec<SiteRange>,
    #[command(flatten)]
    options: ChangeOptions,
}

#[derive(Clone, Copy)]
struct OptionalLimit(Option<Power>);

#[derive(Clone, Copy)]
pub struct SiteRange(NodeId, NodeId);

fn parse_limit(text: &str) -> Result<OptionalLimit> {
    let text = Some(text).filter(|text| !text.eq_ignore_ascii_case("none"));
    Ok(OptionalLimit(text.map(parse_magnitude).transpose()?))
}

fn parse_site_range(text: &str) -> Result<SiteRange> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let [first, last] = [first, last].map(|id| {
        let id = id
            .trim()
            .parse()
            .ok()
            .filter(|id: &NodeId| !id.is_gateway());
        id.context("expected a site id, or a range such as 10-19")
    });
    let range = SiteRange(first?, last?);
    ensure!(range.0 <= range.1, "the first id exceeds the last");
    Ok(range)
}

/// The ends of each range must be members. The ids between them may have gaps.
fn assign_sites(
    manifest: &Manifest,
    ranges: &[SiteRange],
    zone_id: Option<ZoneId>,
) -> Result<BTreeMap<NodeId, Option<ZoneId>>> {
    let mut assignments = BTreeMap::new();
    for range in ranges {
        let [first, last] = [range.0, range.1].map(|id| {
            (manifest.find_member_index(id)).with_context(|| format!("site {id} is not a member"))
        });
        assignments.extend(
            manifest.members[first?..=last?]
                .iter()
                .map(|member| (member.id, zone_id)),
        );
    }
    Ok(assignments)
}

pub(super) fn find_zone(manifest: &Manifest, name: ZoneName) -> Result<ZoneId> {
    (manifest.zones.find_id(name)).with_context(|| format!("the fleet has no zone `{name}`"))
}

fn set_zone(manifest: &Manifest, arguments: &SetArguments) -> Result<ZoneChange> {
    let mut zones = manifest.zones.clone();
    let id = zones.find_id(arguments.zone).unwrap_or(zones.allocate_id());
    let zone = zones.entry(id).or_insert(Zone {
        name: arguments.zone,
        parent: None,
        limits: [None; 2],
    });
    if let Some(parent) = &arguments.parent {
        let name = Some(parent).filter(|name| !name.eq_ignore_ascii_case("fleet"));
        zone.parent = name
            .map(|name| find_zone(manifest, name.parse()?))
            .transpose()?;
    }
    for (limit, argument) in zone
        .limits
        .iter_mut()
        .zip([arguments.export, arguments.import])
    {
        *limit = argument.map_or(*limit, |argument| argument.0);
    }
    let assignments = assign_sites(manifest, &arguments.sites, Some(id))?;
    Ok(ZoneChange { zones, assignments })
}

fn remove_zone(manifest: &Manifest, name: ZoneName) -> Result<ZoneChange> {
    let (id, mut zones) = (find_zone(manifest, name)?, manifest.zones.clone());
    let parent = zones.remove(&id).and_then(|zone| zone.parent);
    for child in zones.values_mut().filter(|zone| zone.parent == Some(id)) {
        child.parent = parent;
    }
    let members = manifest
        .members
        .iter()
        .filter(|member| member.zone.id == Some(id));
    let assignments = members.map(|member| (member.id, parent)).collect();
    Ok(ZoneChange { zones, assignments })
}

/// Reads a `zones.csv`, and the column `zone` of a list of sites.
fn read_zone_change(zones_path: &Path, sites_path: Option<&Path>) -> Result<ZoneChange> {
    let zones = read_zones(zones_path)?;
    let mut assignments = BTreeMap::new();
    if let Some(path) = sites_path {
        assignments = read_site_zones(path, &zones)?;
        ensure!(
            !assignments.is_empty(),
            "{} has no column zone, or no rows",
            path.display()
        );
    }
    Ok(ZoneChange { zones, assignments })
}

fn export_zones(manifest: &Manifest, directory: &Path) -> Result<()> {
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    write_zones(&directory.join("zones.csv"), &manifest.zones)?;
    let sites = manifest
        .members
        .iter()
        .filter(|member| !member.id.is_gateway());
    let rows = sites.map(|member| {
        let name = member
            .zone
            .id
            .map(|id| manifest.zones[&id].name.to_string());
        [member.id.to_string(), name.unwrap_or_default()]
    });
    write_table(&directory.join("site-zones.csv"), ["site_id", "zone"], rows)?;
    println!(
        "Wrote zones.csv and site-zones.csv to {}.",
        directory.display()
    );
    Ok(())
}

fn commit_zone_change(
    options: &ChangeOptions,
    build_change: impl FnOnce(&Manifest) -> Result<ZoneChange>,
) -> Result<()> {
    let authority = Authority::open(&FleetDirectory::new(&options.connection.fleet))?;
    let manifest = authority.get_manifest();
    let change = build_change(manifest)?;
    let kept_ids = change.zones.build_name_index();
    for zone in
        (manifest.zones.values()).filter(|zone| !kept_ids.contains_key(&zone.name.fold_case()))
    {
        eprintln!(
            "warning: the change removes the zone `{0}`, so no limit from `limit {0}` binds any more",
            zone.name
        );
    }
    let steps = change.split_into_revisions(manifest)?;
    let mut changes = steps.into_iter().map(Change::SetZones);
    let Some(first) = changes.next() else {
        println!("Nothing was signed: the manifest already has these zones.");
        return Ok(());
    };
    commit_locked_change(authority, first, options)?;
    changes
        .try_for_each(|change| commit_change(change, options))
        .context("repeat the command for the remaining sites")
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Set(arguments) => commit_zone_change(&arguments.options, |manifest| {
            set_zone(manifest, &arguments)
        }),
        Command::Remove { zone, options } => {
            commit_zone_change(&options, |manifest| remove_zone(manifest, zone))
        }
        Command::Unassign { sites, options } => commit_zone_change(&options, |manifest| {
            Ok(ZoneChange {
                zones: manifest.zones.clone(),
                assignments: assign_sites(manifest, &sites, None)?,
            })
        }),
        Command::Import {
            zones,
            sites,
            options,
        } => commit_zone_change(&options, |manifest| {
            Ok(read_zone_change(&zones, sites.as_deref())?.adopt_ids(&manifest.zones))
        }),
        Command::Export { output, directory } => export_zones(
            &read_current_manifest(&directory.open()?.get_manifest_path())?,
            &output,
        ),
    }
}
