//! The close after a rebuild of the gateways' log, which then has only what the sites have returned.

use crate::books::{Books, Clearing, build_example};
use crate::close::{EXACT_CENTS, build_options, close_files, close_log, write_statements};
use crate::completeness::{
    assert_final, assert_incomplete, build_forced_options, close_with_gateways,
};
use nexbridge_ledger::close::Status;
use nexbridge_settlement::{ChainStart, Schedule};
use nexbridge_types::NodeId;
use nexbridge_types::manifest::{RevisionKind, RevisionRecord, WeightChange};

fn rebuild_log(books: &mut Books, interval: u32) {
    let manifest = &mut books.fleet.manifest;
    manifest.parameters.revision += 1;
    manifest.parameters.log_generation = 1;
    manifest.revisions.push(RevisionRecord {
        revision: manifest.parameters.revision,
        time: Schedule::new(&manifest.parameters).get_start_time(interval),
        kind: RevisionKind::LogRebuild,
    });
}

#[test]
fn receipts_that_begin_anew_after_a_rebuild_are_not_final() {
    for (first_interval, sample_interval, filing_interval, is_lost) in [
        (0, 3, 4, true),
        (0, 1, 3, true),
        (0, 1, 2, false),
        (0, 0, 4, false),
        (2, 4, 4, true),
        (3, 4, 4, false),
    ] {
        let chain_start = ChainStart {
            sample_interval,
            filing_interval,
            first_interval,
            follows_rebuild: true,
        };
        let mut books =
            build_example(|_, clearing| clearing.chain_starts = [(2, chain_start)].into());
        rebuild_log(&mut books, 3);
        let (paths, mut options) = (write_statements(&books, &[0, 1, 2, 3]), build_options());
        if is_lost {
            for closing in [
                close_log(&books, &options),
                close_files(&books, &paths, &options),
            ] {
                assert_incomplete(&closing, "site 2 has begun its receipts anew");
            }
            options.accepted_sites.insert(NodeId(2));
        }
        assert_final(&close_log(&books, &options), &EXACT_CENTS);
    }
}

#[test]
fn forced_close_bills_no_share_for_receipts_that_a_rebuilt_log_may_lack() {
    for (rebuild_interval, kept_count, is_accepted, expected_status) in [
        (3, 0, false, Status::Provisional),
        (1, 2, false, Status::Provisional),
        (0, 2, false, Status::Final),
        (3, 0, true, Status::Final),
    ] {
        let mut books = build_example(|_, _| {});
        books.entries[2].truncate(kept_count);
        rebuild_log(&mut books, rebuild_interval);
        let mut options = build_forced_options();
        options
            .accepted_sites
            .extend(is_accepted.then_some(NodeId(2)));
        let closing = close_with_gateways(&books, &[], 0, &options);
        assert_eq!(
            closing.lines[0].status, expected_status,
            "{:?}",
            closing.problems
        );
    }
}

#[test]
fn joiner_whose_opening_receipt_precedes_the_rebuild_is_final() {
    for (first_interval, is_lost) in [(1, false), (0, true)] {
        let chain_start = ChainStart {
            sample_interval: 1,
            filing_interval: 3,
            first_interval,
            follows_rebuild: true,
        };
        let mut books = Books::new(&[1000; 3]);
        let manifest = &mut books.fleet.manifest;
        manifest.parameters.total_capacity.0 -= manifest.members[2].nameplate.capacity.0;
        manifest.members[2].weight_changes.push(WeightChange {
            revision: 2,
            previous_weight_kwh: 0,
        });
        for interval in 0..2 {
            books.add_clearing(&Clearing {
                metered_kwh: (0..3).map(|site| (site, 0)).collect(),
                is_period_end: interval == 1,
                chain_starts: [(2, chain_start)].into(),
                ..Clearing::default()
            });
        }
        books.fleet.manifest.parameters.revision = 2;
        rebuild_log(&mut books, 2);
        let closing = close_log(&books, &build_options());
        if is_lost {
            assert_incomplete(&closing, "site 2 has begun its receipts anew");
        } else {
            assert_final(&closing, &[0; 3]);
        }
    }
}

#[test]
fn continuation_in_a_later_period_hides_no_lost_receipts_in_a_file() {
    let mut books = Books::new(&[1000; 3]);
    for (interval, first_interval, filing_interval) in [(0, 0, 2), (1, 0, 2), (2, 2, 3)] {
        let chain_start = ChainStart {
            sample_interval: filing_interval,
            filing_interval,
            first_interval,
            follows_rebuild: true,
        };
        books.add_clearing(&Clearing {
            metered_kwh: (0..3).map(|site| (site, 0)).collect(),
            is_period_end: interval > 0,
            chain_starts: [(2, chain_start)].into(),
            ..Clearing::default()
        });
    }
    rebuild_log(&mut books, 1);
    let (paths, mut options) = (write_statements(&books, &[0, 1, 2]), build_options());
    options.period = Some(0);
    let closing = close_files(&books, &paths, &options);
    assert_incomplete(&closing, "site 2 has begun its receipts anew");
    options.period = Some(1);
    assert_final(&close_files(&books, &paths, &options), &[0; 3]);
}
