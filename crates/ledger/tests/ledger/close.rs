//! The close of [`build_example`] with late, absent, lying and retired members.

use crate::books::{Books, Clearing, MONTH, build_example};
use crate::store::build_reading;
use nexbridge_ledger::close::{
    CloseOptions, Closing, Evidence, Invoice, Line, Status, close_month, read_previous_amounts,
};
use nexbridge_ledger::export::{Format, write_rows};
use nexbridge_ledger::member_statement::{MemberStatement, sign_month};
use nexbridge_ledger::supplement::UnfiledDetail;
use nexbridge_ledger::{Cents, FleetKeys, Selection};
use nexbridge_settlement::{Price, Reading};
use nexbridge_types::manifest::FormerMember;
use nexbridge_types::{NodeId, Signed};
use std::fs;
use std::path::PathBuf;

pub const EXACT_CENTS: [i128; 4] = [2400, -1550, -150, -700];
/// Before the pool has cancelled the error of the index.
const POSITION_CENTS: [i128; 4] = [2520, -1430, 90, -220];

pub fn get_month() -> Selection {
    Selection::parse_month(MONTH).unwrap()
}

pub fn build_options() -> CloseOptions {
    CloseOptions {
        intervals: 0..=743,
        period: None,
        operator_payment: Cents::ZERO,
        is_forced: false,
        withheld_sites: [].into(),
        accepted_sites: [].into(),
        previous_amounts: [].into(),
    }
}

pub fn sign_statement(books: &Books, site: u32, readings: Vec<Reading>) -> Signed<MemberStatement> {
    let reader = books.write_ledger(site, readings);
    let signed = sign_month(
        &reader,
        get_month(),
        books.get_secret(site),
        UnfiledDetail::Total,
    );
    signed.unwrap().v2.unwrap()
}

pub fn write_statement(books: &Books, statement: &Signed<MemberStatement>) -> PathBuf {
    let path = (books.directory.path()).join(format!("{}.statement", statement.value.site_id));
    fs::write(&path, serde_json::to_string(statement).unwrap()).unwrap();
    path
}

pub fn write_statements(books: &Books, sites: &[u32]) -> Vec<PathBuf> {
    let write = |site: &u32| write_statement(books, &sign_statement(books, *site, Vec::new()));
    sites.iter().map(write).collect()
}

/// Also checks that the amounts sum to the operator's payment.
pub fn close_evidence(books: &Books, evidence: &Evidence, options: &CloseOptions) -> Closing {
    let closing = close_month(&books.fleet.manifest, evidence, options).unwrap();
    let total: Cents = closing.lines.iter().map(|line| line.amount).sum();
    assert_eq!(total, options.operator_payment);
    closing
}

pub fn close_files(books: &Books, paths: &[PathBuf], options: &CloseOptions) -> Closing {
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    assert_eq!(evidence.add_files(paths, get_month()), [""; 0]);
    close_evidence(books, &evidence, options)
}

/// Closes the newest period from what the gateways hold.
pub fn close_log(books: &Books, options: &CloseOptions) -> Closing {
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    let newest = books
        .entries
        .iter()
        .map(|entries| entries.last()?.to_acknowledged());
    let receipts: Vec<_> = newest.flatten().collect();
    let header = books.headers.last().unwrap();
    assert_eq!(
        evidence.add_log_period(header, &receipts, &books.fleet.authority),
        [""; 0]
    );
    close_evidence(books, &evidence, options)
}

pub fn list_cents(closing: &Closing, get: fn(&Line) -> Cents) -> Vec<i128> {
    closing.lines.iter().map(|line| get(line).0).collect()
}

/// Every other member is paid its own position, and the pool holds the rest.
#[track_caller]
fn assert_only_line_differs(closing: &Closing, site: usize, status: Status) {
    let mut expected = POSITION_CENTS.to_vec();
    expected[site] = 0;
    expected.push(-expected.iter().sum::<i128>());
    assert_eq!(list_cents(closing, |line| line.amount), expected);
    assert_eq!(closing.lines[site].status, status);
    assert_eq!(closing.problems.len(), 1);
    assert!(closing.problems[0].starts_with(&format!("site {site} ")));
}

#[test]
fn files_and_gateways_give_the_exact_amounts_despite_a_wrong_index() {
    let books = build_example(|_, _| {});
    let paths = write_statements(&books, &[0, 1, 2, 3, 1]);
    for closing in [
        close_files(&books, &paths, &build_options()),
        close_log(&books, &build_options()),
    ] {
        assert_eq!(list_cents(&closing, |line| line.amount), EXACT_CENTS);
        assert_eq!(list_cents(&closing, |line| line.position), POSITION_CENTS);
        assert!(
            closing
                .lines
                .iter()
                .all(|line| line.status == Status::Final)
        );
    }
}

