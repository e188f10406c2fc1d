//! Four real sites and one gateway, all linked to each other without loss.

use crate::adjustments::build_history;
use crate::faulty_battery::FaultyBattery;
use nexbridge_settlement::gateway::{self, Pool, PriceChange, PriceList};
use nexbridge_settlement::store::{MemoryStore, StoreResponse};
use nexbridge_settlement::*;
use nexbridge_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub const SITE_COUNT: usize = 4;
pub const INTERVAL_S: u64 = 10;
pub const TREASURER: SecretKey = SecretKey::from_bytes([255; 32]);
pub const GATEWAY: NodeId = NodeId::from_gateway_index(0);
/// Every discharge register starts here.
pub const INITIAL_WH: i64 = 5_000_000;
const WALL_CLOCK_ERROR_MS: u64 = 86_400_000;
const TICK: Duration = Duration::from_millis(50);

pub type Rewrite = fn(Vec<u8>) -> Option<Vec<u8>>;

pub struct Site {
    pub secret: SecretKey,
    /// Those that the owner has kept of former secrets.
    pub statement_roots: Vec<StatementRoot>,
    /// `None` while the process is dead.
    pub machine: Option<SiteSettlement>,
    pub store: MemoryStore,
    pub is_store_stuck: bool,
    pub is_power_held: bool,
    /// What the battery discharges per second while it may.
    pub rate_wh: i64,
    pub discharged_wh: i64,
    /// The value of `discharged_wh` at the register's last reset.
    pub reset_wh: i64,
    pub register_delay_s: usize,
    pub register_period_s: usize,
    /// The value of `discharged_wh` in each second, newest first.
    past_discharged_wh: VecDeque<i64>,
    pub has_zero_registers: bool,
    pub is_battery_silent: bool,
    /// Whether the battery's readings are missing without any event, while its power continues.
    pub is_stalled: bool,
    pub request_cycle: Duration,
    /// The next reading is taken this long before it arrives.
    pub latency_s: usize,
    /// Replaces the battery that the other fields describe.
    pub battery: Option<FaultyBattery>,
    pub has_fleet_time: bool,
    /// If set, the wall clock is reset at each start, and the site has only a provisional time.
    pub is_time_provisional: bool,
}

impl Site {
    pub fn list_statements(&self) -> Vec<Statement> {
        let entries = self.store.list_saved_entries();
        entries
            .map(|entry| entry.verify_contents().unwrap())
            .collect()
    }

    pub fn get_last_entry(&self) -> &Entry {
        self.store.list_saved_entries().next_back().unwrap()
    }

    pub fn sum_billed_wh(&self) -> i64 {
        self.list_billed_wh().iter().sum()
    }

    /// Returns the discharge of each interval, after its adjustments.
    pub fn list_billed_wh(&self) -> Vec<i64> {
        let history = build_history(self);
        Vec::from_iter(
            history
                .iterate_intervals(..)
                .map(|found| found.sum_energy().discharged_wh),
        )
    }

    pub fn list_estimated_intervals(&self) -> Vec<usize> {
        let history = build_history(self);
        let estimated = history
            .iterate_intervals(..)
            .filter(|found| found.is_estimated());
        estimated
            .map(|found| found.header.interval as usize)
            .collect()
    }
}

pub struct Fleet {
    rng: ChaCha8Rng,
    now: Instant,
    pub manifest: Manifest,
    gateway_secret: SecretKey,
    pub pool: Option<Pool<gateway::MemoryStore>>,
    pub sites: Vec<Site>,
    /// Each with its sender and receiver.
    messages: Vec<(NodeId, NodeId, Vec<u8>)>,
    /// Changes or drops what site 0 sends.
    pub rewrite_payload: Rewrite,
    /// The ends of the links that are down, in both orders. Their messages wait.
    cut_links: Vec<(NodeId, NodeId)>,
}

