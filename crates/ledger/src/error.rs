//! Errors of a ledger file.

use nexbridge_migration::ledger::TableError;
use nexbridge_types::NodeId;
use rusqlite::ErrorCode;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
#[error("{}: {kind}", path.display())]
pub struct LedgerError {
    pub path: PathBuf,
    pub kind: ErrorKind,
}

#[derive(Debug, thiserror::Error)]
pub enum ErrorKind {
    #[error("there is no ledger; a site creates one when it first reaches the mesh")]
    Missing,
    #[error("the ledger is corrupt: {0}")]
    Corrupt(String),
    #[error(
        "the ledger of release 0.1.0 is corrupt ({0}); restore a backup, or remove the file and forgo its unsaved balance"
    )]
    CorruptBeforeMigration(String),
    #[error("the ledger has schema version {0}, which needs a newer nexbridge")]
    NewerSchema(i32),
    #[error(
        "the ledger (of site {0}) differs from the manifest in its site, fleet or schedule; move it out of the data directory"
    )]
    ForeignIdentity(NodeId),
    #[error(
        "the backup (of site {0}) differs from the data directory's ledger in its site, fleet or schedule; if that ledger is the wrong one, move it out of the directory"
    )]
    ForeignBackup(NodeId),
    #[error(
        "expected the unmodified output of `ledger export --content records` (spreadsheets alter hashes and signatures): {0}"
    )]
    MalformedExport(std::io::Error),
    #[error("the file already exists")]
    AlreadyExists,
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Sqlite(rusqlite::Error),
}

impl From<rusqlite::Error> for ErrorKind {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => {
                Self::Corrupt(error.to_string())
            }
            None if matches!(error, rusqlite::Error::InvalidColumnType(..)) => {
                Self::Corrupt(error.to_string())
            }
            _ => Self::Sqlite(error),
        }
    }
}

impl From<TableError> for ErrorKind {
    fn from(error: TableError) -> Self {
        match error {
            TableError::Corrupt(reason) => Self::Corrupt(reason),
            TableError::Io(error) => error.into(),
            TableError::Sqlite(error) => error.into(),
        }
    }
}

impl ErrorKind {
    pub(crate) fn with_path(self, path: &Path) -> LedgerError {
        LedgerError {
            path: path.to_owned(),
            kind: self,
        }
    }
}
