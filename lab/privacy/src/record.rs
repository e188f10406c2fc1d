//! What remains of a simulated fleet: the observers' statistics, and the truth to score them against.

use serde::{Deserialize, Serialize};

/// A group of statistics that an observer collects per time window.
#[derive(Clone, Copy)]
pub enum FeatureSet {
    Setpoints,
    OneLink,
    AllLinks,
    Totals,
    Averages,
    Extremes,
    LinkSums,
    Records,
    Clearing,
    Posteriors,
    Mixing,
}

pub const FEATURE_SET_COUNT: usize = FeatureSet::Mixing as usize + 1;

#[derive(Serialize, Deserialize)]
pub struct Window {
    /// The observed site's true level at the window's end.
    pub level_percent: f32,
    /// Indexed by [`FeatureSet`].
    pub features: [Vec<f32>; FEATURE_SET_COUNT],
}

/// One site, as observed on the link to one neighbor.
#[derive(Serialize, Deserialize)]
pub struct LinkRecord {
    pub capacity_wh: i64,
    pub initial_percent: f32,
    pub windows: Vec<Window>,
}

/// An offset level that a key holder has computed, and the value that it is scored against.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Exposure {
    pub observed_percent: f64,
    pub expected_percent: f64,
}

/// The first exposure of each kind at one site.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SiteExposures {
    /// From the change of the totals when the site leaves or joins. Expects the true level.
    pub membership_change: Option<Exposure>,
    /// From the net transfer on the site's last live link. Expects the true level.
    pub last_link: Option<Exposure>,
    /// The same, after a restart with readings in steps of one point. Expects the secret offset.
    pub coarse_reading: Option<Exposure>,
}

#[derive(Serialize, Deserialize)]
pub struct FleetRecord {
    pub links: Vec<LinkRecord>,
    pub sites: Vec<SiteExposures>,
    pub datagram_count: u64,
}
