//! How the operator edits the schedule and the charge target: it reads the newest order, and signs a whole new one.

use super::{ClientError, GatewayClient};
use nexbridge_api::baseline::BaselineResponse;
use nexbridge_types::baseline::{BaselineOrder, ChargeTarget, Schedule, ScheduleStep};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{FleetTime, Signed};

#[derive(Clone, Debug)]
pub enum BaselineEdit {
    /// See [`Schedule::insert_steps`].
    InsertSteps(Vec<ScheduleStep>),
    ClearSchedule,
    SetChargeTarget(Option<ChargeTarget>),
    /// Ends the suspension by the stops that have been released.
    Resume,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the gateway's schedule is signed by the key {0:.8}, which this directory's manifest does not vouch for; update the directory"
)]
pub struct UnverifiedBaselineError(String);

/// Returns the order that replaces that of `response` at `time`, for [`crate::OperatorClient::submit_baseline`]. The new
/// signature covers what the old order had, so that must be signed by one of `operator_keys`.
pub fn edit_baseline(
    response: BaselineResponse,
    operator_keys: &[SignerKey],
    time: FleetTime,
    edits: &[BaselineEdit],
) -> Result<BaselineOrder, UnverifiedBaselineError> {
    let previous = response.order.map(Signed::<BaselineOrder>::from);
    if let Some(signed) = &previous
        && let key = signed.value.operator_key
        && !(operator_keys.contains(&key) && signed.is_signed_by(&key))
    {
        return Err(UnverifiedBaselineError(hex::encode(key.0)));
    }
    let mut order = previous.map(|signed| signed.value).unwrap_or_default();
    order.replaced_sequence = response.highest_sequence;
    // A stop suspends only what was running or due. The steps go, because `fleet set-time` could make them due again.
    if order.has_ended(time) && order.release_rank != response.release_rank {
        order.schedule = Schedule::default();
        order.release_rank = response.release_rank;
    }
    for edit in edits {
        match edit {
            BaselineEdit::InsertSteps(steps) => order.schedule.insert_steps(steps, time),
            BaselineEdit::ClearSchedule => order.schedule = Schedule::default(),
            BaselineEdit::SetChargeTarget(target) => order.charge_target = *target,
            BaselineEdit::Resume => order.release_rank = response.release_rank,
        }
    }
    Ok(order)
}

impl GatewayClient {
    pub fn fetch_baseline(&self, gateway_index: usize) -> Result<BaselineResponse, ClientError> {
        self.runtime
            .block_on(self.endpoints[gateway_index].fetch_json("v1/baseline"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fixtures::OPERATOR_SECRET;
    use nexbridge_types::Power;

    const TIME: FleetTime = FleetTime(1_800_000_000_000);

    /// A release with the rank 9 has followed an order whose last step is at `end`.
    fn build_response(end: FleetTime) -> (BaselineResponse, SignerKey) {
        let step = ScheduleStep {
            starts_at: end,
            power: Power::ZERO,
            ramp: Power::ZERO,
        };
        let order = BaselineOrder {
            sequence: 5,
            release_rank: 2,
            schedule: Schedule(vec![step]),
            operator_key: OPERATOR_SECRET.derive_public_keys().signing,
            ..BaselineOrder::default()
        };
        let response = BaselineResponse {
            order: Some((&Signed::new(order.clone(), &OPERATOR_SECRET)).into()),
            highest_sequence: 5,
            release_rank: 9,
        };
        (response, order.operator_key)
    }

    #[test]
    fn only_a_resumption_ends_the_suspension_of_a_schedule_that_has_not_ended() {
        for (end_ms, edit, expected_rank) in [
            (TIME.0 + 1, BaselineEdit::SetChargeTarget(None), 2),
            (TIME.0 + 1, BaselineEdit::Resume, 9),
            (TIME.0, BaselineEdit::SetChargeTarget(None), 9),
        ] {
            let (response, key) = build_response(FleetTime(end_ms));
            let order = edit_baseline(response, &[key], TIME, &[edit]).unwrap();
            assert_eq!(
                (order.release_rank, order.replaced_sequence),
                (expected_rank, 5)
            );
            assert_eq!(order.schedule.0.is_empty(), end_ms == TIME.0);
        }
    }

    #[test]
    fn client_signs_nothing_that_a_gateway_has_altered() {
        let (mut response, key) = build_response(TIME);
        assert!(edit_baseline(response.clone(), &[], TIME, &[]).is_err());
        response.order.as_mut().unwrap().steps[0].power_w = 1;
        assert!(edit_baseline(response, &[key], TIME, &[]).is_err());
    }
}
