//! The driver on virtual time, with Modbus servers that run on the test's thread.

use crate::modbus::{Exception, FrameBuffer, Request, Response};
use crate::*;
use mio::{Poll, Token};
use nexbridge_types::{BatteryReading, Instant, Power};
use std::collections::VecDeque;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

const BASE_ADDRESS: u16 = 40_000;
const MODEL_IDS: [u16; 7] = [1, 203, 701, 704, 713, 702, 715];
const MODEL_LENGTH: u16 = 200;
const RENEWAL_INTERVAL: Duration = Duration::from_millis(375);

type RequestFilter = Box<dyn FnMut(&Request) -> Option<Exception>>;

pub fn get_model_address(id: u16) -> u16 {
    let index = MODEL_IDS.iter().position(|other| *other == id).unwrap();
    BASE_ADDRESS + 2 + index as u16 * MODEL_LENGTH
}

/// Returns the address of the point's last register.
pub fn get_address(name: &str) -> u16 {
    let point = Point::from_name(name).unwrap();
    get_model_address(point.model.unwrap()) + point.address + point.get_register_count() - 1
}

pub fn is_read_of(request: &Request, register_address: u16) -> bool {
    matches!(*request, Request::Read { address, count } if (address..address + count).contains(&register_address))
}

pub struct MockDevice {
    pub registers: Vec<u16>,
    pub filter_request: RequestFilter,
    /// Runs after each write.
    pub alter_registers: fn(&mut MockDevice),
    pub response_time: Duration,
    pub is_silent: bool,
    /// A request that follows the latest answered one sooner is dropped, or gets `early_exception`.
    pub min_request_gap: Duration,
    pub early_exception: Option<Exception>,
    pub dropped_count: usize,
    /// Every answered request, and its time.
    pub requests: Vec<(Instant, Request)>,
    has_dropped_request: bool,
    listener: TcpListener,
    pub connection: Option<(TcpStream, FrameBuffer)>,
    responses: VecDeque<(Instant, Vec<u8>)>,
}

impl MockDevice {
    pub fn new() -> Self {
        let mut device = Self {
            registers: vec![0; 1 << 16],
            filter_request: Box::new(|_| None),
            alter_registers: |_| {},
            response_time: Duration::ZERO,
            is_silent: false,
            min_request_gap: Duration::ZERO,
            early_exception: None,
            dropped_count: 0,
            requests: Vec::new(),
            has_dropped_request: false,
            listener: TcpListener::bind("127.0.0.1:0").unwrap(),
            connection: None,
            responses: VecDeque::new(),
        };
        device.listener.set_nonblocking(true).unwrap();
        device.set_registers(BASE_ADDRESS, &[0x5375, 0x6e53]);
        for id in MODEL_IDS {
            device.set_registers(get_model_address(id), &[id, MODEL_LENGTH - 2]);
        }
        device.set_registers(get_model_address(715) + MODEL_LENGTH, &[0xffff]);
        device.set_registers(get_model_address(702) + 2, &[1_000; 40]);
        for (name, value) in [
            ("701.St", 1),
            ("701.InvSt", 3),
            ("701.ConnSt", 1),
            ("713.SoC", 50),
        ] {
            device.set_point(name, value);
        }
        for (name, exponent) in [("701.W", 2), ("702.WMax", 3)] {
            let point = Point::from_name(name).unwrap().get_scale_point().unwrap();
            device.set_registers(
                get_model_address(point.model.unwrap()) + point.address,
                &[exponent],
            );
        }
        device
    }

    pub fn set_registers(&mut self, address: u16, values: &[u16]) {
        self.registers[address.into()..][..values.len()].copy_from_slice(values);
    }

    pub fn set_point(&mut self, name: &str, value: u16) {
        self.set_registers(get_address(name), &[value]);
    }

    pub fn get_point(&self, name: &str) -> u16 {
        self.registers[usize::from(get_address(name))]
    }

    pub fn build_address(&self, description: DeviceDescription) -> DeviceAddress {
        DeviceAddress {
            address: self.listener.local_addr().unwrap(),
            host: None,
            unit_id: 1,
            description,
        }
    }

