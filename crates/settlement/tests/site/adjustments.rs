//! Later receipts correct the energy of saved intervals.

use crate::fleet::{Fleet, Site, TREASURER};
use nexbridge_settlement::*;
use nexbridge_types::{NodeId, SecretKey, Signed};
use std::ops::Range;

pub fn build_history(site: &Site) -> History {
    let mut history = History::default();
    for entry in site.store.list_saved_entries() {
        history
            .add_entry(entry, &entry.verify_contents().unwrap())
            .unwrap();
    }
    history
}

fn build_approval(
    fleet: &Fleet,
    index: usize,
    intervals: Range<Interval>,
    method: AdjustmentMethod,
) -> Approval {
    let owner = (fleet.manifest.parameters.fleet_id, NodeId(index as u32));
    let request =
        build_history(&fleet.sites[index]).build_request(owner, intervals, method, "test".into());
    Approval {
        request: request.unwrap(),
    }
}

fn submit_approval(fleet: &mut Fleet, index: usize, approval: &Signed<Approval>) -> bool {
    fleet.sites[index]
        .machine
        .as_mut()
        .unwrap()
        .set_approval(approval.clone())
}

pub fn approve_request(
    fleet: &mut Fleet,
    index: usize,
    intervals: Range<Interval>,
    method: AdjustmentMethod,
) -> Signed<Approval> {
    let approval = Signed::new(build_approval(fleet, index, intervals, method), &TREASURER);
    assert!(submit_approval(fleet, index, &approval));
    approval
}

fn list_adjustments(site: &Site) -> Vec<Adjustment> {
    let entries = site.store.list_saved_entries();
    (entries.flat_map(|entry| entry.list_adjustments(&entry.verify_contents().unwrap()))).collect()
}

/// Interval `n` has the price `n` per kWh, and throughput costs 0.03.
fn start_with_rising_prices() -> Fleet {
    let mut fleet = Fleet::start();
    fleet.run_until(3.0);
    fleet.publish_prices((0..30).map(|interval| interval * 1_000_000));
    fleet
}

/// The battery of site 1 is silent from 22 to 78 s, and moves 300 Wh in the first 3 s of that.
fn run_outage(inject_fault: fn(&mut Fleet)) -> Fleet {
    let mut fleet = start_with_rising_prices();
    fleet.run_until(22.0);
    fleet.sites[1].is_battery_silent = true;
    fleet.run_until(25.0);
    fleet.sites[1].rate_wh = 0;
    fleet.run_until(58.0);
    assert_eq!(
        fleet.sites[1]
            .machine
            .as_ref()
            .unwrap()
            .get_saved_interval(),
        Some(4)
    );
    inject_fault(&mut fleet);
    fleet.run_until(78.0);
    fleet.sites[1].is_battery_silent = false;
    fleet.settle_all_energy();
    fleet
}

#[test]
fn no_receipt_waits_for_a_battery_and_its_return_has_the_price_of_the_outages_start() {
    let faults: [fn(&mut Fleet); 3] = [
        |_| {},
        |fleet| fleet.start_site(1),
        |fleet| fleet.wipe_site(1),
    ];
    for inject_fault in faults {
        let fleet = run_outage(inject_fault);
        fleet.assert_billed_once(1);
        let expected = Adjustment {
            cause: AdjustmentCause::Register,
            intervals: 2..7,
            energy: [300, 0].into(),
            amount: Amount {
                energy_mwh: 300_000,
                money_picos: 300 * 2_030_000_000,
            },
        };
        assert_eq!(list_adjustments(&fleet.sites[1]), [expected]);
        assert_eq!(fleet.sites[1].list_billed_wh()[2..8], [500, 0, 0, 0, 0, 0]);
    }
}

/// The weights of a gap assume that the revert timer has stopped the battery.
#[test]
#[should_panic(expected = "left: [0, 0, 0, 0]")]
fn known_issue_silent_battery_that_keeps_moving() {
    let mut fleet = start_with_rising_prices();
    fleet.run_until(22.0);
    fleet.sites[1].is_battery_silent = true;
    fleet.run_until(78.0);
    fleet.sites[1].is_battery_silent = false;
    fleet.settle_all_energy();
    assert_eq!(fleet.sites[1].list_billed_wh()[3..7], [1_000; 4]);
}

