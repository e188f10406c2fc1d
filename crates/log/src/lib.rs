//! The gateways' replicated log, free of I/O.
//!
//! `noraft` implements Raft (Ongaro and Ousterhout, USENIX ATC 2014), which assumes that no disk loses
//! what it has confirmed. An old disk looks valid, so unless [`Storage::is_current`], a starting
//! [`Replica`] takes the newest log and the highest term among all gateways before it takes part.
//! `journal/gateway-log.md` has the argument and the alternatives.
//!
//! A [`Snapshot`] replaces the commands of a committed prefix. Commands and snapshots may name data outside the log.
//! The caller then delays a message until it has stored what its [`Message::list_payloads`] name, so that data is on
//! every disk that has the entry.

mod consensus;
mod context;
mod damage;
mod message;
#[cfg(test)]
mod model_check;
mod outline;
mod pipeline;
mod read_index;
mod recovery;
mod repair;
mod replica;
mod resumption;
mod snapshot;
mod storage;
mod suffix;
mod voters;

pub use message::{Message, Payload, Transmit};
pub use outline::{Outline, Position};
pub use read_index::ReadIndex;
pub use replica::{Replica, State};
pub use snapshot::Snapshot;
pub use storage::{DamagedCommand, DurableState, MemoryStorage, Storage};
pub use voters::is_quorum;

use nexbridge_types::{GatewaySet, Manifest};

/// Limit of one command in bytes.
pub const MAX_COMMAND_LENGTH: usize = 128 << 10;

/// What the manifest says about the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Membership {
    pub generation: u32,
    pub gateways: GatewaySet,
    /// A starting replica does not wait for these.
    pub waived: GatewaySet,
    /// The gateways that this revision or an earlier one has removed.
    pub retired: GatewaySet,
}

impl Membership {
    pub fn new(manifest: &Manifest) -> Self {
        let parameters = &manifest.parameters;
        let former_ids = manifest
            .former_members
            .iter()
            .map(|former| former.member.id);
        Self {
            generation: parameters.log_generation,
            gateways: parameters.gateways,
            waived: parameters.waived_gateways,
            retired: GatewaySet(GatewaySet::from_iter(former_ids).0 & !parameters.gateways.0),
        }
    }

    /// The gateways whose answers a recovery needs.
    fn get_required_gateways(self) -> GatewaySet {
        GatewaySet(self.gateways.0 & !self.waived.0)
    }

    /// The generation is the upper half of a term. No leader is elected in its first term.
    fn get_first_term(self) -> u64 {
        (u64::from(self.generation) << 32) + 1
    }

    fn contains_term(self, term: u64) -> bool {
        term >> 32 == u64::from(self.generation)
    }
}
