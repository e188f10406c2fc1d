//! Opens the history's file for writing, and migrates that of an earlier release.

use super::schema::SCHEMA;
use super::{digests, refill};
use rusqlite::Connection;
use std::path::Path;

/// They follow `SCHEMA`. A file's `user_version` counts those that it has; release 0.2.0 has the first, and 0.3.0 two.
fn list_migrations() -> [String; 5] {
    [
        "ALTER TABLE power ADD COLUMN min_age_ms INTEGER; ALTER TABLE power ADD COLUMN max_age_ms INTEGER;".into(),
        "ALTER TABLE power ADD COLUMN is_command_known INTEGER;".into(),
        "ALTER TABLE power ADD COLUMN ratio_mean_site_count INTEGER; ALTER TABLE power ADD COLUMN is_curve_from_ratio INTEGER; ALTER TABLE power ADD COLUMN pending_site_count INTEGER;".into(),
        ["schedule_w", "recovery_w", "offset_w", "override_w", "stored_wh"]
            .map(|name| format!("ALTER TABLE power ADD COLUMN {name} INTEGER;"))
            .concat(),
        digests::build_migration(),
    ]
}

pub(super) fn open_database(path: &Path) -> rusqlite::Result<Connection> {
    let mut connection = Connection::open(path)?;
    digests::register_hash_function(&connection)?;
    connection.execute_batch(SCHEMA)?;
    let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let migrations = list_migrations();
    if (version as usize) < migrations.len() {
        let transaction = connection.transaction()?;
        transaction.execute_batch(&migrations[version as usize..].concat())?;
        transaction.pragma_update(None, "user_version", migrations.len() as u32)?;
        if version == 0 {
            refill::record_gaps(&transaction)?;
        }
        transaction.commit()?;
    }
    digests::create_triggers(&connection)?;
    Ok(connection)
}
