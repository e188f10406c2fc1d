//! The file with the inverter's commissioned profile. It is outside the data directory, so that it
//! outlasts an emptied disk.

use anyhow::{Context, Result, ensure};
use nexbridge_types::inverter::InverterProfile;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The profile of the site with the key `17.key` is `17.inverter.json`.
pub fn get_profile_path(key_path: &Path) -> PathBuf {
    key_path.with_extension("inverter.json")
}

/// Returns `None` if the inverter has not been commissioned.
pub fn load_profile(path: &Path) -> Result<Option<InverterProfile>> {
    let parse_profile = |content: io::Result<Vec<u8>>| -> Result<InverterProfile> {
        let profile: InverterProfile = serde_json::from_slice(&content?)?;
        ensure!(profile.is_valid(), "a value is out of range");
        Ok(profile)
    };
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        content => parse_profile(content).map(Some).with_context(|| {
            format!(
                "cannot read {}; run `site commission` again",
                path.display()
            )
        }),
    }
}

pub fn store_profile(path: &Path, profile: &InverterProfile) -> Result<()> {
    nexbridge_fleet::replace_file(path, &serde_json::to_vec_pretty(profile)?)?;
    crate::backup::transfer_to_directory_owner(path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::{MetadataExt, chown};

    #[test]
    fn profile_belongs_to_the_owner_of_its_directory() {
        const SITE_USER_ID: u32 = 65_534;
        let directory = tempfile::tempdir().unwrap();
        if directory.path().metadata().unwrap().uid() == 0 {
            chown(directory.path(), Some(SITE_USER_ID), None).unwrap();
        }
        let path = directory.path().join("site.inverter.json");
        let content =
            r#"{"gain":1,"offset_w":0,"noise_w":0,"refresh_s":0,"delay_s":0,"settling_time_s":0}"#;
        store_profile(&path, &serde_json::from_str(content).unwrap()).unwrap();
        let get_owner = |path: &Path| path.metadata().unwrap().uid();
        assert_eq!(get_owner(&path), get_owner(directory.path()));
    }
}
