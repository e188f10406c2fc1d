//! The commands in the log. They are stored for good, so variants may only be appended.

use super::book::{ExcludedSites, ExclusionList};
use super::prices::PriceList;
use crate::{Acknowledgement, Commitment, Header, Interval, Receipt, Sequence, decode};
use nexbridge_log::Storage;
use nexbridge_types::{NodeId, Signed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;

/// The gateway that received an item has verified its signatures. Applying it checks everything else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Command {
    /// Opens period 0.
    Start {
        interval: Interval,
        weight_revision: u64,
    },
    Header(Header),
    /// Receipts of this interval and earlier ones are late from here on.
    Deadline(Interval),
    Items(Vec<Item>),
    /// A replica of the schedule, or any list that release 0.2.0 has accepted.
    Prices(Signed<PriceList>),
    /// Suspends new headers and receipts while the sites return what the log has lost.
    BeginRestoration {
        generation: u32,
    },
    EndRestoration {
        weight_revision: u64,
    },
    /// An operator's list.
    Publication(Signed<PriceList>),
    /// Like `BeginRestoration`, which only release 0.2.0 has proposed. In addition, a record of the lost
    /// intervals goes to the pool only after both of its sites have reported.
    BeginReportedRestoration {
        generation: u32,
    },
    /// Replaces the list of the excluded entry sites.
    Exclusion {
        sites: ExcludedSites,
        entry_sites: BTreeSet<NodeId>,
    },
    /// A rebuild would find the list with this sequence.
    Admission(u64),
    /// Consecutive ones, after an outage.
    Headers(Vec<Header>),
    /// A replica of the schedule that a site has returned after a later publication.
    LostPrices(Signed<PriceList>),
}

/// What reaches the log from a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Item {
    /// With its [`Receipt::sum_commitments`], which only the verifying gateway computes.
    Receipt(Signed<Receipt>, Commitment),
    RestoredReceipt(Signed<Receipt>, Acknowledgement),
    RestoredHeader(Header),
    /// The site has no receipt after this one to return.
    Report(NodeId, Option<Sequence>),
    RestoredExclusionList(ExclusionList),
}

/// Where a receipt is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Location {
    pub log_index: u64,
    pub item_index: usize,
}

pub(super) fn build_corruption_error(subject: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{subject} is corrupt"))
}

impl Command {
    pub fn read(storage: &impl Storage, log_index: u64) -> io::Result<Self> {
        decode(&storage.read_command(log_index)?)
            .ok_or_else(|| build_corruption_error(format_args!("log entry {log_index}")))
    }
}

/// Reads receipts from the log, and decodes a command only once for consecutive ones.
#[derive(Default)]
pub(super) struct ReceiptReader {
    log_index: u64,
    items: Vec<Item>,
}

impl ReceiptReader {
    pub fn read_receipt(
        &mut self,
        storage: &impl Storage,
        location: Location,
    ) -> io::Result<Signed<Receipt>> {
        if self.log_index != location.log_index
            && let Command::Items(items) = Command::read(storage, location.log_index)?
        {
            *self = Self {
                log_index: location.log_index,
                items,
            };
        }
        match self
            .items
            .get(location.item_index)
            .filter(|_| self.log_index == location.log_index)
        {
            Some(Item::Receipt(receipt, _) | Item::RestoredReceipt(receipt, _)) => {
                Ok(receipt.clone())
            }
            _ => Err(build_corruption_error(format_args!(
                "the receipt at {location:?}"
            ))),
        }
    }
}
