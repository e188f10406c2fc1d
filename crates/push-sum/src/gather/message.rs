//! What one end of a link tells the other about a gather. `S` is a [`super::Sum`].

use serde::{Deserialize, Serialize};

/// The sender's whole state on the link, so that any later message replaces a lost one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GatherMessage<S> {
    State(LinkState<S>),
    /// The sender does not count the link in this epoch. This is final.
    Reset(Reset),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkState<S> {
    /// Counts the sender's distinct states on this link, from 1. The first one is its *offer*.
    pub version: u16,
    /// The newest version that the sender has received, or 0.
    pub acknowledged_version: u16,
    pub needs_acknowledgement: bool,
    /// The sender's half of the secret from which the link's mask derives.
    #[serde(with = "postcard::fixint::le")]
    pub seed: u64,
    /// It never decreases, and falls along the route to the initiator.
    pub height: u16,
    /// The nodes that have withdrawn from the sender or from its subtree. It saturates.
    pub withdrawn_count: u8,
    pub role: Role<S>,
}

/// What the sender is to the recipient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role<S> {
    /// Anything but a child.
    Neighbor,
    /// A child whose sum is still to come.
    PendingChild,
    /// A child, with the masked sum of its subtree.
    Child(S),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reset {
    /// The sender has timed out on the link, or has no state for the epoch.
    Link,
    /// The sender has left the epoch, because the recipient would have learned its input. The count
    /// includes the sender and the nodes that have withdrawn from it.
    Withdrawal(u8),
    /// The sender has received the recipient's reset.
    Acknowledgement,
}
