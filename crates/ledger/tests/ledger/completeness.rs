//! A close is final only if it accounts for every member and every interval.

use crate::books::{Books, Clearing, build_example};
use crate::close::{
    EXACT_CENTS, build_options, close_evidence, close_files, close_log, get_month, list_cents,
    remove_member, sign_statement, write_statement, write_statements,
};
use crate::store::build_reading;
use nexbridge_ledger::close::{
    CloseError, CloseOptions, Closing, Evidence, PreviousAmount, Status, close_month,
    list_unproven_joiners, read_previous_amounts,
};
use nexbridge_ledger::export::{Format, write_rows};
use nexbridge_ledger::member_statement::sign_month;
use nexbridge_ledger::supplement::UnfiledDetail;
use nexbridge_ledger::{Cents, FleetKeys, Selection};
use nexbridge_settlement::{LinkCommitment, LinkRecord, Price, Schedule};
use nexbridge_types::manifest::{RevisionKind, RevisionRecord, WeightChange};
use nexbridge_types::{FleetTime, Member, NodeId, Signed};
use std::fs::File;
use std::path::PathBuf;

/// Closes from `paths` and from gateways that have the periods from `first_period` on.
pub fn close_with_gateways(
    books: &Books,
    paths: &[PathBuf],
    first_period: u32,
    options: &CloseOptions,
) -> Closing {
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    assert_eq!(evidence.add_files(paths, get_month()), [""; 0]);
    let mut headers = books.headers.clone();
    headers.retain(|header| header.value.is_period_end || Some(header) == books.headers.last());
    headers.retain(|header| header.value.period >= first_period);
    evidence.add_period_list(&headers);
    for header in &headers {
        let newest = books.entries.iter().filter_map(|entries| {
            let mut saved = entries.iter().filter_map(|entry| entry.to_acknowledged());
            saved.rfind(|saved| saved.acknowledgement.value.period == header.value.period)
        });
        evidence.add_log_period(header, &Vec::from_iter(newest), &books.fleet.authority);
    }
    for site in evidence.list_unproven_leavers(&books.fleet.manifest, options) {
        let mut entries = books.entries[site.0 as usize].iter().rev();
        evidence.add_last_receipt(&entries.find_map(|entry| entry.to_acknowledged()).unwrap());
    }
    for interval in evidence.list_unpriced_intervals(&books.fleet.manifest, options) {
        evidence.add_prices(&books.headers[interval as usize..][..1]);
    }
    close_evidence(books, &evidence, options)
}

fn build_previous_amount(total_cents: i128) -> PreviousAmount {
    PreviousAmount {
        total: Cents(total_cents),
        ..PreviousAmount::default()
    }
}

pub fn build_forced_options() -> CloseOptions {
    CloseOptions {
        is_forced: true,
        ..build_options()
    }
}

#[track_caller]
pub fn assert_incomplete(closing: &Closing, expected: &str) {
    let problems = closing.problems.join("\n");
    assert!(
        problems.contains(expected),
        "expected `{expected}` in:\n{problems}"
    );
    assert!(
        closing
            .lines
            .iter()
            .all(|line| line.status != Status::Final)
    );
}

#[track_caller]
pub fn assert_final(closing: &Closing, expected_cents: &[i128]) {
    assert_eq!(closing.problems, [""; 0]);
    assert_eq!(list_cents(closing, |line| line.amount), expected_cents);
    assert!(
        closing
            .lines
            .iter()
            .all(|line| line.status == Status::Final)
    );
}

/// Returns the example, in which revision 2 adds site 4 during the period, and the manifest lacks it.
fn build_example_with_old_manifest() -> Books {
    build_example(|index, clearing| clearing.next_weight_revision = 1 + index as u64)
}

#[test]
fn manifest_from_before_the_end_of_the_period_is_refused() {
    let books = build_example_with_old_manifest();
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&write_statements(&books, &[0, 1, 2, 3]), get_month());
    let result = close_month(&books.fleet.manifest, &evidence, &build_options());
    assert!(matches!(result, Err(CloseError::OldManifest(2))));
}

