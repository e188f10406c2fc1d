//! A signed setpoint without the fields that the recipient's manifest supplies.

use super::frame::SetpointId;
use nexbridge_types::signed::Signature;
use nexbridge_types::{FleetParameters, FleetTime, GatewaySet, Power, Setpoint, Signed};
use serde::{Deserialize, Serialize};

/// The signature still covers the fleet id and the whole operator key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CompactSetpoint {
    pub sequence: u64,
    pub power: Power,
    issued_at: FleetTime,
    lifetime_ms: u32,
    gateways: GatewaySet,
    operator_key_prefix: [u8; 2],
    signature: Signature,
}

impl From<&Signed<Setpoint>> for CompactSetpoint {
    fn from(Signed { value, signature }: &Signed<Setpoint>) -> Self {
        Self {
            sequence: value.sequence,
            power: value.power,
            issued_at: value.issued_at,
            lifetime_ms: value.lifetime_ms,
            gateways: value.gateways,
            operator_key_prefix: std::array::from_fn(|index| value.operator_key.0[index]),
            signature: *signature,
        }
    }
}

impl CompactSetpoint {
    pub fn get_id(&self) -> SetpointId {
        SetpointId::new(self.sequence, &self.signature)
    }

    /// Returns one unverified setpoint for each of the `operator_keys` that has the prefix.
    pub fn iterate_candidates(
        self,
        parameters: &FleetParameters,
    ) -> impl Iterator<Item = Signed<Setpoint>> {
        let keys = parameters.operator_keys.iter();
        keys.filter(move |key| key.0.starts_with(&self.operator_key_prefix))
            .map(move |key| Signed {
                value: Setpoint {
                    fleet_id: parameters.fleet_id,
                    sequence: self.sequence,
                    power: self.power,
                    issued_at: self.issued_at,
                    lifetime_ms: self.lifetime_ms,
                    gateways: self.gateways,
                    operator_key: *key,
                },
                signature: self.signature,
            })
    }
}
