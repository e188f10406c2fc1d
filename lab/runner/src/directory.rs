//! The directory that holds a run's fleet, logs and snapshots.

use anyhow::{Context, Result, bail, ensure};
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Also marks the directory as the runner's, so that no other fleet's keys are ever deleted.
const LOCK_FILE_NAME: &str = "run.lock";
const FLEET: &str = "fleet";
const LOGS: &str = "logs";
const SNAPSHOTS: &str = "snapshots";
const SEGMENTS: &str = "segments";
const SUBDIRECTORY_NAMES: [&str; 4] = [FLEET, LOGS, SNAPSHOTS, SEGMENTS];
/// The files of an earlier run that would otherwise outlast a failure of this one.
const RESULT_FILE_NAMES: &str = "power.csv gross_power.csv batteries.csv setpoints.csv limits.csv faults.csv \
    zone_limits.csv zone_power.csv zone_deliveries.csv core_stalls.csv \
    stalls.csv gateway_links.csv status.jsonl records.csv statements.csv headers.csv saves.csv resources.csv \
    adjustments.csv run.json report.json report.html capture.pcap";

/// Locked against concurrent runs until it is dropped.
pub struct RunDirectory {
    pub root: PathBuf,
    _lock: File,
}

impl RunDirectory {
    pub fn lock(root: &Path) -> Result<Self> {
        let name = root.display();
        ensure!(
            !root.join("scenario.toml").exists(),
            "{name} holds a scenario, whose setpoints.csv and faults.csv a run would overwrite; \
             choose another directory"
        );
        let lock_path = root.join(LOCK_FILE_NAME);
        for subdirectory in SUBDIRECTORY_NAMES {
            ensure!(
                lock_path.exists() || !root.join(subdirectory).exists(),
                "{name} contains `{subdirectory}`, which no run created; choose another directory"
            );
        }
        let lock = (fs::create_dir_all(root).and_then(|()| File::create(&lock_path)))
            .with_context(|| format!("cannot create {}", lock_path.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another run is using {name}"),
            result => result?,
        }
        Ok(Self {
            root: std::path::absolute(root)?,
            _lock: lock,
        })
    }

    /// Removes what an earlier run or start-up attempt has left.
    pub fn clear(&self) -> Result<()> {
        for name in (RESULT_FILE_NAMES.split(' ')).chain(SUBDIRECTORY_NAMES) {
            remove_path(&self.root.join(name))?;
        }
        Ok(fs::create_dir(self.root.join(LOGS))?)
    }

    pub fn get_fleet_path(&self) -> PathBuf {
        self.root.join(FLEET)
    }

    pub fn get_log_path(&self, process_name: impl std::fmt::Display) -> PathBuf {
        self.root.join(format!("{LOGS}/{process_name}.log"))
    }

    pub fn get_snapshot_path(&self, fault_index: usize) -> PathBuf {
        self.root.join(format!("{SNAPSHOTS}/{fault_index}"))
    }

    pub fn get_segments_path(&self) -> PathBuf {
        self.root.join(SEGMENTS)
    }
}

/// Removes a file or a directory tree, if it exists.
pub fn remove_path(path: &Path) -> Result<()> {
    let result = match path.is_dir() {
        true => fs::remove_dir_all(path),
        false => fs::remove_file(path),
    };
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(path)?;
        } else if entry.file_type().is_file() {
            fs::copy(entry.path(), path)?;
        }
    }
    Ok(())
}
