//! Measures what link traffic reveals about charge levels. `docs/privacy.md` has the threat model.
//!
//! | Module | Job |
//! |---|---|
//! | `plan`, `shard` | Choose the fleets of an audit, and run, store and merge its shards |
//! | `experiment` | Runs one fleet in the simulator, with its faults and attacks |
//! | `observer` | Reduces a stream of datagrams to a few statistics per time window |
//! | `regression`, `estimator` | Turn statistics into estimates, fitted on other fleets |
//! | `report`, `plot` | Compare the errors with the bounds |
//! | `outlier` | Estimates an unbalanced site's level from the totals of a large fleet |
//! | `zones` | Estimates a site's level from the powers of the smallest reported zones |
//! | `testbed`, `hostile` | Let one member send any frames, and use that to isolate a neighbor |
//! | `capture` | Stores and decodes the plaintext of a site's own links |

mod capture;
mod estimator;
mod experiment;
mod hostile;
mod observer;
mod outlier;
mod plan;
mod plot;
mod record;
mod regression;
mod report;
mod shard;
pub mod testbed;
mod zones;

pub use capture::decode_capture;
pub use estimator::Observer;
pub use hostile::HostileReport;
pub use observer::{CAPACITY_LANE, STORED_ENERGY_LANE};
pub use outlier::OutlierReport;
pub use plan::AuditPlan;
pub use plot::write_plot;
pub use report::Report;
pub use shard::{Shard, ShardIndex};
pub use zones::ZoneReport;
