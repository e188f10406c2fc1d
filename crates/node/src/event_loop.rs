//! One pass of a node's event loop, free of I/O. [`crate::Runtime`] runs it on sockets, and the
//! simulator on virtual time.

use nexbridge_battery::{Battery, BatteryEvent};
use nexbridge_protocol::{
    ClockReading, CommandState, MAX_DATAGRAM_LENGTH, Node, SavedClock, Transmit,
};
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::{Instant, Service};
use std::ops::DerefMut;
use std::time::Duration;

const CLOCK_READING_PERIOD: Duration = Duration::from_secs(1);

pub trait Socket {
    /// A datagram that cannot be sent counts as lost, and the protocol repeats it.
    fn send_datagram(&mut self, now: Instant, transmit: Transmit, datagram: &[u8]);
}

/// The clocks and the stored state that outlast a process. No method may block.
pub trait Machine {
    fn read_clocks(&mut self) -> ClockReading;

    fn save_clock(&mut self, clock: SavedClock);

    /// Follows every battery reading, whether or not `limits` have changed.
    fn save_limits(&mut self, limits: LearnedLimits);

    /// Follows every change while [`Node::must_store_command_state`] holds. The next process passes it to [`Node::restore_command_state`].
    fn save_command_state(&mut self, state: CommandState);
}

/// Everything that a pass acts on, apart from the node.
pub struct Peripherals<'a, S, B, M> {
    pub socket: &'a mut S,
    /// `None` at a gateway.
    pub battery: Option<&'a mut B>,
    pub machine: &'a mut M,
}

/// The caller gives received datagrams to `node`, calls [`Self::run_pass`], and sleeps until the
/// returned deadline or the next input.
pub struct EventLoop {
    pub node: Node,
    /// The earliest timeout of the services when they last ran.
    service_deadline: Option<Instant>,
    next_clock_reading_at: Instant,
    saved_command_state: CommandState,
}

impl EventLoop {
    /// `node` must already hold the state that an earlier process saved.
    pub fn start(now: Instant, node: Node, machine: &mut impl Machine) -> Self {
        let mut event_loop = Self {
            saved_command_state: node.get_command_state(),
            node,
            service_deadline: Some(now),
            next_clock_reading_at: now,
        };
        event_loop.update_clock(now, machine);
        event_loop
    }

    /// Makes the next pass poll the services.
    pub fn wake_services(&mut self, now: Instant) {
        self.service_deadline = Some(now);
    }

    /// Returns the time of the next pass. It touches only what the wake-up concerns, because the
    /// caches are cold after every sleep.
    pub fn run_pass<'a>(
        &mut self,
        now: Instant,
        peripherals: Peripherals<impl Socket, impl Battery, impl Machine>,
        services: &mut [impl DerefMut<Target = dyn Service + 'a>],
    ) -> Instant {
        let Peripherals {
            socket,
            mut battery,
            machine,
        } = peripherals;
        self.update_clock(now, machine);
        if let Some(battery) = &mut battery {
            self.receive_battery_events(now, *battery, machine);
        }
        if now >= self.node.poll_timeout() {
            self.node.handle_timeout(now);
        }
        // A setpoint is applied and forwarded before any service runs. The battery comes first, so
        // that its response arrives while the datagrams are sent.
        if let Some(battery) = &mut battery {
            let power = self.node.poll_power(now);
            battery.send_requests(now, power, self.node.get_battery_poll_time());
            if let Some(controller) = self.node.get_controller_mut()
                && !battery.has_unsent_power()
            {
                controller.get_device_mut().handle_write_sent(now);
            }
        }
        self.send_datagrams(now, socket);
        self.save_command_state(machine);
        if self.node.has_service_events() || self.service_deadline.is_some_and(|time| now >= time) {
            self.node.drive_services(now, services);
            self.service_deadline = services
                .iter()
                .filter_map(|service| service.poll_timeout())
                .min();
            self.send_datagrams(now, socket);
        }
        self.service_deadline
            .into_iter()
            .chain(battery.map(|battery| battery.poll_timeout()))
            .chain([self.next_clock_reading_at])
            .fold(self.node.poll_timeout(), Instant::min)
    }

    /// It has its own timer. The other wakes depend on the charge level, and a service's timers follow
    /// the time of the last reading to within a millisecond.
    fn update_clock(&mut self, now: Instant, machine: &mut impl Machine) {
        if now < self.next_clock_reading_at {
            return;
        }
        self.next_clock_reading_at = now + CLOCK_READING_PERIOD;
        if let Some(saved) = self.node.handle_clock_reading(now, machine.read_clocks()) {
            machine.save_clock(saved);
        }
    }

    fn save_command_state(&mut self, machine: &mut impl Machine) {
        let state = self.node.get_command_state();
        if state != self.saved_command_state && self.node.must_store_command_state() {
            self.saved_command_state = state;
            machine.save_command_state(state);
        }
    }

    fn receive_battery_events(
        &mut self,
        now: Instant,
        battery: &mut impl Battery,
        machine: &mut impl Machine,
    ) {
        while let Some(event) = battery.poll_event(now) {
            match event {
                BatteryEvent::Reading(reading) => {
                    self.node.handle_battery_reading(now, reading);
                    if let Some(controller) = self.node.get_controller_mut() {
                        battery.set_power_stale(controller.get_device().is_power_stale());
                    }
                    machine.save_limits(self.node.get_learned_limits());
                }
            }
        }
    }

    fn send_datagrams(&mut self, now: Instant, socket: &mut impl Socket) {
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        while let Some(transmit) = self.node.poll_transmit(now, &mut buffer) {
            socket.send_datagram(now, transmit, &buffer[..transmit.length]);
        }
    }
}
