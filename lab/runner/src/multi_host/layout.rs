//! The hosts file, and the host and address of every node.

use anyhow::{Context, Result, ensure};
use nexbridge_fleet::topology::assign_hosts;
use nexbridge_scenario::Scenario;
use nexbridge_types::NodeId;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;

const DEFAULT_FIRST_PORT: u16 = 10_000;
/// Runs the gateways and the operator, and defines time 0. It runs no site.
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

    fn new(hosts: Vec<SocketAddr>, scenario: &Scenario) -> Result<Self> {
        ensure!(
            hosts.len() >= 2,
            "expected one line for the operator's host and at least one for sites, found {}",
            hosts.len()
        );
        let is_loopback = |host: &SocketAddr| host.ip().is_loopback();
        ensure!(
            hosts.iter().all(is_loopback) || !hosts.iter().any(is_loopback),
            "some hosts resolve to a loopback address, which the other hosts cannot reach"
        );
        let site_ids = || scenario.sites.iter().map(|site| site.id);
        let site_hosts = assign_hosts(site_ids(), &scenario.links, hosts.len() - 1)?;
        let sites = site_ids().zip(site_hosts.into_iter().map(|index| index + 1));
        let gateways = (0..scenario.settings.gateway_count)
            .map(|index| (NodeId::from_gateway_index(index), OPERATOR_HOST_INDEX));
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

/// Parses lines of `HOST` or `HOST:FIRST_PORT`. `#` starts a comment.
fn parse_hosts(text: &str) -> Result<Vec<SocketAddr>> {
    let lines = (text.trim_start_matches('\u{feff}').lines())
        .map(|line| line.split('#').next().unwrap_or_default().trim());
    (lines.zip(1..).filter(|(line, _)| !line.is_empty()))
        .map(|(line, line_number)| {
            let addresses = match line.contains(':') {
                true => line.to_socket_addrs(),
                false => (line, DEFAULT_FIRST_PORT).to_socket_addrs(),
            };
            (addresses.map_err(anyhow::Error::from))
                .and_then(|mut addresses| {
                    (addresses.find(|address| address.is_ipv4() && address.port() != 0))
                        .context("expected an IPv4 address and a port above 0")
                })
                .with_context(|| format!("line {line_number}: cannot resolve `{line}`"))
        })
        .collect()
}
