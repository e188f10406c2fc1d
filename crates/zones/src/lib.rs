//! Splits the limits of nested zones into an *envelope* for each site. The envelopes of a zone's sites sum to at most
//! its limits, so no site needs to know what the others deliver.
//!
//! The initiating gateway signs a *plan*: a factor on the ratings for each zone, and the sites that get nothing. Every
//! node stores and forwards the newest plan, and the gateway's announcements then void the earlier ones. An envelope
//! grows only once those that have shrunk for it can no longer be in use. `journal/zones.md` has the alternatives.
//!
//! The crate has no I/O, and no message depends on a private value.

mod allocation;
mod claims;
mod layout;
mod plan;
mod planner;
mod reporting;
mod service;
#[cfg(test)]
mod tests;

pub use planner::{PlannerHandle, ZoneState};
pub use reporting::MIN_REPORTED_SITE_COUNT;
pub use service::{ManifestSource, ZoneService};

#[cfg(test)]
mod golden_bytes;
