//! One machine: it starts, pauses and kills a process, and drives that process's event loop.

pub mod requests;

use crate::audit::{Audit, HostAudit};
use crate::capture::{CaptureKind, Recorder};
use crate::clock::{HostClock, NEVER, TimeBase};
use crate::command_services::CommandServices;
use crate::disk::Disk;
use crate::liar::Liar;
use crate::mailbox::{Envelope, Mailbox};
use crate::owner::Owner;
use crate::peripherals::{SimulatedBattery, SimulatedMachine, SimulatedSocket};
use crate::process::{Process, Role};
use crate::traffic::Traffic;
use crate::world::{World, encode_address};
use nexbridge_api::{Acknowledgement, Status};
use nexbridge_battery::ChargeOffset;
use nexbridge_battery_simulator::{BatteryBank, Misbehavior};
use nexbridge_node::{Peripherals, Socket};
use nexbridge_protocol::bulk::BULK_DATAGRAM_TAG;
use nexbridge_protocol::{Direction, EventLog};
use nexbridge_scenario::NodeChange;
use nexbridge_scenario::traces::OpeningRow;
use nexbridge_settlement::gateway::PriceList;
use nexbridge_types::{
    Instant, Manifest, NodeId, NodeManifest, Power, SecretKey, Service, Setpoint, Signed,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::sync::Arc;
use std::time::Duration;

/// Small datagrams that fit Linux's default receive buffer.
const SOCKET_QUEUE_LENGTH: usize = 256;
/// The period of the work that a real process does on other threads, such as storing a gateway's state.
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_FIRST_START_DELAY: Duration = Duration::from_secs(1);
const MAX_RESTART_DELAY: Duration = Duration::from_millis(20);
/// The share of the kills that also reboot the machine.
const POWER_LOSS_PROBABILITY: f64 = 0.5;

/// The parts of its shard that a host reads and changes.
pub struct Environment<'a> {
    pub world: &'a World,
    pub outbox: &'a mut Mailbox,
    pub batteries: &'a mut BatteryBank,
    pub audit: &'a mut Audit,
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
    liar: Liar,
    pub owner: Owner,
    pub traffic: Traffic,
    pub disk: Disk,
    pub opening: Option<OpeningRow>,
    next_sequence: u32,
    rng: SmallRng,
    /// For the bulk datagrams, so that the log's traffic redraws no other loss or delay.
    bulk_rng: SmallRng,
    manifest: NodeManifest,
    /// The whole of it, if the processes run the command services.
    installed_manifest: Option<Arc<Manifest>>,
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
            liar: Liar::default(),
            owner: Owner::default(),
            traffic: Traffic::default(),
            disk: Disk::default(),
            opening: None,
            next_sequence: 0,
            bulk_rng: SmallRng::seed_from_u64(!rng.clone().random::<u64>()),
            rng,
            manifest,
            installed_manifest: None,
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

    pub fn get_counters(&self) -> Option<nexbridge_protocol::Counters> {
        Some(self.process.as_ref()?.event_loop.node.get_counters())
    }

    /// Returns `None` unless a site's process is running, and else its mean from ratio consensus if it uses one.
    pub fn inspect_ratio_mean(
        &mut self,
        now: Instant,
    ) -> Option<Option<nexbridge_dispatch::RatioMean>> {
        let process = self.process.as_mut().filter(|_| !self.is_paused)?;
        let controller = process.event_loop.node.get_controller_mut()?;
        Some(controller.get_ratio_mean(process.clock.read(now)))
    }

    pub fn holds_setpoint(&self, now: Instant, setpoint: &Signed<Setpoint>) -> bool {
        (self.process.as_ref().filter(|_| !self.is_paused))
            .and_then(|process| {
                process
                    .event_loop
                    .node
                    .get_setpoint(process.clock.read(now))
            })
            .is_some_and(|status| status.setpoint == *setpoint)
    }

    pub fn apply_change(
        &mut self,
        (now, time_base): (Instant, TimeBase),
        change: NodeChange,
        batteries: &mut BatteryBank,
    ) {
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
                (self.wake_at, self.is_paused) = (NEVER, false);
                let directory = &mut self.disk.directory;
                match self.process.take().map(|process| process.role) {
                    Some(Role::Site(ledger)) if self.rng.random() => {
                        ledger.commit_orphaned_request(
                            &mut directory.ledger,
                            time_base.to_seconds(now),
                        );
                    }
                    Some(Role::Gateway(_, settlement)) => {
                        directory.pool = settlement.pool.get_store().clone();
                        directory.pool.set_current(true);
                    }
                    _ => {}
                }
                self.socket_queue.clear();
                if self.rng.random_bool(POWER_LOSS_PROBABILITY) {
                    self.clock.reboot(now);
                    directory.pool.set_current(false);
                }
            }
            NodeChange::Restart(state) => {
                self.disk.prepare_restart(state);
                self.schedule_start(now, MAX_RESTART_DELAY);
            }
            NodeChange::Pause => self.is_paused = true,
            NodeChange::Resume => (self.is_paused, self.wake_at) = (false, now),
            NodeChange::SetClockOffset(offset_s) => self.clock.wall_offset_s = offset_s,
            NodeChange::RequestAdjustment(_) => {
                unreachable!("the simulation has the treasurer's key")
            }
            NodeChange::SetLie(action, value) => {
                self.liar.lies.remove(&action);
                self.liar.lies.extend(value.map(|value| (action, value)));
                self.install_lies();
            }
        }
    }

    fn install_lies(&mut self) {
        if let Some(process) = &mut self.process {
            let filter = self.liar.build_filter(self.id, &self.manifest.parameters);
            process.event_loop.node.set_frame_filter(filter);
        }
    }

    pub fn take_snapshot(&mut self) {
        let pool = match self.process.as_ref().map(|process| &process.role) {
            Some(Role::Gateway(_, settlement)) => Some(settlement.pool.get_store().clone()),
            _ => None,
        };
        self.disk.take_snapshot(pool);
    }

    pub fn submit_prices(&mut self, now: Instant, prices: &Signed<PriceList>) {
        if let Some(process) = self.process.as_mut().filter(|_| !self.is_paused)
            && let Role::Gateway(_, settlement) = &mut process.role
        {
            (settlement.pool)
                .submit_prices(process.clock.read(now), prices.clone())
                .expect("the scenario's prices are valid");
            self.wake_at = now;
        }
    }

    pub fn set_recorder(&mut self, recorder: Recorder) {
        if let Some(process) = &mut self.process {
            process
                .event_loop
                .node
                .set_plaintext_tap(recorder.build_tap());
        }
        self.recorder = Some(recorder);
    }

    pub fn record_grid_reading(&mut self, now: Instant, power: Power) {
        if let Some(process) = self.process.as_ref().filter(|_| !self.is_paused) {
            let readings = process.event_loop.node.get_grid_readings();
            readings.record_reading(process.clock.read(now), power);
        }
    }

    /// `None` unless the host is a running gateway that accepts the setpoint.
    pub fn submit_setpoint(
        &mut self,
        (now, time_base): (Instant, TimeBase),
        setpoint: &Signed<Setpoint>,
    ) -> Option<Acknowledgement> {
        if let Some(Process {
            event_loop,
            clock,
            role: Role::Gateway(gateway, _),
            ..
        }) = self.process.as_mut().filter(|_| !self.is_paused)
        {
            let local_now = clock.read(now);
            let wall_time = self.clock.read(now, time_base).wall_time;
            let reply = (gateway.view).submit_setpoint(
                local_now,
                &mut event_loop.node,
                wall_time,
                setpoint.clone(),
                false,
            );
            log::trace!(
                "{} answers sequence {}: {reply:?}",
                self.id,
                setpoint.value.sequence
            );
            self.wake_at = now;
            return reply.ok().map(|(_, acknowledgement)| acknowledgement);
        }
        None
    }

    /// `None` unless the host is a running gateway.
    pub fn fetch_zone_list(&self, now: Instant) -> Option<nexbridge_api::zone::ZoneList> {
        let process = self.process.as_ref()?;
        let Role::Gateway(gateway, _) = &process.role else {
            return None;
        };
        Some((gateway.view).build_zone_list(process.clock.read(now), usize::MAX))
    }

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
        let commands = self.installed_manifest.as_ref().map(|manifest| {
            let directory = &self.disk.directory;
            Box::new(CommandServices::start(
                &self.manifest,
                manifest,
                &self.secret,
                directory,
            ))
        });
        let mut machine = SimulatedMachine {
            now,
            time_base: world.time_base,
            clock: &self.clock,
            directory: &mut self.disk.directory,
        };
        let mut process = Process::start(
            &mut machine,
            (&self.manifest, &self.secret),
            commands,
            world,
            &mut self.rng,
        );
        process
            .event_loop
            .node
            .set_epoch_tap(self.audit.start_process());
        if let Some(recorder) = &self.recorder {
            process
                .event_loop
                .node
                .set_plaintext_tap(recorder.build_tap());
        }
        self.process = Some(process);
        self.install_lies();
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
        let (local_now, source) = (process.clock.read(now), encode_address(source_index));
        if let Role::Gateway(_, settlement) = &mut process.role
            && datagram.first() == Some(&BULK_DATAGRAM_TAG)
        {
            (settlement.peer_links).handle_datagram(local_now, Some(source), datagram);
            return process.event_loop.wake_services(local_now);
        }
        // The node counts a dropped datagram.
        let _ = (process.event_loop.node).handle_datagram(local_now, source, datagram);
    }

    fn run_pass(&mut self, now: Instant, environment: &mut Environment) {
        self.poll_background_work(now, environment.world);
        let Some(process) = &mut self.process else {
            return;
        };
        let world = environment.world;
        let local_now = process.clock.read(now);
        let time_s = world.time_base.to_seconds(now);
        if let Some(recorder) = &self.recorder {
            recorder.set_time(world.time_base, now);
        }
        if let Role::Site(ledger) = &mut process.role {
            ledger.advance_disk(local_now, &mut self.disk.directory.ledger, time_s);
            self.owner
                .submit_approval(&self.disk.directory.ledger, ledger);
        }
        let mut battery = self.battery_index.map(|index| SimulatedBattery {
            now,
            bank: environment.batteries,
            index,
            charge_offset: self.charge_offset,
            driver: &mut process.driver,
            was_written: false,
            polled_energy_wh: None,
        });
        let mut socket = SimulatedSocket {
            now,
            id: self.id,
            index: self.index,
            world,
            outbox: environment.outbox,
            recorder: self.recorder.as_ref(),
            traffic: &mut self.traffic,
            next_sequence: &mut self.next_sequence,
            rng: &mut self.rng,
        };
        let peripherals = Peripherals {
            socket: &mut socket,
            battery: battery.as_mut(),
            machine: &mut SimulatedMachine {
                now,
                time_base: world.time_base,
                clock: &self.clock,
                directory: &mut self.disk.directory,
            },
        };
        let log = &mut EventLog {
            id: self.id,
            origin: (local_now, time_s),
        };
        let audit = &mut self.liar.filter_audit(&mut process.audit);
        let services: &mut [&mut dyn Service] = match &mut process.role {
            Role::Site(settlement) => &mut [
                &mut process.membership,
                audit,
                &mut **settlement,
                &mut process.zones,
                log,
            ],
            Role::Gateway(gateway, settlement) => &mut [
                &mut process.membership,
                audit,
                &mut **gateway,
                &mut **settlement,
                &mut process.zones,
                log,
            ],
        };
        let service_count = services.len() - usize::from(!EventLog::is_enabled());
        let services = &mut services[..service_count];
        let mut deadline = match &mut process.commands {
            None => (process.event_loop).run_pass(local_now, peripherals, services),
            Some(commands) => {
                let mut all: Vec<&mut dyn Service> = vec![
                    &mut commands.stop,
                    &mut commands.baseline,
                    &mut commands.manifest,
                ];
                all.extend(
                    services
                        .iter_mut()
                        .map(|service| &mut **service as &mut dyn Service),
                );
                (process.event_loop).run_pass(local_now, peripherals, &mut all)
            }
        };
        if let Role::Gateway(_, settlement) = &mut process.role {
            socket.rng = &mut self.bulk_rng;
            while let Some((transmit, datagram)) = settlement.poll_datagram() {
                socket.send_datagram(local_now, transmit, &datagram);
            }
        }
        if let Some(energy_wh) = battery
            .as_ref()
            .and_then(|battery| battery.polled_energy_wh)
            && time_s <= 0.0
            && !self.disk.directory.ledger.has_entries()
        {
            let row = self.opening.get_or_insert(OpeningRow {
                site_id: self.id,
                min_energy_wh: energy_wh,
                max_energy_wh: energy_wh,
            });
            row.min_energy_wh = row.min_energy_wh.min(energy_wh);
            row.max_energy_wh = row.max_energy_wh.max(energy_wh);
        }
        if battery.is_some_and(|battery| battery.was_written)
            && let Some(status) = process.event_loop.node.get_setpoint(local_now)
        {
            self.audit
                .check_setpoint(self.id, now, &status, world, environment.audit);
        }
        process.update_watchdog_timeout(local_now);
        (self.audit).collect_events(self.id, time_s, environment.audit);
        if !self.liar.lies.is_empty() {
            (environment.audit).exempt_epochs(self.liar.take_falsified_epochs());
        }
        if self.id.is_gateway() {
            deadline = deadline.min(process.next_background_poll_at);
        }
        self.wake_at = process.clock.compute_wake_time(now, deadline);
        // A response takes no time, so a poll does not shift the millisecond grid of later timers.
        if process.driver.has_response() {
            self.wake_at = now;
        }
        self.finish_command_pass(now, world.time_base);
    }

    fn poll_background_work(&mut self, now: Instant, world: &World) {
        let Some(process) = &mut self.process else {
            return;
        };
        let local_now = process.clock.read(now);
        if local_now < process.next_background_poll_at {
            return;
        }
        process.next_background_poll_at = local_now + BACKGROUND_POLL_INTERVAL;
        if let Role::Site(ledger) = &process.role {
            let saved_interval = ledger.settlement.get_saved_interval();
            (process.membership.get_state_handle())
                .set_saved_interval(saved_interval.map(u64::from));
        }
        if let Role::Gateway(gateway, _) = &mut process.role {
            let wall_time = self.clock.read(now, world.time_base).wall_time;
            gateway
                .view
                .synchronize_node(local_now, &process.event_loop.node, wall_time);
            (gateway.view.get_audit_handle()).set_grid_power(world.grid_power);
        }
    }
}
