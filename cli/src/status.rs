//! `nexbridge status`.

use anyhow::Result;
use nexbridge_api::baseline::CommandLayers;
use nexbridge_api::quantity::{format_quantity, format_time};
use nexbridge_api::{
    BalancingState, Control, OutageList, SettlementProgress, Severity, Status, get_variant_name,
};
use nexbridge_gateway::view::NEVER_MS;
use nexbridged::connection::ConnectionArguments;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// List the sites that are unreachable or not in service, since when, and why
    #[arg(long, conflicts_with = "events")]
    unreachable: bool,
    /// List the zones with their powers and limits
    #[arg(long, conflicts_with_all = ["events", "unreachable"])]
    zones: bool,
    /// List the newest stored events
    #[arg(long, value_name = "COUNT", num_args = 0..=1, default_missing_value = "50")]
    events: Option<usize>,
    /// Print the gateway's JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Exits with 1 if no gateway has fresh figures and the gateway majority.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (client, index, status) = arguments.connection.select_gateway()?;
    let (json, lines) = if arguments.unreachable {
        let outages = client.fetch_outages(index)?;
        (
            serde_json::to_string_pretty(&outages)?,
            format_outages(&outages),
        )
    } else if arguments.zones {
        let zones = client.fetch_zones(index)?;
        let mut lines = crate::zones::format_zones(&zones);
        lines.extend(
            describe_zones(&status)
                .filter(|_| zones.zone_count > 0)
                .map(|text| format!("Zones: {text}")),
        );
        (serde_json::to_string_pretty(&zones)?, lines)
    } else if let Some(limit) = arguments.events {
        let events = client.fetch_events(index, limit)?;
        let lines = events
            .iter()
            .map(|event| format!("{}  {}", format_time(event.time_ms), event.message));
        (serde_json::to_string_pretty(&events)?, lines.collect())
    } else {
        (
            serde_json::to_string_pretty(&status)?,
            format_status(&status),
        )
    };
    if arguments.json {
        println!("{json}");
    } else {
        println!(
            "{}",
            [vec![format_heading(&status)], lines].concat().join("\n")
        );
    }
    Ok(ExitCode::from(u8::from(!status.holds_command)))
}

fn format_heading(status: &Status) -> String {
    let bounds = (status.min_age_s.zip(status.max_age_s))
        .map_or(String::new(), |(min_s, max_s)| {
            format!(" ({min_s:.1} to {max_s:.1} s)")
        });
    let age = status
        .age_s
        .map(|age_s| format!("{age_s:.1} s old{bounds}"));
    let state = match (age, status.is_fresh, status.holds_command) {
        (None, ..) => "NO FIGURES: no round has finished yet".into(),
        (Some(age), false, _) => format!("NO FRESH FIGURES: the last ones are {age}"),
        (Some(age), true, false) => {
            format!("DOES NOT HOLD THE COMMAND: no gateway majority; figures {age}")
        }
        (Some(age), true, true) => format!("holds the command; figures {age}"),
    };
    format!("Gateway {} {state}", status.gateway)
}

/// Follows the command, and is empty for a plain setpoint without a baseline.
fn format_layers(layers: CommandLayers) -> String {
    if layers.override_w.is_some() {
        let baseline = format_quantity(layers.compute_baseline_w(), "W");
        return (layers.schedule_w).map_or(String::new(), |_| {
            format!(" instead of the baseline of {baseline}")
        });
    }
    let terms = [
        ("schedule", layers.schedule_w),
        (
            "recovery",
            layers.recovery_w.filter(|power_w| *power_w != 0),
        ),
        ("offset", layers.offset_w),
    ];
    let terms = (terms.into_iter())
        .filter_map(|(name, power_w)| Some(format!("{name} {}", format_quantity(power_w?, "W"))));
    format!(" = {}", Vec::from_iter(terms).join(" + "))
}

