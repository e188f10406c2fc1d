//! `nexbridge fleet add`.

use super::change::{ChangeOptions, commit_locked_change, publish_signed_revisions};
use anyhow::Result;
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::enrollment::{read_enrollment, read_enrollments};
use nexbridge_types::Member;
use nexbridge_types::zone::ZoneName;
use std::collections::BTreeSet;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The files from `nexbridge site init`, or directories with them
    #[arg(required = true, value_name = "REQUEST")]
    requests: Vec<PathBuf>,
    /// The innermost zone of the new sites
    #[arg(long, value_name = "ZONE")]
    zone: Option<ZoneName>,
    #[command(flatten)]
    options: ChangeOptions,
}

/// A directory may keep the requests that earlier runs have enrolled.
pub fn run(
    Arguments {
        requests,
        zone,
        options,
    }: Arguments,
) -> Result<()> {
    let directory = FleetDirectory::new(&options.connection.fleet);
    let mut authority = Authority::open(&directory)?;
    let manifest = authority.get_manifest();
    let former_keys = manifest
        .former_members
        .iter()
        .map(|former| former.member.keys.signing.0);
    let former_keys = BTreeSet::from_iter(former_keys);
    let is_enrolled = |request: &Member| {
        former_keys.contains(&request.keys.signing.0)
            || (manifest.find_member(request.id)).is_some_and(|member| member.keys == request.keys)
    };
    let (mut members, mut enrolled_ids) = (Vec::new(), BTreeSet::new());
    for path in &requests {
        if !path.is_dir() {
            members.push(read_enrollment(path)?);
            continue;
        }
        for request in read_enrollments(path)? {
            if is_enrolled(&request) {
                enrolled_ids.insert(request.id);
            } else {
                members.push(request);
            }
        }
    }
    let zone_id = zone
        .map(|name| super::zone::find_zone(manifest, name))
        .transpose()?;
    for member in members.iter_mut().filter(|member| !member.id.is_gateway()) {
        member.zone.id = zone_id;
    }
    if manifest.parameters.has_zones
        && zone.is_none()
        && members.iter().any(|member| !member.id.is_gateway())
    {
        eprintln!(
            "warning: without --zone, no zone's limit binds the new sites until `nexbridge fleet zone` assigns them"
        );
    }
    if !enrolled_ids.is_empty() {
        println!(
            "Requests that were enrolled before: {}.",
            enrolled_ids.len()
        );
        // An interrupted run may have signed their revision without writing their files.
        authority.export_site_manifests(|id| {
            enrolled_ids.contains(&id) && !directory.get_node_manifest_path(id).exists()
        })?;
    }
    if !members.is_empty() {
        commit_locked_change(authority, Change::Add(members), &options)
    } else if options.no_publish {
        Ok(())
    } else {
        publish_signed_revisions(&mut authority, &options.connection)
    }
}
