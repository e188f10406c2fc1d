//! An append-only file of the entries that a site has reported as saved. A test keeps it outside the
//! data directory, so that its checker notices a record that later changes or disappears.

use nexbridge_settlement::{Entry, encode};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// The wall clock in milliseconds since the Unix epoch, and the entry that was saved then.
pub type SavedEntry = (u64, Entry);

/// Each item has a line of its own, so a kill during a write damages no other.
pub(crate) fn append_saved_entries(path: &Path, entries: &[Entry]) -> io::Result<()> {
    let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    for entry in entries.iter().filter(|e| e.acknowledgement.is_some()) {
        let line = format!("\n{};", hex::encode(encode(&(time_ms, entry))));
        let mut file = (File::options().append(true).create(true).mode(0o600)).open(path)?;
        file.write_all(line.as_bytes())?;
    }
    Ok(())
}

/// A missing file is empty. A line without its terminator was never reported, and is skipped.
pub fn read_saved_entries(path: &Path) -> io::Result<Vec<SavedEntry>> {
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    let decode_line = |line: &str| {
        let bytes = hex::decode(line).map_err(io::Error::other)?;
        nexbridge_settlement::decode(&bytes).ok_or_else(|| io::Error::other("malformed entry"))
    };
    let text = fs::read_to_string(path)?;
    let lines = text.lines().filter_map(|line| line.strip_suffix(';'));
    lines.map(decode_line).collect()
}
