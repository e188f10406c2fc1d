//! Consecutive hosts and their batteries: the unit of work of one thread in one window.

use crate::audit::Audit;
use crate::clock::NEVER;
use crate::host::{Environment, Host};
use crate::mailbox::Mailbox;
use crate::world::{Window, World};
use nexbridge_battery::BatteryBank;
use nexbridge_protocol::MAX_DATAGRAM_LENGTH;
use nexbridge_types::Instant;

#[repr(align(128))]
pub struct Shard {
    index: usize,
    hosts: Vec<Host>,
    /// Each host's wake time, stored apart so that a window does not touch idle hosts.
    wake_times: Vec<Instant>,
    pub batteries: BatteryBank,
    pub audit: Audit,
    inbox: Mailbox,
    buffer: [u8; MAX_DATAGRAM_LENGTH],
}

impl Shard {
    pub fn new(index: usize, hosts: Vec<Host>, batteries: BatteryBank) -> Self {
        Self {
            index,
            wake_times: hosts.iter().map(Host::get_wake_time).collect(),
            hosts,
            batteries,
            audit: Audit::default(),
            inbox: Mailbox::default(),
            buffer: [0; _],
        }
    }

    pub fn get_hosts(&self) -> &[Host] {
        &self.hosts
    }

    pub fn update_host<T>(
        &mut self,
        offset: usize,
        update: impl FnOnce(&mut Host, &mut BatteryBank) -> T,
    ) -> T {
        let outcome = update(&mut self.hosts[offset], &mut self.batteries);
        self.wake_times[offset] = self.hosts[offset].get_wake_time();
        outcome
    }

    /// Runs every event before `window.end`, one host after the other. Returns the time of the earliest
    /// later event that this shard has scheduled.
    pub fn run_window(&mut self, world: &World, window: Window) -> Instant {
        let end = window.end;
        world.collect_datagrams(window, self.index, &mut self.inbox);
        self.inbox.sort();
        let mut environment = Environment {
            world,
            window,
            batteries: &mut self.batteries,
            audit: &mut self.audit,
            buffer: &mut self.buffer,
            next_arrival: NEVER,
        };
        let mut entries = self.inbox.get_entries().iter().peekable();
        let mut next_wake_time = NEVER;
        let host_indexes = (self.index as u32) << world.shard_bits..;
        for ((host, wake_time), host_index) in self
            .hosts
            .iter_mut()
            .zip(&mut self.wake_times)
            .zip(host_indexes)
        {
            loop {
                let entry = entries.next_if(|entry| entry.envelope.destination_index == host_index);
                let arrival = entry.map_or(NEVER, |entry| entry.envelope.arrival);
                while *wake_time < end && *wake_time <= arrival {
                    host.handle_timeout(*wake_time, &mut environment);
                    *wake_time = host.get_wake_time();
                }
                let Some(entry) = entry else { break };
                let datagram = self.inbox.get_payload(entry);
                if arrival < end {
                    host.handle_datagram(entry.envelope, datagram, &mut environment);
                    *wake_time = host.get_wake_time();
                } else {
                    environment.next_arrival = environment.next_arrival.min(arrival);
                    world.post_datagram(window, entry.envelope, datagram);
                }
            }
            next_wake_time = next_wake_time.min(*wake_time);
        }
        self.inbox.clear();
        next_wake_time.min(environment.next_arrival)
    }
}
