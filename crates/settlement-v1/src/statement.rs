//! A site's own account of one interval.

use crate::{Checkpoint, Interval, SiteId, Totals};
use borsh::{BorshDeserialize, BorshSerialize};

/// The fleet totals of the epoch that cleared an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    /// Sites that took part. Zero if no epoch finished at this site.
    pub site_count: u32,
    pub fleet_site_count: u32,
    /// Whether the epoch's sites booked a correction. Otherwise the next two fields are zero.
    pub is_corrected: bool,
    /// What their corrections to date add up to. With every site, it is the fleet's metered energy
    /// minus its accrued shares.
    pub discrepancy_wh: i64,
    /// Their capacity times time in service, since the settlement origin.
    pub total_service_kwh_s: i64,
    /// The sum of the flows that the epoch assigned to this site's links.
    pub cleared_wh: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub interval: Interval,
    /// The cumulative totals at the interval's end, minus those in all other statements at the time
    /// of writing. A statement therefore corrects any error in earlier ones.
    pub totals: Totals,
    /// The change in this site's part of the fleet's discrepancy.
    pub correction_wh: i64,
    pub outcome: Outcome,
    /// Per neighbor, the energy for which the epoch pays this site. Ends that lose a record together
    /// sign the same amount again.
    pub flows_wh: Vec<(SiteId, i64)>,
    /// The account at the time of writing, from which a restarted site can continue.
    pub checkpoint: Checkpoint,
}

impl Statement {
    pub fn get_fair_share_wh(&self) -> i64 {
        self.totals.accrued_share_wh + self.correction_wh
    }

    pub fn get_position_wh(&self) -> i64 {
        self.totals.metered_wh - self.get_fair_share_wh()
    }
}
