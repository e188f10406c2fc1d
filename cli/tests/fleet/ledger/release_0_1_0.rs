//! The files of release 0.1.0 give the output that its own binary gave.

use crate::harness::{TestFleet, assert_contains};
use serde_json::Value;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

pub const VERIFY_ALL: &str = "ledger verify --manifest fleet/fleet.manifest \
    fleet/data/0 fleet/data/1 fleet/data/2 fleet/data/3 fleet/data/4";
const CLOSE: &str = "ledger close --manifest fleet/fleet.manifest --month 2027-01";
const UNPRIVILEGED_USER_ID: u32 = 65_534;

#[track_caller]
pub fn assert_output(fleet: &TestFleet, arguments: &str, expected_path: &str) {
    let expected = fs::read_to_string(fleet.get_path(expected_path)).unwrap();
    assert_eq!(fleet.read_output(arguments), expected, "{arguments}");
}

#[test]
fn exports_statements_and_signatures_are_unchanged() {
    let fleet = TestFleet::extract_release("0.1.0");
    for site in 0..5 {
        let data = format!("--data fleet/data/{site}");
        for content in ["months", "intervals", "records"] {
            let arguments = format!("ledger export {data} --content {content}");
            assert_output(
                &fleet,
                &arguments,
                &format!("expected/{site}-{content}.csv"),
            );
        }
        let arguments = format!("ledger sign {data} --key fleet/keys/{site}.key --month 2027-01");
        assert_output(&fleet, &arguments, &format!("statements/{site}.statement"));
        let report: Value = fleet
            .fetch_json(&format!("ledger statement --json {data}"))
            .unwrap();
        let expected = fs::read(fleet.get_path(&format!("expected/{site}-statement.json")));
        let expected: Value = serde_json::from_slice(&expected.unwrap()).unwrap();
        for (name, value) in report.as_object().unwrap() {
            assert_eq!(*value, expected[name], "site {site}: {name}");
        }
    }
    let arguments = "ledger export --data fleet/data/2 --content records --format json";
    assert_output(&fleet, arguments, "expected/2-records.json");
    assert_output(
        &fleet,
        "ledger keys --manifest fleet/fleet.manifest",
        "expected/keys.csv",
    );
    assert_output(&fleet, VERIFY_ALL, "expected/verify.txt");
    fleet.run("site restore --data restored backup-1");
    let arguments = "ledger export --data restored --content records";
    assert_output(&fleet, arguments, "expected/backup-1-records.csv");
}

#[test]
fn verify_names_altered_and_missing_records_of_an_export() {
    let fleet = TestFleet::extract_release("0.1.0");
    let export = fs::read_to_string(fleet.get_path("expected/0-records.csv")).unwrap();
    let verify_export = |export: &str, expected_code| {
        fs::write(fleet.get_path("0.csv"), export).unwrap();
        let arguments =
            "ledger verify --manifest fleet/fleet.manifest 0.csv expected/2-records.json";
        fleet.run_expecting(arguments, expected_code)
    };
    verify_export(&export, 0);
    let find_line = |interval| {
        let mut lines = export.split_inclusive('\n');
        lines
            .find(|line| line.contains(&format!(",0,2,{interval},")))
            .unwrap()
    };
    let altered = export.replace(find_line(4), &find_line(4).replace(",100000,", ",900000,"));
    assert_contains(
        &verify_export(&altered, 1),
        &["site 0, link 0-2, interval 4: altered"],
    );
    for (interval, expected) in [
        (
            2,
            "site 0, link 0-2, interval 3: the records before it are missing",
        ),
        (3, "records from interval 3 on are missing"),
        (11, "site 2, link 0-2, interval 11: missing at site 0"),
    ] {
        assert_contains(
            &verify_export(&export.replace(find_line(interval), ""), 1),
            &[expected],
        );
    }
}

#[test]
fn close_pays_each_member_its_own_total_whoever_is_missing() {
    let fleet = TestFleet::extract_release("0.1.0");
    let expected = fs::read_to_string(fleet.get_path("expected/close.csv")).unwrap();
    let expected: Vec<_> = expected.lines().collect();
    assert_contains(&fleet.run(&format!("{CLOSE} statements")), &expected);
    for site in [1, 2] {
        fs::remove_file(fleet.get_path(&format!("statements/{site}.statement"))).unwrap();
    }
    let partial = fleet.run_expecting(&format!("{CLOSE} statements"), 1);
    assert_contains(&partial, &[expected[1], expected[4], expected[5]]);
    assert_contains(
        &partial,
        &["\n1,0.00,missing", "\n2,0.00,missing", "\npool,0.23,"],
    );
}

#[test]
fn sign_refuses_a_wrong_key_and_a_flipped_bit() {
    let fleet = TestFleet::extract_release("0.1.0");
    let sign = "ledger sign --data fleet/data/0 --month 2027-01 --key fleet/keys";
    fleet.assert_refused(&format!("{sign}/1.key"), "the key is not the one");
    let path = fleet.get_path("fleet/data/0/ledger.sqlite");
    let intact = fs::read(&path).unwrap();
    // The record of sites 0 and 4 for interval 2, and the offsets of its energy and its tariff.
    let fields = [
        &[0, 4, 2].map(u32::to_le_bytes).concat()[..],
        &(-97_973i64).to_le_bytes(),
    ]
    .concat();
    for offset in [12, 20] {
        let mut damaged = intact.clone();
        for (start, bytes) in intact.windows(fields.len()).enumerate() {
            if bytes == fields {
                damaged[start + offset] ^= 1;
            }
        }
        fs::write(&path, damaged).unwrap();
        fleet.assert_refused(&format!("{sign}/0.key"), "the ledger is corrupt");
    }
}

/// Site 3 has no write-ahead log, and site 4 has one without its index.
#[test]
fn verify_reads_directories_that_it_cannot_write() {
    let fleet = TestFleet::extract_release("0.1.0");
    fs::remove_file(fleet.get_path("fleet/data/4/ledger.sqlite-shm")).unwrap();
    let root = fleet.get_path("");
    let set_modes = |mode| {
        Command::new("chmod")
            .args(["-R", mode])
            .arg(&root)
            .status()
            .unwrap()
    };
    let mut command = fleet.build_command(VERIFY_ALL);
    // Modes do not restrict root.
    if root.metadata().unwrap().uid() == 0 {
        let program = fleet.get_path("nexbridge");
        // A copy by this process could still be open in another test's child, and then cannot be run.
        let mut install = Command::new("install");
        assert!(
            install
                .arg(command.get_program())
                .arg(&program)
                .status()
                .unwrap()
                .success()
        );
        command = Command::new(program);
        command
            .args(VERIFY_ALL.split_whitespace())
            .current_dir(&root);
        command.env_clear().uid(UNPRIVILEGED_USER_ID);
    }
    assert!(set_modes("a=rX").success());
    let output = command.output().unwrap();
    assert!(set_modes("u+w").success());
    let expected = fs::read(fleet.get_path("expected/verify.txt")).unwrap();
    assert_eq!(output.stdout, expected, "{output:?}");
}
