//! The bodies that describe the zones.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZoneSummary {
    /// Zones in the manifest.
    pub zone_count: u32,
    /// Whether the command exceeds the available power, and zones keep sites below their ratings in its direction.
    pub is_command_limited: bool,
}

/// A zone's limit on its net power in one direction. All values are magnitudes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZoneLimit {
    /// The lowest that applies, of the manifest's and the operator's. Null without any.
    pub limit_w: Option<i64>,
    /// That of the manifest.
    pub manifest_limit_w: Option<i64>,
    /// The sum of its sites' envelopes. Their ratings and the other zones' limits may keep it below `limit_w`.
    pub granted_w: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ZoneStatus {
    /// The zone's name.
    pub zone: String,
    /// The name of the zone that contains it. Null at the top.
    pub parent: Option<String>,
    /// Its sites, with those of the zones within it.
    pub site_count: u32,
    /// Those that have no envelope, because they are or have been unreachable or drained.
    pub excluded_site_count: u32,
    /// False if its power would show that of too few sites, alone or with the other figures.
    pub is_reported: bool,
    /// The net metered power of its reachable sites. Null unless it is reported and a round has summed it.
    pub power_w: Option<i64>,
    /// The age of `power_w`. The rounds sum five zones a second, in turn.
    pub age_s: Option<f64>,
    /// Bounds a positive `power_w`.
    pub export: ZoneLimit,
    /// Bounds a negative `power_w`.
    pub import: ZoneLimit,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ZoneList {
    /// The number of zones, including those beyond the request's `limit`.
    pub zone_count: usize,
    /// Each is directly followed by the zones within it.
    pub zones: Vec<ZoneStatus>,
}
