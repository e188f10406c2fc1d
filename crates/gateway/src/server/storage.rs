//! The files in a gateway's data directory. One thread writes them, so no request waits for the disk.

use crate::api::{Event, Outage};
use crate::view::Watermark;
use anyhow::{Context, Result};
use atomic_write_file::AtomicWriteFile;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Holds the base URL of the running gateway, for clients on the same host.
pub const URL_FILE_NAME: &str = "url";
const WATERMARK_FILE_NAME: &str = "sequence.json";
const OUTAGE_FILE_NAME: &str = "outages.json";
const CHECKPOINT_FILE_NAME: &str = "checkpoints.bin";
/// The current log, then the rotated one.
const EVENT_FILE_NAMES: [&str; 2] = ["events.jsonl", "events.1.jsonl"];
/// A setpoint every 2 s fills this in about four days.
const MAX_EVENT_FILE_LENGTH: u64 = 16 << 20;

#[derive(Clone)]
pub(super) struct Storage {
    directory: PathBuf,
    max_event_file_length: u64,
}

impl Storage {
    pub fn open(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create the data directory {}", directory.display()))?;
        Ok(Self {
            directory: directory.into(),
            max_event_file_length: MAX_EVENT_FILE_LENGTH,
        })
    }

    pub fn write_url(&self, url: &str) -> Result<()> {
        let path = self.directory.join(URL_FILE_NAME);
        fs::write(&path, format!("{url}\n"))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read_watermark(&self) -> Option<Watermark> {
        self.read_json(WATERMARK_FILE_NAME)
    }

    pub fn write_watermark(&self, watermark: Option<Watermark>) -> Result<()> {
        self.write_json(WATERMARK_FILE_NAME, &watermark)
    }

    pub fn read_outages(&self) -> Vec<Outage> {
        self.read_json(OUTAGE_FILE_NAME)
    }

    pub fn write_outages(&self, outages: &[Outage]) -> Result<()> {
        self.write_json(OUTAGE_FILE_NAME, &outages)
    }

    /// The other gateways hold copies, so an unreadable file does not prevent a start.
    pub fn read_checkpoints(&self) -> Vec<u8> {
        let content = self.read_file(CHECKPOINT_FILE_NAME);
        let content = content.inspect_err(|error| log::warn!("{error:#}"));
        content.ok().flatten().unwrap_or_default()
    }

    pub fn write_checkpoints(&self, content: &[u8]) -> Result<()> {
        self.write_file(CHECKPOINT_FILE_NAME, content)
    }

    pub fn append_events(&self, events: &[Event]) -> Result<()> {
        let [path, rotated_path] = EVENT_FILE_NAMES.map(|name| self.directory.join(name));
        let append = || -> io::Result<()> {
            if fs::metadata(&path)
                .is_ok_and(|metadata| metadata.len() >= self.max_event_file_length)
            {
                fs::rename(&path, rotated_path)?;
            }
            let mut file = File::options()
                .read(true)
                .append(true)
                .create(true)
                .open(&path)?;
            let mut last_byte = [b'\n'];
            file.read_at(&mut last_byte, file.metadata()?.len().saturating_sub(1))?;
            // A power loss may have torn the last line.
            let mut content = if last_byte == [b'\n'] {
                Vec::new()
            } else {
                vec![b'\n']
            };
            for event in events {
                serde_json::to_writer(&mut content, event)?;
                content.push(b'\n');
            }
            file.write_all(&content)?;
            file.sync_data()
        };
        append().with_context(|| format!("cannot append to {}", path.display()))
    }

    /// Returns the newest `limit` events that match `filter`, oldest first. Skips torn lines.
    pub fn read_events(&self, limit: usize, filter: impl Fn(&Event) -> bool) -> Result<Vec<Event>> {
        let mut events = Vec::new();
        for name in EVENT_FILE_NAMES {
            if events.len() < limit {
                let content = self.read_file(name)?.unwrap_or_default();
                let parsed = content
                    .rsplit(|byte| *byte == b'\n')
                    .filter_map(|line| serde_json::from_slice(line).ok());
                events.extend(parsed.filter(&filter).take(limit - events.len()));
            }
        }
        events.reverse();
        Ok(events)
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
        let path = self.directory.join(name);
        let write = || -> io::Result<()> {
            let mut file = AtomicWriteFile::open(&path)?;
            file.write_all(content)?;
            file.commit()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::EventKind;

    fn append_event(storage: &Storage, time_ms: u64) {
        let event = Event {
            time_ms,
            kind: EventKind::SetpointExpired,
            message: String::new(),
            site_ids: Vec::new(),
        };
        storage.append_events(&[event]).unwrap();
    }

    fn read_times(storage: &Storage, limit: usize) -> Vec<u64> {
        storage
            .read_events(limit, |_| true)
            .unwrap()
            .iter()
            .map(|event| event.time_ms)
            .collect()
    }

    #[test]
    fn rotation_keeps_the_newest_events_in_order() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage {
            max_event_file_length: 150,
            ..Storage::open(directory.path()).unwrap()
        };
        (0..8).for_each(|time_ms| append_event(&storage, time_ms));
        assert_eq!(read_times(&storage, 100), [3, 4, 5, 6, 7]);
        assert_eq!(read_times(&storage, 3), [5, 6, 7]);
    }

    #[test]
    fn checkpoints_are_read_back_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let open_storage = || Storage::open(directory.path()).unwrap();
        assert!(open_storage().read_checkpoints().is_empty());
        open_storage().write_checkpoints(&[1, 2]).unwrap();
        assert_eq!(open_storage().read_checkpoints(), [1, 2]);
    }

    #[test]
    fn a_torn_line_loses_no_later_event() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path()).unwrap();
        fs::write(
            directory.path().join(EVENT_FILE_NAMES[0]),
            r#"{"time_ms":1,"ki"#,
        )
        .unwrap();
        append_event(&storage, 2);
        assert_eq!(read_times(&storage, 100), [2]);
    }
}
