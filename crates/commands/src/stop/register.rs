//! The stop orders that a node holds: which are valid, and which supersede others. It has no I/O.

use super::MAX_STOP_AGE_MS;
use super::entry::Entry;
use crate::StopOrder;
use nexbridge_protocol::ClockReading;
use nexbridge_types::stop::KeyHistory;
use nexbridge_types::{FleetParameters, FleetTime, Signed};
use serde::{Deserialize, Serialize};

/// A register has one order, and more only after orders from wrong clocks or without a gateway majority.
pub const MAX_ORDER_COUNT: usize = 16;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Register {
    pub entries: Vec<Entry>,
    /// The newest stop that this gateway has accepted without the fleet time, and when. It is not sent.
    pub undated_stop: Option<(Signed<StopOrder>, Option<ClockReading>)>,
    /// The newest stop that this gateway has accepted or held, and at which fleet time it was given, until it is
    /// released. It is not sent.
    pub newest_stop: Option<(Signed<StopOrder>, FleetTime)>,
}

impl Register {
    /// Returns the entries that no other supersedes.
    pub fn iterate_effective_entries(&self) -> impl Iterator<Item = &Entry> {
        (self.entries.iter()).filter(|entry| self.find_successors(entry).next().is_none())
    }

    fn find_successors(&self, entry: &Entry) -> impl Iterator<Item = &Entry> {
        (self.entries.iter()).filter(|other| other.supersedes(entry))
    }

    /// Returns the latest stop in force, or else the latest release, with the highest sequence of all orders.
    pub fn summarize_orders(&self) -> Option<StopOrder> {
        let orders = || (self.iterate_effective_entries()).map(Entry::get_dated_order);
        let latest = orders().max_by_key(|order| (order.state.is_stopped, order.issued_at));
        let mut summary = latest?;
        summary.state.sequence = orders().map(|order| order.state.sequence).max()?;
        Some(summary)
    }

    /// Replaces `newest_stop` with a later stop in force whose date is not after `time`, so that it survives the
    /// loss of the gateway that has accepted it. Returns whether there is one.
    pub fn update_newest_stop(&mut self, time: FleetTime) -> bool {
        let is_later = |order: &StopOrder| {
            (self.newest_stop.as_ref()).is_none_or(|(stop, _)| order.state > stop.value.state)
        };
        let stop = (self.iterate_effective_entries())
            .map(|entry| (entry.get_dated_order(), &entry.order))
            .filter(|(order, _)| {
                order.state.is_stopped && order.issued_at <= time && is_later(order)
            })
            .max_by_key(|(order, _)| order.state)
            .map(|(order, signed)| (signed.clone(), order.issued_at));
        let has_stop = stop.is_some();
        self.newest_stop = stop.or(self.newest_stop.take());
        has_stop
    }

    /// Returns `newest_stop` with a date that outlasts its successors, if those in force are releases that
    /// follow it only by the date of another stop from a fast clock. Without a gateway's claim of when a release
    /// was given, only a date after `time` shows that.
    pub fn take_lost_stop(&mut self, time: FleetTime) -> Option<(Entry, FleetTime)> {
        let (stop, accepted_at) = self.newest_stop.as_ref()?;
        let held = (self.entries.iter()).find(|entry| entry.order.value == stop.value);
        let entry = held.cloned().unwrap_or_else(|| stop.clone().into());
        let successors = Vec::from_iter(
            (self.iterate_effective_entries()).filter(|other| other.supersedes(&entry)),
        );
        // The release of a successor may be older than the stop, and still on its way.
        if (held.is_some() && successors.is_empty())
            || (successors.iter()).any(|successor| successor.order.value.state.is_stopped)
        {
            return None;
        }
        let is_after = |order: &StopOrder, time: FleetTime| {
            order.issued_at.0 > time.0.saturating_add(MAX_STOP_AGE_MS)
        };
        let is_lost = successors.iter().all(|successor| {
            let order = &successor.order.value;
            // The release of this very stop may have its date.
            is_after(order, entry.get_dated_order().issued_at)
                && (successor.find_release_time())
                    .map_or(is_after(order, time), |time| time <= *accepted_at)
        });
        let dates = successors
            .iter()
            .map(|successor| successor.order.value.issued_at);
        let latest = dates.max().filter(|_| is_lost);
        self.newest_stop = None;
        Some((entry, FleetTime(latest?.0.saturating_add(1))))
    }

    /// Adds the authentic parts of `received`. [`Self::prune_entries`] must follow.
    pub fn merge_entry(&mut self, received: &Entry, parameters: &FleetParameters) {
        let index = (self.entries.iter()).position(|own| own.order.value == received.order.value);
        let index = match index {
            Some(index) => index,
            None if received.is_authentic(parameters) => {
                self.entries.push(received.order.clone().into());
                self.entries.len() - 1
            }
            None => return,
        };
        self.entries[index].merge_endorsements(received, parameters);
    }

    /// Drops the orders that are invalid, or superseded for good.
    pub fn prune_entries(&mut self, parameters: &FleetParameters, history: &KeyHistory) {
        (self.entries).retain(|entry| !entry.is_revoked(parameters, history));
        let certified_keys: Vec<_> = (self.entries.iter())
            .filter(|entry| entry.is_certified)
            .map(|entry| entry.order.value.operator_key)
            .collect();
        for entry in &mut self.entries {
            entry.discard_former_votes(parameters);
            let key = &entry.order.value.operator_key;
            let is_key_known = parameters.operator_keys.contains(key)
                || history.is_removed(key)
                || certified_keys.contains(key);
            entry.is_certified |= is_key_known && entry.has_certificate(parameters, history);
        }
        let authorized_stops: Vec<_> = (self.entries.iter())
            .filter(|entry| entry.order.value.state.is_stopped && entry.is_authorized(parameters))
            .map(Entry::get_dated_order)
            .collect();
        // A node that was installed later does not know a key that version 0.2.0 removed in the first update.
        // A gateway majority makes such a key's order valid, but cannot end an operator's stop with it.
        self.entries.retain(|entry| {
            let order = &entry.order.value;
            let ends_stop = !order.state.is_stopped
                && authorized_stops.iter().any(|stop| order.supersedes(stop));
            entry.is_authorized(parameters) || entry.has_gateway_majority(parameters) && !ends_stop
        });
        let authorized = self.entries.clone();
        self.entries.retain(|entry| {
            !(authorized.iter()).any(|stop| entry.ends_stop_after_removal(stop, history))
        });
        let valid = self.clone();
        // An order returns to force if the removal of a key voids all of its successors.
        self.entries.retain(|entry| {
            let key = entry.order.value.operator_key;
            !valid.find_successors(entry).any(|successor| {
                successor.is_final(parameters)
                    || !entry.is_certified && successor.order.value.operator_key == key
            })
        });
        self.entries.sort_by_key(|entry| {
            let state = entry.order.value.state;
            let is_effective = valid.find_successors(entry).next().is_none();
            std::cmp::Reverse((is_effective, state.is_stopped, state.sequence))
        });
        self.entries.truncate(MAX_ORDER_COUNT);
    }
}
