//! `nexbridge site status`, `drain`, `resume`, `limits`, `clear-latch`, `backup` and `restore`.

use super::status::{describe_battery, describe_limits, print_status};
use anyhow::{Context, Result, ensure};
use nexbridge_api::quantity::parse_power;
use nexbridge_site::SettingsChange;
use nexbridge_site::backup::{back_up_site, restore_site};
use nexbridge_site::control::{Request, SiteStatus, send_request};
use nexbridge_types::Power;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(300);
/// After the handover, this covers the longest settling time that commissioning accepts, and a ramp.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const DRAIN_PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Site {
    /// The site's data directory
    #[arg(long, value_name = "DIRECTORY", env = "NEXBRIDGE_SITE_DATA")]
    data: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the running site's links, battery, settlement and role in the fleet
    Status {
        #[command(flatten)]
        site: Site,
        /// Print JSON, including the datagram counters
        #[arg(long)]
        json: bool,
    },
    /// Hand the site's share to the others for maintenance, and wait until its battery is idle
    Drain(Site),
    /// Return a drained site to service
    Resume(Site),
    /// Change the owner's charge and power limits. Limits that are not named stay as they are
    Limits {
        #[command(flatten)]
        site: Site,
        /// Do not discharge below this level
        #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
        min_charge: Option<f64>,
        /// Do not charge above this level
        #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
        max_charge: Option<f64>,
        /// For example 250kW
        #[arg(long, value_name = "POWER", value_parser = parse_power)]
        max_charge_power: Option<Power>,
        /// For example 250kW
        #[arg(long, value_name = "POWER", value_parser = parse_power)]
        max_discharge_power: Option<Power>,
        /// Remove all limits before applying the named ones
        #[arg(long)]
        reset: bool,
    },
    /// Return a battery that was latched off to service, and forget its learned limits
    ClearLatch(Site),
    /// Copy the ledger and the owner's settings to a new directory. The site may be running
    Backup {
        #[command(flatten)]
        site: Site,
        backup_directory: PathBuf,
    },
    /// Restore a backup into the data directory of a stopped site
    Restore {
        #[command(flatten)]
        site: Site,
        backup_directory: PathBuf,
    },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Status { site, json } => print_status(&fetch_status(&site)?, &site.data, json)?,
        Command::Drain(site) => {
            set_drained(&site, true)?;
            wait_until_drained(&site)?;
            println!("drained: the battery is idle, and the site may be stopped");
        }
        Command::Resume(site) => {
            set_drained(&site, false)?;
            println!("resumed");
        }
        Command::Limits {
            site,
            min_charge,
            max_charge,
            max_charge_power,
            max_discharge_power,
            reset,
        } => {
            let change = SettingsChange {
                is_drained: None,
                resets_limits: reset,
                min_charge_percent: min_charge,
                max_charge_percent: max_charge,
                max_charge_w: max_charge_power,
                max_discharge_w: max_discharge_power,
            };
            let status = send_request(&site.data, &Request::ChangeSettings(change))?;
            println!("limits: {}", describe_limits(&status.settings));
        }
        Command::ClearLatch(site) => {
            send_request(&site.data, &Request::ClearLatch)?;
            println!("cleared the latch and the learned limits");
        }
        Command::Backup {
            site,
            backup_directory,
        } => {
            back_up_site(&site.data, &backup_directory)?;
            println!(
                "wrote {}; keep a copy of the key file too",
                backup_directory.display()
            );
        }
        Command::Restore {
            site,
            backup_directory,
        } => {
            let id = restore_site(&backup_directory, &site.data)?;
            println!(
                "restored the ledger of site {id}; at its next start the site fetches newer receipts from the gateways"
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn wait_until_drained(site: &Site) -> Result<()> {
    let (started_at, mut progress_time) = (Instant::now(), Duration::ZERO);
    let mut handed_over_at = started_at;
    loop {
        let status = fetch_status(site)?;
        if status.is_drain_complete {
            return Ok(());
        }
        if !status.is_handover_complete {
            handed_over_at = Instant::now();
        }
        ensure!(
            handed_over_at.elapsed() < IDLE_TIMEOUT,
            "the site has handed over its share, but no reading shows that the battery is idle and stays so; battery: {}",
            [
                vec![describe_battery(&status)],
                status.battery.describe_causes()
            ]
            .concat()
            .join("; ")
        );
        ensure!(
            started_at.elapsed() < DRAIN_TIMEOUT,
            "the drain has not finished after {DRAIN_TIMEOUT:?}; it continues"
        );
        if started_at.elapsed() >= progress_time {
            println!("draining; battery: {}", describe_battery(&status));
            progress_time += DRAIN_PROGRESS_INTERVAL;
        }
        std::thread::sleep(DRAIN_POLL_INTERVAL);
    }
}

fn parse_percent(text: &str) -> Result<f64> {
    (text.trim_end_matches('%').trim().parse().ok())
        .filter(|percent| (0.0..=100.0).contains(percent))
        .context("expected a number from 0 to 100")
}

fn fetch_status(site: &Site) -> Result<SiteStatus> {
    send_request(&site.data, &Request::GetStatus)
}

fn set_drained(site: &Site, is_drained: bool) -> Result<SiteStatus> {
    let change = SettingsChange {
        is_drained: Some(is_drained),
        ..SettingsChange::default()
    };
    send_request(&site.data, &Request::ChangeSettings(change))
}
