//! The phase after a start on a disk that may be old, in which a replica replaces what it may have forgotten.
//!
//! Every entry that this replica has ever confirmed is in the log of the leader that sent it, and every
//! term in which it has voted is stored at the candidate. So the newest log and the highest term among
//! all gateways cover its lost promises, provided that the other disks are intact.
//!
//! If the others have a leader and a quorum, the absent ones need not be awaited. The end of that leader's log in its
//! first answer is a *fence*. An entry after it was created after this start, and is committed without this replica. The
//! leader's log then has every entry that a lost confirmation can help to commit. And a candidate with a lost vote
//! lacks that entry, so its quorum has a member that refuses it, or that has already raised the leader's term to its own.

use crate::context::Context;
use crate::message::{Body, Fetch, Status};
use crate::outline::{Marker, Position};
use crate::storage::Storage;
use crate::suffix::{Entry, Suffix};
use crate::voters::filter_gateways;
use nexbridge_types::{GatewaySet, Instant};
use rand::Rng;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

pub(crate) const PROBE_PERIOD: Duration = Duration::from_millis(250);
/// Another gateway with an empty disk may yet finish its copy.
const BLOCKED_PROBE_PERIOD: Duration = Duration::from_secs(5);
/// A source ignores a fetch if its log no longer contains the target. Probing then starts again.
/// An answer that arrives after all shows a slow link, and doubles the timeout.
const MIN_FETCH_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_FETCH_TIMEOUT: Duration = Duration::from_secs(960);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Step {
    Probing {
        nonce: u64,
        answers: BTreeMap<u8, Status>,
        /// With its leader.
        fence: Option<(u8, Position)>,
    },
    Copying {
        source: u8,
        /// The outstanding request.
        fetch: Fetch,
        term: u64,
    },
    /// A majority of the disks is empty, so even the newest log may lack committed entries.
    Blocked,
    /// All gateways of the manifest have answered, but the manifest may be old.
    Unconfirmed,
    Finished,
}

impl Step {
    fn start_probing(context: &mut Context) -> Self {
        Self::Probing {
            nonce: context.rng.random(),
            answers: BTreeMap::new(),
            fence: None,
        }
    }
}

fn has_majority(answers: &BTreeMap<u8, Status>, context: &Context) -> bool {
    filter_gateways(context.membership.gateways, |index| {
        answers.contains_key(&index)
    })
    .is_majority_of(context.membership.gateways)
}

#[derive(Clone)]
pub(crate) struct Recovery {
    pub step: Step,
    pub deadline: Instant,
    /// The newest log's end and the highest term in the first complete answers that did not block. Any
    /// log that is as new covers the lost promises, even if a second disk is lost during the copy.
    pub promise_bound: Option<(Position, u64)>,
    fetch_timeout: Duration,
}

