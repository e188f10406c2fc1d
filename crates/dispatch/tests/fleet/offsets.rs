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

/// Returns the largest true distance of a site of `rows` from their mean, in points.
fn measure_max_distance(fleet: &mut Fleet, rows: &[[f64; 4]]) -> f64 {
    let levels = Vec::from_iter(
        (0..rows.len()).map(|index| fleet.get_battery(index).get_charge().expose_percent()),
    );
    let stored: f64 = (levels.iter().zip(rows))
        .map(|(level, row)| level * row[0])
        .sum();
    let mean = stored / rows.iter().map(|row| row[0]).sum::<f64>();
    (levels.iter()).fold(0.0, |max, level| (level - mean).abs().max(max))
}

/// Six small sites start 1.95 points from the mean, on the side of `sign`. The others' owners keep them from it.
fn assert_band_holds_beside_blocked_sites(sign: f64, command_w: f64) {
    let mut rows = vec![[4.0, 1.0, 0.0, 50.0 - sign * 2.6]; 3];
    rows.extend([0.9, -0.9].map(|offset| [1.0, 1.0, offset, 50.0]));
    rows.extend([1.0, 0.4, -0.4, -1.0].map(|offset| [0.5, 1.0, offset, 50.0]));
    let mut fleet = create_fleet(&build_sites(&rows));
    let mut limits = nexbridge_dispatch::OwnerLimits::default();
    if sign > 0.0 {
        limits.max_charge_percent = rows[0][3];
    } else {
        limits.min_charge_percent = rows[0][3];
    }
    for index in 0..3 {
        (fleet.get_controller_mut(index).set_owner_limits(limits)).unwrap();
    }
    for _ in 0..60 {
        fleet.run_setpoint(Power(command_w as i64));
        let distance = measure_max_distance(&mut fleet, &rows);
        assert!(
            distance <= 2.0,
            "outside the band: {distance} points at {command_w} W"
        );
    }
}

#[test]
fn sites_stay_in_the_band_while_those_beyond_the_mean_are_at_their_owners_limits() {
    for (sign, command_w) in [(1.0, 0.0), (-1.0, 0.0), (1.0, 20e3)] {
        assert_band_holds_beside_blocked_sites(sign, command_w);
    }
}

#[test]
fn lasting_command_keeps_the_sites_in_the_band_beside_owners_limits() {
    for sign in [-1.0, 1.0] {
        for command_w in [20e3, 100e3, 300e3, 1e6] {
            assert_band_holds_beside_blocked_sites(sign, sign * command_w);
        }
    }
}

#[test]
fn small_site_reaches_the_band_beside_a_dominant_site_with_the_opposite_offset() {
    for site_count in [20, 200] {
        let mut rows = vec![[0.5, 1.0, 1.0, 50.0]; site_count];
        rows[0] = [5.0 * site_count as f64, 1.0, 1.0, 50.0];
        rows[1] = [0.5, 1.0, -1.0, 52.03];
        let mut fleet = create_fleet(&build_sites(&rows));
        hold_command(&mut fleet, Power::ZERO, 60);
        let distance = measure_max_distance(&mut fleet, &rows);
        assert!(distance <= 2.0, "{distance} points with {site_count} sites");
        assert_within_tolerance(&fleet);
    }
}
