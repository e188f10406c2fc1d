//! Passes items and prices to the leader, and at the leader appends commands to the log.

use super::{PRICE_LIST_TIMEOUT, Pool};
use crate::gateway::command::Item;
use crate::gateway::inbox::Batch;
use crate::gateway::leader::{Leader, View};
use crate::gateway::links::PeerMessage;
use crate::gateway::store::Disk;
use nexbridge_types::Instant;
use std::io;

/// The bytes of the items that the leader has not yet received. It fills a link of 100 Mbit/s at a round trip of 150 ms.
const MAX_FORWARDED_LENGTH: usize = 2 << 20;
/// Items that arrive while this many entries are not applied share the next entry. Full ones exceed the
/// log's pipeline.
const MAX_UNAPPLIED_ENTRY_COUNT: u64 = 64;

impl<D: Disk> Pool<D> {
    pub(super) fn pass_to_leader(&mut self, now: Instant, is_repeat_due: bool) -> io::Result<()> {
        let term = self.replica.get_leader_term();
        if term != self.leader.as_ref().map(|leader| leader.term) {
            let first_index = self.replica.get_commit_index();
            self.leader = term.map(|term| Leader::new(now, term, first_index));
            self.forwarding = None;
        }
        let leader_index = self
            .get_leader_index(now)
            .filter(|index| *index != self.own_index || self.leader.is_some());
        if leader_index != self.forwarding.map(|(index, _)| index) {
            self.forwarding = leader_index.map(|index| (index, 0));
            self.inbox.requeue_forwarded(now);
            self.freshness.next_request_time = now;
        }
        let is_caught_up = self.is_caught_up();
        let Some((leader_index, forwarded_length)) = &mut self.forwarding else {
            return Ok(());
        };
        while *forwarded_length < MAX_FORWARDED_LENGTH
            && self.leader.as_ref().is_none_or(|leader| leader.has_room())
            && let Some(Batch {
                items,
                length,
                bundle,
            }) = self.inbox.take_batch()
        {
            if let Some((id, content)) = bundle {
                self.store.write_bundle(id, &content)?;
                self.transfers.push_bundle(&mut self.links, content);
            }

            if let Some(leader) = &mut self.leader {
                items.into_iter().for_each(|item| leader.push_item(item));
            } else {
                *forwarded_length += length;
                self.links
                    .send_to_gateway(*leader_index, &PeerMessage::Items(items));
            }
        }
        if is_repeat_due {
            let accepted_sequence = self.book.progress.price_sequence;
            self.price_lists.retain(|(list, time)| {
                list.value.sequence > accepted_sequence && now - *time < PRICE_LIST_TIMEOUT
            });
            let submitted = self.price_lists.iter().map(|(list, _)| list);
            for list in submitted.chain(
                self.price_replicas
                    .get_lost_prices()
                    .filter(|_| is_caught_up),
            ) {
                match &mut self.leader {
                    Some(leader) => leader.push_price_list(list.clone()),
                    None => self
                        .links
                        .send_to_gateway(*leader_index, &PeerMessage::Prices(list.clone())),
                }
            }
        }
        Ok(())
    }

    pub(super) fn propose_commands(&mut self, now: Instant) -> io::Result<()> {
        let is_blocked = (self.has_unknown_decision() && !self.is_rebuilding())
            || !self.book.has_weights(&self.manifest);
        let applied_index = self.book.progress.applied.index;
        let Some(leader) = self
            .leader
            .as_mut()
            .filter(|leader| !is_blocked && applied_index >= leader.first_index)
        else {
            return Ok(());
        };
        if let Some((header, _)) = self
            .unknown_header
            .as_ref()
            .filter(|_| self.book.progress.is_restoring)
        {
            leader.push_item(Item::RestoredHeader(header.value));
        }
        loop {
            let last_index = self.replica.get_outline().get_last_position().index;
            let view = View {
                store: &self.store,
                book: &self.book,
                manifest: &self.manifest,
                header_times: &self.header_times,
                shared_revision: self
                    .revisions
                    .find_shared_revision(&self.manifest.parameters, self.own_index),
                is_log_confirmed: self.freshness.is_log_confirmed,
                awaited_sites: &self.awaited_sites,
                attendance: &self.attendance,
            };
            let mut command = None;
            if applied_index >= leader.control_index {
                command = leader.take_control_command(now, &view, &mut self.delivery)?;
            }
            if command.is_some() {
                leader.control_index = last_index + 1;
            } else if last_index - applied_index < MAX_UNAPPLIED_ENTRY_COUNT {
                command = leader.take_items(now, &view)?;
            }
            let Some(command) = command else {
                return Ok(());
            };
            self.replica.propose(
                now,
                command.encode_entry(self.manifest.parameters.get_active_level()),
                &mut self.store,
            )?;
        }
    }
}
