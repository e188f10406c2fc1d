//! The sites that pass a large fleet's receipts to the gateways. See `journal/inlets.md`.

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

/// Returns the gateway of `site`, if that is an inlet or an entry site that would otherwise be one.
fn select_gateway(parameters: &FleetParameters, site: NodeId) -> Option<&Member> {
    let (site_spacing, gateways) = (parameters.inlets.site_spacing, &parameters.gateway_members);
    if site_spacing == 0 || site.is_gateway() {
        return None;
    }
    let hash = blake3::hash(&[&parameters.fleet_id[..], &site.0.to_le_bytes()].concat());
    let draw = u64::from_le_bytes(*hash.as_bytes().first_chunk()?);
    let index = draw.checked_rem(u64::from(site_spacing) * gateways.len() as u64)?;
    gateways.get(index as usize)
}

impl NodeManifest {
    /// Returns the gateway of which this site is an inlet. An entry site never is one.
    pub fn find_inlet_gateway(&self) -> Option<&Member> {
        let is_entry_site = self.neighbors.iter().any(|member| member.id.is_gateway());
        select_gateway(&self.parameters, self.member.id).filter(|_| !is_entry_site)
    }
}

impl Manifest {
    /// Returns the members for which [`NodeManifest::find_inlet_gateway`] returns `gateway`.
    pub fn list_inlets(&self, gateway: NodeId) -> Vec<&Member> {
        let gateway_links = self.links.iter().filter(|(_, peer)| peer.is_gateway());
        let entry_sites = BTreeSet::from_iter(gateway_links.map(|(site, _)| *site));
        Vec::from_iter(self.members.iter().filter(|member| {
            select_gateway(&self.parameters, member.id).is_some_and(|other| other.id == gateway)
                && !entry_sites.contains(&member.id)
        }))
    }
}
