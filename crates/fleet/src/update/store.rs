//! The durable log of signed updates, and the current manifest that results from it.

use super::checkpoint::{Checkpoint, CheckpointFile};
use super::delta::ManifestUpdate;
use super::envelope::{UPDATE, VerifiedUpdate};
use super::key_tracker::KeyTracker;
use crate::build::FIRST_REVISION;
use crate::files::{get_parent_directory, replace_file};
use crate::validate::validate_node_manifest;
use anyhow::{Context, Result, ensure};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::stop::KeyHistory;
use nexbridge_types::{Manifest, NodeId, NodeManifest};
use std::collections::VecDeque;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

const LOG_DIRECTORY_NAME: &str = "manifest-updates";
/// A checkpoint is due once a start would replay this many bytes. An update counts as at least a sixteenth of it.
const MAX_REPLAY_LENGTH: usize = 256 << 10;

/// One file per update, without gaps from revision 2 to `revision`.
pub(crate) struct UpdateLog {
    directory: PathBuf,
    authority_key: SignerKey,
    pub revision: u64,
    /// Hash of the update of `revision`.
    pub digest: [u8; 32],
    /// The newest updates, which are not on the disk yet.
    unstored: VecDeque<Vec<u8>>,
    /// Of the updates after the newest checkpoint. See `MAX_REPLAY_LENGTH`.
    replay_length: usize,
}

impl UpdateLog {
    /// Returns a log at the first revision. `replay_next` advances it over the stored updates.
    pub fn new(directory: PathBuf, authority_key: SignerKey) -> Self {
        Self {
            directory,
            authority_key,
            revision: FIRST_REVISION,
            digest: [0; 32],
            unstored: VecDeque::new(),
            replay_length: 0,
        }
    }

    fn get_path(&self, revision: u64) -> PathBuf {
        self.directory.join(format!("{revision}.update"))
    }

    fn get_stored_revision(&self) -> u64 {
        self.revision - self.unstored.len() as u64
    }

    pub fn read_update(&self, revision: u64) -> Result<Vec<u8>> {
        let unstored_index = revision.checked_sub(self.get_stored_revision() + 1);
        if let Some(content) = unstored_index.and_then(|index| self.unstored.get(index as usize)) {
            return Ok(content.clone());
        }
        self.read_file(revision)
    }

    fn read_file(&self, revision: u64) -> Result<Vec<u8>> {
        UPDATE.read_file(&self.get_path(revision), |content| Ok(content.to_vec()))
    }

    pub fn replay_next(&mut self) -> Result<Option<VerifiedUpdate>> {
        let path = self.get_path(self.revision + 1);
        if !path.exists() {
            return Ok(None);
        }
        UPDATE.read_file(&path, |content| {
            let update = self.verify_update(content)?;
            self.check_successor(&update)?;
            self.advance(content);
            Ok(Some(update))
        })
    }

    /// Continues after the update of `revision`, if its file has `digest`. Returns whether it has.
    fn skip_updates(&mut self, revision: u64, digest: [u8; 32]) -> bool {
        let is_stored =
            (self.read_file(revision)).is_ok_and(|content| blake3::hash(&content) == digest);
        if is_stored {
            (self.revision, self.digest) = (revision, digest);
        }
        is_stored
    }

    pub fn verify_update(&self, content: &[u8]) -> Result<VerifiedUpdate> {
        VerifiedUpdate::decode(content, self.authority_key)
    }

    fn check_successor(&self, update: &VerifiedUpdate) -> Result<()> {
        ensure!(
            update.revision == self.revision + 1 && update.previous_digest == self.digest,
            "revision {} does not continue the stored revision {}",
            update.revision,
            self.revision
        );
        Ok(())
    }

    /// Takes the next update, which the caller has verified. [`Self::store_updates`] makes it durable.
    pub fn append_update(&mut self, content: &[u8]) {
        self.unstored.push_back(content.to_vec());
        self.advance(content);
    }

    pub fn store_updates(&mut self) -> Result<()> {
        while let Some((path, content)) = self.find_unstored_update() {
            write_update_file(&path, &content)?;
            self.unstored.pop_front();
        }
        Ok(())
    }

    /// Returns the path and the content of the oldest update that is not on the disk.
    fn find_unstored_update(&self) -> Option<(PathBuf, Vec<u8>)> {
        let content = self.unstored.front()?.clone();
        Some((self.get_path(self.get_stored_revision() + 1), content))
    }

    fn advance(&mut self, content: &[u8]) {
        self.revision += 1;
        self.replay_length += content.len().max(MAX_REPLAY_LENGTH / 16);
        self.digest = blake3::hash(content).into();
    }
}

/// Returns the updates in a node's `data_directory`, up to the first that is unreadable or not signed by `authority_key`.
pub fn read_stored_updates(data_directory: &Path, authority_key: SignerKey) -> Vec<ManifestUpdate> {
    let mut log = UpdateLog::new(data_directory.join(LOG_DIRECTORY_NAME), authority_key);
    let read_next = || {
        (log.replay_next()
            .inspect_err(|error| log::warn!("{error:#}")))
        .ok()??
        .body
    };
    std::iter::from_fn(read_next).collect()
}

