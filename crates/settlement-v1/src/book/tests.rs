use super::*;
use crate::{Identity, Outcome, Schedule, Totals};
use borsh::BorshDeserialize;
use nexbridge_types::SecretKey;

fn build_book() -> Book {
    let identity = Identity {
        fleet_id: [0; 16],
        site: 0,
        schedule: Schedule {
            origin_ms: 0,
            interval_ms: 30_000,
        },
    };
    Book::new(
        Summary::new(identity),
        &SiteKeys::new(&SecretKey::from_bytes([1; 32])),
        None,
    )
}

fn build_statement(interval: Interval, discrepancy_wh: i64, is_corrected: bool) -> Statement {
    Statement {
        interval,
        totals: Totals {
            metered_wh: discrepancy_wh,
            ..Totals::default()
        },
        outcome: Outcome {
            is_corrected,
            ..Outcome::default()
        },
        ..Statement::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }
}

#[test]
fn corrected_discrepancy_is_that_of_the_newest_correction_after_a_late_restore() {
    // The site's own statement has the cumulative total, because the ledger was empty.
    for (is_corrected, expected_wh) in [(false, 10 + 20), (true, 150)] {
        let mut book = build_book();
        book.write_own_statement(&build_statement(3, 150, is_corrected));
        for (interval, discrepancy_wh, is_corrected) in
            [(0, 10, true), (1, 20, true), (2, 40, false)]
        {
            book.restore_statement(&build_statement(interval, discrepancy_wh, is_corrected));
        }
        assert_eq!(book.summary.corrected_discrepancy_wh, expected_wh);
    }
}
