//! The writes on one connection: the start sequence, the watchdog, setpoints and the heartbeat.

use super::refusal::SetpointRefusal;
use super::watchdog::Watchdog;
use crate::description::{Assignment, Value};
use crate::modbus::{Exception, Request, Response};
use crate::register_map::RegisterMap;
use crate::{DeviceDescription, DeviceError, Point, Ratings};
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// A step of the start sequence that had no effect is repeated after this time.
const STEP_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The count restarts here, which every integer type can hold.
const HEARTBEAT_MODULUS: u16 = 0x7fff;

#[derive(Clone, Default)]
struct StepState {
    /// The time and the value of the latest write.
    written: Option<(Instant, f64)>,
    refusal: Option<DeviceError>,
}

pub(super) struct Control {
    steps: Vec<StepState>,
    pub watchdog: Watchdog,
    /// The timeout that the driver last wrote, and when it first did.
    written_timer: Option<(u16, Instant)>,
    /// When the latest setpoint that the device has accepted with its timer was sent.
    restarted_at: Option<Instant>,
    /// When the device last accepted the settings among the points of the setpoint.
    settings_written_at: Option<Instant>,
    heartbeat_count: u16,
    pub setpoint_refusal: SetpointRefusal,
}

impl Control {
    pub fn new(description: &DeviceDescription) -> Self {
        Self {
            steps: vec![StepState::default(); description.start.len()],
            watchdog: Watchdog::new(description),
            written_timer: None,
            restarted_at: None,
            settings_written_at: None,
            heartbeat_count: 0,
            setpoint_refusal: SetpointRefusal::default(),
        }
    }

    pub fn get_refusal(&self) -> Option<&DeviceError> {
        (self.get_start_refusal()).or(self.setpoint_refusal.get_error())
    }

    fn get_start_refusal(&self) -> Option<&DeviceError> {
        self.steps.iter().find_map(|step| step.refusal.as_ref())
    }

    /// Returns the index and the write of the first step of the start sequence that is due.
    pub fn poll_start_step(
        &mut self,
        now: Instant,
        map: &RegisterMap,
        description: &DeviceDescription,
    ) -> Option<(usize, Request)> {
        for (index, step) in description.start.iter().enumerate() {
            let value = self.compute_value(step, 0.0);
            let written = self.steps[index].written;
            let has_new_value = written.is_some_and(|(_, written_value)| written_value != value);
            let is_due = match step.when {
                Some(condition) => map.get_value(&condition.point) == Ok(condition.value),
                None => has_new_value || map.get_value(&step.point) != Ok(value),
            };
            if !is_due {
                self.steps[index] = StepState::default();
            } else if (has_new_value
                || written.is_none_or(|(time, _)| now - time >= STEP_RETRY_INTERVAL))
                && let Ok((address, values)) = self.encode_assignment(map, step, 0.0)
            {
                return Some((index, Request::Write { address, values }));
            }
        }
        None
    }

    pub fn handle_start_response(
        &mut self,
        now: Instant,
        (index, step): (usize, &Assignment),
        map: &RegisterMap,
        response: Response,
    ) {
        let is_timer = step.value == Value::WatchdogSeconds;
        if is_timer
            && response == Err(Exception::ILLEGAL_VALUE)
            && self.watchdog.handle_refusal(now)
        {
            return;
        }
        if is_timer {
            self.record_timer_write(now);
        }
        let is_optional = step.when.is_none() && map.get_unscaled_value(&step.point).is_none();
        self.steps[index] = StepState {
            written: Some((now, self.compute_value(step, 0.0))),
            refusal: (response.err().filter(|_| !is_optional))
                .map(|exception| DeviceError::RefusedWrite(step.point, exception)),
        };
    }

    /// Takes the response to the write of a setpoint that includes the timer. Returns whether the setpoint is to be
    /// repeated with a longer timeout. A timeout that the device has accepted is not the cause of a refusal.
    pub fn handle_timer_response(&mut self, now: Instant, response: &Response) -> bool {
        if response.is_ok() {
            self.record_timer_write(now);
        }
        let timeout_s = self.watchdog.get_timeout_s();
        *response == Err(Exception::ILLEGAL_VALUE)
            && (self.written_timer).is_none_or(|(written_s, _)| written_s != timeout_s)
            && self.watchdog.handle_refusal(now)
    }

