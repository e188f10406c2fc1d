//! Merges the gateways' command logs. A command that one gateway has refused or missed is delivered if another has
//! delivered it.

use anyhow::{Context, Result, ensure};
use csv::StringRecord;
use nexbridge_api::quantity::parse_time;
use std::collections::VecDeque;
use std::io::{Read, Write};

/// A gateway answers a command within this time of the others, or refuses it as stale.
const MAX_TIME_DIFFERENCE_MS: i64 = 10_000;
/// A renewal adds 1 to the sequence of its hold, so this covers days. Another command adds its microseconds.
const MAX_RENEWAL_COUNT: u64 = 100_000;

#[derive(Clone, serde::Deserialize)]
struct Columns {
    time: String,
    sequence: u64,
    kind: String,
    power_w: Option<i64>,
    operator_key: String,
    outcome: String,
}

impl Columns {
    fn is_repetition_of(&self, other: &Self, max_renewal_count: u64) -> bool {
        (self.sequence.checked_sub(other.sequence)).is_some_and(|count| count <= max_renewal_count)
            && (&self.kind, self.power_w) == (&other.kind, other.power_w)
            && self.operator_key == other.operator_key
    }

    fn compute_outcome_rank(&self) -> u8 {
        match self.outcome.as_str() {
            "delivered" | "confirmed" => 2,
            "accepted_without_majority" => 1,
            _ => 0,
        }
    }
}

struct Command {
    time_ms: i64,
    columns: Columns,
    row: StringRecord,
    /// The indexes of the exports whose rows it stands for.
    export_indexes: Vec<usize>,
}

fn read_command(reader: &mut csv::Reader<impl Read>, index: usize) -> Result<Option<Command>> {
    let Some(row) = reader.records().next().transpose()? else {
        return Ok(None);
    };
    let columns: Columns = row.deserialize(Some(reader.headers()?))?;
    Ok(Some(Command {
        time_ms: parse_time(&columns.time).map_err(anyhow::Error::msg)?,
        columns,
        row,
        export_indexes: vec![index],
    }))
}

/// Keeps the earliest time of the two rows, so that the output stays in order.
fn merge_command(known: &mut Command, other: Command) {
    known.export_indexes.extend(other.export_indexes);
    if other.columns.compute_outcome_rank() > known.columns.compute_outcome_rank() {
        known.row = (known.row.iter().take(1).chain(other.row.iter().skip(1))).collect();
        known.columns = other.columns;
    }
}

/// Writes each command of `exports` once, with its best outcome.
pub(super) fn merge_commands(exports: Vec<impl Read>, output: impl Write) -> Result<()> {
    let mut readers = Vec::from_iter(exports.into_iter().map(csv::Reader::from_reader));
    let mut writer = csv::Writer::from_writer(output);
    let header = readers[0].headers()?;
    ensure!(!header.is_empty(), "the first export has no header");
    writer.write_record(header)?;
    let mut next_commands = (readers.iter_mut().zip(0..))
        .map(|(reader, index)| read_command(reader, index))
        .collect::<Result<Vec<_>>>()?;
    let mut previous: Option<Columns> = None;
    let mut write_command = |command: Command| {
        // A gateway that returns or is cut off logs a renewal, which the others omit.
        let is_renewal = !command.export_indexes.contains(&0)
            && (previous.as_ref()).is_some_and(|previous| {
                (command.columns).is_repetition_of(previous, MAX_RENEWAL_COUNT)
                    && command.columns.compute_outcome_rank() <= previous.compute_outcome_rank()
            });
        if is_renewal {
            return Ok(());
        }
        previous = Some(command.columns);
        writer.write_record(&command.row)
    };
    let mut window = VecDeque::<Command>::new();
    while let Some((_, index)) = (next_commands.iter().zip(0..))
        .filter_map(|(command, index)| Some((command.as_ref()?.time_ms, index)))
        .min()
    {
        let next_command = read_command(&mut readers[index], index)?;
        let command = std::mem::replace(&mut next_commands[index], next_command)
            .context("the selected export has a row")?;
        while let Some(oldest) =
            window.pop_front_if(|oldest| oldest.time_ms + MAX_TIME_DIFFERENCE_MS < command.time_ms)
        {
            write_command(oldest)?;
        }
        let known = window.iter_mut().rev().find(|known| {
            command.columns.is_repetition_of(&known.columns, 0)
                && !known.export_indexes.contains(&index)
        });
        match known {
            Some(known) => merge_command(known, command),
            None => window.push_back(command),
        }
    }
    window.into_iter().try_for_each(write_command)?;
    Ok(writer.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row has its second, its sequence and its outcome.
    fn build_export(rows: &[(u32, u64, &str)]) -> String {
        let rows = rows.iter().map(|(second, sequence, outcome)| {
            format!("2027-01-01T00:00:{second:02}Z,{sequence},setpoint,5,ab,host,{outcome}\n")
        });
        let header = "time,sequence,kind,power_w,operator_key,source,outcome\n";
        header.to_owned() + &String::from_iter(rows)
    }

    #[test]
    fn command_has_the_best_outcome_of_any_gateway_and_no_row_for_a_renewal() {
        let exports = [
            &[(1, 1_000_000, "unavailable"), (50, 50_000_000, "stopped")][..],
            &[
                (2, 1_000_000, "delivered"),
                (20, 20_000_000, "delivered"),
                (50, 50_000_000, "stopped"),
            ],
            &[
                (1, 1_000_000, "accepted_without_majority"),
                (35, 20_000_005, "accepted_without_majority"),
            ],
        ]
        .map(build_export);
        let mut output = Vec::new();
        let readers = exports.iter().map(String::as_bytes).collect();
        merge_commands(readers, &mut output).unwrap();
        let expected = [
            (1, 1_000_000, "delivered"),
            (20, 20_000_000, "delivered"),
            (50, 50_000_000, "stopped"),
        ];
        assert_eq!(String::from_utf8(output).unwrap(), build_export(&expected));
    }
}