impl Recovery {
    /// Begins a new incarnation.
    pub fn new(
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<Self> {
        let incarnation = context.rng.random();
        context
            .state
            .incarnations
            .insert(context.own_index, incarnation);
        context.state.is_recovered = false;
        storage.write_state(&context.state)?;
        Ok(Self {
            step: Step::start_probing(context),
            deadline: now,
            promise_bound: None,
            fetch_timeout: MIN_FETCH_TIMEOUT,
        })
    }

    fn restart_probing(&mut self, now: Instant, context: &mut Context) {
        self.step = Step::start_probing(context);
        self.deadline = now;
    }

    /// Returns the gateways whose answers are outstanding.
    pub fn get_awaited_gateways(&self, context: &Context) -> GatewaySet {
        let Step::Probing { answers, .. } = &self.step else {
            return GatewaySet::default();
        };
        let answered = answers
            .keys()
            .fold(1 << context.own_index, |bits, index| bits | 1 << index);
        GatewaySet(context.membership.get_required_gateways().0 & !answered)
    }

    pub fn handle_timeout(
        &mut self,
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let Step::Probing {
            nonce,
            fence,
            ref answers,
        } = self.step
        else {
            self.restart_probing(now, context);
            return Ok(());
        };
        self.deadline = now + PROBE_PERIOD;
        // With fewer answers, this replica's former machine could still resume. They would be no quorum either.
        let may_use_fence = has_majority(answers, context);
        let peers = if may_use_fence {
            GatewaySet(context.membership.gateways.0 & !(1 << context.own_index))
        } else {
            self.get_awaited_gateways(context)
        };
        for peer in peers.iterate_indexes() {
            let probe = Body::Probe {
                nonce,
                new_incarnation: context.get_incarnation(context.own_index),
                fence: (fence.filter(|(leader, _)| may_use_fence && *leader == peer))
                    .map(|(_, position)| position),
            };
            context.send(peer, probe);
        }
        self.select_newest_log(now, context, storage)
    }

    pub fn handle_new_session(&mut self, now: Instant, peer: u8, context: &mut Context) {
        match self.step {
            Step::Probing { .. } => self.deadline = now,
            Step::Copying { source, .. } if source == peer => self.restart_probing(now, context),
            _ => {}
        }
    }

    pub fn handle_status(
        &mut self,
        now: Instant,
        peer: u8,
        status: Status,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let Step::Probing {
            nonce,
            answers,
            fence,
        } = &mut self.step
        else {
            return Ok(());
        };
        if status.is_answer_to(*nonce, context.membership) {
            context.store_incarnation(peer, status.sender_incarnation, storage)?;
            if status.leader_commit_index.is_some()
                && context.membership.contains_term(status.term)
                && fence.is_none_or(|(_, position)| position.term < status.term)
            {
                *fence = Some((peer, status.last_position));
            }
            answers.insert(peer, status);
        }
        if self.get_awaited_gateways(context).0 != 0 {
            return self.select_leaders_log(now, context, storage);
        }
        self.select_newest_log(now, context, storage)
    }

    /// Does nothing until the leader has committed an entry after the fence.
    fn select_leaders_log(
        &mut self,
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let Step::Probing {
            answers,
            fence: Some((leader, fence)),
            ..
        } = &self.step
        else {
            return Ok(());
        };
        let status = &answers[leader];
        let known_bits = context.membership.gateways.0 | context.membership.retired.0;
        if status.term != fence.term
            || status.leader_commit_index <= Some(fence.index)
            || status.voters.get_union().0 & !known_bits != 0
            || !has_majority(answers, context)
        {
            return Ok(());
        }
        // An absent gateway may have begun a later incarnation than this disk knows.
        (context.state.incarnations)
            .retain(|index, _| *index == context.own_index || answers.contains_key(index));
        storage.write_state(&context.state)?;
        self.step = Step::Copying {
            source: *leader,
            fetch: Fetch {
                target: status.last_position,
                bound: context.state.outline.get_last_position(),
            },
            term: status.term.max(context.state.term),
        };
        self.continue_copying(now, context, storage)
    }

    fn select_newest_log(
        &mut self,
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let Step::Probing { answers, .. } = &self.step else {
            return Ok(());
        };
        if self.get_awaited_gateways(context).0 != 0 {
            return Ok(());
        }
        // The own disk comes last, so that it wins a tie.
        let outline = &context.state.outline;
        let own_position = outline.get_last_position();
        let own_disk = (
            context.own_index,
            context.state.term,
            own_position,
            outline.get_voters(),
        );
        let disks = (answers.iter())
            .map(|(&index, status)| (index, status.term, status.last_position, status.voters))
            .chain(std::iter::once(own_disk));
        let (source, _, target, voters) = (disks.clone())
            .max_by_key(|(_, _, position, _)| *position)
            .expect("the own disk is among them");
        // An old manifest omits gateways that may hold the newest log.
        let known_bits = context.membership.gateways.0 | context.membership.retired.0;
        let is_confirmed =
            context.is_membership_confirmed || answers.values().any(|status| status.is_recovered);
        if !is_confirmed || voters.get_union().0 & !known_bits != 0 {
            self.step = Step::Unconfirmed;
            self.deadline = now + PROBE_PERIOD;
            return Ok(());
        }
        let last_term = target.term;
        let mut term = disks
            .clone()
            .map(|(_, term, ..)| term)
            .fold(last_term, u64::max);
        let mut intact_bits = (disks.filter(|(_, term, ..)| *term > 0))
            .fold(0, |bits, (index, ..)| bits | 1 << index);
        if let Some((bound_position, bound_term)) = self.promise_bound {
            term = term.max(bound_term);
            if target >= bound_position {
                intact_bits |= 1 << context.own_index;
            }
        }
        let has_had_leader = last_term > context.membership.get_first_term();
        if has_had_leader && GatewaySet(!intact_bits).is_majority_of(voters.current) {
            self.step = Step::Blocked;
            self.deadline = now + BLOCKED_PROBE_PERIOD;
            return Ok(());
        }
        (self.promise_bound).get_or_insert((target, term));
        self.step = Step::Copying {
            source,
            fetch: Fetch {
                target,
                bound: own_position,
            },
            term,
        };
        self.continue_copying(now, context, storage)
    }

    pub fn handle_fetched(
        &mut self,
        now: Instant,
        peer: u8,
        answered: Fetch,
        suffix: &Suffix,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let Step::Copying { source, fetch, .. } = &mut self.step else {
            if matches!(self.step, Step::Probing { .. }) {
                self.fetch_timeout = (2 * self.fetch_timeout).min(MAX_FETCH_TIMEOUT);
            }
            return Ok(());
        };
        // A delayed answer to an earlier fetch may belong to another log.
        if peer != *source || answered != *fetch {
            return Ok(());
        }
        if let Some(prefix) = &suffix.prefix {
            // The source has begun a generation that this replica's manifest lacks.
            if suffix.previous.term >> 32 > u64::from(context.membership.generation) {
                return Ok(());
            }
            context.install_prefix(prefix, storage)?;
        }
        let state = &mut context.state;
        // A bound that both logs contain is their last common position, so only conflicting entries are replaced.
        if state.outline.contains(suffix.previous) {
            state.write_entries(storage, suffix.previous.index, &suffix.entries)?;
            fetch.bound = state.outline.get_last_position();
        } else {
            fetch.bound = state.outline.find_position_within(suffix.previous);
        }
        self.continue_copying(now, context, storage)
    }

    fn continue_copying(
        &mut self,
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let &Step::Copying {
            source,
            fetch,
            term,
        } = &self.step
        else {
            unreachable!("the caller has checked the step");
        };
        if !context.state.outline.contains(fetch.target) {
            context.send(source, Body::Fetch(fetch));
            self.deadline = now + self.fetch_timeout;
            return Ok(());
        }
        // The source's snapshot may be newer than its answer to the probe.
        let last_position = (storage.get_snapshot().map(|snapshot| snapshot.position))
            .filter(|position| context.state.outline.contains(*position))
            .map_or(fetch.target, |position| position.max(fetch.target));
        // Every replica that begins a generation has copied the same log, and appends the same entries.
        let first_term = context.membership.get_first_term();
        let voters = Marker::Voters {
            current: context.membership.gateways,
            next: GatewaySet::default(),
        };
        let opening = [Marker::Term(first_term), voters].map(Entry::Marker);
        let entries = if last_position.term < first_term {
            &opening[..]
        } else {
            &[]
        };
        context.state.term = term.max(first_term).max(last_position.term);
        context.state.is_recovered = true;
        self.step = Step::Finished;
        context
            .state
            .write_entries(storage, last_position.index, entries)
    }
}
