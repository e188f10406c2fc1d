//! The requests to one device: discovery on each connection, then polls and setpoints.

use super::DeviceAddress;
use super::control::{Control, is_timer_write};
use super::link::{BatchResult, Link, Pipelining};
use super::pacing::Pacer;
use super::resolver::Resolver;
use crate::description::{list_constraint_points, list_points};
use crate::modbus::{Request, Response};
use crate::register_map::{RegisterMap, RetainedValues, Schedule};
use crate::sunspec::Model;
use crate::sunspec::ScaleFactor;
use crate::sunspec::discovery::{ChainEnd, Discovery};
use crate::{DeviceDescription, DeviceError, Point};
use mio::{Registry, Token};
use nexbridge_types::{Instant, Power};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// The requests of a usual cycle: the scale factor, the setpoint, the timer, the charge level, a limit and the power.
const CYCLE_REQUEST_COUNT: u32 = 6;
/// A poll that follows the reading of the charge level within this time or one request cycle omits it.
const MIN_LEVEL_INTERVAL: Duration = Duration::from_millis(500);
/// A setpoint that differs from the written one by more than this share of the larger interrupts a poll.
const MIN_URGENT_CHANGE_SHARE: f64 = 0.25;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(2);

/// Why a request was sent.
enum Purpose {
    Discovery,
    Block(usize),
    StartStep(usize),
    Setpoint {
        point: Point,
        has_timer: bool,
    },
    /// The repetition of the start step that restarts the revert timer.
    Timer,
    Heartbeat,
}

#[derive(Clone, Copy)]
struct Setpoint {
    power: Power,
    /// Since when this setpoint, or one that it replaced, has waited.
    requested_at: Instant,
}

/// The requests in flight.
#[derive(Default)]
struct Batch {
    purposes: Vec<Purpose>,
    setpoint: Option<Setpoint>,
    started_at: Instant,
    has_settings: bool,
    is_poll: bool,
    has_level: bool,
    is_scale_check: bool,
}

/// A device whose models are known.
pub(super) struct Device {
    pub map: RegisterMap,
    pub control: Control,
    /// Whether every block has been read.
    is_ready: bool,
    /// The scale factors that the latest poll read apart from their values.
    separate_scales: Vec<Option<ScaleFactor>>,
    /// Present if the chain of models may have been incomplete, as during the device's boot.
    chain_end: Option<ChainEnd>,
}

enum Stage {
    Discovering(Discovery),
    Running(Box<Device>),
}

pub(super) struct Session {
    pub address: DeviceAddress,
    pub resolver: Resolver,
    /// That of the latest complete poll.
    working_address: Option<SocketAddr>,
    connection: Option<(Link, Stage)>,
    pipelining: Pipelining,
    /// That of the latest connection, until the next one continues it.
    pacer: Pacer,
    /// The limits and faults of earlier connections.
    retained: RetainedValues,
    reconnect_at: Instant,
    reconnect_delay: Duration,
    /// Why the latest connection ended, until a poll succeeds.
    pub failure: Option<DeviceError>,
    batch: Batch,
    /// True from a request for a poll until its last response.
    pub is_polling: bool,
    /// The end of the latest complete poll.
    pub polled_at: Instant,
    /// When that poll's last request, for the power and the energy, was sent.
    pub sampled_after: Instant,
    /// The end of the latest poll with the charge level.
    level_polled_at: Option<Instant>,
    /// The newest setpoint that the device has not acknowledged and that is not in flight.
    pending_setpoint: Option<Setpoint>,
    /// The power of the latest setpoint that was sent.
    sent_power: Power,
    /// Whether a setpoint has interrupted the poll in progress.
    is_poll_interrupted: bool,
    /// True between the response with the setpoint's scale factor and the next batch.
    is_scale_fresh: bool,
    next_write_at: Instant,
    /// `None` before the first setpoint, because a reader must not feed the device's watchdog.
    next_heartbeat_at: Option<Instant>,
    /// The longest time from a setpoint until its acknowledgement, since the owner last took it.
    pub max_write_latency: Option<Duration>,
    /// The device's answer to the latest setpoint.
    pub write_result: Option<Result<(), DeviceError>>,
    /// Whether the device may hold a setpoint other than 0 W.
    pub may_be_active: bool,
}

