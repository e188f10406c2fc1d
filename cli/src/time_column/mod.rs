//! The start times of a table's rows, as markets and spreadsheets write them. An ambiguous time is refused.

mod period;
mod repeated_hour;
mod spelling;
mod table;
#[cfg(test)]
mod tests;

pub use spelling::PeriodEnd;
pub use table::{ENTSO_E_ZONES, Layout, TimedRow, read_timed_rows};

use jiff::tz::TimeZone;
use nexbridge_types::FleetTime;
use repeated_hour::resolve_repeated_times;
use spelling::{Conventions, parse_start_time};
use std::fmt;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum DateOrder {
    /// 03/02/2027 is in February
    DayFirst,
    /// 03/02/2027 is in March
    MonthFirst,
}

#[derive(Clone, Default, clap::Args)]
pub struct TimeOptions {
    /// The zone of times without an offset, such as UTC or Europe/Berlin
    #[arg(long, value_name = "NAME", value_parser = TimeZone::get)]
    pub time_zone: Option<TimeZone>,
    /// How to read a date such as 03/02/2027, unless another date shows that
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
}

/// Its text follows the name and the value of the cell or argument.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TimeError {
    Malformed,
    AmbiguousDateOrder,
    OtherDateOrder,
    AmbiguousPeriod,
    MissingZone,
    OtherAbbreviation,
    InvalidZone(&'static str),
    Skipped,
    Repeated,
    EarlyEnd,
}

impl fmt::Display for TimeError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Malformed => "is not a time such as 2027-01-31 08:00+01:00, with a four-digit year",
            Self::AmbiguousDateOrder => "does not show the order of day and month; pass --date-order day-first or --date-order month-first",
            Self::OtherDateOrder => "has another order of day and month than --date-order or the other rows",
            Self::AmbiguousPeriod => "may be a period instead of a time with a UTC offset; put spaces around the hyphen of a period, or a T between the date and a time",
            Self::MissingZone => "has no UTC offset; append one such as Z or +01:00, or pass --time-zone",
            Self::OtherAbbreviation => "has an abbreviation that the time zone does not have at that time",
            Self::InvalidZone(reason) => reason,
            Self::EarlyEnd => "is not after its start",
            Self::Skipped => "does not exist in that time zone",
            Self::Repeated => "occurs twice in that time zone; append its UTC offset or the zone's abbreviation, or list both hours in order",
        })
    }
}

/// Parses one time of the command line.
pub fn parse_time_argument(text: &str, options: &TimeOptions) -> Result<FleetTime, TimeError> {
    let conventions = Conventions::from_argument(text, options);
    resolve_repeated_times(&[parse_start_time(text, conventions)]).remove(0)
}

/// Returns one result for each of `texts`, which are a column in the file's order. A period stands for its start.
fn parse_time_column(texts: &[String], options: &TimeOptions) -> Vec<Result<FleetTime, TimeError>> {
    let conventions = Conventions::from_column(texts, options);
    let starts = texts.iter().map(|text| parse_start_time(text, conventions));
    resolve_repeated_times(&Vec::from_iter(starts))
}

/// Whether `text` has the form of a time, even if it lacks a zone or the order of day and month.
fn is_time(text: &str) -> bool {
    parse_time_argument(text, &TimeOptions::default()) != Err(TimeError::Malformed)
}
