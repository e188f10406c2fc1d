//! The gateways' final word on a receipt.

use crate::{
    Certified, Commitment, FleetId, Header, Interval, Period, Receipt, ReceiptHash, Sequence,
};
use nexbridge_types::signed::Signable;
use nexbridge_types::{NodeId, Signed};
use serde::{Deserialize, Serialize};

/// The gateways sign it once every counterparty of the receipt is decided. Its records are then saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub fleet_id: FleetId,
    pub site: NodeId,
    pub sequence: Sequence,
    pub receipt_hash: ReceiptHash,
    /// Bit `i` is set if the counterparty of `Receipt::links[i]` is its peer. Otherwise it is the pool.
    pub matched_links: u64,
    /// The period that the receipt's records are billed in. For an opening receipt, that of `next_interval`.
    pub period: Period,
    /// The sum of `Receipt::sum_commitments` over the site's receipts of `period`, up to this one.
    pub period_sum: Commitment,
    /// Where the site's next receipt starts. After the opening receipt, it is the first interval in
    /// which the site had a weight, or the current one if it had none. After a rebuild of the log, a site that
    /// had joined before it starts with the period of its enrollment.
    pub next_interval: Interval,
    /// The site's weight in the period of `next_interval`.
    pub next_weight_kwh: u32,
}

impl Signable for Acknowledgement {
    const DOMAIN: &'static str = "nexbridge acknowledgement v2\0";
}

impl Acknowledgement {
    pub fn is_matched(&self, link_index: usize) -> bool {
        self.matched_links >> link_index & 1 == 1
    }
}

/// Everything public about one saved receipt. Either side restores the other from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcknowledgedReceipt {
    pub receipt: Signed<Receipt>,
    /// One per interval of the receipt.
    pub headers: Vec<Certified<Header>>,
    pub acknowledgement: Certified<Acknowledgement>,
}
