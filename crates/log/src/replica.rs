//! One gateway's copy of the log.

use crate::consensus::Consensus;
use crate::context::Context;
use crate::damage::Repair;
use crate::message::{Body, Message, Status, Transmit};
use crate::outline::Outline;
use crate::pipeline::Pipeline;
use crate::read_index::ReadIndex;
use crate::recovery::{Recovery, Step};
use crate::resumption::Resumption;
use crate::storage::{Storage, catch_damage};
use crate::{MAX_COMMAND_LENGTH, Membership};
use nexbridge_types::{GatewaySet, Instant};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Waits for the answers of these gateways. Only a manifest revision can waive one.
    Probing { awaited: GatewaySet },
    /// Waits for [`Replica::confirm_membership`], or for a manifest that lists the voters of the log.
    Unconfirmed,
    /// Fetches the newest log.
    Copying { remaining_entry_count: u64 },
    /// A majority of the voters is retired or has an empty disk. Only a new generation continues the log.
    Blocked,
    /// Takes part in Raft. `leader` is `None` without recent contact to a leader or a majority.
    Running { leader: Option<u8> },
}

#[derive(Clone)]
enum Phase {
    Resuming(Resumption),
    Recovering(Recovery),
    Running(Box<Consensus>),
}

/// After any call that takes the storage, the caller makes the writes durable, drains
/// [`Self::poll_transmit`], and applies the commands up to [`Self::get_commit_index`].
#[derive(Clone)]
pub struct Replica {
    context: Context,
    phase: Phase,
}

impl Replica {
    /// `seed` must differ at every start.
    pub fn new(
        now: Instant,
        own_index: u8,
        membership: Membership,
        seed: [u8; 32],
        storage: &mut impl Storage,
    ) -> io::Result<Self> {
        let mut context = Context {
            own_index,
            membership,
            is_membership_confirmed: false,
            storage_latency: Duration::ZERO,
            state: storage.read_state()?,
            repair: Repair::default(),
            transmits: VecDeque::new(),
            rng: ChaCha8Rng::from_seed(seed),
        };
        let can_resume = storage.is_current()
            && context.state.is_recovered
            && membership.contains_term(context.state.term);
        let phase = if can_resume {
            Phase::Resuming(Resumption::new(now, &mut context))
        } else {
            Phase::Recovering(Recovery::new(now, &mut context, storage)?)
        };
        Ok(Self { context, phase })
    }

    pub fn get_state(&self, now: Instant) -> State {
        match &self.phase {
            Phase::Running(consensus) => {
                let leader = consensus.get_leader(now, &self.context);
                let retired = self.context.membership.retired;
                let voters = self.get_outline().get_voters();
                if leader.is_some()
                    || voters.has_quorum(retired, |index| !retired.contains_index(index))
                {
                    State::Running { leader }
                } else {
                    State::Blocked
                }
            }
            Phase::Resuming(resumption) => State::Probing {
                awaited: resumption.get_awaited_gateways(&self.context),
            },
            Phase::Recovering(recovery) => match &recovery.step {
                Step::Blocked => State::Blocked,
                Step::Unconfirmed => State::Unconfirmed,
                Step::Copying { fetch, .. } => State::Copying {
                    remaining_entry_count: fetch.target.index.saturating_sub(fetch.bound.index),
                },
                Step::Probing { .. } | Step::Finished => State::Probing {
                    awaited: recovery.get_awaited_gateways(&self.context),
                },
            },
        }
    }

    pub fn get_membership(&self) -> Membership {
        self.context.membership
    }

    pub fn get_outline(&self) -> &Outline {
        &self.context.state.outline
    }

    /// Entries up to this index never change. It restarts from zero with the replica.
    pub fn get_commit_index(&self) -> u64 {
        match &self.phase {
            Phase::Resuming(_) | Phase::Recovering(_) => 0,
            Phase::Running(consensus) => consensus.node.commit_index().get(),
        }
    }

