//! Censuses on a simulated mesh whose links deliver in order after 30 ms, or once they work again.

use super::*;
use nexbridge_types::{
    Energy, FleetParameters, FleetTime, Instant, NodeId, RoundReport, Service, ServiceEvent,
    ServiceOutput,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const GATEWAY_COUNT: u8 = 3;
const SETTLEMENT_DELAY: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_millis(10);
/// IP and UDP headers, and an allowance for the link's header and tag, in a message and its acknowledgement.
const DATAGRAM_OVERHEAD: usize = 2 * (28 + 40);

struct SimulatedNode {
    service: MembershipService,
    peers: BTreeSet<NodeId>,
    /// Links work between nodes on the same side. `None` for a dead node.
    side: Option<u8>,
    sent_byte_count: usize,
    is_in_service: bool,
}

struct Mesh {
    parameters: FleetParameters,
    nodes: BTreeMap<NodeId, SimulatedNode>,
    results: Vec<Arc<Mutex<Vec<CensusResult>>>>,
    /// The messages that arrive in each of the next steps: sender, receiver, payload.
    in_flight: VecDeque<Vec<(NodeId, NodeId, Vec<u8>)>>,
    now: Instant,
    rng: ChaCha8Rng,
}

impl Mesh {
    /// A ring with `chord_count` random links per site, and four entry sites per gateway.
    fn new(site_count: u32, chord_count: u32) -> Self {
        let mut mesh = Self {
            parameters: FleetParameters {
                site_count,
                site_diameter: if chord_count == 0 { site_count / 2 } else { 8 },
                ..nexbridge_fixtures::build_manifest(0).parameters
            },
            nodes: BTreeMap::new(),
            results: (0..GATEWAY_COUNT).map(|_| Arc::default()).collect(),
            in_flight: vec![Vec::new(); 4].into(),
            now: Instant(0),
            rng: ChaCha8Rng::seed_from_u64(site_count.into()),
        };
        let mut links = Vec::new();
        for id in (0..site_count)
            .map(NodeId)
            .chain((0..GATEWAY_COUNT).map(NodeId::from_gateway_index))
        {
            let service = mesh.create_service(id);
            mesh.nodes.insert(
                id,
                SimulatedNode {
                    service,
                    peers: BTreeSet::new(),
                    side: Some(0),
                    sent_byte_count: 0,
                    is_in_service: true,
                },
            );
            match id.get_gateway_index().map(u32::from) {
                Some(index) => links.extend((0..4).map(|entry| (id, NodeId(4 * index + entry)))),
                None => {
                    links.push((id, NodeId((id.0 + 1) % site_count)));
                    links.extend(
                        (0..chord_count)
                            .map(|_| (id, NodeId(mesh.rng.random_range(0..site_count)))),
                    );
                }
            }
        }
        for (id, peer) in links
            .into_iter()
            .filter(|(a, b)| a != b)
            .flat_map(|(a, b)| [(a, b), (b, a)])
        {
            mesh.nodes.get_mut(&id).unwrap().peers.insert(peer);
            mesh.deliver_event(
                id,
                ServiceEvent::LinkUp {
                    peer,
                    is_new_session: true,
                },
            );
        }
        mesh
    }

    fn create_service(&self, id: NodeId) -> MembershipService {
        let Some(index) = id.get_gateway_index() else {
            return MembershipService::new(id);
        };
        let results = self.results[usize::from(index)].clone();
        let handler = Box::new(move |result| results.lock().unwrap().push(result));
        MembershipService::with_collector(index, self.parameters.clone(), SETTLEMENT_DELAY, handler)
    }

    fn deliver_event(&mut self, id: NodeId, event: ServiceEvent) {
        self.nodes
            .get_mut(&id)
            .unwrap()
            .service
            .handle_event(self.now, &event);
    }

    fn is_link_working(&self, a: NodeId, b: NodeId) -> bool {
        self.nodes[&a].side.is_some() && self.nodes[&a].side == self.nodes[&b].side
    }

    fn set_side(&mut self, id: NodeId, side: Option<u8>) {
        let is_new_session = self.nodes[&id].side.is_none();
        if is_new_session {
            self.nodes.get_mut(&id).unwrap().service = self.create_service(id);
            for messages in &mut self.in_flight {
                messages.retain(|(sender, receiver, _)| *sender != id && *receiver != id);
            }
        }
        self.nodes.get_mut(&id).unwrap().side = side;
        for neighbor in self.nodes[&id].peers.clone() {
            for (id, peer) in [(id, neighbor), (neighbor, id)] {
                let event = match self.is_link_working(id, peer) {
                    true => ServiceEvent::LinkUp {
                        peer,
                        is_new_session,
                    },
                    false => ServiceEvent::LinkDown { peer },
                };
                self.deliver_event(id, event);
            }
        }
    }

    fn find_component_sites(&self, gateway_index: u8) -> BTreeSet<NodeId> {
        let mut stack = vec![NodeId::from_gateway_index(gateway_index)];
        let mut visited = BTreeSet::new();
        while let Some(id) = stack.pop() {
            if visited.insert(id) {
                stack.extend(
                    self.nodes[&id]
                        .peers
                        .iter()
                        .filter(|peer| self.is_link_working(id, **peer)),
                );
            }
        }
        visited.into_iter().filter(|id| !id.is_gateway()).collect()
    }

    fn deliver_rounds(&mut self) {
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            let site_count = id
                .get_gateway_index()
                .map_or(0, |index| self.find_component_sites(index).len());
            let report = RoundReport {
                fleet_time: Some(FleetTime(self.now.0 / 1000)),
                is_in_service: self.nodes[&id].is_in_service,
                site_count: site_count as u32,
                reachable_capacity: Energy(site_count as i64),
                ..RoundReport::default()
            };
            self.deliver_event(id, ServiceEvent::Round(report));
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP.as_millis() as u64 {
            self.now += STEP;
            if self.now.0.is_multiple_of(500_000) {
                self.deliver_rounds();
            }
            self.in_flight.push_back(Vec::new());
            let mut delayed = Vec::new();
            for (peer, id, payload) in self.in_flight.pop_front().unwrap() {
                if self.is_link_working(peer, id) {
                    self.deliver_event(id, ServiceEvent::Message { peer, payload });
                } else {
                    delayed.push((peer, id, payload));
                }
            }
            self.in_flight[0].splice(..0, delayed);
            for (id, node) in self
                .nodes
                .iter_mut()
                .filter(|(_, node)| node.side.is_some())
            {
                while let Some(ServiceOutput::SendReliable { peer, payload }) =
                    node.service.poll_output(self.now)
                {
                    node.sent_byte_count += payload.len() + DATAGRAM_OVERHEAD;
                    self.in_flight[2].push((*id, peer, payload));
                }
                assert!(
                    node.service
                        .poll_timeout()
                        .is_none_or(|timeout| timeout > self.now)
                );
            }
        }
    }

    fn get_lists(&self, gateway_index: u8) -> Vec<BTreeMap<NodeId, SiteState>> {
        let results = self.results[usize::from(gateway_index)].lock().unwrap();
        results
            .iter()
            .filter_map(|result| result.sites.as_ref())
            .map(|sites| sites.iter().map(|(id, site)| (*id, site.state)).collect())
            .collect()
    }

    fn are_lists_correct(&self) -> bool {
        (0..GATEWAY_COUNT).all(|index| {
            self.get_lists(index).pop().is_some_and(|mut list| {
                list.retain(|_, state| state.is_reachable());
                list.into_keys().eq(self.find_component_sites(index))
            })
        })
    }

    /// Returns the time in ms until every gateway lists exactly the sites of its component.
    fn wait_for_correct_lists(&mut self, timeout_ms: u64) -> u64 {
        let start = self.now;
        while !self.are_lists_correct() {
            assert!(
                (self.now - start).as_millis() < timeout_ms.into(),
                "no correct lists after {timeout_ms} ms"
            );
            self.advance_time(100);
        }
        (self.now - start).as_millis() as u64
    }

    /// Returns the mean and the maximum over sites, in bytes per second.
    fn measure_traffic(&mut self, duration_s: usize) -> (usize, usize) {
        self.nodes
            .values_mut()
            .for_each(|node| node.sent_byte_count = 0);
        self.advance_time(duration_s as u64 * 1000);
        let sites = self.nodes.iter().filter(|(id, _)| !id.is_gateway());
        let rates: Vec<_> = sites
            .map(|(_, node)| node.sent_byte_count / duration_s)
            .collect();
        (
            rates.iter().sum::<usize>() / rates.len(),
            *rates.iter().max().unwrap(),
        )
    }
}

#[test]
fn each_gateway_lists_its_own_component() {
    let mut mesh = Mesh::new(1200, 2);
    mesh.wait_for_correct_lists(10_000);
    for id in (8..12)
        .chain(600..1200)
        .map(NodeId)
        .chain([NodeId::from_gateway_index(2)])
    {
        mesh.set_side(id, Some(1));
    }
    mesh.wait_for_correct_lists(10_000);
    assert!(mesh.find_component_sites(2).len() > 500);
}

#[test]
fn large_fleet_spreads_a_census_over_more_than_half_a_second() {
    let mut mesh = Mesh::new(4000, 2);
    let byte_counts = (0..70).map(|_| {
        mesh.advance_time(100);
        (mesh.nodes.values_mut())
            .map(|node| std::mem::take(&mut node.sent_byte_count))
            .sum()
    });
    let byte_counts: Vec<usize> = byte_counts.collect();
    assert!(mesh.are_lists_correct());
    let total_count: usize = byte_counts.iter().sum();
    assert!(
        byte_counts.iter().all(|count| *count < total_count / 5),
        "bytes per 100 ms: {byte_counts:?}"
    );
}

#[test]
fn the_interior_of_an_island_is_missing_from_the_list_of_a_ring() {
    let mut mesh = Mesh::new(170, 0);
    mesh.wait_for_correct_lists(15_000);
    (60..120).for_each(|id| mesh.set_side(NodeId(id), Some(1)));
    mesh.wait_for_correct_lists(15_000);
    let mut list = mesh.get_lists(1).pop().unwrap();
    for border_id in [60, 119] {
        assert_eq!(list.remove(&NodeId(border_id)), Some(SiteState::Offline));
    }
    assert_eq!(list.len(), 110);
}

#[test]
fn a_crash_during_a_census_never_removes_a_running_site() {
    let mut mesh = Mesh::new(300, 2);
    mesh.wait_for_correct_lists(10_000);
    for index in 0..30 {
        mesh.set_side(NodeId(20 + 7 * index), None);
        mesh.advance_time(2_100 + 50 * u64::from(index % 15));
    }
    mesh.wait_for_correct_lists(15_000);
    let running_sites = mesh.find_component_sites(0);
    for list in (0..GATEWAY_COUNT).flat_map(|index| mesh.get_lists(index)) {
        assert!(running_sites.iter().all(|id| list[id].is_reachable()));
    }
}

#[test]
fn a_change_that_leaves_the_totals_equal_is_found_by_the_digest() {
    let mut mesh = Mesh::new(100, 2);
    mesh.set_side(NodeId(50), None);
    mesh.wait_for_correct_lists(10_000);
    mesh.set_side(NodeId(50), Some(0));
    mesh.set_side(NodeId(60), None);
    mesh.wait_for_correct_lists(40_000);
}

#[test]
fn a_restarted_gateway_learns_from_neighbors_that_an_offline_site_was_drained() {
    let mut mesh = Mesh::new(100, 2);
    mesh.nodes[&NodeId(50)]
        .service
        .get_state_handle()
        .set_drained(true);
    mesh.advance_time(100);
    for id in [NodeId(50), NodeId(51), NodeId::from_gateway_index(1)] {
        mesh.set_side(id, None);
    }
    mesh.set_side(NodeId::from_gateway_index(1), Some(0));
    mesh.wait_for_correct_lists(10_000);
    let list = mesh.get_lists(1).pop().unwrap();
    assert_eq!(list.get(&NodeId(50)), Some(&SiteState::OfflineDrained));
    assert_eq!(list.get(&NodeId(51)), Some(&SiteState::Offline));
}

#[test]
fn neighbors_report_when_a_site_went_offline_and_whether_its_drain_had_finished() {
    let mut mesh = Mesh::new(100, 2);
    let ids = [50, 60, 70].map(NodeId);
    let handles = ids.map(|id| mesh.nodes[&id].service.get_state_handle());
    for handle in &handles {
        handle.set_active(true);
        handle.set_drained(true);
    }
    mesh.advance_time(1_000);
    handles[1].set_active(false);
    handles[2].set_drained(false);
    mesh.advance_time(1_000);
    ids.iter().for_each(|id| mesh.set_side(*id, None));
    mesh.wait_for_correct_lists(10_000);
    let sites = mesh.results[0]
        .lock()
        .unwrap()
        .pop()
        .unwrap()
        .sites
        .unwrap();
    assert_eq!(
        ids.map(|id| (sites[&id].state, sites[&id].since_s)),
        [
            (SiteState::OfflineDraining, 2),
            (SiteState::OfflineDrained, 2),
            (SiteState::Offline, 2)
        ]
    );
}

#[test]
fn neighbors_report_a_battery_that_lost_its_watchdog_just_before_its_site_stopped() {
    let mut mesh = Mesh::new(100, 2);
    let ids = [50, 60, 70].map(NodeId);
    let handles = ids.map(|id| mesh.nodes[&id].service.get_state_handle());
    let timeout = Some(Duration::from_secs(2));
    for (id, handle) in ids.iter().zip(&handles) {
        handle.set_watchdog_timeout(timeout);
        mesh.deliver_event(*id, ServiceEvent::Battery(Some(Default::default())));
        mesh.nodes.get_mut(id).unwrap().is_in_service = false;
    }
    mesh.advance_time(10_000);
    for (id, handle) in ids.iter().zip(&handles).take(2) {
        handle.set_watchdog_timeout(None);
        let reading = nexbridge_types::BatteryReading {
            is_operating: false,
            is_under_local_control: true,
            ..Default::default()
        };
        mesh.deliver_event(*id, ServiceEvent::Battery(Some(reading)));
    }
    mesh.advance_time(500);
    mesh.deliver_event(ids[1], ServiceEvent::Battery(Some(Default::default())));
    handles[1].set_watchdog_timeout(timeout);
    mesh.advance_time(1_000);
    ids.iter().for_each(|id| mesh.set_side(*id, None));
    mesh.wait_for_correct_lists(10_000);
    let list = mesh.get_lists(0).pop().unwrap();
    let expected = [
        SiteState::OfflineUncontrolled,
        SiteState::Offline,
        SiteState::Offline,
    ];
    assert_eq!(ids.map(|id| list[&id]), expected);
}

/// The charge level decides when such a battery loses its watchdog and leaves service.
#[test]
fn battery_that_ignores_its_setpoint_causes_no_notice() {
    let count_sent_bytes = |is_ignoring: bool| {
        let mut mesh = Mesh::new(20, 2);
        let id = NodeId(5);
        let handle = mesh.nodes[&id].service.get_state_handle();
        handle.set_watchdog_timeout(Some(Duration::from_secs(2)));
        mesh.deliver_event(id, ServiceEvent::Battery(Some(Default::default())));
        mesh.advance_time(10_000);
        if is_ignoring {
            handle.set_watchdog_timeout(None);
            mesh.nodes.get_mut(&id).unwrap().is_in_service = false;
        }
        mesh.advance_time(2_000);
        mesh.nodes[&id].sent_byte_count
    };
    assert_eq!(count_sent_bytes(true), count_sent_bytes(false));
}

/// A full or an empty battery ends the power that its site has inherited, which then enters service.
#[test]
fn battery_without_a_watchdog_causes_no_notice_by_entering_service() {
    let count_sent_bytes = |enters_service: bool| {
        let mut mesh = Mesh::new(20, 2);
        let id = NodeId(5);
        mesh.nodes.get_mut(&id).unwrap().is_in_service = false;
        mesh.deliver_event(id, ServiceEvent::Battery(Some(Default::default())));
        mesh.advance_time(10_000);
        mesh.nodes.get_mut(&id).unwrap().is_in_service = enters_service;
        mesh.advance_time(2_000);
        mesh.nodes[&id].sent_byte_count
    };
    assert_eq!(count_sent_bytes(true), count_sent_bytes(false));
}

#[test]
fn settlement_progress_is_counted_and_minimized() {
    let mut mesh = Mesh::new(40, 2);
    for (id, node) in &mesh.nodes {
        node.service
            .get_state_handle()
            .set_saved_interval(Some(if id.0 < 3 { 0 } else { 1 }));
    }
    mesh.advance_time(145_000);
    let result = mesh.results[0].lock().unwrap().pop().unwrap();
    assert_eq!(result.interval, Some(1));
    assert_eq!(result.summary.saved_site_count, 37);
    assert_eq!(result.summary.newest_saved_interval, Some(0));
}

#[test]
fn steady_state_traffic_is_under_200_bytes_per_second_at_every_site() {
    let mut mesh = Mesh::new(400, 2);
    (100..140).for_each(|id| mesh.set_side(NodeId(id), None));
    mesh.wait_for_correct_lists(10_000);
    let (mean, maximum) = mesh.measure_traffic(90);
    assert!(
        mean > 0 && maximum < 200,
        "mean {mean} B/s, maximum {maximum} B/s"
    );
}

#[test]
fn arbitrary_payloads_cause_no_panic() {
    let mut mesh = Mesh::new(20, 2);
    for _ in 0..20_000 {
        let length = mesh.rng.random_range(0..24);
        let payload = (0..length)
            .map(|_| [0, 1, 2, 255][mesh.rng.random_range(0..4)])
            .collect();
        mesh.deliver_event(
            NodeId(1),
            ServiceEvent::Message {
                peer: NodeId(0),
                payload,
            },
        );
    }
    mesh.advance_time(65_000);
    mesh.set_side(NodeId(15), None);
    mesh.wait_for_correct_lists(10_000);
}

/// Prints the figures of `journal/membership-census.md`.
#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_census_cost() {
    for site_count in [400, 4_000, 40_000] {
        let mut mesh = Mesh::new(site_count, 2);
        mesh.wait_for_correct_lists(30_000);
        let (mean, maximum) = mesh.measure_traffic(60);
        (15..site_count)
            .step_by(10)
            .for_each(|id| mesh.set_side(NodeId(id), None));
        let latency_ms = mesh.wait_for_correct_lists(60_000);
        println!(
            "{site_count} sites: mean {mean} B/s, maximum {maximum} B/s, 10% killed and listed after {latency_ms} ms"
        );
    }
}

