//! Settlement at a gateway. The gateways hold the pool, the cooperative's account, in a replicated log.
//!
//! | Module | Job |
//! |---|---|
//! | `command`, `claim`, `exclusion_list` | What the log contains |
//! | `bundle`, `bundler` | The receipts' bodies, which bypass the log |
//! | `store`, `tables` | The state, the receipts and their files, and the typed rows |
//! | `transfers` | Bundles and files on their way between gateways |
//! | `book` | The deterministic state that results from the commands |
//! | `leader`, `delivery` | Which commands to propose, and the estimate behind a header's indexes |
//! | `certificates` | Signatures on headers and acknowledgements |
//! | `inbox`, `requests`, `replies` | Receipts on their way into the log, and the answers to sites |
//! | `links` | The neighbors, and the messages between gateways |
//! | `peer_links`, `tunnels` | [`PeerLinks`], which carries those messages directly or through the sites |
//! | `inlet_links` | Its links to the inlets |
//! | `entry_sites` | What the neighboring sites know of the fleet's history |
//! | `attendance` | Which of those sites are absent, and need not be awaited |
//! | `price_replicas`, `receipt_replicas`, `replica_pruning` | What those sites store for a rebuild |
//! | `revisions` | Which revisions of the manifest the log may name |
//! | `parallel` | Verification and signing on several cores |
//! | `queries` | What the treasurer and the operator read |
//! | `pool` | [`Pool`], which connects all but the peer links |
//! | `linked_pool` | [`LinkedPool`], which runs both in a simulation |

mod attendance;
mod book;
mod bundle;
mod bundler;
mod certificates;
mod claim;
mod command;
mod delivery;
mod entry_sites;
mod exclusion_list;
mod inbox;
mod inlet_links;
mod leader;
mod linked_pool;
mod links;
mod parallel;
mod peer_links;
mod pool;
mod price_replicas;
mod prices;
mod queries;
mod receipt_replicas;
mod replica_pruning;
mod replies;
mod requests;
mod revisions;
mod store;
mod tables;
mod transfers;
mod tunnels;

pub use bundle::BundleId;
pub use bundler::Bundler;
pub(crate) use exclusion_list::is_genuine_exclusion_replica;
pub use linked_pool::LinkedPool;
pub use nexbridge_log::{Membership, is_quorum};
pub use parallel::Workers;
pub use peer_links::{PeerLinks, Recipient};
pub use pool::{MAX_READ_INDEX_AGE, Pool, PoolStatus, build_withdrawal};
pub use prices::{MAX_PRICE_CHANGE_COUNT, PriceChange, PriceError, PriceList, PriceOutcome};
pub use queries::Queries;
pub use store::{Disk, FileKind, FileName, MemoryStore, Presence};

#[cfg(test)]
mod golden_bytes;
