//! Sequences of closes, in which each gets its predecessor's output as `--previous`.

use crate::books::{Books, Clearing, build_example};
use crate::close::{
    EXACT_CENTS, build_options, close_files, get_month, list_cents, write_statements,
};
use crate::completeness::{assert_incomplete, build_forced_options, close_with_gateways};
use nexbridge_ledger::close::{
    CloseError, CloseOptions, Closing, Evidence, PreviousAmount, close_month, read_previous_amounts,
};
use nexbridge_ledger::export::{Format, write_rows};
use nexbridge_ledger::{Cents, FleetKeys};
use nexbridge_settlement::Price;
use nexbridge_types::NodeId;
use std::fs::File;

pub fn add_previous(books: &Books, previous: &Closing, options: CloseOptions) -> CloseOptions {
    let path = books.directory.path().join("previous.csv");
    write_rows(&previous.lines, Format::Csv, File::create(&path).unwrap()).unwrap();
    CloseOptions {
        previous_amounts: read_previous_amounts(&path).unwrap(),
        ..options
    }
}

#[test]
fn forced_close_bills_a_missing_member_of_which_the_previous_one_knew_no_more() {
    let mut books = build_example(|_, clearing| clearing.is_period_end = true);
    books.entries[0].pop();
    let close = |options: &CloseOptions| close_with_gateways(&books, &[], 0, options);
    let build_final_options = || CloseOptions {
        operator_payment: Cents(8000),
        ..build_forced_options()
    };
    let expected = list_cents(&close(&build_final_options()), |line| line.amount);
    let first_period = close(&CloseOptions {
        period: Some(0),
        operator_payment: Cents(4000),
        ..build_options()
    });
    let unforced = close(&add_previous(&books, &first_period, build_options()));
    for previous in [first_period, unforced, close(&build_forced_options())] {
        assert_ne!(previous.lines[0].amount, Cents::ZERO);
        let closing = close(&add_previous(&books, &previous, build_final_options()));
        assert_eq!(list_cents(&closing, |line| line.amount), expected);
    }
}

#[test]
fn amount_from_a_file_survives_several_closes_without_it() {
    let mut books = build_example(|_, _| {});
    let mut closing = close_with_gateways(&books, &[], 0, &build_options());
    books.entries[0].pop();
    for options in [
        build_options(),
        build_forced_options(),
        build_forced_options(),
    ] {
        closing = close_with_gateways(&books, &[], 0, &add_previous(&books, &closing, options));
        assert_eq!(closing.lines[0].amount, Cents(2400));
    }
}

#[test]
fn files_that_are_older_than_the_previous_close_are_refused() {
    let books = build_example(|_, clearing| clearing.is_period_end = true);
    let previous = close_with_gateways(&books, &[], 0, &build_options());
    // The files end within period 1, or with period 0.
    for receipt_count in [3, 2] {
        let mut books = build_example(|index, clearing| clearing.is_period_end = index == 0);
        (books.entries.iter_mut()).for_each(|entries| entries.truncate(receipt_count));
        let keys = FleetKeys::from_manifest(&books.fleet.manifest);
        let mut evidence = Evidence::new(&keys);
        evidence.add_files(&write_statements(&books, &[0, 1, 2, 3]), get_month());
        let close = |options| close_month(&books.fleet.manifest, &evidence, &options);
        let result = close(add_previous(&books, &previous, build_options()));
        assert!(
            matches!(result, Err(CloseError::DifferentScope { .. })),
            "receipt_count = {receipt_count}"
        );
        let older = close(build_options()).unwrap();
        assert!(close(add_previous(&books, &older, build_options())).is_ok());
    }
}

#[test]
fn forced_close_shares_out_no_position_that_its_member_keeps() {
    let change_weight =
        |index, clearing: &mut Clearing| clearing.misweighted_site = (index == 1).then_some(0);
    for is_missing in [true, false] {
        let mut books = build_example(|_, _| {});
        let previous = close_with_gateways(&books, &[], 0, &build_options());
        if is_missing {
            books.entries[0].pop();
        } else {
            books = build_example(change_weight);
        }
        let options = add_previous(&books, &previous, build_forced_options());
        let closing = close_with_gateways(&books, &[], 0, &options);
        assert_eq!(
            list_cents(&closing, |line| line.amount),
            EXACT_CENTS,
            "is_missing = {is_missing}"
        );
    }
}