#[test]
fn site_that_has_lost_its_key_and_its_disk_still_prices_the_return() {
    let fleet = run_outage(|fleet| {
        crate::change_key(fleet, 77);
        fleet.wipe_site(1);
    });
    let entries = fleet.sites[1].store.list_saved_entries();
    let adjustments =
        entries.filter_map(|entry| Some(entry.list_adjustments(&entry.open_statement()?)));
    let amounts = Vec::from_iter(adjustments.flatten().map(|found| found.amount.money_picos));
    assert_eq!(amounts, [300 * 2_030_000_000]);
}

#[test]
fn length_of_a_statement_shows_no_outage_and_no_adjustment() {
    let fleet = run_outage(|_| {});
    let [faulty, healthy] = [1, 2].map(|index| {
        let entries = fleet.sites[index].store.list_saved_entries();
        Vec::from_iter(entries.map(|entry| entry.receipt.value.statement.ciphertext.len()))
    });
    assert_eq!(faulty, healthy);
}

#[test]
fn adjustment_changes_no_record_with_a_neighbor() {
    let mut fleets = [(); 2].map(|()| start_with_rising_prices());
    fleets.iter_mut().for_each(|fleet| fleet.run_until(39.0));
    approve_request(
        &mut fleets[0],
        1,
        1..2,
        AdjustmentMethod::Add([2_000, 0].into()),
    );
    let [adjusted, unadjusted] = fleets.map(|mut fleet| {
        fleet.run_until(49.0);
        fleet.sites[1].list_statements().pop().unwrap()
    });
    assert_eq!(adjusted.links, unadjusted.links);
    let difference = adjusted.residual.amount - unadjusted.residual.amount;
    assert_eq!(difference.money_picos, 2_000 * 1_030_000_000);
}

#[test]
fn approval_is_filed_once_whatever_happens_to_the_disk() {
    let mut fleet = start_with_rising_prices();
    fleet.run_until(39.0);
    let old_store = fleet.sites[1].store.clone();
    let approval = approve_request(&mut fleet, 1, 1..3, AdjustmentMethod::Scale([900_000; 2]));
    for (time_s, store) in [(59.0, old_store), (79.0, Default::default())] {
        fleet.run_until(time_s);
        fleet.sites[1].store = store;
        fleet.start_site(1);
        assert!(submit_approval(&mut fleet, 1, &approval));
    }
    fleet.settle_all_energy();
    let amounts = Vec::from_iter(
        list_adjustments(&fleet.sites[1])
            .iter()
            .map(|found| found.amount.money_picos),
    );
    assert_eq!(amounts, [-100 * (1_030_000_000 + 2_030_000_000)]);
    assert_eq!(fleet.sites[1].list_billed_wh()[1..4], [900, 900, 1_000]);
    // The treasurer learns of it in the period in which it was filed, and in no other.
    let entries = fleet.sites[1].store.list_saved_entries();
    let openings = entries.filter_map(|entry| {
        entry
            .receipt
            .value
            .period_opening
            .as_ref()?
            .open(&TREASURER)
    });
    let has_approval = Vec::from_iter(openings.map(|opening| !opening.approvals.is_empty()));
    assert_eq!(has_approval[..2], [true, false]);
}

#[test]
fn site_files_only_what_the_treasurer_has_signed_for_it_within_its_rating() {
    let mut fleet = start_with_rising_prices();
    fleet.run_until(39.0);
    for (index, energy_wh, secret) in [
        (1, 100, SecretKey::from_bytes([9; 32])),
        (2, 100, TREASURER),
        (1, 50_000, TREASURER),
    ] {
        let approval = build_approval(
            &fleet,
            index,
            1..2,
            AdjustmentMethod::Add([energy_wh, 0].into()),
        );
        assert!(!submit_approval(
            &mut fleet,
            1,
            &Signed::new(approval, &secret)
        ));
    }
    fleet.settle_all_energy();
    assert_eq!(list_adjustments(&fleet.sites[1]), []);
}
