//! A fleet in memory with every service of a real node, in which site 0 is dishonest.

mod proxy;

use nexbridge_fleet::update::{ManifestService, ManifestStore};
use nexbridge_fleet::{FleetSettings, FleetSpecification};
use nexbridge_membership::MembershipService;
use nexbridge_protocol::{ClockReading, MAX_DATAGRAM_LENGTH, Node};
use nexbridge_settlement::ClearingTimes;
use nexbridge_settlement::gateway::{MemoryStore, Pool};
use nexbridge_simulator::{Ledger, LedgerService};
use nexbridge_types::manifest::Finish;
use nexbridge_types::*;
use proxy::Proxy;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

pub const SITE_COUNT: usize = 4;
const STEP: Duration = Duration::from_millis(20);
const START: Instant = Instant(100_000_000);
const WALL_ORIGIN_MS: u64 = 1_800_000_000_000;
pub const NAMEPLATE: Nameplate = Nameplate {
    capacity: Energy(2_000_000),
    max_charge: Power(1_000_000),
    max_discharge: Power(1_000_000),
};

/// Controls site 0, whose node itself is honest. Hosts are named by their indexes.
pub trait Adversary {
    fn rewrite_sent(&mut self, now: Instant, recipient: usize, plaintext: &mut Vec<u8>);

    fn rewrite_received(&mut self, _sender: usize, _plaintext: &mut Vec<u8>) {}

    /// May return a changed copy of any host's encrypted `datagram`, which is delivered first.
    fn forge_datagram(&mut self, _datagram: &[u8]) -> Option<Vec<u8>> {
        None
    }
}

pub struct Host {
    pub is_running: bool,
    initial_percent: f64,
    pub node: Node,
    services: Vec<Box<dyn Service>>,
    /// `None` at the gateway.
    ledger_service: Option<LedgerService>,
    pub disk: Ledger,
    power: Power,
    /// Discharged, then charged.
    energies_wh: [f64; 2],
}

impl Host {
    /// Returns the offset level.
    pub fn get_level_percent(&self) -> f64 {
        let [discharged_wh, charged_wh] = self.energies_wh;
        self.initial_percent + 100.0 * (charged_wh - discharged_wh) / NAMEPLATE.capacity.0 as f64
    }
}

pub struct Testbed<A> {
    now: Instant,
    manifest: Arc<Manifest>,
    manifests: Vec<NodeManifest>,
    secrets: Vec<SecretKey>,
    operator: SecretKey,
    /// The sites, then the gateway.
    pub hosts: Vec<Host>,
    /// Per host, its link to site 0.
    proxies: Vec<Proxy>,
    pub adversary: A,
    rng: ChaCha8Rng,
    /// Sender, recipient and bytes.
    in_flight: Vec<(usize, usize, Vec<u8>)>,
    data_directory: TempDir,
}

/// No socket is opened: an address only names a host.
fn build_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1000 + index as u16))
}

impl<A: Adversary> Testbed<A> {
    pub fn new(
        seed: u64,
        finish: Finish,
        build_adversary: impl FnOnce(&FleetParameters) -> A,
    ) -> Self {
        let ids = || (0..SITE_COUNT as u32).map(NodeId);
        let specification = FleetSpecification {
            sites: ids().map(|id| (id, NAMEPLATE)).collect(),
            links: (ids().flat_map(|a| ids().map(move |b| (a, b))))
                .filter(|(a, b)| a < b)
                .collect(),
            gateway_count: 1,
            settings: FleetSettings {
                settlement_interval_s: 5,
                finish,
                ..FleetSettings::new(FleetTime(WALL_ORIGIN_MS + 5_000))
            },
            zoning: Default::default(),
            key_seed: Some(seed),
        };
        let mut indexes = 0..;
        let generated =
            (specification.generate_fleet(|_| indexes.next().map(build_address))).unwrap();
        let (fleet_id, secrets) = (generated.manifest.parameters.fleet_id, generated.secrets);
        let build_proxy =
            |secret: &SecretKey| Proxy::new(fleet_id, [secrets[0].clone(), secret.clone()]);
        let mut fleet = Self {
            now: START,
            adversary: build_adversary(&generated.manifest.parameters),
            manifests: generated.manifest.build_node_manifests(),
            manifest: Arc::new(generated.manifest),
            proxies: secrets.iter().map(build_proxy).collect(),
            secrets,
            operator: generated.operator,
            hosts: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            in_flight: Vec::new(),
            data_directory: tempfile::tempdir().unwrap(),
        };
        fleet.hosts = (0..=SITE_COUNT)
            .map(|index| fleet.start_host(index, Ledger::default()))
            .collect();
        fleet
    }

