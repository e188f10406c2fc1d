//! One file per ended period with the log's commands, and so the receipts, of that time. A finished
//! file never changes, so a backup copies it once, and it can be on a slower disk.
//!
//! Commands that replace damaged ones go to a supplement, so a repair cannot harm what is intact.
//!
//! Each file names the position of its newest command. A log that contains that position has all of the
//! file's commands, and any other, such as a rebuilt one, ignores the file.

use super::checksum::{append_checksum, verify_command};
use super::disk::{convert_error, read_durable_state};
use nexbridge_log::{DamagedCommand, Outline};
use nexbridge_node::read_wall_clock;
use nexbridge_settlement::{Period, decode, encode};
use rusqlite::{Connection, OpenFlags, OptionalExtension};
use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// One call moves at most about this many bytes, so that the log's heartbeats continue.
const MAX_BATCH_LENGTH: usize = 2 << 20;

/// A log index and the command's content with its checksum.
type CommandRow = (i64, Vec<u8>);

pub(super) struct Archive {
    directory: PathBuf,
    /// Whether no other gateway has the log.
    pub is_only_copy: bool,
    /// The files of the period that was read last.
    readers: RefCell<Option<(Period, Vec<Connection>)>>,
    last_damaged_period: Cell<Option<Period>>,
}

