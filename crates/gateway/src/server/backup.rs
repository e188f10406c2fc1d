//! Copies a gateway's data directory, which may be in use. The copy is like the directory after a crash.
//!
//! The gateway locks its databases, so they are copied as files. The others are immutable, replaced atomically, or
//! only appended to.

use super::settlement::{Archive, USE_MARKER_NAME};
use anyhow::{Context, Result, bail, ensure};
use nexbridge_fleet::files::get_parent_directory;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// It has a salt that changes whenever SQLite starts to overwrite the log.
const JOURNAL_HEADER_LENGTH: u64 = 32;
/// Longer than a settlement interval's writes.
const DATABASE_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// In this order, each file that an earlier one names is still where the copy will look for it.
const SETTLEMENT_DIRECTORIES: [&str; 3] = ["bundles", "segments", "archive"];

/// `backup_directory` must not exist, and appears only once it is complete. Returns the number of copied bytes.
pub fn back_up_gateway(
    data_directory: &Path,
    backup_directory: &Path,
    includes_archive: bool,
) -> Result<u64> {
    let settlement_directory = data_directory.join("settlement");
    ensure!(
        settlement_directory.join("pool.sqlite").is_file(),
        "{} is not a gateway's data directory: it has no settlement/pool.sqlite",
        data_directory.display()
    );
    ensure!(
        backup_directory.symlink_metadata().is_err(),
        "{} exists; name a new directory for the backup",
        backup_directory.display()
    );
    ensure!(
        !includes_archive || !Archive::new(&settlement_directory).is_unmounted(),
        "{}/archive has lost its files; mount their disk, or pass --without-archive",
        settlement_directory.display()
    );
    let name = backup_directory.file_name().with_context(|| {
        format!(
            "{} is no name for a new directory",
            backup_directory.display()
        )
    })?;
    let parent_directory = get_parent_directory(backup_directory);
    let canonical_parent = (parent_directory.canonicalize())
        .with_context(|| format!("cannot open {}", parent_directory.display()))?;
    ensure!(
        !canonical_parent.starts_with(data_directory.canonicalize()?),
        "the backup must be outside {}",
        data_directory.display()
    );
    let mut copier = Copier {
        source: data_directory.to_owned(),
        // A killed backup leaves its directory behind.
        destination: (parent_directory.join(name))
            .with_added_extension(format!("{:08x}.part", rand::random::<u32>())),
        length: 0,
    };
    copier.create_directory(Path::new(""))?;
    let outcome = copier.copy_gateway(includes_archive);
    if outcome.is_err() {
        let _ = fs::remove_dir_all(&copier.destination);
    }
    outcome?;
    fs::rename(&copier.destination, backup_directory)?;
    File::open(parent_directory)?.sync_all()?;
    Ok(copier.length)
}

/// Its methods take paths that are relative to `source` and `destination`.
struct Copier {
    source: PathBuf,
    destination: PathBuf,
    length: u64,
}

/// Returns `None` if `path` does not exist.
fn open_file(path: &Path) -> Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file
            .map(Some)
            .with_context(|| format!("cannot read {}", path.display())),
    }
}

#[derive(PartialEq)]
enum DatabaseVersion {
    /// While it stays the same, the write-ahead log has every page that changes in the database.
    JournalHeader(Vec<u8>),
    /// Of a database without such a log.
    ModificationTime(SystemTime),
}

fn read_database_version(path: &Path, journal_path: &Path) -> Result<DatabaseVersion> {
    let mut header = Vec::new();
    if let Some(journal) = open_file(journal_path)? {
        journal
            .take(JOURNAL_HEADER_LENGTH)
            .read_to_end(&mut header)?;
    }
    if header.is_empty() {
        return Ok(DatabaseVersion::ModificationTime(
            path.metadata()?.modified()?,
        ));
    }
    Ok(DatabaseVersion::JournalHeader(header))
}

/// Unfinished files, SQLite's own, and the remains of a repair or a migration are of no use.
fn is_omitted(name: &str) -> bool {
    [".part", "-wal", "-shm"]
        .iter()
        .any(|suffix| name.ends_with(suffix))
        || [".corrupt-", ".before-segments."]
            .iter()
            .any(|part| name.contains(part))
}

impl Copier {
    fn copy_gateway(&mut self, includes_archive: bool) -> Result<()> {
        let settlement_path = Path::new("settlement");
        self.create_directory(settlement_path)?;
        self.copy_database(&settlement_path.join("pool.sqlite"))?;
        for name in SETTLEMENT_DIRECTORIES {
            let path = settlement_path.join(name);
            if (includes_archive || name != "archive")
                && self.source.join(&path).symlink_metadata().is_ok()
            {
                self.create_directory(&path)?;
                self.copy_directory(&path)?;
            }
        }
        self.copy_file(&settlement_path.join(USE_MARKER_NAME))?;
        File::open(self.destination.join(settlement_path))?.sync_all()?;
        // The manifest's updates come last, so that they include every revision that the log names.
        self.copy_directory(Path::new(""))
    }

    fn create_directory(&self, path: &Path) -> Result<()> {
        let path = self.destination.join(path);
        (DirBuilder::new().mode(0o700).create(&path))
            .with_context(|| format!("cannot create {}", path.display()))
    }

