//! The operator's baseline order, and the trace of the recovery that the gateways announce.

use super::Simulation;
use crate::clock::WALL_ORIGIN;
use crate::schedule::Action;
use nexbridge_api::baseline::{BaselineRequest, BaselineState};
use nexbridge_api::{OperatorRequest, Status};
use nexbridge_scenario::traces::RecoveryRow;
use nexbridge_types::baseline::BaselineOrder;
use nexbridge_types::{MeshTime, Signed};

impl Simulation<'_> {
    /// Repeats itself until a gateway has the order.
    pub(super) fn submit_baseline(&mut self) {
        let statuses = self.fetch_statuses();
        if statuses.iter().any(|status| status.baseline.is_some()) {
            return;
        }
        if let Some(ticket) = Status::select_best(&statuses).and_then(|(_, best)| best.ticket) {
            let parameters = &self.world.manifest.parameters;
            let order = BaselineOrder {
                fleet_id: parameters.fleet_id,
                sequence: MeshTime(ticket.mesh_time_ms).to_rank(),
                schedule: self.scenario.build_schedule(WALL_ORIGIN),
                charge_target: self.scenario.settings.charge_target.map(Into::into),
                operator_key: parameters.operator_keys[0],
                ..BaselineOrder::default()
            };
            let request = BaselineRequest::from(&Signed::new(order, &self.operator.secret));
            self.post_order(BaselineRequest::PATH, &request);
        }
        self.schedule_retry(Action::SubmitBaseline);
    }

    /// A value that the gateways do not deliver as announced is recorded when it shows.
    pub(super) fn record_recovery(&mut self, time_s: f64, statuses: &[Status]) {
        let Some((_, status)) =
            Status::select_best(statuses).filter(|(_, best)| best.holds_command)
        else {
            return;
        };
        let Some(summary) =
            (status.baseline).filter(|summary| summary.state == BaselineState::Running)
        else {
            return;
        };
        let rows = &mut self.traces.recovery;
        // Within a second of a change, either value may show.
        let [earlier_w, later_w] = [-1.0, 1.0].map(|shift_s| {
            let row = rows.iter().rfind(|row| row.time_s <= time_s + shift_s);
            row.map_or(0, |row| row.power_w)
        });
        let unannounced = (status.layers.recovery_w)
            .filter(|power_w| ![earlier_w, later_w].contains(power_w))
            .map(|power_w| (time_s, power_w));
        let announced = (summary.next_recovery)
            .map(|next| {
                (
                    (next.starts_at_ms as f64 - WALL_ORIGIN.0 as f64) / 1e3,
                    next.power_w,
                )
            })
            .filter(|(start_s, _)| *start_s > time_s + 1.0);
        for (start_s, power_w) in unannounced.into_iter().chain(announced) {
            if (rows.last()).is_none_or(|row| (row.time_s, row.power_w) != (start_s, power_w)) {
                rows.truncate(rows.partition_point(|row| row.time_s <= start_s.min(time_s + 1.0)));
                rows.push(RecoveryRow {
                    time_s: start_s,
                    announced_s: time_s,
                    power_w,
                });
            }
        }
    }
}
