//! The push-sum lanes of a dispatch epoch, and one node's input to them.

use super::timer_classes::{MAX_REVERT_TIME, TIMER_CLASS_LANE_COUNT, TimerClasses};
use nexbridge_dispatch::{Controller, HOLD_COUNT, LANE_COUNT, LaneUnit, Offer, define_lanes};
use nexbridge_push_sum::gather::{Gather, GatherMessage, Sum};
use nexbridge_types::battery::RevertWindow;
use nexbridge_types::{Energy, GatewaySet, Level, NodeId, Power, SUPPORTED_LEVELS};
use serde::{Deserialize, Serialize};
use std::time::Duration;

define_lanes! {
    first = LANE_COUNT;
    /// Gateway `g<i>` contributes 2^`i`. The upper 16 bits count the sites that withhold a part of their
    /// assignment.
    pub GATEWAY_LANE;
    /// Counts the sites that know that the epoch's basis counts them, and still follow its term's leases.
    pub(super) BASIS_LANE;
    pub(super) MEMBERSHIP_LANE;
    /// The age of the epoch when the site joined it.
    pub(super) AGE_LANE;
    /// Counts the sites that deliver nothing under the leases of the basis's term, as after a restart.
    pub(super) IDLE_LANE;
    /// The capacity of the other sites, if those leases have them in service.
    pub(super) KEPT_CAPACITY_LANE;
    /// The earliest time after a write at which the site's inverter reverts.
    pub(super) REVERT_TIME_LANE;
    /// See [`TimerClasses`].
    pub(super) TIMER_CLASS_LANES[TIMER_CLASS_LANE_COUNT];
    /// See [`RampLimits`].
    pub(super) RAMP_CAPACITY_LANE;
    pub(super) RAMP_RATE_LANE;
    /// At each of the statement's `held_commands`, the initiator adds the shares of all sites that the leases count,
    /// and each site subtracts its own.
    pub(super) MISSING_POWER_LANES[2];
    /// For each hold of the announced lease, the part that the site delivers.
    pub(super) RETURNED_POWER_LANES[HOLD_COUNT];
    end = pub EPOCH_LANE_COUNT
}

/// Counts the sites that know it. See [`Level::is_test`].
pub(super) const TEST_LANE: usize = EPOCH_LANE_COUNT;

/// The most lanes that a node sums, including those that it does not know. With the check lane, a mask then takes
/// four blocks of BLAKE3 output.
pub const MAX_LANE_COUNT: usize = 62;
const _: () = assert!(TEST_LANE < MAX_LANE_COUNT);

/// The sum of the durations of 500,000 sites then fits a lane.
pub(super) const DURATION_UNIT: Duration = Duration::from_millis(10);

pub type DispatchEpoch = Gather<MAX_LANE_COUNT>;
pub type EpochSum = Sum<MAX_LANE_COUNT>;
pub type EpochMessage = GatherMessage<EpochSum>;

/// The frozen start of a statement, which selects its other fields and the lanes of its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub level: Level,
    /// The lowest level to whose fields and lanes `level` only appends. A node with at least that level joins the
    /// epoch, and adds zero to the lanes that it does not know.
    pub base_level: Level,
    pub lane_count: u8,
}

impl Layout {
    /// `level` must be one of the `SUPPORTED_LEVELS`.
    pub fn from_level(level: Level) -> Self {
        assert!(
            SUPPORTED_LEVELS.contains(level),
            "level {level} has no layout"
        );
        Self {
            level,
            base_level: Level::FIRST,
            lane_count: EPOCH_LANE_COUNT as u8 + u8::from(level.is_test()),
        }
    }

    pub(super) fn is_readable(self) -> bool {
        if SUPPORTED_LEVELS.contains(self.level) {
            return self == Self::from_level(self.level);
        }
        let newest = Self::from_level(SUPPORTED_LEVELS.highest);
        (self.base_level..self.level).contains(&newest.level)
            && (newest.lane_count..=MAX_LANE_COUNT as u8).contains(&self.lane_count)
    }
}

