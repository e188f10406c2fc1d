//! Events between two samples of the status.

use super::*;
use nexbridge_api::EventKind::{self, *};
use nexbridge_types::StopState;

fn list_events(view: &mut FleetView, time_ms: u64) -> Vec<(u64, EventKind)> {
    (view.detect_events(Instant(time_ms * 1000)).iter())
        .filter(|event| ![GatewayStarted, CommandHeld, GatewayUnreachable].contains(&event.kind))
        .map(|event| (event.time_ms, event.kind))
        .collect()
}

fn build_order(time_ms: u64, is_stopped: bool) -> StopOrder {
    let setpoint = build_setpoint(0, 0);
    StopOrder {
        fleet_id: setpoint.fleet_id,
        state: StopState {
            sequence: time_ms * 1000,
            is_stopped,
        },
        issued_at: FleetTime(time_ms),
        operator_key: setpoint.operator_key,
    }
}

#[test]
fn every_command_between_two_samples_is_an_event() {
    let mut view = build_view(4_000, Instant(0));
    view.set_stop_order(Instant(100_000), Some(build_order(100, true)));
    view.set_stop_order(Instant(200_000), Some(build_order(200, false)));
    for (time_us, power_w) in [(300_000, 1), (350_000, 1), (400_000, 2)] {
        set_power(&mut view, Instant(time_us), power_w);
    }
    assert_eq!(
        list_events(&mut view, 500),
        [
            (100, Stopped),
            (200, Released),
            (300, SetpointChanged),
            (400, SetpointChanged)
        ]
    );
}

#[test]
fn events_of_a_pause_have_the_times_at_which_they_happened() {
    let mut view = build_view(4_000, Instant(0));
    set_power(&mut view, Instant(0), 1);
    let now = Instant(180_000_000);
    view.clock = (FleetTime(180_000), now);
    view.handle_event(
        now,
        &ServiceEvent::Round(view.round.as_ref().unwrap().report),
    );
    view.set_stop_order(now, None);
    assert_eq!(
        list_events(&mut view, 180_000),
        [
            (0, SetpointChanged),
            (2_400, FiguresStale),
            (10_000, SetpointExpired),
            (180_000, FiguresFresh)
        ]
    );
}

#[test]
fn restart_lists_a_stop_only_if_the_history_lacks_it() {
    for (is_recorded, expected) in [(true, &[][..]), (false, &[(1_000, Stopped)])] {
        let mut view = build_view(4_000, Instant(0));
        view.clock.0 = FleetTime(60_000);
        view.restore_stop_order(Instant(0), build_order(1_000, true), is_recorded);
        assert_eq!(list_events(&mut view, 0), expected);
    }
}

#[test]
fn returning_gateway_lists_a_stop_whose_preceding_release_it_has_missed() {
    let mut view = build_view(4_000, Instant(0));
    view.clock.0 = FleetTime(60_000);
    view.restore_stop_order(Instant(0), build_order(1_000, true), true);
    view.set_stop_order(Instant(0), Some(build_order(3_000, true)));
    assert_eq!(list_events(&mut view, 0), [(3_000, Stopped)]);
}
