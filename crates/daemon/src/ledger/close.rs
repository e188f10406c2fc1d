//! `nexbridge ledger close`.

use super::approve::read_authority_key;
use super::arguments::FormatName;
use crate::connection::ConnectionArguments;
use anyhow::{Context, Result, ensure};
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::read_current_manifest;
use nexbridge_ledger::adjustment::describe_request;
use nexbridge_ledger::close::{
    CloseOptions, Closing, Evidence, Invoice, close_month, list_unproven_joiners,
    read_previous_amounts,
};
use nexbridge_ledger::export::write_rows;
use nexbridge_ledger::{Cents, FleetKeys, Selection};
use nexbridge_node::read_wall_clock;
use nexbridge_settlement::{Interval, Period, Schedule};
use nexbridge_tables::table::parse_number;
use nexbridge_types::{FleetTime, Manifest, NodeId};
use std::fs::{self, DirBuilder};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "YYYY-MM", value_parser = Selection::parse_month)]
    month: Selection,
    /// Close only this period of the month
    #[arg(long, value_name = "NUMBER")]
    period: Option<Period>,
    /// The fleet's manifest [default: the fleet directory's]
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// The authority key, which opens the statements that the gateways hold [default: the fleet directory's]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The approvals from `ledger approve` [default: `adjustments` in the fleet directory]
    #[arg(long, value_name = "DIRECTORY")]
    approvals: Option<PathBuf>,
    /// Ask the gateways although files are given
    #[arg(long)]
    with_gateways: bool,
    /// What the grid operator has paid for this time, in currency units, to be divided by weight
    #[arg(long, value_name = "AMOUNT", default_value = "0", value_parser = parse_amount, allow_negative_numbers = true)]
    operator_payment: Cents,
    /// The CSV output of the last close that was paid; the column `due` is then the difference
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    /// Share out the pool although statements are missing or withheld; all members then bear those
    #[arg(long = "final")]
    is_forced: bool,
    /// Hold back these members' amounts
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    withhold: Vec<NodeId>,
    /// Pay these members although they claim more than rating times time
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    accept: Vec<NodeId>,
    /// Write one invoice per member into this directory, in place of all earlier ones
    #[arg(long, value_name = "DIRECTORY")]
    invoices: Option<PathBuf>,
    #[arg(long, default_value = "csv")]
    format: FormatName,
    /// Files from `ledger sign`, or directories of them [default: ask the gateways]
    #[arg(value_name = "PATH")]
    statements: Vec<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Accepts either decimal mark. With at most two decimals, `1,234` and `1.234` could mean only 1234,
/// but are more likely a mistake.
fn parse_amount(text: &str) -> Result<Cents, String> {
    let readings = ['.', ','].map(|mark| parse_number(text.trim(), mark));
    let amount = match readings {
        [Some(point), Some(comma)] if point != comma => {
            return Err(format!(
                "it is {point} or {comma}; omit the thousands separator"
            ));
        }
        [point, comma] => point.or(comma),
    };
    (amount.and_then(Cents::from_currency_units))
        .ok_or_else(|| "expected an amount such as 12500.00".into())
}

/// Replaces each directory with its files, because a large fleet's paths exceed a command line.
fn expand_directories(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        let describe_path = || format!("cannot read {}", path.display());
        if !fs::metadata(path).with_context(describe_path)?.is_dir() {
            files.push(path.clone());
            continue;
        }
        for entry in fs::read_dir(path).with_context(describe_path)? {
            let entry = entry?;
            if !entry.file_name().as_encoded_bytes().starts_with(b".") && entry.path().is_file() {
                files.push(entry.path());
            }
        }
    }
    files.sort();
    Ok(files)
}

