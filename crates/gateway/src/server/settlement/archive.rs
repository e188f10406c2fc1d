//! One file per ended period with the log's commands, and so the receipts, of that time. A finished
//! file never changes, so a backup copies it once, and it can be on a slower disk.

use super::checksum::verify_command;
use super::disk::convert_error;
use nexbridge_node::read_wall_clock;
use nexbridge_settlement::Period;
use rusqlite::{Connection, OpenFlags, OptionalExtension};
use std::cell::RefCell;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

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
            // `InvalidData` would make the gateway discard its intact files too.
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
        let has_all_boundaries = self.add_boundary(main, current_period, applied_index)?;
        let first_index = main.query_row(
            "SELECT ifnull(min(log_index), ?1) FROM commands",
            [i64::MAX],
            |row| row.get(0),
        );
        let Some((period, last_index)) = find_period(main, first_index.map_err(convert_error)?)?
        else {
            if has_all_boundaries {
                self.finished_period = current_period;
            }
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

    /// Records where the next file ends. Returns `true` if every ended period had its boundary already.
    fn add_boundary(
        &self,
        main: &Connection,
        current_period: Period,
        applied_index: u64,
    ) -> io::Result<bool> {
        let next_period: Period = main
            .query_row(
                "SELECT ifnull(max(period) + 1, 0) FROM archives",
                [],
                |row| row.get(0),
            )
            .map_err(convert_error)?;
        if next_period >= current_period {
            return Ok(true);
        }
        let mut boundary = (current_period - 1, applied_index.cast_signed());
        // A linked directory outlives `pool.sqlite`, and its files keep their boundaries.
        if let Some(period) = self.find_existing_file(next_period) {
            let path = self.get_path(period);
            match read_last_command(&path) {
                Ok((index, _)) if index > applied_index && current_period <= period + 1 => {
                    return Ok(false);
                }
                Ok((index, command))
                    if index <= applied_index
                        && find_command(main, index).as_ref() == Some(&command) =>
                {
                    boundary = (period, index.cast_signed())
                }
                Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
                _ => {
                    let new_path =
                        path.with_extension(format!("replaced-{}", read_wall_clock(None).0));
                    log::warn!(
                        "{} is damaged or from another log; renaming it to {}",
                        path.display(),
                        new_path.display()
                    );
                    return fs::rename(path, new_path).map(|()| false);
                }
            }
        }
        main.execute("INSERT INTO archives VALUES (?1, ?2)", boundary)
            .map_err(convert_error)?;
        Ok(false)
    }

    /// Returns the first period from `first_period` that has a file.
    fn find_existing_file(&self, first_period: Period) -> Option<Period> {
        let parse_period = |entry: fs::DirEntry| {
            entry
                .file_name()
                .to_str()?
                .strip_prefix("period-")?
                .strip_suffix(".sqlite")?
                .parse()
                .ok()
        };
        let periods = fs::read_dir(&self.directory)
            .ok()?
            .flatten()
            .filter_map(parse_period);
        periods.filter(|period| *period >= first_period).min()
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
            if find_command(&file, i64::cast_unsigned(moved_index)).is_none() {
                insert.execute((moved_index, content))?;
            }
        }
        file.execute_batch("COMMIT")?;
        Ok(moved_index)
    }
}

/// Returns `None` if the command is absent or damaged.
fn find_command(connection: &Connection, index: u64) -> Option<Vec<u8>> {
    let mut statement = connection
        .prepare_cached("SELECT content FROM commands WHERE log_index = ?1")
        .ok()?;
    verify_command(
        index,
        statement
            .query_row([index.cast_signed()], |row| row.get(0))
            .ok()?,
    )
    .ok()
}

fn read_last_command(path: &Path) -> io::Result<(u64, Vec<u8>)> {
    let query = "SELECT log_index, content FROM commands ORDER BY log_index DESC LIMIT 1";
    let (index, content): (i64, _) = Connection::open(path)
        .and_then(|file| file.query_row(query, [], |row| row.try_into()))
        .map_err(convert_error)?;
    Ok((
        index.cast_unsigned(),
        verify_command(index.cast_unsigned(), content)?,
    ))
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
