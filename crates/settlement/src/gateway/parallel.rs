//! Spreads a batch of signature operations over several cores.

use std::num::NonZeroUsize;

/// Starting a thread costs about as much as two signatures.
const MIN_CHUNK_LENGTH: usize = 32;

/// Returns the results in the order of `inputs`, so they do not depend on `thread_count`.
pub(super) fn map_in_parallel<I: Sync, O: Send>(
    inputs: &[I],
    thread_count: NonZeroUsize,
    function: impl Fn(&I) -> O + Sync,
) -> Vec<O> {
    let chunk_length = inputs.len().div_ceil(thread_count.get());
    let mut chunks = inputs.chunks(chunk_length.max(MIN_CHUNK_LENGTH));
    let Some(own_chunk) = chunks.next() else {
        return Vec::new();
    };
    let map_chunk = |chunk: &[I]| Vec::from_iter(chunk.iter().map(&function));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| map_chunk(chunk))));
        let mut outputs = map_chunk(own_chunk);
        for thread in threads {
            outputs.extend(thread.join().expect("`function` does not panic"));
        }
        outputs
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_keep_the_order_of_the_inputs() {
        for (input_count, thread_count) in [(0, 4), (5, 4), (1001, 1), (1001, 4)] {
            let inputs = Vec::from_iter(0..input_count);
            let thread_count = NonZeroUsize::new(thread_count).unwrap();
            let outputs = map_in_parallel(&inputs, thread_count, |input| input + 1);
            assert_eq!(outputs, Vec::from_iter(1..=input_count));
        }
    }
}
