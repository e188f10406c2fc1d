//! SQLite storage, statements, export and verification of flow records.

mod backup;
pub mod close;
mod database;
mod error;
pub mod export;
mod liveness;
mod period;
pub mod report;
mod service;
pub mod verify;
mod worker;

pub use backup::{back_up_ledger, restore_ledger};
pub use database::{LEDGER_FILE_NAME, LedgerReader, LedgerWriter, read_trace_rows};
pub use error::{ErrorKind, LedgerError};
pub use nexbridge_settlement_v1::view::TraceRows;
pub use period::{Period, PeriodError, format_time};
pub use service::LedgerService;
