//! What a site needs of its newest statement to file the next. It holds no key, and no filed energy but the estimates of a current outage.

use crate::earlier_releases::Version3Checkpoint;
use crate::{
    Amount, ApprovalChain, ChainStart, Entry, Opening, Outage, Sample, Sequence, Statement, decode,
};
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
    /// Those after the statement's last interval.
    pub outages: [Outage; 2],
    pub approvals: ApprovalChain,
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
            outages: entry.advance_outages(statement).1,
            approvals: statement.approvals,
        }
    }

    /// A neighbor may still hold one of release 0.3.0.
    pub fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes).or_else(|| {
            let old: Version3Checkpoint = decode(bytes)?;
            Some(Self {
                salt: old.salt,
                sequence: old.sequence,
                last_sample: old.last_sample.into(),
                position: old.position,
                period_total: old.period_total,
                period_weights_kwh: old.period_weights_kwh,
                chain_start: old.chain_start,
                outages: Default::default(),
                approvals: ApprovalChain::default(),
            })
        })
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
