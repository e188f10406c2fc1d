//! `finish = "diffuse"`: the initiator leases the summed curve that its own ratios give.
//!
//! Every site then uses the same numbers, under the same leases and takeovers as with `gather`.

use crate::wire::announcement::{EpochId, EpochResult, Rank};
use nexbridge_dispatch::plan::BlockPosition;
use nexbridge_dispatch::ratio_lanes::CurveRatios;
use nexbridge_types::service::TotalsSource;
use std::collections::VecDeque;

/// A result needs two, and may be leased after the next block's instance has finished.
const MAX_ESTIMATE_COUNT: usize = 4;

pub fn build_position(id: EpochId) -> BlockPosition {
    BlockPosition {
        term: id.rank.0,
        sequence: id.sequence,
    }
}

#[derive(Default)]
pub struct CurveEstimates {
    /// With the start of each one's block, newest first.
    estimates: VecDeque<(BlockPosition, CurveRatios)>,
}

impl CurveEstimates {
    /// Takes this node's ratios at the end of the instance that the epoch `id` has started.
    pub fn insert_estimate(&mut self, id: EpochId, ratios: CurveRatios) {
        self.estimates.truncate(MAX_ESTIMATE_COUNT - 1);
        self.estimates.push_front((build_position(id), ratios));
    }

    /// Replaces the gathered curve of `result`, which is of the term `rank`, unless the ratios' error is too large.
    pub fn replace_curve(&self, rank: Rank, result: &mut EpochResult) {
        let sequence = result.sequence;
        let position = build_position(EpochId { rank, sequence });
        let find_ratios = |block_count: u32| {
            let start = position.find_block_start(block_count)?;
            let estimate = self.estimates.iter().find(|(block, _)| *block == start);
            estimate.map(|(_, ratios)| ratios)
        };
        if let Some((origin, target)) = find_ratios(2).zip(find_ratios(1))
            && let Some(totals) = result
                .totals
                .substitute_curve(&origin.interpolate(target, position))
        {
            (result.totals, result.source) = (totals, TotalsSource::Ratio);
        }
    }
}
