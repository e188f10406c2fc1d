//! The site's SunSpec client, driven by a `mio` event loop.

mod connection;

pub(crate) use connection::Connection;

use crate::modbus::{Request, Response};
use crate::sunspec::{DeviceMap, Discovery, DiscoveryStep, Registers};
use crate::{ChargeOffset, DeviceError, Measurement, SetpointSign};
use mio::{Registry, Token};
use nexbridge_types::{BatteryReading, Instant, Power};
use std::io;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

/// A request without a response for this long closes the connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A setpoint that could not be sent within this time is dropped.
const MAX_SETPOINT_AGE: Duration = Duration::from_millis(500);
/// From this long after a poll, the next one follows any write, so that it needs no timer.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(750);
/// This long after a poll, a timer starts the next one.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(1_250);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(2);

/// The request in flight.
enum Operation {
    Idle,
    Discover(Discovery),
    Write,
    ReadStorage,
    ReadMeasurement { storage: Vec<u16> },
}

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
    connection: Option<Connection>,
    /// Present after discovery on the current connection.
    device: Option<DeviceMap>,
    operation: Operation,
    request_time: Instant,
    reconnect_time: Instant,
    reconnect_delay: Duration,
    /// The newest setpoint that has not been sent, and the time at which it was set.
    pending_setpoint: Option<(Power, Instant)>,
    is_write_rejected: bool,
    /// Start of the latest poll, or time of the latest report of a missing reading.
    poll_time: Option<Instant>,
    /// Model 713 between the two reads of a poll. A setpoint may be written in between.
    storage: Option<Vec<u16>>,
    reading: Option<Option<BatteryReading>>,
    /// Limits logging to one line per outage.
    is_failure_logged: bool,
}

impl BatteryDriver {
    pub fn new(address: SocketAddr, unit_id: u8, offset: ChargeOffset) -> Self {
        Self {
            address,
            unit_id,
            offset,
            sign: SetpointSign::default(),
            registration: None,
            connection: None,
            device: None,
            operation: Operation::Idle,
            request_time: Instant(0),
            reconnect_time: Instant(0),
            reconnect_delay: MIN_RECONNECT_DELAY,
            pending_setpoint: None,
            is_write_rejected: false,
            poll_time: None,
            storage: None,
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

    /// Writes `power` and restarts the device's revert timer, at once or after the request in
    /// flight. A value is written at most once, so the caller must renew it.
    pub fn set_power(&mut self, now: Instant, power: Power) {
        self.pending_setpoint = Some((power, now));
        let result = self.start_next_request(now);
        self.handle_result(now, result);
    }

    pub fn handle_ready(&mut self, now: Instant) {
        let result = self
            .receive_response(now)
            .and_then(|()| self.start_next_request(now));
        self.handle_result(now, result);
    }

    /// Does nothing before `poll_timeout`.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.poll_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        // After a pause of this process, the response may already be in the socket.
        self.handle_ready(now);
        let result = match (&self.connection, &self.operation) {
            (None, _) if now >= self.reconnect_time => self.connect(now),
            (None, _) | (_, Operation::Idle) => Ok(()),
            _ if now - self.request_time >= REQUEST_TIMEOUT => Err(DeviceError::Timeout),
            _ => Ok(()),
        };
        self.handle_result(now, result);
        let poll_time = *self.poll_time.get_or_insert(now);
        if self.device.is_none() && now - poll_time >= MAX_POLL_INTERVAL {
            self.report_missing_reading(now);
        }
    }

    /// Never reached while the device answers and `set_power` is called every 0.5 s.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.registration.as_ref()?;
        let poll_deadline = self
            .poll_time
            .map_or(Instant(0), |time| time + MAX_POLL_INTERVAL);
        let request_deadline = self.request_time + REQUEST_TIMEOUT;
        Some(match (&self.connection, &self.operation) {
            (None, _) => self.reconnect_time.min(poll_deadline),
            (_, Operation::Idle) => poll_deadline,
            (_, Operation::Discover(_)) => request_deadline.min(poll_deadline),
            _ => request_deadline,
        })
    }

    /// The newest poll result, about once a second. The inner value is `None` if the device did
    /// not answer or a required point was invalid. A device that rejected the latest setpoint
    /// reads as not operating.
    pub fn poll_reading(&mut self) -> Option<Option<BatteryReading>> {
        self.reading.take()
    }

