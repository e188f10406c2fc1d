//! Signs new revisions in the fleet directory that holds the authority key.

use crate::FleetDirectory;
use crate::change::Change;
use crate::files::{read_manifest, read_secret_key, write_manifest, write_node_manifest};
use crate::topology::LiveState;
use crate::update::{MAX_UPDATE_LENGTH, ManifestUpdate, UpdateLog, encode_update};
use anyhow::{Context, Result, bail, ensure};
use nexbridge_tables::Link;
use nexbridge_types::manifest::RevisionRecord;
use nexbridge_types::{FleetTime, Manifest, NodeId, SecretKey, Signed};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Holds an exclusive lock on the authority key, so that no revision number is signed twice.
pub struct Authority {
    directory: FleetDirectory,
    secret: SecretKey,
    manifest: Manifest,
    log: UpdateLog,
    live_state: LiveState,
    _lock: File,
}

/// Reads a fleet's manifest. That of a fleet directory includes its `updates`, which are ahead of the file after
/// a restore or an interrupted change. Needs no key.
pub fn read_current_manifest(path: &Path) -> Result<Manifest> {
    let mut manifest = read_manifest(path)?.value;
    let directory = FleetDirectory::new(path.parent().unwrap_or(path));
    if directory.get_manifest_path() == path {
        replay_updates(&directory, &mut manifest)?;
    }
    Ok(manifest)
}

fn get_log_path(directory: &FleetDirectory) -> PathBuf {
    directory.root.join("updates")
}

/// Applies the stored updates that `manifest` lacks, and checks that it results from the others.
fn replay_updates(directory: &FleetDirectory, manifest: &mut Manifest) -> Result<UpdateLog> {
    let file_revision = manifest.parameters.revision;
    let log_path = get_log_path(directory);
    let mut log = UpdateLog::new(log_path.clone(), manifest.parameters.authority_key);
    while let Some(update) = log.replay_next()? {
        let update = update.into_update(&manifest.parameters);
        let revision = update.parameters.revision;
        if revision > file_revision {
            update.apply_to_manifest(manifest);
        }
        ensure!(
            revision > file_revision || is_in_history(&update, manifest),
            "{} does not result from revision {revision} in {}; replace it with an older copy, such \
             as that of the backup or of `fleet init`, and the updates will bring it up to date",
            directory.get_manifest_path().display(),
            log_path.display()
        );
    }
    Ok(log)
}

