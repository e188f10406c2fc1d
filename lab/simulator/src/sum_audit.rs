//! Recomputes an epoch's result from the offers of the nodes whose sums reached the initiator.

use nexbridge_dispatch::{KNOT_COUNT, LANE_COUNT, Offer, WITHHELD_LANE_VALUE, ZONE_POWER_LANES};
use nexbridge_protocol::EpochTapEvent;
use nexbridge_protocol::lanes::{EpochSum, GATEWAY_LANE};
use nexbridge_types::service::TotalsSource;
use nexbridge_types::{GatewaySet, Instant, NodeId};
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// The lanes are wider than the protocol's, so that an overflow there is a difference here.
type Totals = ([i64; LANE_COUNT], GatewaySet);

const TOTAL_KEY: u64 = 0;

/// Equal sums have the same nodes, so a hash identifies them.
fn compute_key(sum: &EpochSum) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(sum)
}

/// A curve from ratio consensus may miss each inner knot by a tenth of the tolerance at that power, and the
/// initiator may withhold all of the zones' powers. All else is exact.
fn matches_sum((mut lanes, gateways): Totals, source: TotalsSource, expected: &Totals) -> bool {
    if source == TotalsSource::Ratio {
        let knots = &expected.0[..KNOT_COUNT];
        let rating = knots[KNOT_COUNT - 1].max(-knots[0] / 2);
        for (lane, knot) in lanes.iter_mut().zip(&knots[..KNOT_COUNT - 1]).skip(1) {
            let tolerance = (knot.abs() / 100).max(rating / 10_000);
            if (*lane - knot).abs() <= tolerance / 10 {
                *lane = *knot;
            }
        }
    }
    if (ZONE_POWER_LANES.iter()).all(|lane| lanes[*lane] == i64::from(WITHHELD_LANE_VALUE)) {
        for lane in ZONE_POWER_LANES {
            lanes[lane] = expected.0[lane];
        }
    }
    (lanes, gateways) == *expected
}

#[derive(Default)]
pub struct EpochRecord {
    offers: Vec<(NodeId, Offer)>,
    /// The key of each sum, with its node and the keys of its terms.
    sums: Vec<(u64, (NodeId, Vec<u64>))>,
    adopters: Vec<NodeId>,
    /// The distinct results that the initiator has computed or nodes have adopted.
    results: Vec<(Totals, TotalsSource)>,
    pub updated_at: Instant,
}

impl EpochRecord {
    pub fn add_event(&mut self, node: NodeId, event: EpochTapEvent) {
        match event {
            EpochTapEvent::Joined { offer, .. } => self.offers.push((node, offer)),
            EpochTapEvent::Summed {
                sum,
                is_total,
                child_sums,
                ..
            } => {
                let child_keys = child_sums.iter().map(compute_key).collect();
                let key = if is_total {
                    TOTAL_KEY
                } else {
                    compute_key(&sum)
                };
                // The initiator would discard an implausible total before any node adopts it.
                if is_total {
                    let gateways = GatewaySet(sum.lanes[GATEWAY_LANE] as u16);
                    let lanes = std::array::from_fn(|lane| sum.lanes[lane].into());
                    self.add_result(((lanes, gateways), TotalsSource::Gather));
                }
                self.sums.push((key, (node, child_keys)));
            }
            EpochTapEvent::Adopted { result, .. } => {
                self.adopters.push(node);
                let totals = (result.totals.lanes.map(i64::from), result.gateways);
                self.add_result((totals, result.source));
            }
        }
    }

    pub fn merge(&mut self, now: Instant, other: Self) {
        self.offers.extend(other.offers);
        self.sums.extend(other.sums);
        self.adopters.extend(other.adopters);
        other
            .results
            .into_iter()
            .for_each(|result| self.add_result(result));
        self.updated_at = now;
    }

    pub fn get_result_count(&self) -> u64 {
        self.results.len() as u64
    }

    /// Returns the name of a broken invariant, with its description.
    pub fn verify_results(self) -> Result<(), String> {
        if self.results.is_empty() {
            return Ok(());
        }
        let offers = HashMap::<_, _>::from_iter(self.offers);
        let sums = HashMap::<_, _>::from_iter(self.sums);
        let (mut counted_nodes, mut pending_keys) = (HashSet::new(), vec![TOTAL_KEY]);
        let mut lanes = [0; LANE_COUNT];
        while let Some(key) = pending_keys.pop() {
            let (node, child_keys) = sums
                .get(&key)
                .ok_or("exact_sum: the total has a term that no node has sent")?;
            if !counted_nodes.insert(*node) {
                return Err(format!("counted_once: the total counts node {node} twice"));
            }
            let offer = offers.get(node).ok_or_else(|| {
                format!("exact_sum: the total counts node {node}, whose offer was not recorded")
            })?;
            for (total, lane) in lanes.iter_mut().zip(offer.lanes) {
                *total += i64::from(lane);
            }
            pending_keys.extend(child_keys);
        }
        if let Some(node) = self
            .adopters
            .iter()
            .find(|node| !counted_nodes.contains(node))
        {
            return Err(format!(
                "adopter_counted: node {node} adopts a result that omits it"
            ));
        }
        let expected = (lanes, counted_nodes.into_iter().collect());
        match self
            .results
            .iter()
            .find(|(totals, source)| !matches_sum(*totals, *source, &expected))
        {
            Some(result) => Err(format!(
                "exact_sum: the result is {result:?}, expected {expected:?}"
            )),
            None => Ok(()),
        }
    }

    fn add_result(&mut self, result: (Totals, TotalsSource)) {
        if !self.results.contains(&result) {
            self.results.push(result);
        }
    }
}
