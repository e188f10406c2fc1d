//! A site that restarts without some of its statements books each interval's energy in that interval.

use crate::checks::{finish_run, list_statements};
use crate::harness::{Fleet, INTERVAL_MS};
use crate::{build_fleet, replace_disk};
use nexbridge_settlement_v1::MemoryDisk;

const SITE_INDEX: usize = 2;

/// Fills the site's disk for `full_interval_count` interval ends, calls `stop_site`, and restarts the
/// site with free space. Asserts that its statements match its meter at each of those ends.
fn assert_intervals_survive_full_disk(
    mut fleet: Fleet,
    full_interval_count: u64,
    stop_site: impl Fn(&mut Fleet),
) {
    let mut expected_wh = Vec::new();
    for interval in 0..=full_interval_count {
        fleet.run_until((interval + 1) * INTERVAL_MS);
        expected_wh.push(fleet.sites[SITE_INDEX].get_metered_wh());
        fleet.run_for(8_000);
        fleet.sites[SITE_INDEX].disk.set_full(true);
    }
    assert_eq!(list_statements(&fleet, SITE_INDEX).len(), 1);
    stop_site(&mut fleet);
    fleet.sites[SITE_INDEX].disk.set_full(false);
    fleet.start_site(SITE_INDEX);
    finish_run(&mut fleet, 1, 8_000);
    let statements = list_statements(&fleet, SITE_INDEX);
    let mut metered_wh = 0;
    for (interval, expected_wh) in expected_wh.into_iter().enumerate() {
        metered_wh += statements[interval].metered_wh;
        // The power changes by a few Wh per second between the two readings around an interval's end.
        assert!(
            (metered_wh - expected_wh).abs() <= 5,
            "{metered_wh} Wh up to interval {interval}, expected {expected_wh} Wh"
        );
    }
}

#[test]
fn neighbors_restore_8_intervals_that_a_full_disk_did_not_store() {
    assert_intervals_survive_full_disk(build_fleet(16), 8, |fleet| fleet.kill_site(SITE_INDEX));
}

#[test]
fn neighbors_restore_8_intervals_after_a_full_disk_is_replaced() {
    assert_intervals_survive_full_disk(build_fleet(16), 8, |fleet| {
        replace_disk(fleet, SITE_INDEX, MemoryDisk::new());
    });
}

#[test]
fn checkpoint_file_restores_60_intervals_that_a_full_disk_did_not_store() {
    let fleet = build_fleet(16);
    fleet.sites[SITE_INDEX].disk.allow_overwrites_in_place();
    assert_intervals_survive_full_disk(fleet, 60, |fleet| fleet.kill_site(SITE_INDEX));
}

#[test]
fn intervals_survive_a_restart_while_the_disk_is_still_full() {
    assert_intervals_survive_full_disk(build_fleet(16), 4, |fleet| {
        fleet.kill_site(SITE_INDEX);
        fleet.start_site(SITE_INDEX);
        fleet.run_for(2 * INTERVAL_MS);
        fleet.kill_site(SITE_INDEX);
    });
}
