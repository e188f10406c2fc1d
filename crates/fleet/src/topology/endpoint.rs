//! Which nodes can exchange datagrams, as far as the manifest tells.

use super::MIN_DEGREE;
use nexbridge_tables::Link;
use nexbridge_types::manifest::IpVersions;
use nexbridge_types::{Manifest, Member, NodeId};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// `None` for a node that only connects outward.
    pub(super) address: Option<IpAddr>,
    versions: IpVersions,
}

impl Endpoint {
    /// For a mesh without addresses: it can link to every other such endpoint.
    pub const UNRESTRICTED: Self = Self {
        address: Some(IpAddr::V4(Ipv4Addr::LOCALHOST)),
        versions: IpVersions::Both,
    };

    /// Whether this node can start the handshake of a link to `peer`.
    pub(super) fn can_connect_to(self, peer: Self) -> bool {
        (peer.address).is_some_and(|address| self.versions.supports_address(address))
    }

    pub fn can_link_to(self, peer: Self) -> bool {
        self.can_connect_to(peer) || peer.can_connect_to(self)
    }

    /// Completes a sentence about a link for which [`Self::can_link_to`] is false.
    pub fn describe_obstacle(self, peer: Self) -> &'static str {
        if self.address.or(peer.address).is_none() {
            "neither end has an address"
        } else {
            "one end uses IPv4 and the other IPv6"
        }
    }
}

/// Returns one per member. `members` must be the whole fleet.
pub fn list_endpoints(members: &[Member]) -> Vec<Endpoint> {
    let get_address = |member: &Member| Some(member.address?.ip());
    let versions = members
        .iter()
        .filter_map(get_address)
        .map(IpVersions::from_address);
    let ipv6_count = (versions.clone().filter(|other| *other == IpVersions::Ipv6)).count();
    let usual_version = if 2 * ipv6_count > versions.count() {
        IpVersions::Ipv6
    } else {
        IpVersions::Ipv4
    };
    let build_endpoint = |member: &Member| Endpoint {
        address: get_address(member),
        versions: member.find_ip_versions().unwrap_or(usual_version),
    };
    members.iter().map(build_endpoint).collect()
}

/// Like [`list_endpoints`], by id.
pub fn map_endpoints(members: &[Member]) -> BTreeMap<NodeId, Endpoint> {
    let ids = members.iter().map(|member| member.id);
    ids.zip(list_endpoints(members)).collect()
}

/// Gives IPv4 to each IPv6 site that states no versions and has too few possible neighbors without it, and returns their
/// ids. Most hosts with IPv6 can send over IPv4 too. `members` are those of a new fleet.
pub fn assume_dual_stack(members: &mut [Member]) -> Vec<NodeId> {
    let endpoints = list_endpoints(members);
    let site_indexes =
        Vec::from_iter((0..members.len()).filter(|&index| !members[index].id.is_gateway()));
    let count_peers = |index: usize, endpoint: Endpoint| {
        let others = site_indexes.iter().filter(|&&other| other != index);
        (others
            .filter(|&&other| endpoint.can_link_to(endpoints[other]))
            .take(MIN_DEGREE))
        .count()
    };
    let mut ids = Vec::new();
    for &index in &site_indexes {
        let (member, endpoint) = (&mut members[index], endpoints[index]);
        let dual_stack = Endpoint {
            versions: IpVersions::Both,
            ..endpoint
        };
        if member.ip_versions.is_none()
            && endpoint.versions == IpVersions::Ipv6
            && count_peers(index, endpoint) < count_peers(index, dual_stack)
        {
            member.ip_versions = Some(IpVersions::Both);
            ids.push(member.id);
        }
    }
    ids
}

/// Returns those of `links` that cannot work, each with the reason.
///
/// # Panics
/// If a link names an id that is not a member.
pub fn list_impossible_links(manifest: &Manifest, links: &[Link]) -> Vec<(Link, &'static str)> {
    let endpoints = list_endpoints(&manifest.members);
    let find_obstacle = |&(a, b): &Link| {
        let [first, second] = [a, b].map(|id| {
            endpoints[(manifest.find_member_index(id)).expect("links name members only")]
        });
        (!first.can_link_to(second)).then(|| ((a, b), first.describe_obstacle(second)))
    };
    links.iter().filter_map(find_obstacle).collect()
}
