//! The fleets of an audit of link traffic, and the times at which it scores estimates.

use crate::regression::FOLD_COUNT;
use nexbridge_types::manifest::Finish;
use serde::{Deserialize, Serialize};

/// Small fleets favor the observer: one site is a larger part of the totals.
const FLEET_SIZES: [usize; 3] = [16, 12, 8];
const MEAN_FLEET_SIZE: usize = 12;
pub(crate) const FULL_SITE_COUNT: usize = 1000;
const FULL_DURATION_S: u32 = 86_400;
const MAX_CONTROL_SITE_COUNT: usize = 240;
const MAX_CONTROL_DURATION_S: u32 = 1230;

/// Dense while the fleet balances, which is when traffic says the most about initial levels.
const WINDOW_ENDS_S: [u32; 13] = [
    10, 60, 150, 330, 630, 930, 1230, 1830, 3630, 7200, 14_400, 28_800, 57_600,
];

/// The times at which estimates are scored. The last is `duration_s`.
pub fn list_window_ends_s(duration_s: u32) -> Vec<u32> {
    let earlier_ends = WINDOW_ENDS_S
        .into_iter()
        .filter(|end_s| *end_s < duration_s);
    earlier_ends.chain([duration_s]).collect()
}

/// What the observers of a fleet get to see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Masking {
    /// The product's traffic.
    Full,
    /// A control, in which the experiment hands them what the masks hide.
    Unmasked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditPlan {
    /// The least number of observed sites.
    pub site_count: usize,
    pub duration_s: u32,
    pub seed: u64,
    pub settlement_interval_s: u32,
    /// Links each site to two others instead of 4 to 8, which leaves the fewest masks.
    pub is_cycle: bool,
    /// Makes one site in five eight times as large as the others, which masks of one size would not hide.
    pub is_skewed: bool,
    pub finish: Finish,
}

impl AuditPlan {
    pub(crate) fn get_duration_s(&self, masking: Masking) -> u32 {
        match masking {
            Masking::Full => self.duration_s,
            Masking::Unmasked => self.duration_s.min(MAX_CONTROL_DURATION_S),
        }
    }

    /// Describes a plan that is smaller than the one for which the bounds are stated.
    pub fn describe_shortfall(&self) -> Option<String> {
        (self.site_count < FULL_SITE_COUNT || self.duration_s < FULL_DURATION_S).then(|| {
            format!(
                "This run covers {} s of traffic for {} sites. The bounds are stated for a day: \
                 --duration {FULL_DURATION_S} --sites {FULL_SITE_COUNT}",
                self.duration_s, self.site_count
            )
        })
    }

    /// The masking and size of each fleet: those of the product, then those of the controls.
    pub(crate) fn list_fleets(&self) -> Vec<(Masking, usize)> {
        let control_site_count = self.site_count.min(MAX_CONTROL_SITE_COUNT);
        let variants = [
            (Masking::Full, self.site_count),
            (Masking::Unmasked, control_site_count),
        ];
        let list_variant = |(masking, site_count): (Masking, usize)| {
            let fleet_count = site_count.div_ceil(MEAN_FLEET_SIZE).max(FOLD_COUNT);
            let sizes = FLEET_SIZES.into_iter().cycle().take(fleet_count);
            sizes.map(move |size| (masking, size))
        };
        variants.into_iter().flat_map(list_variant).collect()
    }
}
