//! The order of the operator's commands, free of I/O.

mod limits;
mod response;

pub use limits::{
    CONCURRENCY_WINDOW_MS, MAX_COMMAND_AGE, MAX_LIFETIME, SEQUENCE_STRIDE, compute_max_sequence,
};
pub use response::{Acknowledgement, Refusal, RefusalCode};
