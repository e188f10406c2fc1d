//! The bound of the queues of past events.

use std::collections::VecDeque;

/// Bounds the queues. It covers the longest epoch that can finish.
const MAX_LENGTH: usize = 48;

pub fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_LENGTH {
        queue.pop_front();
    }
    queue.push_back(item);
}
