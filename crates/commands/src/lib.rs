//! The order of the operator's commands, free of I/O.
//!
//! Every node runs a [`StopService`] and a [`BaselineService`]. A gateway also judges each request with a [`SubmissionContext`].

mod admission;
mod anchor;
mod baseline;
mod control;
mod limits;
mod response;
mod stop;
mod storage;
mod submission;

pub use admission::RateLimit;
pub use anchor::AnchorOrder;
pub use baseline::{BaselineService, StoredBaseline, check_baseline_ranges};
pub use control::HandBack;
pub use limits::{CONCURRENCY_WINDOW_MS, MAX_COMMAND_AGE, MAX_LIFETIME};
pub use response::{Acknowledgement, Refusal, RefusalCode, Ticket};
pub use stop::{
    HeldLimit, HeldStop, LimitOrder, LimitRelease, MAX_LIMIT_COUNT, MAX_STOP_COUNT, OrderId,
    Release, StopOrder, StopService, StopSummary, StoredOrders, UnconfirmedOrder,
};
pub use storage::StoredService;
pub use submission::{AcceptedOrder, SubmissionContext};
