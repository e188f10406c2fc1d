//! What a rebuilt log recovers besides the present members' receipts, and what it waits for.

use crate::fleet::{FIRST_INTERVAL, Fleet, INTERVAL_S, OPERATOR, SITE_COUNT, get_gateway_id};
use crate::{
    assert_rebuild_is_needed_and_suffices, build_price_list, list_headers, publish_prices,
    start_fleet,
};
use nexbridge_settlement::gateway::MemoryStore;
use nexbridge_settlement::{Acknowledgement, Period};
use nexbridge_types::manifest::{FormerMember, RevisionKind, RevisionRecord, WeightChange};
use nexbridge_types::{Energy, FleetTime, NodeId, Signed};

fn empty_gateways(fleet: &mut Fleet) {
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
}

fn isolate_sites(fleet: &mut Fleet, is_isolated: impl Fn(u32) -> bool) {
    (0..SITE_COUNT).for_each(|id| fleet.set_isolated(NodeId(id), is_isolated(id)));
}

fn find_period_acknowledgement(
    fleet: &mut Fleet,
    index: u8,
    site: NodeId,
    period: Period,
) -> Option<Acknowledgement> {
    let page =
        (fleet.get_pool(index)).run_query(|queries| queries.list_period_receipts(period, site, 1));
    let acknowledgement = page.unwrap().unwrap().0.first()?.acknowledgement.value;
    Some(acknowledgement).filter(|_| acknowledgement.site == site)
}

/// Stops the gateways. Like their successors, they get other entry sites.
fn replace_entry_sites(fleet: &mut Fleet) {
    fleet.pools.clear();
    fleet.revise_manifest(|manifest| {
        manifest
            .links
            .retain(|(a, b)| a.is_gateway() || !b.is_gateway());
        let links = [(1, 0), (5, 1), (7, 2)];
        (manifest.links).extend(links.map(|(id, index)| (NodeId(id), get_gateway_id(index))));
    });
}

fn rebuild_log(fleet: &mut Fleet) {
    empty_gateways(fleet);
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
    fleet.run_for(2 * INTERVAL_S);
}

fn remove_site(fleet: &mut Fleet, id: NodeId) {
    fleet.set_isolated(id, false);
    fleet.sites.remove(&id);
    fleet.revise_manifest(|manifest| {
        let member = manifest
            .members
            .remove(manifest.find_member_index(id).unwrap());
        let last_revision = manifest.parameters.revision - 1;
        manifest.former_members.push(FormerMember {
            member,
            last_revision,
        });
        manifest.links.retain(|(a, b)| *a != id && *b != id);
    });
}

#[test]
fn confirmed_prices_survive_a_restart_of_every_site() {
    let mut fleet = start_fleet(30);
    publish_prices(&mut fleet, build_price_list(5, &[(4, Some(9), None)]));
    (0..SITE_COUNT).for_each(|id| fleet.restart_site(NodeId(id)));
    empty_gateways(&mut fleet);
    assert_rebuild_is_needed_and_suffices(&mut fleet);
    assert_eq!(list_headers(&fleet)[4].energy_price.0, 9);
}

#[test]
fn restored_header_replaces_the_prices_of_a_backup() {
    let mut fleet = start_fleet(31);
    publish_prices(&mut fleet, build_price_list(5, &[(2, Some(5), None)]));
    fleet.run_for(INTERVAL_S);
    let backups = [0, 1, 2].map(|index| fleet.get_pool(index).get_store().clone());
    publish_prices(&mut fleet, build_price_list(6, &[(4, Some(9), None)]));
    fleet.run_for(2 * INTERVAL_S);
    for id in (0..SITE_COUNT).map(NodeId) {
        fleet.sites.get_mut(&id).unwrap().log_replicas.clear();
        fleet.restart_site(id);
    }
    (0..3)
        .zip(backups)
        .for_each(|(index, backup)| fleet.restart_gateway(index, backup));
    assert_rebuild_is_needed_and_suffices(&mut fleet);
    assert!(
        list_headers(&fleet)[4..]
            .iter()
            .all(|header| header.energy_price.0 == 9)
    );
}

