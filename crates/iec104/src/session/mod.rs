//! The application layer of one connection: it answers requests and validates commands. It has no I/O.

mod clock;

use super::StationOptions;
use super::asdu::{Asdu, cause, decode_time, type_id};
use super::order::TimeTag;
use super::points::{Point, WATTS_PER_MEGAWATT, encode_points};
use anyhow::{Context, Result, bail, ensure};
use clock::MasterClock;
use nexbridge_api::quantity::convert_to_power;
use nexbridge_types::{Instant, Power};
use std::collections::BTreeMap;
use std::time::Duration;

const GLOBAL_COMMON_ADDRESS: u16 = 0xffff;
const SETPOINT_ADDRESS: u32 = 1;
const OFFSET_ADDRESS: u32 = 2;
const STOP_ADDRESS: u32 = 11;
const SELECT_FLAG: u8 = 0x80;
const SELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const TIME_LENGTH: usize = 7;
/// The station interrogation and those of groups 1 to 16. Each is also the cause of its answers.
const INTERROGATION_QUALIFIERS: std::ops::RangeInclusive<u8> = 20..=36;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Command {
    Setpoint(Power),
    Offset(Power),
    Stop,
}

#[derive(Debug, PartialEq)]
pub(super) enum Action {
    Reply(Vec<Asdu>),
    /// With the reason, for the log.
    Refuse(Asdu, String),
    /// The caller confirms the request once it knows the outcome.
    Execute(Command, Asdu),
}

#[derive(Clone, Copy)]
enum Selection {
    Active {
        command: Command,
        expires_at: Instant,
    },
    Cancelled,
}

pub(super) struct Session<'a> {
    options: &'a StationOptions,
    /// By object address. The next execution there consumes it.
    selections: BTreeMap<u32, Selection>,
    master_clock: MasterClock,
    /// For how long the next request may have been in transit: the age of the oldest frame that it does not acknowledge.
    pub stall: Duration,
}

impl<'a> Session<'a> {
    pub fn new(options: &'a StationOptions) -> Self {
        Self {
            options,
            selections: BTreeMap::new(),
            master_clock: MasterClock::default(),
            stall: Duration::ZERO,
        }
    }

    /// Returns the tag of a valid setpoint.
    pub fn find_time_tag(
        &self,
        now: Instant,
        wall_time_ms: i64,
        request: &Asdu,
    ) -> Option<TimeTag> {
        let (address, elements) = request.get_single_object()?;
        let time_ms = decode_time(decode_command(address, elements).ok()?.1)?;
        let age_ms = (self.master_clock)
            .estimate_age_ms(now, wall_time_ms, time_ms, self.stall)
            .max(0);
        Some(TimeTag {
            time_ms,
            given_at: now - Duration::from_millis(age_ms as u64),
        })
    }

    /// For an activation of one of this station's commands, however malformed, returns its object address
    /// and whether it may be a selection.
    fn find_activation(&self, request: &Asdu) -> Option<(u32, bool)> {
        let address = match request.type_id {
            type_id::C_SE_NC_1 | type_id::C_SE_TC_1 => select_power_address(request),
            type_id::C_SC_NA_1 | type_id::C_SC_TA_1 => STOP_ADDRESS,
            _ => return None,
        };
        let elements = request.objects.strip_prefix(&address.to_le_bytes()[..3])?;
        (request.cause == cause::ACTIVATION
            && request.common_address == self.options.common_address)
            .then(|| (address, is_selection(address, elements)))
    }

    /// Whether `request` selects or executes a command.
    pub fn is_activation(&self, request: &Asdu) -> bool {
        self.find_activation(request).is_some()
    }

    pub fn handle_request(
        &mut self,
        now: Instant,
        wall_time_ms: i64,
        request: Asdu,
        points: &[Point],
    ) -> Action {
        let activation = self.find_activation(&request);
        let action = self.select_action(now, wall_time_ms, request, points);
        // The next execution must not count as a direct one after a selection has failed.
        if let (Action::Refuse(..), Some((address, true))) = (&action, activation) {
            self.selections.insert(address, Selection::Cancelled);
        }
        action
    }

