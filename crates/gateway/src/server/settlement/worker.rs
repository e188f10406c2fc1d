//! The pool's thread. A failure of its disk stops settlement at this gateway, and nothing else.

use super::archiver::Archiver;
use super::disk::{DiskStore, empty_store, salvage_log};
use super::input_queue::{Input, Shared};
use super::link_thread::{LinkHandle, LinkInput};
use super::scrubber::Scrubber;
use super::site_queue::SiteQueue;
use super::state_witness::MEMORY_DIRECTORY;
use super::step_latency::StepLatency;
use nexbridge_fleet::update::ManifestStore;
use nexbridge_migration::manifest::version_1::is_version_1;
use nexbridge_node::{read_clock, read_wall_clock};
use nexbridge_settlement::gateway::{Pool, PoolStatus, Workers, build_withdrawal};
use nexbridge_types::{Instant, Manifest, NodeId, SecretKey, ServiceEvent};
use std::collections::BTreeSet;
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

/// The sites' messages wait for everything else, and a step takes only this many, about 30 ms of work.
const MAX_STEP_SITE_MESSAGE_COUNT: usize = 512;
/// The inputs of this period share one commit, one log entry and one message to each gateway.
const MIN_STEP_PERIOD: Duration = Duration::from_millis(10);
const RESTART_DELAY: Duration = Duration::from_secs(5);
/// A corrupt store is replaced by one with its log, and then by an empty one. Further copies that are
/// corrupt before they have been current would only fill the disk.
const MAX_REPLACEMENT_COUNT: u32 = 2;

/// Leaves a core each to the pool's thread, to dispatch, and to the peer links with the API.
fn start_workers() -> io::Result<Workers> {
    const RESERVED_CORE_COUNT: usize = 3;
    /// A step has no work for more.
    const MAX_THREAD_COUNT: usize = 12;
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = (core_count.saturating_sub(RESERVED_CORE_COUNT)).max(core_count / 2);
    Workers::start(thread_count.clamp(1, MAX_THREAD_COUNT))
}

pub(super) struct Worker {
    pub id: NodeId,
    pub secret: SecretKey,
    pub directory: PathBuf,
    pub manifests: ManifestStore,
    pub links: LinkHandle,
    pub shared: Arc<Shared>,
    pub inputs: Receiver<Input>,
    pub up_peers: BTreeSet<NodeId>,
    pub site_messages: SiteQueue,
}

impl Worker {
    /// Returns when the gateway stops.
    pub fn run(mut self) {
        let (mut replacement_time, mut replacement_count) = (read_clock(), 0);
        let mut previous_message = String::new();
        let mut is_restart = false;
        while let Err(error) = self.run_pool(is_restart) {
            is_restart = true;
            let message = format!(
                "settlement has stopped in {}: {error}",
                self.directory.display()
            );
            if message != previous_message {
                log::error!("{message}");
            }
            self.set_status(Err(message.clone()));
            previous_message = message;
            let sites = self.up_peers.iter().filter(|peer| !peer.is_gateway());
            self.links.send_input(LinkInput::Step {
                manifest: self.get_manifest(),
                outputs: sites.map(|peer| build_withdrawal(*peer)).collect(),
                awaits_gateways: false,
            });
            if Instant(self.shared.last_current_time.load(Ordering::Relaxed)) > replacement_time {
                replacement_count = 0;
            }
            if error.kind() == io::ErrorKind::InvalidData
                && replacement_count < MAX_REPLACEMENT_COUNT
                && self.replace_store(replacement_count == 0)
            {
                replacement_time = read_clock();
                replacement_count += 1;
            }
            let restart_time = read_clock() + RESTART_DELAY;
            while read_clock() < restart_time {
                match self.inputs.recv_timeout(restart_time - read_clock()) {
                    Ok(Input::Event(_, event)) => self.account_for_event(&event),
                    Err(RecvTimeoutError::Disconnected) => return,
                    _ => {}
                }
            }
        }
    }

    /// The corrupt files remain for a diagnosis. Returns `false` if they are still in use.
    fn replace_store(&self, keeps_log: bool) -> bool {
        let suffix = format!("corrupt-{}", read_wall_clock(None).0);
        let corrupt_name = format!("pool.{suffix}.sqlite");
        match keeps_log.then(|| salvage_log(&self.directory, &corrupt_name)) {
            Some(Ok(())) => {
                log::warn!(
                    "the corrupt file is now {corrupt_name}; replaying its intact log entries"
                );
                return true;
            }
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidData => {
                let message = format!(
                    "cannot copy the log out of the corrupt store in {}: {error}",
                    self.directory.display()
                );
                log::error!("{message}");
                self.set_status(Err(message));
                return false;
            }
            _ => {}
        }
        let path = self.directory.with_extension(suffix);
        let outcome = empty_store(&self.directory, &path);
        match &outcome {
            Ok(()) => log::warn!(
                "the corrupt files are now in {}; fetching the log from the other gateways",
                path.display()
            ),
            Err(error) => log::error!("cannot rename {}: {error}", self.directory.display()),
        }
        outcome.is_ok()
    }

    fn get_manifest(&self) -> Arc<Manifest> {
        self.manifests
            .get_manifest()
            .expect("a gateway has the full manifest")
    }

