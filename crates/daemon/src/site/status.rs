//! The output of `nexbridge site status`.

use anyhow::Result;
use nexbridge_api::quantity::format_quantity;
use nexbridge_ledger::format_time;
use nexbridge_ledger::{ErrorKind, LedgerReader};
use nexbridge_site::OwnerSettings;
use nexbridge_site::control::SiteStatus;
use nexbridge_types::Power;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

/// A disk that hangs returns no error.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

pub fn print_status(status: &SiteStatus, data_directory: &Path, is_json: bool) -> Result<()> {
    let settlement = describe_settlement_within(LEDGER_TIMEOUT, &status.site_id, data_directory);
    if is_json {
        let mut object = serde_json::to_value(status)?;
        object["battery"]["causes"] = status.battery.describe_causes().into();
        object["settlement"] = settlement.into();
        println!("{object:#}");
    } else {
        print_lines(status, &settlement);
    }
    Ok(())
}

fn describe_settlement_within(timeout: Duration, site_id: &str, data_directory: &Path) -> String {
    let (sender, receiver) = mpsc::channel();
    let (site_id, data_directory) = (site_id.to_owned(), data_directory.to_owned());
    std::thread::spawn(move || sender.send(describe_settlement(&site_id, &data_directory)));
    (receiver.recv_timeout(timeout))
        .unwrap_or_else(|_| format!("SUSPENDED: its disk has not answered within {timeout:?}"))
}

/// Reads the ledger itself, because a site whose settlement is suspended keeps dispatching.
fn describe_settlement(site_id: &str, data_directory: &Path) -> String {
    let reader = match LedgerReader::open(data_directory) {
        Ok(reader) => reader,
        Err(error) if matches!(error.kind, ErrorKind::Missing) => return "none yet".into(),
        Err(error) => return format!("SUSPENDED: {error}"),
    };
    let identity = reader.get_identity();
    match reader.find_saved_interval() {
        _ if identity.site.to_string() != site_id => {
            format!("SUSPENDED: it belongs to site {}", identity.site)
        }
        Ok(Some(interval)) => format!(
            "saved until {} (interval {interval})",
            format_time(identity.schedule.get_end_time(interval).0)
        ),
        Ok(None) => "no interval is saved yet".into(),
        Err(error) => format!("SUSPENDED: {error}"),
    }
}

pub fn describe_battery(status: &SiteStatus) -> String {
    match (status.battery_power_w, status.is_battery_operating) {
        (Some(power), true) => format_power(power),
        (Some(power), false) => format!(
            "the inverter is not operating, and reads {}",
            format_power(power)
        ),
        (None, _) => "not answering".into(),
    }
}

pub fn describe_limits(settings: &OwnerSettings) -> String {
    let describe = |limit: Option<Power>| limit.map_or("the nameplate".to_owned(), format_power);
    format!(
        "{}% to {}%, charging up to {}, discharging up to {}",
        settings.min_charge_percent,
        settings.max_charge_percent,
        describe(settings.max_charge_w),
        describe(settings.max_discharge_w)
    )
}

fn print_lines(status: &SiteStatus, settlement: &str) {
    let state = match (
        status.settings.is_drained,
        status.is_drain_complete,
        status.is_in_service,
    ) {
        (true, true, _) => "drained",
        (true, false, _) => "draining",
        (false, _, true) => "in service",
        (false, _, false) => "out of service",
    };
    println!(
        "site {}: {state} (manifest revision {})",
        status.site_id, status.manifest_revision
    );
    if let Some(reason) = &status.outdated_reason {
        println!("outdated: {reason}");
    }
    match status.reachable_site_count {
        Some(count) => {
            let role = if status.holds_command {
                "connected"
            } else {
                "island"
            };
            println!(
                "mesh:     {role}, {count} of {} sites",
                status.fleet_site_count
            );
        }
        None => println!("mesh:     no current result, so the battery idles"),
    }
    println!(
        "setpoint: {}",
        status
            .fleet_setpoint_w
            .map_or("none".to_owned(), format_power)
    );
    println!("battery:  {}", describe_battery(status));
    for cause in status.battery.describe_causes() {
        println!("cause:    {cause}");
    }
    for warning in &status.battery.warnings {
        println!("warning:  {warning}");
    }
    if !status.is_commissioned {
        println!("note:     the inverter has no profile; `site commission` measures it");
    }
    println!("limits:   {}", describe_limits(&status.settings));
    println!("ledger:   {settlement}");
    if status.links.is_empty() {
        println!("no links: the manifest has retired this site or replaced its key");
    }
    for link in &status.links {
        let state = if link.is_up {
            format!("up, round trip {} ms", link.round_trip_ms)
        } else {
            "down".to_owned()
        };
        let limit = (link.max_datagram_length)
            .map(|length| format!(", small MTU: datagrams of at most {length} bytes"));
        println!(
            "link to {}: {state}{}",
            link.peer,
            limit.unwrap_or_default()
        );
    }
}

fn format_power(power: Power) -> String {
    format_quantity(power.0, "W")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ledger_that_never_opens_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        // Opening a FIFO without a writer blocks, like a hung disk.
        let path = directory.path().join(nexbridge_ledger::LEDGER_FILE_NAME);
        assert!(
            std::process::Command::new("mkfifo")
                .arg(path)
                .status()
                .unwrap()
                .success()
        );
        let text = describe_settlement_within(Duration::from_millis(100), "1", directory.path());
        assert_eq!(text, "SUSPENDED: its disk has not answered within 100ms");
    }
}
