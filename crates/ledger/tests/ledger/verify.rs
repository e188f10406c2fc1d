//! Each check of `ledger verify` fails on the damage that it is for.

use crate::books::{Books, Clearing, build_example};
use nexbridge_ledger::export::{
    ExportedRecords, Format, RecordRow, build_record_rows, read_records, write_rows,
};
use nexbridge_ledger::verify::Audit;
use nexbridge_ledger::{Findings, FleetKeys};
use nexbridge_settlement::Counterparty;
use nexbridge_settlement::merkle::{build_path, hash_leaf};
use nexbridge_types::manifest::{RevisionKind, RevisionRecord};
use nexbridge_types::signed::sign_bytes;
use nexbridge_types::{NodeId, SecretKey};
use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::path::PathBuf;

fn write_ledger(books: &Books, site: u32) -> PathBuf {
    books.write_ledger(site, Vec::new());
    books.get_data_path(site)
}

fn build_rows(books: &Books, site: u32, intervals: RangeInclusive<u32>) -> Vec<RecordRow> {
    let entries = books
        .write_ledger(site, Vec::new())
        .read_entries(&intervals);
    build_record_rows(&entries.unwrap(), &intervals)
}

fn write_export(books: &Books, name: &str, rows: &[RecordRow], format: Format) -> PathBuf {
    let path = books.directory.path().join(format!("{name}.{format:?}"));
    write_rows(rows, format, File::create(&path).unwrap()).unwrap();
    path
}

/// Without `past_intervals`, it verifies all.
fn verify_files(
    books: &Books,
    paths: &[PathBuf],
    past_intervals: Option<RangeInclusive<u32>>,
) -> Findings {
    let audit = Audit {
        keys: &FleetKeys::from_manifest(&books.fleet.manifest),
        has_ended: past_intervals.is_some(),
        intervals: past_intervals.unwrap_or(0..=u32::MAX),
    };
    audit.check_files(paths).unwrap()
}

pub fn verify_ledgers(books: &Books) -> Findings {
    verify_files(
        books,
        &[0, 1, 2, 3].map(|site| write_ledger(books, site)),
        None,
    )
}

/// Exports sites 0 and 1, and lets `change` edit the rows of site 0.
fn verify_exports(format: Format, change: impl Fn(&mut Vec<RecordRow>)) -> Findings {
    let books = build_example(|_, _| {});
    let paths = [0, 1].map(|site| {
        let mut rows = build_rows(&books, site, 0..=9);
        if site == 0 {
            change(&mut rows);
        }
        write_export(&books, &site.to_string(), &rows, format)
    });
    verify_files(&books, &paths, None)
}

#[track_caller]
fn assert_problem(findings: &Findings, expected: &str) {
    let text = findings.to_string();
    assert!(text.contains(expected), "expected `{expected}` in:\n{text}");
}

#[test]
fn intact_ledgers_and_exports_have_no_problem() {
    assert_eq!(
        verify_ledgers(&build_example(|_, _| {})).to_string(),
        "sites: 4, records: 28, compared with the counterparty's copy: 16, their sum: 0 Wh, problems: 0\n"
    );
    for format in [Format::Csv, Format::Json] {
        let findings = verify_exports(format, |rows| rows.reverse());
        assert_eq!(
            (findings.compared_count, findings.problems),
            (4, Vec::new())
        );
    }
}

