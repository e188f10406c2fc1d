//! What the two phases of a replica share.

use crate::Membership;
use crate::message::{Body, Transmit};
use crate::storage::DurableState;
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;

#[derive(Clone)]
pub(crate) struct Context {
    pub own_index: u8,
    pub membership: Membership,
    /// Equal to the stored state between calls.
    pub state: DurableState,
    pub transmits: VecDeque<Transmit>,
    pub rng: ChaCha8Rng,
}

impl Context {
    pub fn send(&mut self, peer: u8, body: Body) {
        self.transmits.push_back(Transmit::new(peer, body));
    }
}
