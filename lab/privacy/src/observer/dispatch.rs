//! A key holder's statistics of the dispatch epochs on one link.
//!
//! The key holder knows both seeds of its link, and so that link's mask. What remains of a child's
//! report is the sum of a subtree under the masks of the links that leave it.
//!
//! Two lanes reveal a level: stored energy directly, and power through its integral, because a site
//! that balances moves from its initial level to the fleet's mean.

use super::{PRIOR_PERCENT, Target};
use nexbridge_protocol::Direction;
use nexbridge_protocol::lanes::EpochSum;
use nexbridge_protocol::wire::announcement::EpochId;
use nexbridge_protocol::wire::frame::EpochFrame;
use nexbridge_push_sum::gather::{GatherMessage, Role, Sum};
use std::collections::VecDeque;
use std::convert::identity;
use std::f64::consts::TAU;

// The audit's fleets are small enough that these lanes count W and Wh.
pub const CAPACITY_LANE: usize = 7;
pub const STORED_ENERGY_LANE: usize = 8;
/// The inner knots of the offer curve and the metered power, which all follow the balancing power.
pub const POWER_LANES: [usize; 6] = [1, 2, 3, 4, 5, 9];
const LANE_MODULUS: f64 = (1u64 << 32) as f64;

const TRACKED_EPOCH_COUNT: usize = 16;

#[derive(Default)]
struct LaneMeans {
    count: f64,
    capacity_wh: f64,
    stored_wh: f64,
    power_w: f64,
}

impl LaneMeans {
    fn add_lanes(&mut self, sum: EpochSum, transform: impl Fn(f64) -> f64) {
        let get_lane = |lane: usize| transform(sum.lanes[lane].into());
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

#[derive(Default)]
struct WindowStatistics {
    reports: LaneMeans,
    /// The reports whose stored energy the target could hold, as it would if the masks were ever small.
    plausible_reports: LaneMeans,
    /// The sines of the reports as angles modulo 2^32.
    phases: LaneMeans,
    /// The differences between successive reports of one epoch.
    corrections: LaneMeans,
}

struct TrackedEpoch {
    id: EpochId,
    own_seed: u64,
    report: Option<EpochSum>,
}

pub struct DispatchObserver {
    target: Target,
    /// In a control experiment, the level that replaces the masked one in every report.
    pub leaked_level_percent: Option<f64>,
    /// Newest first.
    epochs: VecDeque<TrackedEpoch>,
    window: WindowStatistics,
}

impl DispatchObserver {
    pub fn new(target: Target) -> Self {
        Self {
            target,
            leaked_level_percent: None,
            epochs: VecDeque::new(),
            window: WindowStatistics::default(),
        }
    }

    /// Returns the target's offset level if a report is exactly its input.
    pub fn handle_frame(&mut self, direction: Direction, frame: &EpochFrame) -> Option<f64> {
        let GatherMessage::State(state) = frame.message else {
            return None;
        };
        if direction == Direction::Sent && self.epochs.iter().all(|epoch| epoch.id != frame.id) {
            self.epochs.truncate(TRACKED_EPOCH_COUNT - 1);
            self.epochs.push_front(TrackedEpoch {
                id: frame.id,
                own_seed: state.seed,
                report: None,
            });
        }
        let (Direction::Received, Role::Child(sum)) = (direction, state.role) else {
            return None;
        };
        let epoch = self.epochs.iter_mut().find(|epoch| epoch.id == frame.id)?;
        let mut report = sum + Sum::derive_mask(epoch.own_seed, state.seed, sum.lane_count);
        let capacity_wh = self.target.nameplate.capacity.0;
        // The check lane is zero only if no other link carries masks out of the subtree.
        if report.check == 0 {
            let stored_wh = report.lanes[STORED_ENERGY_LANE].into();
            return (i64::from(report.lanes[CAPACITY_LANE]) == capacity_wh)
                .then(|| self.target.convert_to_points(stored_wh));
        }
        if let Some(level_percent) = self.leaked_level_percent {
            report.lanes[CAPACITY_LANE] = capacity_wh as i32;
            report.lanes[STORED_ENERGY_LANE] = (capacity_wh as f64 * level_percent / 100.0) as i32;
        }
        let window = &mut self.window;
        match epoch.report.replace(report) {
            Some(previous) if previous == report => return None,
            Some(previous) => window.corrections.add_lanes(report + -previous, identity),
            None => {}
        }
        window.reports.add_lanes(report, identity);
        (window.phases).add_lanes(report, |value| (TAU * value / LANE_MODULUS).sin());
        if (0..=capacity_wh).contains(&report.lanes[STORED_ENERGY_LANE].into()) {
            window.plausible_reports.add_lanes(report, identity);
        }
        None
    }

    /// Ends the window, and returns the features of all reports, of the plausible ones, and the rest.
    pub fn take_features(&mut self) -> [Vec<f64>; 3] {
        let window = std::mem::take(&mut self.window);
        let build_features = |means: LaneMeans| means.build_features(&self.target);
        [
            build_features(window.reports).into(),
            build_features(window.plausible_reports).into(),
            [window.phases, window.corrections]
                .map(build_features)
                .concat(),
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
        let request = nexbridge_dispatch::OfferRequest {
            unit: LaneUnit { exponent: 0 },
            timing: nexbridge_dispatch::LeaseTiming::new(
                std::time::Duration::from_secs(1),
                Default::default(),
            ),
            started_at: Instant(0),
            continuity_until: Instant(0),
            is_permitted: true,
        };
        let offer = controller.build_offer(Instant(0), request, Power::ZERO);
        assert_eq!(offer.lanes[CAPACITY_LANE], 2_000_000);
        // The level is not rounded, because steps of the total would identify the site.
        assert_eq!(offer.lanes[STORED_ENERGY_LANE], 500_312);
        // The controller smooths a deviation from its assignment.
        assert!((100..=1234).contains(&offer.lanes[POWER_LANES[5]]));
    }
}
