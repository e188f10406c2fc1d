//! `fleet init`: creates a fleet from a list of sites or from enrollment requests.

use crate::generate::list_gateway_ids;
use crate::host::{BATTERY_PROCESS_NAME, HostPlan, Program};
use crate::staging::create_staged_fleet;
use crate::topology::endpoint::map_endpoints;
use crate::topology::mesh::{MeshKind, generate_mesh};
use crate::topology::{assign_hosts, propose_links};
use crate::validate::validate_manifest;
use crate::{
    FleetDirectory, FleetSettings, FleetSpecification, NodeLaunch, Role, build_manifest,
    generate_secret_key, write_manifest,
};
use anyhow::{Context, Result, ensure};
use nexbridge_battery::UNITS_PER_PORT;
use nexbridge_tables::input::write_zoned_sites;
use nexbridge_tables::{Link, Site};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{Manifest, Member, NodeId, Signed};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

pub use crate::host::systemd::Installation;

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// The first of each range of consecutive ports on a host.
#[derive(Clone, Copy, Debug)]
pub struct Ports {
    /// UDP, one per node.
    pub mesh: u16,
    /// TCP on loopback, one per gateway of the fleet.
    pub http: u16,
    /// TCP on loopback, one per `UNITS_PER_PORT` sites.
    pub battery: u16,
}

/// A fleet with generated keys and simulated batteries.
pub struct SimulatedFleet {
    /// Sorted by id.
    pub sites: Vec<Site>,
    /// `None` generates a random mesh.
    pub links: Option<Vec<Link>>,
    pub zoning: nexbridge_types::zone::Zoning,
    pub gateway_count: u8,
    pub settings: FleetSettings,
    /// If empty, `operator.key` is generated.
    pub operator_keys: Vec<SignerKey>,
    pub ports: Ports,
    /// If empty, the fleet directory itself runs all nodes on loopback.
    pub hosts: Vec<IpAddr>,
    pub installation: Installation,
}

struct Host {
    ip: IpAddr,
    plan: HostPlan,
    sites: Vec<Site>,
    node_count: usize,
}

impl Host {
    /// Adds a node at the host's next UDP port and returns its address.
    fn add_node(&mut self, id: NodeId, role: Role, ports: Ports) -> Result<SocketAddr> {
        let listen = offset_address(self.ip, ports.mesh, self.node_count)?;
        self.node_count += 1;
        self.plan.processes.insert(
            id.to_string(),
            Program::Node(NodeLaunch { listen, role }).into(),
        );
        Ok(listen)
    }

    fn add_site(&mut self, site: Site, ports: Ports) -> Result<SocketAddr> {
        let index = self.sites.len();
        self.sites.push(site);
        let battery = offset_address(LOOPBACK, ports.battery, index / UNITS_PER_PORT)?;
        if index == 0 {
            let simulator = Program::BatterySimulator { listen: battery };
            self.plan
                .processes
                .insert(BATTERY_PROCESS_NAME.into(), simulator.into());
        }
        let battery_unit = (index % UNITS_PER_PORT + 1) as u8;
        self.add_node(
            site.id,
            Role::Site {
                battery,
                battery_unit,
            },
            ports,
        )
    }
}

fn offset_address(ip: IpAddr, first_port: u16, offset: usize) -> Result<SocketAddr> {
    let port = u16::try_from(usize::from(first_port) + offset).ok().with_context(|| {
        format!("host {ip} needs more than the {offset} ports from {first_port} to 65535; use more hosts or a lower port")
    })?;
    Ok(SocketAddr::new(ip, port))
}

