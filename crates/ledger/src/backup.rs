//! Consistent copies of a ledger, and their installation in a data directory.

use crate::database::{LEDGER_FILE_NAME, LedgerReader, mark_restored, rename_ledger};
use crate::error::{ErrorKind, LedgerError};
use nexbridge_fleet::files::get_parent_directory;
use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

/// Writes a consistent copy of the ledger at `source`, whose site may be running, to a new file.
pub fn back_up_ledger(source: &Path, destination_file: &Path) -> Result<(), LedgerError> {
    let reader = LedgerReader::open(source)?;
    reader.check_entries()?;
    copy_ledger(reader, destination_file, false)
}

fn copy_ledger(
    reader: LedgerReader,
    destination_file: &Path,
    is_restore: bool,
) -> Result<(), LedgerError> {
    let write_copy = || {
        if !is_restore && destination_file.try_exists()? {
            return Err(ErrorKind::AlreadyExists);
        }
        let temporary = tempfile::NamedTempFile::new_in(get_parent_directory(destination_file))?;
        reader.copy_into(temporary.path())?;
        if is_restore {
            mark_restored(&rusqlite::Connection::open(temporary.path())?)?;
            // Root may restore the ledger of a site that runs as another user.
            let directory = get_parent_directory(destination_file).metadata()?;
            if rustix::process::geteuid().is_root() {
                fchown(&temporary, Some(directory.uid()), Some(directory.gid()))?;
            }
        }
        temporary.as_file().sync_all()?;
        if is_restore {
            rename_ledger(get_parent_directory(destination_file), "replaced")?;
        }
        (temporary.persist_noclobber(destination_file)).map_err(io::Error::from)?;
        Ok(File::open(get_parent_directory(destination_file))?.sync_all()?)
    };
    write_copy().map_err(|kind: ErrorKind| kind.with_path(destination_file))
}

/// Installs a backup in a data directory that the caller has locked. An existing ledger is renamed,
/// never deleted. At its next start the site fetches everything newer from the gateways.
pub fn restore_ledger(source_file: &Path, data_directory: &Path) -> Result<(), LedgerError> {
    let source = LedgerReader::open(source_file)?;
    source.check_integrity()?;
    let identity = source.get_identity();
    // An unreadable ledger is a reason to restore, so it prevents nothing.
    if LedgerReader::open(data_directory).is_ok_and(|own| own.get_identity() != identity) {
        return Err(ErrorKind::ForeignBackup(identity.site).with_path(source_file));
    }
    copy_ledger(source, &data_directory.join(LEDGER_FILE_NAME), true)
}
