//! A ledger's entries with their statements decrypted.

use nexbridge_settlement::{
    Adjustment, Amount, Entry, Header, Interval, Opening, Position, Record, Statement,
};

/// The interval of an entry's clearing, or the site's first for its opening receipt. `None` while the
/// opening receipt is pending, because the gateways choose that interval.
pub(crate) fn get_billed_interval(entry: &Entry) -> Option<Interval> {
    let acknowledgement = entry.acknowledgement.as_ref();
    let next_interval = acknowledgement.map(|certified| certified.value.next_interval);
    entry.receipt.value.get_last_interval().or(next_interval)
}

pub struct OpenedEntry {
    pub entry: Entry,
    pub statement: Statement,
    /// The interval in which the records are billed.
    pub interval: Interval,
}

impl OpenedEntry {
    pub(crate) fn new(entry: Entry) -> Option<Self> {
        Some(Self {
            statement: entry.open_statement()?,
            interval: get_billed_interval(&entry)?,
            entry,
        })
    }

    pub fn is_saved(&self) -> bool {
        self.entry.acknowledgement.is_some()
    }

    /// Whether this is the site's first receipt, which covers no interval.
    pub fn is_opening(&self) -> bool {
        self.entry.get_sequence() == 0
    }

    pub fn list_adjustments(&self) -> Vec<Adjustment> {
        self.entry.list_adjustments(&self.statement)
    }

    pub fn list_positions(&self) -> Vec<(Header, Position)> {
        self.entry.list_positions(&self.statement)
    }

    pub fn list_records(&self) -> Vec<Record> {
        self.entry.list_records(&self.statement)
    }

    pub fn sum_records(&self) -> Amount {
        self.list_records().iter().map(|record| record.amount).sum()
    }

    /// Opens `Receipt::sum_commitments`.
    pub(crate) fn sum_openings(&self) -> Opening {
        let receipt = &self.entry.receipt.value;
        let mut sum = self.statement.residual.to_residual_opening();
        for (link, secret) in receipt.links.iter().zip(&self.statement.links) {
            let term = secret.to_link_opening(receipt.site, link.peer);
            sum += if receipt.site < link.peer {
                term
            } else {
                -term
            };
        }
        sum
    }
}