#[test]
fn operator_payment_is_divided_by_weight_and_appears_on_the_invoice() {
    let options = CloseOptions {
        operator_payment: Cents(100_001),
        ..build_options()
    };
    let closing = close_log(&build_example(|_, _| {}), &options);
    assert_eq!(
        list_cents(&closing, |line| line.operator_share),
        [12_500, 12_500, 25_000, 50_001]
    );
    let invoice = Invoice {
        site: NodeId(1),
        title: MONTH,
        line: &closing.lines[1],
    };
    let expected = "\
Invoice for site 1, 2025-01
Positive amounts are due to you.

  Energy and throughput beyond your share           -14.30
  Your part of the pool                              -1.20
  Your part of the grid operator's payment          125.00
  Total                                             109.50
  Already settled                                     0.00

  The cooperative pays you                          109.50

This invoice is final.
";
    assert_eq!(invoice.to_string(), expected);
}

#[test]
fn late_member_changes_only_its_line_and_a_later_close_pays_the_differences() {
    let books = build_example(|_, _| {});
    let first = close_files(
        &books,
        &write_statements(&books, &[0, 2, 3]),
        &build_options(),
    );
    assert_only_line_differs(&first, 1, Status::Missing);
    // Its share costs 14.30, and 2 hours of 1.1 MW at 0.10 + 0.02 are worth 264.00.
    assert_eq!(first.lines[1].max_owed, Cents(1430 + 26_400));
    let path = books.directory.path().join("first.csv");
    write_rows(&first.lines, Format::Csv, fs::File::create(&path).unwrap()).unwrap();
    let options = CloseOptions {
        previous_amounts: read_previous_amounts(&path).unwrap(),
        ..build_options()
    };
    let second = close_files(&books, &write_statements(&books, &[0, 1, 2, 3]), &options);
    assert_eq!(
        list_cents(&second, |line| line.due),
        [-120, -1550, -240, -480]
    );
}

#[test]
fn forced_close_bills_the_share_of_a_site_that_never_returns() {
    let books = build_example(|_, clearing| _ = clearing.metered_kwh.remove(&1));
    assert_only_line_differs(&close_log(&books, &build_options()), 1, Status::Missing);
    let options = CloseOptions {
        is_forced: true,
        ..build_options()
    };
    assert_eq!(
        list_cents(&close_log(&books, &options), |line| line.amount),
        EXACT_CENTS
    );
}

#[test]
fn member_that_is_behind_is_paid_what_it_has_saved() {
    let books = build_example(|index, clearing| {
        clearing
            .metered_kwh
            .retain(|site, _| (index, *site) != (1, 2))
    });
    let closing = close_files(
        &books,
        &write_statements(&books, &[0, 1, 2, 3]),
        &build_options(),
    );
    // 80 kWh short of its share at 0.10 + 0.02.
    assert_eq!(
        list_cents(&closing, |line| line.amount)[..4],
        [2520, -1430, -960, -220]
    );
    assert_eq!(closing.lines[4].site_id, None);
    assert!(
        closing
            .lines
            .iter()
            .all(|line| line.status == Status::Provisional)
    );
    assert!(closing.lines[2].max_owed.0 > 0);
}

#[test]
fn member_that_claims_a_gigawatt_hour_is_withheld_and_costs_no_other() {
    let books = build_example(|index, clearing| {
        clearing
            .metered_kwh
            .extend((index == 0).then_some((2, 1_000_000)));
    });
    assert_only_line_differs(&close_log(&books, &build_options()), 2, Status::Withheld);
    let options = CloseOptions {
        accepted_sites: [NodeId(2)].into(),
        ..build_options()
    };
    assert!(close_log(&books, &options).lines[2].position.0 > 11_000_000);
}

#[test]
fn member_that_keeps_its_masks_is_withheld_and_costs_no_other() {
    let books = build_example(|index, clearing| clearing.mask_thief = (index == 0).then_some(2));
    assert_only_line_differs(&close_log(&books, &build_options()), 2, Status::Withheld);
}

#[test]
fn member_at_its_full_rating_is_not_withheld() {
    let books =
        build_example(|index, clearing| _ = clearing.metered_kwh.insert(2, [1000, -1000][index]));
    assert_eq!(close_log(&books, &build_options()).problems, [""; 0]);
}

#[test]
fn member_that_states_another_amount_is_disputed_and_costs_no_other() {
    let books = build_example(|_, _| {});
    let mut paths = write_statements(&books, &[0, 1, 2]);
    let mut statement = sign_statement(&books, 3, Vec::new()).value;
    statement.periods[0].opening.amount.money_picos = i128::MAX;
    paths.push(write_statement(
        &books,
        &Signed::new(statement, books.get_secret(3)),
    ));
    assert_only_line_differs(
        &close_files(&books, &paths, &build_options()),
        3,
        Status::Disputed,
    );
}

