//! Grows a stopped site's ledger to a year of 5-minute intervals, and times opening it.
//!
//! Usage: `extend_ledger DATA_DIRECTORY`. It repeats the first interval, so the result has realistic
//! sizes but invalid signatures. Use it on a copy or a test fleet. If the fleet's origin is 105,120
//! intervals before the ledger's first, it fills the past, and the site can run again.

use nexbridge_ledger::{LEDGER_FILE_NAME, LedgerReader, LedgerWriter};
use nexbridge_settlement_v1::store::{Commit, Entry, Read, Series};
use nexbridge_settlement_v1::{Interval, encode};
use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

const INTERVAL_COUNT: Interval = 365 * 288;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = PathBuf::from(
        std::env::args_os()
            .nth(1)
            .ok_or("expected a data directory")?,
    );
    let reader = LedgerReader::open(&directory)?;
    let first = (reader.get_summary().first_statement).ok_or("the ledger has no statement")?;
    let mut view = reader.read_view(first..=first)?;
    drop(reader);
    let mut template = view.intervals.remove(&first).unwrap_or_default();
    let mut summary = view.summary;
    let (mut writer, _) = LedgerWriter::open(&directory)?;
    let mut backups = Vec::new();
    for (&owner, held) in &summary.backups {
        for series in held
            .heads
            .keys()
            .map(|&subject| Series::Backup { owner, subject })
        {
            let entries = writer.read_entries(&Read {
                series,
                intervals: first..=first,
            })?;
            backups.extend(entries.into_iter().map(|entry| (series, entry.bytes)));
        }
    }
    let intervals = if let Some(start) = first.checked_sub(INTERVAL_COUNT) {
        summary.first_statement = Some(start);
        start..first
    } else {
        summary.identity.schedule.interval_ms = 300_000;
        summary.last_statement = Some(INTERVAL_COUNT - 1);
        first + 1..INTERVAL_COUNT
    };
    let mut commit = Commit {
        summary,
        entries: Vec::new(),
    };
    for interval in intervals.clone() {
        let mut contents = backups.clone();
        if let Some(statement) = &mut template.statement {
            statement.interval = interval;
            contents.push((Series::Statements, encode(statement)));
        }
        for saved in &mut template.saved {
            saved.signed.record.interval = interval;
            let peer = saved
                .signed
                .record
                .get_counterparty(commit.summary.identity.site);
            contents.push((Series::Records { peer }, encode(saved)));
        }
        let entries = contents
            .into_iter()
            .map(|(series, bytes)| (series, Entry { interval, bytes }));
        commit.entries.extend(entries);
        if interval % 1_000 == 0 || interval + 1 == intervals.end {
            writer.write_commit(&commit)?;
            commit.entries.clear();
        }
    }
    drop(writer);
    let started_at = Instant::now();
    LedgerWriter::open(&directory)?;
    let (elapsed, link_count) = (started_at.elapsed(), template.saved.len());
    let byte_count = directory.join(LEDGER_FILE_NAME).metadata()?.len();
    println!("{link_count} links, {byte_count} bytes, opened in {elapsed:?}");
    Ok(())
}
