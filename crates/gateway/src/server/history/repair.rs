//! Replaces a damaged history with a copy of its readable rows.

use super::pages::{PageFile, Row};
use super::{TABLE_NAMES, open_database, scores};
use anyhow::Result;
use rusqlite::types::Value;
use rusqlite::{Connection, ErrorCode, params_from_iter};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Condvar, Mutex, MutexGuard, RwLock};
use std::time::Duration;

#[derive(Clone, Copy, Default, PartialEq)]
enum Damage {
    #[default]
    None,
    AwaitingRepair,
    /// The copy has failed. Each attempt may fill the disk, so readers request no other.
    Unrepaired,
}

/// Lets the readers request a repair from the writer, which itself reads only the ends of each table.
#[derive(Default)]
pub(in crate::server) struct RepairState {
    damage: Mutex<Damage>,
    damage_changed: Condvar,
    /// Excludes readers from the renaming of the file and its write-ahead log.
    file_lock: RwLock<()>,
}

impl RepairState {
    fn lock_damage(&self) -> MutexGuard<'_, Damage> {
        self.damage.lock().expect("no holder of the lock panics")
    }

    fn set_damage(&self, damage: Damage) {
        *self.lock_damage() = damage;
        self.damage_changed.notify_all();
    }

    pub fn is_damaged(&self) -> bool {
        *self.lock_damage() != Damage::None
    }

    pub(super) fn is_repair_requested(&self) -> bool {
        *self.lock_damage() == Damage::AwaitingRepair
    }

    /// Requests a repair if `read` meets damage.
    pub(super) fn run_read<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        let _guard = self.file_lock.read();
        let result = read();
        if result.as_ref().is_err_and(is_caused_by_corruption) {
            let mut damage = self.lock_damage();
            if *damage == Damage::None {
                *damage = Damage::AwaitingRepair;
            }
        }
        result
    }

    pub(super) fn wait_for_repair(&self, timeout: Duration) {
        let is_pending = |damage: &mut Damage| *damage == Damage::AwaitingRepair;
        drop((self.damage_changed).wait_timeout_while(self.lock_damage(), timeout, is_pending));
    }
}

fn is_corruption(error: &rusqlite::Error) -> bool {
    matches!(
        error.sqlite_error_code(),
        Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt)
    )
}

pub(super) fn is_caused_by_corruption(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(is_corruption)
}

/// Keeps the damaged file under another name. An interrupted call leaves it at `path` too.
///
/// A full disk may have no space for the copy. The damaged file then stays in use if it `is_writable`, and is
/// otherwise replaced by an empty one, so that new rows are stored.
pub(super) fn repair_history(path: &Path, state: &RepairState, is_writable: bool) -> Result<()> {
    let time_ms = nexbridge_node::read_wall_clock(None).0;
    let damaged_path = path.with_extension(format!("damaged-{time_ms}"));
    let copy_path = path.with_extension("copy");
    log::error!("{} is damaged; copying its readable rows", path.display());
    let mut remaining_damage = Damage::None;
    if let Err(error) = copy_tables(path, &copy_path) {
        remaining_damage = Damage::Unrepaired;
        log::error!("cannot copy the rows of {}: {error:#}", path.display());
        let truncation = std::fs::write(&copy_path, []);
        if is_writable {
            state.set_damage(remaining_damage);
            return Ok(());
        }
        truncation?;
    }
    let _guard = state.file_lock.write();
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
    std::fs::rename(copy_path, path)?;
    log::error!("the damaged history is kept as {}", damaged_path.display());
    state.set_damage(remaining_damage);
    // The change of the journal mode needs the file without readers.
    open_database(path)?;
    Ok(())
}

fn copy_tables(path: &Path, copy_path: &Path) -> Result<()> {
    // SQLite discards the journals of an empty file.
    std::fs::write(copy_path, [])?;
    let mut copy = open_database(copy_path)?;
    // The write-ahead log would need the copy's space a second time.
    copy.pragma_update(None, "journal_mode", "DELETE")?;
    // Closing any descriptor of the file releases SQLite's locks on it, so `pages` outlives `source`.
    let pages = PageFile::open(path)?;
    let source = Connection::open(path)?;
    // SQLite otherwise refuses every page of a truncated file.
    source.pragma_update(None, "writable_schema", true)?;
    let first_rows = pages.list_leaves().filter_map(|mut rows| rows.next());
    let first_row_ids = first_rows.map(|row| row.id).chain([0]).collect();
    let transaction = copy.transaction()?;
    for table in TABLE_NAMES {
        copy_table(&source, &transaction, table, &first_row_ids)?;
    }
    for rows in pages.list_leaves() {
        copy_unreachable_leaf(&transaction, rows)?;
    }
    scores::reconcile_with_power(&transaction)?;
    Ok(transaction.commit()?)
}

/// Copies what SQL reaches, which includes the write-ahead log. After a damaged page, it continues at the next of
/// `first_row_ids`.
fn copy_table(
    source: &Connection,
    copy: &Connection,
    table: &str,
    first_row_ids: &BTreeSet<i64>,
) -> Result<()> {
    let query = format!("SELECT rowid, * FROM {table} WHERE rowid >= ? ORDER BY rowid");
    // The header or the schema is damaged.
    let Ok(mut select) = source.prepare(&query) else {
        return Ok(());
    };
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

/// Copies the `rows` of one leaf page, unless `copy_table` has reached it. A leaf does not name its table, but the
/// tables' column types differ.
fn copy_unreachable_leaf(copy: &Connection, rows: impl Iterator<Item = Row>) -> Result<()> {
    use Value::{Blob, Integer, Null, Text};
    for Row { id, mut values } in rows {
        let (target, column_count) = match values[..] {
            [Null, Integer(_), Integer(_), Integer(_), Integer(_)] => ("scores", 5),
            [Null, Integer(_), _, _, _, _, ..] => ("power", 9),
            [Integer(_), Text(_), Text(_), Text(_)] => {
                ("events (rowid, time_ms, kind, message, site_ids)", 5)
            }
            [
                Integer(_),
                Integer(_),
                Text(_),
                _,
                Blob(_),
                Text(_),
                Text(_),
            ] => (
                "commands (rowid, time_ms, sequence, kind, power_w, operator_key, source, outcome)",
                8,
            ),
            _ => continue,
        };
        match values[0] {
            Null => values[0] = Integer(id),
            _ => values.insert(0, Integer(id)),
        }
        values.resize(column_count, Null);
        let mut insert = copy.prepare_cached(&format!(
            "INSERT OR IGNORE INTO {target} VALUES ({})",
            vec!["?"; column_count].join(", ")
        ))?;
        if insert.execute(params_from_iter(values))? == 0 {
            break;
        }
    }
    Ok(())
}
