//! Consecutive hosts and their batteries: the unit of work of one thread in one window.

use crate::audit::Audit;
use crate::clock::NEVER;
use crate::host::{Environment, Host};
use crate::mailbox::Mailbox;
use crate::world::{Window, World};
use nexbridge_battery_simulator::{BatteryBank, PowerSample};
use nexbridge_types::Instant;

#[repr(align(128))]
pub struct Shard {
    index: usize,
    hosts: Vec<Host>,
    /// Each host's wake time, stored apart so that a window does not touch idle hosts.
    wake_times: Vec<Instant>,
    pub batteries: BatteryBank,
    pub audit: Audit,
    pub power_samples: Vec<PowerSample>,
    /// The hosts that have an event in the current window, in ascending order.
    active_offsets: Vec<usize>,
    inbox: Mailbox,
    outbox: Mailbox,
    /// Datagrams for this shard that arrive after the previous window.
    postponed: Mailbox,
}

impl Shard {
    pub fn new(index: usize, hosts: Vec<Host>, batteries: BatteryBank) -> Self {
        Self {
            index,
            wake_times: hosts.iter().map(Host::get_wake_time).collect(),
            hosts,
            batteries,
            audit: Audit::default(),
            power_samples: Vec::new(),
            active_offsets: Vec::new(),
            inbox: Mailbox::default(),
            outbox: Mailbox::default(),
            postponed: Mailbox::default(),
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
        self.inbox.append(&mut self.postponed);
        self.inbox.move_late_datagrams(end, &mut self.postponed);
        self.inbox.sort();
        let first_host_index = (self.index as u32) << world.shard_bits;
        self.list_active_hosts(first_host_index, end);
        let mut environment = Environment {
            world,
            outbox: &mut self.outbox,
            batteries: &mut self.batteries,
            audit: &mut self.audit,
        };
        let mut entries = self.inbox.get_entries().iter().peekable();
        for &offset in &self.active_offsets {
            let (host, wake_time) = (&mut self.hosts[offset], &mut self.wake_times[offset]);
            let host_index = first_host_index + offset as u32;
            loop {
                let entry = entries.next_if(|entry| entry.envelope.destination_index == host_index);
                let arrival = entry.map_or(NEVER, |entry| entry.envelope.arrival);
                while *wake_time < end && *wake_time <= arrival {
                    host.handle_timeout(*wake_time, &mut environment);
                    *wake_time = host.get_wake_time();
                }
                let Some(entry) = entry else { break };
                host.handle_datagram(
                    entry.envelope,
                    self.inbox.get_payload(entry),
                    &mut environment,
                );
                *wake_time = host.get_wake_time();
            }
        }
        self.inbox.clear();
        let arrivals = (self.outbox.get_entries().iter())
            .chain(self.postponed.get_entries())
            .map(|entry| entry.envelope.arrival);
        let next_event_time = arrivals.chain(self.wake_times.iter().copied()).min();
        world.post_datagrams(window, &mut self.outbox);
        next_event_time.unwrap_or(NEVER)
    }

    /// Appends the power samples up to `now` to `power_samples`.
    pub fn sample_power(&mut self, now: Instant) {
        (self.power_samples).extend(self.batteries.drain_power_samples(now));
    }

    fn list_active_hosts(&mut self, first_host_index: u32, end: Instant) {
        let destinations = (self.inbox.get_entries().iter())
            .map(|entry| (entry.envelope.destination_index - first_host_index) as usize);
        let due_offsets = (0..self.hosts.len()).filter(|offset| self.wake_times[*offset] < end);
        self.active_offsets.clear();
        self.active_offsets.extend(destinations.chain(due_offsets));
        self.active_offsets.sort_unstable();
        self.active_offsets.dedup();
    }
}
