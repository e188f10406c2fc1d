//! The values in a ledger of release 0.1.0. `nexbridge_ledger::v1` queries and reports them.

mod format;
mod keyring;

pub use format::*;
pub use keyring::Keyring;
