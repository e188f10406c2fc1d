//! The SQLite store against the reference store, and its refusals.

use crate::books::{Books, Clearing, build_example};
use nexbridge_ledger::{
    ErrorKind, LEDGER_FILE_NAME, LedgerReader, LedgerWriter, Owner, back_up_ledger, restore_ledger,
};
use nexbridge_settlement::store::{MemoryStore, ReplicaSlot, StoreRequest};
use nexbridge_settlement::{Price, Reading, Registers, Sample};
use nexbridge_types::NodeId;
use nexbridge_types::keys::SignerKey;
use rand::{Rng, SeedableRng};
use std::os::unix::fs::PermissionsExt;

pub fn build_reading(interval: u32, discharged_wh: i64) -> Reading {
    Reading {
        interval,
        start: Sample::default(),
        end: Sample::default(),
        is_estimated: false,
        integrated: Registers::default(),
        corrections: Default::default(),
        metered: Registers {
            discharged_wh,
            charged_wh: 0,
        },
    }
}

#[test]
fn sqlite_store_answers_like_the_reference_store() {
    const INTERVAL_COUNT: u32 = 12;
    let mut books = Books::new(&[1000; 3]);
    for _ in 0..INTERVAL_COUNT {
        books.add_clearing(&Clearing {
            metered_kwh: [(0, 1)].into(),
            ..Clearing::default()
        });
    }
    for seed in 0..20 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let directory = books.directory.path().join(format!("seed-{seed}"));
        let mut writer = books.open_writer(0, &directory);
        let mut reference = MemoryStore::default();
        for _ in 0..20 {
            let mut entry = books.entries[0][rng.random_range(0..=INTERVAL_COUNT) as usize].clone();
            // A site's pending entry always follows its saved ones.
            let last_saved = reference.read_state().last_saved;
            if Some(entry.get_sequence()) > last_saved.map(|saved| saved.get_sequence()) {
                entry.acknowledgement.take_if(|_| rng.random());
            }
            let request = StoreRequest {
                log_replicas: Vec::new(),
                readings: vec![build_reading(
                    rng.random_range(0..=INTERVAL_COUNT),
                    rng.random(),
                )],
                entries: vec![entry],
                undated_sample: rng.random_bool(0.3).then(|| Sample {
                    charge_step: rng.random(),
                    ..Sample::default()
                }),
                replicas: [(
                    (NodeId(1), ReplicaSlot::Reading(rng.random_range(0..4))),
                    rng.random_bool(0.7).then(|| vec![rng.random()]),
                )]
                .into(),
                has_newest_receipt: rng.random(),
                has_lost_readings: rng.random_bool(0.5).then(|| rng.random()),
                read_sequence: Some(rng.random_range(0..=INTERVAL_COUNT)),
            };
            let response = writer.execute_request(&request).unwrap();
            let expected = reference.execute_request(request);
            assert_eq!(
                format!("{response:?}"),
                format!("{expected:?}"),
                "seed {seed}"
            );
            let (_, state) = LedgerWriter::open(&directory, books.get_owner(0), Price(0)).unwrap();
            let expected = reference.read_state();
            assert_eq!(state.gaps, expected.gaps, "seed {seed}");
            assert_eq!(format!("{state:?}"), format!("{expected:?}"), "seed {seed}");
        }
    }
}

#[test]
fn ledger_is_private_and_refused_by_another_site() {
    let books = build_example(|_, _| {});
    books.write_ledger(0, Vec::new());
    let path = books.get_data_path(0);
    let metadata = path.join(LEDGER_FILE_NAME).metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let result = LedgerWriter::open(&path, books.get_owner(1), Price(0));
    assert!(matches!(result, Err(ErrorKind::ForeignIdentity(_))));
}

