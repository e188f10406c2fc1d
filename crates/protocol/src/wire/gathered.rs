//! Decodes the sum of an epoch's lanes.

use super::announcement::Statement;
use super::lanes::*;
use super::result::EpochResult;
use super::timer_classes::TimerClasses;
use nexbridge_dispatch::{FleetTotals, HOLD_COUNT};
use nexbridge_types::service::TotalsSource;
use nexbridge_types::{Energy, GatewaySet, Power};
use std::time::Duration;

/// The sum of an epoch's inputs.
pub(crate) struct Gathered {
    pub result: EpochResult,
    pub idle_site_count: u32,
    pub kept_capacity: Energy,
    pub mean_age: Duration,
    pub has_withholding_site: bool,
    /// Of the earliest times at which the sites' inverters revert.
    pub mean_revert_time: Duration,
    pub timer_classes: TimerClasses,
    pub ramp_limits: RampLimits,
    pub missing_power: MissingPower,
    pub returned_powers: [Power; HOLD_COUNT],
}

impl Gathered {
    pub fn from_lanes(
        sequence: u32,
        statement: &Statement,
        basis_site_count: Option<u32>,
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
        let decode_mean =
            |lane: usize| DURATION_UNIT * lanes[lane] as u32 / totals.get_site_count().max(1);
        Self {
            result: EpochResult {
                sequence,
                gateways: GatewaySet(lanes[GATEWAY_LANE] as u16),
                membership_digest: lanes[MEMBERSHIP_LANE],
                keeps_basis: basis_site_count == Some(lanes[BASIS_LANE] as u32),
                source: TotalsSource::Gather,
                has_gained_sites: basis_site_count
                    .is_some_and(|count| count < totals.get_site_count()),
                totals,
            },
            idle_site_count: lanes[IDLE_LANE] as u32,
            kept_capacity: Energy(unit.decode(lanes[KEPT_CAPACITY_LANE])),
            mean_age: decode_mean(AGE_LANE),
            mean_revert_time: decode_mean(REVERT_TIME_LANE),
            timer_classes: TimerClasses(TIMER_CLASS_LANES.map(|lane| lanes[lane])),
            ramp_limits: RampLimits {
                capacity: Energy(unit.decode(lanes[RAMP_CAPACITY_LANE])),
                w_per_s: unit.decode(lanes[RAMP_RATE_LANE]) as f64,
            },
            missing_power: MissingPower {
                commands: statement.held_commands.map(Power::from),
                powers: MISSING_POWER_LANES.map(|lane| Power(unit.decode(lanes[lane]))),
            },
            returned_powers: RETURNED_POWER_LANES.map(|lane| Power(unit.decode(lanes[lane]))),
            has_withholding_site: lanes[GATEWAY_LANE] >> u16::BITS != 0,
        }
    }
}
