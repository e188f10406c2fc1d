//! Explores every interleaving of up to three real replicas, or of five in given roles, within a budget of faults, also while a
//! revision of the manifest changes the voters.
//!
//! A message stays in the network, so it may be delivered at any later time, repeatedly or never, also
//! after a restart of either end. Only `Status` and `AppendReceived` are delivered once, immediately.
//! A state with more messages can do all that one with fewer can, so the latter is skipped.

mod five_gateways;

use crate::message::Body;
use crate::storage::get_snapshot_index;
use crate::{Membership, MemoryStorage, Message, Position, Replica, Snapshot, State, Storage};
use nexbridge_types::{GatewaySet, Instant};
use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

/// The gateways of the first revision and of the second.
type Revisions = [u16; 2];

fn build_membership(revisions: Revisions, revision_index: usize) -> Membership {
    Membership {
        generation: 0,
        gateways: GatewaySet(revisions[revision_index]),
        waived: GatewaySet(0),
        retired: GatewaySet(revisions[0] & !revisions[revision_index]),
    }
}

/// How often each event may still happen.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct Budget {
    proposal_count: u8,
    election_count: u8,
    /// With or without a reboot.
    restart_count: u8,
    /// A restart with the disk from before the exploration, or with an empty one.
    disk_loss_count: u8,
    /// A leader changes the voters at a heartbeat.
    heartbeat_count: u8,
    read_count: u8,
    /// A replica replaces its committed commands with a snapshot.
    snapshot_count: u8,
    /// Whether g2 starts without a committed command, which the others have replaced with a snapshot.
    is_compacted: bool,
    /// Whether the disk is lost only after some gateway has committed the second revision's voters.
    is_disk_loss_late: bool,
}

#[derive(Clone)]
struct World {
    replicas: Vec<Replica>,
    disks: Vec<MemoryStorage>,
    /// Each with its sender and receiver, by its hash.
    messages: BTreeMap<u64, Rc<(u8, u8, Message)>>,
    budget: Budget,
    /// A reboot may be a move to another machine, which leaves a disk that seems current.
    former_disks: [Option<MemoryStorage>; 5],
    /// The greatest committed position, with the term of the replica that first reported it.
    committed: (Position, u64),
    leaders: BTreeMap<u64, u8>,
    revisions: Revisions,
    /// The revision that each gateway has.
    memberships: Vec<Membership>,
    /// The senders and receivers between which every further message is lost.
    cut_links: &'static [(u8, u8)],
    /// The committed index at the time of the read request.
    min_read_index: u64,
}

