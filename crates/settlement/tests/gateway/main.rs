//! The gateways' pools and the transport, with scripted sites.

mod certificates;
mod fleet;
mod inlets;
mod joiners;
mod old_state;
mod pruning;
mod publications;
mod rebuild;
mod revisions;
mod segments;
mod site;
mod status;
mod tunnels;

use fleet::{FIRST_INTERVAL, Fleet, INTERVAL_S, OPERATOR, SITE_COUNT, get_gateway_id};
use nexbridge_log::State;
use nexbridge_settlement::gateway::{
    MemoryStore, PriceChange, PriceError, PriceList, PriceOutcome,
};
use nexbridge_settlement::{Header, Price};
use nexbridge_types::manifest::WeightChange;
use nexbridge_types::{Energy, NodeId, SecretKey, Signed};
use rand::Rng;
use std::collections::BTreeSet;

/// Returns a fleet 18 s into its third interval, which is after the second one's deadline.
fn start_fleet(seed: u64) -> Fleet {
    let mut fleet = Fleet::new(seed);
    fleet.run_for(2 * INTERVAL_S + 18);
    fleet
}

fn list_headers(fleet: &Fleet) -> Vec<Header> {
    fleet.sites[&NodeId(1)]
        .headers
        .values()
        .map(|header| header.value)
        .collect()
}

#[test]
fn every_link_matches_within_two_seconds_without_faults() {
    let mut fleet = Fleet::new(0);
    fleet.run_for(5 * INTERVAL_S + 2);
    assert_eq!(fleet.assert_settled(), (5 * 4 * SITE_COUNT as usize, 0));
    let headers = list_headers(&fleet);
    assert_eq!(headers[0].interval, FIRST_INTERVAL);
    assert_eq!(
        Vec::from_iter(headers.iter().map(|header| header.period)),
        [0, 0, 0, 0, 1]
    );
    // 2.16 MW of charge for 20 s are 12 kWh, among 12,000 kWh of weight.
    assert_eq!(
        (headers[1].share_index, headers[1].throughput_index),
        (-1_000, 1_000)
    );
}

#[test]
fn pool_takes_the_records_of_absent_late_and_disagreeing_sites() {
    let mut fleet = start_fleet(1);
    fleet.set_isolated(NodeId(3), true);
    fleet.sites.get_mut(&NodeId(9)).unwrap().salt = 1;
    fleet.run_for(INTERVAL_S);
    assert_eq!(fleet.assert_settled().1, 4 + 8);
    fleet.set_isolated(NodeId(3), false);
    fleet.run_for(1);
    assert_eq!(fleet.assert_settled().1, 8 + 8);
}

#[test]
fn restart_of_the_gateways_does_not_repeat_the_wait_for_an_absent_site() {
    let mut fleet = start_fleet(1);
    fleet.set_isolated(NodeId(3), true);
    // The next interval ends after 2 s, and has its deadline after 17 s.
    fleet.run_for(16);
    let count_pending_sites = |fleet: &Fleet| {
        fleet
            .sites
            .values()
            .filter(|site| site.pending.is_some())
            .count()
    };
    assert_eq!(count_pending_sites(&fleet), 4);
    let sequence = fleet.sites[&NodeId(4)].get_last().unwrap().sequence;
    for index in 0..3 {
        let mut store = fleet.get_pool(index).get_store().clone();
        store.set_current(true);
        fleet.restart_gateway(index, store);
    }
    fleet.run_for(10);
    assert!(fleet.sites[&NodeId(4)].get_last().unwrap().sequence > sequence);
}

#[test]
fn first_receipt_wins_and_restores_an_empty_site_from_one_gateway() {
    let mut fleet = start_fleet(2);
    fleet.set_isolated(get_gateway_id(0), true);
    fleet.set_isolated(get_gateway_id(1), true);
    fleet.wipe_site(NodeId(5));
    fleet.sites.get_mut(&NodeId(5)).unwrap().salt = 7;
    fleet.run_for(10);
    let site = &fleet.sites[&NodeId(5)];
    assert_eq!(Vec::from_iter(site.saved.keys().copied()), [0, 1, 2]);
    assert_eq!(
        site.uplink.get_newest_interval(),
        Some(FIRST_INTERVAL + 1),
        "a minority issues no header"
    );
}