    /// Omits `settlement/`.
    fn copy_directory(&mut self, directory: &Path) -> Result<()> {
        let source = self.source.join(directory);
        let entries =
            fs::read_dir(&source).with_context(|| format!("cannot read {}", source.display()))?;
        for entry in entries {
            let name = entry?.file_name();
            let (path, name) = (directory.join(&name), name.to_string_lossy());
            if is_omitted(&name) || path == Path::new("settlement") {
                continue;
            }
            if self.source.join(&path).is_dir() {
                self.create_directory(&path)?;
                self.copy_directory(&path)?;
            } else if name.ends_with(".sqlite") {
                self.copy_database(&path)?;
            } else if self.source.join(&path).is_file() {
                self.length += self.copy_file(&path)?;
            }
        }
        Ok(File::open(self.destination.join(directory))?.sync_all()?)
    }

    /// Returns the length. A file that has vanished is no longer needed, or has moved to the archive.
    fn copy_file(&self, path: &Path) -> Result<u64> {
        let destination = self.destination.join(path);
        let Some(mut source) = open_file(&self.source.join(path))? else {
            return Ok(0);
        };
        let mut copy = || {
            let mut file = File::create(&destination)?;
            file.set_permissions(source.metadata()?.permissions())?;
            let length = io::copy(&mut source, &mut file)?;
            file.sync_all().map(|()| length)
        };
        copy().with_context(|| {
            format!(
                "cannot copy {} to {}",
                path.display(),
                destination.display()
            )
        })
    }

    fn copy_database(&mut self, path: &Path) -> Result<()> {
        let journal_path = path.with_extension("sqlite-wal");
        let read_version =
            || read_database_version(&self.source.join(path), &self.source.join(&journal_path));
        let deadline = Instant::now() + DATABASE_TIMEOUT;
        loop {
            let version = read_version()?;
            let length = self.copy_file(path)? + self.copy_file(&journal_path)?;
            if read_version()? == version {
                self.length += length;
                return Ok(());
            }
            if Instant::now() >= deadline {
                bail!(
                    "{} has changed too much during each attempt to copy it, for {DATABASE_TIMEOUT:?}; use a faster destination, or stop the gateway",
                    self.source.join(path).display()
                );
            }
            if self.destination.join(&journal_path).exists() {
                fs::remove_file(self.destination.join(&journal_path))?;
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rusqlite::Connection;
    use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

    const ROW_COUNT: i64 = 400;

    #[test]
    fn copy_of_a_locked_database_that_is_being_rewritten_is_one_recent_transaction() {
        let directory = tempfile::tempdir().unwrap();
        let data_path = directory.path().join("data");
        fs::create_dir_all(data_path.join("settlement")).unwrap();
        let connection = Connection::open(data_path.join("settlement/pool.sqlite")).unwrap();
        // Each update rewrites every page, and so restarts the write-ahead log.
        let schema = format!(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 1;
            CREATE TABLE versions AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {ROW_COUNT})
            SELECT 2 AS version, zeroblob(3000) FROM ids"
        );
        connection.execute_batch(&schema).unwrap();
        let (is_finished, version) = (&AtomicBool::new(false), &AtomicI64::new(2));
        let outcomes = std::thread::scope(|scope| {
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    connection
                        .execute_batch("UPDATE versions SET version = version + 1")
                        .unwrap();
                    // The pauses let any disk finish a copy.
                    let is_pause = version.fetch_add(1, Ordering::Relaxed) % 40 == 0;
                    std::thread::sleep(u32::from(is_pause) * 2 * RETRY_DELAY);
                }
            });
            let outcomes = [0, 1, 2, 3].map(|index| {
                std::thread::sleep(RETRY_DELAY);
                let (path, min_version) = (
                    directory.path().join(index.to_string()),
                    version.load(Ordering::Relaxed),
                );
                back_up_gateway(&data_path, &path, true).map(|_| (path, min_version))
            });
            is_finished.store(true, Ordering::Relaxed);
            outcomes
        });
        for (path, min_version) in outcomes.map(Result::unwrap) {
            let copy = Connection::open(path.join("settlement/pool.sqlite")).unwrap();
            let query =
                "SELECT count(*), count(DISTINCT version), min(version) >= ?1 FROM versions";
            assert_eq!(
                copy.query_row(query, [min_version], |row| row.try_into()),
                Ok((ROW_COUNT, 1, true))
            );
        }
    }

    #[test]
    fn backup_refuses_a_wrong_source_and_a_destination_that_exists_or_is_inside_it() {
        let directory = tempfile::tempdir().unwrap();
        let data_path = directory.path().join("data");
        fs::create_dir_all(data_path.join("settlement")).unwrap();
        let get_error = |path: &str| {
            back_up_gateway(&data_path, &directory.path().join(path), true)
                .unwrap_err()
                .to_string()
        };
        assert!(get_error("backup").contains("not a gateway's data directory"));
        fs::write(data_path.join("settlement/pool.sqlite"), "").unwrap();
        assert!(get_error("data").contains("exists"));
        assert!(get_error("data/backup").contains("outside"));
        // An archive whose disk is not mounted.
        std::os::unix::fs::symlink("absent", data_path.join("settlement/archive")).unwrap();
        assert!(get_error("backup").contains("archive"));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        // Its empty mount point.
        fs::remove_file(data_path.join("settlement/archive")).unwrap();
        fs::create_dir(data_path.join("settlement/archive")).unwrap();
        fs::write(data_path.join("settlement").join(USE_MARKER_NAME), "").unwrap();
        assert!(get_error("backup").contains("has lost its files"));
        fs::create_dir(directory.path().join("backup.part")).unwrap();
        back_up_gateway(&data_path, &directory.path().join("backup"), false).unwrap();
        assert!(
            directory
                .path()
                .join("backup/settlement")
                .join(USE_MARKER_NAME)
                .exists()
        );
    }
}
