//! The sites that pass a large fleet's receipts to the gateways. See `journal/inlets.md`.

use crate::manifest::IpVersions;
use crate::{FleetParameters, Manifest, Member, NodeId, NodeManifest};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// An *inlet* has a link to one gateway that carries only settlement's requests and replies. Each site derives from
/// its id whether it is one, so new members add inlets without a change to any other site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inlets {
    /// One site in this many is an inlet. Zero in a fleet without inlets.
    pub site_spacing: u32,
}

/// Returns the gateway of `site`, if that is an inlet or an entry site that would otherwise be one. The site can send to its address.
fn select_gateway<'a>(parameters: &'a FleetParameters, site: &Member) -> Option<&'a Member> {
    let site_spacing = parameters.inlets.site_spacing;
    if site_spacing == 0 || site.id.is_gateway() {
        return None;
    }
    let versions = site.find_ip_versions().unwrap_or(IpVersions::Both);
    let mut gateways = (parameters.gateway_members.iter()).filter(|gateway| {
        (gateway.address).is_some_and(|address| versions.supports_address(address.ip()))
    });
    let hash = blake3::hash(&[&parameters.fleet_id[..], &site.id.0.to_le_bytes()].concat());
    let draw = u64::from_le_bytes(*hash.as_bytes().first_chunk()?);
    let index = draw.checked_rem(u64::from(site_spacing) * gateways.clone().count() as u64)?;
    gateways.nth(index as usize)
}

impl NodeManifest {
    /// Returns the gateway of which this site is an inlet. An entry site never is one.
    pub fn find_inlet_gateway(&self) -> Option<&Member> {
        let is_entry_site = self.neighbors.iter().any(|member| member.id.is_gateway());
        select_gateway(&self.parameters, &self.member).filter(|_| !is_entry_site)
    }
}

impl Manifest {
    /// Returns the members for which [`NodeManifest::find_inlet_gateway`] returns `gateway`.
    pub fn list_inlets(&self, gateway: NodeId) -> Vec<&Member> {
        let gateway_links = self.links.iter().filter(|(_, peer)| peer.is_gateway());
        let entry_sites = BTreeSet::from_iter(gateway_links.map(|(site, _)| *site));
        Vec::from_iter(self.members.iter().filter(|member| {
            select_gateway(&self.parameters, member).is_some_and(|other| other.id == gateway)
                && !entry_sites.contains(&member.id)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Nameplate, SecretKey};

    fn build_member(id: NodeId, address: &str) -> Member {
        let keys = SecretKey::from_bytes([1; 32]).derive_public_keys();
        Member::new(id, keys, address.parse().ok(), Nameplate::default())
    }

    /// Returns the indexes of the gateways that 400 sites with `site_address` select.
    fn collect_gateway_indexes(gateway_addresses: &[&str], site_address: &str) -> Vec<u8> {
        let gateways = (0..).map(NodeId::from_gateway_index).zip(gateway_addresses);
        let parameters = FleetParameters {
            inlets: Inlets { site_spacing: 8 },
            gateway_members: gateways
                .map(|(id, address)| build_member(id, address))
                .collect(),
            ..FleetParameters::default()
        };
        let indexes = (0..400).filter_map(|id| {
            let site = build_member(NodeId(id), site_address);
            select_gateway(&parameters, &site)?.id.get_gateway_index()
        });
        Vec::from_iter(BTreeSet::from_iter(indexes))
    }

    #[test]
    fn inlet_selects_only_gateways_of_its_ip_version() {
        let addresses = ["192.0.2.1:1", "[2001:db8::1]:1", "192.0.2.2:1"];
        assert_eq!(collect_gateway_indexes(&addresses, "192.0.2.9:1"), [0, 2]);
        assert_eq!(collect_gateway_indexes(&addresses, "[2001:db8::9]:1"), [1]);
        assert_eq!(collect_gateway_indexes(&addresses, ""), [0, 1, 2]);
        assert!(collect_gateway_indexes(&addresses[..1], "[2001:db8::9]:1").is_empty());
    }
}
