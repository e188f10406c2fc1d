//! Converts the store of release 0.2.0 or 0.3.0, whose entries contain the receipts, before the pool opens it.
//!
//! Each entry keeps its position and becomes the same claims at every gateway. The pool then applies the log from its
//! start, which writes the segments. The old files remain.

use super::super::checksum::{build_corruption_error, verify_command};
use super::super::rows::{Row, write_rows};
use super::archive::ARCHIVE_DIRECTORY;
use super::salvage::{COMMIT_ENTRY_COUNT, find_command, read_copied_row, replace_database};
use super::{DATABASE_NAME, DiskStore, STATE_COPY_ID, STATE_KEY, WITNESS_KEY_ROW, convert_error};
use nexbridge_log::{DurableState, Outline, Storage};
use nexbridge_migration::gateway_log::{
    CONVERTED_TABLES, Entry, Item, LOCAL_TABLES, convert_row, parse_entry,
};
use nexbridge_settlement::gateway::{BundleId, Bundler, Disk};
use nexbridge_settlement::{Commitment, Header, Period, decode};
use rusqlite::{Connection, OpenFlags};
use std::io;
use std::path::Path;

const OLD_DATABASE_NAME: &str = "pool.before-segments.sqlite";
const ROW_BATCH_COUNT: i64 = 10_000;

type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

pub(super) fn needs_migration(connection: &Connection) -> io::Result<bool> {
    let has_table = |name| connection.table_exists(None, name).map_err(convert_error);
    Ok(has_table("commands")? && !has_table("entries")?)
}

/// An error or a crash leaves the old store in place.
pub(super) fn migrate_store(directory: &Path) -> io::Result<()> {
    log::info!(
        "converting {}; the old file remains as {OLD_DATABASE_NAME}",
        directory.join(DATABASE_NAME).display()
    );
    super::directory::remove_file_if_present(&directory.join(OLD_DATABASE_NAME))?;
    replace_database(directory, OLD_DATABASE_NAME, |source, store| {
        // A gateway that has never run has no state.
        let state = match read_pairs(source, STATE_KEY, &[0], 1) {
            Ok(pairs) => pairs.into_iter().next().unwrap_or_default().1,
            Err(_) => read_copied_row(source, STATE_COPY_ID)?,
        };
        if state.is_empty() {
            return Ok(());
        }
        let state: DurableState =
            decode(&state).ok_or_else(|| build_corruption_error("the log's state"))?;
        convert_entries(directory, source, state.get_outline(), store)?;
        store.write_state(&state)?;
        match copy_rows(source, store) {
            // The other gateways sign again.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(()),
            outcome => outcome,
        }
    })
}

/// Returns the first `max_count` rows from `start` to `end`. Those of release 0.2.0 have no checksum.
fn read_pairs(source: &Connection, start: &[u8], end: &[u8], max_count: i64) -> io::Result<Pairs> {
    let query = "SELECT * FROM pool_rows WHERE key >= ?1 AND key < ?2 ORDER BY key LIMIT ?3";
    let mut statement = source.prepare_cached(query).map_err(convert_error)?;
    let has_checksums = statement.column_count() > 2;
    let parse_pair = |row: &rusqlite::Row| {
        Ok(if has_checksums {
            Row::parse(row).map(|mut row| row.take_pair())
        } else {
            row.try_into().map_err(convert_error)
        })
    };
    let pairs = statement
        .query_map((start, end, max_count), parse_pair)
        .map_err(convert_error)?;
    pairs.map(|pair| pair.map_err(convert_error)?).collect()
}

fn copy_rows(source: &Connection, store: &mut DiskStore) -> io::Result<()> {
    for table in CONVERTED_TABLES {
        for (_, value) in read_pairs(source, &[table], &[table + 1], 1)? {
            let pairs =
                convert_row(table, &value).ok_or_else(|| build_corruption_error("a row"))?;
            write_rows(store.begin_transaction()?, pairs)?;
        }
    }
    write_rows(
        store.begin_transaction()?,
        read_pairs(
            source,
            WITNESS_KEY_ROW,
            &[WITNESS_KEY_ROW, &[0]].concat(),
            1,
        )?,
    )?;
    let mut start = vec![LOCAL_TABLES.start];
    loop {
        let pairs = read_pairs(source, &start, &[LOCAL_TABLES.end], ROW_BATCH_COUNT)?;
        let Some((last_key, _)) = pairs.last().filter(|(key, _)| *key >= start) else {
            return Ok(());
        };
        start = [last_key, &[0][..]].concat();
        write_rows(store.begin_transaction()?, pairs)?;
        store.commit()?;
    }
}