impl Session {
    pub fn new(address: DeviceAddress) -> Self {
        Self {
            working_address: None,
            pacer: Pacer::new(address.description.get_min_request_interval()),
            address,
            resolver: Resolver::default(),
            connection: None,
            pipelining: Pipelining::Untested,
            retained: RetainedValues::default(),
            reconnect_at: Instant(0),
            reconnect_delay: MIN_RECONNECT_DELAY,
            failure: None,
            batch: Batch::default(),
            is_polling: false,
            polled_at: Instant(0),
            sampled_after: Instant(0),
            level_polled_at: None,
            pending_setpoint: None,
            sent_power: Power::ZERO,
            is_poll_interrupted: false,
            is_scale_fresh: false,
            next_write_at: Instant(0),
            next_heartbeat_at: None,
            max_write_latency: None,
            write_result: None,
            may_be_active: false,
        }
    }

    /// `None` until the connection's first poll.
    pub fn get_device(&self) -> Option<&Device> {
        match &self.connection {
            Some((_, Stage::Running(device))) if device.is_ready => Some(device),
            _ => None,
        }
    }

    /// The pause between a response and the next request.
    pub fn get_request_interval(&self) -> Duration {
        (self.connection.as_ref())
            .map_or(self.pacer, |(link, _)| link.pacer)
            .get_proven_pause()
    }

    /// The time in which the device takes one setpoint and answers one poll.
    pub fn get_request_cycle(&self) -> Duration {
        let request_time = (self.connection.as_ref())
            .map_or(self.pacer.get_proven_pause(), |(link, _)| {
                link.get_request_time()
            });
        CYCLE_REQUEST_COUNT * request_time
    }

    /// The setpoint waits, across connections too, until it is written or replaced.
    pub fn set_power(&mut self, now: Instant, power: Power) {
        let requested_at = (self.pending_setpoint).map_or(now, |pending| pending.requested_at);
        self.pending_setpoint = Some(Setpoint {
            power,
            requested_at,
        });
        self.next_heartbeat_at.get_or_insert(now);
    }

    pub fn has_unsent_setpoint(&self) -> bool {
        self.pending_setpoint.is_some()
    }

    pub fn is_writing(&self) -> bool {
        self.pending_setpoint.is_some() || self.batch.setpoint.is_some()
    }

    /// Forgets the latest failure, and makes the next connection due at once.
    pub fn reset_failure(&mut self) {
        self.failure = None;
        self.reconnect_at = Instant(0);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let Some((link, _)) = &self.connection else {
            return Some(self.reconnect_at);
        };
        let due_at = if self.is_polling || self.get_device().is_none() {
            Some(Instant(0))
        } else {
            self.pending_setpoint.map(|_| self.next_write_at)
        };
        (link.get_deadline()).or(due_at.map(|time| time.max(link.pacer.get_send_time())))
    }

    /// Whether a segment may be on its way, or a connection is yet to be made.
    #[cfg(test)]
    pub fn is_awaiting_device(&self) -> bool {
        (self.connection.as_ref()).is_none_or(|(link, _)| link.is_awaiting_response())
    }

    pub fn receive_responses(&mut self, now: Instant, is_readable: bool) {
        let Some((link, _)) = &mut self.connection else {
            return;
        };
        let result = link.poll_result(now, is_readable);
        let result = result.and_then(|result| match result {
            Some(BatchResult::Complete(responses)) => self.handle_responses(now, responses),
            Some(BatchResult::Failed) => {
                self.abort_batch();
                Ok(())
            }
            None => Ok(()),
        });
        if let Err(error) = result {
            self.close_connection(now, error);
        }
    }

    pub fn send_requests(&mut self, now: Instant, registration: &(Registry, Token)) {
        if let Err(error) = self.try_send_requests(now, registration) {
            self.close_connection(now, error.into());
        }
    }

