//! Explores every order of stops, releases, revisions, exchanges and one lost disk, on the production service.
//!
//! There are three gateways, and one node that stands for most sites. Revision 2 or 3 removes the operator key
//! `SECOND`, and the other one may change the gateways. An exchange is one-way, and carries the sender's revisions
//! and all of its entries. A gateway that has heard from the sites is in a round with them until it restarts, which
//! is longer than any real round lasts.

use super::exchange::encode_entries;
use super::tests::*;
use super::*;
use std::collections::HashMap;
use std::collections::hash_map::Entry as MapEntry;

const GATEWAYS: [usize; 3] = [0, 1, 2];
/// The key of the machine that replaces gateway 0.
const NEW_KEY_INDEX: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq)]
enum GatewayChange {
    None,
    /// Gateway 0 gets a new key, and starts with an empty disk.
    Replace,
    /// Gateway 0 is the only one until the revision adds the others.
    Add,
    /// Gateway 2 is the only one from the revision on.
    Retire,
}

#[derive(Clone, Copy, Debug)]
struct Model {
    stop_count: u8,
    /// Whether every node has the first stop from the start, which leaves far fewer states.
    starts_stopped: bool,
    release_count: usize,
    gateway_change: GatewayChange,
    is_removal_first: bool,
    has_disk_loss: bool,
    /// Whether a gateway that starts waits for the sites, as the production code does.
    has_guard: bool,
    /// Whether a removal counts only once the sites have it too, as the manual says.
    needs_sites: bool,
}

const BASE_MODEL: Model = Model {
    stop_count: 1,
    starts_stopped: true,
    release_count: 1,
    gateway_change: GatewayChange::None,
    is_removal_first: true,
    has_disk_loss: true,
    has_guard: true,
    needs_sites: true,
};

/// All that a process has: the service is rebuilt from it for each step.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Node {
    /// `None` at the site.
    key_index: Option<usize>,
    revision: usize,
    is_in_round: bool,
    content: Option<Vec<u8>>,
}

/// What a node's service shows.
struct Observation {
    summary: Arc<StopSummary>,
    certified_ids: BTreeSet<OrderId>,
    message: Vec<u8>,
}

/// An index into `Explorer::nodes`.
type NodeIndex = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Input {
    Stop(u8),
    /// An index into `Explorer::releases`.
    Release(usize),
    NextRevision,
    Exchange(NodeIndex),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct GivenRelease {
    /// Into `Explorer::releases`.
    index: usize,
    is_after_removal: bool,
    is_delivered: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    nodes: [NodeIndex; 4],
    /// Whether each stop has been delivered.
    stops: Vec<bool>,
    releases: Vec<GivenRelease>,
    published_revision: usize,
    is_removal_confirmed: bool,
    is_disk_lost: bool,
    is_replaced: bool,
}

struct Explorer {
    model: Model,
    revisions: Vec<FleetParameters>,
    stops: Vec<(OrderId, Signed<StopOrder>)>,
    releases: Vec<(OrderId, Signed<Release>)>,
    release_indexes: HashMap<(bool, Vec<OrderId>), usize>,
    nodes: Vec<(Node, Observation)>,
    node_indexes: HashMap<Node, NodeIndex>,
    transitions: HashMap<(NodeIndex, Input), NodeIndex>,
}

impl Model {
    fn list_gateway_keys(&self, is_changed: bool) -> &'static [usize] {
        match (self.gateway_change, is_changed) {
            (GatewayChange::Replace, true) => &[NEW_KEY_INDEX, 1, 2],
            (GatewayChange::Add, false) => &[0],
            (GatewayChange::Retire, true) => &[2],
            _ => &GATEWAYS,
        }
    }

    fn get_removal_revision(&self) -> usize {
        if self.is_removal_first { 2 } else { 3 }
    }

    fn get_change_revision(&self) -> usize {
        if self.is_removal_first { 3 } else { 2 }
    }

    fn list_members(&self, revision: usize) -> &'static [usize] {
        self.list_gateway_keys(revision >= self.get_change_revision())
    }

    fn build_revisions(&self) -> Vec<FleetParameters> {
        let revision_count = if self.gateway_change == GatewayChange::None {
            2
        } else {
            3
        };
        let build_revision = |revision| {
            let operator_count = if revision < self.get_removal_revision() {
                2
            } else {
                1
            };
            build_parameters(
                revision as u64,
                &[FIRST, SECOND][..operator_count],
                self.list_members(revision),
            )
        };
        (1..=revision_count).map(build_revision).collect()
    }
}

