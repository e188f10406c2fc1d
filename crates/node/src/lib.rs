//! The I/O loop of a site or gateway process.

mod handle;
mod host_clock;
mod limit_store;
mod runtime;
mod socket;
mod state_file;

pub use handle::{QueueError, RuntimeHandle};
pub use host_clock::read_wall_clock;
pub use runtime::{Runtime, RuntimeOptions};
