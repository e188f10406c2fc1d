//! The operator's fleet power command.

use crate::keys::SignerKey;
use crate::signed::{Signable, encode_signed_bytes};
use crate::{GatewaySet, MeshTime, Power};
use serde::{Deserialize, Serialize};

pub const MAX_SETPOINT_LIFETIME_MS: u32 = 3_600_000;
/// 10 TW, far above any fleet, so that arithmetic on a setpoint cannot overflow.
pub const MAX_SETPOINT_POWER: Power = Power(10_000_000_000_000);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setpoint {
    pub fleet_id: [u8; 16],
    /// The time at which the command was given, in microseconds of the clock of `issued_at_ms`. The highest one wins.
    pub sequence: u64,
    pub power: Power,
    /// The time of signing: a mesh time, or a fleet time, which the accepting gateway converts.
    pub issued_at_ms: u64,
    /// Validity from `issued_at_ms`.
    pub lifetime_ms: u32,
    /// A component delivers the command only if it contains a majority of these gateways.
    pub gateways: GatewaySet,
    /// One of the manifest's `operator_keys`.
    pub operator_key: SignerKey,
    /// Whether it is that of a remote client, such as the IEC 104 station. Any other setpoint locks those out.
    #[serde(skip)]
    pub is_remote: bool,
    /// Whether `power` adds to the baseline. Any other setpoint replaces it, and locks the offsets out while it holds.
    #[serde(skip)]
    pub is_offset: bool,
}

/// The kinds to which a setpoint belongs, or those that are locked out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetpointFlags(u8);

impl SetpointFlags {
    const REMOTE: u8 = 1;
    const OFFSET: u8 = 2;

    pub fn new(is_remote: bool, is_offset: bool) -> Self {
        Self(u8::from(is_remote) * Self::REMOTE + u8::from(is_offset) * Self::OFFSET)
    }

    pub fn is_remote(self) -> bool {
        self.0 & Self::REMOTE != 0
    }

    pub fn is_offset(self) -> bool {
        self.0 & Self::OFFSET != 0
    }
}

/// A setpoint's position on the mesh time. A renewal has the same `rank` and a later `issued_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SetpointTimes {
    pub rank: u64,
    pub issued_at: MeshTime,
}

impl SetpointTimes {
    /// Returns `None` if the signed fields are fleet times.
    pub fn from_signed_fields(sequence: u64, issued_at_ms: u64) -> Option<Self> {
        let issued_at = MeshTime(issued_at_ms);
        (issued_at.get_era() >= MeshTime::PROVISIONAL_ERA).then_some(Self {
            rank: sequence,
            issued_at,
        })
    }
}

impl Setpoint {
    pub fn has_same_command(&self, other: &Self) -> bool {
        (self.power, self.operator_key, self.get_flags())
            == (other.power, other.operator_key, other.get_flags())
    }

    pub fn get_flags(&self) -> SetpointFlags {
        SetpointFlags::new(self.is_remote, self.is_offset)
    }
}

impl Signable for Setpoint {
    const DOMAIN: &'static str = "nexbridge setpoint v1\0";

    /// The flags follow the other fields only if one is set, so a setpoint of release 0.3.0 keeps its bytes.
    fn to_signed_bytes(&self) -> Vec<u8> {
        let mut bytes = encode_signed_bytes(self);
        bytes.extend(Some(self.get_flags().0).filter(|flags| *flags != 0));
        bytes
    }
}
