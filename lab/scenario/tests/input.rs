//! Input files as spreadsheets save them, and the errors for bad ones.

use nexbridge_scenario::{
    FileError, Settings, Site, read_faults, read_links, read_setpoints, read_sites,
};
use nexbridge_types::{Energy, NodeId};
use proptest::prelude::*;
use std::path::Path;

const SITES_HEADER: &str = "site_id,capacity_kwh,max_charge_kw,max_discharge_kw,initial_soc_percent,round_trip_efficiency_percent";
const SITE_ROWS: &str = "0,1500,750,750.5,48.25,90\n1,2000,0,500,51,88.5\n5,500,500,500,0,100\n";

fn read_bytes<T>(
    bytes: impl AsRef<[u8]>,
    read_file: impl Fn(&Path) -> Result<T, FileError>,
) -> Result<T, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read_file(file.path()).map_err(|error| {
        error
            .to_string()
            .replace(file.path().to_str().unwrap(), "FILE")
    })
}

fn read_clean_sites() -> Vec<Site> {
    read_bytes(format!("{SITES_HEADER}\n{SITE_ROWS}"), read_sites).unwrap()
}

#[track_caller]
fn assert_error<T>(result: Result<T, String>, expected: &str) {
    let message = result.err().expect("the file is invalid");
    assert!(message.contains(expected), "{message}");
}

#[test]
fn spreadsheet_variants_give_the_same_sites() {
    let expected = read_clean_sites();
    assert_eq!(
        (
            expected[0].nameplate.max_discharge.0,
            expected[0].initial_soc_percent
        ),
        (750_500, 48.25)
    );
    let clean = format!("{SITES_HEADER}\n{SITE_ROWS}");
    let european = clean.replace(',', ";").replace('.', ",");
    let variants = [
        european.replace("1500", "1.500"),
        format!("sep=;\n{european}"),
        european,
        format!("\u{feff}{clean}"),
        clean.to_uppercase(),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\r"),
        clean.replace('\n', "\n\n,,,,,\n"),
        clean.replace('\n', ",\n"),
        clean.replace(',', " , "),
        clean.replace("capacity_kwh", "Capacity (kWh)"),
        clean.replace("initial_soc_percent", "Initial SoC (%)"),
        clean.replace("1500", "\"1,500\"").replace(",90", ",90%"),
        clean
            .replace("1500", "1500 kWh")
            .replace("750.5", "750.5kW"),
        format!("{SITES_HEADER}\n-,(kWh),kW,[kw],%,percent\n{SITE_ROWS}"),
        format!("Fleet \"North\n,,,\n{clean}"),
    ];
    for variant in variants {
        assert_eq!(
            read_bytes(&variant, read_sites).as_ref(),
            Ok(&expected),
            "{variant}"
        );
    }
    let utf16: Vec<_> = format!("\u{feff}{}", clean.replace(',', "\t"))
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    assert_eq!(read_bytes(&utf16, read_sites), Ok(expected));
    assert_error(read_bytes(&utf16[2..], read_sites), "save it as UTF-8");
}

#[test]
fn row_of_other_units_is_an_error() {
    let setpoints = read_bytes("time_s,power_mw\n-,kW\n0,1", read_setpoints);
    assert_error(setpoints, "line 2");
}

#[test]
fn ambiguous_number_is_an_error() {
    let read_capacity = |separator: &str, capacity: &str| {
        let text = format!("{SITES_HEADER}\n0,CAPACITY,1,1,50,90")
            .replace(',', separator)
            .replace("CAPACITY", capacity);
        read_bytes(text, read_sites).map(|sites| sites[0].nameplate.capacity)
    };
    assert_error(
        read_capacity(";", "1.500"),
        "line 2: capacity_kwh `1.500` is ambiguous",
    );
    assert_error(read_capacity(",", "\"1,500\""), "is ambiguous");
    assert_error(
        read_capacity(",", "1,5"),
        "7 values but the header has 6 columns",
    );
    assert_eq!(read_capacity(",", "1.500"), Ok(Energy(1500)));
    assert_eq!(read_capacity(";", "0,500"), Ok(Energy(500)));
}

