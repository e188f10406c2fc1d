//! Replaces a damaged history with a copy of its intact hours. The other gateways then supply the rest.

use super::database::open_database;
use super::digests::DigestMismatch;
use super::schema::{HOUR_MS, TABLES, Table};
use super::{refill, scores};
use anyhow::Result;
use rusqlite::types::Value;
use rusqlite::{Connection, ErrorCode, params_from_iter};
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

/// Damage within a page can give a value another type.
fn is_corruption(error: &rusqlite::Error) -> bool {
    matches!(
        error.sqlite_error_code(),
        Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt)
    ) || matches!(
        error,
        rusqlite::Error::InvalidColumnType(..) | rusqlite::Error::Utf8Error(..)
    )
}

pub(super) fn is_caused_by_corruption(error: &anyhow::Error) -> bool {
    error.is::<DigestMismatch>() || error.downcast_ref().is_some_and(is_corruption)
}

/// Keeps the damaged file under another name. An interrupted call leaves it at `path` too.
///
/// A full disk may have no space for the copy. The damaged file then stays in use if it `is_writable`, and is
/// otherwise replaced by an empty one, so that new rows are stored.
pub(super) fn repair_history(path: &Path, state: &RepairState, is_writable: bool) -> Result<()> {
    let time_ms = nexbridge_node::read_wall_clock(None).0;
    let damaged_path = path.with_extension(format!("damaged-{time_ms}"));
    let copy_path = path.with_extension("copy");
    log::error!("{} is damaged; copying its intact hours", path.display());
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
    let source = Connection::open(path)?;
    // SQLite otherwise refuses every page of a truncated file.
    source.pragma_update(None, "writable_schema", true)?;
    let transaction = copy.transaction()?;
    for table in TABLES {
        copy_table(&source, &transaction, table)?;
    }
    scores::reconcile_with_power(&transaction)?;
    refill::record_gaps(&transaction)?;
    Ok(transaction.commit()?)
}

/// Copies the hours of `table` that match their digests. Those without a readable digest are copied as far as they can be read.
fn copy_table(source: &Connection, copy: &Connection, table: Table) -> Result<()> {
    let digests = read_digests(source, table).unwrap_or_default();
    // A scan needs no index, but ends at the first damaged page.
    if !copy_rows(source, copy, table, "true")? {
        for (hour_ms, _) in &digests {
            let condition = format!("time_ms >= {hour_ms} AND time_ms < {hour_ms} + {HOUR_MS}");
            copy_rows(source, copy, table, &condition)?;
        }
    }
    let mut delete = copy.prepare(&format!(
        "DELETE FROM {} WHERE time_ms >= ?2 AND time_ms < ?2 + {HOUR_MS}
            AND ?3 != (SELECT digest FROM digests WHERE table_name = ?1 AND hour_ms = ?2)",
        table.name
    ))?;
    for (hour_ms, digest) in digests {
        delete.execute((table.name, hour_ms, digest))?;
    }
    Ok(())
}

/// Returns the hours of `table` with their digests, up to the first that is damaged.
fn read_digests(source: &Connection, table: Table) -> rusqlite::Result<Vec<(i64, i64)>> {
    let mut select = source.prepare("SELECT hour_ms, digest FROM digests WHERE table_name = ?")?;
    let digests = select.query_map([table.name], |row| row.try_into())?;
    Ok(digests.map_while(Result::ok).collect())
}

/// Copies the rows that satisfy the SQL `condition`, with their rowids. Returns false if damage has ended the query.
fn copy_rows(
    source: &Connection,
    copy: &Connection,
    Table { name, .. }: Table,
    condition: &str,
) -> Result<bool> {
    // The header or the schema may be damaged.
    let Ok(mut select) = source.prepare(&format!("SELECT rowid, * FROM {name} WHERE {condition}"))
    else {
        return Ok(false);
    };
    let column_count = select.column_count();
    let mut insert = copy.prepare_cached(&format!(
        "INSERT OR IGNORE INTO {name} (rowid, {}) VALUES ({})",
        Vec::from_iter(select.column_names().skip(1)).join(", "),
        vec!["?"; column_count].join(", ")
    ))?;
    let mut rows = select.query([])?;
    loop {
        let row = match rows.next() {
            Ok(Some(row)) => row,
            Ok(None) => return Ok(true),
            Err(error) if is_corruption(&error) => return Ok(false),
            Err(error) => return Err(error.into()),
        };
        let values = (0..column_count).map(|index| row.get::<_, Value>(index));
        // A zeroed row has the rowid 0, and other damage can leave a text that is not UTF-8.
        if let Ok(values) = values.collect::<Result<Vec<_>, _>>()
            && matches!(values[..], [Value::Integer(1..), Value::Integer(_), ..])
        {
            insert.execute(params_from_iter(values))?;
        }
    }
}
