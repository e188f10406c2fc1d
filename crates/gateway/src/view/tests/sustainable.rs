//! The sustainable power in status, when the noise of only a few sites is in it.

use super::*;
use nexbridge_dispatch::compute_noise_bound;
use nexbridge_types::service::SustainedPeriod;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SITE_RATING_W: i64 = 1_000_000;
const SITE_PART_W: f64 = 500_000.0;

fn compute_figure_w(
    view: &mut FleetView,
    in_service_count: u32,
    sustainable_w: f64,
    continuous_w: i64,
) -> i64 {
    let report = RoundReport {
        sustainable_power: Power(sustainable_w as i64),
        continuous_power: Power(continuous_w),
        sustained_period: Some(SustainedPeriod::Discharge15Minutes),
        available_discharge: Power(SITE_RATING_W * i64::from(in_service_count)),
        in_service_capacity: Energy(SITE_CAPACITY_WH * i64::from(in_service_count)),
        ..view.round.as_ref().unwrap().report
    };
    view.handle_event(Instant(0), &ServiceEvent::Round(report));
    let figures = view.build_status(Instant(0)).sustainable;
    figures.discharge_15_min_w.unwrap()
}

/// The counts are out of 4,000 sites.
fn assert_bid_is_sustainable(reachable_count: u32, in_service_count: u32) {
    let mut view = build_view(reachable_count, Instant(0));
    let (mut rng, bound) = (ChaCha8Rng::seed_from_u64(0), compute_noise_bound(4_000));
    for _ in 0..200 {
        let parts_w =
            (0..in_service_count).map(|_| SITE_PART_W * (1.0 + rng.random_range(-bound..bound)));
        let figure_w = compute_figure_w(&mut view, in_service_count, parts_w.sum(), 0);
        let share = figure_w as f64 / (SITE_PART_W * f64::from(in_service_count));
        assert!(
            0.95 * share <= 1.0,
            "the figure is {share} times the true power"
        );
    }
}

#[test]
fn noise_does_not_overstate_the_power_of_an_island_or_a_mostly_drained_fleet() {
    for count in [1, 3, 10, 100, 1_000] {
        assert_bid_is_sustainable(count, count);
        assert_bid_is_sustainable(4_000, count);
    }
}

#[test]
fn whole_fleet_and_continuous_ratings_are_not_discounted() {
    let mut view = build_view(4_000, Instant(0));
    assert_eq!(compute_figure_w(&mut view, 4_000, 2e9, 0), 2_000_000_000);
    assert_eq!(compute_figure_w(&mut view, 3, 3e6, 3_000_000), 3_000_000);
}