#[test]
fn range_of_the_column_resolves_the_decimal_mark() {
    for level in ["48.125", "48,125"] {
        let text = format!("{}\n0;1;1;1;{level};90", SITES_HEADER.replace(',', ";"));
        assert_eq!(
            read_bytes(text, read_sites).unwrap()[0].initial_soc_percent,
            48.125
        );
    }
}

#[test]
fn parentheses_mean_a_negative_number() {
    let setpoints = read_bytes("time_s,power_mw\n0,(1.5)", read_setpoints).unwrap();
    assert_eq!(setpoints[0].power.0, -1_500_000);
}

#[test]
fn comma_in_a_site_list_must_not_be_a_thousands_separator() {
    let site = read_clean_sites()[0];
    let sites = [1, 2, 234, 1234].map(|id| Site {
        id: NodeId(id),
        ..site
    });
    let read_list = |list: &str| {
        let text = format!("time_s;action;sites;duration_s\n1;kill;{list};1");
        read_bytes(text, |path| read_faults(path, &sites, 3)).map(|faults| faults[0].format_nodes())
    };
    assert_error(read_list("1,234"), "line 2: sites `1,234` is ambiguous");
    assert_eq!(read_list("2,234").as_deref(), Ok("2 234"));
}

#[test]
fn errors_name_the_line_and_the_value() {
    for (row, expected) in [
        (
            "0,1,1,1,50,90",
            "FILE, line 7: site_id `0` already occurs on line 3",
        ),
        (
            "7,NaN,1,1,50,90",
            "line 7: capacity_kwh `NaN` is not a number",
        ),
        (
            "7,1,-1,1,50,90",
            "line 7: max_charge_kw `-1` is outside the range",
        ),
        (
            "7,1,1,1,101,90",
            "initial_soc_percent `101` is outside the range 0 to 100",
        ),
        (
            "7,1,1,1,50,0.9",
            "round_trip_efficiency_percent `0.9` is outside",
        ),
        ("7.5,1,1,1,50,90", "site_id `7.5` is not an integer"),
        ("7,2 MWh,1,1,50,90", "capacity_kwh `2 MWh` is not a number"),
        ("7,1,1", "max_discharge_kw is empty"),
    ] {
        assert_error(
            read_bytes(
                format!("Title\n{SITES_HEADER}\n{SITE_ROWS}\n{row}\n"),
                read_sites,
            ),
            expected,
        );
    }
    assert_error(
        read_bytes(SITES_HEADER.replace("_kwh", "_mwh"), read_sites),
        "missing: capacity_kwh)",
    );
    assert_error(read_bytes(SITES_HEADER, read_sites), "lists no sites");
    assert_error(
        read_bytes("time_s,power_mw\n5,1\n5,2", read_setpoints),
        "line 3: time_s `5` already occurs",
    );
    assert_error(
        read_bytes("duration_s = 5\nloss_percent = 200", Settings::load),
        "line 2: loss_percent `200`",
    );
    assert_error(
        read_bytes("duraton_s = 5", Settings::load),
        "unknown field `duraton_s`",
    );
}

#[test]
fn links_are_undirected_and_between_known_sites() {
    let sites = read_clean_sites();
    let read_rows = |rows: &str| {
        read_bytes(format!("site_a,site_b\n{rows}"), |path| {
            read_links(path, Some(&sites))
        })
    };
    assert_eq!(
        read_rows("5,0\n1,0\n0,5"),
        Ok(vec![(NodeId(0), NodeId(1)), (NodeId(0), NodeId(5))])
    );
    assert_error(read_rows("0,2"), "line 2: site_b `2` is not in the list");
    assert_error(read_rows("1,1"), "equals site_a");
}