fn format_status(status: &Status) -> Vec<String> {
    let format_power = |power_w: Option<i64>| power_w.map(|power_w| format_quantity(power_w, "W"));
    let validity = (status.setpoint.as_ref()).map_or(String::new(), |setpoint| {
        format!(", valid for {:.1} s", setpoint.expires_in_ms as f64 / 1e3)
    });
    let commanded = match &status.stop {
        Some(stop) => format!(
            "STOPPED since {} with {}",
            format_time(stop.issued_at_ms),
            stop.describe_key()
        ),
        None if status.setpoint.is_none() && status.layers.schedule_w.is_none() => {
            "no setpoint".into()
        }
        None => {
            format_quantity(status.commanded_w, "W") + &format_layers(status.layers) + &validity
        }
    };
    let stored = status.stored_wh.map(|stored_wh| {
        let unused_wh = status.unreachable_capacity_wh.unwrap_or(0)
            + status.out_of_service_capacity_wh.unwrap_or(0);
        let share = stored_wh as f64 / (status.total_capacity_wh - unused_wh).max(1) as f64;
        format!(
            "{} ({:.1}%)",
            format_quantity(stored_wh, "Wh"),
            100.0 * share
        )
    });
    let format_range = |discharge_w, charge_w| {
        Some(format!(
            "{} discharge, {} charge",
            format_power(discharge_w)?,
            format_power(charge_w)?
        ))
    };
    let sustainable = &status.sustainable;
    let versions: Vec<_> = (status.versions.iter())
        .map(|count| format!("{} at {} of the sites", count.version, count.site_count))
        .chain([
            format!("{} at this gateway", status.gateway_version),
            format!("protocol level {}", status.protocol_level),
        ])
        .collect();
    let pending = (status.pending_site_count > 0).then(|| {
        let capacity = format_quantity(status.pending_capacity_wh, "Wh");
        let count = status.pending_site_count;
        (
            "Pending",
            Some(format!(
                "{count} more sites, {capacity}, have never connected"
            )),
        )
    });
    let balancing = match status.balancing {
        BalancingState::Unknown => None,
        BalancingState::Idle => Some("idle until the next setpoint".into()),
        BalancingState::Balanced => Some("balanced".into()),
        BalancingState::LimitedByPower => Some(format!(
            "limited by power at {} sites",
            status.unbalanced_site_count.unwrap_or(0)
        )),
        BalancingState::LimitedByZones => Some(format!(
            "limited by power and by the zones' limits at {} sites",
            status.unbalanced_site_count.unwrap_or(0)
        )),
        BalancingState::LimitedByCap => Some(format!(
            "limited by the cap on circulating power at {} sites",
            status.unbalanced_site_count.unwrap_or(0)
        )),
    };
    let control = match status.control {
        Control::Remote => "remote",
        Control::Manual => "manual; an IEC 104 station is locked out until `nexbridge hand-back`",
    };
    let rows = [
        ("Commanded", Some(commanded)),
        (
            "Baseline",
            Some(crate::schedule::describe_baseline(status.baseline)),
        ),
        ("Stored", stored),
        ("Control", Some(control.into())),
        ("Delivered", format_power(status.delivered_w)),
        ("Shortfall", format_power(status.shortfall_w)),
        ("Circulating", format_power(status.circulating_w)),
        (
            "Available",
            format_range(status.available_discharge_w, status.available_charge_w),
        ),
        (
            "For 15 minutes",
            format_range(sustainable.discharge_15_min_w, sustainable.charge_15_min_w),
        ),
        (
            "For 60 minutes",
            format_range(sustainable.discharge_60_min_w, sustainable.charge_60_min_w),
        ),
        (
            "Unreachable",
            status.count_lost_sites().map(|(count, capacity_wh)| {
                format!(
                    "{count} of {} sites, {}",
                    status.site_count - status.pending_site_count,
                    format_quantity(capacity_wh, "Wh")
                )
            }),
        ),
        ("Uncontrolled", format_power(status.uncontrolled_w)),
        (
            "Out of service",
            status
                .out_of_service_capacity_wh
                .map(|capacity_wh| format_quantity(capacity_wh, "Wh")),
        ),
        (
            "Links",
            status.mesh.as_ref().map(crate::mesh::format_link_counts),
        ),
        (
            "Gateways",
            status.age_s.map(|_| {
                format!(
                    "{} of {} ({})",
                    status.reachable_gateways.len(),
                    status.gateway_count,
                    status.reachable_gateways.join(", ")
                )
            }),
        ),
        ("Balancing", balancing),
        (
            "Mean charge",
            (status
                .ratio_mean_site_count
                .zip(status.reachable_site_count))
            .map(|(ratio_count, site_count)| {
                format!(
                    "by ratio consensus at {ratio_count} sites, gathered at {}{}",
                    site_count.saturating_sub(ratio_count),
                    format_ratio_share(status.ratio_consensus.mean_share)
                )
            }),
        ),
        (
            "Offer curves",
            (status.ratio_consensus.is_curve_from_ratio).map(|is_from_ratio| {
                let source = if is_from_ratio {
                    "by ratio consensus"
                } else {
                    "gathered"
                };
                source.to_owned() + &format_ratio_share(status.ratio_consensus.curve_share)
            }),
        ),
        (
            "Settlement",
            Some(format_settlement(
                &status.settlement,
                status.site_count - status.pending_site_count,
            )),
        ),
        ("Versions", Some(versions.join(", "))),
    ];
    let alarms = status.alarms.iter().map(|alarm| match alarm.severity {
        Severity::Critical => ("CRITICAL", Some(alarm.message.clone())),
        Severity::Warning => ("Warning", Some(alarm.message.clone())),
    });
    let limits = status.limits.iter().map(|held| {
        let (terms, state) = (held.limit, get_variant_name(held.state));
        ("Limit", Some(format!("{terms}: {state}")))
    });
    let zones = describe_zones(status).map(|text| ("Zones", Some(text)));
    (alarms.chain(rows).chain(pending).chain(zones).chain(limits))
        .map(|(name, value)| format!("{name:<15} {}", value.as_deref().unwrap_or("unknown")))
        .collect()
}

