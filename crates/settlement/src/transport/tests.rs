//! Uplinks of a large fleet, whose timeouts are long, around gateways that the tests play.

use super::backlog::{BacklogNotice, NOTICE_LIFETIME};
use super::message::{Message, Reply, Request, RequestId, TRANSPORT_TAG, decode_tagged};
use super::{Event, Uplink};
use crate::{Certified, Header, Interval, decode, encode};
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, Member, NodeId, NodeManifest, RoundReport,
    SecretKey, ServiceEvent, ServiceOutput, Signed,
};
use std::collections::BTreeMap;
use std::time::Duration;

const SECRET: SecretKey = SecretKey::from_bytes([1; 32]);
const GATEWAYS: [NodeId; 2] = [NodeId::from_gateway_index(0), NodeId::from_gateway_index(1)];

fn build_header(interval: Interval) -> Certified<Header> {
    let value = Header {
        interval,
        ..Header::default()
    };
    let signatures = vec![(0, Signed::new(value, &SECRET).signature)];
    Certified::new(value, signatures)
}

struct Mesh {
    now: Instant,
    links: Vec<(NodeId, NodeId)>,
    sites: BTreeMap<NodeId, Uplink>,
    /// What has reached a gateway, each with that gateway and the entry site.
    requests: Vec<([NodeId; 2], RequestId, Request)>,
}

impl Mesh {
    /// The gateways have a distance of 0.
    fn new(site_links: &[(u32, u32)], entry_sites: [u32; 2]) -> Self {
        let mut links = Vec::from_iter(site_links.iter().map(|&(a, b)| (NodeId(a), NodeId(b))));
        links.extend(entry_sites.map(NodeId).into_iter().zip(GATEWAYS));
        links.extend(links.clone().into_iter().map(|(a, b)| (b, a)));
        links.sort_unstable();
        let keys = SECRET.derive_public_keys();
        let build_member = |id| Member::new(id, keys, None, Default::default());
        let build_site = |id: NodeId| {
            let peers = links.iter().filter(|link| link.0 == id);
            let manifest = NodeManifest {
                parameters: FleetParameters {
                    gateways: GatewaySet(1),
                    gateway_keys: vec![keys.signing],
                    site_count: 1_000_000,
                    ..FleetParameters::default()
                },
                member: build_member(id),
                neighbors: peers.map(|link| build_member(link.1)).collect(),
            };
            (id, Uplink::new(&manifest, [id.0 as u8; 32]))
        };
        let ids = links.iter().map(|link| link.0);
        let mut mesh = Self {
            now: Instant(0),
            sites: ids.filter(|id| !id.is_gateway()).map(build_site).collect(),
            links,
            requests: Vec::new(),
        };
        for (id, peer) in mesh.links.clone() {
            let is_new_session = true;
            mesh.deliver_event(
                id,
                &ServiceEvent::LinkUp {
                    peer,
                    is_new_session,
                },
            );
        }
        for (site, gateway) in entry_sites.map(NodeId).into_iter().zip(GATEWAYS) {
            mesh.send_message([gateway, site], &Message::Distance(0));
        }
        mesh.run_for(Duration::from_secs(1));
        mesh
    }

    fn get_site(&mut self, id: u32) -> &mut Uplink {
        self.sites.get_mut(&NodeId(id)).unwrap()
    }

    fn deliver_event(&mut self, id: NodeId, event: &ServiceEvent) {
        if let Some(site) = self.sites.get_mut(&id) {
            site.handle_event(self.now, event);
        }
    }

    fn send_message(&mut self, [peer, site]: [NodeId; 2], message: &Message) {
        if let ServiceOutput::SendReliable { payload, .. } = message.build_output(site) {
            self.deliver_event(site, &ServiceEvent::Message { peer, payload });
        }
    }

