//! `nexbridge fleet check`.

use anyhow::ensure;
use nexbridge_fleet::topology::{
    MAX_DEGREE, MIN_DEGREE, TopologyReport, has_local_defects, propose_links,
};
use nexbridge_fleet::{FleetDirectory, read_current_manifest};
use nexbridge_tables::{Link, read_links, read_sites, write_links};
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const MAX_LISTED_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// A fleet directory, a directory with sites.csv and links.csv, or a links.csv file
    #[arg(env = "NEXBRIDGE_FLEET", default_value = "fleet")]
    path: PathBuf,
    /// Write the existing and the proposed links to this links.csv
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

struct Mesh {
    addresses: BTreeMap<NodeId, Option<SocketAddr>>,
    links: Vec<Link>,
}

fn load_mesh(path: &Path) -> anyhow::Result<Mesh> {
    let directory = FleetDirectory::new(path);
    if directory.get_manifest_path().exists() {
        let Manifest {
            parameters,
            members,
            mut links,
            ..
        } = read_current_manifest(&directory.get_manifest_path())?;
        println!("Revision:    {}", parameters.revision);
        links.retain(|link| !link.1.is_gateway());
        return Ok(Mesh {
            addresses: members
                .iter()
                .map(|member| (member.id, member.address))
                .collect(),
            links,
        });
    }
    let (ids, links): (Vec<_>, _) = if path.is_dir() {
        let sites = read_sites(&directory.root.join("sites.csv"))?;
        (
            sites.iter().map(|site| site.id).collect(),
            read_links(&path.join("links.csv"), Some(&sites))?,
        )
    } else {
        let links = read_links(path, None)?;
        ensure!(!links.is_empty(), "{} lists no links", path.display());
        (links.iter().flat_map(|&(a, b)| [a, b]).collect(), links)
    };
    // CSV files have no addresses, so every site is taken to be reachable.
    let address = Some(SocketAddr::from(([127, 0, 0, 1], 0)));
    Ok(Mesh {
        addresses: ids.into_iter().map(|id| (id, address)).collect(),
        links,
    })
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Mesh {
        addresses,
        mut links,
    } = load_mesh(&arguments.path)?;
    let ids = || addresses.keys().copied();
    let report = TopologyReport::new(ids(), &links)?;
    print_report(&report);
    if report.is_healthy() {
        println!("The mesh meets all requirements.");
    } else {
        let proposed = propose_links(ids(), &links, |id| addresses[&id])?;
        println!(
            "\nProposed:    {}",
            format_list(&proposed, |(a, b)| format!("{a}-{b}"))
        );
        if !proposed.is_empty() {
            links.extend(proposed);
            println!("\nWith the proposed links (--output FILE saves them):");
            print_report(&TopologyReport::new(ids(), &links)?);
        }
    }
    if let Some(path) = &arguments.output {
        write_links(path, &links)?;
    }
    Ok(ExitCode::from(u8::from(!report.is_healthy())))
}

fn print_report(report: &TopologyReport) {
    let degrees: Vec<_> = (report.site_counts_by_degree.iter())
        .map(|(degree, count)| format!("{degree}: {count}"))
        .collect();
    let qualifier = if report.diameter.is_exact {
        ""
    } else {
        "at least "
    };
    println!("Sites:       {}", report.site_count);
    println!("Links:       {}", report.link_count);
    println!("Degrees:     {}", degrees.join(", "));
    println!(
        "  below {MIN_DEGREE}:   {}",
        format_list(&report.low_degree_sites, NodeId::to_string)
    );
    println!(
        "  above {MAX_DEGREE}:   {}",
        format_list(&report.high_degree_sites, NodeId::to_string)
    );
    println!("Components:  {}", report.component_count);
    println!(
        "Diameter:    {qualifier}{} (limit {})",
        report.diameter.hop_count,
        report.get_diameter_limit()
    );
    println!(
        "Cut points:  {}",
        format_list(&report.cut_points, NodeId::to_string)
    );
}

fn format_list<T>(items: &[T], format_item: impl Fn(&T) -> String) -> String {
    let listed: Vec<_> = items
        .iter()
        .take(MAX_LISTED_COUNT)
        .map(format_item)
        .collect();
    match items.len() {
        0 => "0".into(),
        count @ ..=MAX_LISTED_COUNT => format!("{count} ({})", listed.join(" ")),
        count => format!("{count} ({} ...)", listed.join(" ")),
    }
}

pub fn warn_about_topology(manifest: &Manifest, directory: &FleetDirectory) -> anyhow::Result<()> {
    if has_local_defects(
        manifest.members.iter().map(|member| member.id),
        &manifest.links,
    )? {
        eprintln!(
            "warning: the mesh is disconnected, has cut points, or has degrees outside {MIN_DEGREE} to {MAX_DEGREE}; \
             run `nexbridge fleet check {}`",
            directory.root.display()
        );
    }
    Ok(())
}
