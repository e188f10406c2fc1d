//! The volatile state of one site or gateway process, which a kill discards.

use crate::clock::{MonotonicClock, NEVER};
use crate::disk::DataDirectory;
use crate::gateway::Gateway;
use crate::verification::verify_setpoint_memoized;
use crate::world::World;
use nexbridge_gateway::view::FleetView;
use nexbridge_membership::MembershipService;
use nexbridge_protocol::{EventLog, Masking, Node};
use nexbridge_settlement_v1::{CheckpointSnapshot, GatewaySettlement, Masks, MemoryService};
use nexbridge_types::{FleetTime, Instant, NodeManifest, SecretKey, Service};
use rand::Rng;
use std::time::Duration;

/// Each process draws the duration of its ledger commits from this range.
const COMMIT_LATENCY_MS: std::ops::RangeInclusive<u64> = 2..=140;

pub enum Role {
    Site(Box<MemoryService>),
    Gateway(Box<Gateway>, Box<GatewaySettlement>),
}

pub struct Process {
    pub node: Node,
    pub clock: MonotonicClock,
    pub role: Role,
    pub membership: MembershipService,
    /// The local time of the newest poll of the clocks and the battery.
    pub polled_at: Instant,
    /// The earliest timeout of the services when they last ran.
    service_deadline: Instant,
}

impl Process {
    pub fn start(
        (now, wall_time): (Instant, FleetTime),
        (manifest, secret): (&NodeManifest, &SecretKey),
        directory: &DataDirectory,
        world: &World,
        rng: &mut impl Rng,
    ) -> Self {
        let clock = MonotonicClock::new(now, rng);
        let local_now = clock.read(now);
        let mut node = Node::new(local_now, manifest.clone(), secret, rng.random())
            .expect("the manifest was generated from this secret");
        node.set_masking(world.masking);
        node.set_setpoint_verifier(verify_setpoint_memoized);
        if let Some(saved) = directory.clock {
            node.restore_clock(saved);
        }
        node.restore_limits(directory.limits);
        let (role, membership) = match manifest.member.id.get_gateway_index() {
            Some(index) => {
                let view = FleetView::new(
                    local_now,
                    wall_time,
                    manifest,
                    directory.watermark,
                    Vec::new(),
                );
                let (gateway, handler) = Gateway::new(view, world.manifest.clone());
                let snapshot = CheckpointSnapshot::new(directory.held_checkpoints.clone());
                (
                    Role::Gateway(
                        Box::new(gateway),
                        Box::new(GatewaySettlement::new(rng.random(), snapshot)),
                    ),
                    MembershipService::with_collector(index, manifest.parameters.clone(), handler),
                )
            }
            None => {
                let commit_latency = Duration::from_millis(rng.random_range(COMMIT_LATENCY_MS));
                let mut settlement = MemoryService::new(
                    secret,
                    manifest,
                    directory.ledger.clone(),
                    rng.random(),
                    commit_latency,
                );
                settlement.set_masks(Masks {
                    has_node_masks: world.masking != Masking::Unmasked,
                    has_link_masks: world.masking == Masking::Full,
                });
                (
                    Role::Site(Box::new(settlement)),
                    MembershipService::new(manifest.member.id),
                )
            }
        };
        Self {
            node,
            clock,
            role,
            membership,
            polled_at: Instant(0),
            service_deadline: Instant(0),
        }
    }

    /// Returns the local time at which a service must next run.
    pub fn drive_services(&mut self, now: Instant, log: &mut EventLog) -> Instant {
        if !self.node.has_service_events() && now < self.service_deadline {
            return self.service_deadline;
        }
        let services: &mut [&mut dyn Service] = match &mut self.role {
            Role::Site(settlement) => &mut [&mut self.membership, &mut **settlement, log],
            Role::Gateway(gateway, settlement) => {
                &mut [&mut self.membership, &mut **gateway, &mut **settlement, log]
            }
        };
        let service_count = services.len() - usize::from(!EventLog::is_enabled());
        let services = &mut services[..service_count];
        self.node.drive_services(now, services);
        self.service_deadline = services
            .iter()
            .filter_map(|service| service.poll_timeout())
            .min()
            .unwrap_or(NEVER);
        self.service_deadline
    }
}
