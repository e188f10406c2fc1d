//! Small fleets whose secret offsets are unfavorable.

use crate::*;
use nexbridge_battery::{ChargeOffset, TrueCharge};
use nexbridge_battery_simulator::{BatteryParameters, Misbehavior};
use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;
use nexbridge_types::{Energy, Nameplate, SecretKey};

/// Takes each site's capacity in MWh, C-rate, offset as a share of the largest one, and level in percent.
fn build_sites(rows: &[[f64; 4]]) -> Vec<SiteParameters> {
    let build_site = |&[capacity_mwh, c_rate, offset_share, percent]: &[f64; 4]| {
        let rating = Power((capacity_mwh * c_rate * 1e6) as i64);
        SiteParameters {
            battery: BatteryParameters {
                nameplate: Nameplate {
                    capacity: Energy((capacity_mwh * 1e6) as i64),
                    max_charge: rating,
                    max_discharge: rating,
                },
                initial_charge: TrueCharge::from_percent(percent),
                round_trip_efficiency_percent: 90.0,
                inverter: nexbridge_scenario::Inverter::IDEAL,
                meter_seed: 0,
            },
            offset: find_offset(offset_share * MAX_CHARGE_OFFSET_PERCENT),
        }
    };
    rows.iter().map(build_site).collect()
}

fn find_offset(expected_percent: f64) -> ChargeOffset {
    let measure_error = |offset: &ChargeOffset| {
        (offset.apply(TrueCharge::from_percent(0.0)).get_percent() - expected_percent).abs()
    };
    (0..=u8::MAX)
        .map(|byte| ChargeOffset::from_secret(&SecretKey::from_bytes([byte; 32])))
        .min_by(|left, right| measure_error(left).total_cmp(&measure_error(right)))
        .unwrap()
}

#[test]
fn saturated_fleet_delivers_its_rating_until_the_reserve() {
    for (sign, percent) in [(1.0, 4.0), (-1.0, 96.0)] {
        // The offset makes the sites seem nearer to the limit, and 1C has the longest reference taper.
        let mut fleet = create_fleet(&build_sites(&[[2.0, 1.0, -sign, percent]; 3]));
        hold_command(&mut fleet, Power((sign * 1e9) as i64), 200);
        assert_within_tolerance(&fleet);
    }
}

#[test]
fn site_that_seems_near_the_mean_gets_a_share_of_scarce_balancing_power() {
    // The sites below the mean can absorb about half of what those above it can supply.
    let mut fleet = create_fleet(&build_sites(&[
        [3.9, 0.3, 0.5, 47.9],
        [2.3, 0.7, -0.5, 47.9],
        [3.3, 0.3, 0.9, 48.0],
        [3.6, 1.0, 0.8, 52.1],
        [2.0, 0.6, 0.8, 51.9],
        [1.8, 0.8, -0.9, 52.3],
        [2.3, 0.5, 0.8, 51.8],
    ]));
    hold_command(&mut fleet, Power::ZERO, 200);
    assert_balanced_in_time(&fleet);
}

#[test]
fn small_sites_are_not_pushed_out_of_the_band_to_balance_large_ones() {
    let mut fleet = create_fleet(&build_sites(&[
        [3.5, 0.8, 0.8, 52.47],
        [0.6, 0.5, 0.8, 48.78],
        [0.6, 0.7, 1.0, 48.3],
        [2.2, 0.8, -0.8, 48.49],
        [3.5, 0.8, -0.5, 48.55],
        [0.8, 0.9, -0.4, 51.7],
    ]));
    hold_command(&mut fleet, Power::ZERO, 200);
    assert_balanced_in_time(&fleet);
}

#[test]
fn returning_site_starts_toward_the_mean_that_includes_it() {
    // Site 0 is above the mean of sites 2 and 3, and below that of all four.
    let mut fleet = create_fleet(&build_sites(&[
        [2.0, 0.5, 0.5, 48.5],
        [4.0, 0.5, 0.5, 56.0],
        [2.0, 0.5, 0.5, 46.0],
        [2.0, 0.5, 0.5, 46.0],
    ]));
    for is_tripped in [true, false] {
        (0..2).for_each(|index| fleet.set_misbehavior(index, Misbehavior::Trip, is_tripped));
        fleet.run_setpoint(Power::ZERO);
    }
    let power = fleet.get_battery(0).get_power();
    assert!(power < Power::ZERO, "site 0 delivers {} W", power.0);
}
