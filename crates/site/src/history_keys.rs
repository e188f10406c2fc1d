//! The roots that open the receipts of every key that a site has had. They sign nothing, and only the
//! owner holds them: beside the key, in the data directory and in backups.

use crate::key_material::store_key_material;
use nexbridge_fleet::files::read_secret_key;
use nexbridge_node::StateFile;
use nexbridge_settlement::StatementRoot;
use nexbridge_types::SecretKey;
use std::collections::BTreeSet;
use std::path::Path;

pub(crate) const FILE_NAME: &str = "history-keys.json";
/// Where an owner who has kept nothing else puts a former key.
const OLD_KEY_EXTENSION: &str = "old.key";

fn read_roots(path: &Path) -> BTreeSet<StatementRoot> {
    StateFile::new(path.to_owned())
        .read_value()
        .unwrap_or_default()
}

/// `is_derivable` is as for [`store_key_material`].
fn add_roots(
    path: &Path,
    roots: &BTreeSet<StatementRoot>,
    is_derivable: bool,
) -> anyhow::Result<()> {
    let stored = read_roots(path);
    if !stored.is_superset(roots) {
        store_key_material(path, &serde_json::to_vec(&(&stored | roots))?, is_derivable)?;
    }
    Ok(())
}

/// Returns the root of `secret` and all stored ones, and stores them in both places.
pub(crate) fn merge_history_keys(
    secret: &SecretKey,
    key_path: &Path,
    data_directory: Option<&Path>,
) -> Vec<StatementRoot> {
    let mut paths = vec![key_path.with_extension(FILE_NAME)];
    paths.extend(data_directory.map(|directory| directory.join(FILE_NAME)));
    let mut roots = BTreeSet::from_iter(paths.iter().flat_map(|path| read_roots(path)));
    roots.insert(StatementRoot::from_secret(secret));
    let old_key_path = key_path.with_extension(OLD_KEY_EXTENSION);
    match old_key_path
        .exists()
        .then(|| read_secret_key(&old_key_path))
    {
        Some(Ok(old_secret)) => _ = roots.insert(StatementRoot::from_secret(&old_secret)),
        Some(Err(error)) => log::warn!("{error:#}"),
        None => {}
    }
    let has_only_current_root = roots.len() == 1;
    for path in &paths {
        if let Err(error) = add_roots(path, &roots, has_only_current_root) {
            log::warn!(
                "cannot store the history keys in {}: {error}",
                path.display()
            );
        }
    }
    Vec::from_iter(roots)
}

/// Adds the roots of a data directory to a backup, or the reverse.
pub(crate) fn copy_history_keys(
    source_directory: &Path,
    destination_directory: &Path,
) -> anyhow::Result<()> {
    add_roots(
        &destination_directory.join(FILE_NAME),
        &read_roots(&source_directory.join(FILE_NAME)),
        false,
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fleet::files::write_secret_key;

    #[test]
    fn key_directory_or_backup_or_old_key_keeps_a_former_root() {
        let [old_secret, new_secret] = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        for kept_item in ["key directory", "backup", "old key", "nothing"] {
            let directories = [(); 5].map(|()| tempfile::tempdir().unwrap());
            let [keys, data, backup, mut new_keys, new_data] =
                directories.each_ref().map(|directory| directory.path());
            merge_history_keys(&old_secret, &keys.join("7.key"), Some(data));
            match kept_item {
                "key directory" => new_keys = keys,
                "backup" => {
                    copy_history_keys(data, backup).unwrap();
                    copy_history_keys(backup, new_data).unwrap();
                }
                "old key" => write_secret_key(&new_keys.join("7.old.key"), &old_secret).unwrap(),
                _ => {}
            }
            let roots = merge_history_keys(&new_secret, &new_keys.join("7.key"), Some(new_data));
            let has_old_root = roots.contains(&StatementRoot::from_secret(&old_secret));
            assert_eq!(has_old_root, kept_item != "nothing", "{kept_item}");
        }
    }

    /// Returns whether a site with a new key and an empty disk has the root of `lost_secret` after a restore.
    fn has_root_after_restore(backup_directory: &Path, lost_secret: &SecretKey) -> bool {
        let [keys, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        copy_history_keys(backup_directory, data.path()).unwrap();
        let (new_secret, key_path) = (SecretKey::from_bytes([9; 32]), keys.path().join("7.key"));
        merge_history_keys(&new_secret, &key_path, Some(data.path()))
            .contains(&StatementRoot::from_secret(lost_secret))
    }

    /// A known issue: a key may be replaced because it was disclosed, so its root must not give the next.
    #[test]
    #[should_panic(expected = "the receipts after the rekey are unreadable")]
    fn backup_from_before_a_rekey_opens_later_receipts() {
        let [keys, data, backup] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let secrets = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        merge_history_keys(&secrets[0], &keys.path().join("7.key"), Some(data.path()));
        copy_history_keys(data.path(), backup.path()).unwrap();
        merge_history_keys(&secrets[1], &keys.path().join("7.key"), Some(data.path()));
        assert!(has_root_after_restore(backup.path(), &secrets[0]));
        assert!(
            has_root_after_restore(backup.path(), &secrets[1]),
            "the receipts after the rekey are unreadable"
        );
    }

    /// A known issue: such an owner cannot be told from an authority that enrolls a key of its own.
    #[test]
    #[should_panic(expected = "the receipts of the lost key are unreadable")]
    fn owner_without_any_secret_opens_earlier_receipts() {
        let [keys, data, empty_backup] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let secret = SecretKey::from_bytes([1; 32]);
        merge_history_keys(&secret, &keys.path().join("7.key"), Some(data.path()));
        assert!(
            has_root_after_restore(empty_backup.path(), &secret),
            "the receipts of the lost key are unreadable"
        );
    }
}