impl Explorer {
    fn new(model: Model) -> Self {
        let sign_stop = |index| {
            let stop = sign_stop(&SECOND, u64::from(index));
            (OrderId::from_order(&stop.value), stop)
        };
        Self {
            model,
            revisions: model.build_revisions(),
            stops: (0..model.stop_count).map(sign_stop).collect(),
            releases: Vec::new(),
            release_indexes: HashMap::new(),
            nodes: Vec::new(),
            node_indexes: HashMap::new(),
            transitions: HashMap::new(),
        }
    }

    fn start_host(&self, node: &Node) -> Host {
        let secret = node.key_index.map(build_gateway_secret);
        let mut host = Host::start(
            &self.revisions[node.revision - 1],
            node.content.clone(),
            secret,
        );
        self.apply_revision(&mut host, node.revision);
        if node.is_in_round {
            host.handle_event(build_round(1));
        }
        host
    }

    fn apply_revision(&self, host: &mut Host, revision: usize) {
        for event in build_manifest_events(&self.revisions[..revision]) {
            host.handle_event(event);
        }
    }

    fn intern_node(&mut self, node: Node) -> NodeIndex {
        if let Some(index) = self.node_indexes.get(&node) {
            return *index;
        }
        let service = self.start_host(&node).service;
        let Register { keyring, entries } = &service.register;
        let certified = entries
            .iter()
            .filter(|(_, entry)| entry.is_certified(keyring));
        let observation = Observation {
            summary: service.get_summary(),
            certified_ids: certified.map(|(id, _)| *id).collect(),
            message: encode_entries(entries.values()),
        };
        let index = self.nodes.len() as NodeIndex;
        self.nodes.push((node.clone(), observation));
        self.node_indexes.insert(node, index);
        index
    }

    fn create_node(
        &mut self,
        key_index: Option<usize>,
        revision: usize,
        is_in_round: bool,
    ) -> NodeIndex {
        self.intern_node(Node {
            key_index,
            revision,
            is_in_round: is_in_round && key_index.is_some(),
            content: None,
        })
    }

    fn get_node(&self, index: NodeIndex) -> &(Node, Observation) {
        &self.nodes[index as usize]
    }

    fn apply_input(&mut self, index: NodeIndex, input: Input) -> NodeIndex {
        if let Some(next) = self.transitions.get(&(index, input)) {
            return *next;
        }
        let mut node = self.get_node(index).0.clone();
        let (mut host, now) = (self.start_host(&node), Instant(0));
        match input {
            Input::Stop(stop) => {
                (host.service).submit_stop(
                    now,
                    FleetTime(0),
                    self.stops[usize::from(stop)].1.clone(),
                );
            }
            Input::Release(release) => {
                host.service
                    .submit_release(now, self.releases[release].1.clone());
            }
            Input::NextRevision => {
                node.revision += 1;
                self.apply_revision(&mut host, node.revision);
            }
            Input::Exchange(sender) => {
                let (sender, observation) = self.get_node(sender);
                let (peer, payload) = (get_id(0), observation.message.clone());
                // The entries can overtake the revisions. They are then sent again.
                let message = ServiceEvent::Message { peer, payload };
                host.handle_event(message.clone());
                node.revision = node.revision.max(sender.revision);
                self.apply_revision(&mut host, node.revision);
                host.handle_event(message);
                if sender.key_index.is_none() && node.key_index.is_some() {
                    node.is_in_round = true;
                    host.handle_event(build_round(1));
                }
            }
        }
        let register = &host.service.register;
        node.content = (!register.entries.is_empty()).then(|| file::encode_register(register));
        let next = self.intern_node(node);
        self.transitions.insert((index, input), next);
        next
    }

