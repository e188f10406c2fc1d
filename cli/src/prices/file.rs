//! The CSV file of `prices import`.

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use nexbridge_settlement::gateway::PriceChange;
use nexbridge_settlement::{Price, Schedule};
use nexbridge_tables::FileError;
use nexbridge_tables::table::{Row, read_table};
use nexbridge_types::FleetTime;
use nexbridge_types::manifest::MAX_PRICE_MICROS_PER_KWH;
use std::collections::BTreeMap;
use std::path::Path;

/// A year of 5-minute prices.
const MAX_ROW_COUNT: usize = 110_000;
/// Besides ISO 8601.
const DATE_FORMATS: [&str; 6] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%d.%m.%Y",
    "%d %b %Y",
    "%d-%b-%Y",
    "%b %d, %Y",
];
/// One of these applies only if the other does not fit some row of the file.
const RIVAL_DATE_FORMATS: [&str; 2] = ["%d/%m/%Y", "%m/%d/%Y"];
const TIME_FORMATS: [&str; 5] = [" %H:%M", " %H:%M:%S", " %I:%M %p", " %I:%M:%S %p", ""];

fn parse_local_time(text: &str, date_format: &str) -> Option<DateTime> {
    TIME_FORMATS.iter().find_map(|time_format| {
        DateTime::strptime(format!("{date_format}{time_format}"), text).ok()
    })
}

fn select_rival_format(texts: &[String]) -> Option<&'static str> {
    let has_only_reading = |format, other| {
        texts.iter().any(|text| {
            parse_local_time(text, format).is_some() && parse_local_time(text, other).is_none()
        })
    };
    let [day_first, month_first] = RIVAL_DATE_FORMATS;
    match (
        has_only_reading(day_first, month_first),
        has_only_reading(month_first, day_first),
    ) {
        (true, false) => Some(day_first),
        (false, true) => Some(month_first),
        _ => None,
    }
}

/// The two differ for a local time that occurs twice, at the end of daylight saving time.
#[derive(Clone, Copy)]
pub struct StartTime {
    earlier: FleetTime,
    later: FleetTime,
}

impl StartTime {
    pub fn parse(text: &str, zone: Option<&TimeZone>) -> Result<Self, &'static str> {
        Self::parse_with_format(text, zone, select_rival_format(&[text.to_owned()]))
    }

    fn parse_with_format(
        text: &str,
        zone: Option<&TimeZone>,
        rival_format: Option<&str>,
    ) -> Result<Self, &'static str> {
        let convert = |time: Timestamp| FleetTime(time.as_millisecond().max(0).cast_unsigned());
        if let Ok(time) = text.parse().map(convert) {
            return Ok(Self {
                earlier: time,
                later: time,
            });
        }
        let mut formats = DATE_FORMATS.into_iter().chain(rival_format);
        let local = (text.parse().ok())
            .or_else(|| formats.find_map(|format| parse_local_time(text, format)))
            .filter(|local: &DateTime| local.year() >= 1970)
            .ok_or("is not a time such as 2027-01-31 08:00+01:00, with a four-digit year and no doubt about day and month")?;
        let zone =
            zone.ok_or("has no UTC offset; append one such as Z or +01:00, or pass --time-zone")?;
        let candidates = zone.to_ambiguous_timestamp(local);
        let resolve = |time: Result<Timestamp, _>| {
            time.ok()
                .filter(|time| zone.to_datetime(*time) == local)
                .map(convert)
        };
        let (earlier, later) = resolve(candidates.earlier())
            .zip(resolve(candidates.later()))
            .ok_or("does not exist in that time zone")?;
        Ok(Self { earlier, later })
    }

    pub fn require_unique(self) -> Result<FleetTime, &'static str> {
        (self.earlier == self.later)
            .then_some(self.earlier)
            .ok_or("occurs twice in that time zone; append its UTC offset")
    }
}

/// Reads the column `{name}_per_mwh` or `{name}_per_kwh`.
fn parse_price_cell(
    row: &Row,
    name: &str,
    may_be_negative: bool,
) -> Result<Option<Price>, FileError> {
    let parse_column = |unit: &str, micros_per_kwh: f64| {
        let maximum = MAX_PRICE_MICROS_PER_KWH as f64 / micros_per_kwh;
        let minimum = if may_be_negative { -maximum } else { 0.0 };
        let number = row.get_optional_number(&format!("{name}_per_{unit}"), minimum..=maximum)?;
        Ok::<_, FileError>(number.map(|number| Price((number * micros_per_kwh).round() as i64)))
    };
    match (parse_column("mwh", 1e3)?, parse_column("kwh", 1e6)?) {
        (Some(per_mwh), Some(per_kwh)) if per_mwh != per_kwh => {
            Err(row.build_error(format!("{name}_per_mwh and {name}_per_kwh disagree")))
        }
        (per_mwh, per_kwh) => Ok(per_mwh.or(per_kwh)),
    }
}

