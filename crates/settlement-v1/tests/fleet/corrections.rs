//! Corrections of the fleet's discrepancy while a site is absent.

use crate::checks::{assert_settled, finish_run, list_statements, sum_positions_wh};
use crate::harness::{Fleet, INTERVAL_MS};
use crate::{SECOND_OF_SHARE_WH, build_fleet};

const ABSENT: usize = 3;

fn sum_carried_wh(fleet: &Fleet, interval: usize) -> i64 {
    let present = (0..8).filter(|index| *index != ABSENT);
    (present.map(|index| list_statements(fleet, index)[interval].carried_wh)).sum()
}

/// One meter counts 20 Wh in each of the intervals 3 to 6 that no round reports.
fn run_with_unreported_energy(fleet: &mut Fleet) {
    for interval in 3..7 {
        fleet.run_until(interval * INTERVAL_MS + 9_000);
        fleet.sites[0].registers_wh[0] += 20.0;
    }
}

#[test]
fn discrepancy_is_not_carried_while_the_same_site_stays_absent() {
    let mut fleet = build_fleet(16);
    fleet.run_until(14_000);
    fleet.kill_site(ABSENT);
    run_with_unreported_energy(&mut fleet);
    fleet.run_until(79_000);
    let unsettled_wh = sum_carried_wh(&fleet, 1);
    assert!(unsettled_wh.abs() > 100, "{unsettled_wh}");
    for interval in 2..7 {
        // Each of the 7 sites rounds its part.
        let carried_wh = sum_carried_wh(&fleet, interval);
        assert!(
            (carried_wh - unsettled_wh).abs() <= 7,
            "{carried_wh} Wh after interval {interval}, expected {unsettled_wh} Wh"
        );
    }
    fleet.start_site(ABSENT);
    let last = finish_run(&mut fleet, 1, 8_000);
    assert_settled(&fleet, last, 1.5 * SECOND_OF_SHARE_WH);
}

#[test]
fn corrections_during_an_absence_change_no_final_position() {
    let run_fleet = |is_disk_full: bool| {
        let mut fleet = build_fleet(17);
        fleet.run_until(14_000);
        fleet.kill_site(ABSENT);
        // A site that stores nothing drops out of the clearing, but not out of dispatch.
        fleet.sites[5].disk.set_full(is_disk_full);
        run_with_unreported_energy(&mut fleet);
        fleet.sites[5].disk.set_full(false);
        fleet.start_site(ABSENT);
        let last = finish_run(&mut fleet, 2, 8_000);
        assert_settled(&fleet, last, 1.5 * SECOND_OF_SHARE_WH);
        let view = fleet.sites[0].disk.read_view().unwrap();
        let outcome = view.intervals[&5].statement.as_ref().unwrap().outcome;
        assert_eq!(outcome.is_corrected, !is_disk_full);
        Vec::from_iter((0..8).map(|index| sum_positions_wh(&fleet, index)))
    };
    for (actual_wh, expected_wh) in run_fleet(true).into_iter().zip(run_fleet(false)) {
        // The last clearing rounds each of a site's 4 flows.
        assert!(
            (actual_wh - expected_wh).abs() <= 4,
            "{actual_wh} {expected_wh}"
        );
    }
}
