//! Settlement at a real site: the state machine on the node's thread, and SQLite on another.

use crate::worker::{Job, Worker};
use nexbridge_settlement::store::StoreResponse;
use nexbridge_settlement::{Identity, Interval, Settlement};
use nexbridge_types::{
    Channel, Instant, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use std::{io, thread};

const JOB_QUEUE_LENGTH: usize = 4;

pub struct LedgerService {
    settlement: Settlement,
    jobs: SyncSender<Job>,
    responses: Receiver<StoreResponse>,
    /// A request that found the queue full of checkpoints.
    unsent_request: Option<Job>,
    saved_interval: Option<Interval>,
    saved_interval_observer: Box<dyn Fn(Interval) + Send>,
}

impl LedgerService {
    /// Starts the store's thread, which calls `wake` whenever [`Service::poll_output`] has work.
    /// Errors of the disk are logged and retried; they suspend settlement but never dispatch.
    pub fn start(
        secret: &SecretKey,
        manifest: &NodeManifest,
        data_directory: &Path,
        wake: Box<dyn Fn() + Send>,
    ) -> io::Result<Self> {
        let (job_sender, job_receiver) = sync_channel(JOB_QUEUE_LENGTH);
        let (response_sender, response_receiver) = sync_channel(1);
        let worker = Worker {
            directory: data_directory.to_owned(),
            identity: Identity::new(manifest),
            jobs: job_receiver,
            responses: response_sender,
            wake,
        };
        (thread::Builder::new().name("ledger".into())).spawn(move || worker.run())?;
        Ok(Self {
            settlement: Settlement::new(secret, manifest, rand::random()),
            jobs: job_sender,
            responses: response_receiver,
            unsent_request: None,
            saved_interval: None,
            saved_interval_observer: Box::new(|_| {}),
        })
    }

    /// Calls `observer` whenever the newest interval that is saved on all links changes.
    pub fn observe_saved_interval(&mut self, observer: impl Fn(Interval) + Send + 'static) {
        self.saved_interval_observer = Box::new(observer);
    }
}

impl Service for LedgerService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.settlement.handle_event(now, event);
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        if let Ok(response) = self.responses.try_recv() {
            self.settlement.handle_store_response(now, response);
            if let Some(interval) = self.settlement.get_saved_interval()
                && self.saved_interval.replace(interval) != Some(interval)
            {
                (self.saved_interval_observer)(interval);
            }
        }
        let request = (self.settlement.poll_store_request(now)).map(|r| Job::Request(Box::new(r)));
        if let Some(job) = request.or(self.unsent_request.take())
            && let Err(TrySendError::Full(job)) = self.jobs.try_send(job)
        {
            self.unsent_request = Some(job);
        }
        if let Some(checkpoint) = self.settlement.poll_checkpoint() {
            // If the queue is full, the next checkpoint supersedes this one.
            self.jobs
                .try_send(Job::Checkpoint(Box::new(checkpoint)))
                .ok();
        }
        self.settlement.poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.settlement.poll_timeout()
    }
}
