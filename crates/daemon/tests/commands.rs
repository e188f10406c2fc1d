//! The set of commands in `nexbridged`.

use std::process::Command;

fn has_command(name: &str) -> bool {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nexbridged"));
    let output = command.args([name, "--help"]).output().unwrap();
    output.status.success()
}

#[test]
fn daemon_has_node_commands_and_no_laboratory_commands() {
    for name in ["site", "gateway", "iec104", "ledger"] {
        assert!(has_command(name), "`{name}` is missing");
    }
    for name in ["demo", "scenario", "battery", "privacy"] {
        assert!(!has_command(name), "`{name}` is present");
    }
}
