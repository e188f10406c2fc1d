//! Computes the score of an hour that no gateway has measured completely from the merged power rows.

use anyhow::Result;
use nexbridge_api::quantity::parse_time;
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::ops::Range;

const HOUR_MS: i64 = 3_600_000;
/// A gateway without an outage measures at least this many seconds of an hour.
const MIN_COMPLETE_DURATION_S: i64 = 3_600 - super::merge::MAX_JITTER_S;
const HEADER: &str = "time,score,commanded_wh,deviation_wh,recorded_s,unmeasured_s";

#[derive(Deserialize, Serialize)]
struct ScoreRow {
    time: String,
    score: Option<String>,
    commanded_wh: i64,
    deviation_wh: i64,
    recorded_s: i64,
    unmeasured_s: i64,
}

impl ScoreRow {
    fn get_measured_s(&self) -> i64 {
        self.recorded_s - self.unmeasured_s
    }
}

#[derive(Deserialize)]
struct PowerRow {
    time: String,
    commanded_w: i64,
    delivered_w: Option<i64>,
    shortfall_w: Option<i64>,
    is_command_known: Option<u8>,
}

#[derive(Default)]
struct HourSums {
    commanded_j: i64,
    deviation_j: i64,
    recorded_s: i64,
    unmeasured_s: i64,
}

impl HourSums {
    fn add_unmeasured_time(&mut self, duration_s: i64, command_w: i64) {
        self.commanded_j += duration_s * command_w.abs();
        self.deviation_j += duration_s * command_w.abs();
        self.recorded_s += duration_s;
        self.unmeasured_s += duration_s;
    }

    /// Adds seconds of which no gateway has a row.
    fn add_gap(&mut self, range_ms: Range<i64>, command_w: i64) {
        if command_w != 0 && !range_ms.is_empty() {
            self.add_unmeasured_time((range_ms.end - range_ms.start) / 1000, command_w);
        }
    }

    fn build_row(&self, time: String) -> ScoreRow {
        let score = (self.commanded_j != 0).then(|| {
            let score = (1.0 - self.deviation_j as f64 / self.commanded_j as f64).max(0.0);
            ((score * 1e4).round() / 1e4).to_string()
        });
        ScoreRow {
            time,
            score,
            commanded_wh: self.commanded_j / 3_600,
            deviation_wh: self.deviation_j / 3_600,
            recorded_s: self.recorded_s,
            unmeasured_s: self.unmeasured_s,
        }
    }
}

fn parse_row_time(time: &str) -> Result<i64> {
    parse_time(time).map_err(anyhow::Error::msg)
}

/// `command_w` is the last known command, before and after `range_ms`.
fn sum_power_rows(export: &[u8], range_ms: Range<i64>, command_w: &mut i64) -> Result<HourSums> {
    let (mut sums, mut next_ms) = (HourSums::default(), range_ms.start);
    for row in csv::Reader::from_reader(export).deserialize() {
        let row: PowerRow = row?;
        let time_ms = parse_row_time(&row.time)?;
        sums.add_gap(next_ms..time_ms, *command_w);
        next_ms = time_ms + 1000;
        let measurement = row.delivered_w.zip(row.shortfall_w);
        if measurement.is_some() || row.commanded_w != 0 || row.is_command_known == Some(1) {
            *command_w = row.commanded_w;
        }
        if let Some((delivered_w, shortfall_w)) = measurement {
            sums.commanded_j += (delivered_w + shortfall_w).abs();
            sums.deviation_j += shortfall_w.abs();
            sums.recorded_s += 1;
        } else {
            sums.add_unmeasured_time(1, *command_w);
        }
    }
    sums.add_gap(next_ms..range_ms.end, *command_w);
    Ok(sums)
}

