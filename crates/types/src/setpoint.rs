//! The operator's fleet power command.

use crate::keys::SignerKey;
use crate::signed::Signable;
use crate::{FleetTime, GatewaySet, Power};
use serde::{Deserialize, Serialize};

pub const MAX_SETPOINT_LIFETIME_MS: u32 = 3_600_000;
/// 10 TW, far above any fleet, so that arithmetic on a setpoint cannot overflow.
pub const MAX_SETPOINT_POWER: Power = Power(10_000_000_000_000);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setpoint {
    pub fleet_id: [u8; 16],
    /// A node applies a setpoint only if this exceeds the sequence of every setpoint that it has seen.
    pub sequence: u64,
    pub power: Power,
    pub issued_at: FleetTime,
    /// Validity from `issued_at`, or from the submission to a gateway if that is earlier. Forwarding never renews it.
    pub lifetime_ms: u32,
    /// A component delivers the command only if it contains a majority of these gateways.
    pub gateways: GatewaySet,
    /// One of the manifest's `operator_keys`.
    pub operator_key: SignerKey,
}

impl Signable for Setpoint {
    const DOMAIN: &'static str = "nexbridge setpoint v1\0";
}