    fn record_timer_write(&mut self, now: Instant) {
        let timeout_s = self.watchdog.get_timeout_s();
        self.written_timer
            .take_if(|(written_s, _)| *written_s != timeout_s);
        self.written_timer.get_or_insert((timeout_s, now));
    }

    /// Takes a setpoint, sent at `sent_at`, whose every write the device has accepted.
    pub fn handle_accepted_setpoint(&mut self, now: Instant, sent_at: Instant, has_settings: bool) {
        self.restarted_at = Some(sent_at);
        if has_settings {
            self.settings_written_at = Some(now);
        }
    }

    /// Whether the revert timer may have expired, or may never have started.
    pub fn may_be_timer_stopped(&self, now: Instant) -> bool {
        (self.restarted_at).is_none_or(|time| now - time >= self.watchdog.get_window().earliest)
    }

    /// Whether the device may not hold a setting among the points of the setpoint. A reversion can change them.
    pub fn needs_settings(
        &self,
        now: Instant,
        map: &RegisterMap,
        description: &DeviceDescription,
    ) -> bool {
        let may_have_reverted = self.may_be_timer_stopped(now);
        let reverted_at = (self.restarted_at.filter(|_| may_have_reverted))
            .map(|time| time + self.watchdog.get_window().latest);
        let changed_at = self.settings_written_at.max(reverted_at);
        description.setpoint.iter().any(|entry| {
            entry.get_setting().is_some_and(|value| {
                if map.get_read_time(&entry.point) > changed_at {
                    map.get_value(&entry.point) != Ok(value)
                } else {
                    may_have_reverted || map.get_registers(&entry.point).is_none()
                }
            })
        })
    }

    /// The write that restarts the revert timer, unless the setpoint's own writes do or the device lacks the point.
    pub fn build_timer_request(
        &self,
        map: &RegisterMap,
        description: &DeviceDescription,
    ) -> Option<Request> {
        let timer = description.find_repeated_timer()?;
        map.get_unscaled_value(&timer.point)?;
        let (address, values) = self.encode_assignment(map, timer, 0.0).ok()?;
        Some(Request::Write { address, values })
    }

    /// Returns one write per run of adjacent points, with the run's last point. The power is limited
    /// to the device's ratings, and is 0 W if the start sequence or the encoding has failed.
    pub fn build_setpoint_requests(
        &self,
        map: &RegisterMap,
        description: &DeviceDescription,
        power: Power,
        has_settings: bool,
    ) -> Vec<(Point, Request)> {
        let mut value = 0.0;
        if self.get_start_refusal().is_none() && compute_setpoint_step(map, description).is_ok() {
            let power = Ratings::decode(map, description).clamp_power(power);
            value =
                compute_setpoint_unit(map, description).map_or(0.0, |unit| power.0 as f64 / unit);
        }
        let mut writes: Vec<(Point, Request)> = Vec::new();
        let entries = description.setpoint.iter();
        for assignment in entries.filter(|entry| has_settings || entry.get_setting().is_none()) {
            let Ok((next_address, next_values)) = self.encode_assignment(map, assignment, value)
            else {
                return Vec::new();
            };
            match writes.last_mut() {
                Some((point, Request::Write { address, values }))
                    if usize::from(*address) + values.len() == usize::from(next_address) =>
                {
                    *point = assignment.point;
                    values.extend(next_values);
                }
                _ => writes.push((
                    assignment.point,
                    Request::Write {
                        address: next_address,
                        values: next_values,
                    },
                )),
            }
        }
        writes
    }

    /// `None` unless the device implements the heartbeat.
    pub fn build_heartbeat_request(
        &mut self,
        map: &RegisterMap,
        description: &DeviceDescription,
    ) -> Option<Request> {
        let point = description.heartbeat.as_ref()?;
        map.get_unscaled_value(point)?;
        self.heartbeat_count = (self.heartbeat_count + 1) % HEARTBEAT_MODULUS;
        Some(Request::Write {
            address: map.find_address(point).ok()?,
            values: point.encode_registers(self.heartbeat_count.into()),
        })
    }