#[test]
fn empty_sites_get_their_receipts_from_the_only_gateway_with_a_disk() {
    let mut fleet = start_fleet(11);
    (0..2).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    (0..SITE_COUNT).for_each(|id| fleet.wipe_site(NodeId(id)));
    fleet.run_for(10);
    for (id, site) in &fleet.sites {
        let sequence = site.get_last().map(|last| last.sequence);
        assert_eq!(sequence, Some(2), "site {id}");
    }
}

#[test]
fn empty_gateway_forwards_requests_to_one_without_entry_sites() {
    let mut fleet = start_fleet(12);
    for id in [NodeId(0), NodeId(6), get_gateway_id(2)] {
        fleet.set_isolated(id, true);
    }
    fleet.restart_gateway(1, MemoryStore::default());
    fleet.run_for(5);
    fleet.sites.clear();
    (0..SITE_COUNT).for_each(|id| fleet.wipe_site(NodeId(id)));
    fleet.run_for(5);
    let sequences = fleet.sites[&NodeId(3)].saved.keys().copied();
    assert_eq!(Vec::from_iter(sequences), [0, 1, 2]);
}

/// The other sites count their distances up slowly, and requests circle among them meanwhile.
#[test]
fn single_emptied_site_reaches_a_gateway_without_a_log() {
    let mut fleet = start_fleet(12);
    for id in [NodeId(0), NodeId(6), get_gateway_id(2)] {
        fleet.set_isolated(id, true);
    }
    fleet.restart_gateway(1, MemoryStore::default());
    fleet.run_for(5);
    fleet.wipe_site(NodeId(3));
    fleet.report_epoch_tree(get_gateway_id(0));
    fleet.run_for(10);
    let sequences = fleet.sites[&NodeId(3)].saved.keys().copied();
    assert_eq!(Vec::from_iter(sequences), [0, 1, 2]);
}

#[test]
fn site_that_drops_requests_blocks_nobody() {
    let mut fleet = start_fleet(3);
    fleet.black_hole = Some(NodeId(4));
    fleet.run_for(2 * INTERVAL_S + 1);
    fleet.assert_settled();
}

#[test]
fn receipt_with_a_foreign_signature_is_not_accepted() {
    let mut fleet = start_fleet(4);
    fleet.sites.get_mut(&NodeId(5)).unwrap().secret = fleet.secrets[&NodeId(6)].clone();
    fleet.run_for(2 * INTERVAL_S);
    assert_eq!(fleet.sites[&NodeId(5)].get_last().unwrap().sequence, 2);
    assert_eq!(fleet.sites[&NodeId(6)].get_last().unwrap().sequence, 4);
}

#[test]
fn saved_receipts_survive_random_faults() {
    let seed_count =
        std::env::var("NEXBRIDGE_POOL_SEED_COUNT").map_or(12, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut fleet = start_fleet(seed);
        let mut backups = [0, 1, 2].map(|index| fleet.get_pool(index).get_store().clone());
        let mut bad_disk = None;
        for _ in 0..4 * INTERVAL_S * 20 {
            fleet.run_tick();
            let now = fleet.now;
            bad_disk = bad_disk.filter(|index| {
                !matches!(
                    fleet.get_pool(*index).get_status(now).log,
                    State::Running { .. }
                )
            });
            let (index, site) = (
                fleet.rng.random_range(0..3),
                NodeId(fleet.rng.random_range(0..SITE_COUNT)),
            );
            // Faults are ten times more frequent while receipts are on their way.
            let range = if now.0 / 1_000_000 % INTERVAL_S < 2 {
                60
            } else {
                600
            };
            match fleet.rng.random_range(0..range) {
                0 => backups[usize::from(index)] = fleet.get_pool(index).get_store().clone(),
                1 => {
                    let store = fleet.get_pool(index).get_store().clone();
                    fleet.restart_gateway(index, store);
                }
                choice @ (2 | 3) if bad_disk.is_none_or(|bad| bad == index) => {
                    let backup = Some(backups[usize::from(index)].clone()).filter(|_| choice == 2);
                    fleet.restart_gateway(index, backup.unwrap_or_default());
                    bad_disk = Some(index);
                }
                4 | 5 => {
                    fleet.wipe_site(site);
                    fleet.sites.get_mut(&site).unwrap().salt = fleet.rng.random_range(0..2);
                }
                6 => fleet.set_isolated(site, true),
                7 => fleet.set_isolated(get_gateway_id(index), true),
                8..=10 => Vec::from_iter(fleet.secrets.keys().copied())
                    .into_iter()
                    .for_each(|id| fleet.set_isolated(id, false)),
                _ => {}
            }
        }
        Vec::from_iter(fleet.secrets.keys().copied())
            .into_iter()
            .for_each(|id| fleet.set_isolated(id, false));
        fleet.run_for(3 * INTERVAL_S);
        assert!(fleet.assert_settled().0 > 0);
    }
}