#[test]
fn restore_keeps_the_replaced_ledger_and_refuses_that_of_another_site() {
    let mut books = build_example(|_, _| {});
    let (data, backup) = (
        books.get_data_path(0),
        books.directory.path().join("backup"),
    );
    books.write_ledger(0, Vec::new());
    back_up_ledger(&data, &backup).unwrap();
    books.add_clearing(&Clearing {
        metered_kwh: [(0, 1)].into(),
        ..Clearing::default()
    });
    books.write_ledger(0, Vec::new());
    books.write_ledger(1, Vec::new());
    let error = restore_ledger(&backup, &books.get_data_path(1)).unwrap_err();
    assert!(matches!(error.kind, ErrorKind::ForeignBackup(_)), "{error}");
    restore_ledger(&backup, &data).unwrap();
    for (name, expected) in [(LEDGER_FILE_NAME, 1), ("replaced-1.sqlite", 2)] {
        let reader = LedgerReader::open(&data.join(name)).unwrap();
        assert_eq!(
            reader.find_saved_interval().unwrap(),
            Some(expected),
            "{name}"
        );
    }
}

#[test]
fn gap_is_reported_only_for_the_intervals_that_it_covers() {
    let mut books = build_example(|_, _| {});
    books.add_clearing(&Clearing {
        metered_kwh: [(0, 1)].into(),
        ..Clearing::default()
    });
    books.entries[0].remove(2);
    let reader = books.write_ledger(0, Vec::new());
    let has_gaps = [0, 1, 2].map(|interval| reader.has_gap(&(interval..=interval)).unwrap());
    assert_eq!(has_gaps, [false, true, false]);
}

#[test]
fn restored_ledger_is_incomplete_until_it_has_the_newest_receipt() {
    let books = build_example(|_, _| {});
    let (data, backup) = (
        books.get_data_path(0),
        books.directory.path().join("backup"),
    );
    books.write_ledger(0, Vec::new());
    let list_gaps = || {
        let reader = LedgerReader::open(&data).unwrap();
        [0..=1, 0..=2].map(|intervals| reader.has_gap(&intervals).unwrap())
    };
    back_up_ledger(&data, &backup).unwrap();
    assert_eq!(list_gaps(), [false, false]);
    restore_ledger(&backup, &data).unwrap();
    assert_eq!(list_gaps(), [false, true]);
    let (mut writer, state) = LedgerWriter::open(&data, books.get_owner(0), Price(0)).unwrap();
    let request = StoreRequest {
        has_newest_receipt: state.is_restored,
        ..StoreRequest::default()
    };
    writer.execute_request(&request).unwrap();
    assert_eq!(list_gaps(), [false, false]);
}

#[test]
fn ledger_of_release_0_2_0_is_whole_before_and_after_the_first_write() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = include_bytes!("../../../../tests/fixtures/release-0.2.0-ledger.sqlite");
    std::fs::write(directory.path().join(LEDGER_FILE_NAME), fixture).unwrap();
    for _ in 0..2 {
        let reader = LedgerReader::open(directory.path()).unwrap();
        reader.check_entries().unwrap();
        let entries = reader.read_entries(&(0..=9)).unwrap();
        let statements = Vec::from_iter(
            entries
                .iter()
                .map(|opened| opened.entry.verify_contents().unwrap()),
        );
        let metered = statements.iter().flat_map(|statement| &statement.metered);
        let discharged_wh = Vec::from_iter(metered.map(|registers| registers.discharged_wh));
        assert_eq!(discharged_wh, [0, 1_882, 2_658, 2_822]);
        let owner = Owner {
            identity: reader.get_identity(),
            signing_key: SignerKey([1; 32]),
        };
        drop(reader);
        let (mut writer, state) = LedgerWriter::open(directory.path(), owner, Price(0)).unwrap();
        let starts = state
            .readings
            .iter()
            .map(|reading| (reading.interval, reading.start));
        assert_eq!(Vec::from_iter(starts), [(4, statements[4].last_sample)]);
        writer.execute_request(&StoreRequest::default()).unwrap();
    }
}