/// Writes the hours of `export` that end after `from_ms`. `export` also has the earlier ones, because an
/// outage may have begun there. `fetch_power` returns the merged power rows of a range, and `now_ms` ends the last one.
pub(super) fn write_scores(
    export: &[u8],
    from_ms: i64,
    now_ms: i64,
    mut fetch_power: impl FnMut(Range<i64>) -> Result<Vec<u8>>,
    mut output: impl Write,
) -> Result<()> {
    let mut hours = Vec::new();
    for row in csv::Reader::from_reader(export).deserialize() {
        let row: ScoreRow = row?;
        hours.push((parse_row_time(&row.time)?, row));
    }
    let from_ms = from_ms.saturating_sub(HOUR_MS - 1);
    let first_index = hours.partition_point(|(start_ms, _)| *start_ms < from_ms);
    let lookback_index =
        (hours[..first_index].iter()).rposition(|(_, row)| row.get_measured_s() > 0);
    let hours = &hours[lookback_index.unwrap_or(0)..];
    let is_incomplete = |index: usize| {
        (hours.get(index)).is_some_and(|(_, row)| row.get_measured_s() < MIN_COMPLETE_DURATION_S)
    };
    writeln!(output, "{HEADER}")?;
    let mut writer = (csv::WriterBuilder::new().has_headers(false)).from_writer(output);
    let mut command_w = 0;
    for (index, (start_ms, row)) in hours.iter().enumerate() {
        let range_ms = *start_ms..(start_ms + HOUR_MS).min(now_ms / 1000 * 1000);
        let mut computed_row = None;
        // The hour before an incomplete one supplies its first command.
        if !range_ms.is_empty() && (is_incomplete(index) || is_incomplete(index + 1)) {
            let sums = sum_power_rows(&fetch_power(range_ms.clone())?, range_ms, &mut command_w)?;
            computed_row = is_incomplete(index).then(|| sums.build_row(row.time.clone()));
        }
        if *start_ms >= from_ms {
            writer.serialize(computed_row.as_ref().unwrap_or(row))?;
        }
    }
    Ok(writer.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: i64 = 1_800_000_000_000;

    fn format_time(time_s: i64) -> jiff::Timestamp {
        jiff::Timestamp::from_millisecond(START_MS + 1000 * time_s).unwrap()
    }

    /// `hours` are one gateway's measured seconds, with a perfect score. `spans` are the merged power rows.
    fn compute_scores(hours: &[i64], from_s: i64, spans: &[(Range<i64>, &str)]) -> Vec<String> {
        let mut export = format!("{HEADER}\n");
        for (index, measured_s) in (0..).zip(hours) {
            export += &format!("{},1,1,0,{measured_s},0\n", format_time(3_600 * index));
        }
        let fetch_power = |range_ms: Range<i64>| {
            let mut rows = "time,commanded_w,delivered_w,shortfall_w,is_command_known\n".to_owned();
            for (range_s, cells) in spans {
                for time_s in range_s.clone() {
                    if range_ms.contains(&(START_MS + 1000 * time_s)) {
                        rows += &format!("{},{cells}\n", format_time(time_s));
                    }
                }
            }
            Ok(rows.into_bytes())
        };
        let [from_ms, now_ms] =
            [from_s, spans.last().unwrap().0.end].map(|time_s| START_MS + 1000 * time_s);
        let mut output = Vec::new();
        write_scores(export.as_bytes(), from_ms, now_ms, fetch_power, &mut output).unwrap();
        let output = String::from_utf8(output).unwrap();
        let rows = output.lines().skip(1);
        Vec::from_iter(rows.map(|row| row.split_once(',').unwrap().1.to_owned()))
    }

    #[test]
    fn shortfall_counts_although_the_most_complete_gateway_has_missed_it() {
        let spans = [
            (0..3_600, "1000,1000,0,1"),
            (3_600..6_840, "1000,1000,0,1"),
            (6_840..7_200, "11000,1000,10000,1"),
        ];
        assert_eq!(
            compute_scores(&[3_600, 3_240], 0, &spans),
            ["1,1,0,3600,0", "0.5,2000,1000,3600,0"]
        );
    }

    #[test]
    fn command_counts_as_undelivered_until_a_gateway_knows_another() {
        for (cells, expected) in [
            ("0,,,0", "0.25,1000,750,3600,2700"),
            ("0,,,1", "0.5,500,250,3600,2700"),
        ] {
            let spans = [
                (0..3_000, "1000,1000,0,1"),
                (8_100..9_900, cells),
                (9_900..10_800, "1000,1000,0,1"),
            ];
            assert_eq!(compute_scores(&[3_000, 0, 900], 7_200, &spans), [expected]);
        }
    }

    #[test]
    fn range_that_starts_within_an_hour_has_that_hour() {
        let spans = [(0..7_200, "1000,1000,0,1")];
        let rows = compute_scores(&[3_600, 3_599], 4_000, &spans);
        assert_eq!(rows, ["1,1,0,3599,0"]);
    }
}