fn compute_hash(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl World {
    /// g0 leads, and all have committed its first entry.
    fn new(budget: Budget, revisions: Revisions) -> Self {
        let gateway_count = (revisions[0] | revisions[1]).count_ones().max(3) as u8;
        let memberships =
            Vec::from_iter((0..gateway_count).map(|index| {
                build_membership(revisions, usize::from(revisions[0] >> index & 1 == 0))
            }));
        let mut disks = vec![MemoryStorage::default(); gateway_count.into()];
        let replicas = (0..gateway_count)
            .map(|index| {
                Replica::new(
                    Instant(0),
                    index,
                    memberships[usize::from(index)],
                    [index; 32],
                    &mut disks[usize::from(index)],
                )
                .unwrap()
            })
            .collect();
        let mut world = Self {
            replicas,
            disks,
            messages: BTreeMap::new(),
            budget,
            former_disks: Default::default(),
            committed: Default::default(),
            leaders: BTreeMap::new(),
            revisions,
            memberships,
            cut_links: &[],
            min_read_index: 0,
        };
        world.replicas[0].confirm_membership();
        let founders = Vec::from_iter(GatewaySet(revisions[0]).iterate_indexes().map(usize::from));
        let is_running =
            |replica: &Replica| matches!(replica.get_state(Instant(0)), State::Running { .. });
        for &index in &founders {
            while !is_running(&world.replicas[index]) {
                world.run_timer_to_quiescence(index);
            }
        }
        // The election, and a heartbeat that makes up for any order of its messages.
        (0..2).for_each(|_| world.run_timer_to_quiescence(0));
        let last_index = world.replicas[0].get_outline().get_last_position().index;
        assert!(
            (founders.iter()).all(|index| world.replicas[*index].get_commit_index() == last_index)
        );
        assert!(world.replicas[0].get_leader_term().is_some());
        for index in GatewaySet(revisions[1] & !revisions[0]).iterate_indexes() {
            world.expire_timer(index.into());
        }
        if budget.is_compacted {
            world.commit_and_compact_command();
        }
        world
    }

    fn run_timer_to_quiescence(&mut self, index: usize) {
        self.expire_timer(index);
        while let Some((_, envelope)) = self.messages.pop_first() {
            self.deliver_message(&envelope);
        }
    }

    fn commit_and_compact_command(&mut self) {
        self.replicas[0]
            .propose(Instant(0), Vec::new(), &mut self.disks[0])
            .unwrap();
        self.finish_step(0);
        while let Some((_, envelope)) = self.messages.pop_first() {
            if envelope.1 != 2 {
                self.deliver_message(&envelope);
            }
        }
        (0..2).for_each(|index| self.take_snapshot(index));
        // The new session has lost the command, and the heartbeat's reply asks for it.
        self.replicas[0].handle_new_session(Instant(0), 2);
        self.expire_timer(0);
    }

    fn take_snapshot(&mut self, index: usize) {
        let replica = &self.replicas[index];
        let position = replica
            .get_outline()
            .get_position(replica.get_commit_index());
        let content = position.index.to_le_bytes().to_vec();
        self.disks[index]
            .write_snapshot(Snapshot { position, content })
            .unwrap();
    }

    /// Every command is on the disk or in its snapshot, which has the state of a committed entry.
    fn check_snapshot(&self, index: usize) {
        let (disk, outline) = (&self.disks[index], self.replicas[index].get_outline());
        if let Some(Snapshot { position, content }) = disk.get_snapshot() {
            assert!(
                outline.contains(*position),
                "the log lacks its snapshot's entry"
            );
            assert!(
                position.index <= self.committed.0.index
                    && *content == position.index.to_le_bytes(),
                "a snapshot is not the state of a committed entry"
            );
        }
        for log_index in get_snapshot_index(disk) + 1..=outline.get_last_position().index {
            assert!(
                !outline.is_command(log_index) || disk.read_command(log_index).is_ok(),
                "command {log_index} is missing"
            );
        }
    }

    fn expire_timer(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        replica
            .handle_timeout(replica.poll_timeout(), &mut self.disks[index])
            .unwrap();
        self.finish_step(index);
    }

    fn deliver_message(&mut self, envelope: &(u8, u8, Message)) {
        let (sender, receiver, message) = envelope.clone();
        let index = usize::from(receiver);
        self.replicas[index]
            .handle_message(Instant(0), sender, message, &mut self.disks[index])
            .unwrap();
        self.finish_step(index);
        // A resumption that has failed continues with a probe.
        let replica = &self.replicas[index];
        if replica.poll_timeout() == Instant(0)
            && matches!(replica.get_state(Instant(0)), State::Probing { .. })
        {
            self.expire_timer(index);
        }
    }

    fn restart(&mut self, index: usize, is_disk_current: bool) {
        self.disks[index].is_current = is_disk_current;
        if self.budget.disk_loss_count == 0 {
            self.former_disks = Default::default();
        } else if !is_disk_current {
            self.former_disks[index] = Some(self.disks[index].clone());
        }
        let mut seed = [index as u8; 32];
        seed[..2].copy_from_slice(&[self.budget.restart_count + 100, self.budget.disk_loss_count]);
        self.replicas[index] = Replica::new(
            Instant(0),
            index as u8,
            self.memberships[index],
            seed,
            &mut self.disks[index],
        )
        .unwrap();
        self.expire_timer(index);
    }

    fn finish_step(&mut self, index: usize) {
        self.check_invariants(index);
        self.check_snapshot(index);
        while let Some(transmit) = self.replicas[index].poll_transmit() {
            if self.cut_links.contains(&(index as u8, transmit.peer)) {
                continue;
            }
            let is_immediate = matches!(
                transmit.message.0,
                Body::Status(_) | Body::AppendReceived { .. }
            );
            let envelope = (index as u8, transmit.peer, transmit.message);
            if is_immediate {
                self.deliver_message(&envelope);
            } else {
                self.messages
                    .insert(compute_hash(&envelope), Rc::new(envelope));
            }
        }
    }

    fn check_invariants(&mut self, index: usize) {
        let replica = &self.replicas[index];
        let (term, is_leader) = replica.get_role();
        let outline = replica.get_outline();
        let position = outline.get_position(replica.get_commit_index());
        if position.index > self.committed.0.index {
            assert!(
                outline.contains(self.committed.0),
                "a committed entry has changed"
            );
            self.committed = (position, term);
        }
        assert!(
            replica
                .get_read_index()
                .is_none_or(|read| read.index >= self.min_read_index),
            "a read misses a committed entry"
        );
        if is_leader {
            assert_eq!(
                *self.leaders.entry(term).or_insert(index as u8),
                index as u8,
                "term {term} has two leaders"
            );
        }
        let votes_without_entries = |replica: &&Replica| {
            matches!(replica.get_state(Instant(0)), State::Running { .. })
                && !replica.get_outline().contains(self.committed.0)
        };
        assert!(
            self.revisions != [0b111; 2]
                || self.replicas.iter().filter(votes_without_entries).count() < 2,
            "a majority lacks a committed entry"
        );
        for replica in &self.replicas {
            let (term, is_leader) = replica.get_role();
            let has_committed_entries = replica.get_outline().contains(self.committed.0);
            assert!(
                !is_leader || term < self.committed.1 || has_committed_entries,
                "a leader lacks a committed entry"
            );
            assert_ne!(
                replica.get_state(Instant(0)),
                State::Blocked,
                "one bad disk has blocked the log"
            );
        }
    }

    fn list_successors(&self, backups: &[MemoryStorage]) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add = |step: &dyn Fn(&mut Self)| {
            let mut world = self.clone();
            step(&mut world);
            successors.push(world);
        };
        for envelope in self.messages.values() {
            add(&|world| world.deliver_message(envelope));
        }
        for (index, replica) in self.replicas.iter().enumerate() {
            if (self.revisions[0] | self.revisions[1]) >> index & 1 == 0 {
                continue;
            }
            let newest = build_membership(self.revisions, 1);
            if self.memberships[index] != newest {
                add(&|world| {
                    world.memberships[index] = newest;
                    let replica = &mut world.replicas[index];
                    replica
                        .set_membership(Instant(0), newest, &mut world.disks[index])
                        .unwrap();
                    if matches!(replica.get_state(Instant(0)), State::Probing { .. }) {
                        world.expire_timer(index);
                    }
                });
            }
            if self.budget.heartbeat_count > 0 && replica.get_role().1 {
                add(&|world| {
                    world.budget.heartbeat_count -= 1;
                    world.expire_timer(index);
                });
            }
            if self.budget.snapshot_count > 0
                && replica.get_commit_index() > get_snapshot_index(&self.disks[index])
            {
                add(&|world| {
                    world.budget.snapshot_count -= 1;
                    world.take_snapshot(index);
                });
            }
            if self.budget.read_count > 0 {
                add(&|world| {
                    world.budget.read_count -= 1;
                    world.min_read_index = world.committed.0.index;
                    world.replicas[index].request_read_index(Instant(0));
                    world.finish_step(index);
                });
            }
            let is_follower = matches!(replica.get_state(Instant(0)), State::Running { .. })
                && !replica.get_role().1;
            if self.budget.election_count > 0 && is_follower {
                add(&|world| {
                    world.budget.election_count -= 1;
                    world.expire_timer(index);
                });
            }
            if self.budget.proposal_count > 0 && replica.get_leader_term().is_some() {
                add(&|world| {
                    world.budget.proposal_count -= 1;
                    world.replicas[index]
                        .propose(Instant(0), Vec::new(), &mut world.disks[index])
                        .unwrap();
                    world.finish_step(index);
                });
            }
            for is_disk_current in [false, true]
                .into_iter()
                .filter(|_| self.budget.restart_count > 0)
            {
                add(&|world| {
                    world.budget.restart_count -= 1;
                    world.restart(index, is_disk_current);
                });
            }
            for disk in [&backups[index], &MemoryStorage::default()]
                .into_iter()
                .filter(|_| self.budget.disk_loss_count > 0)
                .filter(|_| !self.budget.is_disk_loss_late || self.has_final_voters())
            {
                add(&|world| {
                    world.budget.disk_loss_count -= 1;
                    world.disks[index] = disk.clone();
                    // The manifest's updates are on the same disk.
                    if self.revisions[0] >> index & 1 == 1 {
                        world.memberships[index] = build_membership(self.revisions, 0);
                    }
                    world.restart(index, false);
                });
            }
            if let Some(disk) = &self.former_disks[index]
                && self.budget.disk_loss_count > 0
            {
                add(&|world| {
                    world.budget.disk_loss_count -= 1;
                    world.disks[index] = disk.clone();
                    world.restart(index, true);
                });
            }
        }
        successors
    }

    fn has_final_voters(&self) -> bool {
        (self.replicas.iter())
            .any(|replica| replica.list_voter_sets() == [GatewaySet(self.revisions[1])])
    }

    /// Omits the messages.
    fn compute_fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.replicas
            .iter()
            .for_each(|replica| replica.hash_state(&mut hasher));
        (
            self.budget,
            &self.former_disks,
            Vec::from_iter(self.disks.iter().map(Storage::get_snapshot)),
            self.committed,
            &self.leaders,
            &self.memberships,
            self.min_read_index,
        )
            .hash(&mut hasher);
        hasher.finish()
    }
}

