//! Days and months in UTC, and the intervals that start within them.

use jiff::civil::Date;
use jiff::tz::Offset;
use jiff::{Timestamp, ToSpan};
use nexbridge_settlement::{Interval, Schedule};
use nexbridge_types::FleetTime;
use std::fmt;
use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    All,
    Interval(Interval),
    Day(Date),
    /// Its first day.
    Month(Date),
}

#[derive(Debug, thiserror::Error)]
pub enum SelectionError {
    #[error("expected a date of the form {0}")]
    Format(&'static str),
    #[error("{0} ends before the fleet's first interval starts")]
    BeforeOrigin(Selection),
}

fn to_timestamp(time_ms: u64) -> Timestamp {
    (time_ms
        .try_into()
        .ok()
        .and_then(|ms| Timestamp::from_millisecond(ms).ok()))
    .unwrap_or(Timestamp::MAX)
}

/// RFC 3339 in UTC, to the second.
pub fn format_time(time_ms: u64) -> String {
    format!("{:.0}", to_timestamp(time_ms))
}

/// Formats the start of `interval` like [`format_time`].
pub(crate) fn format_start_time(schedule: Schedule, interval: Interval) -> String {
    let FleetTime(time_ms) = schedule.get_start_time(interval);
    format_time(time_ms)
}

impl Selection {
    pub fn parse_day(text: &str) -> Result<Self, SelectionError> {
        (Date::strptime("%Y-%m-%d", text).map(Self::Day))
            .map_err(|_| SelectionError::Format("YYYY-MM-DD"))
    }

    pub fn parse_month(text: &str) -> Result<Self, SelectionError> {
        (Date::strptime("%Y-%m-%d", format!("{text}-01")).map(Self::Month))
            .map_err(|_| SelectionError::Format("YYYY-MM"))
    }

    /// The month in which `interval` starts.
    pub fn find_month(schedule: Schedule, interval: Interval) -> Self {
        let start = to_timestamp(schedule.get_start_time(interval).0);
        Self::Month(Offset::UTC.to_datetime(start).date().first_of_month())
    }

    pub fn get_intervals(
        self,
        schedule: Schedule,
    ) -> Result<RangeInclusive<Interval>, SelectionError> {
        let (first_day, length) = match self {
            Self::All => return Ok(0..=Interval::MAX),
            Self::Interval(interval) => return Ok(interval..=interval),
            Self::Day(day) => (day, 1.day()),
            Self::Month(first_day) => (first_day, 1.month()),
        };
        let [first, end] = [first_day, first_day.saturating_add(length)].map(|day| {
            let midnight = Offset::UTC.to_timestamp(day.into());
            let time_ms = midnight.map_or(0, |time| time.as_millisecond().max(0) as u64);
            let index = time_ms
                .saturating_sub(schedule.origin.0)
                .div_ceil(schedule.interval_ms);
            index.try_into().unwrap_or(Interval::MAX)
        });
        Ok(first
            ..=end
                .checked_sub(1)
                .ok_or(SelectionError::BeforeOrigin(self))?)
    }
}

impl fmt::Display for Selection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => formatter.write_str("all intervals"),
            Self::Interval(interval) => write!(formatter, "interval {interval}"),
            Self::Day(day) => write!(formatter, "{day}"),
            Self::Month(day) => write!(formatter, "{:04}-{:02}", day.year(), day.month()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_belongs_to_the_month_in_which_it_starts() {
        // 2024-01-31T23:57:00Z, before a February of 29 days.
        let schedule = Schedule {
            origin: FleetTime(1_706_745_420_000),
            interval_ms: 300_000,
        };
        let get_month = |text| {
            Selection::parse_month(text)
                .unwrap()
                .get_intervals(schedule)
        };
        assert_eq!(get_month("2024-01").unwrap(), 0..=0);
        assert_eq!(get_month("2024-02").unwrap(), 1..=29 * 288);
        assert!(get_month("2023-12").is_err());
        assert_eq!(
            Selection::find_month(schedule, 29 * 288 + 1).to_string(),
            "2024-03"
        );
        assert!(Selection::parse_day("2023-02-29").is_err());
    }
}
