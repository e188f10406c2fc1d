//! Runs occasional heavy jobs outside the event loop. No thread exists while there is no job.
//!
//! The jobs have deadlines, such as that of an audit's answer, so they have the event loop's priority.

use crate::RuntimeHandle;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    has_thread: bool,
}

fn lock_queue(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().expect("no holder of the lock panics")
}

/// Returns a function that queues a job. The jobs run in order, and each one wakes `runtime`.
pub fn build_background_executor(runtime: RuntimeHandle) -> Box<dyn FnMut(Job) + Send> {
    let shared_queue = Arc::new(Mutex::new(Queue::default()));
    Box::new(move |job| {
        let mut queue = lock_queue(&shared_queue);
        queue.jobs.push_back(job);
        if !queue.has_thread {
            let (shared_queue, runtime) = (shared_queue.clone(), runtime.clone());
            let thread = std::thread::Builder::new().name("background".into());
            match thread.spawn(move || run_jobs(&shared_queue, &runtime)) {
                Ok(_) => queue.has_thread = true,
                Err(error) => log::warn!("a background job waits for the next one: {error}"),
            }
        }
    })
}

fn run_jobs(shared_queue: &Mutex<Queue>, runtime: &RuntimeHandle) {
    let pop_job = || {
        let mut queue = lock_queue(shared_queue);
        let job = queue.jobs.pop_front();
        queue.has_thread = job.is_some();
        job
    };
    while let Some(job) = pop_job() {
        runtime.wait_for_dispatch();
        job();
        runtime.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Poll, Token, Waker};
    use rustix::process::getpriority_process;

    #[test]
    fn job_has_the_priority_of_the_event_loop() {
        let poll = Poll::new().unwrap();
        let (runtime, _jobs) = RuntimeHandle::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let (sender, receiver) = std::sync::mpsc::channel();
        let job = move || sender.send(getpriority_process(None)).unwrap();
        build_background_executor(runtime)(Box::new(job));
        assert_eq!(receiver.recv().unwrap(), getpriority_process(None));
    }
}
