//! A healthy meter under commands that change between two readings.

use super::*;
use nexbridge_types::{Energy, Nameplate, Power};

const RATING_W: i64 = 1_000_000;
const CAPACITY_WH: i64 = 1_500_000;

fn create_bill() -> Bill {
    let limits = Limits::new(&Nameplate {
        capacity: Energy(CAPACITY_WH),
        max_charge: Power(RATING_W),
        max_discharge: Power(RATING_W),
    });
    let baseline = Sample::new(FleetTime(0), Registers::default(), MaskedCharge(0));
    Bill::new(baseline, limits)
}

/// Reads a square wave once a second, asserts that the totals are exact, and counts the readings that are estimates.
fn count_estimates(spacing_ms: u64) -> usize {
    let mut bill = create_bill();
    let (mut energies_wh, mut estimate_count) = ([0.0_f64; 2], 0);
    for time_ms in 0..120_000 {
        let is_charging = time_ms / spacing_ms % 2 == 1;
        if time_ms % 1_000 == 0 {
            let [discharged_wh, charged_wh] = energies_wh.map(|wh| wh as i64);
            let reading = BatteryReading {
                power: Power(if is_charging { -RATING_W } else { RATING_W }),
                discharged_energy: Energy(discharged_wh),
                charged_energy: Energy(charged_wh),
                ..BatteryReading::default()
            };
            let stored_wh = 0.95 * energies_wh[1] - energies_wh[0] / 0.95;
            let charge = MaskedCharge((1e8 * stored_wh / CAPACITY_WH as f64) as i64);
            bill.handle_reading(FleetTime(time_ms), &reading, charge);
            let total = bill.total;
            assert_eq!(
                [total.discharged_wh, total.charged_wh],
                [discharged_wh, charged_wh]
            );
            estimate_count += usize::from(bill.is_marked);
        }
        energies_wh[usize::from(is_charging)] += RATING_W as f64 / 3.6e6;
    }
    estimate_count
}

#[test]
fn reversals_at_most_once_a_second_are_no_estimate() {
    for spacing_ms in [1_000, 1_270, 2_030] {
        assert_eq!(count_estimates(spacing_ms), 0, "every {spacing_ms} ms");
    }
}

#[test]
fn reversals_between_two_readings_are_no_estimate() {
    for spacing_ms in [100, 250, 333, 500, 770] {
        assert_eq!(count_estimates(spacing_ms), 0, "every {spacing_ms} ms");
    }
}

#[test]
fn first_power_of_a_new_meter_is_no_estimate() {
    let mut bill = create_bill();
    // The registers have counted less than 1 Wh.
    for (time_ms, power_w) in [(1_000, 0), (1_080, 71_300)] {
        let reading = BatteryReading {
            power: Power(power_w),
            ..BatteryReading::default()
        };
        bill.handle_reading(FleetTime(time_ms), &reading, MaskedCharge(0));
    }
    assert!(!bill.is_marked, "exact counts are marked");
}
