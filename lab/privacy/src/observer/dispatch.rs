//! A key holder's statistics of the dispatch epochs on one link.
//!
//! Two lanes reveal a level: stored energy directly, and power through its integral, because a site
//! that balances moves from its initial level to the fleet's mean.

use super::transfers::{COMMIT_STAGE, GATHER_STAGE, OFFER_STAGE, TransferTracker};
use super::{PRIOR_PERCENT, Target};
use nexbridge_protocol::lanes::{CHECK_LANE, EPOCH_LANE_COUNT, build_settings};
use nexbridge_protocol::wire::announcement::EpochId;
use nexbridge_protocol::wire::frame::EpochFrame;
use nexbridge_protocol::{Direction, Masking};
use nexbridge_push_sum::{LaneWidth, Mass};
use nexbridge_types::manifest::Finish;
use std::f64::consts::TAU;

// The audit's fleets are small enough that these lanes count W and Wh.
pub const CAPACITY_LANE: usize = 7;
pub const STORED_ENERGY_LANE: usize = 8;
/// The inner knots of the offer curve and the metered power, which all follow the balancing power.
const POWER_LANES: [usize; 6] = [1, 2, 3, 4, 5, 9];
const LANE_MODULUS: f64 = (1u64 << 32) as f64;

type Lanes = Mass<EPOCH_LANE_COUNT>;

#[derive(Default)]
struct LaneMeans {
    count: f64,
    capacity_wh: f64,
    stored_wh: f64,
    power_w: f64,
}

impl LaneMeans {
    fn add_lanes(&mut self, mass: Lanes, transform: impl Fn(f64) -> f64) {
        let Mass(lanes) = mass.wrap(LaneWidth::Bits32);
        let get_lane = |lane: usize| transform(lanes[lane] as f64);
        self.count += 1.0;
        self.capacity_wh += get_lane(CAPACITY_LANE);
        self.stored_wh += get_lane(STORED_ENERGY_LANE);
        self.power_w += POWER_LANES.map(get_lane).iter().sum::<f64>() / POWER_LANES.len() as f64;
    }

    /// The level relative to the prior, and the power in points per hour.
    fn build_features(&self, target: &Target) -> [f64; 2] {
        let excess_wh = self.stored_wh - self.capacity_wh * PRIOR_PERCENT / 100.0;
        [excess_wh, self.power_w].map(|sum| target.convert_to_points(sum / self.count.max(1.0)))
    }
}

/// The inputs that are consistent with every offer so far, if the noise is bounded. The interval
/// shrinks as 1/n, whereas the error of a mean shrinks as 1/√n.
#[derive(Clone, Copy)]
struct FeasibleInterval {
    prior: (f64, f64),
    lowest: f64,
    highest: f64,
}

impl FeasibleInterval {
    fn new(lowest: f64, highest: f64) -> Self {
        Self {
            prior: (lowest, highest),
            lowest,
            highest,
        }
    }

    fn add_value(&mut self, value: f64, noise_bound: f64) {
        // A value that contradicts the prior was divided into fewer shares, or has other noise.
        if value - noise_bound <= self.prior.1 && value + noise_bound >= self.prior.0 {
            self.lowest = self.lowest.max(value - noise_bound);
            self.highest = self.highest.min(value + noise_bound);
        }
    }

    fn get_midpoint(&self) -> f64 {
        (self.lowest + self.highest) / 2.0
    }
}

struct WindowStatistics {
    offers: LaneMeans,
    /// The peer's running sums after its commit, its commits alone, the sines of both as angles
    /// modulo 2^32, this node's running sums, and the net transfers of the peer's gathers.
    sums: [LaneMeans; 6],
    stored_interval: FeasibleInterval,
    power_intervals: [FeasibleInterval; POWER_LANES.len()],
}

impl WindowStatistics {
    fn new(target: &Target) -> Self {
        let nameplate = target.nameplate;
        let power_interval = FeasibleInterval::new(
            -nameplate.max_charge.0 as f64,
            nameplate.max_discharge.0 as f64,
        );
        Self {
            offers: LaneMeans::default(),
            sums: Default::default(),
            stored_interval: FeasibleInterval::new(0.0, nameplate.capacity.0 as f64),
            power_intervals: [power_interval; _],
        }
    }
}

pub struct DispatchObserver {
    target: Target,
    /// The bound of the textbook noise in an offer.
    noise_bound: f64,
    tracker: TransferTracker<EpochId, EPOCH_LANE_COUNT>,
    window: WindowStatistics,
}

