//! A store in memory with the failure modes of a disk, for simulations and tests.

use crate::store::{Checkpoints, Entry, MAX_READ_COUNT, Series, StoreRequest, StoreResponse};
use crate::view::{LedgerView, TraceRows};
use crate::{Interval, Keyring, Masks, Settlement, Summary};
use nexbridge_types::{
    Channel, Instant, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct Contents {
    summary: Option<Summary>,
    /// That of `summary`, which is too large to scan at every query.
    saved_interval: Option<Interval>,
    entries: BTreeMap<(Series, Interval), Vec<u8>>,
    checkpoints: Option<Checkpoints>,
    synchronized_checkpoints: Option<Checkpoints>,
    keyring: Option<Keyring>,
    is_full: bool,
    overwrites_in_place: bool,
}

/// A handle to a simulated data directory. A clone refers to the same one.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// An independent copy, from which a site can restart to simulate a rollback.
    pub fn copy_contents(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock_contents().clone())))
    }

    /// Discards the writes that were not synchronized.
    pub fn cut_power(&self) {
        let mut contents = self.lock_contents();
        contents.checkpoints = contents.synchronized_checkpoints.clone();
    }

    pub fn set_full(&self, is_full: bool) {
        self.lock_contents().is_full = is_full;
    }

    /// Makes checkpoint writes succeed on a full disk, as on a file system without copy-on-write.
    pub fn allow_overwrites_in_place(&self) {
        self.lock_contents().overwrites_in_place = true;
    }

    /// The newest interval that is durably saved on all of the site's links.
    pub fn get_saved_interval(&self) -> Option<Interval> {
        self.lock_contents().saved_interval
    }

    /// The whole ledger, or `None` if nothing was committed.
    pub fn read_view(&self) -> Option<LedgerView> {
        let contents = self.lock_contents();
        let mut view = LedgerView::new(contents.summary.clone()?, 0..=Interval::MAX);
        for ((series, _), bytes) in &contents.entries {
            (view.add_entry(*series, bytes)).expect("a site's own entries are well-formed");
        }
        Some(view)
    }

    pub fn read_trace_rows(&self) -> TraceRows {
        (self.read_view().map(|view| view.build_trace_rows())).unwrap_or_default()
    }

    fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("no thread panics with the lock held")
    }
}

impl Contents {
    fn execute_request(&mut self, request: StoreRequest) -> StoreResponse {
        self.keyring = request.keyring.or(self.keyring.take());
        if let Some(commit) = request.commit {
            self.saved_interval = commit.summary.get_saved_interval();
            self.summary = Some(commit.summary);
            for (series, entry) in commit.entries {
                self.entries.insert((series, entry.interval), entry.bytes);
            }
        }
        let results = request.reads.iter().map(|read| {
            let keys =
                (read.series, *read.intervals.start())..=(read.series, *read.intervals.end());
            (self.entries.range(keys).take(MAX_READ_COUNT))
                .map(|(&(_, interval), bytes)| Entry {
                    interval,
                    bytes: bytes.clone(),
                })
                .collect()
        });
        StoreResponse::Completed(results.collect())
    }
}

/// [`Settlement`] on a [`MemoryDisk`]. Dropping it is a crash.
pub struct MemoryService {
    settlement: Settlement,
    disk: MemoryDisk,
    commit_latency: Duration,
    is_opened: bool,
    /// The request in progress, with the time at which it reaches the disk.
    request: Option<(Instant, StoreRequest)>,
    /// The response to a request that has reached the disk, with the time at which it arrives.
    response: Option<(Instant, StoreResponse)>,
}

impl MemoryService {
    /// `seed` must differ for every start. A commit becomes durable halfway through
    /// `commit_latency`, so a crash may come before or after that.
    pub fn new(
        secret: &SecretKey,
        manifest: &NodeManifest,
        disk: MemoryDisk,
        seed: u64,
        commit_latency: Duration,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(manifest.member.id.0.into());
        Self {
            settlement: Settlement::new(secret, manifest, rng.random()),
            disk,
            commit_latency,
            is_opened: false,
            request: None,
            response: None,
        }
    }

    pub fn set_masks(&mut self, masks: Masks) {
        self.settlement.set_masks(masks);
    }

    fn advance_store(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_opened, true) {
            let contents = self.disk.lock_contents();
            let response = StoreResponse::Opened {
                summary: contents.summary.clone().map(Box::new),
                checkpoints: contents.checkpoints.clone().map(Box::new),
                keyring: contents.keyring.clone(),
            };
            self.response = Some((now, response));
        }
        if let Some((_, request)) = self.request.take_if(|(time, _)| now >= *time) {
            let mut contents = self.disk.lock_contents();
            if contents.is_full && request.commit.is_some() {
                self.request = Some((now + FULL_DISK_RETRY_DELAY, request));
            } else {
                let time = now + self.get_half_latency(&request);
                self.response = Some((time, contents.execute_request(request)));
            }
        }
        if let Some((_, response)) = self.response.take_if(|(time, _)| now >= *time) {
            self.settlement.handle_store_response(now, response);
        }
        if let Some(request) = self.settlement.poll_store_request(now) {
            self.request = Some((now + self.get_half_latency(&request), request));
        }
        if let Some(write) = self.settlement.poll_checkpoint() {
            let mut contents = self.disk.lock_contents();
            if !contents.is_full || contents.overwrites_in_place {
                contents.checkpoints = Some(write.checkpoints);
                if write.is_synchronized {
                    contents.synchronized_checkpoints = contents.checkpoints.clone();
                }
            }
        }
    }

    fn get_half_latency(&self, request: &StoreRequest) -> Duration {
        match request.commit {
            Some(_) => self.commit_latency / 2,
            None => Duration::from_micros(100),
        }
    }
}

impl Service for MemoryService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.settlement.handle_event(now, event);
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.advance_store(now);
        self.settlement.poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let request_time = self.request.as_ref().map(|(time, _)| *time);
        let response_time = self.response.as_ref().map(|(time, _)| *time);
        let timeouts = [self.settlement.poll_timeout(), request_time, response_time];
        timeouts.into_iter().flatten().min()
    }
}
