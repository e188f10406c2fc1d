use super::meter::Registers;
use super::*;
use nexbridge_types::{Energy, FleetTime, OffsetCharge, Power};

/// 200 Wh a second.
const RATED_POWER_W: i64 = 720_000;

fn convert_to_instant(second: u64) -> Instant {
    Instant(second * 1_000_000)
}

/// Starts an account with 30 s intervals. Fleet time equals the monotonic time.
fn start_account(second: u64) -> Account {
    let schedule = Schedule {
        origin_ms: 0,
        interval_ms: 30_000,
    };
    let nameplate = Nameplate {
        capacity: Energy(1_000_000),
        max_charge: Power(RATED_POWER_W),
        max_discharge: Power(RATED_POWER_W),
    };
    let mut account = Account::new(convert_to_instant(second), schedule, nameplate, second);
    let report = RoundReport {
        fleet_time: Some(FleetTime(second * 1_000)),
        ..RoundReport::default()
    };
    account.handle_report(convert_to_instant(second), &report);
    account
}

/// Feeds one reading per second. The registers do not change between them.
fn feed_readings(
    account: &mut Account,
    seconds: impl IntoIterator<Item = u64>,
    power_w: i64,
    [discharged_wh, charged_wh]: Registers,
) {
    let reading = BatteryReading {
        charge: OffsetCharge::from_percent(50.0),
        power: Power(power_w),
        discharged_energy: Energy(discharged_wh),
        charged_energy: Energy(charged_wh),
        is_operating: true,
    };
    for second in seconds {
        account.handle_reading(convert_to_instant(second), &reading);
    }
}

/// The cumulative metered energy at the ends of intervals 0 and 1.
fn get_metered_wh(account: &Account) -> [i64; 2] {
    let now = convert_to_instant(61);
    [0, 1].map(|interval| account.get_totals(now, interval).unwrap().metered_wh)
}

#[test]
fn first_energy_of_a_new_meter_is_booked_in_its_own_interval() {
    // At 0 W, the energy has moved between two readings.
    for power_w in [-RATED_POWER_W, 0] {
        let mut account = start_account(1);
        feed_readings(&mut account, 1..35, 0, [0, 0]);
        feed_readings(&mut account, [35], power_w, [0, 170]);
        feed_readings(&mut account, 36..62, 0, [0, 180]);
        assert_eq!(get_metered_wh(&account), [0, -180], "at {power_w} W");
    }
}

#[test]
fn count_after_a_reset_at_zero_power_is_exact() {
    // The power readings estimate 100 Wh up to the first nonzero value.
    for count_wh in [30, 170] {
        let mut account = start_account(1);
        feed_readings(&mut account, 1..20, 0, [50_000, 70_000]);
        feed_readings(&mut account, 20..35, 0, [0, 0]);
        feed_readings(&mut account, [35], RATED_POWER_W, [count_wh, 0]);
        feed_readings(&mut account, 36..50, 0, [count_wh + 10, 0]);
        feed_readings(&mut account, [50], -RATED_POWER_W, [count_wh + 10, 20]);
        feed_readings(&mut account, 51..62, 0, [count_wh + 10, 25]);
        assert_eq!(get_metered_wh(&account), [0, count_wh + 10 - 25]);
    }
}

#[test]
fn reset_during_an_outage_keeps_the_forecast_whichever_register_counts_first() {
    let mut stopped = start_account(1);
    feed_readings(&mut stopped, [1], RATED_POWER_W, [50_000, 70_000]);
    feed_readings(&mut stopped, [2], RATED_POWER_W, [50_200, 70_000]);
    let checkpoint = stopped.build_checkpoint(convert_to_instant(2)).unwrap();
    // The forecast covers half a checkpoint period and the revert time, which is 2.25 s.
    let outage_end_wh = 200 + 450;
    for (sign, registers) in [(1, [170, 0]), (-1, [0, 170])] {
        let mut account = start_account(25);
        account.handle_checkpoint(&checkpoint);
        feed_readings(&mut account, 25..35, 0, [0, 0]);
        feed_readings(&mut account, [35], sign * RATED_POWER_W, registers);
        feed_readings(&mut account, 36..62, 0, registers);
        let expected_wh = [outage_end_wh, outage_end_wh + sign * 170];
        assert_eq!(get_metered_wh(&account), expected_wh);
    }
}
