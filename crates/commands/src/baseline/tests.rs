use super::*;
use nexbridge_fixtures::{GoldenBytes, OPERATOR_SECRET, build_manifest};
use nexbridge_types::SecretKey;

const NOW: Instant = Instant(0);
const SITE: usize = 3;
const NODE_COUNT: usize = 6;

/// Three gateways and three sites, from the index `SITE` on. The manifest links them all.
struct Mesh {
    parameters: FleetParameters,
    nodes: Vec<BaselineService>,
    files: Vec<Option<Vec<u8>>>,
    links: Vec<(usize, usize)>,
    message_count: usize,
    now: Instant,
}

fn get_id(index: usize) -> NodeId {
    match index {
        SITE.. => NodeId((index - SITE) as u32),
        _ => NodeId::from_gateway_index(index as u8),
    }
}

fn get_other_secret() -> SecretKey {
    SecretKey::from_bytes([77; 32])
}

fn start_node(
    index: usize,
    parameters: &FleetParameters,
    stored: StoredBaseline,
) -> BaselineService {
    let mut neighbors = build_manifest((NODE_COUNT - SITE) as u32).members;
    let position = neighbors
        .iter()
        .position(|member| member.id == get_id(index));
    let manifest = NodeManifest {
        parameters: parameters.clone(),
        member: neighbors.remove(position.unwrap()),
        neighbors,
    };
    BaselineService::new(&manifest, stored)
}

impl Mesh {
    fn new() -> Self {
        let mut parameters = build_manifest(1).parameters;
        parameters.gateways = GatewaySet(0b111);
        (parameters.operator_keys).push(get_other_secret().derive_public_keys().signing);
        let start_empty_node = |index| start_node(index, &parameters, Default::default());
        Self {
            nodes: (0..NODE_COUNT).map(start_empty_node).collect(),
            files: vec![None; NODE_COUNT],
            links: Vec::new(),
            message_count: 0,
            now: NOW,
            parameters,
        }
    }

    fn connect_nodes(&mut self, links: &[(usize, usize)]) {
        for &(first, second) in links {
            for (index, peer) in [(first, second), (second, first)] {
                self.links.push((index, peer));
                let event = ServiceEvent::LinkUp {
                    peer: get_id(peer),
                    is_new_session: true,
                };
                self.nodes[index].handle_event(NOW, &event);
            }
        }
        self.exchange_messages();
    }

    fn exchange_messages(&mut self) {
        while let Some((index, output)) =
            (0..NODE_COUNT).find_map(|index| Some((index, self.nodes[index].poll_output(NOW)?)))
        {
            if let ServiceOutput::SendReliable { peer, payload } = output
                && let Some(&(_, recipient)) =
                    (self.links.iter()).find(|link| link.0 == index && get_id(link.1) == peer)
            {
                self.message_count += 1;
                let peer = get_id(index);
                self.nodes[recipient]
                    .handle_event(self.now, &ServiceEvent::Message { peer, payload });
            }
        }
    }

    fn store_file(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        self.files[index] = node.poll_store();
        node.handle_stored(node.written_version);
        self.exchange_messages();
    }

    fn restart_node(&mut self, index: usize) {
        let stored = self.files[index]
            .as_ref()
            .map(|content| StoredBaseline::decode(content).unwrap());
        self.nodes[index] = start_node(index, &self.parameters, stored.unwrap_or_default());
        self.links.retain(|link| link.0 != index && link.1 != index);
    }

    fn sign_order(&self, sequence: u64, secret: &SecretKey) -> Signed<BaselineOrder> {
        let order = BaselineOrder {
            fleet_id: self.parameters.fleet_id,
            sequence,
            operator_key: secret.derive_public_keys().signing,
            ..BaselineOrder::default()
        };
        Signed::new(order, secret)
    }

    /// The gateway needs no votes for it.
    fn commit_order(&mut self, index: usize, sequence: u64, secret: &SecretKey) -> OrderId {
        let order = self.sign_order(sequence, secret);
        let id = OrderId::from_order(&order.value);
        self.nodes[index].commit_order(order);
        self.exchange_messages();
        id
    }

