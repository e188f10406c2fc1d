use nexbridge_fleet::{ProcessSet, Signal};
use std::io::{BufRead, BufReader, Read};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::time::Duration;

fn build_shell_command(script: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script]).stdout(Stdio::piped());
    command
}

#[test]
fn terminate_ends_paused_children_and_kills_those_that_ignore_the_signal() {
    let mut processes = ProcessSet::new().unwrap();
    // A test that runs as a shell's background job inherits an ignored SIGINT.
    let scripts = [
        "exec env --default-signal=INT sh -c 'echo; exec sleep 60'",
        "trap '' INT; echo; exec sleep 60",
    ];
    processes
        .spawn_all(
            scripts
                .map(build_shell_command)
                .into_iter()
                .enumerate()
                .collect(),
        )
        .unwrap();
    for key in 0..2 {
        let output = processes
            .get_child_mut(&key)
            .unwrap()
            .stdout
            .as_mut()
            .unwrap();
        output.read_exact(&mut [0]).unwrap();
    }
    assert!(processes.send_signal(&0, Signal::STOP));
    assert_eq!(processes.terminate(&[0, 1], Duration::from_secs(1)), 1);
    assert_eq!(processes.list_keys().count(), 0);
}

#[test]
fn exited_child_is_reaped_once_and_its_key_is_reusable() {
    let mut processes = ProcessSet::new().unwrap();
    processes
        .spawn("child", build_shell_command("exit 3"))
        .unwrap();
    assert!(
        processes
            .spawn("child", build_shell_command("exit 0"))
            .is_err()
    );
    let exited =
        std::iter::repeat_with(|| processes.reap_exited()).find(|exited| !exited.is_empty());
    assert_eq!(
        exited.unwrap(),
        [("child", ExitStatusExt::from_raw(3 << 8))]
    );
    assert!(!processes.send_signal(&"child", Signal::TERM));
    processes
        .spawn("child", build_shell_command("exit 0"))
        .unwrap();
}

/// The test runs itself as the parent. The children inherit its output, which ends when they do.
#[test]
fn children_end_when_the_parent_is_killed() {
    const PARENT_VARIABLE: &str = "NEXBRIDGE_TEST_PARENT";
    if std::env::var_os(PARENT_VARIABLE).is_some() {
        let mut processes = ProcessSet::new().unwrap();
        let mut command = build_shell_command("trap '' HUP; sleep 20; echo survived");
        command.stdout(Stdio::inherit());
        processes.spawn(0, command).unwrap();
        processes
            .spawn(1, build_shell_command("exec sleep 20"))
            .unwrap();
        processes.send_signal(&1, Signal::STOP);
        std::thread::sleep(Duration::from_millis(100));
        println!("started");
        return std::thread::sleep(Duration::from_secs(20));
    }
    let mut parent = Command::new(std::env::current_exe().unwrap())
        .args([
            "--exact",
            "children_end_when_the_parent_is_killed",
            "--nocapture",
        ])
        .env(PARENT_VARIABLE, "1")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(parent.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    assert!(lines.any(|line| line.ends_with("started")));
    parent.kill().unwrap();
    parent.wait().unwrap();
    assert_eq!(lines.next(), None);
}
