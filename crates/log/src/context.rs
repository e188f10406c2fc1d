//! What the phases of a replica share.

use crate::Membership;
use crate::message::{Body, Transmit};
use crate::repair::Repair;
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
}
