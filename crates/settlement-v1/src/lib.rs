//! Zero-sum flow records between neighbors, free of I/O. `docs/settlement.md` describes the protocol.
//!
//! | Module | Job |
//! |---|---|
//! | `account` | Turns meter readings and round reports into cumulative totals per interval |
//! | `clearing` | Runs one masked push-sum epoch per interval, whose net transfers are the flows |
//! | `exchange` | Agrees on and signs one record at a time on one link |
//! | `link` | Sends the exchange's state reliably, and replicates and restores ledger entries |
//! | `pacing` | Aligns messages and commits with the dispatch epochs |
//! | `summary`, `flows`, `book` | The durable state, and the changes to it |
//! | `store`, `store_queue` | The requests that a store executes, and their batching |
//! | `machine` | [`Settlement`], which connects the above |
//! | `view` | Derives statements and balances from a stored ledger |
//!
//! Safety does not depend on the epoch: any flow that both ends sign keeps the fleet's sum at zero,
//! and whatever the records leave of a position is the carried balance.

mod account;
mod book;
mod clearing;
mod codec;
pub mod exchange;
mod flows;
mod gateway;
mod keyring;
mod keys;
mod link;
mod machine;
mod memory;
mod pacing;
mod record;
mod statement;
pub mod store;
mod store_queue;
mod summary;
pub mod view;
mod wire;

pub use account::{Checkpoint, Schedule, Totals};
pub use clearing::{
    AttemptId, LANE_COUNT, Lanes, Masks, build_epoch_settings, decode_epoch_message, format_message,
};
pub use codec::{decode, decode_checked, encode, encode_checked};
pub use gateway::{CheckpointSnapshot, GatewaySettlement};
pub use keyring::Keyring;
pub use keys::SiteKeys;
pub use machine::Settlement;
pub use memory::{MemoryDisk, MemoryService};
pub use record::{FlowRecord, Hash, SavedRecord, SignedRecord};
pub use statement::{Outcome, Statement};
pub use summary::{Identity, LinkStatus, Summary};

/// The number of a site, as in `NodeId`.
pub type SiteId = u32;
/// The index of a settlement interval, from 0.
pub type Interval = u32;
