//! `finish = "diffuse"`: the initiator leases the summed curve that its own ratios give.
//!
//! Every site then uses the same numbers, under the same leases and takeovers as with `gather`.

use crate::wire::announcement::{EpochId, EpochResult, Rank};
use nexbridge_dispatch::plan::{BLOCK_LENGTH, BlockPosition};
use nexbridge_dispatch::ratio_lanes::{CurveRatios, InnerKnots};
use nexbridge_types::Energy;
use nexbridge_types::service::TotalsSource;
use std::collections::VecDeque;

/// A result needs two, and on slow links several later instances have started by the time that one finishes.
const MAX_ESTIMATE_COUNT: usize = 8;

pub fn build_position(id: EpochId) -> BlockPosition {
    BlockPosition {
        term: id.rank.0,
        sequence: id.sequence,
    }
}

/// What the initiator knows about one instance.
struct Estimate {
    start: BlockPosition,
    /// The least among the results while it runs. A site that joins has no part in it, and one that fails has its mass
    /// taken back or spoils it.
    capacity: Option<Energy>,
    ratios: Option<CurveRatios>,
}

impl Estimate {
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
    /// Takes the epoch `id`, which starts an instance.
    pub fn handle_start(&mut self, id: EpochId) {
        self.estimates.truncate(MAX_ESTIMATE_COUNT - 1);
        self.estimates.push_front(Estimate {
            start: build_position(id),
            capacity: None,
            ratios: None,
        });
    }

    /// Takes this node's ratios at the end of the instance that the epoch `id` has started.
    pub fn handle_ratios(&mut self, id: EpochId, ratios: CurveRatios) {
        let start = build_position(id);
        if let Some(estimate) = (self.estimates.iter_mut()).find(|estimate| estimate.start == start) {
            estimate.ratios = Some(ratios);
        }
    }

    /// Replaces the gathered inner knots of `result`, which is of the term `rank`, unless the ratios' error is too large.
    pub fn replace_curve(&mut self, rank: Rank, result: &mut EpochResult) {
        let sequence = result.sequence;
        let position = build_position(EpochId { rank, sequence });
        let capacity = result.totals.get_mixed_capacity();
        for Estimate { start, capacity: least, .. } in &mut self.estimates {
            if start.term == position.term && sequence.wrapping_sub(start.sequence) < BLOCK_LENGTH {
                *least = Some(least.map_or(capacity, |least| least.min(capacity)));
            }
        }
        let [origin, target] = [2, 1].map(|count| self.find_target(position.find_block_start(count)?));
        let planned = (origin.zip(target)).map(|(origin, target)| origin.interpolate(&target, position));
        // While the curves are steady, one instance is enough. So it is after a fault, and where instances outlast a block.
        let newest = self.estimates.iter().find_map(Estimate::compute_knots).filter(|_| nexbridge_dispatch::knob("NEWEST") > 0);
        if nexbridge_dispatch::knob("DEBUG") == 2 { eprintln!("DBG {sequence} k{} n{} {:?} planned {:?} newest {:?}", sequence % 6, result.totals.get_site_count(), Vec::from_iter(result.totals.lanes[1..6].iter().map(|l| l / 1000)), planned.map(|k| k.debug(&result.totals)), newest.map(|k| k.debug(&result.totals))); }
        let mut candidates = planned.iter().chain(&newest);
        if let Some(totals) = candidates.find_map(|knots| result.totals.substitute_knots(knots)) {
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
