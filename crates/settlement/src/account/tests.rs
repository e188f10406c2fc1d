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

fn build_report(power_w: i64, holds_command: bool) -> RoundReport {
    RoundReport {
        holds_command,
        is_in_service: true,
        metered_power: Power(power_w),
        metering_delay: Duration::from_secs(1),
        in_service_capacity: Energy(10_000_000),
        ..RoundReport::default()
    }
}

/// Returns the accrued share of a site with a tenth of the capacity, after one report per second.
/// The metering delay is 1 s, and a fleet power of 3.6 MW accrues 100 Wh a second.
fn measure_share_wh(reports: &[(i64, bool)]) -> i64 {
    let mut share = Share::default();
    for (&(power_w, holds_command), second) in reports.iter().zip(1..) {
        let report = build_report(power_w, holds_command);
        share.handle_report(convert_to_instant(second), &report, Energy(1_000_000));
    }
    let end = convert_to_instant(reports.len() as u64);
    share.get_totals(end, Duration::ZERO).0
}

#[test]
fn share_covers_the_metering_delay_of_a_step() {
    // The step is reported at 3.5 s on average, so the fleet has delivered from 2.5 to 5 s.
    let reports = [0, 0, 0, 3_600_000, 3_600_000].map(|power_w| (power_w, true));
    assert_eq!(measure_share_wh(&reports), 250);
}

#[test]
fn share_after_a_start_excludes_the_metering_delay_of_the_next_step() {
    // The first target is reported without a delay, so the fleet has delivered from 1.5 to 3.5 s.
    let reports = [0, 3_600_000, 3_600_000, 3_600_000, 0, 0].map(|power_w| (power_w, true));
    assert_eq!(measure_share_wh(&reports), 200);
}

#[test]
fn joining_and_leaving_the_command_have_no_metering_delay() {
    let (island, connected) = ((0, false), (3_600_000, true));
    let reports = [island, island, connected, connected, connected, island];
    assert_eq!(measure_share_wh(&reports), 300);
}

#[test]
fn loss_of_other_sites_is_no_step_in_the_share() {
    // Nine tenths of the capacity leave with their power, so the site accrues 100 Wh a second throughout.
    let mut share = Share::default();
    for (site_count, second) in [10, 10, 10, 1, 1].into_iter().zip(1..) {
        let report = RoundReport {
            in_service_capacity: Energy(site_count * 1_000_000),
            ..build_report(site_count * 360_000, true)
        };
        share.handle_report(convert_to_instant(second), &report, Energy(1_000_000));
    }
    assert_eq!(
        share.get_totals(convert_to_instant(5), Duration::ZERO).0,
        400
    );
}