#[test]
fn altered_and_missing_rows_are_named() {
    // Row 0 is the opening receipt. Each later receipt has the rows of sites 1 and 3 and the pool.
    type Change = fn(&mut Vec<RecordRow>);
    let changes: [(Change, &str); 10] = [
        (
            |rows| rows[1].money_picos += 1,
            "receipt 1, interval 0: altered; the record with 1",
        ),
        (
            |rows| rows[3].energy_mwh = i64::MIN,
            "altered; the record with pool",
        ),
        (
            |rows| rows[1].counterparty = Counterparty::Pool,
            "altered; the record with 1",
        ),
        (
            |rows| rows[2].interval = 1,
            "interval or is_saved is not the signed one",
        ),
        (
            |rows| *rows[3].receipt.last_mut().unwrap() ^= 1,
            "made the site's signature",
        ),
        (
            |rows| rows[3].acknowledgement[60] ^= 1,
            "the gateways have not acknowledged it",
        ),
        (
            |rows| drop(rows.remove(2)),
            "a record is missing or occurs twice",
        ),
        (
            |rows| drop(rows.remove(0)),
            "the receipts before it are missing",
        ),
        (
            |rows| drop(rows.drain(1..4)),
            "the receipts from 1 on are missing",
        ),
        (
            |rows| rows.truncate(4),
            "site 1, receipt 2, interval 1: the record with site 0 is missing",
        ),
    ];
    for (change, expected) in changes {
        assert_problem(&verify_exports(Format::Csv, change), expected);
    }
}

#[test]
fn ledger_whose_records_exceed_its_position_is_named() {
    let books = build_example(|index, clearing| clearing.mask_thief = (index == 0).then_some(2));
    let expected = "site 2, receipt 1, interval 0: the records do not sum to the position";
    assert_problem(&verify_ledgers(&books), expected);
}

#[test]
fn header_that_the_gateways_have_not_signed_is_named() {
    let mut books = build_example(|_, _| {});
    books.entries[1][1].headers[0].value.is_period_end = true;
    assert_problem(
        &verify_ledgers(&books),
        "the gateways have not signed a header",
    );
}

#[test]
fn receipt_from_another_history_is_named() {
    let mut books = build_example(|_, _| {});
    let other = build_example(|_, clearing| clearing.estimated_kwh += 8);
    books.entries[1][1] = other.entries[1][1].clone();
    assert_problem(
        &verify_ledgers(&books),
        "site 1, receipt 2, interval 1: the gateways' sum",
    );
}

#[test]
fn weight_that_the_gateways_have_not_signed_is_named() {
    let books =
        build_example(|index, clearing| clearing.misweighted_site = (index == 1).then_some(2));
    assert_problem(
        &verify_ledgers(&books),
        "site 2, receipt 2, interval 1: its weight is 1 kWh, but the gateways have signed 2000 kWh",
    );
}

/// Certifies the acknowledgements of each sequence under one Merkle root.
fn certify_in_batches(books: &mut Books) {
    let gateway_secret = books.fleet.secrets.last().unwrap();
    for sequence in 0..books.entries[0].len() {
        let entries = books
            .entries
            .iter_mut()
            .map(|entries| &mut entries[sequence]);
        let mut batch = Vec::from_iter(entries.filter_map(|entry| entry.acknowledgement.as_mut()));
        let leaves = Vec::from_iter(
            batch
                .iter()
                .map(|certified| hash_leaf(&certified.to_signed_bytes())),
        );
        for (index, certified) in batch.iter_mut().enumerate() {
            certified.path = build_path(&leaves, index);
            certified.signatures =
                vec![(0, sign_bytes(&certified.to_signed_bytes(), gateway_secret))];
        }
    }
}

#[test]
fn site_that_edits_the_weight_in_its_batch_certificate_is_named() {
    let mut books =
        build_example(|index, clearing| clearing.misweighted_site = (index == 1).then_some(2));
    certify_in_batches(&mut books);
    assert_eq!(
        verify_ledgers(&books).problems,
        [
            "site 2, receipt 2, interval 1: its weight is 1 kWh, but the gateways have signed 2000 kWh"
        ]
    );
    books.directory = tempfile::tempdir().unwrap();
    books.entries[2][1]
        .acknowledgement
        .as_mut()
        .unwrap()
        .value
        .next_weight_kwh = 1;
    assert_problem(
        &verify_ledgers(&books),
        "site 2, receipt 1, interval 0: altered; the gateways have not acknowledged it",
    );
}

