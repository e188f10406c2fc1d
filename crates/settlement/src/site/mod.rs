//! Settlement at a site.
//!
//! | Module | Job |
//! |---|---|
//! | `recorder` | Divides the meter's energy into intervals |
//! | `corrections` | States a reading's evidence and adjustments |
//! | `account`, `draft` | Hold the newest receipts, and build the next |
//! | `headers` | Buffers the headers of unsettled intervals |
//! | `clearing`, `masks`, `wire` | Mix the balance with the neighbors, and sign the links |
//! | `replicas`, `checkpoint`, `key_shares` | Keep unacknowledged readings, and what continues the newest receipt, at the neighbors |
//! | `held_replicas` | Holds the same for the neighbors |
//! | `timer` | Schedules the writes and the replication of readings |
//! | `retirement` | Decides whether a receipt is final |
//! | `wake_filter` | Selects the events that cannot wait in a queue |
//! | `machine` | [`SiteSettlement`], which connects them to the store and the gateways |

mod account;
mod checkpoint;
mod clearing;
mod corrections;
mod draft;
mod headers;
mod held_replicas;
mod key_shares;
mod machine;
mod masks;
mod recorder;
mod replicas;
mod retirement;
mod timer;
mod undated;
mod wake_filter;
mod wire;

pub use clearing::EXCHANGE_COUNT;
pub use corrections::is_valid_approval;
pub use machine::SiteSettlement;
pub use masks::build_mix_settings;
pub use wake_filter::{WakeFilter, is_replaceable_event};
pub use wire::{ClearingMessage, ClearingStep};

#[cfg(test)]
mod golden_bytes;
