//! A recovery with the answers of four of five gateways, in every interleaving with a promise that it has lost.
//!
//! g1 has promised something to g4 only, and then loses its disk. g4 never answers it, and g2 is the third member of
//! their quorum. The other links are those of the quorums {g0, g2, g3}, with which g1 recovers, and {g0, g1, g3}, which
//! would forget the promise.

use super::{Budget, World, search_states};
use crate::message::Body;
use crate::{MemoryStorage, State};
use nexbridge_types::Instant;

const RECOVERING: usize = 1;
const ABSENT: usize = 4;
const CUT_LINKS: [(u8, u8); 8] = [
    (4, 0),
    (4, 1),
    (4, 3),
    (0, 4),
    (1, 4),
    (3, 4),
    (2, 3),
    (3, 2),
];

impl World {
    /// Delivers the messages between `gateways` until there are none.
    fn run_links(&mut self, gateways: &[u8]) {
        let is_inside = |envelope: &(u8, u8, _)| {
            gateways.contains(&envelope.0) && gateways.contains(&envelope.1)
        };
        while let Some(key) =
            (self.messages.iter()).find_map(|(key, envelope)| is_inside(envelope).then_some(*key))
        {
            let envelope = self.messages.remove(&key).unwrap();
            self.deliver_message(&envelope);
        }
    }

    fn is_running(&self, index: usize) -> bool {
        matches!(
            self.replicas[index].get_state(Instant(0)),
            State::Running { .. }
        )
    }

    /// g0 may start an election or propose, and g1 may probe again.
    fn list_role_successors(&self) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add = |step: &dyn Fn(&mut Self)| {
            let mut world = self.clone();
            step(&mut world);
            successors.push(world);
        };
        for envelope in self.messages.values() {
            add(&|world| world.deliver_message(envelope));
        }
        if matches!(
            self.replicas[RECOVERING].get_state(Instant(0)),
            State::Probing { .. }
        ) {
            add(&|world| world.expire_timer(RECOVERING));
        }
        if self.budget.election_count > 0 && !self.replicas[0].get_role().1 {
            add(&|world| {
                world.budget.election_count -= 1;
                world.expire_timer(0);
            });
        }
        if self.budget.proposal_count > 0
            && self.is_running(RECOVERING)
            && self.replicas[0].get_leader_term().is_some()
        {
            add(&|world| {
                world.budget.proposal_count -= 1;
                (world.replicas[0].propose(Instant(0), Vec::new(), &mut world.disks[0])).unwrap();
                world.finish_step(0);
            });
        }
        successors
    }
}

/// `make_promise` leaves the message of g4 that g2 needs to complete the quorum.
fn explore_recovery(budget: Budget, make_promise: impl Fn(&mut World)) {
    let mut world = World::new(budget, [0b11111; 2]);
    make_promise(&mut world);
    world.cut_links = &CUT_LINKS;
    (world.messages).retain(|_, envelope| (envelope.0, envelope.1) == (ABSENT as u8, 2));
    world.disks[RECOVERING] = MemoryStorage::default();
    world.restart(RECOVERING, false);
    // Its first answers differ only in their order.
    world.run_links(&[0, 1, 2, 3]);
    let (mut has_recovered, mut has_used_promise) = (false, false);
    let (initial_commit_index, was_leader) = (
        world.replicas[ABSENT].get_commit_index(),
        world.replicas[ABSENT].get_role().1,
    );
    let state_count = search_states(world, World::list_role_successors, |world| {
        let absent = &world.replicas[ABSENT];
        has_recovered |= world.is_running(RECOVERING);
        has_used_promise |= absent.get_commit_index() > initial_commit_index
            || (!was_leader && absent.get_role().1);
    });
    println!("{state_count} states");
    assert!(
        has_recovered && has_used_promise,
        "{has_recovered}, {has_used_promise}"
    );
}

#[test]
fn lost_vote_elects_no_leader_without_a_committed_entry() {
    let budget = Budget {
        proposal_count: 1,
        ..Budget::default()
    };
    explore_recovery(budget, |world| {
        world.expire_timer(ABSENT);
        world.run_links(&[1, 4]);
    });
}

#[test]
fn lost_confirmation_commits_no_entry_that_a_later_leader_lacks() {
    let budget = Budget {
        election_count: 1,
        ..Budget::default()
    };
    explore_recovery(budget, |world| {
        (0..2).for_each(|_| world.run_timer_to_quiescence(ABSENT));
        (world.replicas[ABSENT].propose(Instant(0), Vec::new(), &mut world.disks[ABSENT])).unwrap();
        world.finish_step(ABSENT);
        world.run_links(&[1, 4]);
        assert!((world.messages.values()).any(|envelope| matches!(&envelope.2.0, Body::Append { suffix, .. } if envelope.1 == 2 && !suffix.is_empty())));
    });
}
