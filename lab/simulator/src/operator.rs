//! The operator's client, which signs the scenario's setpoints and polls the status.

use crate::clock::NEVER;
use nexbridge_api::{AnchorRequest, Status};
use nexbridge_client::Receipt;
use nexbridge_commands::AnchorOrder;
use nexbridge_runner::{SETPOINT_LIFETIME, convert_status};
use nexbridge_scenario::traces::StatusRow;
use nexbridge_settlement::gateway::{PriceChange, PriceList};
use nexbridge_types::{
    FleetParameters, FleetTime, Instant, MeshTime, Power, SecretKey, Setpoint, Signed,
};

const HISTORY_LENGTH: usize = 2;
/// The operator repairs a fleet time that is further from its own clock.
const MAX_TIME_ERROR_MS: u64 = 2_000;

pub struct Operator {
    pub secret: SecretKey,
    gives_offsets: bool,
    /// The newest setpoints, oldest first.
    pub history: Vec<Signed<Setpoint>>,
    /// When `nexbridge setpoint` would renew the newest setpoint.
    pub renew_at: Instant,
    /// The gateways' answers to the newest setpoint.
    pub receipt: Option<Receipt>,
}

impl Operator {
    pub fn new(secret: SecretKey, gives_offsets: bool) -> Self {
        Self {
            secret,
            gives_offsets,
            history: Vec::new(),
            renew_at: NEVER,
            receipt: None,
        }
    }

    pub fn sign_prices(
        &self,
        parameters: &FleetParameters,
        changes: Vec<PriceChange>,
    ) -> Signed<PriceList> {
        let list = PriceList {
            fleet_id: parameters.fleet_id,
            sequence: 1,
            operator_key: parameters.operator_keys[0],
            changes,
        };
        Signed::new(list, &self.secret)
    }

    /// Whether `status` has an alarm that `nexbridge fleet set-time` ends. The operator's `wall_time` is right.
    pub fn needs_anchor(wall_time: FleetTime, status: &Status) -> bool {
        let is_wrong = !status.clocks.is_anchored
            || status.fleet_time_ms.abs_diff(wall_time.0) > MAX_TIME_ERROR_MS;
        is_wrong && (status.alarms.iter()).any(|alarm| alarm.message.contains("fleet set-time"))
    }

    pub fn sign_anchor(
        &self,
        wall_time: FleetTime,
        parameters: &FleetParameters,
        status: &Status,
    ) -> Option<AnchorRequest> {
        let order = AnchorOrder {
            fleet_id: parameters.fleet_id,
            mesh_time: MeshTime(status.ticket?.mesh_time_ms),
            fleet_time: wall_time,
            operator_key: parameters.operator_keys[0],
        };
        Some((&Signed::new(order, &self.secret)).into())
    }

    /// `statuses` are those of the running gateways. Without a ticket, `wall_time` dates the setpoint.
    pub fn sign_setpoint(
        &mut self,
        wall_time: FleetTime,
        parameters: &FleetParameters,
        statuses: &[Status],
        power: Power,
    ) -> Signed<Setpoint> {
        let tickets = (statuses.iter())
            .filter_map(|status| Some((status.holds_command, status.ticket?.mesh_time_ms)));
        let time = MeshTime(tickets.max().map_or(wall_time.0, |(_, time_ms)| time_ms));
        let next_sequence = (self.history.last().map(|newest| newest.value.sequence + 1))
            .filter(|sequence| MeshTime::from_rank(*sequence).get_era() == time.get_era());
        let setpoint = Setpoint {
            fleet_id: parameters.fleet_id,
            sequence: time.to_rank().max(next_sequence.unwrap_or(0)),
            power,
            issued_at_ms: time.0,
            lifetime_ms: SETPOINT_LIFETIME.as_millis() as u32,
            gateways: parameters.gateways,
            operator_key: parameters.operator_keys[0],
            is_remote: false,
            is_offset: self.gives_offsets,
        };
        let signed = Signed::new(setpoint, &self.secret);
        if self.history.len() == HISTORY_LENGTH {
            self.history.remove(0);
        }
        self.history.push(signed.clone());
        signed
    }
}

/// The row of the gateway that the operator's client prefers. Without any status, its figures are null.
pub fn build_status_row(time_s: f64, statuses: &[Status]) -> StatusRow {
    let best = Status::select_best(statuses).map(|(_, status)| convert_status(&status));
    StatusRow {
        time_s,
        ..best.unwrap_or_default()
    }
}
