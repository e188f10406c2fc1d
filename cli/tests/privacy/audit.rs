//! `privacy audit` and `privacy decode`.

use crate::harness::TestFleet;
use serde_json::Value;
use std::fs;

const AUDIT: &str = "privacy audit --threads 2 --sites 60 --duration 240";

/// So small an audit can break a bound by chance, so this checks the report instead of a pass.
#[test]
fn merged_shards_give_the_report_and_its_exit_code() {
    let workspace = TestFleet::create_empty();
    for index in 0..2 {
        workspace.run(&format!("{AUDIT} --shard {index}/2 --output shards"));
    }
    workspace.assert_refused("privacy audit --merge shards/0.shard", "a shard is missing");
    let mut command =
        workspace.build_command("privacy audit --merge shards/0.shard shards/1.shard");
    let output = command.output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let expected_code = i32::from(text.contains("\nFAIL: "));
    assert_eq!(output.status.code(), Some(expected_code), "{text}");

    assert!(
        text.contains("covers 240 s of traffic for 60 sites"),
        "{text}"
    );

    let report = fs::read(workspace.get_path("privacy-audit/report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let get_figure = |variant: &Value, name: &str, pointer: &str| {
        let mut estimators = variant["estimators"].as_array().unwrap().iter();
        let result = estimators.find(|result| result["name"] == name).unwrap();
        result.pointer(pointer).unwrap().as_f64().unwrap()
    };
    // Every link carries shares, but only a child sends reports.
    let (control, shares, reports) = (
        &report["controls"][0],
        "ratio consensus shares",
        "mean of reports",
    );
    assert!(
        get_figure(control, shares, "/initial_level/value") < 3.0,
        "{text}"
    );
    assert!(
        get_figure(control, reports, "/ratio_to_baseline/value") < 0.9,
        "{text}"
    );
    for name in [shares, reports] {
        let error = get_figure(&report["product"], name, "/errors/0/initial_level");
        assert!(error > 10.0, "{text}");
    }
    for exposure in report["exposures"].as_array().unwrap() {
        assert!(exposure["site_count"].as_u64() > Some(40), "{text}");
        assert!(
            (0.4..0.8).contains(&exposure["error"]["value"].as_f64().unwrap()),
            "{text}"
        );
    }
    let plot = fs::read_to_string(workspace.get_path("privacy-audit/errors.svg")).unwrap();
    assert!(plot.contains("observation time"));
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let workspace = TestFleet::create_empty();
    workspace.assert_refused("privacy audit --shard 2/2", "INDEX from 0 to COUNT - 1");
    workspace.assert_refused("privacy audit --sites 3", "--sites");
    let line = r#"{"index":0,"time_s":0.0,"peer":"1","is_sent":true,"plaintext":"0000000000ff"}"#;
    fs::write(workspace.get_path("capture"), format!("{line}\njunk\n")).unwrap();
    workspace.assert_refused("privacy audit --merge capture", "capture is not a shard");
    let text = workspace.run_expecting("privacy decode capture", 2);
    assert!(text.contains(r#""is_malformed":true"#), "{text}");
    assert!(text.contains("capture, line 2"), "{text}");
}
