//! One node's state in one epoch.

use crate::message::{COMMIT_STAGE, OFFER_STAGE};
use crate::{LaneWidth, MaskSettings, Mass, Message, Stage};
use rand::Rng;

/// Settings that all nodes of an epoch must share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Settings<const N: usize> {
    pub lane_width: LaneWidth,
    pub masks: MaskSettings<N>,
    /// Mixing exchanges per link, from 2 to 254. Each costs one message per link and direction.
    pub exchange_count: u8,
    /// If false, the epoch ends after mixing, and [`Epoch::get_mixed_mass`] is its outcome.
    pub is_gathering: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Link<const N: usize> {
    is_cancelled: bool,
    sent_stage: Stage,
    sent_sum: Mass<N>,
    received_stage: Stage,
    received_sum: Mass<N>,
    is_child: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Route {
    Unknown,
    Initiator,
    Parent { link_index: usize },
}

/// Links are addressed by their index in the slice passed to [`Epoch::new`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Epoch<const N: usize> {
    settings: Settings<N>,
    /// Invariant: `mass` = input + `node_mask` + the sum of (received - sent) over counted links.
    mass: Mass<N>,
    node_mask: Mass<N>,
    links: Vec<Link<N>>,
    unsent_links: u64,
    route: Route,
    /// The stage that every counted link reaches before the next exchange starts.
    stage: Stage,
    is_mixed: bool,
    is_gathered: bool,
    is_gather_acknowledged: bool,
}

impl<const N: usize> Epoch<N> {
    /// Joins an epoch with `input`, and offers a share on every link whose flag in `usable_links` is set.
    pub fn new(
        settings: Settings<N>,
        input: Mass<N>,
        usable_links: &[bool],
        is_initiator: bool,
        rng: &mut impl Rng,
    ) -> Self {
        assert!(
            (COMMIT_STAGE..Stage::MAX).contains(&settings.exchange_count),
            "exchange_count must be from 2 to 254"
        );
        assert!(usable_links.len() <= 64, "a node has at most 64 links");
        let links = usable_links.iter().map(|is_usable| Link {
            is_cancelled: !is_usable,
            sent_stage: 0,
            sent_sum: Mass::ZERO,
            received_stage: 0,
            received_sum: Mass::ZERO,
            is_child: false,
        });
        let mut epoch = Self {
            settings,
            mass: input,
            node_mask: Mass::ZERO,
            links: links.collect(),
            unsent_links: 0,
            route: if is_initiator {
                Route::Initiator
            } else {
                Route::Unknown
            },
            stage: 0,
            is_mixed: false,
            is_gathered: false,
            is_gather_acknowledged: false,
        };
        epoch.start_exchange(rng);
        epoch.advance(rng);
        epoch
    }

    /// Applies a peer's message. Stale, repeated and impossible messages change no mass.
    pub fn handle_message(&mut self, link_index: usize, message: &Message<N>, rng: &mut impl Rng) {
        let gather_stage = self.get_gather_stage();
        let is_from_parent = self.get_parent() == Some(link_index);
        let link = &mut self.links[link_index];
        match *message {
            Message::Transfer { .. } if link.is_cancelled => self.unsent_links |= 1 << link_index,
            Message::Transfer {
                stage,
                running_sum,
                is_to_parent,
            } => {
                let is_child = is_to_parent && stage >= COMMIT_STAGE;
                let last_stage = if is_child && self.settings.is_gathering {
                    gather_stage
                } else {
                    gather_stage - 1
                };
                if stage <= link.received_stage || stage > last_stage {
                    return;
                }
                self.mass += running_sum - link.received_sum;
                (link.received_stage, link.received_sum, link.is_child) =
                    (stage, running_sum, is_child);
                self.unsent_links |= u64::from(stage == gather_stage) << link_index;
                if stage >= COMMIT_STAGE && self.route == Route::Unknown {
                    self.route = Route::Parent { link_index };
                }
            }
            Message::GatherAcknowledgement => {
                self.is_gather_acknowledged |= is_from_parent && self.is_gathered
            }
            Message::Decline if link.sent_stage >= COMMIT_STAGE => {}
            // No correct peer cancels after its commit.
            Message::Cancel if link.received_stage >= COMMIT_STAGE => {}
            Message::Cancel | Message::Decline => self.cancel_link(link_index),
        }
        self.advance(rng);
    }

    /// Cancels the link unless this node has committed to it, in which case the epoch keeps waiting.
    pub fn handle_link_failure(&mut self, link_index: usize, rng: &mut impl Rng) {
        let link = &self.links[link_index];
        if !link.is_cancelled && link.sent_stage < COMMIT_STAGE {
            self.unsent_links |= 1 << link_index;
            self.cancel_link(link_index);
            self.advance(rng);
        }
    }

    /// Makes [`Self::poll_message`] return the link's state again, for a retransmission or a reply.
    pub fn repeat_message(&mut self, link_index: usize) {
        self.unsent_links |= 1 << link_index;
    }

    /// Bit `i` is set if [`Self::poll_message`] has a message for link `i`.
    pub fn get_unsent_links(&self) -> u64 {
        self.unsent_links
    }

