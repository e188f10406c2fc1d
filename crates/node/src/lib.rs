//! The event loop of a site or gateway process.

mod background;
mod clock;
mod data_directory;
mod durable_file;
mod event_loop;
mod handle;
mod machine;
mod pause;
mod runtime;
mod service_manager;
mod signals;
mod socket;
mod state_file;
mod stored_service;
mod udp;

pub use background::build_background_executor;
pub use clock::{read_clock, read_wall_clock};
pub use data_directory::lock_data_directory;
pub use event_loop::{EventLoop, Machine, Peripherals, Socket};
pub use handle::{QueueError, RuntimeHandle};
pub use machine::LIMITS_FILE_NAME;
pub use runtime::{Runtime, RuntimeOptions};
pub use signals::list_termination_signals;
pub use state_file::StateFile;
pub use stored_service::{BaselineHandle, StopHandle};
pub use udp::UdpPort;
