//! The site's end of the transport.

mod evidence;
mod relaying;
mod replies;

use super::backlog::BacklogNotices;
use super::call::{Call, Transmission};
use super::gateway_routes::GatewayRoutes;
use super::header_cache::HeaderCache;
use super::log_replicas::LogReplicas;
use super::message::{
    MAX_BODY_LENGTH, Message, Request, RequestId, Route, TRANSPORT_TAG, decode_tagged,
    encode_tagged,
};
use super::relay::Relay;
use super::routes::Routes;
use crate::{
    AcknowledgedReceipt, Acknowledgement, Certified, FleetId, GatewayKeys, Header, Interval,
    Receipt, Sequence, encode,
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
