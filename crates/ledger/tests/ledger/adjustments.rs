//! Adjustments as the owner, the treasurer and the auditor see them.

use crate::books::{Books, Clearing, build_example};
use crate::close::{build_options, close_evidence, get_month, list_cents, write_statements};
use crate::owner::format_csv;
use crate::verify::verify_ledgers;
use nexbridge_ledger::FleetKeys;
use nexbridge_ledger::adjustment::{self, RequestError, read_adjusted_ledger};
use nexbridge_ledger::bill::BilledEntries;
use nexbridge_ledger::close::{CloseOptions, Closing, Evidence, Status};
use nexbridge_ledger::export::{build_adjustment_rows, build_position_rows};
use nexbridge_settlement::*;
use nexbridge_types::Signed;
use std::ops::Range;

const SITE: u32 = 2;
/// Site 2 has discharged 100 kWh at 0.10 and charged 250 kWh at -0.05, which is 22.50. Exchanged, that is -22.50.
const EXCHANGE_CENTS: i128 = -4_500;

fn request_adjustment(
    books: &Books,
    intervals: Range<Interval>,
    method: AdjustmentMethod,
) -> Result<Approval, RequestError> {
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let reader = books.write_ledger(SITE, Vec::new());
    let signed = adjustment::build_request(
        &reader,
        (&keys, books.get_secret(SITE)),
        intervals,
        method,
        "reversed",
    )?;
    Ok(Approval {
        request: signed.value,
    })
}

/// Adds an idle interval that ends a period. Site 2 starts its statement from `statement`, and records `adjusted`.
fn add_idle_period(books: &mut Books, statement: Statement, adjusted: Amount) {
    books.add_clearing(&Clearing {
        price: Price(900_000),
        metered_kwh: (0..4).map(|site| (site, 0)).collect(),
        is_period_end: true,
        adjusted_statements: [(SITE, (statement, adjusted))].into(),
        ..Clearing::default()
    });
}

fn file_approval(books: &mut Books, approval: &Signed<Approval>) {
    let request = &approval.value.request;
    let statement = Statement {
        approval: Some(Box::new(approval.clone())),
        approvals: ApprovalChain {
            start_id: request.previous_id,
            newest_id: request.compute_id(),
        },
        ..Statement::default()
    };
    add_idle_period(books, statement, request.amount);
}

fn build_exchanged_example(change: fn(&mut AdjustmentRequest)) -> (Books, Signed<Approval>) {
    let mut books = build_example(|_, _| {});
    let mut approval = request_adjustment(&books, 0..2, AdjustmentMethod::Exchange).unwrap();
    change(&mut approval.request);
    let approval = Signed::new(approval, &books.fleet.authority);
    file_approval(&mut books, &approval);
    (books, approval)
}

#[track_caller]
fn assert_only_problem(books: &Books, expected: &str) {
    // A receipt that fails its own checks is also missing for its neighbors.
    let mut problems = verify_ledgers(books).problems;
    problems.retain(|problem| problem.starts_with("site 2,"));
    assert!(
        matches!(&problems[..], [problem] if problem.contains(expected)),
        "{problems:?}"
    );
}

#[test]
fn bills_and_exports_show_an_adjustment_at_the_original_prices() {
    let (books, _) = build_exchanged_example(|_| {});
    assert_eq!(verify_ledgers(&books).problems, [""; 0]);
    let reader = books.write_ledger(SITE, Vec::new());
    let identity = reader.get_identity();
    let read_history = |intervals| {
        read_adjusted_ledger(&reader, &intervals, Interval::MAX)
            .unwrap()
            .history
    };
    let format_bill = |intervals: std::ops::RangeInclusive<Interval>| {
        let (entries, history) = (
            &reader.read_entries(&intervals).unwrap(),
            &read_history(intervals.clone()),
        );
        let billed = BilledEntries {
            identity,
            entries,
            history,
            intervals,
        };
        format!("{}{billed}", billed.build_bill(get_month(), true))
    };
    for (intervals, expected) in [
        (
            0..=1,
            "  Saved                   -230.000 kWh   money 0.90\n",
        ),
        (
            0..=1,
            "  In later bills           300.000 kWh   money -45.00\n",
        ),
        (0..=1, "  Adjusted by 500.000 kWh in receipt 3\n"),
        (
            2..=2,
            "    by adjustments         300.000 kWh   money -45.00\n",
        ),
        (
            2..=2,
            "  Saved                    300.000 kWh   money -45.00\n",
        ),
        (
            2..=2,
            "Adjustment of intervals 0 to 1 at their prices, approved by the treasurer: reversed\n",
        ),
    ] {
        let text = format_bill(intervals);
        assert!(text.contains(expected), "{expected:?} is not in\n{text}");
    }
    assert_eq!(
        format_csv(&build_adjustment_rows(
            identity,
            &read_history(2..=2),
            &(2..=2)
        )),
        "site_id,interval,start_time,cause,sequence,filing_interval,discharged_wh,charged_wh,money_picos\n\
         2,0,2025-01-01T00:00:00Z,approval,3,2,-100000,100000,-20000000000000\n\
         2,1,2025-01-01T01:00:00Z,approval,3,2,250000,-250000,-25000000000000\n"
    );
    let rows = build_position_rows(identity, &read_history(1..=1), &(1..=1));
    let energies_wh = Vec::from_iter(
        rows.iter()
            .map(|row| [row.discharged_wh, row.charged_wh, row.filed_charged_wh]),
    );
    assert_eq!(energies_wh, [[250_000, 0, 250_000]]);
}

