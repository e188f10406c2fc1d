//! Tells a corrupt store from one that fails otherwise.

use rusqlite::ErrorCode;
use std::io;

/// Corruption becomes [`io::ErrorKind::InvalidData`].
pub(super) fn convert_error(error: rusqlite::Error) -> io::Error {
    use rusqlite::Error::{
        IntegralValueOutOfRange, InvalidColumnType, QueryReturnedNoRows, SqlInputError,
        SqliteFailure,
    };
    let is_corrupt = match &error {
        // The statements are constant, so only a damaged schema makes SQLite reject one.
        SqliteFailure(error, _) | SqlInputError { error, .. } => {
            matches!(
                error.code,
                ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase
            ) || error.extended_code.get() == rusqlite::ffi::SQLITE_ERROR
        }
        error => matches!(
            error,
            InvalidColumnType(..) | IntegralValueOutOfRange(..) | QueryReturnedNoRows
        ),
    };
    if is_corrupt {
        return io::Error::new(io::ErrorKind::InvalidData, error);
    }
    io::Error::other(error)
}
