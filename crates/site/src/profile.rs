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
    nexbridge_fleet::replace_file(path, &serde_json::to_vec_pretty(profile)?)
}
