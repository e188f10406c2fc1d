//! What a battery really delivers, learned from its metered power against the written power.
//!
//! A derated battery, and one that ignores its setpoint, both behave like a battery that is clipped
//! to a range. The site offers that range. While it is assigned an end of the range, it writes slightly
//! more: a faulty battery does not react, so the probe costs no error until the battery has recovered.
//! A limit that is found in one direction is presumed in the other, where the probe can lift it without
//! an error, whereas finding it later would leave the fleet short for several seconds. Once the
//! battery exceeds a limit that it has obeyed, the fault has ended, and both limits are lifted.
//!
//! A small, lasting deviation may be the inverter's gain error instead. The site corrects its writes
//! by the deviation, and takes it for a limit only if the metered power does not react. It keeps the
//! correction only if the next reading confirms it, because a ramp or a limit would hide a wrong one.

use crate::history::History;
use crate::limits::{PowerRange, get_rating};
use nexbridge_types::{Instant, Nameplate};
use std::time::Duration;

/// A working inverter reaches a written power within this time.
const SETTLING_TIME: Duration = Duration::from_millis(900);
/// The largest gain error that the writes are corrected for.
const MAX_GAIN_ERROR: f64 = 0.02;
/// Metered power may differ from the requested power by this share of the rating.
const RATING_MARGIN: f64 = 0.001;
/// A probe exceeds the range by this share of the rating, which a 16-bit power register resolves.
const PROBE_SHARE: f64 = 0.0005;
/// One reading may be a glitch, so a verdict needs this many equal observations in a row.
const CONFIRMATION_COUNT: u32 = 2;
/// A battery that is stuck at one power is probed in each direction for this many readings in turn.
const PROBE_READING_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Observation {
    AsExpected,
    BelowWritten,
    AboveWritten,
    BelowRange,
    AboveRange,
}

/// What supports one end of the range.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// The limit at the other end.
    Presumed,
    /// A reading that may have been taken while the power was still moving.
    Learned,
    /// A reading during a probe.
    Probed,
}

/// A reading that differs from the power that the recent writes explain.
#[derive(Clone, Copy)]
struct Deviation {
    metered: f64,
    size: f64,
}

pub(crate) struct HealthMonitor {
    rating: f64,
    /// The charge rating divided by the discharge rating, or 1 if either is zero.
    charge_ratio: f64,
    range: PowerRange,
    lowest_evidence: Evidence,
    highest_evidence: Evidence,
    /// The requested powers, before the gain.
    writes: History<f64>,
    gain: f64,
    /// The newest reading, if a gain error may explain its deviation.
    deviation: Option<Deviation>,
    /// Set while the next reading has yet to confirm a correction of the gain.
    gain_before_trial: Option<f64>,
    observation: Observation,
    observation_count: u32,
    reading_count: u32,
}

impl HealthMonitor {
    pub(crate) fn new(nameplate: &Nameplate) -> Self {
        let (charge, discharge) = (
            nameplate.max_charge.0 as f64,
            nameplate.max_discharge.0 as f64,
        );
        Self {
            rating: get_rating(nameplate),
            charge_ratio: if charge.min(discharge) > 0.0 {
                charge / discharge
            } else {
                1.0
            },
            range: PowerRange::UNBOUNDED,
            lowest_evidence: Evidence::Presumed,
            highest_evidence: Evidence::Presumed,
            writes: History::new(SETTLING_TIME),
            gain: 1.0,
            deviation: None,
            gain_before_trial: None,
            observation: Observation::AsExpected,
            observation_count: 0,
            reading_count: 0,
        }
    }

    pub(crate) fn get_range(&self) -> PowerRange {
        self.range
    }

    /// Whether the battery follows its setpoint in neither direction.
    pub(crate) fn is_stuck(&self) -> bool {
        self.range.highest - self.range.lowest <= self.rating * RATING_MARGIN
    }

    /// Returns the power to request for `assigned`: within `limits`, and with a probe if one is due.
    pub(crate) fn prepare_write(&mut self, now: Instant, assigned: f64, limits: PowerRange) -> f64 {
        let probe = self.rating * PROBE_SHARE;
        let is_at_highest = assigned > self.range.highest - probe;
        let is_at_lowest = assigned < self.range.lowest + probe;
        let is_upward_turn = (self.reading_count / PROBE_READING_COUNT).is_multiple_of(2);
        let power = limits.clamp(if is_at_highest && (is_upward_turn || !is_at_lowest) {
            self.range.highest + probe
        } else if is_at_lowest {
            self.range.lowest - probe
        } else {
            assigned
        });
        self.writes.push_value(now, power);
        power
    }

