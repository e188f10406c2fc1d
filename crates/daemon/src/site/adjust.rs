//! `nexbridge site adjust`.

use crate::ledger::read_keys;
use crate::output::StandardOutput;
use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use nexbridge_api::quantity::parse_time;
use nexbridge_fleet::read_secret_key;
use nexbridge_ledger::adjustment::{
    APPROVAL_FILE_NAME, build_request, check_submission, describe_request, read_signed_file,
    write_signed_file,
};
use nexbridge_ledger::{FleetKeys, LedgerReader};
use nexbridge_settlement::{AdjustmentMethod, Approval, Interval, Schedule};
use nexbridge_types::FleetTime;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const MAX_FACTOR: f64 = 1_000.0;
const MAX_ENERGY_KWH: f64 = 1e7;
const SCALE_OPTIONS: [&str; 2] = ["scale_discharged", "scale_charged"];
const ADD_OPTIONS: [&str; 2] = ["add_discharged_kwh", "add_charged_kwh"];

#[derive(clap::Args)]
#[command(
    group(ArgGroup::new("time").args(["interval", "from"]).conflicts_with("approval")),
    group(ArgGroup::new("scale").args(SCALE_OPTIONS).multiple(true).conflicts_with("add")),
    group(ArgGroup::new("add").args(ADD_OPTIONS).multiple(true)),
    group(ArgGroup::new("whole").args(["exchange", "use_power", "approval"]).conflicts_with_all(["scale", "add"])),
    after_help = "Send the request to the treasurer, and pass the approval that you get back with --approval."
)]
pub struct Arguments {
    /// The site's data directory
    #[arg(long, value_name = "DIRECTORY", env = "NEXBRIDGE_SITE_DATA")]
    data: PathBuf,
    /// The site's manifest
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// The site's key file, which signs the request
    #[arg(long, value_name = "FILE", required_unless_present = "approval")]
    key: Option<PathBuf>,
    /// One interval, or a range such as 100-131
    #[arg(long, value_name = "INDEX[-INDEX]", value_parser = parse_intervals)]
    interval: Option<Range<Interval>>,
    /// The intervals that start at or after this time, in UTC unless it has an offset
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "to")]
    from: Option<i64>,
    /// And before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "from", conflicts_with = "interval")]
    to: Option<i64>,
    /// Exchange discharge and charge, for a meter that was reversed
    #[arg(long)]
    exchange: bool,
    /// Bill the integrated power readings instead of the registers
    #[arg(long)]
    use_power: bool,
    /// Multiply the discharged energy, for a register with a known error
    #[arg(long, value_name = "FACTOR", value_parser = parse_factor_ppm)]
    scale_discharged: Option<u32>,
    /// Multiply the charged energy
    #[arg(long, value_name = "FACTOR", value_parser = parse_factor_ppm)]
    scale_charged: Option<u32>,
    /// Add discharged energy to a single interval. It may be negative
    #[arg(long, value_name = "KWH", value_parser = parse_energy_wh, allow_negative_numbers = true)]
    add_discharged_kwh: Option<i64>,
    /// The same for charged energy
    #[arg(long, value_name = "KWH", value_parser = parse_energy_wh, allow_negative_numbers = true)]
    add_charged_kwh: Option<i64>,
    /// What has happened, for the treasurer and the auditor
    #[arg(
        long,
        value_name = "TEXT",
        required_unless_present = "approval",
        conflicts_with = "approval"
    )]
    reason: Option<String>,
    /// File this output of `ledger approve` with the site's next receipt, instead of making a request
    #[arg(long, value_name = "FILE")]
    approval: Option<PathBuf>,
}

fn parse_intervals(text: &str) -> Result<Range<Interval>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let parse_range =
        || Some(first.trim().parse().ok()?..last.trim().parse::<Interval>().ok()?.checked_add(1)?);
    (parse_range().filter(|range| !range.is_empty())).ok_or_else(|| {
        "expected an index such as 100, or an ascending range such as 100-131".into()
    })
}

