//! Runs the gateway's [`nexbridge_settlement::gateway::Pool`] on its own thread and disk, and serves it.
//! Its links to the other gateways have another thread, and a socket of their own.

mod archiver;
mod checksum;
mod corruption;
mod disk;
mod input_queue;
mod link_thread;
pub(super) mod routes;

mod rows;
mod scrubber;
mod service;
mod site_queue;
mod state_witness;
mod status;
mod step_latency;
mod worker;

pub(super) use disk::{Archive, USE_MARKER_NAME};
pub(super) use service::{PoolHandle, start_pool};
pub(super) use status::find_inlet_alarm;
