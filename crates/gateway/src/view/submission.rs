//! Applies the rules of `nexbridge_commands` to the operator's requests.

use super::FleetView;
use nexbridge_commands::{Acknowledgement, Refusal, RefusalCode, SubmissionContext};
use nexbridge_protocol::{Node, SetpointError};
use nexbridge_types::{FleetTime, Instant, Setpoint, SetpointTimes, Signed};
use std::time::Duration;

impl FleetView {
    pub fn build_submission_context(&self, now: Instant) -> SubmissionContext<'_> {
        SubmissionContext {
            now,
            time: self.get_fleet_time(now),
            stated: self.clock.get_stated_time(now),
            started_at: self.started_at,
            id: self.id,
            parameters: &self.parameters,
            newest: self.newest.as_ref().map(|(held, _)| held),
            setpoint_rank: self.setpoint_rank,
            interrupted_at: self.interrupted_at,
            stops: &self.stops,
            fresh_report: self.get_fresh_report(now),
            round_age: self.round.as_ref().map(|round| round.get_age(now)),
        }
    }

    /// Gives an operator's setpoint to the node, unless a check refuses it. `is_override` is the request's
    /// `overrides_gateways`.
    pub fn submit_setpoint(
        &mut self,
        now: Instant,
        node: &mut Node,
        wall_time: FleetTime,
        signed: Signed<Setpoint>,
        is_override: bool,
    ) -> Result<(SetpointTimes, Acknowledgement), Refusal> {
        let setpoint = signed.value.clone();
        self.synchronize_node(now, node, wall_time);
        let context = self.build_submission_context(now);
        let is_new = (context.newest).is_none_or(|newest| newest.setpoint != signed);
        let times =
            (context.check_setpoint(node, &setpoint, is_override)).inspect_err(|refusal| {
                if refusal.code == RefusalCode::Interrupted {
                    self.interrupted_at = Some(now);
                }
            })?;
        self.interrupted_at.take_if(|_| !setpoint.is_offset);
        if is_new {
            self.rate_limit.admit_setpoint(now)?;
            node.submit_setpoint(now, signed).map_err(|error| {
                let code = match error {
                    SetpointError::ManualControl => RefusalCode::ManualControl,
                    SetpointError::UnverifiedRank => RefusalCode::Unavailable,
                    SetpointError::Overridden => RefusalCode::Overridden,
                    SetpointError::OutOfRange => RefusalCode::InvalidRequest,
                    // It has passed `check_setpoint`, so the newer one renews the same command.
                    SetpointError::Stale | SetpointError::InvalidTimes => RefusalCode::StaleTime,
                    _ => RefusalCode::Forbidden,
                };
                Refusal::new(code, error.to_string())
            })?;
            self.synchronize_node(now, node, wall_time);
        }
        let lifetime = (self.newest.as_ref()).map_or(Duration::ZERO, |(_, end)| *end - now);
        let acknowledgement = Acknowledgement {
            expires_in_ms: lifetime.as_millis() as u64,
            ..self
                .build_submission_context(now)
                .build_acknowledgement(setpoint.sequence, setpoint.gateways)
        };
        Ok((times, acknowledgement))
    }
}

#[cfg(test)]
mod tests;
