//! A revision applies from its signed time, whenever the headers are built.

use crate::fleet::{Fleet, INTERVAL_S, get_gateway_id};
use crate::list_headers;
use nexbridge_types::manifest::{RevisionKind, RevisionRecord, WeightChange};
use nexbridge_types::{Energy, FleetTime};

/// Adds 1,000 kWh to site 1, or ends the period.
fn sign_revision(fleet: &mut Fleet, kind: RevisionKind) {
    let time = FleetTime(fleet.now.0 / 1000);
    fleet.revise_manifest(|manifest| {
        let revision = manifest.parameters.revision;
        manifest.revisions.push(RevisionRecord {
            revision,
            time,
            kind,
        });
        if kind == RevisionKind::PeriodEnd {
            manifest.parameters.period_end_revision = revision;
            return;
        }
        let member = &mut manifest.members[1];
        member.weight_changes.push(WeightChange {
            revision,
            previous_weight_kwh: member.get_weight_kwh(revision),
        });
        member.nameplate.capacity = Energy(member.nameplate.capacity.0 + 1_000_000);
    });
}

#[test]
fn outage_of_the_log_changes_no_weight_and_no_period_end() {
    use RevisionKind::{Other, PeriodEnd};
    for has_outage in [false, true] {
        let mut fleet = Fleet::new(6);
        fleet.run_for(INTERVAL_S / 2);
        (1..3).for_each(|index| fleet.set_isolated(get_gateway_id(index), has_outage));
        // One revision in each interval. The schedule ends a period after four.
        for kind in [
            Other, Other, Other, Other, Other, PeriodEnd, Other, PeriodEnd, Other,
        ] {
            sign_revision(&mut fleet, kind);
            fleet.run_for(INTERVAL_S);
        }
        (1..3).for_each(|index| fleet.set_isolated(get_gateway_id(index), false));
        fleet.run_for(INTERVAL_S);
        let headers = list_headers(&fleet);
        let terms = headers[..9]
            .iter()
            .map(|header| (header.period, header.total_weight_kwh));
        let expected = [
            &[(0, 12_000); 4][..],
            &[(1, 16_000); 2],
            &[(2, 17_000); 2],
            &[(3, 18_000)],
        ];
        assert_eq!(
            Vec::from_iter(terms),
            expected.concat(),
            "has_outage = {has_outage}"
        );
    }
}
