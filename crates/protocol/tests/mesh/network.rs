//! The in-memory network and fleet.

use nexbridge_protocol::{ClockReading, MAX_DATAGRAM_LENGTH, Node, SavedClock};
use nexbridge_types::manifest::Finish;
use nexbridge_types::*;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

const STEP: Duration = Duration::from_millis(5);
const LINK_DELAY: Duration = Duration::from_millis(20);
const IP_AND_UDP_HEADER_LENGTH: usize = 28;
/// A correct wall clock at `Instant(0)`.
pub const WALL_ORIGIN_MS: i64 = 1_800_000_000_000;
pub const OPERATOR: SecretKey = SecretKey::from_bytes([200; 32]);
pub const SITE_RATING: Power = Power(1_000_000);

#[derive(Default)]
pub struct Observer {
    /// Replaces the settlement channel.
    pub channel: Option<Channel>,
    pub round: Option<RoundReport>,
    pub link_down_count: usize,
    pub new_session_count: usize,
    pub drained_count: usize,
    pub path_limits: Vec<(NodeId, Option<u16>)>,
    pub output: Option<ServiceOutput>,
    pub payloads: Vec<Vec<u8>>,
}

impl Service for Observer {
    fn get_channel(&self) -> Option<Channel> {
        self.channel.or(Some(Channel::Settlement))
    }

