//! The owner's limits and maintenance state, which survive restarts.
//!
//! The limits have a second copy beside the site's key, which outlasts an emptied data directory.

use anyhow::{Context, Result, ensure};
use nexbridge_dispatch::OwnerLimits;
use nexbridge_protocol::Node;
use nexbridge_types::Power;
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

pub(crate) const FILE_NAME: &str = "owner.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnerSettings {
    version: u32,
    pub is_drained: bool,
    pub min_charge_percent: f64,
    pub max_charge_percent: f64,
    pub max_charge_w: Option<Power>,
    pub max_discharge_w: Option<Power>,
}

impl Default for OwnerSettings {
    fn default() -> Self {
        let OwnerLimits {
            min_charge_percent,
            max_charge_percent,
            ..
        } = OwnerLimits::default();
        Self {
            version: FORMAT_VERSION,
            is_drained: false,
            min_charge_percent,
            max_charge_percent,
            max_charge_w: None,
            max_discharge_w: None,
        }
    }
}

/// The settings that one command names. `None` keeps the current value.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SettingsChange {
    pub is_drained: Option<bool>,
    /// Whether all limits are removed before the named ones apply.
    pub resets_limits: bool,
    pub min_charge_percent: Option<f64>,
    pub max_charge_percent: Option<f64>,
    pub max_charge_w: Option<Power>,
    pub max_discharge_w: Option<Power>,
}

impl OwnerSettings {
    pub(crate) fn apply_change(self, change: SettingsChange) -> Self {
        let limits = if change.resets_limits {
            Self::default()
        } else {
            self
        };
        Self {
            version: FORMAT_VERSION,
            is_drained: change.is_drained.unwrap_or(self.is_drained),
            min_charge_percent: change
                .min_charge_percent
                .unwrap_or(limits.min_charge_percent),
            max_charge_percent: change
                .max_charge_percent
                .unwrap_or(limits.max_charge_percent),
            max_charge_w: change.max_charge_w.or(limits.max_charge_w),
            max_discharge_w: change.max_discharge_w.or(limits.max_discharge_w),
        }
    }

    /// Reads the file in a data directory or a backup. A missing file gives the defaults.
    pub(crate) fn load(directory: &Path) -> Result<Self> {
        Ok(Self::read_file(&directory.join(FILE_NAME))?.unwrap_or_default())
    }

    /// An unreadable file is an error, since it may hold limits.
    fn read_file(path: &Path) -> Result<Option<Self>> {
        let parse = |content: Vec<u8>| -> Result<Self> {
            let settings: Self = serde_json::from_slice(&content)?;
            settings.validate()?;
            Ok(settings)
        };
        match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            content => content
                .map_err(anyhow::Error::from)
                .and_then(parse)
                .map(Some)
                .with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub(crate) fn store(&self, directory: &Path) -> Result<()> {
        self.write_file(&directory.join(FILE_NAME))
    }

    fn write_file(&self, path: &Path) -> Result<()> {
        self.validate()?;
        nexbridge_fleet::replace_file(path, &serde_json::to_vec_pretty(self)?)
    }

    pub(crate) fn apply(&self, node: &mut Node) {
        let controller = node.get_controller_mut().expect("a site has a controller");
        controller
            .set_owner_limits(self.to_limits())
            .expect("settings are validated when loaded or stored");
        controller.set_drained(self.is_drained);
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            self.version == FORMAT_VERSION,
            "the settings have version {}, but this build supports version {FORMAT_VERSION}",
            self.version
        );
        Ok(self.to_limits().validate()?)
    }

    pub(crate) fn to_limits(self) -> OwnerLimits {
        OwnerLimits {
            min_charge_percent: self.min_charge_percent,
            max_charge_percent: self.max_charge_percent,
            max_charge_power: self.max_charge_w,
            max_discharge_power: self.max_discharge_w,
        }
    }
}

/// The limits of the site with the key `17.key` are in `17.limits.json`.
fn get_limits_path(key_path: &Path) -> PathBuf {
    key_path.with_extension("limits.json")
}

