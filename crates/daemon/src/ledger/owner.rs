//! `nexbridge ledger statement`, `export` and `sign`, which read one site's ledger.

use super::arguments::{FormatName, SelectionArguments};
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use nexbridge_fleet::files::read_secret_key;
use nexbridge_ledger::adjustment::read_adjusted_ledger;
use nexbridge_ledger::bill::BilledEntries;
use nexbridge_ledger::export::{self, stream_rows, write_rows};
use nexbridge_ledger::member_statement::sign_month;
use nexbridge_ledger::supplement::UnfiledDetail;
use nexbridge_ledger::v1::find_migration_problem;
use nexbridge_ledger::v1::report::{Explanation, Report};
use nexbridge_ledger::{LedgerReader, Selection};
use nexbridge_settlement::Interval;
use std::io::Write;
use std::path::PathBuf;

#[derive(Args)]
#[command(
    after_help = "Without an interval, day or month, shows the month of the newest interval."
)]
pub struct StatementArguments {
    /// The site's data directory, or a ledger file
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    #[command(flatten)]
    selection: SelectionArguments,
    /// Also list every interval's energy, price and amount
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
    /// Adjusted energy, weight, indexes, prices and evidence per interval, to recompute the bill; this reveals it too
    Positions,
    /// What each adjustment has changed in each interval
    Adjustments,
    /// Signed records; all links together reveal it too
    Records,
    /// Only the records that release 0.1.0 signed
    V1Records,
}

#[derive(Args)]
pub struct ExportArguments {
    /// The site's data directory, or a ledger file
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    #[command(flatten)]
    selection: SelectionArguments,
    #[arg(long, default_value = "months")]
    content: Content,
    #[arg(long, default_value = "csv")]
    format: FormatName,
}

#[derive(Args)]
pub struct SignArguments {
    /// The site's data directory, or a ledger file
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    /// The site's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[arg(long, value_name = "YYYY-MM", value_parser = Selection::parse_month)]
    month: Selection,
    /// Disclose the energy of each interval that the site has not reported, if the treasurer needs that
    #[arg(long)]
    per_interval: bool,
}

pub fn write_statement(arguments: &StatementArguments, mut output: impl Write) -> Result<()> {
    let reader = LedgerReader::open(&arguments.data)?;
    reader.check_receipt_tables()?;
    let (identity, path) = (reader.get_identity(), arguments.data.display());
    let (first, last) = (reader.find_interval_range()?)
        .with_context(|| format!("{path}: the site has not settled any interval yet"))?
        .into_inner();
    let newest_month = Selection::find_month(identity.schedule, last);
    let selection = arguments.selection.get_selection().unwrap_or(newest_month);
    let intervals = selection.get_intervals(identity.schedule)?;
    let v1_view = (reader.read_v1_view(&intervals)?).filter(|view| !view.is_empty());
    let entries = reader.read_entries(&intervals)?;
    let is_complete = !reader.has_gap(&intervals)?;
    ensure!(
        v1_view.is_some() || !entries.is_empty() || !is_complete,
        "{path}: nothing for {selection}; the ledger has intervals {first} to {last}"
    );
    let history = read_adjusted_ledger(&reader, &intervals, Interval::MAX)?.history;
    let billed = BilledEntries {
        history: &history,
        identity,
        entries: &entries,
        intervals,
    };
    let bill =
        (!entries.is_empty() || !is_complete).then(|| billed.build_bill(selection, is_complete));
    let v1_report = v1_view.as_ref().map(|view| Report::new(view, selection));
    let migration_problem = find_migration_problem(&reader, &billed.intervals)?;
    if arguments.json {
        let mut object = serde_json::to_value(&v1_report)?;
        if let Some(bill) = bill {
            let v1_object = std::mem::replace(&mut object, serde_json::to_value(bill)?);
            object["before_migration"] = v1_object;
        }
        if migration_problem.is_some() {
            object["is_complete"] = false.into();
        }
        return Ok(writeln!(output, "{object:#}")?);
    }
    let mut sections =
        Vec::from_iter(migration_problem.map(|problem| format!("INCOMPLETE: {problem}.\n")));
    if let Some((view, report)) = v1_view.as_ref().zip(v1_report) {
        sections.push(report.to_string());
        sections.extend(arguments.explain.then(|| Explanation(view).to_string()));
    }
    if let Some(bill) = bill {
        sections.push(bill.to_string());
        sections.extend(arguments.explain.then(|| billed.to_string()));
    }
    Ok(write!(output, "{}", sections.join("\n"))?)
}

