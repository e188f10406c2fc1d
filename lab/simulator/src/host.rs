//! One machine: it starts, pauses and kills a process, and runs that process's event loop.

use crate::audit::{Audit, HostAudit};
use crate::capture::{CaptureKind, Recorder};
use crate::clock::{HostClock, NEVER, TimeBase};
use crate::disk::Disk;
use crate::mailbox::{Envelope, Mailbox};
use crate::process::{Process, Role};
use crate::traffic::Traffic;
use crate::world::{World, decode_address, encode_address};
use nexbridge_battery::ChargeOffset;
use nexbridge_battery_simulator::{BatteryBank, Misbehavior};
use nexbridge_gateway::api::{Acknowledgement, Status};
use nexbridge_protocol::{Direction, EventLog, MAX_DATAGRAM_LENGTH};
use nexbridge_scenario::NodeChange;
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

/// A gateway reads its wall clock and stores its state with this period.
const GATEWAY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_FIRST_START_DELAY: Duration = Duration::from_secs(1);
const MAX_RESTART_DELAY: Duration = Duration::from_millis(20);
/// The share of the kills that also reboot the machine and discard the writes that were not synchronized.
const POWER_LOSS_PROBABILITY: f64 = 0.5;

/// The parts of its shard that a host reads and changes.
pub struct Environment<'a> {
    pub world: &'a World,
    pub outbox: &'a mut Mailbox,
    pub batteries: &'a mut BatteryBank,
    pub audit: &'a mut Audit,
    pub buffer: &'a mut [u8; MAX_DATAGRAM_LENGTH],
}

