//! The gateway, its HTTP API and the operator's clients.
//!
//! [`server`] runs a mesh node without a battery and serves the types of [`api`]. [`client`] talks
//! to all gateways at once. [`membership`] runs on every node and tells gateways which sites are
//! reachable.

pub mod api;
pub mod client;
mod clock;
pub mod membership;
pub mod quantity;
pub mod server;
#[cfg(test)]
mod test_fleet;