    fn handle_event(&mut self, _now: Instant, event: &ServiceEvent) {
        match event {
            ServiceEvent::Round(report) => self.round = Some(*report),
            ServiceEvent::RoundExpired => self.round = None,
            ServiceEvent::LinkDown { .. } => self.link_down_count += 1,
            ServiceEvent::LinkUp {
                is_new_session: true,
                ..
            } => self.new_session_count += 1,
            &ServiceEvent::PathLimit {
                peer,
                max_datagram_length,
            } => self.path_limits.push((peer, max_datagram_length)),
            ServiceEvent::Drained { .. } => self.drained_count += 1,
            ServiceEvent::Message { payload, .. } => self.payloads.push(payload.clone()),
            _ => {}
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        self.output.take()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

pub struct Host {
    pub node: Node,
    pub address: SocketAddr,
    pub observer: Observer,
    pub power: Power,
    pub written_at: Instant,
    pub is_paused: bool,
    inbox: VecDeque<(Instant, SocketAddr, Vec<u8>)>,
}

#[derive(Clone, Default)]
pub struct Machine {
    pub wall_offset_ms: i64,
    pub is_synchronized: bool,
    pub boot_id: u64,
    pub saved_clock: Option<SavedClock>,
    pub save_count: usize,
    /// The battery's charge level above 50%, in points.
    pub charge_excess: f64,
    /// Overrides the site's setpoints.
    pub local_power: Option<Power>,
    /// The integral of `local_power`, which the energy registers show.
    pub local_energy_ws: i64,
    /// Adds to the delay of the datagrams that it receives.
    pub downlink_delay: Duration,
    /// Adds to the delay of the datagrams that it sends.
    pub uplink_delay: Duration,
    /// Its uplink and its downlink drop longer datagrams.
    pub max_datagram_lengths: [Option<usize>; 2],
    /// The rate of each direction of its path, whose queues are unbounded.
    pub rate_bit_s: Option<u32>,
    /// When the uplink's and the downlink's queue are empty.
    pub queue_ends: [Instant; 2],
}

impl Machine {
    /// Returns when a datagram of `length` bytes leaves the queue `direction`, unless the path drops it.
    fn enqueue_datagram(
        &mut self,
        now: Instant,
        direction: usize,
        length: usize,
    ) -> Option<Instant> {
        if self.max_datagram_lengths[direction].is_some_and(|limit| length > limit) {
            return None;
        }
        let Some(rate_bit_s) = self.rate_bit_s else {
            return Some(now);
        };
        let bit_count = 8 * (length + IP_AND_UDP_HEADER_LENGTH) as u32;
        let end = &mut self.queue_ends[direction];
        *end = now.max(*end) + Duration::from_secs(1) * bit_count / rate_bit_s;
        Some(*end)
    }
}

/// Hosts are indexed with the sites first and the gateways after them.
pub struct Network {
    pub now: Instant,
    pub manifest: Manifest,
    pub hosts: Vec<Host>,
    /// Sender and recipient indexes between which datagrams are lost.
    pub blocked: Vec<(usize, usize)>,
    /// Sender, recipient and bytes of every datagram, while this is `Some`.
    pub capture: Option<Vec<(usize, usize, Vec<u8>)>>,
    /// By host index. They outlive the hosts' processes.
    pub machines: Vec<Machine>,
    /// One way. It must not decrease while datagrams are in flight.
    pub link_delay: Duration,
    start_count: u8,
}

fn build_secret(index: usize) -> SecretKey {
    SecretKey::from_bytes([index as u8; 32])
}

/// A ring of sites. Gateway `g<i>` links to site `i`.
pub fn build_ring_manifest(site_count: u32, gateway_count: u8) -> Manifest {
    let ids: Vec<_> = (0..site_count)
        .map(NodeId)
        .chain((0..gateway_count).map(NodeId::from_gateway_index))
        .collect();
    let nameplate = Nameplate {
        capacity: Energy(2_000_000),
        max_charge: SITE_RATING,
        max_discharge: SITE_RATING,
    };
    let members = ids.iter().enumerate().map(|(index, &id)| {
        Member::new(
            id,
            build_secret(index).derive_public_keys(),
            Some(SocketAddr::from(([127, 0, 0, 1], 1000 + index as u16))),
            if id.is_gateway() {
                Nameplate::default()
            } else {
                nameplate
            },
        )
    });
    let mut links: Vec<_> = (1..site_count)
        .map(|id| (NodeId(id - 1), NodeId(id)))
        .collect();
    links.extend((site_count > 2).then(|| (NodeId(0), NodeId(site_count - 1))));
    links.extend(
        (0..gateway_count).map(|index| (NodeId(index.into()), NodeId::from_gateway_index(index))),
    );
    let operator_key = OPERATOR.derive_public_keys().signing;
    let parameters = FleetParameters {
        fleet_id: [7; 16],
        revision: 1,
        authority_key: operator_key,
        operator_keys: vec![operator_key],
        gateways: ids.iter().copied().collect(),
        gateway_keys: (site_count as usize..ids.len())
            .map(|index| build_secret(index).derive_public_keys().signing)
            .collect(),
        site_count,
        total_capacity: Energy(nameplate.capacity.0 * i64::from(site_count)),
        total_rating: Power(SITE_RATING.0 * i64::from(site_count)),
        site_diameter: 0,
        settlement_origin: FleetTime(0),
        settlement_interval_s: 300,
        tariff_micros_per_kwh: 0,
        finish: Finish::Gather,
        epoch_period_ms: 500,
        ..FleetParameters::default()
    };
    Manifest {
        parameters,
        members: members.collect(),
        links,
        former_members: Vec::new(),
        revisions: Vec::new(),
        zones: Default::default(),
    }
}

impl Network {
    /// Starts every node and runs until the fleet has settled.
    pub fn start(manifest: Manifest) -> Self {
        let mut network = Self {
            now: Instant(100_000_000),
            machines: vec![Machine::default(); manifest.members.len()],
            manifest,
            hosts: Vec::new(),
            blocked: Vec::new(),
            capture: None,
            link_delay: LINK_DELAY,
            start_count: 0,
        };
        network.hosts = (0..network.manifest.members.len())
            .map(|index| network.start_host(index))
            .collect();
        network.run_for(8.0);
        network
    }

    /// Starts one gateway and sites with 6 links each, and gives them a setpoint.
    pub fn start_dense(site_count: u32, link_delay_ms: u64) -> Self {
        let mut manifest = build_ring_manifest(site_count, 1);
        for (id, distance) in (0..site_count).flat_map(|id| [(id, 2), (id, 3)]) {
            let other = (id + distance) % site_count;
            (manifest.links).push((NodeId(id.min(other)), NodeId(id.max(other))));
        }
        let mut network = Self::start(manifest);
        network.link_delay = Duration::from_millis(link_delay_ms);
        let setpoint = network.build_setpoint(1, 1_000_000, 600_000);
        network.submit_setpoint(site_count as usize, setpoint);
        network.run_for(5.0);
        network
    }

    pub fn start_host(&mut self, index: usize) -> Host {
        self.start_count += 1;
        let manifest = self.manifest.build_node_manifests().swap_remove(index);
        let mut node = Node::new(
            self.now,
            manifest,
            &build_secret(index),
            ChaCha12Rng::from_seed([self.start_count; 32]),
        )
        .unwrap();
        if let Some(saved) = self.machines[index].saved_clock {
            node.restore_clock(saved);
        }
        let address = SocketAddr::from(([127, 0, 0, 1], 1000 + index as u16));
        Host {
            node,
            address,
            observer: Observer::default(),
            power: Power::ZERO,
            written_at: self.now,
            is_paused: false,
            inbox: VecDeque::new(),
        }
    }

    pub fn build_setpoint(&self, sequence: u64, power_w: i64, lifetime_ms: u32) -> Setpoint {
        let FleetParameters {
            fleet_id, gateways, ..
        } = self.manifest.parameters;
        let operator_key = OPERATOR.derive_public_keys().signing;
        let times = (self.hosts.iter()).filter_map(|host| host.node.get_mesh_time(self.now));
        Setpoint {
            fleet_id,
            sequence,
            power: Power(power_w),
            issued_at_ms: times.max().expect("a host has the mesh time").0,
            lifetime_ms,
            gateways,
            operator_key,
            is_remote: false,
            is_offset: false,
        }
    }

    pub fn submit_setpoint(&mut self, index: usize, setpoint: Setpoint) {
        self.hosts[index]
            .node
            .submit_setpoint(self.now, Signed::new(setpoint, &OPERATOR))
            .unwrap();
    }

    pub fn partition(&mut self, side: &[usize]) {
        for other in (0..self.hosts.len()).filter(|index| !side.contains(index)) {
            self.blocked.extend(
                side.iter()
                    .flat_map(|&index| [(index, other), (other, index)]),
            );
        }
    }

    pub fn get_site_count(&self, index: usize) -> Option<u32> {
        self.hosts[index]
            .observer
            .round
            .map(|round| round.site_count)
    }

    #[track_caller]
    pub fn assert_power(&self, indexes: impl IntoIterator<Item = usize>, expected_w: i64) {
        let total_w: i64 = indexes
            .into_iter()
            .map(|index| self.hosts[index].power.0)
            .sum();
        assert!(
            (total_w - expected_w).abs() <= 1000,
            "total power is {total_w} W, expected {expected_w} W"
        );
    }

    pub fn run_for(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now += STEP;
            for index in 0..self.hosts.len() {
                if !self.hosts[index].is_paused {
                    self.run_host(index);
                }
            }
        }
    }

    fn run_host(&mut self, index: usize) {
        let (now, host) = (self.now, &mut self.hosts[index]);
        while let Some((_, source, datagram)) =
            host.inbox.pop_front_if(|(arrival, ..)| *arrival <= now)
        {
            host.node.handle_datagram(now, source, &datagram).ok();
        }
        if now.0 % 1_000_000 == 0 {
            let machine = &mut self.machines[index];
            machine.local_energy_ws += machine.local_power.unwrap_or_default().0;
            let local_energy_wh = machine.local_energy_ws / 3_600;
            let reading = BatteryReading {
                charge: OffsetCharge::from_percent(50.0 + self.machines[index].charge_excess),
                power: self.machines[index].local_power.unwrap_or(host.power),
                power_step: Power(1),
                discharged_energy: Energy(local_energy_wh.max(0)),
                charged_energy: Energy((-local_energy_wh).max(0)),
                ..BatteryReading::default()
            };
            host.node.handle_battery_reading(now, Some(reading));
        }
        let machine = &mut self.machines[index];
        let clocks = ClockReading {
            wall_time: FleetTime(
                (WALL_ORIGIN_MS + now.0 as i64 / 1000 + machine.wall_offset_ms) as u64,
            ),
            boot_id: machine.boot_id,
            uptime_ms: now.0 / 1000,
            is_synchronized: machine.is_synchronized,
        };
        if let Some(saved) = host.node.handle_clock_reading(now, clocks) {
            (machine.saved_clock, machine.save_count) = (Some(saved), machine.save_count + 1);
        }
        if now >= host.node.poll_timeout() {
            host.node.handle_timeout(now);
        }
        host.node
            .drive_services(now, &mut [&mut host.observer as &mut dyn Service]);
        if let Some(power) = host.node.poll_power(now) {
            host.power = power;
            host.written_at = now;
        }
        let (source, mut buffer) = (host.address, [0; MAX_DATAGRAM_LENGTH]);
        while let Some(transmit) = self.hosts[index].node.poll_transmit(now, &mut buffer) {
            let recipient = self
                .hosts
                .iter()
                .position(|host| host.address == transmit.destination);
            if let Some(recipient) =
                recipient.filter(|recipient| !self.blocked.contains(&(index, *recipient)))
            {
                let datagram = buffer[..transmit.length].to_vec();
                self.capture
                    .iter_mut()
                    .for_each(|capture| capture.push((index, recipient, datagram.clone())));
                let length = datagram.len();
                let Some(dequeued_at) = (self.machines[index].enqueue_datagram(now, 0, length))
                    .and_then(|time| self.machines[recipient].enqueue_datagram(time, 1, length))
                else {
                    continue;
                };
                let arrival = dequeued_at
                    + self.machines[index].uplink_delay
                    + self.link_delay
                    + self.machines[recipient].downlink_delay;
                let inbox = &mut self.hosts[recipient].inbox;
                let position = inbox.partition_point(|(other, ..)| *other <= arrival);
                inbox.insert(position, (arrival, source, datagram));
            }
        }
    }
}
