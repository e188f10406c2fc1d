//! Which recovered records were still pending at the upgrade.
//!
//! No neighbor knows whether the owner had saved a link's newest record. The opening balance does,
//! because it includes every pending one.

use crate::ledger::{SavedRecord, SignedRecord, Summary, TableError};
use rusqlite::Connection;

/// Bounds the search, which tries every subset of the links.
const MAX_LINK_COUNT: usize = 16;

/// Returns up to two records, the newest first.
fn read_newest_records(
    connection: &Connection,
    peer: u32,
) -> Result<Vec<SignedRecord>, TableError> {
    let query = "SELECT bytes FROM entries WHERE subject = ? ORDER BY interval DESC LIMIT 2";
    let mut query = connection.prepare(query)?;
    let mut records = Vec::new();
    for bytes in query.query_map([peer], |row| row.get::<_, Vec<u8>>(0))? {
        let saved: SavedRecord = borsh::from_slice(&bytes?)
            .map_err(|_| TableError::Corrupt(format!("a record with site {peer} is malformed")))?;
        records.push(saved.signed);
    }
    Ok(records)
}

/// Marks the links' newest records as pending in `summary`, if exactly one subset of them sums to
/// `excess_wh`, by which the opening balance exceeds that of `summary`. The tables do not change.
pub fn mark_pending_records(
    connection: &Connection,
    summary: &mut Summary,
    excess_wh: i64,
) -> Result<(), TableError> {
    if excess_wh == 0 || summary.links.len() > MAX_LINK_COUNT {
        return Ok(());
    }
    let mut links = Vec::new();
    for &peer in summary.links.keys() {
        let records = read_newest_records(connection, peer)?;
        let newest = records
            .first()
            .filter(|signed| signed.record.energy_wh != 0);
        links.extend(newest.map(|newest| (*newest, records.get(1).map(|signed| signed.record))));
    }
    let iterate_subset = |mask: u32| {
        (links.iter().enumerate())
            .filter_map(move |(index, link)| (mask >> index & 1 == 1).then_some(link))
    };
    let masks = Vec::from_iter((1..1 << links.len()).filter(|mask| {
        let amounts_wh =
            iterate_subset(*mask).map(|(newest, _)| newest.record.get_receivable_wh(summary.site));
        amounts_wh.sum::<i64>() == excess_wh
    }));
    if let [mask] = masks[..] {
        iterate_subset(mask)
            .for_each(|(newest, previous)| summary.mark_pending(*newest, *previous));
    }
    Ok(())
}
