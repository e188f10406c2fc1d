//! Power, energy and times as operators type and read them.

use jiff::fmt::temporal::{Pieces, PiecesOffset};
use jiff::tz::TimeZone;
use nexbridge_types::Power;
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::units::METRIC_PREFIXES;

pub use nexbridge_types::units::format_quantity;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParsePowerError {
    #[error("power `{0}` has no unit; append W, kW, MW or GW, as in 180MW")]
    MissingUnit(String),
    #[error("`{0}` is not a unit of power; use W, kW, MW or GW")]
    UnknownUnit(String),
    #[error("`mW` means milliwatts; write MW for megawatts")]
    Milliwatts,
    #[error("the comma in `{0}` is ambiguous; use a decimal point and no thousands separator")]
    AmbiguousComma(String),
    #[error("power `{0}` is not a number and a unit, such as 180MW or -40MW")]
    InvalidNumber(String),
    #[error("power `{0}` exceeds the limit of 10,000 GW")]
    OutOfRange(String),
}

/// Parses text such as `180MW` or `-1.5 GW`. Only zero needs no unit.
pub fn parse_power(text: &str) -> Result<Power, ParsePowerError> {
    let text = text.trim();
    let number = text.trim_end_matches(char::is_alphabetic);
    let unit = &text[number.len()..];
    if number.contains(',') {
        return Err(ParsePowerError::AmbiguousComma(text.into()));
    }
    let value: f64 = (number.trim().replace('−', "-").parse().ok())
        .filter(|value: &f64| value.is_finite())
        .ok_or_else(|| ParsePowerError::InvalidNumber(text.into()))?;
    let scale = match unit {
        "" if value == 0.0 => 1.0,
        "" => return Err(ParsePowerError::MissingUnit(text.into())),
        "mW" => return Err(ParsePowerError::Milliwatts),
        _ => {
            (METRIC_PREFIXES.iter())
                .find(|(prefix, _)| unit.eq_ignore_ascii_case(&format!("{prefix}W")))
                .ok_or_else(|| ParsePowerError::UnknownUnit(unit.into()))?
                .1
        }
    };
    convert_to_power(value * scale).ok_or_else(|| ParsePowerError::OutOfRange(text.into()))
}

/// Returns `None` unless `watts` is a number within the range of a setpoint.
pub fn convert_to_power(watts: f64) -> Option<Power> {
    (watts.abs() <= MAX_SETPOINT_POWER.0 as f64).then(|| Power(watts.round() as i64))
}

/// Formats milliseconds since the Unix epoch, as in `2027-01-08T03:49:51Z`.
pub fn format_time(time_ms: u64) -> String {
    let time = (i64::try_from(time_ms).ok())
        .and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    format!("{:.0}", time.unwrap_or(jiff::Timestamp::MAX))
}

/// Parses an ISO 8601 date or time into milliseconds since the Unix epoch. Without an offset it is UTC.
pub fn parse_time(text: &str) -> Result<i64, String> {
    let zone = find_named_zone(text)?.unwrap_or(TimeZone::UTC);
    let timestamp = text.parse().or_else(|_| zone.to_timestamp(text.parse()?));
    (timestamp.map(jiff::Timestamp::as_millisecond))
        .map_err(|_| "expected a date or time such as 2027-01-31 or 2027-01-31T08:00+01:00".into())
}

/// Returns the zone of a time such as `2027-01-31T08:00[Asia/Tokyo]`, which parsing a civil time or a
/// timestamp discards. A numeric offset must be that of the zone.
pub fn find_named_zone(text: &str) -> Result<Option<TimeZone>, &'static str> {
    let Ok(pieces) = Pieces::parse(text) else {
        return Ok(None);
    };
    let zone = (pieces.to_time_zone()).map_err(|_| "names an unknown time zone")?;
    if let (Some(zone), Some(offset), Ok(time)) = (&zone, pieces.to_numeric_offset(), text.parse())
        && pieces.offset() != Some(PiecesOffset::Zulu)
        && zone.to_offset(time) != offset
    {
        return Err("has a UTC offset that its time zone does not have at that time");
    }
    Ok(zone)
}

#[cfg(test)]
mod tests {
    use super::ParsePowerError::*;
    use super::*;

    #[test]
    fn time_that_names_its_zone_is_not_read_as_utc() {
        let expected = parse_time("2027-01-31T09:00Z");
        assert_eq!(parse_time("2027-01-31T18:00[+09:00]"), expected);
        assert!(parse_time("2027-01-31T18:00[Nowhere/City]").is_err());
        assert_eq!(parse_time("2027-01-31T18:00+09:00[+09:00]"), expected);
        assert_eq!(parse_time("2027-01-31T09:00Z[+09:00]"), expected);
        assert!(parse_time("2027-01-31T18:00+01:00[+09:00]").is_err());
    }

    #[test]
    fn ordinary_spellings_are_parsed() {
        for (text, expected_w) in [
            ("180MW", 180_000_000),
            ("-40MW", -40_000_000),
            ("−40 mw\r", -40_000_000),
            ("+1.5gw", 1_500_000_000),
            ("0.007kW", 7),
            ("1e3 W", 1_000),
            ("0", 0),
        ] {
            assert_eq!(parse_power(text), Ok(Power(expected_w)), "{text}");
        }
    }

    #[test]
    fn ambiguous_input_is_refused_with_its_cause() {
        for (text, expected_error) in [
            ("180", MissingUnit("180".into())),
            ("180MWh", UnknownUnit("MWh".into())),
            ("180mW", Milliwatts),
            ("1,500MW", AmbiguousComma("1,500MW".into())),
            ("NaN MW", InvalidNumber("NaN MW".into())),
            ("", InvalidNumber(String::new())),
            ("10001GW", OutOfRange("10001GW".into())),
        ] {
            assert_eq!(parse_power(text), Err(expected_error));
        }
    }

    #[test]
    fn times_are_utc_unless_they_have_an_offset() {
        for text in ["2027-01-15", "2027-01-15 00:00", "2027-01-15T01:00+01:00"] {
            assert_eq!(parse_time(text), Ok(1_799_971_200_000), "{text}");
        }
        assert!(parse_time("01/02/2027").is_err());
        assert_eq!(format_time(1_799_971_200_000), "2027-01-15T00:00:00Z");
    }

    #[test]
    fn quantities_get_a_prefix() {
        assert_eq!(format_quantity(179_982_400, "W"), "179.982 MW");
        assert_eq!(format_quantity(-2_000, "Wh"), "-2 kWh");
        assert_eq!(format_quantity(0, "W"), "0 W");
    }
}
