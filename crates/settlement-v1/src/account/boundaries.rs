//! The cumulative totals at the ends of recent intervals, from which a restarted site writes the
//! statements that were never stored or that its disk has lost.

use super::Totals;
use crate::Interval;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// Boundaries kept while no statement can be stored: 25 hours of the default interval.
pub(super) const MAX_BOUNDARY_COUNT: usize = 300;
/// Boundaries that fit in the checkpoint for a neighbor or a gateway.
pub(crate) const MAX_SENT_BOUNDARY_COUNT: Interval = 8;
/// Keys from this one on are padding.
const FIRST_PADDING_KEY: Interval = Interval::MAX - MAX_SENT_BOUNDARY_COUNT;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Boundaries(BTreeMap<Interval, Totals>);

/// Keeps the newest [`MAX_BOUNDARY_COUNT`] intervals. Of two entries for one interval, the later wins.
impl FromIterator<(Interval, Totals)> for Boundaries {
    fn from_iter<I: IntoIterator<Item = (Interval, Totals)>>(entries: I) -> Self {
        let mut totals = BTreeMap::new();
        totals.extend(entries);
        while totals.len() > MAX_BOUNDARY_COUNT {
            totals.pop_first();
        }
        Self(totals)
    }
}

impl Boundaries {
    /// Oldest first, without the padding.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Interval, Totals)> {
        (self.0.range(..FIRST_PADDING_KEY)).map(|(interval, totals)| (*interval, *totals))
    }

    pub fn get_totals(&self, interval: Interval) -> Option<Totals> {
        self.0.get(&interval).copied()
    }

    pub fn get_last_interval(&self) -> Option<Interval> {
        self.iter().next_back().map(|(interval, _)| interval)
    }

    pub fn discard_before(&mut self, interval: Interval) {
        self.0 = self.0.split_off(&interval);
    }

    /// The newest `count` boundaries, padded to that count. An interval closes with a meter reading,
    /// whose time follows the battery's power, so the number of boundaries is private.
    pub fn resize_to(&self, count: Interval) -> Self {
        let padding = (FIRST_PADDING_KEY..Interval::MAX).map(|key| (key, Totals::default()));
        let entries = self.iter().rev().chain(padding);
        (entries.take(count.min(MAX_SENT_BOUNDARY_COUNT) as usize)).collect()
    }
}
