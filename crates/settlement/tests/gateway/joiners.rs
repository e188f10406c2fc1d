//! Where the receipts of a site start that has joined during a period.

use crate::fleet::{FIRST_INTERVAL, Fleet, INTERVAL_S};
use nexbridge_settlement::gateway::MemoryStore;
use nexbridge_types::manifest::{RevisionKind, RevisionRecord, WeightChange};
use nexbridge_types::{FleetTime, Manifest, NodeId};

const JOINER: NodeId = NodeId(3);

fn revise_manifest(fleet: &mut Fleet, kind: RevisionKind, change: impl FnOnce(&mut Manifest)) {
    let time = FleetTime(fleet.now.0 / 1000);
    fleet.revise_manifest(|manifest| {
        let revision = manifest.parameters.revision;
        (manifest.revisions).push(RevisionRecord {
            revision,
            time,
            kind,
        });
        change(manifest);
    });
}

/// `JOINER` is enrolled in the second interval, and has not started.
fn start_fleet_without_joiner() -> Fleet {
    let mut fleet = Fleet::new(60);
    fleet.set_isolated(JOINER, true);
    fleet.pools.clear();
    fleet.manifest.members[3].weight_changes.push(WeightChange {
        revision: 2,
        previous_weight_kwh: 0,
    });
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    fleet.run_for(INTERVAL_S + 18);
    revise_manifest(&mut fleet, RevisionKind::Other, |_| {});
    fleet
}

fn rebuild_log(fleet: &mut Fleet) {
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    revise_manifest(fleet, RevisionKind::LogRebuild, |manifest| {
        manifest.parameters.log_generation += 1;
    });
}

/// A rebuilt log cannot tell a first start from a lost disk. A receipt in the period of the enrollment
/// states when the sequence began, so the close does not omit the site.
#[test]
fn opening_receipt_after_a_rebuild_starts_in_the_period_of_the_enrollment() {
    for (is_rebuilt, expected) in [
        (false, (1, FIRST_INTERVAL + 4)),
        (true, (0, FIRST_INTERVAL)),
    ] {
        let mut fleet = start_fleet_without_joiner();
        fleet.run_for(4 * INTERVAL_S);
        if is_rebuilt {
            rebuild_log(&mut fleet);
        }
        fleet.run_for(2 * INTERVAL_S);
        fleet.set_isolated(JOINER, false);
        fleet.run_for(2 * INTERVAL_S);
        let site = &fleet.sites[&JOINER];
        let opening = site.saved[&0].acknowledgement.value;
        assert_eq!((opening.period, opening.next_interval), expected);
        assert_eq!(opening.next_weight_kwh, if is_rebuilt { 0 } else { 1_000 });
        let last = site.get_last().unwrap();
        assert_eq!(
            (last.next_interval, last.next_weight_kwh),
            (FIRST_INTERVAL + 9, 1_000)
        );
    }
}

#[test]
fn opening_receipt_after_a_rebuild_within_the_period_of_the_enrollment_starts_with_it() {
    let mut fleet = start_fleet_without_joiner();
    rebuild_log(&mut fleet);
    fleet.run_for(INTERVAL_S / 2);
    fleet.set_isolated(JOINER, false);
    fleet.run_for(2 * INTERVAL_S);
    let opening = fleet.sites[&JOINER].saved[&0].acknowledgement.value;
    assert_eq!((opening.period, opening.next_interval), (0, FIRST_INTERVAL));
}

#[test]
fn replay_after_a_rebuild_repeats_the_acknowledgement_of_an_earlier_opening_receipt() {
    let mut fleet = start_fleet_without_joiner();
    fleet.set_isolated(JOINER, false);
    fleet.run_for(2 * INTERVAL_S);
    let expected = fleet.sites[&JOINER].saved[&0].acknowledgement.value;
    let intact_store = fleet.get_pool(2).get_store().clone();
    rebuild_log(&mut fleet);
    fleet.restart_gateway(2, intact_store);
    fleet.run_for(2 * INTERVAL_S);
    for index in 0..3 {
        let opening =
            (fleet.get_pool(index)).run_query(|queries| queries.find_opening_receipt(JOINER));
        let acknowledgement = (opening.unwrap().flatten()).map(|saved| saved.acknowledgement.value);
        assert_eq!(acknowledgement, Some(expected), "gateway {index}");
    }
    let next_interval = fleet.sites[&JOINER].get_last().unwrap().next_interval;
    assert_eq!(Some(next_interval), fleet.get_status(0).next_interval);
}