fn describe_zones(status: &Status) -> Option<String> {
    let zones = status.zones?;
    let effect = match (
        zones.is_command_limited,
        status.balancing == BalancingState::LimitedByZones,
    ) {
        (true, true) => ", whose limits HOLD BACK THE COMMAND and the balancing",
        (true, false) => ", whose limits HOLD BACK THE COMMAND",
        (false, true) => ", whose limits hold back the balancing",
        (false, false) => "",
    };
    Some(format!("{}{effect}", zones.zone_count))
}

fn format_ratio_share(share: Option<f64>) -> String {
    share.map_or(String::new(), |share| {
        format!("; ratio consensus {:.1}% of the time", 100.0 * share)
    })
}

fn format_settlement(progress: &SettlementProgress, site_count: u32) -> String {
    progress
        .due_interval
        .map_or("no interval is due yet".into(), |interval| {
            format!(
                "interval {interval} saved on all links by {} of {} sites",
                progress.saved_site_count, site_count
            )
        })
}

fn format_outages(list: &OutageList) -> Vec<String> {
    let format_row = |[site, state, cause, since, capacity]: [&str; 5]| {
        format!("{site:<10} {state:<15} {cause:<12} {since:<21} {capacity}")
    };
    let mut lines = Vec::new();
    if !list.is_current {
        lines.push("This list is NOT CURRENT: it does not match the newest round yet".into());
    }
    if !list.outages.is_empty() {
        lines.push(format_row(["SITE", "STATE", "CAUSE", "SINCE", "CAPACITY"]));
    } else if list.is_current {
        lines.push("All sites are reachable and in service".into());
    }
    lines.extend(list.outages.iter().map(|outage| {
        let has_no_watchdog = outage.uncontrolled_until_ms == Some(NEVER_MS);
        let note = if has_no_watchdog {
            ", no watchdog known"
        } else {
            ""
        };
        format_row([
            &outage.site_id.to_string(),
            if outage.is_reachable {
                "out of service"
            } else {
                "unreachable"
            },
            &get_variant_name(outage.cause),
            &format_time(outage.since_ms),
            &(format_quantity(outage.capacity_wh, "Wh") + note),
        ])
    }));
    lines
}
