//! `nexbridge scenario simulate`, through the binary.

use std::path::Path;
use std::process::{Command, Output};

fn run_scenario_command(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nexbridge"));
    command
        .current_dir(directory)
        .arg("scenario")
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

fn create_scenario() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        "generate fleet --sites 8 --duration 35 --initial-soc 50 50 --pattern constant --peak-mw 2";
    assert!(
        run_scenario_command(directory.path(), arguments)
            .status
            .success()
    );
    directory
}

#[test]
fn equal_seeds_write_equal_files_that_scenario_check_accepts() {
    let directory = create_scenario();
    for arguments in [
        "simulate fleet --output a --seed 5",
        "simulate fleet --output b --seed 5 --threads 1",
        "simulate fleet --output c --seed 6",
        "check fleet --output a",
    ] {
        let output = run_scenario_command(directory.path(), arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
    }
    for name in ["power.csv", "batteries.csv", "status.jsonl", "records.csv"] {
        let [a, b, c] = ["a", "b", "c"]
            .map(|output| std::fs::read(directory.path().join(output).join(name)).unwrap());
        assert!(a == b && a != c, "{name}");
    }
}

#[test]
fn a_broken_promise_exits_with_1() {
    let directory = create_scenario();
    let faults = "time_s,action,sites,duration_s,value\n1,loss,0-7,,99.9\n";
    std::fs::write(directory.path().join("fleet/faults.csv"), faults).unwrap();
    let output = run_scenario_command(directory.path(), "simulate fleet --output out");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("power_tolerance"));
}

#[test]
fn bad_input_exits_with_2_and_names_the_cause() {
    let directory = create_scenario();
    for (arguments, expected) in [
        ("simulate absent --output out", "absent"),
        ("simulate fleet", "--output"),
        ("simulate fleet --output fleet", "is the scenario directory"),
        (
            "simulate --random-faults 9-3",
            "the first seed exceeds the last",
        ),
        (
            "simulate --random-faults many",
            "expected a seed or a range",
        ),
    ] {
        let output = run_scenario_command(directory.path(), arguments);
        assert_eq!(output.status.code(), Some(2), "{arguments}");
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{arguments}: {output:?}"
        );
    }
    assert!(!directory.path().join("out").exists());
}

#[test]
fn workload_pools_its_seeds_and_keeps_reproducible_scenarios() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "workload churn --sites 8 --seeds 1-3 --threads 2 --output runs";
    let output = run_scenario_command(directory.path(), arguments);
    let text = String::from_utf8(output.stdout).unwrap();
    let mut lines = text.lines();
    let response_line = lines.find(|line| line.starts_with("Response time"));
    assert!(response_line.unwrap().ends_with("(n = 300)"), "{text}");
    assert_eq!(output.status.code(), Some(text.contains("Broken").into()));

    run_scenario_command(
        directory.path(),
        "simulate runs/churn-2 --seed 2 --output out",
    );
    let [kept, repeated] = ["runs/churn-2", "out"]
        .map(|name| std::fs::read(directory.path().join(name).join("report.json")).unwrap());
    assert!(kept == repeated);
}
