//! Creates a fleet directory all at once, so that `fleet init` can be repeated after a failure.

use crate::FleetDirectory;
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::io;
use std::path::Path;

const STAGING_DIRECTORY_NAME: &str = ".init";

/// Lets `write_files` fill a directory inside `directory`, and then moves its entries up. After an
/// error none of them remains. Refuses a directory that already contains a fleet.
pub(crate) fn create_staged_fleet(
    directory: &FleetDirectory,
    write_files: impl FnOnce(&FleetDirectory) -> Result<()>,
) -> Result<()> {
    let root = &directory.root;
    directory.check_has_no_fleet()?;
    directory.create_subdirectories(&[""])?;
    let lock = File::open(root)?;
    lock.try_lock()
        .with_context(|| format!("another `fleet init` is writing to {}", root.display()))?;
    let staging = FleetDirectory::new(root.join(STAGING_DIRECTORY_NAME));
    if staging.root.exists() {
        fs::remove_dir_all(&staging.root)
            .with_context(|| format!("cannot remove {}", staging.root.display()))?;
    }
    let outcome = write_files(&staging).and_then(|()| {
        synchronize_file_system(&lock)?;
        move_entries(&staging.root, root)?;
        Ok(lock.sync_all()?)
    });
    // The next run removes what this cannot.
    let _ = fs::remove_dir_all(&staging.root);
    outcome
}

/// One call makes thousands of new files durable sooner than one `fsync` for each.
fn synchronize_file_system(directory: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::syncfs(directory)?;
    #[cfg(not(target_os = "linux"))]
    rustix::fs::sync();
    directory.sync_all()
}

fn move_entries(source: &Path, destination: &Path) -> Result<()> {
    let names =
        (source.read_dir()?.map(|entry| Ok(entry?.file_name()))).collect::<io::Result<Vec<_>>>()?;
    for path in names.iter().map(|name| destination.join(name)) {
        let is_empty_directory = path
            .read_dir()
            .is_ok_and(|mut entries| entries.next().is_none());
        ensure!(
            is_empty_directory || path.symlink_metadata().is_err(),
            "{} exists; choose a directory without a fleet",
            path.display()
        );
    }
    for (index, name) in names.iter().enumerate() {
        if let Err(error) = fs::rename(source.join(name), destination.join(name)) {
            for moved in &names[..index] {
                fs::rename(destination.join(moved), source.join(moved))?;
            }
            return Err(error)
                .with_context(|| format!("cannot create {}", destination.join(name).display()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fleet::assert_error;

    #[test]
    fn failed_or_killed_run_does_not_prevent_the_next() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = FleetDirectory::new(temporary.path());
        let write_key = |staging: &FleetDirectory| {
            staging.create_subdirectories(&["keys"])?;
            Ok(File::create_new(staging.get_authority_key_path()).map(drop)?)
        };
        let fill_disk = |staging: &FleetDirectory| {
            write_key(staging).and_then(|()| Ok(fs::write("/dev/full", "x")?))
        };
        assert_error(create_staged_fleet(&directory, fill_disk), "No space left");
        assert_eq!(temporary.path().read_dir().unwrap().count(), 0);

        write_key(&FleetDirectory::new(
            temporary.path().join(STAGING_DIRECTORY_NAME),
        ))
        .unwrap();
        create_staged_fleet(&directory, write_key).unwrap();
        assert_eq!(temporary.path().read_dir().unwrap().count(), 2);
        assert_error(
            create_staged_fleet(&directory, write_key),
            "authority.key exists",
        );
    }

    #[test]
    fn existing_file_is_neither_replaced_nor_removed() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = FleetDirectory::new(temporary.path());
        fs::write(directory.get_plan_path(), "existing").unwrap();
        let outcome = create_staged_fleet(&directory, |staging| {
            staging.create_subdirectories(&["keys"])?;
            Ok(fs::write(staging.get_plan_path(), "new")?)
        });
        assert_error(outcome, "launch.json exists");
        assert_eq!(fs::read(directory.get_plan_path()).unwrap(), b"existing");
        assert_eq!(temporary.path().read_dir().unwrap().count(), 1);
    }
}