#[test]
fn fault_lists_expand_ranges_and_gateways() {
    let sites = read_clean_sites();
    let read_rows = |rows: &str| {
        read_bytes(
            format!("time_s,action,sites,duration_s,value\n{rows}"),
            |path| read_faults(path, &sites, 3),
        )
    };
    let fault = read_rows("1.5,Clock Skew,G2 1-5 0 1 g0,,-60")
        .unwrap()
        .remove(0);
    assert_eq!(
        (fault.format_nodes().as_str(), fault.duration_s, fault.value),
        ("0-1 5 g0 g2", None, Some(-60.0))
    );
    assert_eq!(read_rows("1,kill,5.0,1,").unwrap()[0].nodes, [NodeId(5)]);
    for (row, expected) in [
        ("1,crash,0,1,", "action `crash` is not one of kill, pause"),
        ("1,kill,g3,1,", "node `g3` is not in the fleet"),
        (
            "1,kill,0-2000000000,1,",
            "node `2000000000` is not in the fleet",
        ),
        ("1,kill,5-1,1,", "`5-1` is not an ascending range"),
        ("1,kill,05-Jan,1,", "converted a range to a date"),
        ("1,kill,,1,", "sites is empty"),
        ("1,loss,0,1,", "value is empty"),
        ("1,battery_trip,g0,1,", "has no battery"),
    ] {
        assert_error(read_rows(row), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn accepted_setpoints_are_sorted_and_bad_ones_have_a_line(body in "([0-9]{1,4},[-0-9.,;\" eé]{0,6}\n){1,3}") {
        match read_bytes(format!("time_s,power_mw\n{body}"), read_setpoints) {
            Ok(setpoints) => prop_assert!(setpoints.is_sorted_by(|left, right| left.time_s < right.time_s)),
            Err(message) => prop_assert!(message.starts_with("FILE, line "), "{message}"),
        }
    }
}

#[test]
fn inverters_need_one_row_per_site_and_ignore_other_sites() {
    let read_rows = |ids: &[u32]| {
        let header = "Site ID;Gain;Offset (percent);dead_time_s;lag_s;lag_order;damping_ratio;\
            ramp_limit_percent_per_s;reading_refresh_s;reading_noise_percent;hidden_limit_percent\n";
        let rows = ids
            .iter()
            .map(|id| format!("{id};0,97;0,3;0;0,{id}5;1;;Inf;1;0,2;100\n"));
        read_bytes(header.to_owned() + &rows.collect::<String>(), |path| {
            nexbridge_scenario::read_inverters(path, &read_clean_sites())
        })
    };
    let inverters = read_rows(&[5, 7, 1, 0]).unwrap();
    let lags_s: Vec<_> = inverters.iter().map(|inverter| inverter.lag_s).collect();
    assert_eq!(lags_s, [0.05, 0.15, 0.55]);
    assert_eq!(inverters[0].ramp_limit_percent_per_s, f64::INFINITY);
    assert_error(read_rows(&[0, 1]), "no row for site 5");
    assert_error(read_rows(&[0, 1, 5, 1]), "already occurs on line 3");
}

#[test]
fn timer_columns_are_optional_and_reject_contradictions() {
    use nexbridge_scenario::RevertTimer;
    let read_timer = |columns: &str, values: &str| {
        let header = "site_id,gain,offset_percent,dead_time_s,lag_s,lag_order,damping_ratio,\
            ramp_limit_percent_per_s,reading_refresh_s,reading_noise_percent,hidden_limit_percent";
        let rows = [0, 1, 5].map(|id| format!("{id},1,0,0,0.05,1,,inf,0,0,100{values}\n"));
        read_bytes(format!("{header}{columns}\n{}", rows.concat()), |path| {
            nexbridge_scenario::read_inverters(path, &read_clean_sites())
        })
        .map(|inverters| inverters[0].revert_timer)
    };
    let both = ",Revert timer,Revert delay (s)";
    let late = RevertTimer::Late { max_delay_s: 1.5 };
    for (columns, values, expected) in [
        ("", "", RevertTimer::Exact),
        (both, ",,", RevertTimer::Exact),
        (both, ",Whole seconds,0", RevertTimer::WholeSeconds),
        (both, ",late,1.5", late),
        (",revert_delay_s", ",1.5", late),
    ] {
        assert_eq!(read_timer(columns, values).unwrap(), expected, "{values}");
    }
    assert_error(read_timer(both, ",late,"), "needs a revert_delay_s");
    assert_error(read_timer(both, ",exact,1"), "applies only to");
    assert_error(read_timer(both, ",early,"), "is not one of");
}