#[test]
fn summary_has_one_size_for_all_values() {
    let largest = Summary {
        site_count: u32::MAX,
        digest: u64::MAX,
        saved_site_count: u32::MAX,
        newest_saved_interval: Some(u64::MAX),
    };
    let [smallest_length, largest_length] = [Summary::default(), largest].map(|summary| {
        let bytes = postcard::to_stdvec(&summary).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(summary));
        bytes.len()
    });
    assert_eq!(smallest_length, largest_length);
}

/// A battery that goes to local control, or whose readings end while it is out of service, changes no round's totals.
#[test]
#[should_panic(expected = "the list is outdated after 10 s")]
fn known_issue_battery_change_waits_for_the_periodic_census() {
    let mut mesh = Mesh::new(20, 2);
    let state = mesh.nodes[&NodeId(5)].service.get_state_handle();
    for timeout_s in [Some(2), None, Some(2), None] {
        state
            .set_watchdog_timeout(timeout_s.map(|timeout_s| Duration::from_secs(timeout_s.into())));
        mesh.advance_time(10_000);
        let results = mesh.results[0].lock().unwrap();
        let sites = results
            .iter()
            .rev()
            .find_map(|result| result.sites.as_ref());
        let details = sites.unwrap()[&NodeId(5)].details.unwrap();
        assert_eq!(
            details.watchdog_timeout_s, timeout_s,
            "the list is outdated after 10 s"
        );
    }
}