#[test]
fn rounded_position_of_a_missing_member_moves_no_cent() {
    for price in 100_001..100_020 {
        let mut books = build_example(|_, clearing| clearing.price = Price(price * 37));
        let previous = close_with_gateways(&books, &[], 0, &build_options());
        books.entries[3].pop();
        let options = add_previous(&books, &previous, build_forced_options());
        let closing = close_with_gateways(&books, &[], 0, &options);
        assert_eq!(
            list_cents(&closing, |line| line.due),
            [0; 4],
            "price = {price}"
        );
    }
}

#[test]
fn forced_close_needs_the_file_behind_a_position_that_lacks_the_end_of_its_period() {
    let books = build_example(|index, clearing| {
        clearing
            .metered_kwh
            .retain(|site, _| (index, *site) != (1, 0))
    });
    let mut previous =
        close_with_gateways(&books, &write_statements(&books, &[0]), 0, &build_options());
    // A close that only keeps the position must pass on that it is incomplete.
    for _ in 0..3 {
        let options = add_previous(&books, &previous, build_forced_options());
        previous = close_with_gateways(&books, &[], 0, &options);
        assert_incomplete(
            &previous,
            "--final is ignored, because the previous amount of site 0",
        );
    }
}

#[test]
fn member_without_a_part_in_the_period_returns_its_previous_amount() {
    let mut books = build_example(|_, _| {});
    let mut options = build_options();
    let manifest = &mut books.fleet.manifest;
    let mut member = manifest.members[0].clone();
    (member.id, member.nameplate) = (NodeId(4), Default::default());
    manifest.members.insert(4, member);
    let amount = PreviousAmount {
        total: Cents(100),
        ..PreviousAmount::default()
    };
    options.previous_amounts.insert(NodeId(4), amount);
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&write_statements(&books, &[0, 1, 2, 3]), get_month());
    let closing = close_month(&books.fleet.manifest, &evidence, &options).unwrap();
    assert_eq!(
        (closing.lines[4].site_id, closing.lines[4].due),
        (Some(NodeId(4)), Cents(-100))
    );
}

#[test]
fn older_file_does_not_reverse_a_complete_amount_in_a_forced_close() {
    let mut books = build_example(|_, _| {});
    let mut closing = close_with_gateways(&books, &[], 0, &build_options());
    books.entries[0].pop();
    let paths = write_statements(&books, &[0]);
    for options in [
        build_options(),
        build_forced_options(),
        build_forced_options(),
    ] {
        closing = close_with_gateways(&books, &paths, 0, &add_previous(&books, &closing, options));
        assert_eq!(list_cents(&closing, |line| line.amount)[..4], EXACT_CENTS);
    }
}

#[test]
fn truncated_output_is_refused() {
    let books = build_example(|_, _| {});
    let mut bytes = Vec::new();
    write_rows(
        &close_with_gateways(&books, &[], 0, &build_options()).lines,
        Format::Csv,
        &mut bytes,
    )
    .unwrap();
    let path = books.directory.path().join("previous.csv");
    let line_ends = Vec::from_iter((0..bytes.len()).filter(|index| bytes[*index] == b'\n'));
    for length in line_ends[0]..line_ends[4] {
        std::fs::write(&path, &bytes[..length]).unwrap();
        assert!(read_previous_amounts(&path).is_err(), "length = {length}");
    }
}

/// Release 0.2.0 wrote no `scope`.
fn read_output_of_0_2_0(books: &Books, closing: &Closing) -> CloseOptions {
    let mut options = add_previous(books, closing, build_forced_options());
    let path = books.directory.path().join("previous.csv");
    let text = std::fs::read_to_string(&path).unwrap();
    let rows = text.lines().map(|row| row.rsplit_once(',').unwrap().0);
    std::fs::write(&path, Vec::from_iter(rows).join("\n")).unwrap();
    options.previous_amounts = read_previous_amounts(&path).unwrap();
    options
}

