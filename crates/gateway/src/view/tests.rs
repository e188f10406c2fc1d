mod events;
mod limits;
mod outages;
mod shortfall;
mod sustainable;

use super::*;
use nexbridge_api::{BalancingState, Severity, Status};
use nexbridge_fixtures::{OPERATOR_SECRET, SITE_CAPACITY_WH, build_manifest, build_setpoint};
use nexbridge_types::{Energy, MeshTime, Power, Setpoint, SetpointTimes, Signed};

/// A fleet of 4,000 sites whose round counts `site_count`.
fn build_view(site_count: u32, now: Instant) -> FleetView {
    let manifest = build_manifest(4_000)
        .build_node_manifest(NodeId::from_gateway_index(0))
        .unwrap();
    let mut view = FleetView::new(now, FleetTime(0), &manifest, Vec::new());
    let capacity = Energy(SITE_CAPACITY_WH * i64::from(site_count));
    let report = RoundReport {
        age: Duration::from_millis(400),
        usual_age: Duration::from_millis(400),
        holds_command: true,
        metered_power: Power(4_000_000_000),
        site_count,
        reachable_capacity: capacity,
        in_service_capacity: capacity,
        ..RoundReport::default()
    };
    view.handle_event(now, &ServiceEvent::Round(report));
    view
}

/// Repeats the view's round once a second up to `time_s`, with another metered power.
fn handle_round(view: &mut FleetView, time_s: u64, metered_w: i64) -> Status {
    let report = RoundReport {
        metered_power: Power(metered_w),
        gross_power: Power(metered_w.abs() + 12_000_000),
        ..view.round.as_ref().unwrap().report
    };
    let now = Instant(time_s * 1_000_000);
    for second in view.round.as_ref().unwrap().received_at.0 / 1_000_000 + 1..=time_s {
        view.handle_event(Instant(second * 1_000_000), &ServiceEvent::Round(report));
    }
    view.build_status(now)
}

impl FleetView {
    fn set_setpoint(&mut self, now: Instant, setpoint: Setpoint, expires_at: Instant) {
        let status = SetpointStatus {
            times: SetpointTimes {
                rank: setpoint.sequence,
                issued_at: MeshTime(0),
            },
            setpoint: Signed::new(setpoint, &OPERATOR_SECRET),
            is_void: false,
            remaining_lifetime: expires_at - now,
        };
        self.newest = Some((status, expires_at));
        self.record_setpoint(now);
    }
}

fn set_power(view: &mut FleetView, now: Instant, power_w: i64) {
    let setpoint = Setpoint {
        power: Power(power_w),
        lifetime_ms: 10_000,
        ..build_setpoint(now.0 + 1, 0)
    };
    view.set_setpoint(now, setpoint, now + Duration::from_secs(10));
}

#[test]
fn shortfall_is_the_unclamped_command_at_the_measurement_minus_metered_power() {
    let mut view = build_view(4_000, Instant(0));
    let setpoint = Setpoint {
        power: Power(9_000_000_000),
        lifetime_ms: 30_000,
        ..build_setpoint(1, 0)
    };
    view.set_setpoint(Instant(10_000_000), setpoint, Instant(40_000_000));
    for (time_s, metered_w, commanded_w, shortfall_w) in [
        (10, 0, 9_000_000_000, 0),
        (12, 4_000_000_000, 9_000_000_000, 5_000_000_000),
        (40, 4_000_000_000, 0, 5_000_000_000),
        (42, 0, 0, 0),
    ] {
        let status = handle_round(&mut view, time_s, metered_w);
        assert_eq!(
            (status.commanded_w, status.shortfall_w),
            (commanded_w, Some(shortfall_w))
        );
        assert_eq!(status.circulating_w, Some(6_000_000));
    }
}

