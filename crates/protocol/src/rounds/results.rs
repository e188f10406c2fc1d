//! The path of a result: from the initiator's finished epoch to its adoption at every node.

use super::debounce::Membership;
use super::lanes::FinishedResult;
use super::{Context, EpochTapEvent, Rounds, get_period, lanes};
use crate::command::AdoptedResult;
use crate::wire::announcement::{EpochId, EpochResult};
use nexbridge_types::Instant;
use std::time::Duration;

/// An initiator holds a vote on the fleet time only after this many epochs of its own, by when any
/// competing initiator has yielded.
const CLOCK_SETTING_SEQUENCE: u32 = 3;

impl Rounds {
    pub(super) fn adopt_result(
        &mut self,
        context: &mut Context,
        id: EpochId,
        result: EpochResult,
        (announced_at, period): (Instant, Duration),
    ) {
        if !context.command.is_new_result(id) {
            return;
        }
        if !self.election.is_initiator() {
            self.stability
                .record_site_count(context.now, result.totals.get_site_count());
        }
        let is_counted = self.epochs.is_counted(id);
        self.unconfirmed_result = None;
        if !is_counted
            && self
                .epochs
                .find_mut(id)
                .is_some_and(|epoch| epoch.engine.get_counted_links() != 0)
        {
            self.unconfirmed_result = Some((id, result, (announced_at, period)));
            return;
        }
        if let Some(tap) = self.epochs.tap.as_mut().filter(|_| is_counted) {
            tap(EpochTapEvent::Adopted { id, result });
        }
        match self.epochs.find_mut(id).filter(|_| is_counted) {
            Some(epoch) => {
                context.counters.results_adopted += 1;
                let adopted = AdoptedResult {
                    id,
                    result,
                    offer: epoch.offer,
                    started_at: epoch.started_at,
                    announced_at,
                    period,
                    initiator: epoch.announcement.initiator,
                    parent: epoch
                        .engine
                        .get_parent()
                        .filter(|_| !epoch.is_detached)
                        .map(|index| context.peers[index]),
                };
                context.command.adopt_result(
                    context.now,
                    adopted,
                    self.clock.report_time(context.now),
                    context.parameters,
                );
                self.epochs.close_before(id);
            }
            None => context.command.handle_foreign_result(
                context.now,
                (id, result),
                (announced_at, period),
                context.parameters,
            ),
        }
        (self.epochs).retain(|epoch| epoch.id.rank != id.rank || epoch.id.sequence > id.sequence);
    }

    /// Reads the totals of the epochs that have just finished at this node.
    pub(super) fn collect_results(&mut self, context: &mut Context) {
        loop {
            let finished = self
                .epochs
                .iterate_attached()
                .filter(|epoch| !epoch.is_collected)
                .find_map(|epoch| {
                    let outcome = lanes::read_result(epoch)?;
                    epoch.is_collected = true;
                    let time = (epoch.started_at, epoch.announcement.time);
                    Some((epoch.id, time, outcome))
                });
            let Some((id, (started_at, time), finished)) = finished else {
                return;
            };
            let result = finished.result;
            if self.election.is_initiator() {
                self.clock.finish_epoch(
                    (started_at, &time),
                    result.totals.get_site_count(),
                    id.sequence >= CLOCK_SETTING_SEQUENCE,
                    context.parameters,
                );
            }
            self.queue_own_result(context, (id, started_at), finished);
        }
    }

    fn queue_own_result(
        &mut self,
        context: &Context,
        (id, started_at): (EpochId, Instant),
        finished: FinishedResult,
    ) {
        let FinishedResult {
            result, is_urgent, ..
        } = finished;
        let is_current =
            self.election.is_initiator() && self.election.get_current_rank() == Some(id.rank);
        if !is_current
            || self
                .own_result
                .is_some_and(|older| older.sequence > id.sequence)
        {
            return;
        }
        let membership = Membership::from(&result);
        let own_membership = self.own_result.as_ref().map(Membership::from);
        let previous = own_membership.or(context.command.get_result().map(Membership::from));
        self.stability
            .record_site_count(context.now, result.totals.get_site_count());
        if let Some(time) = self
            .debounce
            .find_confirmation_time(started_at, membership, previous)
        {
            self.election.hasten_start(time);
            return;
        }
        // The step to idle breaks the tolerance, so it waits for a result that is a step anyway.
        let was_unstable = (self.own_result.as_ref().or(context.command.get_result()))
            .is_some_and(|previous| previous.is_unstable);
        let is_splitting = (self.stability).is_unstable(context.now, context.parameters.site_count);
        self.own_result = Some(EpochResult {
            is_unstable: match was_unstable {
                // It ends only with offers that the sites built while they idled.
                true => is_splitting || !finished.follows_unstable_result,
                false => is_splitting && result.is_interrupted,
            },
            ..result
        });
        self.debounce
            .expect_epoch(started_at + get_period(context.parameters));
        if is_urgent || own_membership != Some(membership) {
            self.election.hasten_start(context.now);
        }
    }
}
