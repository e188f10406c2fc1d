//! The requests on one connection: discovery, then setpoint writes and polls.
//!
//! A send costs far more CPU time than anything else here, so a poll shares the segment of a write
//! if the device allows it. See journal/battery-driver-pipelining.md.

use super::{Connection, MAX_POLL_INTERVAL};
use crate::modbus::Response;
use crate::sunspec::{DeviceMap, Discovery, DiscoveryStep, Registers};
use crate::{DeviceError, Measurement, SetpointSign};
use mio::{Registry, Token};
use nexbridge_types::{Instant, Power};
use std::io;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

/// A request without a response for this long closes the connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A setpoint that could not be sent within this time is dropped.
const MAX_SETPOINT_AGE: Duration = Duration::from_millis(500);
/// From this long after a poll, the next one accompanies any write, so that it needs no timer.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(750);
/// A write and the two reads of a poll.
const PIPELINE_DEPTH: usize = 3;
/// A slower device is not pipelined, because a setpoint may have to wait for a whole batch.
const MAX_BATCH_LATENCY: Duration = Duration::from_millis(250);

enum Operation {
    Discover(Box<Discovery>),
    /// The last read of the pipelining test carries the discovered device.
    TestPipelining(Option<DeviceMap>),
    Write,
    ReadStorage,
    ReadMeasurement,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pipelining {
    Untested,
    Testing,
    Enabled,
    Disabled,
}

pub(super) struct Session {
    connection: Connection<Operation>,
    sign: SetpointSign,
    pipelining: Pipelining,
    /// Present once the device is ready for writes and polls.
    device: Option<DeviceMap>,
    /// When the requests in flight were sent.
    request_time: Instant,
    /// Start of the latest poll, or `None` if one is due at once.
    poll_time: Option<Instant>,
    /// When the owner needs the next poll, if that is sooner than usual.
    requested_poll_time: Option<Instant>,
    /// The newest setpoint that has not been sent, and the time at which it was set.
    pending_setpoint: Option<(Power, Instant)>,

    was_last_request_write: bool,
    is_write_rejected: bool,
    /// Model 713 between the two reads of a poll.
    storage: Option<Vec<u16>>,
    measurement: Option<Result<Measurement, DeviceError>>,
}

impl Session {
    /// `may_pipeline` allows a test, with reads only, of whether the device accepts pipelining.
    pub fn open(
        now: Instant,
        address: SocketAddr,
        unit_id: u8,
        sign: SetpointSign,
        may_pipeline: bool,
    ) -> io::Result<Self> {
        let mut connection = Connection::open(address, unit_id)?;
        let (discovery, request) = Discovery::start();
        connection.queue_request(request, Operation::Discover(Box::new(discovery)));
        Ok(Self {
            connection,
            sign,
            pipelining: if may_pipeline {
                Pipelining::Untested
            } else {
                Pipelining::Disabled
            },
            device: None,
            request_time: now,
            poll_time: None,
            requested_poll_time: None,
            pending_setpoint: None,

            was_last_request_write: false,
            is_write_rejected: false,
            storage: None,
            measurement: None,
        })
    }

    pub fn is_established(&self) -> bool {
        self.device.is_some()
    }

    /// Whether pipelining may have caused `error`, which ended this session.
    pub fn is_pipelining_failure(&self, error: &DeviceError) -> bool {
        match self.pipelining {
            Pipelining::Testing => true,
            Pipelining::Enabled => {
                matches!(error, DeviceError::Frame(_) | DeviceError::Exception(_))
            }
            Pipelining::Untested | Pipelining::Disabled => false,
        }
    }

    /// The result of the latest poll. A device that rejected the latest write is not operating.
    pub fn take_measurement(&mut self) -> Option<Result<Measurement, DeviceError>> {
        self.measurement.take()
    }

    pub fn get_deadline(&self) -> Instant {
        if self.connection.is_idle() {
            self.get_poll_deadline()
        } else {
            self.request_time + REQUEST_TIMEOUT
        }
    }

    pub fn request_poll(&mut self, time: Option<Instant>) {
        self.requested_poll_time = time;
    }

    fn get_poll_deadline(&self) -> Instant {
        let deadline = (self.poll_time).map_or(Instant(0), |time| time + MAX_POLL_INTERVAL);
        (self.requested_poll_time)
            .filter(|time| Some(*time) > self.poll_time)
            .map_or(deadline, |time| time.min(deadline))
    }

    pub fn update_registration(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.connection.update_registration(registry, token)
    }

    pub fn set_power(&mut self, now: Instant, power: Power) -> Result<(), DeviceError> {
        self.pending_setpoint = Some((power, now));
        self.send_requests(now)
    }