/// Returns at least one change, by strictly ascending interval. A row holds for the intervals that
/// start at or after its time.
pub fn read_price_file(
    path: &Path,
    schedule: Schedule,
    zone: Option<&TimeZone>,
) -> Result<Vec<PriceChange>, FileError> {
    let texts = read_table(path, &["start_time"], MAX_ROW_COUNT, |row| {
        Ok(row.get_text("start_time").to_owned())
    })?;
    let rival_format = select_rival_format(&texts);
    let mut rows = BTreeMap::new();
    let mut previous_time = None;
    read_table(path, &["start_time"], MAX_ROW_COUNT, |row| {
        let start = StartTime::parse_with_format(row.get_text("start_time"), zone, rival_format)
            .map_err(|reason| row.reject_value("start_time", reason))?;
        // A list in local time has the repeated hour twice, in order.
        let time = if previous_time >= Some(start.earlier) {
            start.later
        } else {
            start.earlier
        };
        previous_time = Some(time);
        let change = PriceChange {
            first_interval: schedule.get_first_interval_from(time),
            energy_price: parse_price_cell(row, "price", true)?,
            throughput_price: parse_price_cell(row, "throughput_price", false)?,
        };
        if change.energy_price.or(change.throughput_price).is_none() {
            return Err(row.build_error("the row has no price_per_mwh, price_per_kwh, throughput_price_per_mwh or throughput_price_per_kwh"));
        }
        match rows.insert(time, (row.line, change)) {
            Some((line, other)) if other != change => {
                Err(row.reject_value("start_time", format!("has other prices in line {line}")))
            }
            _ => Ok(()),
        }
    })?;
    let mut changes = Vec::<PriceChange>::new();
    for (_, change) in rows.into_values() {
        let earlier = changes.pop_if(|earlier| earlier.first_interval == change.first_interval);
        changes.push(change.merge_over(earlier.unwrap_or_default()));
    }
    if changes.is_empty() {
        return Err(FileError::new(path, "the file lists no prices"));
    }
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Intervals of 15 minutes from 2027-10-31T00:00Z, an hour before the zone's clocks go back.
    fn read_changes(text: &str, has_zone: bool) -> Result<Vec<(u32, Option<i64>)>, String> {
        let origin = "2027-10-31T00:00Z"
            .parse::<Timestamp>()
            .unwrap()
            .as_millisecond();
        let schedule = Schedule {
            origin: FleetTime(origin.cast_unsigned()),
            interval_ms: 900_000,
        };
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), text).unwrap();
        let changes = read_price_file(file.path(), schedule, has_zone.then_some(&zone))
            .map_err(|error| error.to_string())?;
        Ok(changes
            .iter()
            .map(|change| {
                (
                    change.first_interval,
                    change.energy_price.map(|price| price.0),
                )
            })
            .collect())
    }

    #[test]
    fn spellings_of_one_list_give_the_same_prices() {
        for text in [
            "start_time,price_per_mwh\n2027-10-31T00:00Z,45.5\n2027-10-31T01:00Z,-3\n2027-10-31T02:00Z,0\n",
            "start_time,price_per_kwh\n2027-10-31 03:00+01:00,0\n2027-10-31T00:46Z,-0.003\n2027-10-31T02:00+02:00,0.0455\n",
            "Day-ahead prices\r\nStart time;Price per MWh\r\n31.10.2027 02:00;45,50\r\n31.10.2027 02:00;-3,00\r\n\r\n31.10.2027 03:00;0\r\n",
            "start_time,price_per_mwh\n10/31/2027 2:00,45.5\n10/31/2027 2:00,-3\n31 Oct 2027 03:00,0\n",
            "start_time\tprice_per_mwh\n2027/10/31 1:00\t99\n2027/10/31 2:00\t45.5\n2027/10/31 2:00\t(3)\n2027/10/31 3:00 AM\t0\n",
        ] {
            assert_eq!(
                read_changes(text, true).unwrap(),
                [(0, Some(45_500)), (4, Some(-3_000)), (8, Some(0))],
                "{text}"
            );
        }
    }

    #[test]
    fn doubtful_rows_are_refused_with_their_cause() {
        for (rows, has_zone, expected) in [
            ("2027-10-31 08:00,5", false, "has no UTC offset"),
            ("01/02/2027 08:00,5", true, "day and month"),
            ("31.10.27 08:00,5", true, "four-digit year"),
            ("2027-03-28 02:30,5", true, "does not exist"),
            (
                "2027-10-31T08:00Z,5\n2027-10-31T09:00+01:00,6",
                false,
                "has other prices in line 2",
            ),
            ("2027-10-31T08:00Z,", false, "has no price_per_mwh"),
            ("", false, "lists no prices"),
        ] {
            let message =
                read_changes(&format!("start_time,price_per_mwh\n{rows}\n"), has_zone).unwrap_err();
            assert!(message.contains(expected), "{rows}: {message}");
        }
    }
}
