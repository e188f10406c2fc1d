//! The gateway's HTTP API and the operator's clients.

pub mod api;
pub mod client;
mod clock;
pub mod membership;
#[cfg(test)]
mod test_fleet;