    /// Handles any responses, then the request timeout, and sends the requests that are due.
    ///
    /// Responses come first because they may have arrived while this process was paused.
    pub fn advance(&mut self, now: Instant) -> Result<(), DeviceError> {
        self.connection.flush_output()?;
        for (operation, response) in self.connection.receive_responses()? {
            self.handle_response(now, operation, response)?;
        }
        if !self.connection.is_idle() && now - self.request_time >= REQUEST_TIMEOUT {
            return Err(DeviceError::Timeout);
        }
        self.send_requests(now)
    }

    fn send_requests(&mut self, now: Instant) -> Result<(), DeviceError> {
        if let Some(device) = self.device.filter(|_| self.connection.is_idle()) {
            self.request_time = now;
            self.pending_setpoint
                .take_if(|&mut (_, time)| now - time > MAX_SETPOINT_AGE);
            self.queue_requests(now, device);
        }
        Ok(self.connection.flush_output()?)
    }

    fn queue_requests(&mut self, now: Instant, device: DeviceMap) {
        let poll_age = self.poll_time.map_or(Duration::MAX, |time| now - time);
        let is_read_required = self.storage.is_some() || now >= self.get_poll_deadline();
        let is_read_allowed = is_read_required || poll_age >= MIN_POLL_INTERVAL;
        let is_pipelined = self.pipelining == Pipelining::Enabled;
        // Without pipelining, writes and required reads alternate, so that neither starves.
        let is_after_write = mem::take(&mut self.was_last_request_write) && !is_pipelined;
        if let Some((power, _)) = self
            .pending_setpoint
            .take_if(|_| !(is_after_write && is_read_required))
        {
            self.connection.queue_request(
                device.build_setpoint_request(power, self.sign),
                Operation::Write,
            );
            self.was_last_request_write = true;

            if is_pipelined && is_read_allowed {
                self.queue_reads(now, device);
            }
        } else if is_read_required || (is_after_write && is_read_allowed) {
            self.queue_reads(now, device);
        }
    }

    /// Queues the next read of a poll, or both reads if pipelining is enabled.
    fn queue_reads(&mut self, now: Instant, device: DeviceMap) {
        if self.storage.is_none() {
            self.poll_time = Some(now);
            self.connection
                .queue_request(device.storage.build_read_request(), Operation::ReadStorage);
        }
        if self.storage.is_some() || self.pipelining == Pipelining::Enabled {
            self.connection.queue_request(
                device.measurement.build_read_request(),
                Operation::ReadMeasurement,
            );
        }
    }

    fn handle_response(
        &mut self,
        now: Instant,
        operation: Operation,
        response: Response,
    ) -> Result<(), DeviceError> {
        let latency = now - self.request_time;
        if latency >= REQUEST_TIMEOUT {
            // This process was paused, and any values that it has read are out of date.
            self.storage = None;
            self.poll_time = None;
        }
        match operation {
            Operation::Discover(discovery) => self.continue_discovery(now, discovery, response)?,
            Operation::TestPipelining(device) => {
                response?;
                if device.is_some() {
                    self.device = device;
                    self.pipelining = if latency <= MAX_BATCH_LATENCY {
                        Pipelining::Enabled
                    } else {
                        Pipelining::Disabled
                    };
                }
            }
            Operation::Write => {
                if let (Err(exception), false) = (&response, self.is_write_rejected) {
                    log::warn!(
                        "the battery rejected a setpoint with Modbus exception {}",
                        exception.0
                    );
                }
                self.is_write_rejected = response.is_err();
            }
            Operation::ReadStorage => {
                self.storage = Some(response?).filter(|_| latency < REQUEST_TIMEOUT)
            }
            Operation::ReadMeasurement => {
                if let (Some(storage), Some(device)) = (self.storage.take(), self.device) {
                    let result = Measurement::decode(Registers(&response?), Registers(&storage));
                    self.measurement =
                        Some(
                            result.map(|measurement| Measurement {
                                is_operating: measurement.is_operating && !self.is_write_rejected,
                                power_step: (measurement.power_step)
                                    .max(device.setpoint_scale.get_power_step()),
                                ..measurement
                            }),
                        );
                }
            }
        }
        Ok(())
    }

    fn continue_discovery(
        &mut self,
        now: Instant,
        mut discovery: Box<Discovery>,
        response: Response,
    ) -> Result<(), DeviceError> {
        self.request_time = now;
        match discovery.handle_response(response)? {
            DiscoveryStep::Send(request) => self
                .connection
                .queue_request(request, Operation::Discover(discovery)),
            DiscoveryStep::Complete(device) if self.pipelining == Pipelining::Untested => {
                self.pipelining = Pipelining::Testing;
                for number in 1..=PIPELINE_DEPTH {
                    let operation =
                        Operation::TestPipelining((number == PIPELINE_DEPTH).then_some(device));
                    self.connection
                        .queue_request(device.storage.build_read_request(), operation);
                }
            }
            DiscoveryStep::Complete(device) => self.device = Some(device),
        }
        Ok(())
    }
}