    /// The order replaces the sequence 0. No message is delivered yet.
    fn propose_order(&mut self, index: usize, sequence: u64, secret: &SecretKey) -> OrderId {
        let order = self.sign_order(sequence, secret);
        self.nodes[index].submit_order(self.now, order)
    }

    /// Those of the gateways and the first site.
    fn list_sequences(&self) -> Vec<u64> {
        self.nodes[..=SITE]
            .iter()
            .map(BaselineService::get_sequence)
            .collect()
    }
}

#[test]
fn fleet_without_an_order_sends_nothing() {
    let mut mesh = Mesh::new();
    mesh.connect_nodes(&[(0, 1), (0, SITE)]);
    mesh.parameters.operator_keys.pop();
    mesh.nodes[0].apply_parameters(&mesh.parameters);
    mesh.exchange_messages();
    assert_eq!(mesh.message_count, 0);
    assert_eq!(
        (mesh.nodes[0].poll_store(), mesh.nodes[0].poll_timeout()),
        (None, None)
    );
}

#[test]
fn order_is_delivered_once_a_majority_has_stored_it_and_outlasts_the_gateways_disks() {
    let mut mesh = Mesh::new();
    mesh.connect_nodes(&[(0, 1), (0, SITE)]);
    let id = mesh.propose_order(0, 5, &OPERATOR_SECRET);
    mesh.exchange_messages();
    assert_eq!(
        mesh.nodes[0].check_delivery(id),
        Err(UnconfirmedOrder::NotStored)
    );
    mesh.store_file(0);
    assert_eq!(
        mesh.nodes[0].check_delivery(id),
        Err(UnconfirmedOrder::NoMajority)
    );
    mesh.store_file(1);
    assert_eq!(mesh.nodes[0].check_delivery(id), Ok(()));
    mesh.store_file(SITE);
    (mesh.files[0], mesh.files[1]) = (None, None);
    (0..=SITE).for_each(|index| mesh.restart_node(index));
    mesh.connect_nodes(&[(0, SITE), (1, SITE), (SITE, 2)]);
    assert_eq!(mesh.list_sequences(), [5; 4]);
    mesh.commit_order(2, 6, &OPERATOR_SECRET);
    assert_eq!(
        mesh.nodes[1].check_delivery(id),
        Err(UnconfirmedOrder::Superseded)
    );
}

#[test]
fn only_one_of_two_concurrent_edits_takes_effect() {
    for rival_sequence in [4, 5, 6] {
        let mut mesh = Mesh::new();
        mesh.connect_nodes(&[(0, 1), (0, 2), (1, 2), (2, SITE)]);
        let id = mesh.propose_order(0, 5, &OPERATOR_SECRET);
        let rival_id = mesh.propose_order(2, rival_sequence, &get_other_secret());
        mesh.exchange_messages();
        (0..SITE).for_each(|index| mesh.store_file(index));
        for node in &mesh.nodes[..SITE] {
            assert_eq!(node.check_delivery(id), Ok(()));
            assert_eq!(
                node.check_delivery(rival_id),
                Err(UnconfirmedOrder::Superseded)
            );
        }
    }
}

#[test]
fn order_without_timely_votes_takes_no_effect_and_blocks_no_later_one() {
    let mut mesh = Mesh::new();
    mesh.connect_nodes(&[(0, 1), (0, 2), (1, 2), (2, SITE)]);
    let id = mesh.propose_order(2, 6, &OPERATOR_SECRET);
    mesh.now = NOW + PROPOSAL_TIMEOUT;
    mesh.exchange_messages();
    assert_eq!(mesh.list_sequences(), [0; 4]);
    assert_eq!(
        mesh.nodes[2].check_delivery(id),
        Err(UnconfirmedOrder::NoMajority)
    );
    mesh.now += VOTE_DURATION;
    mesh.propose_order(0, 5, &OPERATOR_SECRET);
    mesh.exchange_messages();
    assert_eq!(mesh.list_sequences(), [5; 4]);
}

