//! The services that replicate stops, the baseline and manifest updates, on a simulated disk.

use crate::disk::DataDirectory;
use nexbridge_commands::{
    BaselineService, StopService, StoredBaseline, StoredOrders, StoredService,
};
use nexbridge_fleet::update::{ManifestService, ManifestStore};
use nexbridge_gateway::view::OrderServices;
use nexbridge_types::{Instant, Manifest, NodeManifest, SecretKey};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// A kill within this time loses a write.
const WRITE_LATENCY: Duration = Duration::from_millis(30);
/// The revision of the first update.
const FIRST_UPDATE_REVISION: usize = 2;

pub struct CommandServices {
    pub stop: StopService,
    pub baseline: BaselineService,
    pub manifest: ManifestService,
    pub manifests: ManifestStore,
    stop_writer: FileWriter,
    baseline_writer: FileWriter,
}

#[derive(Default)]
struct FileWriter {
    /// With the times at which they are on the disk.
    unstored_contents: VecDeque<(Instant, Vec<u8>)>,
    stored_version: u64,
}

impl FileWriter {
    /// Starts and completes writes. Returns when the next one completes.
    fn advance_writes(
        &mut self,
        now: Instant,
        service: &mut impl StoredService,
        file: &mut Option<Vec<u8>>,
    ) -> Option<Instant> {
        let contents = service.poll_store();
        (self.unstored_contents).extend(contents.map(|content| (now + WRITE_LATENCY, content)));
        while let Some((_, content)) = (self.unstored_contents).pop_front_if(|write| write.0 <= now)
        {
            *file = Some(content);
            self.stored_version += 1;
            service.handle_stored(self.stored_version);
        }
        Some(self.unstored_contents.front()?.0)
    }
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
        let baseline = (directory.baseline_file.as_ref())
            .map(|content| StoredBaseline::decode(content).expect("the disk damages no file"));
        let gateway_secret = is_gateway.then(|| secret.clone());
        Self {
            stop: StopService::new(&parameters, stored.unwrap_or_default(), gateway_secret),
            manifest: ManifestService::without_io(manifests.clone()),
            baseline: BaselineService::new(
                &manifests.get_node_manifest(),
                baseline.unwrap_or_default(),
            ),
            manifests,
            stop_writer: FileWriter::default(),
            baseline_writer: FileWriter::default(),
        }
    }

    pub fn get_order_services(&mut self) -> OrderServices<'_> {
        OrderServices {
            stops: &mut self.stop,
            baseline: &mut self.baseline,
        }
    }

    /// Starts and completes writes. Returns when the next one completes.
    pub fn advance_disk(&mut self, now: Instant, directory: &mut DataDirectory) -> Option<Instant> {
        let deadlines = [
            (self.stop_writer).advance_writes(now, &mut self.stop, &mut directory.stop_file),
            (self.baseline_writer).advance_writes(
                now,
                &mut self.baseline,
                &mut directory.baseline_file,
            ),
        ];
        let updates = &mut directory.manifest_updates;
        let next_revision = (FIRST_UPDATE_REVISION + updates.len()) as u64;
        for revision in next_revision..=self.manifests.get_log_revision() {
            updates.push((self.manifests.read_update(revision)).expect("it is in memory"));
        }
        deadlines.into_iter().flatten().min()
    }
}
