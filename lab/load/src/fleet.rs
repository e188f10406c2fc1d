//! Creates the fleet, and starts its network, gateways and entry sites.

use crate::Arguments;
use crate::entry_site::spawn_entry_site;
use crate::inlet::{Inlet, spawn_inlet_thread};
use crate::relay::RelayService;
use crate::report::{GatewayUsage, Save};
use crate::virtual_site::VirtualSite;
use anyhow::{Context, Result};
use nexbridge_api::settlement::SettlementStatus;
use nexbridge_client::{ClientOptions, GatewayClient};
use nexbridge_fleet::generate::GeneratedFleet;
use nexbridge_fleet::{
    FleetDirectory, FleetSettings, FleetSpecification, NodeLaunch, NodeSettings, ProcessSet, Role,
    build_node_command, create_fleet_directory, raise_file_limit,
};
use nexbridge_node::read_wall_clock;
use nexbridge_runner::emulator::{Emulator, LinkModel};
use nexbridge_scenario::{Delivery, GeneratorOptions, NetworkModel, Settings, generate_scenario};
use nexbridge_settlement::Schedule;
use nexbridge_types::{Manifest, NodeId, NodeManifest};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

/// The emulator and the inlets each get a thread for this many cores, and at least two. The gateways need the rest.
const CORES_PER_THREAD: usize = 4;
/// Besides the inlets' sockets.
const RESERVED_FILE_COUNT: usize = 1_024;

/// Applies the same conditions to every link.
struct UniformLinks(NetworkModel, SmallRng);

impl LinkModel for UniformLinks {
    fn route_datagram(&mut self, _: std::time::Instant, _: usize, _: usize) -> Delivery {
        (self.0).route_datagram(&mut self.1, 0.0, NodeId(0), NodeId(1))
    }
}

/// Dropping it kills the gateways. The entry sites end with the process.
pub struct Fleet {
    pub schedule: Schedule,
    pub emulator: Emulator,
    /// The index of an id is its node index in the emulator.
    node_ids: Vec<NodeId>,
    gateways: ProcessSet<NodeId>,
    program: PathBuf,
    directory: FleetDirectory,
    launches: BTreeMap<NodeId, NodeLaunch>,
}