/// Returns the number of explored states.
fn explore_states(budget: Budget, revisions: Revisions) -> usize {
    let start = World::new(budget, revisions);
    let mut has_final_voters = false;
    let mut max_pipeline_depth = 0;
    let mut has_installed_snapshot = false;
    let backups = start.disks.clone();
    let visit_state = |world: &World| {
        has_final_voters |= world.has_final_voters();
        has_installed_snapshot |= world.budget.snapshot_count == budget.snapshot_count
            && world.disks[2].get_snapshot().is_some();
        max_pipeline_depth = (world.replicas.iter().map(Replica::get_pipeline_depth))
            .fold(max_pipeline_depth, usize::max);
    };
    let state_count = search_states(start, |world| world.list_successors(&backups), visit_state);
    assert!(
        has_final_voters,
        "no execution commits the voters {:#b}",
        revisions[1]
    );
    assert_eq!(has_installed_snapshot, budget.is_compacted);
    assert!(
        max_pipeline_depth >= budget.proposal_count.into(),
        "no execution has all {} proposals in flight",
        budget.proposal_count
    );
    state_count
}

/// Returns the number of explored states.
fn search_states(
    start: World,
    list_successors: impl Fn(&World) -> Vec<World>,
    mut visit_state: impl FnMut(&World),
) -> usize {
    let is_subset = |a: &[u64], b: &[u64]| {
        a.len() <= b.len() && a.iter().all(|key| b.binary_search(key).is_ok())
    };
    let mut message_sets = HashMap::<u64, Vec<Vec<u64>>>::new();
    let mut state_count = 0;
    let mut stack = vec![start];
    while let Some(world) = stack.pop() {
        let fingerprint = world.compute_fingerprint();
        let mut successors = list_successors(&world);
        // A step that only adds messages disables nothing, so it may come first.
        let is_extension = |next: &World| {
            next.messages.len() > world.messages.len() && next.compute_fingerprint() == fingerprint
        };
        if let Some(index) = successors.iter().position(is_extension) {
            stack.push(successors.swap_remove(index));
            continue;
        }
        state_count += 1;
        visit_state(&world);
        for next in successors {
            let keys = Vec::from_iter(next.messages.keys().copied());
            let visited = message_sets.entry(next.compute_fingerprint()).or_default();
            if !visited.iter().any(|other| is_subset(&keys, other)) {
                visited.retain(|other| !is_subset(other, &keys));
                visited.push(keys);
                stack.push(next);
            }
        }
    }
    state_count
}

