//! Decides whether a retiring site's receipt covers all of its energy.

use nexbridge_types::FleetTime;

/// Covers the delay of an inverter's energy registers behind its power.
const REGISTER_DELAY_MS: u64 = 3_000;

#[derive(Default)]
pub(super) struct Retirement {
    /// Since when this process has known that the site is retiring, and has seen no power.
    idle_since: Option<FleetTime>,
}

impl Retirement {
    /// `is_moving` is false for a battery that does not answer, which has reverted to zero.
    pub fn update(&mut self, time: FleetTime, is_retiring: bool, is_moving: bool) {
        if is_retiring && !is_moving {
            self.idle_since.get_or_insert(time);
        } else {
            self.idle_since = None;
        }
    }

    /// Whether no energy follows an interval that ends at `end_time`.
    pub fn is_complete_at(&self, end_time: FleetTime) -> bool {
        (self.idle_since).is_some_and(|time| time.0 + REGISTER_DELAY_MS <= end_time.0)
    }
}
