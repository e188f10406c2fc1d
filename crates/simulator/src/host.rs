//! One machine: it starts, pauses and kills a process, and runs that process's event loop.

use crate::audit::{Audit, HostAudit};
use crate::capture::{CaptureKind, Recorder};
use crate::clock::{MonotonicClock, NEVER};
use crate::mailbox::Envelope;
use crate::process::Process;
use crate::world::{World, decode_address, encode_address};
use nexbridge_battery::{BatteryBank, ChargeOffset};
use nexbridge_gateway::membership::MembershipService;
use nexbridge_protocol::{Counters, Direction, MAX_DATAGRAM_LENGTH, Node};
use nexbridge_types::manifest::Finish;
use nexbridge_types::{Instant, NodeId, NodeManifest, SecretKey, Setpoint, Signed};
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;

/// Small datagrams that fit Linux's default receive buffer.
const SOCKET_QUEUE_LENGTH: usize = 256;
/// The battery driver polls after a write once this has passed, and at the latest after the maximum.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(750);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(1_250);

/// The parts of its shard that a host reads and changes.
pub struct Environment<'a> {
    pub world: &'a World,
    pub batteries: &'a mut BatteryBank,
    pub audit: &'a mut Audit,
    pub buffer: &'a mut [u8; MAX_DATAGRAM_LENGTH],
    /// The earliest arrival of the datagrams that have been posted.
    pub next_arrival: Instant,
}

pub struct Host {
    pub id: NodeId,
    index: u32,
    /// The index in the shard's bank. `None` at a gateway.
    pub battery_index: Option<usize>,
    pub charge_offset: ChargeOffset,
    pub wall_clock_offset_s: f64,
    /// When the process starts or its timer expires, unless it is paused.
    wake_at: Instant,
    is_paused: bool,
    socket_queue: Vec<(u32, Vec<u8>)>,
    pub process: Option<Process>,
    pub recorder: Option<Recorder>,
    audit: HostAudit,
    /// The sum over the processes that have ended.
    past_counters: Counters,
    next_sequence: u32,
    rng: SmallRng,
    manifest: NodeManifest,
    secret: SecretKey,
}

impl Host {
    pub fn new(
        index: u32,
        battery_index: usize,
        manifest: NodeManifest,
        secret: SecretKey,
        rng: SmallRng,
    ) -> Self {
        let id = manifest.member.id;
        let mut host = Self {
            id,
            index,
            battery_index: (!id.is_gateway()).then_some(battery_index),
            charge_offset: ChargeOffset::from_secret(&secret),
            wall_clock_offset_s: 0.0,
            wake_at: NEVER,
            is_paused: false,
            socket_queue: Vec::new(),
            process: None,
            recorder: None,
            audit: HostAudit::default(),
            past_counters: Counters::default(),
            next_sequence: 0,
            rng,
            manifest,
            secret,
        };
        host.schedule_start(Instant(0), Duration::from_secs(1));
        host
    }

    pub fn get_wake_time(&self) -> Instant {
        if self.is_paused { NEVER } else { self.wake_at }
    }

    /// The process, if it can answer a request.
    pub fn get_running_process(&self) -> Option<&Process> {
        self.process.as_ref().filter(|_| !self.is_paused)
    }

    pub fn get_counters(&self) -> Counters {
        let current = self
            .process
            .as_ref()
            .map(|process| process.node.get_counters());
        crate::simulation::add_counters(self.past_counters, current.unwrap_or_default())
    }

    pub fn schedule_start(&mut self, now: Instant, max_delay: Duration) {
        self.wake_at = now + max_delay.mul_f64(self.rng.random());
    }

    pub fn kill(&mut self) {
        self.past_counters = self.get_counters();
        (self.process, self.wake_at, self.is_paused) = (None, NEVER, false);
        self.socket_queue.clear();
    }

    pub fn set_paused(&mut self, now: Instant, is_paused: bool) {
        (self.is_paused, self.wake_at) = (is_paused, now);
    }

    pub fn set_recorder(&mut self, recorder: Recorder) {
        if let Some(process) = &mut self.process {
            process.node.set_plaintext_tap(recorder.build_tap());
        }
        self.recorder = Some(recorder);
    }

