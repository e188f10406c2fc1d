//! Stores secrets that must outlast the key from which they derive.

use nexbridge_fleet::files::replace_file_with_mode;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const OWNER_ONLY_MODE: u32 = 0o600;

/// Writes `content` to `path`, which only the owner can read.
///
/// `is_derivable` states that the current key alone gives `content`. A new file is then left to the kernel's
/// writeback, because the start after a power loss writes it again. See `journal/start-up.md`.
pub(crate) fn store_key_material(
    path: &Path,
    content: &[u8],
    is_derivable: bool,
) -> io::Result<()> {
    if is_derivable {
        let mut options = File::options();
        match (options.write(true).create_new(true).mode(OWNER_ONLY_MODE)).open(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            file => return file?.write_all(content),
        }
    }
    replace_file_with_mode(path, content, OWNER_ONLY_MODE)
}
