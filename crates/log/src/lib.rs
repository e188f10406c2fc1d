//! The gateways' replicated log, free of I/O.
//!
//! `noraft` implements Raft (Ongaro and Ousterhout, USENIX ATC 2014), which assumes that no disk loses
//! what it has confirmed. An old disk looks valid, so unless [`Storage::is_current`], a starting
//! [`Replica`] takes the newest log and the highest term among all gateways before it takes part.
//! `journal/gateway-log.md` has the argument and the alternatives.
//!
//! The log is never compacted, because it is also the archive of the receipts.

mod consensus;
mod context;
mod message;
#[cfg(test)]
mod model_check;
mod outline;
mod recovery;
mod replica;
mod resumption;
mod storage;

pub use message::{Message, Transmit};
pub use outline::{Outline, Position};
pub use replica::{Replica, State};
pub use storage::{DurableState, MemoryStorage, Storage};

use nexbridge_types::{FleetParameters, GatewaySet};

/// Limit of one command in bytes.
pub const MAX_COMMAND_LENGTH: usize = 128 << 10;

/// What the manifest says about the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Membership {
    pub generation: u32,
    pub gateways: GatewaySet,
    /// A starting replica does not wait for these.
    pub waived: GatewaySet,
}

impl Membership {
    pub fn new(parameters: &FleetParameters) -> Self {
        Self {
            generation: parameters.log_generation,
            gateways: parameters.gateways,
            waived: parameters.waived_gateways,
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
