//! The schedule and the charge target in the status, the alarms and the events.

use super::FleetView;
use nexbridge_api::baseline::{
    AnnouncedStep, BaselineResponse, BaselineState, BaselineSummary, CommandLayers,
};
use nexbridge_api::quantity::{format_quantity, format_time};
use nexbridge_api::{Alarm, Severity, Status};
use nexbridge_protocol::BaselinePower;
use nexbridge_types::baseline::BaselineOrder;
use nexbridge_types::{Instant, Setpoint};

impl FleetView {
    /// The node's power may be older than the newest stop.
    pub(super) fn get_baseline_power(&self) -> Option<BaselinePower> {
        let order = &self.baseline.held.order.as_ref()?.value;
        (self.baseline.power).filter(|_| !order.is_suspended(self.stops.state))
    }

    pub(super) fn has_active_baseline(&self) -> bool {
        (self.baseline.held.order.as_ref())
            .is_some_and(|order| order.value.activates_fleet(self.stops.state))
    }

    pub fn build_baseline_response(&self) -> BaselineResponse {
        BaselineResponse {
            order: self.baseline.held.order.as_deref().map(Into::into),
            highest_sequence: self.baseline.held.highest_sequence,
            release_rank: self.stops.state.sequence,
        }
    }

    /// `setpoint` is the one in force.
    pub(super) fn build_layers(&self, setpoint: Option<&Setpoint>) -> CommandLayers {
        let power = self.get_baseline_power();
        let get_power_w = |is_offset| {
            setpoint
                .and_then(|setpoint| (setpoint.is_offset == is_offset).then_some(setpoint.power.0))
        };
        CommandLayers {
            schedule_w: power.map(|power| power.schedule.0),
            recovery_w: power.map(|power| power.recovery.0),
            offset_w: get_power_w(true),
            override_w: get_power_w(false),
        }
    }

    fn find_baseline_state(&self, now: Instant, order: &BaselineOrder) -> BaselineState {
        let is_anchored = self.clock.status.is_anchored;
        if order.is_empty() || (is_anchored && order.has_ended(self.get_fleet_time(now))) {
            BaselineState::Ended
        } else if order.is_suspended(self.stops.state) {
            BaselineState::Suspended
        } else if !is_anchored {
            BaselineState::WaitingForTime
        } else if self.baseline.power.is_none() {
            BaselineState::Starting
        } else {
            BaselineState::Running
        }
    }

    pub(super) fn build_baseline_summary(&self, now: Instant) -> Option<BaselineSummary> {
        let held = &self.baseline.held;
        let order = held.order.as_ref().map(|order| &order.value);
        let next_step =
            order.and_then(|order| order.schedule.find_next_step(self.get_fleet_time(now)));
        let target = order.and_then(|order| order.charge_target);
        let capacity = (self.round.as_ref()).map(|round| round.report.in_service_capacity);
        let next_recovery = target
            .and(self.get_baseline_power())
            .and(self.baseline.next_recovery);
        (held.highest_sequence > 0).then(|| BaselineSummary {
            state: order.map_or(BaselineState::Lost, |order| {
                self.find_baseline_state(now, order)
            }),
            sequence: held.highest_sequence,
            next_step: next_step.map(|step| AnnouncedStep {
                starts_at_ms: step.starts_at.0,
                power_w: step.power.0,
            }),
            ends_at_ms: order.and_then(|order| Some(order.schedule.0.last()?.starts_at.0)),
            charge_target: target.map(Into::into),
            target_wh: (target.zip(capacity))
                .map(|(target, capacity)| capacity.0 * i64::from(target.stored_permille) / 1_000),
            next_recovery: next_recovery.map(|(power, time)| AnnouncedStep {
                starts_at_ms: time.0,
                power_w: power.0,
            }),
        })
    }
}

/// Says why the baseline is 0 W against the operator's order.
fn describe_failure(state: BaselineState) -> Option<&'static str> {
    match state {
        BaselineState::Suspended => {
            Some("A stop has suspended the baseline; `nexbridge schedule resume` resumes it")
        }
        BaselineState::WaitingForTime => Some("The baseline is 0 W until the fleet has the time"),
        BaselineState::Lost => Some(
            "The baseline is 0 W, because its order is lost or its key is removed; import the schedule and set the charge target again",
        ),
        BaselineState::Running | BaselineState::Starting | BaselineState::Ended => None,
    }
}

/// A stop has an alarm of its own.
pub(super) fn find_baseline_alarm(status: &Status) -> Option<Alarm> {
    let summary = status.baseline.filter(|_| status.stop.is_none())?;
    Some(Alarm {
        severity: Severity::Critical,
        message: describe_failure(summary.state)?.into(),
    })
}

#[derive(Default)]
pub(super) struct BaselineLog(Option<(BaselineState, u64)>);

impl BaselineLog {
    /// Returns the message of an event if the order or its state has changed.
    pub fn add_status(&mut self, status: &Status) -> Option<String> {
        let summary = (status.baseline)
            .filter(|summary| status.holds_command && summary.state != BaselineState::Starting)?;
        let key = (summary.state, summary.sequence);
        if self.0.replace(key) == Some(key) {
            return None;
        } else if summary.state != BaselineState::Running {
            return Some(
                describe_failure(summary.state)
                    .unwrap_or("The baseline has ended")
                    .into(),
            );
        }
        let schedule = (summary.next_step.and(summary.ends_at_ms))
            .map(|time_ms| format!("a schedule until {}", format_time(time_ms)));
        let target = (summary.target_wh)
            .map(|energy_wh| format!("a charge target of {}", format_quantity(energy_wh, "Wh")));
        let parts = Vec::from_iter(schedule.into_iter().chain(target));
        Some(format!("The baseline runs: {}", parts.join(", and ")))
    }
}
