//! Builds the next receipt, with or without a clearing.

use super::SiteSettlement;
use crate::site::clearing::{Clearing, SignedLink};
use crate::site::draft::Draft;
use crate::site::headers::HeaderBatch;
use crate::{Certified, ClearingTimes, Header, Interval};
use nexbridge_types::Instant;

impl SiteSettlement {
    pub(super) fn start_receipt(&mut self, now: Instant) {
        if self.unopened_receipt.is_some() || self.restore_from_replicas(now) {
            return;
        }
        // The close recognizes a continuation after a rebuild of the log by the interval in which it is built.
        if self.account.has_lost_readings && !self.has_gateway_answer {
            return;
        }
        let is_history_stored = self.is_history_stored();
        let account = &mut self.account;
        if !self.is_store_open || account.get_pending_receipt().is_some() {
            return;
        }
        let Some(next_interval) = account.get_acknowledgement().map(|last| last.next_interval)
        else {
            if let Some(draft) = account.build_opening_draft() {
                self.seal_draft(draft, &[]);
            }
            return;
        };
        let headers = match self.headers.find_batch(next_interval) {
            HeaderBatch::Incomplete => return,
            HeaderBatch::Missing(interval) => return self.uplink.request_headers(now, interval),
            HeaderBatch::Complete(headers) => headers,
        };
        let last_interval = next_interval + headers.len() as Interval - 1;
        let values = Vec::from_iter(headers.iter().map(|header| header.value));
        let Some(balance) = account.compute_balance(&values) else {
            return;
        };
        // A final receipt leads to the site's removal, after which it can fetch nothing.
        let end_time = self.schedule.get_end_time(last_interval);
        let is_final = is_history_stored
            && ((self.retirement).is_complete_at(end_time, account.get_refresh_period_ms())
                || account.has_final_receipt() && self.retirement.is_idle());
        // A final receipt has no links, because the site may be removed before it learns which of them matched.
        let times = ClearingTimes::new(&self.manifest.parameters);
        if !is_final && self.headers.is_clearing_open(now, last_interval, times) {
            (self.uplink).set_filing_end(now + times.get_filing_window().end);
            // The masks are too small to hide an adjustment, so only the positions are mixed.
            let clearing = Clearing::new(now, &self.manifest, &values, balance, &mut self.rng);
            self.clearing = Some((headers, clearing));
        } else {
            self.finish_receipt(headers, &[], is_final);
        }
    }

    pub(super) fn advance_clearing(&mut self, now: Instant) {
        let Some((_, clearing)) = &mut self.clearing else {
            return;
        };
        let has_ended = clearing.advance(now, &self.signing_key, &mut self.rng);
        (self.outputs).extend(std::iter::from_fn(|| clearing.poll_output()));
        if let Some((headers, clearing)) = self.clearing.take_if(|_| has_ended) {
            self.finish_receipt(headers, &clearing.list_signed_links(), false);
        }
    }

    /// A reading that has arrived during the clearing still counts. The record with the pool takes the difference.
    fn finish_receipt(
        &mut self,
        headers: Vec<Certified<Header>>,
        links: &[SignedLink],
        is_final: bool,
    ) {
        let log_generation = self.manifest.parameters.log_generation;
        if let Some(draft) =
            self.account
                .build_draft(headers, self.approval.as_ref(), log_generation)
        {
            self.seal_draft(Draft { is_final, ..draft }, links);
        }
    }

    fn seal_draft(&mut self, draft: Draft, links: &[SignedLink]) {
        let entry = draft.into_entry(links, &self.manifest, &self.secret, &mut self.rng);
        self.account.set_pending_entry(entry);
    }
}
