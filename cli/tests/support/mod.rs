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
    while signal == "STOP" && !are_threads_in_state(process_id, 'T') {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

/// An exiting process loses its command line before its last thread closes its sockets and locks.
#[track_caller]
pub fn wait_for_exits(process_ids: &[u32]) {
    wait_until("every thread has exited", || {
        process_ids.iter().all(|id| are_threads_in_state(*id, 'Z'))
    });
}

/// `state` is a letter of `/proc/PID/status`. True for a process that no longer exists.
fn are_threads_in_state(process_id: u32, state: char) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{process_id}/task"))
        .into_iter()
        .flatten();
    let mut statuses =
        threads.filter_map(|entry| std::fs::read_to_string(entry.ok()?.path().join("status")).ok());
    statuses.all(|status| status.contains(&format!("State:\t{state}")))
}
