//! The event loop of a site or gateway process.

mod clock;
mod event_loop;
mod handle;
mod machine;
mod runtime;
mod socket;
mod state_file;

pub use clock::{read_clock, read_wall_clock};
pub use event_loop::{EventLoop, Machine, Peripherals, Socket};
pub use handle::{QueueError, RuntimeHandle};
pub use runtime::{Runtime, RuntimeOptions};
