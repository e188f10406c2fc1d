//! `nexbridge ledger` on ledgers that sites have written, and recovery of those ledgers.

mod sites;

use nexbridge_ledger::{LEDGER_FILE_NAME, back_up_ledger, read_trace_rows, restore_ledger};
use nexbridge_types::NodeId;
use sites::{ENERGY_PER_SECOND_WH, SITE_COUNT, Sites};
use std::fs;
use std::process::Command;

const VERIFY_ALL: &str =
    "verify --manifest fleet/fleet.manifest fleet/data/0 fleet/data/1 fleet/data/2";

/// Runs in the fleet's parent directory. Returns standard output followed by standard error.
fn run_ledger(sites: &Sites, arguments: &str, expected_code: i32) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nexbridge"));
    command
        .arg("ledger")
        .args(arguments.split(' '))
        .env("NEXBRIDGE_LOG", "error");
    let output = command.current_dir(sites.root.path()).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(
        output.status.code(),
        Some(expected_code),
        "{arguments}: {text}"
    );
    text
}

fn write_file(sites: &Sites, name: &str, content: &str) {
    fs::write(sites.root.path().join(name), content).unwrap();
}

fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected `{expected}` in:\n{text}");
}

fn settle_four_intervals() -> Sites {
    let mut sites = Sites::start();
    sites.run_until(48);
    sites
}

#[test]
fn statement_and_export_show_the_position() {
    let sites = settle_four_intervals();
    let text = run_ledger(
        &sites,
        "statement --data fleet/data/2 --month 2025-01 --json",
        0,
    );
    let report: serde_json::Value = serde_json::from_str(&text).unwrap();
    for (field, factor) in [
        ("metered_wh", 3),
        ("fair_share_wh", 2),
        ("saved_wh", 1),
        ("carried_wh", 0),
    ] {
        assert_eq!(report[field], factor * 20 * ENERGY_PER_SECOND_WH, "{field}");
    }
    let text = run_ledger(
        &sites,
        "statement --data fleet/data/0 --day 2025-02-01 --explain",
        0,
    );
    assert_contains(&text, "-2.000 kWh   money -0.20");
    assert_contains(
        &text,
        "position -1000 Wh = metered 1000 - accrued share 2000 - correction 0",
    );
    assert_eq!(
        run_ledger(&sites, "export --data fleet/data/2", 0),
        "site_id,month,record_count,energy_wh,amount_nanos\n\
         2,2025-01,4,2000,200000000\n2,2025-02,4,2000,200000000\n"
    );
    let text = run_ledger(
        &sites,
        "export --data fleet/data/2 --content intervals --interval 3",
        0,
    );
    assert_contains(&text, "2,3,2025-02-01T00:00:10Z,3000,2000,1000,0,0");
    assert_contains(
        &run_ledger(&sites, "statement --data fleet", 2),
        "there is no ledger",
    );
    let text = run_ledger(&sites, "statement --data fleet/data/0 --month 2025-03", 2);
    assert_contains(&text, "the ledger has intervals 0 to 3");
}

#[test]
fn statement_explains_what_an_absent_site_leaves_open() {
    let mut sites = settle_four_intervals();
    sites.stop_site(0);
    sites.run_until(78);
    let text = run_ledger(&sites, "statement --data fleet/data/2", 0);
    assert_contains(&text, "only 2 of 3 sites took part");
    assert_contains(&text, "Link with site 0");
    sites.stop_site(2);
    sites.start_site(2);
    sites.run_until(80);
    assert_contains(
        &run_ledger(&sites, "statement --data fleet/data/2", 0),
        "INCOMPLETE",
    );
}

#[test]
fn statement_reports_the_exposure_to_an_absent_site() {
    let mut sites = settle_four_intervals();
    // Interval 4 has been cleared at 51.5 s, and no record for it is saved yet.
    sites.run_until(52);
    sites.stop_site(0);
    sites.run_until(98);
    let mut exposure_wh = 0;
    for id in [1, 2] {
        let text = run_ledger(
            &sites,
            &format!("statement --json --data fleet/data/{id}"),
            0,
        );
        let report: serde_json::Value = serde_json::from_str(&text).unwrap();
        assert_eq!(report["open_links"][0]["counterparty"], 0);
        exposure_wh += report["open_links"][0]["exposure_wh"].as_i64().unwrap();
    }
    // The masks cancel in the sum, which leaves what site 0 owes for that interval.
    assert_eq!(exposure_wh, 10 * ENERGY_PER_SECOND_WH);
}

#[test]
fn statement_is_complete_only_while_the_site_runs_and_has_caught_up() {
    let mut sites = settle_four_intervals();
    let is_complete = |sites: &Sites, path: &str| {
        let text = run_ledger(sites, &format!("statement --json --data {path}"), 0);
        serde_json::from_str::<serde_json::Value>(&text).unwrap()["is_complete"] == true
    };
    let data = sites.get_data_path(2);
    back_up_ledger(&data, &data.join("backup.sqlite")).unwrap();
    assert!(is_complete(&sites, "fleet/data/2"));
    assert!(is_complete(&sites, "fleet/data/2/ledger.sqlite"));
    assert!(!is_complete(&sites, "fleet/data/2/backup.sqlite"));
    sites.run_until(58);
    sites.stop_site(2);
    restore_ledger(&data.join("backup.sqlite"), &data).unwrap();
    assert_contains(
        &run_ledger(&sites, "statement --data fleet/data/2", 0),
        "INCOMPLETE: no running site",
    );
    // The site has not committed yet, so the ledger still says that every link has caught up.
    sites.start_site(2);
    assert!(!is_complete(&sites, "fleet/data/2"));
    sites.run_until(63);
    assert!(is_complete(&sites, "fleet/data/2"));
}

