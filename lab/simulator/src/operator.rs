//! The operator's client, which signs the scenario's setpoints and polls the status.

use crate::clock::NEVER;
use nexbridge_api::Status;
use nexbridge_client::Receipt;
use nexbridge_runner::{SETPOINT_LIFETIME, convert_status};
use nexbridge_scenario::traces::StatusRow;
use nexbridge_settlement::gateway::{PriceChange, PriceList};
use nexbridge_types::{FleetParameters, FleetTime, Instant, Power, SecretKey, Setpoint, Signed};

const SEQUENCES_PER_MS: u64 = 1_000;
const HISTORY_LENGTH: usize = 2;

/// The true time of a setpoint's submission. Like the real client, the operator derives the sequence
/// from its wall clock, whereas `issued_at` follows the gateways' clocks.
pub fn get_submission_time(setpoint: &Setpoint) -> FleetTime {
    FleetTime(setpoint.sequence / SEQUENCES_PER_MS)
}

pub struct Operator {
    pub secret: SecretKey,
    /// The newest setpoints, oldest first.
    pub history: Vec<Signed<Setpoint>>,
    /// When `nexbridge setpoint` would renew the newest setpoint.
    pub renew_at: Instant,
    /// The gateways' answers to the newest setpoint.
    pub receipt: Option<Receipt>,
}

impl Operator {
    pub fn new(secret: SecretKey) -> Self {
        Self {
            secret,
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

    /// `statuses` are those of the running gateways, whose median clock dates the setpoint.
    pub fn sign_setpoint(
        &mut self,
        wall_time: FleetTime,
        parameters: &FleetParameters,
        statuses: &[Status],
        power: Power,
    ) -> Signed<Setpoint> {
        let mut times: Vec<_> = statuses
            .iter()
            .map(|status| FleetTime(status.fleet_time_ms))
            .collect();
        times.sort_unstable();
        let next_sequence = self
            .history
            .last()
            .map_or(0, |newest| newest.value.sequence + 1);
        let setpoint = Setpoint {
            fleet_id: parameters.fleet_id,
            sequence: next_sequence.max(wall_time.0 * SEQUENCES_PER_MS),
            power,
            issued_at: times.get(times.len() / 2).copied().unwrap_or(wall_time),
            lifetime_ms: SETPOINT_LIFETIME.as_millis() as u32,
            gateways: parameters.gateways,
            operator_key: parameters.operator_keys[0],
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
