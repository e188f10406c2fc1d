//! The recent values of a quantity that the battery follows with a delay.

use nexbridge_types::Instant;
use std::collections::VecDeque;
use std::time::Duration;

const MAX_VALUE_COUNT: usize = 64;

/// The values that may still affect the metered power, oldest first.
pub(crate) struct History<T> {
    settling_time: Duration,
    values: VecDeque<(Instant, T)>,
}

impl<T: Copy + PartialEq> History<T> {
    pub(crate) fn new(settling_time: Duration) -> Self {
        Self {
            settling_time,
            values: VecDeque::new(),
        }
    }

    pub(crate) fn push_value(&mut self, now: Instant, value: T) {
        self.discard_superseded(now);
        if self.values.back().is_none_or(|(_, last)| *last != value) {
            if self.values.len() == MAX_VALUE_COUNT {
                self.values.pop_front();
            }
            self.values.push_back((now, value));
        }
    }

    pub(crate) fn clear(&mut self) {
        self.values.clear();
    }

    /// Returns the values in effect during the last `settling_time`, oldest first, or `None` if the
    /// history does not cover that time.
    pub(crate) fn list_values(&mut self, now: Instant) -> Option<impl Iterator<Item = T> + Clone> {
        self.discard_superseded(now);
        self.is_settled(0, now)
            .then(|| self.values.iter().map(|(_, value)| *value))
    }

    fn discard_superseded(&mut self, now: Instant) {
        while self.is_settled(1, now) {
            self.values.pop_front();
        }
    }

    fn is_settled(&self, index: usize, now: Instant) -> bool {
        (self.values.get(index)).is_some_and(|(time, _)| now - *time >= self.settling_time)
    }
}
