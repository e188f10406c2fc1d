//! The CSV file of `prices import`.

use super::interval::find_first_interval;
use crate::time_column::{
    DateOrder, ENTSO_E_ZONES, Layout, TimeError, TimeOptions, TimedRow, read_timed_rows,
};
use nexbridge_settlement::gateway::PriceChange;
use nexbridge_settlement::{Price, Schedule};
use nexbridge_tables::FileError;
use nexbridge_tables::table::{Columns, Row};
use nexbridge_types::manifest::MAX_PRICE_MICROS_PER_KWH;
use std::collections::BTreeMap;
use std::path::Path;

/// A year of 5-minute prices.
const MAX_ROW_COUNT: usize = 110_000;

/// The names without `per` are those of headers such as `Price/MWh`.
const OWN_COLUMNS: &[&str] = &[
    "price_per_mwh",
    "price_per_kwh",
    "price_mwh",
    "price_kwh",
    "throughput_price_per_mwh",
    "throughput_price_per_kwh",
    "throughput_price_mwh",
    "throughput_price_kwh",
];

/// This product's own, those of ENTSO-E, and that of PJM's Data Miner.
fn list_layouts() -> Vec<Layout> {
    let mut layouts = vec![Layout::new(&["start_time"], OWN_COLUMNS)];
    layouts
        .extend(ENTSO_E_ZONES.map(|zone| Layout::from_entso_e(zone, &["day_ahead_price_eur_mwh"])));
    layouts.push(Layout {
        conventions: Some(("UTC0", DateOrder::MonthFirst)),
        ..Layout::new(
            &["datetime_beginning_utc"],
            &["total_lmp_da", "total_lmp_rt"],
        )
    });
    layouts
}

#[derive(Clone, Copy, PartialEq)]
enum PriceKind {
    Energy,
    Throughput,
}

/// Returns the price that a column may hold, also if its name is not that of a layout.
fn classify_column(name: &str) -> Option<PriceKind> {
    if !["price", "per_mwh", "per_kwh", "total_lmp"]
        .iter()
        .any(|part| name.contains(part))
    {
        None
    } else if name.contains("throughput") {
        Some(PriceKind::Throughput)
    } else {
        Some(PriceKind::Energy)
    }
}

fn parse_price_cell(
    row: &Row,
    columns: Columns,
    kind: PriceKind,
) -> Result<Option<Price>, FileError> {
    let (known, unknown): (Vec<_>, Vec<_>) = (row.get_column_names().iter())
        .filter(|name| classify_column(name) == Some(kind))
        .partition(|name| columns.optional.contains(&name.as_str()));
    if let ([], [name, ..]) = (&known[..], &unknown[..]) {
        return Err(row.build_error(format!(
            "the column {name} is not read as a price; name it price_per_mwh, price_per_kwh, throughput_price_per_mwh or throughput_price_per_kwh, or remove it"
        )));
    }
    let mut found = None;
    for name in known {
        let micros_per_kwh = if name.ends_with("kwh") { 1e6 } else { 1e3 };
        let maximum = MAX_PRICE_MICROS_PER_KWH as f64 / micros_per_kwh;
        let minimum = if kind == PriceKind::Energy {
            -maximum
        } else {
            0.0
        };
        let Some(number) = row.get_optional_number(name, minimum..=maximum)? else {
            continue;
        };
        let price = Price((number * micros_per_kwh).round() as i64);
        if let Some((other_name, other_price)) = found.replace((name, price))
            && other_price != price
        {
            return Err(row.build_error(format!("{other_name} and {name} disagree")));
        }
    }
    Ok(found.map(|(_, price)| price))
}