    /// The time after which the device idles without writes. `None` if it keeps no such timeout.
    pub fn get_watchdog(
        &self,
        map: &RegisterMap,
        description: &DeviceDescription,
    ) -> Option<Duration> {
        match description.find_timer() {
            Some(timer) if !self.is_timer_read_back(map.get_read_time(timer)) => {
                Some(Duration::from_secs(self.watchdog.get_timeout_s().into()))
            }
            _ => read_timeout(map, description),
        }
    }

    fn is_timer_read_back(&self, read_at: Option<Instant>) -> bool {
        (self.written_timer).is_some_and(|(_, written_at)| read_at > Some(written_at))
    }

    fn compute_value(&self, assignment: &Assignment, setpoint: f64) -> f64 {
        match assignment.value {
            Value::Constant(value) => value,
            Value::Power(sign) => sign * setpoint,
            Value::WatchdogSeconds => self.watchdog.get_timeout_s().into(),
        }
    }

    /// Returns the address and the registers. Zero needs no scale factor.
    fn encode_assignment(
        &self,
        map: &RegisterMap,
        assignment: &Assignment,
        setpoint: f64,
    ) -> Result<(u16, Vec<u16>), DeviceError> {
        let point = &assignment.point;
        let mut value = self.compute_value(assignment, setpoint) / point.factor;
        if value != 0.0 {
            // The factor keeps a whole number from rounding down after an inexact division.
            value = map.get_scale_factor(point)?.encode(value) * (1.0 + 4.0 * f64::EPSILON);
        }
        if assignment.value == Value::WatchdogSeconds {
            // A timeout that is rounded down could expire between two writes, or be 0, which turns it off.
            value = (value * (1.0 - 16.0 * f64::EPSILON)).ceil();
        }
        Ok((map.find_address(point)?, point.encode_registers(value)))
    }
}

/// The timeout that the device holds, or that its file states. `None` if it keeps none.
pub(super) fn read_timeout(map: &RegisterMap, description: &DeviceDescription) -> Option<Duration> {
    let seconds = match description.find_timer() {
        Some(timer) => map.get_value(timer).ok()?,
        None => description.get_watchdog_s().into(),
    };
    (Duration::try_from_secs_f64(seconds).ok()).filter(|timeout| !timeout.is_zero())
}

/// Whether `request` writes the register of the watchdog's timeout.
pub(super) fn is_timer_write(
    map: &RegisterMap,
    description: &DeviceDescription,
    request: &Request,
) -> bool {
    let Request::Write { address, values } = request else {
        return false;
    };
    (description.find_timer())
        .and_then(|timer| map.find_address(timer).ok()?.checked_sub(*address))
        .is_some_and(|offset| usize::from(offset) < values.len())
}

/// The watts that a setpoint of 1 stands for.
fn compute_setpoint_unit(
    map: &RegisterMap,
    description: &DeviceDescription,
) -> Result<f64, DeviceError> {
    if description.percent_of.is_empty() {
        return Ok(1.0);
    }
    match map.find_implemented_point(&description.percent_of)? {
        (_, reference_w) if reference_w > 0.0 => Ok(reference_w / 100.0),
        (point, _) => Err(DeviceError::InvalidPoint(*point)),
    }
}

/// Returns the step of the setpoint in watts, or why the device cannot safely be given one. Without
/// a timer, it would keep the last setpoint of a dead site.
pub(super) fn compute_setpoint_step(
    map: &RegisterMap,
    description: &DeviceDescription,
) -> Result<f64, DeviceError> {
    for assignment in &description.setpoint {
        map.find_address(&assignment.point)?;
    }
    let mut step = 0.0_f64;
    for point in description.find_power_points() {
        step = step.max(map.get_step(point)?);
    }
    if let Some(timer) = description.find_timer() {
        map.get_value(timer)?;
    }
    Ok(step * compute_setpoint_unit(map, description)?)
}