/// `NEXBRIDGE_LOG_BUDGET=1,1,1` sets the numbers of proposals, elections and further restarts.
#[test]
fn one_bad_disk_changes_no_committed_entry_and_gives_no_term_two_leaders() {
    let budgets = std::env::var("NEXBRIDGE_LOG_BUDGET").unwrap_or("1,0,0 0,1,0 0,0,1".into());
    for budget in budgets.split(' ') {
        let counts = Vec::from_iter(budget.split(',').map(|count| count.parse().unwrap()));
        let [proposal_count, election_count, restart_count] = counts.try_into().unwrap();
        let faults = Budget {
            proposal_count,
            election_count,
            restart_count,
            disk_loss_count: 1,
            ..Budget::default()
        };
        let state_count = explore_states(faults, [0b111; 2]);
        println!("{budget}: {state_count} states");
        assert!(state_count > 1_000);
    }
}

#[test]
fn several_appends_in_flight_change_no_committed_entry() {
    let budget = Budget {
        proposal_count: 2,
        ..Budget::default()
    };
    let state_count = explore_states(budget, [0b111; 2]);
    println!("{state_count} states");
}

/// `NEXBRIDGE_LOG_SNAPSHOT_BUDGET=1,1,0,1,1` sets the numbers of proposals, elections, restarts, bad disks and
/// further snapshots.
#[test]
fn snapshots_change_no_committed_entry_and_lose_no_command() {
    let budgets = std::env::var("NEXBRIDGE_LOG_SNAPSHOT_BUDGET")
        .unwrap_or("0,0,0,1,0 1,0,0,0,1 0,1,0,0,0 0,0,1,0,0".into());
    for budget in budgets.split(' ') {
        let counts = Vec::from_iter(budget.split(',').map(|count| count.parse().unwrap()));
        let [
            proposal_count,
            election_count,
            restart_count,
            disk_loss_count,
            snapshot_count,
        ] = counts.try_into().unwrap();
        let faults = Budget {
            proposal_count,
            election_count,
            restart_count,
            disk_loss_count,
            snapshot_count,
            is_compacted: true,
            ..Budget::default()
        };
        println!("{budget}: {} states", explore_states(faults, [0b111; 2]));
    }
}

