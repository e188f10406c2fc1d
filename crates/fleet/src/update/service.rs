//! Connects the replicator to a node's links and to the store.

use super::ManifestStore;
use super::gateway_poll::PollingSites;
use super::host_names::{GATEWAY_LOOKUP_PERIOD, HostNames, NEIGHBOR_LOOKUP_PERIOD};
use super::replicator::{Job, JobResult, Replicator};
use super::sealed_transfer::SealedTransfer;
use nexbridge_types::{Channel, Instant, Service, ServiceEvent, ServiceOutput};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::Duration;

const STORAGE_RETRY_PERIOD: Duration = Duration::from_secs(1);

/// Carries the result of one job at a time.
type JobChannel = (SyncSender<JobResult>, Receiver<JobResult>);

/// Runs each storage job on a thread of its own, so an idle node has no extra thread.
pub struct ManifestService {
    replicator: Replicator,
    store: ManifestStore,
    replicator_jobs: JobChannel,
    sealed_transfer: SealedTransfer,
    transfer_jobs: JobChannel,
    host_names: HostNames,
    /// Writes the updates that have been applied.
    writer: Option<JoinHandle<()>>,
    /// When to start that again, while an update is not stored.
    retry_deadline: Option<Instant>,
    /// The revision up to which the other services know the operator keys, and whether a later one is known.
    key_history_version: (u64, bool),
    /// The log revision that the node has last been given.
    published_revision: u64,
    /// Whether jobs run on the caller's thread, and updates stay in memory.
    is_without_io: bool,
}

impl ManifestService {
    /// The node must have been started with `store.get_node_manifest()`. `wake` must make the node
    /// call `poll_output`; it is called from other threads.
    pub fn new(store: ManifestStore, wake: impl Fn() + Send + Sync + 'static) -> Self {
        store.set_wake_function(Box::new(wake));
        let replicator = Replicator::new(store.get_node_manifest(), store.get_log_revision());
        let woken_store = store.clone();
        Self {
            host_names: HostNames::new(move || woken_store.wake_service()),
            replicator,
            store,
            replicator_jobs: sync_channel(1),
            sealed_transfer: SealedTransfer::default(),
            transfer_jobs: sync_channel(1),
            writer: None,
            retry_deadline: None,
            key_history_version: (0, false),
            published_revision: 0,
            is_without_io: false,
        }
    }

    /// For the simulator: a service that starts no thread and writes no file.
    pub fn without_io(store: ManifestStore) -> Self {
        Self {
            is_without_io: true,
            ..Self::new(store, || {})
        }
    }

    /// Makes a gateway's service record the sites that poll it in `polling_sites`.
    pub fn with_polling_sites(mut self, polling_sites: PollingSites) -> Self {
        self.sealed_transfer = SealedTransfer::new(polling_sites);
        self
    }

    fn follow_host_names(&mut self, now: Instant) {
        let manifest = self.replicator.get_manifest();
        let neighbors = self.replicator.iterate_unlinked_neighbors();
        let gateways = (manifest.parameters.gateway_members.iter())
            .filter(|gateway| gateway.host_name.is_some())
            .filter(|gateway| {
                self.sealed_transfer.poller.is_polling()
                    || manifest.find_inlet_gateway() == Some(gateway)
            });
        let peers = (neighbors.map(|peer| (peer, NEIGHBOR_LOOKUP_PERIOD)))
            .chain(gateways.map(|peer| (peer, GATEWAY_LOOKUP_PERIOD)));
        if let Some((id, address)) = self.host_names.poll_address(now, peers) {
            log::info!("the host name of node {id} has the address {address}");
            self.replicator.set_address(id, address);
        }
    }

    fn start_writer(&mut self, now: Instant) {
        if self.is_without_io || !self.store.has_unstored_updates() {
            (self.writer, self.retry_deadline) = (None, None);
        } else if self.retry_deadline <= Some(now) {
            let is_retry = (self.retry_deadline.replace(now + STORAGE_RETRY_PERIOD)).is_some();
            let store = self.store.clone();
            let store_updates = move || match store.store_updates() {
                Ok(_) => store.wake_service(),
                Err(_) if is_retry => {}
                Err(error) => log::warn!("manifest update: {error:#}"),
            };
            if self.writer.as_ref().is_none_or(JoinHandle::is_finished) {
                self.writer = std::thread::Builder::new().spawn(store_updates).ok();
            }
        }
    }

