//! Spreads the curve arithmetic of a step over several cores. No result depends on their number.

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::io;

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

    /// Concatenates the results of `function` for chunks of `inputs`, while the caller's thread runs `task`.
    pub(super) fn map_chunks_during<I: Sync, O: Send, T>(
        &self,
        inputs: &[I],
        max_chunk_length: usize,
        function: impl Fn(&[I]) -> Vec<O> + Send + Sync,
        task: impl FnOnce() -> T,
    ) -> (Vec<O>, T) {
        let Some(threads) = self.0.as_ref().filter(|_| !inputs.is_empty()) else {
            let outputs = inputs.chunks(max_chunk_length).flat_map(function).collect();
            return (outputs, task());
        };
        let length_per_thread = inputs.len().div_ceil(threads.current_num_threads());
        let chunks = inputs.par_chunks(
            length_per_thread
                .max(MIN_CHUNK_LENGTH)
                .min(max_chunk_length),
        );
        let mut outputs = Vec::new();
        let result = threads.in_place_scope(|scope| {
            scope.spawn(|_| outputs = chunks.flat_map_iter(function).collect());
            task()
        });
        (outputs, result)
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
                let task = || workers.map_inputs(&inputs, |input| input + 1);
                let map_chunk = |chunk: &[i32]| Vec::from_iter(chunk.iter().map(|input| input + 1));
                let outputs = workers.map_chunks_during(&inputs, 64, map_chunk, task);
                let expected = Vec::from_iter(1..=input_count);
                assert_eq!(outputs, (expected.clone(), expected));
            }
        }
    }
}