pub struct Host {
    pub id: NodeId,
    index: u32,
    /// The index in the shard's bank. `None` at a gateway.
    pub battery_index: Option<usize>,
    pub charge_offset: ChargeOffset,
    pub clock: HostClock,
    /// When the process starts or its timer expires, unless it is paused.
    wake_at: Instant,
    is_paused: bool,
    socket_queue: Vec<(u32, Vec<u8>)>,
    process: Option<Process>,
    pub recorder: Option<Recorder>,
    audit: HostAudit,
    pub traffic: Traffic,
    pub disk: Disk,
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
            clock: HostClock::default(),
            wake_at: NEVER,
            is_paused: false,
            socket_queue: Vec::new(),
            process: None,
            recorder: None,
            audit: HostAudit::default(),
            traffic: Traffic::default(),
            disk: Disk::default(),
            next_sequence: 0,
            rng,
            manifest,
            secret,
        };
        host.schedule_start(Instant(0), MAX_FIRST_START_DELAY);
        host
    }

    pub fn get_wake_time(&self) -> Instant {
        if self.is_paused { NEVER } else { self.wake_at }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some() && !self.is_paused
    }

    pub fn holds_setpoint(&self, now: Instant, setpoint: &Signed<Setpoint>) -> bool {
        (self.process.as_ref().filter(|_| !self.is_paused))
            .and_then(|process| process.node.get_setpoint(process.clock.read(now)))
            .is_some_and(|status| status.setpoint == *setpoint)
    }

    pub fn apply_change(&mut self, now: Instant, change: NodeChange, batteries: &mut BatteryBank) {
        let mut set_misbehavior = |action, value, is_active| {
            if let (Some(index), Some(misbehavior)) =
                (self.battery_index, Misbehavior::from_fault(action, value))
            {
                batteries.set_misbehavior(index, now, misbehavior, is_active);
            }
        };
        match change {
            NodeChange::StartBatteryFault(action, value) => set_misbehavior(action, value, true),
            NodeChange::EndBatteryFault(action) => set_misbehavior(action, None, false),
            NodeChange::Kill => {
                (self.process, self.wake_at, self.is_paused) = (None, NEVER, false);
                self.socket_queue.clear();
                if self.rng.random_bool(POWER_LOSS_PROBABILITY) {
                    self.disk.directory.ledger.cut_power();
                    self.clock.reboot(now);
                }
            }
            NodeChange::Restart(state) => {
                self.disk.prepare_restart(state);
                self.schedule_start(now, MAX_RESTART_DELAY);
            }
            NodeChange::Pause => self.is_paused = true,
            NodeChange::Resume => (self.is_paused, self.wake_at) = (false, now),
            NodeChange::SetClockOffset(offset_s) => self.clock.wall_offset_s = offset_s,
        }
    }

    pub fn set_recorder(&mut self, recorder: Recorder) {
        if let Some(process) = &mut self.process {
            process.node.set_plaintext_tap(recorder.build_tap());
        }
        self.recorder = Some(recorder);
    }

    /// `None` unless the host is a running gateway that accepts the setpoint.
    pub fn submit_setpoint(
        &mut self,
        (now, time_base): (Instant, TimeBase),
        setpoint: &Signed<Setpoint>,
    ) -> Option<Acknowledgement> {
        if let Some(Process {
            node,
            clock,
            role: Role::Gateway(gateway, _),
            ..
        }) = self.process.as_mut().filter(|_| !self.is_paused)
        {
            let local_now = clock.read(now);
            let times = (local_now, self.clock.read(now, time_base).wall_time);
            let reply = (gateway.view).submit_setpoint(local_now, node, times, setpoint.clone());
            log::trace!(
                "{} answers sequence {}: {reply:?}",
                self.id,
                setpoint.value.sequence
            );
            self.wake_at = now;
            return reply.ok();
        }
        None
    }

    /// `None` unless the host is a running gateway.
    pub fn fetch_status(&self, now: Instant) -> Option<Status> {
        match self.process.as_ref().filter(|_| !self.is_paused)? {
            Process {
                clock,
                role: Role::Gateway(gateway, _),
                ..
            } => Some(gateway.view.build_status(clock.read(now))),
            _ => None,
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

    fn schedule_start(&mut self, now: Instant, max_delay: Duration) {
        self.wake_at = now + max_delay.mul_f64(self.rng.random());
    }

    fn start_process(&mut self, now: Instant, world: &World) {
        let wall_time = self.clock.read(now, world.time_base).wall_time;
        let mut process = Process::start(
            (now, wall_time),
            (&self.manifest, &self.secret),
            &self.disk.directory,
            world,
            &mut self.rng,
        );
        process.node.set_epoch_tap(self.audit.start_process());
        if let Some(recorder) = &self.recorder {
            process.node.set_plaintext_tap(recorder.build_tap());
        }
        self.process = Some(process);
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
                self.audit
                    .check_setpoint(self.id, now, &status, world, environment.audit);
            }
        }
        let (min_poll_interval, max_poll_interval) = match process.role {
            Role::Site(_) if power.is_some() => (MIN_POLL_INTERVAL, MAX_POLL_INTERVAL),
            Role::Site(_) => (MAX_POLL_INTERVAL, MAX_POLL_INTERVAL),
            Role::Gateway(..) => (GATEWAY_POLL_INTERVAL, GATEWAY_POLL_INTERVAL),
        };
        let get_poll_time = |process: &Process, interval| {
            let requested_time = process.node.get_battery_poll_time().unwrap_or(NEVER);
            requested_time.min(process.polled_at + interval)
        };
        if local_now >= get_poll_time(process, min_poll_interval) {
            process.polled_at = local_now;
            let clocks = self.clock.read(now, world.time_base);
            if let Some(saved) = process.node.handle_clock_reading(local_now, clocks) {
                self.disk.directory.clock = Some(saved);
            }
            if let Some(index) = self.battery_index {
                let reading = environment
                    .batteries
                    .advance_model(index, now)
                    .get_reading(self.charge_offset);
                process.node.handle_battery_reading(local_now, reading);
                self.disk.directory.limits = process.node.get_learned_limits();
                // The reading is the response to a request, and starts a pass of its own.
                if let Some(power) = process.node.poll_power(local_now) {
                    environment.batteries.set_power(index, now, power);
                }
            } else if let Role::Gateway(gateway, settlement) = &mut process.role {
                gateway.view.synchronize_node(
                    local_now,
                    &process.node,
                    local_now,
                    (clocks.wall_time, local_now),
                );
                self.disk.directory.watermark = gateway.view.get_watermark();
                self.disk.directory.held_checkpoints = settlement.get_snapshot().get_bytes();
            }
        }
        if process.node.has_service_events() {
            let saved_interval = self.disk.directory.ledger.get_saved_interval();
            process
                .membership
                .get_state_handle()
                .set_saved_interval(saved_interval.map(u64::from));
        }
        let service_deadline = process.drive_services(
            local_now,
            &mut EventLog {
                id: self.id,
                origin: (local_now, time_s),
            },
        );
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
            self.traffic.add_datagram(transmit.length);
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
                environment.outbox.push(envelope, datagram);
            }
        }
        let is_exact = world.manifest.parameters.finish == Finish::Gather;
        self.audit
            .collect_events(self.id, time_s, is_exact, environment.audit);
        let failure_count = process.node.get_counters().check_lane_failures;
        if self.audit.has_new_check_lane_failure(failure_count) && is_exact {
            environment.audit.record_violation(format!(
                "check_lane: node {} gathers a total that lacks mass at {time_s} s",
                self.id
            ));
        }
        let deadline = (process.node.poll_timeout())
            .min(service_deadline)
            .min(get_poll_time(process, max_poll_interval));
        self.wake_at = process.clock.compute_wake_time(now, deadline);
    }
}
