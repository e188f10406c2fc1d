//! What one end of a link tells the other about an epoch.

use crate::{LaneWidth, Mass};
use bytes::{Buf, BufMut};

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
    /// The sender has no state for the epoch and does not join it. It may have had one before a
    /// restart, so this cancels the link only if the recipient has not committed to it.
    Decline,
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

const CANCEL_TAG: u8 = 0;
const ACKNOWLEDGEMENT_TAG: u8 = 1;
const TRANSFER_TAG: u8 = 2;
const TRANSFER_TO_PARENT_TAG: u8 = 3;
const DECLINE_TAG: u8 = 4;

impl<const N: usize> Message<N> {
    /// Appends a tag byte and, for a transfer, the stage and the first `lane_count` lanes. The
    /// length does not depend on the lanes' values.
    pub fn encode(&self, width: LaneWidth, lane_count: usize, output: &mut impl BufMut) {
        match self {
            Self::Cancel => output.put_u8(CANCEL_TAG),
            Self::Decline => output.put_u8(DECLINE_TAG),
            Self::GatherAcknowledgement => output.put_u8(ACKNOWLEDGEMENT_TAG),
            Self::Transfer {
                stage,
                running_sum,
                is_to_parent,
            } => {
                output.put_u8(if *is_to_parent {
                    TRANSFER_TO_PARENT_TAG
                } else {
                    TRANSFER_TAG
                });
                output.put_u8(*stage);
                for lane in &running_sum.0[..lane_count] {
                    match width {
                        LaneWidth::Bits32 => output.put_i32_le(*lane as i32),
                        LaneWidth::Bits64 => output.put_i64_le(*lane),
                    }
                }
            }
        }
    }

    /// Consumes one message. Returns `None` if it is truncated or has an unknown tag.
    pub fn decode(width: LaneWidth, lane_count: usize, input: &mut impl Buf) -> Option<Self> {
        match input.try_get_u8().ok()? {
            CANCEL_TAG => Some(Self::Cancel),
            DECLINE_TAG => Some(Self::Decline),
            ACKNOWLEDGEMENT_TAG => Some(Self::GatherAcknowledgement),
            tag @ (TRANSFER_TAG | TRANSFER_TO_PARENT_TAG) => {
                let stage = input.try_get_u8().ok()?;
                let mut running_sum = Mass::ZERO;
                for lane in &mut running_sum.0[..lane_count] {
                    *lane = match width {
                        LaneWidth::Bits32 => input.try_get_i32_le().ok()?.into(),
                        LaneWidth::Bits64 => input.try_get_i64_le().ok()?,
                    };
                }
                Some(Self::Transfer {
                    stage,
                    running_sum,
                    is_to_parent: tag == TRANSFER_TO_PARENT_TAG,
                })
            }
            _ => None,
        }
    }
}
