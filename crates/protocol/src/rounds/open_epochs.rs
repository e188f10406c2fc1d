//! The epochs that a node has joined and whose results it has yet to see, oldest first.

use super::open_epoch::OpenEpoch;
use crate::wire::announcement::{Announcement, EpochId};
use crate::wire::frame::EpochFrame;
use nexbridge_push_sum::Message;
use nexbridge_types::Instant;
use nexbridge_types::manifest::Finish;
use rand::Rng;
use std::collections::VecDeque;

/// At the default period this lets an epoch take 24 s, several times what a mesh of diameter 80 needs.
const MAX_OPEN_EPOCH_COUNT: usize = 32;
const MAX_DECLINE_COUNT: usize = 64;

#[derive(Default)]
pub struct OpenEpochs {
    epochs: VecDeque<OpenEpoch>,
    unsent_declines: Vec<(usize, EpochId, Finish)>,
}

impl OpenEpochs {
    /// Keeps the epochs of one term in the order of their sequences.
    pub fn push(&mut self, epoch: OpenEpoch) {
        if self.epochs.len() == MAX_OPEN_EPOCH_COUNT {
            self.epochs.pop_front();
        }
        let successor_index = (self.epochs.iter()).position(|other| {
            other.id.rank == epoch.id.rank && other.id.sequence > epoch.id.sequence
        });
        (self.epochs).insert(successor_index.unwrap_or(self.epochs.len()), epoch);
    }

    pub fn find_mut(&mut self, id: EpochId) -> Option<&mut OpenEpoch> {
        self.epochs.iter_mut().find(|epoch| epoch.id == id)
    }

    pub fn iterate_attached(&mut self) -> impl DoubleEndedIterator<Item = &mut OpenEpoch> {
        self.epochs.iter_mut().filter(|epoch| !epoch.is_detached)
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&OpenEpoch) -> bool) {
        self.epochs.retain(is_kept);
    }

    /// Closes every epoch that was joined before `id`.
    pub fn close_before(&mut self, id: EpochId) {
        let index = self
            .epochs
            .iter()
            .position(|epoch| epoch.id == id)
            .unwrap_or(0);
        self.epochs.drain(..index);
    }

    pub fn detach_all(&mut self) {
        self.iterate_attached()
            .for_each(|epoch| epoch.is_detached = true);
        self.unsent_declines.clear();
    }

    pub fn decline(&mut self, link_index: usize, id: EpochId, finish: Finish) {
        if self.unsent_declines.len() < MAX_DECLINE_COUNT {
            self.unsent_declines.push((link_index, id, finish));
        }
    }

    pub fn handle_link_failure(&mut self, link_index: usize, rng: &mut impl Rng) {
        self.iterate_attached()
            .for_each(|epoch| epoch.engine.handle_link_failure(link_index, rng));
        self.unsent_declines
            .retain(|(index, ..)| *index != link_index);
    }

    /// Bit `i` is set if an epoch has a message for link `i`.
    pub fn get_unsent_links(&self) -> u64 {
        let attached = self.epochs.iter().filter(|epoch| !epoch.is_detached);
        attached.fold(0, |links, epoch| links | epoch.engine.get_unsent_links())
    }

    pub fn is_awaiting_reply(&self, link_index: usize) -> bool {
        self.epochs
            .iter()
            .any(|epoch| !epoch.is_detached && epoch.engine.is_awaiting_reply(link_index))
    }

    pub fn repeat_awaited_messages(&mut self, link_index: usize) {
        for epoch in self
            .iterate_attached()
            .filter(|epoch| epoch.engine.is_awaiting_reply(link_index))
        {
            epoch.engine.repeat_message(link_index);
        }
    }

    /// Returns the next frame for a link.
    pub fn poll_frame(&mut self, now: Instant, link_index: usize) -> Option<EpochFrame> {
        if let Some(position) = self
            .unsent_declines
            .iter()
            .position(|(index, ..)| *index == link_index)
        {
            let (_, id, finish) = self.unsent_declines.swap_remove(position);
            return Some(EpochFrame {
                id,
                finish,
                announcement: None,
                message: Message::Decline,
            });
        }
        self.iterate_attached().find_map(|epoch| {
            let message = epoch.engine.poll_message(link_index)?;
            let is_announced = (message.is_offer() && !epoch.engine.has_peer_joined(link_index))
                || (epoch.is_time_supplied && matches!(message, Message::Transfer { .. }));
            let announcement = is_announced.then(|| Announcement {
                age: now - epoch.started_at,
                max_age: now - epoch.earliest_started_at,
                ..epoch.announcement
            });
            Some(EpochFrame {
                id: epoch.id,
                finish: epoch.finish,
                announcement,
                message,
            })
        })
    }
}
