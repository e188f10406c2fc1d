//! One receipt as its site stores it, and the records and positions that it holds.

use crate::adjustment::OutageEnd;
use crate::{
    AcknowledgedReceipt, Acknowledgement, Adjustment, AdjustmentRequest, Amount, Certified, Header,
    LinkRecord, Opening, Outage, Position, Receipt, Sequence, Statement, StatementKey,
};
use ed25519_dalek::Signature;
use nexbridge_types::{NodeId, Signed};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub receipt: Signed<Receipt>,
    /// One per interval of the receipt.
    pub headers: Vec<Certified<Header>>,
    /// `None` while the entry is pending.
    pub acknowledgement: Option<Certified<Acknowledgement>>,
    /// Opens `receipt.statement`, and no later one.
    pub statement_key: StatementKey,
    /// The peers' signatures of the link records, in the order of `receipt.links`. Empty in an entry
    /// that the gateways returned, for which the acknowledgement is the evidence.
    pub peer_signatures: Vec<Signature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Counterparty {
    Site(NodeId),
    Pool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// The other end of the link, or `None` for the residual.
    pub peer: Option<NodeId>,
    /// In a pending entry, the expected one.
    pub counterparty: Counterparty,
    /// Due to the entry's site.
    pub amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EntryError {
    #[error("the receipt is malformed")]
    MalformedReceipt,
    #[error("the statement cannot be decrypted")]
    UnreadableStatement,
    #[error("the headers or readings are not those of the receipt's intervals")]
    WrongIntervals,
    #[error("the acknowledgement is that of another receipt")]
    WrongAcknowledgement,
    #[error("the statement's amounts do not open the receipt's commitments")]
    WrongCommitment,
    #[error("an adjustment is malformed")]
    MalformedAdjustment,
    #[error("the records do not sum to the position")]
    UnbalancedRecords,
}

impl Entry {
    pub fn from_acknowledged(saved: AcknowledgedReceipt, statement_key: StatementKey) -> Self {
        Self {
            receipt: saved.receipt,
            headers: saved.headers,
            acknowledgement: Some(saved.acknowledgement),
            statement_key,
            peer_signatures: Vec::new(),
        }
    }

    /// Returns `None` while the entry is pending.
    pub fn to_acknowledged(&self) -> Option<AcknowledgedReceipt> {
        Some(AcknowledgedReceipt {
            acknowledgement: self.acknowledgement.clone()?,
            receipt: self.receipt.clone(),
            headers: self.headers.clone(),
        })
    }

    pub fn get_sequence(&self) -> Sequence {
        self.receipt.value.sequence
    }

    pub fn open_statement(&self) -> Option<Statement> {
        self.receipt.value.statement.open(&self.statement_key)
    }

    /// Returns the link records, then the residual. `statement` is this entry's.
    pub fn list_records(&self, statement: &Statement) -> Vec<Record> {
        let links = self.receipt.value.links.iter().zip(&statement.links);
        let link_records = links.enumerate().map(|(index, (link, secret))| {
            let is_matched = (self.acknowledgement.as_ref())
                .is_none_or(|acknowledgement| acknowledgement.value.is_matched(index));
            Record {
                peer: Some(link.peer),
                counterparty: if is_matched {
                    Counterparty::Site(link.peer)
                } else {
                    Counterparty::Pool
                },
                amount: secret.amount,
            }
        });
        let residual = Record {
            peer: None,
            counterparty: Counterparty::Pool,
            amount: statement.residual.amount,
        };
        link_records.chain([residual]).collect()
    }

    /// Returns one position per header. `statement` is this entry's.
    pub fn list_positions(&self, statement: &Statement) -> Vec<(Header, Position)> {
        let compute_position = |(header, metered): (&Certified<Header>, _)| {
            let position = header.value.compute_position(statement.weight_kwh, metered);
            (header.value, position)
        };
        let metered = statement.metered.iter().copied();
        (self.headers.iter().zip(metered).map(compute_position)).collect()
    }

    /// Returns the outages that end in this entry, and those after it. `statement` is this entry's.
    pub(crate) fn advance_outages(&self, statement: &Statement) -> (Vec<OutageEnd>, [Outage; 2]) {
        statement.advance_outages(self.headers.iter().map(|header| &header.value))
    }

    /// The residual includes them. `statement` is this entry's.
    pub fn list_adjustments(&self, statement: &Statement) -> Vec<Adjustment> {
        statement.list_adjustments(self.headers.iter().map(|header| &header.value))
    }

    fn has_valid_adjustments(&self, statement: &Statement) -> bool {
        let receipt = &self.receipt.value;
        let mut registers = statement.evidence.iter().flat_map(|found| found.registers);
        let is_valid_request = |request: &AdjustmentRequest| {
            request.is_well_formed()
                && (request.fleet_id, request.site) == (receipt.fleet_id, receipt.site)
                && request.sequence < receipt.sequence
                && request.intervals.end <= receipt.intervals.start
                && request.compute_id() == statement.approvals.newest_id
        };
        [0, self.headers.len()].contains(&statement.evidence.len())
            && registers.all(|found| found.correction.energy_wh.unsigned_abs() < 1 << 40)
            && (statement.outages.iter()).all(|found| found.value_picos.unsigned_abs() < 1 << 80)
            && (statement.approval.iter()).all(|signed| is_valid_request(&signed.value.request))
    }

    /// Returns each link record with the peer's signature, if the entry has them.
    pub fn list_signed_link_records(&self) -> Vec<(NodeId, Signed<LinkRecord>)> {
        let receipt = &self.receipt.value;
        let interval = receipt.get_last_interval().unwrap_or_default();
        (receipt.links.iter().zip(&self.peer_signatures))
            .map(|(link, &signature)| {
                let value = LinkRecord::new(receipt.fleet_id, receipt.site, interval, *link);
                (link.peer, Signed { value, signature })
            })
            .collect()
    }

    /// Checks everything but signatures and the relation to other entries, and returns the statement.
    pub fn verify_contents(&self) -> Result<Statement, EntryError> {
        let receipt = &self.receipt.value;
        if !receipt.is_well_formed() {
            return Err(EntryError::MalformedReceipt);
        }
        let statement = (self.open_statement()).ok_or(EntryError::UnreadableStatement)?;
        let header_intervals = self.headers.iter().map(|header| header.value.interval);
        if !header_intervals.eq(receipt.intervals.clone())
            || statement.metered.len() != self.headers.len()
        {
            return Err(EntryError::WrongIntervals);
        }
        if !self.has_valid_adjustments(&statement) {
            return Err(EntryError::MalformedAdjustment);
        }
        if let Some(acknowledgement) = &self.acknowledgement
            && acknowledgement.value.receipt_hash != receipt.compute_hash()
        {
            return Err(EntryError::WrongAcknowledgement);
        }
        let link_openings = (receipt.links.iter().zip(&statement.links))
            .map(|(link, secret)| secret.to_link_opening(receipt.site, link.peer));
        let openings = link_openings.chain([statement.residual.to_residual_opening()]);
        let commitments = receipt.links.iter().map(|link| link.commitment);
        if statement.links.len() != receipt.links.len()
            || !(openings.map(|opening: Opening| opening.compute_commitment()))
                .eq(commitments.chain([receipt.residual]))
        {
            return Err(EntryError::WrongCommitment);
        }
        let records = self.list_records(&statement);
        let positions = self.list_positions(&statement);
        let recorded: Amount = records.iter().map(|record| record.amount).sum();
        let adjustments = self.list_adjustments(&statement).into_iter();
        let due: Amount = (positions.iter().map(|(_, position)| position.amount))
            .chain(adjustments.map(|adjustment| adjustment.amount))
            .sum();
        if receipt.sequence > 0 && recorded != due {
            return Err(EntryError::UnbalancedRecords);
        }
        Ok(statement)
    }
}
