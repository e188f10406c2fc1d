//! Backups of a site's ledger and settings. Keys and the manifest live outside the data directory.

use crate::{OwnerSettings, history_keys, privacy_seeds, settings};
use anyhow::{Context, Result, ensure};
use nexbridge_fleet::files::{get_parent_directory, replace_file_with_mode};
use nexbridge_ledger::{Identity, LedgerReader};
use nexbridge_node::{LIMITS_FILE_NAME, StateFile, lock_data_directory};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
use std::path::Path;

const LEDGER_FILE_NAME: &str = "ledger-backup.sqlite";
/// The identity of the restored backup, which outlasts a removed ledger.
const ORIGIN_FILE_NAME: &str = "backup-origin.json";
/// A [`RestoredState`].
const RESTORED_STATE_FILE_NAME: &str = "backup-state.json";
/// What a restore installs besides the ledger. The last names the site of the others.
const RESTORED_FILE_NAMES: [&str; 6] = [
    RESTORED_STATE_FILE_NAME,
    LIMITS_FILE_NAME,
    history_keys::FILE_NAME,
    privacy_seeds::FILE_NAME,
    settings::FILE_NAME,
    ORIGIN_FILE_NAME,
];

/// What a restore has taken from its backup. While that is unchanged, the next restore replaces it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RestoredState {
    settings: OwnerSettings,
    latch: Option<Vec<u8>>,
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    Ok(path
        .try_exists()?
        .then(|| std::fs::read(path))
        .transpose()?)
}

fn copy_optional_file(
    name: &str,
    source_directory: &Path,
    destination_directory: &Path,
) -> Result<()> {
    if let Some(content) = read_optional_file(&source_directory.join(name))? {
        replace_file_with_mode(&destination_directory.join(name), &content, 0o600)?;
    }
    Ok(())
}

/// Renames the files of a restored backup to `NAME.site-ID`, unless that backup has `identity`.
pub(crate) fn rename_foreign_files(data_directory: &Path, identity: Identity) -> Result<()> {
    let origin = StateFile::<Identity>::new(data_directory.join(ORIGIN_FILE_NAME)).read_value();
    let Some(origin) = origin.filter(|origin| *origin != identity) else {
        return Ok(());
    };
    log::warn!(
        "the settings in the data directory are from a backup of site {}, and are renamed",
        origin.site
    );
    for name in RESTORED_FILE_NAMES {
        let path = data_directory.join(name);
        if path.try_exists()? {
            std::fs::rename(
                &path,
                data_directory.join(format!("{name}.site-{}", origin.site)),
            )
            .with_context(|| format!("cannot rename {}", path.display()))?;
        }
    }
    Ok(())
}

/// Copies what must outlast a change of the key: the history keys, and the seeds of the charge offset.
fn copy_secrets(source_directory: &Path, destination_directory: &Path) -> Result<()> {
    history_keys::copy_history_keys(source_directory, destination_directory)?;
    copy_optional_file(
        privacy_seeds::FILE_NAME,
        source_directory,
        destination_directory,
    )
}

/// Root may write a file for a site that runs as another user.
pub(crate) fn transfer_to_directory_owner(path: &Path) -> Result<()> {
    let directory = get_parent_directory(path).metadata()?;
    if (path.metadata()).is_ok_and(|file| file.uid() == 0 && directory.uid() != 0) {
        chown(path, Some(directory.uid()), Some(directory.gid()))?;
    }
    Ok(())
}