#[test]
fn rebuilt_log_does_not_prove_that_a_new_member_has_no_receipt() {
    let mut books = build_example_with_old_manifest();
    let manifest = &mut books.fleet.manifest;
    let member = Member {
        id: NodeId(4),
        weight_changes: vec![WeightChange {
            revision: 2,
            previous_weight_kwh: 0,
        }],
        ..manifest.members[0].clone()
    };
    manifest.members.insert(4, member);
    manifest.parameters.revision = 3;
    assert_final(&close_log(&books, &build_options()), &EXACT_CENTS);
    books.fleet.manifest.parameters.log_generation = 1;
    assert_incomplete(
        &close_log(&books, &build_options()),
        "site 4 has no statement",
    );
    // Its opening receipt, in a later period, does prove it.
    let (manifest, keys) = (
        &books.fleet.manifest,
        FleetKeys::from_manifest(&books.fleet.manifest),
    );
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&write_statements(&books, &[0, 1, 2, 3]), get_month());
    assert_eq!(
        list_unproven_joiners(manifest, &evidence, &build_options()),
        [NodeId(4)]
    );
    let mut opening = books.entries[0][0].acknowledgement.as_ref().unwrap().value;
    (opening.site, opening.period) = (NodeId(4), 1);
    evidence.add_acknowledgement(&books.certify(opening));
    assert_final(
        &close_evidence(&books, &evidence, &build_options()),
        &EXACT_CENTS,
    );
    // A rebuild without a record precedes the first revision that has one.
    let records = [2, 3].map(|revision| RevisionRecord {
        revision,
        time: FleetTime(1),
        kind: RevisionKind::Other,
    });
    books.fleet.manifest.revisions.extend(records);
    assert_final(&close_log(&books, &build_options()), &EXACT_CENTS);
}

#[test]
fn period_that_the_gateways_lack_is_named_even_in_a_forced_close() {
    let books = build_example(|_, clearing| clearing.is_period_end = true);
    for options in [build_options(), build_forced_options()] {
        assert_final(&close_with_gateways(&books, &[], 0, &options), &EXACT_CENTS);
        assert_incomplete(
            &close_with_gateways(&books, &[], 1, &options),
            "the intervals 0 to 0",
        );
    }
}

#[test]
fn files_that_end_before_a_past_month_does_are_incomplete() {
    let books = build_example(|_, _| {});
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&write_statements(&books, &[0, 1, 2, 3]), get_month());
    evidence.current_interval = Some(743);
    let closing = close_evidence(&books, &evidence, &build_options());
    assert_final(&closing, &EXACT_CENTS);
    assert!(closing.note.unwrap().starts_with("period 1: ignored"));
    evidence.current_interval = Some(744);
    for options in [build_options(), build_forced_options()] {
        assert_incomplete(
            &close_evidence(&books, &evidence, &options),
            "the intervals from 2 on",
        );
    }
}

/// Three idle sites, and a period of four intervals at 0.10, 0.40, 0.70 and 1.00. Site 0 files the first
/// `filed_count` of them, and is removed in the third.
pub fn build_books_with_removed_site(filed_count: i64, is_final: bool) -> Books {
    let mut books = Books::new(&[1000; 3]);
    for index in 0..4 {
        books.add_clearing(&Clearing {
            price: Price(100_000 + 300_000 * index),
            metered_kwh: (u32::from(index >= filed_count)..3)
                .map(|site| (site, 0))
                .collect(),
            is_period_end: index == 3,
            final_sites: is_final.then_some(0).into_iter().collect(),
            ..Clearing::default()
        });
    }
    remove_member(&mut books, 0);
    let manifest = &mut books.fleet.manifest;
    manifest.revisions.push(RevisionRecord {
        revision: 2,
        time: Schedule::new(&manifest.parameters).get_start_time(2),
        kind: RevisionKind::Other,
    });
    books
}

/// Signs the ledger of site 0 with 100 kWh in each of `intervals`.
pub fn write_unfiled_statement(
    books: &Books,
    intervals: &[u32],
    detail: UnfiledDetail,
) -> Vec<PathBuf> {
    let readings = intervals
        .iter()
        .map(|interval| build_reading(*interval, 100_000));
    let reader = books.write_ledger(0, readings.collect());
    let signed = sign_month(&reader, get_month(), books.get_secret(0), detail).unwrap();
    vec![write_statement(books, &signed.v2.unwrap())]
}

