//! Random sequences of closes with `--previous`, in which site 0 files receipts and statements late.

use crate::books::{Books, Clearing};
use crate::close::{build_options, list_cents, write_statements};
use crate::completeness::close_with_gateways;
use crate::previous::add_previous;
use nexbridge_ledger::Cents;
use nexbridge_ledger::close::{CloseOptions, Closing};
use nexbridge_settlement::{Certified, Entry, Header, Price};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};
use std::cell::RefCell;
use std::fs;
use std::path::PathBuf;

const PERIOD_INTERVAL_COUNT: usize = 3;
const INTERVAL_COUNT: usize = 2 * PERIOD_INTERVAL_COUNT;

#[derive(Clone, Copy, Debug)]
struct Step {
    period_count: usize,
    /// The intervals for which the gateways have a receipt of site 0.
    filed_count: usize,
    /// The intervals in its file, or zero without a file.
    stated_count: usize,
    is_forced: bool,
}

struct Fixture {
    books: Books,
    headers: Vec<Certified<Header>>,
    entries: Vec<Entry>,
    /// By `stated_count`.
    paths: Vec<Vec<PathBuf>>,
}

impl Fixture {
    /// Every share is a whole number of cents.
    fn new() -> Self {
        let mut books = Books::new(&[1000, 1000, 2000, 4000]);
        let mut paths = vec![Vec::new()];
        for index in 0..INTERVAL_COUNT {
            let factor = 1 << index;
            books.add_clearing(&Clearing {
                price: Price(100_000),
                estimated_kwh: 16 * factor,
                metered_kwh: (0..).zip([8, 0, 2, 14].map(|kwh| kwh * factor)).collect(),
                is_period_end: (index + 1) % PERIOD_INTERVAL_COUNT == 0,
                ..Clearing::default()
            });
            let path = write_statements(&books, &[0]).remove(0);
            let unique_path = path.with_extension(index.to_string());
            fs::rename(path, &unique_path).unwrap();
            paths.push(vec![unique_path]);
        }
        Self {
            headers: books.headers.clone(),
            entries: books.entries[0].clone(),
            books,
            paths,
        }
    }

    fn run_close(&mut self, step: Step, previous: Option<&Closing>) -> Closing {
        self.books.headers = self.headers[..step.period_count * PERIOD_INTERVAL_COUNT].to_vec();
        self.books.entries[0] = self.entries[..=step.filed_count].to_vec();
        let mut options = CloseOptions {
            is_forced: step.is_forced,
            operator_payment: Cents(8000),
            ..build_options()
        };
        if let Some(previous) = previous {
            options = add_previous(&self.books, previous, options);
        }
        close_with_gateways(&self.books, &self.paths[step.stated_count], 0, &options)
    }

    fn compute_amounts(&mut self, step: Step) -> Vec<i128> {
        list_cents(&self.run_close(step, None), |line| line.amount)
    }
}

/// The gateways' evidence only grows, and the last close has all of it. Any file may be passed or omitted.
fn build_sequence_strategy() -> impl Strategy<Value = Vec<Step>> {
    let counts = (0..=2usize, 0..=INTERVAL_COUNT, any::<bool>());
    let step = (prop::bool::weighted(0.3), counts, prop::bool::weighted(0.7));
    prop::collection::vec(step, 2..6).prop_map(|draws| {
        let (mut period_count, mut filed_count) = (1, 0);
        let mut steps = Vec::new();
        for (has_second_period, (added_count, stated_count, has_file), is_forced) in draws {
            period_count = period_count.max(1 + usize::from(has_second_period));
            let interval_count = period_count * PERIOD_INTERVAL_COUNT;
            filed_count = interval_count.min(filed_count + added_count);
            steps.push(Step {
                period_count,
                filed_count,
                stated_count: stated_count.min(interval_count) * usize::from(has_file),
                is_forced,
            });
        }
        steps.push(Step {
            period_count: 2,
            filed_count: INTERVAL_COUNT,
            stated_count: 0,
            is_forced: false,
        });
        steps
    })
}

fn check_sequence(fixture: &mut Fixture, steps: &[Step]) -> Result<(), TestCaseError> {
    let (mut previous, mut paid_cents) = (None, [0; 4]);
    // The `stated_count` of the newest file that was passed, and of the newest that must have been paid.
    let (mut passed_count, mut paid_count) = (0, 0);
    for (index, &step) in steps.iter().enumerate() {
        let closing = fixture.run_close(step, previous.as_ref());
        passed_count = passed_count.max(step.stated_count);
        let is_ignored = closing.problems.concat().contains("--final is ignored");
        let ended_count = step.filed_count - step.filed_count % PERIOD_INTERVAL_COUNT;
        let has_best_evidence = step.stated_count.max(ended_count) >= passed_count;
        prop_assert!(!(is_ignored && has_best_evidence), "step {index}");
        if index == 0 || (step.is_forced && !is_ignored) {
            paid_count = paid_count.max(step.stated_count);
        }
        if step.is_forced && !is_ignored {
            let amounts = list_cents(&closing, |line| line.amount);
            let expected = Vec::from_iter((paid_count..=passed_count).map(|stated_count| {
                fixture.compute_amounts(Step {
                    stated_count,
                    ..step
                })
            }));
            prop_assert!(
                expected.contains(&amounts),
                "step {index}: {amounts:?} is none of {expected:?}"
            );
        }
        for (paid, line) in paid_cents.iter_mut().zip(&closing.lines) {
            *paid += line.due.0;
        }
        previous = Some(closing);
    }
    let expected = fixture.compute_amounts(steps[steps.len() - 1]);
    prop_assert_eq!(&paid_cents[..], expected);
    Ok(())
}

#[test]
fn forced_close_bills_by_the_best_paid_evidence_or_asks_for_it() {
    let fixture = RefCell::new(Fixture::new());
    let mut runner = TestRunner::new(Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    });
    let result = runner.run(&build_sequence_strategy(), |steps| {
        check_sequence(&mut fixture.borrow_mut(), &steps)
    });
    result.unwrap();
}