/// Returns at least one change, by strictly ascending interval.
pub fn read_price_file(
    path: &Path,
    schedule: Schedule,
    options: &TimeOptions,
) -> Result<Vec<PriceChange>, FileError> {
    let layout = Layout::detect(path, &list_layouts())?;
    let columns = layout.columns;
    let (mut rows, mut late_lines) = (BTreeMap::new(), Vec::new());
    read_timed_rows(
        path,
        layout,
        &[],
        MAX_ROW_COUNT,
        options,
        |TimedRow {
             row,
             start,
             reject_start,
             ..
         }| {
            let energy_price = parse_price_cell(row, columns, PriceKind::Energy)?;
            let throughput_price = parse_price_cell(row, columns, PriceKind::Throughput)?;
            let time = match start {
                Ok(time) => time,
                // A list of 24 hours a day has an empty row for the hour that daylight saving time skips.
                Err(TimeError::Skipped) if energy_price.or(throughput_price).is_none() => {
                    return Ok(());
                }
                Err(error) => return Err(reject_start(&error)),
            };
            let change = PriceChange {
                first_interval: find_first_interval(schedule, time)
                    .map_err(|reason| reject_start(&reason))?,
                energy_price,
                throughput_price,
            };
            if schedule.origin < time && time < schedule.get_start_time(change.first_interval) {
                late_lines.push(row.line);
            }
            match rows.insert(time, (row.line, change)) {
                Some((line, other)) if other != change => {
                    Err(reject_start(&format!("has other prices in line {line}")))
                }
                _ => Ok(()),
            }
        },
    )?;
    if let [first_line, ..] = late_lines[..] {
        log::warn!(
            "{} of the rows, first line {first_line}, start within an interval of {} s, and apply only from the next one",
            late_lines.len(),
            schedule.interval_ms / 1000
        );
    }
    let mut changes = Vec::<PriceChange>::new();
    for (_, change) in rows.into_values() {
        let earlier = changes.pop_if(|earlier| earlier.first_interval == change.first_interval);
        changes.push(change.merge_over(earlier.unwrap_or_default()));
    }
    if (changes.iter()).all(|change| change.energy_price.or(change.throughput_price).is_none()) {
        return Err(FileError::new(
            path,
            "the file lists no prices in a column price_per_mwh, price_per_kwh, throughput_price_per_mwh or throughput_price_per_kwh",
        ));
    }
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use jiff::Timestamp;
    use jiff::tz::TimeZone;
    use nexbridge_types::FleetTime;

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
        let options = TimeOptions {
            time_zone: has_zone.then_some(zone),
            date_order: None,
        };
        let changes =
            read_price_file(file.path(), schedule, &options).map_err(|error| error.to_string())?;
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
            "start_time,price_per_mwh\n,$\n2027-10-31T00:00Z,$45.50\n2027-10-31T01:00Z,($3.00)\n2027-10-31T02:00Z,0 €\n",
            "Date,Start time,Price per MWh\n2027-10-31,00:00Z,$45.50\n2027-10-31,01:00Z,$-3\n2027-10-31,02:00Z,$0\n",
            "Day-ahead prices\r\nStart time;Price per MWh\r\n31.10.2027 02:00;45,50\r\n31.10.2027 02:00;-3,00\r\n\r\n31.10.2027 03:00;0\r\n",
            "start_time,price_per_mwh\n10/31/2027 2:00,45.5\n10/31/2027 2:00,-3\n31 Oct 2027 03:00,0\n",
            "start_time\tprice_per_mwh\n2027/10/31 1:00\t99\n2027/10/31 2:00\t45.5\n2027/10/31 2:00\t(3)\n2027/10/31 3:00 AM\t0\n",
            "start_time,price_per_mwh\n2027-10-30 19:00-05:00,45.5\n2027-10-31 00:00:00-01:00,-3\n2027-10-31T00:00-02:00,0\n",
        ] {
            assert_eq!(
                read_changes(text, true).unwrap(),
                [(0, Some(45_500)), (4, Some(-3_000)), (8, Some(0))],
                "{text}"
            );
        }
    }

    #[test]
    fn time_after_the_last_interval_is_refused() {
        let schedule = Schedule {
            origin: FleetTime(0),
            interval_ms: 10_000,
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(
            file.path(),
            "start_time,price_per_mwh\n9999-01-01T00:00Z,5\n",
        )
        .unwrap();
        let error = read_price_file(file.path(), schedule, &TimeOptions::default()).unwrap_err();
        assert!(
            error
                .to_string()
                .contains("after the fleet's last interval"),
            "{error}"
        );
    }

    #[test]
    fn order_of_the_rows_does_not_move_the_repeated_hour() {
        let text = "start_time,price_per_mwh\n2027-11-02 00:00,9\n2027-11-01 00:00,9\n2027-10-31 02:00,5\n2027-10-31 02:00,6\n2027-10-31 03:00,7\n";
        let expected = [(0, 5), (4, 6), (8, 7), (92, 9), (188, 9)]
            .map(|(interval, price)| (interval, Some(price * 1_000)));
        assert_eq!(read_changes(text, true), Ok(expected.into()));
    }

    #[test]
    fn price_rows_above_the_header_are_refused() {
        let table = "start_time,throughput_price_per_mwh\n2027-10-31T01:00Z,3\n";
        for (title, is_refused) in [
            ("2027-10-31T00:00Z,45\n", true),
            ("start_time;price\n2027-10-31T00:00Z;45,5\n\n", true),
            ("Exported,2027-10-30T12:00Z\n2027-10-31\nRows,1\n", false),
        ] {
            let error = read_changes(&format!("{title}{table}"), true).err();
            let has_cause = error.map(|error| error.contains("above this header"));
            assert_eq!(has_cause, is_refused.then_some(true), "{title}");
        }
    }

    #[test]
    fn newest_first_list_has_the_repeated_hour_twice() {
        for later_price in [5, 6] {
            let text = format!(
                "start_time,price_per_mwh\n2027-10-31 03:00,7\n2027-10-31 02:00,{later_price}\n2027-10-31 02:00,5\n2027-10-31 01:00,4\n"
            );
            let expected = vec![
                (0, Some(5_000)),
                (4, Some(later_price * 1_000)),
                (8, Some(7_000)),
            ];
            assert_eq!(read_changes(&text, true), Ok(expected));
        }
    }

    #[test]
    fn first_of_two_tables_is_not_skipped() {
        let text = "start_time,price_per_mwh\n2027-10-31T00:00Z,45\n\nstart_time,price_per_mwh,throughput_price_per_mwh\n2027-10-31T01:00Z,50,1\n";
        assert!(read_changes(text, false).unwrap_err().contains("line 4"));
    }

    #[test]
    fn time_that_names_its_zone_is_read_in_that_zone() {
        for has_zone in [false, true] {
            let text = "start_time,price_per_mwh\n2027-10-31T18:00[+09:00],5\n";
            assert_eq!(read_changes(text, has_zone), Ok(vec![(36, Some(5_000))]));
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
            (
                "2027-10-31T08:00Z,",
                false,
                "no prices in a column price_per_mwh",
            ),
            (
                "2027-10-31 03:00,7\n2027-10-31 02:00,5",
                true,
                "occurs twice",
            ),
            (
                "2027-10-31 03:00,7\n2027-10-31 02:30,5",
                true,
                "occurs twice",
            ),
            ("2027-10-31 04:00-05:00,5", true, "may be a period"),
            ("2027-10-31 23:00-00:00,5", false, "may be a period"),
            ("2027-10-31 08-09,5", true, "may be a period"),
            ("2027-10-31 22:00-06:00,5", true, "may be a period"),
            ("2027-10-31 22:00-06:00,5", false, "may be a period"),
            ("2027-10-31 06:00-06:00,5", true, "may be a period"),
            (
                "2027-01-12 18:00-00:00,5\n2027-01-13 00:00-00:00,6",
                true,
                "may be a period",
            ),
            (
                "2027-01-12 22:00-06:00,5\n2027-01-13 06:00-06:00,6",
                false,
                "may be a period",
            ),
            (
                "2027-01-12 22:00-06:00,5\n2027-01-13 00:00-06:00,6",
                false,
                "may be a period",
            ),
            (
                "2027-01-12 22:00-06:00,5\n2027-01-13 00:00-06:00,6",
                true,
                "may be a period",
            ),
            (
                "2027-01-12 00:00-06:00,5\n2027-01-12 22:00-06:00,6\n2027-01-13 22:00-06:00,7",
                false,
                "may be a period",
            ),
            (
                "2027-10-31 06:00-12:00,5\n2027-10-31 22:00-06:00,6",
                false,
                "line 2",
            ),
            (
                "2027-10-31T08:00+01:00[+09:00],5",
                true,
                "offset that its time zone does not have",
            ),
            ("2027-10-31 1000-1012,5", true, "may be a period"),
            (
                "2027-10-31T08:00[Nowhere/City],5",
                true,
                "unknown time zone",
            ),
            (
                ",ct/MWh\n2027-10-31T08:00Z,5",
                false,
                "`ct/MWh` is not a number",
            ),
            ("", false, "lists no prices"),
        ] {
            let message =
                read_changes(&format!("start_time,price_per_mwh\n{rows}\n"), has_zone).unwrap_err();
            assert!(message.contains(expected), "{rows}: {message}");
        }
    }

    #[test]
    fn preambles_headers_and_unit_rows_do_not_change_the_prices() {
        for header in [
            "Start time,Price/MWh,Throughput price per MWh",
            "Start time,2027-10-31\nEnd time,2027-11-01\n\nstart_time,price_per_mwh,volume",
            "start_time,price_per_mwh,volume\n-,MWh",
            "start_time,price_per_mwh,volume\n,EUR/MWh,MW",
            "start_time,price_per_mwh,\"Volume\n(MWh)\"",
            "\"Start\ntime\",\"Price\nper MWh\",price_area",
        ] {
            let text = format!("{header}\n2027-10-31T00:00Z,45,1\n2027-10-31T01:00Z,,1\n");
            let expected = vec![(0, Some(45_000)), (4, None)];
            assert_eq!(read_changes(&text, false), Ok(expected), "{header}");
        }
    }

    #[test]
    fn unused_column_does_not_select_the_decimal_mark() {
        let text = "start_time;hour;price_per_mwh\n2027-10-31T00:00Z;01.00;85,125\n";
        assert!(
            read_changes(text, false)
                .unwrap_err()
                .contains("is ambiguous")
        );
        let text = format!("{text}2027-10-31T01:00Z;02.00;90,25\n");
        let expected = vec![(0, Some(85_125)), (4, Some(90_250))];
        assert_eq!(read_changes(&text, false), Ok(expected));
    }

    #[test]
    fn files_that_would_lose_prices_are_refused_with_their_cause() {
        for (columns, cell, expected) in [
            (
                "Price (ct/kWh),throughput_price_per_kwh",
                "1",
                "price_ct_kwh is not read",
            ),
            (
                "price_per_kwh,throughput_per_kwh",
                "1",
                "throughput_per_kwh is not read",
            ),
            ("price_per_kwh,price_per_kwh", "1", "price_per_kwh twice"),
            (
                "price_per_kwh,note",
                "\"estimate",
                "line 2: a quotation mark is not closed",
            ),
        ] {
            for last_cell in ["", cell] {
                let text = format!(
                    "start_time,{columns}\n2027-10-31T00:00Z,4,{cell}\n2027-10-31T01:00Z,5,{last_cell}\n"
                );
                let message = read_changes(&text, false).unwrap_err();
                assert!(message.contains(expected), "{text}: {message}");
            }
        }
    }

    #[test]
    fn prices_in_a_subunit_are_refused() {
        for header in [
            "Price (¢/kWh)",
            "price_per_kwh\n,CTS/kWh",
            "price_per_kwh\n,GBX/kWh",
        ] {
            let text = format!("start_time,{header}\n2027-10-31T00:00Z,12.5\n");
            assert!(read_changes(&text, false).is_err(), "{header}");
        }
    }

    #[test]
    fn start_just_after_a_boundary_applies_to_that_interval() {
        for (time, expected) in [("00:01", 4), ("00:00.001", 4), ("00:59", 4), ("01:00", 5)] {
            let text = format!("start_time,price_per_mwh\n2027-10-31T01:{time}Z,5\n");
            let changes = read_changes(&text, false);
            assert_eq!(changes, Ok(vec![(expected, Some(5_000))]), "{time}");
        }
    }

    #[test]
    fn unchanged_exports_of_markets_need_no_option() {
        for text in [
            "MTU (CET/CEST),Area,Sequence,Day-ahead Price (EUR/MWh),Intraday Period (CET/CEST),Intraday Price (EUR/MWh)\n\
                01/11/2027 01:00:00 - 01/11/2027 01:15:00,BZN|NL,Without Sequence,45.5,,\n",
            "\"MTU (UTC)\",\"Day-ahead Price [EUR/MWh]\",\"Currency\",\"BZN|NL\"\n\
                \"01.11.2027 00:00 - 01.11.2027 01:00\",\"45.50\",\"EUR\"\n",
            "datetime_beginning_utc,datetime_beginning_ept,pnode_id,system_energy_price_da,total_lmp_da,congestion_price_da\n\
                11/1/2027 12:00:00 AM,10/31/2027 8:00:00 PM,1,44,45.5,1.5\n",
        ] {
            for has_zone in [false, true] {
                let changes = read_changes(text, has_zone);
                assert_eq!(changes, Ok(vec![(96, Some(45_500))]), "{text}");
            }
        }
    }

    #[test]
    fn empty_row_of_the_skipped_hour_is_no_change() {
        let text =
            "start_time,price_per_mwh\n26.03.2028 02:00 - 26.03.2028 03:00,\n2027-10-31T00:00Z,5\n";
        assert_eq!(read_changes(text, true), Ok(vec![(0, Some(5_000))]));
    }

    #[test]
    fn hourly_list_with_a_western_offset_needs_no_time_zone() {
        let text = "start_time,price_per_mwh\n2027-10-31 04:00-05:00,1\n2027-10-31 05:00-05:00,2\n2027-10-31 06:00-05:00,3\n";
        let expected = vec![(36, Some(1_000)), (40, Some(2_000)), (44, Some(3_000))];
        assert_eq!(read_changes(text, false), Ok(expected));
    }

    #[test]
    fn row_that_cannot_be_a_period_shows_that_the_file_has_offsets() {
        let text = "start_time,price_per_mwh\n2027-10-31 04:00-05:00,1\n2027-10-31 05:00-05:00,2\n2027-10-31T06:00-05:00,3\n";
        let expected = vec![(36, Some(1_000)), (40, Some(2_000)), (44, Some(3_000))];
        assert_eq!(read_changes(text, false), Ok(expected));
    }
}