#[test]
fn sites_restore_the_log_after_the_loss_of_most_or_all_disks() {
    // The disks are lost between the headers and the last acknowledgements.
    for (seed, tick_count) in (0..14).enumerate() {
        println!("seed {seed}");
        let mut fleet = start_fleet(seed as u64);
        fleet.run_for(2 * INTERVAL_S + 2);
        (0..tick_count).for_each(|_| fleet.run_tick());
        let first_index = seed as u8 % 2;
        (first_index..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
        fleet.run_for(1);
        let mut expected_keys = BTreeSet::from_iter(fleet.saved.keys().copied());
        for site in (0..SITE_COUNT).map(NodeId) {
            let certified = (fleet.get_pool(0))
                .run_query(|queries| queries.list_period_receipts(1, site, 1))
                .unwrap();
            let receipts = certified.into_iter().flat_map(|(receipts, _)| receipts);
            expected_keys.extend(
                receipts.map(|saved| (saved.receipt.value.site, saved.receipt.value.sequence)),
            );
        }
        fleet.run_for(2 * INTERVAL_S);
        assert_eq!(
            BTreeSet::from_iter(fleet.saved.keys().copied()),
            expected_keys,
            "before the revision, sites save exactly what was certified at the loss"
        );
        let now = fleet.now;
        let statuses = [0, 1, 2].map(|index| fleet.get_pool(index).get_status(now));
        assert!(
            statuses
                .iter()
                .any(|status| status.has_lost_data || status.log == State::Blocked)
        );

        fleet.revise_manifest(|manifest| manifest.parameters.log_generation = 1);
        fleet.run_for(3 * INTERVAL_S + 16);
        fleet.assert_settled();
        fleet.wipe_site(NodeId(7));
        fleet.run_for(INTERVAL_S);
        fleet.assert_settled();
    }
}

/// Checks that nothing is saved until a revision rebuilds the log, and that everything is afterwards.
fn assert_rebuild_is_needed_and_suffices(fleet: &mut Fleet) {
    let saved_count = fleet.saved.len();
    fleet.run_for(2 * INTERVAL_S);
    assert_eq!(fleet.saved.len(), saved_count);
    let now = fleet.now;
    assert!((0..3).any(|index| fleet.get_pool(index).get_status(now).has_lost_data));
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation += 1);
    fleet.run_for(3 * INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn old_disks_at_every_gateway_are_detected_also_in_a_rebuilt_log() {
    let mut fleet = start_fleet(8);
    for _ in 0..2 {
        let backups = [0, 1, 2].map(|index| fleet.get_pool(index).get_store().clone());
        fleet.run_for(3 * INTERVAL_S);
        (0..3)
            .zip(backups)
            .for_each(|(index, backup)| fleet.restart_gateway(index, backup));
        assert_rebuild_is_needed_and_suffices(&mut fleet);
    }
}

#[test]
fn loss_of_every_gateways_disk_and_key_is_detected_by_restarted_sites() {
    let mut fleet = start_fleet(9);
    (0..3).for_each(|index| fleet.replace_gateway_key(index));
    (0..SITE_COUNT).for_each(|id| fleet.restart_site(NodeId(id)));
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    assert_rebuild_is_needed_and_suffices(&mut fleet);
}

#[test]
fn site_that_is_absent_during_the_rebuild_returns_its_receipts_later() {
    let mut fleet = start_fleet(10);
    fleet.set_isolated(NodeId(3), true);
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    assert_rebuild_is_needed_and_suffices(&mut fleet);
    fleet.set_isolated(NodeId(3), false);
    fleet.run_for(INTERVAL_S);
    fleet.wipe_site(NodeId(3));
    fleet.run_for(INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn history_is_certified_again_after_two_gateways_change_their_keys() {
    let mut fleet = start_fleet(5);
    for index in 0..2 {
        fleet.replace_gateway_key(index);
        let store = fleet.get_pool(index).get_store().clone();
        fleet.restart_gateway(index, store);
    }
    fleet.wipe_site(NodeId(7));
    fleet.run_for(2 * INTERVAL_S);
    fleet.assert_settled();

    // The sites return certificates of both the old keys and the new ones.
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    fleet.revise_manifest(|manifest| manifest.parameters.log_generation = 1);
    fleet.run_for(2 * INTERVAL_S);
    fleet.wipe_site(NodeId(8));
    fleet.run_for(2 * INTERVAL_S);
    fleet.assert_settled();
}

#[test]
fn new_weight_applies_from_the_next_period_which_the_manifest_can_start_early() {
    let mut fleet = Fleet::new(6);
    fleet.run_for(10);
    fleet.revise_manifest(|manifest| {
        manifest.members[1].nameplate.capacity = Energy(3_000_000);
        manifest.members[1].weight_changes.push(WeightChange {
            revision: 2,
            previous_weight_kwh: 1_000,
        });
    });
    fleet.run_for(INTERVAL_S);
    fleet.revise_manifest(|manifest| manifest.parameters.period_end_revision = 3);
    fleet.run_for(3 * INTERVAL_S);
    let weights = Vec::from_iter(
        list_headers(&fleet)
            .iter()
            .map(|header| (header.period, header.total_weight_kwh)),
    );
    assert_eq!(
        weights,
        [(0, 12_000), (0, 12_000), (1, 14_000), (1, 14_000)]
    );
    let saved = fleet.sites[&NodeId(1)].saved.values();
    assert_eq!(
        Vec::from_iter(saved.map(|saved| saved.acknowledgement.value.next_weight_kwh)),
        [1_000, 1_000, 3_000, 3_000, 3_000]
    );
    let (receipts, next_site) = fleet
        .get_pool(2)
        .run_query(|queries| queries.list_period_receipts(0, NodeId(3), 5))
        .unwrap()
        .unwrap();
    assert_eq!(next_site, Some(NodeId(8)));
    assert_eq!(
        Vec::from_iter(
            receipts
                .iter()
                .map(|saved| (saved.receipt.value.site.0, saved.receipt.value.sequence))
        ),
        Vec::from_iter((3..8).map(|id| (id, 2)))
    );
}

/// Each change has its offset from `FIRST_INTERVAL`, its energy price and its throughput price.
fn build_price_list(sequence: u64, changes: &[(u32, Option<i64>, Option<i64>)]) -> PriceList {
    let changes = changes
        .iter()
        .map(|&(offset, energy, throughput)| PriceChange {
            first_interval: FIRST_INTERVAL + offset,
            energy_price: energy.map(Price),
            throughput_price: throughput.map(Price),
        });
    PriceList {
        fleet_id: [0; 16],
        sequence,
        operator_key: OPERATOR.derive_public_keys().signing,
        changes: changes.collect(),
    }
}

/// Returns in the tick in which gateway 0 confirms `list`.
fn publish_prices(fleet: &mut Fleet, list: PriceList) {
    let (now, signed) = (fleet.now, Signed::new(list.clone(), &OPERATOR));
    fleet.get_pool(0).submit_prices(now, signed).unwrap();
    let outcome = (0..20).find_map(|_| {
        fleet.run_tick();
        let outcome = fleet
            .get_pool(0)
            .run_query(|queries| queries.find_price_outcome(&list));
        outcome.unwrap().flatten()
    });
    assert!(matches!(outcome, Some(PriceOutcome::Accepted { .. })));
}

#[test]
fn confirmed_prices_survive_the_loss_of_every_gateways_disk_and_key() {
    let mut fleet = start_fleet(12);
    let changes = [
        (2, Some(7), None),
        (4, Some(9), Some(1)),
        (6, Some(-11), None),
    ];
    publish_prices(&mut fleet, build_price_list(5, &changes));
    publish_prices(&mut fleet, build_price_list(6, &[(3, Some(8), None)]));
    // Delivers what the gateways had sent before their confirmation.
    fleet.run_tick();
    (0..3).for_each(|index| fleet.replace_gateway_key(index));
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    assert_rebuild_is_needed_and_suffices(&mut fleet);
    let headers = list_headers(&fleet);
    let prices =
        (headers[2..].iter()).map(|header| (header.energy_price.0, header.throughput_price.0));
    assert_eq!(
        Vec::from_iter(prices),
        [(7, 30_000), (8, 30_000), (9, 1), (9, 1), (-11, 1)]
    );
}

#[test]
fn prices_change_only_intervals_without_a_header_and_cannot_be_replayed() {
    let mut fleet = start_fleet(7);
    let first = build_price_list(
        5,
        &[
            (0, Some(-7), None),
            (4, Some(9), Some(1)),
            (6, Some(11), None),
        ],
    );
    let correction = build_price_list(6, &[(3, Some(8), None), (5, Some(10), None)]);
    let replayed = build_price_list(4, &[(3, Some(0), None)]);
    let now = fleet.now;
    let forged = Signed::new(first.clone(), &SecretKey::from_bytes([1; 32]));
    assert_eq!(
        fleet.get_pool(0).submit_prices(now, forged),
        Err(PriceError::InvalidSignature)
    );
    let mut outcomes = Vec::new();
    for (index, list) in (0..3).zip([first, correction, replayed]) {
        let now = fleet.now;
        fleet
            .get_pool(index)
            .submit_prices(now, Signed::new(list.clone(), &OPERATOR))
            .unwrap();
        (0..10).for_each(|_| fleet.run_tick());
        outcomes.push(
            fleet
                .get_pool(index)
                .run_query(|queries| queries.find_price_outcome(&list))
                .unwrap()
                .unwrap()
                .unwrap(),
        );
    }
    let build_accepted = |offset| PriceOutcome::Accepted {
        first_interval: FIRST_INTERVAL + offset,
    };
    assert_eq!(
        outcomes,
        [
            build_accepted(2),
            build_accepted(3),
            PriceOutcome::Superseded { sequence: 6 }
        ]
    );
    fleet.run_for(5 * INTERVAL_S);
    let prices = Vec::from_iter(
        list_headers(&fleet)
            .iter()
            .map(|header| (header.energy_price.0, header.throughput_price.0)),
    );
    assert_eq!(
        prices,
        [
            (100_000, 30_000),
            (100_000, 30_000),
            (-7, 30_000),
            (8, 30_000),
            (8, 1),
            (10, 1),
            (11, 1)
        ]
    );

    let get_newest_prices = |fleet: &Fleet| {
        let header = *list_headers(fleet).last().unwrap();
        (header.energy_price, header.throughput_price)
    };
    let expected = get_newest_prices(&fleet);
    (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
    assert_rebuild_is_needed_and_suffices(&mut fleet);
    assert_eq!(get_newest_prices(&fleet), expected);
}

#[test]
fn site_with_an_old_request_saves_soon_after_the_majority_returns() {
    for outage_s in (40..48).step_by(2) {
        let mut fleet = Fleet::new(13);
        fleet.run_for(2 * INTERVAL_S);
        while fleet.sites.values().any(|site| site.pending.is_none()) {
            fleet.run_tick();
        }
        let set_majority_isolated = |fleet: &mut Fleet, is_isolated| {
            (0..2).for_each(|index| fleet.set_isolated(get_gateway_id(index), is_isolated));
        };
        set_majority_isolated(&mut fleet, true);
        fleet.run_for(outage_s);
        // The gateways forget the requests.
        for index in 0..3 {
            let mut store = fleet.get_pool(index).get_store().clone();
            store.set_current(true);
            fleet.restart_gateway(index, store);
        }
        set_majority_isolated(&mut fleet, false);
        let header_count = list_headers(&fleet).len();
        while list_headers(&fleet).len() == header_count {
            fleet.run_tick();
        }
        fleet.run_for(3);
        for (id, site) in &fleet.sites {
            assert!(
                site.get_last().unwrap().sequence >= 2,
                "site {id} after {outage_s} s"
            );
        }
    }
}

#[test]
fn headers_of_a_month_long_outage_are_issued_within_30_seconds() {
    let mut fleet = start_fleet(14);
    let interval_count = 31 * 288;
    fleet.now += std::time::Duration::from_secs(u64::from(interval_count) * INTERVAL_S);
    fleet.sites.clear();
    fleet.run_for(30);
    let next_interval = fleet.get_status(0).next_interval;
    assert!(
        next_interval > Some(FIRST_INTERVAL + interval_count),
        "headers are missing"
    );
    let headers = fleet
        .get_pool(2)
        .run_query(|queries| queries.list_periods());
    let headers = Vec::from_iter(headers.unwrap().unwrap().iter().map(|header| header.value));
    assert_eq!(
        headers.len() as u32,
        (next_interval.unwrap() - FIRST_INTERVAL).div_ceil(4)
    );
    for (period, header) in (0..).zip(headers) {
        let first_interval = FIRST_INTERVAL + 4 * period;
        assert_eq!(
            (header.period, header.totals.first_interval),
            (period, first_interval)
        );
    }
}
