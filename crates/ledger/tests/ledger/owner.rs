//! An owner's bill, exports and signed statement.

use crate::books::{Books, MONTH, build_example};
use nexbridge_ledger::bill::BilledEntries;
use nexbridge_ledger::export::{self, Format, write_rows};
use nexbridge_ledger::member_statement::{SignError, sign_month};
use nexbridge_ledger::supplement::UnfiledDetail;
use nexbridge_ledger::{LEDGER_FILE_NAME, LedgerReader, Selection};
use std::fs;

pub fn format_csv(rows: &[impl serde::Serialize]) -> String {
    let mut bytes = Vec::new();
    write_rows(rows, Format::Csv, &mut bytes).unwrap();
    String::from_utf8(bytes).unwrap()
}

fn build_example_with_pending_end() -> Books {
    let mut books = build_example(|_, _| {});
    books.entries[2][2].acknowledgement = None;
    books
}

#[test]
fn bill_lists_each_interval_and_its_totals() {
    let reader = build_example_with_pending_end().write_ledger(2, Vec::new());
    let billed = BilledEntries {
        identity: reader.get_identity(),
        entries: &reader.read_entries(&(0..=9)).unwrap(),
        history: &Default::default(),
        intervals: 0..=9,
    };
    let bill = billed.build_bill(Selection::parse_month(MONTH).unwrap(), true);
    let expected = "\
Site 2, 2025-01 (intervals: 2)
From 2025-01-01T00:00:00Z to 2025-01-01T02:00:00Z.
Positive amounts are due to this site.
  Metered                 -150.000 kWh
  Fair share                80.000 kWh
  Position                -230.000 kWh   money -0.50
  Throughput               350.000 kWh
  Fair throughput          280.000 kWh
  Excess throughput         70.000 kWh   money 1.40
  Saved                    -80.000 kWh   money -9.60
  Pending                 -150.000 kWh   money 10.50
                      Yours kWh     Fair kWh   Excess kWh        Price       Amount
Interval 0, from 2025-01-01T00:00:00Z, weight 2000 kWh
  Net discharge         100.000      180.000      -80.000         0.10      -8.0000
  Throughput            100.000      180.000      -80.000         0.02      -1.6000
  Saved in receipt 1, with sites 1, 3 and the pool
Interval 1, from 2025-01-01T01:00:00Z, weight 2000 kWh
  Net discharge        -250.000     -100.000     -150.000        -0.05       7.5000
  Throughput            250.000      100.000      150.000         0.02       3.0000
  Pending in receipt 2, with sites 1, 3 and the pool
Total                                                                        0.9000
";
    assert_eq!(format!("{bill}{billed}"), expected);
}

#[test]
fn exports_separate_saved_from_pending_amounts() {
    let reader = build_example_with_pending_end().write_ledger(2, Vec::new());
    let (identity, entries) = (
        reader.get_identity(),
        reader.read_entries(&(0..=9)).unwrap(),
    );
    assert_eq!(
        format_csv(&export::build_month_rows(
            identity,
            export::list_saved_amounts(&entries)
        )),
        "site_id,month,record_count,energy_wh,amount_nanos\n2,2025-01,4,-80000,-9600000000\n"
    );
    assert_eq!(
        format_csv(&export::build_interval_rows(identity, &entries, &(0..=9))),
        "site_id,interval,start_time,metered_wh,fair_share_wh,saved_wh,pending_wh,carried_wh\n\
         2,0,2025-01-01T00:00:00Z,100000,180000,-80000,0,0\n\
         2,1,2025-01-01T01:00:00Z,-250000,-100000,0,-150000,0\n"
    );
}

#[test]
fn sign_refuses_a_wrong_key() {
    let books = build_example(|_, _| {});
    let reader = books.write_ledger(0, Vec::new());
    let result = sign_month(
        &reader,
        Selection::parse_month(MONTH).unwrap(),
        books.get_secret(1),
        UnfiledDetail::Total,
    );
    assert!(matches!(result, Err(SignError::WrongKey(_))));
}

#[test]
fn sign_refuses_a_flipped_bit_in_any_receipt() {
    let books = build_example(|_, _| {});
    let path = books.directory.path().join(LEDGER_FILE_NAME);
    books.write_ledger(0, Vec::new());
    nexbridge_ledger::back_up_ledger(&books.get_data_path(0), &path).unwrap();
    let intact = fs::read(&path).unwrap();
    let sign_file = || {
        let month = Selection::parse_month(MONTH).unwrap();
        sign_month(
            &LedgerReader::open(&path)?,
            month,
            books.get_secret(0),
            UnfiledDetail::Total,
        )
        .map(drop)
    };
    sign_file().unwrap();
    for entry in &books.entries[0] {
        let stored = nexbridge_settlement::encode(entry);
        let start = intact
            .windows(stored.len())
            .position(|bytes| bytes == stored);
        for offset in (0..stored.len()).step_by(17) {
            let mut damaged = intact.clone();
            damaged[start.unwrap() + offset] ^= 1 << (offset % 8);
            fs::write(&path, damaged).unwrap();
            let error = sign_file().unwrap_err().to_string();
            assert!(
                error.contains("the ledger is corrupt"),
                "offset {offset}: {error}"
            );
        }
    }
}
