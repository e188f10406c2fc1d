//! The spellings of one time. Each is rewritten to ISO 8601, which then has one parser.

use super::period::{Suffix, classify_suffix, infer_suffix};
use super::repeated_hour::Candidates;
use super::{DateOrder, TimeError, TimeOptions};
use jiff::Timestamp;
use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use nexbridge_api::quantity::find_named_zone;
use nexbridge_types::FleetTime;

const DATE_FORMATS: [&str; 8] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%d.%m.%Y",
    "%d %B %Y",
    "%d %b %Y",
    "%d-%b-%Y",
    "%B %d, %Y",
    "%b %d, %Y",
];
/// Those that ISO 8601 lacks.
const TIME_FORMATS: [&str; 4] = ["%H:%M", "%H:%M:%S", "%I:%M %p", "%I:%M:%S %p"];
const PERIOD_SEPARATORS: [&str; 3] = [" - ", "–", " to "];
const UTC_ABBREVIATIONS: [&str; 2] = ["UTC", "GMT"];
/// An earlier year has fewer than four digits, or no fleet time.
const MIN_YEAR: i16 = 1970;

/// What the options and the unambiguous times of a column show about its other times.
#[derive(Clone, Copy)]
pub(super) struct Conventions<'a> {
    zone: Option<&'a TimeZone>,
    date_order: Option<DateOrder>,
    /// Never `Suffix::Ambiguous`.
    suffix: Option<Suffix>,
}

impl<'a> Conventions<'a> {
    pub fn from_column(texts: &[impl AsRef<str>], options: &'a TimeOptions) -> Self {
        let starts = || texts.iter().map(|text| split_start(text.as_ref()).0);
        let date_order = (options.date_order).or_else(|| starts().find_map(infer_date_order));
        Self {
            zone: options.time_zone.as_ref(),
            date_order,
            suffix: infer_suffix(starts().flat_map(|text| convert_to_iso(text, date_order))),
        }
    }

    /// No other row can show that `13:00-05:00` is no period, and an argument names one time.
    pub fn from_argument(text: &str, options: &'a TimeOptions) -> Self {
        let mut conventions = Self::from_column(&[text], options);
        if let Some(Suffix::Ambiguous([start, end])) = classify_suffix(text, None)
            && options.time_zone.is_none()
            && Time::MIN < end
            && end <= start
        {
            conventions.suffix = Some(Suffix::Offset);
        }
        conventions
    }
}

/// Removes an abbreviation such as ` (CET)` or ` UTC`, and returns it too.
fn split_abbreviation(text: &str) -> (&str, Option<&str>) {
    let Some((time_text, word)) = text.trim().rsplit_once(' ') else {
        return (text.trim(), None);
    };
    let word = word.trim_matches(['(', ')']);
    if word.len() < 3 || !word.bytes().all(|byte| byte.is_ascii_uppercase()) {
        return (text.trim(), None);
    }
    (time_text.trim_end(), Some(word))
}

fn split_period(text: &str) -> Option<(&str, &str)> {
    let period = (PERIOD_SEPARATORS.iter()).find_map(|separator| text.split_once(separator));
    period.filter(|(start, _)| start.contains(':'))
}

/// Returns the time or the start of the period that `text` is, and its abbreviation. That of a period's end applies
/// only if it names UTC, because the offset may change within the period.
fn split_start(text: &str) -> (&str, Option<&str>) {
    let Some((start_text, end_text)) = split_period(text) else {
        return split_abbreviation(text);
    };
    let (start_text, abbreviation) = split_abbreviation(start_text);
    let end_abbreviation = split_abbreviation(end_text).1;
    let utc_abbreviation = end_abbreviation.filter(|word| UTC_ABBREVIATIONS.contains(word));
    (start_text, abbreviation.or(utc_abbreviation))
}

