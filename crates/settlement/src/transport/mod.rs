//! Carries headers down from the gateways, and requests up to the nearest one and its replies back.
//!
//! | Module | Job |
//! |---|---|
//! | `message` | The wire format |
//! | `routes` | Each neighbor's distance to a gateway |
//! | `gateway_routes` | The way to each gateway that lacks direct links to the others |
//! | `relay` | The way back for the requests that a site has forwarded |
//! | `header_cache` | The headers with which a relay answers requests itself |
//! | `call` | When and on which route a site repeats its own request |
//! | `backlog` | A busy gateway's notice, which suspends those repetitions |
//! | `log_replicas` | What a site stores for its gateways |
//! | `uplink` | [`Uplink`], the site's end |
//!
//! Relays are not trusted: a site acts only on what the gateways have certified.

pub(crate) mod backlog;
pub(crate) mod call;
pub(crate) mod gateway_routes;
mod header_cache;
pub(crate) mod log_replicas;
pub(crate) mod message;
mod relay;
pub(crate) mod routes;
#[cfg(test)]
mod tests;
mod uplink;

pub use log_replicas::{LogReplica, LogReplicaKey};
pub use routes::build_distance_announcement;
pub use uplink::{Event, Uplink};
