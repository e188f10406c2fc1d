//! Pools and scripted sites on links without loss, and the checks of every acknowledgement.

use crate::site::Site;
use nexbridge_settlement::gateway::{LinkedPool, MemoryStore, PeerLinks, Pool, PoolStatus};
use nexbridge_settlement::*;
use nexbridge_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub const SITE_COUNT: u32 = 12;
pub const INTERVAL_S: u64 = 20;
pub const OPERATOR: SecretKey = SecretKey::from_bytes([255; 32]);
/// The fleet has existed for this many intervals when the test starts.
pub const FIRST_INTERVAL: Interval = 1000;
const TICK: Duration = Duration::from_millis(50);

pub fn get_gateway_id(index: u8) -> NodeId {
    NodeId::from_gateway_index(index)
}

fn get_address(gateway: NodeId) -> SocketAddr {
    ([127, 0, 0, 1], 1 + gateway.0 as u16).into()
}

pub struct Fleet {
    pub rng: ChaCha8Rng,
    pub now: Instant,
    pub manifest: Manifest,
    pub secrets: BTreeMap<NodeId, SecretKey>,
    pub pools: BTreeMap<NodeId, LinkedPool>,
    /// Whether the pools exchange their messages through their peer links. Otherwise those pass like the sites'.
    pub uses_peer_links: bool,
    /// Each with its sender and receiver.
    bulk_datagrams: Vec<(NodeId, NodeId, Vec<u8>)>,
    pub sites: BTreeMap<NodeId, Site>,
    /// Their links are down, and what they send waits.
    isolated: BTreeSet<NodeId>,
    /// This site forwards nothing, and acknowledges nothing.
    pub black_hole: Option<NodeId>,
    /// Their messages to and from other gateways are lost.
    pub unlinked_gateways: BTreeSet<NodeId>,
    /// Whether the messages between gateways that contain a statement are lost.
    pub loses_bodies: bool,
    /// The probability that a datagram to or from a site is lost.
    pub datagram_loss_rate: f64,
    /// If set, the gateways have a provisional time that is this far ahead.
    pub provisional_lead_s: Option<u64>,
    /// Each with its sender and receiver.
    messages: Vec<(NodeId, NodeId, Vec<u8>)>,
    /// The bytes that each site has sent to gateways.
    pub gateway_bytes: BTreeMap<NodeId, usize>,
    /// Everything that any site has ever seen acknowledged.
    pub saved: BTreeMap<(NodeId, Sequence), AcknowledgedReceipt>,
}

fn select_service(pool: &mut LinkedPool, uses_peer_links: bool) -> &mut dyn Service {
    if uses_peer_links {
        pool
    } else {
        &mut pool.pool
    }
}