    fn select_action(
        &mut self,
        now: Instant,
        wall_time_ms: i64,
        mut request: Asdu,
        points: &[Point],
    ) -> Action {
        use type_id::*;
        let own_address = self.options.common_address;
        // The answer to a global request carries the station's own address. A command is never global.
        if request.common_address == GLOBAL_COMMON_ADDRESS
            && matches!(request.type_id, C_IC_NA_1 | C_CS_NA_1)
        {
            request.common_address = own_address;
        }
        let refuse =
            |cause, reason: String| Action::Refuse(request.build_reply(cause, true), reason);
        let (expected_address, element_length) = match request.type_id {
            C_SE_NC_1 => (Some(select_power_address(&request)), 5),
            C_SE_TC_1 => (Some(select_power_address(&request)), 5 + TIME_LENGTH),
            C_SC_NA_1 => (Some(STOP_ADDRESS), 1),
            C_SC_TA_1 => (Some(STOP_ADDRESS), 1 + TIME_LENGTH),
            C_IC_NA_1 => (Some(0), 1),
            C_CS_NA_1 => (Some(0), TIME_LENGTH),
            C_TS_TA_1 => (Some(0), 2 + TIME_LENGTH),
            C_RD_NA_1 => (None, 0),
            other => {
                return refuse(
                    cause::UNKNOWN_TYPE,
                    format!("type {other} is not supported"),
                );
            }
        };
        let is_command = expected_address.is_some_and(|address| address != 0);
        let is_cause_valid = match request.cause {
            cause::REQUEST => request.type_id == C_RD_NA_1,
            cause::ACTIVATION => request.type_id != C_RD_NA_1,
            cause::DEACTIVATION => is_command,
            _ => false,
        };
        if request.common_address != own_address {
            let reason = format!(
                "the common address is {}, expected {own_address}",
                request.common_address
            );
            return refuse(cause::UNKNOWN_COMMON_ADDRESS, reason);
        } else if request.is_negative {
            return refuse(
                cause::UNKNOWN_CAUSE,
                "the P/N flag of a request is set".into(),
            );
        } else if !is_cause_valid {
            return refuse(
                cause::UNKNOWN_CAUSE,
                format!("the cause of transmission is {}", request.cause),
            );
        }
        let confirmation_cause = match request.cause {
            cause::DEACTIVATION => cause::DEACTIVATION_CONFIRMATION,
            _ => cause::ACTIVATION_CONFIRMATION,
        };
        let object = request.get_single_object();
        let Some((address, elements)) =
            object.filter(|(_, elements)| elements.len() == element_length)
        else {
            return refuse(
                confirmation_cause,
                format!("expected one object of {element_length} bytes"),
            );
        };
        let point = points.iter().find(|point| point.address == address);
        if expected_address.map_or(point.is_none(), |expected| address != expected) {
            let reason = format!("type {} has no object {address}", request.type_id);
            return refuse(cause::UNKNOWN_OBJECT_ADDRESS, reason);
        }
        let confirmation = request.build_reply(confirmation_cause, false);
        let encode =
            |points: &[Point], cause| encode_points(points, cause, request.originator, own_address);
        match request.type_id {
            C_RD_NA_1 => Action::Reply(encode(point.cloned().as_slice(), cause::REQUEST)),
            C_IC_NA_1 if INTERROGATION_QUALIFIERS.contains(&elements[0]) => {
                let termination = request.build_reply(cause::ACTIVATION_TERMINATION, false);
                Action::Reply(
                    [
                        vec![confirmation],
                        encode(points, elements[0]),
                        vec![termination],
                    ]
                    .concat(),
                )
            }
            C_IC_NA_1 => refuse(
                confirmation_cause,
                format!("the qualifier is {}", elements[0]),
            ),
            C_CS_NA_1 => match decode_time(elements) {
                Some(time_ms) => {
                    (self.master_clock).apply_synchronization(
                        now,
                        wall_time_ms,
                        time_ms,
                        self.stall,
                    );
                    Action::Reply(vec![confirmation])
                }
                None => refuse(confirmation_cause, "the time is invalid".into()),
            },
            C_TS_TA_1 => Action::Reply(vec![confirmation]),
            _ => match self.handle_command(now, wall_time_ms, &request, address, elements) {
                Ok(Some(command)) => Action::Execute(command, request),
                Ok(None) => Action::Reply(vec![confirmation]),
                Err(error) => refuse(confirmation_cause, error.to_string()),
            },
        }
    }

