//! The status and the outage list of a fleet of four sites, from its rounds and censuses.

use super::*;
use nexbridge_api::OutageCause;
use nexbridge_audit::{AuditStatus, Sanction, Verdict};
use nexbridge_membership::SiteState::{self, *};
use nexbridge_membership::{SiteDetails, SiteReport, SoftwareVersion, Summary};

const WATCHDOG_TIMEOUT_S: u16 = 60;

fn get_rating_w() -> i64 {
    build_manifest(4).members[0].nameplate.get_rating().0
}

fn start_view() -> FleetView {
    let manifest = build_manifest(4).build_node_manifest(NodeId::from_gateway_index(0));
    FleetView::new(Instant(0), FleetTime(0), &manifest.unwrap(), Vec::new())
}

/// Site 0 has `state`, and the others are in service.
fn deliver_round(view: &mut FleetView, time_s: u64, state: SiteState) -> Status {
    let now = Instant(time_s * 1_000_000);
    let site_count = 3 + u32::from(state.is_reachable());
    let report = RoundReport {
        holds_command: true,
        gateways: view.parameters.gateways,
        site_count,
        unmetered_rating: Power(get_rating_w() * i64::from(state == Unmetered)),
        reachable_capacity: Energy(SITE_CAPACITY_WH * i64::from(site_count)),
        in_service_capacity: Energy(SITE_CAPACITY_WH * (3 + i64::from(state == InService))),
        ..RoundReport::default()
    };
    view.handle_event(now, &ServiceEvent::Round(report));
    view.build_status(now)
}

fn deliver_census(view: &mut FleetView, time_s: u64, state: SiteState, since_s: u32) -> Status {
    let build_details = |state| SiteDetails {
        levels: nexbridge_types::SUPPORTED_LEVELS,
        version: SoftwareVersion::get_current(),
        // A site without a reading stands for one that has restarted since its last.
        watchdog_timeout_s: (state != Unmetered).then_some(WATCHDOG_TIMEOUT_S),
        refresh_period_ds: 0,
        has_read_battery: state != Unmetered,
    };
    let reports = [state, InService, InService, InService].map(|state| SiteReport {
        state,
        details: state.is_reachable().then(|| build_details(state)),
        since_s,
    });
    let result = CensusResult {
        interval: Some(0),
        summary: Summary {
            site_count: 4,
            saved_site_count: 4,
            ..Summary::default()
        },
        sites: Some((0..).map(NodeId).zip(reports).collect()),
        changed_at: None,
        link_faults: Vec::new(),
    };
    view.handle_census(Instant(time_s * 1_000_000), result, &build_manifest(4));
    deliver_round(view, time_s, state)
}

fn is_list_current(view: &FleetView, time_s: u64) -> bool {
    view.build_outage_list(Instant(time_s * 1_000_000), 0)
        .is_current
}

#[test]
fn battery_without_readings_is_uncontrolled_until_its_watchdog_expires() {
    for (state, site_count) in [
        (Unmetered, 1),
        (OfflineDraining, 1),
        (OutOfService, 0),
        (OfflineDrained, 0),
    ] {
        let mut view = start_view();
        deliver_census(&mut view, 0, InService, 0);
        let status = deliver_census(&mut view, 10, state, 0);
        assert_eq!(
            status.uncontrolled_w,
            Some(site_count * get_rating_w()),
            "{state:?}"
        );
        assert_eq!(deliver_round(&mut view, 70, state).uncontrolled_w, Some(0));
    }
}

#[test]
fn battery_that_lost_its_watchdog_just_before_its_site_stopped_stays_uncontrolled() {
    let mut view = start_view();
    deliver_census(&mut view, 0, OutOfService, 0);
    deliver_census(&mut view, 10, OfflineUncontrolled, 0);
    let status = deliver_census(&mut view, 600, Offline, 0);
    assert_eq!(status.uncontrolled_w, Some(get_rating_w()));
    deliver_census(&mut view, 610, InService, 0);
    deliver_census(&mut view, 620, Offline, 0);
    assert_eq!(
        deliver_round(&mut view, 700, Offline).uncontrolled_w,
        Some(0)
    );
}

#[test]
fn capacity_that_leaves_service_is_reported_before_its_site_is_listed() {
    let mut view = start_view();
    assert_eq!(deliver_census(&mut view, 0, InService, 0).alarms, []);
    assert!(is_list_current(&view, 0));
    let status = deliver_round(&mut view, 1, Unmetered);
    assert_eq!(status.uncontrolled_w, Some(get_rating_w()));
    assert!(
        status.alarms[0]
            .message
            .starts_with("Capacity out of service")
    );
    assert!(!is_list_current(&view, 1));
    deliver_census(&mut view, 2, OutOfService, 0);
    assert!(is_list_current(&view, 2));
    // The site that is out of service afterwards may be another one.
    deliver_round(&mut view, 3, InService);
    deliver_round(&mut view, 4, OutOfService);
    assert!(!is_list_current(&view, 4));
}

