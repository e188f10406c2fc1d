//! Replication on virtual time, with real stores and links that deliver in order after a random delay.

use super::envelope::{Envelope, UPDATE};
use super::key_tracker::KeyTracker;
use super::message::{CHUNK_LENGTH, Message};
use super::replicator::{HANDOVER_TIMEOUT, Job, Replicator};
use super::sealed_transfer::SealedTransfer;
use super::service::run_job;
use super::{ManifestStore, ManifestUpdate};
use crate::authority::Authority;
use crate::change::Change;
use crate::test_fleet::{assert_error, build_specification, create_authority, generate_member};
use crate::{FleetDirectory, read_manifest, read_node_manifest};
use nexbridge_types::manifest::{RevisionKind, RevisionRecord};
use nexbridge_types::service::{Contact, MAX_SEALED_MESSAGE_LENGTH};
use nexbridge_types::{
    FleetTime, Instant, Level, NodeId, NodeManifest, SUPPORTED_LEVELS, SecretKey, ServiceOutput,
    Signed,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Duration;

const GATEWAY: NodeId = NodeId::from_gateway_index(0);

struct TestNode {
    store: ManifestStore,
    replicator: Replicator,
    applied: NodeManifest,
}

struct TestMesh {
    directory: FleetDirectory,
    nodes: BTreeMap<NodeId, TestNode>,
    /// Directed pairs for which `LinkUp` has been delivered.
    links: BTreeSet<(NodeId, NodeId)>,
    /// Arrival time, source, destination and payload.
    in_flight: Vec<(Instant, NodeId, NodeId, Vec<u8>)>,
    sent_count: usize,
    sent_length: usize,
    /// The time for which one byte occupies a link.
    byte_duration: Duration,
    now: Instant,
    rng: ChaCha8Rng,
}

fn open_store(directory: &FleetDirectory, id: NodeId) -> ManifestStore {
    let (path, data_path) = (
        directory.get_installed_manifest_path(id),
        directory.get_data_path(id),
    );
    if id.is_gateway() {
        ManifestStore::open_gateway(read_manifest(&path).unwrap().value, id, &data_path).unwrap()
    } else {
        ManifestStore::open_site(read_node_manifest(&path).unwrap().value, &data_path)
    }
}

impl TestMesh {
    /// Starts the sites and `GATEWAY`.
    fn new(directory: &FleetDirectory, site_count: u32, seed: u64) -> Self {
        let mut mesh = Self {
            directory: directory.clone(),
            nodes: BTreeMap::new(),
            links: BTreeSet::new(),
            in_flight: Vec::new(),
            sent_count: 0,
            sent_length: 0,
            byte_duration: Duration::ZERO,
            now: Instant(0),
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        (0..site_count)
            .map(NodeId)
            .chain([GATEWAY])
            .for_each(|id| mesh.start_node(id));
        mesh
    }

    fn start_node(&mut self, id: NodeId) {
        let store = open_store(&self.directory, id);
        let applied = store.get_node_manifest();
        let replicator = Replicator::new(applied.clone(), store.get_log_revision());
        self.nodes.insert(
            id,
            TestNode {
                store,
                replicator,
                applied,
            },
        );
        self.links.retain(|&(a, b)| a != id && b != id);
    }

    fn publish_updates(&mut self, authority: &Authority) {
        authority
            .publish_updates(|content| self.nodes[&GATEWAY].store.submit_update(content))
            .unwrap();
    }

    /// A link works while each end lists the other with its current keys.
    fn update_links(&mut self) {
        let lists_peer = |a, b| {
            let (a, b): (&TestNode, &TestNode) = (self.nodes.get(&a)?, self.nodes.get(&b)?);
            a.applied
                .neighbors
                .iter()
                .find(|neighbor| neighbor.keys == b.applied.member.keys)
        };
        let links: BTreeSet<_> = (self.nodes.iter())
            .flat_map(|(&id, node)| {
                node.applied
                    .neighbors
                    .iter()
                    .map(move |neighbor| (id, neighbor.id))
            })
            .filter(|&(a, b)| lists_peer(a, b).and(lists_peer(b, a)).is_some())
            .collect();
        for &(id, peer) in links.symmetric_difference(&self.links) {
            let is_up = links.contains(&(id, peer));
            if let Some(node) = self.nodes.get_mut(&id) {
                node.replicator
                    .handle_link_change(self.now, peer, is_up, is_up);
            }
        }
        self.links = links;
    }

    /// Polls a node only when the `Service` contract requires it.
    fn run_for(&mut self, duration_s: u64) {
        for step in 0..duration_s * 20 {
            self.now += Duration::from_millis(50);
            let now = self.now;
            let old_links = self.links.clone();
            self.update_links();
            let mut woken: BTreeSet<_> = old_links
                .symmetric_difference(&self.links)
                .map(|link| link.0)
                .collect();
            for (_, source, id, payload) in
                self.in_flight.extract_if(.., |message| message.0 <= now)
            {
                if self.links.contains(&(source, id)) {
                    self.nodes
                        .get_mut(&id)
                        .unwrap()
                        .replicator
                        .handle_message(now, source, &payload);
                    woken.insert(id);
                }
            }
            for &(id, peer) in &self.links {
                if !(self.in_flight.iter()).any(|message| (message.1, message.2) == (id, peer)) {
                    self.nodes
                        .get_mut(&id)
                        .unwrap()
                        .replicator
                        .handle_drained(peer);
                }
            }
            for (&id, node) in &mut self.nodes {
                let is_due = node
                    .replicator
                    .poll_timeout()
                    .is_some_and(|timeout| timeout <= now);
                if step > 0 && !is_due && !woken.contains(&id) {
                    continue;
                }
                for (peer, payload) in node.drain_messages(now) {
                    self.sent_count += 1;
                    let delay = Duration::from_millis(self.rng.random_range(0..1000));
                    let earlier = (self.in_flight.iter())
                        .filter(|message| (message.1, message.2) == (id, peer));
                    let arrival = earlier
                        .map(|message| message.0)
                        .fold(now + delay, Instant::max);
                    let arrival = arrival + self.byte_duration * payload.len() as u32;
                    self.sent_length += payload.len();
                    self.in_flight.push((arrival, id, peer, payload));
                }
            }
        }
    }

    #[track_caller]
    fn assert_converged(&mut self, authority: &Authority) {
        self.run_for(60);
        for (id, node) in &self.nodes {
            if let Some(expected) = authority.get_manifest().build_node_manifest(*id) {
                assert_eq!(
                    node.applied.parameters.revision, expected.parameters.revision,
                    "node {id}"
                );
                assert_eq!(node.applied, expected);
            }
        }
        assert_eq!(
            *self.nodes[&GATEWAY].store.get_manifest().unwrap(),
            *authority.get_manifest()
        );
    }
}

impl TestNode {
    fn drain_messages(&mut self, now: Instant) -> Vec<(NodeId, Vec<u8>)> {
        let mut messages = Vec::new();
        loop {
            let revision = self.store.get_log_revision();
            if revision > self.replicator.get_revision() {
                self.replicator.handle_stored_revision(
                    now,
                    revision,
                    self.store.get_node_manifest(),
                );
            }
            while let Some(output) = self.replicator.poll_output(now) {
                match output {
                    ServiceOutput::SendReliable { peer, payload } => messages.push((peer, payload)),
                    ServiceOutput::ApplyManifest(manifest) => self.applied = *manifest,
                    other => panic!("the replicator has no output {other:?}"),
                }
            }
            let Some(job) = self.replicator.poll_job() else {
                assert!(
                    self.replicator
                        .poll_timeout()
                        .is_none_or(|timeout| timeout > now)
                );
                return messages;
            };
            self.replicator
                .handle_job_result(now, run_job(&self.store, job));
            drop(self.store.store_updates());
        }
    }
}

#[test]
fn updates_reach_running_offline_wiped_and_new_sites_and_then_traffic_stops() {
    for seed in 0..3 {
        let (_temporary, directory, mut authority) =
            create_authority(&build_specification(20, None));
        let mut mesh = TestMesh::new(&directory, 20, seed);
        mesh.run_for(5);
        assert_eq!(mesh.sent_count, 0);

        mesh.nodes.remove(&NodeId(5));
        let operator_keys =
            (0..8).map(|_| Change::AddOperator(generate_member(NodeId(0)).keys.signing));
        let changes = [
            Change::Add(vec![generate_member(NodeId(20))]),
            Change::Retire(NodeId(7)),
            Change::Add(vec![generate_member(NodeId::from_gateway_index(3))]),
            Change::Rekey(generate_member(NodeId(9))),
        ];
        for change in operator_keys.chain(changes) {
            authority.commit_change(&change).unwrap();
        }
        mesh.publish_updates(&authority);
        mesh.run_for(30);
        for id in [9, 20].map(NodeId) {
            authority.export_node_manifest(id).unwrap();
            mesh.start_node(id);
        }
        mesh.start_node(NodeId(5));
        mesh.assert_converged(&authority);

        fs::remove_dir_all(directory.get_data_path(NodeId(3))).unwrap();
        fs::write(
            directory
                .get_data_path(NodeId(4))
                .join("manifest-updates/5.update"),
            "corrupt",
        )
        .unwrap();
        for (id, revision) in [(3, 1), (4, 4), (6, 13)] {
            mesh.start_node(NodeId(id));
            assert_eq!(
                mesh.nodes[&NodeId(id)].applied.parameters.revision,
                revision
            );
        }
        mesh.assert_converged(&authority);
        mesh.run_for(200);
        let sent_count = mesh.sent_count;
        mesh.run_for(60);
        assert_eq!(mesh.sent_count, sent_count, "seed {seed}");
    }
}

#[test]
fn retired_cut_point_forwards_its_own_retirement() {
    let chain = (1..30).map(|id| (NodeId(id - 1), NodeId(id))).collect();
    let (_temporary, directory, mut authority) =
        create_authority(&build_specification(30, Some(chain)));
    let mut mesh = TestMesh::new(&directory, 30, 0);
    // Only sites 26 to 29 run. Site 28 is their only entry site, so the only path to 26 is through 27.
    mesh.nodes.retain(|id, _| id.0 >= 26);
    mesh.run_for(1);
    assert_eq!(
        mesh.links
            .iter()
            .filter(|link| link.0 == GATEWAY)
            .collect::<Vec<_>>(),
        [&(GATEWAY, NodeId(28))]
    );
    authority
        .commit_change(&Change::Retire(NodeId(27)))
        .unwrap();
    mesh.publish_updates(&authority);
    mesh.assert_converged(&authority);
    assert_eq!(mesh.nodes[&NodeId(27)].applied.neighbors, []);
}

#[test]
fn store_refuses_foreign_forked_and_older_updates() {
    let mut specification = build_specification(8, None);
    let create_updates = |specification: &_, retired_ids: [u32; 2]| {
        let (_temporary, directory, mut authority) = create_authority(specification);
        retired_ids.map(|id| {
            let revision = authority
                .commit_change(&Change::Retire(NodeId(id)))
                .unwrap()
                .parameters
                .revision;
            fs::read(directory.root.join(format!("updates/{revision}.update"))).unwrap()
        })
    };
    let (_temporary, directory, _) = create_authority(&specification);
    let [second, third] = create_updates(&specification, [1, 2]);
    let [forked_second, forked_third] = create_updates(&specification, [3, 4]);
    specification.key_seed = Some(2);
    let [foreign, _] = create_updates(&specification, [1, 2]);

    let store = open_store(&directory, GATEWAY);
    assert_error(store.submit_update(&foreign), "signature does not match");
    assert_eq!(store.submit_update(&third).unwrap(), 1);
    assert_eq!(store.submit_update(&second).unwrap(), 2);
    assert_error(
        store.submit_update(&forked_second),
        "a different revision 2",
    );
    assert_error(store.submit_update(&forked_third), "does not continue");
    assert_eq!(store.submit_update(&third).unwrap(), 3);
    assert_eq!(store.submit_update(&second).unwrap(), 3);
    assert_eq!(store.get_manifest().unwrap().parameters.site_count, 6);
    // The installed file still has revision 1.
    assert_eq!(
        open_store(&directory, GATEWAY).get_manifest(),
        store.get_manifest()
    );
}

#[test]
fn invalid_messages_from_one_neighbor_do_not_prevent_convergence() {
    let (_temporary, directory, mut authority) = create_authority(&build_specification(6, None));
    let mut mesh = TestMesh::new(&directory, 6, 0);
    mesh.run_for(1);
    let (source, id) = *mesh.links.first().unwrap();
    for _ in 0..5000 {
        // Small bytes decode as valid variants, revisions and lengths.
        let payload = (0..mesh.rng.random_range(0..12))
            .map(|_| mesh.rng.random_range(0..4))
            .collect();
        let arrival = mesh.now + Duration::from_millis(mesh.rng.random_range(0..10_000));
        mesh.in_flight.push((arrival, source, id, payload));
    }
    mesh.run_for(5);
    assert_eq!(mesh.nodes[&id].store.get_log_revision(), 1);
    authority.commit_change(&Change::Retire(NodeId(5))).unwrap();
    mesh.publish_updates(&authority);
    mesh.assert_converged(&authority);
}

#[test]
fn site_that_cannot_write_applies_updates_and_stores_them_later() {
    let chain = [(0, 1), (1, 2)].map(|(a, b)| (NodeId(a), NodeId(b)));
    let (_temporary, directory, mut authority) =
        create_authority(&build_specification(3, Some(chain.into())));
    // A file at the path of the data directory fails every write, also those of root.
    let data_path = directory.get_data_path(NodeId(1));
    fs::write(&data_path, "").unwrap();
    let mut mesh = TestMesh::new(&directory, 3, 0);
    let member = generate_member(NodeId(1));
    let nameplate = nexbridge_types::Nameplate {
        max_discharge: nexbridge_types::Power(1),
        ..member.nameplate
    };
    authority
        .commit_change(&Change::AddOperator(member.keys.signing))
        .unwrap();
    authority
        .commit_change(&Change::SetRatings(NodeId(1), nameplate))
        .unwrap();
    mesh.publish_updates(&authority);
    mesh.assert_converged(&authority);

    let store = &mesh.nodes[&NodeId(1)].store;
    assert!(store.has_unstored_updates());
    assert_eq!(
        store.read_update(2).unwrap(),
        mesh.nodes[&GATEWAY].store.read_update(2).unwrap()
    );
    fs::remove_file(&data_path).unwrap();
    assert_eq!(store.store_updates().unwrap(), 3);
    assert_eq!(
        open_store(&directory, NodeId(1)).get_node_manifest(),
        store.get_node_manifest()
    );
}

#[test]
fn links_change_at_the_newest_revision_or_at_the_timeout() {
    let (_temporary, _, authority) = create_authority(&build_specification(8, None));
    let first = authority
        .get_manifest()
        .build_node_manifest(NodeId(0))
        .unwrap();
    let source = first.neighbors[0].id;
    for (revision, delay, expected) in [
        (2, Duration::ZERO, false),
        (2, HANDOVER_TIMEOUT, true),
        (3, Duration::ZERO, true),
    ] {
        let mut replicator = Replicator::new(first.clone(), 1);
        replicator.handle_link_change(Instant(0), source, true, true);
        let announcement = postcard::to_stdvec(&Message::Announce { revision: 3 }).unwrap();
        replicator.handle_message(Instant(0), source, &announcement);
        let mut manifest = first.clone();
        manifest.parameters.revision = revision;
        manifest.neighbors.pop();
        replicator.handle_stored_revision(Instant(0), revision, manifest);
        let is_applied = std::iter::from_fn(|| replicator.poll_output(Instant(0) + delay))
            .any(|output| matches!(output, ServiceOutput::ApplyManifest(_)));
        assert_eq!(
            is_applied, expected,
            "revision = {revision}, delay = {delay:?}"
        );
    }
}

#[test]
fn revisions_apply_while_a_write_hangs_and_removed_keys_stay_in_the_history() {
    let (_temporary, directory, mut authority) = create_authority(&build_specification(6, None));
    let key = SecretKey::from_bytes([9; 32]).derive_public_keys().signing;
    for change in [Change::AddOperator(key), Change::RemoveOperator(key)] {
        authority.commit_change(&change).unwrap();
    }
    let [source, store] = [GATEWAY, NodeId(0)].map(|id| open_store(&directory, id));
    (authority.publish_updates(|content| source.submit_update(content))).unwrap();
    let receive_update = |revision| {
        let content = source.read_update(revision).unwrap();
        run_job(&store, Job::Store { content });
    };
    receive_update(2);
    let outcome = store.store_updates_with(|_, _| {
        receive_update(3);
        anyhow::bail!("the write has timed out")
    });
    assert!(outcome.is_err());
    assert_eq!(store.get_node_manifest().parameters.revision, 3);
    assert_eq!(store.store_updates().unwrap(), 3);
    for store in [store, open_store(&directory, NodeId(0))] {
        assert!(store.get_operator_key_history().is_removed(&key));
    }
}

#[test]
fn node_with_an_exported_manifest_learns_which_revision_removed_a_key_of_the_first() {
    let (_temporary, _, authority) = create_authority(&build_specification(6, None));
    let (mut first, time) = (authority.get_manifest().clone(), FleetTime(5_000));
    let key = generate_member(NodeId(0)).keys.signing;
    first.parameters.operator_keys.push(key);
    let mut second = Change::RemoveOperator(key).derive_manifest(&first).unwrap();
    second.revisions.push(RevisionRecord {
        revision: 2,
        time,
        kind: RevisionKind::Other,
    });
    let mut tracker = KeyTracker::new(&second.parameters);
    tracker.record_update(&ManifestUpdate::compute_difference(&first, &second));
    let revision = 2;
    assert_eq!(
        tracker.history.removals,
        [nexbridge_types::stop::KeyRemoval { key, revision }]
    );
    assert_eq!(
        tracker.history.gateway_keys,
        [second.parameters.gateway_keys]
    );
}

/// Runs the sealed transfer between two nodes without links for 60 s, with 30% loss.
/// `link_keys` are those that the nodes prove.
fn run_sealed_transfer(nodes: &mut [TestNode; 2], link_keys: [[u8; 32]; 2]) {
    let mut transfers = <[SealedTransfer; 2]>::default();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for step in 0..600 {
        let (now, index) = (Instant(step * 100_000), step as usize % 2);
        let other = 1 - index;
        while let Some(job) = transfers[index].poll_job() {
            transfers[index].handle_job_result(run_job(&nodes[index].store, job));
        }
        nodes[index].drain_messages(now);
        let sender = Contact {
            id: nodes[index].applied.member.id,
            link_key: link_keys[index],
            address: None,
        };
        while let Some(ServiceOutput::SendSealed { recipient, payload }) =
            transfers[index].poll_output(now, &nodes[index].replicator)
        {
            assert!(payload.len() <= MAX_SEALED_MESSAGE_LENGTH);
            if recipient.id == nodes[other].applied.member.id && rng.random_bool(0.7) {
                transfers[other].handle_message(
                    now,
                    sender,
                    &payload,
                    &nodes[other].replicator,
                    nodes[other].store.get_manifest().as_deref(),
                );
            }
        }
    }
}

#[test]
fn emptied_site_gets_the_updates_from_a_rekeyed_neighbor_and_no_stranger_does() {
    for is_member in [true, false] {
        let (_temporary, directory, mut authority) =
            create_authority(&build_specification(20, None));
        let mut mesh = TestMesh::new(&directory, 20, 0);
        let site = mesh.nodes.remove(&NodeId(5)).unwrap();
        let neighbor_id = site.applied.neighbors[0].id;
        let added_gateways =
            (3..10).map(|index| generate_member(NodeId::from_gateway_index(index)));
        for change in [
            Change::Add(added_gateways.collect()),
            Change::Rekey(generate_member(neighbor_id)),
        ] {
            authority.commit_change(&change).unwrap();
        }
        authority.export_node_manifest(neighbor_id).unwrap();
        let store = open_store(&directory, neighbor_id);
        (authority.publish_updates(|content| store.submit_update(content))).unwrap();
        assert!(store.read_update(2).unwrap().len() > MAX_SEALED_MESSAGE_LENGTH);
        mesh.start_node(neighbor_id);
        let mut nodes = [mesh.nodes.remove(&neighbor_id).unwrap(), site];
        let mut link_keys = nodes.each_ref().map(|node| node.applied.member.keys.link);
        link_keys[1][1] ^= u8::from(!is_member);
        run_sealed_transfer(&mut nodes, link_keys);
        let expected_revision = if is_member { 3 } else { 1 };
        assert_eq!(nodes[1].applied.parameters.revision, expected_revision);
    }
}

#[test]
fn updates_of_a_later_level_reach_every_node_and_apply_as_far_as_they_are_readable() {
    let (_temporary, directory, authority) = create_authority(&build_specification(8, None));
    let secret = crate::read_secret_key(&directory.get_authority_key_path()).unwrap();
    let mut mesh = TestMesh::new(&directory, 8, 0);
    let level = Level(SUPPORTED_LEVELS.highest.0 + 1);
    let key = SecretKey::from_bytes([9; 32]).derive_public_keys().signing;
    let old = authority.get_manifest();
    let new = Change::AddOperator(key).derive_manifest(old).unwrap();
    let mut update = ManifestUpdate::compute_difference(old, &new);
    update.parameters.protocol_level = level;
    let extended_body = [postcard::to_stdvec(&update).unwrap(), vec![7; 100_000]].concat();
    let mut previous_digest = [0; 32];
    for (revision, base_level, body) in [(2, Level::FIRST, extended_body), (3, level, vec![255; 9])]
    {
        let envelope = Envelope {
            revision,
            previous_digest,
            level,
            base_level,
            body,
        };
        let content = UPDATE.encode(&Signed::new(envelope, &secret));
        previous_digest = blake3::hash(&content).into();
        mesh.nodes[&GATEWAY].store.submit_update(&content).unwrap();
        mesh.run_for(20);
        for (id, node) in &mesh.nodes {
            node.store.store_updates().unwrap();
            let restarted = open_store(&directory, *id);
            assert_eq!(restarted.read_update(revision).unwrap(), content);
            assert_eq!(restarted.get_node_manifest(), node.applied);
            let parameters = &node.applied.parameters;
            assert_eq!(parameters.revision, revision);
            assert!(parameters.is_release_outdated() && parameters.operator_keys.contains(&key));
        }
    }
}

/// Gives the gateway a second revision that has about 1 MB, and returns its length.
fn submit_large_update(mesh: &TestMesh, authority: &Authority) -> usize {
    let secret = crate::read_secret_key(&mesh.directory.get_authority_key_path()).unwrap();
    let old = authority.get_manifest();
    let update =
        ManifestUpdate::compute_difference(old, &Change::EndPeriod.derive_manifest(old).unwrap());
    let envelope = Envelope {
        revision: 2,
        previous_digest: [0; 32],
        level: update.parameters.protocol_level,
        base_level: Level::FIRST,
        body: [postcard::to_stdvec(&update).unwrap(), vec![0; 990_000]].concat(),
    };
    let content = UPDATE.encode(&Signed::new(envelope, &secret));
    mesh.nodes[&GATEWAY].store.submit_update(&content).unwrap();
    content.len()
}

#[test]
fn update_of_1_mb_reaches_each_site_once_at_64_kbit_per_second() {
    let (_temporary, directory, authority) = create_authority(&build_specification(8, None));
    let mut mesh = TestMesh::new(&directory, 8, 0);
    mesh.byte_duration = Duration::from_micros(125);
    let length = submit_large_update(&mesh, &authority);
    // Each of the two hops takes 124 s.
    mesh.run_for(260);
    for (id, node) in &mesh.nodes {
        assert_eq!(node.applied.parameters.revision, 2, "node {id}");
    }
    assert!(
        mesh.sent_length < 8 * length * 101 / 100,
        "{} bytes were sent",
        mesh.sent_length
    );
}

#[test]
fn neighbor_that_slowly_sends_a_long_false_update_delays_a_short_one_by_one_timeout() {
    let (_temporary, _, authority) = create_authority(&build_specification(8, None));
    let manifest = authority
        .get_manifest()
        .build_node_manifest(NodeId(0))
        .unwrap();
    let [liar, honest] = [0, 1].map(|index| manifest.neighbors[index].id);
    let mut replicator = Replicator::new(manifest, 1);
    let deliver_message = |replicator: &mut Replicator, now, peer, message: &Message| {
        replicator.handle_message(now, peer, &postcard::to_stdvec(message).unwrap());
    };
    for peer in [liar, honest] {
        replicator.handle_link_change(Instant(0), peer, true, true);
        deliver_message(
            &mut replicator,
            Instant(0),
            peer,
            &Message::Announce { revision: 2 },
        );
    }
    let mut asked_peers = Vec::new();
    for second in 0..=3 {
        let now = Instant(second * 1_000_000);
        while let Some(ServiceOutput::SendReliable { peer, .. }) = replicator.poll_output(now) {
            asked_peers.push(peer);
        }
        let message = Message::Chunk {
            revision: 2,
            total_length: 500_000,
            offset: second as usize * CHUNK_LENGTH,
            content: &[0; CHUNK_LENGTH],
        };
        deliver_message(&mut replicator, now, liar, &message);
    }
    assert_eq!(asked_peers, [liar, honest]);
    let message = Message::Chunk {
        revision: 2,
        total_length: 800,
        offset: 0,
        content: &[7; 800],
    };
    deliver_message(&mut replicator, Instant(3_100_000), honest, &message);
    assert!(matches!(replicator.poll_job(), Some(Job::Store { content }) if content == [7; 800]));
}

/// Returns the stores of a gateway and a site that have had 20 revisions, the second of which removes a key.
fn store_many_revisions(
    directory: &FleetDirectory,
    authority: &mut Authority,
) -> [(NodeId, ManifestStore); 2] {
    let stores = [GATEWAY, NodeId(0)].map(|id| (id, open_store(directory, id)));
    let key = generate_member(NodeId(0)).keys.signing;
    let additions = (10..28).map(|id| Change::Add(vec![generate_member(NodeId(id))]));
    for change in [Change::AddOperator(key), Change::RemoveOperator(key)]
        .into_iter()
        .chain(additions)
    {
        authority.commit_change(&change).unwrap();
        for (_, store) in &stores {
            authority
                .publish_updates(|content| store.submit_update(content))
                .unwrap();
        }
    }
    stores
}

#[test]
fn start_reads_no_update_before_the_checkpoint_until_one_proves_damaged() {
    let (_temporary, directory, mut authority) = create_authority(&build_specification(6, None));
    let first_manifest = fs::read(directory.get_manifest_path()).unwrap();
    let stores = store_many_revisions(&directory, &mut authority);
    fs::write(directory.get_manifest_path(), first_manifest).unwrap();
    for (id, store) in stores {
        fs::write(
            directory
                .get_data_path(id)
                .join("manifest-updates/5.update"),
            "corrupt",
        )
        .unwrap();
        let restarted = open_store(&directory, id);
        assert_eq!(restarted.get_log_revision(), 21);
        assert_eq!(restarted.get_node_manifest(), store.get_node_manifest());
        assert_eq!(restarted.get_manifest(), store.get_manifest());
        assert_eq!(
            restarted.get_operator_key_history(),
            store.get_operator_key_history()
        );
        assert!(restarted.read_update(5).is_err());
        assert_eq!(open_store(&directory, id).get_log_revision(), 4);
    }
}

#[test]
fn checkpoint_is_ignored_if_it_is_damaged_or_ahead_of_the_log_or_of_another_installation() {
    let (_temporary, directory, mut authority) = create_authority(&build_specification(6, None));
    let [_, (id, store)] = store_many_revisions(&directory, &mut authority);
    let log_path = directory.get_data_path(id).join("manifest-updates");
    let intact = fs::read(log_path.join("checkpoint")).unwrap();
    let mut damaged = intact.clone();
    // It is in the fleet's id.
    damaged[40] ^= 1;
    fs::write(log_path.join("checkpoint"), damaged).unwrap();
    let restarted = open_store(&directory, id);
    assert_eq!(restarted.get_node_manifest(), store.get_node_manifest());
    assert!(
        restarted.has_unstored_updates(),
        "the replay makes a new checkpoint due"
    );

    fs::write(log_path.join("checkpoint"), intact).unwrap();
    let installed = authority
        .get_manifest()
        .build_node_manifest(NodeId(1))
        .unwrap();
    let other = ManifestStore::open_site(installed.clone(), &directory.get_data_path(id));
    assert_eq!(other.get_node_manifest(), installed);

    (11..=21)
        .for_each(|revision| fs::remove_file(log_path.join(format!("{revision}.update"))).unwrap());
    assert_eq!(
        open_store(&directory, id)
            .get_node_manifest()
            .parameters
            .revision,
        10
    );
}
