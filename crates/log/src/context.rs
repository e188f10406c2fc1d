//! What the phases of a replica share.

use crate::Membership;
use crate::damage::Repair;
use crate::message::{Body, Transmit};
use crate::snapshot::{CompactedPrefix, Snapshot};
use crate::storage::get_snapshot_index;
use crate::storage::{DurableState, Incarnation, Storage};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;

#[derive(Clone)]
pub(crate) struct Context {
    pub own_index: u8,
    pub membership: Membership,
    /// See [`crate::Replica::confirm_membership`].
    pub is_membership_confirmed: bool,
    /// See [`crate::Replica::set_storage_latency`].
    pub storage_latency: Duration,
    /// Equal to the stored state between calls.
    pub state: DurableState,
    pub repair: Repair,
    pub transmits: VecDeque<Transmit>,
    pub rng: ChaCha8Rng,
}

impl Context {
    pub fn get_incarnation(&self, gateway_index: u8) -> Option<Incarnation> {
        self.state.incarnations.get(&gateway_index).copied()
    }

    pub fn store_incarnation(
        &mut self,
        gateway_index: u8,
        incarnation: Option<Incarnation>,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        if let Some(incarnation) = incarnation
            && self.state.incarnations.insert(gateway_index, incarnation) != Some(incarnation)
        {
            storage.write_state(&self.state)?;
        }
        Ok(())
    }

    pub fn send(&mut self, peer: u8, body: Body) {
        self.transmits.push_back(Transmit::new(peer, body));
    }

    /// Returns whether `prefix` has replaced the log. An entry that conflicts with a committed one, or follows
    /// such an entry, can never be committed.
    pub fn install_prefix(
        &mut self,
        prefix: &CompactedPrefix,
        storage: &mut impl Storage,
    ) -> io::Result<bool> {
        let position = prefix.outline.get_last_position();
        let is_replaced = !self.state.outline.contains(position);
        if is_replaced {
            self.state.outline.clone_from(&prefix.outline);
            storage.write_state(&self.state)?;
        }
        if position.index > get_snapshot_index(storage) {
            storage.write_snapshot(Snapshot {
                position,
                content: prefix.content.clone(),
            })?;
        }
        Ok(is_replaced)
    }
}
