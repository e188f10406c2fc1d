use super::*;
use nexbridge_api::quantity::format_time;

const BERLIN: &str = "CET-1CEST,M3.5.0,M10.5.0/3";
const NEW_YORK: &str = "EST5EDT,M3.2.0,M11.1.0";

fn build_options(zone: &str, date_order: Option<DateOrder>) -> TimeOptions {
    TimeOptions {
        time_zone: TimeZone::posix(zone).ok(),
        date_order,
    }
}

/// Takes and returns cells that `|` separates. The result is in UTC, without the year and the seconds.
fn parse_cells(cells: &str, options: &TimeOptions) -> Result<String, TimeError> {
    let texts = Vec::from_iter(cells.split('|').map(String::from));
    let times = parse_time_column(&texts, options).into_iter();
    let times = times.map(|time| Ok(format_time(time?.0)[5..16].to_owned()));
    Ok(times.collect::<Result<Vec<_>, _>>()?.join("|"))
}

#[test]
fn spellings_of_one_time_agree() {
    for text in [
        "2027-02-13T17:00+01:00",
        "20270213T160000Z",
        "2027-02-13 17:00:00 +01:00",
        "2027-02-13 16:00 UTC",
        "13.02.2027 17:00+01:00",
        "13-02-2027 17:00 CET",
        "2/13/2027, 5:00:00 PM",
        "February 13, 2027 5:00 pm",
        "13/02/2027 17:00:00 - 13/02/2027 17:15:00",
        "13.02.2027 16:00 - 13.02.2027 17:00 (UTC)",
        "2027-02-13 17:00 – 18:00",
        "2027-02-13 17:00-18:00",
        "13.02.2027 17:00-18:00",
    ] {
        let time = parse_cells(text, &build_options(BERLIN, None));
        assert_eq!(time.as_deref(), Ok("02-13T16:00"), "{text}");
    }
}

#[test]
fn date_order_comes_from_the_option_or_another_row_and_is_never_guessed() {
    use DateOrder::*;
    for (cells, order, expected) in [
        ("03/02/2027 01:00", Some(DayFirst), Ok("02-03T01:00")),
        ("3/2/2027 1:00:00 AM", Some(MonthFirst), Ok("03-02T01:00")),
        ("03/03/2027 01:00", None, Ok("03-03T01:00")),
        ("12/02/2027|13/02/2027", None, Ok("02-12T00:00|02-13T00:00")),
        ("03/02/2027", None, Err(TimeError::AmbiguousDateOrder)),
        (
            "13/02/2027",
            Some(MonthFirst),
            Err(TimeError::OtherDateOrder),
        ),
        (
            "13/02/2027|02/14/2027",
            None,
            Err(TimeError::OtherDateOrder),
        ),
    ] {
        let times = parse_cells(cells, &build_options("UTC0", order));
        assert_eq!(times, expected.map(String::from), "{cells}");
    }
}

#[test]
fn repeated_time_needs_an_abbreviation_or_both_hours_in_order() {
    for (cells, expected) in [
        ("02:30 (CEST)|02:00 (CET)", Ok("00:30|01:00")),
        ("02:45 (CEST) - 02:00 (CET)", Ok("00:45")),
        ("01:00|02:00|02:00", Ok("23:00|00:00|01:00")),
        ("03:00|02:00|02:00", Ok("02:00|01:00|00:00")),
        ("02:00|02:30|02:00|02:30", Ok("00:00|00:30|01:00|01:30")),
        ("02:30|02:00|02:30|02:00", Ok("01:30|01:00|00:30|00:00")),
        ("01:00|02:00|03:00", Err(TimeError::Repeated)),
        ("02:00|02:30|03:00", Err(TimeError::Repeated)),
        ("02:00|02:00", Err(TimeError::Repeated)),
        ("01:30|02:00|02:00|02:30|02:30", Err(TimeError::Repeated)),
        ("01:00 (CET)", Err(TimeError::OtherAbbreviation)),
    ] {
        let column = format!("31.10.2027 {}", cells.replace('|', "|31.10.2027 "));
        let times = parse_cells(&column, &build_options(BERLIN, None))
            .map(|times| times.replace("10-30T", "").replace("10-31T", ""));
        assert_eq!(times, expected.map(String::from), "{cells}");
    }
}

#[test]
fn other_rows_or_the_zone_show_whether_a_suffix_is_an_offset() {
    for (cells, zone, expected) in [
        ("04:00-05:00", NEW_YORK, Ok("01-12T09:00")),
        ("04:00-05:00", "", Err(TimeError::AmbiguousPeriod)),
        (
            "03:00-05:00|17:00-18:00",
            NEW_YORK,
            Ok("01-12T08:00|01-12T22:00"),
        ),
        (
            "22:00-06:00|06:00-22:00",
            BERLIN,
            Ok("01-12T21:00|01-12T05:00"),
        ),
    ] {
        let column = format!("2027-01-12 {}", cells.replace('|', "|2027-01-12 "));
        let times = parse_cells(&column, &build_options(zone, None));
        assert_eq!(times, expected.map(String::from), "{cells}");
    }
}

#[test]
fn argument_with_a_western_offset_is_a_time_unless_the_zone_contradicts_it() {
    let parse = |text, zone| parse_time_argument(text, &build_options(zone, None));
    let expected = parse("2027-02-01T18:00Z", "").unwrap();
    assert_eq!(parse("2027-02-01 13:00-05:00", ""), Ok(expected));
    assert!(parse("2027-02-01 22:00-06:00", "UTC0").is_err());
    assert_eq!(parse("2027-10-31 02:00", BERLIN), Err(TimeError::Repeated));
}
