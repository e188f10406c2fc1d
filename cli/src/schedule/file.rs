//! The CSV file of `schedule import`.

use crate::time_column::{
    ENTSO_E_ZONES, Layout, PeriodEnd, TimeError, TimeOptions, TimedRow, read_timed_rows,
};
use nexbridge_tables::FileError;
use nexbridge_tables::table::Row;
use nexbridge_types::baseline::{MAX_STEP_COUNT, Schedule, ScheduleStep};
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::{FleetTime, Power};
use std::collections::BTreeMap;
use std::path::Path;

const TIME_COLUMNS: [&[&str]; 5] = [
    &["start_time"],
    &["start"],
    &["delivery_start"],
    &["from"],
    &["time"],
];
const END_COLUMNS: [&str; 5] = ["end_time", "end", "delivery_end", "to", "until"];
/// A cell with one of these states the sign apart from the power.
const DIRECTION_WORDS: [&str; 6] = ["buy", "sell", "charge", "discharge", "import", "export"];
/// A gap of at most this length comes from an inclusive end, such as 08:14.
const MAX_INCLUSIVE_GAP_MS: u64 = 60_000;
const HOUR_MS: u64 = 3_600_000;
const RAMP_COLUMN: &str = "ramp_mw_per_min";
/// The power columns, and then the ramp's.
const NUMBER_COLUMNS: &[&str] = &[
    "power_mw",
    "power_kw",
    "schedule_mw",
    "schedule_kw",
    "mw",
    RAMP_COLUMN,
];

#[derive(Clone, Copy, PartialEq)]
struct Period {
    step: ScheduleStep,
    end: Option<PeriodEnd>,
}

impl Period {
    fn get_end(&self) -> Option<FleetTime> {
        self.end.map(|end| end.time)
    }
}

fn parse_power_cell(row: &Row, column: &str, is_signed: bool) -> Result<Option<Power>, FileError> {
    let watts_per_unit = if column.ends_with("kw") { 1e3 } else { 1e6 };
    let maximum = MAX_SETPOINT_POWER.0 as f64 / watts_per_unit;
    let number = row.get_optional_number(column, -maximum * f64::from(is_signed)..=maximum)?;
    Ok(number.map(|number| Power((number * watts_per_unit).round() as i64)))
}

fn find_power_column(row: &Row) -> Result<&'static str, FileError> {
    let names = row.get_column_names();
    let known = (NUMBER_COLUMNS.iter())
        .filter(|name| **name != RAMP_COLUMN && names.iter().any(|other| other == *name));
    match Vec::from_iter(known)[..] {
        [name] => Ok(name),
        [first, second, ..] => Err(row.build_error(format!(
            "both {first} and {second} could be the power; remove one"
        ))),
        [] => Err(row.build_error(format!(
            "none of the columns {} is read as a power; name one power_mw or power_kw, with discharge positive",
            names.join(", ")
        ))),
    }
}