#[test]
fn member_that_is_withheld_on_request_changes_no_other_amount() {
    let options = CloseOptions {
        withheld_sites: [NodeId(0)].into(),
        ..build_options()
    };
    let closing = close_log(&build_example(|_, _| {}), &options);
    assert_eq!(
        list_cents(&closing, |line| line.amount),
        [0, -1550, -150, -700, 2400]
    );
}

#[test]
fn foreign_and_forged_files_are_ignored_by_name() {
    let books = build_example(|_, _| {});
    let statement = sign_statement(&books, 3, Vec::new()).value;
    let forged_path = write_statement(&books, &Signed::new(statement, books.get_secret(2)));
    let foreign_path = books.directory.path().join("Thumbs.db");
    fs::write(&foreign_path, [0xd0, 0xcf, 0x11, 0xe0, 0, 1]).unwrap();
    let paths = [
        write_statements(&books, &[0, 1, 2]),
        vec![forged_path, foreign_path],
    ]
    .concat();
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    let warnings = evidence.add_files(&paths, get_month());
    assert!(
        warnings[0]
            .ends_with("3.statement: ignored, because it is not signed by site 3 of this fleet")
    );
    assert!(
        warnings[1].ends_with("Thumbs.db: ignored, because it is not the output of `ledger sign`")
    );
    assert_only_line_differs(
        &close_evidence(&books, &evidence, &build_options()),
        3,
        Status::Missing,
    );
}

pub fn remove_member(books: &mut Books, site: usize) {
    let manifest = &mut books.fleet.manifest;
    let member = manifest.members.remove(site);
    manifest.former_members.push(FormerMember {
        member,
        last_revision: 1,
    });
    manifest.parameters.revision = 2;
}

#[test]
fn retired_member_owes_its_share_until_the_period_ends() {
    let mut books = build_example(|index, clearing| {
        clearing.final_sites = [1].into();
        clearing
            .metered_kwh
            .retain(|site, _| (index, *site) != (1, 1));
    });
    remove_member(&mut books, 1);
    assert_eq!(
        list_cents(&close_log(&books, &build_options()), |line| line.amount),
        EXACT_CENTS
    );
}

#[test]
fn removed_member_is_paid_for_the_energy_that_it_could_not_file() {
    let mut books = Books::new(&[1000; 3]);
    for (index, metered_kwh) in [vec![(0, 0), (1, 0), (2, 0)], vec![(1, 0), (2, 0)]]
        .into_iter()
        .enumerate()
    {
        books.add_clearing(&Clearing {
            price: Price(100_000),
            metered_kwh: metered_kwh.into_iter().collect(),
            is_period_end: index == 1,
            ..Clearing::default()
        });
    }
    let mut paths = write_statements(&books, &[1, 2]);
    let readings = vec![build_reading(1, 300_000)];
    paths.push(write_statement(
        &books,
        &sign_statement(&books, 0, readings),
    ));
    // A member files that energy itself when it returns.
    assert_eq!(
        close_files(&books, &paths, &build_options()).lines[0].amount,
        Cents::ZERO
    );
    remove_member(&mut books, 0);
    let closing = close_files(&books, &paths, &build_options());
    assert_eq!(
        list_cents(&closing, |line| line.amount),
        [2400, -1200, -1200]
    );
}

#[test]
fn month_sums_its_periods() {
    let books = build_example(|_, clearing| clearing.is_period_end = true);
    let paths = write_statements(&books, &[0, 1, 2, 3]);
    assert_eq!(
        list_cents(&close_files(&books, &paths, &build_options()), |line| line
            .amount),
        EXACT_CENTS
    );
    let options = CloseOptions {
        period: Some(0),
        ..build_options()
    };
    let closing = close_files(&books, &paths, &options);
    assert_eq!(
        list_cents(&closing, |line| line.amount),
        [2400, -1200, -1200, 0]
    );
}

#[test]
fn open_period_at_the_gateways_makes_no_member_missing() {
    let books = build_example(|index, clearing| clearing.is_period_end = index == 0);
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    let mut warnings = Vec::new();
    for (index, header) in books.headers.iter().enumerate() {
        let newest = books
            .entries
            .iter()
            .map(|entries| entries[index + 1].to_acknowledged());
        let receipts: Vec<_> = newest.flatten().collect();
        warnings.extend(evidence.add_log_period(header, &receipts, &books.fleet.authority));
    }
    assert!(
        warnings
            .concat()
            .starts_with("period 1: ignored, because it has not ended")
    );
    let closing = close_evidence(&books, &evidence, &build_options());
    assert_eq!(
        list_cents(&closing, |line| line.amount),
        [2400, -1200, -1200, 0]
    );
}
