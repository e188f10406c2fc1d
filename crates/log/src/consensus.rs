//! The phase in which a replica runs Raft. It connects `noraft` to the storage, the timers and the wire.

use crate::context::Context;
use crate::message::Body;
use crate::outline::{Marker, Position, build_config, to_raft_id};
use crate::pipeline::Pipeline;
use crate::read_index::{ReadReplies, ReadReply};
use crate::storage::Storage;
use crate::suffix::{Entry, Suffix};
use crate::voters::filter_gateways;
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{GatewaySet, Instant};
use noraft::{Action, LogEntries, LogEntry, LogIndex, Message, Node, Term};
use rand::Rng;
use std::io;
use std::ops::Range;
use std::time::Duration;

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(200);
const ELECTION_TIMEOUT_MS: Range<u64> = 1000..2000;
/// After this long without the leader, or without a majority, a replica reports that it has none.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
/// An election takes a write at the candidate, one at each voter, and the new leader's first entry.
const ELECTION_WRITE_COUNT: u32 = 3;
/// Bounds the extension of the timeouts for slow disks.
const MAX_EXTENSION: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(crate) struct Consensus {
    pub node: Node,
    pub deadline: Instant,
    /// By gateway index.
    pub pipelines: [Pipeline; MAX_GATEWAY_COUNT as usize],
    /// When each peer last sent an `Append` or its reply in the then current term.
    contact_times: [Option<Instant>; MAX_GATEWAY_COUNT as usize],
    /// The sender of the last accepted `Append`, with its term.
    leader: Option<(u8, Term)>,
    /// The gateways that have voted for this replica in its last election.
    votes: GatewaySet,
    /// The votes that have arrived after their election's timeout, since this replica last had a leader.
    late_vote_count: u32,
    read_nonce: u64,
    pub read_replies: ReadReplies,
}

