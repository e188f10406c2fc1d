//! The site's end of the transport.

use super::backlog::BacklogNotices;
use super::call::{Call, Transmission};
use super::gateway_routes::GatewayRoutes;
use super::header_cache::HeaderCache;
use super::log_replicas::{LogReplica, LogReplicaKey, LogReplicas};
use super::message::{
    MAX_BODY_LENGTH, MAX_HEADER_BATCH_COUNT, Message, Reply, Request, RequestId, Route,
    TRANSPORT_TAG, decode_tagged, encode_tagged,
};
use super::relay::{Rejection, Relay};
use super::routes::Routes;
use crate::gateway::is_genuine_exclusion_replica;
use crate::{
    AcknowledgedReceipt, Acknowledgement, Certified, FleetId, GatewayKeys, Header, Interval,
    Receipt, Sequence, decode, encode,
};
use nexbridge_types::service::MAX_MESSAGE_LENGTH;
use nexbridge_types::{Instant, NodeId, NodeManifest, ServiceEvent, ServiceOutput, Signed};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

/// A batch of the history that takes less than this doubles the next one, and a slower one halves it.
const HISTORY_BATCH_DURATION: Duration = Duration::from_secs(1);
const MAX_HISTORY_BATCH_COUNT: u8 = 64;

/// Exceeds the length of the tags and numbers in a `Request::Report` or `Request::Replica`.
const REPORT_OVERHEAD: usize = 48;
const ALL_REQUEST_IDS: RangeInclusive<RequestId> = 0..=RequestId::MAX;

/// Every certificate and hash in an event has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A new newest header, or a requested one.
    Header(Certified<Header>),
    /// `receipt.headers` is empty if it is the submitted receipt. `is_newest` is an unsigned hint.
    Acknowledged {
        receipt: Box<AcknowledgedReceipt>,
        is_newest: bool,
    },
    /// Requested receipts, from the newest to the oldest. None is an unsigned hint that the gateways
    /// lack them all.
    History(Vec<AcknowledgedReceipt>),
    /// An unsigned hint that the gateways have no receipt of this site.
    NoReceipt,
    /// The log lacks this receipt. Answer with [`Uplink::restore_acknowledgement`],
    /// or with [`Uplink::skip_acknowledgement`] if the site lacks it.
    LoadAcknowledgement(Sequence),
}

/// One call of each kind is outstanding. A new one replaces it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CallKind {
    Headers,
    Submit,
    Newest,
    History,
    Restore,
    Replica,
}

/// Sends a site's requests until they are answered, and relays for other sites.
pub struct Uplink {
    id: NodeId,
    fleet_id: FleetId,
    site_count: u32,
    gateway_keys: GatewayKeys,
    revision: u64,
    log_generation: u32,
    routes: Routes,
    gateway_routes: GatewayRoutes,
    relay: Relay,
    header_cache: HeaderCache,
    backlog_notices: BacklogNotices,
    calls: BTreeMap<CallKind, Call>,
    /// Whether the last reply since `newest_header` has come along the epochs' tree.
    prefers_tree: bool,
    /// See [`Self::set_filing_end`].
    filing_end: Instant,
    newest_header: Option<Certified<Header>>,
    /// The neighbors that have `newest_header` in their current session.
    informed_peers: BTreeSet<NodeId>,
    /// The arguments of `set_history`.
    history: Option<(Option<Sequence>, Vec<Certified<Header>>)>,
    /// The site's newest.
    acknowledgement: Option<Certified<Acknowledgement>>,
    /// The start and the `max_count` of the latest `Request::History`.
    history_batch: Option<(Instant, u8)>,

    /// The gateways whose `EvidenceRequest` has no answer yet.
    asking_gateways: BTreeSet<NodeId>,
    replicas: LogReplicas,
    rng: ChaCha12Rng,
    events: VecDeque<Event>,
    outputs: VecDeque<ServiceOutput>,
}

