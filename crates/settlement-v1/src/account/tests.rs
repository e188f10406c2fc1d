use super::meter::Registers;
use super::*;
use nexbridge_types::{Energy, FleetTime, OffsetCharge};

/// 200 Wh a second.
const RATED_POWER_W: i64 = 720_000;

fn convert_to_instant(second: u64) -> Instant {
    Instant(second * 1_000_000)
}

/// An account with 30 s intervals that does not know the fleet time.
fn build_account(second: u64) -> Account {
    let schedule = Schedule {
        origin_ms: 0,
        interval_ms: 30_000,
    };
    let nameplate = Nameplate {
        capacity: Energy(1_000_000),
        max_charge: Power(RATED_POWER_W),
        max_discharge: Power(RATED_POWER_W),
    };
    Account::new(convert_to_instant(second), schedule, nameplate, second)
}

/// Fleet time equals the monotonic time. The site has a tenth of the capacity, and accrues 100 Wh a
/// second while it `holds_command`.
fn feed_report(account: &mut Account, second: u64, holds_command: bool) {
    let report = RoundReport {
        fleet_time: Some(FleetTime(second * 1_000)),
        holds_command,
        is_in_service: true,
        expected_power: Power(3_600_000),
        metered_power: Power(3_600_000),
        in_service_capacity: Energy(10_000_000),
        ..RoundReport::default()
    };
    account.handle_report(convert_to_instant(second), &report);
}