    fn remove_node(&mut self, peer: NodeId) {
        self.sites.remove(&peer);
        for (id, _) in self.links.clone().into_iter().filter(|link| link.1 == peer) {
            self.deliver_event(id, &ServiceEvent::LinkDown { peer });
        }
    }

    /// A hop takes 20 ms.
    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += Duration::from_millis(20);
            let mut messages = Vec::new();
            for (id, site) in &mut self.sites {
                while let Some(ServiceOutput::SendReliable { peer, payload }) =
                    site.poll_output(self.now)
                {
                    messages.push((*id, peer, payload));
                }
            }
            for (peer, receiver, payload) in messages {
                if receiver.is_gateway()
                    && let Some(Message::Request { id, body, .. }) =
                        decode_tagged(TRANSPORT_TAG, &payload)
                {
                    (self.requests).push(([receiver, peer], id, decode(&body).unwrap()));
                }
                self.deliver_event(receiver, &ServiceEvent::Message { peer, payload });
            }
        }
    }

    /// The first gateway's entry site gets a notice each second, which `secret` has signed at `signing_time` or just then.
    fn run_with_notices(
        &mut self,
        duration_s: u32,
        secret: &SecretKey,
        signing_time: Option<Instant>,
    ) {
        for _ in 0..duration_s {
            let report = RoundReport {
                fleet_time: Some(FleetTime(self.now.0 / 1_000)),
                ..RoundReport::default()
            };
            for id in Vec::from_iter(self.sites.keys().copied()) {
                self.deliver_event(id, &ServiceEvent::Round(report));
            }
            let notice = BacklogNotice {
                fleet_id: [0; 16],
                gateway_index: 0,
                expires_at: FleetTime(
                    (signing_time.unwrap_or(self.now) + NOTICE_LIFETIME).0 / 1_000,
                ),
            };
            self.send_message(
                [GATEWAYS[0], NodeId(0)],
                &Message::Backlog(Signed::new(notice, secret)),
            );
            self.run_for(Duration::from_secs(1));
        }
    }

    fn take_receiving_gateways(&mut self) -> Vec<NodeId> {
        Vec::from_iter(self.requests.drain(..).map(|([gateway, _], ..)| gateway))
    }

    /// Returns the number of requests.
    fn answer_header_requests(&mut self, headers: &[Certified<Header>]) -> usize {
        let requests = std::mem::take(&mut self.requests);
        for &(link, id, _) in &requests {
            let body = encode(&Reply::Headers(headers.to_vec()));
            self.send_message(link, &Message::Reply { id, body });
        }
        self.run_for(Duration::from_millis(200));
        requests.len()
    }

    fn take_header_intervals(&mut self, id: u32) -> Vec<Interval> {
        let get_interval = |event| match event {
            Event::Header(header) => header.value.interval,
            event => panic!("unexpected {event:?}"),
        };
        std::iter::from_fn(|| self.get_site(id).poll_event().map(get_interval)).collect()
    }
}

#[test]
fn request_is_repeated_when_its_path_fails_and_not_before() {
    // Site 3 is 4 hops from the first gateway, and 5 from the second.
    let chain = Vec::from_iter((0..7).map(|id| (id, id + 1)));
    for lost_node in [GATEWAYS[0], NodeId(0), NodeId(2)] {
        let mut mesh = Mesh::new(&chain, [0, 7]);
        let now = mesh.now;
        mesh.get_site(3).request_acknowledgement(now);
        mesh.run_for(Duration::from_secs(10));
        assert_eq!(mesh.take_receiving_gateways(), [GATEWAYS[0]]);
        mesh.remove_node(lost_node);
        mesh.run_for(Duration::from_secs(10));
        assert_eq!(mesh.take_receiving_gateways(), [GATEWAYS[1]], "{lost_node}");
    }
}