/// Verifies the past `intervals` in the ledger of site 0, and in its export after `change`.
fn verify_past_intervals(
    intervals: RangeInclusive<u32>,
    change: fn(&mut Vec<RecordRow>),
) -> Findings {
    let books = build_example(|_, _| {});
    let mut rows = build_rows(&books, 0, intervals.clone());
    change(&mut rows);
    let paths = [
        write_ledger(&books, 0),
        write_export(&books, "0", &rows, Format::Csv),
    ];
    verify_files(&books, &paths, Some(intervals))
}

#[test]
fn ledger_and_its_own_export_count_once() {
    for (intervals, record_count) in [(0..=0, 4), (1..=1, 3), (0..=1, 7)] {
        let findings = verify_past_intervals(intervals, |_| {});
        assert_eq!(
            (findings.record_count, findings.problems),
            (record_count, Vec::new())
        );
    }
}

#[test]
fn export_must_have_exactly_the_saved_receipts_of_past_intervals() {
    assert_problem(
        &verify_past_intervals(0..=1, |rows| rows.truncate(4)),
        "site 0: the receipts from interval 1 on are missing",
    );
    let findings = verify_past_intervals(0..=1, |rows| {
        rows[1..4].iter_mut().for_each(|row| row.is_saved = false);
        rows[3].acknowledgement.clear();
    });
    assert_problem(&findings, "its predecessor is marked as unsaved");
    let findings = verify_past_intervals(0..=1, |rows| {
        (rows[0].sequence, rows[0].interval) = (99, 99);
    });
    assert_problem(&findings, "receipt 99, interval 99: altered");
}

#[test]
fn export_without_the_first_receipt_of_a_later_selection_is_named() {
    let mut books = build_example(|_, _| {});
    books.add_clearing(&Clearing {
        metered_kwh: [(0, 0)].into(),
        ..Clearing::default()
    });
    let path = write_export(&books, "0", &build_rows(&books, 0, 2..=2), Format::Csv);
    assert_problem(
        &verify_files(&books, &[path], Some(1..=2)),
        "receipt 3, interval 2: the receipts before it are missing",
    );
}

#[test]
fn export_in_utf_16_or_with_a_byte_order_mark_has_the_same_rows() {
    let books = build_example(|_, _| {});
    let entries = books
        .write_ledger(0, Vec::new())
        .read_entries(&(0..=9))
        .unwrap();
    let path = books.directory.path().join("export");
    for format in [Format::Csv, Format::Json] {
        let format_rows = |rows: &[RecordRow]| {
            let mut bytes = Vec::new();
            write_rows(rows, format, &mut bytes).unwrap();
            String::from_utf8(bytes).unwrap()
        };
        let expected = format_rows(&build_record_rows(&entries, &(0..=9)));
        let marked = format!("\u{feff}{expected}");
        let utf_16 = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [utf_16, marked.into_bytes()] {
            fs::write(&path, bytes).unwrap();
            let ExportedRecords::V2(rows) = read_records(&path, format).unwrap() else {
                panic!("the export has version 2");
            };
            assert_eq!(format_rows(&rows), expected);
        }
    }
}

/// Verifies the past `intervals` in the ledger of site 0.
pub fn list_problems(
    books: &Books,
    keys: &FleetKeys,
    intervals: RangeInclusive<u32>,
) -> Vec<String> {
    let audit = Audit {
        keys,
        intervals,
        has_ended: true,
    };
    audit
        .check_files(&[write_ledger(books, 0)])
        .unwrap()
        .problems
}

