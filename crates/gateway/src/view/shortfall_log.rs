//! The events of a persistent shortfall: its start, its growth, and its end with its peak and duration.

use super::shortfall::{MeasuredCommand, SHORTFALL_DELAY};
use nexbridge_api::EventKind;
use nexbridge_api::quantity::format_quantity;
use nexbridge_types::{Instant, Power};
use std::fmt;

/// A shortfall is listed again once it has grown by this factor, which bounds the number of its events.
const MIN_GROWTH_FACTOR: u64 = 2;

#[derive(Clone, Copy, Default)]
struct Shortfall {
    power: Power,
    command: Power,
}

impl Shortfall {
    fn get_magnitude_w(self) -> u64 {
        self.power.0.unsigned_abs()
    }

    fn select_larger(self, other: Self) -> Self {
        std::cmp::max_by_key(other, self, |shortfall| shortfall.get_magnitude_w())
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [power, command] = [self.power, self.command].map(format_power);
        write!(formatter, "{power} of {command}")
    }
}

fn format_power(power: Power) -> String {
    format_quantity(power.0, "W")
}

/// Consecutive samples that miss their commands.
#[derive(Clone, Copy)]
struct Episode {
    started_at: Instant,
    command: Power,
    command_since: Instant,
    /// The peak under `command`. It may be a normal step until `command` has lasted `SHORTFALL_DELAY`.
    command_peak: Shortfall,
    /// The command before `command`, and the peak under all earlier commands.
    earlier: Option<(Power, Shortfall)>,
}

impl Episode {
    /// Returns `earlier` while the fleet still has time to reach `command`.
    fn get_step_origin(&self, now: Instant) -> Option<(Power, Shortfall)> {
        (self.earlier).filter(|_| now - self.command_since < SHORTFALL_DELAY)
    }

    fn compute_total_peak(&self) -> Shortfall {
        let earlier_peak = self.earlier.unwrap_or_default().1;
        earlier_peak.select_larger(self.command_peak)
    }

    /// Leaves out the step to the newest command.
    fn compute_confirmed_peak(&self, now: Instant) -> Shortfall {
        (self.get_step_origin(now)).map_or(self.compute_total_peak(), |(_, peak)| peak)
    }

    fn handle_command(&mut self, now: Instant, command: Power) {
        if command != self.command {
            self.earlier = Some((self.command, self.compute_total_peak()));
            self.command = command;
            self.command_since = now;
            self.command_peak = Shortfall::default();
        }
    }

    fn describe_end(&self, now: Instant) -> String {
        let (outcome, ended_at) = match self.get_step_origin(now) {
            Some((command, _)) => (
                format!(
                    "The command of {} ended without being met",
                    format_power(command)
                ),
                self.command_since,
            ),
            None => (
                format!(
                    "Delivered power matches the command of {} again",
                    format_power(self.command)
                ),
                now,
            ),
        };
        // The alarm also adds up shorter episodes.
        let duration_s = (ended_at - self.started_at).max(SHORTFALL_DELAY).as_secs();
        let peak = self.compute_confirmed_peak(now);
        format!("{outcome}. The shortfall lasted {duration_s} s, with a peak of {peak}")
    }
}

#[derive(Default)]
pub(super) struct ShortfallLog {
    episode: Option<Episode>,
    /// The largest shortfall in the events of `episode`, once it has one.
    listed: Option<Shortfall>,
}

impl ShortfallLog {
    /// `power` is the shortfall, or `None` if the sample meets `command`. Returns the event that the sample causes.
    pub fn add_sample(
        &mut self,
        now: Instant,
        command: MeasuredCommand,
        power: Option<Power>,
        is_persistent: bool,
    ) -> Option<(EventKind, String)> {
        let episode = self.episode.get_or_insert(Episode {
            started_at: now,
            command: command.power,
            command_since: now,
            command_peak: Shortfall::default(),
            earlier: None,
        });
        episode.handle_command(now, command.power);
        let Some(power) = power else {
            let episode = self.episode.take()?;
            self.listed.take()?;
            return Some((EventKind::ShortfallEnded, episode.describe_end(now)));
        };
        let shortfall = Shortfall {
            power,
            command: command.power,
        };
        let is_start = is_persistent && self.listed.is_none();
        if is_start || !command.is_settling {
            episode.command_peak = episode.command_peak.select_larger(shortfall);
        }
        if is_start {
            self.listed = Some(episode.compute_total_peak());
            let message = format!("Shortfall for {SHORTFALL_DELAY:?}: {shortfall}");
            return Some((EventKind::ShortfallStarted, message));
        }
        let peak = episode.compute_confirmed_peak(now);
        if peak.get_magnitude_w() < MIN_GROWTH_FACTOR * self.listed?.get_magnitude_w() {
            return None;
        }
        self.listed = Some(peak);
        let message = format!("The shortfall has grown to {peak}");
        Some((EventKind::ShortfallGrew, message))
    }
}