#[test]
fn receipts_of_a_retired_site_survive() {
    let mut fleet = start_fleet(32);
    fleet.run_for(4 * INTERVAL_S);
    remove_site(&mut fleet, NodeId(3));
    fleet.run_for(INTERVAL_S);
    let list_receipts = |fleet: &mut Fleet| {
        [0, 1].map(|period| {
            let page = fleet
                .get_pool(0)
                .run_query(|queries| queries.list_period_receipts(period, NodeId(3), 1));
            page.unwrap().unwrap().0[0].acknowledgement.value
        })
    };
    let expected = list_receipts(&mut fleet);
    assert_eq!(
        expected.map(|acknowledgement| acknowledgement.site),
        [NodeId(3); 2]
    );
    rebuild_log(&mut fleet);
    assert_eq!(list_receipts(&mut fleet), expected);
}

#[test]
fn header_that_only_an_absent_entry_site_holds_is_not_issued_again() {
    let mut fleet = start_fleet(33);
    (1..SITE_COUNT).for_each(|id| fleet.set_isolated(NodeId(id), true));
    fleet.run_for(INTERVAL_S);
    let expected = fleet.sites[&NodeId(0)]
        .headers
        .values()
        .last()
        .unwrap()
        .value;
    empty_gateways(&mut fleet);
    (0..SITE_COUNT).for_each(|id| fleet.set_isolated(NodeId(id), id == 0));
    rebuild_log(&mut fleet);
    assert_eq!(fleet.get_status(1).awaited_sites, [NodeId(0)]);
    fleet.set_isolated(NodeId(0), false);
    fleet.run_for(3 * INTERVAL_S);
    assert_eq!(
        fleet.sites[&NodeId(1)].headers[&expected.interval].value,
        expected
    );
    fleet.assert_settled();
}

/// Returns a rebuilt fleet in which the absent site 1 has saved a receipt that its neighbor 3 has only filed.
fn rebuild_without_site_1() -> Fleet {
    let mut fleet = start_fleet(34);
    fleet.set_isolated(NodeId(5), true);
    fleet.run_for(5);
    assert_eq!(
        [1, 3].map(|id| fleet.sites[&NodeId(id)].get_last().unwrap().sequence),
        [3, 2]
    );
    fleet.set_isolated(NodeId(1), true);
    fleet.set_isolated(NodeId(5), false);
    rebuild_log(&mut fleet);
    fleet.run_for(15);
    let status = fleet.get_status(0);
    assert_eq!(
        (status.is_current, status.awaited_sites),
        (true, vec![NodeId(1)])
    );
    assert_eq!(
        [3, 7].map(|id| fleet.sites[&NodeId(id)].get_last().unwrap().sequence),
        [2, 5]
    );
    fleet
}