/// One node's input to an epoch.
pub(crate) struct Input {
    pub id: NodeId,
    pub offer: Offer,
    pub follows_basis: bool,
    pub is_idle: bool,
    pub leased_capacity: Energy,
    pub membership_tag: i32,
    pub age: Duration,
    pub is_withholding: bool,
    pub revert_window: RevertWindow,
    pub ramp_limits: RampLimits,
    pub missing_powers: [Power; 2],
    pub returned_powers: [Power; HOLD_COUNT],
}

impl Input {
    pub fn to_lanes(&self, unit: LaneUnit, layout: Layout) -> Vec<i32> {
        let mut lanes = vec![0; layout.lane_count.into()];
        lanes[..LANE_COUNT].copy_from_slice(&self.offer.lanes);
        lanes[GATEWAY_LANE] = i32::from(GatewaySet::from_iter([self.id]).0)
            + (i32::from(self.is_withholding) << u16::BITS);
        let missing = MISSING_POWER_LANES.into_iter().zip(self.missing_powers);
        for (lane, power) in
            missing.chain(RETURNED_POWER_LANES.into_iter().zip(self.returned_powers))
        {
            lanes[lane] = unit.encode(power.0 as f64);
        }
        if !self.id.is_gateway() {
            if layout.level.is_test() {
                lanes[TEST_LANE] = 1;
            }
            lanes[BASIS_LANE] = i32::from(self.follows_basis);
            lanes[IDLE_LANE] = i32::from(self.is_idle);
            lanes[KEPT_CAPACITY_LANE] =
                i32::from(!self.is_idle) * unit.encode(self.leased_capacity.0 as f64);
            if self.offer.is_in_service() {
                lanes[RAMP_CAPACITY_LANE] = unit.encode(self.ramp_limits.capacity.0 as f64);
                lanes[RAMP_RATE_LANE] = unit.encode(self.ramp_limits.w_per_s);
            }
            lanes[MEMBERSHIP_LANE] = self.membership_tag;
            let encode =
                |duration: Duration| duration.div_duration_f64(DURATION_UNIT).round() as i32;
            lanes[AGE_LANE] = encode(self.age);
            lanes[REVERT_TIME_LANE] = encode(MAX_REVERT_TIME.min(self.revert_window.earliest));
            let classes = TimerClasses::new(self.revert_window, self.membership_tag);
            for (lane, term) in TIMER_CLASS_LANES.into_iter().zip(classes.0) {
                lanes[lane] = term;
            }
        }
        lanes
    }
}

/// Sums over the sites in service whose inverters have a ramp limit. No term depends on a charge level.
#[derive(Clone, Copy, Default)]
pub(crate) struct RampLimits {
    pub capacity: Energy,
    pub w_per_s: f64,
}

impl RampLimits {
    pub fn from_controller(controller: &Controller) -> Self {
        let capacity = controller.get_capacity();
        (controller.get_ramp_limit()).map_or_else(Self::default, |w_per_s| Self {
            capacity,
            // The lanes have room for every site's capacity.
            w_per_s: w_per_s.min(capacity.0 as f64),
        })
    }
}

/// The power that the leases assign to the sites that a total omits, at two commands.
#[derive(Clone, Copy, Default)]
pub(crate) struct MissingPower {
    pub commands: [Power; 2],
    pub powers: [Power; 2],
}

impl MissingPower {
    /// Returns the power at the nearest command between the two.
    pub fn interpolate(&self, command: Power) -> Power {
        let ([first, second], [first_power, second_power]) = (self.commands, self.powers);
        if first == second {
            return first_power;
        }
        let weight = ((command - first).0 as f64 / (second - first).0 as f64).clamp(0.0, 1.0);
        first_power + Power((weight * (second_power - first_power).0 as f64) as i64)
    }

    pub fn subtract(mut self, other: &Self) -> Self {
        for (power, command) in self.powers.iter_mut().zip(self.commands) {
            *power -= other.interpolate(command);
        }
        self
    }
}