#[test]
fn removal_of_the_newest_key_revives_no_earlier_order_at_a_gateway() {
    let mut mesh = Mesh::new();
    mesh.commit_order(2, 5, &OPERATOR_SECRET);
    mesh.connect_nodes(&[(0, 1), (0, SITE)]);
    mesh.commit_order(0, 6, &get_other_secret());
    mesh.parameters.operator_keys.pop();
    (mesh.nodes.iter_mut()).for_each(|node| node.apply_parameters(&mesh.parameters));
    mesh.store_file(1);
    mesh.restart_node(1);
    mesh.connect_nodes(&[(2, SITE), (1, 2)]);
    assert_eq!(mesh.list_sequences()[..SITE], [0; 3]);
    assert_eq!(mesh.nodes[2].get_held().highest_sequence, 6);
    mesh.commit_order(2, 7, &OPERATOR_SECRET);
    assert_eq!(mesh.list_sequences(), [7; 4]);
}

#[test]
fn replaced_order_does_not_return_to_a_gateway_with_an_empty_disk() {
    let mut mesh = Mesh::new();
    mesh.connect_nodes(&[(0, 3), (0, 4), (0, 5)]);
    mesh.commit_order(0, 5, &OPERATOR_SECRET);
    mesh.store_file(5);
    mesh.restart_node(5);
    mesh.commit_order(0, 6, &get_other_secret());
    mesh.parameters.operator_keys.pop();
    (mesh.nodes.iter_mut()).for_each(|node| node.apply_parameters(&mesh.parameters));
    [3, 4].into_iter().for_each(|index| mesh.store_file(index));
    (0..NODE_COUNT).for_each(|index| mesh.restart_node(index));
    assert_eq!(mesh.nodes[5].get_sequence(), 5);
    mesh.connect_nodes(&[(0, 5), (0, 3), (0, 4)]);
    let held = mesh.nodes[0].get_held();
    assert_eq!((held.order, held.highest_sequence), (None, 6));
}

#[test]
fn one_site_raises_no_floor() {
    let mut mesh = Mesh::new();
    mesh.commit_order(0, 5, &OPERATOR_SECRET);
    mesh.nodes[SITE].floor = u64::MAX;
    mesh.connect_nodes(&[(0, SITE), (SITE, 4)]);
    assert_eq!(mesh.list_sequences(), [5, 0, 0, 5]);
    assert_eq!((mesh.nodes[0].floor, mesh.nodes[4].floor), (5, 0));
}

#[test]
fn site_takes_only_what_a_current_key_has_signed() {
    let mut mesh = Mesh::new();
    let mut outdated = mesh.parameters.clone();
    outdated.operator_keys.pop();
    mesh.nodes[SITE].apply_parameters(&outdated);
    mesh.connect_nodes(&[(0, SITE)]);
    mesh.commit_order(0, 5, &get_other_secret());
    let mut altered = mesh.sign_order(6, &OPERATOR_SECRET);
    altered.value.release_rank = 1;
    mesh.nodes[SITE].handle_message(NOW, get_id(0), Message::Order(altered));
    assert_eq!(mesh.list_sequences()[SITE], 0);
    mesh.nodes[SITE].apply_parameters(&mesh.parameters);
    mesh.exchange_messages();
    assert_eq!(mesh.list_sequences()[SITE], 5);
}

#[test]
fn damaged_file_is_refused() {
    let mut content = StoredBaseline::default().encode();
    assert!(StoredBaseline::decode(&content).is_ok());
    content[33] ^= 1;
    assert!(StoredBaseline::decode(&content).is_err());
}

#[test]
fn golden_bytes_are_unchanged() {
    let mut golden = GoldenBytes::default();
    let stored: StoredBaseline = golden.build_sample();
    golden
        .add_bytes("file", &stored.encode())
        .add_signable::<BaselineOrder>()
        .add_type::<Message>("message")
        .assert_unchanged("baseline");
}
