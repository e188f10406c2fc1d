//! Encrypted links, rounds and setpoint flooding, free of I/O.
//!
//! A [`Node`] is one site or gateway. The caller feeds it through `handle_*` and drains it through
//! `poll_*`, with real sockets and clocks or with simulated ones.

mod baseline;
pub mod bulk;
mod command;
mod context;
mod counters;
mod event_log;
mod fleet_clock;
mod flood;
mod link;
mod node;
mod ranks;
mod ratio;
mod rounds;
pub mod wire;
mod zones;

pub use baseline::{BaselinePower, BaselineStatus, add_layers};
pub use counters::Counters;
pub use event_log::EventLog;
pub use fleet_clock::{ClockReading, ClockVote, SavedClock, StatedTime, TimeHint, UtcOffset};
pub use flood::{SetpointError, SetpointStatus};
#[cfg(feature = "frame-filter")]
pub use node::FrameFilter;
pub use node::{Direction, KeyMismatchError, LinkStatus, Node, PlaintextTap, Transmit};
pub use ranks::{CommandState, ControlChange, is_rank_ahead};
pub use rounds::{EpochSums, GridReadings, SumHistory, SumRecord};
pub use rounds::{EpochTap, EpochTapEvent};
pub use wire::MAX_DATAGRAM_LENGTH;
pub use wire::lanes;
