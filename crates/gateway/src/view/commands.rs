//! The recent commands, against which a measurement is compared.

use nexbridge_dispatch::READING_AGE;
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// Longer than any result is used.
const RETENTION: Duration = Duration::from_secs(60);

struct Span {
    sequence: u64,
    power: Power,
    start: Instant,
    end: Instant,
    learned_at: Instant,
}

/// Outside its spans, which are in order and do not overlap, the command is 0 W.
#[derive(Default)]
pub(super) struct CommandTimeline(VecDeque<Span>);

impl CommandTimeline {
    /// Takes the node's newest setpoint, any number of times.
    pub fn record_setpoint(
        &mut self,
        now: Instant,
        sequence: u64,
        power: Power,
        start: Instant,
        end: Instant,
    ) {
        if self.0.back().is_some_and(|span| span.sequence == sequence) {
            return;
        }
        let start = self.0.back().map_or(start, |span| span.start.max(start));
        self.end_command(start);
        while (self.0.front()).is_some_and(|span| start - span.end > RETENTION) {
            self.0.pop_front();
        }
        self.0.push_back(Span {
            sequence,
            power,
            start,
            end,
            learned_at: now,
        });
    }

    /// Ends the newest setpoint before its expiry, as a stop does.
    pub fn end_command(&mut self, time: Instant) {
        if let Some(span) = self.0.back_mut() {
            span.end = span.end.min(time);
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

    /// Returns the command that was in force when the round that started at `started_at` measured
    /// `metered`. The readings have no time tags, so if the command changed while they were taken, it
    /// is the one that explains them best.
    pub fn find_measured_command(&self, started_at: Instant, metered: Power) -> Power {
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
        (commands.into_iter())
            .min_by_key(|command| command.0.abs_diff(metered.0))
            .expect("a span or a gap covers the start of the round")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measurement_is_compared_with_the_command_of_its_time() {
        let from_ms = |time_ms: u64| Instant(time_ms * 1000);
        let mut timeline = CommandTimeline::default();
        timeline.record_setpoint(
            from_ms(10_000),
            1,
            Power(180),
            from_ms(10_000),
            from_ms(40_000),
        );
        timeline.record_setpoint(
            from_ms(20_000),
            2,
            Power(-40),
            from_ms(20_000),
            from_ms(30_000),
        );
        for (started_at_ms, metered_w, expected_w) in [
            (9_900, 0, 0),
            (10_100, 0, 0),
            (10_100, 170, 180),
            (11_250, 0, 180),
            (19_900, -40, 180),
            (21_200, 180, 180),
            (21_200, 0, -40),
            (21_250, 180, -40),
            (30_000, 0, 0),
            (31_250, -40, 0),
        ] {
            let command = timeline.find_measured_command(from_ms(started_at_ms), Power(metered_w));
            assert_eq!(command.0, expected_w, "{metered_w} W at {started_at_ms} ms");
        }
    }
}
