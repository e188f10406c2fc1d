//! A key holder's statistics of ratio consensus on one link: the mean's instances, or those of `diffuse`.
//!
//! These masks are bounded and decay, so each share reveals a little, and a day has thousands of instances.

use super::dispatch::{CAPACITY_LANE, POWER_LANES, STORED_ENERGY_LANE};
use super::{PRIOR_PERCENT, Target};
use nexbridge_dispatch::Offer;
use nexbridge_dispatch::ratio_lanes::{RatioLane, list_diffused_lanes, list_mean_lanes};
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::mix::{DiffusionFrame, MeanFrame, MixFrame};
use nexbridge_push_sum::mixing::MixMessage;
use nexbridge_types::FleetParameters;
use nexbridge_types::manifest::Finish;
use std::collections::VecDeque;

/// The exchanges whose shares are features of their own. All later ones form one more feature.
const EARLY_EXCHANGE_COUNT: usize = 8;
/// Exceeds the number of instances that overlap.
const TRACKED_INSTANCE_COUNT: usize = 16;
/// The knots that follow the balancing power.
const INNER_KNOT_COUNT: usize = 5;

/// A running sum or a share, in Wh and W.
#[derive(Clone, Copy, Default)]
pub struct Mass {
    pub stored_wh: f64,
    pub capacity_wh: f64,
    power_w: f64,
}

/// Converts a frame's lanes to a [`Mass`].
pub struct LaneDecoder {
    lanes: Vec<RatioLane>,
    mask_deviation: f64,
}

impl LaneDecoder {
    pub fn new(parameters: &FleetParameters) -> Self {
        let (lanes, mask_deviation) = match parameters.finish {
            Finish::Gather => (
                list_mean_lanes(parameters).into(),
                MeanFrame::MASK_DEVIATION,
            ),
            Finish::Diffuse => (
                list_diffused_lanes(parameters).into(),
                DiffusionFrame::MASK_DEVIATION,
            ),
        };
        Self {
            lanes,
            mask_deviation,
        }
    }

    /// Returns the mean of those `offer_lanes` that the instance mixes, or zero if it mixes none.
    fn decode_mean(&self, values: &[i128], offer_lanes: &[usize]) -> f64 {
        let decode_lane = |offer_lane: &usize| {
            let mut unit_offer = Offer::EMPTY;
            unit_offer.lanes[*offer_lane] = 1;
            let units = self.lanes.iter().map(|lane| lane.encode(&unit_offer));
            let mixed = units.zip(values).find(|(unit, _)| *unit != 0.0);
            mixed.map_or(0.0, |(unit, value)| {
                *value as f64 / self.mask_deviation / unit
            })
        };
        offer_lanes.iter().map(decode_lane).sum::<f64>() / offer_lanes.len() as f64
    }

    pub fn decode_mass(&self, values: &[i128]) -> Mass {
        Mass {
            stored_wh: self.decode_mean(values, &[STORED_ENERGY_LANE]),
            capacity_wh: self.decode_mean(values, &[CAPACITY_LANE]),
            power_w: self.decode_mean(values, &POWER_LANES[..INNER_KNOT_COUNT]),
        }
    }
}

/// The newest running sum of one direction in one instance.
#[derive(Clone, Copy, Default)]
struct RunningSum {
    instance_id: u16,
    exchange_count: u8,
    mass: Mass,
}

/// The shares of one exchange, summed over the instances of a window.
#[derive(Clone, Copy, Default)]
struct ShareSums {
    count: f64,
    /// The stored energy beyond the fleet's mean level.
    excess_wh: f64,
    power_w: f64,
}

/// The peer's first shares, which contain no other site's input. Their capacity lane has no mask, so
/// their ratio estimates the level whatever the peer's weights are.
#[derive(Clone, Copy, Default)]
struct FirstShares {
    stored_wh: f64,
    capacity_wh: f64,
}

