//! The rows of a trace by time.

use crate::traces::BatteryRow;
use std::borrow::Cow;

/// The battery rows of one time, by site index.
pub(crate) struct Snapshot<'a> {
    pub time_s: f64,
    pub rows: Cow<'a, [BatteryRow]>,
}

impl Snapshot<'_> {
    pub(super) fn sum_power_w(&self, site_indexes: &[usize]) -> f64 {
        (site_indexes.iter().map(|index| self.rows[*index].power_w)).sum()
    }

    /// The part of the sites' absolute power that cancels in the sum.
    pub(super) fn compute_circulating_w(&self) -> f64 {
        let powers_w = self.rows.iter().map(|row| row.power_w);
        powers_w.clone().map(f64::abs).sum::<f64>() - powers_w.sum::<f64>().abs()
    }
}

/// The elements whose time is in the closed interval. `items` must be sorted by time.
pub(super) fn slice_by_time<T>(
    items: &[T],
    start_s: f64,
    end_s: f64,
    get_time: impl Fn(&T) -> f64,
) -> &[T] {
    let items = &items[items.partition_point(|item| get_time(item) < start_s)..];
    &items[..items.partition_point(|item| get_time(item) <= end_s)]
}
