//! The effect of a price list on the prices that were published before it.

use crate::fleet::{FIRST_INTERVAL, Fleet, INTERVAL_S, OPERATOR};
use crate::{build_price_list, list_headers};
use nexbridge_settlement::gateway::PriceOutcome;
use nexbridge_types::Signed;

/// Returns a fleet 5 s into its third interval.
fn start_fleet() -> Fleet {
    let mut fleet = Fleet::new(7);
    fleet.run_for(2 * INTERVAL_S + 5);
    fleet
}

fn publish_changes(fleet: &mut Fleet, changes: &[(u32, Option<i64>, Option<i64>)]) -> PriceOutcome {
    let now = fleet.now;
    let pool = fleet.get_pool(0);
    let sequence = pool.run_query(|queries| Ok(queries.get_price_sequence()));
    let list = build_price_list(sequence.unwrap().unwrap() + 1, changes);
    pool.submit_prices(now, Signed::new(list.clone(), &OPERATOR))
        .unwrap();
    (0..10).for_each(|_| fleet.run_tick());
    let outcome = (fleet.get_pool(0)).run_query(|queries| queries.find_price_outcome(&list));
    outcome.unwrap().flatten().unwrap()
}

fn build_accepted(offset: u32) -> PriceOutcome {
    PriceOutcome::Accepted {
        first_interval: FIRST_INTERVAL + offset,
    }
}

/// Returns the energy prices from the interval in which `start_fleet` returns.
fn list_energy_prices(fleet: &Fleet) -> Vec<i64> {
    let headers = list_headers(fleet);
    Vec::from_iter(headers[2..].iter().map(|header| header.energy_price.0))
}

#[test]
fn absent_price_keeps_the_published_change() {
    let mut fleet = start_fleet();
    publish_changes(
        &mut fleet,
        &[(2, Some(2), None), (3, Some(3), None), (4, Some(4), None)],
    );
    publish_changes(
        &mut fleet,
        &[
            (2, None, Some(1)),
            (3, Some(99), Some(1)),
            (4, None, Some(1)),
        ],
    );
    fleet.run_for(3 * INTERVAL_S);
    assert_eq!(list_energy_prices(&fleet), [2, 99, 4]);
}

#[test]
fn late_price_ends_at_a_later_change_that_has_a_header() {
    // The later change counts also if it repeats the price before it.
    for later_price in [2, 5] {
        let mut fleet = start_fleet();
        publish_changes(&mut fleet, &[(2, Some(5), None)]);
        publish_changes(&mut fleet, &[(3, Some(later_price), None)]);
        fleet.run_for(2 * INTERVAL_S);
        let outcome = publish_changes(&mut fleet, &[(2, Some(9), None)]);
        fleet.run_for(INTERVAL_S);
        assert_eq!(list_energy_prices(&fleet), [5, later_price, later_price]);
        assert_eq!(outcome, PriceOutcome::Outdated);
    }
}

#[test]
fn late_prices_are_ordered_by_the_intervals_that_they_name() {
    let mut fleet = start_fleet();
    assert_eq!(
        publish_changes(&mut fleet, &[(1, Some(1), None)]),
        build_accepted(2)
    );
    assert_eq!(
        publish_changes(&mut fleet, &[(0, Some(9), None)]),
        PriceOutcome::Outdated
    );
    fleet.run_for(INTERVAL_S);
    // This corrects the change that is in force.
    assert_eq!(
        publish_changes(&mut fleet, &[(1, Some(2), None)]),
        build_accepted(3)
    );
    fleet.run_for(INTERVAL_S);
    // The first row spans that change, and so replaces it.
    let changes = [(0, Some(3), None), (5, Some(4), None)];
    assert_eq!(publish_changes(&mut fleet, &changes), build_accepted(4));
    fleet.run_for(2 * INTERVAL_S);
    assert_eq!(list_energy_prices(&fleet), [1, 2, 3, 4]);
    // No change has ended a throughput price.
    assert_eq!(
        publish_changes(&mut fleet, &[(0, Some(9), Some(7))]),
        build_accepted(6)
    );
    fleet.run_for(INTERVAL_S);
    let header = *list_headers(&fleet).last().unwrap();
    assert_eq!((header.energy_price.0, header.throughput_price.0), (4, 7));
}
