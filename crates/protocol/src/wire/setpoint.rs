//! A signed setpoint without the fields that the recipient's manifest supplies.

use super::DatagramError;
use super::frame::SetpointId;
use super::record::decode_value;
use nexbridge_types::signed::Signature;
use nexbridge_types::{FleetParameters, FleetTime, GatewaySet, Power, Setpoint, Signed};
use serde::{Deserialize, Serialize};

/// A node forwards no longer extension, so that the frame always fits a datagram.
const MAX_EXTENSION_LENGTH: usize = 256;

/// The signature still covers the fleet id and the whole operator key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactSetpoint {
    pub sequence: u64,
    pub power: Power,
    issued_at: FleetTime,
    lifetime_ms: u32,
    gateways: GatewaySet,
    operator_key_prefix: [u8; 2],
    signature: Signature,
    /// The fields that later levels append to the signed bytes. A node verifies and forwards them unchanged.
    pub extension: Vec<u8>,
}

impl CompactSetpoint {
    pub fn new(Signed { value, signature }: &Signed<Setpoint>, extension: &[u8]) -> Self {
        Self {
            sequence: value.sequence,
            power: value.power,
            issued_at: value.issued_at,
            lifetime_ms: value.lifetime_ms,
            gateways: value.gateways,
            operator_key_prefix: std::array::from_fn(|index| value.operator_key.0[index]),
            signature: *signature,
            extension: extension.to_vec(),
        }
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let setpoint: Self = decode_value(input)?;
        if setpoint.extension.len() > MAX_EXTENSION_LENGTH {
            return Err(DatagramError::Malformed);
        }
        Ok(setpoint)
    }

    pub fn get_id(&self) -> SetpointId {
        SetpointId::new(self.sequence, &self.signature)
    }

    /// Returns one unverified setpoint for each of the `operator_keys` that has the prefix.
    pub fn iterate_candidates(
        &self,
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
