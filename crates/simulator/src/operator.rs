//! The operator's client, which signs the scenario's setpoints.

use nexbridge_types::{FleetParameters, FleetTime, Power, SecretKey, Setpoint, Signed};

/// Three repetitions of the scenario's schedule.
const SETPOINT_LIFETIME_MS: u32 = 30_000;

pub fn sign_setpoint(
    secret: &SecretKey,
    parameters: &FleetParameters,
    issued_at: FleetTime,
    sequence: u64,
    power: Power,
) -> Signed<Setpoint> {
    let setpoint = Setpoint {
        fleet_id: parameters.fleet_id,
        sequence,
        power,
        issued_at,
        lifetime_ms: SETPOINT_LIFETIME_MS,
        gateways: parameters.gateways,
        operator_key: parameters.operator_keys[0],
    };
    Signed::new(setpoint, secret)
}
