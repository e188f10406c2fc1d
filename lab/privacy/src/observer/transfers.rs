//! Follows the running sums of the open push-sum epochs on one link.

use nexbridge_protocol::Direction;
use nexbridge_push_sum::{Mass, Message, Stage};
use std::collections::VecDeque;

pub const OFFER_STAGE: Stage = 1;
pub const GATHER_STAGE: Stage = 3;
const TRACKED_EPOCH_COUNT: usize = 16;

/// A transfer that has not been seen before.
pub struct Transfer<const N: usize> {
    pub stage: Stage,
    /// The change since the previous transfer that was seen in the same direction.
    pub increment: Mass<N>,
    /// Mass received minus mass sent in this epoch.
    pub net_transfer: Mass<N>,
}

pub struct TransferTracker<Id, const N: usize> {
    /// Newest first, with the stage and running sum of each direction: sent, then received.
    epochs: VecDeque<(Id, [(Stage, Mass<N>); 2])>,
}

impl<Id: PartialEq, const N: usize> TransferTracker<Id, N> {
    pub fn new() -> Self {
        Self {
            epochs: VecDeque::new(),
        }
    }

    pub fn handle_message(
        &mut self,
        id: Id,
        direction: Direction,
        message: &Message<N>,
    ) -> Option<Transfer<N>> {
        let &Message::Transfer {
            stage, running_sum, ..
        } = message
        else {
            return None;
        };
        let index = self.epochs.iter().position(|(known, _)| *known == id);
        if index.is_none() {
            self.epochs.truncate(TRACKED_EPOCH_COUNT - 1);
            self.epochs.push_front((id, [(0, Mass::ZERO); 2]));
        }
        let states = &mut self.epochs[index.unwrap_or(0)].1;
        let state = &mut states[usize::from(direction == Direction::Received)];
        (stage > state.0)
            .then(|| std::mem::replace(state, (stage, running_sum)))
            .map(|(_, previous_sum)| Transfer {
                stage,
                increment: running_sum - previous_sum,
                net_transfer: states[1].1 - states[0].1,
            })
    }
}
