//! Builds the reply to a site's request from the applied state.

use super::book::Book;
use super::certificates::Certifier;
use super::store::{Chain, ReceiptRow, Store, Unavailable};
use super::tables::{HEADERS, UNRETURNED_SEQUENCES};
use crate::transport::message::{MAX_BODY_LENGTH, MAX_HEADER_BATCH_COUNT, Reply};
use crate::{AcknowledgedReceipt, Certified, Header, Interval, ReceiptHash, Sequence, encode};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;

/// Bounds the work for one `Request::History`.
const MAX_HISTORY_LOOKUP_COUNT: usize = 1_024;
/// The tag of a reply and the length of its list.
const MAX_REPLY_PREFIX_LENGTH: usize = 3;

/// A request without the content that goes into the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Query {
    Headers {
        first_interval: Interval,
    },
    Receipt {
        site: NodeId,
        sequence: Sequence,
        receipt_hash: ReceiptHash,
    },
    Acknowledgement {
        site: NodeId,
    },
    History {
        site: NodeId,
        gaps: Vec<Range<Sequence>>,
        max_count: u8,
    },
    /// The site has no receipt after `last_sequence` to return.
    Report {
        site: NodeId,
        last_sequence: Option<Sequence>,
    },
    /// The site has just returned this receipt.
    Restore {
        site: NodeId,
        sequence: Sequence,
    },
    /// Another site has just returned this receipt.
    Replica {
        site: NodeId,
        sequence: Sequence,
    },
}

impl Query {
    /// The site whose next decision may answer the query.
    pub fn get_site(&self) -> Option<NodeId> {
        match *self {
            Self::Headers { .. } => None,
            Self::Receipt { site, .. }
            | Self::Acknowledgement { site, .. }
            | Self::History { site, .. }
            | Self::Report { site, .. }
            | Self::Restore { site, .. }
            | Self::Replica { site, .. } => Some(site),
        }
    }
}

/// What a reply depends on besides the store.
pub(super) struct Situation<'a> {
    pub book: &'a Book,
    pub newest_header: Option<&'a Certified<Header>>,
    /// Whether the applied state is recent enough to report that something does not exist.
    pub is_current: bool,
    /// Whether the queried receipt is on its way into the log.
    pub is_pending: bool,
}

/// Returns `None` if the reply has to wait for the log.
pub(super) fn build_reply(
    certifier: &mut Certifier<impl Store>,
    situation: &Situation,
    query: &Query,
) -> io::Result<Option<Reply>> {
    let store = certifier.store;
    let state = store.get_state();
    match *query {
        Query::Headers { first_interval } => {
            let mut headers = Vec::from_iter(situation.newest_header.cloned());
            let batch = HEADERS.scan(
                store,
                [first_interval, 0]..=[u32::MAX; 2],
                MAX_HEADER_BATCH_COUNT,
            )?;
            for header in batch.into_iter().filter(|header| {
                situation
                    .newest_header
                    .is_some_and(|newest| header.interval <= newest.value.interval)
            }) {
                headers.push(certifier.certify_header(header)?);
            }
            Ok((headers.len() > 1 || situation.is_current).then_some(Reply::Headers(headers)))
        }
        Query::Receipt {
            site,
            sequence,
            receipt_hash,
        } => match state.find_last_receipt(site) {
            Some(row) if row.is_decided() && row.acknowledgement.receipt_hash == receipt_hash => {
                Ok(Some(Reply::Accepted(certifier.certify_receipt(&row)?)))
            }
            Some(row) if row.acknowledgement.sequence >= sequence => {
                build_receipt_reply(certifier, &row, situation.is_current)
            }
            _ if situation.book.lacks_report(store, site)? => Ok(Some(Reply::ReportRequired)),
            row if situation.is_current
                && sequence > row.map_or(0, |row| row.acknowledgement.sequence + 1) =>
            {
                Ok(Some(Reply::SavedReceiptRequired(sequence - 1)))
            }
            _ => Ok((!situation.is_pending).then_some(Reply::Missing)),
        },
        Query::Acknowledgement { site } => match state.find_last_receipt(site) {
            Some(row) if row.is_decided() => {
                build_receipt_reply(certifier, &row, situation.is_current)
            }
            // Its decision needs a log that commits, for which the site's power must not wait.
            Some(row) => {
                let earlier = 0..row.acknowledgement.sequence;
                let receipt = read_history(certifier, site, &[earlier], 1)?.pop();
                Ok(receipt
                    .filter(|_| !situation.is_current)
                    .map(|receipt| Reply::Acknowledged {
                        receipt: Box::new(receipt),
                        is_newest: false,
                    }))
            }
            None => Ok(situation.is_current.then_some(Reply::Missing)),
        },
        Query::History {
            site,
            ref gaps,
            max_count,
        } => {
            let receipts = read_history(certifier, site, gaps, max_count)?;
            Ok((situation.is_current || !receipts.is_empty()).then_some(Reply::History(receipts)))
        }
        Query::Report {
            site,
            last_sequence,
        } => {
            if situation.book.is_new_report(store, site, last_sequence)? {
                return Ok(None);
            }
            let next = match last_sequence {
                Some(sequence) if !state.is_decided(site, sequence) => Some(sequence),
                _ => find_unreturned_sequence(store, site, last_sequence)?,
            };
            Ok(Some(Reply::NextRestore(next)))
        }
        Query::Replica { site, sequence } => Ok(state
            .is_decided(site, sequence)
            .then_some(Reply::ReplicaAccepted)),
        Query::Restore { site, sequence } => {
            if !state.is_decided(site, sequence) {
                return Ok(None);
            }
            Ok(Some(Reply::NextRestore(find_unreturned_sequence(
                store,
                site,
                Some(sequence),
            )?)))
        }
    }
}

