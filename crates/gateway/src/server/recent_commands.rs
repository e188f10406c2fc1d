//! Selects the commands that the command log gets.

use super::history::CommandRecord;
use std::collections::VecDeque;

const RECENT_COMMAND_COUNT: usize = 64;

/// Keeps repeated setpoints and the renewals of a hold out of the command log.
#[derive(Default)]
pub(super) struct RecentCommands(VecDeque<CommandRecord>);

impl RecentCommands {
    /// Returns whether `command` is new, or has another outcome than the one that it repeats or renews.
    pub fn insert_command(&mut self, command: &CommandRecord) -> bool {
        // The sequence of a stop or a limit is any number, so it shows no repetition.
        if !matches!(command.kind, "setpoint" | "offset") {
            return true;
        }
        let index = self.0.iter().position(|recent| {
            matches!(command.sequence.checked_sub(recent.sequence), Some(0 | 1))
                && (recent.kind, recent.power_w) == (command.kind, command.power_w)
                && (recent.operator_key, &recent.outcome)
                    == (command.operator_key, &command.outcome)
        });
        let previous = index.and_then(|index| self.0.remove(index));
        self.0.truncate(RECENT_COMMAND_COUNT - 1);
        self.0.push_front(command.clone());
        previous.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_has_every_stop_and_no_renewal() {
        for (kind, power_w, expected) in [
            ("stop", None, [true, true]),
            ("setpoint", Some(5), [true, false]),
        ] {
            let mut recent = RecentCommands::default();
            let insert_command = |sequence| {
                recent.insert_command(&CommandRecord {
                    time_ms: 0,
                    sequence,
                    kind,
                    power_w,
                    operator_key: [0; 32],
                    source: String::new(),
                    outcome: "delivered".into(),
                })
            };
            assert_eq!([1, 2].map(insert_command), expected);
        }
    }
}