impl DispatchObserver {
    pub fn new(target: Target) -> Self {
        let masks = build_settings(Finish::Gather, Masking::NodeOnly).masks;
        Self {
            target,
            noise_bound: masks.node_scale[STORED_ENERGY_LANE] as f64,
            tracker: TransferTracker::new(),
            window: WindowStatistics::new(&target),
        }
    }

    /// Returns the target's offset level if the net transfer is exactly its input.
    pub fn handle_frame(&mut self, direction: Direction, frame: &EpochFrame) -> Option<f64> {
        let transfer = (self.tracker).handle_message(frame.id, direction, &frame.message)?;
        let (window, divisor) = (&mut self.window, self.target.get_share_divisor());
        let scale_share = |value: f64| value * divisor;
        let compute_sine = |value: f64| (TAU * value / LANE_MODULUS).sin();
        match (direction, transfer.stage) {
            (Direction::Received, OFFER_STAGE) => {
                window.offers.add_lanes(transfer.running_sum, scale_share);
                let get_lane = |lane: usize| scale_share(transfer.running_sum.0[lane] as f64);
                (window.stored_interval).add_value(get_lane(STORED_ENERGY_LANE), self.noise_bound);
                for (interval, lane) in window.power_intervals.iter_mut().zip(POWER_LANES) {
                    interval.add_value(get_lane(lane), self.noise_bound);
                }
            }
            (Direction::Received, COMMIT_STAGE) => {
                window.sums[0].add_lanes(transfer.running_sum, scale_share);
                window.sums[1].add_lanes(transfer.increment, scale_share);
                window.sums[2].add_lanes(transfer.running_sum, compute_sine);
                window.sums[3].add_lanes(transfer.increment, compute_sine);
            }
            (Direction::Sent, COMMIT_STAGE) => {
                window.sums[4].add_lanes(transfer.running_sum, scale_share)
            }
            (Direction::Received, GATHER_STAGE) => {
                let Mass(lanes) = transfer.net_transfer.wrap(LaneWidth::Bits32);
                // The check lane is zero only if no other link carries masks out of the subtree.
                if lanes[CHECK_LANE] == 0 {
                    let stored_wh = lanes[STORED_ENERGY_LANE] as f64;
                    return (lanes[CAPACITY_LANE] == self.target.nameplate.capacity.0)
                        .then(|| self.target.convert_to_points(stored_wh));
                }
                window.sums[5].add_lanes(transfer.net_transfer, |value| value);
            }
            _ => {}
        }
        None
    }

    /// Ends the window, and returns its averages, extremes and link sums.
    pub fn take_features(&mut self) -> [Vec<f64>; 3] {
        let target = &self.target;
        let window = std::mem::replace(&mut self.window, WindowStatistics::new(target));
        let midpoints_w = window.power_intervals.map(|range| range.get_midpoint());
        let extremes = [
            window.stored_interval.get_midpoint(),
            midpoints_w.iter().sum::<f64>() / POWER_LANES.len() as f64,
        ];
        [
            window.offers.build_features(target).into(),
            extremes.map(|value| target.convert_to_points(value)).into(),
            (window
                .sums
                .iter()
                .flat_map(|sums| sums.build_features(target)))
            .collect(),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_dispatch::{Controller, LaneUnit};
    use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, OffsetCharge, Power};

    #[test]
    fn lane_indexes_match_the_controller() {
        let mut controller = Controller::new(Nameplate {
            capacity: Energy(2_000_000),
            max_charge: Power(1_000_000),
            max_discharge: Power(1_000_000),
        });
        let reading = BatteryReading {
            charge: OffsetCharge::from_percent(25.015_625),
            power: Power(1234),
            power_step: Power(1),
            discharged_energy: Energy::ZERO,
            charged_energy: Energy::ZERO,
            ..BatteryReading::default()
        };
        controller.handle_reading(Instant(0), Some(reading));
        let offer = controller.build_offer(Instant(0), LaneUnit { exponent: 0 }, None, Power::ZERO);
        assert_eq!(offer.lanes[CAPACITY_LANE], 2_000_000);
        // The level is not rounded, because steps of the total would identify the site.
        assert_eq!(offer.lanes[STORED_ENERGY_LANE], 500_312);
        assert_eq!(offer.lanes[POWER_LANES[5]], 1234);
    }
}
