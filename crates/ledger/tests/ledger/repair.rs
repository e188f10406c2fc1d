//! Damage to a ledger is found, and costs no intact row.

use crate::books::{Books, Clearing};
use crate::store::build_reading;
use nexbridge_ledger::{ErrorKind, LEDGER_FILE_NAME, LedgerReader, LedgerWriter, repair_ledger};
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
