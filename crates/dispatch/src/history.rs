//! The recent values of a quantity that changes in steps.

use nexbridge_types::Instant;
use std::collections::VecDeque;

/// Over 6 s of writes at their highest rate.
const MAX_VALUE_COUNT: usize = 128;

/// The part of a requested period in which the quantity had `value`.
pub(crate) struct Span<T> {
    pub value: T,
    pub start: Instant,
    pub end: Instant,
}

/// Oldest first, and never empty. The oldest value also stands for all earlier times.
pub(crate) struct History<T>(VecDeque<(Instant, T)>);

impl<T: Copy + PartialEq> History<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(VecDeque::from([(Instant::default(), value)]))
    }

    pub(crate) fn get_newest_value(&self) -> T {
        self.0.back().expect("a history is never empty").1
    }

    pub(crate) fn push_value(&mut self, now: Instant, value: T) {
        if value != self.get_newest_value() {
            if self.0.len() == MAX_VALUE_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((now, value));
        }
    }

    pub(crate) fn find_value(&self, time: Instant) -> T {
        self.0[self.find_index(time)].1
    }

    /// Returns the values in effect from `start` to `end`, oldest first. There is one unless `end` is before `start`.
    pub(crate) fn list_spans(
        &self,
        start: Instant,
        end: Instant,
    ) -> impl Iterator<Item = Span<T>> + Clone {
        let indexes = self.find_index(start)..=self.find_index(end);
        indexes.scan(start, move |covered_until, index| {
            let start = *covered_until;
            let until = (self.0.get(index + 1)).map_or(end, |(time, _)| end.min(*time));
            *covered_until = until;
            Some(Span {
                value: self.0[index].1,
                start,
                end: until,
            })
        })
    }

    fn find_index(&self, time: Instant) -> usize {
        (self.0.partition_point(|(since, _)| *since <= time)).saturating_sub(1)
    }
}
