//! A small JSON file in the data directory that passes state to the next process.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::thread::JoinHandle;

pub(crate) struct StateFile<T: Serialize + DeserializeOwned> {
    path: PathBuf,
    /// A slow disk must not delay the event loop.
    writer: Option<JoinHandle<()>>,
    /// The newest value, while it waits for `writer`, which it must not overtake.
    pending_value: Option<T>,
}

impl<T: Serialize + DeserializeOwned> StateFile<T> {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            writer: None,
            pending_value: None,
        }
    }

    /// Returns `None` if the file is missing or invalid.
    pub fn read_value(&self) -> Option<T> {
        let content = std::fs::read(&self.path);
        (content.and_then(|content| Ok(serde_json::from_slice(&content)?)))
            .inspect_err(|error| {
                if error.kind() != ErrorKind::NotFound {
                    log::warn!("ignoring {}: {error}", self.path.display());
                }
            })
            .ok()
    }

    /// Replaces the file on another thread, at once or in a later [`Self::flush_value`].
    pub fn write_value(&mut self, value: T) {
        self.pending_value = Some(value);
        self.flush_value();
    }

    /// Starts to write the pending value if the previous write has ended.
    pub fn flush_value(&mut self) {
        self.writer.take_if(|writer| writer.is_finished());
        let Some(value) = self.pending_value.take_if(|_| self.writer.is_none()) else {
            return;
        };
        let content = serde_json::to_vec(&value).expect("a state file has only string keys");
        let path = self.path.clone();
        let replace_file = move || {
            if let Err(error) = nexbridge_fleet::replace_file(&path, &content) {
                log::warn!("{error:#}");
            }
        };
        self.writer = (std::thread::Builder::new().spawn(replace_file))
            .inspect_err(|error| {
                log::warn!("cannot start a thread for {}: {error}", self.path.display())
            })
            .ok();
    }
}

/// Blocks until the newest value is on disk, so that an orderly shutdown cannot lose a latch.
impl<T: Serialize + DeserializeOwned> Drop for StateFile<T> {
    fn drop(&mut self) {
        while let Some(writer) = self.writer.take() {
            writer.join().expect("the writer thread does not panic");
            self.flush_value();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_value_outlasts_the_writer_and_a_damaged_file_gives_none() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.json");
        let mut file = StateFile::new(path.clone());
        (1..=100_u32).for_each(|value| file.write_value(value));
        while file.writer.is_some() {
            file.flush_value();
            std::thread::yield_now();
        }
        assert_eq!(StateFile::new(path.clone()).read_value(), Some(100_u32));
        std::fs::write(&path, "{").unwrap();
        assert_eq!(file.read_value(), None);
    }

    #[test]
    fn drop_writes_the_pending_value() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.json");
        let mut file = StateFile::new(path.clone());
        (1..=100_u32).for_each(|value| file.write_value(value));
        drop(file);
        assert_eq!(StateFile::new(path).read_value(), Some(100_u32));
    }
}
