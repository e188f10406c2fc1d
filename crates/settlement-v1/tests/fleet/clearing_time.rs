//! When a clearing ends, for a site that has missed it and on a long mesh.

use crate::build_fleet;
use crate::checks::list_statements;
use crate::harness::{Fleet, INTERVAL_MS};

#[test]
fn site_that_missed_the_clearing_does_not_wait_for_an_offer() {
    let mut fleet = build_fleet(19);
    fleet.loss_probability = 0.0;
    fleet.run_until(2 * INTERVAL_MS - 2_000);
    fleet.kill_site(3);
    fleet.run_until(2 * INTERVAL_MS + 3_000);
    fleet.start_site(3);
    // Any site may start an attempt after 8 s.
    fleet.run_until(2 * INTERVAL_MS + 7_900);
    let summary = fleet.sites[3].disk.read_view().unwrap().summary;
    assert_eq!(summary.get_saved_interval(), Some(1));
}

#[test]
fn long_mesh_clears_after_the_usual_timeout() {
    let links = Vec::from_iter((0..200).map(|index| (index, index + 1)));
    let mut fleet = Fleet::new(201, &links, 20);
    (fleet.extra_delay_ms, fleet.loss_probability) = (20, 0.0);
    fleet.set_site_diameter(200);
    fleet.run_until(INTERVAL_MS + 25_000);
    assert!(list_statements(&fleet, 200).is_empty());
    fleet.run_until(INTERVAL_MS + 39_000);
    for index in 0..=200 {
        let view = fleet.sites[index].disk.read_view().unwrap();
        let outcome = view.intervals[&0].statement.as_ref().unwrap().outcome;
        assert_eq!(outcome.site_count, 201, "site {index}");
        assert_eq!(
            list_statements(&fleet, index)[0].carried_wh,
            0,
            "site {index}"
        );
    }
}

/// Makes site 3 silent for 3.8 s from `delay_ms` after interval 1's end, and returns the number of
/// sites in that interval's clearing.
fn count_clearing_sites(delay_ms: u64, has_earlier_burst: bool) -> u32 {
    let mut fleet = build_fleet(21);
    fleet.loss_probability = 0.0;
    for (start_ms, end_ms, is_paused) in [
        (16_000, 17_500, has_earlier_burst),
        (20_000 + delay_ms, 23_800 + delay_ms, true),
    ] {
        fleet.run_until(start_ms);
        fleet.sites[3].is_paused = is_paused;
        fleet.run_until(end_ms);
        fleet.sites[3].is_paused = false;
    }
    fleet.run_until(28_000);
    let view = fleet.sites[0].disk.read_view().unwrap();
    let statement = view.intervals[&1].statement.as_ref().unwrap();
    statement.outcome.site_count
}

#[test]
fn clearing_waits_longer_for_a_committed_link_after_a_burst() {
    let mut avoided_restart_count = 0;
    for delay_ms in (1_420..1_580).step_by(20) {
        let site_counts = [false, true].map(|has_burst| count_clearing_sites(delay_ms, has_burst));
        assert!(site_counts[0] <= site_counts[1], "delay {delay_ms} ms");
        avoided_restart_count += usize::from(site_counts == [7, 8]);
    }
    assert!(avoided_restart_count > 0);
}
