//! One end of one link in a gather: versions, acknowledgements and the reset.

use super::{Expectation, GatherMessage, LinkState, Reset, Role, Sum};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Link<const N: usize> {
    pub seed: u64,
    /// The version of the last state that was sent, or 0.
    pub version: u16,
    sent_height: u16,
    acknowledged_version: u16,
    /// Whether the node's state has changed since `version`.
    is_changed: bool,
    pub is_unsent: bool,
    /// Whether the offer needs an acknowledgement, as every later version does.
    is_offer_acknowledged: bool,
    peer: Option<LinkState<Sum<N>>>,
    /// What this end sends once it no longer counts the link.
    reset: Option<Reset>,
    /// That of the withdrawal with which the peer has reset the link, or 0.
    pub withdrawn_count: u8,
}

impl<const N: usize> Link<N> {
    pub fn new(seed: u64, is_up: bool, is_offer_acknowledged: bool) -> Self {
        Self {
            seed,
            version: 0,
            sent_height: 0,
            acknowledged_version: 0,
            is_changed: true,
            is_unsent: is_up,
            is_offer_acknowledged,
            peer: None,
            reset: (!is_up).then_some(Reset::Link),
            withdrawn_count: 0,
        }
    }

    pub fn is_counted(&self) -> bool {
        self.reset.is_none()
    }

    /// The peer's newest state, while the link is counted.
    pub fn get_peer(&self) -> Option<&LinkState<Sum<N>>> {
        self.peer.as_ref()
    }

    /// Whether the peer is a child whose sum a node of `height` still waits for. That includes a child that is not
    /// above the node: it may close a cycle, around which every report would cause another one.
    pub fn has_pending_child(&self, height: u16) -> bool {
        self.peer.is_some_and(|peer| match peer.role {
            Role::Neighbor => false,
            Role::PendingChild => true,
            Role::Child(_) => peer.height <= height,
        })
    }

    /// Whether the peer's part of the sum of a node of `height` is known and unlikely to change.
    pub fn is_ready(&self, height: u16) -> bool {
        self.peer.is_some()
            && !self.has_pending_child(height)
            && (self.is_acknowledged() || !self.is_offer_acknowledged)
    }

    /// Whether the peer is known to have received this node's offer.
    pub fn is_acknowledged(&self) -> bool {
        self.acknowledged_version > 0
    }

    pub fn derive_mask(&self, lane_count: u8) -> Option<Sum<N>> {
        Some(Sum::derive_mask(self.seed, self.peer?.seed, lane_count))
    }

    pub fn mark_changed(&mut self) {
        if self.version == u16::MAX {
            self.reset(Reset::Link);
        } else if self.is_counted() {
            self.is_changed = true;
            self.is_unsent = true;
        }
    }

    /// Sends a new height only to a child that is no longer above it. Every message that needs an
    /// acknowledgement risks a further reset, and other peers learn the height if they become children.
    pub fn update_child(&mut self, height: u16) {
        let is_displaced =
            |peer: &LinkState<_>| peer.role != Role::Neighbor && peer.height <= height;
        if self.sent_height != height && self.peer.as_ref().is_some_and(is_displaced) {
            self.mark_changed();
        }
    }

    /// During an interruption only an end that lacks the peer's offer or sum resets the link. A missing
    /// acknowledgement may mean that only the other direction has failed.
    pub fn handle_failure(&mut self, is_interrupted: bool) {
        self.is_offer_acknowledged = false;
        let is_peer_pending = (self.peer).is_none_or(|peer| peer.role == Role::PendingChild);
        if is_peer_pending || (self.needs_acknowledgement() && !is_interrupted) {
            self.reset(Reset::Link);
        }
    }

    pub fn reset(&mut self, reset: Reset) {
        if self.is_counted() {
            self.reset = Some(reset);
            self.peer = None;
            self.is_unsent = true;
        }
    }

    pub fn handle_message(&mut self, message: &GatherMessage<Sum<N>>) {
        match *message {
            GatherMessage::Reset(reset) => {
                if let Reset::Withdrawal(count) = reset
                    && self.is_counted()
                {
                    self.withdrawn_count = count;
                }
                self.is_unsent |= reset != Reset::Acknowledgement;
                self.reset = Some(Reset::Acknowledgement);
                self.peer = None;
            }
            GatherMessage::State(_) if !self.is_counted() => self.is_unsent = true,
            // Another seed comes from another process of the peer.
            GatherMessage::State(state)
                if self.peer.is_some_and(|peer| peer.seed != state.seed) =>
            {
                self.reset(Reset::Link);
            }
            GatherMessage::State(state) => {
                self.acknowledged_version =
                    self.acknowledged_version.max(state.acknowledged_version);
                if state.version > self.get_received_version() {
                    self.is_unsent |= state.needs_acknowledgement;
                    // Acknowledgements are left out, so that equal states compare equal.
                    self.peer = Some(LinkState {
                        acknowledged_version: 0,
                        needs_acknowledgement: false,
                        ..state
                    });
                }
            }
        }
    }

    pub fn poll_message(
        &mut self,
        height: u16,
        withdrawn_count: u8,
        role: Role<Sum<N>>,
    ) -> Option<GatherMessage<Sum<N>>> {
        if !std::mem::take(&mut self.is_unsent) {
            return None;
        }
        if let Some(reset) = self.reset {
            return Some(GatherMessage::Reset(reset));
        }
        if std::mem::take(&mut self.is_changed) {
            self.version += 1;
            self.sent_height = height;
        }
        Some(GatherMessage::State(LinkState {
            version: self.version,
            acknowledged_version: self.get_received_version(),
            needs_acknowledgement: self.needs_acknowledgement(),
            seed: self.seed,
            height: self.sent_height,
            withdrawn_count,
            role,
        }))
    }

    pub fn get_expectation(&self) -> Option<Expectation> {
        match (self.reset, &self.peer) {
            // A peer that has never been sent the seed cannot count the link.
            (Some(reset), _) => {
                (reset != Reset::Acknowledgement && self.version > 0).then_some(Expectation::Reply)
            }
            (None, None) => Some(Expectation::Reply),
            (None, Some(_)) if self.needs_acknowledgement() => Some(Expectation::Reply),
            (None, Some(peer)) => {
                (peer.role == Role::PendingChild).then_some(Expectation::ChildSum)
            }
        }
    }

    fn get_received_version(&self) -> u16 {
        self.peer.map_or(0, |peer| peer.version)
    }

    /// A peer that lacks the offer asks for it, so offers that cross need no further datagram.
    fn needs_acknowledgement(&self) -> bool {
        self.acknowledged_version < self.version && (self.version > 1 || self.is_offer_acknowledged)
    }
}