/// Returns valid steps for each span that the rows cover without a gap. The last step of a span ends it. `ramp` is that of the rows without their own.
pub fn read_schedule_file(
    path: &Path,
    ramp: Power,
    options: &TimeOptions,
) -> Result<Vec<Vec<ScheduleStep>>, FileError> {
    let own_layouts = TIME_COLUMNS.map(|column| Layout::new(column, NUMBER_COLUMNS));
    let market_layouts = ENTSO_E_ZONES.map(|zone| Layout::from_entso_e(zone, NUMBER_COLUMNS));
    let layout = Layout::detect(path, &[&own_layouts[..], &market_layouts].concat())?;
    let mut periods = BTreeMap::new();
    let read_row = |TimedRow {
                        row,
                        start,
                        reject_start,
                        end,
                    }: TimedRow| {
        let column = find_power_column(row)?;
        if let Some(name) = row
            .get_column_names()
            .iter()
            .find(|name| DIRECTION_WORDS.contains(&row.get_text(name).to_lowercase().as_str()))
        {
            let reason = "is not read; remove the column, and make the power negative for charging";
            return Err(row.reject_value(name, reason));
        }
        let power = parse_power_cell(row, column, true)?;
        // A list of 24 hours a day has an empty row for the hour that daylight saving time skips.
        if start == Err(TimeError::Skipped) && power.is_none_or(|power| power == Power::ZERO) {
            return Ok(());
        }
        let step = ScheduleStep {
            starts_at: start.map_err(|error| reject_start(&error))?,
            power: power.ok_or_else(|| {
                row.build_error(format!("{column} is empty; write 0 for no power"))
            })?,
            ramp: parse_power_cell(row, RAMP_COLUMN, false)?.unwrap_or(ramp),
        };
        let end = end.map_err(|error| row.build_error(format!("the end of the period {error}")))?;
        match periods.insert(step.starts_at, (row.line, Period { step, end })) {
            Some((line, other)) if other != (Period { step, end }) => {
                Err(reject_start(&format!("has another power in line {line}")))
            }
            _ => Ok(()),
        }
    };
    read_timed_rows(
        path,
        layout,
        &END_COLUMNS,
        MAX_STEP_COUNT,
        options,
        read_row,
    )?;
    let (lines, periods): (Vec<_>, Vec<_>) = periods.into_values().unzip();
    let last_line = *lines
        .last()
        .ok_or_else(|| FileError::new(path, "the file has no rows"))?;
    if let Some(index) = find_swapped_period(&periods) {
        let message = "the end's time of day is not after the start's; swap them, or give the end's date if it is on the next day";
        return Err(FileError::new(path, message).at_line(lines[index]));
    }
    let file_end = find_file_end(&periods)
        .map_err(|reason| FileError::new(path, reason).at_line(last_line))?;
    let (mut spans, mut steps, mut step_lines) = (Vec::new(), Vec::new(), Vec::new());
    let mut span_start = 0;
    for (index, period) in periods.iter().enumerate() {
        let (step, end) = (&period.step, period.get_end());
        let gap_start = match periods.get(index + 1) {
            // Before the repeated hour, `02:45 - 03:00` is read as ending where its repetition does.
            Some(next)
                if end == Some(FleetTime(next.step.starts_at.0 + HOUR_MS))
                    && periods[index + 1..]
                        .iter()
                        .any(|later| later.get_end() == end) =>
            {
                None
            }
            Some(next) => find_gap_start(end, next.step.starts_at).map_err(|reason| {
                let message = format!("the period {reason} line {}", lines[index + 1]);
                FileError::new(path, message).at_line(lines[index])
            })?,
            None => file_end,
        };
        steps.push(*step);
        steps.extend(gap_start.map(|starts_at| ScheduleStep {
            starts_at,
            power: Power::ZERO,
            ..*step
        }));
        step_lines.resize(steps.len(), lines[index]);
        if gap_start.is_some() || index + 1 == periods.len() {
            spans.push(steps[span_start..].to_vec());
            span_start = steps.len();
        }
    }
    (Schedule(steps).check_steps())
        .map_err(|(index, error)| FileError::new(path, error).at_line(step_lines[index]))?;
    Ok(spans)
}

/// Returns the index of a period that lasts into the next day by its times of day alone, and adjoins no other period.
fn find_swapped_period(periods: &[Period]) -> Option<usize> {
    let adjoins_next = |index: usize| {
        (periods.get(index + 1))
            .is_some_and(|next| periods[index].get_end() == Some(next.step.starts_at))
    };
    (0..periods.len()).find(|&index| {
        periods[index].end.is_some_and(|end| end.may_be_swapped)
            && !adjoins_next(index)
            && !index.checked_sub(1).is_some_and(adjoins_next)
    })
}

/// Returns a period's `end` if a gap separates it from `next_start`.
fn find_gap_start(
    end: Option<FleetTime>,
    next_start: FleetTime,
) -> Result<Option<FleetTime>, &'static str> {
    match end.map(|end| next_start.0.checked_sub(end.0)) {
        None | Some(Some(0)) => Ok(None),
        Some(None) => Err("overlaps that of"),
        Some(Some(..=MAX_INCLUSIVE_GAP_MS)) => {
            Err("has an inclusive end; let it end at the start of")
        }
        Some(Some(_)) => Ok(end),
    }
}

