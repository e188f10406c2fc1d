//! The releases that the nodes run.

use nexbridge_types::{Level, LevelRange};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Release {
    /// The version of the software.
    pub version: String,
    /// The lowest protocol level that it supports.
    pub lowest_protocol_level: u8,
    /// The highest protocol level that it supports.
    pub highest_protocol_level: u8,
}

impl Release {
    pub fn new(version: String, levels: LevelRange) -> Self {
        Self {
            version,
            lowest_protocol_level: levels.lowest.0,
            highest_protocol_level: levels.highest.0,
        }
    }

    pub fn get_levels(&self) -> LevelRange {
        LevelRange {
            lowest: Level(self.lowest_protocol_level),
            highest: Level(self.highest_protocol_level),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReleaseGroup {
    /// What the sites ran when this gateway last reached them.
    pub release: Release,
    /// In ascending order.
    pub site_ids: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReleaseList {
    /// The release of this gateway.
    pub gateway_release: Release,
    /// From the oldest release to the newest. A site that the gateway has not reached since its start is in none.
    pub groups: Vec<ReleaseGroup>,
}