fn explore_voter_change(revisions: Revisions, faults: Budget) {
    // The first heartbeat shows that a new gateway has caught up.
    let budget = Budget {
        heartbeat_count: 1 + u8::from(revisions[1] & !revisions[0] != 0),
        ..faults
    };
    println!(
        "{revisions:?}, {budget:?}: {} states",
        explore_states(budget, revisions)
    );
}

#[test]
fn change_of_voters_during_an_election_changes_no_committed_entry() {
    for revisions in [
        [0b1, 0b11],
        [0b11, 0b1],
        [0b11, 0b10],
        [0b11, 0b101],
        [0b11, 0b110],
    ] {
        explore_voter_change(
            revisions,
            Budget {
                election_count: 1,
                ..Budget::default()
            },
        );
    }
}

#[test]
fn change_of_voters_during_a_proposal_a_restart_or_a_read_changes_no_committed_entry() {
    for (revisions, [proposal_count, restart_count, read_count]) in [
        ([0b1, 0b11], [1, 1, 0]),
        ([0b11, 0b1], [1, 1, 1]),
        ([0b11, 0b101], [1, 0, 0]),
        ([0b111, 0b11], [1, 0, 0]),
        ([0b111, 0b11], [0, 1, 0]),
        ([0b111, 0b11], [0, 0, 1]),
    ] {
        let faults = Budget {
            proposal_count,
            restart_count,
            read_count,
            ..Budget::default()
        };
        explore_voter_change(revisions, faults);
    }
}

#[test]
fn disk_from_before_a_change_of_voters_changes_no_committed_entry() {
    for revisions in [[0b1, 0b11], [0b11, 0b101], [0b111, 0b11]] {
        let faults = Budget {
            disk_loss_count: 1,
            is_disk_loss_late: true,
            ..Budget::default()
        };
        explore_voter_change(revisions, faults);
    }
}

#[test]
fn bad_disk_with_an_old_manifest_changes_no_committed_entry() {
    explore_voter_change(
        [0b11, 0b111],
        Budget {
            disk_loss_count: 1,
            ..Budget::default()
        },
    );
}

#[test]
fn read_index_covers_every_entry_committed_before_its_request() {
    let budget = Budget {
        election_count: 1,
        read_count: 1,
        ..Budget::default()
    };
    assert!(explore_states(budget, [0b111; 2]) > 1_000);
}