impl Consensus {
    pub fn new(
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<Self> {
        let mut consensus = Self {
            node: restart_node(context),
            deadline: now,
            pipelines: Default::default(),
            contact_times: Default::default(),
            leader: None,
            votes: GatewaySet::default(),
            late_vote_count: 0,
            read_nonce: context.rng.random(),
            read_replies: ReadReplies::default(),
        };
        consensus.perform_actions(now, None, context, storage)?;
        // A sole voter has no leader to wait for.
        if context.state.outline.get_voters().get_union().0 == 1 << context.own_index {
            consensus.deadline = now;
        }
        Ok(consensus)
    }

    pub fn is_leader(&self) -> bool {
        self.node.role().is_leader()
    }

    /// Whether this replica leads and has committed every entry of the earlier terms.
    pub fn is_established_leader(&self, context: &Context) -> bool {
        let committed = context
            .state
            .outline
            .get_position(self.node.commit_index().get());
        self.is_leader()
            && committed.term == context.state.term
            && !self.has_uncommitted_damage(context)
    }

    /// No other gateway may have such an entry, and then only another leader can replace it.
    fn has_uncommitted_damage(&self, context: &Context) -> bool {
        context.repair.iterate_damaged_indexes().max() > Some(self.node.commit_index().get())
    }

    /// Returns `None` unless this replica is a candidate.
    pub fn get_granted_votes(&self) -> Option<GatewaySet> {
        self.node.role().is_candidate().then_some(self.votes)
    }

    pub fn get_leader(&self, now: Instant, context: &Context) -> Option<u8> {
        let is_in_contact = |index: u8| {
            self.contact_times[usize::from(index)].is_some_and(|time| {
                now - time < CONTACT_TIMEOUT + self.get_timeout_extension(context)
            })
        };
        if self.is_leader() {
            let has_majority = context
                .state
                .outline
                .get_voters()
                .has_quorum(context.membership.retired, |index| {
                    index == context.own_index || is_in_contact(index)
                });
            return has_majority.then_some(context.own_index);
        }
        let (leader, term) = self.leader?;
        (term == self.node.current_term() && is_in_contact(leader)).then_some(leader)
    }

    /// A late vote shows that another gateway's disk is slow.
    fn get_timeout_extension(&self, context: &Context) -> Duration {
        (context.storage_latency * ELECTION_WRITE_COUNT + HEARTBEAT_PERIOD * self.late_vote_count)
            .min(MAX_EXTENSION)
    }

    pub fn request_read_index(&mut self, now: Instant, context: &mut Context) {
        for index in context.membership.gateways.iterate_indexes() {
            if index == context.own_index {
                let reply = self.build_read_reply(now.0, context);
                self.read_replies.insert_reply(index, reply);
            } else {
                context.send(
                    index,
                    Body::Read {
                        nonce: self.read_nonce,
                        incarnation: context.get_incarnation(context.own_index),
                        request_time: now.0,
                    },
                );
            }
        }
    }

    fn build_read_reply(&self, request_time: u64, context: &Context) -> ReadReply {
        let leader_state = (
            self.node.commit_index().get(),
            context.state.outline.get_voters(),
        );
        ReadReply {
            request_time,
            term: context.state.term,
            leader_state: self.is_established_leader(context).then_some(leader_state),
        }
    }

    pub fn handle_timeout(
        &mut self,
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        // A replica that is no voter yet starts no election and sets no timer.
        self.deadline = now + HEARTBEAT_PERIOD;
        if self.has_uncommitted_damage(context) {
            return Ok(());
        }
        self.node.handle_election_timeout();
        if self.node.role().is_candidate() {
            self.votes = GatewaySet(1 << context.own_index);
        }
        self.perform_actions(now, None, context, storage)?;
        self.update_voters(context);
        self.perform_actions(now, None, context, storage)
    }

    /// At the leader, starts a joint consensus without the retired gateways, and with the new ones that
    /// have caught up.
    fn update_voters(&mut self, context: &Context) {
        let (outline, membership) = (&context.state.outline, context.membership);
        let commit_index = self.node.commit_index();
        let voters = outline.get_voters();
        if !self.is_established_leader(context)
            || voters != outline.get_voters_at(commit_index.get())
        {
            return;
        }
        let caught_up = filter_gateways(membership.gateways, |index| {
            self.node.follower_match_index(to_raft_id(index)) >= Some(commit_index)
        });
        let next = GatewaySet(voters.current.0 & !membership.retired.0 | caught_up.0);
        if next != voters.current && next.0 != 0 {
            self.node.propose_config(build_config(voters.current, next));
        }
    }

    /// `noraft` knows only majorities. Once a quorum without the retired voters has granted a vote or
    /// stored an entry, this returns their agreement.
    fn build_retired_voters_reply(&self, context: &Context) -> Option<Body> {
        let (outline, term) = (&context.state.outline, context.state.term);
        let (voters, retired) = (outline.get_voters(), context.membership.retired);
        if let Some(votes) = self.get_granted_votes() {
            return voters
                .has_quorum(retired, |index| votes.contains_index(index))
                .then_some(Body::Vote {
                    term,
                    is_granted: true,
                });
        }
        let stored_index = voters.find_quorum_value(retired, |index| {
            if index == context.own_index {
                self.is_leader()
                    .then(|| self.node.log().last_position().index)
            } else {
                self.node.follower_match_index(to_raft_id(index))
            }
        })?;
        let last_position = outline.get_position(stored_index.get());
        (stored_index > self.node.commit_index() && last_position.term == term).then_some(
            Body::AppendReply {
                term,
                last_position,
            },
        )
    }

    /// Does nothing unless this replica leads, or during a change of the voters, which appends an entry by itself.
    pub fn append_empty_entry(
        &mut self,
        now: Instant,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let voters = context.state.outline.get_voters();
        if voters
            == context
                .state
                .outline
                .get_voters_at(self.node.commit_index().get())
        {
            self.node
                .propose_config(build_config(voters.current, voters.next));
        }
        self.perform_actions(now, None, context, storage)
    }

    pub fn propose(
        &mut self,
        now: Instant,
        command: Vec<u8>,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let previous = self.node.log().last_position().into();
        assert!(
            !self.node.propose_command().is_invalid(),
            "only the leader proposes"
        );
        let suffix = Suffix {
            prefix: None,
            previous,
            entries: vec![Entry::Command(command)],
        };
        self.perform_actions(now, Some(&suffix), context, storage)
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        peer: u8,
        body: &Body,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        match *body {
            Body::Read {
                nonce,
                incarnation,
                request_time,
            } => {
                context.store_incarnation(peer, incarnation, storage)?;
                let reply = self.build_read_reply(request_time, context);
                context.send(peer, Body::ReadReply { nonce, reply });
            }
            Body::ReadReply { nonce, reply }
                if nonce == self.read_nonce && context.membership.contains_term(reply.term) =>
            {
                self.read_replies.insert_reply(peer, reply)
            }
            Body::Append {
                term,
                suffix:
                    Suffix {
                        prefix: Some(ref prefix),
                        ..
                    },
                ..
            } if term >= context.state.term && context.membership.contains_term(term) => {
                let is_replaced = context.install_prefix(prefix, storage)?;
                if is_replaced {
                    // No stored entry may have a later term than the replica.
                    context.state.term = term;
                    storage.write_state(&context.state)?;
                    self.node = restart_node(context);
                }
            }
            Body::AppendReceived { is_appended } => {
                self.pipelines[usize::from(peer)].handle_received(is_appended);
                self.fill_pipeline(peer, None, context, storage)?;
            }
            Body::Vote {
                term,
                is_granted: true,
            } if self.node.role().is_candidate() => {
                if term == context.state.term {
                    self.votes.0 |= 1 << peer;
                } else {
                    self.late_vote_count = self.late_vote_count.saturating_add(1);
                }
            }
            _ => {}
        }
        let Some(message) = to_raft_message(peer, body)
            .filter(|message| context.membership.contains_term(message.term().get()))
        else {
            return Ok(());
        };
        let commit_index = self.node.commit_index();
        self.node
            .handle_message(&message)
            .map_err(io::Error::other)?;
        if message.term() == self.node.current_term() {
            if let Body::Append { .. } = body {
                self.leader = Some((peer, message.term()));
            }
            if matches!(body, Body::Append { .. } | Body::AppendReply { .. }) {
                self.late_vote_count = 0;
            }
            self.contact_times[usize::from(peer)] = Some(now);
        }
        let suffix = match body {
            Body::Append { suffix, .. } => Some(suffix),
            _ => None,
        };
        self.perform_actions(now, suffix, context, storage)?;
        // The followers sign what is committed, so they should learn of it at once.
        if self.node.commit_index() > commit_index && self.node.heartbeat() {
            self.perform_actions(now, None, context, storage)?;
        }
        Ok(())
    }

    /// `source` holds the commands of the entries that the node has just appended.
    fn perform_actions(
        &mut self,
        now: Instant,
        source: Option<&Suffix>,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let appended = self.node.actions_mut().append_log_entries.take();
        self.store_changes(appended, source, context, storage)?;
        while let Some(action) = self.node.actions_mut().next() {
            match action {
                Action::SetElectionTimeout if self.is_leader() => {
                    self.deadline = self.deadline.max(now).min(now + HEARTBEAT_PERIOD)
                }
                Action::SetElectionTimeout => {
                    self.deadline = now
                        + Duration::from_millis(context.rng.random_range(ELECTION_TIMEOUT_MS))
                        + self.get_timeout_extension(context)
                }
                Action::BroadcastMessage(message) => {
                    for peer in Vec::from_iter(self.node.peers()) {
                        let has_previous_entry = matches!(&message, Message::AppendEntriesCall { entries, .. }
                            if self.node.follower_match_index(peer) == Some(entries.prev_position().index));
                        self.send_message(peer, &message, has_previous_entry, context, storage)?;
                    }
                }
                Action::SendMessage(peer, message) => {
                    self.send_message(peer, &message, true, context, storage)?
                }
                Action::SaveCurrentTerm | Action::SaveVotedFor | Action::AppendLogEntries(_) => {}
                Action::InstallSnapshot(_) => unreachable!("the outline is never compacted"),
            }
        }
        let voter_bits = context.state.outline.get_voters().get_union().0;
        let retired_voters = GatewaySet(voter_bits & context.membership.retired.0);
        if retired_voters.0 != 0
            && let Some(reply) = self.build_retired_voters_reply(context)
        {
            let previous = (self.node.role(), self.node.commit_index());
            for message in retired_voters
                .iterate_indexes()
                .filter_map(|index| to_raft_message(index, &reply))
            {
                self.node
                    .handle_message(&message)
                    .map_err(io::Error::other)?;
            }
            if previous != (self.node.role(), self.node.commit_index()) {
                return self.perform_actions(now, None, context, storage);
            }
        }
        Ok(())
    }

    fn store_changes(
        &self,
        appended: Option<LogEntries>,
        source: Option<&Suffix>,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let last_position = Position::from(self.node.log().last_position());
        let state = &mut context.state;
        let term = self.node.current_term().get();
        if (term, last_position) == (state.term, state.outline.get_last_position()) {
            return Ok(());
        }
        state.term = term;
        // The node drops a conflicting suffix without an action.
        let appended = appended.unwrap_or(LogEntries::new(last_position.into()));
        let to_entry =
            |(position, entry): (noraft::LogPosition, LogEntry)| match Marker::from_raft_entry(
                &entry,
            ) {
                Some(marker) => Entry::Marker(marker),
                None => {
                    let source = source.expect("a command comes from a message or a proposal");
                    source.entries[(position.index.get() - source.previous.index - 1) as usize]
                        .clone()
                }
            };
        let entries = Vec::from_iter(appended.iter_with_positions().map(to_entry));
        state.write_entries(storage, appended.prev_position().index.get(), &entries)?;
        assert_eq!(state.outline.get_last_position(), last_position);
        Ok(())
    }

    /// Sends `peer` the entries after those in flight as far as it has credit. If there are none in flight, it
    /// starts after `match_index`.
    fn fill_pipeline(
        &mut self,
        peer: u8,
        mut match_index: Option<u64>,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        if !self.is_leader() {
            return Ok(());
        }
        let last_position = context.state.outline.get_last_position();
        let (term, pipeline) = (context.state.term, &mut self.pipelines[usize::from(peer)]);
        match_index.take_if(|_| pipeline.get_in_flight_count() > 0);
        while let Some(previous_index) = match_index.take().or(pipeline.find_previous_index(term))
            && previous_index < last_position.index
        {
            let suffix = context.read_suffix(storage, previous_index, last_position.index)?;
            // The first command is damaged. The reply to a later heartbeat repeats the attempt.
            if suffix.is_empty() {
                break;
            }
            let last_index = suffix.get_last_position().index;
            pipeline.record_append(term, last_index, suffix.compute_length());
            let body = Body::Append {
                term,
                commit_index: self.node.commit_index().get(),
                suffix,
            };
            context.send(peer, body);
        }
        Ok(())
    }

    /// Strips the entries from an `Append` that would leave a gap. The follower's next reply makes the node
    /// send what is missing.
    fn send_message(
        &mut self,
        peer: noraft::NodeId,
        message: &Message,
        has_previous_entry: bool,
        context: &mut Context,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        let peer = peer.get() as u8;
        if !context.membership.gateways.contains_index(peer) {
            return Ok(());
        }
        let term = message.term().get();
        let body = match message {
            Message::RequestVoteCall { last_position, .. } => Body::RequestVote {
                term,
                last_position: (*last_position).into(),
            },
            &Message::RequestVoteReply { vote_granted, .. } => Body::Vote {
                term,
                is_granted: vote_granted,
            },
            Message::AppendEntriesReply { last_position, .. } => Body::AppendReply {
                term,
                last_position: (*last_position).into(),
            },
            Message::AppendEntriesCall {
                commit_index,
                entries,
                ..
            } => {
                let is_busy = self.pipelines[usize::from(peer)].get_in_flight_count() > 0;
                if !entries.is_empty() && (is_busy || has_previous_entry) {
                    let match_index = entries.prev_position().index.get();
                    return self.fill_pipeline(peer, Some(match_index), context, storage);
                }
                let last_index = entries.last_position().index.get();
                let suffix = context.read_suffix(storage, last_index, last_index)?;
                Body::Append {
                    term,
                    commit_index: commit_index.get(),
                    suffix,
                }
            }
        };
        context.send(peer, body);
        Ok(())
    }
}

fn restart_node(context: &Context) -> Node {
    let id = to_raft_id(context.own_index);
    // A vote for itself, without being a candidate, is an abstention.
    Node::restart(
        id,
        Term::new(context.state.term),
        Some(id),
        context.state.outline.to_raft_log(),
    )
}

fn to_raft_message(peer: u8, body: &Body) -> Option<Message> {
    let from = to_raft_id(peer);
    Some(match *body {
        Body::RequestVote {
            term,
            last_position,
        } => Message::RequestVoteCall {
            from,
            term: Term::new(term),
            last_position: last_position.into(),
        },
        Body::Vote { term, is_granted } => Message::RequestVoteReply {
            from,
            term: Term::new(term),
            vote_granted: is_granted,
        },
        Body::AppendReply {
            term,
            last_position,
        } => Message::AppendEntriesReply {
            from,
            term: Term::new(term),
            last_position: last_position.into(),
        },
        Body::Append {
            term,
            commit_index,
            ref suffix,
        } => {
            suffix
                .previous
                .index
                .checked_add(suffix.entries.len() as u64 + 1)?;
            let to_raft_entry = |entry: &Entry| {
                entry
                    .get_marker()
                    .map_or(LogEntry::Command, Marker::to_raft_entry)
            };
            Message::AppendEntriesCall {
                from,
                term: Term::new(term),
                commit_index: LogIndex::new(commit_index),
                entries: LogEntries::from_iter(
                    suffix.previous.into(),
                    suffix.entries.iter().map(to_raft_entry),
                ),
            }
        }
        _ => return None,
    })
}
