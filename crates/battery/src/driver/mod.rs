//! The site's Modbus TCP client, driven by a `mio` event loop.

mod blocking;
mod control;
#[cfg(test)]
mod fuzz_tests;
mod integrator;
mod link;
mod meter_reader;
mod overflow;
mod pacing;
mod range_limit;
mod refusal;
mod resolver;
mod session;
#[cfg(test)]
mod tests;
mod watchdog;

pub use blocking::BlockingDriver;
pub use meter_reader::MeterReader;

use crate::measurement::{
    EnergyCounters, MeterSample, decode_charge, find_fault, identify_meter, is_under_local_control,
};
use crate::{
    Battery, BatteryEvent, ChargeOffset, DeviceDescription, DeviceError, Identity, Measurement,
    Ratings,
};
use control::compute_setpoint_step;
use integrator::EnergyIntegrator;
use mio::{Registry, Token};
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{BatteryReading, Instant, Nameplate, Power};
use overflow::OverflowCorrector;
use range_limit::RangeLimit;
use session::Session;
use std::net::SocketAddr;
use std::time::Duration;
use std::{fmt, io, mem};

/// From this long after a poll, the next one accompanies any write, so that it needs no timer.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(750);
/// This long after a poll, a timer starts the next one.
pub const MAX_POLL_INTERVAL: Duration = Duration::from_millis(1_250);
/// A poll that takes longer than this and two request cycles, with all its repetitions, is reported as a missing
/// reading. The time by which this process runs late does not count.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct DeviceAddress {
    pub address: SocketAddr,
    /// The `HOST:PORT` of `address`, which is resolved again after each failed connection.
    pub host: Option<String>,
    pub unit_id: u8,
    pub description: DeviceDescription,
}

impl fmt::Display for DeviceAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} unit {}", self.address, self.unit_id)
    }
}

#[derive(Clone, Debug)]
pub struct DriverOptions {
    pub battery: DeviceAddress,
    /// Its power and energy replace those of the battery.
    pub meter: Option<DeviceAddress>,
}

impl DriverOptions {
    /// Applies the result of commissioning: the tolerance of the revert timer, and the pause between requests.
    #[must_use]
    pub fn with_profile(mut self, profile: Option<InverterProfile>) -> Self {
        let description = &mut self.battery.description;
        description.timer_tolerance = Some(InverterProfile::get_timer_tolerance(profile));
        description.measured_request_interval =
            Duration::from_secs_f64(profile.map_or(0.0, |profile| profile.request_interval_s));
        self
    }
}

/// What the owner may need to know about the device, as of the latest reading.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeviceStatus {
    /// Why the reading is missing, or why the device does not operate.
    pub problem: Option<String>,
    pub ratings: Ratings,
    /// The range of the power register, if `ratings` were lowered to stay within it.
    pub exceeded_power_range: Option<Power>,
    /// The time after which the device idles without writes. `None` if it keeps no such timeout.
    pub watchdog: Option<Duration>,
    /// Whether the device returns to its own control after that time, and may then move any power.
    pub resumes_own_control: bool,
    /// Whether the energy comes from power readings, because the device has no counters.
    pub is_energy_integrated: bool,
    /// The pause that the battery gets between a response and the next request.
    pub request_interval: Duration,
    /// The time in which the battery takes one setpoint and it and the meter answer one poll.
    pub request_cycle: Duration,
}

/// A non-blocking client for one battery and its optional meter. Its owner calls
/// [`Self::handle_ready`] on each event for the registered token, and drives it as a [`Battery`].
pub struct BatteryDriver {
    battery: Session,
    meter: Option<Session>,
    offset: ChargeOffset,
    registration: (Registry, Token),
    is_readable: bool,
    /// The start of the latest poll.
    polled_at: Option<Instant>,
    requested_poll_time: Option<Instant>,
    /// While a poll is in progress, the time at which its reading is reported as missing.
    report_deadline: Option<Instant>,
    /// The latest time at which the event loop is due to run again.
    wake_deadline: Option<Instant>,
    /// Whether the poll in progress has read the battery a second time.
    is_battery_poll_repeated: bool,
    integrator: EnergyIntegrator,
    range_limit: RangeLimit,
    overflow_corrector: OverflowCorrector,
    /// `None` before the first write.
    write_latency: Option<Duration>,
    status: DeviceStatus,
    is_status_new: bool,
}