impl Fleet {
    /// No process runs yet. Periods have four intervals.
    pub fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let sites = Vec::from_iter((1..=SITE_COUNT as i64).map(|number| Site {
            secret: SecretKey::from_bytes(rng.random()),
            statement_roots: Vec::new(),
            machine: None,
            store: MemoryStore::default(),
            is_store_stuck: false,
            is_power_held: true,
            rate_wh: 50 * number,
            discharged_wh: INITIAL_WH,
            reset_wh: 0,
            register_delay_s: 0,
            register_period_s: 1,
            past_discharged_wh: VecDeque::new(),
            has_zero_registers: false,
            is_battery_silent: false,
            is_stalled: false,
            request_cycle: Duration::ZERO,
            latency_s: 0,
            battery: None,
            has_fleet_time: true,
            is_time_provisional: false,
        }));
        let nameplate = Nameplate {
            capacity: Energy(1_000_000),
            max_charge: Power(1_000_000),
            max_discharge: Power(1_000_000),
        };
        let mut members = Vec::from_iter(sites.iter().zip(0..).map(|(site, id)| {
            Member::new(
                NodeId(id),
                site.secret.derive_public_keys(),
                None,
                nameplate,
            )
        }));
        let gateway_secret = SecretKey::from_bytes(rng.random());
        let gateway_keys = gateway_secret.derive_public_keys();
        members.push(Member::new(
            GATEWAY,
            gateway_keys,
            None,
            Nameplate::default(),
        ));
        let pairs = members
            .iter()
            .flat_map(|a| members.iter().map(|b| (a.id, b.id)));
        let manifest = Manifest {
            parameters: FleetParameters {
                revision: 1,
                authority_key: TREASURER.derive_public_keys().signing,
                operator_keys: vec![TREASURER.derive_public_keys().signing],
                gateways: GatewaySet(1),
                gateway_keys: vec![gateway_keys.signing],
                site_count: SITE_COUNT as u32,
                site_diameter: 1,
                settlement_interval_s: INTERVAL_S as u32,
                period_interval_count: 4.try_into().ok(),
                tariff_micros_per_kwh: 100_000,
                throughput_price_micros_per_kwh: 30_000,
                ..FleetParameters::default()
            },
            links: pairs.filter(|(a, b)| a < b).collect(),
            members,
            former_members: Vec::new(),
            revisions: Vec::new(),
            zones: Default::default(),
        };
        Self {
            rng,
            now: Instant(0),
            manifest,
            gateway_secret,
            pool: None,
            sites,
            messages: Vec::new(),
            rewrite_payload: Some,
            cut_links: Vec::new(),
        }
    }

    pub fn start() -> Self {
        Self::start_with_periods(4)
    }

    pub fn start_with_periods(period_interval_count: u32) -> Self {
        let mut fleet = Self::new();
        fleet.manifest.parameters.period_interval_count = period_interval_count.try_into().ok();
        fleet.start_empty_gateway();
        (0..SITE_COUNT).for_each(|index| fleet.start_site(index));
        fleet
    }

    pub fn start_empty_gateway(&mut self) {
        self.start_gateway(Default::default());
    }

    pub fn start_gateway(&mut self, store: gateway::MemoryStore) {
        let (manifest, seed) = (Arc::new(self.manifest.clone()), self.rng.random());
        let pool = Pool::new(
            self.now,
            manifest,
            GATEWAY,
            &self.gateway_secret,
            seed,
            store,
        );
        self.pool = Some(pool.unwrap());
        self.start_sessions(GATEWAY);
    }

    pub fn resume_gateway(&mut self, pool: Option<Pool<gateway::MemoryStore>>) {
        self.pool = pool;
        self.start_sessions(GATEWAY);
    }

    /// `prices` are the energy prices of the intervals from 0 on.
    pub fn publish_prices(&mut self, prices: impl Iterator<Item = i64>) {
        let changes = (0..)
            .zip(prices)
            .map(|(first_interval, price)| PriceChange {
                first_interval,
                energy_price: Some(Price(price)),
                throughput_price: None,
            });
        let list = PriceList {
            fleet_id: self.manifest.parameters.fleet_id,
            sequence: 1,
            operator_key: TREASURER.derive_public_keys().signing,
            changes: changes.collect(),
        };
        let pool = self.pool.as_mut().unwrap();
        pool.submit_prices(self.now, Signed::new(list, &TREASURER))
            .unwrap();
    }

    pub fn start_site(&mut self, index: usize) {
        let (id, site) = (NodeId(index as u32), &mut self.sites[index]);
        let manifest = self.manifest.build_node_manifest(id).unwrap();
        let wall_time = if site.is_time_provisional {
            FleetTime(0)
        } else {
            FleetTime(self.now.0 / 1_000 + WALL_CLOCK_ERROR_MS)
        };
        let mut machine =
            SiteSettlement::new(&site.secret, &manifest, self.rng.random(), wall_time);
        machine.add_statement_roots(&site.statement_roots);
        if !site.is_store_stuck {
            let state = Box::new(site.store.read_state());
            machine.handle_store_response(self.now, StoreResponse::Opened(state));
        }
        site.machine = Some(machine);
        self.start_sessions(id);
    }

    /// Interrupts or resumes the session of two sites.
    pub fn set_link_state(&mut self, ends: [u32; 2], is_up: bool) {
        let [first, second] = ends.map(NodeId);
        for (node, peer) in [(first, second), (second, first)] {
            self.cut_links.retain(|link| *link != (node, peer));
            let mut event = ServiceEvent::LinkUp {
                peer,
                is_new_session: false,
            };
            if !is_up {
                self.cut_links.push((node, peer));
                event = ServiceEvent::LinkDown { peer };
            }
            self.deliver_event(node, &event);
        }
    }

    /// Opens the store of a process that has started with `is_store_stuck`.
    pub fn open_store(&mut self, index: usize) {
        let site = &mut self.sites[index];
        site.is_store_stuck = false;
        let response = StoreResponse::Opened(Box::new(site.store.read_state()));
        (site.machine.as_mut().unwrap()).handle_store_response(self.now, response);
    }

    pub fn wipe_site(&mut self, index: usize) {
        self.sites[index].store = MemoryStore::default();
        self.start_site(index);
    }

    pub fn revise_manifest(&mut self, change: impl FnOnce(&mut Manifest)) {
        self.manifest.parameters.revision += 1;
        change(&mut self.manifest);
        if let Some(pool) = &mut self.pool {
            pool.set_manifest(self.now, Arc::new(self.manifest.clone()))
                .unwrap();
        }
        for excerpt in self.manifest.build_node_manifests() {
            self.deliver_event(
                excerpt.member.id,
                &ServiceEvent::ManifestChanged(Box::new(excerpt)),
            );
        }
    }

    /// Stops all batteries, and runs until their last energy must be saved.
    pub fn settle_all_energy(&mut self) {
        self.sites.iter_mut().for_each(|site| site.rate_wh = 0);
        self.run_until((self.now.0 / 1_000_000 / INTERVAL_S + 4) as f64 * INTERVAL_S as f64 - 1.0);
    }

    pub fn run_until(&mut self, time_s: f64) {
        while (self.now.0 as f64) < time_s * 1e6 {
            self.now += TICK;
            for (peer, receiver, payload) in std::mem::take(&mut self.messages) {
                if self.cut_links.contains(&(peer, receiver)) {
                    self.messages.push((peer, receiver, payload));
                    continue;
                }
                self.deliver_event(receiver, &ServiceEvent::Message { peer, payload });
                self.deliver_event(peer, &ServiceEvent::Drained { peer: receiver });
            }
            for id in self.list_ids() {
                if self.now.0 % 1_000_000 == 50_000 {
                    self.report_second(id);
                }
                self.poll_node(id);
            }
        }
    }

    fn list_ids(&self) -> Vec<NodeId> {
        self.manifest
            .members
            .iter()
            .map(|member| member.id)
            .collect()
    }

    fn find_service(&mut self, id: NodeId) -> Option<&mut dyn Service> {
        match self.sites.get_mut(id.0 as usize) {
            Some(site) => Some(site.machine.as_mut()?),
            None if id.is_gateway() => Some(self.pool.as_mut()?),
            None => None,
        }
    }

    fn deliver_event(&mut self, id: NodeId, event: &ServiceEvent) {
        let now = self.now;
        if let Some(service) = self.find_service(id) {
            service.handle_event(now, event);
        }
    }

    pub fn start_sessions(&mut self, id: NodeId) {
        (self.messages).retain(|(sender, receiver, _)| ![*sender, *receiver].contains(&id));
        for other in self.list_ids() {
            if other != id && self.find_service(other).is_some() {
                for (node, peer) in [(id, other), (other, id)] {
                    let is_new_session = true;
                    self.deliver_event(
                        node,
                        &ServiceEvent::LinkUp {
                            peer,
                            is_new_session,
                        },
                    );
                }
            }
        }
    }

    fn report_second(&mut self, id: NodeId) {
        let has_fleet_time = (self.sites.get(id.0 as usize)).is_none_or(|site| site.has_fleet_time);
        let is_time_provisional =
            (self.sites.get(id.0 as usize)).is_some_and(|site| site.is_time_provisional);
        let report = RoundReport {
            fleet_time: (has_fleet_time && !is_time_provisional)
                .then_some(FleetTime(self.now.0 / 1_000)),
            is_time_provisional,
            metered_power: Power(1_500_000),
            site_count: SITE_COUNT as u32,
            ..RoundReport::default()
        };
        self.deliver_event(id, &ServiceEvent::Round(report));
        if let Some(site) = self.sites.get_mut(id.0 as usize) {
            if let Some(battery) = &mut site.battery {
                let reading = battery.run_second(site.machine.is_some() && !site.is_power_held);
                return self.deliver_event(id, &ServiceEvent::Battery(reading));
            }
            let latency_s = std::mem::take(&mut site.latency_s);
            let energy_wh = site.rate_wh * i64::from(site.machine.is_some() && !site.is_power_held);
            site.discharged_wh += energy_wh;
            site.past_discharged_wh.push_front(site.discharged_wh);
            let refresh_age_s = site.past_discharged_wh.len() % site.register_period_s;
            let delayed_wh = site
                .past_discharged_wh
                .get(site.register_delay_s + refresh_age_s + latency_s);
            let counted_wh = delayed_wh.map_or(INITIAL_WH, |wh| *wh);
            let read_register = |wh| Energy(if site.has_zero_registers { 0 } else { wh });
            let reading = BatteryReading {
                power: Power(energy_wh * 3_600),
                discharged_energy: read_register(counted_wh - site.reset_wh),
                charged_energy: read_register(INITIAL_WH),
                request_cycle: site.request_cycle,
                latency: Duration::from_secs(latency_s as u64),
                ..BatteryReading::default()
            };
            let reading = Some(reading).filter(|_| !site.is_battery_silent);
            if !site.is_stalled {
                self.deliver_event(id, &ServiceEvent::Battery(reading));
            }
        }
    }

    fn poll_node(&mut self, id: NodeId) {
        let now = self.now;
        while let Some(output) = self
            .find_service(id)
            .and_then(|service| service.poll_output(now))
        {
            match output {
                ServiceOutput::HoldPower(is_held) => {
                    self.sites[id.0 as usize].is_power_held = is_held
                }
                ServiceOutput::Send { peer, payload }
                | ServiceOutput::SendReliable { peer, payload } => {
                    let rewrite_payload = if id == NodeId(0) {
                        self.rewrite_payload
                    } else {
                        Some
                    };
                    (self.messages)
                        .extend(rewrite_payload(payload).map(|payload| (id, peer, payload)));
                }
                output => panic!("unexpected {output:?}"),
            }
        }
        if let Some(site) = self
            .sites
            .get_mut(id.0 as usize)
            .filter(|site| !site.is_store_stuck)
            && let Some(machine) = &mut site.machine
            && let Some(request) = machine.poll_store_request()
        {
            machine.handle_store_response(now, site.store.execute_request(request));
        }
    }

    /// Asserts that the site has its whole history, which bills exactly what its meter has counted.
    #[track_caller]
    pub fn assert_billed_once(&self, index: usize) {
        let site = &self.sites[index];
        let statements = site.list_statements();
        assert_eq!(
            statements.len(),
            site.get_last_entry().get_sequence() as usize + 1
        );
        assert!(site.discharged_wh > INITIAL_WH);
        assert_eq!(site.sum_billed_wh(), site.discharged_wh - INITIAL_WH);
        let secrets = (statements.iter())
            .flat_map(|statement| statement.links.iter().chain([&statement.residual]));
        let recorded: Amount = secrets.map(|secret| secret.amount).sum();
        assert_eq!(recorded, statements.last().unwrap().position);
    }
}
