//! Builds the requests to the store, and handles its responses.

use super::{SiteSettlement, build_account};
use crate::Entry;
use crate::store::{Gap, StoreRequest, StoreResponse, StoredState};
use nexbridge_types::{Instant, Signed};

impl SiteSettlement {
    /// Makes the next store request include the newest registers. Call it before an exit.
    pub fn store_open_reading(&mut self) {
        if let Some(recorder) = &mut self.account.recorder {
            recorder.store_open_reading();
        }
    }

    /// Call it after [`Service::poll_output`] has returned `None`.
    pub fn poll_store_request(&mut self) -> Option<StoreRequest> {
        if !self.is_store_open || self.outstanding_request.is_some() {
            return None;
        }
        let are_replicas_due = std::mem::take(&mut self.are_replicas_due);
        let log_replicas = self.uplink.take_unstored_replicas();
        let mut request = self
            .account
            .take_store_request(are_replicas_due || !log_replicas.is_empty())?;
        self.outstanding_request = Some(request.clone());
        request.replicas = self.replicas.take_changes();
        request.log_replicas = log_replicas;
        Some(request)
    }

    pub fn handle_store_response(&mut self, now: Instant, response: StoreResponse) {
        match response {
            StoreResponse::Opened(state) => self.open_account(now, *state),
            StoreResponse::Stored { gaps, entry } => {
                let request = (self.outstanding_request.take()).expect("a request is outstanding");
                for entry in &request.entries {
                    self.handle_stored_entry(now, entry);
                }
                self.fetch_gaps(now, gaps);
                if let Some(saved) = entry.and_then(|entry| entry.to_acknowledged()) {
                    self.uplink.restore_acknowledgement(now, saved);
                } else if let Some(sequence) = request.read_sequence {
                    self.uplink.skip_acknowledgement(now, sequence);
                }
                self.uplink.handle_stored_replicas();
            }
        }
    }

    fn open_account(&mut self, now: Instant, mut state: StoredState) {
        self.uplink
            .load_replicas(std::mem::take(&mut state.log_replicas));
        if self.is_enrolled {
            self.uplink.request_acknowledgement(now);
        }
        self.is_enrolled |= state.last_saved.is_some();
        self.is_store_open = true;
        self.clearing = None;
        (self.stored_sequence, self.saved_interval) = (None, None);
        self.gaps.clear();
        self.fetch_gaps(now, std::mem::take(&mut state.gaps));
        (self.replicas).handle_opened_store(std::mem::take(&mut state.replicas));
        self.replicas.schedule_all_readings();
        self.undated_readings.earlier_sample = state.undated_sample;
        let canceled_request = self.outstanding_request.take();
        if let Some(sequence) = canceled_request.and_then(|request| request.read_sequence) {
            self.account.request_entry(sequence);
        }
        let account = build_account(state.clone(), &self.secret, &self.manifest);
        let previous = std::mem::replace(&mut self.account, account);
        self.account.merge_previous(previous);
        let newest = state.pending.as_ref().or(state.last_saved.as_ref());
        (self.uplink).load_acknowledgement(
            state
                .last_saved
                .as_ref()
                .and_then(|entry| entry.acknowledgement.clone()),
        );
        self.report_history(now, newest);
        for entry in state.last_saved.iter().chain(&state.pending) {
            self.handle_stored_entry(now, entry);
        }
    }

    fn report_history(&mut self, now: Instant, newest: Option<&Entry>) {
        let acknowledgement = self.account.get_acknowledgement();
        let headers = newest.map_or(&[][..], |entry| &entry.headers);
        (self.uplink).set_history(now, acknowledgement.map(|last| last.sequence), headers);
    }

    /// A receipt leaves the site only once it is durable, because a neighbor's record may match it.
    fn handle_stored_entry(&mut self, now: Instant, entry: &Entry) {
        let receipt = &entry.receipt.value;
        let pending = self.account.get_pending_receipt();
        if entry.acknowledgement.is_none() && pending == Some(&entry.receipt) {
            // The site's key may have changed since it signed.
            (self.uplink).submit_receipt(now, Signed::new(receipt.clone(), &self.secret));
            self.report_history(now, Some(entry));
        } else if entry.acknowledgement.is_some()
            && receipt.get_last_interval() >= self.saved_interval
        {
            self.stored_sequence = Some(receipt.sequence);
            self.saved_interval = receipt.get_last_interval();
            self.report_history(now, Some(entry));
        }
    }

    fn fetch_gaps(&mut self, now: Instant, gaps: Vec<Gap>) {
        if gaps != self.gaps {
            let ranges = gaps.iter().map(|gap| gap.sequences.clone()).collect();
            self.uplink.request_history(now, ranges);
            (self.gaps, self.are_gaps_permanent) = (gaps, false);
        }
    }

    /// Whether the store holds every receipt that the gateways can return. It reports the gaps before
    /// a receipt only when it has stored that receipt.
    pub(super) fn is_history_stored(&self) -> bool {
        let next_sequence = self.stored_sequence.map_or(0, |sequence| sequence + 1);
        (self.gaps.is_empty() || self.are_gaps_permanent)
            && self.account.is_newer(next_sequence + 1)
    }
}
