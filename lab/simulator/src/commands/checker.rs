//! Judges a history by what the manual promises about commands. It uses no production code.

mod baseline;

use super::history::{Command, CommandRecord, History, Sample};
use nexbridge_client::Outcome;
use nexbridge_scenario::FaultAction;
use nexbridge_types::Power;

/// Of two commands that are closer than this, either may win.
const CONCURRENCY_WINDOW_S: f64 = 0.2;
/// From the delivery of a command until a site that it has not reached has ended its lease and its ramp.
const GRACE_S: f64 = 5.0;
/// The error of an expiry that the invariant `setpoint_expiry` allows.
const MAX_EXPIRY_ERROR_S: f64 = 2.0;
/// P1's deadline.
const RESPONSE_DEADLINE_S: f64 = 10.0;
/// This long after the last fault, the fleet is calm: every node has started and caught up.
const RECOVERY_S: f64 = 15.0;
/// A battery with less power is idle.
const IDLE_POWER: Power = Power(1_000);
const TOLERANCE: f64 = 0.01;

type Rule = fn(&History, &Sample) -> Result<(), String>;

const SAMPLE_RULES: [(&str, Rule); 11] = [
    ("stop_holds", check_stop_holds),
    ("release_ends_stops", check_release_ends_stops),
    ("expired_setpoint", check_expired_setpoints),
    ("refused_setpoint", check_refused_setpoints),
    ("superseded_setpoint", check_superseded_setpoints),
    ("removed_key", check_setpoints_of_removed_keys),
    ("manual_control", check_manual_control),
    ("setpoint_followed", check_setpoint_is_followed),
    ("ended_schedule", baseline::check_ended_schedules),
    ("overridden_offset", baseline::check_overridden_offsets),
    ("schedule_followed", baseline::check_schedule_is_followed),
];

/// Returns the first violation of each rule, as its name, a colon and the reason.
pub fn check_history(history: &History) -> Vec<String> {
    let check_rule = |(name, rule): (&str, Rule)| {
        history.samples.iter().find_map(|sample| {
            let reason = rule(history, sample).err()?;
            Some(format!("{name}: at {:.1} s, {reason}", sample.time_s))
        })
    };
    let mut violations = Vec::from_iter(SAMPLE_RULES.into_iter().filter_map(check_rule));
    let undelivered = (history.commands.iter())
        .find(|record| record.delivered_s.is_infinite() && history.is_delivery_due(record));
    violations.extend(undelivered.map(|record| {
        format!(
            "order_delivered: {} in a calm fleet is {:?}",
            describe_command(record),
            record.outcome
        )
    }));
    violations
}

fn describe_command(record: &CommandRecord) -> String {
    let name = match record.command {
        Command::Setpoint { power, .. } => format!("setpoint of {} kW", power.0 / 1000),
        Command::Schedule { power } => format!("schedule of {} W", power.0),
        Command::Stop => "stop".into(),
        Command::Release => "release".into(),
        Command::HandBack => "hand-back".into(),
    };
    format!("the {name} of {:.1} s", record.given_s)
}

/// Whether `later` must win against `earlier`.
fn precedes(earlier: &CommandRecord, later: &CommandRecord) -> bool {
    earlier.given_s + CONCURRENCY_WINDOW_S < later.given_s
}

fn is_manual(record: &CommandRecord) -> bool {
    matches!(record.command, Command::Setpoint { .. }) && !record.is_remote
}

impl History {
    fn is_calm(&self, start_s: f64, end_s: f64) -> bool {
        (self.faults.iter())
            .all(|fault| end_s < fault.time_s || fault.get_end_s() + RECOVERY_S <= start_s)
    }

    fn has_calm_time(&self, start_s: f64, end_s: f64) -> bool {
        let recoveries = (self.faults.iter()).map(|fault| fault.get_end_s() + RECOVERY_S);
        (recoveries.chain([start_s]))
            .any(|time_s| (start_s..=end_s).contains(&time_s) && self.is_calm(time_s, time_s))
    }

    fn has_removed_key(&self, record: &CommandRecord) -> bool {
        self.keys[record.key_index].removal_confirmed_s <= record.given_s
    }

