//! This test lowers the priority of its own process, so it shares that with no other test.

use nexbridge_runner::scheduling::set_idle_policy;
use std::sync::Barrier;

fn get_thread_policy() -> i32 {
    // SAFETY: The call takes and returns only integers.
    unsafe { libc::sched_getscheduler(0) }
}

#[test]
fn idle_policy_applies_to_a_thread_that_already_runs() {
    let barrier = Barrier::new(2);
    let policy = std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            barrier.wait();
            get_thread_policy()
        });
        let outcome = set_idle_policy(std::process::id());
        barrier.wait();
        outcome.unwrap();
        thread.join().unwrap()
    });
    assert_eq!(policy, libc::SCHED_IDLE);
}
