//! Damage to a ledger is found, and costs no intact row.

use crate::books::{Books, Clearing, build_example};
use crate::store::build_reading;
use nexbridge_ledger::{ErrorKind, LEDGER_FILE_NAME, LedgerReader, LedgerWriter, repair_ledger};
use nexbridge_settlement::store::StoreRequest;
use nexbridge_settlement::{Price, Sequence, encode};
use std::fs;

const PAGE_LENGTH: usize = 4_096;
const DAMAGED_SEQUENCE: Sequence = 20;

/// `damage_file` gets the file and the offset of one entry. Returns the sequences that the repair omits.
fn list_lost_sequences(damage_file: impl FnOnce(&mut Vec<u8>, usize)) -> Vec<Sequence> {
    let mut books = Books::new(&[1000; 3]);
    for _ in 0..40 {
        books.add_clearing(&Clearing {
            metered_kwh: [(0, 1)].into(),
            ..Clearing::default()
        });
    }
    let readings = vec![build_reading(40, 7)];
    drop(books.write_ledger(0, readings.clone()));
    let (directory, owner) = (books.get_data_path(0), books.get_owner(0));
    let path = directory.join(LEDGER_FILE_NAME);
    let check_entries = || LedgerReader::open(&path)?.check_entries();
    check_entries().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let stored = encode(&books.entries[0][DAMAGED_SEQUENCE as usize]);
    let offset = (bytes.windows(stored.len())).position(|window| window == stored);
    damage_file(&mut bytes, offset.unwrap());
    fs::write(&path, bytes).unwrap();
    let error = check_entries().unwrap_err();
    assert!(matches!(error.kind, ErrorKind::Corrupt(_)), "{error}");

    assert!(repair_ledger(&directory, owner).unwrap().exists());
    check_entries().unwrap();
    let (_, state) = LedgerWriter::open(&directory, owner, Price(0)).unwrap();
    assert_eq!(state.readings, readings);
    let kept = LedgerReader::open(&path)
        .unwrap()
        .read_entries(&(0..=40))
        .unwrap();
    let lost =
        (books.entries[0].iter()).filter(|entry| kept.iter().all(|kept| kept.entry != **entry));
    let lost = Vec::from_iter(lost.map(|entry| entry.get_sequence()));
    let newer = state.last_saved.unwrap().get_sequence() + 1..41;
    let gaps = state.gaps.into_iter().rev().flat_map(|gap| gap.sequences);
    assert_eq!(Vec::from_iter(gaps.chain(newer)), lost);
    lost
}

#[test]
fn flipped_bit_is_corrected() {
    assert!(list_lost_sequences(|bytes, offset| bytes[offset + 40] ^= 4).is_empty());
}

#[test]
fn overwritten_row_becomes_a_gap() {
    let lost = list_lost_sequences(|bytes, offset| bytes[offset..][..100].fill(7));
    assert_eq!(lost, [DAMAGED_SEQUENCE]);
}

#[test]
fn zeroed_page_or_truncation_costs_only_the_rows_of_that_page() {
    let lost = list_lost_sequences(|bytes, offset| {
        bytes[offset / PAGE_LENGTH * PAGE_LENGTH..][..PAGE_LENGTH].fill(0)
    });
    assert!(
        lost.contains(&DAMAGED_SEQUENCE) && lost.len() <= 5,
        "{lost:?}"
    );
    let lost = list_lost_sequences(|bytes, _| bytes.truncate(bytes.len() - PAGE_LENGTH));
    assert!(lost.contains(&40) && lost.len() <= 5, "{lost:?}");
}

pub fn find_root_offset(path: &std::path::Path, name: &str) -> usize {
    let query = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let connection = rusqlite::Connection::open(path).unwrap();
    let page_number: u32 = connection
        .query_row(query, [name], |row| row.get(0))
        .unwrap();
    (page_number as usize - 1) * PAGE_LENGTH
}

#[test]
fn flipped_bit_in_the_header_or_the_schema_never_suspends_the_ledger() {
    let books = build_example(|_, _| {});
    drop(books.write_ledger(0, Vec::new()));
    let bytes = fs::read(books.get_data_path(0).join(LEDGER_FILE_NAME)).unwrap();
    let owner = books.get_owner(0);
    let request = StoreRequest {
        readings: vec![build_reading(2, 7)],
        entries: books.entries[0].clone(),
        ..StoreRequest::default()
    };
    let schema_offsets = (PAGE_LENGTH - 1_200..PAGE_LENGTH).step_by(7);
    let mut failures = Vec::new();
    for offset in (16..108).chain(schema_offsets) {
        let directory = tempfile::tempdir().unwrap();
        let mut damaged = bytes.clone();
        damaged[offset] ^= 4;
        fs::write(directory.path().join(LEDGER_FILE_NAME), damaged).unwrap();
        let write_request = || {
            LedgerWriter::open(directory.path(), owner, Price(0))?
                .0
                .execute_request(&request)
        };
        let result = match write_request() {
            Err(ErrorKind::Corrupt(_)) => {
                repair_ledger(directory.path(), owner).and_then(|_| write_request())
            }
            result => result,
        };
        failures.extend(
            result
                .err()
                .map(|error| format!("offset {offset}: {error}")),
        );
    }
    assert_eq!(failures, [""; 0]);
}

#[test]
fn flipped_bit_in_the_index_is_found_before_a_statement() {
    let books = build_example(|_, _| {});
    drop(books.write_ledger(0, Vec::new()));
    let path = books.get_data_path(0).join(LEDGER_FILE_NAME);
    let check_tables = || LedgerReader::open(&path)?.check_receipt_tables();
    check_tables().unwrap();
    let offset = find_root_offset(&path, "saved_by_interval");
    let mut bytes = fs::read(&path).unwrap();
    // The third cell has the lowest offset, and ends with its sequence number.
    let cell_offset = u16::from_be_bytes([bytes[offset + 12], bytes[offset + 13]]);
    bytes[offset + usize::from(cell_offset) + 4] ^= 2;
    fs::write(&path, bytes).unwrap();
    assert!(matches!(
        check_tables().unwrap_err().kind,
        ErrorKind::Corrupt(_)
    ));
}