    fn execute_request(&mut self, request: Request) -> Response {
        (self.filter_request)(&request).map_or(Ok(()), Err)?;
        match request {
            Request::Read { address, count } | Request::ReadInput { address, count } => {
                Ok(self.registers[address.into()..][..count.into()].to_vec())
            }
            Request::Write { address, values } => {
                self.set_registers(address, &values);
                (self.alter_registers)(self);
                Ok(Vec::new())
            }
        }
    }

    pub fn serve_requests(&mut self, now: Instant) {
        while let Ok((stream, _)) = self.listener.accept() {
            stream.set_nonblocking(true).unwrap();
            stream.set_nodelay(true).unwrap();
            self.connection = Some((stream, FrameBuffer::new()));
            self.responses.clear();
        }
        let Some((mut stream, mut input)) = self.connection.take() else {
            return;
        };
        input.read_from(&mut stream).ok();
        while let Some(frame) = input.pop_frame().unwrap() {
            let request = frame.decode_request().unwrap();
            let is_early =
                (self.requests.last()).is_some_and(|(time, _)| now - *time < self.min_request_gap);
            self.dropped_count += usize::from(is_early);
            let response = if self.is_silent {
                None
            } else if is_early {
                self.early_exception.map(Err)
            } else {
                self.requests.push((now, request.clone()));
                Some(self.execute_request(request))
            };
            self.has_dropped_request = response.is_none();
            if let Some(response) = response {
                let mut bytes = Vec::new();
                frame.encode_response(&response, &mut bytes);
                let start = self.responses.back().map_or(now, |(time, _)| *time);
                self.responses
                    .push_back((start + self.response_time, bytes));
            }
        }
        while self.responses.front().is_some_and(|(time, _)| *time <= now) {
            stream
                .write_all(&self.responses.pop_front().unwrap().1)
                .ok();
        }
        self.connection = Some((stream, input));
    }
}

pub struct Bench {
    pub driver: BatteryDriver,
    pub battery: MockDevice,
    pub meter: MockDevice,
    /// It is written while the latest reading shows an operating battery, and otherwise 0 W is.
    pub power: Power,
    is_operating: bool,
    pub now: Instant,
    pub next_write_at: Instant,
    pub failed_poll_count: usize,
}

impl Bench {
    pub fn new(description: DeviceDescription, has_meter: bool) -> Self {
        let (battery, meter, poll) = (MockDevice::new(), MockDevice::new(), Poll::new().unwrap());
        let options = DriverOptions {
            battery: battery.build_address(description),
            meter: has_meter.then(|| {
                meter.build_address(DeviceDescription::load(DEFAULT_METER_DEVICE).unwrap())
            }),
        };
        Self {
            driver: BatteryDriver::new(options, ChargeOffset::ZERO, poll.registry(), Token(0))
                .unwrap(),
            battery,
            meter,
            power: Power(10_000),
            is_operating: false,
            now: Instant(1),
            next_write_at: Instant(1),
            failed_poll_count: 0,
        }
    }

    /// Returns the valid readings of the next `duration_s`.
    pub fn collect_readings(&mut self, duration_s: u64) -> Vec<BatteryReading> {
        let (end, mut readings) = (self.now + Duration::from_secs(duration_s), Vec::new());
        while self.now < end {
            self.driver.handle_ready();
            while let Some(BatteryEvent::Reading(reading)) = self.driver.poll_event(self.now) {
                self.is_operating = reading.is_some_and(|reading| reading.is_operating);
                self.failed_poll_count += usize::from(reading.is_none());
                readings.extend(reading);
            }
            let power = (self.now >= self.next_write_at).then(|| {
                self.next_write_at = self.now + RENEWAL_INTERVAL;
                Power(self.power.0 * i64::from(self.is_operating))
            });
            self.driver.send_requests(self.now, power, None);
            let mut is_in_transit = false;
            for (session, device) in
                (self.driver.iterate_sessions()).zip([&mut self.battery, &mut self.meter])
            {
                device.serve_requests(self.now);
                is_in_transit |= session.is_awaiting_device()
                    && !device.has_dropped_request
                    && !device.is_silent
                    && device.responses.is_empty();
            }
            // While the kernel may hold a segment, virtual time is no faster than real time.
            let step = Duration::from_millis(if is_in_transit { 1 } else { 10 });
            if is_in_transit {
                std::thread::sleep(step);
            }
            self.now += step;
        }
        readings
    }
}