/// Returns the limits that a site with this key and this data directory would start with.
pub fn read_owner_limits(
    key_path: Option<&Path>,
    data_directory: Option<&Path>,
) -> Result<OwnerLimits> {
    let data_path = data_directory.map(|directory| directory.join(FILE_NAME));
    for path in key_path.map(get_limits_path).into_iter().chain(data_path) {
        if let Some(settings) = OwnerSettings::read_file(&path)? {
            return Ok(settings.to_limits());
        }
    }
    Ok(OwnerLimits::default())
}

/// The two files with a site's settings.
pub(crate) struct SettingsStore {
    data_directory: PathBuf,
    limits_path: PathBuf,
}

impl SettingsStore {
    pub fn new(data_directory: &Path, key_path: &Path) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            limits_path: get_limits_path(key_path),
        }
    }

    /// The limits beside the key take precedence, because the data directory may be empty or old.
    pub fn load_settings(&self) -> Result<OwnerSettings> {
        let mut settings = OwnerSettings::load(&self.data_directory)?;
        if let Some(limits) = OwnerSettings::read_file(&self.limits_path)? {
            let is_drained = settings.is_drained;
            if settings.to_limits() != limits.to_limits() {
                settings = OwnerSettings {
                    is_drained,
                    ..limits
                };
                self.copy_limits(&settings);
            }
        } else if let Err(error) = self.store_limits(&settings) {
            log::warn!("{error:#}");
        }
        Ok(settings)
    }

    /// Like [`Self::load_settings`], but copies nothing from one file to the other.
    pub fn read_settings(&self) -> Result<OwnerSettings> {
        let settings = OwnerSettings::load(&self.data_directory)?;
        Ok(OwnerSettings {
            is_drained: settings.is_drained,
            ..OwnerSettings::read_file(&self.limits_path)?.unwrap_or(settings)
        })
    }

    /// Changes nothing if the limits cannot be stored beside the key.
    pub fn store_settings(&self, settings: &OwnerSettings, previous: &OwnerSettings) -> Result<()> {
        settings.validate()?;
        if settings.to_limits() != previous.to_limits() {
            self.store_limits(settings)?;
        }
        if settings.is_drained != previous.is_drained {
            return settings.store(&self.data_directory);
        }
        self.copy_limits(settings);
        Ok(())
    }

    /// Only backups need the limits in the data directory, so a failure stops nothing.
    fn copy_limits(&self, settings: &OwnerSettings) {
        if let Err(error) = settings.store(&self.data_directory) {
            log::warn!(
                "the limits apply, but a backup lacks them until the next start or `site limits`: {error:#}"
            );
        }
    }

    fn store_limits(&self, settings: &OwnerSettings) -> Result<()> {
        if settings.to_limits() == OwnerLimits::default() && !self.limits_path.exists() {
            return Ok(());
        }
        let limits = OwnerSettings {
            is_drained: false,
            ..*settings
        };
        limits.write_file(&self.limits_path).context(
            "the site needs write access to the directory of its key, where the limits outlast an emptied data directory",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_from_the_first_release_outlast_an_emptied_or_old_data_directory() {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = directory.path().join("data");
        std::fs::create_dir(&data_directory).unwrap();
        let data_path = data_directory.join(FILE_NAME);
        let released_file = r#"{"version":1,"is_drained":true,"min_charge_percent":20.0,
            "max_charge_percent":100.0,"max_charge_w":null,"max_discharge_w":250000}"#;
        std::fs::write(&data_path, released_file).unwrap();
        let store = SettingsStore::new(&data_directory, &directory.path().join("17.key"));
        let first = store.load_settings().unwrap();
        assert!(first.is_drained && first.min_charge_percent == 20.0);

        std::fs::remove_file(&data_path).unwrap();
        assert_eq!(
            store.load_settings().unwrap().to_limits(),
            first.to_limits()
        );

        store
            .store_settings(&OwnerSettings::default(), &first)
            .unwrap();
        std::fs::write(&data_path, released_file).unwrap();
        assert_eq!(
            store.load_settings().unwrap().to_limits(),
            OwnerLimits::default()
        );
    }
}