#[test]
fn statement_from_a_backup_does_not_override_newer_receipts() {
    let mut books = build_books_with_removed_site(2, false);
    let newest = books.entries[0].pop().unwrap();
    let paths = write_statements(&books, &[0]);
    books.entries[0].push(newest);
    let closing = close_with_gateways(&books, &paths, 0, &build_options());
    assert_incomplete(&closing, "site 0 has filed receipts from interval 1 on");
}

#[test]
fn file_of_a_neighbor_exposes_a_statement_from_a_backup() {
    let mut books = build_books_with_removed_site(2, false);
    books.entries[0].pop();
    let receipt = &books.entries[1][2].receipt.value;
    let sign_link = |link: &LinkCommitment| {
        let record = LinkRecord::new(receipt.fleet_id, receipt.site, 1, *link);
        Signed::new(record, books.get_secret(link.peer.0)).signature
    };
    books.entries[1][2].peer_signatures = receipt.links.iter().map(sign_link).collect();
    let closing = close_files(
        &books,
        &write_statements(&books, &[0, 1, 2]),
        &build_options(),
    );
    assert_incomplete(&closing, "site 0 has filed receipts from interval 1 on");
}

#[test]
fn pending_receipt_that_the_gateways_have_saved_counts_once() {
    let mut books = build_books_with_removed_site(2, false);
    let acknowledgement = books.entries[0][2].acknowledgement.take();
    let paths = write_unfiled_statement(&books, &[1, 2], UnfiledDetail::Total);
    books.entries[0][2].acknowledgement = acknowledgement;
    // Only interval 2 is unfiled: 100 kWh at 0.70 + 0.02.
    assert_final(
        &close_with_gateways(&books, &paths, 0, &build_options()),
        &[4800, -2400, -2400],
    );
}

#[test]
fn energy_after_a_final_receipt_or_a_removal_is_not_paid() {
    for (is_final, interval) in [(true, 2), (false, 3)] {
        let books = build_books_with_removed_site(2, is_final);
        let paths = write_unfiled_statement(&books, &[interval], UnfiledDetail::Total);
        assert_final(
            &close_with_gateways(&books, &paths, 0, &build_options()),
            &[0; 3],
        );
    }
}

#[test]
fn unfiled_energy_gets_the_price_of_its_interval_or_none() {
    let books = build_books_with_removed_site(1, false);
    let paths = write_unfiled_statement(&books, &[1, 2], UnfiledDetail::Total);
    assert_incomplete(
        &close_with_gateways(&books, &paths, 0, &build_options()),
        "--per-interval",
    );
    let paths = write_unfiled_statement(&books, &[1, 2, 3], UnfiledDetail::PerInterval);
    // 100 kWh at 0.42 and at 0.72.
    assert_final(
        &close_with_gateways(&books, &paths, 0, &build_options()),
        &[7600, -3800, -3800],
    );
    let paths = [paths, write_statements(&books, &[1, 2])].concat();
    assert_incomplete(
        &close_files(&books, &paths, &build_options()),
        "interval 1, whose prices are unknown",
    );
}

#[test]
fn forced_close_from_files_bills_the_share_of_a_stopped_site_or_is_refused() {
    let books = build_example(|index, clearing| {
        clearing.is_period_end = true;
        clearing
            .metered_kwh
            .retain(|site, _| (index, *site) != (1, 1));
    });
    let options = CloseOptions {
        period: Some(1),
        ..build_forced_options()
    };
    let closing = close_files(&books, &write_statements(&books, &[0, 2, 3]), &options);
    assert_incomplete(
        &closing,
        "--final is ignored, because the last receipt of site 1 is unknown",
    );
    let paths = write_statements(&books, &[0, 1, 2, 3]);
    assert_incomplete(
        &close_files(&books, &paths, &build_options()),
        "site 1 has no statement from interval 1 on",
    );
    let closing = close_files(&books, &paths, &build_forced_options());
    assert_eq!(list_cents(&closing, |line| line.amount), EXACT_CENTS);
}

