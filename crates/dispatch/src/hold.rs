//! The power that lost sites keep delivering until their revert timers or their leases expire.

use crate::timing::{INSTANT_MARGIN, MAX_TRANSIENT};
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// The number of losses that a lease can state.
pub const HOLD_COUNT: usize = 4;

/// Half of the tolerance.
const MAX_EXCESS_SHARE: f64 = 0.005;

/// The part of a hold that ramp-limited inverters deliver. It outlasts the hold's end, and falls linearly to zero.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RampDown {
    /// From 0 to 1.
    pub share: f64,
    pub duration: Duration,
}

impl RampDown {
    /// Returns the share of a power that remains at `time`, if it ends at `end`.
    fn compute_remainder(self, end: Instant, time: Instant) -> f64 {
        if time < end {
            1.0
        } else if time < end + self.duration {
            self.share * (1.0 - (time - end).div_duration_f64(self.duration))
        } else {
            0.0
        }
    }
}

/// The summed power of the sites of one loss. It is from `lowest_power` to `highest_power`, and ends at an unknown
/// instant from `earliest_end` to `latest_end`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Hold {
    /// Identifies the loss in successive announcements. It is zero if there is none.
    pub id: u8,
    pub lowest_power: Power,
    pub highest_power: Power,
    /// The last command that the lost sites may have followed.
    pub command: Power,
    pub earliest_end: Instant,
    pub latest_end: Instant,
    pub ramp_down: RampDown,
}

impl Hold {
    /// Returns the hold with the range that `powers` span.
    pub fn with_powers(self, [first, second]: [Power; 2]) -> Self {
        Self {
            lowest_power: first.min(second),
            highest_power: first.max(second),
            ..self
        }
    }

    /// Returns the largest magnitude of the power.
    pub fn get_magnitude(&self) -> Power {
        self.highest_power.max(-self.lowest_power)
    }

    /// Returns the instant from which the sites deliver nothing.
    pub fn get_idle_time(&self) -> Instant {
        self.latest_end + self.ramp_down.duration
    }

    /// Returns the instant at which the survivors replace the power. If the true end is any other one, the fleet is
    /// short of `command` in between, never beyond it.
    pub fn get_end(&self, command: Power) -> Instant {
        let power = select_power(self.lowest_power, self.highest_power, command);
        if power.0.signum() == command.0.signum() {
            self.latest_end
        } else {
            self.earliest_end
        }
    }

    /// Returns the instant until which the survivors count on the same power.
    pub fn find_first_change(&self, command: Power) -> Instant {
        let mut changes = self.list_changes().into_iter();
        (changes.find(|time| self.compute_weight(*time, command) < 1.0)).unwrap_or(self.latest_end)
    }

    /// Returns the power on which the survivors count at `time`.
    pub fn compute_presumed_power(&self, time: Instant, command: Power) -> Power {
        let [earliest_end, transient_end, latest_end] = self.list_changes();
        let time = time + INSTANT_MARGIN;
        if time >= self.get_idle_time() {
            return Power::ZERO;
        }
        let [early, late] = [earliest_end, latest_end].map(|end| {
            let remainder = self.ramp_down.compute_remainder(end, time);
            [self.lowest_power, self.highest_power]
                .map(|power| Power((power.0 as f64 * remainder) as i64))
        });
        let power = select_power(early[0].min(late[0]), early[1].max(late[1]), command);
        if time < transient_end || self.get_magnitude().0 <= command.0.abs() {
            return power;
        }
        // It has probably ended, and the fleet must then be between zero and the command.
        let probable = select_power(early[0], early[1], command);
        probable + (power - probable).clamp(command.min(Power::ZERO), command.max(Power::ZERO))
    }

    /// Returns the instants at which the presumed power may change. From the second one, P1 bounds the fleet's power.
    pub fn list_changes(&self) -> [Instant; 3] {
        let transient_end = self.earliest_end + (MAX_TRANSIENT - REVERT_TIMEOUT);
        [
            self.earliest_end,
            transient_end.min(self.latest_end),
            self.latest_end,
        ]
    }

