//! The push-sum lanes of a dispatch epoch, and their conversion to fleet totals.

use super::announcement::{EpochResult, Statement};
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, LaneUnit, Offer, Reservation, define_lanes};
use nexbridge_push_sum::gather::{Gather, GatherMessage, Sum};
use nexbridge_types::{GatewaySet, Level, NodeId, Power, SUPPORTED_LEVELS};
use serde::{Deserialize, Serialize};
use std::time::Duration;

define_lanes! {
    first = LANE_COUNT;
    /// Gateway `g<i>` contributes 2^`i`. The upper 16 bits count the sites that withhold a part of their
    /// assignment.
    pub GATEWAY_LANE;
    /// Counts the sites that know that the epoch's basis counts them, and still follow its term's leases.
    BASIS_LANE;
    MEMBERSHIP_LANE;
    /// The age of the epoch when the site joined it.
    AGE_LANE;
    /// Counts the sites that deliver nothing under the leases of the basis's term, as after a restart.
    IDLE_LANE;
    /// Their sums are the power that the newest lease assigns to the sites that the epoch omits, and its two limits.
    RESERVATION_LANES[3];
    end = pub EPOCH_LANE_COUNT
}

/// Counts the sites that know it. See [`Level::is_test`].
const TEST_LANE: usize = EPOCH_LANE_COUNT;

/// The most lanes that a node sums, including those that it does not know. With the check lane, a mask then takes
/// four blocks of BLAKE3 output.
pub const MAX_LANE_COUNT: usize = 62;
const _: () = assert!(TEST_LANE < MAX_LANE_COUNT);

/// The sum of the ages of 500,000 sites then fits the lane.
const AGE_UNIT: Duration = Duration::from_millis(10);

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
    pub membership_tag: i32,
    pub age: Duration,
    pub is_withholding: bool,
    pub reservation_term: Reservation,
}

impl Input {
    pub fn to_lanes(&self, unit: LaneUnit, layout: Layout) -> Vec<i32> {
        let mut lanes = vec![0; layout.lane_count.into()];
        lanes[..LANE_COUNT].copy_from_slice(&self.offer.lanes);
        lanes[GATEWAY_LANE] = i32::from(GatewaySet::from_iter([self.id]).0)
            + (i32::from(self.is_withholding) << u16::BITS);
        let term = self.reservation_term;
        let powers = [term.power, term.lowest_power, term.highest_power];
        for (lane, power) in RESERVATION_LANES.into_iter().zip(powers) {
            lanes[lane] = unit.encode(power.0 as f64);
        }
        if !self.id.is_gateway() {
            if layout.level.is_test() {
                lanes[TEST_LANE] = 1;
            }
            lanes[BASIS_LANE] = i32::from(self.follows_basis);
            lanes[IDLE_LANE] = i32::from(self.is_idle);
            lanes[MEMBERSHIP_LANE] = self.membership_tag;
            lanes[AGE_LANE] = self.age.div_duration_f64(AGE_UNIT).round() as i32;
        }
        lanes
    }
}

/// The sum of an epoch's inputs.
pub(crate) struct Gathered {
    pub result: EpochResult,
    pub mean_age: Duration,
    pub idle_site_count: u32,
    pub has_withholding_site: bool,
    pub reservation: Reservation,
}

impl Gathered {
    pub fn from_lanes(
        sequence: u32,
        statement: &Statement,
        basis_site_count: Option<u32>,
        basis_command: Power,
        lanes: [i32; MAX_LANE_COUNT],
    ) -> Self {
        if statement.layout.level.is_test() {
            log::info!("the test lane counts {} sites", lanes[TEST_LANE]);
        }
        let unit = statement.get_unit();
        let totals = FleetTotals {
            lanes: std::array::from_fn(|lane| lanes[lane]),
            unit,
            topic: statement.topic,
        };
        let [power, lowest_power, highest_power] =
            RESERVATION_LANES.map(|lane| Power(unit.decode(lanes[lane])));
        Self {
            result: EpochResult {
                sequence,
                gateways: GatewaySet(lanes[GATEWAY_LANE] as u16),
                membership_digest: lanes[MEMBERSHIP_LANE],
                keeps_basis: basis_site_count == Some(lanes[BASIS_LANE] as u32),
                totals,
            },
            mean_age: AGE_UNIT * lanes[AGE_LANE] as u32 / totals.get_site_count().max(1),
            reservation: Reservation {
                command: basis_command,
                power,
                lowest_power,
                highest_power,
            },
            idle_site_count: lanes[IDLE_LANE] as u32,
            has_withholding_site: lanes[GATEWAY_LANE] >> u16::BITS != 0,
        }
    }
}
