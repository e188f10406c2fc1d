//! Replaces the commands that the disk cannot return with those of another gateway.
//!
//! Two logs with a common position have the same entries up to it, so any replica can answer in any phase.

use crate::context::Context;
use crate::damage::MAX_DAMAGED_COUNT;
use crate::message::{Body, Fetch};
use crate::outline::Position;
use crate::storage::get_snapshot_index;
use crate::storage::{Storage, catch_damage};
use crate::suffix::{Entry, Suffix};
use nexbridge_types::{GatewaySet, Instant};
use rand::seq::IteratorRandom;
use std::io;
use std::time::Duration;

const REPAIR_PERIOD: Duration = Duration::from_millis(100);
/// The bytes that one period reads in search of further damage.
const MAX_SCAN_LENGTH: usize = 1 << 20;

impl Context {
    /// Returns as many entries after `previous_index`, up to `last_index`, as fit one message and precede
    /// the first damaged command.
    pub fn read_suffix(
        &mut self,
        storage: &impl Storage,
        previous_index: u64,
        last_index: u64,
    ) -> io::Result<Suffix> {
        let (suffix, damage) = self
            .state
            .read_suffix(storage, previous_index, last_index)?;
        if let Some(damage) = damage {
            self.repair.insert_damage(damage);
        }
        Ok(suffix)
    }

    /// Returns `None` unless this log contains `target` and can read the entry after `previous_index`.
    fn read_requested_suffix(
        &mut self,
        target: Position,
        previous_index: u64,
        storage: &impl Storage,
    ) -> io::Result<Option<Suffix>> {
        if !self.state.outline.contains(target) || previous_index >= target.index {
            return Ok(None);
        }
        let suffix = self.read_suffix(storage, previous_index, target.index)?;
        Ok(Some(suffix).filter(|suffix| !suffix.is_empty()))
    }

    pub fn answer_fetch(
        &mut self,
        peer: u8,
        fetch: Fetch,
        storage: &impl Storage,
    ) -> io::Result<()> {
        self.repair.deferred_fetches.remove(&peer);
        let previous_index = self.state.outline.find_position_within(fetch.bound).index;
        if let Some(suffix) = self.read_requested_suffix(fetch.target, previous_index, storage)? {
            self.send(peer, Body::Fetched(fetch, suffix));
        } else if (self.repair.damaged).contains_key(&(previous_index + 1)) {
            self.repair.deferred_fetches.insert(peer, fetch);
        }
        Ok(())
    }

    pub fn answer_repair_request(
        &mut self,
        peer: u8,
        target: Position,
        previous_index: u64,
        storage: &impl Storage,
    ) -> io::Result<()> {
        let suffix = self.read_requested_suffix(target, previous_index, storage)?;
        self.send(peer, Body::RepairReply(suffix));
        Ok(())
    }

    pub fn handle_repair_reply(
        &mut self,
        now: Instant,
        peer: u8,
        suffix: Option<Suffix>,
        storage: &mut impl Storage,
    ) -> io::Result<()> {
        self.repair.busy_peers.0 &= !(1 << peer);
        let outline = &self.state.outline;
        let Some(suffix) = suffix.filter(|suffix| outline.contains(suffix.get_last_position()))
        else {
            return Ok(());
        };
        if let Some(prefix) = &suffix.prefix {
            self.install_prefix(prefix, storage)?;
        }
        for (index, entry) in (suffix.previous.index + 1..).zip(&suffix.entries) {
            if let Entry::Command(command) = entry
                && self.measure_entry(index, storage)?.is_none()
            {
                storage.write_command(index, command)?;
            }
        }
        self.repair.deadline = now;
        Ok(())
    }

    /// Does nothing before [`Repair::poll_timeout`].
    pub fn continue_repair(&mut self, now: Instant, storage: &impl Storage) -> io::Result<()> {
        if (self.repair.poll_timeout()).is_none_or(|deadline| now < deadline) {
            return Ok(());
        }
        self.repair.deadline = now + REPAIR_PERIOD;
        // Besides a repair, a leader may have replaced the entry, or its disk may have returned.
        for (index, end) in std::mem::take(&mut self.repair.damaged) {
            if self.measure_entry(index, storage)?.is_none() {
                self.repair.damaged.insert(index, end);
            }
        }
        for (peer, fetch) in std::mem::take(&mut self.repair.deferred_fetches) {
            self.answer_fetch(peer, fetch, storage)?;
        }
        let mut scanned_length = 0;
        while self.repair.damaged.is_empty()
            && scanned_length < MAX_SCAN_LENGTH
            && let Some((end, index)) = self.repair.unchecked.pop_last()
        {
            let index = index.max(get_snapshot_index(storage));
            match self.measure_entry(index, storage)? {
                Some(length) => scanned_length += length,
                None => drop(self.repair.damaged.insert(index, end)),
            }
            if index + 1 < end.min(self.state.outline.get_last_position().index + 1) {
                self.repair.unchecked.insert(end, index + 1);
            }
        }
        self.request_repair();
        Ok(())
    }

    fn needs_command(&self, index: u64, storage: &impl Storage) -> bool {
        self.state.outline.is_command(index) && index > get_snapshot_index(storage)
    }

    /// See [`crate::Replica::verify_entry`].
    pub fn verify_entry(&mut self, index: u64, storage: &impl Storage) -> io::Result<usize> {
        if !self.needs_command(index, storage) {
            return Ok(0);
        }
        match catch_damage(storage.read_command(index))? {
            Ok(command) => return Ok(command.len()),
            // Damage that no gateway can repair must leave room for the commands that a read needs.
            Err(_) if self.repair.damaged.len() >= MAX_DAMAGED_COUNT / 2 => {}
            Err(damage) => self.repair.insert_damage(damage),
        }
        Ok(0)
    }

    /// Returns the length of the command at `index`, 0 if there is none, and `None` if it is damaged.
    fn measure_entry(&self, index: u64, storage: &impl Storage) -> io::Result<Option<usize>> {
        if !self.needs_command(index, storage) {
            return Ok(Some(0));
        }
        let command = catch_damage(storage.read_command(index))?;
        Ok(command.ok().map(|command| command.len()))
    }

    /// The choices are random, so a command or a gateway without an answer blocks no other.
    fn request_repair(&mut self) {
        let excluded_bits = self.repair.busy_peers.0 | 1 << self.own_index;
        let idle_peers = GatewaySet(self.membership.gateways.0 & !excluded_bits);
        let (Some((&index, &end)), Some(peer)) = (
            self.repair.damaged.iter().choose(&mut self.rng),
            idle_peers.iterate_indexes().choose(&mut self.rng),
        ) else {
            return;
        };
        let outline = &self.state.outline;
        let last_index = outline.get_last_position().index;
        let request = Body::RepairRequest {
            target: outline.get_position(end.saturating_sub(1).max(index).min(last_index)),
            previous_index: index - 1,
        };
        self.repair.busy_peers.0 |= 1 << peer;
        self.send(peer, request);
    }
}
