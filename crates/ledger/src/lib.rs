//! SQLite storage, statements, export and verification of flow records.

mod backup;
mod database;
mod error;
mod service;
mod worker;

pub use backup::{back_up_ledger, restore_ledger};
pub use database::{LEDGER_FILE_NAME, LedgerReader, read_trace_rows};
pub use error::{ErrorKind, LedgerError};
pub use nexbridge_settlement::view::TraceRows;
pub use service::LedgerService;
