//! The values and the tables in a ledger of release 0.1.0. `nexbridge_ledger::v1` reports them.

mod format;
mod keyring;
pub mod recovery;
mod tables;

pub use format::*;
pub use keyring::Keyring;
pub use tables::{Entry, TableError, copy_tables, read_summary, visit_entries};

/// The index of a settlement interval, from 0.
pub type Interval = u32;
