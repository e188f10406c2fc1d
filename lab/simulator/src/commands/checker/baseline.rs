//! The rules on schedules and offsets. [`History::is_layer_of`] applies those on setpoints to offsets too.

use super::{
    GRACE_S, MAX_EXPIRY_ERROR_S, RESPONSE_DEADLINE_S, TOLERANCE, describe_command, precedes,
};
use crate::commands::history::{Command, CommandRecord, History, Sample};
use nexbridge_client::Outcome;
use nexbridge_types::Power;

/// A hold's first request is valid for this long, whatever becomes of its renewals.
const FIRST_LIFETIME_S: f64 = 10.0;
/// The fleet's power has followed a command that has not changed for this long.
const SETTLING_S: f64 = 2.0;

impl History {
    /// Whether the command `total` has that of `record` in it. The plan's powers give each sum one reading.
    pub(super) fn is_layer_of(&self, record: &CommandRecord, total: Power) -> bool {
        let (Command::Setpoint { power, .. } | Command::Schedule { power }) = record.command else {
            return false;
        };
        let is_complement = |other: &CommandRecord| match other.command {
            Command::Schedule { power: other_power } => {
                record.is_offset && power + other_power == total
            }
            Command::Setpoint {
                power: other_power, ..
            } => other.is_offset && record.is_schedule() && power + other_power == total,
            _ => false,
        };
        power == total || self.commands.iter().any(is_complement)
    }

    fn iterate_schedules(&self, time_s: f64) -> impl Iterator<Item = &CommandRecord> {
        (self.commands.iter()).filter(move |record| {
            record.is_schedule() && record.given_s <= time_s && record.outcome != Outcome::Refused
        })
    }
}

/// Whether the sites' commands differ, or have changed so recently that the power need not have followed.
pub(super) fn has_recent_change(history: &History, sample: &Sample) -> bool {
    let times_s = sample.time_s - SETTLING_S..=sample.time_s;
    let recent = (history.samples.iter()).filter(|other| times_s.contains(&other.time_s));
    (recent.flat_map(|other| &other.batteries))
        .any(|battery| battery.commanded_power != sample.batteries[0].commanded_power)
}

/// A schedule does not run if it was refused, once a later one is delivered or its key is removed, or after a stop.
pub(super) fn check_ended_schedules(history: &History, sample: &Sample) -> Result<(), String> {
    let time_s = sample.time_s;
    history.check_followed_commands(sample, |record| {
        if !record.is_schedule() {
            return None;
        } else if record.outcome == Outcome::Refused {
            return Some("which was refused".into());
        } else if history.has_removed_key(record)
            || history.has_calm_time(
                history.keys[record.key_index].removal_confirmed_s + GRACE_S,
                time_s,
            )
        {
            return Some("whose key is removed".into());
        }
        let stops = (history.iterate_effective_commands(time_s))
            .filter(|later| later.command == Command::Stop);
        let schedules = (history.iterate_schedules(time_s))
            .filter(|later| later.delivered_s + GRACE_S <= time_s);
        // A schedule is signed after its client has read the previous one, and has the release of that time.
        let later = stops.chain(schedules).find(|later| {
            precedes(record, later)
                && (later.command == Command::Stop || record.answered_s < later.given_s)
        });
        Some(format!("which {} ends", describe_command(later?)))
    })
}

/// Whether a site has had a plain setpoint as its command after `start_s` and until `end_s`, and an offset before that.
pub(super) fn has_followed_plain_setpoint(history: &History, start_s: f64, end_s: f64) -> bool {
    let samples =
        (history.samples.iter()).filter(|sample| (start_s..=end_s).contains(&sample.time_s));
    let totals = samples.flat_map(|sample| sample.batteries.first()?.commanded_power);
    let has_layer = |total, is_offset| {
        (history.commands.iter()).any(|record| {
            record.is_offset == is_offset
                && !record.is_schedule()
                && history.is_layer_of(record, total)
        })
    };
    (totals.skip_while(|total| !has_layer(*total, true))).any(|total| has_layer(total, false))
}

