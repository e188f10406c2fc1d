//! A node's own copy of what its updates have resulted in, which spares its next start their replay.
//!
//! It is a cache. A start ignores one that is damaged, or that another release or installed manifest has led to.

use super::key_tracker::KeyTracker;
use crate::files::replace_file;
use anyhow::Result;
use nexbridge_types::{Manifest, NodeManifest, SUPPORTED_LEVELS};
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// Of the newest update in it.
    pub revision: u64,
    pub digest: [u8; 32],
    pub excerpt: NodeManifest,
    /// At a gateway only.
    pub manifest: Option<Arc<Manifest>>,
    pub key_tracker: KeyTracker,
}

pub(super) struct CheckpointFile {
    path: PathBuf,
    /// Of the checksum. It covers all that a replay depends on besides the updates.
    key: [u8; 32],
}

impl CheckpointFile {
    /// `excerpt` and `manifest` are the installed ones.
    pub fn new(log_directory: &Path, excerpt: &NodeManifest, manifest: Option<&Manifest>) -> Self {
        let release = (env!("CARGO_PKG_VERSION"), SUPPORTED_LEVELS.highest);
        let hasher = postcard::to_io(
            &(release, excerpt, manifest),
            std::io::BufWriter::new(blake3::Hasher::new()),
        );
        let hasher = hasher.ok().and_then(|writer| writer.into_inner().ok());
        Self {
            path: log_directory.join("checkpoint"),
            key: hasher.expect("hashing is infallible").finalize().into(),
        }
    }

    pub fn read_checkpoint(&self) -> Option<Checkpoint> {
        let content = fs::read(&self.path).ok()?;
        let (bytes, checksum) = content.split_last_chunk::<32>()?;
        (blake3::keyed_hash(&self.key, bytes) == *checksum)
            .then(|| postcard::from_bytes(bytes).ok())?
    }

    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        let mut content = postcard::to_stdvec(checkpoint)?;
        content.extend(*blake3::keyed_hash(&self.key, &content).as_bytes());
        replace_file(&self.path, &content)
    }

    /// Returns whether there was one.
    pub fn remove_checkpoint(&self) -> bool {
        fs::remove_file(&self.path).is_ok()
    }
}
