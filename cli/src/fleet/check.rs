//! `nexbridge fleet check`.

use super::format_list;
use anyhow::ensure;
use nexbridge_fleet::topology::endpoint::{Endpoint, list_impossible_links, map_endpoints};
use nexbridge_fleet::topology::{
    MAX_DEGREE, MIN_DEGREE, TopologyReport, has_local_defects, propose_links,
};
use nexbridge_fleet::{FleetDirectory, read_current_manifest};
use nexbridge_tables::{Link, read_links, read_sites, write_links};
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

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
    endpoints: BTreeMap<NodeId, Endpoint>,
    /// Those between sites that can work.
    links: Vec<Link>,
    impossible_links: Vec<(Link, &'static str)>,
}

fn format_link(&(a, b): &Link) -> String {
    format!("{a}-{b}")
}

fn load_mesh(path: &Path) -> anyhow::Result<Mesh> {
    let directory = FleetDirectory::new(path);
    if directory.get_manifest_path().exists() {
        let manifest = read_current_manifest(&directory.get_manifest_path())?;
        println!("Revision:    {}", manifest.parameters.revision);
        let endpoints = map_endpoints(&manifest.members);
        let links = (manifest.links.iter().copied())
            .filter(|(a, b)| !b.is_gateway() && endpoints[a].can_link_to(endpoints[b]));
        return Ok(Mesh {
            links: links.collect(),
            impossible_links: list_impossible_links(&manifest, &manifest.links),
            endpoints,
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
    Ok(Mesh {
        endpoints: ids
            .into_iter()
            .map(|id| (id, Endpoint::UNRESTRICTED))
            .collect(),
        links,
        impossible_links: Vec::new(),
    })
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Mesh {
        endpoints,
        mut links,
        impossible_links,
    } = load_mesh(&arguments.path)?;
    let ids = || endpoints.keys().copied();
    let report = TopologyReport::new(ids(), &links)?;
    print_report(&report);
    if let Some((_, obstacle)) = impossible_links.first() {
        let links = impossible_links.iter().map(|(link, _)| format_link(link));
        println!("Cannot work: {}, because {obstacle}", format_list(links));
    }
    let is_healthy = report.is_healthy() && impossible_links.is_empty();
    if is_healthy {
        println!(
            "The mesh meets all requirements. `nexbridge mesh status` shows which links work."
        );
    } else {
        let proposed = propose_links(&endpoints, &links)?;
        println!(
            "\nProposed:    {}",
            format_list(proposed.iter().map(format_link))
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
    Ok(ExitCode::from(u8::from(!is_healthy)))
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
        format_list(&report.low_degree_sites)
    );
    println!(
        "  above {MAX_DEGREE}:   {}",
        format_list(&report.high_degree_sites)
    );
    println!("Components:  {}", report.component_count);
    println!(
        "Diameter:    {qualifier}{} (limit {})",
        report.diameter.hop_count,
        report.get_diameter_limit()
    );
    println!("Cut points:  {}", format_list(&report.cut_points));
}

pub fn warn_about_topology(manifest: &Manifest, directory: &FleetDirectory) -> anyhow::Result<()> {
    if let Some((link, obstacle)) = list_impossible_links(manifest, &manifest.links).first() {
        eprintln!(
            "warning: link {} cannot work: {obstacle}",
            format_link(link)
        );
    }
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
