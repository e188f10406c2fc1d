//! Backups of a site's ledger and settings. Keys and the manifest live outside the data directory.

use crate::{OwnerSettings, history_keys, privacy_seeds, settings};
use anyhow::{Context, Result, ensure};
use nexbridge_fleet::files::replace_file_with_mode;
use nexbridge_ledger::LedgerReader;
use nexbridge_node::lock_data_directory;
use nexbridge_types::NodeId;
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
use std::path::Path;

const LEDGER_FILE_NAME: &str = "ledger-backup.sqlite";

/// Copies what must outlast a change of the key: the history keys, and the seeds of the charge offset.
fn copy_secrets(source_directory: &Path, destination_directory: &Path) -> Result<()> {
    history_keys::copy_history_keys(source_directory, destination_directory)?;
    let seeds_path = source_directory.join(privacy_seeds::FILE_NAME);
    if seeds_path.try_exists()? {
        let content = std::fs::read(seeds_path)?;
        replace_file_with_mode(
            &destination_directory.join(privacy_seeds::FILE_NAME),
            &content,
            0o600,
        )?;
    }
    Ok(())
}

/// Root may restore the directory of a site that runs as another user.
fn transfer_to_directory_owner(data_directory: &Path) -> Result<()> {
    let directory = data_directory.metadata()?;
    for name in [
        history_keys::FILE_NAME,
        privacy_seeds::FILE_NAME,
        settings::FILE_NAME,
    ] {
        let path = data_directory.join(name);
        if path
            .metadata()
            .is_ok_and(|file| file.uid() == 0 && directory.uid() != 0)
        {
            chown(&path, Some(directory.uid()), Some(directory.gid()))?;
        }
    }
    Ok(())
}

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
    let write_files = || {
        nexbridge_ledger::back_up_ledger(data_directory, &backup_directory.join(LEDGER_FILE_NAME))?;
        copy_secrets(data_directory, backup_directory)?;
        settings.store(backup_directory)
    };
    // A partial backup would pass for a whole one, and block the retry.
    write_files().inspect_err(|_| _ = std::fs::remove_dir_all(backup_directory))
}

/// The site must be stopped. When it starts, it fetches the newer receipts from the gateways. Returns
/// the backup's site, because an empty directory shows no other.
pub fn restore_site(backup_directory: &Path, data_directory: &Path) -> Result<NodeId> {
    let ledger_path = backup_directory.join(LEDGER_FILE_NAME);
    ensure!(
        ledger_path.is_file(),
        "{} is not a site backup: it has no {LEDGER_FILE_NAME}",
        backup_directory.display()
    );
    let mut settings = OwnerSettings::load(backup_directory)?;
    let _lock = lock_data_directory(data_directory)?;
    // Only `site resume` ends a drain.
    settings.is_drained |= OwnerSettings::load(data_directory).is_ok_and(|own| own.is_drained);
    nexbridge_ledger::restore_ledger(&ledger_path, data_directory)?;
    copy_secrets(backup_directory, data_directory)?;
    settings.store(data_directory)?;
    transfer_to_directory_owner(data_directory)?;
    Ok(LedgerReader::open(&ledger_path)?.get_identity().site)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restore_keeps_a_later_drain_and_backups_carry_the_privacy_seeds() {
        let [backup, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let fixture_path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../tests/fixtures/release-0.2.0-ledger.sqlite"
        );
        std::fs::copy(fixture_path, backup.path().join(LEDGER_FILE_NAME)).unwrap();
        let mut settings = OwnerSettings::default();
        settings.is_drained = true;
        settings.store(data.path()).unwrap();
        std::fs::write(backup.path().join(privacy_seeds::FILE_NAME), "seeds").unwrap();
        restore_site(backup.path(), data.path()).unwrap();
        assert!(OwnerSettings::load(data.path()).unwrap().is_drained);
        let second_backup = backup.path().join("second");
        back_up_site(data.path(), &second_backup).unwrap();
        assert_eq!(
            std::fs::read(second_backup.join(privacy_seeds::FILE_NAME)).unwrap(),
            b"seeds"
        );

        let seeds_path = data.path().join(privacy_seeds::FILE_NAME);
        std::fs::remove_file(&seeds_path).unwrap();
        std::fs::create_dir(&seeds_path).unwrap();
        let failed_backup = backup.path().join("failed");
        assert!(back_up_site(data.path(), &failed_backup).is_err());
        assert!(!failed_backup.exists());
    }
}
