//! Settlement at a real site: the state machine on the node's thread, and SQLite on another.

use crate::worker::{Job, Worker};
use nexbridge_settlement_v1::store::{CheckpointWrite, StoreResponse};
use nexbridge_settlement_v1::{Identity, Interval, Settlement};
use nexbridge_types::{
    Channel, Instant, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::{io, thread};

/// One request and one checkpoint.
const JOB_QUEUE_LENGTH: usize = 2;

pub struct LedgerService {
    settlement: Settlement,
    jobs: SyncSender<Job>,
    responses: Receiver<StoreResponse>,
    queued_checkpoint: Weak<CheckpointWrite>,
    is_store_busy: bool,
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
            queued_checkpoint: Weak::new(),
            is_store_busy: true,
            saved_interval: None,
            saved_interval_observer: Box::new(|_| {}),
        })
    }

    /// Whether the store's thread owes a response.
    pub fn is_store_busy(&self) -> bool {
        self.is_store_busy
    }

    /// Calls `observer` whenever the newest interval that is saved on all links changes.
    pub fn observe_saved_interval(&mut self, observer: impl Fn(Interval) + Send + 'static) {
        self.saved_interval_observer = Box::new(observer);
    }

    fn send_job(&self, job: Job) {
        (self.jobs.try_send(job))
            .expect("the store's thread runs, and its queue has a slot per kind");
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
            self.is_store_busy = false;
            self.settlement.handle_store_response(now, response);
            if let Some(interval) = self.settlement.get_saved_interval()
                && self.saved_interval.replace(interval) != Some(interval)
            {
                (self.saved_interval_observer)(interval);
            }
        }
        if let Some(request) = self.settlement.poll_store_request(now) {
            self.is_store_busy = true;
            self.send_job(Job::Request(Box::new(request)));
        }
        // While one checkpoint awaits the disk, the newest one stays in `settlement`.
        if self.queued_checkpoint.strong_count() == 0
            && let Some(checkpoint) = self.settlement.poll_checkpoint()
        {
            let checkpoint = Arc::new(checkpoint);
            self.queued_checkpoint = Arc::downgrade(&checkpoint);
            self.send_job(Job::Checkpoint(checkpoint));
        }
        self.settlement.poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.settlement.poll_timeout()
    }
}
