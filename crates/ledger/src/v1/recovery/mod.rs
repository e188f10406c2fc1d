//! Connects [`nexbridge_migration::ledger::recovery`] to a ledger of the current version.

#[cfg(test)]
mod tests;

use super::build_migration;
use crate::database::Identity;
use crate::error::ErrorKind;
use crate::receipts::OpenedEntry;
use nexbridge_migration::ledger::Summary;
use nexbridge_migration::ledger::recovery::{self, Recovery};
use nexbridge_settlement::{Amount, Price};
use nexbridge_types::{NodeManifest, SecretKey};
use rusqlite::Connection;

pub(crate) fn build_recovery(secret: &SecretKey, manifest: &NodeManifest) -> Recovery {
    let ids = manifest.neighbors.iter().map(|neighbor| neighbor.id);
    let neighbors = ids.filter(|id| !id.is_gateway()).map(|id| id.0).collect();
    Recovery::new(
        secret,
        build_empty_summary(Identity::new(manifest)),
        neighbors,
    )
}

fn build_empty_summary(identity: Identity) -> Summary {
    let (mut summary, schedule) = (Summary::default(), identity.schedule);
    (summary.fleet_id, summary.site) = (identity.fleet_id, identity.site.0);
    (summary.origin_ms, summary.interval_ms) = (schedule.origin.0, schedule.interval_ms);
    summary
}

/// Marks the recovered records in `summary` that the balance of `opening` shows to have been pending.
pub(crate) fn mark_pending_records(
    connection: &Connection,
    summary: &mut Summary,
    opening: &OpenedEntry,
) -> Result<(), ErrorKind> {
    let migration = build_migration(summary, Price(0))
        .filter(|migration| migration.last_sample.time == opening.statement.last_sample.time);
    let Some(migration) = migration else {
        return Ok(());
    };
    let excess_mwh = opening.sum_records().energy_mwh - migration.balance.energy_mwh;
    if excess_mwh % Amount::MWH_PER_WH == 0 {
        recovery::mark_pending_records(connection, summary, excess_mwh / Amount::MWH_PER_WH)?;
    }
    Ok(())
}
