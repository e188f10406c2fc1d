//! The epochs that a node has joined and whose results it has yet to see, and the frames of their gathers.

use super::early_offers::EarlyOffers;
use super::open_epoch::OpenEpoch;
use super::{EpochTap, EpochTapEvent, SumHistory};
use crate::wire::announcement::{Announcement, EpochId, Rank};
use crate::wire::frame::{EPOCH_OVERHEAD, EpochFrame};
use crate::wire::lanes::EpochSum;
use nexbridge_push_sum::gather::{Expectation, GatherMessage, LinkSets, Reset};
use nexbridge_types::{Instant, NodeId};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// At the default period this lets an epoch take 24 s, several times what a mesh of diameter 80 needs.
const MAX_OPEN_EPOCH_COUNT: usize = 48;
const MAX_DECLINE_COUNT: usize = 64;

/// The knowledge that an epoch's total counts this node, and so the peers of `counted_links`.
struct Confirmation {
    id: EpochId,
    counted_links: u64,
}

#[derive(Default)]
pub struct OpenEpochs {
    pub tap: Option<EpochTap>,
    pub history: SumHistory,
    pub(super) early_offers: EarlyOffers,
    /// By link index.
    peers: Arc<[NodeId]>,
    /// Oldest first.
    epochs: VecDeque<OpenEpoch>,
    /// Newest first. They outlive their epochs, since later epochs may announce the same result.
    confirmations: VecDeque<Confirmation>,
    unsent_declines: Vec<(usize, EpochId)>,
    /// The result of the last lease of a term that another has replaced, and the end of that lease.
    displaced_lease: Option<(EpochId, Instant)>,
}

impl OpenEpochs {
    /// Keeps the epochs of one term in the order of their sequences.
    pub fn push(&mut self, epoch: OpenEpoch, period: Duration) {
        if self.epochs.len() == MAX_OPEN_EPOCH_COUNT {
            // Each renewal of a result needs the offer of its epoch, however many later ones are unfinished.
            let index = (self.epochs.iter()).position(|other| !self.is_counted(other.id));
            self.epochs.remove(index.unwrap_or(0));
        }
        if let Some(tap) = &mut self.tap {
            tap(EpochTapEvent::Joined {
                id: epoch.id,
                initiator: epoch.announcement.statement.initiator,
                offer: epoch.offer,
            });
        }
        self.history
            .record_epoch(&epoch, period, self.peers.clone());
        let successor_index = (self.epochs.iter()).position(|other| {
            other.id.rank == epoch.id.rank && other.id.sequence > epoch.id.sequence
        });
        let index = successor_index.unwrap_or(self.epochs.len());
        self.epochs.insert(index, epoch);
        self.handle_step(index, None);
    }

    pub fn find_mut(&mut self, id: EpochId) -> Option<&mut OpenEpoch> {
        self.epochs.iter_mut().find(|epoch| epoch.id == id)
    }

    pub fn iterate_attached(&mut self) -> impl DoubleEndedIterator<Item = &mut OpenEpoch> {
        self.epochs.iter_mut().filter(|epoch| !epoch.is_detached)
    }

    /// Keeps the offers of `result_id` and of its term's later epochs until `lease_end`. An initiator that has only
    /// stalled resumes with such a result, and a site without its offer would count as omitted and go to 0 W.
    pub fn keep_displaced_offers(&mut self, result_id: EpochId, lease_end: Instant) {
        self.displaced_lease = Some((result_id, lease_end));
    }

    /// Closes the other epochs, or only detaches those of [`Self::keep_displaced_offers`].
    pub fn retain(&mut self, now: Instant, mut is_kept: impl FnMut(&OpenEpoch) -> bool) {
        let displaced = self.displaced_lease.filter(|(_, end)| now < *end);
        self.epochs.retain_mut(|epoch| {
            if is_kept(epoch) {
                return true;
            }
            epoch.is_detached = true;
            displaced
                .is_some_and(|(id, _)| id.rank == epoch.id.rank && id.sequence <= epoch.id.sequence)
        });
    }