#[test]
fn verify_names_altered_and_missing_records() {
    let sites = settle_four_intervals();
    assert_contains(
        &run_ledger(&sites, VERIFY_ALL, 0),
        "records: 24, compared with the counterparty's copy: 24, their sum: 0 Wh",
    );
    run_ledger(
        &sites,
        "verify --manifest fleet/manifests/1.manifest --month 2025-02 fleet/data/1",
        0,
    );
    let json = run_ledger(
        &sites,
        "export --data fleet/data/1 --content records --format json",
        0,
    );
    write_file(&sites, "1.json", &json);
    let export = run_ledger(&sites, "export --data fleet/data/0 --content records", 0);
    let verify_export = |export: &str, expected_code| {
        write_file(&sites, "0.csv", export);
        run_ledger(
            &sites,
            "verify --manifest fleet/fleet.manifest 0.csv 1.json",
            expected_code,
        )
    };
    verify_export(&export, 0);
    let find_line = |interval| {
        let key = format!(",0,1,{interval},");
        export
            .split_inclusive('\n')
            .find(|line| line.contains(&key))
            .unwrap()
    };
    let altered = export.replace(find_line(2), &find_line(2).replace(",100000,", ",900000,"));
    assert_contains(
        &verify_export(&altered, 1),
        "site 0, link 0-1, interval 2: altered",
    );
    for (interval, expected) in [
        (
            0,
            "site 0, link 0-1, interval 1: the records before it are missing",
        ),
        (1, "records from interval 1 on are missing"),
        (3, "site 1, link 0-1, interval 3: missing at site 0"),
    ] {
        assert_contains(
            &verify_export(&export.replace(find_line(interval), ""), 1),
            expected,
        );
    }
}

#[test]
fn close_nets_signed_statements_and_names_the_missing() {
    let sites = settle_four_intervals();
    let sign_month = |id, key_id| {
        let key = sites.directory.get_key_path(NodeId(key_id));
        let arguments = format!(
            "sign --data fleet/data/{id} --key {} --month 2025-01",
            key.display()
        );
        write_file(
            &sites,
            &format!("{id}.json"),
            &run_ledger(&sites, &arguments, 0),
        );
    };
    (0..SITE_COUNT).for_each(|id| sign_month(id, id));
    let close_month = |files, expected_code| {
        let arguments = format!("close --manifest fleet/fleet.manifest --month 2025-01 {files}");
        run_ledger(&sites, &arguments, expected_code)
    };
    let parse_cents = |text: &str| -> Vec<i64> {
        let amounts = text
            .lines()
            .skip(1)
            .take(3)
            .map(|line| line.split(',').nth(1).unwrap());
        amounts
            .map(|amount| amount.replace('.', "").parse().unwrap())
            .collect()
    };
    let cents = parse_cents(&close_month("0.json 1.json 2.json", 0));
    assert_eq!(cents.iter().sum::<i64>(), 0);
    assert!(
        (19..=21).contains(&cents[2]),
        "each of two links rounds by half a cent: {cents:?}"
    );
    let text = close_month("0.json 1.json", 1);
    assert_contains(&text, "site 2 has no statement");
    assert_eq!(parse_cents(&text), cents);
    sign_month(2, 1);
    assert_contains(
        &close_month("0.json 2.json", 2),
        "2.json: it is not signed by site 2",
    );
}

#[test]
fn ledger_is_recovered_after_corruption_and_from_a_backup() {
    let mut sites = Sites::start();
    let (data, backup) = (
        sites.get_data_path(1),
        sites.root.path().join("backup.sqlite"),
    );
    sites.run_until(18);
    back_up_ledger(&data, &backup).unwrap();
    assert!(
        restore_ledger(&backup, &data).is_err(),
        "the site is running"
    );
    for (time_s, is_corrupted) in [(38, true), (58, false)] {
        sites.run_until(time_s);
        let expected = read_trace_rows(&data).unwrap();
        sites.stop_site(1);
        if is_corrupted {
            fs::write(data.join(LEDGER_FILE_NAME), [0x5a; 8192]).unwrap();
            assert_contains(&run_ledger(&sites, VERIFY_ALL, 1), "the ledger is corrupt");
        } else {
            restore_ledger(&backup, &data).unwrap();
            assert_eq!(read_trace_rows(&data).unwrap().statements.len(), 1);
        }
        sites.start_site(1);
        sites.run_until(time_s + 3);
        let recovered = read_trace_rows(&data).unwrap();
        assert_eq!(recovered.records, expected.records);
        assert_eq!(recovered.statements, expected.statements);
    }
    sites.run_until(68);
    assert!(data.join("corrupt-1.sqlite").exists() && data.join("replaced-1.sqlite").exists());
    let statements = read_trace_rows(&data).unwrap().statements;
    let metered_wh: i64 = statements.iter().map(|row| row.metered_wh).sum();
    assert_eq!(metered_wh, 2 * 60 * ENERGY_PER_SECOND_WH);
    assert_contains(&run_ledger(&sites, VERIFY_ALL, 0), "records: 36");
}
