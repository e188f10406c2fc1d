//! The services that replicate stops and manifest updates, on a simulated disk.

use crate::disk::DataDirectory;
use nexbridge_commands::{StopService, StoredOrders};
use nexbridge_fleet::update::{ManifestService, ManifestStore};
use nexbridge_types::{Instant, Manifest, NodeManifest, SecretKey};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// A kill within this time loses a write of the stop file.
const WRITE_LATENCY: Duration = Duration::from_millis(30);
/// The revision of the first update.
const FIRST_UPDATE_REVISION: usize = 2;

pub struct CommandServices {
    pub stop: StopService,
    pub manifest: ManifestService,
    pub manifests: ManifestStore,
    /// The contents of the stop file, with the times at which they are on the disk.
    unstored_contents: VecDeque<(Instant, Vec<u8>)>,
    stored_version: u64,
}

impl CommandServices {
    /// `excerpt` and `manifest` are the installed files.
    pub fn start(
        excerpt: &NodeManifest,
        manifest: &Arc<Manifest>,
        secret: &SecretKey,
        directory: &DataDirectory,
    ) -> Self {
        let is_gateway = excerpt.member.id.is_gateway();
        let manifests =
            ManifestStore::without_io(excerpt.clone(), is_gateway.then(|| manifest.clone()));
        for update in &directory.manifest_updates {
            (manifests.apply_update(update)).expect("an earlier process has applied the update");
        }
        let parameters = manifests.get_node_manifest().parameters;
        let stored = (directory.stop_file.as_ref()).map(|content| {
            StoredOrders::decode(content, &parameters).expect("the disk damages no file")
        });
        let gateway_secret = is_gateway.then(|| secret.clone());
        Self {
            stop: StopService::new(&parameters, stored.unwrap_or_default(), gateway_secret),
            manifest: ManifestService::without_io(manifests.clone()),
            manifests,
            unstored_contents: VecDeque::new(),
            stored_version: 0,
        }
    }

    /// Starts and completes writes. Returns when the next one completes.
    pub fn advance_disk(&mut self, now: Instant, directory: &mut DataDirectory) -> Option<Instant> {
        let contents = self.stop.poll_store();
        (self.unstored_contents).extend(contents.map(|content| (now + WRITE_LATENCY, content)));
        while let Some((_, content)) = (self.unstored_contents).pop_front_if(|write| write.0 <= now)
        {
            directory.stop_file = Some(content);
            self.stored_version += 1;
            self.stop.handle_stored(self.stored_version);
        }
        let updates = &mut directory.manifest_updates;
        let next_revision = (FIRST_UPDATE_REVISION + updates.len()) as u64;
        for revision in next_revision..=self.manifests.get_log_revision() {
            updates.push((self.manifests.read_update(revision)).expect("it is in memory"));
        }
        Some(self.unstored_contents.front()?.0)
    }
}
