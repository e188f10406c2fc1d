//! Requests and approvals as JSON files, and the treasurer's register of approvals.

use nexbridge_fleet::files::replace_file_with_mode;
use nexbridge_settlement::Approval;
use nexbridge_types::Signed;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// In a site's data directory. The site files the approval in it.
pub const APPROVAL_FILE_NAME: &str = "approval.json";
const MAX_FILE_LENGTH: u64 = 16 << 10;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("{}: {}", .0.display(), .1)]
    Io(PathBuf, io::Error),
    #[error("{} is not the output of `{}`", .0.display(), .1)]
    Malformed(PathBuf, &'static str),
    #[error("{} holds another approval with the same id; ask the owner for a new request", .0.display())]
    DuplicateId(PathBuf),
}

/// `command` is the one that writes such a file.
pub fn read_signed_file<T: DeserializeOwned>(
    path: &Path,
    command: &'static str,
) -> Result<Signed<T>, FileError> {
    let mut bytes = Vec::new();
    (File::open(path).and_then(|file| file.take(MAX_FILE_LENGTH).read_to_end(&mut bytes)))
        .map_err(|error| FileError::Io(path.into(), error))?;
    // A shell's redirection may write UTF-16 or a byte order mark.
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    serde_json::from_str(&text).map_err(|_| FileError::Malformed(path.into(), command))
}

/// Replaces the file atomically and durably.
pub fn write_signed_file<T: Serialize>(path: &Path, signed: &Signed<T>) -> Result<(), FileError> {
    let bytes = serde_json::to_vec(signed).expect("a signed value has no map");
    replace_file_with_mode(path, &bytes, 0o644).map_err(|error| FileError::Io(path.into(), error))
}

/// The close needs each approval that a member has filed.
pub fn add_to_register(directory: &Path, approval: &Signed<Approval>) -> Result<(), FileError> {
    fs::create_dir_all(directory).map_err(|error| FileError::Io(directory.into(), error))?;
    let request = &approval.value.request;
    let path = directory.join(format!(
        "{}-{:08x}.json",
        request.site,
        request.compute_id()
    ));
    if read_signed_file::<Approval>(&path, "").is_ok_and(|known| known.value != approval.value) {
        return Err(FileError::DuplicateId(path));
    }
    write_signed_file(&path, approval)
}

/// Returns the approval of each JSON file in `directory`, which may be absent.
pub fn read_register(directory: &Path) -> Vec<Result<Signed<Approval>, FileError>> {
    let list_paths = || -> io::Result<Vec<PathBuf>> {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.path()))
            .collect()
    };
    match list_paths() {
        Ok(paths) => (paths.iter())
            .filter(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "json")
            })
            .map(|path| read_signed_file(path, "ledger approve"))
            .collect(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) => vec![Err(FileError::Io(directory.into(), error))],
    }
}