impl Archive {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            is_only_copy: true,
            readers: RefCell::default(),
            last_damaged_period: Cell::default(),
        }
    }

    /// The supplements have a `file_index` from 1.
    fn get_path(&self, period: Period, file_index: usize) -> PathBuf {
        self.directory.join(match file_index {
            0 => format!("period-{period}.sqlite"),
            _ => format!("period-{period}.supplement-{file_index}.sqlite"),
        })
    }

    fn list_supplements(&self, period: Period) -> impl Iterator<Item = PathBuf> {
        (1..)
            .map(move |file_index| self.get_path(period, file_index))
            .take_while(|path| path.exists())
    }

    /// Returns `None` if no file of `period` has the intact command.
    fn find_archived_command(
        &self,
        main: &Connection,
        period: Period,
        index: u64,
    ) -> io::Result<Option<Vec<u8>>> {
        let search = |files: &[Connection]| files.iter().find_map(|file| find_command(file, index));
        let mut readers = self.readers.borrow_mut();
        if let Some((open_period, files)) = &*readers
            && *open_period == period
            && let Some(command) = search(files)
        {
            return Ok(Some(command));
        }
        let files = self.open_files(period, read_durable_state(main)?.get_outline());
        Ok(search(&readers.insert((period, files)).1))
    }

    fn open_files(&self, period: Period, outline: &Outline) -> Vec<Connection> {
        std::iter::once(self.get_path(period, 0))
            .chain(self.list_supplements(period))
            .flat_map(|path| Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY))
            .filter(|file| !is_from_another_log(file, outline))
            .collect()
    }

    pub fn evict_cached_pages(&self) {
        self.readers.take();
        let entries = fs::read_dir(&self.directory)
            .into_iter()
            .flatten()
            .flatten();
        for file in entries.flat_map(|entry| File::open(entry.path())) {
            evict_file_pages(&file);
        }
    }

    /// Whether `main` has moved commands to a directory that is now an empty mount point or a dangling link.
    pub fn is_unmounted(&self, main: &Connection) -> io::Result<bool> {
        let is_dangling = self.directory.is_symlink() && !self.directory.exists();
        Ok(find_period(main, 1)?.is_some() && (is_dangling || self.may_be_unmounted()))
    }

    /// Fails if the archive has another command at `index`, and so belongs to a log that was replaced.
    pub fn check_command(&self, main: &Connection, index: u64, command: &[u8]) -> io::Result<()> {
        let Some((period, _)) = find_period(main, index.cast_signed())? else {
            return Ok(());
        };
        let archived = self.find_archived_command(main, period, index)?;
        if archived.is_some_and(|archived| archived != command) {
            let message =
                format!("the other gateways' log has another entry {index} than the archive");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }

    /// For a command that `main` lacks.
    pub fn read_command(&self, main: &Connection, index: u64) -> io::Result<Vec<u8>> {
        let mut file_indexes = index..index + 1;
        if let Some((period, indexes)) = find_period(main, index.cast_signed())? {
            if let Some(command) = self.find_archived_command(main, period, index)? {
                return Ok(command);
            }
            if self.last_damaged_period.replace(Some(period)) != Some(period) {
                log::warn!(
                    "cannot read log entry {index} from {}; fetching the file's unreadable entries from the other gateways",
                    self.get_path(period, 0).display()
                );
            }
            file_indexes = indexes.start.cast_unsigned()..indexes.end.cast_unsigned();
        }
        Err(DamagedCommand {
            index,
            file_indexes,
        }
        .into())
    }

    /// The outer error is one of `main`. After an inner one, from the archive's files, the commands are still in `main`.
    pub fn move_commands(
        &mut self,
        main: &Connection,
        current_period: Period,
        applied_index: u64,
    ) -> io::Result<io::Result<()>> {
        let next_period: Period = main
            .prepare_cached("SELECT ifnull(max(period) + 1, 0) FROM archives")
            .and_then(|mut statement| statement.query_row([], |row| row.get(0)))
            .map_err(convert_error)?;
        if next_period < current_period {
            match self.find_boundary(main, next_period..current_period, applied_index) {
                Ok(Some(boundary)) => drop(
                    main.execute("INSERT INTO archives VALUES (?1, ?2)", boundary)
                        .map_err(convert_error)?,
                ),
                Ok(None) => {}
                Err(error) => return Ok(Err(error)),
            }
        }
        let first_index = main
            .prepare_cached("SELECT ifnull(min(log_index), ?1) FROM commands")
            .and_then(|mut statement| statement.query_row([i64::MAX], |row| row.get(0)))
            .map_err(convert_error)?;
        let end_index = applied_index.cast_signed() + 1;
        let Some((period, indexes)) =
            find_period(main, first_index)?.filter(|_| first_index < end_index)
        else {
            return Ok(Ok(()));
        };
        let batch = read_batch(main, indexes.end.min(end_index)).map_err(convert_error)?;
        let moved_index = batch.last().map(|(index, _)| *index);
        // Mounting the disk again would hide the new file.
        if self.is_only_copy && indexes.start > 1 && self.may_be_unmounted() {
            let message =
                "its earlier files are missing; mount their disk, or remove the directory";
            return Ok(Err(io::Error::other(message)));
        }
        let state = read_durable_state(main)?;
        if let Err(error) = self.store_batch(period, batch, state.get_outline()) {
            return Ok(Err(error));
        }
        // After a crash here, the same commands are copied again.
        main.execute("DELETE FROM commands WHERE log_index <= ?1", [moved_index])
            .map_err(convert_error)?;
        Ok(Ok(()))
    }

    /// Returns the period and the last index of the next file, or `None` if a later call will.
    /// `periods` have ended and have no file in `main`.
    fn find_boundary(
        &self,
        main: &Connection,
        periods: Range<Period>,
        applied_index: u64,
    ) -> io::Result<Option<(Period, i64)>> {
        let mut boundary = (periods.end - 1, applied_index.cast_signed());
        // A linked directory outlives `pool.sqlite`, and its files keep their boundaries.
        if let Some(period) = self.find_existing_file(periods.start) {
            let path = self.get_path(period, 0);
            match read_last_command(&path) {
                Ok((index, _)) if index > applied_index && periods.end <= period + 1 => {
                    return Ok(None);
                }
                Ok((index, command))
                    if index <= applied_index
                        && find_command(main, index).as_ref() == Some(&command) =>
                {
                    boundary = (period, index.cast_signed())
                }
                Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
                _ => return set_file_aside(&path).map(|()| None),
            }
        }
        // They may be from another log.
        for path in Vec::from_iter(self.list_supplements(boundary.0))
            .iter()
            .rev()
        {
            set_file_aside(path)?;
        }
        Ok(Some(boundary))
    }

    /// Whether the directory has no archive, and no disk is mounted on it.
    fn may_be_unmounted(&self) -> bool {
        let get_device = |path: &Path| Some(path.metadata().ok()?.dev());
        let device = get_device(&self.directory);
        device.is_some()
            && device == get_device(&self.directory.join(".."))
            && self.find_existing_file(0).is_none()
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

    /// Makes the commands of `batch` durable in the files of `period`.
    fn store_batch(
        &mut self,
        period: Period,
        mut batch: Vec<CommandRow>,
        outline: &Outline,
    ) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        // An open file may have been deleted.
        self.readers.take();
        let files = self.open_files(period, outline);
        let is_stored = |(index, _): &CommandRow| {
            (files.iter()).any(|file| find_command(file, index.cast_unsigned()).is_some())
        };
        let stored_count = batch.iter().take_while(|row| is_stored(row)).count();
        batch.drain(..stored_count);
        let mut file_index = 0;
        while !batch.is_empty() {
            let path = self.get_path(period, file_index);
            let is_new = !path.exists();
            match write_batch(&path, &batch, outline, file_index == 0).map_err(convert_error) {
                Ok(true) => break,
                Err(error) if is_new || error.kind() != io::ErrorKind::InvalidData => {
                    return Err(error);
                }
                _ => file_index += 1,
            }
        }
        let parent_directory = nexbridge_fleet::files::get_parent_directory(&self.directory);
        File::open(parent_directory)?.sync_all()
    }
}

