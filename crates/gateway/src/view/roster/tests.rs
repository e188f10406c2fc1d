use super::*;
use SiteState::*;
use nexbridge_fixtures::{SITE_CAPACITY_WH, build_manifest};
use nexbridge_membership::SiteDetails;

/// Site 0 has no watchdog, site 1 one of 60 s, and site 2 an older version.
fn build_report(id: NodeId, state: SiteState) -> SiteReport {
    let details = Some(SiteDetails {
        levels: nexbridge_types::SUPPORTED_LEVELS,
        version: nexbridge_membership::SoftwareVersion([1, if id.0 == 2 { 9 } else { 10 }, 0]),
        watchdog_timeout_s: [None, Some(60), Some(2)][id.0 as usize],
        refresh_period_ds: [0, 30, 2][id.0 as usize],
        has_read_battery: true,
    });
    SiteReport {
        state,
        details,
        since_s: 0,
    }
}

#[test]
fn power_may_flow_at_a_lost_site_until_its_watchdog_expires() {
    let rating_w = build_manifest(3).members[0].nameplate.get_rating().0;
    let mut roster = Roster::default();
    apply_states(&mut roster, [Some(InService); 3], 0);
    let versions = (roster.versions.iter()).map(|count| (&*count.version, count.site_count));
    assert_eq!(Vec::from_iter(versions), [("1.9.0", 1), ("1.10.0", 2)]);
    apply_states(&mut roster, [None; 3], 10_000);
    let mut restarted = Roster::new(roster.outages.clone());
    apply_states(&mut restarted, [None; 3], 11_000);
    for (time_ms, site_count) in [(11_000, 3), (12_000, 2), (70_000, 1)] {
        for roster in [&roster, &restarted] {
            let power_w = roster.compute_uncontrolled_power(FleetTime(time_ms), true, |_| false);
            assert_eq!(power_w, site_count * rating_w, "at {time_ms} ms");
        }
    }
}

#[test]
fn refresh_period_is_the_longest_of_the_listed_sites() {
    let mut roster = Roster::default();
    assert_eq!(roster.max_refresh_period, None);
    for (state, expected_ms) in [(Some(InService), 3_000), (None, 200)] {
        apply_states(&mut roster, [Some(InService), state, Some(InService)], 0);
        assert_eq!(
            roster.max_refresh_period,
            Some(Duration::from_millis(expected_ms))
        );
    }
}

fn apply_states(roster: &mut Roster, states: [Option<SiteState>; 3], time_ms: u64) -> Vec<String> {
    let sites = (0..)
        .map(NodeId)
        .zip(states)
        .filter_map(|(id, state)| Some((id, build_report(id, state?))))
        .collect();
    let events = roster.apply_list(&build_manifest(3), &sites, FleetTime(time_ms));
    events.into_iter().map(|event| event.message).collect()
}

#[test]
fn an_outage_keeps_its_start_and_its_cause() {
    let mut roster = Roster::default();
    let messages = apply_states(&mut roster, [Some(InService), Some(Drained), None], 10);
    assert_eq!(
        messages,
        ["Site 2 is unreachable", "Site 1 is drained for maintenance"]
    );

    let messages = apply_states(&mut roster, [Some(InService), None, None], 20);
    assert_eq!(messages, ["Site 1 is offline for maintenance"]);
    let outages: Vec<_> = roster
        .outages
        .iter()
        .map(|outage| (outage.cause, outage.since_ms))
        .collect();
    assert_eq!(
        outages,
        [(OutageCause::Maintenance, 20), (OutageCause::Fault, 10)]
    );
    assert_eq!(roster.unreachable, Some((2, 2 * SITE_CAPACITY_WH)));

    let messages = apply_states(&mut roster, [Some(InService); 3], 30);
    assert_eq!(messages, ["2 sites are back in service: 1, 2"]);
    assert_eq!(roster.outages, []);
}

#[test]
fn drain_keeps_its_start_while_the_gateway_is_cut_off() {
    let mut roster = Roster::default();
    let report = SiteReport {
        since_s: 10,
        ..build_report(NodeId(0), Drained)
    };
    for (report, time_ms) in [
        (Some(report), 20_000),
        (None, 30_000),
        (Some(report), 60_000),
    ] {
        let sites = BTreeMap::from_iter(report.map(|report| (NodeId(0), report)));
        roster.apply_list(&build_manifest(3), &sites, FleetTime(time_ms));
        roster.confirm_list(FleetTime(time_ms));
    }
    assert_eq!(roster.outages[0].since_ms, 10_000);
}

#[test]
fn unmetered_site_that_loses_its_watchdog_counts_as_uncontrolled_again() {
    let manifest = build_manifest(3);
    let rating_w = manifest.members[2].nameplate.get_rating().0;
    for state in [Unmetered, UnmeteredDrained] {
        let mut roster = Roster::default();
        for (time_ms, timeout_s, expected_w) in [
            (10_000, Some(2), rating_w),
            (20_000, Some(2), 0),
            (30_000, None, rating_w),
            (90_000, None, rating_w),
        ] {
            let mut report = build_report(NodeId(2), state);
            report.details.as_mut().unwrap().watchdog_timeout_s = timeout_s;
            let time = FleetTime(time_ms);
            roster.apply_list(&manifest, &BTreeMap::from([(NodeId(2), report)]), time);
            let power_w = roster.compute_uncontrolled_power(time, false, |_| false);
            assert_eq!(power_w, expected_w, "{state:?} at {time_ms} ms");
        }
    }
}
