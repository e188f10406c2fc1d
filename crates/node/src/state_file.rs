//! A small JSON file in the data directory that helps the next process, and whose loss does no harm.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::thread::JoinHandle;

pub(crate) struct StateFile {
    path: PathBuf,
    /// A slow disk must not delay the event loop.
    writer: Option<JoinHandle<()>>,
}

impl StateFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, writer: None }
    }

    /// Returns `None` if the file is missing or invalid.
    pub fn read_value<T: DeserializeOwned>(&self) -> Option<T> {
        let content = std::fs::read(&self.path);
        (content.and_then(|content| Ok(serde_json::from_slice(&content)?)))
            .inspect_err(|error| {
                if error.kind() != ErrorKind::NotFound {
                    log::warn!("ignoring {}: {error}", self.path.display());
                }
            })
            .ok()
    }

    /// Whether the previous write has ended, so that the next one cannot overtake it.
    pub fn poll_ready(&mut self) -> bool {
        self.writer.take_if(|writer| writer.is_finished());
        self.writer.is_none()
    }

    /// Replaces the file on another thread. [`Self::poll_ready`] must have returned true.
    pub fn write_value(&mut self, value: &impl Serialize) {
        let content = serde_json::to_vec(value).expect("a state file holds only integers");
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
