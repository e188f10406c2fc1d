//! Fills the gaps of one gateway's power or scores from the exports of the others.

use anyhow::{Result, ensure};
use csv::StringRecord;
use nexbridge_api::HistoryTable;
use std::io::{Read, Write};

/// Gateways without an outage differ by up to this many measured seconds in an hour.
pub(super) const MAX_JITTER_S: i64 = 5;

/// Whether `other` measures its second or hour more completely than `row`.
fn is_more_complete(table: HistoryTable, other: &StringRecord, row: &StringRecord) -> bool {
    let parse_column = |row: &StringRecord, index| row.get(index)?.parse::<i64>().ok();
    if table == HistoryTable::Power {
        let compute_rank = |row| match [1, 2, 8].map(|index| parse_column(row, index)) {
            [_, Some(_delivered_w), _] => 3,
            [Some(commanded_w), ..] if commanded_w != 0 => 2,
            [.., is_command_known] => is_command_known.unwrap_or(0),
        };
        return compute_rank(other) > compute_rank(row);
    }
    let compute_measured_s = |row| Some(parse_column(row, 4)? - parse_column(row, 5)?);
    compute_measured_s(other) > compute_measured_s(row).map(|time_s| time_s + MAX_JITTER_S)
}

/// Writes one row for each time of `exports`, from the first export unless a later one is more complete.
pub(super) fn merge_exports(
    table: HistoryTable,
    exports: Vec<impl Read>,
    output: impl Write,
) -> Result<()> {
    let mut readers = Vec::from_iter(exports.into_iter().map(csv::Reader::from_reader));
    let mut writer = csv::Writer::from_writer(output);
    let header = readers[0].headers()?;
    ensure!(!header.is_empty(), "the first export has no header");
    writer.write_record(header)?;
    let read_row = |reader: &mut csv::Reader<_>| reader.records().next().transpose();
    let mut rows: Vec<_> = readers.iter_mut().map(read_row).collect::<Result<_, _>>()?;
    while let Some(mut best) = rows.iter().flatten().min_by_key(|row| &row[0]).cloned() {
        for (slot, reader) in rows.iter_mut().zip(&mut readers) {
            if let Some(row) = slot.take_if(|row| row[0] == best[0]) {
                *slot = read_row(reader)?;
                if is_more_complete(table, &row, &best) {
                    best = row;
                }
            }
        }
        writer.write_record(&best)?;
    }
    Ok(writer.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_gateways_fill_only_what_the_first_has_not_measured() {
        for (table, exports, expected) in [
            (
                HistoryTable::Power,
                ["t,c,d\n1,9,8\n2,9,\n4,9,\n", "t,c,d\n1,9,7\n2,9,6\n3,9,5\n"],
                "t,c,d\n1,9,8\n2,9,6\n3,9,5\n4,9,\n",
            ),
            (
                HistoryTable::Power,
                ["t,c,d\n1,0,\n2,9,\n", "t,c,d\n1,9,\n2,0,\n"],
                "t,c,d\n1,9,\n2,9,\n",
            ),
            (
                HistoryTable::Scores,
                [
                    "t,s,c,d,r,u\n1,1,,,99,1\n2,0,,,99,60\n",
                    "t,s,c,d,r,u\n1,1,,,99,0\n2,1,,,99,0\n",
                ],
                "t,s,c,d,r,u\n1,1,,,99,1\n2,1,,,99,0\n",
            ),
        ] {
            let mut output = Vec::new();
            merge_exports(table, exports.map(str::as_bytes).into(), &mut output).unwrap();
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }
}
