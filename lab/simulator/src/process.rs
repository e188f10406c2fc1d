//! The volatile state of one site or gateway process, which a kill discards.

use crate::clock::MonotonicClock;
use crate::command_services::CommandServices;
use crate::gateway::Gateway;
use crate::ledger::LedgerService;
use crate::peripherals::{DriverState, SimulatedMachine};
use crate::world::World;
use nexbridge_audit::{AuditService, Executor};
use nexbridge_battery::DeviceStatus;
use nexbridge_fleet::update::ManifestStore;
use nexbridge_gateway::view::FleetView;
use nexbridge_membership::MembershipService;
use nexbridge_node::{EventLoop, Machine};
use nexbridge_protocol::Node;
use nexbridge_settlement::ClearingTimes;
use nexbridge_settlement::gateway::{LinkedPool, PeerLinks, Pool};
use nexbridge_site::compute_watchdog_timeout;
use nexbridge_types::{Instant, NodeManifest, SecretKey};
use nexbridge_zones::ZoneService;
use rand::{Rng, SeedableRng};
use rand_chacha::{ChaCha8Rng, ChaCha20Rng};
use std::time::Duration;

/// Each process draws the duration of its ledger commits from this range.
const COMMIT_LATENCY_MS: std::ops::RangeInclusive<u64> = 2..=140;

pub enum Role {
    Site(Box<LedgerService>),
    Gateway(Box<Gateway>, Box<LinkedPool>),
}

pub struct Process {
    pub event_loop: EventLoop,
    pub driver: DriverState,
    pub clock: MonotonicClock,
    pub role: Role,
    pub membership: MembershipService,
    pub audit: AuditService,
    pub zones: ZoneService,
    /// Only in the command campaign, and in a scenario with limits or a baseline.
    pub commands: Option<Box<CommandServices>>,
    /// The local time at which the process next does the work of its other threads.
    pub next_background_poll_at: Instant,
    watchdog_timeout: Option<Duration>,
}

impl Process {
    pub fn start(
        machine: &mut SimulatedMachine,
        (manifest, secret): (&NodeManifest, &SecretKey),
        commands: Option<Box<CommandServices>>,
        world: &World,
        rng: &mut impl Rng,
    ) -> Self {
        let store = commands.as_ref().map(|services| &services.manifests);
        let updated_manifest = store.map(ManifestStore::get_node_manifest);
        let manifest = updated_manifest.as_ref().unwrap_or(manifest);
        let fleet =
            (store.and_then(ManifestStore::get_manifest)).unwrap_or_else(|| world.manifest.clone());
        let now = machine.now;
        let wall_time = machine.read_clocks().wall_time;
        let directory = &*machine.directory;
        let clock = MonotonicClock::new(now, rng);
        let local_now = clock.read(now);
        let mut node = Node::new(
            local_now,
            manifest.clone(),
            secret,
            ChaCha8Rng::from_rng(rng),
        )
        .expect("the manifest was generated from this secret");
        if let Some(saved) = directory.clock {
            node.restore_clock(saved);
        }
        node.restore_command_state(directory.command_state);
        if let Some(controller) = node.get_controller_mut()
            && let Some(profile) = world.find_profile(manifest.member.id)
        {
            controller.get_device_mut().set_profile(profile);
        }
        node.restore_limits(directory.limits);
        let (role, membership) = match manifest.member.id.get_gateway_index() {
            Some(index) => {
                let view = FleetView::new(local_now, wall_time, manifest, Vec::new());
                let (gateway, handler) = Gateway::new(view, fleet.clone());
                let seed = rng.random();
                let pool = Pool::new(
                    local_now,
                    fleet.clone(),
                    manifest.member.id,
                    secret,
                    seed,
                    directory.pool.clone(),
                )
                .expect("a store in memory cannot fail");
                let peer_links =
                    PeerLinks::new(local_now, manifest, secret, ChaCha20Rng::from_seed(seed));
                let settlement = LinkedPool::new(pool, peer_links);
                (
                    Role::Gateway(Box::new(gateway), Box::new(settlement)),
                    MembershipService::with_collector(
                        index,
                        manifest.parameters.clone(),
                        ClearingTimes::new(&manifest.parameters).census_delay,
                        handler,
                    )
                    .with_links(local_now, manifest),
                )
            }
            None => {
                let commit_latency = Duration::from_millis(rng.random_range(COMMIT_LATENCY_MS));
                let settlement = LedgerService::start(
                    local_now,
                    wall_time,
                    (manifest, secret),
                    &directory.ledger,
                    rng.random(),
                    commit_latency,
                );
                (
                    Role::Site(Box::new(settlement)),
                    MembershipService::new(manifest.member.id).with_links(local_now, manifest),
                )
            }
        };
        let (identity, history) = ((manifest, secret), node.get_sum_history());
        let executor: Executor = Box::new(|job| job());
        let zones = match &role {
            Role::Site(_) => ZoneService::for_site(manifest),
            Role::Gateway(gateway, _) => {
                let (store, installed) = (store.cloned(), fleet.clone());
                let get_manifest = move || {
                    (store.as_ref().and_then(ManifestStore::get_manifest))
                        .unwrap_or_else(|| installed.clone())
                };
                ZoneService::for_gateway(
                    identity,
                    Box::new(get_manifest),
                    gateway.view.get_planner_handle(),
                )
            }
        };
        let audit = match &role {
            Role::Site(_) => AuditService::for_site(identity, history, executor),
            Role::Gateway(gateway, _) => {
                let handle = gateway.view.get_audit_handle();
                let get_manifest = Box::new(move || fleet.clone());
                AuditService::for_gateway(
                    local_now,
                    identity,
                    history,
                    executor,
                    get_manifest,
                    handle,
                )
            }
        };
        Self {
            audit,
            zones,
            commands,
            event_loop: EventLoop::start(local_now, node, machine),
            driver: DriverState::default(),
            clock,
            role,
            membership,
            next_background_poll_at: local_now,
            watchdog_timeout: None,
        }
    }

    /// Must follow each pass. Like a real site, it reports the watchdog after each poll of the battery.
    pub fn update_watchdog_timeout(&mut self, local_now: Instant) {
        let controller = self.event_loop.node.get_controller_mut();
        let Some((is_operating, controller)) = self.driver.is_operating.take().zip(controller)
        else {
            return;
        };
        let device = controller.get_device();
        let status = DeviceStatus {
            problem: (!is_operating).then(|| "the battery does not operate".to_owned()),
            watchdog: device.get_revert_window().map(|window| window.latest),
            ..DeviceStatus::default()
        };
        self.watchdog_timeout = compute_watchdog_timeout(
            self.watchdog_timeout,
            device.get_condition(local_now),
            &status,
            device.get_stop_time(),
        );
        (self.membership.get_state_handle()).set_watchdog_timeout(self.watchdog_timeout);
    }
}