pub fn write_export(arguments: &ExportArguments, output: impl Write) -> Result<()> {
    let reader = LedgerReader::open(&arguments.data)?;
    reader.check_receipt_tables()?;
    let identity = reader.get_identity();
    let selection = arguments
        .selection
        .get_selection()
        .unwrap_or(Selection::All);
    let intervals = selection.get_intervals(identity.schedule)?;
    let v1_view = reader.read_v1_view(&intervals)?;
    if reader.has_gap(&intervals)? {
        log::warn!("the site has not fetched all its receipts from the gateways yet");
    }
    if let Some(problem) = find_migration_problem(&reader, &intervals)? {
        log::warn!("{problem}");
    }
    let format = arguments.format.into();
    let has_entries = || {
        let mut has_entries = false;
        (reader.visit_entries(&intervals, |entries| has_entries |= !entries.is_empty()))
            .map(|()| has_entries)
    };
    let read_history =
        || read_adjusted_ledger(&reader, &intervals, Interval::MAX).map(|ledger| ledger.history);
    match arguments.content {
        Content::Months => {
            let mut saved = v1_view.map_or(Vec::new(), |view| view.list_saved_amounts());
            reader.visit_entries(&intervals, |mut entries| {
                entries.retain(|entry| intervals.contains(&entry.interval));
                saved.extend(export::list_saved_amounts(&entries));
            })?;
            Ok(write_rows(
                &export::build_month_rows(identity, saved),
                format,
                output,
            )?)
        }
        Content::Intervals => stream_rows(format, output, |write_chunk| {
            write_chunk(&v1_view.map_or(Vec::new(), |view| view.build_interval_rows()));
            Ok(reader.visit_entries(&intervals, |entries| {
                write_chunk(&export::build_interval_rows(identity, &entries, &intervals))
            })?)
        }),
        Content::Positions => {
            let rows = export::build_position_rows(identity, &read_history()?, &intervals);
            Ok(write_rows(&rows, format, output)?)
        }
        Content::Adjustments => {
            let rows = export::build_adjustment_rows(identity, &read_history()?, &intervals);
            Ok(write_rows(&rows, format, output)?)
        }
        Content::Records if has_entries()? => {
            if v1_view.is_some_and(|view| !view.is_empty()) {
                log::warn!(
                    "the records of release 0.1.0 have other columns; use --content v1-records"
                );
            }
            stream_rows(format, output, |write_chunk| {
                Ok(reader.visit_entries(&intervals, |entries| {
                    write_chunk(&export::build_record_rows(&entries, &intervals))
                })?)
            })
        }
        Content::Records | Content::V1Records => {
            let rows = v1_view.map_or(Vec::new(), |view| view.build_record_rows());
            Ok(write_rows(&rows, format, output)?)
        }
    }
}

pub fn write_signed_statement(arguments: &SignArguments, mut output: impl Write) -> Result<()> {
    let reader = LedgerReader::open(&arguments.data)?;
    let secret = read_secret_key(&arguments.key)?;
    let detail = if arguments.per_interval {
        UnfiledDetail::PerInterval
    } else {
        UnfiledDetail::Total
    };
    let signed = sign_month(&reader, arguments.month, &secret, detail)
        .with_context(|| format!("cannot sign {}", arguments.data.display()))?;
    let intervals = (arguments.month).get_intervals(reader.get_identity().schedule)?;
    let has_retired =
        (reader.read_tail()?.last_saved).is_some_and(|entry| entry.receipt.value.is_final);
    if !has_retired && reader.find_saved_interval()? < Some(*intervals.end()) {
        log::warn!("the statement is provisional: the site has not saved the month's end");
    }
    if let Some(statement) = signed.v1 {
        writeln!(output, "{}", serde_json::to_string(&statement)?)?;
    }
    if let Some(statement) = signed.v2 {
        writeln!(output, "{}", serde_json::to_string(&statement)?)?;
    }
    Ok(())
}