#[test]
fn gateway_that_may_have_missed_a_setpoint_reports_the_shortfall_of_the_current_one() {
    let mut view = build_view(4_000, Instant(0));
    handle_round(&mut view, 10, 0);
    view.handle_event(Instant(10_000_000), &ServiceEvent::RoundExpired);
    let setpoint = Setpoint {
        power: Power(9),
        lifetime_ms: 30_000,
        ..build_setpoint(1, 0)
    };
    view.set_setpoint(Instant(11_000_000), setpoint, Instant(41_000_000));
    assert_eq!(handle_round(&mut view, 11, 0).shortfall_w, Some(9));
}

#[test]
fn first_round_after_a_gap_is_not_compared_with_a_later_setpoint() {
    let mut view = build_view(4_000, Instant(0));
    for (sequence, issued_at) in [(1, Instant(1_000_000)), (2, Instant(10_900_000))] {
        let setpoint = Setpoint {
            power: Power(100 * sequence as i64),
            lifetime_ms: 30_000,
            ..build_setpoint(sequence, 0)
        };
        handle_round(&mut view, issued_at.0 / 1_000_000, 0);
        view.set_setpoint(issued_at, setpoint, issued_at + Duration::from_secs(30));
    }
    view.handle_event(Instant(10_900_000), &ServiceEvent::RoundExpired);
    assert_eq!(handle_round(&mut view, 11, 100).shortfall_w, Some(0));
}

#[test]
fn dead_fleet_and_persistent_shortfall_are_critical() {
    let get_first_alarm = |status: Status| {
        let alarm = &status.alarms[0];
        (alarm.severity, alarm.message.clone())
    };
    assert_eq!(
        get_first_alarm(build_view(0, Instant(0)).build_status(Instant(0))),
        (Severity::Critical, "No site is reachable".into())
    );
    let mut view = build_view(3_999, Instant(0));
    for (time_s, severity, message) in [
        (1, Severity::Warning, "Unreachable sites: 1 of 4000"),
        (11, Severity::Critical, "Shortfall of 460 MW"),
    ] {
        let now = Instant(time_s * 1_000_000);
        handle_round(&mut view, time_s, -460_000_000);
        view.detect_events(now);
        assert_eq!(
            get_first_alarm(view.build_status(now)),
            (severity, message.into())
        );
    }
}

#[test]
fn best_status_without_the_command_shows_the_newest_setpoint_of_any_gateway() {
    let now = Instant(0);
    let mut statuses =
        [(0, 2, 9_000), (4_000, 1, 1_000)].map(|(site_count, sequence, power_mw)| {
            let mut view = build_view(site_count, now);
            let setpoint = Setpoint {
                power: Power(power_mw * 1_000_000),
                ..build_setpoint(sequence, 0)
            };
            view.set_setpoint(now, setpoint, now + Duration::from_secs(1));
            Status {
                holds_command: false,
                ..view.build_status(now)
            }
        });
    let (index, best) = Status::select_best(&statuses).unwrap();
    assert_eq!(
        (index, best.commanded_w, best.shortfall_w),
        (1, 9_000_000_000, Some(5_000_000_000))
    );
    statuses[1].holds_command = true;
    assert_eq!(
        Status::select_best(&statuses),
        Some((1, statuses[1].clone()))
    );
}

#[test]
fn unreachable_capacity_does_not_depend_on_the_census() {
    let now = Instant(0);
    let mut view = build_view(3_999, now);
    for (listed, is_current) in [
        (None, false),
        (Some((0, 0)), false),
        (Some((1, SITE_CAPACITY_WH + 1_000)), false),
        (Some((1, SITE_CAPACITY_WH)), true),
    ] {
        view.roster.unreachable = listed;
        let status = view.build_status(now);
        assert_eq!(status.unreachable_capacity_wh, Some(SITE_CAPACITY_WH));
        assert_eq!(view.build_outage_list(now, 0).is_current, is_current);
    }
}

