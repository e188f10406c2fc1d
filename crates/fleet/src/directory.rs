//! The layout of a fleet directory.

use crate::files::{NODE_MANIFEST, create_secret_key_file, write_manifest, write_secret_key};
use anyhow::{Context, Result, ensure};
use nexbridge_types::{Manifest, NodeId, NodeManifest, SecretKey, Signed};
use rayon::prelude::*;
use std::fs;
use std::path::PathBuf;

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

    /// The adjustments that the treasurer has approved.
    pub fn get_approvals_path(&self) -> PathBuf {
        self.root.join("adjustments")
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
