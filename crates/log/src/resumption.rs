//! The phase after a start on a disk that [`crate::Storage::is_current`].
//!
//! Such a disk lacks a promise only if the gateway has meanwhile run on another machine. It would have
//! recovered there, and so have registered a new incarnation with all gateways. A majority that still
//! knows this incarnation excludes that.

use crate::context::Context;
use crate::message::{Body, Status};
use crate::recovery::PROBE_PERIOD;
use crate::storage::Storage;
use nexbridge_types::{GatewaySet, Instant};
use rand::Rng;
use std::io;

#[derive(Clone)]
pub(crate) struct Resumption {
    pub nonce: u64,
    /// Includes this gateway, like `answered_gateways`.
    pub confirming_gateways: GatewaySet,
    pub answered_gateways: GatewaySet,
    pub deadline: Instant,
}

impl Resumption {
    pub fn new(now: Instant, context: &mut Context) -> Self {
        let own_gateway = GatewaySet(1 << context.own_index);
        Self {
            nonce: context.rng.random(),
            confirming_gateways: own_gateway,
            answered_gateways: own_gateway,
            deadline: now,
        }
    }

    pub fn is_confirmed(&self, context: &Context) -> bool {
        (self.confirming_gateways).is_majority_of(context.membership.gateways)
    }

    /// Whether every gateway that a recovery needs has answered.
    pub fn can_recover(&self, context: &Context) -> bool {
        context.membership.get_required_gateways().0 & !self.answered_gateways.0 == 0
    }

    pub fn get_awaited_gateways(&self, context: &Context) -> GatewaySet {
        GatewaySet(context.membership.gateways.0 & !self.confirming_gateways.0)
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        self.deadline = now + PROBE_PERIOD;
        for peer in self.get_awaited_gateways(context).iterate_indexes() {
            let probe = Body::Probe {
                nonce: self.nonce,
                new_incarnation: None,
                fence: None,
            };
            context.send(peer, probe);
        }
    }

    pub fn handle_status(
        &mut self,
        peer: u8,
        status: &Status,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        if !status.is_answer_to(self.nonce, context.membership) {
            return Ok(());
        }
        self.answered_gateways.0 |= 1 << peer;
        if status.receiver_incarnation == context.get_incarnation(context.own_index) {
            self.confirming_gateways.0 |= 1 << peer;
        }
        context.store_incarnation(peer, status.sender_incarnation, storage)
    }
}