    /// Returns the factor by which a write must exceed the requested power.
    pub(crate) fn get_gain(&self) -> f64 {
        self.gain
    }

    /// Discards the write history, after an interval in which the writes may not have had an effect.
    pub(crate) fn clear_writes(&mut self) {
        self.writes.clear();
        self.deviation = None;
        self.gain = self.gain_before_trial.take().unwrap_or(self.gain);
        self.observation_count = 0;
    }

    pub(crate) fn handle_metered_power(&mut self, now: Instant, metered: f64) {
        self.reading_count = self.reading_count.wrapping_add(1);
        let Some(writes) = self.writes.list_values(now).map(PowerRange::from_points) else {
            self.observation_count = 0;
            return;
        };
        let expected = self.range.clamp_range(writes).clamp(metered);
        let observation = self.classify_power(metered, expected);
        if observation != self.observation {
            (self.observation, self.observation_count) = (observation, 0);
        }
        self.observation_count = self.observation_count.saturating_add(1);
        let is_gain_error = self.correct_gain(metered, expected, writes.highest - writes.lowest);
        if is_gain_error || self.observation_count < CONFIRMATION_COUNT {
            return;
        }
        let range = &mut self.range;
        match observation {
            // The margin can hide an error of a limit that exceeds a small fleet's tolerance.
            Observation::AsExpected => {
                if writes.lowest > range.highest && self.highest_evidence != Evidence::Probed {
                    self.set_highest(metered, Evidence::Probed);
                } else if writes.highest < range.lowest && self.lowest_evidence != Evidence::Probed
                {
                    self.set_lowest(metered, Evidence::Probed);
                }
            }
            Observation::BelowWritten => self.set_highest(metered, Evidence::Learned),
            Observation::AboveWritten => self.set_lowest(metered, Evidence::Learned),
            Observation::BelowRange if self.lowest_evidence == Evidence::Presumed => {
                range.lowest = f64::NEG_INFINITY
            }
            Observation::AboveRange if self.highest_evidence == Evidence::Presumed => {
                range.highest = f64::INFINITY
            }
            Observation::BelowRange | Observation::AboveRange => *range = PowerRange::UNBOUNDED,
        }
    }

    fn set_highest(&mut self, power: f64, evidence: Evidence) {
        let presumed = -power * self.charge_ratio;
        if evidence == Evidence::Learned && power >= 0.0 && presumed > self.range.lowest {
            (self.range.lowest, self.lowest_evidence) = (presumed, Evidence::Presumed);
        }
        self.range.lowest = self.range.lowest.min(power);
        (self.range.highest, self.highest_evidence) = (power, evidence);
    }

    fn set_lowest(&mut self, power: f64, evidence: Evidence) {
        let presumed = -power / self.charge_ratio;
        if evidence == Evidence::Learned && power <= 0.0 && presumed < self.range.highest {
            (self.range.highest, self.highest_evidence) = (presumed, Evidence::Presumed);
        }
        self.range.highest = self.range.highest.max(power);
        (self.range.lowest, self.lowest_evidence) = (power, evidence);
    }

    /// Returns whether a gain error may explain the reading, and starts a trial if the previous reading
    /// had the same deviation at the same power. `write_spread` is the width of the recent writes' range.
    fn correct_gain(&mut self, metered: f64, expected: f64, write_spread: f64) -> bool {
        let (previous, size) = (self.deviation.take(), (metered - expected).abs());
        let get_change = |previous: Deviation| (metered - previous.metered).abs();
        if let (Some(gain), Some(previous)) = (self.gain_before_trial.take(), previous) {
            if size + write_spread > previous.size / 2.0 {
                self.gain = gain;
            }
            return get_change(previous) >= previous.size / 2.0;
        }
        let (gain, margin) = (self.gain * expected / metered, RATING_MARGIN * self.rating);
        // The writes have moved on, and the battery has not.
        let is_clipped = previous.is_some_and(|previous| {
            get_change(previous) < margin / 2.0 && size > previous.size + margin
        });
        let is_gain_error = size > margin && (gain - 1.0).abs() <= MAX_GAIN_ERROR && !is_clipped;
        if is_gain_error {
            self.deviation = Some(Deviation { metered, size });
            if previous.is_some_and(|previous| get_change(previous) < size / 2.0) {
                self.gain_before_trial = Some(std::mem::replace(&mut self.gain, gain));
            }
        }
        is_gain_error
    }