    fn run_pool(&mut self, is_restart: bool) -> io::Result<()> {
        let mut manifest = self.get_manifest();
        if is_version_1(&manifest.parameters) {
            return Err(io::Error::other(
                "the manifest is from release 0.1.0; run `nexbridge fleet upgrade` and `fleet publish`",
            ));
        }
        let mut store = DiskStore::open(&self.directory)?;
        store.attach_witness(
            Path::new(MEMORY_DIRECTORY),
            manifest.parameters.fleet_id,
            &self.secret,
        )?;
        let mut pool = Pool::new(
            read_clock(),
            manifest.clone(),
            self.id,
            &self.secret,
            rand::random(),
            store,
        )?;
        pool.set_workers(start_workers()?);
        if is_restart {
            self.links.send_input(LinkInput::PoolRestarted);
        }
        for &peer in &self.up_peers {
            pool.process_event(
                read_clock(),
                &ServiceEvent::LinkUp {
                    peer,
                    is_new_session: true,
                },
            )?;
        }
        let mut earliest_step_time = read_clock();
        let mut archiver = Archiver::default();
        let mut latency = StepLatency::default();
        let mut scrubber = Scrubber::default();

        loop {
            let timeout = if self.site_messages.is_empty() {
                pool.poll_timeout() - read_clock()
            } else {
                Duration::ZERO
            };
            let first = match self.inputs.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                first => first.ok(),
            };
            std::thread::sleep(earliest_step_time - read_clock());
            earliest_step_time = read_clock() + MIN_STEP_PERIOD;
            let newest_manifest = self.get_manifest();
            if !Arc::ptr_eq(&manifest, &newest_manifest) {
                manifest = newest_manifest;
                pool.set_manifest(read_clock(), manifest.clone())?;
            }
            pool.get_store_mut().has_peers =
                manifest.parameters.gateways.iterate_indexes().count() > 1;
            pool.set_published_revision(self.manifests.get_log_revision());
            let mut jobs = Vec::new();
            let mut outcome = Ok(());
            // After an error, the remaining events are still accounted for.
            for input in Vec::from_iter(first.into_iter().chain(self.inputs.try_iter())) {
                match input {
                    Input::Event(time, event) => match *event {
                        ServiceEvent::Message { peer, payload } if !peer.is_gateway() => {
                            self.shared
                                .queued_length
                                .fetch_sub(payload.len(), Ordering::Relaxed);
                            self.site_messages.push(peer, payload);
                        }
                        event => {
                            self.account_for_event(&event);
                            // Only a round's time matters. Any other would shorten the log's timeouts.
                            let now = if matches!(event, ServiceEvent::Round(_)) {
                                time
                            } else {
                                read_clock()
                            };
                            outcome = outcome.and_then(|()| pool.process_event(now, &event));
                        }
                    },
                    Input::Job(job) => jobs.push(job),
                    Input::Overflow => {
                        outcome =
                            outcome.and(Err(io::Error::other("the disk is too slow for the log")))
                    }
                }
            }
            outcome?;
            for (peer, payload) in
                std::iter::from_fn(|| self.site_messages.pop()).take(MAX_STEP_SITE_MESSAGE_COUNT)
            {
                pool.process_event(read_clock(), &ServiceEvent::Message { peer, payload })?;
            }
            let start_time = read_clock();
            let status = self.finish_step(&mut pool)?;
            if let Some(period) = status.period {
                archiver.run_due_step(start_time, &pool, period)?;
                self.shared.lock_archive_error().clone_from(&archiver.error);
            }
            if status.is_current && self.site_messages.is_empty() {
                scrubber.run_due_step(start_time, &mut pool)?;
            }
            pool.set_storage_latency(latency.record_step(start_time, read_clock()));
            // A job reads committed rows only.
            jobs.into_iter().try_for_each(|job| job(&mut pool))?;
        }
    }

    fn finish_step(&self, pool: &mut Pool<DiskStore>) -> io::Result<PoolStatus> {
        pool.run_step(read_clock())?;
        self.links.send_input(LinkInput::Step {
            manifest: pool.get_manifest().clone(),
            outputs: std::iter::from_fn(|| pool.take_output()).collect(),
            awaits_gateways: pool.awaits_gateways(read_clock()),
        });
        let status = pool.get_status(read_clock());
        self.set_status(Ok(status.clone()));
        if status.is_current && !status.has_lost_data {
            self.shared
                .last_current_time
                .store(read_clock().0, Ordering::Relaxed);
        }
        Ok(status)
    }

    fn account_for_event(&mut self, event: &ServiceEvent) {
        match event {
            ServiceEvent::LinkUp { peer, .. } => drop(self.up_peers.insert(*peer)),
            ServiceEvent::LinkDown { peer } => drop(self.up_peers.remove(peer)),
            ServiceEvent::Message { payload, .. } => drop(
                self.shared
                    .queued_length
                    .fetch_sub(payload.len(), Ordering::Relaxed),
            ),
            _ => {}
        }
    }

    fn set_status(&self, status: Result<PoolStatus, String>) {
        self.shared
            .last_step_time
            .store(read_clock().0, Ordering::Relaxed);
        *self
            .shared
            .status
            .lock()
            .expect("no holder of the status lock panics") = status;
    }
}
