//! What an operator signs in order to stop the fleet, and to release it.

use crate::{Refusal, RefusalCode};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::limit::Limit;
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::signed::Signable;
use nexbridge_types::{Encoded, FleetTime, MeshTime};
use serde::{Deserialize, Serialize};

/// A release names at most this many stops. A stopped gateway that holds so many refuses further ones.
pub const MAX_STOP_COUNT: usize = 256;

/// The first 128 bits of the BLAKE3 hash of an order's signed bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OrderId(pub [u8; 16]);

impl OrderId {
    fn from_signed_bytes(bytes: &[u8]) -> Self {
        let hash = blake3::hash(bytes);
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Returns 53 of its bits, which identify an order without a number in a log.
    pub fn to_number(self) -> u64 {
        (u128::from_be_bytes(self.0) >> (u128::BITS - 53)) as u64
    }

    pub fn from_order(order: &impl Signable) -> Self {
        Self::from_signed_bytes(&order.to_signed_bytes())
    }
}

impl std::fmt::Display for OrderId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// It never expires, and holds until a [`Release`] names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopOrder {
    pub fleet_id: [u8; 16],
    /// A nonce, which with `issued_at` gives the stop an id of its own. Neither orders it.
    pub sequence: u64,
    /// False only in a *dated release*, which a version up to 0.3.0 has stored.
    pub is_stopped: bool,
    pub issued_at: FleetTime,
    pub operator_key: SignerKey,
}

impl Signable for StopOrder {
    const DOMAIN: &'static str = "nexbridge stop v1\0";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub fleet_id: [u8; 16],
    /// A rank. Setpoints with a lower one stay void, so that the release revives none.
    pub sequence: u64,
    pub stop_ids: Vec<OrderId>,
    pub operator_key: SignerKey,
}

impl Signable for Release {
    const DOMAIN: &'static str = "nexbridge release v1\0";
}

/// It keeps the signer's bytes, so a node obeys and forwards an order to which a later protocol level has
/// appended fields.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Order {
    Stop(Encoded<StopOrder>),
    Release(Encoded<Release>),
    Limit(Encoded<LimitOrder>),
    LimitRelease(Encoded<LimitRelease>),
}

impl Order {
    pub fn to_signed_bytes(&self) -> Vec<u8> {
        match self {
            Self::Stop(stop) => [StopOrder::DOMAIN.as_bytes(), stop.get_bytes()].concat(),
            Self::Release(release) => [Release::DOMAIN.as_bytes(), release.get_bytes()].concat(),
            Self::Limit(limit) => [LimitOrder::DOMAIN.as_bytes(), limit.get_bytes()].concat(),
            Self::LimitRelease(release) => {
                [LimitRelease::DOMAIN.as_bytes(), release.get_bytes()].concat()
            }
        }
    }

    pub fn compute_id(&self) -> OrderId {
        OrderId::from_signed_bytes(&self.to_signed_bytes())
    }

    pub fn get_fleet_id(&self) -> [u8; 16] {
        match self {
            Self::Stop(stop) => stop.fleet_id,
            Self::Release(release) => release.fleet_id,
            Self::Limit(limit) => limit.fleet_id,
            Self::LimitRelease(release) => release.fleet_id,
        }
    }

    pub fn get_operator_key(&self) -> SignerKey {
        match self {
            Self::Stop(stop) => stop.operator_key,
            Self::Release(release) => release.operator_key,
            Self::Limit(limit) => limit.operator_key,
            Self::LimitRelease(release) => release.operator_key,
        }
    }

    /// `None` for the orders that concern limits, which void no setpoint.
    pub fn get_sequence(&self) -> Option<u64> {
        match self {
            Self::Stop(stop) => Some(stop.sequence),
            Self::Release(release) => Some(release.sequence),
            Self::Limit(_) | Self::LimitRelease(_) => None,
        }
    }

    /// For a release of stops. A dated one precedes every mesh time, even if its client counted nanoseconds.
    pub fn get_rank(&self) -> Option<u64> {
        let max_dated_rank = MeshTime::from_era(MeshTime::PROVISIONAL_ERA).to_rank();
        match self {
            Self::Stop(release) => Some(release.sequence.min(max_dated_rank)),
            _ => self.get_sequence(),
        }
    }

    /// Whether it is a stop or a limit, which is safe to obey and holds until a release names it.
    pub fn is_restriction(&self) -> bool {
        self.get_stop().is_some() || matches!(self, Self::Limit(_))
    }

    /// Whether it ends `restriction` by naming it. Only a release with a sequence may end a stop.
    pub fn can_release(&self, restriction: &Self) -> bool {
        restriction.is_restriction()
            && self.get_sequence().is_some() == restriction.get_sequence().is_some()
    }

    pub fn get_stop(&self) -> Option<&StopOrder> {
        match self {
            Self::Stop(stop) if stop.is_stopped => Some(stop),
            _ => None,
        }
    }

    pub fn get_dated_release(&self) -> Option<&StopOrder> {
        match self {
            Self::Stop(release) if !release.is_stopped => Some(release),
            _ => None,
        }
    }

    pub fn get_named_orders(&self) -> &[OrderId] {
        match self {
            Self::Stop(_) | Self::Limit(_) => &[],
            Self::LimitRelease(release) => &release.limit_ids,
            Self::Release(release) => &release.stop_ids,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitOrder {
    pub fleet_id: [u8; 16],
    /// Gives the order an id of its own.
    pub nonce: u64,
    pub limit: Limit,
    pub operator_key: SignerKey,
}

impl LimitOrder {
    pub fn check_ranges(&self) -> Result<(), Refusal> {
        let (limit, max_w) = (self.limit, MAX_SETPOINT_POWER.0);
        let message = if !(0..=max_w).contains(&limit.power.0) {
            format!("power_w is {}, expected 0 to {max_w}", limit.power.0)
        } else if i64::try_from(self.nonce).is_err() {
            format!("nonce is {}, expected less than 2^63", self.nonce)
        } else if let Some((start, end)) = limit.starts_at.zip(limit.ends_at)
            && end <= start
        {
            format!(
                "ends_at_ms is {}, expected more than starts_at_ms ({})",
                end.0, start.0
            )
        } else {
            return Ok(());
        };
        Err(Refusal::new(RefusalCode::InvalidRequest, message))
    }
}

impl Signable for LimitOrder {
    const DOMAIN: &'static str = "nexbridge limit v1\0";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitRelease {
    pub fleet_id: [u8; 16],
    pub limit_ids: Vec<OrderId>,
    pub operator_key: SignerKey,
}

impl Signable for LimitRelease {
    const DOMAIN: &'static str = "nexbridge limit release v1\0";
}
