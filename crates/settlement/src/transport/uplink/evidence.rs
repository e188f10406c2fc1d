//! What a site holds for a rebuild of the gateways' log, and how it returns that.

use super::{CallKind, Uplink};
use crate::gateway::is_genuine_exclusion_replica;
use crate::transport::message::{MAX_BODY_LENGTH, Message, Request};
use crate::transport::{LogReplica, LogReplicaKey};
use crate::{AcknowledgedReceipt, Acknowledgement, Certified, Header, Sequence, encode};
use nexbridge_types::{Instant, NodeId};

/// Exceeds the length of the tags and numbers in a `Request::Report` or `Request::Replica`.
const REPORT_OVERHEAD: usize = 48;

impl Uplink {
    /// Takes the sequence of the newest acknowledged receipt, and the headers of the pending receipt or
    /// else of that one. Call it once the store is open, and whenever either changes.
    pub fn set_history(
        &mut self,
        now: Instant,
        last_sequence: Option<Sequence>,
        headers: &[Certified<Header>],
    ) {
        let is_first = self
            .history
            .replace((last_sequence, headers.to_vec()))
            .is_none();
        if is_first {
            if let Some(header) = headers.last() {
                self.handle_flooded_header(None, header);
            }
            self.answer_evidence_requests();
            self.report_history(now);
        }
    }

    /// Takes the newest acknowledgement of a store that has opened. Call it before [`Self::set_history`].
    pub fn load_acknowledgement(&mut self, acknowledgement: Option<Certified<Acknowledgement>>) {
        self.acknowledgement = (acknowledgement
            .into_iter()
            .chain(self.acknowledgement.take()))
        .max_by_key(|acknowledgement| acknowledgement.value.sequence);
    }

    pub fn restore_acknowledgement(&mut self, now: Instant, receipt: AcknowledgedReceipt) {
        self.start_call(now, CallKind::Restore, Request::Restore(receipt));
    }

    pub fn skip_acknowledgement(&mut self, now: Instant, sequence: Sequence) {
        self.start_call(
            now,
            CallKind::Restore,
            Request::Skip {
                site: self.id,
                sequence,
            },
        );
    }

    /// Takes the replicas of a store that has opened. Call it before [`Self::set_history`].
    pub fn load_replicas(&mut self, replicas: Vec<LogReplica>) {
        self.replicas.load_replicas(replicas);
    }

    /// Call [`Self::handle_stored_replicas`] once they are durable.
    pub fn take_unstored_replicas(&mut self) -> Vec<LogReplica> {
        self.replicas.take_unstored_replicas()
    }

    pub fn handle_stored_replicas(&mut self) {
        let inventory = self.replicas.finish_storing();
        if !inventory.is_empty() {
            let message = Message::ReplicasStored(inventory);
            let gateways = self
                .routes
                .iterate_up_peers()
                .filter(|peer| peer.is_gateway());
            self.outputs
                .extend(gateways.map(|peer| message.build_output(peer)));
        }
    }

    /// Shows a gateway with an empty or old disk that its log is not the newest.
    pub(super) fn answer_evidence_requests(&mut self) {
        let Some((_, stored_headers)) = &self.history else {
            return;
        };
        // Only a gateway can verify a stored header whose signers have been replaced.
        let headers = stored_headers.last().into_iter().chain(&self.newest_header);
        let header = headers.max_by_key(|header| header.value.interval).cloned();
        for peer in std::mem::take(&mut self.asking_gateways) {
            self.return_replica(peer, LogReplicaKey::Prices);
            self.return_replica(peer, LogReplicaKey::Exclusions);
            let message = Message::Evidence {
                revision: self.revision,
                header: header.clone(),
                acknowledgement: self.acknowledgement.clone(),
                inventory: self.replicas.get_stored_inventory().clone(),
            };
            self.outputs.push_back(message.build_output(peer));
        }
    }

    pub(super) fn return_replica(&mut self, peer: NodeId, key: LogReplicaKey) {
        if let Some(replica) = self.replicas.get_replica(key) {
            self.outputs
                .push_back(Message::Replica(replica.clone()).build_output(peer));
        }
    }

    pub(super) fn report_history(&mut self, now: Instant) {
        if let Some((last_sequence, headers)) =
            self.history.clone().filter(|_| self.log_generation > 0)
        {
            let exclusions = self
                .replicas
                .get_replica(LogReplicaKey::Exclusions)
                .cloned();
            let held_prices = self.replicas.get_replica(LogReplicaKey::Prices);
            let prices = held_prices
                .filter(|prices| {
                    encode(&(prices, &exclusions, &headers)).len() + REPORT_OVERHEAD
                        <= MAX_BODY_LENGTH
                })
                .cloned();
            let price_sequence = held_prices
                .filter(|_| prices.is_some() || self.routes.has_gateway_neighbor())
                .map_or(0, |prices| prices.sequence);
            self.start_call(
                now,
                CallKind::Restore,
                Request::Report {
                    site: self.id,
                    generation: self.log_generation,
                    last_sequence,
                    headers,
                    prices,
                    price_sequence,
                    exclusions,
                },
            );
            self.offer_replica(now, LogReplicaKey::Prices);
        }
    }

    pub(super) fn is_report_outstanding(&self) -> bool {
        (self.calls.get(&CallKind::Restore))
            .is_some_and(|call| matches!(call.request, Request::Report { .. }))
    }

    fn has_gateway_link(&self) -> bool {
        self.routes.iterate_up_peers().any(NodeId::is_gateway)
    }

    /// Returns the receipt after `previous_key` to the log, unless a neighboring gateway asks for what it needs.
    pub(super) fn offer_replica(&mut self, now: Instant, previous_key: LogReplicaKey) {
        self.calls.remove(&CallKind::Replica);
        let replica =
            (self.replicas).find_next_receipt(previous_key, MAX_BODY_LENGTH - REPORT_OVERHEAD);
        if let Some(replica) = replica.filter(|_| !self.has_gateway_link()).cloned() {
            let generation = self.log_generation;
            self.start_call(
                now,
                CallKind::Replica,
                Request::Replica {
                    generation,
                    replica,
                },
            );
        }
    }

    /// The gateway repeats the request, and a later answer has the list that this one brings.
    pub(super) fn handle_witness_request(&mut self, peer: NodeId, replica: LogReplica) {
        if !is_genuine_exclusion_replica(&replica, self.fleet_id, &self.gateway_keys) {
            return;
        }
        if peer.is_gateway() {
            let request = Message::WitnessRequest(replica.clone());
            let sites = (self.routes.iterate_up_peers()).filter(|other| !other.is_gateway());
            (self.outputs).extend(sites.map(|site| request.build_output(site)));
        } else if let Some(&sequence) = self.replicas.get_stored_inventory().get(&replica.key) {
            let witness = Message::Witness {
                site: self.id,
                sequence,
            };
            self.outputs.push_back(witness.build_output(peer));
        }
        if (self.replicas.get_replica(replica.key))
            .is_none_or(|held| held.sequence < replica.sequence)
        {
            self.replicas.insert_replica(replica);
        }
    }
}