impl FirstShares {
    fn get_level_percent(self) -> Option<f64> {
        (self.capacity_wh > 0.0).then(|| 100.0 * self.stored_wh / self.capacity_wh)
    }
}

pub struct MixingObserver {
    target: Target,
    decoder: LaneDecoder,
    /// In a control, the peer's level. Its first shares then have no masks.
    pub leaked_level_percent: Option<f64>,
    /// Of the peer, then of this node. The most recently updated is first.
    sums: [VecDeque<RunningSum>; 2],
    window: [[ShareSums; EARLY_EXCHANGE_COUNT + 1]; 2],
    /// Of this window, then of all windows.
    first_shares: [FirstShares; 2],
}

impl MixingObserver {
    pub fn new(target: Target, parameters: &FleetParameters) -> Self {
        Self {
            target,
            decoder: LaneDecoder::new(parameters),
            leaked_level_percent: None,
            sums: Default::default(),
            window: Default::default(),
            first_shares: Default::default(),
        }
    }

    /// `mean_percent` is the fleet's mean level, which every member knows.
    pub fn handle_frame<const N: usize>(
        &mut self,
        direction: Direction,
        frame: &MixFrame<N>,
        mean_percent: f64,
    ) {
        let MixMessage::RunningSum {
            exchange_count,
            lanes,
        } = frame.message
        else {
            return;
        };
        let is_own = direction == Direction::Sent;
        let sums = &mut self.sums[usize::from(is_own)];
        let previous = (sums.iter().find(|sum| sum.instance_id == frame.instance_id))
            .copied()
            .unwrap_or_default();
        if exchange_count <= previous.exchange_count {
            return;
        }
        let mass = self.decoder.decode_mass(&lanes);
        sums.retain(|sum| sum.instance_id != frame.instance_id);
        sums.truncate(TRACKED_INSTANCE_COUNT - 1);
        sums.push_front(RunningSum {
            instance_id: frame.instance_id,
            exchange_count,
            mass,
        });
        // After a lost frame, the difference also holds the larger masks of an earlier exchange.
        if exchange_count != previous.exchange_count + 1 {
            return;
        }
        let capacity_wh = mass.capacity_wh - previous.mass.capacity_wh;
        let mut stored_wh = mass.stored_wh - previous.mass.stored_wh;
        if !is_own && exchange_count == 1 {
            if let Some(level_percent) = self.leaked_level_percent {
                stored_wh = capacity_wh * level_percent / 100.0;
            }
            for shares in &mut self.first_shares {
                shares.stored_wh += stored_wh;
                shares.capacity_wh += capacity_wh;
            }
        }
        let index = usize::from(previous.exchange_count).min(EARLY_EXCHANGE_COUNT);
        let sums = &mut self.window[usize::from(is_own)][index];
        sums.count += 1.0;
        sums.excess_wh += stored_wh - capacity_wh * mean_percent / 100.0;
        sums.power_w += mass.power_w - previous.mass.power_w;
    }

    /// Ends the window. Per exchange, returns the peer's distance from the mean in points and its power in
    /// points per hour, as the mean share would give them without masks. The last two features are its
    /// level from the first shares of this window and of all windows.
    pub fn take_features(&mut self) -> Vec<f64> {
        let build_features = |sums: ShareSums| {
            let scale = self.target.shares.link_count / sums.count.max(1.0);
            [sums.excess_wh, sums.power_w].map(|sum| self.target.convert_to_points(sum * scale))
        };
        let window = std::mem::take(&mut self.window);
        let overall_percent = (self.first_shares[1].get_level_percent()).unwrap_or(PRIOR_PERCENT);
        let window_shares = std::mem::take(&mut self.first_shares[0]);
        let window_percent = window_shares.get_level_percent().unwrap_or(overall_percent);
        window
            .into_iter()
            .flatten()
            .flat_map(build_features)
            .chain([window_percent, overall_percent])
            .collect()
    }
}