/// No offset replaces a plain setpoint while that holds. Faults may let it lapse, but a calm fleet has resumed it, unless
/// control was handed back.
pub(super) fn check_overridden_offsets(history: &History, sample: &Sample) -> Result<(), String> {
    let time_s = sample.time_s;
    let is_in_force = |plain: &CommandRecord| {
        time_s < plain.given_s + FIRST_LIFETIME_S - MAX_EXPIRY_ERROR_S
            || history.is_calm(plain.given_s, time_s)
            || (history.is_calm(time_s, time_s)
                && (history.iterate_hand_backs())
                    .all(|other| precedes(other, plain) || other.given_s > time_s))
    };
    let is_holding = |plain: &CommandRecord| {
        matches!(plain.command, Command::Setpoint { hold_s, .. }
            if time_s < plain.given_s + hold_s - MAX_EXPIRY_ERROR_S)
            && !plain.is_offset
            && history.has_valid_key(plain, time_s)
            && is_in_force(plain)
            && (history.iterate_possible_commands(time_s)).all(|other| {
                // After a lapse, a manual offset locks the station out.
                let is_harmless = other.is_offset
                    && (other.is_remote
                        || !plain.is_remote
                        || history.is_calm(plain.given_s, time_s)
                        || time_s < plain.given_s + FIRST_LIFETIME_S - MAX_EXPIRY_ERROR_S);
                std::ptr::eq(other, plain) || is_harmless || precedes(other, plain)
            })
    };
    history.check_followed_commands(sample, |record| {
        let plain = (history.commands.iter()).find(|plain| {
            record.is_offset
                && plain.delivered_s <= record.given_s
                && precedes(plain, record)
                && is_holding(plain)
        });
        Some(format!("although {} holds", describe_command(plain?)))
    })
}

/// A calm fleet that has the time delivers the newest schedule and any offset, unless a plain setpoint overrides them.
pub(super) fn check_schedule_is_followed(history: &History, sample: &Sample) -> Result<(), String> {
    let time_s = sample.time_s;
    let Some(record) = history.iterate_schedules(time_s).last() else {
        return Ok(());
    };
    let mut recent = (history.samples.iter())
        .filter(|other| (time_s - GRACE_S..=time_s).contains(&other.time_s));
    let is_due = record.delivered_s + RESPONSE_DEADLINE_S <= time_s
        && history.is_calm(time_s, time_s)
        && history.has_valid_key(record, time_s)
        && recent.all(|other| other.is_time_anchored)
        && history.is_released(time_s, record.given_s - GRACE_S)
        && (history.iterate_schedules(time_s))
            .all(|other| std::ptr::eq(other, record) || other.answered_s < record.given_s)
        && (history.iterate_possible_commands(time_s)).all(|other| {
            other.command != Command::Release || other.answered_s + GRACE_S <= record.given_s
        });
    if !is_due {
        return Ok(());
    }
    let is_override = |total| {
        (history.commands.iter()).any(|other| {
            !other.is_offset && !other.is_schedule() && history.is_layer_of(other, total)
        })
    };
    let command = describe_command(record);
    for battery in &sample.batteries {
        if !(battery.commanded_power)
            .is_some_and(|total| history.is_layer_of(record, total) || is_override(total))
        {
            return Err(format!(
                "site {} has {:?} under {command}",
                battery.site_id, battery.commanded_power
            ));
        }
    }
    let (expected_w, total_w) = (
        sample.batteries[0].commanded_power.unwrap_or_default().0,
        sample.sum_power().0,
    );
    if !has_recent_change(history, sample)
        && (total_w - expected_w).abs() as f64 > TOLERANCE * expected_w.abs() as f64
    {
        return Err(format!(
            "the fleet has {total_w} W under {command}, expected {expected_w} W"
        ));
    }
    Ok(())
}