    /// Releases with the same key and stops are one order, as a repetition is.
    fn intern_release(&mut self, has_second_key: bool, stop_ids: Vec<OrderId>) -> usize {
        match self
            .release_indexes
            .entry((has_second_key, stop_ids.clone()))
        {
            MapEntry::Occupied(entry) => *entry.get(),
            MapEntry::Vacant(entry) => {
                let release =
                    sign_release(if has_second_key { &SECOND } else { &FIRST }, 1, stop_ids);
                self.releases
                    .push((OrderId::from_order(&release.value), release));
                *entry.insert(self.releases.len() - 1)
            }
        }
    }

    /// Whether the node has links: the site, or a gateway of the revision that it has.
    fn is_member(&self, index: NodeIndex) -> bool {
        let node = &self.get_node(index).0;
        (node.key_index)
            .is_none_or(|key_index| self.model.list_members(node.revision).contains(&key_index))
    }

    fn list_operator_steps(&mut self, state: &State, gateway: usize) -> Vec<(Input, State)> {
        let (node, observation) = self.get_node(state.nodes[gateway]);
        let has_second_key = node.revision < self.model.get_removal_revision();
        let mut stop_ids = Vec::from_iter(observation.summary.stops.iter().map(|stop| stop.id));
        stop_ids.sort();
        let mut steps = Vec::new();
        if node.revision == state.published_revision && node.revision < self.revisions.len() {
            let mut next = state.clone();
            next.published_revision += 1;
            steps.push((Input::NextRevision, next));
        }
        if state.stops.len() < self.stops.len() && has_second_key {
            let mut next = state.clone();
            next.stops.push(false);
            steps.push((Input::Stop(state.stops.len() as u8), next));
        }
        for is_second_key in [true, false] {
            // The first release has the key that is removed.
            let is_possible = if is_second_key {
                has_second_key
            } else {
                !state.releases.is_empty()
            };
            if !is_possible
                || stop_ids.is_empty()
                || state.releases.len() == self.model.release_count
            {
                continue;
            }
            let (index, mut next) = (
                self.intern_release(is_second_key, stop_ids.clone()),
                state.clone(),
            );
            if state.releases.iter().all(|release| release.index != index) {
                next.releases.push(GivenRelease {
                    index,
                    is_after_removal: is_second_key && state.is_removal_confirmed,
                    is_delivered: false,
                });
                steps.push((Input::Release(index), next));
            }
        }
        steps
    }

    /// Returns each successor with the step that leads to it.
    fn list_successors(&mut self, state: &State) -> Vec<(Step, State)> {
        let mut successors = Vec::new();
        for recipient in ALL {
            let mut steps = Vec::new();
            if recipient != SITE && self.is_member(state.nodes[recipient]) {
                steps = self.list_operator_steps(state, recipient);
            }
            for sender in ALL.into_iter().filter(|sender| *sender != recipient) {
                let input = Input::Exchange(state.nodes[sender]);
                if self.apply_input(state.nodes[recipient], input) != state.nodes[recipient] {
                    steps.push((input, state.clone()));
                }
            }
            for (input, mut next) in steps {
                next.nodes[recipient] = self.apply_input(state.nodes[recipient], input);
                let sender = ALL
                    .into_iter()
                    .find(|index| input == Input::Exchange(state.nodes[*index]));
                let step = sender.map_or(Step::Operator(recipient, input), |sender| {
                    Step::Exchange { sender, recipient }
                });
                successors.push((step, next));
            }
        }
        let may_lose_disk = self.model.has_disk_loss && !state.is_disk_lost;
        for gateway in GATEWAYS.into_iter().filter(|_| may_lose_disk) {
            let mut next = state.clone();
            let key_index = self.get_node(state.nodes[gateway]).0.key_index;
            (next.nodes[gateway], next.is_disk_lost) =
                (self.create_node(key_index, 1, !self.model.has_guard), true);
            successors.push((Step::LoseDisk(gateway), next));
        }
        let revision = self.model.get_change_revision();
        if self.model.gateway_change == GatewayChange::Replace
            && !state.is_replaced
            && state.published_revision >= revision
        {
            let mut next = state.clone();
            (next.nodes[0], next.is_replaced) =
                (self.create_node(Some(NEW_KEY_INDEX), revision, false), true);
            successors.push((Step::ReplaceGateway, next));
        }
        for (_, next) in &mut successors {
            self.record_promises(next);
        }
        successors
    }

