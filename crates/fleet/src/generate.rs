//! The creation of a fleet with generated keys.

use crate::build::{FleetSettings, build_manifest};
use crate::directory::FleetDirectory;
use crate::launch::NodeLaunch;
use crate::zoning::ZoneChange;
use anyhow::{Result, ensure};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::zone::Zoning;
use nexbridge_types::{Manifest, Member, Nameplate, NodeId, SecretKey, Signed};
use rayon::prelude::*;
use std::net::SocketAddr;
use std::path::Path;

/// A fleet whose keys are all generated in one place: a lab or a demonstration.
#[derive(Clone, Debug)]
pub struct FleetSpecification {
    pub sites: Vec<(NodeId, Nameplate)>,
    /// Links between sites. Gateway links are added.
    pub links: Vec<(NodeId, NodeId)>,
    pub zoning: Zoning,
    pub gateway_count: u8,
    pub settings: FleetSettings,
    /// Derives every key, so that each host can create its share of one fleet without file
    /// transfers. Anyone who knows the seed has all keys: use it in a lab only. `None` is random.
    pub key_seed: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct NodeSettings {
    /// The address in the manifest, to which peers send.
    pub address: Option<SocketAddr>,
    /// `None` for a node on another host, for which no file is written.
    pub launch: Option<NodeLaunch>,
}

/// The result of `create_fleet_directory`.
pub struct CreatedFleet {
    pub directory: FleetDirectory,
    pub manifest: Signed<Manifest>,
    pub operator: SecretKey,
    /// This host's nodes: sites, then gateways, each sorted by id.
    pub nodes: Vec<(NodeId, NodeLaunch)>,
}

/// A manifest with all of its secret keys, in memory.
pub struct GeneratedFleet {
    pub manifest: Manifest,
    pub authority: SecretKey,
    pub operator: SecretKey,
    /// In the order of `manifest.members`.
    pub secrets: Vec<SecretKey>,
}

impl FleetSpecification {
    /// Generates the keys and the manifest without writing a file.
    pub fn generate_fleet(
        &self,
        mut get_address: impl FnMut(NodeId) -> Option<SocketAddr>,
    ) -> Result<GeneratedFleet> {
        let root = self.key_seed.map_or_else(rand::random, |seed| {
            blake3::derive_key("nexbridge v1 lab seed", &seed.to_le_bytes())
        });
        let derive_key =
            |name: &str| SecretKey::from_bytes(blake3::keyed_hash(&root, name.as_bytes()).into());
        let mut nodes = self.sites.clone();
        nodes.sort_unstable_by_key(|node| node.0);
        nodes.extend(list_gateway_ids(self.gateway_count)?.map(|id| (id, Nameplate::default())));
        let addresses: Vec<_> = nodes.iter().map(|node| get_address(node.0)).collect();
        let (members, secrets) = (nodes.into_par_iter().zip(addresses))
            .map(|((id, nameplate), address)| {
                let secret = derive_key(&id.to_string());
                (
                    Member::new(id, secret.derive_public_keys(), address, nameplate),
                    secret,
                )
            })
            .unzip();
        let (authority, operator) = (derive_key("authority"), derive_key("operator"));
        let mut manifest = build_manifest(
            members,
            &self.links,
            authority.derive_public_keys().signing,
            vec![operator.derive_public_keys().signing],
            self.settings,
        )?;
        ZoneChange::from(self.zoning.clone()).apply_to_manifest(&mut manifest)?;
        Ok(GeneratedFleet {
            manifest,
            authority,
            operator,
            secrets,
        })
    }
}

pub(crate) fn list_gateway_ids(gateway_count: u8) -> Result<impl Iterator<Item = NodeId>> {
    ensure!(
        (1..=MAX_GATEWAY_COUNT).contains(&gateway_count),
        "the gateway count is {gateway_count}, expected 1 to {MAX_GATEWAY_COUNT}"
    );
    Ok((0..gateway_count).map(NodeId::from_gateway_index))
}

/// Writes the keys and manifests of this host's nodes into `root`.
///
/// `get_settings` is called once per node: sites, then gateways, each in the order of their ids.
/// The per-node files are not synchronized to disk.
pub fn create_fleet_directory(
    root: &Path,
    specification: &FleetSpecification,
    mut get_settings: impl FnMut(NodeId) -> NodeSettings,
) -> Result<CreatedFleet> {
    let mut launches = Vec::new();
    let fleet = specification.generate_fleet(|id| {
        let settings = get_settings(id);
        launches.push(settings.launch);
        settings.address
    })?;
    let directory = FleetDirectory::new(std::path::absolute(root)?);
    let manifest = Signed::new(fleet.manifest, &fleet.authority);
    directory.install_authority(&manifest, &fleet.authority, Some(&fleet.operator))?;
    let excerpts = manifest
        .value
        .build_node_manifests()
        .into_iter()
        .zip(&fleet.secrets);
    let (nodes, excerpts) = (excerpts.zip(launches))
        .filter_map(|(node, launch)| Some(((node.0.member.id, launch?), node)))
        .unzip();
    directory.install_nodes(excerpts, &fleet.authority)?;
    Ok(CreatedFleet {
        directory,
        manifest,
        operator: fleet.operator,
        nodes,
    })
}