#[test]
fn files_of_one_site_are_checked_together_in_any_order_and_grouping() {
    let books = build_example(|_, _| {});
    let export_rows =
        |name, rows: &[Vec<RecordRow>]| write_export(&books, name, &rows.concat(), Format::Csv);
    let paths = [
        export_rows("a", &[build_rows(&books, 0, 1..=1)]),
        export_rows("b", &[build_rows(&books, 1, 1..=1)]),
        write_ledger(&books, 2),
        export_rows(
            "c",
            &[build_rows(&books, 0, 0..=0), build_rows(&books, 1, 0..=0)],
        ),
        write_ledger(&books, 3),
    ];
    let findings = verify_files(&books, &paths, Some(0..=1));
    assert_eq!(findings.to_string(), verify_ledgers(&books).to_string());
    let findings = verify_files(&books, &[&paths[..], &paths[..1]].concat(), None);
    assert_eq!(
        findings.problems,
        ["site 0, receipt 2, interval 1: it occurs twice"]
    );
}

#[test]
fn copy_that_is_still_pending_at_the_counterparty_is_no_problem() {
    let mut books = build_example(|_, _| {});
    books.entries[1].last_mut().unwrap().acknowledgement = None;
    let findings = verify_ledgers(&books);
    assert_eq!(
        (findings.compared_count, findings.problems),
        (14, Vec::new())
    );
}

/// The ledgers span two chunks of the reader, and five windows of the digests.
#[test]
fn different_copies_are_named_anywhere_in_a_long_history() {
    let [mut books, other] = [None, Some(1)].map(|mask_thief| {
        let mut books = Books::new(&[1000; 4]);
        for interval in 0..1_030 {
            books.add_clearing(&Clearing {
                metered_kwh: [(0, 0), (1, 0)].into(),
                mask_thief: mask_thief.filter(|_| [255, 1_024].contains(&interval)),
                ..Clearing::default()
            });
        }
        books
    });
    books.entries[0] = other.entries[0].clone();
    let paths = [0, 1].map(|site| write_ledger(&books, site));
    let findings = verify_files(&books, &paths, None);
    let expected = [(0, 255), (0, 1_024), (1, 255), (1, 1_024)].map(|(site, interval)| {
        let (sequence, peer) = (interval + 1, 1 - site);
        format!("site {site}, receipt {sequence}, interval {interval}: site {peer} has a different record")
    });
    assert_eq!(
        (findings.compared_count, findings.problems),
        (2_060, expected.to_vec())
    );
}

/// A known issue: neither a later node manifest nor an update has the keys of the first revision.
#[test]
#[should_panic(expected = "genuine receipts are rejected")]
fn node_manifest_verifies_receipts_from_before_a_gateway_rekey() {
    let books = build_example(|_, _| {});
    let mut manifest = books.fleet.manifest.build_node_manifest(NodeId(0)).unwrap();
    let keys = FleetKeys::from_node_manifest(&manifest);
    assert_eq!(list_problems(&books, &keys, 0..=1), [""; 0]);
    let new_key = SecretKey::from_bytes([9; 32]).derive_public_keys().signing;
    manifest.parameters.gateway_keys.fill(new_key);
    let keys = FleetKeys::from_node_manifest(&manifest);
    assert_eq!(
        list_problems(&books, &keys, 0..=1),
        [""; 0],
        "genuine receipts are rejected"
    );
}

/// The gateways have saved that receipt, but a removed site cannot connect.
#[test]
fn site_that_is_removed_before_it_stores_its_final_acknowledgement_verifies() {
    let mut books = build_example(|index, clearing| {
        clearing.final_sites.extend((index == 1).then_some(0));
    });
    books.entries[0].last_mut().unwrap().acknowledgement = None;
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    assert_eq!(
        list_problems(&books, &keys, 0..=1),
        ["site 0: the receipts from interval 1 on are missing or not saved"]
    );
    crate::close::remove_member(&mut books, 0);
    books.fleet.manifest.revisions.push(RevisionRecord {
        revision: 2,
        time: Default::default(),
        kind: RevisionKind::CompletedRetirement,
    });
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    assert_eq!(
        list_problems(&books, &keys, 0..=1),
        [""; 0],
        "the final receipt stays pending"
    );
}