#[test]
fn audit_refuses_an_approval_that_is_mispriced_forged_or_repeated() {
    let (books, _) = build_exchanged_example(|request| request.amount.money_picos += 1);
    assert_only_problem(
        &books,
        "is not what the evidence and the headers of its intervals give",
    );

    let mut books = build_example(|_, _| {});
    let approval = request_adjustment(&books, 0..2, AdjustmentMethod::Exchange).unwrap();
    let forged = Signed::new(approval, books.get_secret(SITE));
    file_approval(&mut books, &forged);
    assert_only_problem(&books, "has not signed the approval");

    let (mut books, approval) = build_exchanged_example(|_| {});
    let (reader, keys) = (
        books.write_ledger(SITE, Vec::new()),
        FleetKeys::from_manifest(&books.fleet.manifest),
    );
    let result = adjustment::check_submission(&reader, &keys, &approval, None);
    assert!(
        matches!(result, Err(RequestError::AlreadyFiled)),
        "{result:?}"
    );
    file_approval(&mut books, &approval);
    assert_only_problem(&books, "filed twice or out of order");
}

#[test]
fn request_names_what_is_wrong_with_it() {
    let books = build_example(|_, _| {});
    for (intervals, method, expected) in [
        (
            1..3,
            AdjustmentMethod::Exchange,
            "no saved receipt for interval 2",
        ),
        (
            0..2,
            AdjustmentMethod::Add([1, 0].into()),
            "single interval",
        ),
        (
            0..1,
            AdjustmentMethod::Add([-100_001, 0].into()),
            "would be negative",
        ),
        (
            0..1,
            AdjustmentMethod::Add([7_000_000, 0].into()),
            "exceeds what the rating",
        ),
        (
            0..2,
            AdjustmentMethod::Scale([1_000_000, 30_000_000]),
            "interval 1 would exceed",
        ),
        (
            0..2,
            AdjustmentMethod::Scale([1_000_000; 2]),
            "changes no interval",
        ),
        (
            0..2,
            AdjustmentMethod::IntegratedPower,
            "kept no integrated power",
        ),
    ] {
        let error = request_adjustment(&books, intervals, method)
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn auditor_finds_one_interval_beyond_the_rating_in_a_range_within_it() {
    let mut books = build_example(|_, _| {});
    let reader = books.write_ledger(SITE, Vec::new());
    let history = read_adjusted_ledger(&reader, &(0..=1), 1).unwrap().history;
    let owner = (reader.get_identity().fleet_id, reader.get_identity().site);
    let method = AdjustmentMethod::Scale([1_000_000, 30_000_000]);
    let request = (history.build_request(owner, 0..2, method, "typo".into())).unwrap();
    let approval = Signed::new(Approval { request }, &books.fleet.authority);
    file_approval(&mut books, &approval);
    assert_only_problem(&books, "raises its energy beyond");
}

#[test]
fn second_approval_does_not_replace_one_that_is_not_filed() {
    let books = build_example(|_, _| {});
    let [first, second] = [0..1, 1..2].map(|intervals| {
        let approval = request_adjustment(&books, intervals, AdjustmentMethod::Exchange);
        Signed::new(approval.unwrap(), &books.fleet.authority)
    });
    let reader = books.write_ledger(SITE, Vec::new());
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    adjustment::check_submission(&reader, &keys, &first, Some(&first)).unwrap();
    let result = adjustment::check_submission(&reader, &keys, &second, Some(&first));
    assert!(
        matches!(result, Err(RequestError::OtherApprovalPending(_))),
        "{result:?}"
    );
}

#[test]
fn site_with_a_final_receipt_requests_no_adjustment() {
    let books = build_example(|index, clearing| {
        clearing.final_sites.extend((index == 1).then_some(SITE));
    });
    let result = request_adjustment(&books, 0..2, AdjustmentMethod::Exchange);
    assert!(
        matches!(result, Err(RequestError::Retired(_))),
        "{result:?}"
    );
}

#[test]
fn close_pays_and_lists_only_adjustments_whose_approval_it_has() {
    let (books, approval) = build_exchanged_example(|_| {});
    let (keys, register) = (
        FleetKeys::from_manifest(&books.fleet.manifest),
        books.directory.path().join("register"),
    );
    let close_period = |has_files: bool| -> Closing {
        let mut evidence = Evidence::new(&keys);
        let receipts = Vec::from_iter(
            books
                .entries
                .iter()
                .filter_map(|entries| entries.last()?.to_acknowledged()),
        );
        let mut warnings = evidence.add_approvals(&register);
        warnings.extend(if has_files {
            evidence.add_files(&write_statements(&books, &[0, 1, 2, 3]), get_month())
        } else {
            evidence.add_log_period(&books.headers[2], &receipts, &books.fleet.authority)
        });
        assert_eq!(warnings, [""; 0]);
        close_evidence(
            &books,
            &evidence,
            &CloseOptions {
                period: Some(1),
                ..build_options()
            },
        )
    };
    for has_files in [false, true] {
        assert_eq!(close_period(has_files).lines[2].status, Status::Disputed);
    }
    adjustment::add_to_register(&register, &approval).unwrap();
    for has_files in [false, true] {
        let closing = close_period(has_files);
        assert_eq!(closing.problems, [""; 0]);
        assert_eq!(
            list_cents(&closing, |line| line.position),
            [0, 0, EXCHANGE_CENTS, 0]
        );
        assert_eq!(
            closing.approved_requests,
            std::slice::from_ref(&approval.value.request)
        );
    }
}

fn build_evidence(
    weight: u32,
    integrated_wh: i32,
    correction: Correction,
) -> Vec<nexbridge_settlement::Evidence> {
    let mut evidence = nexbridge_settlement::Evidence::default();
    evidence.registers[0] = RegisterEvidence {
        weight,
        integrated_wh,
        correction,
        value_wh: 0,
    };
    vec![evidence]
}

/// The discharge register of site 2 is in an outage in both intervals of the example, and then returns with `energy_wh` more.
fn build_returned_example(value_picos: i128, energy_wh: i64) -> Books {
    let mut books = build_example(|index, clearing| {
        let evidence = build_evidence([1, 2][index], 90_000, Correction::default());
        let statement = Statement {
            evidence,
            ..Statement::default()
        };
        clearing
            .adjusted_statements
            .insert(SITE, (statement, Amount::ZERO));
    });
    let statement = Statement {
        evidence: build_evidence(0, 0, Correction::new(energy_wh, true)),
        outages: [
            Outage {
                first_interval: 0,
                weight: 3,
                value_picos,
            },
            Outage::default(),
        ],
        ..Statement::default()
    };
    let amount = Amount {
        energy_mwh: energy_wh * 1_000,
        money_picos: value_picos * i128::from(energy_wh) / 3,
    };
    add_idle_period(&mut books, statement, amount);
    books
}

#[test]
fn audit_prices_the_return_of_a_register_by_the_original_headers() {
    // A watt-hour of discharge was worth 0.12 and then -0.03 per kWh.
    let value_picos = 120_000_000 - 2 * 30_000_000;
    let books = build_returned_example(value_picos, 1_000);
    assert_eq!(verify_ledgers(&books).problems, [""; 0]);
    let reader = books.write_ledger(SITE, Vec::new());
    let history = read_adjusted_ledger(&reader, &(2..=2), 2).unwrap().history;
    let rows = build_adjustment_rows(reader.get_identity(), &history, &(2..=2));
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| row.discharged_wh)),
        [333, 667]
    );
    assert_eq!(
        rows.iter().map(|row| row.money_picos).sum::<i128>(),
        20_000_000_000
    );

    assert_only_problem(
        &build_returned_example(3 * 920_000_000, 1_000),
        "is not what the evidence",
    );
    assert_only_problem(
        &build_returned_example(value_picos, 10_000_000),
        "exceeds what the site's rating allows",
    );
}

