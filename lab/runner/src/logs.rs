//! The log files of child processes.

use anyhow::{Context, Result};
use std::fs::File;
use std::path::Path;
use std::process::ExitStatus;

const SHOWN_LINE_COUNT: usize = 20;

/// A child process ended without an injected fault.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UnexpectedExit(String);

impl UnexpectedExit {
    pub(crate) fn new(process_name: &str, status: ExitStatus, log_path: &Path) -> Self {
        let log = std::fs::read(log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        Self(format!(
            "{process_name} exited unexpectedly ({status}); the end of {}:\n{}",
            log_path.display(),
            lines[lines.len().saturating_sub(SHOWN_LINE_COUNT)..].join("\n")
        ))
    }
}

/// Opens `path` for appending, so that a restarted process continues its log.
pub fn open_log(path: &Path) -> Result<File> {
    (File::options().create(true).append(true).open(path))
        .with_context(|| format!("cannot open {}", path.display()))
}
