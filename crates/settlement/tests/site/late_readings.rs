//! The interval that gets the energy when a battery's reading is late at an interval's end.

use crate::fleet::{Fleet, INITIAL_WH};
use std::time::Duration;

const SITE_INDEX: usize = 1;
const RATE_WH: i64 = 100;
/// A prompt reading is up to 1.25 s old at the interval's end.
const MAX_ERROR_WH: i64 = RATE_WH * 5 / 4;

/// Runs for 60 s without the readings of the seconds that `is_missing` selects. Asserts that the bill up to each interval's
/// end is the energy up to that time, and is not marked as an estimate. With `is_in_flight`, the first reading after the
/// missing ones was taken when they began.
fn assert_intervals_get_their_energy(
    request_cycle: Duration,
    is_in_flight: bool,
    is_missing: impl Fn(u32) -> bool,
) {
    let mut fleet = Fleet::start();
    fleet.sites[SITE_INDEX].request_cycle = request_cycle;
    fleet.run_until(10.0);
    let mut expected_wh = Vec::new();
    for second in 10..60 {
        fleet.sites[SITE_INDEX].is_stalled = is_missing(second);
        if is_in_flight && !is_missing(second) {
            fleet.sites[SITE_INDEX].latency_s = (0..second)
                .rev()
                .take_while(|other| is_missing(*other))
                .count();
        }
        fleet.run_until(f64::from(second) + 0.5);
        if second % 10 == 0 {
            expected_wh.push(fleet.sites[SITE_INDEX].discharged_wh - INITIAL_WH);
        }
    }
    fleet.sites[SITE_INDEX].is_stalled = false;
    fleet.settle_all_energy();
    fleet.assert_billed_once(SITE_INDEX);
    let site = &fleet.sites[SITE_INDEX];
    let mut billed_wh = 0;
    for (interval, (wh, expected_wh)) in site
        .list_billed_wh()
        .into_iter()
        .zip(expected_wh)
        .enumerate()
    {
        billed_wh += wh;
        assert!(
            (billed_wh - expected_wh).abs() <= MAX_ERROR_WH,
            "billed {billed_wh} Wh up to interval {interval}, expected {expected_wh} Wh"
        );
    }
    assert_eq!(site.list_estimated_intervals(), [0_usize; 0]);
}

#[test]
fn stall_at_an_interval_end_moves_no_energy_to_another_interval() {
    for missing_seconds in [29..=29, 28..=29, 29..=30, 27..=30, 29..=32] {
        assert_intervals_get_their_energy(Duration::ZERO, false, |second| {
            missing_seconds.contains(&second)
        });
    }
}

#[test]
fn reading_that_stalls_across_an_interval_end_moves_no_energy_to_another_interval() {
    for missing_seconds in [29..=29, 28..=29, 27..=29, 27..=30, 28..=31, 26..=28] {
        assert_intervals_get_their_energy(Duration::ZERO, true, |second| {
            missing_seconds.contains(&second)
        });
    }
}

#[test]
fn device_with_a_long_request_cycle_is_billed_by_interval() {
    for period_s in [3, 7] {
        let request_cycle = Duration::from_secs(period_s.into());
        assert_intervals_get_their_energy(request_cycle, false, |second| second % period_s != 0);
    }
}
