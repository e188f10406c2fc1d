//! Reads the whole ledger at the start and once a day, to find damage while the gateways have a copy.

use crate::database::LedgerReader;
use crate::error::ErrorKind;
use std::path::Path;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

const SCRUB_PERIOD: Duration = Duration::from_hours(24);

#[derive(Default)]
pub(super) struct Scrubber {
    started_at: Option<Instant>,
    /// A scrub may take seconds, for which no receipt may wait.
    thread: Option<JoinHandle<Result<(), ErrorKind>>>,
}

impl Scrubber {
    /// Starts a scrub if one is due, and returns the corruption that a finished one has found.
    pub fn poll_corruption(&mut self, directory: &Path) -> Result<(), ErrorKind> {
        if (self.started_at).is_none_or(|time| time.elapsed() >= SCRUB_PERIOD) {
            let directory = directory.to_owned();
            let scrub = move || {
                let reader = LedgerReader::open(&directory);
                (reader.and_then(|reader| reader.check_entries())).map_err(|error| error.kind)
            };
            self.thread = Some(Builder::new().name("scrubber".into()).spawn(scrub)?);
            self.started_at = Some(Instant::now());
        }
        let finished = self.thread.take_if(|thread| thread.is_finished());
        match finished.map(|thread| thread.join().expect("a panic aborts the process")) {
            Some(Err(error @ ErrorKind::Corrupt(_))) => Err(error),
            _ => Ok(()),
        }
    }
}

impl Drop for Scrubber {
    /// A connection that outlived the renaming of its ledger would use the next ledger's log.
    fn drop(&mut self) {
        drop(self.thread.take().map(JoinHandle::join));
    }
}