impl Uplink {
    pub fn new(manifest: &NodeManifest, seed: [u8; 32]) -> Self {
        let parameters = &manifest.parameters;
        Self {
            id: manifest.member.id,
            fleet_id: parameters.fleet_id,
            site_count: parameters.site_count,
            gateway_keys: GatewayKeys::new(parameters),
            revision: parameters.revision,
            log_generation: parameters.log_generation,
            routes: Routes::new(manifest),
            gateway_routes: GatewayRoutes::default(),
            relay: Relay::default(),
            header_cache: HeaderCache::default(),
            backlog_notices: BacklogNotices::default(),
            calls: BTreeMap::new(),
            prefers_tree: false,
            filing_end: Instant::default(),
            newest_header: None,
            informed_peers: BTreeSet::new(),
            history: None,
            acknowledgement: None,
            history_batch: None,

            asking_gateways: BTreeSet::new(),
            replicas: LogReplicas::default(),
            rng: ChaCha12Rng::from_seed(seed),
            events: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    /// The newest interval whose certified header this site has seen.
    pub fn get_newest_interval(&self) -> Option<Interval> {
        self.newest_header
            .as_ref()
            .map(|header| header.value.interval)
    }

    /// Fetches the newest header, and up to 32 from `first_interval` if that one exists.
    pub fn request_headers(&mut self, now: Instant, first_interval: Interval) {
        self.start_call(now, CallKind::Headers, Request::Headers { first_interval });
    }

    /// Takes the time until which the neighbors may file. A receipt with links is not acknowledged before theirs.
    pub fn set_filing_end(&mut self, time: Instant) {
        self.filing_end = time;
    }

    /// Ends with the site's newest acknowledged receipt, which has this sequence or a later one.
    pub fn submit_receipt(&mut self, now: Instant, receipt: Signed<Receipt>) {
        let has_links = !receipt.value.links.is_empty();
        self.start_call(now, CallKind::Submit, Request::Submit(receipt));
        if has_links && let Some(call) = self.calls.get_mut(&CallKind::Submit) {
            call.earliest_reply_time = self.filing_end;
        }
    }

    /// Asks for the newest receipt, and may end with [`Event::NoReceipt`].
    pub fn request_acknowledgement(&mut self, now: Instant) {
        let request = Request::Acknowledgement { site: self.id };
        self.start_call(now, CallKind::Newest, request);
    }

    /// Fetches the newest receipts in `gaps`, which are sorted from the newest to the oldest.
    pub fn request_history(&mut self, now: Instant, gaps: Vec<Range<Sequence>>) {
        if gaps.is_empty() {
            self.calls.remove(&CallKind::History);
            return;
        }
        let max_count = match self.history_batch {
            Some((start, count)) if now - start < HISTORY_BATCH_DURATION => {
                MAX_HISTORY_BATCH_COUNT.min(2 * count)
            }
            Some((_, count)) => count.div_ceil(2),
            None => 1,
        };
        self.history_batch = Some((now, max_count));
        let site = self.id;
        self.start_call(
            now,
            CallKind::History,
            Request::History {
                site,
                gaps,
                max_count,
            },
        );
    }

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
    fn answer_evidence_requests(&mut self) {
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

    fn return_replica(&mut self, peer: NodeId, key: LogReplicaKey) {
        if let Some(replica) = self.replicas.get_replica(key) {
            self.outputs
                .push_back(Message::Replica(replica.clone()).build_output(peer));
        }
    }

    fn report_history(&mut self, now: Instant) {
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

    fn is_report_outstanding(&self) -> bool {
        (self.calls.get(&CallKind::Restore))
            .is_some_and(|call| matches!(call.request, Request::Report { .. }))
    }

    fn has_gateway_link(&self) -> bool {
        self.routes.iterate_up_peers().any(NodeId::is_gateway)
    }

    /// Returns the receipt after `previous_key` to the log, unless a neighboring gateway asks for what it needs.
    fn offer_replica(&mut self, now: Instant, previous_key: LogReplicaKey) {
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

    fn start_call(&mut self, now: Instant, kind: CallKind, request: Request) {
        self.calls.insert(
            kind,
            Call::new(now, request, self.rng.random(), self.prefers_tree),
        );
    }

    /// Ignores the messages of other protocols on the channel.
    pub fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => {
                self.routes.handle_link_change(peer, true, is_new_session);
                if is_new_session {
                    self.informed_peers.remove(&peer);
                    self.handle_path_failure(now, peer, ALL_REQUEST_IDS);
                }
                self.flood_newest_header();
            }
            &ServiceEvent::LinkDown { peer } => {
                self.routes.handle_link_change(peer, false, false);
                self.handle_path_failure(now, peer, ALL_REQUEST_IDS);
            }
            ServiceEvent::Round(report) => {
                let has_gateway = report.initiator.is_some_and(NodeId::is_gateway);
                self.routes.tree_parent = report.parent.filter(|_| has_gateway);
                self.backlog_notices.clock = report.fleet_time.map(|time| (time, now));
            }
            ServiceEvent::Message { peer, payload } => {
                if let Some(message) = decode_tagged(TRANSPORT_TAG, payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            ServiceEvent::ManifestChanged(manifest) => {
                let parameters = &manifest.parameters;
                self.routes.apply_manifest(manifest);
                self.site_count = parameters.site_count;
                self.revision = parameters.revision;
                if GatewayKeys::new(parameters) != self.gateway_keys
                    || parameters.log_generation != self.log_generation
                {
                    self.header_cache = HeaderCache::default();
                }
                // A header with the new keys' signatures may have arrived before them.
                if std::mem::replace(&mut self.gateway_keys, GatewayKeys::new(parameters))
                    != self.gateway_keys
                    && !self.calls.contains_key(&CallKind::Headers)
                {
                    self.request_headers(now, Interval::MAX);
                }
                if std::mem::replace(&mut self.log_generation, parameters.log_generation)
                    != parameters.log_generation
                    || self.is_report_outstanding()
                {
                    self.report_history(now);
                }
            }
            _ => {}
        }
    }

    fn handle_message(&mut self, now: Instant, peer: NodeId, message: Message) {
        match message {
            Message::Distance(distance) => {
                self.routes.handle_distance(peer, distance);
                // Its pool has failed, or cannot commit.
                if peer.is_gateway() && distance > 0 {
                    self.handle_path_failure(now, peer, ALL_REQUEST_IDS);
                }
            }
            Message::PathFailed(id) => self.handle_path_failure(now, peer, id..=id),
            Message::Backlog(ref notice) => {
                let signers = (self.fleet_id, &self.gateway_keys);
                if let Some(time) = (self.backlog_notices).accept_notice(now, peer, notice, signers)
                {
                    (self.calls.values_mut()).for_each(|call| call.postpone_attempt(peer, time));
                    let sources = self.relay.renew_requests(now, peer).into_iter();
                    (self.outputs).extend(sources.map(|source| message.build_output(source)));
                }
            }
            Message::Header(header) => self.handle_flooded_header(Some(peer), &header),
            Message::Replica(_) | Message::ReplicaRequest(_) | Message::EvidenceRequest
                if !peer.is_gateway() => {}
            Message::Replica(replica) => self.replicas.insert_replica(replica),
            Message::ReplicaRequest(key) => self.return_replica(peer, key),
            Message::EvidenceRequest => {
                self.asking_gateways.insert(peer);
                self.answer_evidence_requests();
                self.report_history(now);
            }
            Message::ReplicasStored(_) | Message::Evidence { .. } => {}
            Message::WitnessRequest(replica) => self.handle_witness_request(peer, replica),
            Message::Witness { site, .. } if site != peer => {}
            Message::Witness { .. } => {
                let gateways = (self.routes.iterate_up_peers()).filter(|other| other.is_gateway());
                (self.outputs).extend(gateways.map(|gateway| message.build_output(gateway)));
            }
            Message::Beacon(ref beacon) => {
                let signers = (self.fleet_id, &self.gateway_keys);
                if (self.gateway_routes).accept_beacon(now, peer, beacon, signers) {
                    let others = (self.routes.iterate_up_peers()).filter(|other| *other != peer);
                    (self.outputs).extend(others.map(|other| message.build_output(other)));
                }
            }
            Message::Tunnel {
                destination_index,
                remaining_hop_count,
                packet,
            } => {
                let message = Message::Tunnel {
                    destination_index,
                    remaining_hop_count: remaining_hop_count.saturating_sub(1),
                    packet,
                };
                // A neighbor may have sent it as a reliable message, which can exceed a datagram.
                if remaining_hop_count > 0
                    && encode_tagged(TRANSPORT_TAG, &message).len() <= MAX_MESSAGE_LENGTH
                    && let Some(next_hop) =
                        self.gateway_routes.find_next_hop(now, destination_index)
                {
                    self.outputs.push_back(message.build_output(next_hop));
                }
            }
            Message::Request { body, .. } | Message::Reply { body, .. }
                if body.len() > MAX_BODY_LENGTH => {}
            Message::Request { id, route, body } => self.relay_request(now, peer, id, route, body),
            // A detour may lead a site's own request through it again.
            Message::Reply { id, body } => {
                self.finish_header_fetch(id, &body);
                match self.relay.take_source(id) {
                    Some(source) => self
                        .outputs
                        .push_back(Message::Reply { id, body }.build_output(source)),
                    None => self.handle_reply(now, id, &body),
                }
            }
        }
    }

    fn relay_request(
        &mut self,
        now: Instant,
        peer: NodeId,
        id: RequestId,
        route: Route,
        body: Vec<u8>,
    ) {
        let first_interval = Request::decode_first_header_interval(&body);
        // A detour is a repetition that must get past whatever has failed to answer.
        if let Some(first_interval) = first_interval
            && (self.answer_from_cache(first_interval, peer, id)
                || route.detour_hop_count == 0
                    && self.header_cache.join_fetch(now, first_interval, peer, id))
        {
            return;
        }
        let Some((next_hop, route)) = self.routes.select_next_hop(route, Some(peer)) else {
            return (self.outputs).push_back(Message::PathFailed(id).build_output(peer));
        };
        let output = match (self.relay).insert_request(now, id, [peer, next_hop], body.len()) {
            Ok(()) => Message::Request { id, route, body }.build_output(next_hop),
            Err(Rejection::Loop) => Message::PathFailed(id).build_output(peer),
            // An early repetition would add to the load.
            Err(Rejection::Overload) => return,
        };
        self.outputs.push_back(output);
        if let Some(first_interval) = first_interval {
            self.header_cache.start_fetch(now, first_interval, id);
        }
    }

    /// Returns whether the cache has the header of `first_interval`.
    fn answer_from_cache(&mut self, first_interval: Interval, peer: NodeId, id: RequestId) -> bool {
        let batch = self.header_cache.list_headers(first_interval);
        let Some(newest) = self.newest_header.clone().filter(|_| !batch.is_empty()) else {
            return false;
        };
        let body = encode(&Reply::Headers([vec![newest], batch].concat()));
        (self.outputs).push_back(Message::Reply { id, body }.build_output(peer));
        true
    }

    /// If `body` answers a request for headers, caches them, and answers the equal requests.
    fn finish_header_fetch(&mut self, id: RequestId, body: &[u8]) {
        let Some((first_interval, waiters)) = self.header_cache.finish_fetch(id) else {
            return;
        };
        if let Some(Reply::Headers(headers)) = decode(body) {
            self.accept_headers(first_interval, &headers);
        }
        for (peer, id) in waiters {
            if !self.answer_from_cache(first_interval, peer, id) {
                (self.outputs).push_back(Message::PathFailed(id).build_output(peer));
            }
        }
    }

    /// Makes the origins of the requests `ids` that went to `next_hop` repeat them without their timeouts.
    fn handle_path_failure(
        &mut self,
        now: Instant,
        next_hop: NodeId,
        ids: RangeInclusive<RequestId>,
    ) {
        for call in self.calls.values_mut() {
            call.handle_path_failure(now, next_hop, &ids, &mut self.rng);
        }
        for (id, source) in self.relay.take_failed_requests(next_hop, ids) {
            (self.outputs).push_back(Message::PathFailed(id).build_output(source));
        }
    }

    /// The gateway repeats the request, and a later answer has the list that this one brings.
    fn handle_witness_request(&mut self, peer: NodeId, replica: LogReplica) {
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

    fn is_valid_header(&self, header: &Certified<Header>) -> bool {
        self.header_cache.contains(header)
            || header.value.fleet_id == self.fleet_id && header.is_certified_by(&self.gateway_keys)
    }

    fn handle_flooded_header(&mut self, source: Option<NodeId>, header: &Certified<Header>) {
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

    fn flood_newest_header(&mut self) {
        if let Some(header) = &self.newest_header {
            let peers = self
                .routes
                .iterate_up_links()
                .filter(|peer| self.informed_peers.insert(*peer));
            self.outputs
                .extend(peers.map(|peer| Message::Header(header.clone()).build_output(peer)));
        }
    }

    fn handle_reply(&mut self, now: Instant, id: RequestId, body: &[u8]) {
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
    fn accept_headers<'a>(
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

    fn transmit(&mut self, now: Instant, kind: CallKind, request: &Request, route: Route) {
        if let (Some((peer, next_route)), Some(call)) = (
            self.routes.select_next_hop(route, None),
            self.calls.get_mut(&kind),
        ) {
            let id = self.rng.random();
            if let Request::Headers { first_interval } = *request {
                self.header_cache.start_fetch(now, first_interval, id);
            }
            call.record_transmission(Transmission {
                id,
                first_hop: peer,
                route,
                is_poll: matches!(request, Request::Poll { .. }),
            });
            self.outputs.push_back(
                Message::Request {
                    id,
                    route: next_route,
                    body: encode(request),
                }
                .build_output(peer),
            );
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Call it until it returns `None` after every other method.
    pub fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        while let Some((&kind, call)) = self.calls.iter_mut().find(|(_, call)| now >= call.deadline)
            && self.routes.has_route()
        {
            let (request, route) = call.start_attempt(now, self.site_count);
            self.transmit(now, kind, &request, route);
        }
        self.routes
            .poll_output(now)
            .or_else(|| self.outputs.pop_front())
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let call_deadline = self
            .calls
            .values()
            .map(|call| call.deadline)
            .min()
            .filter(|_| self.routes.has_route());
        call_deadline
            .into_iter()
            .chain(self.routes.poll_timeout())
            .min()
    }
}
