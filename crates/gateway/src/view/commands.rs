//! The recent commands, against which a measurement is compared.

use nexbridge_dispatch::READING_AGE;
use nexbridge_types::{Instant, Power, SetpointTimes};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// Longer than any result is used.
const RETENTION: Duration = Duration::from_secs(60);
/// Sites poll their meters this long after a new command, and report its power from then on. A slow inverter or
/// mesh moves that time within `READING_AGE`.
const USUAL_REPORT_DELAY: Duration = Duration::from_millis(530);

struct Span {
    /// `None` without a setpoint.
    times: Option<SetpointTimes>,
    /// Whether the baseline ran in this span, and has not ended since.
    has_baseline: bool,
    power: Power,
    start: Instant,
    end: Instant,
    learned_at: Instant,
}

/// Outside its spans, which are in order and do not overlap, the command is 0 W.
#[derive(Default)]
pub(super) struct CommandTimeline(VecDeque<Span>);

impl CommandTimeline {
    /// Takes the node's command, any number of times. `setpoint` has the times and the validity of the one in force.
    pub fn record_command(
        &mut self,
        now: Instant,
        power: Power,
        setpoint: Option<(SetpointTimes, Range<Instant>)>,
        has_baseline: bool,
    ) {
        let (times, validity) = setpoint.unzip();
        let start = match (self.0.back(), &validity) {
            (Some(span), _)
                if span.times == times
                    && span.power == power
                    && (times.is_some() || span.has_baseline) =>
            {
                return;
            }
            (None, Some(validity)) => validity.start,
            (Some(span), Some(validity)) if span.times != times => span.start.max(validity.start),
            // The baseline has continued since the expiry of a setpoint.
            (Some(span), _) if span.has_baseline => span.end.min(now),
            _ => now,
        };
        self.end_command(start);
        while (self.0.front()).is_some_and(|span| start - span.end > RETENTION) {
            self.0.pop_front();
        }
        self.0.push_back(Span {
            times,
            has_baseline,
            power,
            start,
            end: validity.map_or(Instant(u64::MAX), |validity| validity.end),
            learned_at: now,
        });
    }

    /// Ends the newest command before its expiry, as a stop does.
    pub fn end_command(&mut self, time: Instant) {
        if let Some(span) = self.0.back_mut() {
            (span.end, span.has_baseline) = (span.end.min(time), false);
        }
    }

    /// Returns the command that this gateway knew to be in force at `time`.
    pub fn find_known_command(&self, time: Instant) -> Option<Power> {
        let span = self
            .0
            .iter()
            .find(|span| (span.learned_at..span.end).contains(&time))?;
        Some(span.power)
    }

    /// Returns the command whose power the sites usually report in a round that starts at `started_at`.
    pub fn find_due_command(&self, started_at: Instant) -> Power {
        let time = started_at - USUAL_REPORT_DELAY;
        (self.0.iter())
            .find(|span| (span.start..span.end).contains(&time))
            .map_or(Power::ZERO, |span| span.power)
    }

    /// Returns every command that was in force while the readings of that round were taken, oldest first.
    pub fn list_commands(&self, started_at: Instant) -> Vec<Power> {
        let mut covered_until = started_at - READING_AGE;
        let mut commands = Vec::new();
        for span in &self.0 {
            if span.end > covered_until && span.start <= started_at {
                commands.extend((span.start > covered_until).then_some(Power::ZERO));
                commands.push(span.power);
                covered_until = span.end;
            }
        }
        commands.extend((covered_until <= started_at).then_some(Power::ZERO));
        commands
    }
}