fn set_file_aside(path: &Path) -> io::Result<()> {
    let new_path = path.with_extension(format!("replaced-{}", read_wall_clock(None).0));
    log::warn!(
        "{} is damaged or from another log; renaming it to {}",
        path.display(),
        new_path.display()
    );
    fs::rename(path, new_path)
}

/// Returns the first commands of `main` before `end_index`.
fn read_batch(main: &Connection, end_index: i64) -> rusqlite::Result<Vec<CommandRow>> {
    let query = "SELECT log_index, content FROM commands WHERE log_index < ?1 ORDER BY log_index";
    let mut statement = main.prepare(query)?;
    let mut rows = statement.query([end_index])?;
    let (mut batch, mut length) = (Vec::new(), 0);
    while length < MAX_BATCH_LENGTH
        && let Some(row) = rows.next()?
    {
        let row: CommandRow = row.try_into()?;
        length += row.1.len();
        batch.push(row);
    }
    Ok(batch)
}

/// Returns `false`, and changes nothing, if the file is from another log, or if it `is_append_only` and does
/// not end before `batch`.
fn write_batch(
    path: &Path,
    batch: &[CommandRow],
    outline: &Outline,
    is_append_only: bool,
) -> rusqlite::Result<bool> {
    let file = Connection::open(path)?;
    if is_from_another_log(&file, outline) {
        return Ok(false);
    }
    file.execute_batch(
        "PRAGMA synchronous = EXTRA;
        BEGIN;
        CREATE TABLE IF NOT EXISTS commands (log_index INTEGER PRIMARY KEY, content BLOB NOT NULL);
        CREATE TABLE IF NOT EXISTS newest_position (id INTEGER PRIMARY KEY, content BLOB NOT NULL);",
    )?;
    let last_index: Option<i64> =
        file.query_row("SELECT max(log_index) FROM commands", [], |row| row.get(0))?;
    if is_append_only && last_index >= batch.first().map(|(index, _)| *index) {
        return Ok(false);
    }
    let mut insert = file.prepare("INSERT OR REPLACE INTO commands VALUES (?1, ?2)")?;
    for (index, content) in batch {
        insert.execute((index, content))?;
    }
    let newest_index = last_index.max(batch.last().map(|(index, _)| *index));
    if let Some(position) =
        newest_index.and_then(|index| outline.find_position(index.cast_unsigned()))
    {
        let content = append_checksum(0, &encode(&position));
        file.execute(
            "INSERT OR REPLACE INTO newest_position VALUES (0, ?1)",
            [content],
        )?;
    }
    file.execute_batch("COMMIT")?;
    Ok(true)
}

/// Returns `false` if `file` has no intact position. Release 0.2.0 has written none.
fn is_from_another_log(file: &Connection, outline: &Outline) -> bool {
    let content = file.query_row("SELECT content FROM newest_position", [], |row| row.get(0));
    let position = (content.ok()).and_then(|content| decode(&verify_command(0, content).ok()?));
    position.is_some_and(|position| !outline.contains(position))
}

/// Drops the kernel's clean copies of the pages of `file`, if its file system supports that.
pub(super) fn evict_file_pages(file: &File) {
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Returns `None` if the command is absent or damaged.
pub(super) fn find_command(connection: &Connection, index: u64) -> Option<Vec<u8>> {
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

/// Returns the period whose file holds `index`, and that file's indexes.
fn find_period(main: &Connection, index: i64) -> io::Result<Option<(Period, Range<i64>)>> {
    let query = "SELECT period, (SELECT ifnull(max(last_index), 0) + 1 FROM archives WHERE last_index < ?1), last_index + 1
        FROM archives WHERE last_index >= ?1 ORDER BY period LIMIT 1";
    let read_row = |row: &rusqlite::Row| Ok((row.get(0)?, row.get(1)?..row.get(2)?));
    main.prepare_cached(query)
        .and_then(|mut statement| statement.query_row([index], read_row).optional())
        .map_err(convert_error)
}