    fn try_send_requests(
        &mut self,
        now: Instant,
        registration: &(Registry, Token),
    ) -> std::io::Result<()> {
        if self.connection.is_none() && now >= self.reconnect_at {
            let current = self.address.address;
            // The first retries keep an unverified address, because a device's restart may be short.
            let is_early_retry = self.reconnect_delay < MAX_RECONNECT_DELAY;
            let preferred = self.working_address.or(is_early_retry.then_some(current));
            if let Some(address) = self.resolver.choose_address(preferred, current) {
                self.address.address = address;
            }
            let link = Link::open(
                self.address.address,
                self.address.unit_id,
                self.pipelining,
                self.pacer,
            )?;
            let points = list_points(&self.address.description);
            let stage = if points.iter().any(|(point, _)| point.model.is_some()) {
                Stage::Discovering(Discovery::default())
            } else {
                build_running_stage(&self.address.description, Vec::new(), None, &self.retained)
            };
            self.connection = Some((link, stage));
        }
        // A batch is built only when the device can take it, so that it has the newest setpoint.
        let is_ready =
            (self.connection.as_ref()).is_some_and(|(link, _)| now >= link.pacer.get_send_time());
        if is_ready {
            self.interrupt_poll(now);
        }
        let requests = if is_ready && self.batch.purposes.is_empty() {
            self.build_batch(now)
        } else {
            Vec::new()
        };
        let Some((link, _)) = &mut self.connection else {
            return Ok(());
        };
        if !requests.is_empty() {
            let (purposes, requests): (_, Vec<_>) = requests.into_iter().unzip();
            (self.batch.purposes, self.batch.started_at) = (purposes, now);
            link.start_batch(now, requests.into_iter());
        }
        link.send_requests(now, registration)
    }

    /// Ends a poll between two of its requests for a large change of the setpoint. Except for 0 W it does so once per
    /// poll, so that polls still end within two request cycles.
    fn interrupt_poll(&mut self, now: Instant) {
        let (Some(setpoint), Some((link, Stage::Running(device)))) =
            (self.pending_setpoint, &mut self.connection)
        else {
            return;
        };
        let [sent_w, next_w] = [self.sent_power, setpoint.power].map(|power| power.0 as f64);
        let is_urgent = (next_w - sent_w).abs()
            > MIN_URGENT_CHANGE_SHARE * sent_w.abs().max(next_w.abs())
            && (!self.is_poll_interrupted || setpoint.power == Power::ZERO);
        if is_urgent
            && self.batch.is_poll
            && device.is_ready
            && now >= self.next_write_at
            && !link.is_awaiting_response()
        {
            link.abort_batch();
            self.abort_batch();
            self.is_poll_interrupted = true;
        }
    }