    /// `expected` is the power nearest to `metered` that the recent writes explain.
    fn classify_power(&self, metered: f64, expected: f64) -> Observation {
        let margin = RATING_MARGIN * self.rating;
        let half_probe = self.rating * PROBE_SHARE / 2.0;
        if metered < expected - margin {
            Observation::BelowWritten
        } else if metered > expected + margin {
            Observation::AboveWritten
        } else if metered > self.range.highest + half_probe {
            Observation::AboveRange
        } else if metered < self.range.lowest - half_probe {
            Observation::BelowRange
        } else {
            Observation::AsExpected
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Energy, Power};

    const RATING: f64 = 1e6;

    /// Assigns each of `powers` for 1 s to an inverter that maps written to metered power with
    /// `respond`, and returns the monitor with the last metered power.
    fn run_inverter(powers: &[f64], mut respond: impl FnMut(f64) -> f64) -> (HealthMonitor, f64) {
        let mut monitor = HealthMonitor::new(&Nameplate {
            capacity: Energy(1_000_000),
            max_charge: Power(RATING as i64 / 2),
            max_discharge: Power(RATING as i64),
        });
        let (mut now, mut metered) = (Instant(0), 0.0);
        for power in powers {
            let assigned = monitor.get_range().clamp(*power);
            let requested = monitor.prepare_write(now, assigned, PowerRange::UNBOUNDED);
            metered = respond(requested * monitor.get_gain());
            now += Duration::from_secs(1);
            monitor.handle_metered_power(now, metered);
        }
        (monitor, metered)
    }

    #[test]
    fn gain_error_is_corrected_and_is_no_limit() {
        for gain in [0.985, 1.015] {
            let powers = [1e4, 1e5, 1e5, 1e5, 8e5, -4e5, -4e5];
            let (monitor, metered) = run_inverter(&powers, |power| gain * power);
            assert!((metered + 4e5).abs() < 1.0, "{metered} W at gain {gain}");
            let PowerRange { lowest, highest } = monitor.get_range();
            assert!(lowest.is_infinite() && highest.is_infinite());
        }
    }

    #[test]
    fn tail_of_a_brief_derate_changes_no_gain() {
        let mut factors = [1.0, 0.5, 0.99, 1.0].into_iter();
        let respond = |power: f64| power.min(RATING) * factors.next().unwrap();
        assert_eq!(run_inverter(&[RATING; 4], respond).0.get_gain(), 1.0);
    }

    #[test]
    fn trial_that_a_recovery_interrupts_is_undone() {
        // The battery is stuck at 505 kW for two readings, which starts a trial.
        let mut stuck_powers = [5.05e5; 2].into_iter();
        let respond = |power| stuck_powers.next().unwrap_or(power);
        let (monitor, metered) = run_inverter(&[5e5, 5e5, 4e5, 3e5], respond);
        assert_eq!((metered, monitor.get_gain()), (3e5, 1.0));
    }

    #[test]
    fn ramp_into_a_limit_needs_no_trial() {
        let (monitor, _) = run_inverter(&[5.02e5, 5.06e5], |power| power.min(5e5));
        assert_eq!(monitor.get_range().highest, 5e5);
    }

    #[test]
    fn limit_from_a_moving_reading_is_corrected_by_the_probe() {
        let mut readings = [3e5, 600.0].into_iter();
        let (monitor, _) = run_inverter(&[5e5; 9], |_| readings.next().unwrap_or(0.0));
        let PowerRange { lowest, highest } = monitor.get_range();
        assert_eq!((lowest, highest), (0.0, 0.0));
    }

    #[test]
    fn recovery_in_one_direction_lifts_both_limits() {
        let mut limits = [1e5; 3].into_iter();
        let respond = |power: f64| power.min(limits.next().unwrap_or(RATING));
        let PowerRange { lowest, highest } = run_inverter(&[8e5; 5], respond).0.get_range();
        assert!(lowest.is_infinite() && highest.is_infinite());
    }

    #[test]
    fn limit_within_the_gain_error_is_learned_and_presumed_in_the_other_direction() {
        let (monitor, _) = run_inverter(&[5.05e5; 3], |power| power.min(5e5));
        let PowerRange { lowest, highest } = monitor.get_range();
        assert_eq!((lowest, highest, monitor.get_gain()), (-2.5e5, 5e5, 1.0));
    }

    #[test]
    fn probe_lifts_a_presumed_limit_that_does_not_exist() {
        let powers = [8e5, 8e5, -4e5, -4e5, -4e5];
        let (monitor, metered) = run_inverter(&powers, |power| power.min(1e5));
        assert_eq!((metered, monitor.get_range().highest), (-4e5, 1e5));
    }
}
