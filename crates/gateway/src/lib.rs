//! The gateway, its HTTP API and the operator's clients.
//!
//! [`view`] derives the status and admits setpoints without I/O.
//! [`server`] runs a mesh node without a battery and serves the types of [`api`]. [`client`] talks
//! to all gateways at once. [`station`] translates IEC 60870-5-104 to the client.

pub mod api;
pub mod client;
mod http_server;
pub mod quantity;
pub mod server;
pub mod station;
pub mod view;
