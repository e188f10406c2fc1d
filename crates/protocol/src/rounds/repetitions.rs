//! When the frames of one epoch are sent again.
//!
//! A sum waits for the slowest of thousands of frames, so on lossy links it always waits for a retransmission. A slow link
//! therefore carries a copy of each new frame without waiting for a timeout. See `journal/mobile-links.md`.

use crate::link::COPY_DELAY;
use crate::wire::lanes::EpochMessage;
use nexbridge_push_sum::gather::{GatherMessage, Reset};
use nexbridge_types::Instant;

#[derive(Clone, Copy, Default)]
struct LinkRepetition {
    /// That of the newest state that was sent, `u16::MAX` after a reset, or 0.
    version: u16,
    sent_at: Instant,
    /// When that version was first sent, or last sent as a request.
    awaited_since: Instant,
    copy_at: Option<Instant>,
    is_copy_due: bool,
}

pub struct Repetitions {
    links: Vec<LinkRepetition>,
    next_copy_at: Option<Instant>,
}

impl Repetitions {
    pub fn new(link_count: usize) -> Self {
        Self {
            links: vec![LinkRepetition::default(); link_count],
            next_copy_at: None,
        }
    }

    pub fn extend_links(&mut self, link_count: usize) {
        self.links.resize(link_count, LinkRepetition::default());
    }

    /// Takes a message that is sent `now`, and returns whether it is only a copy.
    pub fn record_send(
        &mut self,
        now: Instant,
        link_index: usize,
        message: &EpochMessage,
        is_link_slow: bool,
    ) -> bool {
        let version = match message {
            GatherMessage::State(state) => state.version,
            GatherMessage::Reset(_) => u16::MAX,
        };
        let link = &mut self.links[link_index];
        if link.version == version {
            return std::mem::take(&mut link.is_copy_due);
        }
        let needs_copy = is_link_slow && *message != GatherMessage::Reset(Reset::Acknowledgement);
        *link = LinkRepetition {
            version,
            sent_at: now,
            awaited_since: now,
            copy_at: needs_copy.then_some(now + COPY_DELAY),
            is_copy_due: false,
        };
        self.next_copy_at = self.next_copy_at.or(link.copy_at);
        false
    }

    pub fn record_request(&mut self, now: Instant, link_index: usize) {
        let link = &mut self.links[link_index];
        (link.awaited_since, link.is_copy_due) = (now, false);
    }

    pub fn get_awaited_time(&self, link_index: usize) -> Option<Instant> {
        let link = &self.links[link_index];
        (link.version > 0).then_some(link.awaited_since)
    }

    /// Returns when the newest state was first sent.
    pub fn get_send_time(&self, link_index: usize) -> Option<Instant> {
        let link = &self.links[link_index];
        (link.version > 0).then_some(link.sent_at)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_copy_at
    }

    /// Calls `repeat_message` with the index of each link whose copy is due.
    pub fn handle_timeout(&mut self, now: Instant, mut repeat_message: impl FnMut(usize)) {
        if self.next_copy_at.is_none_or(|time| now < time) {
            return;
        }
        for (index, link) in self.links.iter_mut().enumerate() {
            if link.copy_at.take_if(|time| now >= *time).is_some() {
                link.is_copy_due = true;
                repeat_message(index);
            }
        }
        self.next_copy_at = self.links.iter().filter_map(|link| link.copy_at).min();
    }
}
