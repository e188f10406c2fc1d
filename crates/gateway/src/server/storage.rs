//! The small files in a gateway's data directory. One thread writes them, so no request waits for the disk.

use crate::view::WatchdogTimeouts;
use anyhow::{Context, Result};
use nexbridge_api::Outage;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Holds the base URL of the running gateway, for clients on the same host.
pub const URL_FILE_NAME: &str = "url";
const OUTAGE_FILE_NAME: &str = "outages.json";
const WATCHDOG_FILE_NAME: &str = "watchdogs.json";

pub(super) struct Storage {
    pub directory: PathBuf,
    /// Holds the lock on the directory.
    _lock: fs::File,
}

impl Storage {
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self {
            directory: directory.into(),
            _lock: nexbridge_node::lock_data_directory(directory)?,
        })
    }

    /// An unchanged URL needs no write, so a gateway restarts on a full disk.
    pub fn write_url(&self, url: &str) -> Result<()> {
        let content = format!("{url}\n").into_bytes();
        if self.read_file(URL_FILE_NAME)?.as_ref() == Some(&content) {
            return Ok(());
        }
        self.write_file(URL_FILE_NAME, &content)
    }

    pub fn read_outages(&self) -> Vec<Outage> {
        self.read_json(OUTAGE_FILE_NAME)
    }

    pub fn write_outages(&self, outages: &[Outage]) -> Result<()> {
        self.write_json(OUTAGE_FILE_NAME, &outages)
    }

    pub fn read_watchdog_timeouts(&self) -> WatchdogTimeouts {
        self.read_json(WATCHDOG_FILE_NAME)
    }

    pub fn write_watchdog_timeouts(&self, timeouts: &WatchdogTimeouts) -> Result<()> {
        self.write_json(WATCHDOG_FILE_NAME, timeouts)
    }

    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let path = self.directory.join(name);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            content => content
                .map(Some)
                .with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// The mesh supplies this state again, so an unreadable file does not prevent a start.
    fn read_json<T: DeserializeOwned + Default>(&self, name: &str) -> T {
        let read = || -> Result<T> {
            self.read_file(name)?.map_or(Ok(T::default()), |content| {
                Ok(serde_json::from_slice(&content)?)
            })
        };
        read().unwrap_or_else(|error| {
            log::warn!(
                "ignoring {}: {error:#}",
                self.directory.join(name).display()
            );
            T::default()
        })
    }

    fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.write_file(name, &serde_json::to_vec(value)?)
    }

    fn write_file(&self, name: &str, content: &[u8]) -> Result<()> {
        nexbridge_fleet::replace_file(&self.directory.join(name), content)
    }
}
