//! `nexbridge fleet relink`.

use super::change::{ChangeOptions, commit_live_change, load_live_state, publish_signed_revisions};
use super::format_list;
use super::live_state::fetch_live_state;
use anyhow::{Context, Result, ensure};
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::{Change, LinkChanges, plan_repair};
use nexbridge_fleet::topology::LiveState;
use nexbridge_tables::{Link, read_links};
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
pub struct Arguments {
    /// Replace the dead links, and give every running site working ones
    #[arg(long, group = "changes", conflicts_with_all = ["add", "remove", "links"])]
    repair: bool,
    /// Links to add, such as 5-11 or 5-g0
    #[arg(long, group = "changes", value_name = "A-B", num_args = 1.., value_delimiter = ',', value_parser = parse_link)]
    add: Vec<Link>,
    /// Links to remove
    #[arg(long, group = "changes", value_name = "A-B", num_args = 1.., value_delimiter = ',', value_parser = parse_link)]
    remove: Vec<Link>,
    /// Replace all links between sites with those of a links.csv
    #[arg(long, group = "changes", value_name = "FILE", conflicts_with_all = ["add", "remove"])]
    links: Option<PathBuf>,
    /// Remove the links of stopped sites too, although their neighbors hold their key shares
    #[arg(long, conflicts_with = "repair")]
    force: bool,
    /// Check and list the changes, and sign nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    options: ChangeOptions,
}

fn parse_link(text: &str) -> Result<Link, &'static str> {
    let parse_ends = || {
        let (a, b) = text.split_once('-')?;
        let [a, b] = [a, b].map(|end| end.trim().parse::<NodeId>().ok());
        Some((a?.min(b?), a?.max(b?)))
    };
    parse_ends().ok_or("expected two ids with a hyphen, such as 5-11 or 5-g0")
}

pub fn run(arguments: Arguments) -> Result<()> {
    let options = &arguments.options;
    let mut authority = Authority::open(&FleetDirectory::new(&options.connection.fleet))?;
    let changes = if arguments.repair {
        plan_live_repair(&mut authority, options)?
    } else {
        load_live_state(&mut authority, options)?;
        let mut changes = match &arguments.links {
            Some(path) => compare_links(authority.get_manifest(), path)?,
            None => LinkChanges {
                added: BTreeSet::from_iter(arguments.add),
                removed: BTreeSet::from_iter(arguments.remove),
            },
        };
        let losses = changes.list_key_share_losses(authority.get_live_state());
        if !losses.is_empty() && !arguments.force {
            let reason = format!(
                "links of stopped sites, whose neighbors hold their key shares: {}. A site that has also lost its disk and \
                 its key needs every share to continue its bill. Repeat the command once those sites run, or pass --force",
                format_list(losses.iter().map(|(a, b)| format!("{a}-{b}")))
            );
            ensure!(arguments.links.is_some(), "cannot remove {reason}");
            eprintln!("warning: keeping {reason}");
            changes.removed.retain(|link| !losses.contains(link));
        }
        changes
    };
    if changes.is_empty() {
        println!("No link is to change, so nothing was signed.");
        // An interrupted run may have signed the changes without publishing them.
        if !arguments.dry_run && !options.no_publish {
            publish_signed_revisions(&mut authority, &options.connection)?;
        }
        return Ok(());
    }
    let format_links = |links: &BTreeSet<Link>| {
        let names = links.iter().map(|(a, b)| format!("{a}-{b}"));
        if arguments.dry_run && !links.is_empty() {
            Vec::from_iter(names).join(" ")
        } else {
            format_list(names)
        }
    };
    println!("Add:     {}", format_links(&changes.added));
    println!("Remove:  {}", format_links(&changes.removed));
    warn_about_key_shares(&changes, authority.get_live_state());
    // No part is signed unless the whole is valid.
    Change::Relink(changes.clone())
        .derive_live_manifest(authority.get_manifest(), authority.get_live_state())?;
    if !arguments.dry_run {
        for part in changes.split_into_revisions() {
            commit_live_change(&mut authority, Change::Relink(part), options)?;
        }
    }
    Ok(())
}

/// A running site gives its new neighbors replicas and key shares, but a stopped one cannot.
fn warn_about_key_shares(changes: &LinkChanges, live: &LiveState) {
    let ends = (changes.list_key_share_losses(live).into_iter()).flat_map(|(a, b)| [a, b]);
    let stopped_sites = BTreeSet::from_iter(ends.filter(|id| !live.is_running(*id)));
    if !stopped_sites.is_empty() {
        eprintln!(
            "warning: unreachable sites that lose a neighbor, and with it a key share: {}. One that has also lost its \
             disk and its key cannot continue its bill",
            format_list(stopped_sites.iter())
        );
    }
}

fn plan_live_repair(authority: &mut Authority, options: &ChangeOptions) -> Result<LinkChanges> {
    let live = fetch_live_state(
        authority.get_manifest(),
        &options.connection.create_client()?,
    )
    .context("a repair needs the state of the links")?;
    let plan = plan_repair(
        authority.get_manifest(),
        &live,
        &authority.read_former_links()?,
    )?;
    if !plan.underconnected_sites.is_empty() {
        let sites = plan.underconnected_sites.iter();
        eprintln!(
            "warning: too few running sites have an address, a free link and the IP version for these sites, which keep \
             fewer working links than required: {}",
            format_list(sites.map(|(id, _)| id))
        );
    }
    let silent_sites = Vec::from_iter(live.absent_sites.difference(&live.stranded_sites));
    if !silent_sites.is_empty() {
        println!(
            "Unreachable sites that do not poll the gateways keep their links: {}. If one is running, link it with --add.",
            format_list(silent_sites)
        );
    }
    authority.set_live_state(live);
    Ok(plan.changes)
}

fn compare_links(manifest: &Manifest, path: &Path) -> Result<LinkChanges> {
    let links = read_links(path, None)?.into_iter();
    let new = BTreeSet::from_iter(links.map(|(a, b)| (a.min(b), a.max(b))));
    let old =
        BTreeSet::from_iter((manifest.links.iter().copied()).filter(|link| !link.1.is_gateway()));
    Ok(LinkChanges {
        added: &new - &old,
        removed: &old - &new,
    })
}
