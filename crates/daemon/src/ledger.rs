//! `nexbridge ledger`.

mod audit;

use crate::output::StandardOutput;
use anyhow::{Context, ensure};
use clap::{Args, Subcommand, ValueEnum};
use nexbridge_fleet::files::read_secret_key;
use nexbridge_ledger::close::MonthlyStatement;
use nexbridge_ledger::export::{
    Format, build_interval_rows, build_month_rows, build_record_rows, write_rows,
};
use nexbridge_ledger::report::{Explanation, Report};
use nexbridge_ledger::{LedgerReader, Period};
use nexbridge_types::Signed;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show metered energy, fair share, and what is saved, pending and carried
    Statement(StatementArguments),
    /// Write monthly nets, intervals or signed records to standard output
    Export(ExportArguments),
    /// Check signatures, hash chains, matching copies and the zero sum; exit 1 on any problem
    Verify(audit::VerifyArguments),
    /// Write this site's signed monthly statement, for `ledger close`, to standard output
    Sign(SignArguments),
    /// Net the members' signed monthly statements; exit 1 if one is missing or disputed
    Close(audit::CloseArguments),
    /// List every signing key that each site has had, as CSV, for verification with other tools
    Keys(audit::KeysArguments),
}

#[derive(Args)]
#[group(multiple = false)]
struct PeriodArguments {
    /// One settlement interval, counted from 0
    #[arg(long, value_name = "INDEX")]
    interval: Option<u32>,
    /// The intervals that start on this day, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = Period::parse_day)]
    day: Option<Period>,
    /// The intervals that start in this month, in UTC
    #[arg(long, value_name = "YYYY-MM", value_parser = Period::parse_month)]
    month: Option<Period>,
}

impl PeriodArguments {
    fn get_period(&self) -> Option<Period> {
        self.interval
            .map(Period::Interval)
            .or(self.day)
            .or(self.month)
    }
}

#[derive(Args)]
#[command(after_help = "Without a period, shows the month of the newest interval.")]
struct StatementArguments {
    /// The site's data directory, or a ledger file
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    #[command(flatten)]
    period: PeriodArguments,
    /// Also show the arithmetic and the records of every interval
    #[arg(long, conflicts_with = "json")]
    explain: bool,
    /// Write JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Content {
    /// The net of each month's saved records
    Months,
    /// Energy per interval; this reveals the battery's charge over time
    Intervals,
    /// Signed records; all links together reveal the battery's charge over time
    Records,
}

#[derive(Clone, Copy, ValueEnum)]
enum FormatName {
    Csv,
    Json,
}

impl From<FormatName> for Format {
    fn from(name: FormatName) -> Self {
        match name {
            FormatName::Csv => Self::Csv,
            FormatName::Json => Self::Json,
        }
    }
}

#[derive(Args)]
struct ExportArguments {
    /// The site's data directory, or a ledger file
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    #[command(flatten)]
    period: PeriodArguments,
    #[arg(long, default_value = "months")]
    content: Content,
    #[arg(long, default_value = "csv")]
    format: FormatName,
}

#[derive(Args)]
struct SignArguments {
    /// The site's data directory, or a ledger file
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    /// The site's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[arg(long, value_name = "YYYY-MM", value_parser = Period::parse_month)]
    month: Period,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut output = BufWriter::new(StandardOutput);
    match arguments.command {
        Command::Statement(arguments) => write_statement(&arguments, &mut output)?,
        Command::Export(arguments) => write_export(&arguments, &mut output)?,
        Command::Sign(arguments) => write_signed_statement(&arguments, &mut output)?,
        Command::Keys(arguments) => audit::write_keys(&arguments, &mut output)?,
        Command::Verify(arguments) => return audit::verify_ledgers(&arguments, output),
        Command::Close(arguments) => return audit::close_month(&arguments, output),
    }
    output.flush()?;
    Ok(ExitCode::SUCCESS)
}

fn write_statement(arguments: &StatementArguments, mut output: impl Write) -> anyhow::Result<()> {
    let reader = LedgerReader::open(&arguments.data)?;
    let (summary, path) = (reader.get_summary(), arguments.data.display());
    let schedule = summary.identity.schedule;
    let (first, last) = (summary.first_statement.zip(summary.last_statement))
        .with_context(|| format!("{path}: the site has not settled any interval yet"))?;
    let period = (arguments.period.get_period()).unwrap_or(Period::find_month(schedule, last));
    let view = reader.read_view(period.get_intervals(schedule)?)?;
    ensure!(
        !view.intervals.is_empty(),
        "{path}: nothing for {period}; the ledger has intervals {first} to {last}"
    );
    let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let report = Report::new(&view, period, reader.find_incomplete_reason(), now_ms);
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string_pretty(&report)?)?;
    } else {
        write!(output, "{report}")?;
    }
    if arguments.explain {
        write!(output, "\n{}", Explanation(&view))?;
    }
    Ok(())
}

fn write_export(arguments: &ExportArguments, output: impl Write) -> anyhow::Result<()> {
    let reader = LedgerReader::open(&arguments.data)?;
    let period = arguments.period.get_period().unwrap_or(Period::All);
    let view = reader.read_view(period.get_intervals(reader.get_summary().identity.schedule)?)?;
    if let Some(reason) = reader.find_incomplete_reason() {
        log::warn!("{reason}, so records may be missing");
    }
    let format = arguments.format.into();
    Ok(match arguments.content {
        Content::Months => write_rows(&build_month_rows(&view), format, output),
        Content::Intervals => write_rows(&build_interval_rows(&view), format, output),
        Content::Records => write_rows(&build_record_rows(&view), format, output),
    }?)
}

fn write_signed_statement(arguments: &SignArguments, mut output: impl Write) -> anyhow::Result<()> {
    let reader = LedgerReader::open(&arguments.data)?;
    let intervals = (arguments.month).get_intervals(reader.get_summary().identity.schedule)?;
    let view = reader.read_view(intervals.clone())?;
    let statement = MonthlyStatement::new(&view, arguments.month, *intervals.end());
    if !statement.is_final {
        log::warn!("the statement is provisional: not every link has saved the month's end");
    }
    let signed = Signed::new(statement, &read_secret_key(&arguments.key)?);
    Ok(writeln!(output, "{}", serde_json::to_string(&signed)?)?)
}
