//! Backups of a site's ledger and settings. Keys and the manifest live outside the data directory.

use crate::OwnerSettings;
use anyhow::{Context, Result, ensure};
use nexbridge_ledger::LedgerReader;
use nexbridge_node::lock_data_directory;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

const LEDGER_FILE_NAME: &str = "ledger-backup.sqlite";

/// Creates `backup_directory`. The site may be running.
pub fn back_up_site(data_directory: &Path, backup_directory: &Path) -> Result<()> {
    ensure!(
        data_directory.is_dir(),
        "the data directory {} does not exist",
        data_directory.display()
    );
    // Without a readable ledger, no empty backup may be left behind.
    LedgerReader::open(data_directory)?;
    let settings = OwnerSettings::load(data_directory)?;
    (DirBuilder::new().mode(0o700).create(backup_directory)).with_context(|| {
        format!(
            "cannot create the backup directory {}",
            backup_directory.display()
        )
    })?;
    nexbridge_ledger::back_up_ledger(data_directory, &backup_directory.join(LEDGER_FILE_NAME))?;
    settings.store(backup_directory)
}

/// The site must be stopped. When it starts, it fetches the newer receipts from the gateways.
pub fn restore_site(backup_directory: &Path, data_directory: &Path) -> Result<()> {
    let ledger_path = backup_directory.join(LEDGER_FILE_NAME);
    ensure!(
        ledger_path.is_file(),
        "{} is not a site backup: it has no {LEDGER_FILE_NAME}",
        backup_directory.display()
    );
    let settings = OwnerSettings::load(backup_directory)?;
    let _lock = lock_data_directory(data_directory)?;
    nexbridge_ledger::restore_ledger(&ledger_path, data_directory)?;
    settings.store(data_directory)
}
