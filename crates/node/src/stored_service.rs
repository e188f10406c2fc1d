//! Stores the orders of the stop service and of the baseline service, and shares those with other threads.

use crate::durable_file::{DurableFile, read_optional_file};
use nexbridge_commands::{
    BaselineService, StopService, StopSummary, StoredBaseline, StoredOrders, StoredService,
};
use nexbridge_types::{
    Channel, FleetParameters, Instant, NodeManifest, SecretKey, Service, ServiceEvent,
    ServiceOutput,
};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

const STOP_FILE_NAME: &str = "stop.bin";
const BASELINE_FILE_NAME: &str = "baseline.bin";

struct State<S> {
    service: S,
    /// It counts its versions as [`StoredService::poll_store`] does.
    file: DurableFile,
}

/// A service and its file. Clones share them. The neighbors supply the orders again, so an unreadable file does not
/// prevent a start.
pub struct ServiceHandle<S>(Arc<Mutex<State<S>>>);

pub type StopHandle = ServiceHandle<StopService>;
pub type BaselineHandle = ServiceHandle<BaselineService>;

impl<S> Clone for ServiceHandle<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl StopHandle {
    pub(crate) fn open(
        data_directory: &Path,
        parameters: &FleetParameters,
        gateway_secret: Option<SecretKey>,
    ) -> Self {
        let path = data_directory.join(STOP_FILE_NAME);
        let stored = read_optional_file(&path, |content| StoredOrders::decode(content, parameters));
        Self::new(
            StopService::new(parameters, stored.unwrap_or_default(), gateway_secret),
            path,
        )
    }

    pub fn get_summary(&self) -> Arc<StopSummary> {
        self.lock_state().service.get_summary()
    }
}

impl BaselineHandle {
    pub(crate) fn open(data_directory: &Path, manifest: &NodeManifest) -> Self {
        let path = data_directory.join(BASELINE_FILE_NAME);
        let stored = read_optional_file(&path, StoredBaseline::decode);
        Self::new(
            BaselineService::new(manifest, stored.unwrap_or_default()),
            path,
        )
    }
}

impl<S: StoredService> ServiceHandle<S> {
    fn new(service: S, path: PathBuf) -> Self {
        let file = DurableFile::new(path);
        Self(Arc::new(Mutex::new(State { service, file })))
    }

    fn lock_state(&self) -> MutexGuard<'_, State<S>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Calls `operation` under the lock, once the service knows which of its writes are stored.
    pub fn with_service<T>(&self, operation: impl FnOnce(&mut S) -> T) -> T {
        let State { service, file } = &mut *self.lock_state();
        service.handle_stored(file.get_stored_version());
        operation(service)
    }

    /// Returns why the newest orders are not on the disk, while writes fail.
    pub fn get_storage_error(&self) -> Option<String> {
        self.lock_state().file.get_error()
    }

    /// Blocks until the newest orders are stored, or one more write has failed.
    pub(crate) fn close_file(&self) {
        let mut state = self.lock_state();
        let replacement = DurableFile::new(state.file.get_path().into());
        let file = std::mem::replace(&mut state.file, replacement);
        drop(state);
        drop(file);
    }
}

impl<S: StoredService> Service for ServiceHandle<S> {
    fn get_channel(&self) -> Option<Channel> {
        self.lock_state().service.get_channel()
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.lock_state().service.handle_event(now, event);
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        let mut state = self.lock_state();
        // A node confirms a limit or a baseline only once it is stored.
        if state.service.has_unstored_content() {
            let version = state.file.get_stored_version();
            state.service.handle_stored(version);
        }
        let output = state.service.poll_output(now);
        if let Some(content) = state.service.poll_store() {
            state.file.write_content(content);
        }
        output
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.lock_state().service.poll_timeout()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_commands::{StopOrder, UnconfirmedOrder};
    use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest};
    use nexbridge_types::{FleetTime, NodeId, Signed};
    use std::time::Duration;

    fn wait_until(mut is_done: impl FnMut() -> bool) {
        let start = std::time::Instant::now();
        while !is_done() {
            assert!(start.elapsed() < Duration::from_secs(60), "timed out");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// The fleet has one gateway, and its site returns the gateway's register.
    #[test]
    fn stop_is_delivered_only_after_a_successful_write() {
        let mut parameters = build_manifest(1).parameters;
        parameters.gateway_keys = parameters.operator_keys.clone();
        let stop = StopOrder {
            fleet_id: parameters.fleet_id,
            sequence: 1,
            is_stopped: true,
            issued_at: FleetTime(1),
            operator_key: parameters.operator_keys[0],
        };
        let directory = tempfile::tempdir().unwrap();
        let mut handle = StopHandle::open(directory.path(), &parameters, Some(OPERATOR_SECRET));
        // No file can replace a directory.
        let path = directory.path().join(STOP_FILE_NAME);
        std::fs::create_dir(&path).unwrap();
        let link_up = ServiceEvent::LinkUp {
            peer: NodeId(0),
            is_new_session: true,
        };
        handle.handle_event(Instant(0), &link_up);
        let signed = Signed::new(stop, &OPERATOR_SECRET);
        let id =
            handle.with_service(|service| service.submit_stop(Instant(0), FleetTime(1), signed));
        while let Some(output) = handle.poll_output(Instant(0)) {
            if let ServiceOutput::SendReliable { peer, payload } = output {
                handle.handle_event(Instant(0), &ServiceEvent::Message { peer, payload });
            }
        }
        let check_delivery = || handle.with_service(|service| service.check_stop_delivery(id));
        wait_until(|| handle.get_storage_error().is_some());
        assert_eq!(check_delivery(), Err(UnconfirmedOrder::NotStored));

        std::fs::remove_dir(&path).unwrap();
        wait_until(|| check_delivery().is_ok());
        assert_eq!(handle.get_storage_error(), None);
        let reopened = StopHandle::open(directory.path(), &parameters, None);
        assert_eq!(reopened.get_summary(), handle.get_summary());
    }
}