    pub fn start_host(&mut self, index: usize, disk: Ledger) -> Host {
        let (manifest, secret) = (&self.manifests[index], &self.secrets[index]);
        let wall_time = self.read_wall_clock();
        let rng = &mut self.rng;
        let directory = self.data_directory.path().join(index.to_string());
        let store = ManifestStore::open_site(manifest.clone(), &directory);
        let mut services: Vec<Box<dyn Service>> =
            vec![Box::new(ManifestService::new(store, || {}))];
        let mut ledger_service = None;
        if index < SITE_COUNT {
            ledger_service = Some(LedgerService::start(
                self.now,
                wall_time,
                (manifest, secret),
                &disk,
                rng.random(),
                STEP,
            ));
            services.push(Box::new(
                MembershipService::new(manifest.member.id).with_links(self.now, manifest),
            ));
        } else {
            let parameters = manifest.parameters.clone();
            let delay = ClearingTimes::new(&parameters).census_delay;
            let membership =
                MembershipService::with_collector(0, parameters, delay, Box::new(drop));
            services.push(Box::new(membership.with_links(self.now, manifest)));
            let (id, store) = (manifest.member.id, MemoryStore::default());
            let pool = Pool::new(
                self.now,
                self.manifest.clone(),
                id,
                secret,
                rng.random(),
                store,
            );
            services.push(Box::new(pool.unwrap()));
        }
        Host {
            is_running: true,
            initial_percent: 45.0 + 3.0 * index as f64,
            node: Node::new(
                self.now,
                manifest.clone(),
                secret,
                ChaCha8Rng::from_rng(rng),
            )
            .unwrap(),
            services,
            ledger_service,
            disk,
            power: Power::ZERO,
            energies_wh: [0.0; 2],
        }
    }

    fn read_wall_clock(&self) -> FleetTime {
        FleetTime(WALL_ORIGIN_MS + (self.now - START).as_millis() as u64)
    }

    pub fn submit_setpoint(&mut self, power: Power) {
        let parameters = &self.manifests[0].parameters;
        let setpoint = Setpoint {
            fleet_id: parameters.fleet_id,
            sequence: self.now.0,
            power,
            issued_at_ms: self.read_wall_clock().0,
            lifetime_ms: 30_000,
            gateways: parameters.gateways,
            operator_key: parameters.operator_keys[0],
            is_remote: false,
            is_offset: false,
        };
        let setpoint = Signed::new(setpoint, &self.operator);
        (self.hosts[SITE_COUNT]
            .node
            .submit_setpoint(self.now, setpoint))
        .unwrap();
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            for (sender, recipient, datagram) in std::mem::take(&mut self.in_flight) {
                self.deliver_datagram(sender, recipient, datagram);
            }
            (0..self.hosts.len()).for_each(|index| self.run_host(index));
        }
    }

    fn deliver_datagram(&mut self, sender: usize, recipient: usize, mut datagram: Vec<u8>) {
        let (now, adversary) = (self.now, &mut self.adversary);
        if !self.hosts[recipient].is_running {
            return;
        }
        if sender.min(recipient) == 0 {
            let proxy = &mut self.proxies[sender.max(recipient)];
            let forwarded = proxy.forward_datagram(sender.min(1), &datagram, |plaintext| {
                if sender == 0 {
                    adversary.rewrite_sent(now, recipient, plaintext);
                } else {
                    adversary.rewrite_received(sender, plaintext);
                }
            });
            let Some(forwarded) = forwarded else { return };
            datagram = forwarded;
        }
        let (node, source) = (&mut self.hosts[recipient].node, build_address(sender));
        if let Some(forged) = adversary.forge_datagram(&datagram) {
            let outcome = node.handle_datagram(self.now, source, &forged);
            assert!(
                outcome.is_err() || forged == datagram,
                "a changed datagram is accepted"
            );
        }
        // The node counts a dropped datagram.
        let _ = node.handle_datagram(self.now, source, &datagram);
    }

    fn run_host(&mut self, index: usize) {
        let (now, wall_time) = (self.now, self.read_wall_clock());
        let host = &mut self.hosts[index];
        if !host.is_running {
            return;
        }
        host.energies_wh[usize::from(host.power.0 < 0)] +=
            host.power.0.abs() as f64 * STEP.as_secs_f64() / 3600.0;
        let clocks = ClockReading {
            wall_time,
            boot_id: 0,
            uptime_ms: now.0 / 1_000,
            is_synchronized: false,
        };
        host.node.handle_clock_reading(now, clocks);
        if now.0.is_multiple_of(1_000_000) && index != SITE_COUNT {
            let [discharged_wh, charged_wh] = host.energies_wh;
            let reading = BatteryReading {
                charge: OffsetCharge::from_percent(host.get_level_percent()),
                power: host.power,
                power_step: Power(1),
                discharged_energy: Energy(discharged_wh as i64),
                charged_energy: Energy(charged_wh as i64),
                ..BatteryReading::default()
            };
            host.node.handle_battery_reading(now, Some(reading));
        }
        if now >= host.node.poll_timeout() {
            host.node.handle_timeout(now);
        }
        let mut services = Vec::from_iter(host.services.iter_mut().map(|service| &mut **service));
        if let Some(ledger_service) = &mut host.ledger_service {
            ledger_service.advance_disk(now, &mut host.disk, 0.0);
            services.push(ledger_service);
        }
        host.node.drive_services(now, &mut services);
        host.power = host.node.poll_power(now).unwrap_or(host.power);
        let power_w = host.power.0;
        assert!(
            power_w.abs() <= NAMEPLATE.max_charge.0,
            "site {index} writes {power_w} W"
        );
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        while let Some(transmit) = host.node.poll_transmit(now, &mut buffer) {
            let recipient = usize::from(transmit.destination.port() - build_address(0).port());
            (self.in_flight).push((index, recipient, buffer[..transmit.length].to_vec()));
        }
    }

    pub fn get_total_power(&self) -> Power {
        self.hosts.iter().map(|host| host.power).sum()
    }
}