    /// Returns the share of the initial presumed power that the sites still write at `time`.
    pub(crate) fn compute_weight(&self, time: Instant, command: Power) -> f64 {
        if time + INSTANT_MARGIN < self.earliest_end {
            return 1.0;
        }
        let initial = select_power(self.lowest_power, self.highest_power, command);
        if initial == Power::ZERO {
            return 0.0;
        }
        let written = Self {
            ramp_down: RampDown::default(),
            ..*self
        };
        (written.compute_presumed_power(time, command).0 as f64 / initial.0 as f64).clamp(0.0, 1.0)
    }
}

/// Returns the bound of an uncertain power with which the fleet is short of `command`, never beyond it. If the spread
/// exceeds twice the command, no choice ensures that, and the result minimizes the largest magnitude.
fn select_power(lowest: Power, highest: Power, command: Power) -> Power {
    if command < Power::ZERO {
        return -select_power(-highest, -lowest, -command);
    }
    let (spread, max_excess) = (highest - lowest, MAX_EXCESS_SHARE * command.0 as f64);
    // A small spread is split, so that both of its ends are within the tolerance.
    let excess = if spread.0 as f64 <= 3.0 * max_excess {
        Power((max_excess as i64).min(spread.0 / 2))
    } else {
        Power::ZERO
    };
    (highest - excess).min(command + Power(lowest.0.midpoint(highest.0)))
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
    fn hold_beyond_the_command_minimizes_the_magnitude_and_then_keeps_the_survivors_in_range() {
        let hold = Hold {
            earliest_end: Instant(2_000_000),
            latest_end: Instant(3_000_000),
            ..Hold::default()
        };
        for (power_w, expected_w) in [
            (1_800, [1_800, 1_800, 1_000]),
            (5_000, [5_000, 3_500, 1_000]),
            (-1_800, [-1_800, 0, 0]),
            (-5_000, [-5_000, -1_500, 0]),
        ] {
            let hold = hold.with_powers([Power(power_w); 2]);
            let presumed_w = [1_900_000, 2_100_000, 2_700_000]
                .map(|time| hold.compute_presumed_power(Instant(time), Power(1_000)).0);
            assert_eq!(presumed_w, expected_w);
        }
    }

    #[test]
    fn ramp_limited_share_falls_linearly_from_the_end_that_keeps_the_fleet_short() {
        let hold = Hold {
            earliest_end: Instant(2_020_000),
            latest_end: Instant(2_520_000),
            ramp_down: RampDown {
                share: 0.5,
                duration: Duration::from_secs(2),
            },
            ..Hold::default()
        };
        for (power_w, expected_w) in [
            (800, [800, 800, 300, 100, 0]),
            (-800, [-800, -400, -200, 0, 0]),
        ] {
            let hold = hold.with_powers([Power(power_w); 2]);
            let presumed_w = [1_000_000, 2_000_000, 3_000_000, 4_000_000, 4_500_000]
                .map(|time| hold.compute_presumed_power(Instant(time), Power(1_000)).0);
            assert_eq!(presumed_w, expected_w);
        }
    }

    #[test]
    fn wrong_guess_of_the_power_or_the_end_is_short_of_the_command_or_within_its_tolerance() {
        let (earliest_end, latest_end) = (Instant(2_000_000), Instant(3_000_000));
        let ranges_w = [[300, 300], [-300, -300], [14, 14], [-14, -14], [-100, 200]];
        for (powers_w, command_w) in
            (ranges_w.into_iter()).flat_map(|powers_w| [(powers_w, 1_000), (powers_w, -1_000)])
        {
            let hold = Hold {
                earliest_end,
                latest_end,
                ..Hold::default()
            };
            let hold = hold.with_powers(powers_w.map(Power));
            let spread_w = powers_w[1] - powers_w[0];
            let ends = [earliest_end, Instant(2_500_000), latest_end];
            for (true_end, power_w) in
                (ends.into_iter()).flat_map(|end| powers_w.map(|power_w| (end, power_w)))
            {
                for time in (0..40).map(|step| Instant(step * 100_000)) {
                    let presumed_w = hold.compute_presumed_power(time, Power(command_w)).0;
                    let fleet_w = command_w - presumed_w + power_w * i64::from(time < true_end);
                    let expected_w = if time >= latest_end {
                        1_000..=1_000
                    } else if time < earliest_end {
                        1_000 - spread_w..=1_000
                    } else if hold.get_magnitude().0 <= 15 {
                        990..=1_005
                    } else {
                        1_000 - spread_w.max(power_w.abs())..=1_000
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
