//! What a site files with the gateways for each clearing. It shows them no amount.

use crate::{
    Commitment, CommitmentSum, FleetId, Interval, SealedPeriodOpening, SealedStatement, Sequence,
};
use nexbridge_types::NodeId;
use nexbridge_types::manifest::MAX_LINK_COUNT;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A site that has missed more intervals files several receipts.
pub const MAX_RECEIPT_INTERVAL_COUNT: u32 = 32;

/// What both ends of a link sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkRecord {
    pub fleet_id: FleetId,
    /// The end with the lower id.
    pub site_a: NodeId,
    pub site_b: NodeId,
    /// The interval whose header started the clearing.
    pub interval: Interval,
    /// Commits to the amount that is due to `site_a`.
    pub commitment: Commitment,
}

impl Signable for LinkRecord {
    const DOMAIN: &'static str = "nexbridge link record v2\0";
}

impl LinkRecord {
    pub fn new(fleet_id: FleetId, site: NodeId, interval: Interval, link: LinkCommitment) -> Self {
        Self {
            fleet_id,
            site_a: site.min(link.peer),
            site_b: site.max(link.peer),
            interval,
            commitment: link.commitment,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCommitment {
    pub peer: NodeId,
    /// As in the [`LinkRecord`], so both ends list the same bytes.
    pub commitment: Commitment,
}

pub type ReceiptHash = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub fleet_id: FleetId,
    pub site: NodeId,
    pub sequence: Sequence,
    /// They lie in one period, and start at the predecessor's `Acknowledgement::next_interval`. The
    /// opening receipt has `0..0`.
    pub intervals: Range<Interval>,
    /// The records of the clearing of the last interval, sorted by peer.
    pub links: Vec<LinkCommitment>,
    /// Commits to the rest of what is due to the site, which is a record with the pool.
    pub residual: Commitment,
    pub statement: SealedStatement,
    /// Whether the site is retiring, and this covers all energy that it has moved. If it keeps running,
    /// its later receipts are final too.
    pub is_final: bool,
    /// Present if the receipt is final or ends a period, unless the site has lost the period's openings.
    pub period_opening: Option<SealedPeriodOpening>,
}

impl Signable for Receipt {
    const DOMAIN: &'static str = "nexbridge receipt v2\0";
}

impl Receipt {
    /// It excludes the signature, so a site can sign the same receipt again with a new key.
    pub fn compute_hash(&self) -> ReceiptHash {
        blake3::hash(&self.to_signed_bytes()).into()
    }

    /// The interval of this receipt's clearing. `None` for the opening receipt.
    pub fn get_last_interval(&self) -> Option<Interval> {
        self.intervals.clone().next_back()
    }

    /// Checks the rules that need neither the log nor arithmetic in the group.
    pub fn is_well_formed(&self) -> bool {
        let has_valid_intervals = if self.sequence == 0 {
            self.intervals == (0..0) && self.links.is_empty()
        } else {
            (1..=MAX_RECEIPT_INTERVAL_COUNT as usize).contains(&self.intervals.len())
        };
        has_valid_intervals
            && !self.site.is_gateway()
            && self.links.len() <= MAX_LINK_COUNT
            && self.links.is_sorted_by(|a, b| a.peer < b.peer)
            && (self.links.iter()).all(|link| link.peer != self.site && !link.peer.is_gateway())
            && self.statement.ciphertext.len() <= SealedStatement::MAX_LENGTH
            && (self.period_opening.as_ref())
                .is_none_or(|sealed| sealed.ciphertext.len() <= SealedPeriodOpening::MAX_LENGTH)
    }

    /// Returns a commitment to everything that is due to the site, or `None` if a term is invalid.
    pub fn sum_commitments(&self) -> Option<CommitmentSum> {
        let mut sum = self.residual.decompress()?;
        for link in &self.links {
            let term = link.commitment.decompress()?;
            sum += if self.site < link.peer { term } else { -term };
        }
        Some(sum)
    }
}
