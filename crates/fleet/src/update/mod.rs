//! Manifest changes on a running fleet.
//!
//! The authority signs one `ManifestUpdate` per revision. Every node stores the sequence of updates,
//! fetches missing ones from its neighbors, and applies each to its own excerpt.

mod delta;
mod key_tracker;
mod message;
mod replicator;
mod sealed_transfer;
mod service;
mod store;
#[cfg(test)]
mod tests;

pub use delta::{MAX_UPDATE_LENGTH, ManifestUpdate};
pub use replicator::HANDOVER_TIMEOUT;
pub use service::ManifestService;
pub use store::{ManifestStore, read_stored_updates};

pub(crate) use delta::UPDATE;
pub(crate) use store::UpdateLog;