#[test]
fn a_late_result_is_stale_unless_the_mesh_is_consistently_slow() {
    let now = Instant(0);
    let mut view = build_view(4_000, now);
    // The limit is 4 periods of 0.5 s plus twice the usual age.
    for (usual_age_ms, is_fresh) in [(900, false), (3_400, false), (3_900, true)] {
        let report = RoundReport {
            age: Duration::from_secs(9),
            usual_age: Duration::from_millis(usual_age_ms),
            ..view.round.as_ref().unwrap().report
        };
        view.handle_event(now, &ServiceEvent::Round(report));
        let status = view.build_status(now);
        assert_eq!((status.age_s, status.is_fresh), (Some(10.25), is_fresh));
    }
}

#[test]
fn ages_span_the_readings_and_the_slowest_register() {
    let (mut view, now) = (build_view(4_000, Instant(0)), Instant(100_000));
    let status = view.build_status(now);
    assert_eq!(
        [status.min_age_s, status.age_s, status.max_age_s],
        [Some(0.1), Some(1.75), None]
    );
    view.roster.max_refresh_period = Some(Duration::from_secs(3));
    assert_eq!(view.build_status(now).max_age_s, Some(5.9));
}

#[test]
fn old_figures_are_marked_stale() {
    let now = Instant(0);
    let view = build_view(4_000, now);
    assert!(
        view.build_status(now + Duration::from_secs(2))
            .holds_command
    );
    let status = view.build_status(now + Duration::from_secs(3));
    assert!(!status.is_fresh && !status.holds_command);
    assert_eq!(
        (status.age_s, status.balancing),
        (Some(4.65), BalancingState::Unknown)
    );
}

#[test]
fn fleet_is_not_balanced_until_every_site_knows_the_mean_level() {
    let mut view = build_view(3_999, Instant(0));
    view.set_setpoint(Instant(0), build_setpoint(1, 0), Instant(10_000_000));
    assert_eq!(
        view.build_status(Instant(0)).balancing,
        BalancingState::Unknown
    );
    for (time_us, site_count, expected) in [
        (500_000, 3_999, BalancingState::Balanced),
        (1_000_000, 4_000, BalancingState::Unknown),
        (1_200_000, 4_000, BalancingState::Unknown),
        (1_700_000, 3_998, BalancingState::Balanced),
    ] {
        let now = Instant(time_us);
        let report = build_view(site_count, now).round.unwrap().report;
        view.handle_event(now, &ServiceEvent::Round(report));
        assert_eq!(
            view.build_status(now).balancing,
            expected,
            "at {time_us} us"
        );
    }
}

/// The orders of a gateway with one stop of `stopped_at_ms`, or none, and a release with `sequence` unless that is 0.
pub(super) fn build_stops(stopped_at_ms: Option<u64>, sequence: u64) -> Arc<StopSummary> {
    let operator_key = nexbridge_types::keys::SignerKey([7; 32]);
    let build_stop = |time_ms| nexbridge_commands::HeldStop {
        id: nexbridge_commands::OrderId(u128::from(time_ms).to_le_bytes()),
        sequence: 1,
        operator_key,
        accepted_at: FleetTime(time_ms),
        held_since: Instant(0),
        is_released: false,
    };
    Arc::new(StopSummary {
        limits: Vec::new(),
        state: nexbridge_types::StopState {
            sequence,
            is_stopped: stopped_at_ms.is_some(),
        },
        stops: stopped_at_ms.map(build_stop).into_iter().collect(),
        release_key: (sequence > 0).then_some(operator_key),
    })
}

#[test]
fn status_names_the_removed_key_of_a_stop() {
    let mut view = build_view(4_000, Instant(0));
    view.set_stops(Instant(0), build_stops(Some(1_000), 0));
    let status = view.build_status(Instant(700_000));
    assert_eq!(
        status.alarms[0].message,
        "Stopped by the operator with the removed key 07070707"
    );
    assert_eq!(status.stop.as_slice(), status.stops);
    assert_eq!(status.stops[0].age_ms, 700);
}
