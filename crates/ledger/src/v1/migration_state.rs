//! Whether a ledger's records of release 0.1.0 are those that its opening receipt has taken over.
//!
//! After a lost disk the gateways return the receipt, and the neighbors those records, each at their own pace.

use super::view::build_migration;
use crate::database::LedgerReader;
use crate::error::LedgerError;
use crate::receipts::OpenedEntry;
use crate::selection::Selection;
use nexbridge_settlement::{Amount, Interval, MaskedCharge, Registers};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationState {
    /// The ledger has no such records, and the receipt has taken none over.
    Empty,
    Complete,
    /// The receipt was filed without some of the records. The amount is what they would have changed.
    Omitted(Amount),
    /// The ledger lacks records that the receipt has taken over, or the difference is unknown.
    Incomplete,
}

impl MigrationState {
    pub(crate) fn read(reader: &LedgerReader, opening: &OpenedEntry) -> Result<Self, LedgerError> {
        let (sample, balance) = (opening.statement.last_sample, opening.sum_records());
        // Release 0.1.0 stored no charge level.
        let has_taken_over = balance != Amount::ZERO
            || (sample.charge == MaskedCharge::default()
                && sample.get_values() != Registers::default());
        let first_entries = reader.read_entries(&(opening.interval..=opening.interval))?;
        let first_header =
            (first_entries.iter()).find_map(|opened| Some(opened.entry.headers.first()?.value));
        let tariff = first_header.unwrap_or_default().energy_price;
        let view = reader.read_v1_view(&(Interval::MAX..=Interval::MAX))?;
        let Some(migration) = view.and_then(|view| build_migration(view.get_summary(), tariff))
        else {
            return Ok(if has_taken_over {
                Self::Incomplete
            } else {
                Self::Empty
            });
        };
        let (mut is_recovered, mut is_ambiguous) = (false, false);
        if let Some(peers) = reader.read_recovered_peers()? {
            let history =
                (reader.read_v1_view(&(0..=Interval::MAX))?).expect("the snapshot has not changed");
            if history.lacks_statements() {
                return Ok(Self::Incomplete);
            }
            // The reader may have failed to identify a record that was pending. If it is of an earlier
            // month, the close of that month has omitted it, so the opening balance must keep it.
            let schedule = reader.get_identity().schedule;
            let find_month = |interval| Selection::find_month(schedule, interval);
            let is_earlier_month = (history.get_summary().get_saved_interval()).map(find_month)
                != Some(find_month(opening.interval));
            is_recovered = true;
            is_ambiguous = if is_earlier_month {
                // That close may also have paid a record that both ends have lost since.
                sample.time == migration.last_sample.time
                    || history.may_lack_records(&BTreeSet::new())
            } else {
                history.may_lack_records(&peers)
            };
        }
        if sample.time == migration.last_sample.time
            && balance.energy_mwh == migration.balance.energy_mwh
        {
            return Ok(Self::Complete);
        }
        // Positive if no receipt bills this energy, and negative if the first one bills it a second time.
        let metered = sample.get_values() - migration.last_sample.get_values();
        let is_metered_known = if has_taken_over {
            let billed = (first_entries.iter()).find_map(|opened| opened.statement.metered.first());
            let repeated = Registers::default() - metered;
            is_recovered
                && sample.time <= migration.last_sample.time
                && is_increase(repeated)
                && is_increase(billed.copied().unwrap_or_default() - repeated)
        } else {
            is_increase(metered)
        };
        Ok(match first_header {
            Some(header) if is_metered_known && !is_ambiguous => Self::Omitted(
                migration.balance - balance + header.compute_position(0, metered).amount,
            ),
            _ => Self::Incomplete,
        })
    }
}

fn is_increase(registers: Registers) -> bool {
    registers.discharged_wh >= 0 && registers.charged_wh >= 0
}

/// Returns why the ledger's records of `intervals` do not sum to the site's position, if that is so.
pub fn find_migration_problem(
    reader: &LedgerReader,
    intervals: &RangeInclusive<Interval>,
) -> Result<Option<&'static str>, LedgerError> {
    let opening = reader.read_opening_entry()?;
    let Some(opening) = opening.filter(|opening| *intervals.start() <= opening.interval) else {
        return Ok(None);
    };
    let view = reader.read_v1_view(&(Interval::MAX..=Interval::MAX))?;
    if view.and_then(|view| view.get_summary().get_saved_interval()) >= Some(*intervals.end()) {
        return Ok(None);
    }
    Ok(match MigrationState::read(reader, &opening)? {
        MigrationState::Empty | MigrationState::Complete => None,
        MigrationState::Omitted(_) => Some(
            "the opening receipt was filed without some records of release 0.1.0, whose balance only `ledger sign` states",
        ),
        MigrationState::Incomplete => Some(
            "the records of release 0.1.0 do not end where the opening receipt starts; restore a later backup, or run the site until its neighbors have returned them, which needs the key that it had at the upgrade",
        ),
    })
}