impl Fleet {
    pub fn start(arguments: &Arguments, directory: &Path) -> Result<(Self, Receiver<Save>)> {
        let settings = Settings {
            loss_percent: arguments.loss_percent,
            round_trip_ms: arguments.round_trip_ms,
            jitter_ms: arguments.jitter_ms,
            ..Settings::default()
        };
        let scenario = generate_scenario(&GeneratorOptions {
            site_count: arguments.sites,
            ..GeneratorOptions::default()
        })?;
        let specification = FleetSpecification {
            sites: Vec::from_iter(scenario.sites.iter().map(|site| (site.id, site.nameplate))),
            links: scenario.links,
            gateway_count: settings.gateway_count,
            settings: FleetSettings {
                settlement_interval_s: arguments.interval,
                ..FleetSettings::new(read_wall_clock(None))
            },
            zoning: Default::default(),
            key_seed: Some(rand::random()),
        };
        let site_ids = specification.sites.iter().map(|(id, _)| *id);
        let gateway_ids = (0..settings.gateway_count).map(NodeId::from_gateway_index);
        let node_ids = Vec::from_iter(site_ids.chain(gateway_ids));
        let thread_count = (std::thread::available_parallelism()?.get() / CORES_PER_THREAD).max(2);
        let models = (0..thread_count).map(|_| {
            let model = NetworkModel::new(&settings, &[], rand::random());
            UniformLinks(model, SmallRng::from_os_rng())
        });
        let emulator = Emulator::start(node_ids.len(), models.collect(), None)?;

        let addresses = emulator.get_addresses();
        let get_index = |id| node_ids.binary_search(&id).expect("`id` is a member");
        let get_address = |id| Some(addresses.get_relay_address(get_index(id)).into());
        let get_listen_address = |id| addresses.get_listen_address(get_index(id)).into();
        let generated = specification.generate_fleet(get_address)?;
        let created = create_fleet_directory(&directory.join("fleet"), &specification, |id| {
            let launch = NodeLaunch {
                listen: get_listen_address(id),
                role: Role::Gateway {
                    http: (Ipv4Addr::LOCALHOST, 0).into(),
                },
            };
            NodeSettings {
                address: get_address(id),
                launch: id.is_gateway().then_some(launch),
            }
        })?;

        let default_program = std::env::current_exe()?.with_file_name("nexbridged");
        let program = arguments.program.as_ref().unwrap_or(&default_program);
        let mut gateways = ProcessSet::new()?;
        for (id, launch) in &created.nodes {
            let mut command = build_node_command(program, &created.directory, *id, launch);
            command.stderr(File::create(directory.join(format!("{id}.log")))?);
            gateways.spawn(*id, command)?;
        }

        let (save_sender, save_receiver) = channel();
        let floods = Arc::default();
        let relays = build_relays(&generated);
        raise_file_limit((relays.len() + RESERVED_FILE_COUNT) as u64)?;
        let mut inlets_by_thread: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (manifest, mut sites) in relays {
            if arguments.age.is_some() {
                sites.iter_mut().for_each(VirtualSite::skip_clearings);
            }
            let id = manifest.member.id;
            let secret = &generated.secrets[get_index(id)];
            let listen: SocketAddr = get_listen_address(id);
            let service = RelayService::new(&manifest, sites, save_sender.clone());
            if manifest.find_inlet_gateway().is_some() {
                let neighbor_ids = manifest.neighbors.iter().map(|member| member.id);
                let thread_index = neighbor_ids.fold(id, NodeId::min).0 as usize % thread_count;
                let inlet = Inlet::new((&manifest, secret), listen, service)?;
                inlets_by_thread
                    .entry(thread_index)
                    .or_default()
                    .push(inlet);
            } else {
                let socket = UdpSocket::bind(listen)?;
                spawn_entry_site((manifest, secret), socket, service, Arc::clone(&floods))?;
            }
        }
        for inlets in inlets_by_thread.into_values() {
            spawn_inlet_thread(inlets, Arc::clone(&floods))?;
        }
        let fleet = Self {
            schedule: Schedule::new(&generated.manifest.parameters),
            emulator,
            node_ids,
            gateways,
            program: program.clone(),
            directory: created.directory,
            launches: created.nodes.into_iter().collect(),
        };
        Ok((fleet, save_receiver))
    }

    pub fn get_node_index(&self, id: NodeId) -> usize {
        self.node_ids.binary_search(&id).expect("`id` is a member")
    }

    /// Omits a gateway that has exited.
    pub fn read_gateway_usages(&self) -> BTreeMap<NodeId, GatewayUsage> {
        let read_usage = |id: &NodeId| {
            let usage = GatewayUsage::read(self.gateways.get_process_id(id)?);
            Some((*id, usage.ok()?))
        };
        self.gateways.list_keys().filter_map(read_usage).collect()
    }

    /// Restarts it without its settlement log.
    pub fn empty_gateway(&mut self, id: NodeId) -> Result<()> {
        self.gateways.kill(&[id]);
        fs::remove_dir_all(self.directory.get_data_path(id).join("settlement"))?;
        let mut command =
            build_node_command(&self.program, &self.directory, id, &self.launches[&id]);
        command.stderr(File::create(
            self.directory.get_data_path(id).with_extension("log"),
        )?);
        self.gateways.spawn(id, command)
    }

    /// Returns `None` while the gateway does not answer.
    pub fn fetch_settlement_status(&self, id: NodeId) -> Option<SettlementStatus> {
        let url = fs::read_to_string(self.directory.get_data_path(id).join("url")).ok()?;
        let options = ClientOptions {
            urls: vec![url.trim().to_owned()],
            ..ClientOptions::default()
        };
        GatewayClient::new(&options)
            .ok()?
            .fetch_settlement_status(0)
            .ok()
    }

    /// The leader is the gateway that has sent the most since the emulator's last statistics.
    pub fn kill_leader(&mut self) -> Result<NodeId> {
        let sent_bytes = self.emulator.take_statistics()?.sent_bytes;
        let leader = (self.gateways.list_keys().copied())
            .max_by_key(|id| sent_bytes[self.get_node_index(*id)])
            .context("no gateway runs")?;
        self.gateways.kill(&[leader]);
        Ok(leader)
    }
}