    /// Closes every epoch that was joined before `id`.
    pub fn close_before(&mut self, now: Instant, id: EpochId) {
        let mut is_reached = self.find_index(id).is_none();
        self.retain(now, |epoch| {
            is_reached |= epoch.id == id;
            is_reached
        });
    }

    /// Takes the peers by link index, whose number never falls. The open gathers do not count an added link.
    pub fn set_peers(&mut self, peers: &[NodeId]) {
        self.peers = peers.into();
        for epoch in &mut self.epochs {
            epoch.engine.extend_links(peers.len());
            epoch.repetitions.extend_links(peers.len());
        }
    }

    /// Ends a link that both ends remove, as if its peer had reset it. Another peer may take its index.
    pub fn reset_link(&mut self, link_index: usize) {
        for index in 0..self.epochs.len() {
            let epoch = &mut self.epochs[index];
            if !epoch.is_detached {
                let previous_sum = epoch.engine.get_sum();
                (epoch.engine)
                    .handle_message(link_index, &GatherMessage::Reset(Reset::Acknowledgement));
                self.handle_step(index, previous_sum);
            }
            self.epochs[index].removed_links |= 1 << link_index;
        }
        for confirmation in &mut self.confirmations {
            confirmation.counted_links &= !(1 << link_index);
        }
        self.unsent_declines
            .retain(|(index, _)| *index != link_index);
    }

    /// Whether the total of epoch `id` is known to count this node. The proof normally arrives with the
    /// announcement of that total, but it may take other links and follow a few hops later.
    pub fn is_counted(&self, id: EpochId) -> bool {
        self.find_confirmation(id).is_some()
    }

    /// Takes other knowledge that the total of the open epoch `id` counts this node.
    pub fn confirm(&mut self, id: EpochId) {
        if let Some(index) = self.find_index(id).filter(|_| !self.is_counted(id)) {
            self.confirm_epoch(index);
        }
    }

    /// Tells a peer not to wait for this node in an epoch that is not open here.
    pub fn decline(&mut self, link_index: usize, id: EpochId) {
        let decline = (link_index, id);
        if self.unsent_declines.len() < MAX_DECLINE_COUNT
            && !self.unsent_declines.contains(&decline)
        {
            self.unsent_declines.push(decline);
        }
    }

    /// Takes a frame's proof that this node is counted. Call it before acting on the announcement.
    pub fn handle_confirmation(&mut self, link_index: usize, frame: &EpochFrame) {
        if !frame.is_recipient_counted {
            return;
        }
        let result_id = match self.find_index(frame.id) {
            Some(index) => get_result_id(&self.epochs[index]),
            None => (frame.announcement.as_ref())
                .and_then(|announcement| announcement.get_result_id(frame.id)),
        };
        let Some(id) = result_id.filter(|id| !self.is_counted(*id)) else {
            return;
        };
        let Some(index) = self.find_index(id) else {
            return;
        };
        let links = self.confirm_epoch(index) & !(1 << link_index);
        // Offers that have announced this result went out without the proof.
        for epoch in self
            .iterate_attached()
            .filter(|epoch| get_result_id(epoch) == Some(id))
        {
            for index in (0..u64::BITS as usize).filter(|index| links >> index & 1 != 0) {
                epoch.engine.repeat_message_reliably(index);
            }
        }
    }

    /// Gives a frame to its gather. Call it after deciding whether to join the epoch.
    pub fn handle_frame(&mut self, link_index: usize, frame: &EpochFrame, is_request: bool) {
        match self
            .find_index(frame.id)
            .filter(|index| !self.epochs[*index].is_detached)
        {
            Some(index) => {
                let engine = &mut self.epochs[index].engine;
                let previous_sum = engine.get_sum();
                engine.handle_message(link_index, &frame.message);
                if is_request {
                    engine.repeat_message(link_index);
                }
                self.handle_step(index, previous_sum);
            }
            None if is_request
                && (frame.announcement.is_none() || self.find_index(frame.id).is_some()) =>
            {
                self.decline(link_index, frame.id);
            }
            None => {}
        }
    }

