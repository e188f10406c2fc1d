//! A file whose newest content reaches the disk in the background, also after failed writes.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

const RETRY_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
struct State {
    content: Vec<u8>,
    /// The number of contents so far.
    version: u64,
    stored_version: u64,
    /// Of the latest write.
    error: Option<String>,
    has_writer: bool,
    is_closing: bool,
}

struct Shared {
    path: PathBuf,
    state: Mutex<State>,
    changed: Condvar,
}

/// No method waits for the disk. A thread exists only while a content is not stored.
pub(crate) struct DurableFile(Arc<Shared>);

impl DurableFile {
    pub fn new(path: PathBuf) -> Self {
        Self(Arc::new(Shared {
            path,
            state: Mutex::default(),
            changed: Condvar::new(),
        }))
    }

    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    /// The first `content` has version 1, and each further one the next version.
    pub fn write_content(&self, content: Vec<u8>) {
        let mut state = self.0.lock_state();
        (state.content, state.version) = (content, state.version + 1);
        self.start_writer(&mut state);
    }

    /// Returns the version of the newest content that is on the disk, or 0.
    pub fn get_stored_version(&self) -> u64 {
        self.0.lock_state().stored_version
    }

    /// Returns why the newest content is not stored, once a write has failed.
    pub fn get_error(&self) -> Option<String> {
        self.0.lock_state().error.clone()
    }

    fn start_writer(&self, state: &mut State) {
        if state.has_writer || state.stored_version == state.version {
            return;
        }
        let shared = self.0.clone();
        match std::thread::Builder::new().spawn(move || shared.write_until_stored()) {
            Ok(_) => state.has_writer = true,
            Err(error) => {
                let path = self.0.path.display();
                state.record_error(format!("cannot start a thread to write {path}: {error}"));
            }
        }
    }
}

impl State {
    fn record_error(&mut self, message: String) {
        if self.error.is_none() {
            log::warn!("{message}");
        }
        self.error = Some(message);
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn write_until_stored(&self) {
        let mut state = self.lock_state();
        while state.stored_version < state.version {
            let (content, version) = (state.content.clone(), state.version);
            let is_last_attempt = state.is_closing;
            drop(state);
            let outcome = nexbridge_fleet::replace_file(&self.path, &content);
            state = self.lock_state();
            let Err(error) = outcome else {
                (state.stored_version, state.error) = (version, None);
                continue;
            };
            state.record_error(format!("{error:#}"));
            if is_last_attempt {
                break;
            }
            (state, _) = (self.changed)
                .wait_timeout_while(state, RETRY_PERIOD, |state| !state.is_closing)
                .expect("no holder of the lock panics");
        }
        state.has_writer = false;
        self.changed.notify_all();
    }
}

/// Blocks until the newest content is stored, or one more write has failed.
impl Drop for DurableFile {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        state.is_closing = true;
        self.start_writer(&mut state);
        self.0.changed.notify_all();
        drop(self.0.changed.wait_while(state, |state| state.has_writer));
    }
}

/// Returns `None` if the file is missing or `decode` fails.
pub(crate) fn read_optional_file<T>(
    path: &Path,
    decode: impl FnOnce(&[u8]) -> anyhow::Result<T>,
) -> Option<T> {
    let outcome = match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return None,
        content => (content.map_err(Into::into)).and_then(|content| decode(&content)),
    };
    (outcome.inspect_err(|error| log::warn!("ignoring {}: {error}", path.display()))).ok()
}