    /// Whether every gateway had to accept the key of `record` from its start until `end_s`.
    fn has_valid_key(&self, record: &CommandRecord, end_s: f64) -> bool {
        let key = self.keys[record.key_index];
        key.added_s <= record.given_s && end_s < key.removal_signed_s
    }

    /// Yields the setpoints, stops and releases that were given until `time_s` and may have an effect. A removed key may still stop
    /// the fleet through a gateway that has missed the removal.
    fn iterate_possible_commands(&self, time_s: f64) -> impl Iterator<Item = &CommandRecord> {
        self.commands.iter().filter(move |record| {
            record.given_s <= time_s
                && record.command != Command::HandBack
                && !record.is_schedule()
                && record.outcome != Outcome::Refused
                && (record.command == Command::Stop || !self.has_removed_key(record))
        })
    }

    /// Yields the commands that must have had their effect at `time_s`.
    fn iterate_effective_commands(&self, time_s: f64) -> impl Iterator<Item = &CommandRecord> {
        (self.commands.iter()).filter(move |record| {
            record.delivered_s + GRACE_S <= time_s
                && record.command != Command::HandBack
                && !record.is_schedule()
                && !self.has_removed_key(record)
        })
    }

    fn iterate_hand_backs(&self) -> impl Iterator<Item = &CommandRecord> {
        (self.commands.iter()).filter(|record| {
            record.command == Command::HandBack && record.outcome != Outcome::Refused
        })
    }

    /// Whether, before `record`, a hand-back was delivered after each manual setpoint that may have taken control.
    fn is_handed_back(&self, record: &CommandRecord) -> bool {
        let mut setpoints = self
            .iterate_possible_commands(record.given_s)
            .filter(|other| is_manual(other));
        setpoints.all(|manual| {
            (self.iterate_hand_backs()).any(|hand_back| {
                precedes(manual, hand_back) && hand_back.delivered_s + GRACE_S <= record.given_s
            })
        })
    }

    /// Whether no release that was given until `time_s` may end `stop`.
    fn is_unreleased(&self, stop: &CommandRecord, time_s: f64) -> bool {
        stop.command == Command::Stop
            && (self.iterate_possible_commands(time_s))
                .all(|other| other.command != Command::Release || precedes(other, stop))
    }

