//! Replaces a damaged history with a copy of its readable rows.

use super::{TABLE_NAMES, open_database};
use anyhow::Result;
use rusqlite::types::Value;
use rusqlite::{Connection, ErrorCode, params_from_iter};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

pub(super) fn is_corruption(error: &rusqlite::Error) -> bool {
    matches!(
        error.sqlite_error_code(),
        Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt)
    )
}

/// Keeps the damaged file under another name. An interrupted call leaves it at `path` too.
pub(super) fn repair_history(path: &Path) -> Result<()> {
    let time_ms = nexbridge_node::read_wall_clock(None).0;
    let damaged_path = path.with_extension(format!("damaged-{time_ms}"));
    let copy_path = path.with_extension("copy");
    log::error!(
        "{} is damaged; keeping it as {}, and continuing with its readable rows",
        path.display(),
        damaged_path.display()
    );
    if let Err(error) = copy_tables(path, &copy_path) {
        // A full disk may have no space for the copy, and new rows must still be stored.
        log::error!("cannot copy the rows of {}: {error:#}", path.display());
        std::fs::write(&copy_path, [])?;
    }
    std::fs::hard_link(path, &damaged_path)?;
    for suffix in ["-wal", "-shm"] {
        let [source, target] = [path, &damaged_path].map(|path| {
            let mut name = path.as_os_str().to_owned();
            name.push(suffix);
            name
        });
        if std::fs::exists(&source)? {
            std::fs::rename(source, target)?;
        }
    }
    Ok(std::fs::rename(copy_path, path)?)
}

fn copy_tables(path: &Path, copy_path: &Path) -> Result<()> {
    // SQLite discards the journals of an empty file.
    std::fs::write(copy_path, [])?;
    let mut copy = open_database(copy_path)?;
    // The write-ahead log would need the copy's space a second time.
    copy.pragma_update(None, "journal_mode", "DELETE")?;
    let source = Connection::open(path)?;
    // SQLite otherwise refuses every page of a truncated file.
    source.pragma_update(None, "writable_schema", true)?;
    let page_length = source.pragma_query_value(None, "page_size", |row| row.get(0))?;
    let first_row_ids = list_first_row_ids(File::open(path)?, page_length);
    let transaction = copy.transaction()?;
    for table in TABLE_NAMES {
        copy_table(&source, &transaction, table, &first_row_ids)?;
    }
    Ok(transaction.commit()?)
}

/// Returns the first rowid of each leaf page of any table. SQL offers no way to find the row after a damaged page.
/// See <https://www.sqlite.org/fileformat.html#b_tree_pages>.
fn list_first_row_ids(mut file: File, page_length: u16) -> BTreeSet<i64> {
    const TABLE_LEAF_TYPE: u8 = 0x0d;
    let mut page = vec![0; page_length.into()];
    let mut row_ids = BTreeSet::from([0]);
    while file.read_exact(&mut page).is_ok() {
        if page[0] == TABLE_LEAF_TYPE
            && let Some(cell) = page.get(u16::from_be_bytes([page[8], page[9]]).into()..)
        {
            // A cell starts with two varints: the payload's length, and the rowid.
            let varint = cell.split_inclusive(|byte| *byte < 0x80).nth(1);
            let bytes = varint.unwrap_or_default().iter();
            row_ids.insert(bytes.fold(0, |value, byte| value << 7 | i64::from(byte & 0x7f)));
        }
    }
    row_ids
}

/// After a damaged page, it continues at the next of `first_row_ids`.
fn copy_table(
    source: &Connection,
    copy: &Connection,
    table: &str,
    first_row_ids: &BTreeSet<i64>,
) -> Result<()> {
    let mut select = source.prepare(&format!(
        "SELECT rowid, * FROM {table} WHERE rowid >= ? ORDER BY rowid"
    ))?;
    let column_count = select.column_count();
    let mut insert = copy.prepare(&format!(
        "INSERT OR IGNORE INTO {table} (rowid, {}) VALUES ({})",
        Vec::from_iter(select.column_names().skip(1)).join(", "),
        vec!["?"; column_count].join(", ")
    ))?;
    let mut last_row_id = -1;
    for &first_row_id in first_row_ids {
        if first_row_id <= last_row_id {
            continue;
        }
        let mut rows = select.query([first_row_id])?;
        loop {
            let row = match rows.next() {
                Ok(Some(row)) => row,
                Ok(None) => return Ok(()),
                Err(error) if is_corruption(&error) => break,
                Err(error) => return Err(error.into()),
            };
            last_row_id = row.get(0)?;
            let values = (0..column_count).map(|index| row.get::<_, Value>(index));
            // Damage can leave a text that is not UTF-8.
            if let Ok(values) = values.collect::<Result<Vec<_>, _>>() {
                insert.execute(params_from_iter(values))?;
            }
        }
    }
    Ok(())
}