impl BatteryDriver {
    pub fn new(
        options: DriverOptions,
        offset: ChargeOffset,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let meter_description = &options
            .meter
            .as_ref()
            .unwrap_or(&options.battery)
            .description;
        Ok(Self {
            range_limit: RangeLimit::new(meter_description.has_automatic_power_scale),
            battery: Session::new(options.battery),
            meter: options.meter.map(Session::new),
            offset,
            registration: (registry.try_clone()?, token),
            is_readable: false,
            polled_at: None,
            requested_poll_time: None,
            report_deadline: None,
            wake_deadline: None,
            is_battery_poll_repeated: false,
            integrator: EnergyIntegrator::default(),
            overflow_corrector: OverflowCorrector::default(),
            write_latency: None,
            status: DeviceStatus::default(),
            is_status_new: false,
        })
    }

    /// Takes the enrolled ratings, which the power register must hold if the device reports none.
    pub fn set_nameplate(&mut self, nameplate: Nameplate) {
        self.range_limit.enrolled = Some(nameplate);
    }

    pub fn handle_ready(&mut self) {
        self.is_readable = true;
    }

    /// Returns the status once after each reading.
    pub fn poll_status(&mut self) -> Option<&DeviceStatus> {
        mem::take(&mut self.is_status_new).then_some(&self.status)
    }

    /// Whether the device may still hold a setpoint other than 0 W from this driver.
    pub fn may_be_active(&self) -> bool {
        self.battery.may_be_active
    }

    fn get_identity(&self) -> Option<Identity> {
        Some(Identity::decode(&self.battery.get_device()?.map))
    }

    fn iterate_sessions(&mut self) -> impl Iterator<Item = &mut Session> {
        std::iter::once(&mut self.battery).chain(&mut self.meter)
    }

    fn get_request_cycle(&self) -> Duration {
        let meter_cycle = self.meter.as_ref().map(Session::get_request_cycle);
        (self.battery.get_request_cycle()).max(meter_cycle.unwrap_or_default())
    }

    fn get_poll_time(&self, interval: Duration) -> Instant {
        let usual_time = self.polled_at.map_or(Instant(0), |time| time + interval);
        (self.requested_poll_time)
            .filter(|time| Some(*time) > self.polled_at)
            .map_or(usual_time, |time| time.min(usual_time))
    }

    /// Extends the poll in progress by the time by which the event loop is late.
    fn exclude_pause(&mut self, now: Instant) {
        if let Some(wake_deadline) = self.wake_deadline.take()
            && let Some(report_deadline) = &mut self.report_deadline
        {
            *report_deadline += now - wake_deadline;
        }
    }

    /// Polls a device again if its registers have become old while the other one did not answer. The battery is
    /// repeated only once, so that two slow devices do not alternate without end.
    fn repeat_stale_poll(&mut self, now: Instant) {
        let Some(meter) = &mut self.meter else {
            return;
        };
        if self.battery.is_polling || meter.is_polling {
            return;
        }
        meter.is_polling = now - meter.polled_at > POLL_TIMEOUT;
        self.battery.is_polling = now - self.battery.polled_at > POLL_TIMEOUT
            && !mem::replace(&mut self.is_battery_poll_repeated, true);
    }

    /// Why a connection has failed, with the device's address.
    fn describe_failure(&self) -> Option<String> {
        let describe = |role, session: &Session| {
            Some(describe_error(role, session, session.failure.as_ref()?))
        };
        describe("battery", &self.battery).or_else(|| describe("meter", self.meter.as_ref()?))
    }

