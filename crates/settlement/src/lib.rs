//! Positions, receipts and their clearing between neighbors, free of I/O. `docs/settlement.md`
//! describes the protocol.

mod acknowledgement;
mod adjustment;
mod amount;
mod certificate;
mod clearing_times;
mod codec;
mod commitment;
pub mod earlier_releases;
mod entry;
pub mod gateway;
mod header;
pub mod merkle;
mod period_opening;
mod reading;
mod receipt;
pub mod rows;
mod schedule;
pub mod site;
mod statement;
pub mod store;
pub mod transport;

pub use acknowledgement::{AcknowledgedReceipt, Acknowledgement};
pub use adjustment::{
    AdjustedInterval, Adjustment, AdjustmentCause, AdjustmentError, AdjustmentMethod,
    AdjustmentPart, AdjustmentRequest, Approval, ApprovalChain, ApprovalId, Correction,
    CorrectionKind, Evidence, History, MAX_REASON_LENGTH, Outage, RegisterEvidence,
};
pub use amount::{Amount, Price};
pub use certificate::{Certified, GatewayKeys};
pub use clearing_times::ClearingTimes;
pub use codec::{decode, encode};
pub use commitment::{BlindingSeed, Commitment, CommitmentSum, Opening};
pub use entry::{Counterparty, Entry, EntryError, Record};
pub use header::{Header, PeriodTotals, Position};
pub use nexbridge_meter::{Limits, MaskedCharge, Registers, Sample};
pub use period_opening::{PeriodOpening, SealedPeriodOpening};
pub use reading::Reading;
pub use receipt::{LinkCommitment, LinkRecord, MAX_RECEIPT_INTERVAL_COUNT, Receipt, ReceiptHash};
pub use schedule::Schedule;
pub use site::SiteSettlement;
pub use statement::{
    ChainStart, RecordSecret, SealedStatement, Statement, StatementKey, StatementRoot,
    merge_weight_ranges,
};

/// The index of a settlement interval, from 0.
pub type Interval = u32;
/// The index of a billing period, from 0.
pub type Period = u32;
/// The index of a receipt among those of its site. The opening receipt has 0.
pub type Sequence = u32;
pub type FleetId = [u8; 16];