    /// Returns the term if this replica leads and has committed every entry of the earlier terms.
    pub fn get_leader_term(&self) -> Option<u64> {
        matches!(&self.phase, Phase::Running(consensus) if consensus.is_established_leader(&self.context))
.then_some(self.context.state.term)
    }

    /// Returns the sets of which the log may need a quorum. There are several during a change of the voters.
    pub fn list_voter_sets(&self) -> Vec<GatewaySet> {
        let newest = self.get_outline().get_voters();
        let committed = self.get_outline().get_voters_at(self.get_commit_index());
        let mut sets = Vec::new();
        for set in [
            committed.current,
            committed.next,
            newest.current,
            newest.next,
        ] {
            if set.0 != 0 && !sets.contains(&set) {
                sets.push(set);
            }
        }
        sets
    }

    /// Returns the gateways that have answered a request for a read index from `time` or later.
    pub fn get_responsive_gateways(&self, time: Instant) -> GatewaySet {
        match &self.phase {
            Phase::Running(consensus) => consensus.read_replies.get_senders_since(time),
            _ => GatewaySet::default(),
        }
    }

    /// Asks the gateways for a [`ReadIndex`] with the time `now`. The caller repeats a lost request.
    pub fn request_read_index(&mut self, now: Instant) {
        if let Phase::Running(consensus) = &mut self.phase {
            consensus.request_read_index(now, &mut self.context);
        }
    }

    /// Returns the answer to the newest request that has one.
    pub fn get_read_index(&self) -> Option<ReadIndex> {
        let Phase::Running(consensus) = &self.phase else {
            return None;
        };
        consensus
            .read_replies
            .find_read_index(self.context.membership.retired)
    }

    /// Reports evidence from outside the gateways' disks that the manifest is not an old one. Without
    /// it, a recovery needs the answer of a gateway that has recovered.
    pub fn confirm_membership(&mut self) {
        self.context.is_membership_confirmed = true;
    }

    /// Reports how long the storage takes to make writes durable, which extends the timeouts of Raft.
    pub fn set_storage_latency(&mut self, latency: Duration) {
        self.context.storage_latency = latency;
    }

    /// Returns `None` if `result` has failed with a [`crate::DamagedCommand`], which the replica then
    /// fetches from another gateway.
    pub fn repair_damage<T>(&mut self, result: io::Result<T>) -> io::Result<Option<T>> {
        let result = catch_damage(result)?;
        Ok((result.map_err(|damage| self.context.repair.insert_damage(damage))).ok())
    }

    /// Reads the entry at `index`, and fetches it from another gateway if it is damaged. Returns the length read.
    pub fn verify_entry(&mut self, index: u64, storage: &impl Storage) -> io::Result<usize> {
        self.context.verify_entry(index, storage)
    }

    /// Yields the known commands that wait for their repair.
    pub fn iterate_damaged_indexes(&self) -> impl Iterator<Item = u64> {
        self.context.repair.iterate_damaged_indexes()
    }

    /// Appends `command`, which a change of the leader may still discard.
    ///
    /// # Panics
    /// If [`Self::get_leader_term`] is `None`, or `command` exceeds [`MAX_COMMAND_LENGTH`].
    pub fn propose(
        &mut self,
        now: Instant,
        command: Vec<u8>,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        assert!(
            command.len() <= MAX_COMMAND_LENGTH,
            "a command of {} bytes is too long",
            command.len()
        );
        let Phase::Running(consensus) = &mut self.phase else {
            panic!("only the leader proposes");
        };
        consensus.propose(now, command, &mut self.context, storage)
    }

    pub fn set_membership(
        &mut self,
        now: Instant,
        membership: Membership,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let previous = std::mem::replace(&mut self.context.membership, membership);
        let is_recovering = matches!(self.phase, Phase::Recovering(_));
        if membership.generation != previous.generation || (is_recovering && membership != previous)
        {
            self.phase = Phase::Recovering(Recovery::new(now, &mut self.context, storage)?);
        }
        Ok(())
    }

