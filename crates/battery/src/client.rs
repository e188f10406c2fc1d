//! A blocking SunSpec client for the owner's diagnostic commands.

use crate::driver::Connection;
use crate::modbus::{Request, Response};
use crate::sunspec::{DeviceInfo, DeviceMap, Discovery, DiscoveryStep, Registers};
use crate::{DeviceError, Measurement, SetpointSign};
use mio::{Events, Poll, Token};
use nexbridge_types::Power;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

struct Transport {
    poll: Poll,
    connection: Connection<()>,
}

impl Transport {
    fn execute_request(&mut self, request: Request) -> Result<Response, DeviceError> {
        self.connection.queue_request(request, ());
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut events = Events::with_capacity(1);
        loop {
            self.connection.flush_output()?;
            self.connection
                .update_registration(self.poll.registry(), Token(0))?;
            let timeout = deadline
                .checked_duration_since(Instant::now())
                .ok_or(DeviceError::Timeout)?;
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            if let Some(((), response)) = self.connection.receive_responses()?.pop() {
                return Ok(response);
            }
        }
    }
}

/// Sends the same requests as [`crate::BatteryDriver`], and waits for each response.
pub struct DeviceClient {
    transport: Transport,
    device: DeviceMap,
}

impl DeviceClient {
    /// Connects and discovers the model chain.
    pub fn connect(address: SocketAddr, unit_id: u8) -> Result<Self, DeviceError> {
        let poll = Poll::new()?;
        let connection = Connection::open(address, unit_id)?;
        let mut transport = Transport { poll, connection };
        let (mut discovery, mut request) = Discovery::start();
        loop {
            match discovery.handle_response(transport.execute_request(request)?)? {
                DiscoveryStep::Send(next_request) => request = next_request,
                DiscoveryStep::Complete(device) => return Ok(Self { transport, device }),
            }
        }
    }

    fn execute_request(&mut self, request: Request) -> Result<Vec<u16>, DeviceError> {
        Ok(self.transport.execute_request(request)??)
    }

    pub fn read_info(&mut self) -> Result<DeviceInfo, DeviceError> {
        let common = self.execute_request(self.device.common.build_read_request())?;
        let capacity = self.execute_request(self.device.capacity.build_read_request())?;
        let inverter = self.execute_request(self.device.measurement.build_read_request())?;
        let storage = self.execute_request(self.device.storage.build_read_request())?;
        Ok(DeviceInfo::decode(
            Registers(&common),
            Registers(&capacity),
            Registers(&inverter),
            Registers(&storage),
        ))
    }

    pub fn read_measurement(&mut self) -> Result<Measurement, DeviceError> {
        let storage = self.execute_request(self.device.storage.build_read_request())?;
        let inverter = self.execute_request(self.device.measurement.build_read_request())?;
        Measurement::decode(Registers(&inverter), Registers(&storage))
    }

    /// Writes a setpoint that reverts to 0 W after [`crate::REVERT_TIMEOUT`].
    pub fn write_power(&mut self, power: Power, sign: SetpointSign) -> Result<(), DeviceError> {
        self.execute_request(self.device.build_setpoint_request(power, sign))
            .map(drop)
    }
}
