//! Turns the newest setpoint and the newest result into the power of this node's battery.

use crate::flood::Flood;
use crate::wire::announcement::{EpochId, EpochResult};
use nexbridge_dispatch::{Controller, EpochOutcome, LaneUnit, Offer};
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{
    BatteryReading, FleetParameters, FleetTime, GatewaySet, Instant, NodeId, Power, RoundReport,
    ServiceEvent, StopState,
};
use std::time::Duration;

/// A result is used for this long plus twice the age at which it arrived, which scales with the mesh.
const BASE_RESULT_LIFETIME: Duration = Duration::from_secs(6);
const MAX_RESULT_LIFETIME: Duration = Duration::from_secs(30);
/// A site that joins another site's epochs uses a gateway's result for at most this time after the next
/// gateway epoch was due. That is 1 s longer than an island whose epochs finish takes to idle. A mesh
/// whose results are older than three periods adds the excess.
const ISLAND_RESULT_TIMEOUT: Duration = Duration::from_millis(2150);
/// The age that counts toward the lifetime grows by at most this per result, so that one stalled
/// epoch cannot extend its own authority.
const MAX_AGE_GROWTH: Duration = Duration::from_millis(500);
/// Well inside the inverter's revert timer of 2 s.
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(1200);

/// A result that counts this node, with the offer that the node made in its epoch.
pub struct AdoptedResult {
    pub id: EpochId,
    pub result: EpochResult,
    pub offer: Offer,
    pub started_at: Instant,
    /// The start of the epoch that carried the result, and the period that it declared.
    pub announced_at: Instant,
    pub period: Duration,
    pub initiator: NodeId,
    pub parent: Option<NodeId>,
}

/// The result that a site follows, as of its latest offer.
#[derive(Clone, Copy)]
pub struct ResultUse {
    pub id: EpochId,
    /// Whether a limit keeps the site from delivering its assignment. It is private to the site.
    pub is_withholding: bool,
}

pub struct Command {
    pub flood: Flood,
    /// `None` at a gateway.
    pub controller: Option<Controller>,
    adopted: Option<(AdoptedResult, Instant)>,
    /// The newest result seen, adopted or not.
    newest_result_id: Option<EpochId>,
    usual_age: Duration,
    gateway_epoch_due_at: Instant,
    write_at: Instant,
    written_power: Power,
    /// Set by a battery reading or a result, either of which may change the power or the next write time.
    is_review_due: bool,
    unsent_event: Option<ServiceEvent>,
    /// The target of the newest assignment, and of the newest [`ServiceEvent::Target`].
    followed_target: Power,
    announced_target: Power,
}

impl Command {
    pub fn new(now: Instant, controller: Option<Controller>) -> Self {
        Self {
            flood: Flood::default(),
            controller,
            adopted: None,
            newest_result_id: None,
            usual_age: Duration::MAX,
            gateway_epoch_due_at: now,
            write_at: now,
            written_power: Power::ZERO,
            is_review_due: false,
            unsent_event: None,
            followed_target: Power::ZERO,
            announced_target: Power::ZERO,
        }
    }

    /// The result in use.
    pub fn get_result(&self) -> Option<&EpochResult> {
        self.get_adopted_result().map(|adopted| &adopted.result)
    }

    pub fn get_adopted_result(&self) -> Option<&AdoptedResult> {
        self.adopted.as_ref().map(|(adopted, _)| adopted)
    }

    /// `None` at a gateway, and at a site without a result.
    pub fn get_result_use(&self) -> Option<ResultUse> {
        Some(ResultUse {
            id: self.get_adopted_result()?.id,
            is_withholding: !self.controller.as_ref()?.is_delivering(),
        })
    }

    pub fn is_new_result(&self, id: EpochId) -> bool {
        self.newest_result_id
            .is_none_or(|newest| newest.rank != id.rank || newest.sequence < id.sequence)
    }