    /// The link to `peer` has discarded its reliable messages.
    pub fn handle_new_session(&mut self, now: Instant, peer: u8) {
        self.context.repair.busy_peers.0 &= !(1 << peer);
        match &mut self.phase {
            Phase::Resuming(resumption) => resumption.deadline = now,
            Phase::Recovering(recovery) => {
                recovery.handle_new_session(now, peer, &mut self.context)
            }
            Phase::Running(consensus) => {
                consensus.pipelines[usize::from(peer)] = Pipeline::default()
            }
        }
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        peer: u8,
        message: Message,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let context = &mut self.context;
        if !context.membership.gateways.contains_index(peer) {
            return Ok(());
        }
        let appended_position = match &message.0 {
            Body::Append { suffix, .. } if !suffix.is_empty() => Some(suffix.get_last_position()),
            _ => None,
        };
        match (message.0, &mut self.phase) {
            (
                Body::Probe {
                    nonce,
                    new_incarnation,
                    fence,
                },
                phase,
            ) => {
                // A peer that probes has restarted, even if its link has not.
                context.repair.busy_peers.0 &= !(1 << peer);
                let mut leader_commit_index = None;
                if let Phase::Running(consensus) = phase {
                    consensus.pipelines[usize::from(peer)] = Pipeline::default();
                    if fence == Some(context.state.outline.get_last_position()) {
                        consensus.append_empty_entry(now, context, storage)?;
                    }
                    leader_commit_index = (consensus.is_established_leader(context))
                        .then(|| consensus.node.commit_index().get());
                }
                context.store_incarnation(peer, new_incarnation, storage)?;
                let is_resuming = matches!(phase, Phase::Resuming(_));
                let own_incarnation = context.get_incarnation(context.own_index);
                let status = Status {
                    nonce,
                    generation: context.membership.generation,
                    gateways: context.membership.gateways,
                    term: context.state.term,
                    last_position: context.state.outline.get_last_position(),
                    voters: context.state.outline.get_voters(),
                    is_recovered: context.state.is_recovered,
                    leader_commit_index,
                    sender_incarnation: own_incarnation.filter(|_| !is_resuming),
                    receiver_incarnation: context.get_incarnation(peer),
                };
                context.send(peer, Body::Status(status));
            }
            (Body::Fetch(fetch), _) => context.answer_fetch(peer, fetch, storage)?,
            (
                Body::RepairRequest {
                    target,
                    previous_index,
                },
                _,
            ) => context.answer_repair_request(peer, target, previous_index, storage)?,
            (Body::RepairReply(suffix), _) => {
                context.handle_repair_reply(now, peer, suffix, storage)?
            }
            (Body::Status(status), Phase::Resuming(resumption)) => {
                resumption.handle_status(peer, &status, context, storage)?
            }
            (Body::Status(status), Phase::Recovering(recovery)) => {
                recovery.handle_status(now, peer, status, context, storage)?
            }
            (Body::Fetched(fetch, suffix), Phase::Recovering(recovery)) => {
                recovery.handle_fetched(now, peer, fetch, &suffix, context, storage)?
            }
            (_, Phase::Resuming(_) | Phase::Recovering(_)) => {}
            (body, Phase::Running(consensus)) => {
                consensus.handle_message(now, peer, &body, context, storage)?
            }
        }
        if let Some(position) = appended_position {
            let is_appended = context.state.outline.contains(position);
            context.send(peer, Body::AppendReceived { is_appended });
        }
        self.advance_phase(now, storage)
    }