    /// Returns the command to execute, or `None` for a selection or its cancellation.
    fn handle_command(
        &mut self,
        now: Instant,
        wall_time_ms: i64,
        request: &Asdu,
        address: u32,
        elements: &[u8],
    ) -> Result<Option<Command>> {
        let selection = self.selections.remove(&address);
        if request.cause == cause::DEACTIVATION {
            ensure!(selection.is_some(), "nothing is selected");
            self.selections.insert(address, Selection::Cancelled);
            return Ok(None);
        }
        ensure!(!request.is_test, "the test flag is set");
        let (command, time_tag) = decode_command(address, elements)?;
        if !time_tag.is_empty() {
            let time_ms = decode_time(time_tag).context("the time tag is invalid")?;
            let age_ms = self.master_clock.estimate_time_ms(now, wall_time_ms) - time_ms;
            let max_age = self.options.max_command_age;
            let max_age_ms = max_age.as_millis() as i64;
            let stalled_age_ms =
                (self.master_clock).estimate_age_ms(now, wall_time_ms, time_ms, self.stall);
            ensure!(
                command == Command::Stop || stalled_age_ms <= max_age_ms,
                "the command is {stalled_age_ms} ms old, but --max-command-age is {max_age:?}"
            );
            // No frame shows the delay of a synchronization on an idle connection, and that must not keep out a stop.
            let is_current_stop = command == Command::Stop
                && age_ms < 0
                && (wall_time_ms - time_ms).abs() <= max_age_ms;
            ensure!(
                is_current_stop
                    || (-max_age_ms - self.master_clock.max_lead_ms..=max_age_ms).contains(&age_ms),
                "the command is {age_ms} ms old, but --max-command-age is {max_age:?}"
            );
        }
        if is_selection(address, elements) {
            let expires_at = now + SELECTION_TIMEOUT;
            (self.selections).insert(
                address,
                Selection::Active {
                    command,
                    expires_at,
                },
            );
            return Ok(None);
        }
        match selection {
            None => ensure!(
                !self.options.requires_selection,
                "--require-select forbids a direct execution"
            ),
            Some(Selection::Cancelled) => bail!("the selection was cancelled"),
            Some(Selection::Active {
                command: selected,
                expires_at,
            }) => {
                ensure!(
                    now < expires_at,
                    "the selection is older than {SELECTION_TIMEOUT:?}"
                );
                ensure!(
                    selected == command,
                    "the value differs from the selected one"
                );
            }
        }
        Ok(Some(command))
    }
}

/// Returns the address that a command with a power must have.
fn select_power_address(request: &Asdu) -> u32 {
    if request
        .objects
        .starts_with(&OFFSET_ADDRESS.to_le_bytes()[..3])
    {
        OFFSET_ADDRESS
    } else {
        SETPOINT_ADDRESS
    }
}

fn get_qualifier_index(address: u32) -> usize {
    if address == STOP_ADDRESS { 0 } else { 4 }
}

/// A command that is truncated before its qualifier counts as a selection.
fn is_selection(address: u32, elements: &[u8]) -> bool {
    (elements.get(get_qualifier_index(address)))
        .is_none_or(|qualifier| qualifier & SELECT_FLAG != 0)
}

/// Also returns the time tag, which is empty for a type without one.
fn decode_command(address: u32, elements: &[u8]) -> Result<(Command, &[u8])> {
    let time_tag = &elements[get_qualifier_index(address) + 1..];
    if address == STOP_ADDRESS {
        ensure!(
            elements[0] & 1 == 1,
            "only `nexbridge stop --release` releases a stop"
        );
        return Ok((Command::Stop, time_tag));
    }
    let value = f32::from_le_bytes(*elements.first_chunk().expect("the length has been checked"));
    let power = convert_to_power(f64::from(value) * WATTS_PER_MEGAWATT)
        .with_context(|| format!("{value} MW is out of range"))?;
    match address {
        OFFSET_ADDRESS => Ok((Command::Offset(power), time_tag)),
        _ => Ok((Command::Setpoint(power), time_tag)),
    }
}

#[cfg(test)]
mod tests;