    fn start_job(&self, job: Job, (result_sender, _): &JobChannel) {
        if self.is_without_io {
            return drop(result_sender.try_send(run_job(&self.store, job)));
        }
        let failure = match job {
            Job::Store { .. } => JobResult::Stored { is_accepted: false },
            Job::Load { revision } => JobResult::Loaded {
                revision,
                content: None,
            },
        };
        let (store, sender) = (self.store.clone(), result_sender.clone());
        let spawned = std::thread::Builder::new().spawn(move || {
            // The receiver is gone only if the node has stopped.
            let _ = sender.send(run_job(&store, job));
            store.wake_service();
        });
        if let Err(error) = spawned {
            log::warn!("cannot start a thread for manifest storage: {error}");
            drop(result_sender.try_send(failure));
            self.store.wake_service();
        }
    }
}

pub(super) fn run_job(store: &ManifestStore, job: Job) -> JobResult {
    let log_error = |error: &anyhow::Error| log::warn!("manifest update: {error:#}");
    match job {
        Job::Store { content } => {
            let previous_revision = store.get_log_revision();
            drop(store.apply_update(&content).inspect_err(log_error));
            JobResult::Stored {
                is_accepted: store.get_log_revision() > previous_revision,
            }
        }
        Job::Load { revision } => JobResult::Loaded {
            revision,
            content: store.read_update(revision).inspect_err(log_error).ok(),
        },
    }
}

impl Service for ManifestService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Manifest)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => {
                self.store.record_link();
                self.replicator
                    .handle_link_change(now, peer, true, is_new_session);
            }
            &ServiceEvent::LinkDown { peer } => {
                self.replicator.handle_link_change(now, peer, false, false)
            }
            &ServiceEvent::Drained { peer } => self.replicator.handle_drained(peer),
            ServiceEvent::Message { peer, payload } => {
                self.replicator.handle_message(now, *peer, payload)
            }
            ServiceEvent::SealedMessage { sender, payload } => {
                let fleet = self.store.get_manifest();
                (self.sealed_transfer).handle_message(
                    now,
                    *sender,
                    payload,
                    &self.replicator,
                    fleet.as_deref(),
                )
            }
            ServiceEvent::Round(report) => {
                self.replicator.handle_round(now, report);
                if report.holds_command {
                    self.sealed_transfer.poller.handle_connection(now);
                }
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        if let Ok(result) = self.replicator_jobs.1.try_recv() {
            self.replicator.handle_job_result(now, result);
        }
        if let Ok(result) = self.transfer_jobs.1.try_recv() {
            self.sealed_transfer.handle_job_result(result);
        }
        self.start_writer(now);
        let revision = self.store.get_log_revision();
        let version = (revision, self.replicator.is_behind(now));
        if std::mem::replace(&mut self.key_history_version, version) != version {
            let mut keys = self.store.get_operator_key_history();
            keys.is_incomplete = version.1;
            return Some(ServiceOutput::PublishOperatorKeyHistory(keys));
        }
        if std::mem::replace(&mut self.published_revision, revision) != revision {
            return Some(ServiceOutput::SetPublishedRevision(revision));
        }
        if revision > self.replicator.get_revision() {
            self.replicator
                .handle_stored_revision(now, revision, self.store.get_node_manifest());
            return self.poll_output(now);
        }
        self.follow_host_names(now);
        let previous_revision = self.replicator.get_manifest().parameters.revision;
        let output = (self.replicator.poll_output(now))
            .or_else(|| self.sealed_transfer.poll_output(now, &self.replicator));
        match &output {
            Some(ServiceOutput::ApplyManifest(manifest))
                if manifest.parameters.revision > previous_revision =>
            {
                let revision = manifest.parameters.revision;
                log::info!("applied manifest revision {revision}");
                if let Some(reason) = manifest.parameters.describe_outdated_release() {
                    log::warn!("this node is outdated: {reason}");
                }
                if manifest.neighbors.is_empty() {
                    log::warn!(
                        "revision {revision} retires this node or replaces its key; all links are closed"
                    );
                }
            }
            Some(_) => {}
            None => {
                let jobs = [
                    (self.replicator.poll_job(), &self.replicator_jobs),
                    (self.sealed_transfer.poll_job(), &self.transfer_jobs),
                ];
                let mut has_result = false;
                for (job, channel) in jobs {
                    if let Some(job) = job {
                        self.start_job(job, channel);
                        has_result = self.is_without_io;
                    }
                }
                if has_result {
                    return self.poll_output(now);
                }
            }
        }
        output
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.replicator
            .poll_timeout()
            .into_iter()
            .chain(self.retry_deadline)
            .chain(self.host_names.poll_timeout())
            .chain(self.sealed_transfer.poll_timeout(&self.replicator))
            .min()
    }
}