#[test]
fn interval_that_awaits_a_register_takes_no_request() {
    let books = build_example(|index, clearing| {
        let statement = Statement {
            evidence: build_evidence(1, 0, Correction::default()),
            ..Statement::default()
        };
        (clearing.adjusted_statements)
            .extend((index == 1).then_some((SITE, (statement, Amount::ZERO))));
    });
    let result = request_adjustment(&books, 1..2, AdjustmentMethod::Add([100, 0].into()));
    assert!(
        matches!(result, Err(RequestError::Awaited(1))),
        "{result:?}"
    );
}

#[test]
fn bill_shows_a_register_that_disagrees_with_the_power_readings() {
    for (integrated_wh, is_expected) in [(70_000, true), (99_000, false)] {
        let books = build_example(|index, clearing| {
            let evidence = build_evidence(0, integrated_wh, Correction::default());
            let statement = Statement {
                evidence,
                ..Statement::default()
            };
            clearing
                .adjusted_statements
                .extend((index == 0).then_some((SITE, (statement, Amount::ZERO))));
        });
        let (reader, intervals) = (books.write_ledger(SITE, Vec::new()), 0..=1);
        let history = &read_adjusted_ledger(&reader, &intervals, 1)
            .unwrap()
            .history;
        let (identity, entries) = (
            reader.get_identity(),
            &reader.read_entries(&intervals).unwrap(),
        );
        let bill = BilledEntries {
            identity,
            entries,
            history,
            intervals,
        }
        .build_bill(get_month(), true);
        assert_eq!(
            bill.to_string().contains("CHECK THE METER"),
            is_expected,
            "{bill}"
        );
    }
}
