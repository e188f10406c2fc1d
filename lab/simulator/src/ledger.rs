//! A site's settlement on a simulated disk, whose writes take time and may be cut off by a kill.

use nexbridge_settlement::rows::LedgerRows;
use nexbridge_settlement::store::{MemoryStore, StoreRequest, StoreResponse};
use nexbridge_settlement::{Entry, Interval, Sequence, SiteSettlement};
use nexbridge_types::{
    Channel, FleetTime, Instant, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Default)]
pub struct Ledger {
    store: MemoryStore,
    /// When each entry was stored as saved, in seconds from time 0.
    save_times_s: BTreeMap<Sequence, f64>,
}

impl Ledger {
    fn execute_request(&mut self, request: StoreRequest, time_s: f64) -> StoreResponse {
        for entry in request
            .entries
            .iter()
            .filter(|entry| entry.acknowledgement.is_some())
        {
            self.save_times_s
                .entry(entry.get_sequence())
                .or_insert(time_s);
        }
        self.store.execute_request(request)
    }

    pub fn has_entries(&self) -> bool {
        !self.store.entries.is_empty()
    }

    /// Whether the ledger holds every interval before `interval_count` as saved.
    pub fn is_complete(&self, interval_count: Interval) -> bool {
        let state = self.store.read_state();
        let acknowledgement = state.last_saved.and_then(|entry| entry.acknowledgement);
        state.gaps.is_empty()
            && acknowledgement.map_or(0, |last| last.value.next_interval) >= interval_count
    }

    pub fn list_rows(&self) -> LedgerRows {
        let entries = self.store.entries.iter();
        LedgerRows::from_entries(
            entries.map(|(sequence, entry)| (entry, self.save_times_s.get(sequence).copied())),
        )
    }

    pub fn find_last_saved_entry(&self) -> Option<&Entry> {
        self.store.list_saved_entries().next_back()
    }
}

pub struct LedgerService {
    pub settlement: SiteSettlement,
    pub has_approval: bool,
    commit_latency: Duration,
    /// The outstanding request, and when it becomes durable.
    request: Option<(Instant, StoreRequest)>,
}

impl LedgerService {
    pub fn start(
        now: Instant,
        wall_time: FleetTime,
        (manifest, secret): (&NodeManifest, &SecretKey),
        ledger: &Ledger,
        seed: [u8; 32],
        commit_latency: Duration,
    ) -> Self {
        let mut settlement = SiteSettlement::new(secret, manifest, seed, wall_time);
        let state = Box::new(ledger.store.read_state());
        settlement.handle_store_response(now, StoreResponse::Opened(state));
        Self {
            settlement,
            has_approval: false,
            commit_latency,
            request: None,
        }
    }

    /// Completes the outstanding request if it is due. It must precede each pass of the event loop.
    pub fn advance_disk(&mut self, now: Instant, ledger: &mut Ledger, time_s: f64) {
        if let Some((_, request)) = self.request.take_if(|(due_at, _)| now >= *due_at) {
            let response = ledger.execute_request(request, time_s);
            self.settlement.handle_store_response(now, response);
        }
    }

    /// Makes the outstanding request durable although its process is dead.
    pub fn commit_orphaned_request(self, ledger: &mut Ledger, time_s: f64) {
        if let Some((_, request)) = self.request {
            ledger.execute_request(request, time_s);
        }
    }
}

impl Service for LedgerService {
    fn get_channel(&self) -> Option<Channel> {
        self.settlement.get_channel()
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.settlement.handle_event(now, event);
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        let output = self.settlement.poll_output(now);
        if output.is_none()
            && let Some(request) = self.settlement.poll_store_request()
        {
            self.request = Some((now + self.commit_latency, request));
        }
        output
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let due_at = self.request.as_ref().map(|(due_at, _)| *due_at);
        due_at
            .into_iter()
            .chain(self.settlement.poll_timeout())
            .min()
    }
}
