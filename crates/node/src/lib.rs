//! The I/O loop of a site or gateway process.

mod handle;
mod runtime;
mod socket;

pub use handle::{QueueError, RuntimeHandle};
pub use runtime::{Runtime, RuntimeOptions};
