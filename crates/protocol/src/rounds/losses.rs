//! The losses of an initiator's term, whose totals overlap: one may measure a loss again, or count its sites again.

use super::bounded_queue::push_bounded;
use super::finished_epoch::FinishedEpoch;
use super::loss::{Evidence, Loss};
use crate::command::HeldLease;
use nexbridge_dispatch::{HOLD_COUNT, Hold};
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Losses {
    /// Oldest first. One outlives its hold, because epochs that have started before it was leased measure it again.
    pub losses: VecDeque<Loss>,
}

impl Losses {
    /// Continues the holds of an earlier term's `lease`.
    pub fn from_lease(lease: &HeldLease) -> Self {
        let losses =
            (lease.holds.into_iter().rev()).map(|hold| Loss::from_hold(hold, lease.announced_at));
        Self {
            losses: losses.collect(),
        }
    }

    /// Takes each total, in the order of the epochs.
    pub fn handle_total(&mut self, epoch: &FinishedEpoch, evidence: &Evidence) {
        let Some(basis) = &epoch.basis else { return };
        let had_quorum =
            (evidence.previous).map_or(basis.has_quorum, |previous| previous.has_quorum);
        if had_quorum && !epoch.has_quorum {
            self.losses = [Loss::from_minority(epoch, evidence)].into();
            return;
        }
        // Those sites' powers concern the component that now holds the command.
        if basis.has_quorum && !epoch.has_quorum {
            return;
        }
        (self.losses).retain(|loss| {
            !loss.is_leased_before(epoch) || epoch.started_at < loss.get_idle_time()
        });
        self.subtract_returned_power(epoch, basis);
        if !(evidence.previous).is_some_and(|previous| previous.has_same_sites(epoch)) {
            self.add_missing_power(epoch, basis, evidence);
        }
        for loss in &mut self.losses {
            loss.review_size(epoch);
        }
    }

    fn add_missing_power(&mut self, epoch: &FinishedEpoch, basis: &HeldLease, evidence: &Evidence) {
        // The basis still counts the sites of these losses, so the total measures their power again.
        let first_index = (self.losses).partition_point(|loss| loss.is_leased_before(epoch));
        let mut remeasured = self.losses.range_mut(first_index..);
        let (Some(newest), Some(previous)) = (remeasured.next_back(), evidence.previous) else {
            if !epoch.keeps_sites(evidence.history.get_newest_lease().unwrap_or(basis)) {
                push_bounded(&mut self.losses, Loss::from_total(epoch, basis, evidence));
            }
            return;
        };
        if epoch.keeps_sites(basis) {
            return remeasured
                .chain([newest])
                .for_each(|loss| loss.set_missing_power(Default::default()));
        }
        let mut new_loss = Loss::from_total(epoch, basis, evidence);
        let remainder = remeasured.fold(new_loss.missing_power, |remainder, loss| {
            remainder.subtract(&loss.missing_power)
        });
        if epoch.count_lost_sites() > previous.count_lost_sites() {
            new_loss.set_missing_power(remainder.subtract(&newest.missing_power));
            return push_bounded(&mut self.losses, new_loss);
        }
        // As many sites have returned as have been lost.
        if epoch.get_site_count() == previous.get_site_count()
            && epoch.gathered.kept_capacity != previous.gathered.kept_capacity
        {
            newest.include_loss(&new_loss);
        }
        newest.set_missing_power(remainder);
    }

    /// Returns when the sites of the oldest loss that no lease omits were last known to be running.
    pub fn find_unleased_start(&self) -> Option<Instant> {
        let loss = self.losses.iter().find(|loss| loss.leased_at.is_none())?;
        Some(loss.previous?.window.heard_until)
    }

    /// Returns when the first sites that no lease omits may stop.
    pub fn find_unleased_end(&self) -> Option<Instant> {
        let unleased = self.losses.iter().filter(|loss| loss.leased_at.is_none());
        unleased.map(|loss| loss.hold.earliest_end).min()
    }

    /// Whether a major loss is yet to be leased. Until it is urgent, the sites may return and so spare the switch.
    pub fn awaits_return(&self) -> bool {
        (self.losses.iter())
            .any(|loss| loss.leased_at.is_none() && loss.is_major && loss.previous.is_some())
    }

    /// Records that the announcement of `now` omits the sites of every loss.
    pub fn mark_leased(&mut self, now: Instant) {
        for loss in &mut self.losses {
            loss.leased_at.get_or_insert(now);
        }
    }

    /// Returns when the survivors must have a lease that they lack, if that depends on no charge level.
    /// `announced_command` is the command at the newest announcement.
    pub fn find_urgent_time(
        &self,
        now: Instant,
        command: Power,
        announced_command: Power,
    ) -> Option<Instant> {
        let times = self.losses.iter().filter_map(|loss| {
            let is_new = loss.leased_at.is_none();
            if loss.is_major && loss.is_outdated(command) && now < loss.ended_at {
                return (is_new || !loss.is_outdated(announced_command)).then_some(now);
            }
            is_new.then_some(loss.hold.earliest_end)
        });
        times.min()
    }

    /// Returns the start of the switch that an announcement is to state, if any.
    pub fn find_switch_time(
        &self,
        now: Instant,
        command: Power,
        urgent_start: Instant,
    ) -> Option<Instant> {
        let times = (self.losses.iter())
            .filter_map(|loss| loss.find_switch_time(now, command, urgent_start));
        times.min()
    }

    /// Takes the announcement of a switch at `start`, for the arguments of [`Self::find_switch_time`].
    pub fn record_switch(
        &mut self,
        now: Instant,
        command: Power,
        urgent_start: Instant,
        start: Instant,
    ) {
        for loss in &mut self.losses {
            if loss.find_switch_time(now, command, urgent_start).is_some() {
                loss.switch_at = Some(start);
            }
        }
    }

    /// Returns the holds that have not ended `now`. If there are too many, it omits the smallest.
    pub fn list_holds(&self, now: Instant) -> [Hold; HOLD_COUNT] {
        let leased = (self.losses.iter().rev()).filter(|loss| loss.leased_at.is_some());
        let mut holds = Vec::from_iter(
            leased
                .map(|loss| loss.hold)
                .filter(|hold| now < hold.get_idle_time()),
        );
        while holds.len() > HOLD_COUNT {
            let smallest = (0..holds.len()).min_by_key(|index| holds[*index].get_magnitude());
            holds.remove(smallest.unwrap_or_default());
        }
        std::array::from_fn(|index| holds.get(index).copied().unwrap_or_default())
    }

    /// Removes from the holds of `basis` the power of the sites that `epoch` counts again.
    fn subtract_returned_power(&mut self, epoch: &FinishedEpoch, basis: &HeldLease) {
        for (index, stated) in basis.holds.iter().enumerate() {
            let is_stated = |loss: &&mut Loss| {
                loss.is_leased_before(epoch)
                    && loss.hold.id == stated.id
                    && !loss.has_returned
                    && loss.metered_at <= Some(basis.announced_at)
            };
            if let Some(loss) = self.losses.iter_mut().rfind(is_stated) {
                let returned = epoch.measure_returned_power(basis, index);
                let powers = [stated.lowest_power, stated.highest_power];
                loss.hold = loss.hold.with_powers(powers.map(|power| power - returned));
            }
        }
    }
}