/// Removes the invoices of an earlier close, whose members may have no line in this one.
fn remove_invoices(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let stem = path
            .file_name()
            .and_then(|name| name.to_str()?.strip_suffix(".txt"));
        if let Some(site) = stem.and_then(|stem| stem.parse().ok())
            && fs::read_to_string(&path)
                .is_ok_and(|text| text.starts_with(&Invoice::format_prefix(site)))
        {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

impl Arguments {
    /// Returns why anything that the gateways sent was ignored.
    fn fetch_evidence(
        &self,
        manifest: &Manifest,
        options: &CloseOptions,
        evidence: &mut Evidence,
    ) -> Result<Vec<String>> {
        let directory = FleetDirectory::new(&self.connection.fleet);
        let secret = read_authority_key(self.key.as_deref(), &directory, manifest)?;
        let client = self.connection.create_client()?;
        let (_, status) = client.fetch_best_status()?;
        evidence.gateway_revision = status.manifest_revision;
        evidence.current_interval =
            Some(Schedule::new(&manifest.parameters).get_interval(FleetTime(status.fleet_time_ms)));
        let headers = client.fetch_periods()?;
        evidence.add_period_list(&headers);
        let mut warnings = Vec::new();
        for header in headers {
            if options.covers_period(&header.value) {
                let receipts = client.fetch_period_receipts(header.value.period)?;
                warnings.extend(evidence.add_log_period(&header, &receipts, &secret));
            }
        }
        for site in evidence.list_unproven_leavers(manifest, options) {
            if let Some(last) = client.fetch_last_receipt(site)? {
                evidence.add_last_receipt(&last);
            }
        }
        for site in list_unproven_joiners(manifest, evidence, options) {
            if let Some(opening) = client.fetch_opening_receipt(site)? {
                evidence.add_acknowledgement(&opening.acknowledgement);
            }
        }
        let mut next_interval = 0;
        for interval in evidence.list_unpriced_intervals(manifest, options) {
            if interval >= next_interval {
                let page = client.fetch_signed_headers(interval)?;
                next_interval = page.last().map_or(Interval::MAX, |header| {
                    header.value.interval.saturating_add(1)
                });
                evidence.add_prices(&page);
            }
        }
        Ok(warnings)
    }

    fn write_invoices(&self, directory: &Path, closing: &Closing) -> Result<()> {
        let title = match self.period {
            Some(period) => format!("{}, period {period}", self.month),
            None => self.month.to_string(),
        };
        (DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
        remove_invoices(directory).with_context(|| {
            format!("cannot remove the old invoices in {}", directory.display())
        })?;
        for line in &closing.lines {
            let Some(site) = line.site_id else { continue };
            let (title, path) = (&title, directory.join(format!("{site}.txt")));
            fs::write(&path, Invoice { site, title, line }.to_string())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}

/// Returns the number of problems.
pub fn write_close(arguments: &Arguments, mut output: impl Write) -> Result<usize> {
    let directory = FleetDirectory::new(&arguments.connection.fleet);
    let default_path = directory.get_manifest_path();
    let manifest = read_current_manifest(arguments.manifest.as_ref().unwrap_or(&default_path))?;
    let keys = FleetKeys::from_manifest(&manifest);
    let previous_amounts = arguments.previous.as_deref().map(read_previous_amounts);
    let previous_amounts = previous_amounts.transpose()?.unwrap_or_default();
    for site in arguments
        .withhold
        .iter()
        .chain(&arguments.accept)
        .chain(previous_amounts.keys())
    {
        ensure!(
            keys.keys.contains_key(site),
            "the manifest has never listed site {site}"
        );
    }
    let options = CloseOptions {
        intervals: arguments.month.get_intervals(keys.schedule)?,
        period: arguments.period,
        operator_payment: arguments.operator_payment,
        is_forced: arguments.is_forced,
        withheld_sites: arguments.withhold.iter().copied().collect(),
        accepted_sites: arguments.accept.iter().copied().collect(),
        previous_amounts,
    };
    let mut evidence = Evidence::new(&keys);
    evidence.current_interval = Some(keys.schedule.get_interval(read_wall_clock(None)));
    let mut warnings =
        evidence.add_files(&expand_directories(&arguments.statements)?, arguments.month);
    let approvals_path = arguments
        .approvals
        .clone()
        .unwrap_or(directory.get_approvals_path());
    warnings.extend(evidence.add_approvals(&approvals_path));
    if arguments.with_gateways || arguments.statements.is_empty() {
        warnings.extend(arguments.fetch_evidence(&manifest, &options, &mut evidence)?);
    }
    warnings.iter().for_each(|warning| eprintln!("{warning}"));
    let closing = close_month(&manifest, &evidence, &options)
        .with_context(|| format!("cannot close {}", arguments.month))?;
    if let Some(directory) = &arguments.invoices {
        arguments.write_invoices(directory, &closing)?;
    }
    write_rows(&closing.lines, arguments.format.into(), &mut output)?;
    for request in &closing.approved_requests {
        eprintln!("{}", describe_request(request, keys.schedule));
    }
    for problem in closing.note.iter().chain(&closing.problems) {
        eprintln!("{problem}");
    }
    Ok(closing.problems.len())
}