    pub fn poll_message(&mut self, link_index: usize) -> Option<Message<N>> {
        let (gather_stage, is_to_parent) = (
            self.get_gather_stage(),
            self.get_parent() == Some(link_index),
        );
        let link = &self.links[link_index];
        let is_unsent = self.unsent_links & 1 << link_index != 0;
        self.unsent_links &= !(1 << link_index);
        is_unsent.then(|| {
            if link.is_cancelled {
                Message::Cancel
            } else if link.received_stage == gather_stage {
                Message::GatherAcknowledgement
            } else {
                Message::Transfer {
                    stage: link.sent_stage,
                    running_sum: link.sent_sum.wrap(self.settings.lane_width),
                    is_to_parent,
                }
            }
        })
    }

    /// Whether the peer owes an answer. While it does, the caller must periodically repeat this
    /// node's message and have the peer repeat its own.
    pub fn is_awaiting_reply(&self, link_index: usize) -> bool {
        let link = &self.links[link_index];
        if link.sent_stage == self.get_gather_stage() {
            return !self.is_gather_acknowledged;
        }
        !link.is_cancelled && link.received_stage < link.sent_stage
    }

    /// Whether this node has a route. If it has, and the epoch finishes, the total includes its input.
    pub fn is_counted(&self) -> bool {
        self.route != Route::Unknown
    }

    pub fn is_initiator(&self) -> bool {
        self.route == Route::Initiator
    }

    /// The index of the link toward the initiator.
    pub fn get_parent(&self) -> Option<usize> {
        match self.route {
            Route::Parent { link_index } => Some(link_index),
            Route::Unknown | Route::Initiator => None,
        }
    }

    /// Whether a transfer has arrived on the link, which shows that the peer has joined.
    pub fn has_peer_joined(&self, link_index: usize) -> bool {
        self.links[link_index].received_stage > 0
    }

    /// Whether the peer has chosen this node as its parent.
    pub fn is_child(&self, link_index: usize) -> bool {
        self.links[link_index].is_child
    }

    /// The exact sum of the counted inputs, at the initiator, once all mass has arrived.
    pub fn get_total(&self) -> Option<Mass<N>> {
        (self.is_initiator() && self.is_gathered).then(|| self.mass.wrap(self.settings.lane_width))
    }

    /// This node's mass after the last exchange of an epoch that does not gather.
    pub fn get_mixed_mass(&self) -> Option<Mass<N>> {
        (self.is_mixed && !self.settings.is_gathering)
            .then(|| self.mass.wrap(self.settings.lane_width))
    }

    /// Mass sent minus mass received on the link, or `None` if the link is cancelled. Once the epoch
    /// has finished, the two ends hold opposite values, and a node's values sum to its input (at
    /// the initiator, to its input minus the total).
    pub fn get_net_transfer(&self, link_index: usize) -> Option<Mass<N>> {
        let link = &self.links[link_index];
        (!link.is_cancelled)
            .then(|| (link.sent_sum - link.received_sum).wrap(self.settings.lane_width))
    }

    fn get_gather_stage(&self) -> Stage {
        self.settings.exchange_count + 1
    }

    fn iterate_counted_links(&self) -> impl Iterator<Item = &Link<N>> {
        self.links.iter().filter(|link| !link.is_cancelled)
    }

    fn cancel_link(&mut self, link_index: usize) {
        let link = &mut self.links[link_index];
        if !std::mem::replace(&mut link.is_cancelled, true) {
            self.mass += link.sent_sum - link.received_sum;
        }
    }

    fn advance(&mut self, rng: &mut impl Rng) {
        if self.route == Route::Unknown {
            return;
        }
        if self.stage == OFFER_STAGE {
            self.start_exchange(rng);
        } else {
            self.send_shares(rng);
        }
        while !self.is_mixed
            && self
                .iterate_counted_links()
                .all(|link| link.received_stage >= self.stage)
        {
            if self.stage < self.settings.exchange_count {
                self.start_exchange(rng);
            } else {
                self.replace_node_mask(Mass::ZERO);
                self.is_mixed = true;
            }
        }
        let gather_stage = self.get_gather_stage();
        if self.settings.is_gathering
            && self.is_mixed
            && !self.is_gathered
            && self
                .iterate_counted_links()
                .all(|link| !link.is_child || link.received_stage == gather_stage)
        {
            self.is_gathered = true;
            if let Some(link_index) = self.get_parent() {
                self.transfer_mass(link_index, self.mass);
            }
        }
    }

    fn start_exchange(&mut self, rng: &mut impl Rng) {
        self.replace_node_mask(self.settings.masks.draw_node_mask(self.stage, rng));
        self.stage += 1;
        self.send_shares(rng);
    }

    fn replace_node_mask(&mut self, mask: Mass<N>) {
        self.mass += mask - self.node_mask;
        self.node_mask = mask;
    }

    /// Sends the current exchange's share on each link on which the peer's previous one has arrived.
    fn send_shares(&mut self, rng: &mut impl Rng) {
        let share = self
            .mass
            .wrap(self.settings.lane_width)
            .divide(self.iterate_counted_links().count() as i64 + 1);
        for link_index in 0..self.links.len() {
            let link = &self.links[link_index];
            if !link.is_cancelled
                && link.sent_stage < self.stage
                && link.received_stage >= link.sent_stage
            {
                let mask = self.settings.masks.draw_link_mask(link.sent_stage, rng);
                self.transfer_mass(link_index, share + mask);
            }
        }
    }

    fn transfer_mass(&mut self, link_index: usize, amount: Mass<N>) {
        let link = &mut self.links[link_index];
        self.mass -= amount;
        link.sent_sum += amount;
        link.sent_stage += 1;
        self.unsent_links |= 1 << link_index;
    }
}