impl Authority {
    /// Waits for the lock, and completes a change that was interrupted after its update was stored.
    pub fn open(directory: &FleetDirectory) -> Result<Self> {
        let key_path = directory.get_authority_key_path();
        let secret = read_secret_key(&key_path)?;
        let lock = File::open(&key_path)?;
        lock.lock()?;
        let mut manifest = read_manifest(&directory.get_manifest_path())?.value;
        let authority_key = manifest.parameters.authority_key;
        ensure!(
            secret.derive_public_keys().signing == authority_key,
            "{} is not the authority key of this fleet",
            key_path.display()
        );
        let file_revision = manifest.parameters.revision;
        let log = replay_updates(directory, &mut manifest)?;
        if let Some(reason) = manifest.parameters.describe_outdated_release() {
            bail!(reason);
        }
        ensure!(
            log.revision >= file_revision,
            "the manifest has revision {file_revision}, but {} ends at revision {}; copy the missing \
             files from `manifest-updates` in any node's data directory",
            get_log_path(directory).display(),
            log.revision
        );
        let authority = Self {
            directory: directory.clone(),
            secret,
            manifest,
            log,
            live_state: LiveState::default(),
            _lock: lock,
        };
        if authority.log.revision > file_revision {
            authority.save_manifest()?;
        }
        Ok(authority)
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Makes later changes prefer live sites as neighbors.
    pub fn set_live_state(&mut self, live_state: LiveState) {
        self.live_state = live_state;
    }

    pub fn get_live_state(&self) -> &LiveState {
        &self.live_state
    }

    /// Returns the links that any revision has removed.
    pub fn read_former_links(&self) -> Result<BTreeSet<Link>> {
        let parameters = &self.manifest.parameters;
        let mut log = UpdateLog::new(get_log_path(&self.directory), parameters.authority_key);
        let mut links = BTreeSet::new();
        while let Some(update) = log.replay_next()? {
            links.extend(update.into_update(parameters).removed_links);
        }
        Ok(links)
    }

    /// Like [`Self::commit_change_at`], with the wall clock in place of the fleet time.
    pub fn commit_change(&mut self, change: &Change) -> Result<ManifestUpdate> {
        let time_ms = UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
        self.commit_change_at(change, FleetTime(time_ms))
    }

    /// Signs and stores the next revision. The running fleet learns it through `publish_updates`.
    pub fn commit_change_at(&mut self, change: &Change, time: FleetTime) -> Result<ManifestUpdate> {
        let mut next = change.derive_live_manifest(&self.manifest, &self.live_state)?;
        next.revisions.push(RevisionRecord {
            revision: next.parameters.revision,
            time,
            kind: change.get_kind(),
        });
        let update = ManifestUpdate::compute_difference(&self.manifest, &next);
        let content = encode_update(&update, self.log.digest, &self.secret);
        ensure!(
            content.len() <= MAX_UPDATE_LENGTH,
            "the update has {} bytes, more than the limit of {MAX_UPDATE_LENGTH}",
            content.len()
        );
        self.log.append_update(&content);
        self.log.store_updates()?;
        update.apply_to_manifest(&mut self.manifest);
        self.save_manifest()?;
        Ok(update)
    }

    fn save_manifest(&self) -> Result<()> {
        write_manifest(
            &self.directory.get_manifest_path(),
            &Signed::new(self.manifest.clone(), &self.secret),
        )
    }

    /// Writes the current manifest of node `id` and returns its path.
    pub fn export_node_manifest(&self, id: NodeId) -> Result<PathBuf> {
        let excerpt = (self.manifest.build_node_manifest(id))
            .with_context(|| format!("node {id} is not a member"))?;
        let path = self.directory.get_installed_manifest_path(id);
        if !id.is_gateway() {
            self.directory.create_subdirectories(&["manifests"])?;
            write_node_manifest(&path, &Signed::new(excerpt, &self.secret))?;
        }
        Ok(path)
    }

    /// Replaces the manifest file of every site that `is_selected` accepts.
    pub fn export_site_manifests(&self, is_selected: impl Fn(NodeId) -> bool + Sync) -> Result<()> {
        self.directory.create_subdirectories(&["manifests"])?;
        let excerpts = self.manifest.build_node_manifests().into_par_iter();
        excerpts
            .filter(|excerpt| !excerpt.member.id.is_gateway() && is_selected(excerpt.member.id))
            .try_for_each(|excerpt| {
                let path = self.directory.get_node_manifest_path(excerpt.member.id);
                write_node_manifest(&path, &Signed::new(excerpt, &self.secret))
            })
    }

    /// Sends one gateway every update that it lacks. `submit` passes an update to the gateway's
    /// `ManifestStore::submit_update` and returns the result.
    pub fn publish_updates(&self, mut submit: impl FnMut(&[u8]) -> Result<u64>) -> Result<()> {
        let newest = self.log.revision;
        ensure!(
            newest > crate::build::FIRST_REVISION,
            "the manifest has not changed since `fleet init`"
        );
        let mut stored = submit(&self.log.read_update(newest)?)?;
        while stored < newest {
            let next = stored + 1;
            stored = submit(&self.log.read_update(next)?)?;
            ensure!(stored >= next, "the gateway did not store revision {next}");
        }
        ensure!(
            stored == newest,
            "the gateway has revision {stored}, but this directory only has revision {newest}"
        );
        Ok(())
    }
}

/// Whether `manifest` can result from `update`. A restored directory may have signed a revision again.
fn is_in_history(update: &ManifestUpdate, manifest: &Manifest) -> bool {
    let revision = update.parameters.revision;
    if manifest.find_revision_time(revision) != update.record.map(|record| record.time) {
        return false;
    }
    if revision < manifest.parameters.revision {
        return true;
    }
    update.parameters == manifest.parameters
        && (update.members.iter()).all(|member| manifest.find_member(member.id) == Some(member))
        && (update.removed_members.iter()).all(|id| manifest.find_member(*id).is_none())
}
