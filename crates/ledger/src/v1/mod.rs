//! The ledgers, exports and monthly statements of release 0.1.0. Only [`recovery`] writes such a ledger.
//!
//! There, each link has a hash chain of flow records in plain watt-hours at one tariff. What a site's
//! saved records leave of its position is pending or carried, and the migration takes that over.

pub mod export;
mod migration_state;
mod monthly_statement;
pub(crate) mod recovery;
pub mod report;
pub mod verify;
mod view;

pub use migration_state::{MigrationState, find_migration_problem};
pub use monthly_statement::{LinkEnd, LinkNet, MonthlyStatement};
pub use view::LedgerView;

pub(crate) use view::{build_migration, get_schedule};