/// Creates `path` and its missing ancestors for the owner of the first existing one.
fn create_data_directory(path: &Path) -> Result<()> {
    // `mkdir` fails on a missing directory if `path` ends with `/.`.
    let path = path.components().as_path();
    let missing_paths = (path.ancestors())
        .take_while(|ancestor| !ancestor.as_os_str().is_empty() && !ancestor.exists());
    for missing_path in Vec::from_iter(missing_paths).into_iter().rev() {
        (DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(missing_path))
        .with_context(|| format!("cannot create the directory {}", missing_path.display()))?;
        transfer_to_directory_owner(missing_path)?;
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
        copy_optional_file(LIMITS_FILE_NAME, data_directory, backup_directory)?;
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
    let settings = OwnerSettings::load(backup_directory)?;
    // The lock would create it for root.
    create_data_directory(data_directory)?;
    let _lock = lock_data_directory(data_directory)?;
    nexbridge_ledger::restore_ledger(&ledger_path, data_directory)?;
    let identity = LedgerReader::open(&ledger_path)?.get_identity();
    rename_foreign_files(data_directory, identity)?;
    replace_file_with_mode(
        &data_directory.join(ORIGIN_FILE_NAME),
        &serde_json::to_vec(&identity)?,
        0o600,
    )?;
    copy_secrets(backup_directory, data_directory)?;
    restore_limits(settings, backup_directory, data_directory)?;
    for name in RESTORED_FILE_NAMES {
        transfer_to_directory_owner(&data_directory.join(name))?;
    }
    Ok(identity.site)
}

/// Installs the backup's `settings` and latch, except where the directory has its own, which are newer.
fn restore_limits(
    mut settings: OwnerSettings,
    backup_directory: &Path,
    data_directory: &Path,
) -> Result<()> {
    let state_path = data_directory.join(RESTORED_STATE_FILE_NAME);
    let state_file = StateFile::<RestoredState>::new(state_path.clone());
    let mut restored = state_file.read_value().unwrap_or_default();
    let own = OwnerSettings::load(data_directory).unwrap_or_default();
    // Only `site resume` ends a drain.
    let is_drained = settings.is_drained || own.is_drained;
    if [restored.settings, OwnerSettings::default()]
        .map(|settings| settings.to_limits())
        .contains(&own.to_limits())
    {
        restored.settings = settings;
    } else {
        settings = own;
    }
    settings.is_drained = is_drained;
    settings.store(data_directory)?;

    let latch_path = data_directory.join(LIMITS_FILE_NAME);
    if read_optional_file(&latch_path)?.is_none_or(|own| Some(own) == restored.latch) {
        copy_optional_file(LIMITS_FILE_NAME, backup_directory, data_directory)?;
        restored.latch = read_optional_file(&latch_path)?;
    }
    replace_file_with_mode(&state_path, &serde_json::to_vec(&restored)?, 0o600)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIXTURE_PATH: &str = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/fixtures/release-0.2.0-ledger.sqlite"
    );

    #[test]
    fn backup_restores_the_limits_unless_the_directory_has_its_own() {
        let [backup, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::copy(FIXTURE_PATH, backup.path().join(LEDGER_FILE_NAME)).unwrap();
        let mut settings = OwnerSettings::default();
        settings.min_charge_percent = 10.0;
        settings.store(backup.path()).unwrap();
        // A drain stores the default limits, which the owner has not chosen.
        let mut drained = OwnerSettings::default();
        drained.is_drained = true;
        drained.store(data.path()).unwrap();
        for expected_percent in [10.0, 30.0] {
            restore_site(backup.path(), data.path()).unwrap();
            settings = OwnerSettings::load(data.path()).unwrap();
            assert_eq!(settings.min_charge_percent, expected_percent);
            settings.min_charge_percent = 30.0;
            settings.store(data.path()).unwrap();
        }
    }

    #[test]
    fn second_restore_replaces_the_limits_and_the_latch_of_the_first() {
        let [backup, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::copy(FIXTURE_PATH, backup.path().join(LEDGER_FILE_NAME)).unwrap();
        for (min_charge_percent, latch) in [(10.0, "learned"), (30.0, "latched")] {
            let mut settings = OwnerSettings::default();
            settings.min_charge_percent = min_charge_percent;
            settings.store(backup.path()).unwrap();
            std::fs::write(backup.path().join(LIMITS_FILE_NAME), latch).unwrap();
            restore_site(backup.path(), data.path()).unwrap();
            assert_eq!(OwnerSettings::load(data.path()).unwrap(), settings);
            let content = std::fs::read_to_string(data.path().join(LIMITS_FILE_NAME));
            assert_eq!(content.unwrap(), latch);
        }
    }

    #[test]
    fn new_data_directory_belongs_to_the_owner_of_its_parent() {
        let [backup, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::copy(FIXTURE_PATH, backup.path().join(LEDGER_FILE_NAME)).unwrap();
        // Only root can create files for another user.
        if parent.path().metadata().unwrap().uid() == 0 {
            chown(parent.path(), Some(12_345), Some(12_345)).unwrap();
        }
        let data_directory = parent.path().join("site/data");
        restore_site(backup.path(), &data_directory).unwrap();
        let entries = std::fs::read_dir(&data_directory).unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.extend([parent.path().join("site"), data_directory]);
        let expected_uid = parent.path().metadata().unwrap().uid();
        for path in paths {
            assert_eq!(path.metadata().unwrap().uid(), expected_uid, "{path:?}");
        }
    }

    #[test]
    fn restore_creates_a_data_directory_whose_path_ends_with_a_dot() {
        let [backup, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::copy(FIXTURE_PATH, backup.path().join(LEDGER_FILE_NAME)).unwrap();
        restore_site(backup.path(), &parent.path().join("site/data/.")).unwrap();
        LedgerReader::open(&parent.path().join("site/data")).unwrap();
    }

    #[test]
    fn backup_restores_the_latch_unless_the_directory_has_its_own_state() {
        let [backup, data, new_data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        std::fs::copy(FIXTURE_PATH, backup.path().join(LEDGER_FILE_NAME)).unwrap();
        restore_site(backup.path(), data.path()).unwrap();
        std::fs::write(data.path().join(LIMITS_FILE_NAME), "latched").unwrap();
        let second_backup = backup.path().join("second");
        back_up_site(data.path(), &second_backup).unwrap();
        std::fs::write(data.path().join(LIMITS_FILE_NAME), "cleared").unwrap();
        for (directory, expected) in [(data, "cleared"), (new_data, "latched")] {
            restore_site(&second_backup, directory.path()).unwrap();
            let content = std::fs::read_to_string(directory.path().join(LIMITS_FILE_NAME));
            assert_eq!(content.unwrap(), expected);
        }
    }

    #[test]
    fn restore_keeps_a_later_drain_and_backups_carry_the_privacy_seeds() {
        let [backup, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::copy(FIXTURE_PATH, backup.path().join(LEDGER_FILE_NAME)).unwrap();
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