    /// Does nothing unless the process is running, as if the operator's request had timed out.
    pub fn submit_setpoint(&mut self, now: Instant, setpoint: &Signed<Setpoint>) {
        if let Some(process) = self.process.as_mut().filter(|_| !self.is_paused) {
            // The node counts a refusal.
            let _ = process
                .node
                .submit_setpoint(process.clock.read(now), setpoint.clone());
            self.wake_at = now;
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, environment: &mut Environment) {
        if self.process.is_none() {
            self.start_process(now, environment.world);
        }
        for (source_index, datagram) in std::mem::take(&mut self.socket_queue) {
            self.receive_datagram(now, source_index, &datagram, environment.world);
        }
        self.run_pass(now, environment);
    }

    pub fn handle_datagram(
        &mut self,
        envelope: Envelope,
        datagram: &[u8],
        environment: &mut Environment,
    ) {
        if self.process.is_none() {
            return;
        }
        if !self.is_paused {
            self.receive_datagram(
                envelope.arrival,
                envelope.source_index,
                datagram,
                environment.world,
            );
            self.run_pass(envelope.arrival, environment);
        } else if self.socket_queue.len() < SOCKET_QUEUE_LENGTH {
            self.socket_queue
                .push((envelope.source_index, datagram.to_vec()));
        }
    }

    fn start_process(&mut self, now: Instant, world: &World) {
        let clock = MonotonicClock::new(now, &mut self.rng);
        let mut node = Node::new(
            clock.read(now),
            self.manifest.clone(),
            &self.secret,
            self.rng.random(),
        )
        .expect("the manifest was generated from this secret");
        node.set_masking(world.masking);
        node.set_epoch_tap(self.audit.start_process());
        if let Some(recorder) = &self.recorder {
            node.set_plaintext_tap(recorder.build_tap());
        }
        self.process = Some(Process {
            node,
            clock,
            membership: MembershipService::new(self.id),
            observer: Default::default(),
            polled_at: Instant(0),
        });
    }

    fn receive_datagram(
        &mut self,
        now: Instant,
        source_index: u32,
        datagram: &[u8],
        world: &World,
    ) {
        let Some(process) = &mut self.process else {
            return;
        };
        if let Some(recorder) = &self.recorder {
            let peer = world.manifest.members[source_index as usize].id;
            recorder.set_time(world.time_base, now);
            recorder.record(peer, Direction::Received, CaptureKind::Ciphertext, datagram);
        }
        // The node counts a dropped datagram.
        let _ = (process.node).handle_datagram(
            process.clock.read(now),
            encode_address(source_index),
            datagram,
        );
    }

    /// One pass of the event loop, in the order of `nexbridge_node::Runtime`.
    fn run_pass(&mut self, now: Instant, environment: &mut Environment) {
        let Some(process) = &mut self.process else {
            return;
        };
        let world = environment.world;
        let local_now = process.clock.read(now);
        let time_s = world.time_base.to_seconds(now);
        if let Some(recorder) = &self.recorder {
            recorder.set_time(world.time_base, now);
        }
        if local_now >= process.node.poll_timeout() {
            process.node.handle_timeout(local_now);
        }
        let power = process.node.poll_power(local_now);
        if let (Some(index), Some(power)) = (self.battery_index, power) {
            environment.batteries.set_power(index, now, power);
            if let Some(status) = process.node.get_setpoint(local_now) {
                let wall_time = world.time_base.read_wall_clock(now, 0.0);
                self.audit
                    .check_setpoint(self.id, time_s, wall_time, &status, environment.audit);
            }
        }
        let poll_interval = if power.is_some() {
            MIN_POLL_INTERVAL
        } else {
            MAX_POLL_INTERVAL
        };
        if local_now >= process.polled_at + poll_interval {
            process.polled_at = local_now;
            match self.battery_index {
                Some(index) => {
                    let reading = environment
                        .batteries
                        .advance_model(index, now)
                        .get_reading(self.charge_offset);
                    process.node.handle_battery_reading(local_now, reading);
                }
                None => {
                    let wall_time = world
                        .time_base
                        .read_wall_clock(now, self.wall_clock_offset_s);
                    process.node.handle_wall_clock(local_now, wall_time);
                }
            }
        }
        let service_deadline = process.drive_services(local_now).unwrap_or(NEVER);
        while let Some(transmit) = process.node.poll_transmit(local_now, environment.buffer) {
            let datagram = &environment.buffer[..transmit.length];
            if let Some(recorder) = &self.recorder {
                recorder.record(
                    transmit.peer,
                    Direction::Sent,
                    CaptureKind::Ciphertext,
                    datagram,
                );
            }
            if world.is_link_cut(now, self.id, transmit.peer) {
                continue;
            }
            for delay in world
                .network
                .route_datagram(&mut self.rng, time_s, self.id, transmit.peer)
            {
                self.next_sequence = self.next_sequence.wrapping_add(1);
                let envelope = Envelope {
                    destination_index: decode_address(transmit.destination),
                    arrival: now + delay.max(world.lookahead),
                    source_index: self.index,
                    sequence: self.next_sequence,
                };
                environment.next_arrival = environment.next_arrival.min(envelope.arrival);
                world.post_datagram(envelope, datagram);
            }
        }
        let is_exact = world.manifest.parameters.finish == Finish::Gather;
        self.audit
            .collect_events(self.id, time_s, is_exact, environment.audit);
        let deadline = (process.node.poll_timeout())
            .min(service_deadline)
            .min(process.polled_at + MAX_POLL_INTERVAL);
        self.wake_at = process.clock.compute_wake_time(now, deadline);
    }
}
