//! Delivers the newest [`LinkState`] of each end to the other, over lossy and unordered messages.

use crate::pacing::Pacing;
use crate::wire::{LinkState, Sync, Version};
use nexbridge_types::Instant;
use std::time::Duration;

/// An acknowledgement waits this long for a state that it can travel with.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(350);
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(700);

pub(super) struct Transport {
    version: Version,
    state: Option<LinkState>,
    /// When to transmit `state`. `None` once the peer has acknowledged it.
    transmit_at: Option<Instant>,
    is_transmitted: bool,
    acknowledge_at: Option<Instant>,
    peer_version: Option<Version>,
    /// The last sequence before the peer's current session was known.
    former_sequence: u32,
    /// Whether the peer's current session has acknowledged a version that was built for it.
    pub is_acknowledged: bool,
}

/// Whether a message causes a datagram or waits for one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Transmission {
    Immediate,
    Piggyback,
}

pub(super) struct Delivery {
    /// `None` if it was built for this site's former session.
    pub state: Option<LinkState>,
    pub is_new_session: bool,
}

impl Transport {
    pub fn new(session: u64) -> Self {
        Self {
            version: Version {
                session,
                sequence: 0,
            },
            state: None,
            transmit_at: None,
            is_transmitted: false,
            acknowledge_at: None,
            peer_version: None,
            former_sequence: 0,
            is_acknowledged: false,
        }
    }

    pub fn set_state(&mut self, now: Instant, state: LinkState) {
        if self.state.as_ref() != Some(&state) {
            self.version.sequence += 1;
            (self.state, self.transmit_at) = (Some(state), Some(now));
            self.is_transmitted = false;
        }
    }

    /// Repeats an unacknowledged state at once, because the link's failure has probably lost it.
    pub fn handle_link_recovery(&mut self, now: Instant) {
        self.transmit_at = self.transmit_at.map(|time| time.min(now));
    }

    /// Returns the peer's state if it is newer than every one before.
    pub fn handle_message(&mut self, now: Instant, message: Sync) -> Option<Delivery> {
        let known = (self.peer_version).filter(|known| known.session == message.version.session);
        let acknowledged =
            (message.acknowledged).filter(|version| version.session == self.version.session);
        if known.is_none() {
            // A pure acknowledgement cannot open a session, because it has no state.
            message.state.as_ref()?;
            // The current state was derived from the peer's former session, and is void.
            (self.state, self.transmit_at, self.is_acknowledged) = (None, None, false);
            self.former_sequence = self.version.sequence;
        } else if let Some(acknowledged) = acknowledged {
            self.is_acknowledged |= acknowledged.sequence > self.former_sequence;
            if acknowledged == self.version {
                self.transmit_at = None;
            }
        }
        let is_current = message.acknowledged.is_none() || acknowledged.is_some();
        let state = Some(message.state?).filter(|_| is_current);
        self.acknowledge_at
            .get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
        if known.is_some_and(|known| message.version.sequence <= known.sequence) {
            return None;
        }
        self.peer_version = Some(message.version);
        Some(Delivery {
            state,
            is_new_session: known.is_none(),
        })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.transmit_at
            .into_iter()
            .chain(self.acknowledge_at)
            .min()
    }

    /// With `pacing`, everything but a retransmission is piggybacked. Every message has the state
    /// until that is acknowledged, so it may replace an earlier message.
    pub fn poll_message(
        &mut self,
        now: Instant,
        pacing: Option<Pacing>,
    ) -> Option<(Sync, Transmission)> {
        let is_state_due = self.transmit_at.is_some_and(|time| now >= time);
        let pacing = pacing.filter(|_| !(is_state_due && self.is_transmitted));
        let is_acknowledgement_due =
            (self.acknowledge_at).is_some_and(|time| pacing.is_some() || now >= time);
        if !is_state_due && !is_acknowledgement_due {
            return None;
        }
        self.acknowledge_at = None;
        if let Some(transmit_at) = &mut self.transmit_at
            && (is_state_due || pacing.is_none())
        {
            *transmit_at =
                now + pacing.map_or(RETRANSMISSION_TIMEOUT, Pacing::get_retransmission_timeout);
            self.is_transmitted = true;
        }
        let message = Sync {
            version: self.version,
            acknowledged: self.peer_version,
            state: self.transmit_at.and_then(|_| self.state.clone()),
        };
        let transmission = pacing.map_or(Transmission::Immediate, |_| Transmission::Piggyback);
        Some((message, transmission))
    }
}