    /// Notes what the operator may have been told in `state`.
    fn record_promises(&self, state: &mut State) {
        let nodes = state.nodes.map(|index| self.get_node(index));
        let (site, gateways) = (nodes[SITE], &nodes[..SITE]);
        let is_certified = |id| {
            gateways
                .iter()
                .any(|gateway| gateway.1.certified_ids.contains(id))
        };
        for (is_delivered, (id, _)) in state.stops.iter_mut().zip(&self.stops) {
            *is_delivered |=
                is_certified(id) && site.1.summary.stops.iter().any(|stop| stop.id == *id);
        }
        for release in &mut state.releases {
            let id = &self.releases[release.index].0;
            release.is_delivered |= is_certified(id) && site.1.certified_ids.contains(id);
        }
        // The removal needs a majority of the gateways of each revision that a gateway still has.
        let has_removal = |node: &Node| node.revision >= self.model.get_removal_revision();
        let has_majority = |revision| {
            let members = self.model.list_members(revision);
            let is_unaware =
                |node: &Node| !has_removal(node) && members.contains(&node.key_index.unwrap());
            gateways
                .iter()
                .filter(|gateway| is_unaware(&gateway.0))
                .count()
                * 2
                < members.len()
        };
        state.is_removal_confirmed |= (1..=self.model.get_removal_revision()).all(has_majority)
            && (has_removal(&site.0) || !self.model.needs_sites);
    }

    fn exchange_everything(&mut self, mut nodes: [NodeIndex; 4]) -> [NodeIndex; 4] {
        loop {
            let previous = nodes;
            for (sender, recipient) in ALL
                .into_iter()
                .flat_map(|sender| ALL.map(|other| (sender, other)))
            {
                if sender != recipient {
                    nodes[recipient] =
                        self.apply_input(nodes[recipient], Input::Exchange(nodes[sender]));
                }
            }
            if nodes == previous {
                return nodes;
            }
        }
    }

    /// Checks the state that follows once all nodes have exchanged everything.
    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let nodes = self.exchange_everything(state.nodes);
        let [open_ids, others @ ..] = nodes.map(|index| {
            let stops = self.get_node(index).1.summary.stops.iter();
            BTreeSet::from_iter(stops.filter(|stop| !stop.is_released).map(|stop| stop.id))
        });
        if others.iter().any(|other| *other != open_ids) {
            return Some("the nodes disagree");
        }
        let has_removal =
            self.get_node(nodes[SITE]).0.revision >= self.model.get_removal_revision();
        for (is_delivered, (id, _)) in state.stops.iter().zip(&self.stops) {
            let mut releases = (state.releases.iter())
                .filter(|release| self.releases[release.index].1.value.stop_ids.contains(id));
            if open_ids.contains(id) {
                if releases.any(|release| release.is_delivered) {
                    return Some("a delivered release lapses");
                }
            } else if *is_delivered
                && releases.all(|release| release.is_after_removal && has_removal)
            {
                return Some("a delivered stop ends without a release of a valid key");
            }
        }
        None
    }
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "the fields appear in the trace of a violation")]
enum Step {
    Operator(usize, Input),
    Exchange { sender: usize, recipient: usize },
    LoseDisk(usize),
    ReplaceGateway,
}