    /// A setpoint comes first: its scale factor, any start step, and then the write, which the timer and a poll follow.
    fn build_batch(&mut self, now: Instant) -> Vec<(Purpose, Request)> {
        let request_cycle = self.get_request_cycle();
        let description = &self.address.description;
        let device = match &mut self.connection {
            None => return Vec::new(),
            Some((_, Stage::Discovering(discovery))) => {
                return vec![(Purpose::Discovery, discovery.build_request())];
            }
            Some((_, Stage::Running(device))) => device,
        };
        let (map, control) = (&device.map, &mut device.control);
        let build_read = |index| (Purpose::Block(index), map.build_request(index));
        let is_scale_fresh = mem::take(&mut self.is_scale_fresh);
        let mut requests = Vec::new();
        if let Some(setpoint) = self.pending_setpoint
            && device.is_ready
            && now >= self.next_write_at
        {
            if !is_scale_fresh && !description.has_fixed_scale && setpoint.power != Power::ZERO {
                requests.extend(map.select_scale_blocks().map(build_read));
                if !requests.is_empty() {
                    self.batch.is_scale_check = true;
                    return requests;
                }
            }
            if let Some((index, request)) = control.poll_start_step(now, map, description) {
                return vec![(Purpose::StartStep(index), request)];
            }
            let has_settings = control.needs_settings(now, map, description);
            let writes =
                control.build_setpoint_requests(map, description, setpoint.power, has_settings);
            let timer =
                (control.build_timer_request(map, description)).filter(|_| !writes.is_empty());
            // Otherwise a crash between the two writes would leave power without a timer.
            if setpoint.power != Power::ZERO && control.may_be_timer_stopped(now) {
                requests.extend(timer.clone().map(|request| (Purpose::Timer, request)));
            }
            self.batch.has_settings = has_settings;
            (self.pending_setpoint, self.sent_power) = (None, setpoint.power);
            self.may_be_active |= setpoint.power != Power::ZERO;
            self.batch.setpoint = (!writes.is_empty()).then_some(setpoint);
            self.next_write_at = now + description.get_min_write_interval();
            for (point, request) in writes {
                let has_timer = is_timer_write(map, description, &request);
                requests.push((Purpose::Setpoint { point, has_timer }, request));
            }
            requests.extend(timer.map(|request| (Purpose::Timer, request)));
        }
        self.batch.is_poll = self.is_polling || !device.is_ready;
        // The heartbeat needs no timer, because it shares the segment of a write or a poll.
        if (self.batch.is_poll || !requests.is_empty())
            && let Some(due_at) = self.next_heartbeat_at.filter(|time| now >= *time)
            && let Some(request) = control.build_heartbeat_request(map, description)
        {
            self.next_heartbeat_at =
                Some((due_at + HEARTBEAT_PERIOD).max(now + HEARTBEAT_PERIOD / 2));
            requests.push((Purpose::Heartbeat, request));
        }
        if self.batch.is_poll {
            self.batch.has_level = (self.level_polled_at)
                .is_none_or(|time| now - time >= MIN_LEVEL_INTERVAL.max(request_cycle));
            let indexes = map.select_poll_blocks(now, self.batch.has_level, request_cycle);
            requests.extend(indexes.map(build_read));
        }
        requests
    }

    fn handle_responses(
        &mut self,
        now: Instant,
        responses: Vec<(Response, Instant)>,
    ) -> Result<(), DeviceError> {
        let request_cycle = self.get_request_cycle();
        let description = &self.address.description;
        let mut batch = mem::take(&mut self.batch);
        let (link, stage) = self.connection.as_mut().expect("a link has responded");
        let device = match stage {
            Stage::Running(device) => device,
            Stage::Discovering(discovery) => {
                if let Some(models) = discovery.handle_response(&responses[0].0)? {
                    let chain_end = discovery.get_chain_end();
                    *stage = build_running_stage(description, models, chain_end, &self.retained);
                    if let Stage::Running(device) = stage {
                        device.map.require_any_point(&description.power)?;
                    }
                }
                return Ok(());
            }
        };
        let (mut is_complete, mut refusal, mut written_at) = (true, None, now);
        let mut is_timer_refused = false;
        for (purpose, (response, time)) in batch.purposes.into_iter().zip(responses) {
            match purpose {
                Purpose::Block(index) => {
                    is_complete &= device.map.store_response(now, index, response);
                }
                Purpose::StartStep(index) => {
                    let step = (index, &description.start[index]);
                    (device.control).handle_start_response(now, step, &device.map, response);
                }
                Purpose::Setpoint { point, has_timer } => {
                    if has_timer && device.control.handle_timer_response(now, &response) {
                        self.pending_setpoint = self.pending_setpoint.or(batch.setpoint.take());
                    }
                    written_at = time;
                    let build_error = |exception| DeviceError::RefusedWrite(point, exception);
                    refusal = refusal.or(response.err().map(build_error));
                }
                // The start step handles a refused timeout.
                Purpose::Timer => is_timer_refused = response.is_err(),
                Purpose::Discovery | Purpose::Heartbeat => {}
            }
        }
        device.control.watchdog.set_request_cycle(request_cycle);
        if let Some(setpoint) = batch.setpoint {
            let latency = written_at - setpoint.requested_at;
            self.max_write_latency = self.max_write_latency.max(Some(latency));
            self.write_result = Some(refusal.clone().map_or(Ok(()), Err));
            self.may_be_active &= refusal.is_some() || setpoint.power != Power::ZERO;
            if refusal.is_none() && !is_timer_refused {
                (device.control).handle_accepted_setpoint(
                    now,
                    batch.started_at,
                    batch.has_settings,
                );
            }
            (device.control.watchdog).handle_write(written_at, latency, refusal.is_some());
            (device.control.setpoint_refusal).handle_response(now, setpoint.power, refusal);
        }
        if (device.chain_end.as_ref()).is_some_and(|end| end.has_changed(&device.map)) {
            return Err(DeviceError::ChangedModels);
        }
        if batch.is_poll {
            (device.map).retain_values(list_constraint_points(description));
            if is_complete && device.map.merge_blocks() {
                (is_complete, device.is_ready) = (false, false);
            }
        }
        self.is_scale_fresh = batch.is_scale_check && is_complete;
        if batch.is_poll && is_complete && device.confirm_scales(description) {
            device.is_ready = true;
            (self.is_polling, self.polled_at) = (false, now);
            (self.sampled_after, self.is_poll_interrupted) = (link.sent_at, false);
            if batch.has_level {
                self.level_polled_at = Some(now);
            }
            self.failure = None;
            self.working_address = Some(self.address.address);
            self.reconnect_delay = MIN_RECONNECT_DELAY;
        }
        Ok(())
    }

