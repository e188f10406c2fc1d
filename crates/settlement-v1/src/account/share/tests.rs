//! The site has 1 MWh. In a fleet of 10 MWh, `FLEET_POWER_W` accrues 100 Wh a second.

use super::*;
use nexbridge_types::Energy;

const FLEET_POWER_W: i64 = 3_600_000;
const NAMEPLATE: Nameplate = Nameplate {
    capacity: Energy(1_000_000),
    max_charge: Power(720_000),
    max_discharge: Power(720_000),
};

fn build_report(expected_w: i64, metered_w: i64, site_count: i64) -> RoundReport {
    RoundReport {
        holds_command: true,
        is_in_service: true,
        expected_power: Power(expected_w),
        metered_power: Power(metered_w),
        available_charge: Power(FLEET_POWER_W),
        available_discharge: Power(FLEET_POWER_W),
        reachable_capacity: Energy(site_count * 1_000_000),
        in_service_capacity: Energy(site_count * 1_000_000),
        ..RoundReport::default()
    }
}

fn convert_to_instant(time_ms: u64) -> Instant {
    Instant(time_ms * 1_000)
}

fn feed_reports(share: &mut Share, seconds: impl IntoIterator<Item = u64>, report: RoundReport) {
    for second in seconds {
        let now = convert_to_instant(second * 1_000);
        share.handle_report(now, &report, &NAMEPLATE);
    }
}

fn get_share_wh(share: &Share, second: u64) -> i64 {
    (share.get_totals(convert_to_instant(second * 1_000), Duration::ZERO)).0
}

#[test]
fn step_accrues_from_the_target_whenever_it_is_reported() {
    // A target beyond the fleet's limit accrues at that limit.
    for (reported_s, target_w) in [(4, FLEET_POWER_W), (6, FLEET_POWER_W), (5, i64::MAX)] {
        let mut share = Share::default();
        feed_reports(&mut share, 1..=3, build_report(0, 0, 10));
        share.handle_target(convert_to_instant(3_250), Power(target_w));
        feed_reports(
            &mut share,
            4..reported_s,
            build_report(FLEET_POWER_W, 0, 10),
        );
        let report = build_report(FLEET_POWER_W, FLEET_POWER_W, 10);
        feed_reports(&mut share, reported_s..=10, report);
        assert_eq!(get_share_wh(&share, 10), 675, "reported at {reported_s} s");
    }
}

#[test]
fn lasting_deviation_from_the_target_accrues_as_metered() {
    // The power halves at 5.5 s on average.
    let mut share = Share::default();
    for (seconds, metered_w) in [(1..=5, FLEET_POWER_W), (6..=10, FLEET_POWER_W / 2)] {
        let report = build_report(FLEET_POWER_W, metered_w, 10);
        feed_reports(&mut share, seconds, report);
    }
    assert_eq!(get_share_wh(&share, 10), 450 + 225);
}

#[test]
fn share_accrues_through_stalled_rounds_but_not_through_a_pause() {
    for (is_running, expected_wh) in [(true, 800), (false, 200)] {
        let mut share = Share::default();
        let report = build_report(FLEET_POWER_W, FLEET_POWER_W, 10);
        feed_reports(&mut share, [1], report);
        for second in (2..9).filter(|_| is_running) {
            share.advance_time(convert_to_instant(second * 1_000));
        }
        share.handle_expiry(convert_to_instant(9_000));
        assert_eq!(get_share_wh(&share, 20), expected_wh);
    }
}

#[test]
fn island_accrues_nothing() {
    let connected = build_report(FLEET_POWER_W, FLEET_POWER_W, 10);
    let island = RoundReport {
        holds_command: false,
        ..build_report(0, 50_000, 2)
    };
    let mut share = Share::default();
    for (seconds, report) in [(1..3, island), (3..6, connected), (6..9, island)] {
        feed_reports(&mut share, seconds, report);
    }
    assert_eq!(get_share_wh(&share, 9), 300);
}

#[test]
fn remaining_site_takes_over_the_command_only_from_the_new_result() {
    // Nine tenths of the capacity leave with their power, and the site's limit clamps the command.
    let mut share = Share::default();
    let report = build_report(FLEET_POWER_W, FLEET_POWER_W, 10);
    feed_reports(&mut share, 1..=3, report);
    feed_reports(&mut share, [5], build_report(720_000, 360_000, 1));
    feed_reports(&mut share, [6], build_report(720_000, 720_000, 1));
    assert_eq!(get_share_wh(&share, 6), 400 + 200);
}

#[test]
fn balancing_flow_to_departed_sites_accrues_only_in_a_stall() {
    // The site was discharging at 1.8 MW into the others. Its tenth of that is 50 Wh a second, and
    // half of the stall beyond 2 s counts.
    for (result_s, expected_wh) in [(4, 0), (5, 0), (9, 100)] {
        let mut share = Share::default();
        feed_reports(&mut share, 1..=3, build_report(0, 0, 10));
        for second in 4..result_s {
            share.advance_time(convert_to_instant(second * 1_000));
        }
        feed_reports(&mut share, [result_s], build_report(0, 1_800_000, 1));
        feed_reports(&mut share, [result_s + 1], build_report(0, 0, 1));
        assert_eq!(get_share_wh(&share, result_s + 1), expected_wh);
    }
}

#[test]
fn restarted_site_accrues_the_deviation_that_its_idle_battery_explains() {
    // The process starts at 10 s. Its tenth of 360 kW is 10 Wh a second, and that of its rating 20 Wh.
    for (result_s, metered_w, expected_wh) in [
        (12, 0, 0),
        (12, 360_000, 20),
        (13, -360_000, -30),
        (12, 3_600_000, 40),
        (19, 360_000, 40),
    ] {
        let mut share = Share::default();
        (10..result_s).for_each(|second| share.advance_time(convert_to_instant(second * 1_000)));
        feed_reports(&mut share, [result_s], build_report(0, metered_w, 10));
        feed_reports(&mut share, [result_s + 1], build_report(0, 0, 10));
        assert_eq!(get_share_wh(&share, result_s + 1), expected_wh);
    }
}

#[test]
fn site_that_was_balancing_in_an_island_accrues_no_earlier_deviation() {
    let island = RoundReport {
        holds_command: false,
        ..build_report(0, 0, 10)
    };
    let mut share = Share::default();
    feed_reports(&mut share, 1..=3, island);
    feed_reports(&mut share, [4], build_report(0, 360_000, 9));
    assert_eq!(get_share_wh(&share, 4), 0);
}
