//! A signed setpoint without the fields that the recipient's manifest supplies.

use super::DatagramError;
use super::record::decode_value;
use bytes::Buf;
use nexbridge_types::setpoint::SetpointFlags;
use nexbridge_types::signed::{Signable, Signature, is_valid_signature, sign_bytes};
use nexbridge_types::{
    FleetParameters, GatewaySet, Power, SecretKey, Setpoint, SetpointTimes, Signed,
};
use serde::{Deserialize, Serialize};

/// A node forwards no longer extension, so that the frame always fits a datagram.
const MAX_EXTENSION_LENGTH: usize = 256;

/// Orders setpoints. The signature's prefix breaks a tie between two operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SetpointId {
    pub times: SetpointTimes,
    #[serde(with = "postcard::fixint::le")]
    pub signature_prefix: u32,
}

/// A gateway's statement of the mesh times of a setpoint that its operator has dated by the fleet time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Conversion {
    times: SetpointTimes,
    gateway_index: u8,
    signature: Signature,
}

/// What a [`Conversion`] signs: its times, and the operator's signature.
#[derive(Serialize)]
struct ConversionStatement(SetpointTimes, Signature);

impl Signable for ConversionStatement {
    const DOMAIN: &'static str = "nexbridge setpoint conversion v1\0";
}

/// The signature still covers the fleet id and the whole operator key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactSetpoint {
    pub sequence: u64,
    pub power: Power,
    issued_at_ms: u64,
    lifetime_ms: u32,
    gateways: GatewaySet,
    operator_key_prefix: [u8; 2],
    pub flags: SetpointFlags,
    signature: Signature,
    conversion: Option<Conversion>,
    /// The fields that later levels append to the signed bytes. A node verifies and forwards them unchanged.
    pub extension: Vec<u8>,
}

impl CompactSetpoint {
    pub fn new(Signed { value, signature }: &Signed<Setpoint>, extension: &[u8]) -> Self {
        Self {
            sequence: value.sequence,
            power: value.power,
            issued_at_ms: value.issued_at_ms,
            lifetime_ms: value.lifetime_ms,
            gateways: value.gateways,
            operator_key_prefix: std::array::from_fn(|index| value.operator_key.0[index]),
            flags: value.get_flags(),
            signature: *signature,
            conversion: None,
            extension: extension.to_vec(),
        }
    }

    /// `secret` is that of the gateway with `gateway_index`.
    pub fn add_conversion(&mut self, times: SetpointTimes, gateway_index: u8, secret: &SecretKey) {
        let bytes = ConversionStatement(times, self.signature).to_signed_bytes();
        self.conversion = Some(Conversion {
            times,
            gateway_index,
            signature: sign_bytes(&bytes, secret),
        });
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, DatagramError> {
        let setpoint: Self = decode_value(input)?;
        if setpoint.extension.len() > MAX_EXTENSION_LENGTH {
            return Err(DatagramError::Malformed);
        }
        Ok(setpoint)
    }

    /// Empty flags are signed as the byte 0 if an extension follows, so that set ones cannot pass for an extension.
    pub fn extend_signed_bytes(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let has_flags = self.flags.is_remote() || self.flags.is_offset();
        bytes.extend((!has_flags && !self.extension.is_empty()).then_some(0));
        bytes.extend(&self.extension);
        bytes
    }

    /// Returns `None` unless exactly one of the operator and a gateway has stated its mesh times.
    pub fn get_id(&self) -> Option<SetpointId> {
        let signed_times = SetpointTimes::from_signed_fields(self.sequence, self.issued_at_ms);
        Some(SetpointId {
            times: signed_times.xor(self.conversion.map(|conversion| conversion.times))?,
            signature_prefix: self.signature.r_bytes().as_slice().get_u32_le(),
        })
    }

    /// Whether it has no conversion, or one that a gateway of the manifest has signed.
    pub fn is_conversion_valid(&self, parameters: &FleetParameters) -> bool {
        self.conversion.is_none_or(|conversion| {
            let bytes = ConversionStatement(conversion.times, self.signature).to_signed_bytes();
            (parameters.get_gateway_key(conversion.gateway_index))
                .is_some_and(|key| is_valid_signature(bytes, conversion.signature, &key))
        })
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
                    issued_at_ms: self.issued_at_ms,
                    lifetime_ms: self.lifetime_ms,
                    gateways: self.gateways,
                    operator_key: *key,
                    is_remote: self.flags.is_remote(),
                    is_offset: self.flags.is_offset(),
                },
                signature: self.signature,
            })
    }
}