    pub fn adopt_result(
        &mut self,
        now: Instant,
        adopted: AdoptedResult,
        fleet_time: Option<FleetTime>,
        parameters: &FleetParameters,
    ) {
        let (age, gateways) = (now - adopted.started_at, adopted.result.gateways);
        self.usual_age = compute_usual_age(self.usual_age, age);
        self.unsent_event = Some(ServiceEvent::Round(RoundReport {
            fleet_time,
            age,
            usual_age: self.usual_age,
            initiator: Some(adopted.initiator),
            parent: adopted.parent,
            gateways,
            holds_command: self.flood.has_quorum(now, gateways, parameters),
            is_in_service: adopted.offer.is_in_service(),
            own_metered_power: adopted.offer.get_metered_power(adopted.result.totals.unit),
            commanded_power: self.flood.get_commanded_power(now),
            sustained_period: SustainedPeriod::from_epoch_sequence(adopted.id.sequence),
            ..adopted
                .result
                .totals
                .build_report(self.get_target(now, gateways, parameters))
        }));
        if let Some(controller) = &mut self.controller {
            let outcome = EpochOutcome {
                totals: adopted.result.totals,
                offer: adopted.offer,
                age,
                announced_at: adopted.announced_at,
                epoch_period: adopted.period,
                is_unstable: adopted.result.is_unstable,
            };
            if adopted.result.is_interrupted {
                controller.handle_interruption(now, &outcome.totals);
            }
            controller.handle_outcome(now, outcome);
        }
        self.newest_result_id = Some(adopted.id);
        self.adopted = Some((
            adopted,
            now + (BASE_RESULT_LIFETIME + self.usual_age * 2).min(MAX_RESULT_LIFETIME),
        ));
        self.is_review_due = true;
    }

    /// Handles a result that does not count this node. If it supersedes the adopted one, other sites
    /// have taken over this site's share. An island's result supersedes nothing outside the island.
    pub fn handle_foreign_result(
        &mut self,
        now: Instant,
        (id, result): (EpochId, EpochResult),
        (announced_at, epoch_period): (Instant, Duration),
        parameters: &FleetParameters,
    ) {
        self.newest_result_id = Some(id);
        let is_same_term = self
            .adopted
            .as_ref()
            .is_some_and(|(adopted, _)| adopted.id.rank == id.rank);
        if is_same_term || self.flood.has_quorum(now, result.gateways, parameters) {
            self.drop_result(now);
        }
        if let (Some(controller), None) = (&mut self.controller, &self.adopted) {
            let outcome = EpochOutcome {
                totals: result.totals,
                offer: Offer::EMPTY,
                age: now - announced_at,
                announced_at,
                epoch_period,
                is_unstable: result.is_unstable,
            };
            controller.handle_exclusion(now, outcome);
        }
    }

    /// Keeps the adopted result in use while no epoch finishes, if an epoch that started at
    /// `started_at` shows that this node is still connected to a majority of the gateways.
    pub fn renew_result(
        &mut self,
        started_at: Instant,
        gateways: GatewaySet,
        parameters: &FleetParameters,
    ) {
        if let Some((adopted, expires_at)) = &mut self.adopted
            && self.flood.has_quorum(started_at, gateways, parameters)
        {
            let limit = adopted.announced_at + MAX_RESULT_LIFETIME;
            *expires_at = (started_at + BASE_RESULT_LIFETIME)
                .min(limit)
                .max(*expires_at);
        }
    }

    /// Takes every epoch that the node joins. A site initiates only while it reaches no gateway, so its
    /// epochs end the use of a gateway's result even if they never finish.
    pub fn handle_epoch(&mut self, now: Instant, initiator: NodeId, period: Duration) {
        if initiator.is_gateway() {
            self.gateway_epoch_due_at = now + period;
        } else if let Some((adopted, expires_at)) = &mut self.adopted
            && adopted.initiator.is_gateway()
        {
            let margin = ISLAND_RESULT_TIMEOUT + self.usual_age.saturating_sub(period * 3);
            *expires_at = (*expires_at).min(now.max(self.gateway_epoch_due_at + margin));
        }
    }

    pub fn drop_result(&mut self, now: Instant) {
        if self.adopted.take().is_some() {
            self.controller
                .iter_mut()
                .for_each(Controller::discard_outcomes);
            self.unsent_event = Some(ServiceEvent::RoundExpired);
            self.request_write(now);
        }
    }

