//! The owner's limits and maintenance state, which survive restarts.

use anyhow::{Context, Result, ensure};
use nexbridge_dispatch::OwnerLimits;
use nexbridge_protocol::Node;
use nexbridge_types::Power;
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::Path;

const FILE_NAME: &str = "owner.json";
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

impl OwnerSettings {
    /// A missing file gives the defaults. An unreadable one is an error, since it may hold limits.
    pub(crate) fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let parse = |content: Vec<u8>| -> Result<Self> {
            let settings: Self = serde_json::from_slice(&content)?;
            settings.validate()?;
            Ok(settings)
        };
        match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            content => content
                .map_err(anyhow::Error::from)
                .and_then(parse)
                .with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub(crate) fn store(&self, directory: &Path) -> Result<()> {
        self.validate()?;
        nexbridge_fleet::files::replace_file(
            &directory.join(FILE_NAME),
            &serde_json::to_vec_pretty(self)?,
        )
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

    fn to_limits(self) -> OwnerLimits {
        OwnerLimits {
            min_charge_percent: self.min_charge_percent,
            max_charge_percent: self.max_charge_percent,
            max_charge_power: self.max_charge_w,
            max_discharge_power: self.max_discharge_w,
        }
    }
}