#[test]
fn complete_amount_of_release_0_2_0_survives_an_older_file() {
    let mut books = build_example(|_, _| {});
    let first = close_with_gateways(&books, &[], 0, &build_options());
    books.entries[0].pop();
    let paths = write_statements(&books, &[0]);
    let closing = close_with_gateways(&books, &paths, 0, &read_output_of_0_2_0(&books, &first));
    assert_eq!(list_cents(&closing, |line| line.amount), EXACT_CENTS);
}

#[test]
fn share_that_release_0_2_0_has_billed_a_missing_member_follows_its_receipts() {
    let mut books = build_example(|_, _| {});
    let entries = books.entries[0].split_off(1);
    let first = close_with_gateways(&books, &[], 0, &build_forced_options());
    books.entries[0].push(entries[0].clone());
    let [expected, actual] = [build_forced_options(), read_output_of_0_2_0(&books, &first)]
        .map(|options| close_with_gateways(&books, &[], 0, &options))
        .map(|closing| list_cents(&closing, |line| line.amount));
    assert_eq!(actual, expected);
}

#[test]
fn kept_amount_of_a_missing_member_survives_the_deletion_of_its_scope() {
    let mut books = build_example(|_, _| {});
    let first = close_with_gateways(&books, &[], 0, &build_options());
    books.entries[0].pop();
    let kept = close_with_gateways(
        &books,
        &[],
        0,
        &add_previous(&books, &first, build_options()),
    );
    let closing = close_with_gateways(&books, &[], 0, &read_output_of_0_2_0(&books, &kept));
    assert_eq!(list_cents(&closing, |line| line.amount), EXACT_CENTS);
}

#[test]
fn older_files_of_an_open_period_reverse_nothing() {
    let build_books = || build_example(|_, clearing| clearing.is_period_end = false);
    let close = |books: &Books, options| {
        close_files(books, &write_statements(books, &[0, 1, 2, 3]), &options)
    };
    let first = close(&build_books(), build_options());
    let mut books = build_books();
    (books.entries.iter_mut()).for_each(|entries| entries.truncate(2));
    let older = close(&books, build_options());
    let second = close(&books, add_previous(&books, &first, build_options()));
    assert_eq!(list_cents(&second, |line| line.due), [0; 4]);
    let books = build_books();
    let newer = close(&books, add_previous(&books, &older, build_options()));
    assert_eq!(list_cents(&newer, |line| line.amount), EXACT_CENTS);
}

#[test]
fn provisional_close_names_its_open_period() {
    let books = build_example(|index, clearing| clearing.is_period_end = index == 0);
    let paths = write_statements(&books, &[0, 1, 2, 3]);
    let note = close_with_gateways(&books, &paths, 0, &build_options()).note;
    assert!(note.is_some_and(|note| note.starts_with("period 1 has not ended")));
}

#[test]
fn output_that_lacks_balanced_rows_is_refused() {
    let mut books = Books::new(&[1000; 3]);
    books.add_clearing(&Clearing {
        metered_kwh: (0..3).map(|site| (site, 0)).collect(),
        is_period_end: true,
        ..Clearing::default()
    });
    let paths = write_statements(&books, &[0, 1, 2]);
    let build_paid_options = || CloseOptions {
        operator_payment: Cents(3000),
        ..build_options()
    };
    let mut first = close_files(&books, &paths, &build_paid_options());
    first.lines.truncate(2);
    let options = add_previous(&books, &first, build_paid_options());
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&paths, get_month());
    let error = close_month(&books.fleet.manifest, &evidence, &options).err();
    assert!(error.is_some_and(|error| error.to_string().contains("no row for site 2")));
}

#[test]
fn close_names_the_earlier_periods_that_the_previous_output_omits() {
    let books = build_example(|_, clearing| clearing.is_period_end = true);
    for (period, is_named) in [(0, false), (1, true)] {
        let options = CloseOptions {
            period: Some(period),
            ..build_options()
        };
        let first = close_with_gateways(&books, &[], 0, &options);
        let options = add_previous(&books, &first, build_options());
        let note = close_with_gateways(&books, &[], 0, &options).note;
        assert_eq!(
            note.is_some_and(|note| note.contains("--previous starts with period 1")),
            is_named
        );
    }
}