    /// Takes a message whose [`Message::list_payloads`] name data that no gateway has supplied. Its sender or this
    /// replica then starts the transfer again.
    pub fn discard_message(&mut self, now: Instant, peer: u8, message: Message) {
        let context = &mut self.context;
        match (message.0, &mut self.phase) {
            (Body::Append { .. }, _) => {
                context.send(peer, Body::AppendReceived { is_appended: false })
            }
            (Body::RepairReply(_), _) => context.repair.busy_peers.0 &= !(1 << peer),
            (Body::Fetched(..), Phase::Recovering(recovery)) => {
                recovery.handle_new_session(now, peer, context)
            }
            _ => {}
        }
    }

    /// Does nothing before [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Instant, storage: &mut impl Storage) -> io::Result<()> {
        self.context.continue_repair(now, storage)?;
        if now < self.get_phase_deadline() {
            return Ok(());
        }
        match &mut self.phase {
            Phase::Resuming(resumption) => resumption.handle_timeout(now, &mut self.context),
            Phase::Recovering(recovery) => {
                recovery.handle_timeout(now, &mut self.context, storage)?
            }
            Phase::Running(consensus) => {
                consensus.handle_timeout(now, &mut self.context, storage)?
            }
        }
        self.advance_phase(now, storage)
    }

    fn advance_phase(&mut self, now: Instant, storage: &mut impl Storage) -> io::Result<()> {
        let context = &mut self.context;
        let is_ready = match &self.phase {
            Phase::Resuming(resumption) => resumption.is_confirmed(context),
            Phase::Recovering(recovery) => recovery.step == Step::Finished,
            Phase::Running(_) => false,
        };
        if is_ready {
            self.phase = Phase::Running(Box::new(Consensus::new(now, context, storage)?));
        } else if matches!(&self.phase, Phase::Resuming(resumption) if resumption.can_recover(context))
        {
            self.phase = Phase::Recovering(Recovery::new(now, context, storage)?);
        }
        Ok(())
    }

    pub fn poll_timeout(&self) -> Instant {
        (self.context.repair.poll_timeout().into_iter())
            .fold(self.get_phase_deadline(), Instant::min)
    }

    fn get_phase_deadline(&self) -> Instant {
        match &self.phase {
            Phase::Resuming(resumption) => resumption.deadline,
            Phase::Recovering(recovery) => recovery.deadline,
            Phase::Running(consensus) => consensus.deadline,
        }
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.context.transmits.pop_front()
    }
}

#[cfg(test)]
impl Replica {
    /// Returns the term, and whether the replica believes that it leads.
    pub(crate) fn get_role(&self) -> (u64, bool) {
        (
            self.context.state.term,
            matches!(&self.phase, Phase::Running(consensus) if consensus.is_leader()),
        )
    }

    /// Returns the largest number of `Append`s with entries that are in flight to one follower.
    pub(crate) fn get_pipeline_depth(&self) -> usize {
        let Phase::Running(consensus) = &self.phase else {
            return 0;
        };
        (consensus
            .pipelines
            .iter()
            .map(Pipeline::get_in_flight_count))
        .fold(0, usize::max)
    }

    /// Omits the timers.
    pub(crate) fn hash_state(&self, hasher: &mut impl std::hash::Hasher) {
        use std::hash::Hash;
        self.context.state.hash(hasher);
        match &self.phase {
            Phase::Resuming(resumption) => (
                resumption.nonce,
                resumption.confirming_gateways,
                resumption.answered_gateways,
            )
                .hash(hasher),
            Phase::Recovering(recovery) => (&recovery.step, recovery.promise_bound).hash(hasher),
            Phase::Running(consensus) => {
                let node = &consensus.node;
                let match_indexes =
                    Vec::from_iter(node.peers().map(|peer| node.follower_match_index(peer)));
                (
                    node.role(),
                    node.voted_for(),
                    node.commit_index(),
                    match_indexes,
                    &consensus.pipelines,
                    consensus.get_granted_votes(),
                    &consensus.read_replies,
                )
                    .hash(hasher);
            }
        }
    }
}
