//! `nexbridge mesh`.

use anyhow::Result;
use nexbridge_api::get_variant_name;
use nexbridge_api::mesh::{FaultyLink, MeshStatus, MeshSummary, WeakSite};
use nexbridged::connection::ConnectionArguments;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show dead and degraded links, and the sites that one more fault would cut off
    Status(StatusArguments),
}

#[derive(clap::Args)]
struct StatusArguments {
    /// List at most this many links, and as many sites
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    limit: usize,
    /// Print the gateway's JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Exits with 1 if the gateway has no fresh figures or no majority, a link is dead, or a site is weak or stranded.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let Command::Status(arguments) = arguments.command;
    let (client, index, status) = arguments.connection.select_gateway()?;
    let mesh = client.fetch_mesh(index, arguments.limit)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&mesh)?);
    } else if let Some(summary) = &mesh.summary {
        let unreachable_count = status.unreachable_site_count.unwrap_or(status.site_count);
        let pending = match status.pending_site_count {
            0 => String::new(),
            count => format!(", and {count} are pending"),
        };
        println!(
            "Gateway {} reaches {} of {} sites{pending}; figures {:.0} s old",
            status.gateway,
            status.site_count.saturating_sub(unreachable_count),
            status.site_count,
            summary.age_s
        );
        if !status.holds_command {
            println!(
                "It lacks fresh figures or the gateway majority, so these may be outdated or partial"
            );
        }
        println!("{}", format_mesh(&mesh, summary).join("\n"));
    } else {
        println!(
            "Gateway {} has NO FIGURES: it has not listed the sites yet",
            status.gateway
        );
    }
    let is_healthy = (mesh.summary)
        .is_some_and(|summary| summary.dead_link_count + summary.stranded_site_count == 0);
    Ok(ExitCode::from(u8::from(
        !is_healthy || !status.holds_command || mesh.weak_site_count > 0,
    )))
}

/// The value of the row `Links`, also in `nexbridge status`.
pub fn format_link_counts(summary: &MeshSummary) -> String {
    format!(
        "{} between reachable nodes, {} dead, {} degraded",
        summary.link_count, summary.dead_link_count, summary.degraded_link_count
    )
}

fn format_mesh(mesh: &MeshStatus, summary: &MeshSummary) -> Vec<String> {
    let mut lines = vec![
        format!("Links           {}", format_link_counts(summary)),
        format!("On a last link  {}", summary.single_link_site_count),
        format!("Cut points      {}", summary.cut_point_count),
        format!("Depth in hops   {}", summary.depth),
    ];
    let mut add_table = |heading: &str, rows: Vec<String>, total_count: u32| {
        if !rows.is_empty() {
            let omitted_count = (total_count as usize).saturating_sub(rows.len());
            lines.push(format!("\n{heading}"));
            lines.extend(rows);
            lines.extend(
                (omitted_count > 0).then(|| format!("{omitted_count} more; raise --limit")),
            );
        }
    };
    add_table(
        "Stranded sites: running, but without a path through the mesh",
        mesh.stranded_site_ids.iter().map(u32::to_string).collect(),
        summary.stranded_site_count,
    );
    add_table(
        "Link            State",
        mesh.faulty_links.iter().map(format_link).collect(),
        summary.dead_link_count + summary.degraded_link_count,
    );
    add_table(
        "Site            Usable links  Dependent sites  Other links",
        mesh.weak_sites.iter().map(format_site).collect(),
        mesh.weak_site_count,
    );
    lines
}

fn format_link(link: &FaultyLink) -> String {
    let ends = format!("{}-{}", link.node_a, link.node_b);
    let duration = (link.down_s).map_or(String::new(), |down_s| format!(" for {down_s} s"));
    let limit = (link.max_datagram_length).map_or(String::new(), |length| {
        format!(", small MTU: datagrams of at most {length} bytes")
    });
    format!(
        "{ends:15} {}{duration}{limit}",
        get_variant_name(link.state)
    )
}

fn format_site(site: &WeakSite) -> String {
    let usable = format!("{} of {}", site.count_usable_links(), site.links.len());
    let other_links = (site.links.iter().filter(|link| !link.state.is_usable()))
        .map(|link| format!("{} {}", link.peer, get_variant_name(link.state)));
    let row = format!(
        "{:<15} {usable:13} {:<16} {}",
        site.site_id,
        site.dependent_site_count,
        Vec::from_iter(other_links).join(", ")
    );
    row.trim_end().to_owned()
}
