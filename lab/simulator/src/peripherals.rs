//! The socket, battery and machine on which a simulated process runs the production event loop.

use crate::capture::{CaptureKind, Recorder};
use crate::clock::{HostClock, NEVER, TimeBase};
use crate::disk::DataDirectory;
use crate::mailbox::{Envelope, Mailbox};
use crate::traffic::Traffic;
use crate::world::{World, decode_address};
use nexbridge_battery::{
    Battery, BatteryEvent, ChargeOffset, MAX_POLL_INTERVAL, MIN_POLL_INTERVAL,
};
use nexbridge_battery_simulator::BatteryBank;
use nexbridge_node::{Machine, Socket};
use nexbridge_protocol::{ClockReading, CommandState, Direction, SavedClock, Transmit};
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::{Instant, NodeId, Power};
use rand::rngs::SmallRng;
use std::time::Duration;

/// In every peripheral, `now` is virtual time, and the methods' arguments are the process's time.
pub struct SimulatedSocket<'a> {
    pub now: Instant,
    pub id: NodeId,
    pub index: u32,
    pub world: &'a World,
    pub outbox: &'a mut Mailbox,
    pub recorder: Option<&'a Recorder>,
    pub traffic: &'a mut Traffic,
    pub next_sequence: &'a mut u32,
    pub rng: &'a mut SmallRng,
}

impl Socket for SimulatedSocket<'_> {
    fn send_datagram(&mut self, _local_now: Instant, transmit: Transmit, datagram: &[u8]) {
        let (world, peer) = (self.world, transmit.peer);
        if let Some(recorder) = self.recorder {
            recorder.record(peer, Direction::Sent, CaptureKind::Ciphertext, datagram);
        }
        self.traffic.add_datagram(transmit.length);
        if world.is_link_cut(self.now, self.id, peer) {
            return;
        }
        let time_s = world.time_base.to_seconds(self.now);
        for delay in (world.network).route_datagram(self.rng, time_s, self.id, peer) {
            *self.next_sequence = self.next_sequence.wrapping_add(1);
            let envelope = Envelope {
                destination_index: decode_address(transmit.destination),
                arrival: self.now + delay.max(world.lookahead),
                source_index: self.index,
                sequence: *self.next_sequence,
            };
            self.outbox.push(envelope, datagram);
        }
    }
}

/// What a process's battery driver keeps between passes.
#[derive(Default)]
pub struct DriverState {
    polled_at: Instant,
    requested_poll_time: Option<Instant>,
    /// The response to a request starts a pass of its own.
    response: Option<BatteryEvent>,
    /// Whether the battery operates, by a response that the process has taken in this pass.
    pub is_operating: Option<bool>,
}

impl DriverState {
    pub fn has_response(&self) -> bool {
        self.response.is_some()
    }

    fn get_poll_time(&self, interval: Duration) -> Instant {
        (self.requested_poll_time.unwrap_or(NEVER)).min(self.polled_at + interval)
    }
}

pub struct SimulatedBattery<'a> {
    pub now: Instant,
    pub bank: &'a mut BatteryBank,
    pub index: usize,
    pub charge_offset: ChargeOffset,
    pub driver: &'a mut DriverState,
    pub was_written: bool,
    /// The true net energy at the newest poll of this pass.
    pub polled_energy_wh: Option<f64>,
}

impl Battery for SimulatedBattery<'_> {
    fn poll_event(&mut self, _local_now: Instant) -> Option<BatteryEvent> {
        let BatteryEvent::Reading(reading) = self.driver.response.take()?;
        self.driver.is_operating = Some(reading.is_some_and(|reading| reading.is_operating));
        Some(BatteryEvent::Reading(reading))
    }

    fn send_requests(
        &mut self,
        local_now: Instant,
        power: Option<Power>,
        poll_time: Option<Instant>,
    ) {
        self.driver.requested_poll_time = poll_time;
        let mut poll_interval = MAX_POLL_INTERVAL;
        if let Some(power) = power {
            self.bank.set_power(self.index, self.now, power);
            self.was_written = true;
            poll_interval = MIN_POLL_INTERVAL;
        }
        if local_now > self.driver.polled_at
            && local_now >= self.driver.get_poll_time(poll_interval)
        {
            self.driver.polled_at = local_now;
            let model = self.bank.advance_model(self.index, self.now);
            let reading = model.get_reading(self.charge_offset);
            self.polled_energy_wh = Some(model.get_net_energy_wh());
            self.driver.response = Some(BatteryEvent::Reading(reading));
        }
    }

    fn poll_timeout(&self) -> Instant {
        match self.driver.response {
            Some(_) => self.driver.polled_at,
            None => self.driver.get_poll_time(MAX_POLL_INTERVAL),
        }
    }
}

pub struct SimulatedMachine<'a> {
    pub now: Instant,
    pub time_base: TimeBase,
    pub clock: &'a HostClock,
    pub directory: &'a mut DataDirectory,
}

impl Machine for SimulatedMachine<'_> {
    fn read_clocks(&mut self) -> ClockReading {
        self.clock.read(self.now, self.time_base)
    }

    fn save_clock(&mut self, clock: SavedClock) {
        self.directory.clock = Some(clock);
    }

    fn save_command_state(&mut self, state: CommandState) {
        self.directory.command_state = state;
    }

    fn save_limits(&mut self, limits: LearnedLimits) {
        self.directory.limits = limits;
    }
}