/// A missing receipt after `max_sequence` is one that the site has skipped.
fn find_unreturned_sequence(
    store: &impl Store,
    site: NodeId,
    max_sequence: Option<Sequence>,
) -> io::Result<Option<Sequence>> {
    let unreturned = UNRETURNED_SEQUENCES.get(store, [site.0, 0])?.flatten();
    let missing = (store.get_state().find_chain(site)).and_then(Chain::find_missing_sequence);
    Ok(unreturned.or(missing.filter(|_| missing <= max_sequence)))
}

fn build_receipt_reply(
    certifier: &mut Certifier<impl Store>,
    row: &ReceiptRow,
    is_newest: bool,
) -> io::Result<Option<Reply>> {
    let receipt = read_acknowledged_receipt(certifier, Some(*row))?;
    Ok(receipt.map(|receipt| Reply::Acknowledged {
        receipt: Box::new(receipt),
        is_newest,
    }))
}

/// Returns the newest receipts of `site` in `gaps` that the log has: at most `max_count`, and no more
/// than a reply holds. If the newest are unavailable, it returns older ones.
fn read_history(
    certifier: &mut Certifier<impl Store>,
    site: NodeId,
    gaps: &[Range<Sequence>],
    max_count: u8,
) -> io::Result<Vec<AcknowledgedReceipt>> {
    let mut receipts = Vec::new();
    let mut length = MAX_REPLY_PREFIX_LENGTH;
    let mut gaps = gaps.iter().filter(|gap| !gap.is_empty()).cloned();
    let mut gap = 0..0;
    // The consecutive unavailable receipts. The step doubles with each, because a segment may have thousands of one site.
    let mut unavailable_count = 0;
    for _ in 0..MAX_HISTORY_LOOKUP_COUNT {
        let mut step = 2_u32.saturating_pow(unavailable_count);
        if gap.is_empty() {
            let Some(next_gap) = gaps.next() else { break };
            (gap, step) = (next_gap, 1);
        }
        gap.end = gap.end.saturating_sub(step).max(gap.start);
        let row = certifier.store.read_decided_receipt(site, gap.end);
        let receipt = match Unavailable::catch(
            row.and_then(|row| read_acknowledged_receipt(certifier, row)),
        )? {
            Some(Some(receipt)) => receipt,
            Some(None) => continue,
            None if receipts.is_empty() => {
                unavailable_count += 1;
                continue;
            }
            None => break,
        };
        unavailable_count = 0;
        length += encode(&receipt).len();
        if length > MAX_BODY_LENGTH {
            break;
        }
        receipts.push(receipt);
        if receipts.len() >= max_count.into() {
            break;
        }
    }
    // An empty reply would say that the log lacks the receipts.
    if unavailable_count > 0 {
        return Err(Unavailable.into());
    }
    Ok(receipts)
}

/// Returns `None` while the receipt is absent or undecided, or one of its headers has yet to be restored.
pub(super) fn read_acknowledged_receipt(
    certifier: &mut Certifier<impl Store>,
    row: Option<ReceiptRow>,
) -> io::Result<Option<AcknowledgedReceipt>> {
    let Some(row) = row.filter(ReceiptRow::is_decided) else {
        return Ok(None);
    };
    let receipt = certifier.store.read_body(&row)?;
    let mut headers = Vec::new();
    for interval in receipt.value.intervals.clone() {
        let Some(header) = HEADERS.get(certifier.store, [interval, 0])? else {
            return Ok(None);
        };
        headers.push(certifier.certify_header(header)?);
    }
    Ok(Some(AcknowledgedReceipt {
        receipt,
        headers,
        acknowledgement: certifier.certify_receipt(&row)?,
    }))
}
