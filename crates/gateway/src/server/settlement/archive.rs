//! One file per ended period with the log's commands, and so the receipts, of that time. A finished
//! file never changes, so a backup copies it once, and it can be on a slower disk.

use super::disk::convert_error;
use nexbridge_settlement::Period;
use rusqlite::{Connection, OpenFlags, OptionalExtension};
use std::cell::RefCell;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

/// One call moves at most about this many bytes, so that the log's heartbeats continue.
const MAX_BATCH_LENGTH: usize = 2 << 20;

pub(super) struct Archive {
    directory: PathBuf,
    /// The file that was read last.
    reader: RefCell<Option<(Period, Connection)>>,
    /// Everything before this period has been moved.
    finished_period: Period,
}

impl Archive {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            reader: RefCell::default(),
            finished_period: 0,
        }
    }

    fn get_path(&self, period: Period) -> PathBuf {
        self.directory.join(format!("period-{period}.sqlite"))
    }

    pub fn read_command(&self, main: &Connection, index: u64) -> io::Result<Vec<u8>> {
        let (period, _) = find_period(main, index.cast_signed())?.ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("log entry {index} is missing"),
            )
        })?;
        let path = self.get_path(period);
        let read = || {
            let mut reader = self.reader.borrow_mut();
            let (_, connection) = match reader
                .take()
                .filter(|(open_period, _)| *open_period == period)
            {
                Some(open) => reader.insert(open),
                None => reader.insert((
                    period,
                    Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?,
                )),
            };
            connection.query_row(
                "SELECT content FROM commands WHERE log_index = ?1",
                [index.cast_signed()],
                |row| row.get(0),
            )
        };
        read().map_err(|error| {
            io::Error::other(format!(
                "cannot read entry {index} from {}: {error}",
                path.display()
            ))
        })
    }

    pub fn move_commands(
        &mut self,
        main: &Connection,
        current_period: Period,
        applied_index: u64,
    ) -> io::Result<()> {
        if current_period <= self.finished_period {
            return Ok(());
        }
        let boundary = (current_period - 1, applied_index.cast_signed());
        main.execute("INSERT OR IGNORE INTO archives VALUES (?1, ?2)", boundary)
            .map_err(convert_error)?;
        let first_index = main.query_row(
            "SELECT ifnull(min(log_index), ?1) FROM commands",
            [i64::MAX],
            |row| row.get(0),
        );
        let Some((period, last_index)) = find_period(main, first_index.map_err(convert_error)?)?
        else {
            self.finished_period = current_period;
            return Ok(());
        };
        fs::create_dir_all(&self.directory)?;
        let moved_index = self
            .copy_batch(main, period, last_index)
            .map_err(convert_error)?;
        File::open(nexbridge_fleet::files::get_parent_directory(
            &self.directory,
        ))?
        .sync_all()?;
        // After a crash here, the same commands are copied again.
        main.execute("DELETE FROM commands WHERE log_index <= ?1", [moved_index])
            .map(drop)
            .map_err(convert_error)
    }

    /// Returns the index of the last command that is durable in the file of `period`.
    fn copy_batch(
        &self,
        main: &Connection,
        period: Period,
        last_index: i64,
    ) -> rusqlite::Result<i64> {
        let file = Connection::open(self.get_path(period))?;
        file.execute_batch(
            "PRAGMA synchronous = EXTRA;
            BEGIN;
            CREATE TABLE IF NOT EXISTS commands (log_index INTEGER PRIMARY KEY, content BLOB NOT NULL);",
        )?;
        let mut select = main.prepare(
            "SELECT log_index, content FROM commands WHERE log_index <= ?1 ORDER BY log_index",
        )?;
        let mut insert = file.prepare("INSERT OR REPLACE INTO commands VALUES (?1, ?2)")?;
        let mut rows = select.query([last_index])?;
        let (mut moved_index, mut length) = (0, 0);
        while length < MAX_BATCH_LENGTH
            && let Some(row) = rows.next()?
        {
            let content: Vec<u8> = row.get(1)?;
            moved_index = row.get(0)?;
            length += content.len();
            insert.execute((moved_index, content))?;
        }
        file.execute_batch("COMMIT")?;
        Ok(moved_index)
    }
}

/// Returns the period whose file holds `index`, and that file's last index.
fn find_period(main: &Connection, index: i64) -> io::Result<Option<(Period, i64)>> {
    let query =
        "SELECT period, last_index FROM archives WHERE last_index >= ?1 ORDER BY period LIMIT 1";
    (main
        .query_row(query, [index], |row| Ok((row.get(0)?, row.get(1)?)))
        .optional())
    .map_err(convert_error)
}