#[test]
fn every_census_lists_the_links_that_stay_down() {
    let mut mesh = Mesh::new(100, 2);
    let mut manifest = nexbridge_fixtures::build_manifest(100);
    manifest.parameters = mesh.parameters.clone();
    for (&id, node) in &mut mesh.nodes {
        manifest.links = node.peers.iter().map(|peer| (id, *peer)).collect();
        let event =
            ServiceEvent::ManifestChanged(Box::new(manifest.build_node_manifest(id).unwrap()));
        node.service.handle_event(mesh.now, &event);
    }
    for id in Vec::from_iter(mesh.nodes.keys().copied()) {
        mesh.set_side(id, Some(0));
    }
    let list_reported_links = |mesh: &Mesh| {
        let results = mesh.results[1].lock().unwrap();
        let faults = results.last().unwrap().link_faults.iter();
        BTreeSet::from_iter(faults.map(|fault| (fault.reporter, fault.peer)))
    };
    mesh.set_side(NodeId(50), None);
    mesh.advance_time(45_000);
    let expected = (mesh.nodes[&NodeId(50)].peers.iter()).map(|peer| (*peer, NodeId(50)));
    assert_eq!(list_reported_links(&mesh), expected.collect());
    mesh.set_side(NodeId(50), Some(0));
    mesh.advance_time(10_000);
    assert_eq!(list_reported_links(&mesh), BTreeSet::new());
}
