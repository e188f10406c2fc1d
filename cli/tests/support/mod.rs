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
}
