//! `finish = "diffuse"`: the initiator leases the summed curve that its own ratios give.
//!
//! Every site then uses the same numbers, under the same leases and takeovers as with `gather`.

use crate::wire::announcement::{EpochId, EpochResult, Rank};
use nexbridge_dispatch::ratio_lanes::CurveRatios;
use nexbridge_types::service::TotalsSource;

#[derive(Default)]
pub struct CurveEstimates {
    newest: Option<(EpochId, CurveRatios)>,
}

impl CurveEstimates {
    /// Takes this node's ratios at the end of the instance that the epoch `id` has started.
    pub fn insert_estimate(&mut self, id: EpochId, ratios: CurveRatios) {
        self.newest = Some((id, ratios));
    }

    /// Replaces the gathered curve of `result`, which is of the term `rank`, unless the ratios' error is too large.
    pub fn replace_curve(&self, rank: Rank, result: &mut EpochResult) {
        if let Some((_, ratios)) = self.newest.filter(|(id, _)| id.rank == rank)
            && let Some(totals) = result.totals.substitute_curve(&ratios)
        {
            (result.totals, result.source) = (totals, TotalsSource::Ratio);
        }
    }
}
