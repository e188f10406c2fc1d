//! What a site that never returns leaves unsettled.

use crate::harness::INTERVAL_MS;
use crate::{SECOND_OF_SHARE_WH, build_fleet, replace_disk};
use nexbridge_settlement::MemoryDisk;

const ABSENT_SITE: usize = 3;

#[test]
fn exposure_to_a_site_that_never_returns_is_bounded_and_reported() {
    let mut exposed_count = 0;
    for delay_ms in (1_000..4_400).step_by(200) {
        let mut fleet = build_fleet(delay_ms);
        fleet.run_until(2 * INTERVAL_MS + delay_ms);
        fleet.kill_site(ABSENT_SITE);
        // A position changes by at most 0.3C here, and interval 0 has been cleared.
        let uncleared_hours = (INTERVAL_MS + delay_ms) as f64 / 3.6e6;
        let max_position_wh = 0.3 * fleet.sites[ABSENT_SITE].capacity_wh as f64 * uncleared_hours;
        let mut first_exposure_wh = None;
        for time_ms in [58_000, 118_000] {
            fleet.run_until(time_ms);
            let (mut unsettled_wh, mut exposure_wh) = (0, 0);
            for index in (0..8).filter(|index| *index != ABSENT_SITE) {
                let summary = fleet.sites[index].disk.read_view().unwrap().summary;
                unsettled_wh += summary.get_position_wh() - summary.get_saved_wh();
                exposure_wh += summary.flows.get_exposure_wh(ABSENT_SITE as u32);
            }
            assert!(
                (unsettled_wh - exposure_wh).abs() as f64
                    <= max_position_wh + 2.0 * SECOND_OF_SHARE_WH,
                "{unsettled_wh} Wh unsettled, {exposure_wh} Wh reported; delay {delay_ms} ms"
            );
            assert_eq!(*first_exposure_wh.get_or_insert(exposure_wh), exposure_wh);
            // The figure outlasts a neighbor's loss of its disk.
            replace_disk(&mut fleet, 4, MemoryDisk::new());
            fleet.start_site(4);
        }
        exposed_count += usize::from(first_exposure_wh != Some(0));
    }
    assert!(exposed_count >= 3, "{exposed_count} kills left a flow");
}
