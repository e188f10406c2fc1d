//! Detects a component whose membership keeps changing.
//!
//! Balancing at zero net power moves megawatts between sites, and every split turns a part of that
//! into an error of the fleet's power. Idle sites sum to zero however the mesh splits, so such a
//! component does not balance. `journal/loss-bursts.md` has the measurements.

use nexbridge_types::Instant;
use std::time::Duration;

/// A larger fleet is always stable. Loss bursts hardly split it, and its step to idle would cause a
/// larger error than the loss of a few sites.
const MAX_FLEET_SITE_COUNT: u32 = 100;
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
        if previous == site_count {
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

    pub fn is_unstable(&self, now: Instant, fleet_site_count: u32) -> bool {
        fleet_site_count <= MAX_FLEET_SITE_COUNT && now < self.unstable_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_splits_make_only_a_small_fleet_unstable() {
        for (fleet_site_count, expected) in [(100, true), (4000, false)] {
            let (mut stability, mut now) = (Stability::default(), Instant(0));
            for divisor in [1, 2, 1, 2] {
                now += Duration::from_secs(4);
                stability.record_site_count(now, fleet_site_count / divisor);
            }
            assert_eq!(stability.is_unstable(now, fleet_site_count), expected);
        }
    }
}
