//! Lanes from which two totals give the earliest and the latest revert timer of the sites that only one of them counts.
//!
//! Each class of timers has a few bits of a lane, to which a site adds a random nonzero value. A carry only moves up, so
//! the lowest bits have the most extreme class, and the lowest bit in which two totals differ names it.

use nexbridge_types::battery::{REVERT_TIMEOUT, RevertWindow};
use std::time::Duration;

/// One for the earliest expiry, and two for the latest.
pub const TIMER_CLASS_LANE_COUNT: usize = 3;
/// Bounds how long a site that lies about its inverter can delay a takeover. It is a timeout of 4 s that is 2 s late.
pub const MAX_REVERT_TIME: Duration = Duration::from_secs(6);
const MIN_REVERT_TIME: Duration = Duration::from_secs(1);
const CLASS_WIDTH: Duration = Duration::from_millis(250);
/// The values of several sites cancel with a probability of 1/16, and then count for the next class.
const BITS_PER_CLASS: u32 = 4;
const CLASSES_PER_LANE: u32 = i32::BITS / BITS_PER_CLASS;

#[derive(Clone, Copy, Default)]
pub struct TimerClasses(pub [i32; TIMER_CLASS_LANE_COUNT]);

impl TimerClasses {
    /// Returns one site's term. `tag` is random, and changes when the site restarts.
    pub fn new(window: RevertWindow, tag: i32) -> Self {
        let value = (tag.unsigned_abs() % ((1 << BITS_PER_CLASS) - 1) + 1) as i32;
        let count_classes = |time: Duration| time.div_duration_f64(CLASS_WIDTH) as u32;
        let early_class = count_classes(window.earliest.saturating_sub(MIN_REVERT_TIME));
        let late_class = count_classes(MAX_REVERT_TIME.saturating_sub(window.latest));
        let encode = |class: Option<u32>| {
            class.map_or(0, |class| value.unbounded_shl(class * BITS_PER_CLASS))
        };
        Self([
            encode(Some(early_class.min(CLASSES_PER_LANE - 1))),
            encode(Some(late_class)),
            encode(late_class.checked_sub(CLASSES_PER_LANE)),
        ])
    }

    /// Returns the bounds of the timers of the sites that only one of these totals and `other` counts.
    pub fn find_window(self, other: Self) -> RevertWindow {
        let [early, latest, late] = std::array::from_fn(|index| {
            let difference = self.0[index] ^ other.0[index];
            (difference != 0).then(|| difference.trailing_zeros() / BITS_PER_CLASS)
        });
        let late_class = latest.or(late.map(|class| class + CLASSES_PER_LANE));
        RevertWindow {
            earliest: early.map_or(REVERT_TIMEOUT, |class| {
                MIN_REVERT_TIME + CLASS_WIDTH * class
            }),
            latest: late_class.map_or(REVERT_TIMEOUT, |class| {
                MAX_REVERT_TIME - CLASS_WIDTH * class
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_window([earliest, latest]: [u64; 2]) -> RevertWindow {
        RevertWindow {
            earliest: Duration::from_millis(earliest),
            latest: Duration::from_millis(latest),
        }
    }

    fn sum_terms(windows_ms: &[[u64; 2]]) -> TimerClasses {
        let terms = (windows_ms.iter().zip(0..))
            .map(|(window_ms, tag)| TimerClasses::new(build_window(*window_ms), tag));
        terms.fold(TimerClasses::default(), |sum, term| {
            TimerClasses(std::array::from_fn(|lane| {
                sum.0[lane].wrapping_add(term.0[lane])
            }))
        })
    }

    #[test]
    fn difference_of_two_totals_bounds_the_timers_of_the_lost_sites_only() {
        let survivors_ms = [[2_000, 2_000], [1_000, 2_000], [2_000, 5_500]].repeat(1_000);
        for (lost_ms, expected_ms) in [
            (&[[2_000, 2_000]][..], [2_000, 2_000]),
            (&[[2_000, 4_000]], [2_000, 4_000]),
            (&[[3_000, 3_000]], [2_750, 3_000]),
            (&[[1_900, 2_100], [2_000, 2_000]], [1_750, 2_250]),
            (&[[1_000, 2_000], [3_000, 16_000]], [1_000, 6_000]),
        ] {
            let previous = sum_terms(&[&survivors_ms, lost_ms].concat());
            let window = sum_terms(&survivors_ms).find_window(previous);
            assert_eq!(window, build_window(expected_ms));
        }
    }

    #[test]
    #[should_panic(expected = "ends before the timer")]
    fn difference_of_two_totals_bounds_a_timer_of_16_s() {
        let lost = sum_terms(&[[12_000, 16_000]]);
        let window = TimerClasses::default().find_window(lost);
        assert!(
            window.latest.as_secs() >= 16,
            "the hold ends before the timer"
        );
    }
}