impl SimulatedFleet {
    /// Writes the fleet directory and, with `hosts`, a bundle per host under `hosts/<IP>`.
    pub fn create_directory(self, directory: &FleetDirectory) -> Result<Manifest> {
        self.installation.validate()?;
        let mut distinct_ips = BTreeSet::new();
        for ip in &self.hosts {
            ensure!(distinct_ips.insert(ip), "host {ip} is listed twice");
            ensure!(
                ip.is_ipv4() == self.hosts[0].is_ipv4(),
                "host {ip} mixes IPv4 and IPv6"
            );
        }
        let ips = if self.hosts.is_empty() {
            &[LOOPBACK][..]
        } else {
            &self.hosts
        };
        let mut hosts: Vec<_> = (ips.iter())
            .map(|&ip| Host {
                ip,
                plan: HostPlan::default(),
                sites: Vec::new(),
                node_count: 0,
            })
            .collect();
        let ids: Vec<_> = self.sites.iter().map(|site| site.id).collect();
        let links = self
            .links
            .unwrap_or_else(|| generate_mesh(MeshKind::Random, &ids, 0));
        let mut placements = BTreeMap::new();
        for (site, host_index) in self
            .sites
            .iter()
            .zip(assign_hosts(ids, &links, hosts.len())?)
        {
            placements.insert(
                site.id,
                (host_index, hosts[host_index].add_site(*site, self.ports)?),
            );
        }
        for (index, id) in list_gateway_ids(self.gateway_count)?.enumerate() {
            let host_index = index * hosts.len() / usize::from(self.gateway_count);
            let role = Role::Gateway {
                http: offset_address(LOOPBACK, self.ports.http, index)?,
            };
            placements.insert(
                id,
                (
                    host_index,
                    hosts[host_index].add_node(id, role, self.ports)?,
                ),
            );
        }

        let specification = FleetSpecification {
            sites: self
                .sites
                .iter()
                .map(|site| (site.id, site.nameplate))
                .collect(),
            links,
            gateway_count: self.gateway_count,
            settings: self.settings,
            zoning: self.zoning,
            key_seed: None,
        };
        let mut fleet = specification.generate_fleet(|id| Some(placements[&id].1))?;
        let operator = self.operator_keys.is_empty().then_some(&fleet.operator);
        if operator.is_none() {
            fleet.manifest.parameters.operator_keys = self.operator_keys;
            validate_manifest(&fleet.manifest)?;
        }
        let manifest = Signed::new(fleet.manifest, &fleet.authority);
        let mut shares = vec![Vec::new(); hosts.len()];
        for node in manifest
            .value
            .build_node_manifests()
            .into_iter()
            .zip(&fleet.secrets)
        {
            shares[placements[&node.0.member.id].0].push(node);
        }
        create_staged_fleet(directory, |staging| {
            staging.install_authority(&manifest, &fleet.authority, operator)?;
            hosts.par_iter().zip(shares).try_for_each(|(host, nodes)| {
                let mut bundle = staging.clone();
                if !self.hosts.is_empty() {
                    bundle.root.push(format!("hosts/{}", host.ip));
                    self.installation.write_units(&bundle, &host.plan)?;
                    if host.node_count > host.sites.len() {
                        write_manifest(&bundle.get_manifest_path(), &manifest)?;
                    }
                }
                bundle.install_nodes(nodes, &fleet.authority)?;
                write_zoned_sites(&bundle.get_sites_path(), &host.sites, &specification.zoning)?;
                host.plan.save(&bundle)
            })
        })?;
        Ok(manifest.value)
    }
}

/// Creates a fleet whose owners keep their own keys. `members` holds the sites and the gateways.
///
/// Without `links`, it generates a mesh. Without `operator_keys`, it generates `operator.key`.
pub fn create_enrolled_fleet(
    directory: &FleetDirectory,
    members: Vec<Member>,
    links: Option<Vec<Link>>,
    mut operator_keys: Vec<SignerKey>,
    settings: FleetSettings,
) -> Result<Manifest> {
    let links = links.map_or_else(|| generate_reachable_mesh(&members), Ok)?;
    let authority = generate_secret_key();
    let operator = operator_keys.is_empty().then(generate_secret_key);
    operator_keys.extend(
        operator
            .iter()
            .map(|secret| secret.derive_public_keys().signing),
    );
    let manifest = build_manifest(
        members,
        &links,
        authority.derive_public_keys().signing,
        operator_keys,
        settings,
    )?;
    let manifest = Signed::new(manifest, &authority);
    create_staged_fleet(directory, |staging| {
        staging.install_authority(&manifest, &authority, operator.as_ref())?;
        staging.install_node_manifests(manifest.value.build_node_manifests(), &authority)
    })?;
    Ok(manifest.value)
}

/// Returns a mesh in which every link can work.
fn generate_reachable_mesh(members: &[Member]) -> Result<Vec<Link>> {
    let endpoints = map_endpoints(members);
    let ids = Vec::from_iter(endpoints.keys().copied().filter(|id| !id.is_gateway()));
    let mut links = generate_mesh(MeshKind::Random, &ids, 0);
    links.retain(|(a, b)| endpoints[a].can_link_to(endpoints[b]));
    links.extend(propose_links(&endpoints, &links)?);
    Ok(links)
}
