//! What a site needs of its newest statement to file the next. It holds no interval's energy, and no key.

use crate::{Amount, ChainStart, Entry, Opening, Sample, Sequence, Statement};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// Identifies the statement.
    pub salt: [u8; 16],
    pub sequence: Sequence,
    pub last_sample: Sample,
    pub position: Amount,
    pub period_total: Option<Opening>,
    pub period_weights_kwh: Option<[u32; 2]>,
    pub chain_start: Option<ChainStart>,
}

impl Checkpoint {
    /// `statement` is that of `entry`.
    pub fn new(entry: &Entry, statement: &Statement) -> Self {
        Self {
            salt: entry.receipt.value.statement.salt,
            sequence: entry.get_sequence(),
            last_sample: statement.last_sample,
            position: statement.position,
            period_total: statement.period_total,
            period_weights_kwh: statement.period_weights_kwh,
            chain_start: statement.chain_start,
        }
    }

    pub fn from_entry(entry: &Entry) -> Option<Self> {
        Some(Self::new(entry, &entry.open_statement()?))
    }

    /// Whether this continues the saved `entry`. A neighbor that forges one cannot open the gateways' sum.
    pub fn is_proven_by(&self, entry: &Entry) -> bool {
        self.salt == entry.receipt.value.statement.salt
            && (self.period_total.zip(entry.acknowledgement.as_ref())).is_some_and(
                |(total, signed)| total.compute_commitment() == signed.value.period_sum,
            )
    }
}
