//! `finish = "diffuse"`: the initiator leases the summed curve that its own ratios give.
//!
//! Every site then uses the same numbers, under the same leases and takeovers as with `gather`.

use crate::wire::announcement::EpochResult;
use nexbridge_dispatch::plan::BlockPosition;
use nexbridge_dispatch::ratio_lanes::{CurveRatios, InnerKnots};
use nexbridge_types::Energy;
use nexbridge_types::service::TotalsSource;
use std::collections::VecDeque;

/// A result needs two, and on slow links several later instances have started by the time that one finishes.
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
        if let Some(estimate) = (self.estimates.iter_mut()).find(|estimate| estimate.start == start) {
            estimate.ratios = Some(ratios);
        }
    }

    /// Replaces the gathered inner knots of `result`, whose epoch is at `position`, unless the ratios' error is too large.
    pub fn replace_curve(&mut self, position: BlockPosition, result: &mut EpochResult) {
        let sequence = position.sequence;
        let capacity = result.totals.get_mixed_capacity();
        for Estimate { start, capacity: least, .. } in &mut self.estimates {
            if start.term == position.term && sequence.wrapping_sub(start.sequence) < start.block_length {
                *least = Some(least.map_or(capacity, |least| least.min(capacity)));
            }
        }
        let [origin, target] = [2, 1].map(|count| self.find_target(position.find_block_start(count)?));
        let planned = (origin.zip(target)).map(|(origin, target)| origin.interpolate(&target, position));
        // While the curves are steady, one instance is enough. So it is after a fault, and where instances outlast a block.
        let newest = self.estimates.iter().find_map(Estimate::compute_knots).filter(|_| nexbridge_dispatch::knob("NEWEST") > 0);
        if nexbridge_dispatch::knob("DEBUG") == 2 { eprintln!("DBG {sequence} k{} n{} {:?} planned {:?} newest {:?}", sequence % position.block_length, result.totals.get_site_count(), Vec::from_iter(result.totals.lanes[1..6].iter().map(|l| l / 1000)), planned.map(|k| k.debug(&result.totals)), newest.map(|k| k.debug(&result.totals))); }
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
