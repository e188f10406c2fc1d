//! Model-checks the signing exchange on one link, with the production `Chain` and real signatures.
//!
//! Messages are lost, repeated and reordered. Either end may crash between any two steps, including
//! between a change and its commit, and restart with its own, an empty or any older disk. A second
//! disk is lost only after the first end has caught up; losing both needs the third copy, which the
//! fleet tests cover.

use nexbridge_settlement_v1::exchange::{Chain, Flow, Head, Party, Proposal};
use nexbridge_settlement_v1::{FlowRecord, Interval, SignedRecord, SiteKeys};
use nexbridge_types::SecretKey;
use stateright::util::HashableHashSet;
use stateright::{Checker, Model, Property};

const INTERVAL_COUNT: Interval = 2;
const FLOW_WH: i64 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    chain: Chain,
    saved: Vec<SignedRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Announcement {
    head: Option<Head>,
    proposal: Option<Proposal>,
    records: Vec<SignedRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct End {
    memory: Disk,
    disk: Disk,
    /// The image to which a rollback returns.
    backup: Disk,
    is_caught_up: bool,
    /// The end takes flows for zero that it has discarded, or has lost before their statement's commit.
    has_lost_flows: bool,
    /// Whether it has lost a disk and has not yet stored all that the peer has.
    is_recovering: bool,
    /// Everything that the peer has sent in this session. Any of it may arrive at any time.
    inbox: Vec<Announcement>,
    /// Every record whose signature has left this end.
    signed: HashableHashSet<FlowRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    ends: [End; 2],
    ever_saved: HashableHashSet<SignedRecord>,
    crash_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Restart {
    Intact,
    Empty,
    Old,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Receive(usize, Box<Announcement>),
    Commit(usize),
    Announce(usize),
    BackUp(usize),
    /// A clearing finds the peer unreachable, although its messages may still arrive.
    DiscardFlows(usize),
    /// The flag says whether the flows are lost. Otherwise they are in the ledger or a restored statement.
    Crash(usize, Restart, bool),
}

struct Exchange {
    keys: [SiteKeys; 2],
    max_crash_count: u8,
    /// A deliberate defect: the ends announce changes that are not yet durable.
    is_commit_skipped: bool,
}

fn build_flow(end: &End, index: usize, interval: Interval) -> Option<Flow> {
    (interval < INTERVAL_COUNT).then_some(Flow {
        interval,
        receivable_wh: [FLOW_WH, -FLOW_WH][index] * i64::from(!end.has_lost_flows),
        tariff_micros_per_kwh: 1,
    })
}

impl Exchange {
    fn new(max_crash_count: u8, is_commit_skipped: bool) -> Self {
        Self {
            keys: [1, 2].map(|byte| SiteKeys::new(&SecretKey::from_bytes([byte; 32]))),
            max_crash_count,
            is_commit_skipped,
        }
    }

    fn build_party(&self, index: usize) -> Party<'_> {
        Party {
            keys: &self.keys[index],
            former_signers: Vec::new(),
            fleet_id: [0; 16],
            site: index as u32,
            peer: 1 - index as u32,
            peer_key: self.keys[1 - index].get_signer_key(),
        }
    }

    fn receive_announcement(&self, end: &mut End, index: usize, announcement: &Announcement) {
        let party = self.build_party(index);
        let mut memory = end.memory.clone();
        for signed in &announcement.records {
            (memory.saved).extend(memory.chain.confirm_predecessor(&party, signed));
            if (memory.chain).handle_peer_record(&party, signed, end.is_caught_up) {
                memory.saved.push(*signed);
            } else if let Some(head) = announcement.head {
                // No fork arises while one disk survives.
                assert_eq!(memory.chain.replace_head(&party, signed, head), None);
                assert!(!memory.chain.is_contradicted_by(&party, signed));
            }
        }
        (memory.saved).extend(memory.chain.handle_peer_head(&party, announcement.head));
        end.is_caught_up |= memory.chain.get_head() == announcement.head;
        if let Some(proposal) = announcement.proposal.filter(|_| end.is_caught_up) {
            (memory.chain).handle_proposal(&party, &proposal, |k| build_flow(end, index, k));
        }
        end.memory = memory;
    }

    fn build_announcement(&self, end: &mut End, index: usize) -> Announcement {
        let chain = &end.memory.chain;
        let next = chain.get_saved_interval().map_or(0, |saved| saved + 1);
        let proposal = (chain
            .build_proposal(&self.build_party(index), build_flow(end, index, next)))
        .filter(|_| end.is_caught_up);
        let records: Vec<_> = (end.memory.saved.iter().copied())
            .chain(chain.unconfirmed)
            .collect();
        for signed in &records {
            end.signed.insert(signed.record);
        }
        if let Some(Proposal::Signature { record, .. }) = proposal {
            end.signed.insert(record);
        }
        Announcement {
            head: chain.get_head(),
            proposal,
            records,
        }
    }

    /// Runs both ends without faults until nothing changes, and returns whether all is saved.
    fn can_finish(&self, state: &State) -> bool {
        let mut ends = state.ends.clone();
        for index in (0..2).cycle().take(4 + 6 * INTERVAL_COUNT as usize) {
            if ends
                .iter()
                .all(|end| end.memory.saved.len() == INTERVAL_COUNT as usize)
            {
                break;
            }
            let mut announcement = self.build_announcement(&mut ends[index], index);
            // A link sends only the records that follow the peer's head, even if that head is pending.
            let known = (ends[1 - index].memory.chain.get_head()).map(|head| head.interval);
            (announcement.records).retain(|signed| Some(signed.record.interval) > known);
            self.receive_announcement(&mut ends[1 - index], 1 - index, &announcement);
        }
        let saved = &ends[0].memory.saved;
        *saved == ends[1].memory.saved
            && saved.len() == INTERVAL_COUNT as usize
            && state.ever_saved.iter().all(|signed| saved.contains(signed))
    }
}

impl Model for Exchange {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, end) in state.ends.iter().enumerate() {
            let inbox = end.inbox.iter().cloned();
            actions.extend(inbox.map(|message| Action::Receive(index, Box::new(message))));
            if end.memory != end.disk {
                actions.push(Action::Commit(index));
            }
            if end.memory == end.disk || self.is_commit_skipped {
                actions.push(Action::Announce(index));
            }
            if !end.has_lost_flows {
                actions.push(Action::DiscardFlows(index));
            }
            if state.crash_count < self.max_crash_count {
                actions.push(Action::BackUp(index));
                for restart in [Restart::Intact, Restart::Empty, Restart::Old] {
                    if restart == Restart::Intact || !state.ends[1 - index].is_recovering {
                        actions
                            .extend([false, true].map(|flag| Action::Crash(index, restart, flag)));
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Receive(index, announcement) => {
                self.receive_announcement(&mut next.ends[index], index, &announcement);
            }
            Action::Commit(index) => {
                let end = &mut next.ends[index];
                end.disk = end.memory.clone();
                end.disk
                    .saved
                    .iter()
                    .for_each(|signed| _ = next.ever_saved.insert(*signed));
            }
            Action::Announce(index) => {
                let announcement = self.build_announcement(&mut next.ends[index], index);
                let inbox = &mut next.ends[1 - index].inbox;
                if !inbox.contains(&announcement) {
                    inbox.push(announcement);
                }
            }
            Action::DiscardFlows(index) => next.ends[index].has_lost_flows = true,
            Action::BackUp(index) => {
                // One backup at a time keeps the state space small. Either end may have it.
                next.ends[index].backup = next.ends[index].disk.clone();
                next.ends[1 - index].backup = Disk::default();
            }
            Action::Crash(index, restart, has_lost_flows) => {
                next.crash_count += 1;
                let end = &mut next.ends[index];
                match restart {
                    Restart::Intact => {}
                    Restart::Empty => end.disk = Disk::default(),
                    Restart::Old => end.disk = end.backup.clone(),
                }
                end.memory = end.disk.clone();
                (end.is_caught_up, end.has_lost_flows) = (false, has_lost_flows);
                end.is_recovering |= restart != Restart::Intact;
                // The link layer rejects datagrams of a former session.
                for end in &mut next.ends {
                    end.inbox.clear();
                    if next.crash_count == self.max_crash_count {
                        end.backup = Disk::default();
                    }
                }
            }
        }
        let [a, b] = next.ends.each_ref().map(|end| &end.disk.chain);
        if next.ends.iter().all(|end| end.memory == end.disk)
            && a.get_head() == b.get_head()
            && a.get_pending_record() == b.get_pending_record()
        {
            next.ends
                .iter_mut()
                .for_each(|end| end.is_recovering = false);
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one signed record per interval", |_, state: &State| {
                let signed = || state.ends.iter().flat_map(|end| end.signed.iter());
                signed().all(|a| signed().all(|b| a.interval != b.interval || a == b))
            }),
            Property::always("only the flow or zero is signed", |_, state: &State| {
                (state.ends.iter().flat_map(|end| end.signed.iter()))
                    .all(|record| [0, FLOW_WH].contains(&record.energy_wh))
            }),
            Property::always("saved records are on both disks", |_, state: &State| {
                state.ever_saved.iter().all(|signed| {
                    state.ends.iter().all(|end| {
                        end.is_recovering
                            || end.disk.saved.contains(signed)
                            || end.disk.chain.unconfirmed == Some(*signed)
                    })
                })
            }),
            Property::always("the exchange can finish", |model: &Self, state: &State| {
                // Losing every message leads to such a state, so it suffices to check these.
                state.ends.iter().any(|end| !end.inbox.is_empty()) || model.can_finish(state)
            }),
            Property::sometimes("a flow is saved despite a crash", |_, state: &State| {
                state.crash_count > 0
                    && state
                        .ends
                        .iter()
                        .any(|end| end.has_lost_flows && end.disk.saved.is_empty())
                    && state
                        .ever_saved
                        .iter()
                        .any(|signed| signed.record.energy_wh == FLOW_WH)
            }),
        ]
    }
}

/// `SETTLEMENT_CRASH_COUNT` raises the number of crashes per execution.
#[test]
fn exchange_is_safe_with_a_crash_at_every_step() {
    let crash_count = std::env::var("SETTLEMENT_CRASH_COUNT").map_or(2, |n| n.parse().unwrap());
    let thread_count = std::thread::available_parallelism().map_or(1, |n| n.get().min(8));
    let model = Exchange::new(crash_count, false);
    let checker = model.checker().threads(thread_count).spawn_bfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn model_detects_announcement_before_commit() {
    let checker = (Exchange::new(1, true).checker())
        .finish_when(stateright::HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let mut names = checker.discoveries().into_keys();
    assert!(names.any(|name| name != "a flow is saved despite a crash"));
}
