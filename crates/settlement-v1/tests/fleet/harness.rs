//! A fleet of settlement services on virtual time, with ideal dispatch and a lossy network.

use nexbridge_settlement_v1::{MemoryDisk, MemoryService};
use nexbridge_types::{
    BatteryReading, Energy, FleetParameters, FleetTime, Instant, Manifest, Member, Nameplate,
    NodeId, OffsetCharge, Power, RoundReport, SecretKey, Service, ServiceEvent, ServiceOutput,
    manifest::Finish,
    service::{MAX_MESSAGE_LENGTH, PIGGYBACK_COUNT},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::time::Duration;

const TICK_MS: u64 = 10;
pub const INTERVAL_MS: u64 = 10_000;
/// Virtual time before the settlement origin.
const WARM_UP_MS: u64 = 2_000;
const ORIGIN_MS: u64 = 1_800_000_000_000;
const LINK_TIMEOUT_MS: u64 = 400;

/// One end's view of a link.
#[derive(Default)]
struct LinkEnd {
    is_up: bool,
    peer_incarnation: Option<u64>,
    working_at_ms: u64,
    /// With the number of copies still to send.
    piggyback: Option<(Vec<u8>, u8)>,
}

pub struct Site {
    pub disk: MemoryDisk,
    pub is_paused: bool,
    /// Sites reach each other only within one partition. Partition 0 holds the command.
    pub partition: u32,
    /// Discharged and charged energy.
    pub registers_wh: [f64; 2],
    /// The exact integral of the site's capacity share.
    pub ideal_share_wh: f64,
    secret: SecretKey,
    service: Option<MemoryService>,
    incarnation: u64,
    links: BTreeMap<usize, LinkEnd>,
    pub capacity_wh: i64,
    /// Power per watt-hour of capacity by which the site deviates from the others.
    bias: f64,
}

struct Datagram {
    /// Each with its incarnation.
    source: (usize, u64),
    destination: (usize, u64),
    payload: Vec<u8>,
}

pub struct Fleet {
    pub sites: Vec<Site>,
    pub rng: ChaCha8Rng,
    pub loss_probability: f64,
    /// Added to every message's delay of 20 to 30 ms. A multiple of 10 ms.
    pub extra_delay_ms: u64,
    /// Scales every battery's power.
    pub load: f64,
    /// Every message's length, in the order sent.
    pub message_lengths: Vec<usize>,
    /// Messages that were not piggybacked.
    pub datagram_count: usize,
    manifest: Manifest,
    now_ms: u64,
    in_flight: BTreeMap<u64, Vec<Datagram>>,
}

pub fn build_ring(site_count: usize, strides: &[usize]) -> Vec<(usize, usize)> {
    let mut links: Vec<_> = (0..site_count)
        .flat_map(|a| {
            strides
                .iter()
                .map(move |stride| (a, (a + stride) % site_count))
        })
        .map(|(a, b)| (a.min(b), a.max(b)))
        .filter(|(a, b)| a != b)
        .collect();
    links.sort_unstable();
    links.dedup();
    links
}

impl Site {
    fn is_running(&self) -> bool {
        self.service.is_some() && !self.is_paused
    }

    fn is_in_service(&self) -> bool {
        self.is_running() && self.partition == 0
    }

    pub fn get_metered_wh(&self) -> i64 {
        self.registers_wh[0] as i64 - self.registers_wh[1] as i64
    }
}

impl Fleet {
    pub fn new(site_count: usize, links: &[(usize, usize)], seed: u64) -> Self {
        Self::with_registers(site_count, links, seed, 7e6)
    }

    /// Every meter register starts at `initial_wh`.
    pub fn with_registers(
        site_count: usize,
        links: &[(usize, usize)],
        seed: u64,
        initial_wh: f64,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sites: Vec<_> = (0..site_count)
            .map(|_| Site {
                disk: MemoryDisk::new(),
                is_paused: false,
                partition: 0,
                registers_wh: [initial_wh; 2],
                ideal_share_wh: 0.0,
                secret: SecretKey::from_bytes(rng.random()),
                service: None,
                incarnation: 0,
                links: BTreeMap::new(),
                capacity_wh: rng.random_range(500_000..4_000_000),
                bias: rng.random_range(-0.3..0.3),
            })
            .collect();
        let members = (sites.iter().zip(0..)).map(|(site, id)| Member {
            id: NodeId(id),
            keys: site.secret.derive_public_keys(),
            address: None,
            nameplate: Nameplate {
                capacity: Energy(site.capacity_wh),
                max_charge: Power(site.capacity_wh),
                max_discharge: Power(site.capacity_wh),
            },
            is_retiring: false,
            weight_changes: Vec::new(),
        });
        let total_capacity_wh = sites.iter().map(|site| site.capacity_wh).sum();
        let manifest = Manifest {
            parameters: FleetParameters {
                fleet_id: rng.random(),
                revision: 1,
                authority_key: sites[0].secret.derive_public_keys().signing,
                operator_keys: Vec::new(),
                gateways: Default::default(),
                site_count: site_count as u32,
                total_capacity: Energy(total_capacity_wh),
                total_rating: Power(total_capacity_wh),
                site_diameter: 0,
                settlement_origin: FleetTime(ORIGIN_MS),
                settlement_interval_s: (INTERVAL_MS / 1000) as u32,
                tariff_micros_per_kwh: 120_000,
                finish: Finish::Gather,
                epoch_period_ms: 500,
                ..FleetParameters::default()
            },
            members: members.collect(),
            links: (links
                .iter()
                .map(|&(a, b)| (NodeId(a as u32), NodeId(b as u32))))
            .collect(),
            former_members: Vec::new(),
        };
        let mut fleet = Self {
            sites,
            rng,
            loss_probability: 0.02,
            extra_delay_ms: 0,
            load: 0.0,
            message_lengths: Vec::new(),
            datagram_count: 0,
            manifest,
            now_ms: 0,
            in_flight: BTreeMap::new(),
        };
        (0..site_count).for_each(|index| fleet.start_site(index));
        fleet.run_for(WARM_UP_MS);
        fleet.load = 1.0;
        fleet
    }

    pub fn get_time_ms(&self) -> u64 {
        self.now_ms.saturating_sub(WARM_UP_MS)
    }

    pub fn list_links(&self) -> impl Iterator<Item = (usize, usize)> {
        (self.manifest.links.iter()).map(|(a, b)| (a.0 as usize, b.0 as usize))
    }

    pub fn is_member(&self, index: usize) -> bool {
        self.manifest.find_member(NodeId(index as u32)).is_some()
    }

    pub fn kill_site(&mut self, index: usize) {
        (self.sites[index].service, self.sites[index].is_paused) = (None, false);
    }

    /// Does nothing if the site is running.
    pub fn start_site(&mut self, index: usize) {
        let manifest = self
            .manifest
            .build_node_manifest(NodeId(index as u32))
            .unwrap();
        let latency = Duration::from_millis(self.rng.random_range(2..60));
        let (site, seed) = (&mut self.sites[index], self.rng.random());
        if site.service.is_none() {
            let disk = site.disk.clone();
            site.service = Some(MemoryService::new(
                &site.secret,
                &manifest,
                disk,
                seed,
                latency,
            ));
            site.incarnation += 1;
            let peers = manifest.neighbors.iter().map(|peer| peer.id.0 as usize);
            site.links = peers.map(|peer| (peer, LinkEnd::default())).collect();
        }
    }

    pub fn set_site_diameter(&mut self, hop_count: u32) {
        self.manifest.parameters.site_diameter = hop_count;
        self.publish_manifest();
    }

    pub fn retire_site(&mut self, index: usize) {
        let id = NodeId(index as u32);
        self.kill_site(index);
        self.manifest.members.retain(|member| member.id != id);
        self.manifest.links.retain(|(a, b)| *a != id && *b != id);
        self.manifest.parameters.site_count -= 1;
        self.sites
            .iter_mut()
            .for_each(|site| _ = site.links.remove(&index));
        self.publish_manifest();
    }

    /// Restarts the site with a new key and its old disk.
    pub fn replace_key(&mut self, index: usize) {
        self.kill_site(index);
        self.sites[index].secret = SecretKey::from_bytes(self.rng.random());
        let member_index = self
            .manifest
            .find_member_index(NodeId(index as u32))
            .unwrap();
        self.manifest.members[member_index].keys = self.sites[index].secret.derive_public_keys();
        self.publish_manifest();
        self.start_site(index);
    }

    pub fn run_until(&mut self, time_ms: u64) {
        self.run_for(time_ms - self.get_time_ms());
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.now_ms += TICK_MS;
            self.advance_batteries();
            if self.now_ms.is_multiple_of(100) {
                (0..self.sites.len()).for_each(|index| self.update_links(index));
            }
            for datagram in self.in_flight.remove(&self.now_ms).unwrap_or_default() {
                self.deliver_datagram(datagram);
            }
            (0..self.sites.len()).for_each(|index| self.advance_site(index));
        }
    }

    pub fn handle_event(&mut self, index: usize, event: &ServiceEvent) {
        let now = Instant(self.now_ms * 1000);
        if let Some(service) = &mut self.sites[index].service {
            service.handle_event(now, event);
            self.poll_site(index);
        }
    }

    fn publish_manifest(&mut self) {
        self.manifest.parameters.revision += 1;
        for manifest in self.manifest.build_node_manifests() {
            let index = manifest.member.id.0 as usize;
            self.handle_event(index, &ServiceEvent::ManifestChanged(Box::new(manifest)));
        }
    }

    fn get_power_w(&self, site: &Site) -> f64 {
        let command = 0.4 * (self.get_time_ms() as f64 / 23_000.0).cos();
        let rate = if site.is_in_service() {
            command + site.bias
        } else {
            0.0
        };
        self.load * rate * site.capacity_wh as f64
    }

    /// The power and the capacity of the sites in service.
    fn compute_totals(&self) -> (f64, i64) {
        let sites = self.sites.iter().filter(|site| site.is_in_service());
        sites.fold((0.0, 0), |(power_w, capacity_wh), site| {
            (
                power_w + self.get_power_w(site),
                capacity_wh + site.capacity_wh,
            )
        })
    }

    fn advance_batteries(&mut self) {
        let (total_w, capacity_wh) = self.compute_totals();
        let hours = TICK_MS as f64 / 3.6e6;
        for index in 0..self.sites.len() {
            let power_w = self.get_power_w(&self.sites[index]);
            let site = &mut self.sites[index];
            site.registers_wh[usize::from(power_w < 0.0)] += power_w.abs() * hours;
            if site.is_in_service() {
                site.ideal_share_wh +=
                    total_w * hours * site.capacity_wh as f64 / capacity_wh as f64;
            }
        }
    }

    fn update_links(&mut self, index: usize) {
        if !self.sites[index].is_running() {
            return;
        }
        for peer_index in self.sites[index].links.keys().copied().collect::<Vec<_>>() {
            let (site, peer) = (&self.sites[index], &self.sites[peer_index]);
            let incarnation = Some(peer.incarnation);
            let is_working = peer.is_running() && peer.partition == site.partition;
            let end = self.sites[index].links.get_mut(&peer_index).unwrap();
            let peer = NodeId(peer_index as u32);
            if is_working {
                end.working_at_ms = self.now_ms;
                let is_new_session = end.peer_incarnation != incarnation;
                end.peer_incarnation = incarnation;
                if !std::mem::replace(&mut end.is_up, true) || is_new_session {
                    self.handle_event(
                        index,
                        &ServiceEvent::LinkUp {
                            peer,
                            is_new_session,
                        },
                    );
                }
            } else if self.now_ms >= end.working_at_ms + LINK_TIMEOUT_MS
                && std::mem::take(&mut end.is_up)
            {
                self.handle_event(index, &ServiceEvent::LinkDown { peer });
            }
        }
    }

    fn deliver_datagram(&mut self, datagram: Datagram) {
        let ((source, source_incarnation), (index, incarnation)) =
            (datagram.source, datagram.destination);
        let site = &self.sites[index];
        let session = site.links.get(&source).and_then(|end| end.peer_incarnation);
        if site.is_running()
            && (site.incarnation, session) == (incarnation, Some(source_incarnation))
            && site.partition == self.sites[source].partition
        {
            let (peer, payload) = (NodeId(source as u32), datagram.payload);
            self.handle_event(index, &ServiceEvent::Message { peer, payload });
        }
    }

    fn advance_site(&mut self, index: usize) {
        let site = &self.sites[index];
        if !site.is_running() {
            return;
        }
        let phase_ms = self.now_ms + index as u64 * 130;
        if phase_ms.is_multiple_of(1000) {
            let reading = BatteryReading {
                charge: OffsetCharge::from_percent(50.0),
                power: Power(self.get_power_w(site) as i64),
                power_step: Power(1),
                discharged_energy: Energy(site.registers_wh[0] as i64),
                charged_energy: Energy(site.registers_wh[1] as i64),
                ..BatteryReading::default()
            };
            self.handle_event(index, &ServiceEvent::Battery(Some(reading)));
        }
        if self.now_ms.is_multiple_of(500) {
            let partition = self.sites[index].partition;
            let (total_w, capacity_wh) = self.compute_totals();
            let root = (self.sites.iter()).position(|s| s.is_running() && s.partition == partition);
            let reachable =
                (self.sites.iter()).filter(|s| s.is_running() && s.partition == partition);
            let report = RoundReport {
                fleet_time: Some(FleetTime(ORIGIN_MS + self.now_ms - WARM_UP_MS)),
                parent: root
                    .filter(|root| *root != index)
                    .map(|root| NodeId(root as u32)),
                holds_command: partition == 0,
                is_in_service: true,
                metered_power: Power(if partition == 0 { total_w as i64 } else { 0 }),
                own_metered_power: Power(self.get_power_w(&self.sites[index]) as i64),
                in_service_capacity: Energy(capacity_wh),
                site_count: reachable.clone().count() as u32,
                reachable_capacity: Energy(reachable.map(|site| site.capacity_wh).sum()),
                ..RoundReport::default()
            };
            self.handle_event(index, &ServiceEvent::Round(report));
        }
        // The offers and the commits of a dispatch epoch.
        if [0, 40].contains(&(self.now_ms % 500)) {
            for peer in self.sites[index].links.keys().copied().collect::<Vec<_>>() {
                self.send_piggyback(index, peer);
            }
        }
        let timeout = self.sites[index]
            .service
            .as_ref()
            .and_then(Service::poll_timeout);
        if timeout.is_some_and(|timeout| timeout.0 <= self.now_ms * 1000) {
            self.poll_site(index);
        }
    }

    fn poll_site(&mut self, index: usize) {
        let now = Instant(self.now_ms * 1000);
        let service = self.sites[index].service.as_mut().unwrap();
        let mut destinations = Vec::new();
        for output in Vec::from_iter(std::iter::from_fn(|| service.poll_output(now))) {
            match output {
                ServiceOutput::Send { peer, payload }
                | ServiceOutput::SendReliable { peer, payload } => {
                    self.datagram_count += 1;
                    destinations.push(peer.0 as usize);
                    self.send_message(index, peer.0 as usize, payload);
                }
                ServiceOutput::Piggyback { peer, payload } => {
                    let end = self.sites[index].links.get_mut(&(peer.0 as usize));
                    end.unwrap().piggyback = Some((payload, PIGGYBACK_COUNT));
                }
                output => panic!("settlement only sends, but its output is {output:?}"),
            }
        }
        (destinations.into_iter()).for_each(|peer| self.send_piggyback(index, peer));
    }

    fn send_piggyback(&mut self, index: usize, peer: usize) {
        if let Some(end) = self.sites[index].links.get_mut(&peer)
            && let Some((payload, copy_count)) = end.piggyback.take()
        {
            end.piggyback = (copy_count > 1).then(|| (payload.clone(), copy_count - 1));
            self.send_message(index, peer, payload);
        }
    }

    fn send_message(&mut self, index: usize, peer: usize, payload: Vec<u8>) {
        assert!(
            payload.len() <= MAX_MESSAGE_LENGTH,
            "{} bytes",
            payload.len()
        );
        self.message_lengths.push(payload.len());
        let (site, delay_ms) = (&self.sites[index], TICK_MS * self.rng.random_range(2..=3));
        if let Some(incarnation) = site.links.get(&peer).and_then(|end| end.peer_incarnation)
            && !self.rng.random_bool(self.loss_probability)
        {
            let datagram = Datagram {
                source: (index, site.incarnation),
                destination: (peer, incarnation),
                payload,
            };
            (self
                .in_flight
                .entry(self.now_ms + delay_ms + self.extra_delay_ms)
                .or_default())
            .push(datagram);
        }
    }
}