    /// Decodes a complete poll, and updates the status.
    fn decode_reading(&mut self, now: Instant) -> Result<BatteryReading, String> {
        let request_cycle = self.get_request_cycle();
        let (role, meter) = match &self.meter {
            Some(meter) => ("meter", meter),
            None => ("battery", &self.battery),
        };
        let (Some(device), Some(meter_device)) = (self.battery.get_device(), meter.get_device())
        else {
            return Err(self.describe_failure().unwrap_or_default());
        };
        let (map, description) = (&device.map, &self.battery.address.description);
        let describe = |error| describe_error("battery", &self.battery, &error);
        let charge = decode_charge(map, description).map_err(describe)?;
        let setpoint_step = compute_setpoint_step(map, description).map_err(describe)?;
        let (meter_map, meter_description) = (&meter_device.map, &meter.address.description);
        let sample = match MeterSample::decode(meter_map, meter_description) {
            Ok(sample) => Ok(self.overflow_corrector.correct_sample(now, sample)),
            Err(error) => {
                (self.overflow_corrector.find_substitute(now).ok_or(error)).and_then(|sample| {
                    let energy = EnergyCounters::decode(meter_map, meter_description)?;
                    Ok(MeterSample { energy, ..sample })
                })
            }
        };
        let sample = sample.map_err(|error| describe_error(role, meter, &error))?;
        let energy = (sample.energy).unwrap_or_else(|| {
            self.integrator
                .add_reading(now, sample.power, request_cycle)
        });
        let meter_id = identify_meter(meter_map, meter_description);
        let is_power_negated = meter_description.is_power_negated;
        let is_under_local_control = is_under_local_control(map, description);
        let has_dc_source = description.has_dc_source || map.has_solar_inputs();
        let mut ratings = Ratings::decode(map, description);
        (self.range_limit).handle_sample(now, sample.power, sample.power_range);
        let exceeded_power_range = self.range_limit.limit_ratings(now, &mut ratings);
        self.status = DeviceStatus {
            problem: find_fault(map, description)
                .or_else(|| device.control.get_refusal().map(ToString::to_string)),
            ratings,
            exceeded_power_range,
            watchdog: device.control.get_watchdog(map, description),
            resumes_own_control: description.resumes_own_control,
            is_energy_integrated: sample.energy.is_none(),
            request_interval: self.battery.get_request_interval(),
            request_cycle,
        };
        let latency = now - meter.sampled_after;
        let min_write_interval = description.get_min_write_interval();
        self.write_latency = (self.battery.max_write_latency.take()).or(self.write_latency);
        // A write waits for the responses of a poll.
        let poll_duration = self.polled_at.map_or(Duration::ZERO, |time| now - time);
        let measurement = Measurement {
            charge,
            power: sample.power,
            power_step: sample.power_step.max(Power(setpoint_step.ceil() as i64)),
            discharged_energy: energy.discharged,
            charged_energy: energy.charged,
            is_operating: self.status.problem.is_none(),
        };
        Ok(BatteryReading {
            energy_step: energy.step,
            has_narrow_energy_registers: energy.is_narrow,
            meter_id,
            is_power_negated,
            is_setpoint_negated: description.is_setpoint_negated(),
            is_under_local_control,
            has_dc_source,
            max_charge: self.status.ratings.max_charge,
            max_discharge: self.status.ratings.max_discharge,
            capacity: self.status.ratings.capacity,
            write_interval: self
                .write_latency
                .unwrap_or(poll_duration)
                .max(min_write_interval),
            request_cycle,
            latency,
            revert_timeout: self.status.watchdog,
            ..measurement.to_reading(self.offset)
        })
    }
}

impl Battery for BatteryDriver {
    fn poll_event(&mut self, now: Instant) -> Option<BatteryEvent> {
        let is_readable = mem::take(&mut self.is_readable);
        for session in self.iterate_sessions() {
            session.receive_responses(now, is_readable);
        }
        self.exclude_pause(now);
        let report_deadline = self.report_deadline?;
        self.repeat_stale_poll(now);
        let result = if self.iterate_sessions().all(|session| !session.is_polling) {
            (self.report_deadline, self.is_battery_poll_repeated) = (None, false);
            self.decode_reading(now)
        } else if now >= report_deadline {
            self.report_deadline = Some(now + MAX_POLL_INTERVAL);
            let role = if self.battery.is_polling {
                "battery"
            } else {
                "meter"
            };
            Err((self.describe_failure()).unwrap_or(format!("the {role} has not answered in time")))
        } else {
            return None;
        };
        self.is_status_new = true;
        let reading = result.map_err(|problem| self.status.problem = Some(problem));
        Some(BatteryEvent::Reading(reading.ok()))
    }

    fn send_requests(&mut self, now: Instant, power: Option<Power>, poll_time: Option<Instant>) {
        self.exclude_pause(now);
        self.requested_poll_time = poll_time;
        let mut poll_interval = MAX_POLL_INTERVAL;
        if let Some(power) = power {
            self.battery.set_power(now, power);
            self.overflow_corrector.handle_setpoint(power);
            self.range_limit.handle_setpoint(power);
            poll_interval = MIN_POLL_INTERVAL;
        }
        if self.report_deadline.is_none() && now >= self.get_poll_time(poll_interval) {
            self.polled_at = Some(now);
            self.report_deadline = Some(now + POLL_TIMEOUT + 2 * self.get_request_cycle());
            self.iterate_sessions()
                .for_each(|session| session.is_polling = true);
        }
        for session in std::iter::once(&mut self.battery).chain(&mut self.meter) {
            session.send_requests(now, &self.registration);
        }
        self.wake_deadline = Some(self.poll_timeout().max(now));
    }

    fn set_power_stale(&mut self, is_stale: bool) {
        self.integrator.is_power_stale = is_stale;
    }

    fn has_unsent_power(&self) -> bool {
        self.battery.has_unsent_setpoint()
    }

    fn poll_timeout(&self) -> Instant {
        let deadline = self.report_deadline;
        (std::iter::once(&self.battery).chain(&self.meter))
            .filter_map(Session::get_deadline)
            .fold(
                deadline.unwrap_or(self.get_poll_time(MAX_POLL_INTERVAL)),
                Instant::min,
            )
    }
}

fn describe_error(role: &str, session: &Session, error: &DeviceError) -> String {
    format!("{role} {}: {error}", session.address)
}
