//! A site's ledger in SQLite, the service that writes it, and what owners, auditors and the treasurer
//! derive from ledgers.
//!
//! | Modules | Job |
//! |---|---|
//! | `database`, `backup` | The file, its writer and its reader |
//! | `service`, `saved_trace` | Runs the settlement state machine in a site's process |
//! | `bill`, `export`, `verify` | An owner's and an auditor's view |
//! | `adjustment` | Requests and approvals, and the intervals that later receipts have corrected |
//! | `member_statement`, `supplement`, `close` | A member's signed month, and the treasurer's netting of them |
//! | `v1` | Reads what release 0.1.0 stored |

pub mod adjustment;
mod backup;
pub mod bill;
pub mod close;
mod database;
mod error;
pub mod export;
mod findings;
mod keys;
pub mod member_statement;
mod money;
mod receipts;
pub mod rows;
mod saved_trace;
mod selection;
mod service;
pub mod supplement;
pub mod v1;
pub mod verify;

pub use backup::{back_up_ledger, restore_ledger};
pub use database::{
    Identity, LEDGER_FILE_NAME, LedgerReader, LedgerWriter, Owner, Tail, repair_ledger,
};
pub use error::{ErrorKind, LedgerError};
pub use findings::Findings;
pub use keys::FleetKeys;
pub use money::Cents;
pub use receipts::OpenedEntry;
pub use saved_trace::read_saved_entries;
pub use selection::{Selection, SelectionError, format_time};
pub use service::{LedgerOptions, LedgerService};
