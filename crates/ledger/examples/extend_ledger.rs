//! Grows a stopped site's ledger to a year of 5-minute intervals, and times opening it.
//!
//! Usage: `extend_ledger DATA_DIRECTORY`. It repeats interval 0, so the result has realistic sizes but
//! invalid signatures. Use it on a copy.

use nexbridge_ledger::{LEDGER_FILE_NAME, LedgerReader, LedgerWriter};
use nexbridge_settlement::store::{Commit, Entry, Read, Series};
use nexbridge_settlement::{Interval, encode};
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
    let mut view = LedgerReader::open(&directory)?.read_view(0..=0)?;
    let mut template = view
        .intervals
        .remove(&0)
        .ok_or("the ledger has no interval 0")?;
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
                intervals: 0..=0,
            })?;
            backups.extend(entries.into_iter().map(|entry| (series, entry.bytes)));
        }
    }
    summary.identity.schedule.interval_ms = 300_000;
    summary.last_statement = Some(INTERVAL_COUNT - 1);
    let mut commit = Commit {
        summary,
        entries: Vec::new(),
    };
    for interval in 1..INTERVAL_COUNT {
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
        if interval % 1_000 == 0 || interval == INTERVAL_COUNT - 1 {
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
