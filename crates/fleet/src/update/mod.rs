//! Manifest changes on a running fleet.
//!
//! The authority signs one `ManifestUpdate` per revision. Every node stores the sequence of updates,
//! fetches missing ones from its neighbors, and applies each to its own excerpt.

mod checkpoint;
mod delta;
mod earlier_versions;
mod envelope;
mod gateway_poll;
mod handover;
mod host_names;
mod key_tracker;
mod message;
mod replicator;
mod sealed_transfer;
mod service;
mod store;
#[cfg(test)]
mod tests;

pub use delta::ManifestUpdate;
pub use envelope::MAX_UPDATE_LENGTH;
pub use gateway_poll::PollingSites;
pub use replicator::HANDOVER_TIMEOUT;
pub use service::ManifestService;
pub use store::{ManifestStore, read_stored_updates};

pub(crate) use envelope::{VerifiedUpdate, encode_update};
pub(crate) use store::UpdateLog;

#[cfg(test)]
mod golden_bytes;