fn parse_factor_ppm(text: &str) -> Result<u32, String> {
    let factor = text
        .trim()
        .parse()
        .ok()
        .filter(|factor| (0.0..=MAX_FACTOR).contains(factor));
    (factor.map(|factor: f64| (factor * 1e6).round() as u32)).ok_or_else(|| {
        format!("expected a number from 0 to {MAX_FACTOR} with a decimal point, such as 0.926")
    })
}

fn parse_energy_wh(text: &str) -> Result<i64, String> {
    let energy_kwh = text
        .trim()
        .parse()
        .ok()
        .filter(|kwh: &f64| kwh.abs() <= MAX_ENERGY_KWH);
    (energy_kwh.map(|kwh| (kwh * 1e3).round() as i64)).ok_or_else(|| {
        "expected kilowatt-hours without a unit and with a decimal point, such as -25.5".into()
    })
}

impl Arguments {
    fn get_intervals(&self, schedule: Schedule) -> Result<Range<Interval>> {
        let find_interval =
            |time_ms: i64| schedule.get_first_interval_from(FleetTime(time_ms.max(0) as u64));
        let by_time =
            (self.from.zip(self.to)).map(|(from, to)| find_interval(from)..find_interval(to));
        let intervals = (self.interval.clone().or(by_time))
            .context("select the intervals with --interval, or with --from and --to")?;
        ensure!(
            !intervals.is_empty(),
            "no interval starts from --from and before --to"
        );
        Ok(intervals)
    }

    fn get_method(&self) -> Result<AdjustmentMethod> {
        let factors_ppm = [self.scale_discharged, self.scale_charged];
        let energies_wh = [self.add_discharged_kwh, self.add_charged_kwh];
        let methods = [
            (self.exchange, AdjustmentMethod::Exchange),
            (self.use_power, AdjustmentMethod::IntegratedPower),
            (
                factors_ppm != [None; 2],
                AdjustmentMethod::Scale(factors_ppm.map(|ppm| ppm.unwrap_or(1_000_000))),
            ),
            (
                energies_wh != [None; 2],
                AdjustmentMethod::Add(energies_wh.map(Option::unwrap_or_default).into()),
            ),
        ];
        (methods.into_iter().find_map(|(is_selected, method)| is_selected.then_some(method))).context(
            "say what changes, with --exchange, --use-power, --scale-discharged, --scale-charged, --add-discharged-kwh or --add-charged-kwh",
        )
    }

    fn write_request(&self, reader: &LedgerReader, keys: &FleetKeys) -> Result<()> {
        let (key_path, reason) = (self.key.as_ref().zip(self.reason.as_ref()))
            .expect("clap requires both without an approval");
        let (intervals, method) = (self.get_intervals(keys.schedule)?, self.get_method()?);
        let secret = read_secret_key(key_path)?;
        let signed = build_request(reader, (keys, &secret), intervals, method, reason.trim())
            .context("cannot request the adjustment")?;
        eprintln!("{}", describe_request(&signed.value, keys.schedule));
        Ok(writeln!(
            StandardOutput,
            "{}",
            serde_json::to_string(&signed)?
        )?)
    }

    fn submit_approval(&self, path: &Path, reader: &LedgerReader, keys: &FleetKeys) -> Result<()> {
        let approval = read_signed_file::<Approval>(path, "ledger approve")?;
        let stored_path = self.data.join(APPROVAL_FILE_NAME);
        let previous = read_signed_file(&stored_path, "ledger approve").ok();
        check_submission(reader, keys, &approval, previous.as_ref())
            .with_context(|| format!("cannot file {}", path.display()))?;
        write_signed_file(&stored_path, &approval)?;
        println!(
            "{}",
            describe_request(&approval.value.request, keys.schedule)
        );
        println!("The site files it within two intervals, and `ledger statement` then shows it.");
        Ok(())
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    ensure!(
        arguments.data.is_dir(),
        "--data {} is not a directory",
        arguments.data.display()
    );
    let reader = LedgerReader::open(&arguments.data)?;
    let keys = read_keys(&arguments.manifest, std::slice::from_ref(&arguments.data))?;
    match &arguments.approval {
        Some(path) => arguments.submit_approval(path, &reader, &keys)?,
        None => arguments.write_request(&reader, &keys)?,
    }
    Ok(ExitCode::SUCCESS)
}