    fn connect(&mut self, now: Instant) -> Result<(), DeviceError> {
        let Some((registry, token)) = &self.registration else {
            return Ok(());
        };
        self.connection = Some(Connection::open(
            self.address,
            self.unit_id,
            registry,
            *token,
        )?);
        let (discovery, request) = Discovery::start();
        self.send_request(now, request, Operation::Discover(discovery))
    }

    fn send_request(
        &mut self,
        now: Instant,
        request: Request,
        operation: Operation,
    ) -> Result<(), DeviceError> {
        if let Some(connection) = &mut self.connection {
            connection.send_request(request)?;
            self.operation = operation;
            self.request_time = now;
        }
        Ok(())
    }

    /// If the connection is idle, sends the pending setpoint or else a read that is due.
    fn start_next_request(&mut self, now: Instant) -> Result<(), DeviceError> {
        let (Operation::Idle, Some(device)) = (&self.operation, self.device) else {
            return Ok(());
        };
        match self.pending_setpoint.take() {
            Some((power, time)) if now - time <= MAX_SETPOINT_AGE => self.send_request(
                now,
                device.build_setpoint_request(power, self.sign),
                Operation::Write,
            ),
            _ => self.start_read(now, device, MAX_POLL_INTERVAL),
        }
    }

    /// Continues the current poll, or starts one if the previous one is at least `min_age` old.
    fn start_read(
        &mut self,
        now: Instant,
        device: DeviceMap,
        min_age: Duration,
    ) -> Result<(), DeviceError> {
        if let Some(storage) = self.storage.take() {
            self.send_request(
                now,
                device.measurement.build_read_request(),
                Operation::ReadMeasurement { storage },
            )
        } else if self.poll_time.is_none_or(|time| now - time >= min_age) {
            self.poll_time = Some(now);
            self.send_request(
                now,
                device.storage.build_read_request(),
                Operation::ReadStorage,
            )
        } else {
            Ok(())
        }
    }

    fn receive_response(&mut self, now: Instant) -> Result<(), DeviceError> {
        match self
            .connection
            .as_mut()
            .map(Connection::poll_response)
            .transpose()?
            .flatten()
        {
            Some(response) => self.handle_response(now, response),
            None => Ok(()),
        }
    }

    fn handle_response(&mut self, now: Instant, response: Response) -> Result<(), DeviceError> {
        match (
            mem::replace(&mut self.operation, Operation::Idle),
            self.device,
        ) {
            (Operation::Discover(mut discovery), _) => match discovery.handle_response(response)? {
                DiscoveryStep::Send(request) => {
                    self.send_request(now, request, Operation::Discover(discovery))
                }
                DiscoveryStep::Complete(device) => {
                    self.device = Some(device);
                    self.poll_time = None;
                    Ok(())
                }
            },
            // This process was paused with a request in flight, and any values are out of date.
            _ if now - self.request_time >= REQUEST_TIMEOUT => {
                self.storage = None;
                self.poll_time = None;
                Ok(())
            }
            (Operation::Write, Some(device)) => {
                if let (Err(exception), false) = (&response, self.is_write_rejected) {
                    log::warn!(
                        "battery {} rejected a setpoint with Modbus exception {}",
                        self.address,
                        exception.0
                    );
                }
                self.is_write_rejected = response.is_err();
                // A pending setpoint precedes a new poll, but must not starve the polls.
                let min_age = match self.pending_setpoint {
                    Some(_) => MAX_POLL_INTERVAL,
                    None => MIN_POLL_INTERVAL,
                };
                self.start_read(now, device, min_age)
            }
            (Operation::ReadStorage, _) => {
                self.storage = Some(response?);
                Ok(())
            }
            (Operation::ReadMeasurement { storage }, _) => {
                self.handle_measurement(Measurement::decode(
                    Registers(&response?),
                    Registers(&storage),
                ));
                Ok(())
            }
            (Operation::Idle | Operation::Write, _) => Ok(()),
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
        self.reading = Some(result.ok().map(|measurement| BatteryReading {
            is_operating: measurement.is_operating && !self.is_write_rejected,
            ..measurement.to_reading(self.offset)
        }));
    }

    fn report_missing_reading(&mut self, now: Instant) {
        self.poll_time = Some(now);
        self.reading = Some(None);
    }

    /// On an error, closes the connection and schedules the next one.
    fn handle_result(&mut self, now: Instant, result: Result<(), DeviceError>) {
        let Err(error) = result else { return };
        self.log_failure(&error);
        if self.device.take().is_some() {
            self.report_missing_reading(now);
        }
        self.connection = None;
        self.operation = Operation::Idle;
        self.pending_setpoint = None;
        self.storage = None;
        self.is_write_rejected = false;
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