    pub fn handle_link_failure(&mut self, link_index: usize, links: LinkSets) {
        self.early_offers.discard_offer(link_index);
        self.step_attached(|epoch| epoch.engine.handle_link_failure(link_index, links));
    }

    /// Whether [`Self::handle_overdue_offers`] applies to any epoch of the term `rank`.
    pub fn awaits_offer(
        &self,
        rank: Rank,
        link_index: usize,
        period: &RangeInclusive<Instant>,
    ) -> bool {
        (self.epochs.iter()).any(|epoch| {
            epoch.id.rank == rank && !epoch.is_detached && epoch.awaits_offer(link_index, period)
        })
    }

    /// Applies to the epochs whose offers on the link were sent in `period`.
    pub fn handle_overdue_offers(&mut self, link_index: usize, period: RangeInclusive<Instant>) {
        self.step_attached(|epoch| {
            if epoch.awaits_offer(link_index, &period) {
                epoch.engine.handle_overdue_offer(link_index);
            }
        });
    }

    fn step_attached(&mut self, step: impl Fn(&mut OpenEpoch)) {
        for index in 0..self.epochs.len() {
            let epoch = &mut self.epochs[index];
            if !epoch.is_detached {
                let previous_sum = epoch.engine.get_sum();
                step(epoch);
                self.handle_step(index, previous_sum);
            }
        }
    }

    /// Bit `i` is set if there is a frame for link `i`.
    pub fn get_unsent_links(&self) -> u64 {
        let attached = self.epochs.iter().filter(|epoch| !epoch.is_detached);
        (attached.map(|epoch| epoch.engine.get_unsent_links()))
            .chain(self.unsent_declines.iter().map(|(index, _)| 1 << index))
            .fold(0, |links, more_links| links | more_links)
    }

    /// The most urgent expectation of any gather.
    pub fn get_expectation(&self, link_index: usize) -> Option<Expectation> {
        let attached = self.epochs.iter().filter(|epoch| !epoch.is_detached);
        attached
            .filter_map(|epoch| epoch.engine.get_expectation(link_index))
            .max()
    }

    /// Returns since when the oldest frame on a link has awaited a reply.
    pub fn find_oldest_awaited_time(&self, link_index: usize) -> Option<Instant> {
        let attached = self.epochs.iter().filter(|epoch| !epoch.is_detached);
        attached
            .filter(|epoch| epoch.engine.get_expectation(link_index) == Some(Expectation::Reply))
            .filter_map(|epoch| epoch.repetitions.get_awaited_time(link_index))
            .min()
    }