#[test]
fn forced_close_pays_a_withheld_member_nothing_and_bounds_its_debt() {
    let books = build_example(|index, clearing| {
        clearing
            .metered_kwh
            .extend((index == 0).then_some((2, -50_000)))
    });
    let mut options = CloseOptions {
        operator_payment: Cents(80_000),
        ..build_forced_options()
    };
    let line = close_log(&books, &options).lines.remove(2);
    assert_eq!((line.status, line.due), (Status::Withheld, Cents::ZERO));
    options.accepted_sites.insert(NodeId(2));
    assert!(line.max_owed.0 >= -close_log(&books, &options).lines[2].position.0);
}

/// January has 744 intervals. Site 0 stops after interval 744, and periods end with 745 and 746.
#[test]
fn files_close_the_periods_on_both_sides_of_one_that_crosses_a_month() {
    let mut books = Books::new(&[1000; 3]);
    for interval in 0..=746 {
        books.add_clearing(&Clearing {
            price: Price(100_000),
            metered_kwh: (u32::from(interval > 744)..3)
                .map(|site| (site, 0))
                .collect(),
            is_period_end: interval > 744,
            ..Clearing::default()
        });
    }
    remove_member(&mut books, 0);
    let mut paths = write_statements(&books, &[1, 2]);
    paths.push(write_statement(
        &books,
        &sign_statement(&books, 0, vec![build_reading(745, 100_000)]),
    ));
    assert_final(
        &close_files(&books, &paths, &build_options()),
        &[800, -400, -400],
    );

    let february = Selection::parse_month("2025-02").unwrap();
    let paths = [0, 1, 2].map(|site| {
        let reader = books.write_ledger(site, Vec::new());
        let signed = sign_month(
            &reader,
            february,
            books.get_secret(site),
            UnfiledDetail::Total,
        );
        write_statement(&books, &signed.unwrap().v2.unwrap())
    });
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    assert_eq!(evidence.add_files(&paths, february), [""; 0]);
    let options = CloseOptions {
        intervals: february.get_intervals(keys.schedule).unwrap(),
        ..build_options()
    };
    assert_final(&close_evidence(&books, &evidence, &options), &[0; 3]);
}

/// The binary of release 0.2.0 has signed the files, from the ledgers of `build_example`.
#[test]
fn statements_of_release_0_2_0_close_their_period() {
    let directory = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures");
    let paths = [directory.join("release-0.2.0.statements")];
    assert_final(
        &close_files(&build_example(|_, _| {}), &paths, &build_options()),
        &EXACT_CENTS,
    );
}

#[test]
fn close_names_a_member_that_has_used_a_wrong_weight() {
    for wrong_indexes in [0..=0, 1..=1, 0..=1] {
        let books = build_example(|index, clearing| {
            clearing.misweighted_site = wrong_indexes.contains(&index).then_some(2)
        });
        let paths = write_statements(&books, &[0, 1, 2, 3]);
        let mut options = build_options();
        for closing in [
            close_log(&books, &options),
            close_files(&books, &paths, &options),
        ] {
            assert_incomplete(
                &closing,
                "site 2 has computed its position with a weight of 1 kWh",
            );
            assert_eq!(closing.lines[2].status, Status::Disputed);
        }
        options.accepted_sites.insert(NodeId(2));
        assert_eq!(close_log(&books, &options).problems, [""; 0]);
    }
}

#[test]
fn file_of_one_member_does_not_add_an_open_period() {
    let books = build_example(|index, clearing| clearing.is_period_end = index == 0);
    let closing = close_with_gateways(&books, &write_statements(&books, &[2]), 0, &build_options());
    assert_final(&closing, &[2400, -1200, -1200, 0]);
}

#[test]
fn withheld_member_keeps_what_an_earlier_close_has_settled() {
    let books = build_example(|_, _| {});
    for (previous_cents, owed_cents) in [(-1550, 0), (-1200, 230)] {
        let options = CloseOptions {
            withheld_sites: [NodeId(1)].into(),
            previous_amounts: [(NodeId(1), build_previous_amount(previous_cents))].into(),
            ..build_options()
        };
        let line = close_log(&books, &options).lines.remove(1);
        assert_eq!((line.due, line.max_owed), (Cents::ZERO, Cents(owed_cents)));
    }
}

