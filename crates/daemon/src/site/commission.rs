//! `nexbridge site commission`.

use super::device::{DeviceArguments, SiteArguments};
use anyhow::{Context, Result, ensure};
use nexbridge_battery::{BatteryEvent, BlockingDriver, Ratings};
use nexbridge_dispatch::commission::{CommissionOptions, Commissioning};
use nexbridge_node::{list_termination_signals, lock_data_directory, read_clock};
use nexbridge_site::battery_report::{compare_capacity, describe_power_range};
use nexbridge_site::profile::{get_profile_path, store_profile};
use nexbridge_site::{call_driver_on_panic, read_owner_limits};
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{Nameplate, Power};
use std::io::Write;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// The longest wait before the loop checks for a signal.
const MAX_PASS_DURATION: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(
    mut_arg("key", |argument| argument.hide(false).value_name("FILE")
        .help("The site's key file, beside which the profile is stored")),
    mut_arg("data", |argument| argument.env("NEXBRIDGE_SITE_DATA")),
    mut_arg("manifest", |argument| argument.hide(false).value_name("FILE")
        .help("The site's manifest, with the enrolled ratings [default: the device's ratings]"))
)]
pub struct Arguments {
    #[command(flatten)]
    site: SiteArguments,
    /// The largest power of the test. A test up to the rating also finds limits that the device
    /// does not report [default: 20% of the larger rating]
    #[arg(long, value_name = "KILOWATTS", value_parser = parse_test_power)]
    test_power_kw: Option<Power>,
    #[command(flatten)]
    device: DeviceArguments,
}

fn parse_test_power(text: &str) -> Result<Power, &'static str> {
    let kilowatts = text
        .parse()
        .ok()
        .filter(|value| (0.001..=1e6).contains(value));
    let kilowatts: f64 = kilowatts.ok_or("expected a number from 0.001 to 1000000")?;
    Ok(Power((kilowatts * 1e3).round() as i64))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let site = &arguments.site;
    if let Some(key_path) = &site.key {
        nexbridge_fleet::read_secret_key(key_path)?;
    }
    let manifest = site
        .manifest
        .as_deref()
        .map(nexbridge_fleet::read_node_manifest);
    let enrolled = (manifest.transpose()?).map(|manifest| manifest.value.member.nameplate);
    // The test must be the battery's only writer.
    let data_directory = site.data.as_deref().filter(|path| path.exists());
    let _lock = data_directory.map(lock_data_directory).transpose()?;

    let owner_limits = read_owner_limits(site.key.as_deref(), data_directory)?;
    call_driver_on_panic(
        arguments.device.build_options()?,
        BlockingDriver::idle_battery,
    );
    let mut driver = arguments.device.open_driver()?;
    if let Some(nameplate) = enrolled {
        driver.set_nameplate(nameplate);
    }
    driver.wait_for_reading()?;
    // The first write runs the start sequence, which settles the watchdog's timeout.
    driver.idle_battery()?;
    driver.wait_for_reading()?;
    let status = driver.get_status();
    let capacity_warning = enrolled.and_then(|enrolled| compare_capacity(status, &enrolled));
    for warning in capacity_warning
        .into_iter()
        .chain(describe_power_range(status))
    {
        println!("WARNING: {warning}");
    }
    let options = CommissionOptions {
        nameplate: enrolled.map_or_else(|| build_nameplate(status.ratings), Ok)?,
        owner_limits,
        test_power: arguments.test_power_kw,
    };
    let outcome = run_procedure(&mut driver, options);
    let stop_result = driver.idle_battery();
    if let (Err(_), Err(error)) = (&outcome, &stop_result) {
        log::warn!("{error}");
    }
    let profile = outcome?;
    stop_result?;
    match (profile, &site.key) {
        (None, _) => return Ok(ExitCode::FAILURE),
        (Some(profile), Some(key_path)) => {
            let path = get_profile_path(key_path);
            store_profile(&path, &profile)?;
            println!(
                "stored {}; the site uses it from its next start",
                path.display()
            );
        }
        (Some(_), None) => {
            println!("the profile was not stored; to store it, pass the site's --key")
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn build_nameplate(ratings: Ratings) -> Result<Nameplate> {
    let max_discharge = (ratings.max_discharge)
        .context("the device reports no power rating; pass the site's --manifest")?;
    Ok(Nameplate {
        capacity: ratings.capacity.unwrap_or_default(),
        max_charge: ratings.max_charge.unwrap_or(max_discharge),
        max_discharge,
    })
}

/// Prints each check. Returns `None` if one has failed.
fn run_procedure(
    driver: &mut BlockingDriver,
    options: CommissionOptions,
) -> Result<Option<InverterProfile>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in list_termination_signals() {
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    let mut commissioning = Commissioning::new(read_clock(), options);
    let mut power = None;
    // `println!` would end the process after a failed write, with the test power still set.
    let mut output = std::io::stdout();
    loop {
        ensure!(
            !is_interrupted.load(Ordering::Relaxed),
            "interrupted by a signal"
        );
        let poll_time = Some(commissioning.get_next_poll_time());
        let event = driver.run_pass(power.take(), poll_time, read_clock() + MAX_PASS_DURATION)?;
        let Some(BatteryEvent::Reading(reading)) = event else {
            continue;
        };
        let problem = driver.get_status().problem.clone();
        let reading = reading.with_context(|| problem.clone().unwrap_or_default())?;
        if let Some(problem) = problem {
            writeln!(output, "{problem}")?;
        }
        let now = read_clock();
        commissioning.handle_reading(now, reading);
        power = commissioning.poll_write(now);
        while let Some(check) = commissioning.poll_check() {
            writeln!(output, "{check}")?;
        }
        if let Some(outcome) = commissioning.get_outcome() {
            let Ok(profile) = outcome else {
                return Ok(None);
            };
            let request_interval_s = driver.get_status().request_interval.as_secs_f64();
            if request_interval_s > 0.0 {
                writeln!(
                    output,
                    "the battery needs up to {request_interval_s} s between requests"
                )?;
            }
            return Ok(Some(InverterProfile {
                request_interval_s,
                ..profile
            }));
        }
    }
}