    /// Returns when the next copy of a frame is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let attached = self.epochs.iter().filter(|epoch| !epoch.is_detached);
        attached
            .filter_map(|epoch| epoch.repetitions.poll_timeout())
            .min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        for epoch in self.iterate_attached() {
            (epoch.repetitions).handle_timeout(now, |index| epoch.engine.repeat_message(index));
        }
    }

    /// Repeats those that were sent at least `age` ago.
    pub fn repeat_awaited_messages(&mut self, now: Instant, link_index: usize, age: Duration) {
        for epoch in self.iterate_attached() {
            let sent_at = epoch.repetitions.get_awaited_time(link_index);
            if epoch.engine.get_expectation(link_index).is_some()
                && sent_at.is_none_or(|time| now - time >= age)
            {
                epoch.engine.repeat_message(link_index);
                epoch.repetitions.record_request(now, link_index);
            }
        }
    }

    /// Returns an upper bound of the encoded length of the next frame for any link.
    pub fn get_max_frame_length(&self) -> usize {
        let lengths = self.epochs.iter().map(|OpenEpoch { announcement, .. }| {
            let lane_count = usize::from(announcement.statement.layout.lane_count);
            announcement.get_max_length() + size_of::<i32>() * lane_count
        });
        EPOCH_OVERHEAD + lengths.max().unwrap_or(0)
    }

    /// Returns the next frame for a link. A copy has the announcement only if the peer `is_usual_child`.
    pub fn poll_frame(
        &mut self,
        now: Instant,
        link_index: usize,
        is_link_slow: bool,
        is_usual_child: bool,
    ) -> Option<EpochFrame> {
        if let Some(position) =
            (self.unsent_declines.iter()).position(|(index, _)| *index == link_index)
        {
            return Some(EpochFrame {
                id: self.unsent_declines.swap_remove(position).1,
                announcement: None,
                is_recipient_counted: false,
                message: GatherMessage::Reset(Reset::Link),
            });
        }
        let (index, message) = (self.epochs.iter_mut().enumerate())
            .filter(|(_, epoch)| !epoch.is_detached)
            .find_map(|(index, epoch)| Some((index, epoch.engine.poll_message(link_index)?)))?;
        let is_copy =
            (self.epochs[index].repetitions).record_send(now, link_index, &message, is_link_slow);
        let epoch = &self.epochs[index];
        let is_announced = match message {
            GatherMessage::State(_) => !epoch.engine.has_peer_joined(link_index),
            GatherMessage::Reset(reset) => {
                reset == Reset::Link && !epoch.engine.has_offered(link_index)
            }
        };
        let confirmation = get_result_id(epoch).and_then(|id| self.find_confirmation(id));
        Some(EpochFrame {
            id: epoch.id,
            announcement: (is_announced && (!is_copy || is_usual_child)).then(|| Announcement {
                age: now - epoch.started_at,
                max_age: now - epoch.earliest_started_at,
                ..epoch.announcement.clone()
            }),
            is_recipient_counted: confirmation
                .is_some_and(|proof| proof.counted_links >> link_index & 1 != 0),
            message,
        })
    }

    fn find_index(&self, id: EpochId) -> Option<usize> {
        self.epochs.iter().position(|epoch| epoch.id == id)
    }

    fn find_confirmation(&self, id: EpochId) -> Option<&Confirmation> {
        self.confirmations.iter().find(|proof| proof.id == id)
    }

    /// Returns the links whose peers are counted too.
    fn confirm_epoch(&mut self, index: usize) -> u64 {
        let epoch = &self.epochs[index];
        let counted_links = if epoch.is_detached {
            0
        } else {
            epoch.engine.get_summed_links() & !epoch.removed_links
        };
        self.confirmations.truncate(MAX_OPEN_EPOCH_COUNT - 1);
        self.confirmations.push_front(Confirmation {
            id: epoch.id,
            counted_links,
        });
        counted_links
    }

    /// Acts on a change of a gather's sum from `previous_sum`.
    fn handle_step(&mut self, index: usize, previous_sum: Option<EpochSum>) {
        let OpenEpoch {
            id,
            engine,
            announcement,
            ..
        } = &self.epochs[index];
        let new_sum = engine.get_sum().filter(|sum| Some(*sum) != previous_sum);
        self.history.record_step(*id, new_sum, engine);
        let Some(sum) = new_sum else { return };
        if let Some(tap) = &mut self.tap {
            tap(EpochTapEvent::Summed {
                id: *id,
                initiator: announcement.statement.initiator,
                sum,
                is_total: engine.get_total().is_some(),
                child_sums: engine.iterate_child_sums().collect(),
            });
        }
        if engine.get_total().is_some() {
            self.confirm_epoch(index);
        }
    }
}

fn get_result_id(epoch: &OpenEpoch) -> Option<EpochId> {
    epoch.announcement.get_result_id(epoch.id)
}
