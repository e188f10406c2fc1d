//! The close and the audit of a member that was removed without a final receipt.

use crate::books::{Books, Clearing, build_example};
use crate::close::{
    EXACT_CENTS, build_options, list_cents, remove_member, sign_statement, write_statement,
    write_statements,
};
use crate::completeness::{
    assert_final, assert_incomplete, build_books_with_removed_site, build_forced_options,
    close_with_gateways, write_unfiled_statement,
};
use crate::previous::add_previous;
use crate::store::build_reading;
use crate::verify::list_problems;
use nexbridge_ledger::close::CloseOptions;
use nexbridge_ledger::supplement::UnfiledDetail;
use nexbridge_ledger::{Cents, FleetKeys};
use nexbridge_settlement::Schedule;
use nexbridge_types::NodeId;
use nexbridge_types::manifest::{RevisionKind, RevisionRecord};
use std::fs;
use std::path::PathBuf;

#[test]
fn receipt_of_an_earlier_period_exposes_an_outdated_file() {
    let mut books = Books::new(&[1000; 3]);
    for interval in 0..3 {
        books.add_clearing(&Clearing {
            metered_kwh: (u32::from(interval == 2)..3)
                .map(|site| (site, 0))
                .collect(),
            is_period_end: interval > 0,
            ..Clearing::default()
        });
    }
    remove_member(&mut books, 0);
    let newest = books.entries[0].pop().unwrap();
    let paths = write_statements(&books, &[0]);
    books.entries[0].push(newest);
    for period in [None, Some(1)] {
        let options = CloseOptions {
            period,
            ..build_options()
        };
        assert_incomplete(
            &close_with_gateways(&books, &paths, period.unwrap_or(0), &options),
            "site 0 has filed receipts from interval 1 on",
        );
    }
}

/// Signs the ledger of site 0 with a reading of interval 2 that ends in `end_interval`.
fn write_reading_statement(books: &Books, discharged_wh: i64, end_interval: u32) -> PathBuf {
    let mut reading = build_reading(2, discharged_wh);
    reading.end.time = Schedule::new(&books.fleet.manifest.parameters).get_start_time(end_interval);
    let path = write_statement(books, &sign_statement(books, 0, vec![reading]));
    let unique_path = path.with_extension(format!("{discharged_wh}-{end_interval}"));
    fs::rename(path, &unique_path).unwrap();
    unique_path
}

#[test]
fn reading_that_a_restart_has_extended_past_the_removal_is_never_omitted_silently() {
    let books = build_books_with_removed_site(2, false);
    let paths = [(100_000, 5), (100_000, 2), (200_000, 5)]
        .map(|(energy_wh, end_interval)| write_reading_statement(&books, energy_wh, end_interval));
    let close_paths = |paths: &[PathBuf], options| close_with_gateways(&books, paths, 0, &options);
    let expected_problem = "site 0 has a reading from interval 2 that ends after its removal";
    assert_incomplete(&close_paths(&paths[..1], build_options()), expected_problem);
    // 100 kWh at 0.70 + 0.02.
    let expected_cents = [4800, -2400, -2400];
    assert_final(&close_paths(&paths[..2], build_options()), &expected_cents);
    let options = CloseOptions {
        accepted_sites: [NodeId(0)].into(),
        ..build_options()
    };
    assert_final(&close_paths(&paths[..1], options), &expected_cents);
    assert_incomplete(&close_paths(&paths[1..], build_options()), expected_problem);
    let forced = close_paths(&paths[1..], build_forced_options());
    assert_eq!(forced.lines[0].amount, Cents(expected_cents[0]));
}

#[test]
fn removal_that_is_published_late_applies_after_the_last_receipt() {
    let books = build_books_with_removed_site(3, false);
    let paths = write_unfiled_statement(&books, &[3], UnfiledDetail::Total);
    // 100 kWh at 1.00 + 0.02.
    assert_final(
        &close_with_gateways(&books, &paths, 0, &build_options()),
        &[6800, -3400, -3400],
    );
}

