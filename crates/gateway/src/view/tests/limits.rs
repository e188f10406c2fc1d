//! When a limit counts as delivered.

use super::*;
use nexbridge_api::LimitState;
use nexbridge_commands::{HeldLimit, OrderId};
use nexbridge_types::limit::{CirculationReport, Limit, LimitKind};

const SITE_COUNT: u32 = 4_000;

fn build_limit(power_w: u8, ends_at_ms: Option<u64>) -> HeldLimit {
    HeldLimit {
        id: OrderId([power_w; 16]),
        limit: Limit {
            kind: LimitKind::Circulating,
            power: Power(power_w.into()),
            starts_at: None,
            ends_at: ends_at_ms.map(FleetTime),
        },
        operator_key: nexbridge_types::keys::SignerKey([7; 32]),
        is_released: false,
    }
}

/// Runs one round in each of `seconds`, in which all of `site_count` sites confirm the first of `limits`. Returns its state.
fn run_rounds(
    view: &mut FleetView,
    seconds: Range<u64>,
    limits: &[HeldLimit],
    site_count: u32,
) -> LimitState {
    let stops = StopSummary {
        limits: limits.to_vec(),
        ..StopSummary::default()
    };
    view.set_stops(Instant(seconds.start * 1_000_000), Arc::new(stops));
    let report = RoundReport {
        site_count,
        circulation_cap: Some(limits[0].limit.power),
        circulation: Some(CirculationReport {
            bound_site_count: site_count,
            ..CirculationReport::default()
        }),
        ..view.round.as_ref().unwrap().report
    };
    for second in seconds.clone() {
        view.handle_event(Instant(second * 1_000_000), &ServiceEvent::Round(report));
    }
    view.build_status(Instant(seconds.end * 1_000_000)).limits[0].state
}

#[test]
fn lower_limit_binds_at_absent_sites_only_if_their_own_limit_cannot_end() {
    for (ends_at_ms, expected) in [
        (None, LimitState::Delivered),
        (Some(u64::MAX), LimitState::Partial),
    ] {
        let mut view = build_view(SITE_COUNT, Instant(0));
        let limits = [build_limit(2, None), build_limit(5, ends_at_ms)];
        assert_eq!(
            run_rounds(&mut view, 1..10, &limits[1..], SITE_COUNT),
            LimitState::Delivered
        );
        assert_ne!(
            run_rounds(&mut view, 10..20, &limits, SITE_COUNT - 2),
            LimitState::Delivered
        );
        assert_eq!(
            run_rounds(&mut view, 20..30, &limits, SITE_COUNT - 2),
            expected
        );
    }
}

#[test]
fn gateway_that_may_have_missed_a_time_without_a_limit_no_longer_relies_on_the_absent_sites() {
    let [old, new] = [5, 2].map(|power_w| build_limit(power_w, None));
    for (later_limits, expected) in [
        (vec![new.clone(), old.clone()], LimitState::Delivered),
        (vec![new], LimitState::Partial),
    ] {
        let mut view = build_view(SITE_COUNT, Instant(0));
        run_rounds(&mut view, 1..10, std::slice::from_ref(&old), SITE_COUNT);
        assert_eq!(
            run_rounds(&mut view, 60..90, &later_limits, SITE_COUNT - 2),
            expected
        );
    }
}
