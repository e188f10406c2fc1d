//! The error of every file operation in this crate.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// A file that is unreadable, unwritable or invalid.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {message}", path.display(), line.map(|line| format!(", line {line}")).unwrap_or_default())]
pub struct FileError {
    pub path: PathBuf,
    /// Counted from 1.
    pub line: Option<u64>,
    pub message: String,
}

impl FileError {
    pub fn new(path: &Path, message: impl Display) -> Self {
        Self {
            path: path.to_owned(),
            line: None,
            message: message.to_string(),
        }
    }

    pub fn at_line(self, line: u64) -> Self {
        Self {
            line: Some(line),
            ..self
        }
    }
}

/// Attaches a path to the error of a library call.
pub trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, FileError>;
}

impl<T, E: Display> WithPath<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T, FileError> {
        self.map_err(|error| FileError::new(path, error))
    }
}

/// Returns a message that names the parameter and its value if the value is outside `range`.
pub fn check_range(name: &str, value: f64, range: RangeInclusive<f64>) -> Result<(), String> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(format!(
        "{name} `{value}` is outside the range {} to {}",
        range.start(),
        range.end()
    ))
}