#[test]
fn unreported_energy_counts_until_the_publication_of_the_removal() {
    // 100 kWh at 0.70 + 0.02 in interval 2, and 100 kWh at 1.00 + 0.02 in interval 3.
    for (signed_interval, published_interval, expected_cents) in
        [(1, 3, [11_600, -5800, -5800]), (9, 2, [4800, -2400, -2400])]
    {
        let mut books = build_books_with_removed_site(2, false);
        let manifest = &mut books.fleet.manifest;
        let schedule = Schedule::new(&manifest.parameters);
        manifest.revisions[0].time = schedule.get_start_time(signed_interval);
        manifest.parameters.revision = 3;
        manifest.revisions.push(RevisionRecord {
            revision: 3,
            time: schedule.get_start_time(published_interval),
            kind: RevisionKind::Publication { first_revision: 2 },
        });
        let paths = write_unfiled_statement(&books, &[2, 3], UnfiledDetail::PerInterval);
        assert_final(
            &close_with_gateways(&books, &paths, 0, &build_options()),
            &expected_cents,
        );
    }
}

fn list_audit_problems(books: &Books) -> Vec<String> {
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    list_problems(books, &keys, 0..=3)
}

#[test]
fn only_a_completed_retirement_requires_a_final_receipt() {
    let mut books = build_books_with_removed_site(2, false);
    books.fleet.manifest.former_members[0].member.is_retiring = true;
    assert_eq!(list_audit_problems(&books), [""; 0]);
    books.fleet.manifest.revisions[0].kind = RevisionKind::CompletedRetirement;
    assert_eq!(
        list_audit_problems(&books),
        ["site 0: the receipts from interval 2 on are missing or not saved"]
    );
}

#[test]
fn energy_that_may_follow_an_undated_removal_is_paid_only_on_request() {
    let mut books = build_books_with_removed_site(2, false);
    books.fleet.manifest.revisions.clear();
    let paths = write_unfiled_statement(&books, &[2, 3], UnfiledDetail::PerInterval);
    let close = |options| close_with_gateways(&books, &paths, 0, &options);
    assert_incomplete(
        &close(build_options()),
        "site 0 has unreported energy from interval 3 on",
    );
    // 100 kWh at 0.70 + 0.02 in interval 2, and 100 kWh at 1.00 + 0.02 in interval 3.
    assert_eq!(close(build_forced_options()).lines[0].amount, Cents(4800));
    let options = CloseOptions {
        accepted_sites: [NodeId(0)].into(),
        ..build_options()
    };
    assert_final(&close(options), &[11_600, -5800, -5800]);
}

#[test]
fn final_receipt_covers_a_later_period_in_which_the_member_has_kept_its_weight() {
    let mut books = build_example(|index, clearing| {
        (clearing.is_period_end, clearing.final_sites) = (true, [1].into());
        clearing
            .metered_kwh
            .retain(|site, _| (index, *site) != (1, 1));
    });
    remove_member(&mut books, 1);
    assert_final(
        &close_with_gateways(&books, &[], 0, &build_options()),
        &EXACT_CENTS,
    );
}

#[test]
fn forced_close_reverses_no_uncertain_energy_that_was_paid() {
    for (is_dated, is_accepted) in [(false, true), (true, true), (true, false)] {
        let mut books = build_books_with_removed_site(2, false);
        let paths = if is_dated {
            let write = |(energy_wh, end)| write_reading_statement(&books, energy_wh, end);
            [(200_000, 5), (100_000, 2)].map(write).to_vec()
        } else {
            books.fleet.manifest.revisions.clear();
            write_unfiled_statement(&books, &[2, 3], UnfiledDetail::PerInterval)
        };
        let mut options = build_forced_options();
        let lower = close_with_gateways(&books, &paths[..1], 0, &options);
        options
            .accepted_sites
            .extend(is_accepted.then_some(NodeId(0)));
        let mut closing =
            close_with_gateways(&books, &paths, 0, &add_previous(&books, &lower, options));
        assert!(closing.lines[0].due.0 > 0);
        for options in [
            build_forced_options(),
            build_options(),
            build_forced_options(),
        ] {
            let options = add_previous(&books, &closing, options);
            closing = close_with_gateways(&books, &paths[..1], 0, &options);
            assert_eq!(
                list_cents(&closing, |line| line.due)[..3],
                [0; 3],
                "is_dated = {is_dated}, is_accepted = {is_accepted}"
            );
        }
        assert!(!closing.problems.concat().contains("--final is ignored"));
    }
}
