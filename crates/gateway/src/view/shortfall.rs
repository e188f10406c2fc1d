//! Which command a measurement is compared with, and when their difference is an alarm.

use super::commands::CommandTimeline;
use nexbridge_types::{Instant, Power, RoundReport};
use std::collections::VecDeque;
use std::time::Duration;

/// The time that the fleet has to reach a setpoint. A shorter shortfall is a normal transient.
pub(super) const SHORTFALL_DELAY: Duration = Duration::from_secs(10);
/// The shortfalls of commands that were never met add up within this time.
const SHORTFALL_WINDOW: Duration = Duration::from_secs(30);
/// Bounds the time that one sample stands for after a gap.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// Over the root of the site count, the share of the fleet's rating that the meters' noise explains.
const METER_NOISE_SHARE: f64 = 0.003;
const MIN_TOLERANCE_SHARE: f64 = 0.0001;

/// The difference between a command and the metered power that is no shortfall.
#[derive(Clone, Copy, Default)]
pub(super) struct Tolerance {
    noise_w: u64,
    available_charge: Power,
    available_discharge: Power,
}

impl Tolerance {
    /// `metered_rating` is that of the sites in `report`.
    pub fn new(report: &RoundReport, metered_rating: Power) -> Self {
        let noise_share = METER_NOISE_SHARE / f64::from(report.site_count.max(1)).sqrt();
        Self {
            noise_w: (metered_rating.0 as f64 * noise_share.max(MIN_TOLERANCE_SHARE)) as u64,
            available_charge: report.available_charge,
            available_discharge: report.available_discharge,
        }
    }

    /// Whether `power` is within 1% of `command`, or within the meters' noise of an attainable one.
    pub fn meets_command(&self, power: Power, command: Power) -> bool {
        is_within_one_percent(power, command)
            || power.0.abs_diff(command.0) <= self.noise_w && self.is_attainable(command)
    }

    fn is_attainable(&self, command: Power) -> bool {
        let limited = (command.min(self.available_discharge)).max(-self.available_charge);
        is_within_one_percent(limited, command)
    }
}

fn is_within_one_percent(power: Power, command: Power) -> bool {
    power.0.abs_diff(command.0) <= command.0.unsigned_abs() / 100
}

/// The command that was in force when the sites read their meters.
#[derive(Clone, Copy)]
pub(super) struct MeasuredCommand {
    pub power: Power,
    /// Whether the metered power is between two attainable commands that were in force during the readings.
    pub is_settling: bool,
}

impl MeasuredCommand {
    /// The time of the round selects the command. The readings have no time tags, so another command of their
    /// period replaces it if they meet only that one, and nothing indicates that the fleet has fallen short.
    /// `previous_power` is the metered power of the previous round, if that missed its command.
    pub fn new(
        timeline: &CommandTimeline,
        started_at: Instant,
        report: &RoundReport,
        previous_power: Option<Power>,
        tolerance: Tolerance,
    ) -> Self {
        let metered = report.metered_power;
        let is_met = |command: Power| tolerance.meets_command(metered, command);
        let is_attainable = |command: Power| tolerance.is_attainable(command);
        let mut power = timeline.find_due_command(started_at);
        let is_stalled = previous_power.is_some_and(is_met);
        if is_met(power) || !is_attainable(power) {
            return Self {
                power,
                is_settling: false,
            };
        }
        let mut commands = timeline.list_commands(started_at);
        power = (commands
            .iter()
            .copied()
            .find(|command| is_met(*command) && !is_stalled))
        .unwrap_or(power);
        commands.retain(|command| is_attainable(*command));
        Self {
            power,
            is_settling: !is_met(power)
                && commands.iter().any(|command| *command < metered)
                && commands.iter().any(|command| *command > metered),
        }
    }
}

struct ShortSample {
    time: Instant,
    duration: Duration,
    command: Power,
}

/// Measures for how long the fleet has missed its commands.
#[derive(Default)]
pub(super) struct ShortfallTimer {
    sampled_at: Instant,
    /// The first of the consecutive samples with a shortfall.
    short_since: Option<Instant>,
    /// Those of `SHORTFALL_WINDOW` whose command has not been met since.
    samples: VecDeque<ShortSample>,
    pub is_persistent: bool,
}

impl ShortfallTimer {
    pub fn add_sample(&mut self, now: Instant, command: MeasuredCommand, is_met: bool) {
        let previous_time = std::mem::replace(&mut self.sampled_at, now);
        (self.samples).retain(|sample| now - sample.time < SHORTFALL_WINDOW);
        if is_met {
            // An uninterrupted shortfall that was an alarm by itself does not count toward the next one.
            let was_alarm = (self.short_since.take())
                .is_some_and(|since| previous_time - since >= SHORTFALL_DELAY);
            (self.samples).retain(|sample| !was_alarm && sample.command != command.power);
            self.is_persistent = false;
            return;
        }
        self.is_persistent |= now - *self.short_since.get_or_insert(now) >= SHORTFALL_DELAY;
        if !command.is_settling {
            let total: Duration = self.samples.iter().map(|sample| sample.duration).sum();
            self.is_persistent |= total >= SHORTFALL_DELAY;
            self.samples.push_back(ShortSample {
                time: now,
                duration: MAX_SAMPLE_DURATION.min(now - previous_time),
                command: command.power,
            });
        }
    }
}
