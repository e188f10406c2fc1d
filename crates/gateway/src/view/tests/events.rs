//! Events between two samples of the status.

use super::*;
use nexbridge_api::EventKind::{self, *};

fn list_events(view: &mut FleetView, time_ms: u64) -> Vec<(u64, EventKind)> {
    (view.detect_events(Instant(time_ms * 1000)).iter())
        .filter(|event| ![GatewayStarted, CommandHeld, GatewayUnreachable].contains(&event.kind))
        .map(|event| (event.time_ms, event.kind))
        .collect()
}

#[test]
fn every_command_between_two_samples_is_an_event() {
    let mut view = build_view(4_000, Instant(0));
    view.set_stops(Instant(100_000), build_stops(Some(100), 0));
    view.set_stops(Instant(200_000), build_stops(None, 200_000));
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
fn stale_figures_of_a_pause_have_the_time_at_which_they_began() {
    let mut view = build_view(4_000, Instant(0));
    set_power(&mut view, Instant(0), 1);
    let now = Instant(180_000_000);
    view.clock = ViewClock::new(now, FleetTime(180_000));
    view.handle_event(
        now,
        &ServiceEvent::Round(view.round.as_ref().unwrap().report),
    );
    view.set_stops(now, Arc::default());
    assert_eq!(
        list_events(&mut view, 180_000),
        [
            (0, SetpointChanged),
            (2_400, FiguresStale),
            (180_000, FiguresFresh)
        ]
    );
}

#[test]
fn restart_lists_a_stop_only_if_the_history_lacks_it() {
    for (is_recorded, expected) in [(true, &[][..]), (false, &[(1_000, Stopped)])] {
        let mut view = build_view(4_000, Instant(0));
        view.clock = ViewClock::from_fleet_time(FleetTime(60_000));
        view.restore_stops(Instant(0), build_stops(Some(1_000), 0), is_recorded);
        assert_eq!(list_events(&mut view, 0), expected);
    }
}

#[test]
fn returning_gateway_lists_a_stop_whose_preceding_release_it_has_missed() {
    let mut view = build_view(4_000, Instant(0));
    view.clock = ViewClock::from_fleet_time(FleetTime(60_000));
    view.restore_stops(Instant(0), build_stops(Some(1_000), 0), true);
    view.set_stops(Instant(0), build_stops(Some(3_000), 0));
    assert_eq!(list_events(&mut view, 0), [(3_000, Stopped)]);
}

/// Runs a minute in steps of 100 ms. The client renews 1 W every 3 s up to `last_renewal_ms`. During `outage_ms` the
/// gateway is paused, or cut off if `is_running`. The newest renewal arrives 300 ms after the outage.
fn list_setpoint_events(
    last_renewal_ms: u64,
    outage_ms: std::ops::Range<u64>,
    is_running: bool,
) -> Vec<(u64, String)> {
    let mut view = build_view(4_000, Instant(0));
    let (report, mut events) = (view.round.as_ref().unwrap().report, Vec::new());
    for time_ms in (0..60_000).step_by(100) {
        let now = Instant(time_ms * 1000);
        if outage_ms.contains(&time_ms) && !is_running {
            continue;
        }
        let is_connected =
            outage_ms.is_empty() || !(outage_ms.start..outage_ms.end + 300).contains(&time_ms);
        let issued_ms = last_renewal_ms.min(time_ms / 3_000 * 3_000);
        if is_connected && time_ms < issued_ms + 10_000 {
            let setpoint = Setpoint {
                power: Power(1),
                lifetime_ms: 10_000,
                ..build_setpoint(issued_ms + 1, 0)
            };
            view.set_setpoint(now, setpoint, Instant((issued_ms + 10_000) * 1000));
        }
        if time_ms.is_multiple_of(500) && (is_connected || is_running) {
            let report = RoundReport {
                holds_command: is_connected,
                ..report
            };
            view.handle_event(now, &ServiceEvent::Round(report));
        }
        view.set_stops(now, Arc::default());
        events.extend(view.detect_events(now));
    }
    events.retain(|event| [SetpointChanged, SetpointExpired].contains(&event.kind));
    Vec::from_iter(
        events
            .drain(1..)
            .map(|event| (event.time_ms, event.message)),
    )
}

#[test]
fn gateway_that_misses_the_renewals_of_a_hold_lists_no_expiry() {
    for is_running in [false, true] {
        for end_ms in [13_000, 15_000, 35_000] {
            assert_eq!(list_setpoint_events(60_000, 5_000..end_ms, is_running), []);
        }
    }
}

#[test]
fn expiry_has_its_own_time_only_if_the_gateway_has_observed_it() {
    assert_eq!(
        list_setpoint_events(12_000, 0..0, true),
        [(22_000, "The setpoint expired".into())]
    );
    let expected = "The setpoint expired at 1970-01-01T00:00:13Z or later, while this gateway could miss renewals";
    for is_running in [false, true] {
        assert_eq!(
            list_setpoint_events(12_000, 5_000..35_000, is_running),
            [(36_000, expected.into())]
        );
    }
}

/// Each phase has its duration in seconds, its command and the delivered power, both in kW.
fn list_shortfall_messages(phases: &[(u64, i64, i64)]) -> Vec<String> {
    let (mut view, mut time_s) = (build_view(4_000, Instant(0)), 0);
    let mut events = Vec::new();
    for &(duration_s, command_kw, delivered_kw) in phases {
        for _ in 0..duration_s {
            set_power(&mut view, Instant(time_s * 1_000_000), 1000 * command_kw);
            time_s += 1;
            handle_round(&mut view, time_s, 1000 * delivered_kw);
            events.extend(view.detect_events(Instant(time_s * 1_000_000)));
        }
    }
    let messages = events.into_iter().map(|event| event.message);
    Vec::from_iter(messages.filter(|message| message.to_lowercase().contains("shortfall")))
}

#[test]
fn shortfall_that_grows_is_listed_with_its_peak_and_its_duration() {
    let phases = [
        (15, 46_000, 44_800),
        (20, 46_000, 24_600),
        (5, 46_000, 40_000),
        (1, 46_000, 46_000),
    ];
    assert_eq!(
        list_shortfall_messages(&phases),
        [
            "Shortfall for 10s: 1.2 MW of 46 MW",
            "The shortfall has grown to 21.4 MW of 46 MW",
            "Delivered power matches the command of 46 MW again. The shortfall lasted 40 s, with a peak of 21.4 MW of 46 MW",
        ]
    );
}

#[test]
fn end_of_a_shortfall_names_the_last_command_that_the_fleet_has_missed() {
    let summary = "The shortfall lasted 30 s, with a peak of 20 MW of 50 MW";
    for (last_phases, expected) in [
        (
            [(1, 50_000, 50_000); 2],
            "Delivered power matches the command of 50 MW again",
        ),
        // The step to a command that the fleet then meets is no part of the shortfall.
        (
            [(2, 0, 30_000), (1, 0, 0)],
            "The command of 50 MW ended without being met",
        ),
    ] {
        let phases = [[(15, 45_000, 30_000), (15, 50_000, 30_000)], last_phases];
        let messages = list_shortfall_messages(phases.as_flattened());
        assert_eq!(messages[1..], [format!("{expected}. {summary}")]);
    }
}

#[test]
fn returning_gateway_lists_a_release_at_its_own_time_unless_that_is_of_another_era() {
    for (sequence, expected_ms) in [
        (3_000_000, 3_000),
        (MeshTime::from_era(1).to_rank(), 60_000),
    ] {
        let mut view = build_view(4_000, Instant(0));
        view.clock = ViewClock::from_fleet_time(FleetTime(60_000));
        view.restore_stops(Instant(0), build_stops(Some(1_000), 0), true);
        view.set_stops(Instant(0), build_stops(None, sequence));
        assert_eq!(list_events(&mut view, 0), [(expected_ms, Released)]);
    }
}

#[test]
fn stop_that_arrives_after_a_later_release_is_listed_at_its_arrival() {
    let mut view = build_view(4_000, Instant(0));
    view.clock = ViewClock::from_fleet_time(FleetTime(60_000));
    view.set_stops(Instant(0), build_stops(Some(1_000), 3_000_000));
    assert_eq!(list_events(&mut view, 0), [(60_000, Stopped)]);
}
