//! The commands in the log. They are stored, so variants may only be appended.

use super::bundle::BundleId;
use super::claim::{Claim, PeriodSums};
use super::exclusion_list::{ExcludedSites, ExclusionList};
use super::prices::PriceList;
use crate::{Acknowledgement, Header, Interval, Sequence, decode, encode};
use nexbridge_log::Storage;
use nexbridge_types::{Level, NodeId, SUPPORTED_LEVELS, Signed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;

/// An entry starts with this byte and its protocol level. One of a release without levels starts with its command,
/// whose tag is lower.
const LEVEL_MARKER: u8 = 0xff;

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
    /// See [`Level::is_test`].
    Test,
}

/// What reaches the log from a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Item {
    Receipt(Claim, PeriodSums),
    RestoredReceipt(Claim, Acknowledgement),
    RestoredHeader(Header),
    /// The site has no receipt after this one to return.
    Report(NodeId, Option<Sequence>),
    RestoredExclusionList(ExclusionList),
}

impl Item {
    pub fn get_claim(&self) -> Option<&Claim> {
        match self {
            Self::Receipt(claim, _) | Self::RestoredReceipt(claim, _) => Some(claim),
            _ => None,
        }
    }

    pub fn get_claim_mut(&mut self) -> Option<&mut Claim> {
        match self {
            Self::Receipt(claim, _) | Self::RestoredReceipt(claim, _) => Some(claim),
            _ => None,
        }
    }
}

pub(super) fn list_item_bundles(items: &[Item]) -> Vec<BundleId> {
    let claims = items.iter().filter_map(Item::get_claim);
    let mut ids = Vec::from_iter(claims.map(|claim| claim.body.bundle));
    ids.dedup();
    ids
}

pub(super) fn build_corruption_error(subject: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{subject} is corrupt"))
}

impl Command {
    pub fn encode_entry(&self, level: Level) -> Vec<u8> {
        encode(&(LEVEL_MARKER, level, self))
    }

    pub fn read(storage: &impl Storage, log_index: u64) -> io::Result<Self> {
        Self::decode_entry(&storage.read_command(log_index)?, log_index)
    }

    /// Returns the bundles that the log entry `bytes` names. Applying an invalid entry reports it.
    pub fn list_bundles(bytes: &[u8]) -> Vec<BundleId> {
        match Self::decode_entry(bytes, 0) {
            Ok(Self::Items(items)) => list_item_bundles(&items),
            _ => Vec::new(),
        }
    }

    /// The error for a later level is not `InvalidData`, after which the gateway would replace its store.
    fn decode_entry(bytes: &[u8], log_index: u64) -> io::Result<Self> {
        let (level, command) = match bytes {
            [LEVEL_MARKER, level, command @ ..] => (Level(*level), command),
            command => (Level::FIRST, command),
        };
        if level > SUPPORTED_LEVELS.highest {
            let message = format!(
                "log entry {log_index} has protocol level {level}, but this release supports only up to level {}; install a newer release",
                SUPPORTED_LEVELS.highest
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        decode(command).ok_or_else(|| build_corruption_error(format_args!("log entry {log_index}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_of_a_later_level_is_unsupported_and_not_corrupt() {
        let command = Command::Deadline(7);
        for bytes in [encode(&command), command.encode_entry(Level::FIRST)] {
            assert_eq!(Command::decode_entry(&bytes, 1).unwrap(), command);
        }
        let later_entry = command.encode_entry(Level(SUPPORTED_LEVELS.highest.0 + 1));
        let error = Command::decode_entry(&later_entry, 1).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::Unsupported);
    }
}