    pub fn build_offer(
        &mut self,
        now: Instant,
        id: EpochId,
        unit: LaneUnit,
        parameters: &FleetParameters,
    ) -> Offer {
        let result = self.adopted.as_ref().map(|(adopted, _)| &adopted.result);
        let target = result.map_or(Power::ZERO, |result| {
            self.get_target(now, result.gateways, parameters)
        });
        let totals = result.map(|result| &result.totals);
        self.controller.as_mut().map_or(Offer::EMPTY, |controller| {
            let mut offer = controller.build_offer(now, unit, totals, target);
            controller.write_status_lanes(
                now,
                &mut offer,
                unit,
                id.sequence,
                parameters.site_count,
            );
            offer
        })
    }

    /// Must follow every setpoint that `flood` accepts.
    pub fn handle_setpoint(&mut self, now: Instant) {
        match &mut self.controller {
            Some(controller) if self.flood.has_setpoint() => controller.handle_setpoint(now),
            Some(controller) => controller.handle_stop(),
            None => {}
        }
        self.request_write(now);
    }

    /// A stop returns the site to its state before the first setpoint, in which it writes 0 W. It stays
    /// there until a setpoint follows the release.
    pub fn handle_stop(&mut self, now: Instant, state: StopState) {
        self.flood.stop = state;
        self.handle_setpoint(now);
    }

    pub fn handle_reading(&mut self, now: Instant, reading: Option<BatteryReading>) {
        self.controller
            .iter_mut()
            .for_each(|controller| controller.handle_reading(now, reading));
        self.is_review_due = true;
    }

    pub fn request_write(&mut self, now: Instant) {
        self.write_at = now;
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self
            .adopted
            .as_ref()
            .is_some_and(|(_, expires_at)| now >= *expires_at)
        {
            self.drop_result(now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let write_at = self.controller.as_ref().map(|_| self.write_at);
        self.adopted
            .as_ref()
            .map(|(_, expires_at)| *expires_at)
            .into_iter()
            .chain(write_at)
            .min()
    }

    pub fn poll_event(&mut self) -> Option<ServiceEvent> {
        self.unsent_event.take().or_else(|| {
            let target = self.followed_target;
            let previous = std::mem::replace(&mut self.announced_target, target);
            (previous != target).then_some(ServiceEvent::Target(target))
        })
    }

    pub fn poll_power(&mut self, now: Instant, parameters: &FleetParameters) -> Option<Power> {
        let is_write_due = now >= self.write_at;
        if !std::mem::take(&mut self.is_review_due) && !is_write_due {
            return None;
        }
        let target = (self.adopted.as_ref())
            .filter(|_| self.flood.has_setpoint())
            .map(|(adopted, _)| self.get_target(now, adopted.result.gateways, parameters));
        let controller = self.controller.as_mut()?;
        self.followed_target = target.unwrap_or_default();
        let power = target.map_or(Power::ZERO, |target| {
            controller.compute_assignment(now, target)
        });
        let power = controller.handle_assignment(now, power);
        let ramp_write_at = target.and(controller.get_next_write_time(now));
        if std::mem::replace(&mut self.written_power, power) == power && !is_write_due {
            self.write_at = ramp_write_at.into_iter().fold(self.write_at, Instant::min);
            return None;
        }
        self.write_at = [self.flood.get_next_expiry(now), ramp_write_at]
            .into_iter()
            .flatten()
            .fold(now + MAX_WRITE_INTERVAL, Instant::min);
        Some(power)
    }

    /// The component's power: the command if it holds one, and otherwise zero.
    fn get_target(
        &self,
        now: Instant,
        gateways: GatewaySet,
        parameters: &FleetParameters,
    ) -> Power {
        self.flood
            .get_commanded_power(now)
            .filter(|_| self.flood.has_quorum(now, gateways, parameters))
            .unwrap_or_default()
    }
}

fn compute_usual_age(previous: Duration, age: Duration) -> Duration {
    age.min(previous.saturating_add(MAX_AGE_GROWTH))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_age_falls_at_once_and_grows_by_half_a_second_per_result() {
        let mut usual_age = Duration::MAX;
        for (age_ms, expected_ms) in [(800, 800), (9000, 1300), (9000, 1800), (700, 700)] {
            usual_age = compute_usual_age(usual_age, Duration::from_millis(age_ms));
            assert_eq!(usual_age, Duration::from_millis(expected_ms));
        }
    }
}