    /// Whether a gateway has acknowledged `record` under a current key, and has since kept its disk and had the time
    /// to write to it.
    fn is_stored(&self, record: &CommandRecord) -> bool {
        let has_kept_record = |id| {
            !self.faults.iter().any(|fault| {
                let is_early = fault.time_s <= record.answered_s;
                fault.nodes.contains(id)
                    && fault.time_s >= record.given_s
                    && (fault.action.is_kill() && is_early
                        || matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback))
            })
        };
        self.has_valid_key(record, record.answered_s)
            && record.acknowledging_gateways.iter().any(has_kept_record)
    }

    /// Whether `stop` was in force at a gateway that has called `release` delivered, when that was given.
    fn has_seen(&self, release: &CommandRecord, stop: &CommandRecord) -> bool {
        let has_kept_running = |id| {
            !self.faults.iter().any(|fault| {
                fault.action.is_kill()
                    && fault.nodes.contains(id)
                    && (stop.given_s..release.answered_s).contains(&fault.time_s)
            })
        };
        let has_common_gateway = (release.delivering_gateways.iter())
            .any(|id| stop.acknowledging_gateways.contains(id) && has_kept_running(id));
        stop.answered_s <= release.given_s && has_common_gateway
            || self.has_calm_time(stop.answered_s + GRACE_S, release.given_s)
    }

    /// Whether each possible stop until `time_s` was seen by a release that was delivered by `delivered_s`.
    fn is_released(&self, time_s: f64, delivered_s: f64) -> bool {
        let mut stops = (self.iterate_possible_commands(time_s))
            .filter(|record| record.command == Command::Stop);
        stops.all(|stop| {
            self.commands.iter().any(|release| {
                release.command == Command::Release
                    && release.delivered_s <= delivered_s
                    && !self.has_removed_key(release)
                    && self.has_seen(release, stop)
            })
        })
    }

    /// Whether `record` is an order that nothing may keep from being delivered.
    fn is_delivery_due(&self, record: &CommandRecord) -> bool {
        let end_s = record.given_s + GRACE_S;
        let is_concurrent = |other: &CommandRecord| match other.command {
            Command::Setpoint { .. } => !precedes(other, record),
            _ => other.answered_s + GRACE_S >= record.given_s,
        };
        !matches!(record.command, Command::Setpoint { .. })
            && (!record.is_schedule()
                || self.commands.iter().all(|other| {
                    std::ptr::eq(other, record)
                        || !other.is_schedule()
                        || other.given_s > end_s
                        || !is_concurrent(other)
                }))
            && record.is_connected
            && self.is_calm(record.given_s, end_s)
            && self.has_valid_key(record, end_s)
            && (self.iterate_possible_commands(end_s))
                .all(|other| std::ptr::eq(other, record) || !is_concurrent(other))
    }

    /// Fails for the first command that a battery follows in `sample` although `find_objection` returns a reason.
    fn check_followed_commands(
        &self,
        sample: &Sample,
        find_objection: impl Fn(&CommandRecord) -> Option<String>,
    ) -> Result<(), String> {
        for battery in &sample.batteries {
            for record in &self.commands {
                if let Some(total) = battery.commanded_power
                    && battery.power.0 * total.0.signum() >= IDLE_POWER.0
                    && self.is_layer_of(record, total)
                    && let Some(objection) = find_objection(record)
                {
                    let (id, command) = (battery.site_id, describe_command(record));
                    return Err(format!("site {id} delivers {command}, {objection}"));
                }
            }
        }
        Ok(())
    }

    /// The same for the setpoints. `find_objection` also gets the hold.
    fn check_followed_setpoints(
        &self,
        sample: &Sample,
        find_objection: impl Fn(&CommandRecord, f64) -> Option<String>,
    ) -> Result<(), String> {
        self.check_followed_commands(sample, |record| match record.command {
            Command::Setpoint { hold_s, .. } => find_objection(record, hold_s),
            _ => None,
        })
    }
}

/// A stop holds until a release that was given after it, with a key that was not removed: from its delivery, or
/// else from when the links of a gateway that has stored it have returned.
fn check_stop_holds(history: &History, sample: &Sample) -> Result<(), String> {
    let time_s = sample.time_s;
    let stored = history.commands.iter().filter(|record| {
        history.has_calm_time(record.answered_s + GRACE_S, time_s) && history.is_stored(record)
    });
    let Some(stop) = (history.iterate_effective_commands(time_s).chain(stored))
        .find(|record| history.is_unreleased(record, time_s))
    else {
        return Ok(());
    };
    let active = (sample.batteries.iter()).find(|battery| battery.power.0.abs() >= IDLE_POWER.0);
    let subject = match active {
        Some(battery) => format!("site {} has {} W", battery.site_id, battery.power.0),
        None if sample.released_gateway_count > 0 && history.is_calm(time_s, time_s) => {
            "a gateway shows no stop".into()
        }
        None => return Ok(()),
    };
    Err(format!("{subject} after {}", describe_command(stop)))
}

/// A delivered release ends the stops that it saw, for good. A refused stop needs none.
fn check_release_ends_stops(history: &History, sample: &Sample) -> Result<(), String> {
    let time_s = sample.time_s;
    if sample.stopped_gateway_count > 0
        && history.is_calm(time_s, time_s)
        && history.is_released(time_s, time_s - GRACE_S)
    {
        return Err("a gateway shows a stop, although all were refused or released".into());
    }
    Ok(())
}

fn check_expired_setpoints(history: &History, sample: &Sample) -> Result<(), String> {
    history.check_followed_setpoints(sample, |record, hold_s| {
        (sample.time_s > record.given_s + hold_s + MAX_EXPIRY_ERROR_S)
            .then(|| format!("whose hold was {hold_s} s"))
    })
}

