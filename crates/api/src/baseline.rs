//! The bodies that concern the schedule, the charge target and the layers of the command.

use crate::request::{convert_field, define_request};
use nexbridge_types::baseline::{BaselineOrder, ChargeTarget, Schedule, ScheduleStep};
use nexbridge_types::{FleetTime, Power};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One step of the schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StepTerms {
    /// A fleet time, at least 1 s after that of the previous step.
    pub starts_at_ms: u64,
    /// It holds until the next step. That of the last step is 0.
    pub power_w: i64,
    /// The rate from the previous step's power, from `starts_at_ms` on. 0 changes it at once.
    #[serde(default)]
    pub ramp_w_per_min: i64,
}

impl From<ScheduleStep> for StepTerms {
    fn from(step: ScheduleStep) -> Self {
        Self {
            starts_at_ms: step.starts_at.0,
            power_w: step.power.0,
            ramp_w_per_min: step.ramp.0,
        }
    }
}

impl From<StepTerms> for ScheduleStep {
    fn from(terms: StepTerms) -> Self {
        Self {
            starts_at: FleetTime(terms.starts_at_ms),
            power: Power(terms.power_w),
            ramp: Power(terms.ramp_w_per_min),
        }
    }
}

/// The stored energy that the recovery holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChargeTargetTerms {
    /// In thousandths of the capacity in service.
    pub stored_permille: u16,
    /// The recovery's largest magnitude.
    pub max_power_w: i64,
    /// From 10 to 3,600. The recovery changes at the multiples of this time, and each value is announced that long before.
    pub lead_s: u32,
}

impl From<ChargeTarget> for ChargeTargetTerms {
    fn from(target: ChargeTarget) -> Self {
        Self {
            stored_permille: target.stored_permille,
            max_power_w: target.max_power.0,
            lead_s: target.lead_s,
        }
    }
}

impl From<ChargeTargetTerms> for ChargeTarget {
    fn from(terms: ChargeTargetTerms) -> Self {
        Self {
            stored_permille: terms.stored_permille,
            max_power: Power(terms.max_power_w),
            lead_s: terms.lead_s,
        }
    }
}

convert_field!(
    Vec<StepTerms>,
    Schedule,
    |steps| steps.0.iter().map(|step| (*step).into()).collect(),
    Schedule(steps.into_iter().map(Into::into).collect())
);
convert_field!(
    Option<ChargeTargetTerms>,
    Option<ChargeTarget>,
    |target| target.map(Into::into),
    target.map(Into::into)
);

define_request! {
    /// The whole schedule and the charge target, and the operator's Ed25519 signature over them.
    BaselineRequest for BaselineOrder at "v1/baseline" {
        /// A ticket's `mesh_time_ms` times 1,000, and above `replaced_sequence`.
        sequence: u64 => sequence,
        /// The `highest_sequence` of the `GET /v1/baseline` that the signer has edited.
        replaced_sequence: u64 => replaced_sequence,
        /// That of the edited order, so that a stop's suspension stays. That of `GET /v1/baseline` itself resumes it.
        release_rank: u64 => release_rank,
        /// At most 3,000, by ascending time.
        steps: Vec<StepTerms> => schedule,
        /// Null means no recovery.
        charge_target: Option<ChargeTargetTerms> => charge_target,
    }
}

/// The baseline order that a gateway holds, and what a new one needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BaselineResponse {
    /// The newest order, as it was posted.
    pub order: Option<BaselineRequest>,
    /// It exceeds the sequence of `order` if the newest one is lost.
    pub highest_sequence: u64,
    /// The rank of the newest release, or 0. An order with a lower `release_rank` is suspended.
    pub release_rank: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BaselineState {
    Running,
    /// No announcement has started it yet.
    Starting,
    /// A stop has suspended it, until it is resumed.
    Suspended,
    /// The fleet time has no anchor.
    WaitingForTime,
    /// The last step has passed, and there is no charge target.
    Ended,
    /// The key of the newest order is removed, or no reachable node has that order.
    Lost,
}

/// A change of one layer that the sites know of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnnouncedStep {
    /// Its fleet time.
    pub starts_at_ms: u64,
    /// The layer's power from then on.
    pub power_w: i64,
}

/// The state of the schedule and the charge target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BaselineSummary {
    /// Unless it is `running`, the baseline is 0 W.
    pub state: BaselineState,
    /// That of the newest order.
    pub sequence: u64,
    /// The schedule's next step. Null after the last.
    pub next_step: Option<AnnouncedStep>,
    /// The time of the last step. Null without steps.
    pub ends_at_ms: Option<u64>,
    /// That of the order.
    pub charge_target: Option<ChargeTargetTerms>,
    /// The value of the status's `stored_wh` at that target.
    pub target_wh: Option<i64>,
    /// The recovery's next value. Null unless it runs.
    pub next_recovery: Option<AnnouncedStep>,
}

/// The command is `override_w`, or else the sum of the others. Each is null while its layer is not in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommandLayers {
    /// The schedule's power.
    pub schedule_w: Option<i64>,
    /// The power that holds the charge target.
    pub recovery_w: Option<i64>,
    /// The unexpired setpoint, if it has `is_offset`.
    pub offset_w: Option<i64>,
    /// The unexpired setpoint, if it is a plain one.
    pub override_w: Option<i64>,
}

impl CommandLayers {
    pub fn compute_baseline_w(&self) -> i64 {
        (self.schedule_w.unwrap_or(0)).saturating_add(self.recovery_w.unwrap_or(0))
    }
}