/// Site 3 is 4 hops from the first gateway, and has just asked it for headers. It repeats that every 50 s.
fn start_waiting_site() -> Mesh {
    let mut mesh = Mesh::new(&Vec::from_iter((0..7).map(|id| (id, id + 1))), [0, 7]);
    let now = mesh.now;
    mesh.get_site(3).request_headers(now, 5);
    mesh
}

#[test]
fn request_waits_for_its_reply_while_the_gateway_is_busy() {
    let mut mesh = start_waiting_site();
    mesh.run_with_notices(120, &SECRET, None);
    assert_eq!(mesh.answer_header_requests(&[5, 5].map(build_header)), 1);
    assert_eq!(mesh.take_header_intervals(3), [5, 5]);
}

#[test]
fn forged_or_replayed_notice_postpones_no_repetition() {
    for (secret, is_replayed) in [(SecretKey::from_bytes([2; 32]), false), (SECRET, true)] {
        let mut mesh = start_waiting_site();
        let signing_time = is_replayed.then_some(mesh.now + Duration::from_secs(40));
        mesh.run_with_notices(52, &secret, signing_time);
        assert_eq!(mesh.take_receiving_gateways(), [GATEWAYS[0]; 2]);
    }
}

#[test]
fn request_is_repeated_when_the_notices_end_or_its_path_fails() {
    let mut mesh = start_waiting_site();
    mesh.run_with_notices(60, &SECRET, None);
    mesh.run_for(NOTICE_LIFETIME);
    assert_eq!(mesh.take_receiving_gateways(), [GATEWAYS[0]; 2]);

    // The notices keep passing site 3 on their way to site 4, whose path still works.
    let mut mesh = Mesh::new(&[(0, 3), (3, 4)], [0, 9]);
    let now = mesh.now;
    mesh.get_site(3).request_headers(now, 5);
    mesh.get_site(4).request_acknowledgement(now);
    mesh.run_with_notices(5, &SECRET, None);
    let (link, id, _) = mesh.requests[0];
    mesh.send_message(link, &Message::PathFailed(id));
    mesh.run_with_notices(3, &SECRET, None);
    assert_eq!(mesh.requests.len(), 3);
}

/// Site 0 has the children 1 and 2, which have two each. The second gateway's site has no other link.
const TREE: [(u32, u32); 6] = [(0, 1), (0, 2), (1, 3), (1, 4), (2, 5), (2, 6)];

#[test]
fn sites_that_need_the_same_headers_share_one_request() {
    let mut mesh = Mesh::new(&TREE, [0, 9]);
    let now = mesh.now;
    (1..6).for_each(|id| mesh.get_site(id).request_headers(now, 5));
    mesh.run_for(Duration::from_millis(200));
    assert_eq!(
        mesh.answer_header_requests(&[7, 5, 6, 7].map(build_header)),
        1
    );
    let now = mesh.now;
    mesh.get_site(6).request_headers(now, 5);
    mesh.run_for(Duration::from_millis(200));
    assert_eq!(mesh.requests.len(), 0);
    for id in 1..=6 {
        assert_eq!(mesh.take_header_intervals(id), [7, 5, 6, 7], "site {id}");
    }
}

#[test]
fn forged_header_enters_no_cache() {
    let mut mesh = Mesh::new(&TREE, [0, 9]);
    let now = mesh.now;
    (3..=6).for_each(|id| mesh.get_site(id).request_headers(now, 5));
    mesh.run_for(Duration::from_millis(200));
    let genuine = [7, 5, 6, 7].map(build_header);
    let mut forged = genuine.clone();
    forged[1].value.share_index = 1;
    mesh.answer_header_requests(&forged);
    mesh.run_for(Duration::from_secs(2));
    assert!(mesh.answer_header_requests(&genuine) > 0);
    // The site that got the forged reply itself waits for its timeout.
    mesh.run_for(Duration::from_secs(60));
    for id in 3..=6 {
        assert_eq!(mesh.take_header_intervals(id), [7, 5, 6, 7], "site {id}");
    }
}
