//! What an initiator has announced and commanded, from which it infers when lost sites stop.

use super::bounded_queue::push_bounded;
use super::silences::Silence;
use crate::command::HeldLease;
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// The bounds of the instant at which lost sites died or were cut off.
#[derive(Clone, Copy, Debug)]
pub struct FaultWindow {
    /// They have heard the announcements that were sent up to this instant.
    pub heard_until: Instant,
    /// They have heard none that was sent from this instant on, and the dead ones have written nothing since.
    pub silent_from: Instant,
}

impl FaultWindow {
    /// Narrows the window by the gateways' neighbors that have fallen silent within it. They are a sample of the fleet,
    /// which the gateways probe, so a large loss has some.
    pub fn narrow(self, silences: &[Silence]) -> Self {
        let silent_links = (silences.iter())
            .filter(|link| link.heard_until >= self.heard_until)
            .map(|link| (link, link.unanswered_since + link.round_trip / 2));
        let Some(last_heard) = silent_links.clone().map(|(link, _)| link.heard_until).max() else {
            return self;
        };
        // An earlier request that had no reply was lost on its way, unless its retries had none either.
        let earlier_links = (silent_links.clone())
            .filter(|(link, silent_from)| *silent_from + link.round_trip < last_heard);
        let heard_until =
            earlier_links.fold(last_heard, |time, (link, _)| time.min(link.heard_until));
        let silent_from = silent_links
            .filter(|(link, _)| link.unanswered_since > last_heard)
            .map(|(_, silent_from)| silent_from)
            .fold(self.silent_from, Instant::min);
        Self {
            heard_until: heard_until.min(silent_from),
            silent_from,
        }
    }
}

#[derive(Default)]
pub struct History {
    /// The lease that the initiator held after each announcement, oldest first. The first may be that of the
    /// previous term.
    leases: VecDeque<HeldLease>,
    /// Each with the time of its arrival, oldest first.
    commands: VecDeque<(Instant, Power)>,
}

impl History {
    /// Keeps only the commands, which a node records in any term.
    pub fn discard_leases(self) -> Self {
        Self {
            leases: VecDeque::new(),
            ..self
        }
    }

    pub fn record_lease(&mut self, lease: HeldLease) {
        push_bounded(&mut self.leases, lease);
    }

    /// Returns whether `command` differs from the previous one.
    pub fn record_command(&mut self, now: Instant, command: Power) -> bool {
        let is_new = (self.commands.back()).is_none_or(|(_, newest)| *newest != command);
        if is_new {
            push_bounded(&mut self.commands, (now, command));
        }
        is_new
    }

    pub fn get_newest_lease(&self) -> Option<&HeldLease> {
        self.leases.back()
    }

    /// Returns the newest lease that was announced up to `time`.
    pub fn find_lease(&self, time: Instant) -> Option<&HeldLease> {
        self.leases.iter().rfind(|lease| lease.announced_at <= time)
    }

    /// Returns the lease that the sites follow if none starts from `time` on.
    pub fn find_running_lease(&self, time: Instant) -> Option<&HeldLease> {
        self.leases.iter().rfind(|lease| lease.times.start < time)
    }

    /// Returns the command in force at `time`, or else the oldest known one, with the time of its arrival.
    pub fn find_command(&self, time: Instant) -> (Instant, Power) {
        let command = self.commands.iter().rfind(|(since, _)| *since <= time);
        command
            .or(self.commands.front())
            .copied()
            .unwrap_or_default()
    }

    /// Returns the lowest and the highest command that is in force during `period`.
    pub fn find_command_range(&self, period: RangeInclusive<Instant>) -> [Power; 2] {
        let first = self.find_command(*period.start()).1;
        let later = (self.commands.iter()).filter(|(time, _)| period.contains(time));
        (later.map(|(_, command)| *command)).fold([first; 2], widen_range)
    }

    /// Returns the last instant at which the lost sites of `window` may have written, without a change of the command.
    pub fn find_last_write(&self, window: FaultWindow) -> Instant {
        let writes = self.iterate_heard_leases(window).flat_map(|lease| {
            let hold_ends = (lease.holds.into_iter())
                .filter(|hold| hold.latest_end > lease.announced_at)
                .flat_map(|hold| hold.list_changes());
            hold_ends.chain([lease.times.start])
        });
        let step = (self.iterate_heard_leases(window).next_back())
            .map(|lease| lease.times.find_last_step(window.silent_from));
        let past_writes = writes
            .chain(step)
            .filter(|time| *time <= window.silent_from);
        past_writes.max().unwrap_or_default()
    }

    /// Returns the earliest and the latest end of the lease of sites that were cut off in `window`.
    pub fn find_lease_ends(&self, window: FaultWindow) -> Option<RangeInclusive<Instant>> {
        let earliest = self.find_lease(window.heard_until)?.times.end;
        let ends = (self.iterate_heard_leases(window)).map(|lease| lease.times.end);
        Some(earliest..=ends.fold(earliest, Instant::max))
    }

    fn iterate_heard_leases(
        &self,
        window: FaultWindow,
    ) -> impl DoubleEndedIterator<Item = &HeldLease> {
        (self.leases.iter()).filter(move |lease| lease.announced_at < window.silent_from)
    }
}

pub fn widen_range([lowest, highest]: [Power; 2], power: Power) -> [Power; 2] {
    [lowest.min(power), highest.max(power)]
}
