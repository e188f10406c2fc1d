//! The gateway's HTTP API and the operator's clients.

pub mod api;
pub mod client;
mod clock;
