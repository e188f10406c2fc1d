//! The spellings of the time from which a price holds.

use jiff::Timestamp;
use jiff::civil::{DateTime, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};
use nexbridge_api::quantity::find_named_zone;
use nexbridge_settlement::{Interval, Schedule};
use nexbridge_types::FleetTime;
use std::collections::{BTreeMap, BTreeSet};

/// No time zone is further west.
const MIN_OFFSET_S: i32 = -12 * 3600;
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

/// What the end of a text such as `2027-01-31 01:00-02:00` means.
#[derive(PartialEq)]
enum Suffix {
    Offset,
    PeriodEnd,
    /// Has the start and the end that it would have as a period.
    Ambiguous([Time; 2]),
}

/// Returns `None` unless `text` ends like a negative UTC offset.
fn classify_suffix(text: &str, zone: Option<&TimeZone>) -> Option<Suffix> {
    let (start_text, end_text) = text.rsplit_once('-')?;
    let (pieces, timestamp) = (Pieces::parse(text).ok()?, text.parse().ok()?);
    let (start, offset) = (pieces.time()?, pieces.to_numeric_offset()?);
    if offset.seconds() < MIN_OFFSET_S {
        return Some(Suffix::PeriodEnd);
    }
    if !end_text.chars().all(|c| c == ':' || c.is_ascii_digit()) {
        return None;
    }
    let end = Time::MIN.wrapping_sub(offset.duration_since(Offset::UTC));
    // Both ends of a period have the same format, and a space precedes them.
    let has_period_format = (start_text.rsplit_once(' '))
        .is_some_and(|(_, time_text)| time_text.len() == end_text.len());
    if has_period_format && zone.is_none_or(|zone| zone.to_offset(timestamp) != offset) {
        return Some(Suffix::Ambiguous([start, end]));
    }
    Some(Suffix::Offset)
}

/// Whether some text has a format that no period has, or three starts of one day share their suffix, as in an hourly
/// list. Two periods can: the one that ends a night, and the one that begins the next.
fn has_negative_offsets(texts: &[String]) -> bool {
    let mut starts: BTreeMap<_, BTreeSet<Time>> = BTreeMap::new();
    texts.iter().any(|text| match classify_suffix(text, None) {
        Some(Suffix::Ambiguous([start, end])) => {
            let date_text = text.rsplit_once(' ').map(|(date_text, _)| date_text);
            let starts = starts.entry((date_text, end)).or_default();
            starts.insert(start);
            starts.len() > 2
        }
        suffix => suffix == Some(Suffix::Offset),
    })
}

/// What the unambiguous times of a file show about its other times.
#[derive(Clone, Copy)]
pub struct Conventions {
    rival_format: Option<&'static str>,
    has_offsets: bool,
}

impl Conventions {
    pub fn from_texts(texts: &[String]) -> Self {
        Self {
            rival_format: select_rival_format(texts),
            has_offsets: has_negative_offsets(texts),
        }
    }
}

/// The two differ for a local time that occurs twice, at the end of daylight saving time.
#[derive(Clone, Copy)]
pub struct StartTime {
    pub earlier: FleetTime,
    pub later: FleetTime,
}

impl StartTime {
    pub fn parse(text: &str, zone: Option<&TimeZone>) -> Result<Self, &'static str> {
        let mut conventions = Conventions::from_texts(&[text.to_owned()]);
        // No other row can show that `13:00-05:00` is no period, and an argument names one time.
        if let (Some(Suffix::Ambiguous([start, end])), None) = (classify_suffix(text, zone), zone) {
            conventions.has_offsets = end <= start && end != Time::MIN;
        }
        Self::parse_with_format(text, zone, conventions)
    }

    pub fn parse_with_format(
        text: &str,
        zone: Option<&TimeZone>,
        conventions: Conventions,
    ) -> Result<Self, &'static str> {
        let suffix = classify_suffix(text, zone);
        if suffix == Some(Suffix::PeriodEnd)
            || matches!(suffix, Some(Suffix::Ambiguous(_))) && !conventions.has_offsets
        {
            return Err(
                "may be a period instead of a time with a UTC offset; remove the period's end, put a T between the date and the time, or pass the --time-zone that has this offset",
            );
        }
        let named_zone = find_named_zone(text)?;
        let convert = |time: Timestamp| FleetTime(time.as_millisecond().max(0).cast_unsigned());
        if let Ok(time) = text.parse().map(convert) {
            return Ok(Self {
                earlier: time,
                later: time,
            });
        }
        let mut formats = DATE_FORMATS.into_iter().chain(conventions.rival_format);
        let local = (text.parse().ok())
            .or_else(|| formats.find_map(|format| parse_local_time(text, format)))
            .filter(|local: &DateTime| local.year() >= 1970)
            .ok_or("is not a time such as 2027-01-31 08:00+01:00, with a four-digit year and no doubt about day and month")?;
        let zone = (named_zone.as_ref().or(zone))
            .ok_or("has no UTC offset; append one such as Z or +01:00, or pass --time-zone")?;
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

/// Returns the first interval that starts at or after `time`.
pub fn find_first_interval(schedule: Schedule, time: FleetTime) -> Result<Interval, &'static str> {
    Some(schedule.get_first_interval_from(time))
        .filter(|interval| *interval < Interval::MAX)
        .ok_or("is after the fleet's last interval; check the year")
}

/// Returns one time for each of `starts`. A list in local time has the repeated hour twice, in the
/// direction that the nearest other row shows. A time that it has only once is the earlier one.
pub fn resolve_repeated_times(starts: &[StartTime]) -> Vec<FleetTime> {
    let mut times = Vec::new();
    for run in starts.chunk_by(|a, b| a.earlier != a.later && b.earlier != b.later) {
        let (index, first) = (times.len(), run[0].earlier);
        let [before, after] = [index.checked_sub(1), Some(index + run.len())]
            .map(|index| Some(starts.get(index?)?.earlier));
        let neighbors = [
            before.map(|time| (time, time > first)),
            after.map(|time| (time, time < first)),
        ];
        let nearest =
            (neighbors.into_iter().flatten()).min_by_key(|(time, _)| time.0.abs_diff(first.0));
        let steps = (run.windows(2)).map(|pair| pair[1].earlier.cmp(&pair[0].earlier) as i64);
        let is_descending =
            nearest.map_or(steps.sum::<i64>() < 0, |(_, is_descending)| is_descending);
        let (mut ascending, mut previous) = (run.to_vec(), before);
        if is_descending {
            ascending.reverse();
            previous = after;
        }
        for start in ascending {
            let is_later =
                previous.is_some_and(|time| (start.earlier..=start.later).contains(&time));
            times.push(*previous.insert(if is_later { start.later } else { start.earlier }));
        }
        if is_descending {
            times[index..].reverse();
        }
    }
    times
}