fn start_account(second: u64) -> Account {
    let mut account = build_account(second);
    feed_report(&mut account, second, false);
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
        power_step: Power(1),
        discharged_energy: Energy(discharged_wh),
        charged_energy: Energy(charged_wh),
        ..BatteryReading::default()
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

/// Feeds one reading per second at the rated power. The register has counted since time 0.
fn feed_discharge(account: &mut Account, seconds: impl IntoIterator<Item = u64>) {
    for second in seconds {
        let registers = [50_000 + 200 * second as i64, 70_000];
        feed_readings(account, [second], RATED_POWER_W, registers);
    }
}

fn build_checkpoint(account: &Account, second: u64) -> Checkpoint {
    (account.build_checkpoint(convert_to_instant(second))).unwrap()
}

/// The metered energy of interval 0, which ends between readings at 29 s and 31 s. The target changes
/// at `target_ms`, and the registers increase by `increases_wh`.
fn compute_boundary_wh(powers_w: [i64; 2], increases_wh: Registers, target_ms: u64) -> i64 {
    let mut account = start_account(29);
    feed_readings(&mut account, [29], powers_w[0], [50_000, 70_000]);
    account.handle_target(Instant(target_ms * 1_000), Power(-3_600_000));
    let registers = [50_000 + increases_wh[0], 70_000 + increases_wh[1]];
    feed_readings(&mut account, [31], powers_w[1], registers);
    let totals = account.get_totals(convert_to_instant(31), 0).unwrap();
    totals.metered_wh
}

#[test]
fn step_near_an_interval_end_is_booked_from_its_own_time() {
    for (step_ms, expected_wh) in [(29_000, -200), (29_500, 0), (30_000, 200), (30_500, 200)] {
        let discharged_wh = (step_ms as i64 - 29_000) / 5;
        let increases_wh = [discharged_wh, 400 - discharged_wh];
        // A new round result changes the site's power without a change of the target.
        for target_ms in [step_ms, 30_010, 31_000] {
            assert_eq!(
                compute_boundary_wh([RATED_POWER_W, -RATED_POWER_W], increases_wh, target_ms),
                expected_wh,
                "step at {step_ms} ms, target at {target_ms} ms"
            );
        }
    }
}

#[test]
fn pulse_between_the_readings_around_an_interval_end_is_spread_evenly() {
    // 72 kW is 20 Wh a second. The pulse adds 160 Wh to the higher of the two powers.
    for powers_w in [[72_000, 72_000], [72_000, 36_000], [36_000, 72_000]] {
        let metered_wh = compute_boundary_wh(powers_w, [200, 0], 30_010);
        assert_eq!(metered_wh, 100, "between {powers_w:?} W");
    }
}

#[test]
fn intervals_that_end_before_the_time_is_known_get_their_own_energy() {
    let mut account = build_account(1);
    feed_discharge(&mut account, (1..70).step_by(2));
    feed_report(&mut account, 70, false);
    assert_eq!(get_metered_wh(&account), [200 * 29, 200 * 59]);
    assert_eq!(account.get_closed_interval(), Some(1));
}

#[test]
fn energy_after_a_boundary_that_no_checkpoint_has_stays_in_the_next_interval() {
    let mut first = start_account(1);
    feed_discharge(&mut first, 1..=28);
    let mut checkpoint = build_checkpoint(&first, 28);
    // The site restarts twice.
    for second in [33, 34] {
        let mut account = start_account(second);
        account.handle_checkpoint(&checkpoint);
        feed_discharge(&mut account, [second]);
        let totals = account.get_totals(convert_to_instant(second), 0).unwrap();
        assert_eq!(totals.metered_wh, 200 * 29, "restart at {second} s");
        checkpoint = build_checkpoint(&account, second);
    }
}

#[test]
fn late_checkpoint_from_a_neighbor_restores_the_share_that_an_old_disk_lacks() {
    let mut first = start_account(1);
    let checkpoints = Vec::from_iter((1..=10).map(|second| {
        feed_report(&mut first, second, true);
        feed_discharge(&mut first, [second]);
        build_checkpoint(&first, second)
    }));
    // The second process has the old disk and runs in an island, for longer than the first.
    let mut second = start_account(12);
    second.handle_checkpoint(&checkpoints[1]);
    feed_discharge(&mut second, 12..=39);
    let mut third = start_account(42);
    third.handle_checkpoint(&build_checkpoint(&second, 39));
    third.handle_checkpoint(&build_checkpoint(&second, 40).to_compact(1));
    for index in [5, 9, 7, 9] {
        third.handle_checkpoint(&checkpoints[index]);
    }
    feed_discharge(&mut third, 42..=61);
    for (interval, metered_wh) in [(0, 200 * 29), (1, 200 * 59)] {
        let totals = third.get_totals(convert_to_instant(61), interval).unwrap();
        // A checkpoint's share runs 0.5 s ahead.
        assert_eq!(
            (totals.metered_wh, totals.accrued_share_wh),
            (metered_wh, 950)
        );
    }
}

#[test]
fn forecast_after_a_power_loss_ends_halfway_between_the_newest_copy_and_the_next_synchronization() {
    let mut stopped = start_account(1);
    feed_discharge(&mut stopped, 1..=10);
    let synchronized = build_checkpoint(&stopped, 10).extend_forecast(Duration::from_secs(4));
    feed_discharge(&mut stopped, [11]);
    let copy = build_checkpoint(&stopped, 11);
    for checkpoints in [[&synchronized, &copy], [&copy, &synchronized]] {
        let mut account = start_account(25);
        for checkpoint in checkpoints {
            account.handle_checkpoint(checkpoint);
        }
        // The meter was reset. The site has stopped at 13 s on average, and its battery at 14.75 s.
        feed_readings(&mut account, 25..62, 0, [100, 0]);
        assert_eq!(get_metered_wh(&account), [2_750; 2]);
    }
}

#[test]
fn forecast_does_not_grow_while_a_later_process_has_no_reading() {
    let mut first = start_account(1);
    feed_discharge(&mut first, 1..=10);
    let mut second = start_account(12);
    second.handle_checkpoint(&build_checkpoint(&first, 10));
    let mut third = start_account(28);
    for time_s in [13, 27] {
        third.handle_checkpoint(&build_checkpoint(&second, time_s));
    }
    // The meter was reset, so the forecast of 2.25 s counts.
    feed_readings(&mut third, 28..62, 0, [100, 0]);
    assert_eq!(get_metered_wh(&third), [1_800 + 450; 2]);
}

/// The checkpoint of a process that has discharged 1,800 Wh by its last reading at 10 s.
fn build_stopped_checkpoint() -> Checkpoint {
    let mut account = start_account(1);
    feed_discharge(&mut account, 1..=10);
    build_checkpoint(&account, 10)
}

/// The checkpoint of a process that reads the meter once and never learns the fleet time.
fn build_undated_checkpoint(
    previous: &Checkpoint,
    (second, clock_error_s): (u64, i64),
    power_w: i64,
    registers: Registers,
) -> Checkpoint {
    let (mut account, now) = (build_account(second), convert_to_instant(second));
    account.handle_checkpoint(previous);
    let estimate_s = second.saturating_add_signed(clock_error_s);
    account.handle_time_estimate(now, FleetTime(estimate_s * 1_000));
    feed_readings(&mut account, [second], power_w, registers);
    account.build_undated_checkpoint(now).unwrap()
}

fn restart_with_registers(checkpoint: &Checkpoint, registers: Registers) -> Account {
    let mut account = start_account(25);
    account.handle_checkpoint(checkpoint);
    feed_readings(&mut account, 25..62, 0, registers);
    account
}

#[test]
fn reading_without_the_fleet_time_survives_a_reset_and_further_crashes() {
    // The outage moved 100 Wh, where the forecast has 450 Wh. The meter is reset after 15 s.
    let mut checkpoint = build_stopped_checkpoint();
    for (second, registers) in [(12, [52_100, 70_000]), (15, [52_100, 70_000])] {
        checkpoint = build_undated_checkpoint(&checkpoint, (second, 0), 0, registers);
    }
    let account = restart_with_registers(&checkpoint, [0, 30]);
    assert_eq!(get_metered_wh(&account), [1_900 - 30; 2]);
}

#[test]
fn restart_without_the_fleet_time_ends_the_forecast_of_a_reset_meter() {
    // The restart at 11 s stops the battery. The meter was reset at 10.5 s.
    let stopped = build_stopped_checkpoint();
    let checkpoint = build_undated_checkpoint(&stopped, (11, 0), RATED_POWER_W, [100, 0]);
    let account = restart_with_registers(&checkpoint, [110, 0]);
    assert_eq!(get_metered_wh(&account), [1_800 + 200 + 10; 2]);
}

#[test]
fn reading_whose_estimated_time_is_outside_the_outage_is_ignored() {
    for clock_error_s in [-8, 300] {
        let stopped = build_stopped_checkpoint();
        let checkpoint =
            build_undated_checkpoint(&stopped, (12, clock_error_s), 0, [52_100, 70_000]);
        let account = restart_with_registers(&checkpoint, [52_150, 70_000]);
        assert_eq!(get_metered_wh(&account), [1_950; 2], "{clock_error_s} s");
    }
}