/// Returns the end of the last of `periods`, or `None` if that row only marks the end of the others.
fn find_file_end(periods: &[Period]) -> Result<Option<FleetTime>, &'static str> {
    let last = periods.last().expect("the caller has checked for a row");
    let mut lengths_ms =
        (periods.windows(2)).map(|pair| pair[1].step.starts_at.0 - pair[0].step.starts_at.0);
    let common_ms = (lengths_ms.next()).filter(|first_ms| {
        *first_ms <= HOUR_MS && lengths_ms.all(|length_ms| length_ms == *first_ms)
    });
    let is_second_zero = periods.len() == 2 && last.step.power == Power::ZERO;
    match (last.get_end(), common_ms) {
        (Some(end), _) => Ok(Some(end)),
        (None, Some(_)) if is_second_zero && periods[0].end.is_some() => Ok(None),
        // Two rows do not show whether the file is a list of equal periods.
        (None, Some(_)) if is_second_zero => Err(
            "this row may be a period of 0 W, or only the end of the first; add a column end_time",
        ),
        (None, Some(length_ms)) => Ok(Some(FleetTime(last.step.starts_at.0 + length_ms))),
        (None, None) if last.step.power == Power::ZERO && periods.len() > 1 => Ok(None),
        (None, None) => Err(
            "the rows are not evenly spaced by at most 1 h, so the last one has no end; check for a missing row, or add a column end_time or a last row with 0",
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use jiff::tz::TimeZone;
    use nexbridge_api::quantity::parse_time;

    /// Returns the minutes from `origin`, and the powers in kW.
    fn read_steps(text: &str, origin: &str) -> Result<Vec<(i64, i64)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), text).unwrap();
        let options = TimeOptions {
            time_zone: Some(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap()),
            date_order: None,
        };
        let steps = read_schedule_file(file.path(), Power::ZERO, &options);
        let origin_ms = parse_time(origin).unwrap();
        let convert_step = |step: ScheduleStep| {
            (
                (step.starts_at.0 as i64 - origin_ms) / 60_000,
                step.power.0 / 1_000,
            )
        };
        Ok(steps
            .map_err(|error| error.to_string())?
            .into_iter()
            .flatten()
            .map(convert_step)
            .collect())
    }

    #[test]
    fn spellings_of_one_schedule_give_the_same_steps() {
        for text in [
            "start_time,power_mw\n2027-01-31T07:00Z,1.5\n2027-01-31T07:15Z,-2\n",
            "Day-ahead\r\nStart;Power (kW)\r\n31.01.2027 08:15;-2000\r\n\r\n31.01.2027 08:00;1500\r\n",
            "From,To,MW\n31/01/2027 08:00,31/01/2027 08:15,1.5\n31/01/2027 08:15,08:30,(2)\n",
            "MTU (UTC),Schedule (MW)\n31/01/2027 07:00 - 31/01/2027 07:15,1.5\n31/01/2027 07:15 - 31/01/2027 07:30,-2\n",
            "time,power_mw\n2027-01-31T08:00+01:00 - 08:15,1.5\n2027-01-31 07:15 - 07:30 UTC,-2\n",
            "Date;From;To;MW\n31.01.2027;08:00;08:15;1,5\n31.01.2027;08:15;08:30;-2\n",
            "Delivery day,Time,MW\n2027-01-31 00:00:00,8:00 AM,1.5\n2027-01-31 00:00:00,8:15 AM,-2\n",
            "date,time,mw\n31/01/2027,08:00 - 08:15,1.5\n31/01/2027,08:15 - 08:30,-2\n",
            "day,start,mw\nSunday,2027-01-31 08:00,1.5\nSunday,2027-01-31 08:15,-2\n",
        ] {
            let expected = vec![(0, 1_500), (15, -2_000), (30, 0)];
            assert_eq!(
                read_steps(text, "2027-01-31T07:00Z"),
                Ok(expected),
                "{text}"
            );
        }
    }

    #[test]
    fn days_of_92_and_100_quarter_hours_keep_every_row() {
        let spring = Vec::from_iter((0..24).filter(|hour| *hour != 2));
        let autumn = Vec::from_iter((0..3).chain(2..24));
        for (date, origin, hours, row_count) in [
            ("28.03.2027", "2027-03-27T23:00Z", spring, 92),
            ("31.10.2027", "2027-10-30T22:00Z", autumn, 100),
        ] {
            for has_ends in [false, true] {
                let mut text = String::from("start_time;power_kw\n");
                let starts = hours
                    .iter()
                    .flat_map(|hour| [0, 15, 30, 45].map(|minute| hour * 60 + minute));
                for (index, start) in starts.enumerate() {
                    let [start, end] = [start, start + 15]
                        .map(|time| format!("{:02}:{:02}", time / 60, time % 60));
                    let end = if has_ends {
                        format!(" - {end}")
                    } else {
                        String::new()
                    };
                    text += &format!("{date} {start}{end};{}\n", index + 1);
                }
                let expected =
                    (0..=row_count).map(|index| (15 * index, (index + 1) % (row_count + 1)));
                assert_eq!(read_steps(&text, origin), Ok(expected.collect()), "{text}");
            }
        }
    }

    #[test]
    fn period_ends_before_a_gap_and_a_row_without_an_end_holds() {
        for (rows, expected) in [
            (
                "08:00 - 09:00,1\n2027-01-31 12:00 - 13:00,2",
                vec![(0, 1_000), (60, 0), (240, 2_000), (300, 0)],
            ),
            (
                "08:00-09:00,1\n2027-01-31 13:00-14:00,2",
                vec![(0, 1_000), (60, 0), (300, 2_000), (360, 0)],
            ),
            (
                "08:00,1\n2027-01-31 09:00,2\n2027-01-31 12:00,0",
                vec![(0, 1_000), (60, 2_000), (240, 0)],
            ),
            (
                "08:00 - 08:15,1\n2027-01-31 08:15,0",
                vec![(0, 1_000), (15, 0)],
            ),
            ("08:00,1\n2027-01-31 10:00,0", vec![(0, 1_000), (120, 0)]),
            ("20:00 - 00:00,1", vec![(720, 1_000), (960, 0)]),
            ("08:00 - 24:00,1", vec![(0, 1_000), (960, 0)]),
            ("08:00 - 2027-01-31 24:00,1", vec![(0, 1_000), (960, 0)]),
            (
                "08:00 - 2027-01-31T24:00:00Z,1",
                vec![(0, 1_000), (1_020, 0)],
            ),
            (
                "08:00 - 22:00,1\n2027-01-31 22:00 - 06:00,2",
                vec![(0, 1_000), (840, 2_000), (1_320, 0)],
            ),
        ] {
            let text = format!("start_time,power_mw\n2027-01-31 {rows}\n");
            assert_eq!(
                read_steps(&text, "2027-01-31T07:00Z"),
                Ok(expected),
                "{rows}"
            );
        }
    }

    #[test]
    fn gap_between_periods_keeps_the_present_schedule() {
        let insert_rows = |schedule: &mut Schedule, rows: &str| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(file.path(), format!("start,end,power_kw\n{rows}")).unwrap();
            let options = TimeOptions {
                time_zone: Some(TimeZone::UTC),
                date_order: None,
            };
            for steps in read_schedule_file(file.path(), Power::ZERO, &options).unwrap() {
                schedule.insert_steps(&steps, FleetTime(0));
            }
        };
        let mut schedule = Schedule::default();
        insert_rows(&mut schedule, "2027-01-31 06:00,18:00,1");
        insert_rows(
            &mut schedule,
            "2027-01-31 08:00,08:15,5\n2027-01-31 14:00,14:15,3",
        );
        let powers_kw = schedule.0.iter().map(|step| step.power.0 / 1_000);
        assert_eq!(Vec::from_iter(powers_kw), [1, 5, 1, 3, 1, 0]);
    }

    #[test]
    fn error_quotes_the_value_of_a_date_column() {
        let message = read_steps("date,from,mw\n03/02/2027,08:00,1\n", "2027-01-31").unwrap_err();
        assert!(
            message.contains("`03/02/2027 08:00` does not show the order"),
            "{message}"
        );
    }

    #[test]
    fn doubtful_files_are_refused_with_their_cause() {
        for (columns, rows, expected) in [
            ("energy_mwh", "08:00,1", "is read as a power"),
            ("power_mw,power_kw", "08:00,1,1000", "could be the power"),
            ("power_mw", "08:00,1", "has no end"),
            ("power_mw", "08:00,5\n2027-01-31 14:00,3", "has no end"),
            (
                "mw",
                "08:00,1\n2027-01-31 08:15,0",
                "line 3: this row may be a period",
            ),
            ("mw", "08:15 - 08:00,5", "line 2: the end's time of day"),
            ("mw", "00:15 - 00:00,5", "line 2: the end's time of day"),
            (
                "mw",
                "08:00 - 08:15,5\n2027-01-31 08:30 - 08:15,3",
                "line 3: the end's time of day",
            ),
            (
                "mw,end_date,end_time",
                "08:00,1,2027-01-30,09:00",
                "is not after its start",
            ),
            ("mw,side", "08:00 - 09:00,1,Buy", "make the power negative"),
            (
                "mw",
                "08:00 - 10:00,5\n2027-01-31 09:00 - 09:15,3",
                "overlaps that of line 3",
            ),
            (
                "mw",
                "08:00 - 08:14,5\n2027-01-31 08:15 - 08:29,3",
                "has an inclusive end",
            ),
            (
                "power_mw",
                "08:00,1\n2027-01-31 08:15,2\n2027-01-31 08:45,3",
                "line 4: the rows are not evenly",
            ),
            (
                "power_mw",
                "08:00,1\n2027-01-31 08:15,",
                "line 3: power_mw is empty",
            ),
            (
                "power_mw",
                "08:00,1\n2027-01-31 08:00,2",
                "another power in line 2",
            ),
            (
                "power_mw,end_time",
                "08:00,1,2027-01-30 09:00",
                "is not after its start",
            ),
            (
                "power_mw,end_time",
                "08:00,1,noon",
                "the end of the period is not a time",
            ),
            (
                "power_mw,ramp_mw_per_min",
                "08:00,20,1\n2027-01-31 08:15,1,",
                "line 2: its ramp does not reach",
            ),
        ] {
            let text = format!("start_time,{columns}\n2027-01-31 {rows}\n");
            let message = read_steps(&text, "2027-01-31").unwrap_err();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
