//! What one end of a link tells the other about an epoch.

use crate::Mass;

/// The number of transfers that one end has made on a link: 1 after the offer, 2 after the commit,
/// `exchange_count` after mixing, and one more after the gather.
pub type Stage = u8;

pub(crate) const OFFER_STAGE: Stage = 1;
pub(crate) const COMMIT_STAGE: Stage = 2;

/// The sender's whole state on the link. Any later message supersedes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Message<const N: usize> {
    Transfer {
        stage: Stage,
        /// Total mass sent on this link in this epoch.
        running_sum: Mass<N>,
        /// Whether the recipient is the sender's parent. Final from the commit on.
        is_to_parent: bool,
    },
    /// The sender has received the recipient's gathered mass.
    GatherAcknowledgement,
    /// The sender does not count the link in this epoch.
    Cancel,
}

impl<const N: usize> Message<N> {
    /// Whether the sender has yet to commit. Only such a message makes a node join an epoch,
    /// because a commit shows that the recipient has already joined.
    pub fn is_offer(&self) -> bool {
        matches!(
            self,
            Self::Transfer {
                stage: OFFER_STAGE,
                ..
            }
        )
    }
}
