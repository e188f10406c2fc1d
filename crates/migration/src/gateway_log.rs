//! The gateways' log and rows of releases 0.2.0 and 0.3.0, whose entries contained the receipts.

use nexbridge_types::{Level, NodeId, Signed};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const LEVEL_MARKER: u8 = 0xff;
const ITEMS_TAG: u8 = 3;

const PROGRESS_TABLE: u8 = 0;
const HEADERS_TABLE: u8 = 1;
const FLEET_ID_TABLE: u8 = 12;
const IS_LOG_CONFIRMED_TABLE: u8 = 13;
const APPLIED_POSITION_TABLE: u8 = 30;
/// The tables that do not follow from the log, and whose rows stay as they are: the signatures on headers and on
/// acknowledgements, the fleet's id, and whether the log is confirmed.
pub const LOCAL_TABLES: Range<u8> = 10..14;
/// The tables whose first row [`convert_row`] takes.
pub const CONVERTED_TABLES: [u8; 2] = [PROGRESS_TABLE, HEADERS_TABLE];

type Hash = [u8; 32];

/// Only the lengths of these types matter, so they are tuples.
type Receipt<'a> = (
    ([u8; 16], NodeId, u32, Range<u32>),
    (Vec<(NodeId, Hash)>, Hash),
    ([u8; 16], &'a [u8]),
    bool,
    Option<(Hash, &'a [u8])>,
);
type Acknowledgement = ([u8; 16], NodeId, u32, Hash, u64, u32, Hash, u32, u32);
type ExclusionList = (
    u64,
    BTreeMap<NodeId, BTreeSet<NodeId>>,
    BTreeSet<NodeId>,
    Option<u32>,
    u64,
);

/// Its parts are encoded.
#[derive(Clone, Copy, Debug)]
pub enum Item<'a> {
    Receipt {
        receipt: &'a [u8],
        sum: Hash,
    },
    RestoredReceipt {
        receipt: &'a [u8],
        acknowledgement: &'a [u8],
    },
    /// Its encoding has not changed.
    Other(&'a [u8]),
}

#[derive(Debug)]
pub enum Entry<'a> {
    Items(Level, Vec<Item<'a>>),
    /// Its encoding has not changed.
    Other,
}

/// Removes a `T` from the start of `bytes`, and returns it with its encoding.
fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<(T, &'a [u8])> {
    let (value, remainder) = postcard::take_from_bytes(bytes).ok()?;
    let encoding = &bytes[..bytes.len() - remainder.len()];
    *bytes = remainder;
    Some((value, encoding))
}

/// `Header` is the current type, which decodes the headers of every release.
fn take_item<'a, Header: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<Item<'a>> {
    let start = *bytes;
    match take_value::<u8>(bytes)?.0 {
        0 => {
            let (_, receipt) = take_value::<Signed<Receipt>>(bytes)?;
            let (sum, _) = take_value(bytes)?;
            return Some(Item::Receipt { receipt, sum });
        }
        1 => {
            let (_, receipt) = take_value::<Signed<Receipt>>(bytes)?;
            let (_, acknowledgement) = take_value::<Acknowledgement>(bytes)?;
            return Some(Item::RestoredReceipt {
                receipt,
                acknowledgement,
            });
        }
        2 => _ = take_value::<Header>(bytes)?,
        3 => _ = take_value::<(NodeId, Option<u32>)>(bytes)?,
        4 => _ = take_value::<ExclusionList>(bytes)?,
        _ => return None,
    }
    Some(Item::Other(&start[..start.len() - bytes.len()]))
}

/// Returns `None` if `bytes` has invalid items. `Header` is the current type, which decodes those of every release.
pub fn parse_entry<'a, Header: Deserialize<'a>>(bytes: &'a [u8]) -> Option<Entry<'a>> {
    let (level, command) = match bytes {
        [LEVEL_MARKER, level, command @ ..] => (Level(*level), command),
        command => (Level::FIRST, command),
    };
    let Some(mut remainder) = command.strip_prefix(&[ITEMS_TAG]) else {
        return Some(Entry::Other);
    };
    let (item_count, _) = take_value::<usize>(&mut remainder)?;
    let items = (0..item_count).map(|_| take_item::<Header>(&mut remainder));
    let items = items.collect::<Option<_>>()?;
    remainder.is_empty().then_some(Entry::Items(level, items))
}

/// Returns the keys and values of the local rows that follow from the first row of one of the [`CONVERTED_TABLES`].
/// Release 0.2.0 has stored neither the fleet's id nor the confirmation, and the rows of a later one replace these.
pub fn convert_row(table: u8, mut value: &[u8]) -> Option<Vec<(Vec<u8>, Vec<u8>)>> {
    let build_row = |table, value: &[u8]| ([&[table][..], &[0; 8]].concat(), value.to_vec());
    Some(match table {
        PROGRESS_TABLE => vec![
            build_row(IS_LOG_CONFIRMED_TABLE, &[1]),
            build_row(
                APPLIED_POSITION_TABLE,
                take_value::<(u64, u64)>(&mut value)?.1,
            ),
        ],
        _ => vec![build_row(FLEET_ID_TABLE, value.get(..16)?)],
    })
}
