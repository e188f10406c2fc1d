//! Spreads the curve arithmetic of a step over several cores. No result depends on their number.

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

/// Waking a thread for fewer inputs costs more than it saves.
const MIN_CHUNK_LENGTH: usize = 8;

/// The default has no threads, and does all work on the caller's.
#[derive(Default)]
pub struct Workers(Option<ThreadPool>);

impl Workers {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(thread_count);
        let threads = builder.thread_name(|_| "pool-worker".to_owned()).build();
        Ok(Self(Some(threads.map_err(io::Error::other)?)))
    }

    /// Returns the results in the order of `inputs`.
    pub(super) fn map_inputs<I: Sync, O: Send>(
        &self,
        inputs: &[I],
        function: impl Fn(&I) -> O + Send + Sync,
    ) -> Vec<O> {
        match &self.0 {
            Some(threads) if inputs.len() > MIN_CHUNK_LENGTH => threads.install(|| {
                (inputs
                    .par_iter()
                    .with_min_len(MIN_CHUNK_LENGTH)
                    .map(function))
                .collect()
            }),
            _ => inputs.iter().map(function).collect(),
        }
    }

    /// Returns the length of the chunks that give each thread some of `input_count` inputs.
    pub(super) fn compute_chunk_length(&self, input_count: usize) -> usize {
        let thread_count = self.0.as_ref().map_or(1, ThreadPool::current_num_threads);
        input_count.div_ceil(thread_count).max(MIN_CHUNK_LENGTH)
    }
}

/// Tasks that continue on the workers while the caller does further steps.
pub(super) struct Tasks<T> {
    sender: Sender<T>,
    receiver: Receiver<T>,
    running_count: usize,
}

impl<T: Send + 'static> Tasks<T> {
    pub fn new() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self {
            sender,
            receiver,
            running_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.running_count == 0
    }

    pub fn spawn_task(&mut self, workers: &Workers, task: impl FnOnce() -> T + Send + 'static) {
        self.running_count += 1;
        let sender = self.sender.clone();
        // The receiver is gone only if the pool has stopped.
        let run_task = move || drop(sender.send(task()));
        match &workers.0 {
            Some(threads) => threads.spawn_fifo(run_task),
            None => run_task(),
        }
    }

    /// Returns the results so far. It waits until at most `max_running_count` tasks remain.
    pub fn take_results(&mut self, max_running_count: usize) -> Vec<T> {
        let excess_count = self.running_count.saturating_sub(max_running_count);
        let mut results = Vec::from_iter(self.receiver.iter().take(excess_count));
        results.extend(self.receiver.try_iter());
        self.running_count -= results.len();
        results
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_keep_the_order_of_the_inputs() {
        for workers in [Workers::default(), Workers::start(4).unwrap()] {
            for input_count in [0, 5, 1001] {
                let inputs = Vec::from_iter(0..input_count);
                let mut tasks = Tasks::new();
                for &input in &inputs {
                    tasks.spawn_task(&workers, move || input + 1);
                }
                let mut results = tasks.take_results(0);
                results.sort_unstable();
                assert!(tasks.is_empty());
                let outputs = (workers.map_inputs(&inputs, |input| input + 1), results);
                let expected = Vec::from_iter(1..=input_count);
                assert_eq!(outputs, (expected.clone(), expected));
            }
        }
    }
}