/// Returns the number of states, or the shortest trace to a violation.
fn explore_states(model: Model) -> Result<usize, String> {
    let mut explorer = Explorer::new(model);
    let mut initial = State {
        nodes: ALL.map(|index| explorer.create_node((index != SITE).then_some(index), 1, true)),
        stops: Vec::new(),
        releases: Vec::new(),
        published_revision: 1,
        is_removal_confirmed: false,
        is_disk_lost: false,
        is_replaced: false,
    };
    if model.starts_stopped {
        initial.nodes[0] = explorer.apply_input(initial.nodes[0], Input::Stop(0));
        initial.nodes = explorer.exchange_everything(initial.nodes);
        initial.stops.push(true);
    }
    let mut seen = std::collections::HashSet::from([initial.clone()]);
    // Each state with the index of its predecessor and the step from it.
    let mut queue: Vec<(State, Option<(usize, Step)>)> = vec![(initial, None)];
    let mut index = 0;
    while let Some((state, _)) = queue.get(index).cloned() {
        if let Some(violation) = explorer.find_violation(&state) {
            let steps = std::iter::successors(queue[index].1, |(previous, _)| queue[*previous].1);
            let mut trace = Vec::from_iter(steps.map(|(_, step)| step));
            trace.reverse();
            return Err(format!("{violation} after {trace:?}"));
        }
        for (step, next) in explorer.list_successors(&state) {
            if seen.insert(next.clone()) {
                queue.push((next, Some((index, step))));
            }
        }
        index += 1;
    }
    Ok(queue.len())
}

fn assert_model_holds(model: Model) {
    let state_count = explore_states(model).unwrap();
    println!("{model:?}: {state_count} states");
    assert!(state_count > 100);
}

/// `NEXBRIDGE_LARGE_MODELS=1` adds models of millions of states.
fn has_large_models() -> bool {
    std::env::var_os("NEXBRIDGE_LARGE_MODELS").is_some()
}

#[test]
fn removal_and_a_lost_disk_break_no_promise() {
    assert_model_holds(Model {
        starts_stopped: !has_large_models(),
        ..BASE_MODEL
    });
}

#[test]
fn stop_during_a_removal_breaks_no_promise() {
    let stop_count = if has_large_models() { 2 } else { 1 };
    assert_model_holds(Model {
        stop_count,
        starts_stopped: stop_count == 2,
        has_disk_loss: false,
        ..BASE_MODEL
    });
}

#[test]
fn two_releases_break_no_promise() {
    assert_model_holds(Model {
        release_count: 2,
        has_disk_loss: has_large_models(),
        ..BASE_MODEL
    });
}

#[test]
fn changes_of_the_gateways_break_no_promise() {
    for gateway_change in [
        GatewayChange::Replace,
        GatewayChange::Add,
        GatewayChange::Retire,
    ] {
        for is_removal_first in [true, false] {
            // A replacement loses a disk by itself.
            let is_replacement = gateway_change == GatewayChange::Replace;
            if is_replacement && !is_removal_first && !has_large_models() {
                continue;
            }
            let has_disk_loss = !is_replacement && has_large_models();
            assert_model_holds(Model {
                gateway_change,
                is_removal_first,
                has_disk_loss,
                ..BASE_MODEL
            });
        }
    }
}

#[test]
fn removed_key_releases_if_a_starting_gateway_or_the_removal_does_not_wait_for_the_sites() {
    for (has_guard, needs_sites) in [(false, true), (true, false)] {
        let violation = explore_states(Model {
            has_guard,
            needs_sites,
            ..BASE_MODEL
        })
        .unwrap_err();
        assert!(
            violation.starts_with("a delivered stop ends"),
            "{violation}"
        );
    }
}
