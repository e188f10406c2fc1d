//! Polling and signals for the tests that run real processes.

use std::process::Command;
use std::time::{Duration, Instant};

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn send_signal(signal: &str, process_id: u32) {
    let script = format!("kill -s {signal} {process_id}");
    assert!(
        Command::new("/bin/sh")
            .args(["-c", &script])
            .status()
            .unwrap()
            .success()
    );
    // A signal arrives asynchronously, and other threads run on until each has handled it.
    while signal == "STOP" && !is_stopped(process_id) {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

fn is_stopped(process_id: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    let mut statuses =
        threads.filter_map(|entry| std::fs::read_to_string(entry.ok()?.path().join("status")).ok());
    statuses.all(|status| status.contains("State:\tT"))
}
