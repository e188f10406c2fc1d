//! The site's SunSpec client, driven by a `mio` event loop.

mod connection;
mod session;

pub(crate) use connection::Connection;

use crate::{Battery, BatteryEvent, ChargeOffset, DeviceError, Measurement, SetpointSign};
use mio::{Registry, Token};
use nexbridge_types::{BatteryReading, Instant, Power};
use session::Session;
use std::io;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

/// This long after a poll, a timer starts the next one or reports that there is no connection.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(1_250);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(2);

/// A non-blocking SunSpec Modbus TCP client for one battery.
///
/// The owner calls `handle_ready` on each event for the registered token and `handle_timeout` at
/// `poll_timeout`, and then takes any reading from `poll_reading`.
pub struct BatteryDriver {
    address: SocketAddr,
    unit_id: u8,
    offset: ChargeOffset,
    sign: SetpointSign,
    registration: Option<(Registry, Token)>,
    session: Option<Session>,
    /// False for the life of the process once pipelining has failed.
    may_pipeline: bool,
    reconnect_time: Instant,
    reconnect_delay: Duration,
    /// When to report a missing reading, unless a session is established by then.
    report_deadline: Option<Instant>,
    reading: Option<Option<BatteryReading>>,
    /// Limits logging to one line per outage.
    is_failure_logged: bool,
}

impl Battery for BatteryDriver {
    fn poll_event(&mut self, now: Instant) -> Option<BatteryEvent> {
        self.handle_timeout(now);
        self.poll_reading().map(BatteryEvent::Reading)
    }

    fn send_requests(&mut self, now: Instant, power: Option<Power>, poll_time: Option<Instant>) {
        if let Some(power) = power {
            self.set_power(now, power);
        }
        self.request_poll(poll_time);
    }

    fn poll_timeout(&self) -> Instant {
        Self::poll_timeout(self).expect("the driver is registered")
    }
}

impl BatteryDriver {
    pub fn new(address: SocketAddr, unit_id: u8, offset: ChargeOffset) -> Self {
        Self {
            address,
            unit_id,
            offset,
            sign: SetpointSign::default(),
            registration: None,
            session: None,
            may_pipeline: true,
            reconnect_time: Instant(0),
            reconnect_delay: MIN_RECONNECT_DELAY,
            report_deadline: None,
            reading: None,
            is_failure_logged: false,
        }
    }

    #[must_use]
    pub fn with_setpoint_sign(self, sign: SetpointSign) -> Self {
        Self { sign, ..self }
    }

    /// The first `handle_timeout`, which is due immediately, opens the connection.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.registration = Some((registry.try_clone()?, token));
        Ok(())
    }

    /// Writes `power` and restarts the device's revert timer, at once or after the requests in
    /// flight. A value is written at most once and never on a later connection, so the caller
    /// must renew it.
    pub fn set_power(&mut self, now: Instant, power: Power) {
        self.update_session(now, |session| session.set_power(now, power));
    }

    /// Starts a poll at `time`, unless one has started since. It replaces the previous request, and
    /// does nothing without a connection.
    pub fn request_poll(&mut self, time: Option<Instant>) {
        if let Some(session) = &mut self.session {
            session.request_poll(time);
        }
    }

    pub fn handle_ready(&mut self, now: Instant) {
        self.update_session(now, |session| session.advance(now));
    }

    /// Does nothing before `poll_timeout`.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.poll_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        if self.session.is_none() && now >= self.reconnect_time {
            self.report_deadline.get_or_insert(now + MAX_POLL_INTERVAL);
            match Session::open(
                now,
                self.address,
                self.unit_id,
                self.sign,
                self.may_pipeline,
            ) {
                Ok(session) => self.session = Some(session),
                Err(error) => self.handle_failure(now, &error.into()),
            }
        }
        self.handle_ready(now);
        if self.report_deadline.is_some_and(|deadline| now >= deadline) {
            self.report_missing_reading(now);
        }
    }

    /// Never reached while the device answers and `set_power` is called every 0.5 s.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.registration.as_ref()?;
        let deadline = self
            .session
            .as_ref()
            .map_or(self.reconnect_time, Session::get_deadline);
        Some(deadline.min(self.report_deadline.unwrap_or(deadline)))
    }

    /// The newest poll result, about once a second. The inner value is `None` if the device did
    /// not answer or a required point was invalid. A device that rejected the latest setpoint
    /// reads as not operating.
    pub fn poll_reading(&mut self) -> Option<Option<BatteryReading>> {
        self.reading.take()
    }

    fn update_session(
        &mut self,
        now: Instant,
        update: impl FnOnce(&mut Session) -> Result<(), DeviceError>,
    ) {
        let (Some(session), Some((registry, token))) = (&mut self.session, &self.registration)
        else {
            return;
        };
        let result =
            update(session).and_then(|()| Ok(session.update_registration(registry, *token)?));
        if session.is_established() {
            self.report_deadline = None;
        }
        if let Some(measurement) = session.take_measurement() {
            self.handle_measurement(measurement);
        }
        if let Err(error) = result {
            self.handle_failure(now, &error);
        }
    }

    fn handle_measurement(&mut self, result: Result<Measurement, DeviceError>) {
        self.reconnect_delay = MIN_RECONNECT_DELAY;
        match &result {
            Err(error) => self.log_failure(error),
            Ok(_) if mem::take(&mut self.is_failure_logged) => {
                log::info!("battery {} is available", self.address)
            }
            Ok(_) => {}
        }
        self.reading = Some(
            result
                .ok()
                .map(|measurement| measurement.to_reading(self.offset)),
        );
    }

    fn report_missing_reading(&mut self, now: Instant) {
        self.report_deadline = Some(now + MAX_POLL_INTERVAL);
        self.reading = Some(None);
    }

    /// Closes the connection, which discards any pending setpoint, and schedules the next one.
    fn handle_failure(&mut self, now: Instant, error: &DeviceError) {
        if self
            .session
            .take()
            .is_some_and(|session| session.is_pipelining_failure(error))
        {
            log::info!(
                "battery {} gets one request at a time from now on",
                self.address
            );
            self.may_pipeline = false;
        }
        self.log_failure(error);
        if self.report_deadline.is_none() {
            self.report_missing_reading(now);
        }
        self.reconnect_time = now + self.reconnect_delay;
        self.reconnect_delay = (2 * self.reconnect_delay).min(MAX_RECONNECT_DELAY);
    }

    fn log_failure(&mut self, error: &DeviceError) {
        if !mem::replace(&mut self.is_failure_logged, true) {
            log::warn!(
                "battery {} unit {} is unavailable: {error}",
                self.address,
                self.unit_id
            );
        }
    }
}
