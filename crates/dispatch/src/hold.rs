//! The power that lost sites keep delivering until their revert timers or their leases expire.

use crate::timing::INSTANT_MARGIN;
use nexbridge_types::{Instant, Power};

/// The number of losses that a lease can state.
pub const HOLD_COUNT: usize = 2;

/// Half of the tolerance.
const MAX_EXCESS_SHARE: f64 = 0.005;

/// The summed power of the sites of one loss. It ends at an unknown instant from `earliest_end` to `latest_end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hold {
    pub power: Power,
    /// The last command that the lost sites have followed.
    pub command: Power,
    pub earliest_end: Instant,
    pub latest_end: Instant,
}

impl Hold {
    /// Returns the instant at which the survivors replace `power`. If the true end is any other one, the fleet is
    /// short of `command` in between, never beyond it.
    pub fn get_end(&self, command: Power) -> Instant {
        if self.power.0.signum() == command.0.signum() {
            self.latest_end
        } else {
            self.earliest_end
        }
    }

    /// Returns the instant until which the survivors count on all of `power`.
    pub fn find_first_change(&self, command: Power) -> Instant {
        if self.compute_weight(self.earliest_end, command) < 1.0 {
            self.earliest_end
        } else {
            self.latest_end
        }
    }

    /// Whether `other` is the same hold, as another announcement states it.
    pub fn has_end_of(&self, other: &Self) -> bool {
        self.latest_end.0.abs_diff(other.latest_end.0) <= INSTANT_MARGIN.as_micros() as u64
    }

    /// Returns the share of `power` on which the survivors count at `time`. While its end is uncertain, they let the
    /// fleet exceed `command` by at most `MAX_EXCESS_SHARE`, so that a small hold is within the tolerance either way.
    pub(crate) fn compute_weight(&self, time: Instant, command: Power) -> f64 {
        let time = time + INSTANT_MARGIN;
        if time < self.earliest_end {
            return 1.0;
        }
        if time >= self.latest_end || self.power == Power::ZERO {
            return 0.0;
        }
        let command_share = (command.0 as f64 / self.power.0 as f64).abs();
        let excess = MAX_EXCESS_SHARE * command_share;
        // A larger hold leaves the tolerance at any weight.
        let excess = if excess >= 1.0 / 3.0 {
            excess.min(0.5)
        } else {
            0.0
        };
        if time < self.get_end(command) {
            // If it has ended, the survivors alone must not oppose the command.
            (1.0 - excess).min(command_share)
        } else {
            excess
        }
    }
}

/// The term of a running site in a [`Hold`]. It delivers what the survivors count on, like a dead one.
#[derive(Clone, Copy)]
pub struct OwnHold {
    pub power: Power,
    pub hold: Hold,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_guess_of_the_end_is_short_of_the_command_or_within_its_tolerance() {
        let (earliest_end, latest_end) = (Instant(2_000_000), Instant(3_000_000));
        for (power_w, command_w) in [
            (300, 1_000),
            (-300, 1_000),
            (300, -1_000),
            (-300, -1_000),
            (14, 1_000),
            (-14, 1_000),
        ] {
            let hold = Hold {
                power: Power(power_w),
                command: Power(100),
                earliest_end,
                latest_end,
            };
            for true_end in [earliest_end, Instant(2_500_000), latest_end] {
                for time in (0..40).map(|step| Instant(step * 100_000)) {
                    let presumed_w = (power_w as f64 * hold.compute_weight(time, Power(command_w)))
                        .round() as i64;
                    let fleet_w = command_w - presumed_w + power_w * i64::from(time < true_end);
                    let expected_w = if power_w.abs() <= 15 {
                        990..=1_005
                    } else if (earliest_end..latest_end).contains(&time) {
                        1_000 - power_w.abs()..=1_000
                    } else {
                        1_000..=1_000
                    };
                    assert!(
                        expected_w.contains(&fleet_w.abs()),
                        "{fleet_w} W at {time:?}"
                    );
                }
            }
        }
    }
}