    /// Keeps an unacknowledged setpoint for the next batch, unless a newer one is waiting.
    fn abort_batch(&mut self) {
        let setpoint = mem::take(&mut self.batch).setpoint;
        self.pending_setpoint = self.pending_setpoint.or(setpoint);
    }

    fn close_connection(&mut self, now: Instant, error: DeviceError) {
        self.abort_batch();
        if let Some((link, stage)) = self.connection.take() {
            (self.pipelining, self.pacer) = (link.get_pipelining(), link.pacer);
            if let Stage::Running(device) = stage {
                self.retained = device.map.retained;
            }
        }
        if let Some(host) = &self.address.host {
            self.resolver.start_lookup(host);
        }
        self.failure = Some(error);
        self.reconnect_at = now + self.reconnect_delay;
        self.reconnect_delay = (2 * self.reconnect_delay).min(MAX_RECONNECT_DELAY);
    }
}

impl Device {
    /// Returns false if a scale factor may have changed between its read and that of its value.
    fn confirm_scales(&mut self, description: &DeviceDescription) -> bool {
        let points = (description.power.iter())
            .chain(&description.discharged_energy)
            .chain(&description.charged_energy)
            .chain(&description.charge_percent);
        let scales = points
            .filter(|point| self.map.is_scale_separate(point))
            .map(|point| self.map.get_scale_factor(point).ok());
        let scales = Vec::from_iter(scales);
        mem::replace(&mut self.separate_scales, scales) == self.separate_scales
    }
}

fn build_running_stage(
    description: &DeviceDescription,
    models: Vec<Model>,
    chain_end: Option<ChainEnd>,
    retained: &RetainedValues,
) -> Stage {
    let is_missing =
        |point: &Point| (point.model).is_some_and(|id| models.iter().all(|model| model.id != id));
    let alternatives = [
        &description.charge_percent,
        &description.charged_energy,
        &description.discharged_energy,
        &description.percent_of,
        &description.max_charge,
        &description.max_discharge,
    ];
    let lacks_model = (alternatives.iter())
        .any(|points| !points.is_empty() && points.iter().all(is_missing))
        || (description.setpoint.iter()).any(|assignment| is_missing(&assignment.point))
        || retained.iter().any(|(point, _)| is_missing(point));
    let chain_end = chain_end.filter(|end| lacks_model || !end.has_end_model());
    let mut points = list_points(description);
    points.extend(
        chain_end
            .as_ref()
            .map(|end| (end.point, Schedule::Periodic)),
    );
    let mut map = RegisterMap::new(models, &points, description.get_max_read_count());
    map.retained.clone_from(retained);
    Stage::Running(Box::new(Device {
        map,
        control: Control::new(description),
        is_ready: false,
        separate_scales: Vec::new(),
        chain_end,
    }))
}