impl Fleet {
    /// Each site of 1 MWh links to the next two of a ring, and each gateway to two sites.
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let ids = (0..SITE_COUNT)
            .map(NodeId)
            .chain((0..3).map(get_gateway_id));
        let secrets = BTreeMap::from_iter(ids.map(|id| (id, SecretKey::from_bytes(rng.random()))));
        let build_member = |(id, secret): (&NodeId, &SecretKey)| {
            let capacity = Energy(if id.is_gateway() { 0 } else { 1_000_000 });
            Member::new(
                *id,
                secret.derive_public_keys(),
                id.is_gateway().then(|| get_address(*id)),
                Nameplate {
                    capacity,
                    ..Nameplate::default()
                },
            )
        };
        let members = Vec::from_iter(secrets.iter().map(build_member));
        let mut links = Vec::from_iter(
            (0..SITE_COUNT)
                .flat_map(|a| [1, 2].map(|step| (NodeId(a), NodeId((a + step) % SITE_COUNT)))),
        );
        for index in 0..3 {
            links.extend(
                [0, 6].map(|offset| (NodeId(2 * u32::from(index) + offset), get_gateway_id(index))),
            );
            links.push((get_gateway_id(index), get_gateway_id((index + 1) % 3)));
        }
        let parameters = FleetParameters {
            revision: 1,
            operator_keys: vec![OPERATOR.derive_public_keys().signing],
            gateways: GatewaySet(0b111),
            gateway_keys: members[SITE_COUNT as usize..]
                .iter()
                .map(|member| member.keys.signing)
                .collect(),
            site_count: SITE_COUNT,
            site_diameter: 3,
            settlement_interval_s: INTERVAL_S as u32,
            period_interval_count: 4.try_into().ok(),
            tariff_micros_per_kwh: 100_000,
            throughput_price_micros_per_kwh: 30_000,
            ..FleetParameters::default()
        };
        let mut fleet = Self {
            rng,
            now: Instant(u64::from(FIRST_INTERVAL) * INTERVAL_S * 1_000_000),
            manifest: Manifest {
                parameters,
                members,
                links,
                former_members: Vec::new(),
                revisions: Vec::new(),
                zones: Default::default(),
            },
            secrets,
            pools: BTreeMap::new(),
            uses_peer_links: false,
            bulk_datagrams: Vec::new(),
            sites: BTreeMap::new(),
            isolated: BTreeSet::new(),
            black_hole: None,
            unlinked_gateways: BTreeSet::new(),
            datagram_loss_rate: 0.0,
            loses_bodies: false,
            provisional_lead_s: None,
            messages: Vec::new(),
            gateway_bytes: BTreeMap::new(),
            saved: BTreeMap::new(),
        };
        (0..SITE_COUNT).for_each(|id| fleet.wipe_site(NodeId(id)));
        (0..3).for_each(|index| fleet.restart_gateway(index, MemoryStore::default()));
        fleet
    }

    pub fn get_pool(&mut self, index: u8) -> &mut Pool<MemoryStore> {
        &mut self.pools.get_mut(&get_gateway_id(index)).unwrap().pool
    }

    pub fn get_status(&self, index: u8) -> PoolStatus {
        self.pools[&get_gateway_id(index)].pool.get_status(self.now)
    }

    pub fn restart_gateway(&mut self, index: u8, store: MemoryStore) {
        let id = get_gateway_id(index);
        let pool = Pool::new(
            self.now,
            Arc::new(self.manifest.clone()),
            id,
            &self.secrets[&id],
            self.rng.random(),
            store,
        );
        let manifest = self.manifest.build_node_manifest(id).unwrap();
        let entropy = ChaCha8Rng::seed_from_u64(self.now.0 + u64::from(index));
        let peer_links = PeerLinks::new(self.now, &manifest, &self.secrets[&id], entropy);
        (self.pools).insert(id, LinkedPool::new(pool.unwrap(), peer_links));
        self.start_sessions(id);
    }

    pub fn wipe_site(&mut self, id: NodeId) {
        let manifest = self.manifest.build_node_manifest(id).unwrap();
        self.sites.insert(
            id,
            Site::new(
                self.now,
                manifest,
                self.secrets[&id].clone(),
                self.rng.random(),
            ),
        );
        self.start_sessions(id);
    }

    /// The site keeps its ledger.
    pub fn restart_site(&mut self, id: NodeId) {
        let manifest = self.manifest.build_node_manifest(id).unwrap();
        self.sites
            .get_mut(&id)
            .unwrap()
            .restart(self.now, manifest, self.rng.random());
        self.start_sessions(id);
    }

    pub fn replace_gateway_key(&mut self, index: u8) {
        let secret = SecretKey::from_bytes(self.rng.random());
        self.revise_manifest(|manifest| {
            let member = &mut manifest.members[SITE_COUNT as usize + usize::from(index)];
            let last_revision = manifest.parameters.revision - 1;
            manifest.former_members.push(manifest::FormerMember {
                member: member.clone(),
                last_revision,
            });
            member.keys = secret.derive_public_keys();
            manifest.parameters.gateway_keys[usize::from(index)] = member.keys.signing;
        });
        self.secrets.insert(get_gateway_id(index), secret);
    }

    fn start_sessions(&mut self, id: NodeId) {
        self.messages
            .retain(|(sender, receiver, _)| ![*sender, *receiver].contains(&id));
        self.report_links(id, |peer| ServiceEvent::LinkUp {
            peer,
            is_new_session: true,
        });
        if self.isolated.remove(&id) {
            self.set_isolated(id, true);
        }
        for other in self.isolated.clone() {
            self.report_links(other, |peer| ServiceEvent::LinkDown { peer });
        }
    }

    fn report_links(&mut self, id: NodeId, build_event: impl Fn(NodeId) -> ServiceEvent) {
        let excerpt = self.manifest.build_node_manifest(id).unwrap();
        let inlet_peers =
            (self.manifest.list_inlets(id).into_iter()).chain(excerpt.find_inlet_gateway());
        for neighbor in Vec::from_iter(inlet_peers.chain(&excerpt.neighbors).cloned()) {
            self.deliver_event(id, &build_event(neighbor.id));
            self.deliver_event(neighbor.id, &build_event(id));
        }
    }

    pub fn set_isolated(&mut self, id: NodeId, is_isolated: bool) {
        if is_isolated {
            self.isolated.insert(id);
        } else if self.isolated.remove(&id) {
            self.report_links(id, |peer| ServiceEvent::LinkUp {
                peer,
                is_new_session: false,
            });
        }
        for other in self.isolated.clone() {
            self.report_links(other, |peer| ServiceEvent::LinkDown { peer });
        }
    }

    /// Unlike a real link, a cut one loses its reliable messages, so it returns with a new session.
    pub fn set_gateway_links_cut(&mut self, is_cut: bool) {
        let ids = [0, 1, 2].map(get_gateway_id);
        self.unlinked_gateways = ids.into_iter().filter(|_| is_cut).collect();
        for id in ids {
            for peer in ids.into_iter().filter(|peer| *peer != id) {
                let event = if is_cut {
                    ServiceEvent::LinkDown { peer }
                } else {
                    ServiceEvent::LinkUp {
                        peer,
                        is_new_session: true,
                    }
                };
                self.deliver_event(id, &event);
            }
        }
    }

    pub fn revise_manifest(&mut self, change: impl FnOnce(&mut Manifest)) {
        self.manifest.parameters.revision += 1;
        change(&mut self.manifest);
        for LinkedPool { pool, .. } in self.pools.values_mut() {
            pool.set_manifest(self.now, Arc::new(self.manifest.clone()))
                .unwrap();
        }
        for excerpt in self.manifest.build_node_manifests() {
            self.deliver_event(
                excerpt.member.id,
                &ServiceEvent::ManifestChanged(Box::new(excerpt)),
            );
        }
    }

    fn deliver_event(&mut self, id: NodeId, event: &ServiceEvent) {
        if let Some(pool) = self.pools.get_mut(&id) {
            select_service(pool, self.uses_peer_links).handle_event(self.now, event);
        } else if let Some(site) = self.sites.get_mut(&id) {
            site.uplink.handle_event(self.now, event);
        }
    }

    /// Tells each connected site its parent in a breadth-first tree from `initiator`, as a dispatch epoch does.
    pub fn report_epoch_tree(&mut self, initiator: NodeId) {
        let (mut reached, mut index) = (vec![initiator], 0);
        while let Some(&parent) = reached.get(index) {
            index += 1;
            for (a, b) in self.manifest.links.clone() {
                let child = if a == parent { b } else { a };
                if [a, b].contains(&parent)
                    && !reached.contains(&child)
                    && !self.isolated.contains(&child)
                {
                    reached.push(child);
                    if !child.is_gateway() {
                        let report = RoundReport {
                            initiator: Some(initiator),
                            parent: Some(parent),
                            ..RoundReport::default()
                        };
                        self.deliver_event(child, &ServiceEvent::Round(report));
                    }
                }
            }
        }
    }

    pub fn run_for(&mut self, duration_s: u64) {
        (0..duration_s * 20).for_each(|_| self.run_tick());
    }

    pub fn run_tick(&mut self) {
        self.now += TICK;
        let now = self.now;
        let is_connected = |a, b| !self.isolated.contains(&a) && !self.isolated.contains(&b);
        let due = Vec::from_iter(
            self.messages
                .extract_if(.., |(sender, receiver, _)| is_connected(*sender, *receiver)),
        );
        for (peer, receiver, payload) in due {
            if peer.is_gateway()
                && receiver.is_gateway()
                && [peer, receiver]
                    .iter()
                    .any(|id| self.unlinked_gateways.contains(id))
            {
                continue;
            }
            // The scripted statements are zeros.
            if self.loses_bodies
                && peer.is_gateway()
                && receiver.is_gateway()
                && payload.windows(200).any(|bytes| bytes == [0; 200])
            {
                continue;
            }
            // The second byte of a distance is 0.
            if Some(receiver) != self.black_hole || payload[1] == 0 {
                self.deliver_event(receiver, &ServiceEvent::Message { peer, payload });
            }
        }
        for (sender, receiver, datagram) in std::mem::take(&mut self.bulk_datagrams) {
            let is_cut = [sender, receiver]
                .iter()
                .any(|id| self.unlinked_gateways.contains(id));
            if let Some(pool) = self.pools.get_mut(&receiver).filter(|_| !is_cut) {
                (pool.peer_links).handle_datagram(now, Some(get_address(sender)), &datagram);
            }
        }
        let mut outputs = Vec::new();
        for (id, linked_pool) in &mut self.pools {
            let pool = select_service(linked_pool, self.uses_peer_links);
            if now.0.is_multiple_of(750_000) && !self.isolated.contains(id) {
                let report = RoundReport {
                    fleet_time: Some(FleetTime(
                        now.0 / 1000 + self.provisional_lead_s.unwrap_or(0) * 1000,
                    )),
                    is_time_provisional: self.provisional_lead_s.is_some(),
                    gateways: self.manifest.parameters.gateways,
                    metered_power: Power(-2_160_000),
                    site_count: SITE_COUNT,
                    ..RoundReport::default()
                };
                pool.handle_event(now, &ServiceEvent::Round(report));
            }
            outputs
                .extend(std::iter::from_fn(|| pool.poll_output(now)).map(|output| (*id, output)));
            while let Some((transmit, datagram)) = linked_pool.poll_datagram() {
                self.bulk_datagrams.push((*id, transmit.peer, datagram));
            }
        }
        let mut acknowledged = Vec::new();
        for (id, site) in &mut self.sites {
            acknowledged.extend(site.run_step(now));
            outputs.extend(
                std::iter::from_fn(|| site.uplink.poll_output(now)).map(|output| (*id, output)),
            );
        }
        acknowledged
            .into_iter()
            .for_each(|receipt| self.check_acknowledged(receipt));
        for (id, output) in outputs {
            match output {
                ServiceOutput::Send { peer, .. }
                    if self.isolated.contains(&id) || self.isolated.contains(&peer) => {}
                ServiceOutput::Send { payload, .. }
                    if payload.len() > service::MAX_MESSAGE_LENGTH =>
                {
                    panic!("a datagram has {} bytes", payload.len())
                }
                ServiceOutput::Send { .. }
                    if self.datagram_loss_rate > 0.0
                        && self.rng.random_bool(self.datagram_loss_rate) => {}
                ServiceOutput::Send { peer, payload }
                | ServiceOutput::SendReliable { peer, payload } => {
                    if peer.is_gateway() && !id.is_gateway() {
                        *self.gateway_bytes.entry(id).or_default() += payload.len();
                    }
                    self.messages.push((id, peer, payload))
                }
                output => panic!("unexpected {output:?}"),
            }
        }
    }

    fn check_acknowledged(&mut self, receipt: AcknowledgedReceipt) {
        let acknowledgement = receipt.acknowledgement.value;
        let first = self
            .saved
            .entry((acknowledgement.site, acknowledgement.sequence))
            .or_insert(receipt);
        assert_eq!(
            first.acknowledgement.value, acknowledgement,
            "a saved receipt has changed"
        );
    }

    /// Checks that every site has saved the last finished interval, that both ends of each link agree
    /// on its counterparty, and the sums. Returns the numbers of matched and unmatched records.
    #[track_caller]
    pub fn assert_settled(&self) -> (usize, usize) {
        let current_interval = (self.now.0 / 1_000_000 / INTERVAL_S) as Interval;
        for (id, site) in self
            .sites
            .iter()
            .filter(|(id, _)| Some(**id) != self.black_hole && !self.isolated.contains(id))
        {
            let last = site.get_last().unwrap();
            assert_eq!(last.next_interval, current_interval, "site {id}");
            assert_eq!(site.saved.len(), last.sequence as usize + 1, "site {id}");
        }
        let mut matches = BTreeMap::new();
        let mut sums = BTreeMap::<_, CommitmentSum>::new();
        for saved in self.saved.values() {
            let (receipt, acknowledgement) = (&saved.receipt.value, &saved.acknowledgement.value);
            let sum = sums
                .entry((receipt.site, acknowledgement.period))
                .or_default();
            *sum += receipt.sum_commitments().unwrap();
            assert_eq!(sum.compress(), acknowledgement.period_sum);
            for (index, link) in receipt.links.iter().enumerate() {
                matches.insert(
                    (receipt.intervals.start, receipt.site, link.peer),
                    acknowledgement.is_matched(index),
                );
            }
        }
        for (&(interval, site, peer), is_matched) in &matches {
            assert_eq!(
                matches.get(&(interval, peer, site)).unwrap_or(&false),
                is_matched,
                "link {site}-{peer} in interval {interval}"
            );
        }
        let matched_count = matches.values().filter(|is_matched| **is_matched).count();
        (matched_count, matches.len() - matched_count)
    }
}
