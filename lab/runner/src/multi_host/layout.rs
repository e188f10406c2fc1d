//! The hosts file, and the host and address of every node.

use anyhow::{Context, Result, ensure};
use nexbridge_fleet::topology::assign_hosts;
use nexbridge_scenario::Scenario;
use nexbridge_types::NodeId;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;

const DEFAULT_FIRST_PORT: u16 = 10_000;
/// Runs the operator and the gateways without a host of their own, and defines time 0. It runs no site.
pub const OPERATOR_HOST_INDEX: usize = 0;

/// Every host computes the same layout.
pub struct Layout {
    /// The IP address and first port of each host. Its nodes use the ports after that one.
    pub hosts: Vec<SocketAddr>,
    /// The host index and address of each node.
    pub nodes: BTreeMap<NodeId, (usize, SocketAddr)>,
}

impl Layout {
    pub fn load(hosts_path: &Path, scenario: &Scenario) -> Result<Self> {
        let text = std::fs::read_to_string(hosts_path).map_err(anyhow::Error::from);
        (text.and_then(|text| Self::new(parse_hosts(&text)?, scenario)))
            .with_context(|| hosts_path.display().to_string())
    }

    fn new(lines: Vec<HostLine>, scenario: &Scenario) -> Result<Self> {
        let hosts: Vec<_> = lines.iter().map(|line| line.address).collect();
        let site_host_indexes: Vec<_> = (OPERATOR_HOST_INDEX + 1..lines.len())
            .filter(|&index| lines[index].gateway_ids.is_empty())
            .collect();
        ensure!(
            !site_host_indexes.is_empty(),
            "expected one line for the operator's host and at least one without gateways for sites"
        );
        let is_loopback = |host: &SocketAddr| host.ip().is_loopback();
        ensure!(
            hosts.iter().all(is_loopback) || !hosts.iter().any(is_loopback),
            "some hosts resolve to a loopback address, which the other hosts cannot reach"
        );
        let site_ids = || scenario.sites.iter().map(|site| site.id);
        let site_hosts = assign_hosts(site_ids(), &scenario.links, site_host_indexes.len())?;
        let sites = site_ids().zip(site_hosts.into_iter().map(|index| site_host_indexes[index]));
        let gateways = assign_gateways(&lines, scenario.settings.gateway_count)?;
        let mut last_addresses = hosts.clone();
        let mut nodes = BTreeMap::new();
        for (id, host_index) in sites.chain(gateways) {
            let address = &mut last_addresses[host_index];
            address.set_port(
                address.port().checked_add(1).with_context(|| {
                    format!("the ports from {} exceed 65535", hosts[host_index])
                })?,
            );
            nodes.insert(id, (host_index, *address));
        }
        let mut ranges: Vec<_> = hosts.iter().zip(&last_addresses).collect();
        ranges.sort();
        for pair in ranges.windows(2) {
            let ((first, last), (next, _)) = (pair[0], pair[1]);
            ensure!(
                last < next,
                "the host {first} uses ports up to {}, which overlap those of {next}",
                last.port()
            );
        }
        Ok(Self { hosts, nodes })
    }

    /// By gateway index. A gateway serves its API on the TCP port with the number of its UDP port.
    pub fn list_gateway_addresses(&self) -> Vec<SocketAddr> {
        let gateways = self.nodes.iter().filter(|(id, _)| id.is_gateway());
        gateways.map(|(_, node)| node.1).collect()
    }

    pub fn list_node_ids(&self, host_index: usize) -> Vec<NodeId> {
        let nodes = self.nodes.iter().filter(|(_, node)| node.0 == host_index);
        nodes.map(|(id, _)| *id).collect()
    }
}

/// A host's public address need not be that of a local interface, so it binds the wildcard.
pub fn get_listen_address(address: SocketAddr) -> SocketAddr {
    match address.ip().is_loopback() {
        true => address,
        false => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
    }
}

/// A line of the hosts file.
struct HostLine {
    address: SocketAddr,
    /// A host that names gateways runs only them.
    gateway_ids: Vec<NodeId>,
}

/// Parses lines of `HOST` or `HOST:FIRST_PORT`, each with optional gateways such as `g0`. `#` starts a comment.
fn parse_hosts(text: &str) -> Result<Vec<HostLine>> {
    let lines = (text.trim_start_matches('\u{feff}').lines())
        .map(|line| line.split('#').next().unwrap_or_default().trim());
    (lines.zip(1..).filter(|(line, _)| !line.is_empty()))
        .map(|(line, line_number)| parse_host(line).with_context(|| format!("line {line_number}")))
        .collect()
}

fn parse_host(line: &str) -> Result<HostLine> {
    let mut words = line.split_whitespace();
    let name = words.next().unwrap_or_default();
    let addresses = match name.contains(':') {
        true => name.to_socket_addrs(),
        false => (name, DEFAULT_FIRST_PORT).to_socket_addrs(),
    };
    let address = (addresses.with_context(|| format!("cannot resolve `{name}`"))?)
        .find(|address| address.is_ipv4() && address.port() != 0)
        .with_context(|| format!("expected an IPv4 address and a port above 0, found `{name}`"))?;
    let parse_gateway = |word: &str| {
        (word.parse().ok().filter(|id: &NodeId| id.is_gateway()))
            .with_context(|| format!("expected a gateway such as g0, found `{word}`"))
    };
    Ok(HostLine {
        address,
        gateway_ids: words.map(parse_gateway).collect::<Result<_>>()?,
    })
}

/// Returns each gateway's host index, which is the operator's unless a line names the gateway.
fn assign_gateways(lines: &[HostLine], gateway_count: u8) -> Result<BTreeMap<NodeId, usize>> {
    let gateway_ids: Vec<_> = (0..gateway_count).map(NodeId::from_gateway_index).collect();
    let mut host_indexes = BTreeMap::new();
    for (host_index, line) in lines.iter().enumerate() {
        for &id in &line.gateway_ids {
            ensure!(
                gateway_ids.contains(&id),
                "the scenario has no gateway {id}; its gateway_count is {gateway_count}"
            );
            let earlier_index = host_indexes.insert(id, host_index);
            ensure!(earlier_index.is_none(), "the gateway {id} is named twice");
        }
    }
    for id in gateway_ids {
        host_indexes.entry(id).or_insert(OPERATOR_HOST_INDEX);
    }
    Ok(host_indexes)
}
