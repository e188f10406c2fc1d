//! The layout of a fleet directory, and the creation of a fleet with generated keys.

use crate::build::{FleetSettings, build_manifest};
use crate::files::{NODE_MANIFEST, create_secret_key_file, write_manifest, write_secret_key};
use crate::launch::NodeLaunch;
use anyhow::{Context, Result, ensure};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{Manifest, Member, Nameplate, NodeId, NodeManifest, SecretKey, Signed};
use rayon::prelude::*;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// The paths inside a fleet directory. Keys and manifests are outside the data directories.
#[derive(Clone, Debug)]
pub struct FleetDirectory {
    pub root: PathBuf,
}

impl FleetDirectory {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.root.join("fleet.manifest")
    }

    pub fn get_authority_key_path(&self) -> PathBuf {
        self.root.join("authority.key")
    }

    pub fn get_operator_key_path(&self) -> PathBuf {
        self.root.join("operator.key")
    }

    pub fn get_key_path(&self, id: NodeId) -> PathBuf {
        self.root.join(format!("keys/{id}.key"))
    }

    pub fn get_node_manifest_path(&self, id: NodeId) -> PathBuf {
        self.root.join(format!("manifests/{id}.manifest"))
    }

    pub fn get_data_path(&self, id: NodeId) -> PathBuf {
        self.root.join(format!("data/{id}"))
    }

    pub fn get_plan_path(&self) -> PathBuf {
        self.root.join("launch.json")
    }

    /// The battery simulator's input.
    pub fn get_sites_path(&self) -> PathBuf {
        self.root.join("simulated-sites.csv")
    }

    /// The manifest file with which node `id` starts.
    pub fn get_installed_manifest_path(&self, id: NodeId) -> PathBuf {
        if id.is_gateway() {
            self.get_manifest_path()
        } else {
            self.get_node_manifest_path(id)
        }
    }

    pub(crate) fn create_subdirectories(&self, names: &[&str]) -> Result<()> {
        names.iter().try_for_each(|name| {
            let path = self.root.join(name);
            fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))
        })
    }

    pub(crate) fn check_has_no_fleet(&self) -> Result<()> {
        for path in [
            self.get_manifest_path(),
            self.get_authority_key_path(),
            self.get_operator_key_path(),
        ] {
            ensure!(
                !path.exists(),
                "{} exists; choose a directory without a fleet",
                path.display()
            );
        }
        Ok(())
    }

    /// Creates the root with the authority's files. Refuses a root that already contains a fleet.
    pub(crate) fn install_authority(
        &self,
        manifest: &Signed<Manifest>,
        authority: &SecretKey,
        operator: Option<&SecretKey>,
    ) -> Result<()> {
        self.check_has_no_fleet()?;
        self.create_subdirectories(&["manifests"])?;
        write_secret_key(&self.get_authority_key_path(), authority)?;
        if let Some(operator) = operator {
            write_secret_key(&self.get_operator_key_path(), operator)?;
        }
        write_manifest(&self.get_manifest_path(), manifest)
    }

    /// Writes the sites' manifests without synchronizing them. A gateway uses the full manifest.
    pub(crate) fn install_node_manifests(
        &self,
        excerpts: Vec<NodeManifest>,
        authority: &SecretKey,
    ) -> Result<()> {
        let files: Vec<_> = (excerpts.into_par_iter())
            .filter(|excerpt| !excerpt.member.id.is_gateway())
            .map(|excerpt| {
                let path = self.get_node_manifest_path(excerpt.member.id);
                (path, NODE_MANIFEST.encode(&Signed::new(excerpt, authority)))
            })
            .collect();
        // Creating a file locks its directory, so more threads would only spin.
        files.into_iter().try_for_each(|(path, content)| {
            fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))
        })
    }

    /// Writes each node's key and manifest without synchronizing them. A node creates its own data
    /// directory.
    pub(crate) fn install_nodes(
        &self,
        nodes: Vec<(NodeManifest, &SecretKey)>,
        authority: &SecretKey,
    ) -> Result<()> {
        self.create_subdirectories(&["keys", "manifests", "data"])?;
        let (excerpts, secrets): (Vec<_>, Vec<_>) = (nodes.into_iter())
            .map(|(excerpt, secret)| {
                let path = self.get_key_path(excerpt.member.id);
                (excerpt, (path, secret))
            })
            .unzip();
        let install_keys = || {
            (secrets.iter())
                .try_for_each(|(path, secret)| create_secret_key_file(path, secret).map(drop))
        };
        let (keys, manifests) = rayon::join(install_keys, || {
            self.install_node_manifests(excerpts, authority)
        });
        keys.and(manifests)
    }
}

/// A fleet whose keys are all generated in one place: a lab or a demonstration.
#[derive(Clone, Debug)]
pub struct FleetSpecification {
    pub sites: Vec<(NodeId, Nameplate)>,
    /// Links between sites. Gateway links are added.
    pub links: Vec<(NodeId, NodeId)>,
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
        let manifest = build_manifest(
            members,
            &self.links,
            authority.derive_public_keys().signing,
            vec![operator.derive_public_keys().signing],
            self.settings,
        )?;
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
