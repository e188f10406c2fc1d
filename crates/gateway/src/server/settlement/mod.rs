//! Runs the gateway's [`nexbridge_settlement::gateway::Pool`] on its own thread and disk, and serves it.

mod archive;
mod disk;
#[cfg(test)]
mod load_test;
pub(super) mod routes;
mod service;
mod site_queue;
mod state_witness;
mod status;
mod worker;

pub(super) use service::{PoolHandle, start_pool};
