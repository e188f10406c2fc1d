//! What the log needs of a receipt.

use super::bundle::BundledBody;
use crate::{Commitment, CommitmentSum, Interval, LinkCommitment, ReceiptHash, Sequence};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The fields are those of the [`Receipt`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claim {
    pub site: NodeId,
    pub sequence: Sequence,
    pub intervals: Range<Interval>,
    /// A shorter tag would let two sites match different commitments, by a collision.
    pub links: Vec<LinkCommitment>,
    pub is_final: bool,
    pub receipt_hash: ReceiptHash,
    pub body: BundledBody,
}

impl Claim {
    /// See [`Receipt::get_last_interval`].
    pub fn get_last_interval(&self) -> Option<Interval> {
        self.intervals.clone().next_back()
    }
}

/// A site's sum in a period without a receipt and with it. Only the verifying gateway computes it, from the sum that it
/// expects. So applying a claim normally needs no curve arithmetic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PeriodSums {
    pub previous: Commitment,
    pub next: Commitment,
}

impl PeriodSums {
    /// `sum` is the receipt's. Returns `None` if `previous` is invalid.
    pub fn compute(previous: Commitment, sum: CommitmentSum) -> Option<Self> {
        let next = (previous.decompress()? + sum).compress();
        Some(Self { previous, next })
    }

    /// Returns the sum with the receipt, or `None` if a commitment is invalid.
    pub fn add_receipt(&self, previous: Commitment) -> Option<Commitment> {
        if previous == self.previous {
            return Some(self.next);
        }
        let sum = self.next.decompress()? + -self.previous.decompress()?;
        Some((previous.decompress()? + sum).compress())
    }
}
