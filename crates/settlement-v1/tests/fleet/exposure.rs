//! What a site that never returns leaves unsettled.

use crate::checks::list_statements;
use crate::harness::{Fleet, INTERVAL_MS};
use crate::{SECOND_OF_SHARE_WH, build_fleet, replace_disk};
use nexbridge_settlement_v1::MemoryDisk;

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

#[test]
fn energy_that_moves_during_a_fleet_wide_outage_is_not_carried() {
    let get_position_wh = |fleet: &Fleet| {
        let site = &fleet.sites[ABSENT_SITE];
        site.registers_wh[0] - site.registers_wh[1] - site.ideal_share_wh
    };
    for unreported_wh in [2_000.0, 20_000.0] {
        let mut fleet = build_fleet(18);
        fleet.run_until(2 * INTERVAL_MS);
        let cleared_wh = get_position_wh(&fleet);
        fleet.run_for(9_000);
        let expected_wh = cleared_wh - get_position_wh(&fleet);
        (0..8).for_each(|index| fleet.kill_site(index));
        // The batteries keep their power until their revert timers expire.
        (fleet.sites.iter_mut()).for_each(|site| site.registers_wh[0] += unreported_wh);
        fleet.run_until(4 * INTERVAL_MS + 3_000);
        let survivors = (0..8).filter(|index| *index != ABSENT_SITE);
        survivors.clone().for_each(|index| fleet.start_site(index));
        fleet.run_until(7 * INTERVAL_MS + 9_000);
        let carried_wh: i64 =
            (survivors.map(|index| list_statements(&fleet, index)[6].carried_wh)).sum();
        // A discrepancy of up to 4 s of the absent site's rating of 1C is not estimated.
        let site_capacity_wh = fleet.sites[ABSENT_SITE].capacity_wh;
        assert!(
            (carried_wh as f64 - expected_wh).abs() <= 4.0 * site_capacity_wh as f64 / 3600.0,
            "{carried_wh} Wh carried, expected {expected_wh} Wh"
        );
    }
}