/// Returns the date with which `text` starts in the first of `formats` that fits, and the rest of `text`.
fn parse_date_prefix<'a>(text: &'a str, formats: &[&str]) -> Option<(Date, &'a str)> {
    formats.iter().find_map(|format| {
        let (fields, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
        let date = fields.to_date().ok()?;
        (date.year() >= MIN_YEAR).then_some((date, text.get(length..)?))
    })
}

fn parse_ordered_date(text: &str, order: DateOrder) -> Option<(Date, &str)> {
    match order {
        DateOrder::DayFirst => parse_date_prefix(text, &["%d/%m/%Y", "%d-%m-%Y"]),
        DateOrder::MonthFirst => parse_date_prefix(text, &["%m/%d/%Y", "%m-%d-%Y"]),
    }
}

fn list_date_readings(text: &str) -> [Option<(Date, &str)>; 2] {
    [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| parse_ordered_date(text, order))
}

fn infer_date_order(text: &str) -> Option<DateOrder> {
    match list_date_readings(text) {
        [Some(_), None] => Some(DateOrder::DayFirst),
        [None, Some(_)] => Some(DateOrder::MonthFirst),
        _ => None,
    }
}

fn split_date(text: &str, order: Option<DateOrder>) -> Result<(Date, &str), TimeError> {
    if let Some(parts) = parse_date_prefix(text, &DATE_FORMATS) {
        return Ok(parts);
    }
    match (list_date_readings(text), order) {
        ([None, None], _) => Err(TimeError::Malformed),
        (_, Some(order)) => parse_ordered_date(text, order).ok_or(TimeError::OtherDateOrder),
        ([Some(first), Some(second)], None) if first == second => Ok(first),
        _ => Err(TimeError::AmbiguousDateOrder),
    }
}

/// The result may still be malformed.
fn convert_to_iso(text: &str, order: Option<DateOrder>) -> Result<String, TimeError> {
    let (date, rest) = match split_date(text, order) {
        // It may be in the basic format of ISO 8601.
        Err(TimeError::Malformed) => return Ok(text.into()),
        result => result?,
    };
    let rest = rest.strip_prefix(',').unwrap_or(rest);
    let time = (TIME_FORMATS.iter()).find_map(|format| Time::strptime(format, rest.trim()).ok());
    Ok(match time {
        Some(time) => date.to_datetime(time).to_string(),
        None => format!("{date}{}", rest.replace(" +", "+").replace(" -", "-")),
    })
}

fn convert_to_fleet_time(time: Timestamp) -> FleetTime {
    FleetTime(time.as_millisecond().max(0).cast_unsigned())
}

fn resolve_local_time(
    local: DateTime,
    zone: &TimeZone,
    abbreviation: Option<&str>,
) -> Result<Candidates, TimeError> {
    let candidates = zone.to_ambiguous_timestamp(local);
    let mut times = Vec::from_iter(
        [candidates.earlier(), candidates.later()]
            .into_iter()
            .flatten(),
    );
    times.retain(|time| zone.to_datetime(*time) == local);
    if times.is_empty() {
        return Err(TimeError::Skipped);
    }
    if let Some(abbreviation) = abbreviation {
        times.retain(|time| zone.to_offset_info(*time).abbreviation() == abbreviation);
    }
    let (earlier, later) = (times.first().zip(times.last())).ok_or(TimeError::OtherAbbreviation)?;
    Ok(Candidates {
        earlier: convert_to_fleet_time(*earlier),
        later: convert_to_fleet_time(*later),
    })
}

/// Returns `text` in ISO 8601, and what follows a hyphen without spaces if that ends a period.
fn split_iso_period(
    text: &str,
    conventions: Conventions,
) -> Result<(String, Option<String>), TimeError> {
    let text = convert_to_iso(text, conventions.date_order)?;
    let suffix = match classify_suffix(&text, conventions.zone) {
        Some(Suffix::Ambiguous(_)) => Some(conventions.suffix.ok_or(TimeError::AmbiguousPeriod)?),
        // The zone has that offset, but so may the end of one period of a day.
        Some(Suffix::Offset) => conventions.suffix.or(Some(Suffix::Offset)),
        suffix => suffix,
    };
    match text
        .rsplit_once('-')
        .filter(|_| suffix == Some(Suffix::PeriodEnd))
    {
        Some((start, end)) => Ok((start.into(), Some(end.into()))),
        None => Ok((text, None)),
    }
}

pub(super) fn parse_start_time(
    text: &str,
    conventions: Conventions,
) -> Result<Candidates, TimeError> {
    let (text, abbreviation) = split_start(text);
    resolve_iso_time(
        &split_iso_period(text, conventions)?.0,
        abbreviation,
        conventions,
    )
}

#[derive(Clone, Copy, PartialEq)]
pub struct PeriodEnd {
    pub time: FleetTime,
    /// Whether it is on the next day only because its time of day precedes the start's, as that of a swapped pair would.
    pub may_be_swapped: bool,
}

/// Like `convert_to_iso`, but `24:00` is the end of the date.
fn convert_end_to_iso(text: &str, order: Option<DateOrder>) -> Result<String, TimeError> {
    let parts = text.split_once("24:00");
    let Some((date_text, rest)) = parts.filter(|(date, _)| date.ends_with([' ', 'T'])) else {
        return convert_to_iso(text, order);
    };
    let iso = convert_to_iso(&format!("{date_text}00:00{rest}"), order)?;
    move_to_next_day(Pieces::parse(&iso).map_err(|_| TimeError::Malformed)?)
}

fn move_to_next_day(pieces: Pieces) -> Result<String, TimeError> {
    let next_date = pieces.date().tomorrow().map_err(|_| TimeError::Malformed)?;
    Ok(pieces.with_date(next_date).to_string())
}

/// Returns the end of the period `text`, or else `end_text`. An end without a date is the next such time after `start`.
pub(super) fn parse_end_time(
    text: &str,
    end_text: Option<&str>,
    start: FleetTime,
    conventions: Conventions,
) -> Result<Option<PeriodEnd>, TimeError> {
    let (start_text, start_abbreviation) = split_start(text);
    let (start_iso, suffix) = split_iso_period(start_text, conventions)?;
    let period_end = split_period(text).map(|(_, end)| end);
    let Some((end_text, abbreviation)) =
        (end_text.or(period_end).or(suffix.as_deref())).map(split_abbreviation)
    else {
        return Ok(None);
    };
    let abbreviation =
        abbreviation.or(start_abbreviation.filter(|word| UTC_ABBREVIATIONS.contains(word)));
    let resolve_end =
        |iso: &str, may_be_swapped| match resolve_iso_time(iso, abbreviation, conventions) {
            Ok(end) => Ok([end.earlier, end.later]
                .into_iter()
                .find(|end| *end > start)
                .map(|time| {
                    Some(PeriodEnd {
                        time,
                        may_be_swapped,
                    })
                })),
            // The period ends where daylight saving time starts, and so where the next row does.
            Err(TimeError::Skipped) => Ok(Some(None)),
            Err(error) => Err(error),
        };
    let clock_text = end_text
        .strip_prefix("24:")
        .map_or(end_text.into(), |rest| format!("00:{rest}"));
    let Some(time) =
        (TIME_FORMATS.iter()).find_map(|format| Time::strptime(format, &clock_text).ok())
    else {
        return resolve_end(
            &convert_end_to_iso(end_text, conventions.date_order)?,
            false,
        )?
        .ok_or(TimeError::EarlyEnd);
    };
    let pieces = Pieces::parse(&start_iso).map_err(|_| TimeError::Malformed)?;
    let start_time = pieces.time().unwrap_or(Time::MIN);
    let pieces = pieces.with_time(time);
    if let Some(end) = resolve_end(&pieces.to_string(), false)? {
        return Ok(end);
    }
    // An evening or a whole day may end at `00:00`.
    let ends_day = end_text.starts_with("24:")
        || (time == Time::MIN && (start_time == Time::MIN || start_time.hour() >= 12));
    resolve_end(&move_to_next_day(pieces)?, !ends_day)?.ok_or(TimeError::EarlyEnd)
}

fn resolve_iso_time(
    text: &str,
    abbreviation: Option<&str>,
    conventions: Conventions,
) -> Result<Candidates, TimeError> {
    let named_zone = find_named_zone(text).map_err(TimeError::InvalidZone)?;
    if let Ok(time) = text.parse().map(convert_to_fleet_time) {
        return Ok(Candidates {
            earlier: time,
            later: time,
        });
    }
    let local = (text.parse::<DateTime>().ok())
        .filter(|local| local.year() >= MIN_YEAR)
        .ok_or(TimeError::Malformed)?;
    if abbreviation.is_some_and(|word| UTC_ABBREVIATIONS.contains(&word)) {
        return resolve_local_time(local, &TimeZone::UTC, None);
    }
    let zone = (named_zone.as_ref().or(conventions.zone)).ok_or(TimeError::MissingZone)?;
    resolve_local_time(local, zone, abbreviation)
}
