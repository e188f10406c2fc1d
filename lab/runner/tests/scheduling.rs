//! This test lowers the priority of its own process, so it shares that with no other test.

use nexbridge_runner::scheduling::lower_site_priority;
use std::sync::Barrier;

/// `thread_id` 0 is the calling thread.
fn get_policy(thread_id: u32) -> i32 {
    // SAFETY: The call takes and returns only integers.
    unsafe { libc::sched_getscheduler(thread_id as i32) }
}

#[test]
fn priority_of_a_thread_that_already_runs_is_lowered_too() {
    let barrier = Barrier::new(2);
    let priority = std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            barrier.wait();
            (get_policy(0), rustix::process::nice(0).unwrap())
        });
        let outcome = lower_site_priority(std::process::id());
        barrier.wait();
        outcome.unwrap();
        thread.join().unwrap()
    });
    assert_eq!(priority, (libc::SCHED_BATCH, 19));
    assert_eq!(
        get_policy(std::process::id()),
        libc::SCHED_IDLE | libc::SCHED_RESET_ON_FORK
    );
}
