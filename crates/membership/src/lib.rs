//! Tells gateways which sites are reachable, drained or behind with settlement, what they run, and which links are faulty.
//!
//! A gateway takes a *census*: a query floods the mesh, and replies are merged along the flood's
//! spanning tree (Chang's echo algorithm). A periodic census returns a constant-size summary with
//! a digest of the site states. Only when the digest or the totals of a round change does a census
//! list the sites. A site is unreachable if it is in the manifest and not in the list, which also
//! covers the interior of an island. Every census lists the faulty links. `journal/membership-census.md` has the alternatives.
//!
//! The crate has no I/O, and no message depends on a private value.

mod census;
mod collector;
mod link_monitor;
mod message;
mod service;
mod site_state;
#[cfg(test)]
mod tests;

pub use collector::{CensusHandler, CensusResult};
pub use link_monitor::{LinkCondition, LinkFault};
pub use message::{SiteDetails, SiteReport, SiteState, SoftwareVersion, Summary};
pub use service::{MembershipService, SiteStateHandle};

#[cfg(test)]
mod golden_bytes;
