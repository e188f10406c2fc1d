//! Verifies the headers, and the replies to the site's own requests.

use super::{CallKind, Event, Uplink};
use crate::transport::call::Call;
use crate::transport::message::{MAX_HEADER_BATCH_COUNT, Message, Reply, Request, RequestId};
use crate::{AcknowledgedReceipt, Certified, Header, Interval, Sequence, decode};
use nexbridge_types::{Instant, NodeId};
use std::ops::Range;

impl Uplink {
    fn is_valid_header(&self, header: &Certified<Header>) -> bool {
        self.header_cache.contains(header)
            || header.value.fleet_id == self.fleet_id && header.is_certified_by(&self.gateway_keys)
    }

    pub(super) fn handle_flooded_header(
        &mut self,
        source: Option<NodeId>,
        header: &Certified<Header>,
    ) {
        if Some(header.value.interval) <= self.get_newest_interval()
            || !self.is_valid_header(header)
        {
            return;
        }
        self.newest_header = Some(header.clone());
        self.header_cache.insert_header(header);
        self.routes.reset_increase_delay();
        self.prefers_tree = false;
        self.calls.values_mut().for_each(Call::resume_fast_attempts);
        self.events.push_back(Event::Header(header.clone()));
        self.informed_peers = source.into_iter().collect();
        self.flood_newest_header();
    }

    pub(super) fn flood_newest_header(&mut self) {
        if let Some(header) = &self.newest_header {
            let peers = self
                .routes
                .iterate_up_links()
                .filter(|peer| self.informed_peers.insert(*peer));
            self.outputs
                .extend(peers.map(|peer| Message::Header(header.clone()).build_output(peer)));
        }
    }

    pub(super) fn handle_reply(&mut self, now: Instant, id: RequestId, body: &[u8]) {
        let answered = (self.calls.iter_mut()).find_map(|(kind, call)| {
            Some((*kind, call.take_transmission(id)?, call.request.clone()))
        });
        let (Some((kind, transmission, request)), Some(reply)) = (answered, decode(body)) else {
            return;
        };
        self.prefers_tree = transmission.route.follows_tree;
        let is_complete = match (request, reply) {
            (Request::Headers { first_interval }, Reply::Headers(headers)) => {
                self.handle_headers(first_interval, &headers)
            }
            (Request::Submit(receipt), Reply::Accepted(acknowledgement)) => {
                let receipt = AcknowledgedReceipt {
                    receipt,
                    headers: Vec::new(),
                    acknowledgement,
                };
                self.handle_acknowledged(Box::new(receipt), true)
            }
            (request @ Request::Submit(_), Reply::Missing) if transmission.is_poll => {
                // The receipt follows on the path that has just worked.
                self.transmit(now, kind, &request, transmission.route);
                false
            }
            (Request::History { gaps, .. }, Reply::History(receipts)) => {
                self.handle_history(&gaps, receipts)
            }
            (Request::Acknowledgement { .. }, Reply::Missing) => {
                self.events.push_back(Event::NoReceipt);
                true
            }
            (request, Reply::Acknowledged { receipt, is_newest }) => {
                let value = &receipt.receipt.value;
                let is_requested = match request {
                    Request::Submit(submitted) => value.sequence >= submitted.value.sequence,
                    Request::Acknowledgement { .. } => true,
                    _ => false,
                };
                is_requested
                    && self.has_valid_headers(&receipt)
                    && self.handle_acknowledged(receipt, is_newest)
            }
            (Request::Replica { replica, .. }, Reply::ReplicaAccepted) => {
                self.offer_replica(now, replica.key);
                false
            }
            (Request::Submit(receipt), Reply::SavedReceiptRequired(sequence)) => {
                if sequence < receipt.value.sequence && !self.calls.contains_key(&CallKind::Restore)
                {
                    self.events.push_back(Event::LoadAcknowledgement(sequence));
                }
                false
            }
            (Request::Submit(_), Reply::ReportRequired) => {
                if !self.is_report_outstanding() {
                    self.report_history(now);
                }
                false
            }
            (
                Request::Report { .. } | Request::Restore(_) | Request::Skip { .. },
                Reply::NextRestore(sequence),
            ) => {
                self.events.extend(sequence.map(Event::LoadAcknowledgement));
                true
            }
            _ => false,
        };
        if is_complete {
            self.calls.remove(&kind);
        }
    }

    /// Takes the content of a `Reply::Headers`, and returns its valid batch.
    pub(super) fn accept_headers<'a>(
        &mut self,
        first_interval: Interval,
        headers: &'a [Certified<Header>],
    ) -> &'a [Certified<Header>] {
        let Some((newest, batch)) = headers.split_first() else {
            return &[];
        };
        self.handle_flooded_header(None, newest);
        let valid_count = (batch.iter().zip(first_interval..=Interval::MAX))
            .take(MAX_HEADER_BATCH_COUNT)
            .take_while(|(header, interval)| {
                header.value.interval == *interval && self.is_valid_header(header)
            })
            .count();
        let batch = &batch[..valid_count];
        batch
            .iter()
            .for_each(|header| self.header_cache.insert_header(header));
        batch
    }

    /// Returns whether the request is answered.
    fn handle_headers(&mut self, first_interval: Interval, headers: &[Certified<Header>]) -> bool {
        let batch = self.accept_headers(first_interval, headers);
        self.events.extend(batch.iter().cloned().map(Event::Header));
        !batch.is_empty() || Some(first_interval) > self.get_newest_interval()
    }

    fn has_valid_headers(&self, receipt: &AcknowledgedReceipt) -> bool {
        let intervals = receipt.headers.iter().map(|header| header.value.interval);
        intervals.eq(receipt.receipt.value.intervals.clone())
            && (receipt.headers.iter()).all(|header| self.is_valid_header(header))
    }

    fn has_valid_acknowledgement(&self, receipt: &AcknowledgedReceipt) -> bool {
        let acknowledgement = &receipt.acknowledgement.value;
        (acknowledgement.fleet_id, acknowledgement.site) == (self.fleet_id, self.id)
            && acknowledgement.receipt_hash == receipt.receipt.value.compute_hash()
            && receipt.acknowledgement.is_certified_by(&self.gateway_keys)
    }

    /// Returns whether the acknowledgement is valid.
    fn handle_acknowledged(&mut self, receipt: Box<AcknowledgedReceipt>, is_newest: bool) -> bool {
        let is_valid = self.has_valid_acknowledgement(&receipt);
        if is_valid {
            self.load_acknowledgement(Some(receipt.acknowledgement.clone()));
            (self.events).push_back(Event::Acknowledged { receipt, is_newest });
        }
        is_valid
    }

    /// Returns whether the request is answered. One without a result is repeated, because no signature
    /// proves that.
    fn handle_history(
        &mut self,
        gaps: &[Range<Sequence>],
        receipts: Vec<AcknowledgedReceipt>,
    ) -> bool {
        let get_sequence = |receipt: &AcknowledgedReceipt| receipt.receipt.value.sequence;
        let is_valid = receipts.is_sorted_by(|a, b| get_sequence(a) > get_sequence(b))
            && receipts.iter().all(|receipt| {
                gaps.iter().any(|gap| gap.contains(&get_sequence(receipt)))
                    && self.has_valid_headers(receipt)
                    && self.has_valid_acknowledgement(receipt)
            });
        let is_answered = is_valid && !receipts.is_empty();
        self.events
            .extend(is_valid.then_some(Event::History(receipts)));
        is_answered
    }
}