#[test]
fn only_the_neighbor_waits_for_a_site_that_may_have_saved_their_record() {
    let mut fleet = rebuild_without_site_1();
    fleet.set_isolated(NodeId(1), false);
    fleet.run_for(2 * INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn removal_of_the_absent_site_ends_the_wait() {
    let mut fleet = rebuild_without_site_1();
    remove_site(&mut fleet, NodeId(1));
    fleet.run_for(INTERVAL_S);
    assert_eq!(fleet.sites[&NodeId(3)].get_last().unwrap().sequence, 6);
}

#[test]
fn second_loss_within_a_generation_is_restored() {
    let mut fleet = start_fleet(35);
    rebuild_log(&mut fleet);
    empty_gateways(&mut fleet);
    fleet.run_for(3 * INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn restoration_continues_below_a_receipt_that_the_site_lacks() {
    let mut fleet = start_fleet(36);
    fleet.run_for(4 * INTERVAL_S);
    fleet.sites.get_mut(&NodeId(3)).unwrap().saved.remove(&5);
    rebuild_log(&mut fleet);
    let page = fleet
        .get_pool(0)
        .run_query(|queries| queries.list_period_receipts(0, NodeId(3), 1));
    let acknowledgement = page.unwrap().unwrap().0[0].acknowledgement.value;
    assert_eq!(
        (acknowledgement.site, acknowledgement.sequence),
        (NodeId(3), 4)
    );
}

#[test]
fn site_that_first_starts_while_old_periods_return_owes_all_of_them() {
    let mut fleet = Fleet::new(37);
    fleet.set_isolated(NodeId(3), true);
    fleet.run_for(7 * INTERVAL_S + 18);
    fleet
        .sites
        .values_mut()
        .for_each(|site| site.withheld_sequence = Some(5));
    rebuild_log(&mut fleet);
    fleet.set_isolated(NodeId(3), false);
    fleet.run_for(INTERVAL_S);
    fleet
        .sites
        .values_mut()
        .for_each(|site| site.withheld_sequence = None);
    (0..SITE_COUNT).for_each(|id| fleet.restart_site(NodeId(id)));
    fleet.run_for(INTERVAL_S);
    let opening = &fleet.sites[&NodeId(3)].saved[&0];
    assert_eq!(opening.acknowledgement.value.next_interval, FIRST_INTERVAL);
}

#[test]
fn ended_period_keeps_the_receipt_of_a_site_that_is_absent_and_then_removed() {
    let mut fleet = start_fleet(38);
    fleet.run_for(3 * INTERVAL_S);
    let expected = find_period_acknowledgement(&mut fleet, 0, NodeId(3), 0);
    assert_eq!(expected.unwrap().sequence, 4);
    fleet.set_isolated(NodeId(3), true);
    rebuild_log(&mut fleet);
    assert_eq!(
        find_period_acknowledgement(&mut fleet, 0, NodeId(3), 0),
        expected
    );
    remove_site(&mut fleet, NodeId(3));
    rebuild_log(&mut fleet);
    assert_eq!(
        find_period_acknowledgement(&mut fleet, 0, NodeId(3), 0),
        expected
    );
}

#[test]
fn former_entry_sites_return_the_receipts_of_a_retired_site() {
    let mut fleet = start_fleet(39);
    fleet.run_for(4 * INTERVAL_S);
    remove_site(&mut fleet, NodeId(3));
    fleet.run_for(INTERVAL_S);
    let list_acknowledgements = |fleet: &mut Fleet| {
        [0, 1].map(|period| find_period_acknowledgement(fleet, 0, NodeId(3), period))
    };
    let expected = list_acknowledgements(&mut fleet);
    assert!(expected.iter().all(Option::is_some));
    replace_entry_sites(&mut fleet);
    rebuild_log(&mut fleet);
    assert_eq!(list_acknowledgements(&mut fleet), expected);
}

#[test]
fn rebuild_does_not_wait_for_an_entry_site_that_was_absent_before_the_loss() {
    let mut fleet = start_fleet(40);
    publish_prices(&mut fleet, build_price_list(5, &[(5, Some(9), None)]));
    fleet.set_isolated(NodeId(0), true);
    fleet.run_for(INTERVAL_S);
    for _ in 0..2 {
        (1..SITE_COUNT).for_each(|id| fleet.restart_site(NodeId(id)));
        rebuild_log(&mut fleet);
        fleet.run_for(INTERVAL_S);
        fleet.assert_settled();
    }
    assert_eq!(list_headers(&fleet)[5].energy_price.0, 9);
    fleet.set_isolated(NodeId(0), false);
    fleet.run_for(INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn excluded_entry_site_gets_no_header_until_another_knows_of_its_return() {
    let mut fleet = start_fleet(41);
    fleet.set_isolated(NodeId(0), true);
    fleet.run_for(INTERVAL_S);
    let get_newest_interval =
        |fleet: &Fleet, id| fleet.sites[&NodeId(id)].uplink.get_newest_interval();
    isolate_sites(&mut fleet, |id| id != 0);
    fleet.run_for(INTERVAL_S);
    assert!(get_newest_interval(&fleet, 0) <= get_newest_interval(&fleet, 1));

    // Site 8 is no neighbor of site 0.
    isolate_sites(&mut fleet, |id| ![0, 8].contains(&id));
    fleet.run_for(5);
    isolate_sites(&mut fleet, |id| id != 0);
    fleet.run_for(INTERVAL_S);
    assert!(get_newest_interval(&fleet, 0) > get_newest_interval(&fleet, 8));
    empty_gateways(&mut fleet);
    isolate_sites(&mut fleet, |id| id == 0);
    rebuild_log(&mut fleet);
    assert_eq!(fleet.get_status(1).awaited_sites, [NodeId(0)]);
}

#[test]
fn rebuild_before_the_first_header_keeps_the_prices_and_the_weights() {
    for seed in 42..45 {
        let mut fleet = Fleet::new(seed);
        fleet.run_for(10);
        publish_prices(&mut fleet, build_price_list(5, &[(0, Some(9), None)]));
        let time = FleetTime(fleet.now.0 / 1000);
        fleet.revise_manifest(|manifest| {
            manifest.members[1].nameplate.capacity = Energy(3_000_000);
            manifest.members[1].weight_changes.push(WeightChange {
                revision: 2,
                previous_weight_kwh: 1_000,
            });
            let kind = RevisionKind::Other;
            (manifest.revisions).push(RevisionRecord {
                revision: 2,
                time,
                kind,
            });
        });
        rebuild_log(&mut fleet);
        fleet.run_for(INTERVAL_S);
        let header = list_headers(&fleet)[0];
        assert_eq!(
            (header.energy_price.0, header.total_weight_kwh),
            (9, 12_000)
        );
    }
}

#[test]
fn restored_header_replaces_the_prices_of_the_only_intact_gateway() {
    let mut fleet = start_fleet(45);
    publish_prices(&mut fleet, build_price_list(5, &[(2, Some(5), None)]));
    fleet.run_for(INTERVAL_S);
    fleet.set_isolated(get_gateway_id(2), true);
    fleet.run_for(5);
    publish_prices(&mut fleet, build_price_list(6, &[(4, Some(9), None)]));
    fleet.run_for(2 * INTERVAL_S);
    for id in (0..SITE_COUNT).map(NodeId) {
        fleet.sites.get_mut(&id).unwrap().log_replicas.clear();
        fleet.restart_site(id);
    }
    (0..2).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    fleet.set_isolated(get_gateway_id(2), false);
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
    fleet.run_for(3 * INTERVAL_S);
    let prices = Vec::from_iter(
        list_headers(&fleet)[4..]
            .iter()
            .map(|header| header.energy_price.0),
    );
    assert_eq!(prices, [9; 5]);
}

#[test]
fn final_receipt_waits_until_its_site_has_returned_the_older_ones() {
    let (mut fleet, id) = (start_fleet(46), NodeId(3));
    fleet.run_for(4 * INTERVAL_S);
    fleet.sites.get_mut(&id).unwrap().withheld_sequence = Some(2);
    rebuild_log(&mut fleet);
    fleet.sites.get_mut(&id).unwrap().is_retiring = true;
    let has_final_receipt = |fleet: &mut Fleet| {
        let last = fleet
            .get_pool(0)
            .run_query(|queries| queries.find_last_receipt(id));
        last.unwrap().unwrap().unwrap().receipt.value.is_final
    };
    fleet.run_for(2 * INTERVAL_S);
    assert!(!has_final_receipt(&mut fleet));
    fleet.sites.get_mut(&id).unwrap().withheld_sequence = None;
    fleet.restart_site(id);
    fleet.run_for(2 * INTERVAL_S);
    assert!(has_final_receipt(&mut fleet));
}

#[test]
fn site_that_loses_its_disk_with_the_gateways_continues_after_its_last_ended_period() {
    let (mut fleet, id) = (start_fleet(47), NodeId(3));
    while !fleet.sites[&id].saved.contains_key(&4) {
        fleet.run_tick();
    }
    let expected = fleet.sites[&id].get_last().copied();
    empty_gateways(&mut fleet);
    fleet.wipe_site(id);
    fleet.sites.get_mut(&id).unwrap().salt = 1;
    rebuild_log(&mut fleet);
    assert_eq!(find_period_acknowledgement(&mut fleet, 0, id, 0), expected);
    let sequences = fleet.sites[&id].saved.keys().copied();
    assert_eq!(Vec::from_iter(sequences), [4, 5, 6]);
}

#[test]
fn successors_of_all_gateways_wait_for_a_former_entry_site() {
    let mut fleet = start_fleet(48);
    isolate_sites(&mut fleet, |id| id != 0);
    fleet.run_for(INTERVAL_S);
    replace_entry_sites(&mut fleet);
    isolate_sites(&mut fleet, |id| id == 0);
    rebuild_log(&mut fleet);
    assert_eq!(fleet.get_status(1).awaited_sites, [NodeId(0)]);
    fleet.set_isolated(NodeId(0), false);
    fleet.run_for(3 * INTERVAL_S);
    fleet.assert_settled();
}

/// A known issue: that site may have saved a further interval alone with the gateways.
#[test]
#[should_panic(expected = "the restoration has not ended")]
fn rebuild_does_not_wait_for_an_entry_site_that_vanishes_with_the_gateways() {
    let mut fleet = start_fleet(49);
    fleet.set_isolated(NodeId(0), true);
    rebuild_log(&mut fleet);
    assert!(
        !fleet.get_status(0).is_restoring,
        "the restoration has not ended"
    );
}

#[test]
fn neighbors_admit_an_excluded_entry_site_while_all_others_are_down() {
    let mut fleet = start_fleet(52);
    fleet.set_isolated(NodeId(0), true);
    fleet.run_for(INTERVAL_S);
    // Sites 1 and 11 are half of the neighbors of site 0.
    isolate_sites(&mut fleet, |id| id != 0 && id % 2 == 0);
    fleet.run_for(2 * INTERVAL_S);
    fleet.assert_settled();
    // Without them, the rebuild cannot know of the admission.
    empty_gateways(&mut fleet);
    isolate_sites(&mut fleet, |id| [0, 1, 11].contains(&id));
    rebuild_log(&mut fleet);
    assert_eq!(fleet.get_status(1).awaited_sites, [NodeId(0)]);
    isolate_sites(&mut fleet, |id| id == 0);
    fleet.run_for(2 * INTERVAL_S);
    assert_eq!(fleet.get_status(1).awaited_sites, [NodeId(0)]);
}

#[test]
fn ended_period_keeps_the_receipt_of_a_site_that_has_not_finished_it() {
    let (mut fleet, id) = (start_fleet(53), NodeId(3));
    fleet.set_isolated(id, true);
    fleet.run_for(2 * INTERVAL_S);
    let expected = fleet.sites[&id].get_last().copied();
    rebuild_log(&mut fleet);
    assert_eq!(find_period_acknowledgement(&mut fleet, 0, id, 0), expected);
}

#[test]
fn gateway_that_replays_an_old_rebuild_names_no_awaited_site() {
    let mut fleet = start_fleet(54);
    rebuild_log(&mut fleet);
    fleet.run_for(2 * INTERVAL_S);
    fleet.restart_gateway(0, MemoryStore::default());
    for _ in 0..200 {
        fleet.run_tick();
        assert_eq!(fleet.get_status(0).awaited_sites, []);
    }
    assert!(fleet.get_status(0).is_current);
}

#[test]
fn ended_period_keeps_the_receipt_of_a_site_that_fails_while_it_returns_newer_ones() {
    let (mut fleet, id) = (start_fleet(55), NodeId(3));
    fleet.run_for(5 * INTERVAL_S);
    let expected = find_period_acknowledgement(&mut fleet, 0, id, 0);
    assert_eq!(expected.unwrap().sequence, 4);
    fleet.sites.get_mut(&id).unwrap().withheld_sequence = Some(5);
    fleet.run_for(1);
    // The holders of its replicas return after its report.
    isolate_sites(&mut fleet, |other| other % 2 == 0 && other != 0);
    fleet
        .sites
        .get_mut(&NodeId(0))
        .unwrap()
        .log_replicas
        .clear();
    fleet.restart_site(NodeId(0));
    rebuild_log(&mut fleet);
    isolate_sites(&mut fleet, |other| other == id.0);
    fleet.run_for(2 * INTERVAL_S);
    assert_eq!(find_period_acknowledgement(&mut fleet, 0, id, 0), expected);
}

/// Confirms a price of 9 from interval 20 while only site 0 reaches the gateways, and then cuts off only that site.
fn confirm_price_at_one_entry_site(fleet: &mut Fleet) {
    isolate_sites(fleet, |id| id != 0);
    publish_prices(fleet, build_price_list(5, &[(20, Some(9), None)]));
    fleet.set_isolated(NodeId(0), true);
    fleet.pools.clear();
    for id in (1..SITE_COUNT).map(NodeId) {
        fleet.restart_site(id);
    }
    isolate_sites(fleet, |id| id == 0);
}

fn submit_throughput_price(fleet: &mut Fleet) {
    let (now, list) = (fleet.now, build_price_list(6, &[(21, None, Some(1))]));
    (fleet
        .get_pool(1)
        .submit_prices(now, Signed::new(list, &OPERATOR)))
    .unwrap();
}

#[track_caller]
fn assert_has_both_prices(fleet: &mut Fleet) {
    let changes = fleet
        .get_pool(2)
        .run_query(|queries| queries.list_prices(9));
    let intervals = (changes.unwrap().unwrap().into_iter().skip(1))
        .map(|change| change.first_interval - FIRST_INTERVAL);
    assert_eq!(
        Vec::from_iter(intervals),
        [20, 21],
        "a confirmed price is lost"
    );
}

#[test]
fn publication_that_is_repeated_during_a_rebuild_follows_the_returned_prices() {
    for delay_tick_count in [0, 5, 10, 15] {
        let mut fleet = start_fleet(56);
        confirm_price_at_one_entry_site(&mut fleet);
        rebuild_log(&mut fleet);
        assert_eq!(fleet.get_status(1).awaited_sites, [NodeId(0)]);
        for tick_index in 0..200 {
            if tick_index == delay_tick_count {
                fleet.set_isolated(NodeId(0), false);
            }
            submit_throughput_price(&mut fleet);
            fleet.run_tick();
        }
        assert_has_both_prices(&mut fleet);
    }
}

/// Restores all gateways from backups that lack the price of 9, which only the isolated site 0 holds.
fn restore_gateways_without_price(seed: u64) -> Fleet {
    let mut fleet = start_fleet(seed);
    let backups = [0, 1, 2].map(|index| fleet.get_pool(index).get_store().clone());
    confirm_price_at_one_entry_site(&mut fleet);
    for (index, backup) in (0..3).zip(backups) {
        fleet.restart_gateway(index, backup);
    }
    fleet.run_for(8);
    fleet
}

fn run_until_header(fleet: &mut Fleet, interval_index: usize) {
    let header_count = list_headers(fleet).len();
    fleet.run_for((interval_index + 2).saturating_sub(header_count) as u64 * INTERVAL_S);
}

#[test]
fn publication_after_a_restore_keeps_the_prices_of_an_absent_entry_site() {
    let mut fleet = restore_gateways_without_price(57);
    submit_throughput_price(&mut fleet);
    fleet.run_for(2);
    fleet.set_isolated(NodeId(0), false);
    fleet.run_for(INTERVAL_S);
    assert_has_both_prices(&mut fleet);
    // The sites' replicas must have the merged schedule too.
    rebuild_log(&mut fleet);
    assert_has_both_prices(&mut fleet);
}

#[test]
fn returned_prices_yield_to_later_publications() {
    for (later_index, return_index, expected) in [
        (1, 0, [4, 9, 9]),
        (18, 0, [4, 9, 9]),
        (20, 0, [0, 4, 4]),
        (21, 0, [0, 9, 4]),
        (18, 21, [4, 4, 9]),
        (20, 21, [0, 4, 4]),
        (21, 21, [0, 0, 4]),
    ] {
        let mut fleet = restore_gateways_without_price(58);
        let list = build_price_list(6, &[(later_index, Some(4), None)]);
        let now = fleet.now;
        (fleet
            .get_pool(1)
            .submit_prices(now, Signed::new(list, &OPERATOR)))
        .unwrap();
        fleet.run_for(2);
        run_until_header(&mut fleet, return_index);
        fleet.set_isolated(NodeId(0), false);
        run_until_header(&mut fleet, 25);
        let headers = list_headers(&fleet);
        let get_price = |index: usize| match headers[index].energy_price {
            price if price == headers[0].energy_price => 0,
            price => price.0,
        };
        assert_eq!(
            [19, 20, 25].map(get_price),
            expected,
            "later_index = {later_index}, return_index = {return_index}"
        );
    }
}

#[test]
fn outdated_replica_changes_no_price_of_a_rebuilt_log() {
    let mut fleet = start_fleet(59);
    publish_prices(&mut fleet, build_price_list(4, &[(20, Some(3), None)]));
    fleet.run_for(1);
    fleet.set_isolated(NodeId(0), true);
    fleet.run_for(2 * INTERVAL_S);
    let (now, list) = (fleet.now, build_price_list(5, &[(20, Some(9), None)]));
    (fleet
        .get_pool(1)
        .submit_prices(now, Signed::new(list, &OPERATOR)))
    .unwrap();
    fleet.run_for(2);
    rebuild_log(&mut fleet);
    fleet.set_isolated(NodeId(0), false);
    run_until_header(&mut fleet, 20);
    assert_eq!(list_headers(&fleet)[20].energy_price.0, 9);
}

/// A known issue: the gateways cannot tell these backups from their disks after a reboot.
#[test]
#[should_panic(expected = "a confirmed price is not applied")]
fn restored_gateways_apply_the_price_of_an_absent_entry_site() {
    let mut fleet = restore_gateways_without_price(57);
    run_until_header(&mut fleet, 20);
    let price = list_headers(&fleet)[20].energy_price.0;
    assert_eq!(price, 9, "a confirmed price is not applied");
}

/// A known issue: only the gateways' disks have held that price.
#[test]
#[should_panic(expected = "a confirmed price is lost")]
fn price_that_is_confirmed_without_a_connected_site_survives_a_rebuild() {
    let mut fleet = start_fleet(60);
    isolate_sites(&mut fleet, |_| true);
    fleet.run_for(2);
    publish_prices(&mut fleet, build_price_list(5, &[(20, Some(9), None)]));
    empty_gateways(&mut fleet);
    isolate_sites(&mut fleet, |_| false);
    rebuild_log(&mut fleet);
    run_until_header(&mut fleet, 20);
    let price = list_headers(&fleet)[20].energy_price.0;
    assert_eq!(price, 9, "a confirmed price is lost");
}

/// A known issue: the entry sites store a member's receipt only once its period has ended or it retires.
#[test]
#[should_panic(expected = "the receipt of the running period is lost")]
fn running_period_keeps_the_receipt_of_a_site_that_is_removed_after_the_loss() {
    let (mut fleet, id) = (start_fleet(61), NodeId(3));
    fleet.run_for(INTERVAL_S);
    let expected = find_period_acknowledgement(&mut fleet, 0, id, 0).unwrap();
    fleet.set_isolated(id, true);
    rebuild_log(&mut fleet);
    remove_site(&mut fleet, id);
    fleet.run_for(2 * INTERVAL_S);
    assert_eq!(
        find_period_acknowledgement(&mut fleet, 0, id, 0),
        Some(expected),
        "the receipt of the running period is lost"
    );
}
