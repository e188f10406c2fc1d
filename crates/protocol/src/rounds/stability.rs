//! Detects a component whose membership keeps changing.
//!
//! Balancing at zero net power moves megawatts between sites, and every split turns a part of that
//! into an error of the fleet's power. Idle sites sum to zero however the mesh splits, so such a
//! component does not balance. `journal/loss-bursts.md` has the measurements.

use nexbridge_types::Instant;
use std::time::Duration;

/// A change of at most 1 site in this many is ignored, so that one failing site cannot keep a large
/// fleet from balancing.
const MIN_CHANGE_DIVISOR: u32 = 100;
/// One fault changes several successive results. Changes within this time count as one.
const MERGE_TIME: Duration = Duration::from_secs(1);
/// This many changes within `CHANGE_WINDOW` make a component unstable.
const CHANGE_COUNT: usize = 3;
const CHANGE_WINDOW: Duration = Duration::from_secs(10);
/// It is stable again this long after the last change.
const HOLD_TIME: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Stability {
    site_count: Option<u32>,
    /// Newest first.
    change_times: [Option<Instant>; CHANGE_COUNT],
    unstable_until: Instant,
}

impl Stability {
    /// Takes the site count of every result that the node sees, withheld ones included.
    pub fn record_site_count(&mut self, now: Instant, site_count: u32) {
        let previous = self.site_count.replace(site_count).unwrap_or(site_count);
        if previous.abs_diff(site_count) <= site_count / MIN_CHANGE_DIVISOR {
            return;
        }
        if self.change_times[0].is_none_or(|newest| now - newest >= MERGE_TIME) {
            self.change_times.rotate_right(1);
            self.change_times[0] = Some(now);
        }
        if self.change_times[CHANGE_COUNT - 1].is_some_and(|oldest| now - oldest <= CHANGE_WINDOW) {
            self.unstable_until = now + HOLD_TIME;
        }
    }

    pub fn is_unstable(&self, now: Instant) -> bool {
        now < self.unstable_until
    }
}
