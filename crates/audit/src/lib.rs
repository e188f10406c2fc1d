//! Finds a site that lies in the fleet's sums and cuts it off, without opening an honest input.
//!
//! An epoch's total expands into a tree of sums, and each sum is a node's input plus terms that its
//! neighbors know. An audit descends that tree. Each node commits to its terms, and proves that the
//! remainder is within its nameplate. The gateway that started the epoch compares both ends of every link,
//! verifies the proofs, and floods [`Verdict`]s. In an epoch without a total, it follows the missing sum
//! from node to node. `docs/integrity.md` has the threat model.

mod auditor;
mod backoff;
mod channel;
mod detector;
mod gaps;
mod incident;
mod inspection;
mod investigation;
mod judge;
mod message;
mod proof;
mod query;
mod reference;
mod responder;
mod service;
mod status;
mod trace;
mod verdict;
mod witness;
mod worker;

pub use detector::Suspicion;
pub use service::AuditService;
pub use status::{AuditHandle, AuditStatus};
pub use verdict::{POWER_CAP, Sanction, Verdict};
pub use worker::{Executor, Job};

#[cfg(test)]
mod tests;

#[cfg(test)]
mod golden_bytes;
