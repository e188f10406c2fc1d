//! Runs occasional heavy jobs at a low priority. No thread exists while there is no job.

use crate::RuntimeHandle;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

const NICE_INCREMENT: i32 = 19;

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
    // On Linux this affects the calling thread only, so that dispatch wins a contended core.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(NICE_INCREMENT)
    {
        log::debug!("cannot lower a thread's priority: {error}");
    }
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