#[test]
fn restarted_gateway_counts_a_site_that_it_has_not_reached() {
    let mut previous = start_view();
    deliver_census(&mut previous, 0, InService, 0);
    for (timeouts, final_w) in [
        (previous.get_watchdog_timeouts().clone(), 0),
        (WatchdogTimeouts::new(), get_rating_w()),
    ] {
        let mut view = start_view();
        view.restore_watchdog_timeouts(timeouts);
        assert_eq!(
            deliver_census(&mut view, 10, Offline, 0).uncontrolled_w,
            Some(get_rating_w())
        );
        assert_eq!(
            deliver_round(&mut view, 70, Offline).uncontrolled_w,
            Some(final_w)
        );
    }
}

#[test]
fn crash_after_a_resume_is_a_fault() {
    let mut view = start_view();
    deliver_census(&mut view, 0, Drained, 0);
    deliver_census(&mut view, 10, Offline, 0);
    assert_eq!(view.get_outages().0[0].cause, OutageCause::Fault);
}

#[test]
fn returning_gateway_dates_an_outage_as_the_sites_do() {
    for state in [Offline, OutOfService, Drained] {
        let mut view = start_view();
        deliver_census(&mut view, 300, state, 100);
        assert_eq!(view.get_outages().0[0].since_ms, 100_000, "{state:?}");
    }
    let mut isolated = start_view();
    deliver_census(&mut isolated, 50, Offline, 0);
    deliver_census(&mut isolated, 300, Offline, 100);
    assert_eq!(isolated.get_outages().0[0].since_ms, 100_000);
}

#[test]
fn retired_site_does_not_count_as_having_saved() {
    let mut view = start_view();
    deliver_census(&mut view, 0, InService, 0);
    view.parameters.site_count = 3;
    assert_eq!(view.build_status(Instant(0)).settlement.saved_site_count, 3);
}

#[test]
fn excluded_site_stays_uncontrolled_because_it_may_keep_writing_to_its_battery() {
    for sanction in [Sanction::Named, Sanction::Suspended] {
        let mut view = start_view();
        deliver_census(&mut view, 0, InService, 0);
        deliver_census(&mut view, 10, Offline, 0);
        assert_eq!(
            deliver_round(&mut view, 70, Offline).uncontrolled_w,
            Some(0)
        );
        let verdict = Verdict {
            fleet_id: view.parameters.fleet_id,
            gateway: view.id,
            issued_at: FleetTime(0),
            site: NodeId(0),
            site_key: build_manifest(4).members[0].keys.signing,
            site_rating: Power(get_rating_w()),
            sanction,
        };
        let audit = AuditStatus {
            verdicts: vec![verdict],
            ..AuditStatus::default()
        };
        let status = view.build_status_with_audit(Instant(70_000_000), &audit);
        assert_eq!(status.uncontrolled_w, Some(get_rating_w()));
    }
}

#[test]
fn meter_of_an_unreachable_site_excuses_no_shortfall() {
    const COMMAND_W: i64 = 100_000;
    let mut manifest = build_manifest(4);
    manifest.members[0].nameplate.max_discharge = Power(1_000 * get_rating_w());
    let mut view = start_view();
    view.parameters.total_rating = Power(1_003 * get_rating_w());
    let sites = (1..4).map(|id| {
        let report = SiteReport {
            state: InService,
            details: None,
            since_s: 0,
        };
        (NodeId(id), report)
    });
    (view.roster).apply_list(&manifest, &sites.collect(), FleetTime(0));
    deliver_round(&mut view, 0, Offline);
    for time_s in 1..=13 {
        let now = Instant(time_s * 1_000_000);
        set_power(&mut view, now, COMMAND_W);
        let report = RoundReport {
            available_discharge: Power(COMMAND_W),
            ..view.round.as_ref().unwrap().report
        };
        view.handle_event(now, &ServiceEvent::Round(report));
        view.detect_events(now);
    }
    let status = view.build_status(Instant(13_000_000));
    assert!(status.is_shortfall_persistent);
}

#[test]
fn unlisted_site_is_uncontrolled_only_without_a_reading() {
    let mut view = start_view();
    deliver_census(&mut view, 0, InService, 0);
    assert_eq!(deliver_round(&mut view, 1, Drained).uncontrolled_w, Some(0));
    // It may be switched off before the census.
    assert_eq!(
        deliver_round(&mut view, 2, OfflineDrained).uncontrolled_w,
        None
    );
    deliver_census(&mut view, 3, OutOfService, 0);
    let status = deliver_round(&mut view, 4, Unmetered);
    assert_eq!(status.uncontrolled_w, Some(get_rating_w()));
}

#[test]
fn lost_site_is_uncontrolled_before_it_is_listed() {
    let mut view = start_view();
    deliver_census(&mut view, 0, InService, 0);
    for (time_s, expected_w) in [(1, get_rating_w()), (60, get_rating_w()), (61, 0)] {
        let status = deliver_round(&mut view, time_s, Offline);
        assert_eq!(status.uncontrolled_w, Some(expected_w), "at {time_s} s");
    }
}