fn check_refused_setpoints(history: &History, sample: &Sample) -> Result<(), String> {
    history.check_followed_setpoints(sample, |record, _| {
        (record.outcome == Outcome::Refused).then(|| "which was refused".into())
    })
}

/// A release supersedes setpoints only if it ends a stop, and an offset supersedes only offsets.
fn check_superseded_setpoints(history: &History, sample: &Sample) -> Result<(), String> {
    let ends_stop = |release: &CommandRecord| {
        history.commands.iter().any(|stop| {
            stop.delivered_s <= release.given_s
                && history.has_seen(release, stop)
                && history.is_unreleased(stop, release.given_s.next_down())
        })
    };
    history.check_followed_setpoints(sample, |record, _| {
        let later = (history.iterate_effective_commands(sample.time_s)).find(|later| {
            precedes(record, later)
                && (record.is_offset || !later.is_offset)
                && (later.command != Command::Release || ends_stop(later))
        });
        Some(format!("which {} supersedes", describe_command(later?)))
    })
}

/// From the delivery of a manual setpoint until a later hand-back, the station commands nothing.
fn check_manual_control(history: &History, sample: &Sample) -> Result<(), String> {
    history.check_followed_setpoints(sample, |record, _| {
        let manual = history
            .iterate_effective_commands(sample.time_s)
            .find(|manual| {
                record.is_remote
                    && is_manual(manual)
                    && manual.delivered_s <= record.given_s
                    && (history.iterate_hand_backs()).all(|hand_back| {
                        precedes(hand_back, manual) || hand_back.given_s > sample.time_s
                    })
            });
        Some(format!(
            "although {} has control",
            describe_command(manual?)
        ))
    })
}

/// [`check_stop_holds`] covers the releases of a removed key.
fn check_setpoints_of_removed_keys(history: &History, sample: &Sample) -> Result<(), String> {
    history.check_followed_setpoints(sample, |record, _| {
        (history.has_removed_key(record)).then(|| "whose key was removed before".into())
    })
}

/// A calm fleet without a stop follows the newest setpoint, if that was delivered or given to the calm fleet.
fn check_setpoint_is_followed(history: &History, sample: &Sample) -> Result<(), String> {
    let time_s = sample.time_s;
    let is_due = |record: &&CommandRecord| {
        record.delivered_s + RESPONSE_DEADLINE_S <= time_s
            || record.is_connected
                && record.given_s + RESPONSE_DEADLINE_S <= time_s
                && history.is_calm(record.given_s, time_s)
    };
    let mut commands = (history.commands.iter())
        .filter(|record| record.command != Command::HandBack && !record.is_schedule());
    let Some(record) = commands.rfind(is_due) else {
        return Ok(());
    };
    let Command::Setpoint { power, hold_s } = record.command else {
        return Ok(());
    };
    let is_newest = (history.iterate_possible_commands(time_s))
        .all(|other| std::ptr::eq(other, record) || precedes(other, record));
    // A plain setpoint may have refused an offset, and any schedule may add to it.
    if record.is_offset && record.delivered_s + RESPONSE_DEADLINE_S > time_s {
        return Ok(());
    }
    let total = sample
        .batteries
        .first()
        .and_then(|battery| battery.commanded_power);
    let power = (total.filter(|total| history.is_layer_of(record, *total))).unwrap_or(power);
    let total_w = sample.sum_power().0;
    if (total_w - power.0).abs() as f64 > TOLERANCE * power.0.abs() as f64
        && is_newest
        && !(record.is_offset
            && baseline::has_followed_plain_setpoint(history, record.given_s, time_s))
        && !(record.is_offset && baseline::has_recent_change(history, sample))
        && (!record.is_remote || history.is_handed_back(record))
        && time_s < record.given_s + hold_s - MAX_EXPIRY_ERROR_S
        && history.is_calm(time_s, time_s)
        && history.has_valid_key(record, time_s)
        && history.is_released(time_s, record.given_s)
    {
        let command = describe_command(record);
        return Err(format!("the fleet has {total_w} W under {command}"));
    }
    Ok(())
}

#[cfg(test)]
mod tests;
