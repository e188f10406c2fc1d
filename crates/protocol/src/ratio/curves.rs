//! `finish = "diffuse"`: the initiator leases the summed curve that its own ratios give.
//!
//! Every site then uses the same numbers, under the same leases and takeovers as with `gather`.

use crate::wire::result::EpochResult;
use nexbridge_dispatch::plan::BlockPosition;
use nexbridge_dispatch::ratio_lanes::{CurveRatios, InnerKnots};
use nexbridge_types::Energy;
use nexbridge_types::service::TotalsSource;
use std::collections::VecDeque;

/// A result needs those of the two previous blocks. It may be leased in the next block, and each block may have two.
const MAX_ESTIMATE_COUNT: usize = 8;

/// What the initiator knows about one instance.
struct Estimate {
    start: BlockPosition,
    /// The least among the results while it runs. A site that joins has no part in it, and one that fails has its mass
    /// taken back or spoils it.
    capacity: Option<Energy>,
    ratios: Option<CurveRatios>,
}

impl Estimate {
    /// Takes the `capacity` in service in the result of the epoch at `position`.
    fn handle_capacity(&mut self, position: BlockPosition, capacity: Energy) {
        let elapsed_count = position.sequence.wrapping_sub(self.start.sequence);
        if position.term == self.start.term && elapsed_count < self.start.block_length {
            self.capacity = Some(self.capacity.map_or(capacity, |least| least.min(capacity)));
        }
    }

    fn compute_knots(&self) -> Option<InnerKnots> {
        Some(self.ratios?.multiply_by_capacity(self.capacity?))
    }
}

#[derive(Default)]
pub struct CurveEstimates {
    /// Newest first.
    estimates: VecDeque<Estimate>,
}

impl CurveEstimates {
    /// Takes each epoch that starts an instance.
    pub fn handle_start(&mut self, start: BlockPosition) {
        self.estimates.truncate(MAX_ESTIMATE_COUNT - 1);
        self.estimates.push_front(Estimate {
            start,
            capacity: None,
            ratios: None,
        });
    }

    /// Takes this node's ratios at the end of the instance that has begun at `start`.
    pub fn handle_ratios(&mut self, start: BlockPosition, ratios: CurveRatios) {
        if let Some(estimate) = (self.estimates.iter_mut()).find(|estimate| estimate.start == start)
        {
            estimate.ratios = Some(ratios);
        }
    }

    /// Replaces the gathered inner knots of `result`, whose epoch is at `position`, unless the ratios' error is too large.
    pub fn replace_curve(&mut self, position: BlockPosition, result: &mut EpochResult) {
        for estimate in &mut self.estimates {
            estimate.handle_capacity(position, result.totals.get_mixed_capacity());
        }
        let [origin, target] =
            [2, 1].map(|count| self.find_target(position.find_block_start(count)?));
        if let Some((origin, target)) = origin.zip(target)
            && let Some(totals) =
                (result.totals).substitute_knots(&origin.interpolate(&target, position))
        {
            (result.totals, result.source) = (totals, TotalsSource::Ratio);
        }
    }

    /// Returns the sum of the targets that the sites have fixed at `block_start`.
    fn find_target(&self, block_start: BlockPosition) -> Option<InnerKnots> {
        (self.estimates.iter())
            .filter(|estimate| estimate.start.find_mixed_block() == Some(block_start))
            .find_map(Estimate::compute_knots)
    }
}