/// Returns the member indexes of each gateway's entry sites.
fn list_entry_indexes(manifest: &Manifest, excerpts: &[NodeManifest]) -> Vec<Vec<usize>> {
    let gateways = (excerpts.iter()).filter(|excerpt| excerpt.member.id.is_gateway());
    let list_indexes = |gateway: &NodeManifest| {
        let sites = (gateway.neighbors.iter()).filter(|neighbor| !neighbor.id.is_gateway());
        Vec::from_iter(sites.filter_map(|site| manifest.find_member_index(site.id)))
    };
    gateways.map(list_indexes).collect()
}

/// Splits `inlet_indexes` into sorted groups with at least one inlet of each gateway.
fn group_inlets(excerpts: &[NodeManifest], inlet_indexes: &[usize]) -> Vec<Vec<usize>> {
    let mut indexes_by_gateway: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &index in inlet_indexes {
        let gateway_id = excerpts[index]
            .find_inlet_gateway()
            .map(|gateway| gateway.id);
        indexes_by_gateway
            .entry(gateway_id)
            .or_default()
            .push(index);
    }
    let group_count = indexes_by_gateway.values().map(Vec::len).min().unwrap_or(0);
    let mut groups = vec![Vec::new(); group_count];
    for indexes in indexes_by_gateway.into_values() {
        for (rank, index) in indexes.into_iter().enumerate() {
            groups[rank % group_count].push(index);
        }
    }
    groups.iter_mut().for_each(|group| group.sort_unstable());
    groups
}

/// Returns the manifest of each entry site and inlet, with the sites that it relays for. Only a fleet without inlets uses the former.
fn build_relays(fleet: &GeneratedFleet) -> Vec<(NodeManifest, Vec<VirtualSite>)> {
    let manifest = &fleet.manifest;
    let excerpts = manifest.build_node_manifests();
    let entry_indexes = list_entry_indexes(manifest, &excerpts);
    let mut relays = BTreeMap::new();
    for indexes in &entry_indexes {
        for (rank, &index) in indexes.iter().enumerate() {
            // A link to an entry site of each other gateway replaces the paths through the omitted sites.
            let mut excerpt = excerpts[index].clone();
            excerpt.neighbors.retain(|member| member.id.is_gateway());
            let peers = entry_indexes.iter().filter_map(|others| others.get(rank));
            let peers = peers.filter(|peer| **peer != index);
            (excerpt.neighbors).extend(peers.map(|peer| manifest.members[*peer].clone()));
            excerpt.neighbors.sort_by_key(|member| member.id);
            excerpt.neighbors.dedup_by_key(|member| member.id);
            relays.insert(index, (excerpt, Vec::new()));
        }
    }
    let inlet_indexes =
        (0..excerpts.len()).filter(|index| excerpts[*index].find_inlet_gateway().is_some());
    let mut relay_indexes = Vec::from_iter(inlet_indexes);
    for group in group_inlets(&excerpts, &relay_indexes) {
        for &index in &group {
            let others = group.iter().filter(|other| **other != index);
            let excerpt = NodeManifest {
                neighbors: others
                    .map(|other| manifest.members[*other].clone())
                    .collect(),
                ..excerpts[index].clone()
            };
            relays.insert(index, (excerpt, Vec::new()));
        }
    }
    if relay_indexes.is_empty() {
        relay_indexes.extend(relays.keys());
    }
    // A breadth-first search from all relays.
    let mut queue = VecDeque::from_iter(relay_indexes.into_iter().map(|index| (index, index)));
    let mut is_visited = vec![false; excerpts.len()];
    while let Some((index, entry_index)) = queue.pop_front() {
        let excerpt = &excerpts[index];
        if excerpt.member.id.is_gateway() || std::mem::replace(&mut is_visited[index], true) {
            continue;
        }
        let (entry, sites) = (relays.get_mut(&entry_index)).expect("it is a relay");
        sites.push(VirtualSite::new(
            excerpt,
            fleet.secrets[index].clone(),
            &entry.member,
        ));
        let neighbors = excerpt.neighbors.iter();
        let indexes = neighbors.filter_map(|neighbor| manifest.find_member_index(neighbor.id));
        queue.extend(indexes.map(|index| (index, entry_index)));
    }
    relays.into_values().collect()
}
