//! Runs the driver without a node: for the owner's commands, and while a site exits.

use super::control::read_timeout;
use super::{BatteryDriver, DeviceStatus, DriverOptions};
use crate::{Battery, BatteryEvent, ChargeOffset, Identity};
use mio::{Events, Poll, Token};
use nexbridge_types::battery::TimerTolerance;
use nexbridge_types::{BatteryReading, Instant, Nameplate, Power};
use std::io::{self, ErrorKind};
use std::time::Duration;

/// Enough to connect to a device that needs 1 s between requests. A silent device fails within 6 s.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The readings of a driver from [`Self::open`] contain the true charge level.
pub struct BlockingDriver {
    driver: BatteryDriver,
    poll: Poll,
    read_clock: fn() -> Instant,
}

impl BlockingDriver {
    pub fn open(options: DriverOptions, read_clock: fn() -> Instant) -> io::Result<Self> {
        let poll = Poll::new()?;
        let mut driver =
            BatteryDriver::new(options, ChargeOffset::ZERO, poll.registry(), Token(0))?;
        // Commissioning would take a wrapped reading for a reversed sign.
        driver.range_limit.disable_trials();
        Ok(Self::from_driver(driver, poll, read_clock))
    }

    /// Takes over a driver that is registered with `poll`, and its connection.
    pub fn from_driver(mut driver: BatteryDriver, poll: Poll, read_clock: fn() -> Instant) -> Self {
        driver.handle_ready();
        Self {
            driver,
            poll,
            read_clock,
        }
    }

    pub fn set_nameplate(&mut self, nameplate: Nameplate) {
        self.driver.set_nameplate(nameplate);
    }

    pub fn get_status(&self) -> &DeviceStatus {
        &self.driver.status
    }

    pub fn get_identity(&self) -> Identity {
        self.driver.get_identity().unwrap_or_default()
    }

    /// Sends like [`Battery::send_requests`], and waits for the next socket event, at most until `deadline`.
    pub fn run_pass(
        &mut self,
        power: Option<Power>,
        poll_time: Option<Instant>,
        deadline: Instant,
    ) -> io::Result<Option<BatteryEvent>> {
        let now = (self.read_clock)();
        self.driver.send_requests(now, power, poll_time);
        let timeout = self.driver.poll_timeout().min(deadline) - now;
        match self.poll.poll(&mut Events::with_capacity(4), Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => self.driver.handle_ready(),
        }
        Ok(self.driver.poll_event((self.read_clock)()))
    }

    /// Polls the device, and fails as soon as a connection does.
    pub fn wait_for_reading(&mut self) -> io::Result<BatteryReading> {
        let now = (self.read_clock)();
        let deadline = now + CONNECTION_TIMEOUT;
        loop {
            let event = self.run_pass(None, Some(now), deadline)?;
            if let Some(BatteryEvent::Reading(Some(reading))) = event {
                return Ok(reading);
            }
            if let Some(failure) = self.driver.describe_failure() {
                return Err(io::Error::other(failure));
            }
            let is_invalid = event.is_some() && self.driver.report_deadline.is_none();
            if is_invalid || (self.read_clock)() >= deadline {
                let problem = self.driver.status.problem.clone();
                return Err(io::Error::other(problem.unwrap_or_default()));
            }
        }
    }

    /// Writes 0 W unless the device's revert timer does that within the time for which the fleet counts on a lost
    /// site's power. Returns whether it has written.
    pub fn idle_after_crash(&mut self) -> io::Result<bool> {
        let max_timeout = TimerTolerance::SUNSPEC.select_timeout(Duration::ZERO);
        let description = self.driver.battery.address.description.clone();
        let reverts_soon = !description.resumes_own_control
            && self.wait_for_reading().is_ok()
            && (self.driver.battery.get_device())
                .and_then(|device| read_timeout(&device.map, &description))
                .is_some_and(|timeout| timeout <= max_timeout);
        if !reverts_soon {
            self.idle_battery()?;
        }
        Ok(!reverts_soon)
    }

    /// Writes 0 W and waits for the acknowledgement. It makes at most one new connection.
    pub fn idle_battery(&mut self) -> io::Result<()> {
        let deadline = (self.read_clock)() + CONNECTION_TIMEOUT;
        let mut may_reconnect = self.driver.battery.get_device().is_some();
        self.driver.battery.reset_failure();
        self.driver.battery.write_result = None;
        let mut power = Some(Power::ZERO);
        let cause = loop {
            self.run_pass(power.take(), None, deadline)?;
            let session = &mut self.driver.battery;
            if !session.is_writing() {
                match session.write_result.take() {
                    Some(Ok(())) => return Ok(()),
                    Some(Err(error)) => break error.to_string(),
                    None => break "the device lacks a point of the setpoint".into(),
                }
            }
            match session.failure.clone() {
                Some(_) if std::mem::take(&mut may_reconnect) => session.reset_failure(),
                Some(error) => break error.to_string(),
                None if (self.read_clock)() >= deadline => break "timeout".into(),
                None => {}
            }
        };
        let address = &self.driver.battery.address;
        Err(io::Error::other(format!(
            "cannot write 0 W to battery {address}: {cause}"
        )))
    }
}
