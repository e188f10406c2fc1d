//! The push-sum lanes of a dispatch epoch, and their conversion to fleet totals.

use super::announcement::EpochResult;
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, LaneUnit, Offer, Reservation};
use nexbridge_push_sum::gather::{Gather, GatherMessage, Sum};
use nexbridge_types::{GatewaySet, NodeId, Power};
use std::time::Duration;

/// Gateway `g<i>` contributes 2^`i`. The upper 16 bits count the sites that withhold a part of their
/// assignment.
pub const GATEWAY_LANE: usize = LANE_COUNT;
/// Counts the sites that know that the epoch's basis counts them, and still follow its term's leases.
const BASIS_LANE: usize = LANE_COUNT + 1;
const MEMBERSHIP_LANE: usize = LANE_COUNT + 2;
/// The age of the epoch when the site joined it.
const AGE_LANE: usize = LANE_COUNT + 3;
/// Counts the sites that deliver nothing under the leases of the basis's term, as after a restart.
const IDLE_LANE: usize = LANE_COUNT + 4;
/// Their sums are the power that the newest lease assigns to the sites that the epoch omits, and its two limits.
const RESERVATION_LANES: [usize; 3] = [LANE_COUNT + 5, LANE_COUNT + 6, LANE_COUNT + 7];
pub const EPOCH_LANE_COUNT: usize = LANE_COUNT + 8;

/// The sum of the ages of 500,000 sites then fits the lane.
const AGE_UNIT: Duration = Duration::from_millis(10);

pub type DispatchEpoch = Gather<EPOCH_LANE_COUNT>;
pub type EpochSum = Sum<EPOCH_LANE_COUNT>;
pub type EpochMessage = GatherMessage<EpochSum>;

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
    pub fn to_lanes(&self, unit: LaneUnit) -> [i32; EPOCH_LANE_COUNT] {
        let mut lanes = [0; EPOCH_LANE_COUNT];
        lanes[..LANE_COUNT].copy_from_slice(&self.offer.lanes);
        lanes[GATEWAY_LANE] = i32::from(GatewaySet::from_iter([self.id]).0)
            + (i32::from(self.is_withholding) << u16::BITS);
        let term = self.reservation_term;
        let powers = [term.power, term.lowest_power, term.highest_power];
        for (lane, power) in RESERVATION_LANES.into_iter().zip(powers) {
            lanes[lane] = unit.encode(power.0 as f64);
        }
        if !self.id.is_gateway() {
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
        unit: LaneUnit,
        basis_site_count: Option<u32>,
        basis_command: Power,
        lanes: [i32; EPOCH_LANE_COUNT],
    ) -> Self {
        let totals = FleetTotals {
            lanes: std::array::from_fn(|lane| lanes[lane]),
            unit,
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