/// Omits a damaged entry, which the pool fetches from another gateway.
fn convert_entries(
    directory: &Path,
    source: &Connection,
    outline: &Outline,
    store: &mut DiskStore,
) -> io::Result<()> {
    let mut boundaries: Vec<(Period, i64)> = source
        .prepare("SELECT period, last_index FROM archives ORDER BY period")
        .and_then(|mut statement| statement.query_map([], |row| row.try_into())?.collect())
        .map_err(convert_error)?;
    boundaries.push((Period::MAX, outline.get_last_position().index.cast_signed()));
    let mut first_index = 1;
    for (period, last_index) in boundaries {
        let indexes = first_index..=last_index.cast_unsigned();
        first_index = first_index.max(indexes.end() + 1);
        let archives = open_archives(&directory.join(ARCHIVE_DIRECTORY), period, outline);
        for index in indexes.filter(|index| outline.is_command(*index)) {
            let mut files = std::iter::once(source).chain(&archives);
            if let Some(entry) = files.find_map(|file| find_command(file, "commands", index)) {
                write_converted_entry(store, index, &entry)?;
            } else if archives.is_empty() && period != Period::MAX {
                return Err(io::Error::other(format!(
                    "the upgrade needs {ARCHIVE_DIRECTORY}/period-{period}.sqlite; restore that file, or remove the whole directory to fetch the log from the other gateways"
                )));
            }
            if index % COMMIT_ENTRY_COUNT == 0 {
                store.commit()?;
            }
        }
    }
    Ok(())
}

/// Returns the file of `period` and its supplements, except those of another log.
fn open_archives(directory: &Path, period: Period, outline: &Outline) -> Vec<Connection> {
    let supplements =
        (1..).map(|index| directory.join(format!("period-{period}.supplement-{index}.sqlite")));
    std::iter::once(directory.join(format!("period-{period}.sqlite")))
        .chain(supplements.take_while(|path| path.exists()))
        .flat_map(|path| Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY))
        .filter(|file| !is_from_another_log(file, outline))
        .collect()
}

/// Returns `false` if `file` has no intact position. Release 0.2.0 has written none.
fn is_from_another_log(file: &Connection, outline: &Outline) -> bool {
    let content = file.query_row("SELECT content FROM newest_position", [], |row| row.get(0));
    let position = (content.ok()).and_then(|content| decode(&verify_command(0, content).ok()?));
    position.is_some_and(|position| !outline.contains(position))
}

fn write_converted_entry(store: &mut DiskStore, index: u64, entry: &[u8]) -> io::Result<()> {
    let (entry, bundle) = convert_entry(entry)
        .ok_or_else(|| io::Error::other(format!("log entry {index} has an unknown format")))?;
    if let Some((id, content)) = bundle.filter(|(id, _)| store.get_bundle_length(*id).is_none()) {
        store.write_bundle(id, &content)?;
    }
    store.write_command(index, &entry)
}

type Bundle = (BundleId, Vec<u8>);

fn convert_entry(entry: &[u8]) -> Option<(Vec<u8>, Option<Bundle>)> {
    let Entry::Items(level, items) = parse_entry::<Header>(entry)? else {
        return Some((entry.to_vec(), None));
    };
    let mut bundler = Bundler::default();
    for item in items {
        match item {
            Item::Receipt { receipt, sum } => {
                bundler.push_receipt(&decode(receipt)?, Commitment(sum))
            }
            Item::RestoredReceipt {
                receipt,
                acknowledgement,
            } => bundler.push_restored_receipt(&decode(receipt)?, decode(acknowledgement)?),
            Item::Other(bytes) => bundler.push_encoded_item(bytes)?,
        }
    }
    Some(bundler.encode_entry(level))
}