#[test]
fn manifest_with_other_weights_than_the_signed_ones_is_refused() {
    for capacities_wh in [[3_000_000, 1_000_000], [500_000, 1_500_000]] {
        let mut books = build_example(|_, _| {});
        let keys = FleetKeys::from_manifest(&books.fleet.manifest);
        let mut evidence = Evidence::new(&keys);
        evidence.add_files(&write_statements(&books, &[1, 2, 3]), get_month());
        for (member, capacity_wh) in books.fleet.manifest.members.iter_mut().zip(capacities_wh) {
            member.nameplate.capacity.0 = capacity_wh;
        }
        let error = close_month(&books.fleet.manifest, &evidence, &build_options())
            .err()
            .unwrap();
        assert!(error.to_string().contains("other weights"), "{error}");
    }
}

#[test]
fn close_that_lacks_a_period_reverses_no_earlier_amount() {
    let books = build_example(|_, clearing| clearing.is_period_end = true);
    let options = CloseOptions {
        previous_amounts: (0..)
            .map(NodeId)
            .zip(EXACT_CENTS.map(build_previous_amount))
            .collect(),
        ..build_options()
    };
    let closing = close_with_gateways(&books, &[], 1, &options);
    assert_incomplete(&closing, "the intervals 0 to 0");
    assert_eq!(list_cents(&closing, |line| line.due)[..4], [0; 4]);
}

#[test]
fn provisional_close_reverses_no_share_that_a_final_one_has_settled() {
    let books = build_example(|index, clearing| {
        (clearing.metered_kwh).retain(|site, _| (index, *site) != (1, 1))
    });
    let paths = write_statements(&books, &[0, 1, 2, 3]);
    let first = close_files(&books, &paths, &build_forced_options());
    let path = books.directory.path().join("first.csv");
    write_rows(&first.lines, Format::Csv, File::create(&path).unwrap()).unwrap();
    let options = CloseOptions {
        previous_amounts: read_previous_amounts(&path).unwrap(),
        ..build_options()
    };
    let second = close_files(&books, &paths, &options);
    assert_incomplete(&second, "site 1 has no statement from interval 1 on");
    assert_eq!(list_cents(&second, |line| line.due), [0; 5]);
}

#[test]
fn previous_output_of_another_month_or_period_is_refused() {
    let books = build_example(|_, clearing| clearing.is_period_end = true);
    let paths = write_statements(&books, &[0, 1, 2, 3]);
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&paths, get_month());
    let path = books.directory.path().join("previous.csv");
    for (previous_month, previous_period, period, expected_scope) in [
        ("2025-01", None, None, None),
        ("2025-01", Some(0), None, None),
        ("2025-01", Some(1), Some(1), None),
        ("2024-12", None, None, Some("2024-12 periods 0 to 1")),
        ("2025-01", Some(0), Some(1), Some("2025-01 period 0")),
        ("2025-01", None, Some(1), Some("2025-01 periods 0 to 1")),
    ] {
        let mut options = build_options();
        options.period = previous_period;
        let mut bytes = Vec::new();
        let lines = close_evidence(&books, &evidence, &options).lines;
        write_rows(&lines, Format::Csv, &mut bytes).unwrap();
        let text = String::from_utf8(bytes).unwrap();
        std::fs::write(&path, text.replace("2025-01", previous_month)).unwrap();
        (options.period, options.previous_amounts) =
            (period, read_previous_amounts(&path).unwrap());
        let refused_scope = match close_month(&books.fleet.manifest, &evidence, &options) {
            Err(CloseError::DifferentScope { previous, .. }) => Some(previous.to_string()),
            result => result.map(|_| None).unwrap(),
        };
        assert_eq!(refused_scope.as_deref(), expected_scope);
    }
}

#[test]
fn forced_close_keeps_what_an_earlier_one_has_paid_a_missing_member() {
    let mut books = build_example(|_, _| {});
    books.entries[0].pop();
    let options = CloseOptions {
        previous_amounts: [(NodeId(0), build_previous_amount(2400))].into(),
        ..build_forced_options()
    };
    let line = close_log(&books, &options).lines.remove(0);
    assert_eq!(
        (line.status, line.amount, line.due),
        (Status::Missing, Cents(2400), Cents::ZERO)
    );
}