fn write_update_file(path: &Path, content: &[u8]) -> Result<()> {
    let directory = get_parent_directory(path);
    if !directory.is_dir() {
        fs::create_dir_all(directory)
            .and_then(|()| File::open(get_parent_directory(directory))?.sync_all())
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    replace_file(path, content)
}

/// The newer of the installed manifest and the result of the log.
struct Current {
    excerpt: NodeManifest,
    /// At a gateway only.
    manifest: Option<Arc<Manifest>>,
}

impl Current {
    fn apply_update(&mut self, update: &ManifestUpdate) {
        if update.parameters.revision > self.excerpt.parameters.revision {
            update.apply_to_excerpt(&mut self.excerpt);
            if let Some(manifest) = &mut self.manifest {
                update.apply_to_manifest(Arc::make_mut(manifest));
            }
        }
    }
}

struct Shared {
    /// Held during reads from the disk, so the event loop never locks it.
    log: Mutex<UpdateLog>,
    /// Held during writes instead of `log`, so that a disk that hangs delays no revision.
    writer: Mutex<()>,
    current: Mutex<Current>,
    /// `None` in a store without I/O.
    checkpoint_file: Option<CheckpointFile>,
    key_tracker: Mutex<KeyTracker>,
    log_revision: AtomicU64,
    /// Whether an update or a checkpoint is due to be written.
    has_unstored_updates: AtomicBool,
    has_had_link: AtomicBool,
    wake: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

/// A node's manifest with all updates that it has received. Clones share the state.
#[derive(Clone)]
pub struct ManifestStore(Arc<Shared>);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex
        .lock()
        .expect("no thread panics while it holds the manifest store")
}

impl ManifestStore {
    /// Applies the updates in `data_directory` that are newer than `installed`. Installing an older
    /// manifest file therefore does not roll the node back.
    pub fn open_site(installed: NodeManifest, data_directory: &Path) -> Self {
        Self::open(
            Current {
                excerpt: installed,
                manifest: None,
            },
            data_directory,
        )
    }

    /// Like `open_site`, and also keeps the full manifest current.
    pub fn open_gateway(installed: Manifest, id: NodeId, data_directory: &Path) -> Result<Self> {
        let excerpt = (installed.build_node_manifest(id))
            .with_context(|| format!("node {id} is not a member of the manifest"))?;
        Ok(Self::open(
            Current {
                excerpt,
                manifest: Some(Arc::new(installed)),
            },
            data_directory,
        ))
    }

    /// A store for [`super::ManifestService::without_io`], which holds no update yet. `manifest` is `None` at a site.
    pub fn without_io(excerpt: NodeManifest, manifest: Option<Arc<Manifest>>) -> Self {
        let log = UpdateLog::new(PathBuf::new(), excerpt.parameters.authority_key);
        let key_tracker = KeyTracker::new(&excerpt.parameters);
        Self::with_log(Current { excerpt, manifest }, log, key_tracker, None)
    }

    fn open(mut current: Current, data_directory: &Path) -> Self {
        let authority_key = current.excerpt.parameters.authority_key;
        let mut log = UpdateLog::new(data_directory.join(LOG_DIRECTORY_NAME), authority_key);
        let mut key_tracker = KeyTracker::new(&current.excerpt.parameters);
        let file = CheckpointFile::new(
            &log.directory,
            &current.excerpt,
            current.manifest.as_deref(),
        );
        if let Some(checkpoint) = file.read_checkpoint()
            && log.skip_updates(checkpoint.revision, checkpoint.digest)
        {
            (current.excerpt, current.manifest) = (checkpoint.excerpt, checkpoint.manifest);
            key_tracker = checkpoint.key_tracker;
        }
        while let Some(update) = log.replay_next().unwrap_or_else(|error| {
            log::warn!("{error:#}; fetching it again from a neighbor");
            None
        }) {
            let update = update.into_update(&current.excerpt.parameters);
            current.apply_update(&update);
            key_tracker.record_update(&update);
        }
        Self::with_log(current, log, key_tracker, Some(file))
    }

    fn with_log(
        current: Current,
        log: UpdateLog,
        key_tracker: KeyTracker,
        checkpoint_file: Option<CheckpointFile>,
    ) -> Self {
        Self(Arc::new(Shared {
            log_revision: AtomicU64::new(log.revision),
            has_unstored_updates: AtomicBool::new(log.replay_length >= MAX_REPLAY_LENGTH),
            checkpoint_file,
            has_had_link: AtomicBool::new(false),
            log: Mutex::new(log),
            writer: Mutex::default(),
            current: Mutex::new(current),
            key_tracker: Mutex::new(key_tracker),
            wake: OnceLock::new(),
        }))
    }

    pub fn get_node_manifest(&self) -> NodeManifest {
        lock(&self.0.current).excerpt.clone()
    }

    /// Returns the current full manifest without copying it. `None` at a site.
    pub fn get_manifest(&self) -> Option<Arc<Manifest>> {
        lock(&self.0.current).manifest.clone()
    }

    pub(super) fn get_operator_key_history(&self) -> KeyHistory {
        lock(&self.0.key_tracker).history.clone()
    }

    /// Whether any neighbor has accepted the key of this process.
    pub fn has_had_link(&self) -> bool {
        self.0.has_had_link.load(Ordering::Acquire)
    }

    pub(super) fn record_link(&self) {
        self.0.has_had_link.store(true, Ordering::Release);
    }

    /// The newest revision whose update this node has.
    pub fn get_log_revision(&self) -> u64 {
        self.0.log_revision.load(Ordering::Acquire)
    }

    /// Verifies an encoded update, applies it and stores it durably, if it is the next one. Blocks on
    /// disk I/O. If the disk fails, the result is an error, and the update applies nevertheless.
    ///
    /// Returns the newest stored revision. If that is lower than the update's, the caller must
    /// submit the revisions in between first. Repeating a stored update has no effect.
    pub fn submit_update(&self, content: &[u8]) -> Result<u64> {
        self.apply_update(content)?;
        self.store_updates()
    }

    /// Like [`Self::submit_update`], but writes nothing.
    pub fn apply_update(&self, content: &[u8]) -> Result<()> {
        let mut log = lock(&self.0.log);
        let update = log.verify_update(content)?;
        let revision = update.revision;
        if revision <= log.revision {
            ensure!(
                log.read_update(revision)
                    .is_ok_and(|stored| stored == content),
                "a different revision {revision} is already stored; the newest revision is {}",
                log.revision
            );
        } else if revision == log.revision + 1 {
            log.check_successor(&update)?;
            let mut candidate = Current {
                excerpt: self.get_node_manifest(),
                manifest: None,
            };
            let update = update.into_update(&candidate.excerpt.parameters);
            candidate.apply_update(&update);
            validate_node_manifest(&candidate.excerpt)?;
            log.append_update(content);
            lock(&self.0.key_tracker).record_update(&update);
            // Copy and change the full manifest outside the lock that the event loop takes.
            candidate = Current {
                excerpt: self.get_node_manifest(),
                manifest: self.get_manifest(),
            };
            candidate.apply_update(&update);
            let _previous = std::mem::replace(&mut *lock(&self.0.current), candidate);
            self.0.has_unstored_updates.store(true, Ordering::Release);
            self.0.log_revision.store(revision, Ordering::Release);
            self.wake_service();
        }
        Ok(())
    }

    pub(super) fn has_unstored_updates(&self) -> bool {
        self.0.has_unstored_updates.load(Ordering::Acquire)
    }

    /// Returns the newest revision once it is durable.
    pub(super) fn store_updates(&self) -> Result<u64> {
        self.store_updates_with(write_update_file)
    }

    pub(super) fn store_updates_with(
        &self,
        write_file: impl Fn(&Path, &[u8]) -> Result<()>,
    ) -> Result<u64> {
        let _writer = lock(&self.0.writer);
        loop {
            let log = lock(&self.0.log);
            let revision = log.revision;
            let Some((path, content)) = log.find_unstored_update() else {
                self.0.has_unstored_updates.store(false, Ordering::Release);
                self.renew_checkpoint(log);
                return Ok(revision);
            };
            drop(log);
            write_file(&path, &content).with_context(|| {
                format!(
                    "revision {revision} is in force, but a restart would have to fetch it again"
                )
            })?;
            lock(&self.0.log).unstored.pop_front();
        }
    }

    /// All updates of `log` must be on the disk.
    fn renew_checkpoint(&self, mut log: MutexGuard<UpdateLog>) {
        let Some(file) =
            (self.0.checkpoint_file.as_ref()).filter(|_| log.replay_length >= MAX_REPLAY_LENGTH)
        else {
            return;
        };
        log.replay_length = 0;
        let checkpoint = Checkpoint {
            revision: log.revision,
            digest: log.digest,
            excerpt: self.get_node_manifest(),
            manifest: self.get_manifest(),
            key_tracker: lock(&self.0.key_tracker).clone(),
        };
        drop(log);
        if let Err(error) = file.write_checkpoint(&checkpoint) {
            log::warn!("the next start will replay more manifest updates: {error:#}");
        }
    }

    /// If the update is damaged, the next start replays all, and so fetches it again.
    pub fn read_update(&self, revision: u64) -> Result<Vec<u8>> {
        let log = lock(&self.0.log);
        let content = log.read_update(revision);
        let content = content.and_then(|content| log.verify_update(&content).map(|_| content));
        if content.is_err()
            && revision <= log.revision
            && (self.0.checkpoint_file.as_ref()).is_some_and(CheckpointFile::remove_checkpoint)
        {
            log::warn!("manifest update {revision} is damaged; the next start will fetch it again");
        }
        content
    }

    pub(super) fn set_wake_function(&self, wake: Box<dyn Fn() + Send + Sync>) {
        assert!(
            self.0.wake.set(wake).is_ok(),
            "a manifest store has one service"
        );
    }

    pub(super) fn wake_service(&self) {
        if let Some(wake) = self.0.wake.get() {
            wake();
        }
    }
}
